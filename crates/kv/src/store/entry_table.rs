//! The queues and the retained outcomes of a range.
//!
//! ```text
//! key:   size | command key | attempt | offset (u32 BE)
//! value: postcard encoding
//! ```
//!
//! A delta cannot delete entries, so it has them all, and replaces the table.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::table::{StoreTable, partition_table, section_tags};
use crate::codec::{Reader, Writer};
use crate::packed_map::{Entry, KeyBuffer, PackedMap, Page};
use crate::payload::PayloadView;
use crate::{Attempt, EntryNumber, MAX_KEY_SIZE, QueueEntry, RestoredRecord, RetainedOutcome};

/// It follows the encoding of every [`EntryNumber`].
const NUMBER_LIMIT: [u8; 29] = [0xff; 29];

/// The value of an [`EntryTable`].
pub(super) trait TableValue: Serialize + DeserializeOwned + Sync {
    const SECTION_TAG: u8;

    fn is_valid(&self) -> bool;
}

impl TableValue for QueueEntry {
    const SECTION_TAG: u8 = section_tags::QUEUES;

    fn is_valid(&self) -> bool {
        PayloadView::decode(&self.payload).is_some_and(|payload| {
            payload.joins_queue() && payload.list_recorded_ids().len() == self.ids.len()
        }) && self
            .ids
            .iter()
            .all(|queued| crate::request_id::EncodedId::read(&mut Reader(&queued.id)).is_some())
    }
}

impl TableValue for RetainedOutcome {
    const SECTION_TAG: u8 = section_tags::RETAINED_OUTCOMES;

    fn is_valid(&self) -> bool {
        self.other_keys.iter().all(|key| key.len() <= MAX_KEY_SIZE)
    }
}

#[derive(Clone)]
pub(super) struct EntryTable<Value> {
    map: PackedMap,
    value_type: PhantomData<Value>,
}

impl<Value> Default for EntryTable<Value> {
    fn default() -> Self {
        Self { map: PackedMap::default(), value_type: PhantomData }
    }
}

fn encode_bound(key: &[u8], suffix: &[u8]) -> KeyBuffer {
    let mut table_key = KeyBuffer::new();
    table_key.write_sized(key);
    table_key.write_slice(suffix);
    table_key
}

fn encode_table_key(key: &[u8], number: EntryNumber) -> KeyBuffer {
    let mut table_key = encode_bound(key, &number.attempt.encode());
    table_key.write_slice(&number.offset.to_be_bytes());
    table_key
}

fn decode_table_key(table_key: &[u8]) -> Option<(&[u8], EntryNumber)> {
    let mut reader = Reader(table_key);
    let key = reader.read_sized().filter(|key| key.len() <= MAX_KEY_SIZE)?;
    let attempt = Attempt::read(&mut reader)?;
    Some((key, EntryNumber { attempt, offset: u32::from_be_bytes(reader.0.try_into().ok()?) }))
}

/// Returns the number of `entry`, if it belongs to `key`.
fn find_entry_number(entry: Entry, key: &[u8]) -> Option<EntryNumber> {
    decode_table_key(&entry.copy_key()).filter(|&(other, _)| other == key).map(|(_, number)| number)
}

fn decode_stored_value<Value: TableValue>(bytes: &[u8]) -> Value {
    postcard::from_bytes(bytes).expect("a stored entry is valid")
}

impl<Value: TableValue> EntryTable<Value> {
    pub fn find_value(&self, key: &[u8], number: EntryNumber) -> Option<Value> {
        let position = self.map.find_position(&encode_table_key(key, number));
        self.map.get_value(position).map(|(bytes, _)| decode_stored_value(bytes))
    }

    #[inline]
    pub fn find_last_number(&self, key: &[u8]) -> Option<EntryNumber> {
        if self.map.get_size() == 0 { None } else { self.search_last_number(key) }
    }

    #[inline(never)]
    fn search_last_number(&self, key: &[u8]) -> Option<EntryNumber> {
        find_entry_number(self.map.find_entry_before(&encode_bound(key, &NUMBER_LIMIT))?, key)
    }

    pub fn list_values(&self, key: &[u8]) -> Vec<(EntryNumber, Value)> {
        (self.map.iter_entries_from(&encode_bound(key, &[])))
            .map_while(|(entry, _)| {
                Some((find_entry_number(entry, key)?, decode_stored_value(entry.value)))
            })
            .collect()
    }

    /// Iterates over the keys that have entries, by size and then by bytes. It reads one entry per key.
    pub fn iter_keys(&self) -> impl Iterator<Item = Bytes> {
        let find_key =
            |start: &[u8]| Some(self.copy_command_key(self.map.iter_entries_from(start).next()?.0));
        std::iter::successors(find_key(&[]), move |key| find_key(&encode_bound(key, &NUMBER_LIMIT)))
    }

    pub fn put_value(&mut self, key: &[u8], number: EntryNumber, value: &Value) {
        let bytes = postcard::to_extend(value, Vec::with_capacity(256))
            .expect("encoding to a Vec cannot fail");
        self.map.put_entry(&encode_table_key(key, number), &bytes);
    }

    /// Removes the entries of `key` that belong to `attempts`. It copies a page once per run of adjacent entries.
    pub fn remove_attempts(&mut self, key: &[u8], attempts: &[Attempt]) {
        let attempts = BTreeSet::from_iter(attempts.iter().copied());
        let (Some(&first), Some(&last)) = (attempts.first(), attempts.last()) else { return };
        let entries = self.map.iter_entries_from(&encode_table_key(key, first.into()));
        let numbers = Vec::from_iter(
            (entries.map_while(|(entry, _)| {
                find_entry_number(entry, key).filter(|number| number.attempt <= last)
            }))
            .map(|number| attempts.contains(&number.attempt).then_some(number)),
        );
        for run in numbers.split(Option::is_none) {
            if let (Some(&Some(first)), Some(&Some(last))) = (run.first(), run.last()) {
                self.remove_values(key, first, last);
            }
        }
    }

    /// Removes the entries of `key` from `first` to `last`, inclusive.
    pub fn remove_values(&mut self, key: &[u8], first: EntryNumber, last: EntryNumber) {
        let mut end = encode_table_key(key, last);
        end.push(0);
        self.map.remove_interval(&encode_table_key(key, first), &end);
    }
}

impl<Value: TableValue> StoreTable for EntryTable<Value> {
    fn get_section_tag(&self) -> u8 {
        Value::SECTION_TAG
    }

    fn get_size(&self) -> u64 {
        self.map.get_size()
    }

    fn export_map(&self) -> PackedMap {
        self.map.clone()
    }

    fn copy_command_key(&self, entry: Entry) -> Bytes {
        Bytes::copy_from_slice(
            decode_table_key(&entry.copy_key()).expect("a stored table key is valid").0,
        )
    }

    fn is_in_delta(&self, _: Entry, _: u32) -> bool {
        true
    }

    fn is_valid_entry(&self, entry: Entry) -> bool {
        decode_table_key(&entry.copy_key()).is_some()
            && postcard::from_bytes(entry.value).is_ok_and(|value: Value| value.is_valid())
    }

    fn load_entries(&mut self, entries: &[Entry]) {
        self.map.put_entries(entries);
    }

    /// A backup is taken from stores whose queues have been evaluated together and drained.
    fn find_backup_record(&self, _: Entry, _: &Page) -> Option<RestoredRecord> {
        None
    }

    fn split_at_keys(&self, split_keys: &[Bytes]) -> impl Iterator<Item = Self> {
        partition_table(self, split_keys)
            .into_iter()
            .map(|map| Self { map, value_type: PhantomData })
    }
}
