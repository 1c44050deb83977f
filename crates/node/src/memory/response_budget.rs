//! Limits the values that one flush copies into responses.
//!
//! A replica confirms thousands of reads at once, and a scan of 30 bytes has a response of 1 MiB. The runtime sees those
//! responses only after the flush, so it cannot limit them.

use epochkv_consensus::NodeId;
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

    /// Starts the next flush.
    pub fn reset(&mut self) {
        if self.total_bytes > 0 {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
