//! The state of one range.

mod batch_execution;
mod change_scan;
mod chunks;
mod deadline_index;
mod delta_merge;
mod entry_table;
mod execution;
mod expired_intervals;
mod fingerprint_table;
mod id_removal;
mod key_table;
mod large_values;
mod lost_records;
mod median;
mod merge;
mod prefetch;
mod queue_execution;
mod queue_queries;
mod read_timestamps;
mod request_table;
mod reservations;
mod retention;
mod snapshot_queries;
mod table;
#[cfg(test)]
mod table_tests;
mod undo_log;
mod watch_clock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::records::KeyRecord;
use crate::request_id::NO_EXPIRY;
use crate::{QueueEntry, ReadResult, Scan, ScanEntry, ScanPage};
pub use change_scan::{ChangeSelection, ScanBudget};
pub use chunks::StoreChunks;
pub use deadline_index::ExpiringKey;
use deadline_index::RestoreProgress;
use entry_table::{EntryTable, StoredOutcome};
use fingerprint_table::FingerprintTable;
pub use fingerprint_table::{IdFingerprint, compute_id_fingerprint};
pub use id_removal::is_id_in_sets;
use key_table::KeyTable;
pub use lost_records::LostRecords;
pub use prefetch::{ACCESS_GROUP_SIZE, Access, prefetch_accesses};
pub use queue_execution::TransactionProgress;
use read_timestamps::ReadTimestampTable;
pub use request_table::PermanentRequestStats;
use request_table::RequestTable;
pub use retention::ExpiryChange;
use table::StoreTable;
pub(crate) use undo_log::{KeyUndoLog, UndoLog};
pub use watch_clock::WatchClock;

/// A larger value has a page of its own, which a read shares without a copy.
pub const MAX_COPIED_VALUE_SIZE: usize = crate::packed_map::PAGE_SIZE;

const TABLE_COUNT: usize = 6;

/// A scan page ends after reading this many records. A page of the map that has only
/// tombstones counts as one.
const MAX_SCAN_RECORD_COUNT: usize = 50_000;

/// The logical size of a [`Store`], equal on all replicas in the same state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStats {
    /// The number of present keys.
    pub key_count: u64,
    /// The size of present keys, their values, the request records that never expire, and the fingerprints of removed ones.
    pub data_bytes: u64,
    /// The size of the tombstones.
    pub tombstone_bytes: u64,
}

/// The size of everything in a [`Store`]. Replicas differ in it until each has removed the expired request records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUse {
    /// The size of keys, values, tombstones, deadlines, request records, queues and retained outcomes, with the overhead of each.
    pub stored_bytes: u64,
    /// The size of the tombstones and request records alone.
    pub record_bytes: u64,
}

/// The key records and request records of one range.
///
/// A clone is a snapshot that takes constant time: the two stores share pages until one writes.
#[derive(Clone, Default)]
pub struct Store {
    keys: KeyTable,
    requests: RequestTable,
    fingerprints: FingerprintTable,
    queues: EntryTable<QueueEntry>,
    retained: EntryTable<StoredOutcome>,
    read_timestamps: ReadTimestampTable,
    progress: TransactionProgress,
    part_checksum: u64,
    restore_progress: RestoreProgress,
    watch_clock: WatchClock,
    /// `None` unless the store comes from a damaged snapshot.
    lost_records: Option<Box<LostRecords>>,
    /// `None` unless a salvage has called [`Self::start_undo_log`].
    undo_log: Option<Box<UndoLog>>,
}

impl std::fmt::Debug for Store {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Store").field("stats", &self.get_stats()).finish_non_exhaustive()
    }
}

impl Store {
    /// Returns the tables in their order in exports and digests.
    #[inline]
    fn list_tables(&self) -> [&dyn StoreTable; TABLE_COUNT] {
        [
            &self.keys,
            &self.requests,
            &self.fingerprints,
            &self.queues,
            &self.retained,
            &self.read_timestamps,
        ]
    }

    fn list_tables_mut(&mut self) -> [&mut dyn StoreTable; TABLE_COUNT] {
        [
            &mut self.keys,
            &mut self.requests,
            &mut self.fingerprints,
            &mut self.queues,
            &mut self.retained,
            &mut self.read_timestamps,
        ]
    }

    /// Creates an empty store whose absent keys have the version `version_floor`.
    pub fn new(version_floor: u64) -> Self {
        let mut store = Self::default();
        store.keys.purge_state.version_floor = version_floor;
        store
    }

    /// Returns the version of the keys that have no record.
    pub fn get_version_floor(&self) -> u64 {
        self.keys.purge_state.version_floor
    }

    /// Returns the value and version of `key`.
    pub fn get(&self, key: &[u8]) -> ReadResult {
        self.get_by_position(self.keys.get_map().find_position(key))
    }

    fn get_by_position(&self, position: crate::packed_map::Position) -> ReadResult {
        let Some((entry, page)) = self.keys.get_map().get_entry(position) else {
            return ReadResult::new(None, self.get_version_floor());
        };
        let (KeyRecord { value, version, lifetime, .. }, page) =
            self.keys.locate_record(entry, page);
        ReadResult { value: value.map(|value| page.share_bytes(value)), version, lifetime }
    }

    /// Returns one page of `scan`, with bounded work and size. A `limit` of 0 counts as 1.
    ///
    /// `next_start` is `None` when this store has no more keys before `scan.end`.
    pub fn scan(&self, scan: &Scan) -> ScanPage {
        let mut entries = Vec::new();
        let mut size = 0;
        let records = self.keys.get_map().iter_entries_skipping_tombstones(&scan.start);
        for (record_count, (entry, page)) in records.enumerate() {
            let key = entry.copy_key();
            if scan.end.as_ref().is_some_and(|end| key[..] >= end[..]) {
                break;
            }
            let (record, page) = self.keys.locate_record(entry, page);
            let (value, version) = (record.get_visible_value(), record.version);
            let is_full = scan.is_page_full(entries.len(), size);
            if record_count == MAX_SCAN_RECORD_COUNT || (is_full && value.is_some()) {
                return ScanPage { entries, next_start: Some(Bytes::copy_from_slice(&key)) };
            }
            if let Some(value) = value {
                let value = if scan.omits_values { Bytes::new() } else { page.share_bytes(value) };
                size += key.len() + value.len();
                entries.push(ScanEntry { key: Bytes::copy_from_slice(&key), value, version });
            }
        }
        ScanPage { entries, next_start: None }
    }

    /// Removes the request records that have expired at the horizon `floor_s`.
    ///
    /// Every later command must have `horizon_s >= floor_s`. Then no result depends on whether or
    /// when a replica calls this.
    pub fn remove_expired_requests(&mut self, floor_s: u32) {
        self.requests.remove_expired(floor_s);
    }

    /// Returns whether a later [`Self::remove_expired_requests`] has anything to remove.
    pub fn has_expiring_requests(&self) -> bool {
        self.requests.has_expiring_records()
    }

    /// Returns whether [`Self::purge_tombstones`] may remove anything.
    pub fn has_tombstones_before(&self, before_s: u32) -> bool {
        self.keys.has_tombstones_before(before_s)
    }

    /// Removes the tombstones stamped before `before_s`, and raises the version floor over them.
    ///
    /// Every replica must call this at the same point in the order of commands, whose horizon is `horizon_s`.
    pub fn purge_tombstones(&mut self, before_s: u32, horizon_s: u32) {
        // A purge changes the version of its keys, on which the votes and results in a queue depend.
        for key in self.list_unsettled_keys() {
            self.keys.restamp_tombstone(&key, before_s, horizon_s);
        }
        match &mut self.lost_records {
            Some(lost) => lost.add_purge(before_s),
            None => self.keys.purge_tombstones(before_s),
        }
    }

    /// Raises the version floor to the highest [`VersionFloor`](crate::RestoredRecord::VersionFloor) so far.
    ///
    /// Every replica must call this at the same point in the order of commands.
    pub fn activate_version_floor(&mut self) {
        let state = &mut self.keys.purge_state;
        state.version_floor = state.version_floor.max(state.requested_version_floor);
    }

    /// Divides the keys and their request records in one pass. Each of the ascending `split_keys` starts a store
    /// after the first.
    pub fn split_at_keys(&self, split_keys: &[Bytes]) -> Vec<Store> {
        let mut keys = self.keys.split_at_keys(split_keys);
        let mut requests = self.requests.split_at_keys(split_keys);
        let mut fingerprints = self.fingerprints.split_at_keys(split_keys);
        let mut queues = self.queues.split_at_keys(split_keys);
        let mut retained = self.retained.split_at_keys(split_keys);
        let mut read_timestamps = self.read_timestamps.split_at_keys(split_keys);
        let mut part_checksum = self.part_checksum;
        let take_part = |index| {
            Some(Store {
                keys: keys.next()?,
                requests: requests.next()?,
                fingerprints: fingerprints.next()?,
                queues: queues.next()?,
                retained: retained.next()?,
                read_timestamps: read_timestamps.next()?,
                progress: self.progress,
                part_checksum: std::mem::take(&mut part_checksum),
                restore_progress: self.restore_progress,
                watch_clock: self.watch_clock.clone(),
                lost_records: self.lost_records.clone(),
                undo_log: (self.undo_log.as_ref())
                    .map(|log| Box::new(log.copy_split_part(split_keys, index))),
            })
        };
        (0..).map_while(take_part).collect()
    }

    /// Returns the size that counts towards the limits of a node and of a range, in constant time.
    pub fn get_memory_use(&self) -> MemoryUse {
        let stored_bytes = self.list_tables().iter().map(|table| table.get_size()).sum();
        let request_bytes = self.requests.get_size() + self.fingerprints.get_size();
        MemoryUse {
            stored_bytes,
            record_bytes: self.keys.get_stats().tombstone_bytes + request_bytes,
        }
    }

    /// Returns the logical size, in constant time.
    pub fn get_stats(&self) -> StoreStats {
        let mut stats = self.keys.get_stats();
        stats.data_bytes += self.get_permanent_request_stats().record_bytes;
        stats
    }

    /// Returns the count and size of the request records that never expire, in constant time.
    pub fn get_permanent_request_stats(&self) -> PermanentRequestStats {
        let mut stats = self.requests.get_permanent_stats();
        stats.record_bytes += self.fingerprints.get_map().get_size();
        stats
    }

    /// Hashes the state, without the request records that expire.
    ///
    /// The digest depends neither on the page layout nor on [`Self::remove_expired_requests`].
    pub fn compute_digest(&self) -> u128 {
        self.compute_digest_with_requests(NO_EXPIRY)
    }

    /// Like [`Self::compute_digest`], with the request records that have not expired at the horizon `floor_s`.
    ///
    /// Replicas agree if none has called [`Self::remove_expired_requests`] with a higher floor.
    pub fn compute_digest_with_requests(&self, floor_s: u32) -> u128 {
        let mut hasher = Xxh3Default::new();
        self.list_tables().iter().for_each(|table| table.hash_state(floor_s, &mut hasher));
        hasher.update(&self.encode_transaction_fields().unwrap_or_default());
        hasher.update(&self.encode_restore_progress().unwrap_or_default());
        hasher.update(&self.watch_clock.encode_steps().unwrap_or_default());
        if self.part_checksum != 0 {
            hasher.update(&self.part_checksum.to_le_bytes());
        }
        hasher.digest128()
    }

    /// Returns the sum of one term for each applied part that has drained. The first store of a split inherits it. The sum
    /// of all ranges is 0 if each of those transactions has drained on all its keys.
    pub fn get_part_checksum(&self) -> u64 {
        self.part_checksum
    }
}
