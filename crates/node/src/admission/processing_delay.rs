//! Measures how long a node's input waits for its CPU time.

/// The time over which the cycles are averaged.
const INTERVAL_US: u64 = 100_000;

/// The duration of the cycle that runs at a random instant, or 0 between cycles. Long cycles weigh more than in a plain
/// mean, as they do for the input.
#[derive(Debug, Default)]
pub(super) struct ProcessingDelay {
    started_at_us: u64,
    squared_duration_sum: f64,
    /// The means of the last two intervals.
    means_us: [f64; 2],
}

impl ProcessingDelay {
    /// Records a cycle of `duration_us` that ends at `now_us`.
    pub fn record_cycle(&mut self, duration_us: u64, now_us: u64) {
        self.squared_duration_sum += (duration_us as f64).powi(2);
        let elapsed_us = now_us.saturating_sub(self.started_at_us);
        if elapsed_us >= INTERVAL_US {
            let mean_us = std::mem::take(&mut self.squared_duration_sum) / elapsed_us as f64;
            (self.means_us, self.started_at_us) = ([self.means_us[1], mean_us], now_us);
        }
    }

    /// Returns the lower mean of the last two intervals, so that a single pause does not count.
    pub fn get_delay_ms(&self) -> u16 {
        (self.means_us[0].min(self.means_us[1]) / 1e3) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the highest delay while cycles of `durations_ms` run without a gap.
    fn find_max_delay_ms(durations_ms: &[u64]) -> Option<u16> {
        let (mut delay, mut now_us) = (ProcessingDelay::default(), 0);
        let run_cycle = |duration_ms: &u64| {
            now_us += duration_ms * 1000;
            delay.record_cycle(duration_ms * 1000, now_us);
            delay.get_delay_ms()
        };
        durations_ms.iter().map(run_cycle).max()
    }

    #[test]
    fn single_pause_is_no_delay() {
        assert_eq!(find_max_delay_ms(&[&[1; 300][..], &[2_000], &[1; 300]].concat()), Some(1));
    }

    #[test]
    fn short_cycles_do_not_hide_recurring_long_ones() {
        assert_eq!(find_max_delay_ms(&[1, 1, 1, 1, 96].repeat(3)), Some(92));
    }
}
