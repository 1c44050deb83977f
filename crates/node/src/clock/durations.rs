//! Measures the durations of new deadlines on this node's monotonic clock.
//!
//! An origin whose machine was paused has an old time until its next readings, and cannot see that. Its deadlines are early by
//! the pause. So a key expires only once its duration has elapsed for a majority of the members, each counting from the time
//! at which it appended the write. Nothing here is durable, so the timer also logs a later deadline.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};

use bytes::Bytes;
use epochkv_kv::Deadline;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The time from a deadline to the earliest start of its expiry. A measurement that ends within it can be dropped.
pub(crate) const EXPIRY_DELAY_MS: u64 = 50;
/// A deadline that a measurement outlasts by more than this is corrected. A write's usual transit must not cause a further write.
pub(crate) const MAX_UNCORRECTED_EXCESS_MS: u64 = 500;
/// The time until a measurement is compared with its deadline. A paused origin has new readings by then.
const COMPARISON_DELAY_MS: u64 = 2_000;
/// It bounds the memory to about 35 MiB.
const MAX_MEASUREMENT_COUNT: usize = 1 << 18;
/// It exceeds the deadlines that a resumed node sets until it has new readings.
pub(crate) const MAX_EARLY_KEY_COUNT: usize = 1 << 16;

/// The hash of a key, or of a key and the ID of its extended hold, and the Unix time of the deadline.
type MeasurementId = (u64, u64);

#[derive(Debug, Default)]
pub(crate) struct Durations {
    /// The monotonic time at which each duration has elapsed.
    ends_ms: BTreeMap<MeasurementId, u64>,
    /// The new entries of `ends_ms`, each with the monotonic time of its comparison and its key.
    comparisons: VecDeque<(u64, MeasurementId, Bytes)>,
    /// The keys whose deadlines may need a correction.
    early_keys: VecDeque<Bytes>,
    /// The other entries, by their *excess*: the milliseconds by which they outlast their deadlines.
    kept_by_excess: BTreeSet<(u64, MeasurementId)>,
    /// The same entries by their ends, each with its excess.
    kept_by_end: BTreeMap<(u64, MeasurementId), u64>,
}

fn hash_subject(key: &[u8], extended_hold_id: Option<&[u8]>) -> u64 {
    extended_hold_id.map_or(xxh3_64(key), |hold_id| xxh3_64_with_seed(hold_id, xxh3_64(key)))
}

impl Durations {
    /// Starts to measure the duration of `deadline`, which a command on `key` has. A duplicate keeps the first start.
    ///
    /// At the limit it replaces the measurement with the smallest excess, which is usually only a write's transit time.
    pub fn start_measurement(
        &mut self,
        key: &[u8],
        extended_hold_id: Option<&[u8]>,
        Deadline { unix_ms, ttl_ms }: Deadline,
        monotonic_ms: u64,
    ) {
        if self.ends_ms.len() >= MAX_MEASUREMENT_COUNT {
            let Some((_, id)) = self.kept_by_excess.pop_first() else { return };
            let end_ms = self.ends_ms.remove(&id).expect("a kept measurement has an end");
            self.kept_by_end.remove(&(end_ms, id));
        }
        let id = (hash_subject(key, extended_hold_id), unix_ms);
        if let btree_map::Entry::Vacant(entry) = self.ends_ms.entry(id) {
            entry.insert(monotonic_ms + ttl_ms + 1);
            self.comparisons.push_back((
                monotonic_ms + COMPARISON_DELAY_MS,
                id,
                Bytes::copy_from_slice(key),
            ));
        }
    }

    /// Keeps only the measurements that outlast the delay after their deadlines. `unix_ms` is the present time.
    pub fn remove_finished_measurements(&mut self, monotonic_ms: u64, unix_ms: u64) {
        while let Some((_, id, key)) =
            self.comparisons.pop_front_if(|(due_ms, ..)| *due_ms <= monotonic_ms)
        {
            let end_ms = self.ends_ms[&id];
            let excess_ms = (unix_ms + end_ms).saturating_sub(monotonic_ms + id.1);
            if excess_ms > MAX_UNCORRECTED_EXCESS_MS {
                self.add_early_key(key);
            }
            if excess_ms > EXPIRY_DELAY_MS {
                self.kept_by_excess.insert((excess_ms, id));
                self.kept_by_end.insert((end_ms, id), excess_ms);
            } else {
                self.ends_ms.remove(&id);
            }
        }
        while let Some(entry) = self.kept_by_end.first_entry()
            && entry.key().0 <= monotonic_ms
        {
            let ((_, id), excess_ms) = entry.remove_entry();
            self.kept_by_excess.remove(&(excess_ms, id));
            self.ends_ms.remove(&id);
        }
    }

    pub fn add_early_key(&mut self, key: Bytes) {
        if self.early_keys.len() < MAX_EARLY_KEY_COUNT {
            self.early_keys.push_back(key);
        }
    }

    pub fn take_early_key(&mut self) -> Option<Bytes> {
        self.early_keys.pop_front()
    }

    /// Returns the monotonic time at which the measurement of `deadline_ms` on `key` ends, and those of the extensions of
    /// the hold `hold_id`. An early extension stores a later deadline than its command has. One whose command has a later
    /// deadline than `deadline_ms` has not taken effect, as a retry never does.
    pub fn find_end_ms(&self, key: &[u8], hold_id: Option<&[u8]>, deadline_ms: u64) -> Option<u64> {
        let extensions = hold_id.into_iter().flat_map(|hold_id| {
            let hash = hash_subject(key, Some(hold_id));
            self.ends_ms.range((hash, 0)..=(hash, deadline_ms)).map(|(_, end_ms)| end_ms)
        });
        extensions.chain(self.ends_ms.get(&(hash_subject(key, None), deadline_ms))).max().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TTL_MS: u64 = 900_000;

    /// Appends a write of `key` at `now_ms`, `excess_ms` after the start of its duration. Returns its deadline.
    fn append_write(durations: &mut Durations, key: &[u8], now_ms: u64, excess_ms: u64) -> u64 {
        let unix_ms = now_ms - excess_ms + TTL_MS;
        durations.remove_finished_measurements(now_ms, now_ms);
        durations.start_measurement(key, None, Deadline { unix_ms, ttl_ms: TTL_MS }, now_ms);
        unix_ms
    }

    /// Writes that arrive 100 ms late reach the limit at 300 per second.
    #[test]
    fn limit_keeps_the_measurement_of_an_early_deadline() {
        let (mut durations, mut now_ms) = (Durations::default(), 100_000);
        let mut early_deadline = None;
        for index in 0..MAX_MEASUREMENT_COUNT + 10_000 {
            now_ms += 1;
            append_write(&mut durations, &index.to_le_bytes(), now_ms, 100);
            if index == MAX_MEASUREMENT_COUNT {
                early_deadline =
                    Some((now_ms, append_write(&mut durations, b"lock", now_ms, 8_000)));
            }
        }
        let (start_ms, deadline_ms) = early_deadline.unwrap();
        assert_eq!(durations.find_end_ms(b"lock", None, deadline_ms), Some(start_ms + TTL_MS + 1));
        assert_eq!(durations.ends_ms.len(), MAX_MEASUREMENT_COUNT);

        let end_ms = now_ms + TTL_MS + 1;
        durations.remove_finished_measurements(end_ms, end_ms);
        assert!(durations.ends_ms.is_empty() && durations.kept_by_excess.is_empty());
    }
}
