//! Rollbacks of all but one of the disks that hold the latest writes, which no running node can detect.

use super::{Damage, FaultEvent, MAX_BURST_SIZE, NodeFault};
use crate::Failure;
use crate::machine::get_machine_index;
use crate::simulation::{Event, Simulation};

/// The longest time for which one majority commits alone. It includes a switch that leaves the others unnamed.
const MAX_PARTITION_US: u64 = 2_500_000;
/// The longest downtime of the intact holder, which leaves the others time for several ballots.
const MAX_DOWNTIME_US: u64 = 6_000_000;

impl Simulation {
    /// Lets one majority of a range commit alone, after a backup of its disks.
    pub(super) fn start_holder_rollbacks(&mut self) {
        let Some(epoch) = self.random.find_item(&self.monitor.latest_epochs) else { return };
        let mut holders: Vec<_> =
            epoch.members.iter().map(|member| get_machine_index(member.node)).collect();
        self.random.shuffle_items(&mut holders);
        let minority = holders.split_off(epoch.get_quorum_size());
        let partition_us = self.random.draw_log_uniform(50_000..=MAX_PARTITION_US);
        self.faults.next_compound_us = self.get_time_us() + partition_us + MAX_DOWNTIME_US;
        self.cut_group(&minority, partition_us);
        for &index in &holders {
            self.machines[index].disk.take_backup(&mut self.random);
        }
        self.schedule_burst(MAX_BURST_SIZE, partition_us);
        let event = FaultEvent::FinishHolderRollbacks(holders);
        self.queue.schedule_event(partition_us, Event::Fault(event));
    }

    /// Reboots all `holders` but the first on their backups. Every other process restarts, and so forgets their log positions.
    pub(super) fn finish_holder_rollbacks(&mut self, holders: &[usize]) -> Result<(), Failure> {
        let mut rollback_count = 0;
        for index in self.list_machines(|machine| machine.state.is_some()) {
            let downtime_us = match index == holders[0] && self.random.draw_bool(0.5) {
                true => self.random.draw_uniform(MAX_DOWNTIME_US / 2..=MAX_DOWNTIME_US),
                false => self.random.draw_log_uniform(1_000..=300_000),
            };
            let is_restored =
                holders[1..].contains(&index) && self.admit_damage(index, Damage::Rollback)?;
            let is_reboot = is_restored || self.random.draw_bool(0.5);
            let fault = if is_reboot { NodeFault::PowerLoss } else { NodeFault::Kill };
            self.apply_node_fault(index, fault, downtime_us)?;
            if is_restored {
                self.apply_node_fault(index, NodeFault::Rollback, downtime_us)?;
                rollback_count += 1;
            }
        }
        self.counters.add_count("sim_two_holders_rolled_back", u64::from(rollback_count == 2));
        Ok(())
    }
}
