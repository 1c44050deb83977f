//! Damage at the moments when a replica depends on several files: after a catch-up, and after a split.

use epochkv_consensus::Cause;
use epochkv_storage::FileSystem;

use super::{Damage, FaultEvent, NodeFault};
use crate::simulation::{Event, Simulation};
use crate::{Failure, FileChange, OperatorCommand};

/// The longest wait for a split, which the configuration log may have refused.
const SPLIT_TIMEOUT_US: u64 = 3_000_000;

/// A later step of a sequence. A `usize` is a machine's index.
#[derive(Debug)]
pub(crate) enum DamageStep {
    SwitchEpochs,
    MixFiles(usize),
    DamageFile(usize),
}

impl Simulation {
    /// Keeps a node down until its ranges have switched twice, so that it needs deltas. Its files are damaged after that.
    pub(super) fn start_damage_after_catch_up(&mut self) -> Result<(), Failure> {
        let index = self.choose_victim();
        let downtime_us = self.random.draw_uniform(1_500_000..=3_500_000);
        let damage_delay_us = downtime_us + self.random.draw_uniform(300_000..=2_500_000);
        self.faults.next_compound_us = self.get_time_us() + damage_delay_us + 1_000_000;
        self.schedule_damage_step(downtime_us / 2, DamageStep::SwitchEpochs);
        self.schedule_damage_step(damage_delay_us, DamageStep::MixFiles(index));
        self.apply_node_fault(index, NodeFault::Kill, downtime_us)
    }

    /// Requests a split. [`Self::interrupt_split`] takes over when the first node has executed it.
    pub(super) fn start_damage_after_split(&mut self) -> Result<(), Failure> {
        self.faults.split_deadline_us = self.get_time_us() + SPLIT_TIMEOUT_US;
        self.run_operator_command(OperatorCommand::Split)
    }

    /// If the process at `index` is the first with the parts of an awaited split, stops the others and damages it later.
    pub(super) fn interrupt_split(&mut self, index: usize) -> Result<(), Failure> {
        let is_awaited =
            self.faults.is_running && self.get_time_us() < self.faults.split_deadline_us;
        let Some(process) = self.machines[index].process.as_ref().filter(|_| is_awaited) else {
            return Ok(());
        };
        let has_new_part = process.node.get_replica_statuses().iter().any(|status| {
            status.epoch.cause == Cause::Split
                && self.monitor.find_epoch(status.epoch.range).is_none()
        });
        if !has_new_part {
            return Ok(());
        }
        self.count_event(index, "sim_split_interrupted");
        let downtime_us = self.random.draw_uniform(300_000..=3_000_000);
        self.faults.split_deadline_us = 0;
        self.faults.next_compound_us = self.get_time_us() + downtime_us + SPLIT_TIMEOUT_US;
        let mut others = self.list_machines(|machine| machine.state.is_some());
        others.retain(|&other| other != index);
        self.random.shuffle_items(&mut others);
        let fault =
            self.random.choose_item(&[NodeFault::PowerLoss, NodeFault::PowerLoss, NodeFault::Kill]);
        for &other in &others[self.random.choose_item(&[0, 0, 1])..] {
            self.apply_node_fault(other, fault, downtime_us)?;
        }
        let delay_us = self.random.draw_uniform(downtime_us / 4..=downtime_us);
        self.schedule_damage_step(delay_us, DamageStep::DamageFile(index));
        if self.random.draw_bool(0.8)
            && self.get_minority_size() > 1
            && self.admit_fault(others[1], NodeFault::Wipe)?
        {
            self.apply_node_fault(others[1], NodeFault::Wipe, downtime_us)?;
        }
        Ok(())
    }

    pub(super) fn take_damage_step(&mut self, step: DamageStep) -> Result<(), Failure> {
        match step {
            DamageStep::SwitchEpochs => self.run_operator_command(OperatorCommand::Verify),
            DamageStep::MixFiles(index) => self.mix_files(index),
            DamageStep::DamageFile(index) => self.damage_file(index),
        }
    }

    fn schedule_damage_step(&mut self, delay_us: u64, step: DamageStep) {
        self.queue.schedule_event(delay_us, Event::Fault(FaultEvent::DamageStep(step)));
    }

    /// Damages the log of the machine at `index`, and replaces some of its snapshots by older copies.
    fn mix_files(&mut self, index: usize) -> Result<(), Failure> {
        if !self.admit_damage(index, Damage::Rollback)? {
            return Ok(());
        }
        self.count_event(index, "sim_files_mixed");
        let (duration_us, loses_power) = (self.draw_duration_us(), self.random.draw_bool(0.3));
        self.stop_machine(index, duration_us, loses_power)?;
        let (disk, random) = (&mut self.machines[index].disk, &mut self.random);
        let names = disk.data.list_files().expect("listing cannot fail");
        let (snapshots, segments): (Vec<_>, Vec<_>) =
            names.into_iter().partition(|name| name.ends_with(".snapshot"));
        match random.find_item(&segments).filter(|_| random.draw_bool(0.3)) {
            Some(name) => _ = disk.damage_file(&name, random),
            None => _ = disk.change_file(FileChange::CorruptLastMetadata),
        }
        for name in snapshots {
            if random.draw_bool(0.7) {
                disk.restore_older_copy(&name, random);
            }
        }
        Ok(())
    }
}
