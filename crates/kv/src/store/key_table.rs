//! The key records of a range, with their statistics and the version floor.

use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3Default;

use super::deadline_index::DeadlineIndex;
use super::large_values::{LargeValues, find_large_value};
use super::table::{StoreTable, hash_entry, section_tags};
use super::{MAX_COPIED_VALUE_SIZE, StoreStats};
use crate::codec::{Reader, Scratch};
use crate::packed_map::{Entry, PackedMap, Page, Position};
use crate::records::KeyRecord;
use crate::{Attempt, Lifetime, MAX_KEY_SIZE, ReadResult, RestoredRecord};

/// The size that a tombstone counts for, beside its key.
const TOMBSTONE_OVERHEAD: u64 = 16;

/// What the purges so far have left behind.
#[derive(Clone, Copy, Default)]
pub(super) struct PurgeState {
    /// The version of a key without a record: at least that of every purged tombstone.
    pub version_floor: u64,
    /// The highest floor that a restore has requested. No result depends on it until it is activated.
    pub requested_version_floor: u64,
    /// The highest argument of a purge. No tombstone has a lower stamp.
    pub purged_before_s: u32,
    /// The highest stamp of a purged tombstone plus 1, or 0 if none was purged.
    pub complete_since_s: u32,
    /// The timestamp of a key that stores none: at least that of every purged tombstone and merged read timestamp.
    pub timestamp_floor: Option<Attempt>,
}

#[derive(Clone, Default)]
pub(super) struct KeyTable {
    /// A record lacks its value if that is in `large_values`.
    map: PackedMap,
    large_values: LargeValues,
    deadlines: DeadlineIndex,
    stats: StoreStats,
    /// A lower bound of the tombstones' stamps, which lets most purges skip the scan.
    oldest_tombstone_s: Option<u32>,
    pub purge_state: PurgeState,
}

impl KeyTable {
    /// Returns the entries, which [`Self::decode_record`] turns into whole records.
    pub fn get_map(&self) -> &PackedMap {
        &self.map
    }

    pub fn get_large_values(&self) -> &PackedMap {
        self.large_values.get_map()
    }

    #[inline]
    pub fn decode_record<'a>(&'a self, entry: Entry<'a>) -> KeyRecord<'a> {
        self.large_values.decode_record(entry).0
    }

    /// Returns the record of `entry`, which is in `page`, and the page that has its value.
    #[inline]
    pub fn locate_record<'a>(
        &'a self,
        entry: Entry<'a>,
        page: &'a Page,
    ) -> (KeyRecord<'a>, &'a Page) {
        let (record, value_page) = self.large_values.decode_record(entry);
        (record, value_page.unwrap_or(page))
    }

    pub fn get_deadlines(&self) -> &DeadlineIndex {
        &self.deadlines
    }

    pub fn get_stats(&self) -> StoreStats {
        self.stats
    }

    pub fn get_record(&self, position: Position) -> Option<KeyRecord<'_>> {
        self.map.get_entry(position).map(|(entry, _)| self.decode_record(entry))
    }

    /// Returns the record at `position`, or else the equivalent tombstone.
    pub fn get_state(&self, position: Position) -> KeyRecord<'_> {
        let version = self.purge_state.version_floor;
        self.get_record(position).unwrap_or(KeyRecord::new(0, version, None))
    }

    /// Returns the record of `key`, or else the equivalent tombstone.
    pub fn find_state(&self, key: &[u8]) -> KeyRecord<'_> {
        self.get_state(self.map.find_position(key))
    }

    /// Returns the timestamp in the record at `position`.
    pub fn find_stored_timestamp(&self, position: Position) -> Option<Attempt> {
        Attempt::read(&mut Reader(self.get_record(position)?.timestamp?))
    }

    /// Sets the timestamp of `key`, whose position is `position`. The record gets the stamp `horizon_s`, because a delta would
    /// otherwise omit the change.
    pub fn set_timestamp(
        &mut self,
        position: Position,
        key: &[u8],
        attempt: Attempt,
        horizon_s: u32,
    ) {
        let KeyRecord { version, value, lifetime, timestamp, .. } = self.get_state(position);
        if value.is_some()
            && timestamp.is_some()
            && let Some(bytes) = self.map.find_value_mut(position)
        {
            return KeyRecord::overwrite_timestamp(bytes, horizon_s, &attempt.encode());
        }
        let value = self.get_state(position).value.map(Scratch::from_slice);
        let record = KeyRecord::new(horizon_s, version, value.as_deref());
        self.put(
            position,
            key,
            KeyRecord { timestamp: Some(&attempt.encode()), lifetime, ..record },
        );
    }

    /// Keeps the tombstone of `key` from a purge with `before_s`, here and on a replica that repeats the purge with a delta.
    pub fn restamp_tombstone(&mut self, key: &[u8], before_s: u32, horizon_s: u32) {
        let position = self.map.find_position(key);
        if let Some(KeyRecord { stamp_s, version, value: None, lifetime, .. }) =
            self.get_record(position)
            && stamp_s < before_s
        {
            let record = KeyRecord::new(horizon_s.max(before_s), version, None);
            self.put(position, key, KeyRecord { lifetime, ..record });
        }
    }

    /// Stores the `record` of `key`, whose position is `position`. Unless it has a timestamp, the key keeps its own.
    pub fn put(&mut self, position: Position, key: &[u8], mut record: KeyRecord) {
        if record.value.is_none() {
            // A replica that repeats an earlier purge after a delta must not remove this tombstone.
            record.stamp_s = record.stamp_s.max(self.purge_state.purged_before_s);
        }
        let old = self.get_record(position);
        let (mut bytes, large_value) = (Scratch::new(), find_large_value(record));
        let timestamp = record.timestamp.or(old.and_then(|old| old.timestamp));
        let value = if large_value.is_some() { Some(&[][..]) } else { record.value };
        KeyRecord { timestamp, value, ..record }.write(&mut bytes);
        let had_large_value = old.and_then(find_large_value).is_some();
        let old_lifetime = old.map_or(Lifetime::Unlimited, |old| old.lifetime);
        if let Some(old) = old {
            self.stats.subtract(measure_record(key.len(), old));
        }
        if old_lifetime != record.lifetime {
            self.deadlines.update_key(key, old_lifetime, record.lifetime);
        }
        self.count_record(key.len(), record);
        self.map.put(position, key, &bytes);
        if had_large_value || large_value.is_some() {
            self.large_values.set_value(key, large_value);
        }
    }

    fn count_record(&mut self, key_size: usize, record: KeyRecord) {
        self.stats.add(measure_record(key_size, record));
        if record.value.is_none() {
            let oldest_s = self.oldest_tombstone_s.get_or_insert(record.stamp_s);
            *oldest_s = record.stamp_s.min(*oldest_s);
        }
    }

    /// Returns whether a purge with `before_s` may remove anything.
    pub fn has_tombstones_before(&self, before_s: u32) -> bool {
        self.stats.tombstone_bytes > 0 && self.oldest_tombstone_s < Some(before_s)
    }

    pub fn purge_tombstones(&mut self, before_s: u32) {
        self.purge_state.purged_before_s = self.purge_state.purged_before_s.max(before_s);
        if !self.has_tombstones_before(before_s) {
            return;
        }
        let state = &mut self.purge_state;
        let mut oldest_kept_s = u32::MAX;
        self.map.remove_entries(|entry| {
            let record = KeyRecord::decode_stored(entry.value);
            if record.value.is_some() {
                return false;
            }
            if record.stamp_s >= before_s {
                oldest_kept_s = oldest_kept_s.min(record.stamp_s);
                return false;
            }
            state.version_floor = state.version_floor.max(record.version);
            let timestamp = record.timestamp.and_then(|bytes| Attempt::read(&mut Reader(bytes)));
            state.timestamp_floor = state.timestamp_floor.max(timestamp);
            state.complete_since_s = state.complete_since_s.max(record.stamp_s + 1);
            self.stats.subtract(measure_record(entry.get_key_size(), record));
            true
        });
        self.oldest_tombstone_s = Some(oldest_kept_s);
    }

    /// Repeats the purges of a replica that is further ahead.
    pub fn adopt_purge_state(&mut self, other: PurgeState) {
        self.purge_tombstones(other.purged_before_s);
        // Not the maximum: this copy may just have purged a tombstone that the other replica
        // overwrote before its purge, and that must not raise the version floor.
        self.purge_state = other;
    }
}

impl StoreTable for KeyTable {
    fn get_section_tag(&self) -> u8 {
        section_tags::KEYS
    }

    fn get_size(&self) -> u64 {
        self.map.get_size() + self.get_large_values().get_size() + self.deadlines.get_size()
    }

    fn export_map(&self) -> PackedMap {
        self.map.clone()
    }

    fn find_detached_bytes<'a>(&'a self, entry: Entry<'a>) -> Option<&'a [u8]> {
        let may_be_large = self.get_large_values().get_size() > 0;
        may_be_large.then(|| find_large_value(self.decode_record(entry)))?
    }

    fn copy_command_key(&self, entry: Entry) -> Bytes {
        Bytes::copy_from_slice(&entry.copy_key())
    }

    fn is_valid_entry(&self, entry: Entry) -> bool {
        entry.get_key_size() <= MAX_KEY_SIZE && KeyRecord::decode(entry.value).is_some()
    }

    fn load_entries(&mut self, entries: &[Entry]) {
        if self.map.ends_before(entries[0]) {
            for entry in entries {
                let record = KeyRecord::decode_stored(entry.value);
                if !record.lifetime.is_unlimited() {
                    self.deadlines.update_key(
                        &entry.copy_key(),
                        Lifetime::Unlimited,
                        record.lifetime,
                    );
                }
                self.count_record(entry.get_key_size(), record);
            }
            if entries.iter().all(|entry| entry.value.len() <= MAX_COPIED_VALUE_SIZE) {
                return self.map.append_entries(entries);
            }
            let entries = entries.iter().map(|&entry| self.large_values.detach_value(entry));
            return self.map.append_entries(&Vec::from_iter(entries));
        }
        for entry in entries {
            let key = entry.copy_key();
            self.put(self.map.find_position(&key), &key, KeyRecord::decode_stored(entry.value));
        }
    }

    fn hash_state(&self, _: u32, hasher: &mut Xxh3Default) {
        hasher.update(&self.purge_state.version_floor.to_le_bytes());
        for entry in self.map.iter_entries() {
            hash_entry(entry, self.find_detached_bytes(entry).unwrap_or_default(), hasher);
        }
        // No key has this size, so the boundary between the tables is unambiguous.
        hasher.update(&u64::MAX.to_le_bytes());
    }

    fn find_backup_record(&self, entry: Entry, page: &Page) -> Option<RestoredRecord> {
        let (KeyRecord { value, version, lifetime, .. }, page) = self.locate_record(entry, page);
        let value = value.map(|value| page.share_bytes(value));
        Some(RestoredRecord::from_key_state(ReadResult { value, version, lifetime }))
    }

    fn split_at_keys(&self, split_keys: &[Bytes]) -> impl Iterator<Item = Self> {
        let mut stats = vec![StoreStats::default(); split_keys.len() + 1];
        let mut index = 0;
        let maps = self.map.partition_entries(stats.len(), |entry| {
            while split_keys.get(index).is_some_and(|key| entry.copy_key()[..] >= key[..]) {
                index += 1;
            }
            stats[index].add(measure_record(entry.get_key_size(), self.decode_record(entry)));
            Some(index)
        });
        let parts = maps.into_iter().zip(stats).zip(self.deadlines.split_at_keys(split_keys));
        (parts.zip(self.large_values.split_at_keys(split_keys))).map(
            |(((map, stats), deadlines), large_values)| Self {
                map,
                large_values,
                deadlines,
                stats,
                ..*self
            },
        )
    }
}

fn measure_record(key_size: usize, record: KeyRecord) -> StoreStats {
    let (key_count, data_bytes, tombstone_bytes) = match record.value {
        Some(value) => (1, (key_size + value.len()) as u64, 0),
        None => (0, 0, key_size as u64 + TOMBSTONE_OVERHEAD),
    };
    StoreStats { key_count, data_bytes, tombstone_bytes }
}

impl StoreStats {
    fn add(&mut self, other: Self) {
        self.key_count += other.key_count;
        self.data_bytes += other.data_bytes;
        self.tombstone_bytes += other.tombstone_bytes;
    }

    fn subtract(&mut self, other: Self) {
        self.key_count -= other.key_count;
        self.data_bytes -= other.data_bytes;
        self.tombstone_bytes -= other.tombstone_bytes;
    }
}
