//! Limits the hedges, the detours and the retries under overload to a share of the requests that have a result.

/// The count of results that pay for one extra attempt.
pub(super) const RESULTS_PER_RETRY: u32 = 10;
/// The count of extra attempts that a burst may use.
pub(super) const MAX_RETRY_COUNT: u32 = 10_000;
/// The most hedges after a failed check that earlier results pay for. It exceeds the requests in flight to a failed region.
const MAX_FAILOVER_COUNT: u32 = 100_000;

/// A token bucket, which starts full, and a second one for failovers.
pub(super) struct RetryBudget {
    /// The count of results that would fill the bucket.
    deficit: u32,
    /// The count of hedges that failed checks may cause. Each result adds one, so a burst that a node is too busy to answer
    /// is not repeated at another node.
    failover_count: u32,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { deficit: 0, failover_count: MAX_RETRY_COUNT }
    }
}

impl RetryBudget {
    pub(super) fn record_result(&mut self) {
        self.deficit = self.deficit.saturating_sub(1);
        self.failover_count = (self.failover_count + 1).min(MAX_FAILOVER_COUNT);
    }

    /// Returns whether a failed check may cause one more hedge, and then charges it.
    pub(super) fn take_failover(&mut self) -> bool {
        let is_allowed = self.failover_count > 0;
        self.failover_count -= u32::from(is_allowed);
        is_allowed
    }

    /// Returns the cost of a hedge that has rescued its request from a failed node, so that a failover is not limited.
    pub(super) fn refund_retry(&mut self) {
        self.deficit = self.deficit.saturating_sub(RESULTS_PER_RETRY);
    }

    /// Returns whether the budget allows one more attempt, and then charges it.
    pub(super) fn take_retry(&mut self) -> bool {
        let is_allowed = self.deficit <= (MAX_RETRY_COUNT - 1) * RESULTS_PER_RETRY;
        self.deficit += RESULTS_PER_RETRY * u32::from(is_allowed);
        is_allowed
    }
}
