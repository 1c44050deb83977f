//! One proposer's stream as one member sees it: the proposals that have arrived, and who has voted on each.

use std::collections::VecDeque;
use std::ops::Range;

use epochkv_consensus::{EpochNumber, LogPosition, MAX_MEMBERS, NodeId, RangeId, Timestamp};
use smallvec::SmallVec;

/// The nodes that have voted on one proposal.
pub(crate) type Voters = SmallVec<[NodeId; MAX_MEMBERS]>;

/// The instance at one offset. Its lane is that of the stream's proposer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StreamEntry {
    pub range: RangeId,
    pub epoch_number: EpochNumber,
    pub index: u32,
    pub timestamp: Timestamp,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    entry: StreamEntry,
    /// One bit for each element of [`Stream::voters`].
    voter_bits: u8,
}

#[derive(Debug, Default)]
pub(super) struct Stream {
    quorum_size: u32,
    /// In the order of their first votes.
    voters: Voters,
    /// The proposals from `first_offset` on. The first one has no majority.
    slots: VecDeque<Slot>,
    first_offset: u64,
    /// The votes that have arrived before their proposals, each with its voter's bit.
    early_votes: Vec<(u8, Range<u64>)>,
    /// The proposals that a majority has voted on, until their timestamps are stable.
    committed: VecDeque<Slot>,
    /// The offsets that this node has appended, each with the log position whose sync makes them a vote.
    unsynced_votes: VecDeque<(LogPosition, Range<u64>)>,
    /// The result of [`Self::get_end_offset`] at the last [`Self::remove_old_slots`].
    old_end_offset: u64,
}

impl Stream {
    pub fn get_end_offset(&self) -> u64 {
        self.first_offset + self.slots.len() as u64
    }

    pub fn has_committed_entries(&self) -> bool {
        !self.committed.is_empty()
    }

    /// Iterates over the entries that [`Self::take_stable`] has yet to give.
    pub fn iter_waiting_entries(&self) -> impl Iterator<Item = StreamEntry> {
        self.committed.iter().chain(&self.slots).map(|slot| slot.entry)
    }

    /// Adds the proposal at `offset`. The earlier ones are forgotten after a gap, which has disconnected their proposer.
    pub fn push_proposal(&mut self, offset: u64, entry: StreamEntry, quorum_size: u8) {
        self.quorum_size = quorum_size.into();
        if offset != self.get_end_offset() {
            self.slots.clear();
            self.first_offset = offset;
        }
        let mut slot = Slot { entry, voter_bits: 0 };
        self.early_votes.retain(|(voter_bit, offsets)| {
            slot.voter_bits |= if offsets.contains(&offset) { *voter_bit } else { 0 };
            offset + 1 < offsets.end
        });
        self.slots.push_back(slot);
        if slot.voter_bits.count_ones() >= self.quorum_size {
            self.committed.push_back(slot);
            self.remove_committed_slots();
        }
    }

    /// Notes that this node has appended the proposal at `offset`, in a record at or before `position`.
    pub fn record_append(&mut self, offset: u64, position: LogPosition) {
        match self.unsynced_votes.back_mut() {
            Some((last, offsets)) if *last == position && offsets.end == offset => offsets.end += 1,
            _ => self.unsynced_votes.push_back((position, offset..offset + 1)),
        }
    }

    /// Removes the next offsets whose records are durable.
    pub fn take_synced_vote(&mut self, synced_position: LogPosition) -> Option<Range<u64>> {
        let vote = self.unsynced_votes.pop_front_if(|(position, _)| *position <= synced_position);
        vote.map(|(_, offsets)| offsets)
    }

    /// Counts the vote of `voter` on exactly `offsets`. Returns whether that has completed a majority.
    pub fn record_vote(&mut self, voter: NodeId, offsets: Range<u64>) -> bool {
        let Some(voter_bit) = self.find_voter_bit(voter) else { return false };
        let (end_offset, committed_count) = (self.get_end_offset(), self.committed.len());
        for offset in offsets.start.max(self.first_offset)..offsets.end.min(end_offset) {
            let slot = &mut self.slots[(offset - self.first_offset) as usize];
            if slot.voter_bits.count_ones() < self.quorum_size {
                slot.voter_bits |= voter_bit;
                if slot.voter_bits.count_ones() == self.quorum_size {
                    self.committed.push_back(*slot);
                }
            }
        }
        if offsets.end > end_offset {
            let mut earlier = self.early_votes.iter_mut();
            match earlier.find(|(bit, earlier)| *bit == voter_bit && earlier.end == offsets.start) {
                Some((_, earlier)) => earlier.end = offsets.end,
                None => self.early_votes.push((voter_bit, offsets)),
            }
        }
        self.remove_committed_slots();
        self.committed.len() > committed_count
    }

    /// Removes the next committed entry, if its timestamp is at most `stable_timestamp`.
    pub fn take_stable(&mut self, stable_timestamp: Timestamp) -> Option<(StreamEntry, Voters)> {
        let slot = self.committed.pop_front_if(|slot| slot.entry.timestamp <= stable_timestamp)?;
        let voters = self.voters.iter().enumerate();
        let voters = voters.filter(|(index, _)| slot.voter_bits >> index & 1 == 1);
        Some((slot.entry, voters.map(|(_, &node)| node).collect()))
    }

    /// Forgets the proposals that had no majority at the previous call, and still have none.
    pub fn remove_old_slots(&mut self) {
        let old_count = self.old_end_offset.saturating_sub(self.first_offset);
        self.first_offset +=
            self.slots.drain(..self.slots.len().min(old_count as usize)).len() as u64;
        self.remove_committed_slots();
        self.old_end_offset = self.get_end_offset();
        self.slots.shrink_to(2 * self.slots.len());
        self.committed.shrink_to(2 * self.committed.len());
    }

    fn find_voter_bit(&mut self, voter: NodeId) -> Option<u8> {
        if !self.voters.contains(&voter) && self.voters.len() < MAX_MEMBERS {
            self.voters.push(voter);
        }
        self.voters.iter().position(|&node| node == voter).map(|index| 1 << index)
    }

    fn remove_committed_slots(&mut self) {
        let quorum_size = self.quorum_size;
        while self.slots.pop_front_if(|slot| slot.voter_bits.count_ones() >= quorum_size).is_some()
        {
            self.first_offset += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_proposals(stream: &mut Stream, offsets: Range<u64>) {
        for offset in offsets {
            let (index, timestamp) = (offset as u32, Timestamp(offset));
            let entry =
                StreamEntry { range: RangeId(1), epoch_number: EpochNumber(1), index, timestamp };
            stream.push_proposal(offset, entry, 2);
        }
    }

    fn take_indexes(stream: &mut Stream, stable_timestamp: u64) -> Vec<u32> {
        std::iter::from_fn(|| stream.take_stable(Timestamp(stable_timestamp)))
            .map(|(entry, _)| entry.index)
            .collect()
    }

    #[test]
    fn vote_counts_only_for_its_offsets_and_once() {
        let mut stream = Stream::default();
        push_proposals(&mut stream, 0..4);
        assert!(!stream.record_vote(NodeId(1), 0..4));
        assert!(!stream.record_vote(NodeId(1), 0..4));
        assert!(stream.record_vote(NodeId(2), 2..4));
        assert!(stream.record_vote(NodeId(3), 1..3));
        assert_eq!(take_indexes(&mut stream, 2), [2]);
        assert_eq!(take_indexes(&mut stream, 9), [3, 1]);
    }

    #[test]
    fn votes_may_precede_their_proposals() {
        let mut stream = Stream::default();
        stream.record_vote(NodeId(1), 10..12);
        stream.record_vote(NodeId(1), 12..14);
        stream.record_vote(NodeId(2), 11..13);
        push_proposals(&mut stream, 10..15);
        let (_, voters) = stream.take_stable(Timestamp(11)).unwrap();
        assert_eq!(voters[..], [NodeId(1), NodeId(2)]);
        assert_eq!(take_indexes(&mut stream, 99), [12]);
        assert!(stream.early_votes.is_empty());
    }

    #[test]
    fn gap_does_not_shift_the_offsets() {
        let mut stream = Stream::default();
        push_proposals(&mut stream, 0..2);
        push_proposals(&mut stream, 5..7);
        stream.record_vote(NodeId(1), 0..6);
        stream.record_vote(NodeId(2), 0..6);
        assert_eq!(take_indexes(&mut stream, 99), [5]);
    }

    #[test]
    fn own_vote_omits_the_offsets_that_were_not_appended_or_synced() {
        let mut stream = Stream::default();
        for (offset, position) in [(0, 1), (1, 1), (3, 1), (4, 2)] {
            stream.record_append(offset, LogPosition(position));
        }
        let votes: Vec<_> =
            std::iter::from_fn(|| stream.take_synced_vote(LogPosition(1))).collect();
        assert_eq!(votes, [0..2, 3..4]);
    }

    #[test]
    fn proposal_without_a_majority_is_forgotten_at_the_second_sweep() {
        let mut stream = Stream::default();
        push_proposals(&mut stream, 0..1);
        stream.remove_old_slots();
        push_proposals(&mut stream, 1..2);
        stream.remove_old_slots();
        assert_eq!(stream.iter_waiting_entries().map(|entry| entry.index).collect::<Vec<_>>(), [1]);
    }
}
