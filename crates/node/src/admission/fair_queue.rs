//! A queue that serves its clients in turn, so that no client's backlog delays another's requests.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// One FIFO queue per client `C`, served round-robin.
#[derive(Debug)]
pub struct FairQueue<C, T> {
    /// The non-empty queue of each client.
    queues: FxHashMap<C, VecDeque<T>>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<C>,
    length: usize,
}

impl<C, T> Default for FairQueue<C, T> {
    fn default() -> Self {
        Self { queues: FxHashMap::default(), turns: VecDeque::new(), length: 0 }
    }
}

impl<C: Copy + Eq + Hash, T> FairQueue<C, T> {
    /// Returns the count of all clients' items.
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Returns whether no client has an item.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the count of the items of `client`.
    pub fn get_client_length(&self, client: C) -> usize {
        self.queues.get(&client).map_or(0, VecDeque::len)
    }

    /// Returns the count of the clients that have an item.
    pub fn get_client_count(&self) -> usize {
        self.turns.len()
    }

    /// Iterates over the clients that have an item, each with its first one.
    pub fn iter_first_items(&self) -> impl Iterator<Item = (C, &T)> {
        self.queues.iter().filter_map(|(&client, queue)| Some((client, queue.front()?)))
    }

    /// Adds `item` behind the other items of `client`.
    pub fn push_back(&mut self, client: C, item: T) {
        self.add_to_queue(client).push_back(item);
    }

    /// Adds `item` to the items of `client`, which are in ascending order.
    pub fn insert_sorted(&mut self, client: C, item: T)
    where
        T: Ord,
    {
        let queue = self.add_to_queue(client);
        queue.insert(queue.partition_point(|other| *other < item), item);
    }

    /// Returns the queue of `client`, to which the caller adds one item.
    fn add_to_queue(&mut self, client: C) -> &mut VecDeque<T> {
        self.length += 1;
        self.queues.entry(client).or_insert_with(|| {
            self.turns.push_back(client);
            VecDeque::new()
        })
    }

    /// Removes the first item of the client whose turn it is, and ends that turn.
    pub fn pop_front(&mut self) -> Option<T> {
        let mut first = None;
        self.pop_items(1, |item| first = Some(item));
        first
    }

    /// Removes up to `max_count` items, an equal count from each client that has enough, and passes them to `take`.
    pub fn pop_items(&mut self, mut max_count: usize, mut take: impl FnMut(T)) {
        while max_count > 0 && !self.is_empty() {
            let turn_length = (max_count / self.turns.len()).max(1);
            for _ in 0..self.turns.len().min(max_count) {
                let client = self.turns.pop_front().expect("each client has one turn per round");
                let queue = self.queues.get_mut(&client).expect("a client with a turn has a queue");
                let count = queue.len().min(turn_length);
                queue.drain(..count).for_each(&mut take);
                (self.length, max_count) = (self.length - count, max_count - count);
                match queue.is_empty() {
                    true => _ = self.queues.remove(&client),
                    false => self.turns.push_back(client),
                }
            }
        }
    }

    /// Removes each client's first items while `is_expired` holds, and passes them to `refuse`.
    pub fn remove_oldest(&mut self, is_expired: impl Fn(C, &T) -> bool, mut refuse: impl FnMut(T)) {
        self.queues.retain(|&client, queue| {
            while let Some(item) = queue.pop_front_if(|item| is_expired(client, item)) {
                self.length -= 1;
                refuse(item);
            }
            !queue.is_empty()
        });
        self.turns.retain(|client| self.queues.contains_key(client));
    }
}
