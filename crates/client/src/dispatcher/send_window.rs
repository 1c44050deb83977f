//! Limits the unanswered requests at a saturated node to those that it accepts.
//!
//! A refusal costs the node CPU time that it lacks. So the excess stays in the client, or goes to another node.

use std::time::{Duration, Instant};

/// The count of results that raise the limit by one. A saturated node refuses one request for as many results.
const RESULTS_PER_INCREASE: usize = 16;
const MIN_LIMIT: usize = 16;
/// After this time without a refusal, each result raises the limit, which so doubles per round trip.
const FAST_INCREASE_DELAY: Duration = Duration::from_millis(500);
/// After this time without a refusal, the node no longer counts as saturated.
const SATURATION_DURATION: Duration = Duration::from_secs(3);

/// The window of one connection.
#[derive(Default)]
pub(super) struct SendWindow {
    /// The limit times [`RESULTS_PER_INCREASE`].
    scaled_limit: usize,
    refused_at: Option<Instant>,
}

impl SendWindow {
    /// Returns the limit, or `None` unless the node is saturated.
    pub(super) fn get_limit(&self, now: Instant) -> Option<usize> {
        self.refused_at.filter(|&refused_at| now < refused_at + SATURATION_DURATION)?;
        Some(self.scaled_limit / RESULTS_PER_INCREASE)
    }

    /// Records that the node's queue was full. `unanswered_count` other requests are in flight.
    pub(super) fn record_refusal(&mut self, unanswered_count: usize, now: Instant) {
        let limit = self.get_limit(now).map_or(usize::MAX, |limit| limit - 1);
        self.scaled_limit = limit.min(unanswered_count).max(MIN_LIMIT) * RESULTS_PER_INCREASE;
        self.refused_at = Some(now);
    }

    pub(super) fn record_result(&mut self, now: Instant) {
        let Some(refused_at) = self.refused_at else { return };
        let is_fast = now >= refused_at + FAST_INCREASE_DELAY;
        let increase = if is_fast { RESULTS_PER_INCREASE } else { 1 };
        self.scaled_limit = self.scaled_limit.saturating_add(increase);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_refusals_and_ends_after_them() {
        let (mut window, start) = (SendWindow::default(), Instant::now());
        assert_eq!(window.get_limit(start), None);
        (0..10).for_each(|_| window.record_refusal(1_000, start));
        assert_eq!(window.get_limit(start), Some(991));
        (0..160).for_each(|_| window.record_result(start));
        assert_eq!(window.get_limit(start), Some(1_001));
        (0..160).for_each(|_| window.record_result(start + FAST_INCREASE_DELAY));
        assert_eq!(window.get_limit(start + FAST_INCREASE_DELAY), Some(1_161));
        assert_eq!(window.get_limit(start + SATURATION_DURATION), None);
    }
}
