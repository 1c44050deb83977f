//! Limits the requests of one cycle by their measured cost.
//!
//! The window limits the requests in flight, and frees a burst of room whenever a long cycle has answered many. On a slow
//! machine that burst would make the next cycle long too, until the peers take the gaps for a failure.

use super::window::TARGET_DELAY_MS;

pub(super) const MAX_COUNT: usize = 2_048;
const MIN_COUNT: usize = 256;
/// It is above the window's target, so that the window still sees an overload.
const MAX_DURATION_US: u64 = 3_000 * TARGET_DELAY_MS as u64;

/// The most requests that the next cycle takes.
#[derive(Debug)]
pub(super) struct CycleSize(usize);

impl Default for CycleSize {
    fn default() -> Self {
        Self(MAX_COUNT)
    }
}

impl CycleSize {
    pub fn get_count(&self) -> usize {
        self.0
    }

    /// Adapts to a cycle that took `taken_count` requests and `duration_us`. A short cycle counts only if it was full.
    pub fn record_cycle(&mut self, taken_count: usize, duration_us: u64) {
        if taken_count >= self.0 || (duration_us > MAX_DURATION_US && taken_count > MIN_COUNT) {
            let count = taken_count * MAX_DURATION_US as usize / duration_us.max(1) as usize;
            self.0 = count.clamp(MIN_COUNT, MAX_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_follows_the_cost_of_a_request() {
        let mut size = CycleSize::default();
        size.record_cycle(2_000, 400_000);
        assert_eq!(size.get_count(), 450);
        size.record_cycle(3, 500_000);
        assert_eq!(size.get_count(), 450);
        size.record_cycle(450, 2_000);
        assert_eq!(size.get_count(), MAX_COUNT);
    }
}
