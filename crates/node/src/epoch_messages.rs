//! Delivers each consensus message to its epoch, and deals with senders that are in an earlier or a later one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use epochkv_consensus::{
    Closing, Epoch, EpochLog, EpochNumber, Message, NodeId, RangeId, SwitchMessage,
};

use crate::Node;
use crate::durability::TrustAssessor;
use crate::network::PeerMessage;

/// How long messages for an unopened epoch, and the log of a closed one, are kept.
const RETENTION_US: u64 = 5_000_000;

/// A range and an epoch number.
type EpochKey = (RangeId, EpochNumber);

/// The messages for an epoch that has not opened here yet. They are kept or dropped as a whole per sender, and start with
/// [`Message::Opened`], so dropping them only leaves that sender unconnected.
#[derive(Debug, Default)]
struct EarlyMessages {
    first_at_us: u64,
    messages: Vec<(NodeId, Message)>,
    size: usize,
}

/// What a node keeps of the epochs next to its current ones, for members that are a little ahead or behind.
#[derive(Debug, Default)]
pub(crate) struct AdjacentEpochs {
    early: BTreeMap<EpochKey, EarlyMessages>,
    early_bytes: usize,
    closed: BTreeMap<EpochKey, Box<(Arc<Closing>, EpochLog)>>,
    /// The keys of `early` and of `closed` with the time of their insertion, oldest first.
    early_order: VecDeque<(u64, EpochKey)>,
    closed_order: VecDeque<(u64, EpochKey)>,
}

impl AdjacentEpochs {
    pub fn insert_closed(&mut self, log: EpochLog, closing: Arc<Closing>, now_us: u64) {
        let key = (log.get_epoch().range, log.get_epoch().number);
        self.closed.insert(key, Box::new((closing, log)));
        self.closed_order.push_back((now_us, key));
    }

    /// Keeps a message of `size` for later. Not even an emptied node answers a seal before it holds the epoch: only the
    /// epoch's members show whether it can have lost a vote there.
    fn insert_early(
        &mut self,
        key: EpochKey,
        message: (NodeId, Message),
        size: usize,
        now_us: u64,
    ) {
        let early = self.early.entry(key).or_insert_with(|| {
            self.early_order.push_back((now_us, key));
            EarlyMessages { first_at_us: now_us, ..Default::default() }
        });
        early.size += size + size_of::<Message>();
        self.early_bytes += size + size_of::<Message>();
        early.messages.push(message);
    }

    fn take_early(&mut self, key: EpochKey) -> Vec<(NodeId, Message)> {
        let early = self.early.remove(&key).unwrap_or_default();
        self.early_bytes -= early.size;
        early.messages
    }

    pub fn remove_sender(&mut self, node: NodeId) {
        self.early
            .values_mut()
            .for_each(|early| early.messages.retain(|&(sender, _)| sender != node));
    }

    pub fn remove_old(&mut self, now_us: u64, max_early_bytes: usize) {
        let is_expired = |at_us: u64| now_us >= at_us + RETENTION_US;
        while let Some((_, key)) = self.closed_order.pop_front_if(|(at_us, _)| is_expired(*at_us)) {
            self.closed.remove(&key);
        }
        while let Some((at_us, key)) = (self.early_order)
            .pop_front_if(|(at_us, _)| is_expired(*at_us) || self.early_bytes > max_early_bytes)
        {
            if self.early.get(&key).is_some_and(|early| early.first_at_us == at_us) {
                self.take_early(key);
            }
        }
    }
}

impl Node {
    pub(crate) fn handle_consensus_message(
        &mut self,
        sender: NodeId,
        id: RangeId,
        epoch_number: EpochNumber,
        message: Message,
        size: usize,
    ) {
        let range = match self.ranges.schedule(id) {
            Some(range) if range.data.epoch_number == epoch_number => range,
            range => {
                let held_number = range.map(|range| range.data.epoch_number);
                let removed_number =
                    self.ranges.removed.get(&id).map(|removed| removed.epoch_number);
                return match held_number.or(removed_number) >= Some(epoch_number) {
                    true => self.handle_late_message(sender, id, epoch_number, &message),
                    false => self.adjacent_epochs.insert_early(
                        (id, epoch_number),
                        (sender, message),
                        size,
                        self.context.now_us,
                    ),
                };
            }
        };
        let Some(member) = range.data.find_member(sender) else { return };
        match message {
            Message::Opened => range.data.supervision.holders.insert(member),
            Message::Switch(_) => {
                range.data.supervision.last_switch_message_us = self.context.now_us
            }
            _ => {}
        }
        range.run(&mut self.context, |replica, host| replica.handle_message(member, message, host));
    }

    /// Delivers the messages that arrived for the range's current epoch before it opened here.
    pub(crate) fn replay_early_messages(&mut self, id: RangeId) {
        let Some(epoch_number) = self.ranges.find(id).map(|range| range.data.epoch_number) else {
            return;
        };
        for (sender, message) in self.adjacent_epochs.take_early((id, epoch_number)) {
            self.handle_consensus_message(sender, id, epoch_number, message, 0);
        }
    }

    /// Answers a member that is still in an epoch that has closed here.
    fn handle_late_message(
        &mut self,
        sender: NodeId,
        id: RangeId,
        epoch_number: EpochNumber,
        message: &Message,
    ) {
        match message {
            Message::Switch(SwitchMessage::Seal(_)) => {
                self.announce_closed(sender, id, epoch_number)
            }
            &Message::Switch(SwitchMessage::Fetch { start, end }) => {
                let log =
                    self.adjacent_epochs.closed.get(&(id, epoch_number)).map(|closed| &closed.1);
                for supply in log
                    .into_iter()
                    .flat_map(|log| log.iter_supplies(start, end))
                    .collect::<Vec<_>>()
                {
                    self.send_switch_message(sender, id, epoch_number, supply);
                }
            }
            _ => {}
        }
    }

    /// Tells `node` that an epoch is closed: with the closing if it is still at hand, and with the latest epoch.
    fn announce_closed(&mut self, node: NodeId, id: RangeId, epoch_number: EpochNumber) {
        if let Some((closing, _)) =
            self.adjacent_epochs.closed.get(&(id, epoch_number)).map(Box::as_ref)
        {
            self.send_switch_message(
                node,
                id,
                epoch_number,
                SwitchMessage::Closed(closing.clone()),
            );
        }
        if let Some(range) = self.ranges.find(id) {
            self.context.links.send_message(node, &range.describe_holding());
        }
    }

    fn send_switch_message(
        &mut self,
        node: NodeId,
        range: RangeId,
        epoch_number: EpochNumber,
        message: SwitchMessage,
    ) {
        self.context.links.send_message(
            node,
            &PeerMessage::Consensus { range, epoch_number, message: Message::Switch(message) },
        );
    }

    pub(crate) fn handle_holding(&mut self, sender: NodeId, epoch: &Epoch, is_ready: bool) {
        match self.ranges.schedule(epoch.range) {
            Some(range) if range.data.epoch_number == epoch.number => {
                let supervision = &mut range.data.supervision;
                match epoch.find_member(sender) {
                    Some(member) if is_ready => supervision.holders.insert(member),
                    None if is_ready && !supervision.ready_learners.contains(&sender) => {
                        supervision.ready_learners.push(sender)
                    }
                    _ => {}
                }
            }
            Some(range) if range.data.epoch_number > epoch.number => {
                self.announce_closed(sender, epoch.range, epoch.number)
            }
            range => {
                // The answer to this may be the closing, which is cheaper than a snapshot.
                if let Some(range) = range.filter(|range| !range.data.supervision.is_superseded) {
                    range.data.supervision.is_superseded = true;
                    self.context.links.send_message(sender, &range.describe_holding());
                }
                if epoch.find_member(self.context.get_own_id()).is_some() {
                    TrustAssessor::new(&mut self.ranges, &mut self.context).check_named_boot(epoch);
                    let now_us = self.context.now_us;
                    self.catch_ups.start_as_member(epoch, Some(sender), &self.ranges, now_us);
                }
            }
        }
    }
}
