//! The messages of epochs that have not opened here yet, and the logs of those that have just closed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use epochkv_consensus::{Closing, EpochLog, EpochNumber, Instance, Message, NodeId, RangeId};

use super::membership::OPENING_GRACE_US;
use crate::format::StreamId;
use crate::proposal_streams::Voters;

/// How long messages for an unopened epoch, and the log of a closed one, are kept.
const RETENTION_US: u64 = 5_000_000;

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

    pub fn remove_old(&mut self, now_us: u64, max_early_bytes: usize) {
        let is_expired = |at_us: u64| now_us >= at_us + RETENTION_US;
        while let Some((_, key)) = self.closed_order.pop_front_if(|(at_us, _)| is_expired(*at_us)) {
            self.closed.remove(&key);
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
            epochs.remove_old(now_us, 16_000);
            assert_eq!(epochs.take_early(key).len(), expected_count);
        }
    }
}
