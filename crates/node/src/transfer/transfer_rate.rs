//! The rate at which a donor sends snapshots. It rises until the nodes or the network show a delay.

use crate::Settings;

/// The rate at the start and under delay, unless `transfer_bytes_per_s` is lower. A processing delay also raises the cost
/// of each byte.
const BASE_BYTES_PER_S: u64 = 32 << 20;
/// The rate changes by this share once per interval.
const STEP_PERCENT: u64 = 10;
const STEP_INTERVAL_US: u64 = 100_000;
/// One flush may send the bytes of this time, within the following sizes. They bound the delay that a transfer adds to votes.
const BURST_DURATION_US: u64 = 10_000;
const MIN_BURST_BYTES: u64 = 256 << 10;
const MAX_BURST_BYTES: u64 = 2 << 20;

pub(super) fn get_base_bytes_per_s(settings: &Settings) -> u64 {
    BASE_BYTES_PER_S.min(settings.transfer_bytes_per_s)
}

/// A token bucket with an adaptive rate.
#[derive(Debug, Default)]
pub(super) struct TransferRate {
    bytes_per_s: u64,
    budget_bytes: i64,
    refilled_at_us: u64,
    next_step_us: u64,
    /// The bytes that were charged since the last step.
    charged_bytes: u64,
}

impl TransferRate {
    pub fn get_refill_time_us(&self) -> u64 {
        self.refilled_at_us
    }

    pub fn has_budget(&self) -> bool {
        self.budget_bytes > 0
    }

    pub fn charge_bytes(&mut self, size: u64) {
        self.budget_bytes -= size as i64;
        self.charged_bytes += size;
    }

    /// Adds the budget for the time since the last call. `detect_delay` tells whether the way to any follower is delayed.
    pub fn refill_budget(
        &mut self,
        detect_delay: impl FnOnce() -> bool,
        settings: &Settings,
        now_us: u64,
    ) {
        if now_us >= self.next_step_us {
            self.next_step_us = now_us + STEP_INTERVAL_US;
            // A rate that the links do not reach would take many steps to have an effect.
            let is_used = std::mem::take(&mut self.charged_bytes)
                > self.bytes_per_s * STEP_INTERVAL_US / 2_000_000;
            let percent = match is_used && !detect_delay() {
                true => 100 + STEP_PERCENT,
                false => 100 - STEP_PERCENT,
            };
            self.bytes_per_s = (self.bytes_per_s * percent / 100)
                .clamp(get_base_bytes_per_s(settings), settings.transfer_bytes_per_s);
        }
        let elapsed_us =
            (now_us - std::mem::replace(&mut self.refilled_at_us, now_us)).min(1_000_000);
        let compute_bytes = |duration_us| self.bytes_per_s.saturating_mul(duration_us) / 1_000_000;
        let burst_bytes = compute_bytes(BURST_DURATION_US).clamp(MIN_BURST_BYTES, MAX_BURST_BYTES);
        self.budget_bytes =
            (self.budget_bytes + compute_bytes(elapsed_us) as i64).min(burst_bytes as i64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the MiB that are sent in the last of ten seconds, if a delay shows from `max_mib_per_s` on.
    fn measure_rate(settings: &Settings, max_mib_per_s: u64) -> u64 {
        let (mut rate, mut sent_bytes) = (TransferRate::default(), 0);
        for now_us in (0..10_000_000).step_by(4_000) {
            let is_delayed = rate.bytes_per_s >> 20 >= max_mib_per_s;
            rate.refill_budget(|| is_delayed, settings, now_us);
            while rate.has_budget() {
                rate.charge_bytes(128 << 10);
                sent_bytes += if now_us >= 9_000_000 { 128 << 10 } else { 0 };
            }
        }
        sent_bytes >> 20
    }

    #[test]
    fn rate_rises_until_a_delay_or_the_setting_limits_it() {
        let settings = Settings::default();
        assert!(measure_rate(&settings, u64::MAX) > 450);
        assert!((135..165).contains(&measure_rate(&settings, 150)));
        assert!((31..=32).contains(&measure_rate(&settings, 0)));
        let settings = Settings { transfer_bytes_per_s: 100 << 20, ..settings };
        assert!((99..=100).contains(&measure_rate(&settings, u64::MAX)));
    }
}
