//! Threads on which the connections take turns, so that a long pipeline does not delay another client's script.
//!
//! All connections of a token with the role `read` share one turn, so that their count does not delay other tokens.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

/// It holds the 200 nested C calls that Lua permits, many times over.
const STACK_SIZE: usize = 8 << 20;

type Work = Box<dyn FnOnce() + Send>;

/// Groups that take turns.
struct Rotation<Id, Group> {
    /// The groups that have work, in the order of their turns.
    ids: VecDeque<Id>,
    groups: HashMap<Id, Group>,
}

/// The reader IDs take turns, and so do the clients of each.
#[derive(Default)]
struct WorkQueue(Rotation<Option<u64>, Rotation<u32, VecDeque<Work>>>);

#[derive(Default)]
pub struct ThreadPool {
    queue: Mutex<WorkQueue>,
    has_work: Condvar,
}

impl<Id, Group> Default for Rotation<Id, Group> {
    fn default() -> Self {
        Self { ids: VecDeque::new(), groups: HashMap::new() }
    }
}

impl<Id: Copy + Eq + Hash, Group: Default> Rotation<Id, Group> {
    fn get_or_insert_group(&mut self, id: Id) -> &mut Group {
        self.groups.entry(id).or_insert_with(|| {
            self.ids.push_back(id);
            Group::default()
        })
    }

    /// Calls `pop_work` for the group whose turn it is. That returns its work, and whether the group is then empty.
    fn take_turn(
        &mut self,
        pop_work: impl FnOnce(&mut Group) -> (Option<Work>, bool),
    ) -> Option<Work> {
        let id = self.ids.pop_front()?;
        let (work, is_empty) = pop_work(self.groups.get_mut(&id).expect("a queued ID has a group"));
        match is_empty {
            true => _ = self.groups.remove(&id),
            false => self.ids.push_back(id),
        }
        work
    }
}

impl WorkQueue {
    fn push_work(&mut self, reader_id: Option<u64>, client_id: u32, work: Work) {
        self.0.get_or_insert_group(reader_id).get_or_insert_group(client_id).push_back(work);
    }

    fn pop_work(&mut self) -> Option<Work> {
        self.0.take_turn(|clients| {
            let work = clients.take_turn(|queue| (queue.pop_front(), queue.is_empty()));
            (work, clients.ids.is_empty())
        })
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

    /// Runs `work` after the earlier work of the client with `client_id`, in a turn of `reader_id`.
    pub fn push_work(
        &self,
        reader_id: Option<u64>,
        client_id: u32,
        work: impl FnOnce() + Send + 'static,
    ) {
        self.queue.lock().push_work(reader_id, client_id, Box::new(work));
        self.has_work.notify_one();
    }

    fn run_thread(&self) {
        loop {
            let mut queue = self.queue.lock();
            self.has_work.wait_while(&mut queue, |queue| queue.0.ids.is_empty());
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

    /// Queues work for each reader ID and client ID of `owners`, and returns the client IDs in the order of execution.
    fn list_turns(owners: &[(Option<u64>, u32)]) -> Vec<u32> {
        let (mut queue, order) = (WorkQueue::default(), Arc::new(Mutex::new(Vec::new())));
        for &(reader_id, client_id) in owners {
            let order = order.clone();
            queue.push_work(reader_id, client_id, Box::new(move || order.lock().push(client_id)));
        }
        std::iter::from_fn(|| queue.pop_work()).for_each(|work| work());
        assert!(queue.0.groups.is_empty());
        order.lock().clone()
    }

    #[test]
    fn clients_take_turns() {
        assert_eq!(list_turns(&[1, 1, 1, 2, 3, 2].map(|id| (None, id))), [1, 2, 3, 1, 2, 1]);
    }

    #[test]
    fn clients_of_one_reader_share_a_turn() {
        let owners = [(Some(7), 1), (Some(7), 2), (Some(7), 3), (None, 4), (Some(8), 5), (None, 6)];
        assert_eq!(list_turns(&owners), [1, 4, 5, 2, 6, 3]);
    }
}
