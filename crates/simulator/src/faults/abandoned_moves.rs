//! Moves to an added node that are refused or interrupted, after which an operator removes that node.

use epochkv_consensus::NodeId;
use epochkv_control::{ConfigCommand, NodeState};

use super::{FaultEvent, NodeFault};
use crate::Failure;
use crate::machine::get_node_id;
use crate::simulation::{Event, Simulation};

const REMOVAL_INTERVAL_US: u64 = 300_000;
/// The longest time in which one sequence keeps the next from starting.
const SEQUENCE_TIMEOUT_US: u64 = 12_000_000;
/// The count of IDs after a range's last change that a late abandonment tries. The simulator cannot read the plans.
const LATE_CHANGE_COUNT: u64 = 8;

/// A later step of a sequence.
#[derive(Clone, Copy, Debug)]
pub(crate) enum MoveStep {
    AddTarget,
    /// Disturbs the moves to the machine at `target`. `source` is the index of a machine that is drained for them.
    Interrupt {
        target: usize,
        source: Option<usize>,
    },
    DrainTarget {
        target: usize,
        source: Option<usize>,
    },
    RemoveTarget(usize),
}

impl Simulation {
    /// Starts a sequence, in some cases after a minority has lost its disks.
    pub(super) fn start_abandoned_move(&mut self) -> Result<(), Failure> {
        self.faults.next_compound_us = self.get_time_us() + SEQUENCE_TIMEOUT_US;
        let is_degraded = self.random.draw_bool(0.25);
        for _ in (0..self.get_minority_size()).filter(|_| is_degraded) {
            let index = self.choose_victim();
            if self.admit_fault(index, NodeFault::Wipe)? {
                self.apply_node_fault(index, NodeFault::Wipe, SEQUENCE_TIMEOUT_US)?;
            }
        }
        self.schedule_move_step(if is_degraded { 4_000_000 } else { 0 }, MoveStep::AddTarget);
        Ok(())
    }

    pub(super) fn take_move_step(&mut self, step: MoveStep) -> Result<(), Failure> {
        match step {
            // This step also ends a refusal, so it runs after the faults too.
            MoveStep::DrainTarget { target, source } => self.drain_target(target, source)?,
            MoveStep::Interrupt { target, source } => self.interrupt_moves(target, source)?,
            _ if !self.faults.is_running => {}
            MoveStep::AddTarget => self.add_target()?,
            MoveStep::RemoveTarget(target) => self.remove_target(target),
        }
        Ok(())
    }

    fn schedule_move_step(&mut self, delay_us: u64, step: MoveStep) {
        self.faults.end_us = self.faults.end_us.max(self.get_time_us() + delay_us);
        self.queue.schedule_event(delay_us, Event::Fault(FaultEvent::MoveStep(step)));
    }

    fn add_target(&mut self) -> Result<(), Failure> {
        let Some(&target) = self.list_machines(|machine| machine.state.is_none()).first() else {
            return Ok(());
        };
        if self.random.draw_bool(0.3) {
            self.machines[target].config.settings.max_data_bytes = 1;
        }
        let region = &self.machines[target].config.info.region;
        let sources = self.list_machines(|machine| {
            machine.state == Some(NodeState::Active) && machine.config.info.region == *region
        });
        let source = self.random.find_item(&sources).filter(|_| self.random.draw_bool(0.3));
        self.add_node()?;
        source.into_iter().for_each(|index| self.request_state(index, NodeState::Draining));
        let delay_us = self.random.draw_uniform(100_000..=1_500_000);
        self.schedule_move_step(delay_us, MoveStep::Interrupt { target, source });
        Ok(())
    }

    fn interrupt_moves(&mut self, target: usize, source: Option<usize>) -> Result<(), Failure> {
        let faults = [NodeFault::Kill, NodeFault::Isolation, NodeFault::Pause, NodeFault::Wipe];
        let fault = self.random.choose_item(&faults);
        if self.random.draw_bool(0.25) {
            self.send_late_abandonments();
        } else if self.faults.is_running && self.admit_fault(target, fault)? {
            let duration_us = self.draw_duration_us();
            self.apply_node_fault(target, fault, duration_us)?;
        }
        let delay_us = self.random.draw_log_uniform(50_000..=4_000_000);
        self.schedule_move_step(delay_us, MoveStep::DrainTarget { target, source });
        Ok(())
    }

    /// Abandons the planned changes as an earlier coordinator can, whose command arrives after its successor has the plan.
    fn send_late_abandonments(&mut self) {
        for epoch in self.monitor.latest_epochs.clone() {
            for change_id in (epoch.last_change_id + 1..).take(LATE_CHANGE_COUNT as usize) {
                self.send_command(ConfigCommand::AbandonChange { range: epoch.range, change_id });
            }
        }
    }

    fn drain_target(&mut self, target: usize, source: Option<usize>) -> Result<(), Failure> {
        let expected_bytes = self.scenario.settings.max_data_bytes;
        let max_data_bytes = &mut self.machines[target].config.settings.max_data_bytes;
        if std::mem::replace(max_data_bytes, expected_bytes) != expected_bytes {
            self.apply_node_fault(target, NodeFault::Kill, 1_000)?;
        }
        source.into_iter().for_each(|index| self.request_state(index, NodeState::Active));
        self.request_state(target, NodeState::Draining);
        self.schedule_move_step(REMOVAL_INTERVAL_US, MoveStep::RemoveTarget(target));
        Ok(())
    }

    /// Repeats the drain and the removal until a directory shows the removal. The process keeps running.
    fn remove_target(&mut self, target: usize) {
        if self.is_removed(get_node_id(target)) {
            self.count_event(target, "sim_node_removed");
            self.faults.next_compound_us = 0;
            return;
        }
        self.request_state(target, NodeState::Draining);
        self.request_state(target, NodeState::Removed);
        self.schedule_move_step(REMOVAL_INTERVAL_US, MoveStep::RemoveTarget(target));
    }

    fn is_removed(&self, node: NodeId) -> bool {
        let entry = self.find_latest_directory().and_then(|directory| directory.get_node(node));
        entry.is_some_and(|entry| entry.state == NodeState::Removed)
    }
}
