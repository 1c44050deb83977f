//! The unanswered commands of one connection on one key: their next request, and the replies to its response.
//!
//! A key has at most one request at the node, because the node does not order concurrent requests.
//!
//! - Commands that include several writes become one batch.
//! - Otherwise the leading reads share a request. It starts after all of them arrived, so each is linearizable.
//! - A request that can change the key starts with a generated ID, whose resolution cancels all of it. Resolving an ID of the
//!   client instead would also cancel the client's retry, so a guard step precedes such an ID. Only where no batch is possible
//!   is the client's ID resolved.

use std::collections::VecDeque;

use bytes::Bytes;
use epochkv_kv::{
    Batch, BatchStep, MAX_BATCH_BYTES, MAX_BATCH_STEP_COUNT, MAX_REQUEST_ID_SIZE, Operation,
    WriteResult, WriteStatus,
};
use epochkv_node::{Refusal, Request, Response};

use super::command_queue::CommandQueue;
use super::task::{Task, generate_request_id};

/// What the node's state contributes to a request.
#[derive(Clone, Copy, Debug)]
pub struct RequestOptions {
    /// The time of generated request IDs.
    pub unix_ms: u64,
    /// Whether the cluster version has batches.
    pub supports_batches: bool,
}

/// The request of a key that is at the node, or a transaction that has reserved the key.
#[derive(Debug, Default)]
pub struct Submission {
    /// The count of leading commands that it answers; 0 for the resolution of an earlier request.
    pub command_count: usize,
    /// The ID whose resolution stops it from executing.
    pub cancellation_id: Option<Bytes>,
    /// Whether the client has chosen `cancellation_id`.
    pub has_client_id: bool,
    /// Its count of steps, including a guard; 0 unless it is a batch.
    step_count: usize,
}

#[derive(Debug)]
pub struct KeyQueue {
    /// Sequence numbers, ascending.
    pub sequences: VecDeque<u64>,
    pub submission: Option<Submission>,
    /// Halved after each refusal that a single step can cause, until the request is that command alone.
    max_step_count: usize,
}

impl Default for KeyQueue {
    fn default() -> Self {
        Self { sequences: VecDeque::new(), submission: None, max_step_count: MAX_BATCH_STEP_COUNT }
    }
}

impl KeyQueue {
    /// Records a submission that answers `command_count` commands, and whose ID the caller keeps.
    pub fn record_submission(&mut self, command_count: usize) {
        self.submission = Some(Submission { command_count, ..Submission::default() });
    }

    /// Returns the count of leading commands that the submission answers.
    pub fn get_submitted_count(&self) -> usize {
        self.submission.as_ref().map_or(0, |submission| submission.command_count)
    }

    /// Returns whether the resolution of an earlier request is at the node.
    pub fn is_resolving(&self) -> bool {
        self.submission.as_ref().is_some_and(|submission| submission.command_count == 0)
    }

    /// Returns the request for the leading commands before `end_sequence` and any transaction, and records it as the submission.
    pub fn create_request(
        &mut self,
        key: &Bytes,
        commands: &CommandQueue,
        end_sequence: u64,
        RequestOptions { unix_ms, supports_batches }: RequestOptions,
    ) -> Request {
        let sequences = self.sequences.iter().take_while(|&&sequence| sequence < end_sequence);
        let tasks = sequences
            .map(|&sequence| commands.get_task(sequence))
            .take_while(|task| !task.reserves_keys());
        let first_task = commands.get_task(self.sequences[0]);
        let guard_count = usize::from(first_task.has_client_id());
        let max_step_count = if supports_batches { self.max_step_count } else { 1 };
        // It is an upper bound of the batch's size.
        let mut size = MAX_REQUEST_ID_SIZE;
        let batch_tasks =
            tasks.clone().take(max_step_count - guard_count).take_while(move |task| {
                size += task.get_size() + MAX_REQUEST_ID_SIZE - key.len();
                key.len() + size <= MAX_BATCH_BYTES
            });
        let is_batch = batch_tasks.clone().next().is_some_and(Task::is_under_once)
            || batch_tasks.clone().filter(|task| task.is_write()).nth(1).is_some();
        if !is_batch {
            let request = first_task.create_request(unix_ms);
            let cancellation_id = match &request {
                Request::Write(command) if command.operation != Operation::Resolve => {
                    Some(command.request_id.clone())
                }
                _ => None,
            };
            let command_count = tasks.take_while(|task| !task.is_write()).count().max(1);
            let has_client_id = first_task.has_client_id();
            self.submission =
                Some(Submission { command_count, cancellation_id, has_client_id, step_count: 0 });
            return request;
        }
        let guard = first_task.has_client_id().then(|| BatchStep {
            request_id: generate_request_id(unix_ms),
            operation: Operation::Guard,
        });
        let steps: Vec<_> =
            guard.into_iter().chain(batch_tasks.map(|task| task.create_step(unix_ms))).collect();
        self.submission = Some(Submission {
            command_count: steps.len() - guard_count,
            cancellation_id: Some(steps[0].request_id.clone()),
            has_client_id: false,
            step_count: steps.len(),
        });
        Request::Batch(Batch { key: key.clone(), steps })
    }

    /// Answers the commands of `submission` that `response` decides. The others stay queued, and have had no effect. Returns
    /// whether a command has failed. `max_size` is that of [`CommandQueue::set_reply`].
    pub fn handle_response(
        &mut self,
        submission: &Submission,
        response: Response,
        commands: &mut CommandQueue,
        max_size: usize,
    ) -> bool {
        self.max_step_count = MAX_BATCH_STEP_COUNT;
        match response {
            Response::Batch(results) => self.answer_steps(submission, results, commands, max_size),
            Response::Refused(Refusal::Full(_) | Refusal::Invalid(_))
                if submission.step_count > 0 =>
            {
                self.max_step_count = submission.step_count / 2;
                false
            }
            response => {
                let mut has_failed = false;
                for response in std::iter::repeat_n(response, submission.command_count) {
                    let sequence = self.sequences.pop_front().expect("a request has its commands");
                    let reply =
                        commands.get_task(sequence).format_reply(response, commands.time.as_ref());
                    has_failed |= commands.set_reply(sequence, reply, max_size);
                }
                has_failed
            }
        }
    }

    fn answer_steps(
        &mut self,
        submission: &Submission,
        results: Vec<WriteResult>,
        commands: &mut CommandQueue,
        max_size: usize,
    ) -> bool {
        let guard_count = submission.step_count - submission.command_count;
        let mut has_failed = false;
        for (index, result) in results.into_iter().enumerate() {
            let sequence = self.sequences[0];
            let task = (index >= guard_count).then(|| commands.get_task(sequence));
            if matches!(result.status, WriteStatus::IdExpired | WriteStatus::Cancelled)
                && !task.is_some_and(Task::has_client_id)
            {
                // The range does not share this node's time. A read or a write under `ONCE` needs no generated ID by itself.
                self.max_step_count = 1;
            } else if let Some(task) = task {
                let reply = task.format_result(result, commands.time.as_ref());
                has_failed |= commands.set_reply(sequence, reply, max_size);
                self.sequences.pop_front();
            }
        }
        has_failed
    }
}
