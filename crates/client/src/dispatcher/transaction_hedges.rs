//! Limits the hedges of transactions on several keys by how many of them win.
//!
//! The node of such a transaction finds the replicas itself, so a hedge helps only if that node is the cause of the wait.
//! Otherwise it costs the cluster as much as the transaction, and the hedges of a stall delay the backlog past its timeout.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(1);
/// The hedges per period that find out whether another node is faster.
pub(super) const MIN_HEDGE_COUNT: u32 = 128;
/// The further hedges for each one that has won in this period or the previous one.
pub(super) const HEDGES_PER_WIN: u32 = 16;

#[derive(Default)]
pub(super) struct TransactionHedges {
    period_end: Option<Instant>,
    hedge_count: u32,
    win_count: u32,
    previous_win_count: u32,
}

impl TransactionHedges {
    fn advance_period(&mut self, now: Instant) {
        if self.period_end.is_none_or(|end| end <= now) {
            let is_adjacent = self.period_end.is_some_and(|end| now < end + PERIOD);
            let previous_win_count = if is_adjacent { self.win_count } else { 0 };
            *self = Self { period_end: Some(now + PERIOD), previous_win_count, ..Self::default() };
        }
    }

    pub(super) fn permits_hedge(&mut self, now: Instant) -> bool {
        self.advance_period(now);
        self.hedge_count
            < MIN_HEDGE_COUNT + HEDGES_PER_WIN * (self.win_count + self.previous_win_count)
    }

    pub(super) fn record_hedge(&mut self) {
        self.hedge_count += 1;
    }

    /// Records that a hedge has its result while an earlier attempt is outstanding.
    pub(super) fn record_win(&mut self, now: Instant) {
        self.advance_period(now);
        self.win_count += 1;
    }
}
