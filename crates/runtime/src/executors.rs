//! The threads that run the node's execution tasks. They exist only while the core thread is busy.

use std::sync::mpsc::{self, Sender};

use epochkv_node::ExecutionTask;

#[derive(Default)]
pub struct Executors {
    /// A queue holds at most the tasks that its thread has been too late for, which are finished and empty.
    queues: Vec<Sender<ExecutionTask>>,
}

impl Executors {
    /// Ends the threads beyond `max_count`.
    pub fn limit_threads(&mut self, max_count: usize) {
        self.queues.truncate(max_count);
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
