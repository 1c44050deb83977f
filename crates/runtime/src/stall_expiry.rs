//! Times the requests that have waited for a stalled sync.
//!
//! The node counts a request's timeout from its intake, which follows the stall. So the runtime keeps expiring those
//! requests by the time of their submission.

use std::time::{Duration, Instant};

/// The time between two searches for expired requests.
pub const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct StallExpiry {
    /// The latest time in a stall, while a request from before it may be unanswered.
    stalled_at: Option<Instant>,
    searched_at: Option<Instant>,
}

impl StallExpiry {
    /// Notes that the node has taken no request until `now`.
    pub fn record_stall(&mut self, now: Instant) {
        self.stalled_at = Some(now);
    }

    /// Returns the submission time before which requests must be answered now, if a search is due.
    pub fn take_cutoff(&mut self, now: Instant, request_timeout: Duration) -> Option<Instant> {
        let stalled_at = self.stalled_at?;
        if self.searched_at.is_some_and(|searched_at| now < searched_at + EXPIRY_INTERVAL) {
            return None;
        }
        self.searched_at = Some(now);
        let cutoff = now.checked_sub(request_timeout.saturating_sub(EXPIRY_INTERVAL))?;
        if cutoff >= stalled_at {
            self.stalled_at = None;
        }
        Some(cutoff.min(stalled_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_from_a_stall_expire_after_its_end_and_later_ones_do_not() {
        let (mut expiry, start) = (StallExpiry::default(), Instant::now());
        let get_time = |time_ms| start + Duration::from_millis(time_ms);
        let request_timeout = Duration::from_secs(4);
        assert_eq!(expiry.take_cutoff(get_time(4_000), request_timeout), None);
        expiry.record_stall(get_time(5_000));
        let cutoffs = [5_000, 5_050, 8_000, 9_500, 10_000]
            .map(|time_ms| expiry.take_cutoff(get_time(time_ms), request_timeout));
        let expected_ms = [Some(1_100), None, Some(4_100), Some(5_000), None];
        assert_eq!(cutoffs, expected_ms.map(|time_ms| time_ms.map(get_time)));
    }
}
