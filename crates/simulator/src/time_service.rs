//! A machine's time service, which gives local reads their clock intervals.

use epochkv_node::{ClockBound, ClockInterval, ReadFallback};

use crate::random::Random;

/// The true Unix time at simulated time 0.
const START_UNIX_US: u64 = 1_800_000_000_000_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct TimeService {
    /// The error of the clock, which a script may set beyond the bound. By default each reading is at one end of the bound.
    pub offset_us: Option<i64>,
    /// The service reports no bound before this time.
    pub lost_until_us: u64,
    /// The duration of the host's last freeze, and the time at which the service notices that the clock is behind by it.
    pub freeze_us: (u64, u64),
}

impl TimeService {
    pub fn read_bound(&self, error_us: u64, now_us: u64, random: &mut Random) -> ClockBound {
        if now_us < self.lost_until_us {
            return Err(ReadFallback::Unsynchronized);
        }
        let ends_us = [error_us as i64, -(error_us as i64)];
        let offset_us = self.offset_us.unwrap_or_else(|| random.choose_item(&ends_us));
        let lag_us = if now_us < self.freeze_us.1 { self.freeze_us.0 } else { 0 };
        let unix_us = (START_UNIX_US + now_us - lag_us).saturating_add_signed(offset_us);
        Ok(ClockInterval::from_error(unix_us, error_us))
    }
}
