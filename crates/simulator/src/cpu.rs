//! The CPU time of a process, and the request queue in front of its node. With them, the node's rules for overload run.

use std::collections::VecDeque;

use epochkv_node::{Cycle, Intake, Request};

use crate::Scenario;
use crate::process::Input;
use crate::random::Random;

/// The CPU time that inputs take during the phase with load and faults.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuCosts {
    /// For a client's request.
    pub request_us: u64,
    /// For any other input.
    pub input_us: u64,
    /// For each KiB of a frame, in addition.
    pub frame_kib_us: u64,
    /// For each change of a key's queue. Unlike a cost per KiB, it leaves closings and state transfers cheap.
    pub queue_event_us: u64,
    /// The factor of [`crate::NodeFault::SlowCpu`].
    pub slowdown_factor: u64,
}

impl CpuCosts {
    fn get_cost_us(&self, input: &Input) -> u64 {
        match input {
            Input::Request(..) => self.request_us,
            Input::Frame(frame) => self.input_us + self.frame_kib_us * frame.len() as u64 / 1024,
            _ => self.input_us,
        }
    }
}

impl Scenario {
    pub(crate) fn draw_cpu_costs(self) -> Self {
        let random = &mut Random::new(self.seed ^ 0x637075);
        let input_us = random.choose_item(&[5, 5, 20, 100]);
        let cpu_costs = CpuCosts {
            request_us: input_us * random.draw_log_uniform(1..=50),
            input_us,
            frame_kib_us: input_us / 5,
            queue_event_us: 0,
            slowdown_factor: random.draw_log_uniform(500..=20_000) / input_us,
        };
        Self { cpu_costs, ..self }
    }
}

/// The inputs that a process has not handled. A step takes some, is busy for their cost, and then handles them.
#[derive(Default)]
pub(crate) struct InputQueue {
    requests: VecDeque<(u64, Request)>,
    others: Vec<Input>,
    /// The inputs of the running step.
    taken: Option<Vec<Input>>,
    busy_until_us: u64,
    /// The cost of `taken`. The rest of a slow step is spent waiting for the CPU.
    cost_us: u64,
    /// The measurements since the last flush.
    cycle: Cycle,
    /// The node's count of queue events at the last flush.
    queue_event_count: u64,
}

impl InputQueue {
    /// Adds `input`. The error is the call ID of a request that `intake` refuses.
    pub fn push_input(&mut self, input: Input, intake: Intake) -> Result<(), u64> {
        match input {
            Input::Request(call_id, request) => {
                if !intake.admits_to_queue(&request, self.requests.len()) {
                    return Err(call_id);
                }
                self.requests.push_back((call_id, request));
            }
            _ => self.others.push(input),
        }
        Ok(())
    }

    /// Returns whether a step would take anything.
    pub fn has_work(&self, intake: Intake) -> bool {
        !self.others.is_empty() || (!self.requests.is_empty() && intake.request_count > 0)
    }

    pub fn get_busy_until_us(&self) -> u64 {
        self.busy_until_us
    }

    /// Takes the inputs of a step, unless one runs. The CPU is slow until `slow_until_us`.
    pub fn start_step(&mut self, intake: Intake, costs: CpuCosts, slow_until_us: u64, now_us: u64) {
        if self.taken.is_some() {
            return;
        }
        let request_count = self.requests.len().min(intake.request_count);
        let mut inputs = std::mem::take(&mut self.others);
        let requests = self.requests.drain(..request_count);
        inputs.extend(requests.map(|(call_id, request)| Input::Request(call_id, request)));
        let cost_us: u64 = inputs.iter().map(|input| costs.get_cost_us(input)).sum();
        let slow_end_us = slow_until_us.min(now_us + cost_us * costs.slowdown_factor);
        (self.taken, self.busy_until_us) = (Some(inputs), slow_end_us.max(now_us + cost_us));
        self.cost_us = cost_us;
        self.cycle.processing_us += self.busy_until_us - now_us;
        self.cycle.taken_count += request_count;
        self.cycle.queue_length = self.requests.len();
    }

    /// Returns the inputs of the running step and their CPU time, once that step has ended.
    pub fn finish_step(&mut self, now_us: u64) -> Option<(Vec<Input>, u64)> {
        let inputs = self.taken.take_if(|_| now_us >= self.busy_until_us)?;
        // A pause within the step counts, as it does on the runtime's clock.
        self.cycle.processing_us += now_us - self.busy_until_us;
        Some((inputs, self.cost_us))
    }

    /// Keeps the process busy for the queue events since the last call, which have raised the node's `total_count`.
    /// Returns their CPU time.
    pub fn charge_queue_events(&mut self, total_count: u64, costs: CpuCosts, now_us: u64) -> u64 {
        let count = total_count - std::mem::replace(&mut self.queue_event_count, total_count);
        let cost_us = count * costs.queue_event_us;
        self.busy_until_us = self.busy_until_us.max(now_us + cost_us);
        self.cycle.processing_us += cost_us;
        cost_us
    }

    /// Returns the measurements of the steps up to a flush at the machine's time `ended_at_us`.
    pub fn take_cycle(&mut self, ended_at_us: u64) -> Cycle {
        Cycle { ended_at_us, ..std::mem::take(&mut self.cycle) }
    }
}
