//! Limits the rate of one kind of inquiry.
//!
//! Under overload every vote is overdue. An inquiry costs more than the vote, and goes to the node that is behind, so one for
//! each would sustain the overload after its cause has ended.

/// The sustained cost of one inquiry, which gives 2,500 per second.
const INTERVAL_US: u64 = 400;
/// The inquiries that may leave at once. They cover what the failure of a node leaves open at the design load.
const BURST_COUNT: u64 = 4_096;

/// A token bucket.
#[derive(Debug, Default)]
pub(super) struct InquiryBudget {
    /// When the bucket is full again.
    full_at_us: u64,
}

impl InquiryBudget {
    pub fn has_capacity(&self, now_us: u64) -> bool {
        self.full_at_us < now_us + BURST_COUNT * INTERVAL_US
    }

    pub fn record_inquiries(&mut self, count: usize, now_us: u64) {
        self.full_at_us = self.full_at_us.max(now_us) + count as u64 * INTERVAL_US;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_permits_one_burst_and_then_a_constant_rate() {
        let mut budget = InquiryBudget::default();
        let counts = [60_000_000, 60_100_000, 60_200_000, 90_000_000].map(|now_us| {
            let mut count = 0;
            while budget.has_capacity(now_us) {
                budget.record_inquiries(1, now_us);
                count += 1;
            }
            count
        });
        assert_eq!(counts, [BURST_COUNT, 250, 250, BURST_COUNT]);
    }
}
