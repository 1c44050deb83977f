//! Faults of links.

use crate::simulation::Simulation;

/// A fault of the network. A blocked link either loses its frames or holds them until the fault ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NetworkFault {
    /// Blocks the links between two groups of machines, in one direction or in both.
    Partition,
    /// Blocks random links, each for its own duration.
    PartialPartition,
    /// Delays random links.
    Delay,
    /// Loses random frames on all links.
    FrameLoss,
    /// Replaces random connections.
    ConnectionReset,
}

impl NetworkFault {
    /// Every fault.
    pub const ALL: [Self; 5] = [
        Self::Partition,
        Self::PartialPartition,
        Self::Delay,
        Self::FrameLoss,
        Self::ConnectionReset,
    ];
}

impl Simulation {
    pub(super) fn inject_network_fault(&mut self, fault: NetworkFault) {
        self.count_event(0, &format!("sim_fault_{fault:?}"));
        let now_us = self.get_time_us();
        let duration_us = self.draw_duration_us();
        match fault {
            NetworkFault::Partition => {
                let group = self
                    .list_machines(|_| true)
                    .into_iter()
                    .filter(|_| self.random.draw_bool(0.4))
                    .collect::<Vec<_>>();
                self.isolate_group(&group, duration_us);
            }
            NetworkFault::PartialPartition => {
                let loss_probability = self.random.choose_item(&[0.0, 0.5, 1.0]);
                for (sender, receiver) in self.draw_links() {
                    let until_us = now_us + self.random.draw_uniform(duration_us / 2..=duration_us);
                    let loses_frames = self.random.draw_bool(loss_probability);
                    self.block_link(sender, receiver, until_us, loses_frames);
                }
            }
            NetworkFault::Delay => {
                for (sender, receiver) in self.draw_links() {
                    let link = self.network.get_path(sender, receiver);
                    link.slow_until_us = now_us + duration_us;
                    link.extra_delay_us = self.random.draw_log_uniform(10_000..=1_500_000);
                    let arrival_us = link.slow_until_us + link.extra_delay_us;
                    self.faults.delayed_until_us = self.faults.delayed_until_us.max(arrival_us);
                }
            }
            NetworkFault::FrameLoss => {
                self.network.lossy_until_us = now_us + duration_us;
                self.network.loss_probability = self.random.choose_item(&[0.01, 0.1, 0.4]);
            }
            NetworkFault::ConnectionReset => {
                for (sender, receiver) in self.draw_links() {
                    let keeps_frames = self.random.draw_bool(0.5);
                    self.network.get_path(sender, receiver).reset_connection(now_us, keeps_frames);
                }
            }
        }
    }

    /// Blocks the links from `group` to the other machines, those to `group`, or both.
    pub(super) fn isolate_group(&mut self, group: &[usize], duration_us: u64) {
        let until_us = self.get_time_us() + duration_us;
        let (blocks_outgoing, blocks_incoming) =
            self.random.choose_item(&[(true, true), (true, true), (true, false), (false, true)]);
        let loses_frames = self.random.draw_bool(0.6);
        for &inside in group {
            for outside in (0..self.machines.len()).filter(|index| !group.contains(index)) {
                if blocks_outgoing {
                    self.block_link(inside, outside, until_us, loses_frames);
                }
                if blocks_incoming {
                    self.block_link(outside, inside, until_us, loses_frames);
                }
            }
        }
    }

    pub(crate) fn block_link(
        &mut self,
        sender: usize,
        receiver: usize,
        until_us: u64,
        loses_frames: bool,
    ) {
        let verb = if loses_frames { "loses" } else { "holds" };
        self.trace_event(
            sender,
            format_args!("link to node {} {verb} frames until {until_us} us", receiver + 1),
        );
        self.faults.end_us = self.faults.end_us.max(until_us);
        let link = self.network.get_path(sender, receiver);
        let end_us = if loses_frames { &mut link.cut_until_us } else { &mut link.stalled_until_us };
        *end_us = until_us.max(*end_us);
    }

    pub(super) fn draw_links(&mut self) -> Vec<(usize, usize)> {
        let (machine_count, probability) =
            (self.machines.len(), self.random.choose_item(&[0.08, 0.25, 0.5]));
        let pairs = (0..machine_count)
            .flat_map(|sender| (0..machine_count).map(move |receiver| (sender, receiver)));
        pairs
            .filter(|(sender, receiver)| sender != receiver && self.random.draw_bool(probability))
            .collect()
    }
}
