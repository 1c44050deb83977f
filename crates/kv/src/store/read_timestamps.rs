//! The timestamps that read parts give to keys without a record.
//!
//! Such a key must reject a lower part that is logged after the read, or the read would see half of that transaction. One
//! timestamp per range cannot do that: in dependency order, replicas execute different keys in different orders. So each key
//! hash has an entry, because the commands with one hash have one order. A closing, at which all replicas have executed the
//! same commands, replaces the entries by their maximum.
//!
//! ```text
//! key:   XXH3 of the command key (u64 BE)
//! value: attempt
//! ```

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::Store;
use super::table::{StoreTable, section_tags};
use crate::codec::Reader;
use crate::packed_map::{Entry, PackedMap, Page};
use crate::transaction::EncodedAttempt;
use crate::{Attempt, RestoredRecord};

#[derive(Clone, Default)]
pub(super) struct ReadTimestampTable(PackedMap);

fn decode_attempt(bytes: &[u8]) -> Attempt {
    Attempt::read(&mut Reader(bytes)).expect("a stored read timestamp is valid")
}

impl ReadTimestampTable {
    #[inline]
    pub fn find_timestamp(&self, key: &[u8]) -> Option<Attempt> {
        if self.0.get_size() == 0 {
            return None;
        }
        let position = self.0.find_position(&xxh3_64(key).to_be_bytes());
        self.0.get_value(position).map(|(bytes, _)| decode_attempt(bytes))
    }

    pub fn put_timestamp(&mut self, key: &[u8], attempt: Attempt) {
        self.0.put_entry(&xxh3_64(key).to_be_bytes(), &attempt.encode());
    }
}

impl StoreTable for ReadTimestampTable {
    fn get_section_tag(&self) -> u8 {
        section_tags::READ_TIMESTAMPS
    }

    /// The entries are no data, so that reads cannot fill a node. [`Store::get_read_timestamp_bytes`] has its own limit.
    fn get_size(&self) -> u64 {
        0
    }

    fn export_map(&self) -> PackedMap {
        self.0.clone()
    }

    fn copy_command_key(&self, _: Entry) -> Bytes {
        unreachable!("a read timestamp has no size and no backup record")
    }

    fn is_in_delta(&self, _: Entry, _: u32) -> bool {
        true
    }

    fn is_valid_entry(&self, entry: Entry) -> bool {
        entry.get_key_size() == size_of::<u64>() && entry.value.len() == size_of::<EncodedAttempt>()
    }

    fn load_entries(&mut self, entries: &[Entry]) {
        self.0.put_entries(entries);
    }

    fn find_backup_record(&self, _: Entry, _: &Page) -> Option<RestoredRecord> {
        None
    }

    /// A hash does not tell the part of its key. After a closing, which precedes a split, there is no entry.
    fn split_at_keys(&self, split_keys: &[Bytes]) -> impl Iterator<Item = Self> {
        std::iter::repeat_n(self.clone(), split_keys.len() + 1)
    }
}

impl Store {
    /// Returns the size of the timestamps of the keys that were read while they had no record, in constant time.
    pub fn get_read_timestamp_bytes(&self) -> u64 {
        self.read_timestamps.0.get_size()
    }

    /// Removes those timestamps, and gives the highest one to every key that stores none.
    ///
    /// Every replica must call this at the same point in the order of commands.
    pub fn merge_read_timestamps(&mut self) {
        let map = std::mem::take(&mut self.read_timestamps.0);
        let highest = map.iter_entries().map(|entry| decode_attempt(entry.value)).max();
        let floor = &mut self.keys.purge_state.timestamp_floor;
        *floor = highest.max(*floor);
    }
}
