//! Decides whether this node stalls so much more than its peers that its ranges are faster without it.
//!
//! The node judges itself, so all members act on the same decision and cannot name and remove it in turn.

use crate::format::StallNotice;

/// A shorter stall costs less than the detour of this node's requests through another region.
const MIN_STALL_US: u64 = 150_000;
/// The same while the node is slow. It then has too little work for long stalls, and each return costs its ranges a catch-up
/// and two switches.
const MIN_LASTING_STALL_US: u64 = 30_000;
/// One stall counts for at most this, so that a single pause is a failure and no reason for a backoff.
const MAX_STALL_US: u64 = 1_000_000;
/// The share of the time for which a node may stall.
const TOLERATED_PERCENT: u64 = 15;
/// From this excess over the tolerated share, a node tells its peers that they are not the only ones to stall.
const NOTICE_EXCESS_US: u64 = 300_000;
/// From this excess it is slow.
const SLOW_EXCESS_US: u64 = 1_200_000;
/// How long a node stays slow after the last such excess. The backoff doubles with each relapse.
const MIN_BACKOFF_US: u64 = 10_000_000;
/// A backoff outlasts its cause by up to this time, during which the node's ranges tolerate one failure fewer.
const MAX_BACKOFF_US: u64 = 40_000_000;
/// A node that becomes slow within this time after a backoff has relapsed: the load has shown that the cause remains. A
/// later stall is a fault of its own.
const RELAPSE_WINDOW_US: u64 = 30_000_000;
const NOTICE_INTERVAL_US: u64 = 1_000_000;
/// A series of longer log batches, with two syncs each, makes a node slow under the default `failure_timeout_ms`.
const SLOW_BATCH_US: u64 = 600_000;
/// A longer time without a slow batch ends such a series.
const MAX_SERIES_GAP_US: u64 = 2_000_000;

/// A leaky bucket of the time for which this node did not run, or waited for a slow sync.
#[derive(Debug, Default)]
pub(super) struct StallMeter {
    excess_us: u64,
    /// As of the last [`Self::update_backoff`].
    was_slow: bool,
    backoff_us: u64,
    slow_until_us: u64,
    next_notice_us: u64,
}

impl StallMeter {
    pub fn is_slow(&self, now_us: u64) -> bool {
        now_us < self.slow_until_us
    }

    pub fn is_stalling(&self) -> bool {
        self.excess_us >= NOTICE_EXCESS_US
    }

    /// Records `elapsed_us` between two flushes, in which the node did not run for `stall_us`.
    pub fn record_interval(&mut self, elapsed_us: u64, stall_us: u64, has_slow_sync: bool) {
        let stall_us = match stall_us {
            _ if has_slow_sync => elapsed_us,
            MIN_STALL_US.. => stall_us,
            MIN_LASTING_STALL_US.. if self.was_slow => stall_us,
            _ => 0,
        };
        let counted_us = stall_us.min(MAX_STALL_US);
        let tolerated_us = (elapsed_us - stall_us + counted_us) * TOLERATED_PERCENT / 100;
        self.excess_us =
            (self.excess_us + counted_us).saturating_sub(tolerated_us).min(SLOW_EXCESS_US);
    }

    pub fn record_stalled_sync(&mut self) {
        self.excess_us = SLOW_EXCESS_US;
    }

    /// Starts or extends the backoff, if the node is at the limit and `is_exception` among its peers.
    pub fn update_backoff(&mut self, now_us: u64, is_exception: impl FnOnce() -> bool) {
        self.was_slow = self.is_slow(now_us);
        if self.excess_us < SLOW_EXCESS_US || !is_exception() {
            return;
        }
        if !self.is_slow(now_us) {
            let is_relapse = now_us < self.slow_until_us + RELAPSE_WINDOW_US;
            let backoff_us = if is_relapse { 2 * self.backoff_us } else { 0 };
            (self.backoff_us, self.next_notice_us) =
                (backoff_us.clamp(MIN_BACKOFF_US, MAX_BACKOFF_US), 0);
        }
        self.slow_until_us = now_us + self.backoff_us;
    }

    /// Returns the notice for the peers, if one is due.
    pub fn take_notice(&mut self, now_us: u64) -> Option<StallNotice> {
        let is_needed = self.is_stalling() || self.is_slow(now_us);
        (is_needed && now_us >= self.next_notice_us).then(|| {
            self.next_notice_us = now_us + NOTICE_INTERVAL_US;
            let stalled_until_us = now_us + self.excess_us * 100 / TOLERATED_PERCENT;
            StallNotice { stalled_until_us, slow_until_us: self.slow_until_us }
        })
    }
}

/// The latest series of slow log batches.
#[derive(Debug, Default)]
pub(super) struct SlowBatches {
    times_us: Option<std::ops::Range<u64>>,
}

impl SlowBatches {
    /// Records a batch of `duration_us` that ends at `now_us`. Returns the duration of the series that it continues, if
    /// any. A single slow batch is a pause, and no series.
    pub fn record_batch(&mut self, duration_us: u64, now_us: u64) -> Option<u64> {
        if duration_us <= SLOW_BATCH_US {
            return None;
        }
        let start_us = now_us - duration_us;
        let series =
            self.times_us.take().filter(|times_us| start_us < times_us.end + MAX_SERIES_GAP_US);
        let series_start_us = series.map(|times_us| times_us.start);
        self.times_us = Some(series_start_us.unwrap_or(start_us)..now_us);
        series_start_us.map(|start_us| now_us - start_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stalls for 300 of every 400 ms from `start_us` on, and returns the time at which the node is slow.
    fn stall_until_slow(meter: &mut StallMeter, start_us: u64) -> u64 {
        let is_slow_at = |&now_us: &u64| {
            meter.record_interval(400_000, 300_000, false);
            meter.update_backoff(now_us, || true);
            meter.is_slow(now_us)
        };
        (start_us..).step_by(400_000).find(is_slow_at).unwrap()
    }

    #[test]
    fn backoff_doubles_after_a_relapse_and_returns_to_the_minimum() {
        let mut meter = StallMeter::default();
        let backoffs_s = [0, 1, 1, RELAPSE_WINDOW_US].map(|pause_us| {
            let start_us = meter.slow_until_us + pause_us;
            let now_us = stall_until_slow(&mut meter, start_us);
            (meter.slow_until_us - now_us) / 1_000_000
        });
        assert_eq!(backoffs_s, [10, 20, 40, 10]);
    }

    #[test]
    fn backoff_ends_40_s_after_the_last_stall_despite_many_relapses() {
        let (mut meter, mut last_stall_us) = (StallMeter::default(), 0);
        for _ in 0..8 {
            let start_us = meter.slow_until_us;
            last_stall_us = stall_until_slow(&mut meter, start_us);
        }
        assert!(meter.is_slow(last_stall_us + 39_000_000));
        assert!(!meter.is_slow(last_stall_us + 40_000_000));
    }

    #[test]
    fn one_long_pause_and_stalls_shared_with_the_peers_start_no_backoff() {
        let mut meter = StallMeter::default();
        meter.record_interval(60_000_000, 60_000_000, false);
        meter.update_backoff(1, || true);
        meter.record_interval(1_000_000, 1_000_000, false);
        meter.update_backoff(1, || false);
        assert!(!meter.is_slow(1));
        meter.update_backoff(1, || true);
        assert!(meter.is_slow(1));
    }
}
