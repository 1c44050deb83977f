//! Collects the node's own commands for the configuration log, above all the records of opened epochs.

use std::collections::BTreeSet;

use epochkv_consensus::{EpochNumber, RangeId};
use epochkv_control::{ConfigCommand, NodeState};

use super::address_change::AddressState;
use crate::context::NodeContext;
use crate::format::PeerMessage;
use crate::range::{Range, RangeTable};

/// The most epochs in one command.
const MAX_RECORD_COUNT: usize = 2_000;
/// The most ranges that one tick examines.
const MAX_CANDIDATE_COUNT: usize = 4 * MAX_RECORD_COUNT;
/// The pause after a second consecutive command without a result. It doubles with each further one. A node cannot see the
/// processing delay of the configuration log's members, and every coordinator sends to them.
const MIN_RETRY_DELAY_US: u64 = 1_000_000;
const MAX_RETRY_DELAY_US: u64 = 8_000_000;

#[derive(Debug, Default)]
pub(super) struct Recorder {
    /// The ranges that this node coordinates and that had unrecorded epochs at their last visit or their opening.
    candidates: BTreeSet<RangeId>,
    /// The ranges in the command that is in flight, with their last epoch in it.
    in_flight: Option<Vec<(RangeId, EpochNumber)>>,
    /// The pause after the next command without a result, and the end of the current pause.
    retry_delay_us: u64,
    next_command_us: u64,
    /// Whether the configuration log has yet to hear that this boot is running.
    must_report_start: bool,
    /// When a node that had no replica repeats that report.
    next_start_report_us: Option<u64>,
}

impl Range {
    fn must_record_epochs(&self) -> bool {
        !self.data.durable.unrecorded.is_empty()
            && self.get_role().find_named_index() == Some(self.get_epoch().coordinator)
    }
    /// Returns whether this replica should record its epochs now. Removed members delete their data once the successor is
    /// recorded, so that waits until a majority of the successor holds it.
    fn may_record_epochs(&self) -> bool {
        self.must_record_epochs()
            && self.replica.get_connected_members().len() >= self.get_epoch().get_quorum_size()
    }
}

impl Recorder {
    pub fn set_start_reported(&mut self, is_reported: bool) {
        self.must_report_start = !is_reported;
    }

    /// Considers `range` for the next command.
    pub fn offer_range(&mut self, range: &Range) {
        if range.must_record_epochs() {
            self.candidates.insert(range.data.id);
        }
    }

    /// Runs at each tick.
    pub fn take_commands(
        &mut self,
        finished: Vec<(ConfigCommand, bool)>,
        address_state: AddressState,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) -> Vec<ConfigCommand> {
        for (command, has_executed) in finished {
            match command {
                ConfigCommand::RecordEpochs(_) => {
                    self.finish_recording(has_executed, ranges, context)
                }
                ConfigCommand::ReportStarted(_) => self.must_report_start = !has_executed,
                _ => {}
            }
        }
        let mut commands = context.events.take_commands();
        commands.extend(self.start_recording(ranges, context.get_time_us()));
        self.schedule_start_report(ranges, context);
        // The report follows the probe, also in a running node whose entry another process has replaced.
        self.must_report_start |= address_state == AddressState::Contested;
        if self.must_report_start
            && address_state != AddressState::Contested
            && context.get_directory().get_node(context.get_own_id()).is_some()
        {
            self.must_report_start = false;
            commands.push(ConfigCommand::ReportStarted(context.get_config().info.clone()));
        }
        commands
    }

    /// Makes an active node without replicas report its start once per replacement timeout. It may have been reported
    /// unreachable as the target of a move, and has no replica whose removal would reveal that.
    fn schedule_start_report(&mut self, ranges: &RangeTable, context: &NodeContext) {
        self.must_report_start |=
            self.next_start_report_us.take_if(|at_us| *at_us <= context.get_time_us()).is_some();
        let entry = context.get_directory().get_node(context.get_own_id());
        if ranges.iter().next().is_none()
            && entry.is_some_and(|entry| entry.state == NodeState::Active)
        {
            let timeout_us = context.get_settings().replacement_timeout_ms * 1000;
            self.next_start_report_us.get_or_insert(context.get_time_us() + timeout_us);
        }
    }

    fn start_recording(&mut self, ranges: &RangeTable, now_us: u64) -> Option<ConfigCommand> {
        if self.in_flight.is_some() || now_us < self.next_command_us {
            return None;
        }
        let (mut records, mut last_epochs) = (Vec::new(), Vec::new());
        // A candidate that is passed over is not idle, so its next visit offers it again.
        for _ in 0..MAX_CANDIDATE_COUNT {
            let Some(id) = self.candidates.pop_first() else { break };
            if let Some(range) = ranges.find(id).filter(|range| range.may_record_epochs()) {
                records.extend_from_slice(&range.data.durable.unrecorded);
                last_epochs.push((id, range.data.epoch_number));
            }
            if records.len() >= MAX_RECORD_COUNT {
                break;
            }
        }
        self.in_flight = (!last_epochs.is_empty()).then_some(last_epochs);
        (!records.is_empty()).then_some(ConfigCommand::RecordEpochs(records))
    }

    fn finish_recording(
        &mut self,
        has_executed: bool,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        if has_executed {
            self.retry_delay_us = 0;
        } else {
            self.next_command_us = context.get_time_us() + self.retry_delay_us;
            self.retry_delay_us =
                (2 * self.retry_delay_us).clamp(MIN_RETRY_DELAY_US, MAX_RETRY_DELAY_US);
        }
        for (id, epoch_number) in
            self.in_flight.take().into_iter().flatten().filter(|_| has_executed)
        {
            if let Some(range) = ranges.find_mut(id) {
                range.forget_recorded_epochs(epoch_number);
                range
                    .broadcast_message(&PeerMessage::Recorded { range: id, epoch_number }, context);
            }
        }
    }
}
