//! The request records of a range.
//!
//! A record's key is the encoded request ID followed by the command's key. That order is by expiry,
//! so new records land in the map's buffer and expiry drops the first pages. A record never
//! changes once it is stored.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3Default;

use super::id_removal::IdRemoval;
use super::retention::Retention;
use super::table::{StoreTable, hash_entry, section_tags};
use crate::codec::{Reader, Scratch};
use crate::packed_map::{BufferedMap, BufferedPosition, Entry, KeyBuffer, PackedMap, Page};
use crate::queue::StoredResult;
use crate::records::RequestRecord;
use crate::request_id::{DEFAULT_LIFETIME_S, EncodedId, NO_EXPIRY, find_case_variants};
use crate::reservation::MAX_UNRESERVED_BYTES;
use crate::{MAX_KEY_SIZE, RestoredRecord};

/// The most records with a longer lifetime than the default that one search for a lifetime reads. A full range repeats it.
const MAX_LONG_LIVED_SAMPLE_COUNT: usize = 20_000;

#[derive(Clone, Default)]
pub(super) struct RequestTable {
    map: BufferedMap,
    pub retention: Retention,
    pub removal: Box<IdRemoval>,
    /// No record's expiry is in the expired intervals of this horizon.
    floor_s: u32,
    summary: Summary,
}

/// The count and size of the request records that never expire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PermanentRequestStats {
    /// The count of records.
    pub record_count: u64,
    /// Their size and that of the fingerprints of removed ones, which is a part of `data_bytes`.
    pub record_bytes: u64,
}

/// What the table knows about its records without reading them.
#[derive(Clone, Copy, Default)]
struct Summary {
    permanent: PermanentRequestStats,
    /// Whether a record may have a UUID with upper-case letters. Without one, a lower-case ID takes one lookup.
    has_uppercase_uuids: bool,
    /// Whether a record may need a reservation. Without one, the check of a reservation takes no lookup.
    has_large_records: bool,
}

impl Summary {
    #[inline]
    fn count_record(&mut self, id: EncodedId, entry: Entry) {
        self.has_uppercase_uuids |= id.has_uppercase_uuid();
        self.has_large_records |= entry.value.len() > MAX_UNRESERVED_BYTES;
        if id.expiry_s == NO_EXPIRY {
            self.permanent.record_count += 1;
            self.permanent.record_bytes += measure_record(entry);
        }
    }
}

/// The key and position of one request's record, valid until the table changes.
pub(super) struct RequestSlot {
    key: KeyBuffer,
    id_size: usize,
    expiry_s: u32,
    position: BufferedPosition,
}

impl RequestSlot {
    pub fn get_id(&self) -> EncodedId<'_> {
        EncodedId { expiry_s: self.expiry_s, bytes: &self.key[..self.id_size] }
    }

    pub fn get_command_key(&self) -> &[u8] {
        &self.key[self.id_size..]
    }
}

/// Returns the request ID and the command's key that `request_key` consists of.
pub(super) fn split_request_key(request_key: &[u8]) -> Option<(EncodedId<'_>, &[u8])> {
    let mut reader = Reader(request_key);
    Some((EncodedId::read(&mut reader)?, reader.0))
}

fn split_stored_key(request_key: &[u8]) -> (EncodedId<'_>, &[u8]) {
    split_request_key(request_key).expect("a stored key has a request ID")
}

fn get_expiry_s(entry: Entry) -> u32 {
    let bytes = entry.prefix.iter().chain(entry.suffix).take(size_of::<u32>());
    bytes.fold(0, |expiry_s, &byte| expiry_s << 8 | u32::from(byte))
}

fn measure_record(entry: Entry) -> u64 {
    (entry.get_key_size() + entry.value.len()) as u64
}

impl RequestTable {
    pub fn get_map(&self) -> &BufferedMap {
        &self.map
    }

    pub fn get_floor_s(&self) -> u32 {
        self.floor_s
    }

    pub fn get_permanent_stats(&self) -> PermanentRequestStats {
        self.summary.permanent
    }

    #[inline]
    pub fn find_slot(&self, id: EncodedId, command_key: &[u8]) -> RequestSlot {
        let key = Entry { prefix: id.bytes, suffix: command_key, value: &[] }.copy_key();
        let position = self.map.find_position(&key);
        RequestSlot { key, id_size: id.bytes.len(), expiry_s: id.expiry_s, position }
    }

    /// Returns the slot that has a record of `id` as sent, in lower case or in upper case; or else the lower-case slot.
    #[inline]
    pub fn find_slot_in_any_case(&self, id: EncodedId, key: &[u8]) -> RequestSlot {
        let slot = self.find_slot(id, key);
        if !self.summary.has_uppercase_uuids && !id.has_uppercase_uuid() {
            return slot;
        }
        let variants = find_case_variants(&id.format_text());
        let Some(variants) = variants.filter(|_| self.get_record(&slot).is_none()) else {
            return slot;
        };
        let [lowercase, uppercase] = variants.map(|text| {
            let mut bytes = Scratch::new();
            EncodedId::write(&text, &mut bytes);
            self.find_slot(split_stored_key(&bytes).0, key)
        });
        let is_uppercase =
            self.get_record(&lowercase).is_none() && self.get_record(&uppercase).is_some();
        if is_uppercase { uppercase } else { lowercase }
    }

    pub fn get_record(&self, slot: &RequestSlot) -> Option<RequestRecord<'_>> {
        self.map.get_value(slot.position).map(RequestRecord::decode_stored)
    }

    /// Returns the content of the record in `slot`. A large value shares its bytes with the table.
    pub fn find_stored_result(&self, slot: &RequestSlot) -> Option<StoredResult> {
        let share_value = |value: &[u8]| self.map.share_bytes(slot.position, value);
        Some(self.get_record(slot)?.to_stored_result(share_value))
    }

    pub fn has_large_records(&self) -> bool {
        self.summary.has_large_records
    }

    /// Returns whether every command that has yet to execute finds `id` expired.
    #[inline]
    pub fn is_given_up(&self, id: EncodedId) -> bool {
        self.retention.has_given_up(id, self.floor_s)
    }

    /// Stores the encoded `record` unless `slot` has one, or no command can need it.
    pub fn insert(&mut self, slot: &RequestSlot, record: &[u8]) {
        if !self.is_given_up(slot.get_id()) && self.map.get_value(slot.position).is_none() {
            self.summary.count_record(slot.get_id(), Entry::new(&slot.key, record));
            self.map.insert(slot.position, &slot.key, record);
        }
    }

    /// Raises the floor to the horizon `floor_s`, and removes the records that no command can need any longer.
    pub fn remove_expired(&mut self, floor_s: u32) {
        self.floor_s = self.floor_s.max(floor_s);
        for interval in self.retention.intervals.clone().get_intervals() {
            let (start_s, end_s) = (interval.start_s, interval.get_end_s(self.floor_s));
            if self.find_next_expiry_s(start_s).is_some_and(|first_s| first_s < end_s) {
                self.map.remove_between(&start_s.to_be_bytes(), &end_s.to_be_bytes());
            }
        }
    }

    /// Returns the expiry times of the records that are about to expire. A removal skips them, because writes can add them
    /// faster than they are examined.
    pub fn get_imminent_expiries(&self) -> Range<u32> {
        let expiry_time_s = self.retention.intervals.get_leading_end_s(self.floor_s);
        expiry_time_s..expiry_time_s.saturating_add(DEFAULT_LIFETIME_S + 60)
    }

    /// Calls `visit` with the ID, the key and the bytes of each record that is not about to expire.
    pub fn visit_lasting_records(&self, mut visit: impl FnMut(EncodedId, &[u8], &[u8])) {
        let Range { start, end } = self.get_imminent_expiries();
        let earlier =
            self.map.iter_entries_from(&[]).take_while(|&entry| get_expiry_s(entry) < start);
        let later = self.map.iter_entries_from(&end.to_be_bytes());
        for entry in earlier.chain(later) {
            let request_key = entry.copy_key();
            let (id, key) = split_stored_key(&request_key);
            visit(id, key, entry.value);
        }
    }

    /// Returns the most frequent lifetime, up to `max_lifetime_s`, of the records whose IDs have an embedded time in `times`.
    pub fn find_most_frequent_lifetime_s(
        &self,
        times: Range<u32>,
        max_lifetime_s: u32,
    ) -> Option<u32> {
        let end_s = times.end.saturating_add(DEFAULT_LIFETIME_S);
        let iter_entries = |start_s: u32, end_s: u32| {
            let entries = self.map.iter_entries_from(&start_s.to_be_bytes());
            entries.take_while(move |&entry| get_expiry_s(entry) < end_s)
        };
        let later = iter_entries(end_s, NO_EXPIRY).take(MAX_LONG_LIVED_SAMPLE_COUNT);
        let mut record_counts = BTreeMap::<u32, u64>::new();
        for entry in iter_entries(times.start, end_s).chain(later) {
            let request_key = entry.copy_key();
            let (id, _) = split_stored_key(&request_key);
            if times.contains(&id.get_created_s()) {
                *record_counts.entry(id.expiry_s - id.get_created_s()).or_default() += 1;
            }
        }
        Some(
            *record_counts
                .range(..=max_lifetime_s)
                .max_by_key(|&(_, record_count)| record_count)?
                .0,
        )
    }

    /// Examines up to `max_count` records from `cursor` on, and removes those for whose ID, key and bytes `is_selected`
    /// holds. Returns the next cursor, unless they were the last.
    pub fn remove_selected(
        &mut self,
        cursor: &[u8],
        max_count: usize,
        mut is_selected: impl FnMut(EncodedId, &[u8], &[u8]) -> bool,
    ) -> Option<Bytes> {
        let Range { start, end } = self.get_imminent_expiries();
        let [skip_start, skip_end] = [start, end].map(u32::to_be_bytes);
        let start = if cursor >= &skip_start[..] { cursor.max(&skip_end) } else { cursor };
        let next = self.map.iter_entries_from(start).nth(max_count).map(Entry::copy_key);
        let stats = &mut self.summary.permanent;
        self.map.merge_buffer().remove_entries_between(start, next.as_deref(), |entry| {
            let request_key = entry.copy_key();
            let (id, key) = split_stored_key(&request_key);
            let is_selected = is_selected(id, key, entry.value);
            if is_selected && id.expiry_s == NO_EXPIRY {
                stats.record_count -= 1;
                stats.record_bytes -= measure_record(entry);
            }
            is_selected
        });
        next.map(|key| Bytes::copy_from_slice(&key))
    }

    pub fn find_next_expiry_s(&self, start_s: u32) -> Option<u32> {
        let entry = self.map.iter_entries_from(&start_s.to_be_bytes()).next()?;
        Some(get_expiry_s(entry)).filter(|&expiry_s| expiry_s != NO_EXPIRY)
    }

    /// Iterates over the records that have not expired at `horizon_s`. For `NO_EXPIRY` those are the permanent ones.
    pub fn iter_unexpired(&self, horizon_s: u32) -> impl Iterator<Item = Entry<'_>> {
        let start_s = if horizon_s == NO_EXPIRY { NO_EXPIRY } else { 0 };
        let entries = self.map.iter_entries_from(&start_s.to_be_bytes());
        entries.filter(move |&entry| {
            !self.retention.intervals.contains_expiry(get_expiry_s(entry), horizon_s)
        })
    }

    pub fn has_expiring_records(&self) -> bool {
        self.map.iter_entries_from(&[]).next().is_some_and(|entry| get_expiry_s(entry) != NO_EXPIRY)
    }
}

impl StoreTable for RequestTable {
    fn get_section_tag(&self) -> u8 {
        section_tags::REQUESTS
    }

    fn get_size(&self) -> u64 {
        self.map.get_size()
    }

    fn export_map(&self) -> PackedMap {
        self.map.to_tree()
    }

    fn copy_command_key(&self, entry: Entry) -> Bytes {
        Bytes::copy_from_slice(split_stored_key(&entry.copy_key()).1)
    }

    fn is_valid_entry(&self, entry: Entry) -> bool {
        split_request_key(&entry.copy_key()).is_some_and(|(_, key)| key.len() <= MAX_KEY_SIZE)
            && RequestRecord::decode(entry.value).is_some()
    }

    fn load_entries(&mut self, entries: &[Entry]) {
        let is_needed = |&entry: &Entry| {
            !self.retention.intervals.contains_expiry(get_expiry_s(entry), self.floor_s)
        };
        if self.map.merge_buffer().ends_before(entries[0]) && entries.iter().all(is_needed) {
            for &entry in entries {
                self.summary.count_record(split_stored_key(&entry.copy_key()).0, entry);
            }
            return self.map.merge_buffer().append_entries(entries);
        }
        for entry in entries {
            let request_key = entry.copy_key();
            let (id, key) = split_stored_key(&request_key);
            self.insert(&self.find_slot(id, key), entry.value);
        }
    }

    fn hash_state(&self, floor_s: u32, hasher: &mut Xxh3Default) {
        self.iter_unexpired(floor_s).for_each(|entry| hash_entry(entry, &[], hasher));
        hasher.update(&self.retention.encode_changes().unwrap_or_default());
        hasher.update(&self.removal.encode_changes().unwrap_or_default());
    }

    fn find_backup_record(&self, entry: Entry, _: &Page) -> Option<RestoredRecord> {
        let stored = RequestRecord::decode_stored(entry.value);
        Some(RestoredRecord::Request {
            request_id: split_stored_key(&entry.copy_key()).0.format_text(),
            fingerprint: stored.fingerprint,
            result: stored.to_result(),
        })
    }

    fn split_at_keys(&self, split_keys: &[Bytes]) -> impl Iterator<Item = Self> {
        let mut summaries = vec![Summary::default(); split_keys.len() + 1];
        let maps = self.map.to_tree().partition_entries(summaries.len(), |entry| {
            let request_key = entry.copy_key();
            let (id, key) = split_stored_key(&request_key);
            let index = split_keys.partition_point(|split_key| split_key[..] <= *key);
            summaries[index].count_record(id, entry);
            Some(index)
        });
        maps.into_iter().zip(summaries).map(|(map, summary)| Self {
            map: map.into(),
            retention: self.retention.clone(),
            removal: self.removal.clone(),
            floor_s: self.floor_s,
            summary,
        })
    }
}
