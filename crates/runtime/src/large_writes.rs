//! Holds large writes until the node has room for them, and gives that room to the clients in turn.
//!
//! Beyond a window, further writes in flight add no throughput. They only lengthen the cycles and fill the links, where
//! small writes and heartbeats wait behind them. See `journal/memory-budget.md`.

use std::collections::VecDeque;
use std::time::Instant;

use epochkv_node::{Request, SMALL_PAYLOAD_BYTES};
use rustc_hash::FxHashMap;

use super::responses::Caller;
use super::submitter::{MAX_STALL, MAX_WAIT};

/// A client's turn ends with the write that takes it to this size.
const TURN_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct LargeWrites {
    /// The non-empty queue of each client.
    queues: FxHashMap<u32, VecDeque<(Request, Caller)>>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<u32>,
    /// What the first client has taken in its turn.
    turn_bytes: usize,
    taken_at: Option<Instant>,
}

impl LargeWrites {
    pub fn is_large_write(request: &Request) -> bool {
        request.find_written_key().is_some() && request.get_size() > SMALL_PAYLOAD_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push_write(&mut self, request: Request, caller: Caller) {
        let client_id = caller.sink.get_client_id();
        let queue = self.queues.entry(client_id).or_default();
        if queue.is_empty() {
            self.turns.push_back(client_id);
        }
        queue.push_back((request, caller));
    }

    /// Returns the next write of the client whose turn it is.
    pub fn take_write(&mut self, now: Instant) -> Option<(Request, Caller)> {
        let client_id = *self.turns.front()?;
        let queue = self.queues.get_mut(&client_id).expect("a client with a turn has a queue");
        let write = queue.pop_front().expect("a queue is not empty");
        self.turn_bytes += write.0.get_size();
        self.taken_at = Some(now);
        if queue.is_empty() {
            self.queues.remove(&client_id);
            self.turns.pop_front();
            self.turn_bytes = 0;
        } else if self.turn_bytes >= TURN_BYTES {
            self.turns.rotate_left(1);
            self.turn_bytes = 0;
        }
        Some(write)
    }

    /// Removes the writes that have waited too long or whose client is gone, and passes their callers to `refuse`.
    pub fn remove_expired(&mut self, now: Instant, refuse: impl FnMut(Caller)) {
        let is_stalled = self.taken_at.is_none_or(|taken_at| now > taken_at + MAX_STALL);
        let max_wait = if is_stalled { MAX_STALL } else { MAX_WAIT };
        let is_expired =
            |caller: &Caller| now > caller.submitted_at + max_wait || caller.sink.is_abandoned();
        self.remove_oldest(is_expired, refuse);
    }

    /// Removes each client's first writes while `is_expired` holds, and passes their callers to `refuse`.
    pub fn remove_oldest(
        &mut self,
        is_expired: impl Fn(&Caller) -> bool,
        mut refuse: impl FnMut(Caller),
    ) {
        self.queues.retain(|_, queue| {
            while let Some((_, caller)) = queue.pop_front_if(|(_, caller)| is_expired(caller)) {
                refuse(caller);
            }
            !queue.is_empty()
        });
        self.turns.retain(|client_id| self.queues.contains_key(client_id));
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::{Command, Condition, Operation};

    use super::*;
    use crate::{MemoryBudget, NodeHandle, ResponseReceiver};

    /// Queues `write_counts[client]` writes of 1 MiB, each tagged with its client's index.
    fn queue_writes(write_counts: &[usize], now: Instant) -> (LargeWrites, Vec<ResponseReceiver>) {
        let value = vec![0; 1 << 20].into();
        let operation =
            Operation::Put { value, condition: Condition::Always, returns_previous: false };
        let request =
            Request::Write(Command { key: "key".into(), request_id: "id".into(), operation });
        let (mut writes, budget) = (LargeWrites::default(), MemoryBudget::new(0));
        let queue_client = |(tag, &write_count)| {
            let (sink, receiver) = NodeHandle::create_response_channel(&budget.create_account());
            for _ in 0..write_count {
                writes.push_write(
                    request.clone(),
                    Caller { sink: sink.clone(), tag, submitted_at: now, is_query: false },
                );
            }
            receiver
        };
        let receivers = (0..).zip(write_counts).map(queue_client).collect();
        (writes, receivers)
    }

    #[test]
    fn clients_take_turns() {
        let now = Instant::now();
        let (mut writes, _receivers) = queue_writes(&[4, 1, 2], now);
        let tags = std::iter::from_fn(|| Some(writes.take_write(now)?.1.tag));
        assert_eq!(tags.collect::<Vec<_>>(), [0, 1, 2, 0, 2, 0, 0]);
    }

    #[test]
    fn writes_end_when_their_client_is_gone_or_the_node_takes_none() {
        let start = Instant::now();
        let (mut writes, mut receivers) = queue_writes(&[2, 1], start);
        let mut tags = Vec::new();
        receivers.pop();
        writes.take_write(start + MAX_STALL);
        writes.remove_expired(start + 2 * MAX_STALL, |caller| tags.push(caller.tag));
        assert_eq!(tags, [1]);
        writes.remove_expired(start + 3 * MAX_STALL, |caller| tags.push(caller.tag));
        assert_eq!(tags, [1, 0]);
        assert!(writes.is_empty());
    }
}
