//! Tells a burst, whose requests can wait, from lasting overload, in which a long queue would only add latency.

/// The length of the queue that any burst may reach.
pub(super) const MIN_BURST_LENGTH: usize = 65_536;
/// A backlog that lasts this long is overload.
const MAX_BURST_DURATION_US: u64 = 2_000_000;
/// A backlog of a quarter of that duration is overload if it holds this many seconds of admissions.
const MAX_BURST_WAIT_S: f64 = 1.0;
/// Under overload reads are refused from this many seconds of admissions, but not below [`MIN_OVERLOAD_LENGTH`] requests.
const OVERLOAD_WAIT_S: f64 = 0.1;
const MIN_OVERLOAD_LENGTH: usize = 1_024;
/// Under overload writes are refused from this multiple of that length.
const WRITE_LENGTH_FACTOR: usize = 2;
/// How long overload lasts after its backlog, which the refusals remove.
const HOLD_DURATION_US: u64 = 1_000_000;
/// The time over which the rate of admissions is averaged.
const RATE_DURATION_US: f64 = 500_000.0;

#[derive(Debug, Default)]
pub(super) struct QueueLimit {
    /// Since when each cycle has left requests in the queue.
    backlog_since_us: Option<u64>,
    overloaded_until_us: u64,
    /// The sum of the admitted requests, which decays over [`RATE_DURATION_US`].
    recent_count: f64,
    recorded_at_us: u64,
}

impl QueueLimit {
    /// Records a cycle that took `taken_count` requests and left `queue_length`. If `has_idle_peers`, clients are
    /// better served there than by a wait here.
    pub fn record_cycle(
        &mut self,
        taken_count: usize,
        queue_length: usize,
        has_idle_peers: bool,
        now_us: u64,
    ) {
        let elapsed_us = now_us - std::mem::replace(&mut self.recorded_at_us, now_us);
        self.recent_count /= 1.0 + elapsed_us as f64 / RATE_DURATION_US;
        self.recent_count += taken_count as f64;
        self.backlog_since_us = self.backlog_since_us.or(Some(now_us)).filter(|_| queue_length > 0);
        let Some(duration_us) = self.backlog_since_us.map(|since_us| now_us - since_us) else {
            return;
        };
        let is_long = queue_length > self.count_admissions(MAX_BURST_WAIT_S);
        if self.is_overloaded(now_us)
            || duration_us >= MAX_BURST_DURATION_US
            || (duration_us >= MAX_BURST_DURATION_US / 4 && is_long)
            || has_idle_peers
        {
            self.overloaded_until_us = now_us + HOLD_DURATION_US;
        }
    }

    fn is_overloaded(&self, now_us: u64) -> bool {
        now_us < self.overloaded_until_us
    }

    pub fn get_max_length(&self, now_us: u64) -> usize {
        let factor = if self.is_overloaded(now_us) { WRITE_LENGTH_FACTOR } else { 1 };
        factor * self.get_max_read_length(now_us)
    }

    pub fn get_max_read_length(&self, now_us: u64) -> usize {
        match self.is_overloaded(now_us) {
            true => self.count_admissions(OVERLOAD_WAIT_S).max(MIN_OVERLOAD_LENGTH),
            false => self.count_admissions(MAX_BURST_WAIT_S).max(MIN_BURST_LENGTH),
        }
    }

    /// Returns how many requests are admitted in `duration_s`, at the recent rate.
    fn count_admissions(&self, duration_s: f64) -> usize {
        (self.recent_count * duration_s * 1e6 / RATE_DURATION_US) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times in ms at which a node that admits 50,000 requests/s has the short queue of overload.
    fn list_overloaded_times(get_queue_length: impl Fn(u64) -> usize) -> Vec<u64> {
        let mut limit = QueueLimit::default();
        let run_cycle = |time_ms: &u64| {
            limit.record_cycle(500, get_queue_length(*time_ms), false, time_ms * 1000);
            limit.get_max_read_length(time_ms * 1000) < 6_000
        };
        (0..9_000).step_by(10).filter(run_cycle).collect()
    }

    #[test]
    fn only_a_lasting_or_long_backlog_shortens_the_queue() {
        for (end_ms, length, expected) in [
            (4_900, 20_000, None),
            (6_000, 20_000, Some((5_000, 6_980))),
            (6_000, 60_000, Some((3_500, 6_980))),
        ] {
            let times = list_overloaded_times(|time_ms| {
                length * usize::from((3_000..end_ms).contains(&time_ms))
            });
            assert_eq!(times.first().copied().zip(times.last().copied()), expected);
        }
    }
}
