//! Slow syncs while epochs open and seal, and links that fail inside the group of frames that such a sync releases.

use std::collections::BTreeMap;

use epochkv_consensus::RangeId;
use epochkv_node::{Channel, OutgoingFrame};

use super::{FaultEvent, MAX_BURST_SIZE};
use crate::machine::get_machine_index;
use crate::simulation::{Event, Simulation};
use crate::{Failure, OperatorCommand};

/// How long the disks stay slow: for a switch, the opening of its successor, and the seal of that.
const SLOW_DURATION_US: u64 = 2_500_000;
const READ_INTERVAL_US: u64 = 60_000;
/// The probability that an armed link fails at one boundary between two frames of a flush.
const TEAR_PROBABILITY: f64 = 0.2;

/// A link that may fail between two frames of one flush, and then loses all frames until `until_us`.
#[derive(Clone, Copy, Debug)]
pub(super) struct TornLink {
    until_us: u64,
    has_failed: bool,
}

/// By the machine indexes of the sender and the receiver.
pub(super) type TornLinks = BTreeMap<(usize, usize), TornLink>;

impl Simulation {
    /// Switches the ranges while a minority of one has slow disks. Its coordinator then loses the links to the other
    /// members, and keeps reading with what the slow ones send.
    pub(super) fn start_slow_opening(&mut self) -> Result<(), Failure> {
        let mut epochs = self.monitor.latest_epochs.clone();
        epochs.retain(|epoch| epoch.range != RangeId::CONFIGURATION);
        let Some(epoch) = self.random.find_item(&epochs) else { return Ok(()) };
        let coordinator = get_machine_index(epoch.get_member(epoch.coordinator).node);
        let members = epoch.members.iter().map(|member| get_machine_index(member.node));
        let mut others: Vec<_> = members.filter(|&index| index != coordinator).collect();
        self.random.shuffle_items(&mut others);
        let (slow_members, fast_members) = others.split_at(self.get_minority_size());

        self.count_event(coordinator, "sim_fault_SlowOpening");
        let (now_us, duration_us) = (self.get_time_us(), SLOW_DURATION_US + 500_000);
        let until_us = now_us + duration_us;
        self.faults.end_us = self.faults.end_us.max(until_us);
        self.faults.next_compound_us = until_us + 1_000_000;
        let slow_sync_us = self.random.draw_uniform(300_000..=950_000);
        for &index in slow_members {
            let disk = &mut self.machines[index].disk;
            (disk.slow_until_us, disk.slow_sync_us) = (now_us + SLOW_DURATION_US, slow_sync_us);
            let link = TornLink { until_us, has_failed: false };
            self.faults.torn_links.insert((index, coordinator), link);
        }
        let cut_delay_us = self.random.draw_uniform(0..=SLOW_DURATION_US / 3);
        for &index in fast_members {
            let event = FaultEvent::CutLinks { ends: [coordinator, index], until_us };
            self.queue.schedule_event(cut_delay_us, Event::Fault(event));
        }
        (0..3).for_each(|_| self.schedule_burst(2 * MAX_BURST_SIZE, duration_us));
        for step in 0..duration_us / READ_INTERVAL_US {
            self.schedule_read(coordinator, step * READ_INTERVAL_US);
        }
        use OperatorCommand::{Pin, Split, Verify};
        let command = self.random.choose_item(&[Verify, Verify, Verify, Verify, Pin, Split]);
        self.run_operator_command(command)
    }

    /// Arms random links, whatever the disks do.
    pub(super) fn arm_torn_links(&mut self) {
        let until_us = self.get_time_us() + self.draw_duration_us();
        for ends in self.draw_links() {
            self.faults.torn_links.insert(ends, TornLink { until_us, has_failed: false });
        }
    }

    /// Removes from the `frames` of one flush of `sender` those that a torn link loses.
    pub(crate) fn tear_flush(&mut self, sender: usize, frames: &mut Vec<OutgoingFrame>) {
        let now_us = self.get_time_us();
        self.faults.torn_links.retain(|_, link| now_us < link.until_us);
        let mut previous_node = None;
        frames.retain(|frame| {
            let ends = (sender, get_machine_index(frame.node));
            let Some(link) = self.faults.torn_links.get_mut(&ends) else { return true };
            let has_messages = frame.channel == Channel::Control && !frame.body.is_empty();
            let is_boundary = has_messages && previous_node.replace(frame.node) == Some(frame.node);
            if is_boundary && !link.has_failed && self.random.draw_bool(TEAR_PROBABILITY) {
                link.has_failed = true;
                self.counters.add_count("sim_flush_torn", 1);
            }
            !link.has_failed
        });
    }
}
