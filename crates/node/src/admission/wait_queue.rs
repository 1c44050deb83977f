//! The transactions that wait at their origin without an attempt, and how long they may do so.
//!
//! A backlog alone is no overload: after a stall or a sudden rise, a cluster with spare capacity works it off. So the
//! permitted wait shrinks only while the transactions are served at the capacity, and as fast as they are refused.

use super::FairQueue;

/// The longest wait under lasting overload, in which a longer one would only add latency.
const MIN_WAIT_US: u64 = 100_000;
/// How much the wait may grow at the capacity before the first refusal.
const MAX_WAIT_INCREASE_US: u64 = 750_000;
/// No wait takes the last of this many parts of the request timeout. A later attempt would often end as unknown.
const ATTEMPTS_PER_TIMEOUT: u64 = 8;
/// A backlog at the capacity must shorten its wait by this share of the elapsed time.
const MIN_DRAIN_SHARE: f64 = 0.1;

/// The source of transactions that gets one share of an overloaded proposer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Submitter {
    Client {
        client: u32,
        is_ordered: bool,
    },
    /// The requests on holds.
    Holds,
    ExpiryTimer,
    /// The transactions with an earlier attempt that may take effect. A refusal would leave their outcome unknown, so only
    /// the request timeout ends their wait.
    Unresolved,
}

impl Submitter {
    /// Returns whether an early refusal serves it better than a wait. One refusal fails a Redis client's whole pipeline, and
    /// the timer limits its own requests.
    fn repeats_refused_requests(self) -> bool {
        matches!(self, Self::Client { is_ordered: false, .. } | Self::Holds)
    }
}

/// A transaction that has not been admitted. The oldest is the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WaitingTransaction {
    pub request_number: u64,
    pub arrived_at_us: u64,
}

/// The transactions that wait for one proposer or key.
#[derive(Debug, Default)]
pub(crate) struct WaitQueue {
    items: FairQueue<Submitter, WaitingTransaction>,
    /// The transactions that have left `items` since the last tick.
    taken_count: usize,
    /// The permitted wait, if a backlog at the capacity has shortened it.
    wait_limit_us: Option<u64>,
    /// The wait that the backlog of an outage may still have. It shrinks as the permitted wait does.
    backlog_wait_us: u64,
    /// Whether the last tick has refused a transaction.
    is_refusing: bool,
    ticked_at_us: u64,
}

impl WaitQueue {
    pub fn get_length(&self) -> usize {
        self.items.get_length()
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn add_item(&mut self, submitter: Submitter, item: WaitingTransaction) {
        self.items.insert_sorted(submitter, item);
    }

    /// Permits a wait of at least `wait_us`, which had another cause than this queue.
    pub fn extend_wait_limit(&mut self, wait_us: u64) {
        self.wait_limit_us = self.wait_limit_us.map(|limit_us| limit_us.max(wait_us));
    }

    /// Records that a transaction has waited `outage_us` for an unavailable range. The backlog first drains fast, because
    /// its settlements follow later. While those run the wait rises again, which is no new overload.
    pub fn record_outage(&mut self, outage_us: u64) {
        self.backlog_wait_us = self.backlog_wait_us.max(outage_us);
    }

    /// Returns whether overload makes the queue refuse transactions that have waited for less than `item`.
    pub fn is_refusing_item(
        &self,
        submitter: Submitter,
        item: WaitingTransaction,
        now_us: u64,
    ) -> bool {
        self.is_refusing
            && submitter.repeats_refused_requests()
            && self.wait_limit_us.is_some_and(|limit_us| now_us > item.arrived_at_us + limit_us)
    }

    /// Removes the transaction whose turn it is, and returns its request number.
    pub fn take_item(&mut self) -> Option<u64> {
        let item = self.items.pop_front()?;
        self.taken_count += 1;
        Some(item.request_number)
    }

    /// Runs at each tick, and moves the request numbers of the transactions that have waited too long to `refused`. Unless
    /// `is_at_capacity`, they wait for the end of a stall or for the slow start, which is no overload. `timeout_us` is
    /// that of the requests.
    pub fn remove_expired(
        &mut self,
        is_at_capacity: bool,
        timeout_us: u64,
        now_us: u64,
        refused: &mut Vec<u64>,
    ) {
        let (wait_limit_us, previous_count) =
            (self.wait_limit_us.unwrap_or(u64::MAX), refused.len());
        let is_expired = |submitter: Submitter, item: &WaitingTransaction| {
            let wait_us = match submitter {
                Submitter::Unresolved => return false,
                _ if submitter.repeats_refused_requests() => {
                    wait_limit_us.min(timeout_us - timeout_us / ATTEMPTS_PER_TIMEOUT)
                }
                _ => timeout_us / 2,
            };
            now_us > item.arrived_at_us + wait_us
        };
        self.items.remove_oldest(is_expired, |item| refused.push(item.request_number));
        self.adapt_wait_limit(is_at_capacity, refused.len() - previous_count, now_us);
    }

    fn adapt_wait_limit(&mut self, is_at_capacity: bool, refused_count: usize, now_us: u64) {
        let elapsed_us = now_us - std::mem::replace(&mut self.ticked_at_us, now_us);
        self.is_refusing = is_at_capacity && refused_count > 0;
        let removed_count = std::mem::take(&mut self.taken_count) + refused_count;
        let oldest = self
            .items
            .iter_first_items()
            .filter(|(submitter, _)| submitter.repeats_refused_requests());
        let wait_us = oldest.map(|(_, item)| now_us - item.arrived_at_us).max().unwrap_or(0);
        let share = (refused_count as f64 / removed_count.max(1) as f64).max(MIN_DRAIN_SHARE);
        let decrease_us = (share * elapsed_us as f64) as u64;
        self.backlog_wait_us = self.backlog_wait_us.saturating_sub(decrease_us);
        let max_limit_us = wait_us.max(self.backlog_wait_us) + MAX_WAIT_INCREASE_US;
        self.wait_limit_us = match self.wait_limit_us {
            limit_us if !is_at_capacity || (refused_count == 0 && wait_us < MIN_WAIT_US) => {
                limit_us
                    .map(|limit_us| limit_us + elapsed_us)
                    .filter(|&limit_us| limit_us < max_limit_us)
            }
            None => Some(max_limit_us),
            Some(limit_us) => {
                Some(limit_us.saturating_sub(decrease_us).clamp(MIN_WAIT_US, max_limit_us))
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_US: u64 = 100_000;
    const TIMEOUT_US: u64 = 4_000_000;
    const CAPACITY_PER_TICK: u64 = 100;

    /// Offers `offered_count` transactions per tick for 10 s, of which none starts in the first `stall_us`. Returns the
    /// count of refusals, and the wait of the last one that has started.
    fn run_load(offered_count: u64, stall_us: u64, is_ordered: bool) -> (usize, u64) {
        let (mut queue, mut refused, mut wait_us) = (WaitQueue::default(), Vec::new(), 0);
        for now_us in (1..=100).map(|tick| tick * TICK_US) {
            for request_number in now_us..now_us + offered_count {
                let item = WaitingTransaction { request_number, arrived_at_us: now_us };
                queue.add_item(Submitter::Client { client: 0, is_ordered }, item);
            }
            let is_at_capacity = now_us > stall_us;
            let started = (0..CAPACITY_PER_TICK * u64::from(is_at_capacity))
                .filter_map(|_| queue.take_item());
            wait_us = started.max().map_or(0, |number| now_us - number / TICK_US * TICK_US);
            queue.remove_expired(is_at_capacity, TIMEOUT_US, now_us, &mut refused);
        }
        (refused.len(), wait_us)
    }

    #[test]
    fn backlog_of_a_stall_is_served_with_the_spare_capacity() {
        assert_eq!(run_load(70, 3_000_000, false), (0, 0));
    }

    #[test]
    fn lasting_overload_shortens_the_wait_even_after_a_stall() {
        for (offered_count, stall_us) in [(120, 0), (300, 0), (300, 3_000_000)] {
            let (_, wait_us) = run_load(offered_count, stall_us, false);
            assert!(wait_us <= MIN_WAIT_US + 2 * TICK_US, "{offered_count}: wait_us {wait_us}");
        }
    }

    #[test]
    fn only_a_refusing_queue_refuses_an_old_transaction_whose_outcome_is_definite() {
        let mut queue = WaitQueue { wait_limit_us: Some(MIN_WAIT_US), ..WaitQueue::default() };
        let item = WaitingTransaction { request_number: 1, arrived_at_us: 0 };
        let client = Submitter::Client { client: 0, is_ordered: false };
        let list_verdicts = |queue: &WaitQueue| {
            [client, Submitter::Unresolved]
                .map(|submitter| queue.is_refusing_item(submitter, item, 3 * TICK_US))
        };
        assert_eq!(list_verdicts(&queue), [false, false]);
        queue.add_item(client, item);
        queue.remove_expired(true, TIMEOUT_US, 2 * TICK_US, &mut Vec::new());
        assert_eq!(list_verdicts(&queue), [true, false]);
    }

    #[test]
    fn client_that_cannot_repeat_a_request_waits_longer_under_overload() {
        assert_eq!(run_load(300, 0, true).1, TIMEOUT_US / 2 + TICK_US);
    }
}
