//! Divides the executions of a flush among [`ExecutionTask`]s, and answers their requests before the next one.

use epochkv_consensus::{RangeId, Release};
use rustc_hash::FxHashSet;

use super::{answer_read, run_executions};
use crate::context::NodeContext;
use crate::events::{Execution, Work};
use crate::execution_task::{ExecutionTask, Operation, OperationResult, TaskContents};
use crate::range::{Range, RangeTable};
use crate::requests::RequestRouter;
use crate::{Refusal, Request, Response};

/// How a node divides the executions of one flush. The default is no task, so that the flush runs them itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Parallelism {
    /// The most tasks of one flush.
    pub max_task_count: usize,
    /// The count of executions that justifies one more task.
    pub min_task_size: usize,
}

/// Runs the executions that the polls queue, at once or in tasks.
#[derive(Debug, Default)]
pub(crate) struct Executor {
    parallelism: Parallelism,
    /// The unanswered tasks, each with the range and the release of each state machine that it has borrowed.
    tasks: Vec<(ExecutionTask, Vec<(RangeId, Release)>)>,
    /// Whether the last polls gave tasks, whose answers to peers only a flush sends.
    needs_flush: bool,
}

impl Executor {
    pub fn set_parallelism(&mut self, parallelism: Parallelism) {
        self.parallelism = parallelism;
    }

    pub fn needs_flush(&self) -> bool {
        self.needs_flush
    }

    /// Runs the queued executions, or gives them to new tasks in the outputs. It must follow every round of polls, before
    /// anything else uses a state machine.
    pub fn start_executions(
        &mut self,
        ranges: &mut RangeTable,
        requests: &mut RequestRouter,
        context: &mut NodeContext,
    ) {
        assert!(self.tasks.is_empty(), "the previous tasks are finished before a poll");
        let mut executions = context.events.take_executions(Vec::new());
        let Parallelism { max_task_count, min_task_size } = self.parallelism;
        let task_count = max_task_count.min(executions.len() / min_task_size.max(1));
        if task_count > 0 {
            self.create_tasks(task_count, &mut executions, ranges, requests, context);
        }
        self.needs_flush = !self.tasks.is_empty();
        run_executions(&executions, ranges, requests, context);
        executions.clear();
        context.events.take_executions(executions);
    }

    /// Moves the executions of `queue` that need only their state machine to at most `task_count` tasks.
    fn create_tasks(
        &mut self,
        task_count: usize,
        queue: &mut Vec<Execution>,
        ranges: &mut RangeTable,
        requests: &RequestRouter,
        context: &mut NodeContext,
    ) {
        let Some(polls) = list_polls(queue, ranges, requests) else { return };
        let (task_size, mut remaining) = (queue.len().div_ceil(task_count), Vec::new());
        let (mut executions, mut polls) = (queue.drain(..), polls.into_iter().peekable());
        while polls.peek().is_some() {
            let (task, mut loans) = (ExecutionTask::default(), Vec::new());
            let mut contents = task.lock_contents();
            contents.reserve_operations(task_size + task_size / 4);
            while contents.get_operation_count() < task_size
                && let Some(Poll { range: id, execution_count, release }) = polls.next()
            {
                let executions = executions.by_ref().take(execution_count);
                let Some(release) = release else {
                    remaining.extend(executions);
                    continue;
                };
                let range = ranges.find_mut(id).expect("no range ends between its poll and here");
                range.data.durable.state.lend(id, &task, &mut contents);
                add_operations(&mut contents, executions, range, requests, context.get_time_us());
                loans.push((id, release));
            }
            drop(contents);
            if !loans.is_empty() {
                context.count_event("execution_task");
                context.outbox.push_task(task.clone());
                self.tasks.push((task, loans));
            }
        }
        drop(executions);
        queue.append(&mut remaining);
    }

    /// Waits for the tasks, or runs them, and answers their requests.
    ///
    /// It must precede the restart of a closed epoch's requests, which would propose the executed ones again.
    pub fn finish_tasks(
        &mut self,
        ranges: &mut RangeTable,
        requests: &mut RequestRouter,
        context: &mut NodeContext,
    ) {
        // The last task is the last that a thread starts, and so the one that this thread is most likely to help with.
        for (task, loans) in self.tasks.drain(..).rev() {
            let results = task.take_results();
            results.iter().for_each(|&(_, number, _)| requests.prefetch_request(number));
            let mut results = results.into_iter().peekable();
            for (index, (id, release)) in loans.into_iter().enumerate() {
                // A donor's snapshot or closing may have replaced the replica since the task began.
                let mut range = ranges.find_mut(id);
                range.take_if(|range| !range.data.durable.state.end_loan());
                while let Some((_, number, result)) = results.next_if(|entry| entry.0 == index) {
                    answer_request(
                        (number, result),
                        range.as_deref_mut(),
                        release,
                        requests,
                        context,
                    );
                }
            }
        }
    }
}

/// Answers a request with its `result`. `range` is its replica, if that is as the task left it.
fn answer_request(
    (request_number, result): (u64, OperationResult),
    range: Option<&mut Range>,
    release: Release,
    requests: &mut RequestRouter,
    context: &mut NodeContext,
) {
    let response = match (result, range) {
        (OperationResult::Applied(outcome), range) => {
            let latency_us = requests.finish_command(request_number, outcome, release, context);
            if let Some((range, latency_us)) = range.zip(latency_us) {
                range.data.record_write_latency(latency_us);
            }
            return;
        }
        (OperationResult::Read(result), _) => Response::Get(result),
        (OperationResult::TooLarge, Some(range)) => {
            return answer_read(range, request_number, release, requests, context);
        }
        (OperationResult::TooLarge, None) => Response::Refused(Refusal::Overloaded),
    };
    requests.finish_request(request_number, response, release, context);
}

/// The consecutive executions of one range.
struct Poll {
    range: RangeId,
    execution_count: usize,
    /// The release of all of them, if a task can run them.
    release: Option<Release>,
}

/// Groups `executions`. Returns `None` if a range has two groups, whose order separate tasks would not keep.
fn list_polls(
    executions: &[Execution],
    ranges: &RangeTable,
    requests: &RequestRouter,
) -> Option<Vec<Poll>> {
    let mut seen_ranges = FxHashSet::default();
    let describe_poll = |executions: &[Execution]| {
        let Execution { range, release, .. } = executions[0];
        let is_simple = |execution: &Execution| match execution.work {
            _ if execution.release != release => false,
            Work::Command { .. } => true,
            Work::Read { request_number } => {
                matches!(requests.find_request(request_number), Some(Request::Get(_)) | None)
            }
        };
        let has_keys = ranges.find(range)?.data.durable.state.find_store().is_some();
        let release = (has_keys && executions.iter().all(is_simple)).then_some(release);
        let poll = Poll { range, execution_count: executions.len(), release };
        seen_ranges.insert(range).then_some(poll)
    };
    executions.chunk_by(|left, right| left.range == right.range).map(describe_poll).collect()
}

/// Adds the `executions` of `range`, whose state machine `contents` has just borrowed.
fn add_operations(
    contents: &mut TaskContents,
    executions: impl Iterator<Item = Execution>,
    range: &mut Range,
    requests: &RequestRouter,
    now_us: u64,
) {
    for execution in executions {
        match execution.work {
            Work::Command { instance, is_origin } => {
                range.data.sample_write(&instance, now_us);
                contents.push_operation(Operation::Apply { instance, is_origin });
            }
            Work::Read { request_number } => {
                if let Some(Request::Get(key)) = requests.find_request(request_number) {
                    contents.push_operation(Operation::Get { request_number, key: key.clone() });
                }
            }
        }
    }
}
