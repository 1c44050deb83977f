//! Hands the proposals of streams, and the work that has become due, to the ranges.
//!
//! Most of these inputs are the only one of their range in a cycle, and find it outside the cache. So each batch takes
//! several passes, in which one pass starts the loads that the next one needs.

use epochkv_consensus::{BootId, Instance, NodeId};
use epochkv_types::prefetch::{prefetch_bytes, prefetch_whole};

use crate::Node;
use crate::format::{StreamId, StreamPosition};
use crate::proposal_streams::{DueWork, StreamEntry};
use crate::range::EpochInput;

/// The most inputs whose loads overlap. Their ranges fit in the second-level cache together.
const BATCH_SIZE: usize = 64;

/// A decoded proposal of a peer's stream.
#[derive(Debug)]
pub(super) struct ReceivedProposal {
    pub position: StreamPosition,
    pub entry: StreamEntry,
    pub instance: Instance,
    /// The size of its encoding.
    pub size: usize,
}

impl Node {
    /// Adds `proposal` to `proposals`, which the caller must handle before any other message of the `sender`.
    pub(super) fn queue_proposal(
        &mut self,
        sender: (NodeId, BootId),
        proposal: ReceivedProposal,
        proposals: &mut Vec<ReceivedProposal>,
    ) {
        self.ranges.prefetch_range(proposal.entry.range);
        proposals.push(proposal);
        if proposals.len() == BATCH_SIZE {
            self.handle_proposals(sender, proposals);
        }
    }

    /// Handles and removes the consecutive `proposals` of one sender.
    pub(super) fn handle_proposals(
        &mut self,
        (proposer, boot): (NodeId, BootId),
        proposals: &mut Vec<ReceivedProposal>,
    ) {
        for ReceivedProposal { entry, instance, .. } in proposals.iter() {
            if let Some(range) = self.ranges.find(entry.range) {
                range.prefetch_append(proposer, instance);
            }
        }
        for ReceivedProposal { position, entry, instance, size } in proposals.drain(..) {
            let stream = StreamId { proposer, boot, number: position.number };
            self.context.streams.receive_proposal(stream, position, entry);
            let (position, index) = ((stream, position.offset), entry.index);
            let input = EpochInput::StreamProposal { position, index, instance };
            self.handle_epoch_input(proposer, (entry.range, entry.epoch_number), input, size);
        }
    }

    /// Schedules the ranges whose commands and reads the streams have found due, and gives them their votes.
    pub(super) fn schedule_due_ranges(&mut self) {
        let (mut due_work, context) = (std::mem::take(&mut self.due_work), &mut self.context);
        let now_us = context.get_time_us();
        context.streams.take_due_work(&mut context.links, now_us, |work| due_work.push(work));
        for batch in due_work.chunks(BATCH_SIZE) {
            batch.iter().for_each(|work| self.ranges.prefetch_range(work.get_range()));
            batch.iter().for_each(|work| self.prefetch_poll(work));
            batch.iter().for_each(|work| self.schedule_work(work));
        }
        due_work.clear();
        self.due_work = due_work;
    }

    fn prefetch_poll(&self, work: &DueWork) {
        let Some(range) = self.ranges.find(work.get_range()) else { return };
        range.replica.prefetch_poll();
        if let DueWork::Command(proposer, entry, _) = *work {
            range.find_entry(proposer, entry.index).into_iter().for_each(prefetch_whole);
        }
    }

    fn schedule_work(&mut self, work: &DueWork) {
        let &DueWork::Command(
            proposer,
            StreamEntry { range: id, epoch_number, index, .. },
            ref voters,
        ) = work
        else {
            self.ranges.schedule(work.get_range());
            return;
        };
        if let Some(entry) =
            self.ranges.find(id).and_then(|range| range.find_entry(proposer, index))
        {
            prefetch_bytes(entry.instance.proposal.payload.as_ptr(), 0..1);
        }
        let input = EpochInput::StreamVotes { index, voters: voters.clone() };
        self.handle_epoch_input(proposer, (id, epoch_number), input, 0);
    }
}
