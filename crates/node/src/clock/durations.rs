//! Measures the durations of new deadlines on this node's monotonic clock.
//!
//! An origin whose machine was paused has an old time until its next readings, and cannot see that. Its deadlines are early by
//! the pause. A replica therefore expires no key before the duration has elapsed since it appended the write. Nothing here is
//! durable: after a restart, a pause or a copy of this replica, only the stored deadline counts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, btree_map};

use epochkv_kv::Deadline;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The time that a write may take to reach a replica. Most measurements end this soon after their deadlines, and are dropped.
const MAX_TRANSIT_MS: u64 = 500;
/// The time until a measurement is compared with its deadline. A paused origin has new readings by then.
const COMPARISON_DELAY_MS: u64 = 2_000;
/// A longer time between two flushes means that this process was paused.
const MAX_FLUSH_INTERVAL_MS: u64 = 1_000;
/// It bounds the memory to about 20 MiB.
const MAX_MEASUREMENT_COUNT: usize = 1 << 18;

/// The hash of a key, or of a key and the ID of its extended hold, and the Unix time of the deadline.
type MeasurementId = (u64, u64);

/// The present time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CurrentTime {
    pub monotonic_ms: u64,
    pub agreed_ms: u64,
}

impl CurrentTime {
    /// Returns whether the monotonic time `end_ms` is still ahead, and more than a transit after the Unix time `deadline_ms`.
    fn is_deadline_early(self, deadline_ms: u64, end_ms: u64) -> bool {
        end_ms.checked_sub(self.monotonic_ms + 1).is_some_and(|remaining_ms| {
            self.agreed_ms + remaining_ms >= deadline_ms + MAX_TRANSIT_MS
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Durations {
    /// The monotonic time at which each duration has elapsed.
    ends_ms: BTreeMap<MeasurementId, u64>,
    /// Each entry of `ends_ms`, with the monotonic time of its next comparison.
    comparisons: BinaryHeap<Reverse<(u64, MeasurementId)>>,
    /// The monotonic times between which this process has run without a pause.
    running_interval_ms: Option<(u64, u64)>,
}

fn hash_subject(key: &[u8], extended_hold_id: Option<&[u8]>) -> u64 {
    extended_hold_id.map_or(xxh3_64(key), |hold_id| xxh3_64_with_seed(hold_id, xxh3_64(key)))
}

impl Durations {
    /// Returns for how long this process has run without a pause.
    fn update_running_time(&mut self, now_ms: u64) -> u64 {
        let interval_ms = self
            .running_interval_ms
            .filter(|&(_, end_ms)| now_ms <= end_ms + MAX_FLUSH_INTERVAL_MS);
        let start_ms = interval_ms.map_or(now_ms, |(start_ms, _)| start_ms);
        self.running_interval_ms = Some((start_ms, now_ms));
        now_ms - start_ms
    }

    /// Starts to measure the duration of `deadline`, which a command on `key` has. A duplicate keeps the first start.
    pub fn start_measurement(
        &mut self,
        key: &[u8],
        extended_hold_id: Option<&[u8]>,
        Deadline { unix_ms, ttl_ms }: Deadline,
        now: CurrentTime,
    ) {
        // A replica that catches up would otherwise extend the deadlines that it has missed.
        let age_ms = now.agreed_ms.saturating_sub(unix_ms.saturating_sub(ttl_ms));
        let has_missed_start = age_ms > self.update_running_time(now.monotonic_ms);
        if has_missed_start || self.ends_ms.len() >= MAX_MEASUREMENT_COUNT {
            return;
        }
        let id = (hash_subject(key, extended_hold_id), unix_ms);
        if let btree_map::Entry::Vacant(entry) = self.ends_ms.entry(id) {
            entry.insert(now.monotonic_ms + ttl_ms + 1);
            self.comparisons.push(Reverse((now.monotonic_ms + COMPARISON_DELAY_MS, id)));
        }
    }

    /// Keeps only the measurements that outlast their deadlines. It runs at each flush.
    pub fn remove_finished_measurements(&mut self, now: CurrentTime) {
        self.update_running_time(now.monotonic_ms);
        while let Some(&Reverse((due_ms, id))) = self.comparisons.peek()
            && due_ms <= now.monotonic_ms
        {
            self.comparisons.pop();
            let end_ms = self.ends_ms[&id];
            if now.is_deadline_early(id.1, end_ms) {
                self.comparisons.push(Reverse((end_ms, id)));
            } else {
                self.ends_ms.remove(&id);
            }
        }
    }

    /// Returns whether the duration of `deadline_ms` on `key` still runs, or that of an extension of the hold `hold_id`. An
    /// early extension can leave the stored deadline unchanged.
    pub fn is_running(
        &self,
        key: &[u8],
        hold_id: Option<&[u8]>,
        deadline_ms: u64,
        now: CurrentTime,
    ) -> bool {
        let extensions = hold_id.into_iter().flat_map(|hold_id| {
            let hash = hash_subject(key, Some(hold_id));
            self.ends_ms.range((hash, 0)..=(hash, u64::MAX))
        });
        let mut measurements =
            extensions.chain(self.ends_ms.get_key_value(&(hash_subject(key, None), deadline_ms)));
        measurements.any(|(&(_, unix_ms), &end_ms)| now.is_deadline_early(unix_ms, end_ms))
    }
}
