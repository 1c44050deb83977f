//! The clock of local reads: an interval that contains true time, unless other nodes' intervals contradict it.

use epochkv_api::ReadFallback;
use serde::{Deserialize, Serialize};

/// The largest error with which a node reads locally. Writes wait for twice the error.
pub const MAX_CLOCK_ERROR_US: u64 = 10_000;
/// How long a conflict invalidates the bound.
pub(crate) const CONFLICT_DURATION_US: u64 = 60_000_000;

/// Bounds on the true Unix time at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockInterval {
    /// This time has passed.
    pub earliest_us: u64,
    /// No later time has come.
    pub latest_us: u64,
}

impl ClockInterval {
    /// Returns the times that differ from `unix_us` by at most `error_us`.
    pub fn from_error(unix_us: u64, error_us: u64) -> Self {
        Self {
            earliest_us: unix_us.saturating_sub(error_us),
            latest_us: unix_us.saturating_add(error_us),
        }
    }

    /// Returns the largest distance of a time in the interval from its middle.
    pub fn get_error_us(self) -> u64 {
        self.latest_us.saturating_sub(self.earliest_us).div_ceil(2)
    }
}

/// One reading of the time service, or why there is none.
pub type ClockBound = Result<ClockInterval, ReadFallback>;

#[derive(Debug)]
pub(crate) struct BoundedClock {
    /// The latest reading, which conflicts and [`MAX_CLOCK_ERROR_US`] do not affect.
    pub reading: ClockBound,
    conflict_end_us: u64,
}

impl Default for BoundedClock {
    fn default() -> Self {
        Self { reading: Err(ReadFallback::NoTimeService), conflict_end_us: 0 }
    }
}

impl BoundedClock {
    /// Returns the interval on which reads and executions may rely.
    pub fn get_bound(&self, now_us: u64) -> ClockBound {
        match self.reading? {
            interval if interval.get_error_us() > MAX_CLOCK_ERROR_US => {
                Err(ReadFallback::LargeError)
            }
            _ if now_us < self.conflict_end_us => Err(ReadFallback::ClockConflict),
            interval => Ok(interval),
        }
    }

    /// Returns the send time for a frame, or 0 without a reading. A conflict does not affect it, so that a lasting error
    /// stays known.
    pub fn get_earliest_us(&self) -> u64 {
        self.reading.map_or(0, |interval| interval.earliest_us)
    }

    /// Returns whether a frame that was sent at `earliest_us` or later would have arrived before that.
    pub fn is_before(&self, earliest_us: u64) -> bool {
        self.reading.is_ok_and(|interval| interval.latest_us < earliest_us)
    }

    pub fn record_conflict(&mut self, now_us: u64) {
        self.conflict_end_us = now_us + CONFLICT_DURATION_US;
    }
}
