//! Decides whether the copies to this node progress fast enough for a move to wait for them.

use super::transfer_rate::get_base_bytes_per_s;
use crate::context::NodeContext;
use crate::range::get_move_timeout_us;

/// The copies are too slow below this fraction of a donor's base rate. That is half of the rate of an overloaded donor.
const MIN_RATE_DIVISOR: u64 = 32;
/// A timeout is recent for this many further ones, in which the planner tries the other targets.
const RECENT_TIMEOUT_COUNT: u64 = 16;

/// The progress of all snapshots together. A donor sends one at a time, so the others wait for their turn.
#[derive(Debug, Default)]
pub(super) struct CopyProgress {
    /// The bytes that have arrived since `progressed_at_us`.
    received_bytes: u64,
    progressed_at_us: u64,
    /// The count of recent timeouts. Each halves the required rate, so that a copy ends although every target is slow.
    slow_count: u32,
    next_count_us: u64,
}

impl CopyProgress {
    pub fn record_part(&mut self, cost_bytes: u64, context: &NodeContext) {
        let min_bytes_per_s = get_base_bytes_per_s(context.get_settings()) / MIN_RATE_DIVISOR;
        let min_bytes = min_bytes_per_s * (get_move_timeout_us(context) / 1_000_000);
        self.received_bytes += cost_bytes;
        let slow_count = if self.has_recent_timeout(context) { self.slow_count } else { 0 };
        if self.received_bytes >= min_bytes.unbounded_shr(slow_count) {
            (self.received_bytes, self.progressed_at_us) = (0, context.get_time_us());
        }
    }

    /// Returns whether too little has arrived for the timeout of a move, for a copy that has waited from `since_us`.
    pub fn detect_slow_copy(&mut self, since_us: u64, context: &NodeContext) -> bool {
        let (now_us, timeout_us) = (context.get_time_us(), get_move_timeout_us(context));
        let is_slow = now_us > since_us.max(self.progressed_at_us) + timeout_us;
        if is_slow && now_us >= self.next_count_us {
            self.slow_count =
                if self.has_recent_timeout(context) { self.slow_count + 1 } else { 1 };
            self.next_count_us = now_us + timeout_us;
        }
        is_slow
    }

    fn has_recent_timeout(&self, context: &NodeContext) -> bool {
        context.get_time_us()
            < self.next_count_us + RECENT_TIMEOUT_COUNT * get_move_timeout_us(context)
    }
}
