//! Faults that concern local reads.

use epochkv_consensus::RangeId;
use epochkv_node::ReadMode;

use super::{FaultEvent, NodeFault};
use crate::machine::get_machine_index;
use crate::simulation::{Event, Simulation};
use crate::{Failure, OperatorCommand};

/// A reader relies on no promise and no grant for longer than this.
const READ_WINDOW_US: u64 = 600_000;

impl Simulation {
    pub(super) fn lose_clock_bound(&mut self) {
        let (victim, until_us) =
            (self.choose_victim(), self.get_time_us() + self.draw_duration_us());
        let is_everywhere = self.random.draw_bool(0.3);
        self.count_event(victim, "sim_fault_LostClockBound");
        for (index, machine) in self.machines.iter_mut().enumerate() {
            if is_everywhere || index == victim {
                machine.time_service.lost_until_us = until_us;
            }
        }
    }

    pub(super) fn change_read_mode(&mut self) -> Result<(), Failure> {
        let index = self.choose_victim();
        self.count_event(index, "sim_fault_ReadModeChange");
        let reads = &mut self.machines[index].config.settings.reads;
        *reads = if *reads == ReadMode::Quorum { ReadMode::BoundedClock } else { ReadMode::Quorum };
        let downtime_us = self.random.draw_log_uniform(1_000..=300_000);
        self.apply_node_fault(index, NodeFault::Kill, downtime_us)
    }

    /// A failure detector takes longer than a reader's promises last. So restarts or a command end the epoch at once, and
    /// its closing executes writes whose dates have not passed.
    pub(super) fn close_epoch_without_reader(&mut self) -> Result<(), Failure> {
        let mut epochs = self.monitor.latest_epochs.iter();
        let Some(epoch) = epochs.find(|epoch| epoch.range != RangeId::CONFIGURATION) else {
            return Ok(());
        };
        let mut others =
            Vec::from_iter(epoch.members.iter().map(|member| get_machine_index(member.node)));
        self.random.shuffle_items(&mut others);
        let (reader, now_us) = (others.swap_remove(0), self.get_time_us());
        self.count_event(reader, "sim_fault_UnawareReader");
        self.faults.next_compound_us = now_us + 2 * READ_WINDOW_US;
        self.schedule_burst(super::MAX_BURST_SIZE, READ_WINDOW_US / 2);
        let fault = self.random.choose_item(&[
            None,
            None,
            None,
            Some(NodeFault::Pause),
            Some(NodeFault::Freeze),
        ]);
        let mut pause_us = 0;
        if let Some(fault) = fault
            && self.admit_fault(reader, fault)?
        {
            pause_us = self.random.draw_log_uniform(10_000..=3 * READ_WINDOW_US);
            self.apply_node_fault(reader, fault, pause_us)?;
        }
        (0..30).for_each(|step| self.schedule_read(reader, pause_us + step * READ_WINDOW_US / 40));

        let cut_delay_us = self.random.draw_uniform(0..=READ_WINDOW_US / 3);
        let (until_us, cut_probability) =
            (now_us + pause_us + READ_WINDOW_US, self.random.choose_item(&[0.0, 0.6, 1.0]));
        let second_clock = self.find_second_clock(reader);
        for &other in others.iter().filter(|&&other| Some(other) != second_clock) {
            if self.random.draw_bool(cut_probability) {
                let event = FaultEvent::CutLinks { ends: [reader, other], until_us };
                self.queue.schedule_event(cut_delay_us, Event::Fault(event));
            }
        }
        let restart_count = self.random.choose_item(&[0, 1, 1, 1, others.len()]);
        for &other in others.iter().take(restart_count) {
            let delay_us = cut_delay_us + self.random.draw_uniform(0..=20_000);
            self.queue.schedule_event(delay_us, Event::Fault(FaultEvent::QuickRestart(other)));
        }
        match restart_count {
            0 => self.run_operator_command(OperatorCommand::Verify),
            _ => Ok(()),
        }
    }
}
