//! Limits a node's new requests to what the slowest of its peers can process.
//!
//! Every write makes work for all replicas. A replica that gets more than it can process has ever longer cycles, until
//! its peers take it for failed, and the recoveries then add more work. So each node reports its cycle duration in its
//! heartbeats, and admits a fixed count of requests per cycle of its slowest peer. See `journal/overload.md`.

use std::time::Instant;

/// The requests that are admitted per processing delay, and the largest burst.
const REQUESTS_PER_DELAY: f64 = 2_048.0;
/// Below this processing delay there is no limit.
const MIN_DELAY_MS: u16 = 10;
/// Above this processing delay the rate falls with its square, so that slow nodes also stay far from the failure timeout.
const KNEE_DELAY_S: f64 = 0.1;
/// The rate per second that is admitted at any processing delay.
const MIN_RATE: f64 = 500.0;

/// The processing delay of this node: the shortest of the last few cycles, so that a single pause does not count.
#[derive(Default)]
pub struct DelayFilter([u64; 3]);

impl DelayFilter {
    /// Records a cycle and returns the delay in milliseconds.
    ///
    /// A slow disk makes input accumulate without any overload, so the time for `sync_us` of input is not counted.
    pub fn record_cycle(&mut self, processing_us: u64, sync_us: u64) -> u16 {
        self.0.rotate_left(1);
        self.0[0] = processing_us.saturating_sub(sync_us);
        (self.0.into_iter().fold(u64::MAX, u64::min) / 1000).try_into().unwrap_or(u16::MAX)
    }
}

/// A token bucket of requests, which starts full.
#[derive(Default)]
pub struct Throttle {
    /// The highest processing delay of this node and its peers.
    pub delay_ms: u16,
    used_tokens: f64,
    /// What light clients have taken beyond the others. It is refilled at half of the rate.
    used_light_tokens: f64,
    refilled_at: Option<Instant>,
}

impl Throttle {
    /// Adds the tokens for the time up to `now`.
    pub fn refill_tokens(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.refilled_at.unwrap_or(now));
        self.refilled_at = self.refilled_at.max(Some(now));
        let delay_s = f64::from(self.delay_ms.max(MIN_DELAY_MS)) / 1e3;
        let rate = REQUESTS_PER_DELAY / delay_s * (KNEE_DELAY_S / delay_s).min(1.0);
        let token_count = rate.max(MIN_RATE) * elapsed.as_secs_f64();
        self.used_tokens = (self.used_tokens - token_count).max(0.0);
        self.used_light_tokens = (self.used_light_tokens - token_count / 2.0).max(0.0);
    }

    /// Like [`Self::take_token`], for a client with few requests. Such clients have priority for half of the rate.
    pub fn take_light_token(&mut self) -> bool {
        if self.take_token(false) {
            return true;
        }
        let has_token =
            self.used_light_tokens + 1.0 <= REQUESTS_PER_DELAY / 2.0 && self.take_token(true);
        self.used_light_tokens += f64::from(has_token);
        has_token
    }

    /// Returns whether one more request is admitted, and then charges it.
    ///
    /// A request with priority may overdraw the bucket, so it takes the rate from the others.
    pub fn take_token(&mut self, has_priority: bool) -> bool {
        if self.delay_ms < MIN_DELAY_MS {
            return true;
        }
        let capacity = REQUESTS_PER_DELAY * if has_priority { 2.0 } else { 1.0 };
        let has_token = self.used_tokens + 1.0 <= capacity;
        self.used_tokens += f64::from(has_token);
        has_token
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Offers 300 requests per millisecond, and returns how many are admitted in the second second.
    fn count_admitted(delay_ms: u16) -> usize {
        let (mut throttle, start) = (Throttle { delay_ms, ..Throttle::default() }, Instant::now());
        let offer_requests = |time_ms| {
            throttle.refill_tokens(start + Duration::from_millis(time_ms));
            (0..300).filter(|_| throttle.take_token(false)).count()
        };
        (0..2_000).map(offer_requests).collect::<Vec<_>>()[1_000..].iter().sum()
    }

    #[test]
    fn admitted_rate_falls_with_the_processing_delay() {
        for (delay_ms, expected) in [(0, 300_000), (50, 40_960), (200, 5_120), (5_000, 500)] {
            assert!(count_admitted(delay_ms).abs_diff(expected) <= 1, "delay_ms {delay_ms}");
        }
    }

    #[test]
    fn requests_with_priority_are_limited_last() {
        let mut throttle = Throttle { delay_ms: 100, ..Throttle::default() };
        let mut take_tokens =
            |has_priority| (0..9_999).filter(|_| throttle.take_token(has_priority)).count();
        assert_eq!([false, true, false].map(&mut take_tokens), [2_048, 2_048, 0]);
    }

    #[test]
    fn single_pause_and_slow_disk_are_no_processing_delay() {
        let mut filter = DelayFilter::default();
        assert_eq!([900_000, 200_000, 300].map(|time_us| filter.record_cycle(time_us, 0)), [0; 3]);
        assert_eq!([150_000; 3].map(|time_us| filter.record_cycle(time_us, 500_000)), [0; 3]);
        assert_eq!(
            [60_000, 80_000, 90_000].map(|time_us| filter.record_cycle(time_us, 0)),
            [0, 0, 60]
        );
    }
}
