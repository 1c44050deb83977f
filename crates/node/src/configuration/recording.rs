//! Submits the node's own commands to the configuration log, above all the records of opened epochs.

use std::collections::BTreeSet;

use epochkv_consensus::{EpochNumber, RangeId};
use epochkv_control::{ConfigCommand, NodeState};

use crate::network::PeerMessage;
use crate::range::Range;
use crate::requests::Caller;
use crate::{Node, Request};

/// The most epochs in one command.
const MAX_RECORD_COUNT: usize = 2_000;
/// The most ranges that one tick examines.
const MAX_CANDIDATE_COUNT: usize = 4 * MAX_RECORD_COUNT;

#[derive(Debug, Default)]
pub(crate) struct Recorder {
    /// The ranges that this node coordinates and that had unrecorded epochs at their last visit or their opening.
    candidates: BTreeSet<RangeId>,
    /// The ranges in the command that is in flight, with their last epoch in it.
    in_flight: Option<Vec<(RangeId, EpochNumber)>>,
    /// Whether the configuration log has yet to hear that this boot is running.
    pub must_report_start: bool,
    /// When a node that had no replica repeats that report.
    next_start_report_us: Option<u64>,
}

impl Recorder {
    /// Considers `range` for the next command.
    pub fn offer_range(&mut self, range: &Range) {
        if range.must_record_epochs() {
            self.candidates.insert(range.data.id);
        }
    }
}

impl Range {
    fn must_record_epochs(&self) -> bool {
        !self.data.durable.unrecorded.is_empty()
            && self.data.named_index == Some(self.get_epoch().coordinator)
    }
    /// Returns whether this replica should record its epochs now. Removed members delete their data once the successor is
    /// recorded, so that waits until a majority of the successor holds it.
    fn may_record_epochs(&self) -> bool {
        self.must_record_epochs()
            && self.replica.get_connected_members().len() >= self.get_epoch().get_quorum_size()
    }

    pub fn forget_recorded_epochs(&mut self, epoch_number: EpochNumber) {
        self.data.durable.unrecorded.retain(|record| record.epoch.number > epoch_number);
    }
}

impl Node {
    /// Runs at each tick.
    pub(crate) fn submit_internal_commands(&mut self) {
        for (command, has_executed) in std::mem::take(&mut self.context.requests.finished_commands)
        {
            match command {
                ConfigCommand::RecordEpochs(_) => self.finish_recording(has_executed),
                ConfigCommand::ReportStarted(_) => self.recorder.must_report_start = !has_executed,
                _ => {}
            }
        }
        let mut commands = std::mem::take(&mut self.context.requests.internal_commands);
        commands.extend(self.start_recording());
        self.schedule_start_report();
        if self.recorder.must_report_start
            && self.context.directory.get_node(self.context.get_own_id()).is_some()
        {
            self.recorder.must_report_start = false;
            commands.push(ConfigCommand::ReportStarted(self.context.config.info.clone()));
        }
        for command in commands {
            self.start_request(Request::Configure(command), Caller::Internal);
        }
    }

    /// Makes an active node without replicas report its start once per replacement timeout. It may have been reported
    /// unreachable as the target of a move, and has no replica whose removal would reveal that.
    fn schedule_start_report(&mut self) {
        let (context, recorder) = (&self.context, &mut self.recorder);
        recorder.must_report_start |=
            recorder.next_start_report_us.take_if(|at_us| *at_us <= context.now_us).is_some();
        let entry = context.directory.get_node(context.get_own_id());
        if self.ranges.iter().next().is_none()
            && entry.is_some_and(|entry| entry.state == NodeState::Active)
        {
            let timeout_us = context.config.settings.replacement_timeout_ms * 1000;
            recorder.next_start_report_us.get_or_insert(context.now_us + timeout_us);
        }
    }

    fn start_recording(&mut self) -> Option<ConfigCommand> {
        if self.recorder.in_flight.is_some() {
            return None;
        }
        let (mut records, mut ranges) = (Vec::new(), Vec::new());
        // A candidate that is passed over is not idle, so its next visit offers it again.
        for _ in 0..MAX_CANDIDATE_COUNT {
            let Some(id) = self.recorder.candidates.pop_first() else { break };
            if let Some(range) = self.ranges.find(id).filter(|range| range.may_record_epochs()) {
                records.extend_from_slice(&range.data.durable.unrecorded);
                ranges.push((id, range.data.epoch_number));
            }
            if records.len() >= MAX_RECORD_COUNT {
                break;
            }
        }
        self.recorder.in_flight = (!ranges.is_empty()).then_some(ranges);
        (!records.is_empty()).then_some(ConfigCommand::RecordEpochs(records))
    }

    fn finish_recording(&mut self, has_executed: bool) {
        for (id, epoch_number) in
            self.recorder.in_flight.take().into_iter().flatten().filter(|_| has_executed)
        {
            if let Some(range) = self.ranges.find_mut(id) {
                range.forget_recorded_epochs(epoch_number);
                range.broadcast_message(
                    &PeerMessage::Recorded { range: id, epoch_number },
                    &mut self.context,
                );
            }
        }
    }
}
