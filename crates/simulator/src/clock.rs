//! A machine's monotonic clock and wall clock, as functions of simulated time.

use epochkv_node::Time;

/// The Unix time at the start of every run.
const START_WALL_MS: u64 = 1_800_000_000_000;

/// The rate of a clock without drift.
pub(crate) const NOMINAL_RATE_PPM: u64 = 1_000_000;

#[derive(Clone, Debug)]
pub(crate) struct Clock {
    /// The simulated time of the last change of rate.
    anchor_us: u64,
    /// The monotonic reading at `anchor_us`.
    monotonic_us: u64,
    rate_ppm: u64,
    is_frozen: bool,
    /// The wall clock's error.
    pub wall_offset_ms: i64,
    /// The Unix time at simulated time 0. It rises when the whole cluster is down for a time that is not simulated.
    pub start_wall_ms: u64,
}

impl Clock {
    pub fn new(rate_ppm: u64, wall_offset_ms: i64) -> Self {
        Self {
            anchor_us: 0,
            monotonic_us: 0,
            rate_ppm,
            is_frozen: false,
            wall_offset_ms,
            start_wall_ms: START_WALL_MS,
        }
    }

    pub fn read_time(&self, now_us: u64) -> Time {
        let elapsed_us = if self.is_frozen { 0 } else { now_us - self.anchor_us };
        Time {
            monotonic_us: self.monotonic_us + elapsed_us * self.rate_ppm / NOMINAL_RATE_PPM,
            wall_ms: (self.start_wall_ms + now_us / 1000)
                .saturating_add_signed(self.wall_offset_ms),
        }
    }

    /// Returns whether the wall clock has advanced by a time that was not simulated.
    pub fn has_skipped_time(&self) -> bool {
        self.start_wall_ms != START_WALL_MS
    }

    /// Returns the simulated time from now until the monotonic clock reads `deadline_us`, if it keeps running.
    pub fn get_delay_us(&self, now_us: u64, deadline_us: u64) -> u64 {
        let remaining_us = deadline_us.saturating_sub(self.read_time(now_us).monotonic_us);
        remaining_us.saturating_mul(NOMINAL_RATE_PPM).div_ceil(self.rate_ppm)
    }

    /// Gives the monotonic clock a new origin, as a process start does.
    pub fn reset_origin(&mut self, now_us: u64, monotonic_us: u64) {
        (self.anchor_us, self.monotonic_us) = (now_us, monotonic_us);
    }

    /// Stops or restarts the monotonic clock.
    pub fn set_frozen(&mut self, now_us: u64, is_frozen: bool) {
        self.reset_origin(now_us, self.read_time(now_us).monotonic_us);
        self.is_frozen = is_frozen;
    }
}
