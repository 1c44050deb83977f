//! Detects heavy loss on a link's TCP connections. Their retransmissions then exceed the failure timeout, even for
//! heartbeats alone.

use super::path::HEAVY_LOSS_RATE;
use crate::runtime::transport::counters::PacketCounts;

/// The loss is heavy from this many retransmissions in two consecutive samples. Heartbeats give five segments per sample.
const MIN_LOST_COUNT: u64 = 2;
/// The time for which TCP then counts as lossy. In its exponential backoff it gives few further samples.
const HOLD_DURATION_US: u64 = 30_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct StreamLoss {
    previous_counts: PacketCounts,
    heavy_until_us: u64,
}

impl StreamLoss {
    /// Records the segments of about the last second, and the retransmitted ones among them.
    pub fn record_sample(&mut self, counts: PacketCounts, now_us: u64) {
        let mut sum = std::mem::replace(&mut self.previous_counts, counts);
        sum += counts;
        if sum.lost_count >= MIN_LOST_COUNT
            && sum.lost_count as f64 > HEAVY_LOSS_RATE * sum.sent_count as f64
        {
            self.heavy_until_us = now_us + HOLD_DURATION_US;
        }
    }

    pub fn is_heavy(&self, now_us: u64) -> bool {
        now_us < self.heavy_until_us
    }
}
