//! Divides the executions of a flush among [`ExecutionTask`]s, and answers their requests before the next one.

use epochkv_consensus::RangeId;
use epochkv_kv::ACCESS_GROUP_SIZE;
use rustc_hash::FxHashMap;

use super::{MISSING_RANGE_MESSAGE, finish_completion, prepare_group, run_group};
use crate::context::NodeContext;
use crate::events::{Execution, Work};
use crate::execution_task::batch::{Answer, Completion};
use crate::execution_task::{ExecutionTask, TaskContents};
use crate::range::RangeTable;
use crate::requests::RequestRouter;
use crate::{Refusal, Response};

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
    /// The unanswered tasks, each with the ranges whose state machines it has borrowed.
    tasks: Vec<(ExecutionTask, Vec<RangeId>)>,
    /// Empty between two calls.
    completions: Vec<Completion>,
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
        let now_us = context.get_time_us();
        if task_count > 0 {
            for group in executions.chunks_mut(ACCESS_GROUP_SIZE) {
                prepare_group(group, ranges, requests, now_us);
            }
            self.create_tasks(task_count, &mut executions, ranges, requests, context);
        }
        self.needs_flush = !self.tasks.is_empty();
        for group in executions.chunks_mut(ACCESS_GROUP_SIZE) {
            if task_count == 0 {
                prepare_group(group, ranges, requests, now_us);
            }
            run_group(group, &mut self.completions, ranges, requests, context);
        }
        executions.clear();
        context.events.take_executions(executions);
    }

    /// Moves the executions of the ranges that need only their state machine from `queue` to at most `task_count` tasks.
    fn create_tasks(
        &mut self,
        task_count: usize,
        queue: &mut Vec<Execution>,
        ranges: &mut RangeTable,
        requests: &RequestRouter,
        context: &mut NodeContext,
    ) {
        let task_size = queue.len().div_ceil(task_count);
        // For each range, the index of its task, or `None` if it stays on this thread.
        let mut indexes = FxHashMap::from_iter([(RangeId::CONFIGURATION, None)]);
        for execution in &*queue {
            if matches!(execution.work, Work::Read { request_number } if requests.find_request(request_number).is_some())
            {
                indexes.insert(execution.range, None);
            }
        }
        let (mut contents, mut remaining) = (Vec::<TaskContents>::new(), Vec::new());
        for execution in queue.drain(..) {
            let id = execution.range;
            let index = *indexes.entry(id).or_insert_with(|| {
                if contents.last().is_none_or(|last| last.get_execution_count() >= task_size) {
                    contents.push(TaskContents::with_capacity(task_size + task_size / 4));
                    self.tasks.push(Default::default());
                }
                let (index, range) =
                    (contents.len() - 1, ranges.find_mut(id).expect(MISSING_RANGE_MESSAGE));
                let (task, loans) = &mut self.tasks[index];
                range.data.durable.state.lend(id, task, &mut contents[index]);
                loans.push(id);
                Some(index)
            });
            match index {
                Some(index) => contents[index].push_execution(execution),
                None => remaining.push(execution),
            }
        }
        queue.append(&mut remaining);
        for ((task, _), contents) in self.tasks.iter().zip(contents) {
            *task.lock_contents() = contents;
            context.count_event("execution_task");
            context.outbox.push_task(task.clone());
        }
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
        for (task, mut changed_ranges) in self.tasks.drain(..).rev() {
            let completions = task.take_completions(context.events.get_state_sink());
            completions
                .iter()
                .for_each(|completion| requests.prefetch_request(completion.request_number));
            // A donor's snapshot or closing may have replaced the replica since the task began.
            changed_ranges.retain(|&id| {
                !ranges.find_mut(id).is_some_and(|range| range.data.durable.state.end_loan())
            });
            for completion in completions {
                if matches!(completion.answer, Answer::Deferred)
                    && changed_ranges.contains(&completion.range)
                {
                    let response = Response::Refused(Refusal::Overloaded);
                    requests.finish_request(
                        completion.request_number,
                        response,
                        completion.release,
                        context,
                    );
                } else {
                    finish_completion(completion, ranges, requests, context);
                }
            }
        }
    }
}
