//! Threads on which the connections take turns, so that a long pipeline does not delay another client's script.

use std::collections::{HashMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

/// It holds the 200 nested C calls that Lua permits, many times over.
const STACK_SIZE: usize = 8 << 20;

type Work = Box<dyn FnOnce() + Send>;

/// A round-robin queue.
#[derive(Default)]
struct WorkQueue {
    /// The clients that have work, in the order of their turns.
    client_ids: VecDeque<u32>,
    work_by_client: HashMap<u32, VecDeque<Work>>,
}

#[derive(Default)]
pub struct ThreadPool {
    queue: Mutex<WorkQueue>,
    has_work: Condvar,
}

impl WorkQueue {
    fn push_work(&mut self, client_id: u32, work: Work) {
        let client_work = self.work_by_client.entry(client_id).or_insert_with(|| {
            self.client_ids.push_back(client_id);
            VecDeque::new()
        });
        client_work.push_back(work);
    }

    fn pop_work(&mut self) -> Option<Work> {
        let client_id = self.client_ids.pop_front()?;
        let client_work =
            self.work_by_client.get_mut(&client_id).expect("a queued client has work");
        let work = client_work.pop_front();
        match client_work.is_empty() {
            true => _ = self.work_by_client.remove(&client_id),
            false => self.client_ids.push_back(client_id),
        }
        work
    }
}

impl ThreadPool {
    /// Starts `thread_count` threads that are called `name`. They run until the process exits.
    pub fn start(name: &str, thread_count: usize) -> Arc<Self> {
        let pool = Arc::new(Self::default());
        for pool in std::iter::repeat_n(pool.clone(), thread_count) {
            let builder = std::thread::Builder::new().name(name.into()).stack_size(STACK_SIZE);
            builder.spawn(move || pool.run_thread()).expect("a script thread starts");
        }
        pool
    }

    /// Runs `work` after the earlier work of the client with `client_id`, and at most one item of each other client.
    pub fn push_work(&self, client_id: u32, work: impl FnOnce() + Send + 'static) {
        self.queue.lock().push_work(client_id, Box::new(work));
        self.has_work.notify_one();
    }

    fn run_thread(&self) {
        loop {
            let mut queue = self.queue.lock();
            self.has_work.wait_while(&mut queue, |queue| queue.client_ids.is_empty());
            let work = queue.pop_work().expect("a queued client has work");
            drop(queue);
            // The panic hook has logged it. The work has only changed its own copy of the keys.
            _ = catch_unwind(AssertUnwindSafe(work));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_take_turns() {
        let (mut queue, order) = (WorkQueue::default(), Arc::new(Mutex::new(Vec::new())));
        for client_id in [1, 1, 1, 2, 3, 2] {
            let order = order.clone();
            queue.push_work(client_id, Box::new(move || order.lock().push(client_id)));
        }
        std::iter::from_fn(|| queue.pop_work()).for_each(|work| work());
        assert_eq!(*order.lock(), [1, 2, 3, 1, 2, 1]);
        assert!(queue.work_by_client.is_empty());
    }
}
