//! Limits the streams per donor once streams have failed, so that an attempt does not repeat the overload of the previous one.
//!
//! Without a limit, all ranges follow one donor at once, and the failure of its link discards the copies of all of them.

use epochkv_consensus::NodeId;
use rustc_hash::FxHashMap;

/// One donor gets at most the total limit divided by this.
const DONOR_DIVISOR: f64 = 4.0;
/// The lowest limit per donor. The second stream uses the link while the first one's range switches its epoch.
const MIN_STREAM_COUNT: f64 = 2.0;
/// The failure of all streams halves the total limit.
const DECREASE_PER_FAILURE: f64 = 0.5;

#[derive(Debug, Default)]
pub(super) struct StreamLimit {
    /// `None` until a stream fails.
    max_total_count: Option<f64>,
    /// The streams that count towards the limit, by donor.
    stream_counts: FxHashMap<NodeId, u32>,
}

impl StreamLimit {
    pub fn is_active(&self) -> bool {
        self.max_total_count.is_some()
    }

    /// Takes the donor of each stream that counts towards the limit.
    pub fn handle_tick(&mut self, donors: impl Iterator<Item = NodeId>) {
        self.stream_counts.clear();
        if self.is_active() {
            donors.for_each(|donor| self.record_request(donor));
        }
    }

    pub fn record_request(&mut self, donor: NodeId) {
        *self.stream_counts.entry(donor).or_default() += 1;
    }

    /// Lowers the limit for a stream that has failed while the node had `catch_up_count` catch-ups.
    pub fn record_failure(&mut self, catch_up_count: usize) {
        let count = self.max_total_count.unwrap_or(f64::MAX).min(catch_up_count as f64);
        self.max_total_count = Some((count - DECREASE_PER_FAILURE).max(0.0));
    }

    /// Raises the limit for a stream whose catch-up is complete.
    pub fn record_completion(&mut self) {
        self.max_total_count = self.max_total_count.map(|count| count + 1.0);
    }

    pub fn has_capacity(&self, donor: NodeId) -> bool {
        let count = f64::from(self.stream_counts.get(&donor).copied().unwrap_or(0));
        (self.max_total_count)
            .is_none_or(|total| count + 1.0 <= (total / DONOR_DIVISOR).max(MIN_STREAM_COUNT))
    }
}
