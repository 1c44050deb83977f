//! The limit on a node's requests in flight, which holds the processing delay near a target.
//!
//! Most of a request's work arrives a round trip after its admission, so a limit on the rate oscillates. A limit on
//! the requests in flight counts that work in advance: when answers slow down, admissions do so at once.

/// The processing delay under overload. A shorter one makes smaller batches, which cost more CPU time per request.
pub(super) const TARGET_DELAY_MS: u16 = 30;
/// The change of the limit per tick, for a delay that is off by the whole target.
const GAIN: f64 = 0.05;
/// The further growth per tick on an idle node. Its requests wait for a stalled range and not for CPU time, so they must
/// not keep out the others.
const IDLE_GAIN: f64 = 0.4;
/// The largest decrease per tick.
const MIN_FACTOR: f64 = 0.85;
/// Other processes can cause a delay that no limit removes. So the limit stays above this while the delay is harmless.
const MIN_LIMIT: f64 = 2_048.0;
/// Above this delay, that minimum falls in inverse proportion.
const MAX_HARMLESS_DELAY_MS: f64 = 100.0;
/// The limit ends once it is this multiple of the requests in flight.
const RELEASE_FACTOR: f64 = 4.0;

/// Returns the share of [`TARGET_DELAY_MS`] that `delay_ms` leaves. It is negative under overload.
fn compute_headroom(delay_ms: u16) -> f64 {
    1.0 - f64::from(delay_ms) / f64::from(TARGET_DELAY_MS)
}

#[derive(Debug, Default)]
pub(super) struct Window {
    limit: Option<f64>,
    /// The most requests in flight since the last tick.
    peak_count: usize,
}

impl Window {
    pub fn get_limit(&self) -> Option<usize> {
        self.limit.map(|limit| limit as usize)
    }

    pub fn record_in_flight(&mut self, count: usize) {
        self.peak_count = self.peak_count.max(count);
    }

    /// Runs at each tick.
    pub fn adapt_limit(&mut self, delay_ms: u16) {
        let peak_count = std::mem::take(&mut self.peak_count) as f64;
        let headroom = compute_headroom(delay_ms);
        let min_limit = MIN_LIMIT * (MAX_HARMLESS_DELAY_MS / f64::from(delay_ms)).min(1.0);
        let limit = if headroom < 0.0 {
            // A limit that the load does not reach would take many ticks to have an effect.
            let limit = self.limit.unwrap_or(f64::MAX).min(peak_count / MIN_FACTOR);
            Some(limit * (1.0 + GAIN * headroom).max(MIN_FACTOR))
        } else {
            let factor = 1.0 + GAIN * headroom + IDLE_GAIN * headroom.powi(8);
            let limit = self.limit.map(|limit| limit * factor);
            let max_limit = RELEASE_FACTOR * peak_count.max(MIN_LIMIT);
            limit.filter(|&limit| limit < max_limit)
        };
        self.limit = limit.map(|limit| limit.max(min_limit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after `tick_count` ticks in which the clients offer up to `offered_count` requests in flight.
    fn run_ticks(
        window: &mut Window,
        tick_count: usize,
        offered_count: usize,
        get_delay_ms: impl Fn(usize) -> u16,
    ) -> Option<usize> {
        for _ in 0..tick_count {
            let count = offered_count.min(window.get_limit().unwrap_or(usize::MAX));
            window.record_in_flight(count);
            window.adapt_limit(get_delay_ms(count));
        }
        window.get_limit()
    }

    #[test]
    fn limit_settles_at_the_target_delay_and_ends_with_the_overload() {
        let mut window = Window::default();
        // The node is saturated from 10,000 requests on, and each further 100 add a millisecond.
        let get_delay_ms = |count: usize| (count.saturating_sub(10_000) / 100) as u16;
        assert_eq!(run_ticks(&mut window, 30, 12_000, get_delay_ms), None);
        let limit = run_ticks(&mut window, 30, 60_000, get_delay_ms).unwrap();
        assert!(get_delay_ms(limit).abs_diff(TARGET_DELAY_MS) <= 1, "limit {limit}");
        assert_eq!(run_ticks(&mut window, 3, 5_000, get_delay_ms), None);
    }

    #[test]
    fn requests_that_wait_on_an_idle_node_do_not_keep_the_window_full() {
        let mut window = Window::default();
        assert_eq!(run_ticks(&mut window, 99, 60_000, |_| 60), Some(2_048));
        assert!(run_ticks(&mut window, 7, 60_000, |_| 0) > Some(20_480));
    }
}
