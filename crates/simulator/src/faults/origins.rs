//! The loss of the node that has just taken transactions, so that only some of their parts reach a log.

use super::{FaultEvent, NodeFault};
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// Sends transactions to one node, cuts some of its links, and schedules a fault of that node.
    pub(super) fn interrupt_origin(&mut self) {
        let running = self.list_machines(|machine| machine.process.is_some());
        let Some(index) = self.random.find_item(&running) else { return };
        self.count_event(index, "sim_fault_InterruptedOrigin");
        for _ in 0..self.random.draw_log_uniform(1..=4) {
            let request = self.draw_transaction_request(self.get_wall_ms());
            self.send_request(index, request);
        }
        let until_us = self.get_time_us() + self.draw_duration_us();
        let cut_probability = self.random.choose_item(&[0.0, 0.3, 0.6]);
        for receiver in running.into_iter().filter(|&receiver| receiver != index) {
            if self.random.draw_bool(cut_probability) {
                let loses_frames = self.random.draw_bool(0.5);
                self.block_link(index, receiver, until_us, loses_frames);
            }
        }
        let fault = self.random.choose_item(&[NodeFault::Kill, NodeFault::Kill, NodeFault::Pause]);
        let delay_us = self.random.draw_log_uniform(1_000..=400_000);
        self.queue.schedule_event(delay_us, Event::Fault(FaultEvent::InjectInto(index, fault)));
    }
}
