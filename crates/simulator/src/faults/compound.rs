//! Sequences of faults that independent draws would almost never produce.

use super::{FaultEvent, MAX_BURST_SIZE, NodeFault};
use crate::Failure;
use crate::machine::get_machine_index;
use crate::simulation::{Event, Simulation};

/// Longer than the failure timeout, and shorter than the time until a silent member is unnamed.
const MAX_STAGE_US: u64 = 1_500_000;

impl Simulation {
    /// Lets one majority of a range commit alone. [`Self::finish_quorum_shift`] then leaves only another majority, and
    /// strikes the one member that is in both.
    pub(super) fn start_quorum_shift(&mut self) {
        let Some(epoch) = self.random.find_item(&self.monitor.latest_epochs) else { return };
        let mut members: Vec<_> =
            epoch.members.iter().map(|member| get_machine_index(member.node)).collect();
        self.random.shuffle_items(&mut members);
        let (pivot, minority_size) = (members[0], self.get_minority_size());
        let (first_minority, second_minority) = members[1..].split_at(minority_size);
        let stage_us = self.random.draw_uniform(MAX_STAGE_US / 10..=MAX_STAGE_US);
        self.count_event(pivot, "sim_fault_QuorumShift");
        self.faults.next_compound_us = self.get_time_us() + 4 * MAX_STAGE_US;
        self.cut_group(second_minority, stage_us);
        self.machines[pivot].disk.take_backup(&mut self.random);
        self.schedule_burst(MAX_BURST_SIZE, stage_us);
        let event = FaultEvent::FinishQuorumShift { pivot, minority: first_minority.to_vec() };
        self.queue.schedule_event(stage_us, Event::Fault(event));
    }

    pub(super) fn finish_quorum_shift(
        &mut self,
        pivot: usize,
        minority: &[usize],
    ) -> Result<(), Failure> {
        use NodeFault::{Corruption, Kill, PowerLoss, Revert, Rollback, Wipe};
        let duration_us = self.random.draw_uniform(MAX_STAGE_US..=3 * MAX_STAGE_US);
        self.cut_group(minority, duration_us);
        let fault = self
            .random
            .choose_item(&[Kill, PowerLoss, Wipe, Corruption, Rollback, Rollback, Rollback]);
        let fault = if self.is_revert_evident(pivot) { Revert } else { fault };
        if self.admit_fault(pivot, fault)? {
            let downtime_us = self.random.draw_log_uniform(1_000..=300_000);
            self.apply_node_fault(pivot, fault, downtime_us)?;
        }
        Ok(())
    }

    /// Cuts one machine, often a leader, from its peers one after the other, so that they start a switch while it still
    /// holds a grant. The second clock of its lease stays on its side.
    pub(super) fn start_gradual_partition(&mut self) {
        let index = self.choose_victim();
        self.count_event(index, "sim_fault_GradualPartition");
        let until_us = self.get_time_us() + 2 * MAX_STAGE_US;
        self.faults.next_compound_us = until_us + MAX_STAGE_US;
        let group: Vec<_> = self.find_second_clock(index).into_iter().chain([index]).collect();
        for outside in (0..self.machines.len()).filter(|other| !group.contains(other)) {
            let is_late = self.random.draw_bool(0.5);
            let delay_us = if is_late {
                self.random.draw_uniform(MAX_STAGE_US / 3..=2 * MAX_STAGE_US / 3)
            } else {
                0
            };
            for &inside in &group {
                self.queue.schedule_event(
                    delay_us,
                    Event::Fault(FaultEvent::CutLinks { ends: [inside, outside], until_us }),
                );
            }
        }
        self.schedule_burst(2 * MAX_BURST_SIZE, MAX_STAGE_US);
        (0..24).for_each(|step| self.schedule_read(index, step * MAX_STAGE_US / 18));
    }

    /// Returns the nearest machine on another host, against whose clock a leader at `index` confirms its reads.
    pub(super) fn find_second_clock(&mut self, index: usize) -> Option<usize> {
        let host = &self.machines[index].host;
        let candidates = self.list_machines(|machine| machine.is_member() && machine.host != *host);
        candidates.into_iter().min_by_key(|&other| self.network.get_round_trip_us(index, other))
    }

    /// Cuts both directions between two machines.
    pub(super) fn cut_links(&mut self, [first, second]: [usize; 2], until_us: u64) {
        self.block_link(first, second, until_us, true);
        self.block_link(second, first, until_us, true);
    }

    pub(super) fn cut_group(&mut self, group: &[usize], duration_us: u64) {
        let until_us = self.get_time_us() + duration_us;
        for outside in (0..self.machines.len()).filter(|index| !group.contains(index)) {
            group.iter().for_each(|&inside| self.cut_links([inside, outside], until_us));
        }
    }
}
