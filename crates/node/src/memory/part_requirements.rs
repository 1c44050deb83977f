//! The sizes for which the local replicas have recently rejected parts, so that the next attempt reserves enough.
//!
//! The proposer's estimate may miss the same size again: it omits the request record of a part that returns no value, and
//! a value can be large only for a moment.

use epochkv_consensus::NodeId;
use epochkv_kv::{Attempt, Reservation};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

/// The origin, the counter that all attempts of its request have, and the hash of the part's key.
type PartName = (NodeId, u32, u64);

#[derive(Debug, Default)]
pub(crate) struct PartRequirements {
    /// Each with the monotonic time of its last rejection.
    reservations: FxHashMap<PartName, (Reservation, u64)>,
}

fn create_name(attempt: Attempt, key: &[u8]) -> PartName {
    (attempt.origin_node, attempt.counter, xxh3_64(key))
}

impl PartRequirements {
    pub fn record_rejection(&mut self, attempt: Attempt, key: &[u8], size: usize, now_us: u64) {
        let reservation = Reservation::from_size(size).max(self.get_reservation(attempt, key));
        self.reservations.insert(create_name(attempt, key), (reservation, now_us));
    }

    /// Returns the least reservation for the part of `attempt` on `key`.
    pub fn get_reservation(&self, attempt: Attempt, key: &[u8]) -> Reservation {
        if self.reservations.is_empty() {
            return Reservation::EMPTY;
        }
        self.reservations.get(&create_name(attempt, key)).map_or(Reservation::EMPTY, |item| item.0)
    }

    /// Removes the rejections before the monotonic time `before_us`.
    pub fn remove_old_rejections(&mut self, before_us: u64) {
        self.reservations.retain(|_, &mut (_, rejected_at_us)| rejected_at_us >= before_us);
        self.reservations.shrink_to(2 * self.reservations.len());
    }
}
