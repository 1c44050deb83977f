//! Aligns the stamps of transactions on sold-out counters.
//!
//! Near its bound, a reservation cannot vote until the outcomes of the earlier ones are known, so each sell-out takes several
//! exchanges of votes. Scattered returns start sell-outs faster than the votes travel. Returns with a common stamp start one
//! together. A plain write has no stamp to choose, so between frequent ones the reservations are aligned too.
//! `journal/sold-out-chains.md` has the measurements.

use epochkv_consensus::NodeId;
use epochkv_kv::{LifetimeOperation, Operation, Transaction, TransactionOperation};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::STAMP_MODULUS;
use crate::format::KeyDelay;

/// An aligned stamp is a multiple of this, times a power of two. So origins with different alignments still share stamps.
const MIN_ALIGNMENT_US: u64 = 50_000;
/// The longest added latency.
const MAX_ALIGNMENT_US: u64 = 8 * MIN_ALIGNMENT_US;
/// The least share of a key's longest recent delay that the alignment of returns covers. The report is a round trip old,
/// and a backlog must shrink.
const RETURN_DELAY_PERCENT: u64 = 150;
/// The same for reservations, whose latency matters more. Most sell-outs are shorter than the longest.
const RESERVATION_DELAY_PERCENT: u64 = 75;
/// The count of the origins' offsets from a multiple.
const OFFSET_COUNT: u64 = 256;
/// How long a key counts as sold out after an add has failed on it.
const SOLD_OUT_DURATION_US: u64 = 5_000_000;
/// How long a reported delay counts.
const DELAY_LIFETIME_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct SoldOutKeys {
    /// By key hash, when an add of this origin last failed on a bound.
    failed_at_us: FxHashMap<u64, u64>,
    /// By key hash, the last report of a replica, and its time.
    delays: FxHashMap<u64, (KeyDelay, u64)>,
}

impl SoldOutKeys {
    pub fn record_failure(&mut self, key: &[u8], now_us: u64) {
        self.failed_at_us.insert(xxh3_64(key), now_us);
    }

    pub fn record_delay(&mut self, key: &[u8], delay: KeyDelay, now_us: u64) {
        self.delays.insert(xxh3_64(key), (delay, now_us));
    }

    /// Returns the first stamp from `earliest` on that `origin` may give `transaction`.
    pub fn align_stamp(&self, earliest: u64, transaction: &Transaction, origin: NodeId) -> u64 {
        let alignments_us =
            transaction.operations.iter().filter_map(|item| self.find_alignment_us(item));
        // Two origins of one region can use different proposers. With equal stamps, the key would reject the parts of the
        // same origin at every multiple.
        let offset_us = u64::from(origin.0) % OFFSET_COUNT * STAMP_MODULUS;
        alignments_us.max().map_or(earliest, |us| earliest.next_multiple_of(us) + offset_us)
    }

    fn find_alignment_us(&self, item: &TransactionOperation) -> Option<u64> {
        // No client waits for an expiry, and its origin may take no bookings that show the contention.
        if item.operation.is_expiry() {
            return Some(MIN_ALIGNMENT_US);
        }
        let is_return = is_return(&item.operation);
        let hash =
            (is_return || is_bounded_addition(&item.operation)).then(|| xxh3_64(&item.key))?;
        match self.delays.get(&hash) {
            Some((delay, _)) if is_return || delay.has_frequent_plain_writes => {
                let percent =
                    if is_return { RETURN_DELAY_PERCENT } else { RESERVATION_DELAY_PERCENT };
                let covered_us = u64::from(delay.longest_ms) * 1000 * percent / 100;
                let factor = covered_us.div_ceil(MIN_ALIGNMENT_US).next_power_of_two();
                Some(MAX_ALIGNMENT_US.min(factor * MIN_ALIGNMENT_US))
            }
            _ => (is_return && self.failed_at_us.contains_key(&hash)).then_some(MIN_ALIGNMENT_US),
        }
    }

    pub fn handle_tick(&mut self, now_us: u64) {
        self.failed_at_us.retain(|_, at_us| now_us < *at_us + SOLD_OUT_DURATION_US);
        self.delays.retain(|_, (_, at_us)| now_us < *at_us + DELAY_LIFETIME_US);
    }
}

/// Returns whether `operation` is an add with a bound in its direction. A counter may count free or sold units.
pub(super) fn is_bounded_addition(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Add { delta: 1.., max: Some(_), .. }
            | Operation::Add { delta: ..=0, min: Some(_), .. }
    )
}

fn is_return(operation: &Operation) -> bool {
    match operation {
        Operation::Add { .. } => !is_bounded_addition(operation),
        _ => matches!(
            operation.find_lifetime_operation(),
            Some(LifetimeOperation::ReturnUnits { .. })
        ),
    }
}
