//! Aligns the stamps of transactions that return units to a sold-out counter.
//!
//! Near its bound, a reservation cannot vote until the outcome of each earlier return is known. Scattered returns make one
//! chain of such waits, which grows faster than the votes travel. Returns with a common stamp cost one wait together.
//! `journal/transaction-origin.md` has the measurements.

use epochkv_kv::{Operation, Transaction};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

/// An aligned stamp is a multiple of this. It covers several exchanges of votes, and is the longest added latency.
const ALIGNMENT_US: u64 = 50_000;
/// How long a key counts as sold out after an add has failed on it.
const SOLD_OUT_DURATION_US: u64 = 5_000_000;

/// By key hash, when an add of this origin last failed on a bound.
#[derive(Debug, Default)]
pub(super) struct SoldOutKeys(FxHashMap<u64, u64>);

impl SoldOutKeys {
    pub fn record_failure(&mut self, key: &[u8], now_us: u64) {
        self.0.insert(xxh3_64(key), now_us);
    }

    /// Returns the number of which the stamp of `transaction` must be a multiple.
    pub fn get_alignment_us(&self, transaction: &Transaction) -> u64 {
        // No client waits for an expiry, and its origin may take no bookings that show the contention.
        let has_contended_return = transaction.operations.iter().any(|item| {
            item.operation.is_expiry()
                || (is_return(&item.operation) && self.0.contains_key(&xxh3_64(&item.key)))
        });
        if has_contended_return { ALIGNMENT_US } else { 1 }
    }

    pub fn handle_tick(&mut self, now_us: u64) {
        self.0.retain(|_, failed_at_us| now_us < *failed_at_us + SOLD_OUT_DURATION_US);
    }
}

/// Returns whether `operation` is an add without a bound in its direction. A counter may count free or sold units.
fn is_return(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Add { delta: 1.., max: None, .. }
            | Operation::Add { delta: ..=0, min: None, .. }
    ) || matches!(
        operation.find_lifetime_operation(),
        Some(epochkv_kv::LifetimeOperation::ReturnUnits { .. })
    )
}
