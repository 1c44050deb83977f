//! What every table of a store provides for splits, exports, digests, backups and memory limits.

use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3Default;

use crate::RestoredRecord;
use crate::packed_map::{Entry, PackedMap, Page};
use crate::records::get_stamp_s;

/// A sorted map in which each entry belongs to one command key. `Store::list_tables` lists them all.
pub(super) trait StoreTable: Sync {
    /// Returns the tag of the table's sections in a chunk.
    fn get_section_tag(&self) -> u8;

    /// Returns the size of the entries with their overhead, in constant time.
    fn get_size(&self) -> u64;

    /// Returns all entries. The result shares its pages with a table that has pages.
    fn export_map(&self) -> PackedMap;

    /// Returns the end of the record of a stored `entry`, if the table keeps that apart.
    fn find_detached_bytes<'a>(&'a self, _entry: Entry<'a>) -> Option<&'a [u8]> {
        None
    }

    /// Returns the command key of a stored `entry`.
    fn copy_command_key(&self, entry: Entry) -> Bytes;

    /// Returns whether a delta since `since_s` has the stored `entry`.
    fn is_in_delta(&self, entry: Entry, since_s: u32) -> bool {
        get_stamp_s(entry.value) >= since_s
    }

    /// Returns whether `entry`, which comes from a chunk, may be stored.
    fn is_valid_entry(&self, entry: Entry) -> bool;

    /// Stores sorted, non-empty, valid `entries`.
    fn load_entries(&mut self, entries: &[Entry]);

    /// Hashes what all replicas hold whose request records have expired no further than the horizon `floor_s`.
    fn hash_state(&self, _floor_s: u32, hasher: &mut Xxh3Default) {
        self.export_map().iter_entries().for_each(|entry| hash_entry(entry, &[], hasher));
    }

    /// Returns what a backup keeps of the stored `entry`, which is in `page`.
    fn find_backup_record(&self, entry: Entry, page: &Page) -> Option<RestoredRecord>;

    /// Divides the table by command key. Each of the ascending `split_keys` starts a part after the first.
    fn split_at_keys(&self, split_keys: &[Bytes]) -> impl Iterator<Item = Self>
    where
        Self: Sized;
}

/// Divides the entries of `table` as [`StoreTable::split_at_keys`] does.
pub(super) fn partition_table(table: &impl StoreTable, split_keys: &[Bytes]) -> Vec<PackedMap> {
    table.export_map().partition_entries(split_keys.len() + 1, |entry| {
        let key = table.copy_command_key(entry);
        Some(split_keys.partition_point(|split_key| *split_key <= key))
    })
}

/// Hashes `entry` as if its value ended with `detached_bytes`.
pub(super) fn hash_entry(entry: Entry, detached_bytes: &[u8], hasher: &mut Xxh3Default) {
    let sizes =
        (entry.get_key_size() as u64) << 32 | (entry.value.len() + detached_bytes.len()) as u64;
    for part in [&sizes.to_le_bytes()[..], entry.prefix, entry.suffix, entry.value, detached_bytes]
    {
        hasher.update(part);
    }
}

/// The tags of the sections of a chunk.
pub(super) mod section_tags {
    pub const FIELDS: u8 = 0;
    pub const KEYS: u8 = 1;
    pub const REQUESTS: u8 = 2;
    /// Since cluster version 2. It precedes the fields, whose floor removes records by the expired intervals.
    pub const RETENTION: u8 = 3;
    /// Since cluster version 3. It follows the fields.
    pub const REMOVAL: u8 = 4;
    /// Since cluster version 4. It follows the request records.
    pub const FINGERPRINTS: u8 = 5;
    /// Since cluster version 5, like the following ones.
    pub const QUEUES: u8 = 6;
    pub const RETAINED_OUTCOMES: u8 = 7;
    /// It follows the fields.
    pub const TRANSACTION_FIELDS: u8 = 8;
    /// It follows the fields.
    pub const RESTORE_PROGRESS: u8 = 9;
    pub const READ_TIMESTAMPS: u8 = 10;
    /// It follows the fields.
    pub const WATCH_CLOCK: u8 = 12;
    /// Since cluster version 6. It follows the fields.
    pub const PART_CHECKSUM: u8 = 13;
}
