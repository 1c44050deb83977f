//! The threads that run the node's execution tasks. They exist only while the core thread is busy.

use std::sync::mpsc::{self, Sender};

use epochkv_node::{ExecutionTask, Parallelism};

/// The count of executions that is worth a thread's wake-up.
const MIN_TASK_SIZE: usize = 128;
/// Executions take less than the rest of a cycle, which they overlap, so further threads would gain nothing.
const MAX_THREAD_COUNT: usize = 4;

pub struct Executors {
    max_thread_count: usize,
    /// A queue holds at most the tasks that its thread has been too late for, which are finished and empty.
    queues: Vec<Sender<ExecutionTask>>,
}

impl Executors {
    /// Creates the executors of a node with `core_count` cores. They take at most half of them.
    pub fn new(core_count: usize) -> Self {
        Self { max_thread_count: (core_count / 2).min(MAX_THREAD_COUNT), queues: Vec::new() }
    }

    /// Ends the threads unless `is_busy`, and returns how the node should divide its executions.
    pub fn adapt_to_load(&mut self, is_busy: bool) -> Parallelism {
        let max_task_count = if is_busy { self.max_thread_count } else { 0 };
        self.queues.truncate(max_task_count);
        Parallelism { max_task_count, min_task_size: MIN_TASK_SIZE }
    }

    /// Gives each task to a thread of its own. The node runs a task whose thread has failed to start.
    pub fn start_tasks(&mut self, tasks: Vec<ExecutionTask>) {
        for (index, task) in tasks.into_iter().enumerate() {
            if index == self.queues.len() {
                self.queues.push(start_thread());
            }
            let _ = self.queues[index].send(task);
        }
    }
}

fn start_thread() -> Sender<ExecutionTask> {
    let (sender, tasks) = mpsc::channel::<ExecutionTask>();
    let run_tasks = move || tasks.into_iter().for_each(|task| task.run());
    if let Err(error) = std::thread::Builder::new().name("executor".to_owned()).spawn(run_tasks) {
        tracing::warn!(%error, "cannot start an executor thread");
    }
    sender
}
