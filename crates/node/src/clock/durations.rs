//! Measures the durations of new deadlines on this node's monotonic clock.
//!
//! An origin whose machine was paused has an old time until its next readings, and cannot see that. Its deadlines are early by
//! the pause. So a key expires only once its duration has elapsed for a majority of the members, each counting from the time
//! at which it appended the write. Nothing here is durable.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, btree_map};

use epochkv_kv::Deadline;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The time from a deadline to the earliest start of its expiry. A measurement that ends within it can be dropped, as most do.
pub(crate) const EXPIRY_DELAY_MS: u64 = 50;
/// The time until a measurement is compared with its deadline. A paused origin has new readings by then.
const COMPARISON_DELAY_MS: u64 = 2_000;
/// It bounds the memory to about 20 MiB.
const MAX_MEASUREMENT_COUNT: usize = 1 << 18;

/// The hash of a key, or of a key and the ID of its extended hold, and the Unix time of the deadline.
type MeasurementId = (u64, u64);

#[derive(Debug, Default)]
pub(crate) struct Durations {
    /// The monotonic time at which each duration has elapsed.
    ends_ms: BTreeMap<MeasurementId, u64>,
    /// Each entry of `ends_ms`, with the monotonic time of its next comparison.
    comparisons: BinaryHeap<Reverse<(u64, MeasurementId)>>,
}

fn hash_subject(key: &[u8], extended_hold_id: Option<&[u8]>) -> u64 {
    extended_hold_id.map_or(xxh3_64(key), |hold_id| xxh3_64_with_seed(hold_id, xxh3_64(key)))
}

impl Durations {
    /// Starts to measure the duration of `deadline`, which a command on `key` has. A duplicate keeps the first start.
    pub fn start_measurement(
        &mut self,
        key: &[u8],
        extended_hold_id: Option<&[u8]>,
        Deadline { unix_ms, ttl_ms }: Deadline,
        monotonic_ms: u64,
    ) {
        if self.ends_ms.len() >= MAX_MEASUREMENT_COUNT {
            return;
        }
        let id = (hash_subject(key, extended_hold_id), unix_ms);
        if let btree_map::Entry::Vacant(entry) = self.ends_ms.entry(id) {
            entry.insert(monotonic_ms + ttl_ms + 1);
            self.comparisons.push(Reverse((monotonic_ms + COMPARISON_DELAY_MS, id)));
        }
    }

    /// Keeps only the measurements that outlast the delay after their deadlines. `unix_ms` is the present time.
    pub fn remove_finished_measurements(&mut self, monotonic_ms: u64, unix_ms: u64) {
        while let Some(&Reverse((due_ms, id))) = self.comparisons.peek()
            && due_ms <= monotonic_ms
        {
            self.comparisons.pop();
            let end_ms = self.ends_ms[&id];
            if end_ms > monotonic_ms && unix_ms + (end_ms - monotonic_ms) > id.1 + EXPIRY_DELAY_MS {
                self.comparisons.push(Reverse((end_ms, id)));
            } else {
                self.ends_ms.remove(&id);
            }
        }
    }

    /// Returns the monotonic time at which the measurement of `deadline_ms` on `key` ends, and those of all extensions of
    /// the hold `hold_id`. The stored deadline of an early extension is not the one in its command.
    pub fn find_end_ms(&self, key: &[u8], hold_id: Option<&[u8]>, deadline_ms: u64) -> Option<u64> {
        let extensions = hold_id.into_iter().flat_map(|hold_id| {
            let hash = hash_subject(key, Some(hold_id));
            self.ends_ms.range((hash, 0)..=(hash, u64::MAX)).map(|(_, end_ms)| end_ms)
        });
        extensions.chain(self.ends_ms.get(&(hash_subject(key, None), deadline_ms))).max().copied()
    }
}
