//! The messages of epochs that have not opened here yet, and the logs of those that have just closed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use epochkv_consensus::{
    Closing, DiskTrust, EpochLog, EpochNumber, Instance, Message, NodeId, RangeId,
};

use super::membership::OPENING_GRACE_US;
use super::{Range, RangeTable};
use crate::format::StreamId;
use crate::proposal_streams::Voters;

/// How long messages for an unopened epoch, and the log of a closed one, are kept.
const RETENTION_US: u64 = 5_000_000;
/// The most closed epochs that a replay keeps, which is the most switches that a node starts at once.
const MAX_REPLAYED_CLOSING_COUNT: usize = 512;

/// A range and an epoch number.
type EpochKey = (RangeId, EpochNumber);

/// What a member gives to a replica.
#[derive(Debug)]
pub(crate) enum EpochInput {
    Message(Message),
    /// The instance at `index` of the member's lane, with its stream and offset.
    StreamProposal {
        position: (StreamId, u64),
        index: u32,
        instance: Instance,
    },
    /// The votes on such an instance.
    StreamVotes {
        index: u32,
        voters: Voters,
    },
}

/// The messages for an epoch that has not opened here yet. They are kept or dropped as a whole per sender, and start with
/// [`Message::Opened`], so dropping them only leaves that sender unconnected.
#[derive(Debug, Default)]
struct EarlyMessages {
    first_at_us: u64,
    messages: Vec<(NodeId, EpochInput)>,
    size: usize,
}

/// The last epochs that a replay has closed, oldest first and one per range. The process may have ended before a peer
/// learned their closings.
#[derive(Debug, Default)]
pub(crate) struct ReplayedClosings(VecDeque<(EpochLog, Arc<Closing>)>);

impl ReplayedClosings {
    pub fn push_closing(&mut self, log: EpochLog, closing: Arc<Closing>) {
        self.0.retain(|(other, _)| other.get_epoch().range != log.get_epoch().range);
        if self.0.len() == MAX_REPLAYED_CLOSING_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((log, closing));
    }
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
    /// Keeps those `closings` whose direct successor is a trusted replica in `ranges`.
    pub fn from_replay(closings: ReplayedClosings, ranges: &RangeTable, now_us: u64) -> Self {
        let mut epochs = Self::default();
        for (log, closing) in closings.0 {
            let successor = &closing.successors[0];
            if ranges.find(successor.range).is_some_and(|range| {
                range.data.epoch_number == successor.number
                    && range.replica.get_trust() == DiskTrust::Trusted
            }) {
                epochs.insert_closed(log, closing, now_us);
            }
        }
        epochs
    }

    pub fn insert_closed(&mut self, log: EpochLog, closing: Arc<Closing>, now_us: u64) {
        let key = (log.get_epoch().range, log.get_epoch().number);
        self.closed.insert(key, Box::new((closing, log)));
        self.closed_order.push_back((now_us, key));
    }

    pub fn find_closed(&self, key: EpochKey) -> Option<&(Arc<Closing>, EpochLog)> {
        self.closed.get(&key).map(Box::as_ref)
    }

    /// Keeps a message of `size` for later. Not even an emptied node answers a seal before it holds the epoch: only the
    /// epoch's members show whether it can have lost a vote there.
    pub fn insert_early(
        &mut self,
        key: EpochKey,
        message: (NodeId, EpochInput),
        size: usize,
        now_us: u64,
    ) {
        let early = self.early.entry(key).or_insert_with(|| {
            self.early_order.push_back((now_us, key));
            EarlyMessages { first_at_us: now_us, ..Default::default() }
        });
        early.size += size + size_of::<EpochInput>();
        self.early_bytes += size + size_of::<EpochInput>();
        early.messages.push(message);
    }

    pub fn take_early(&mut self, key: EpochKey) -> Vec<(NodeId, EpochInput)> {
        let early = self.early.remove(&key).unwrap_or_default();
        self.early_bytes -= early.size;
        early.messages
    }

    pub fn remove_sender(&mut self, node: NodeId) {
        self.early
            .values_mut()
            .for_each(|early| early.messages.retain(|&(sender, _)| sender != node));
    }

    /// Drops what is older than [`RETENTION_US`]. The log of a closed epoch stays while its successor in `ranges` waits for
    /// a majority, because a member can open that from the closing much sooner than from a copy. Returns whether
    /// it has kept one.
    pub fn remove_old(&mut self, now_us: u64, max_early_bytes: usize, ranges: &RangeTable) -> bool {
        let mut has_retained = false;
        let is_expired = |at_us: u64| now_us >= at_us + RETENTION_US;
        while let Some((_, key)) = self.closed_order.pop_front_if(|(at_us, _)| is_expired(*at_us)) {
            let successor = ranges.find(key.0).filter(|range| range.data.epoch_number == key.1 + 1);
            if successor.is_some_and(Range::lacks_voting_majority) {
                self.closed_order.push_back((now_us, key));
                has_retained = true;
            } else {
                self.closed.remove(&key);
            }
        }
        // A member that drops the first messages of an epoch must fetch its commands at the next closing. It then opens
        // the successor late too, and would drop the same commands again, in every epoch.
        let is_late = |at_us: u64| now_us >= at_us + OPENING_GRACE_US;
        while let Some((at_us, key)) = self.early_order.pop_front_if(|&mut (at_us, _)| {
            is_expired(at_us) || (self.early_bytes > max_early_bytes && is_late(at_us))
        }) {
            if self.early.get(&key).is_some_and(|early| early.first_at_us == at_us) {
                self.take_early(key);
            }
        }
        has_retained
    }
}

impl Range {
    /// Returns whether the epoch names this node, and no majority is known to vote in it.
    fn lacks_voting_majority(&self) -> bool {
        self.get_role().may_hold_votes()
            && self.replica.get_connected_members().len() < self.get_epoch().get_quorum_size()
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::SwitchMessage;

    use super::*;

    #[test]
    fn early_messages_above_the_limit_are_kept_while_the_epoch_may_still_open_in_time() {
        let key = (RangeId(1), EpochNumber(2));
        for (now_us, expected_count) in [(OPENING_GRACE_US - 1, 1), (OPENING_GRACE_US, 0)] {
            let mut epochs = AdjacentEpochs::default();
            let (start, end) = Default::default();
            let message = Message::Switch(SwitchMessage::Fetch { start, end });
            epochs.insert_early(key, (NodeId(1), EpochInput::Message(message)), 20_000, 0);
            epochs.remove_old(now_us, 16_000, &RangeTable::default());
            assert_eq!(epochs.take_early(key).len(), expected_count);
        }
    }
}
