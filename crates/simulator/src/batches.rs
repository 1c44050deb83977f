//! The clients' batches. The history has each step as a request of its own, and this module checks what joins the steps.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_kv::{Batch, BatchStep, Command, Operation, ReadResult, WriteResult, WriteStatus};
use epochkv_node::{Refusal, Request, Response};

use crate::simulation::Simulation;

/// The most steps of a drawn batch.
const MAX_STEP_COUNT: usize = 5;

#[derive(Default)]
pub(crate) struct Batches {
    /// By the ID of its first step, each batch and the time at which it was first sent.
    batches: BTreeMap<Bytes, (Batch, u64)>,
    /// By the ID of each step, the stored result that a client has seen.
    results: BTreeMap<Bytes, Option<WriteResult>>,
    read_ids: BTreeSet<Bytes>,
}

impl Batches {
    /// Returns the time at which `batch` was first sent. A duplicate returns the reads of that attempt.
    pub fn get_first_invocation_us(&self, batch: &Batch) -> u64 {
        self.batches[&batch.steps[0].request_id].1
    }

    /// Returns whether `request_id` belongs to a step whose result no client has seen.
    pub fn is_unsettled_step(&self, request_id: &Bytes) -> bool {
        self.results.get(request_id) == Some(&None)
    }

    /// Returns whether `request_id` belongs to a read. Its record has the status `Applied`, and the version that it saw.
    pub fn is_read_step(&self, request_id: &Bytes) -> bool {
        self.read_ids.contains(request_id)
    }

    /// Notes the `response` to a step or to the resolve of its ID.
    pub fn record_response(
        &mut self,
        request: &Request,
        response: &Response,
    ) -> Result<(), String> {
        let commands: Vec<_> = match request {
            Request::Write(command) => vec![command.clone()],
            Request::Batch(batch) => {
                batch.iter_commands().take(count_recorded_steps(batch)).collect()
            }
            _ => return Ok(()),
        };
        for (command, result) in commands.iter().zip(response.get_write_results()) {
            if let Some(stored) = self.results.get_mut(&command.request_id)
                && result.status != WriteStatus::IdExpired
                && stored.get_or_insert_with(|| result.clone()) != result
            {
                return Err(format!("{command:?} had {stored:?}, and now gets {result:?}"));
            }
        }
        Ok(())
    }

    /// Checks that each executed step directly followed the step before it, which was not cancelled.
    pub fn check_order(&self) -> Result<(), String> {
        for (batch, _) in self.batches.values() {
            let results: Vec<_> = batch
                .steps
                .iter()
                .map(|step| self.results.get(&step.request_id)?.as_ref())
                .collect();
            for (pair, later_step) in results.windows(2).zip(&batch.steps[1..]) {
                if let [Some(earlier), Some(later)] = pair
                    && later.status != WriteStatus::Cancelled
                    && (earlier.status == WriteStatus::Cancelled
                        || later.version
                            != earlier.version
                                + u64::from(
                                    later.status == WriteStatus::Applied
                                        && !later_step.operation.is_read(),
                                ))
                {
                    return Err(format!("the steps of {batch:?} are out of order: {results:?}"));
                }
            }
        }
        Ok(())
    }
}

/// Returns the count of steps up to the last write. The reads after it store no result.
fn count_recorded_steps(batch: &Batch) -> usize {
    batch.steps.iter().rposition(|step| !step.operation.is_read()).map_or(0, |index| index + 1)
}

/// Returns each step of `batch` as a request, with its part of `response`.
pub(crate) fn split_batch(batch: &Batch, response: &Response) -> Vec<(Request, Response)> {
    let split_step = |(index, command): (usize, Command)| {
        let is_read = command.operation == Operation::Get;
        let response = match (response, response.get_write_results().get(index).cloned()) {
            (
                _,
                Some(WriteResult {
                    status: WriteStatus::Applied,
                    previous_value: value,
                    version,
                    ..
                }),
            ) if is_read => Response::Get(ReadResult::new(value, version)),
            (_, Some(result)) if !is_read => Response::Write(result),
            (Response::Batch(_), _) => Response::Refused(Refusal::Unavailable),
            _ => response.clone(),
        };
        (if is_read { Request::Get(command.key) } else { Request::Write(command) }, response)
    };
    batch
        .iter_commands()
        .enumerate()
        .filter(|(_, command)| command.operation != Operation::Guard)
        .map(split_step)
        .collect()
}

impl Simulation {
    /// Returns a batch that starts with `command`, and has further drawn operations on its key.
    pub(crate) fn draw_batch(&mut self, command: Command, wall_ms: u64, may_expire: bool) -> Batch {
        let Command { key, request_id, operation } = command;
        let mut steps = vec![BatchStep { request_id, operation }];
        let workload = &mut self.clients.workload;
        for _ in 0..self.random.draw_index(1..MAX_STEP_COUNT) {
            steps.push(
                match workload.draw_request(&self.scenario, wall_ms, may_expire, &mut self.random) {
                    Request::Write(Command { request_id, operation, .. }) => {
                        BatchStep { request_id, operation }
                    }
                    _ => BatchStep {
                        request_id: workload.create_permanent_id(),
                        operation: Operation::Get,
                    },
                },
            );
        }
        self.clients
            .batches
            .results
            .extend(steps.iter().map(|step| (step.request_id.clone(), None)));
        let reads = steps.iter().filter(|step| step.operation == Operation::Get);
        self.clients.batches.read_ids.extend(reads.map(|step| step.request_id.clone()));
        if self.random.draw_bool(0.3) {
            steps.insert(
                0,
                BatchStep {
                    request_id: workload.create_permanent_id(),
                    operation: Operation::Guard,
                },
            );
        }
        let (batch, now_us) = (Batch { key, steps }, self.get_time_us());
        self.clients
            .batches
            .batches
            .insert(batch.steps[0].request_id.clone(), (batch.clone(), now_us));
        batch
    }
}
