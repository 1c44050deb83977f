//! Limits the values that one flush copies into responses.
//!
//! A replica confirms thousands of reads at once, and a scan of 30 bytes has a response of 1 MiB. The runtime sees those
//! responses only after the flush, so it cannot limit them.

use epochkv_consensus::NodeId;
use epochkv_kv::Attempt;
use rustc_hash::FxHashMap;

use crate::Settings;

/// Who shares the budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Recipient {
    Client(u32),
    Peer(NodeId),
}

#[derive(Debug, Default)]
pub(crate) struct ResponseBudget {
    total_bytes: usize,
    recipient_bytes: FxHashMap<Recipient, usize>,
    /// The size of the results in the reports of parts.
    report_bytes: usize,
    /// The attempt of the last of those reports.
    reported_attempt: Option<Attempt>,
}

impl ResponseBudget {
    /// Returns whether `recipient` may get another large response in this flush.
    pub fn has_room(&self, recipient: Recipient, settings: &Settings) -> bool {
        let held_bytes = self.recipient_bytes.get(&recipient).copied().unwrap_or(0);
        held_bytes + self.total_bytes <= settings.get_buffer_budget_bytes() / 4
    }

    pub fn record_response(&mut self, recipient: Recipient, size: usize) {
        self.total_bytes += size;
        *self.recipient_bytes.entry(recipient).or_default() += size;
    }

    /// Counts a report of `size` about `attempt`, unless this flush has no room for it. The limit applies between
    /// attempts, or a large one might never pass.
    pub fn admit_report(
        &mut self,
        attempt: Attempt,
        size: usize,
        has_link_room: impl FnOnce() -> bool,
        settings: &Settings,
    ) -> bool {
        let is_admitted = self.reported_attempt == Some(attempt)
            || (self.report_bytes < settings.get_buffer_budget_bytes() / 2 && has_link_room());
        if is_admitted {
            (self.report_bytes, self.reported_attempt) = (self.report_bytes + size, Some(attempt));
        }
        is_admitted
    }

    /// Starts the next flush.
    pub fn reset(&mut self) {
        if self.total_bytes + self.report_bytes > 0 {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_of_one_flush_end_with_the_attempt_that_fills_their_budget() {
        let (settings, mut budget) = (Settings::default(), ResponseBudget::default());
        let create_attempt = |counter| Attempt { counter, ..Attempt::decode(&[0; 24]) };
        let size = settings.get_buffer_budget_bytes() / 4;
        let results = [1, 2, 2, 1, 3]
            .map(|counter| budget.admit_report(create_attempt(counter), size, || true, &settings));
        assert_eq!(results, [true, true, true, false, false]);
        budget.reset();
        assert!(!budget.admit_report(create_attempt(3), size, || false, &settings));
        assert!(budget.admit_report(create_attempt(3), size, || true, &settings));
    }

    #[test]
    fn greedy_client_leaves_half_to_the_next() {
        let (settings, mut budget) = (Settings::default(), ResponseBudget::default());
        let counts = [1, 2, 3].map(|client| {
            let mut count = 0;
            while budget.has_room(Recipient::Client(client), &settings) {
                budget.record_response(Recipient::Client(client), 1 << 20);
                count += 1;
            }
            count
        });
        assert_eq!(counts, [33, 16, 8]);
    }
}
