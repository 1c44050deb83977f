//! Ends the starvation of transactions in dependency order.
//!
//! That order ignores stamps, so a key rejects each part that a later one from another lane has overtaken, and the same
//! regions lose again and again. One lane keeps the order of its parts. Every replica executes the same rejections, so
//! all name that lane at about the same time. A disagreement only costs a redirection.

use epochkv_consensus::{ProtocolKind, RangeId};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::transactions::NodeParts;

/// How long only the coordinator proposes parts. After that, the rejections of one round trip renew it.
const SINGLE_LANE_DURATION_US: u64 = 30_000_000;
/// How long a rejection is kept. It exceeds the time between two attempts.
const REJECTION_LIFETIME_US: u64 = 2_000_000;

/// By key hash, the time of the last rejection.
#[derive(Debug, Default)]
pub(super) struct Rejections(FxHashMap<u64, u64>);

impl Rejections {
    /// Restricts the proposers of `range` if it runs in dependency order, and `key` has just rejected another part. A single
    /// rejection costs less than the way to the coordinator.
    pub fn record_rejection(&mut self, range: RangeId, key: &[u8], parts: &mut NodeParts) {
        let (range, now_us) = (parts.ranges.find_mut(range), parts.context.get_time_us());
        if let Some(range) = range
            && range.get_epoch().protocol == ProtocolKind::Dependency
            && self.0.insert(xxh3_64(key), now_us).is_some()
        {
            range.data.queues.single_lane_until_us = now_us + SINGLE_LANE_DURATION_US;
        }
    }

    pub fn handle_tick(&mut self, now_us: u64) {
        self.0.retain(|_, at_us| now_us < *at_us + REJECTION_LIFETIME_US);
        self.0.shrink_to(4 * self.0.len());
    }
}
