//! The queues and the retained outcomes of a range.
//!
//! Their entries live for about a second and are read several times, so they stay decoded. An export has this encoding:
//!
//! ```text
//! key:   size | command key | attempt | offset (u32 BE)
//! value: postcard encoding
//! ```
//!
//! A delta cannot delete entries, so it has them all, and replaces the table.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::ACCESS_GROUP_SIZE;
use super::table::{StoreTable, section_tags};
use crate::codec::{Reader, Writer};
use crate::packed_map::{Entry, KeyBuffer, PackedMap, Page};
use crate::payload::PayloadView;
use crate::queue::{EntrySizes, IdState};
use crate::{
    Attempt, AttemptOutcome, EncodedKeys, EntryNumber, InlineKey, KeyHash, MAX_KEY_SIZE,
    QueueEntry, RestoredRecord, RetainedOutcome, SlabMap, prefetch_value,
};

/// What an entry counts for beside its key and its value's contents. Like the next constant, it is near the true size.
const ENTRY_OVERHEAD_SIZE: usize = 96;
const QUEUED_ID_SIZE: usize = 64;

/// The value of an [`EntryTable`].
pub(super) trait TableValue: Clone + Serialize + DeserializeOwned + Send + Sync {
    const SECTION_TAG: u8;

    /// Returns the size of its contents.
    fn get_size(&self) -> usize;

    fn get_entry_sizes(&self) -> EntrySizes {
        EntrySizes::default()
    }

    fn is_valid(&self) -> bool;
}

impl TableValue for QueueEntry {
    const SECTION_TAG: u8 = section_tags::QUEUES;

    fn get_size(&self) -> usize {
        let stored_results = self.ids.iter().filter_map(|queued| match &queued.state {
            IdState::Stored(stored) => stored.result.previous_value.as_ref(),
            IdState::Fresh | IdState::Expired => None,
        });
        self.payload.len()
            + QUEUED_ID_SIZE * self.ids.len()
            + stored_results.map(Bytes::len).sum::<usize>().max(self.sizes.reserved.get_bytes())
    }

    fn get_entry_sizes(&self) -> EntrySizes {
        self.sizes
    }

    fn is_valid(&self) -> bool {
        PayloadView::decode(&self.payload).is_some_and(|payload| {
            payload.joins_queue() && payload.list_recorded_ids().len() == self.ids.len()
        }) && self
            .ids
            .iter()
            .all(|queued| crate::request_id::EncodedId::read(&mut Reader(&queued.id)).is_some())
    }
}

/// A [`RetainedOutcome`] that needs no allocation for a few short keys.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredOutcome {
    pub outcome: AttemptOutcome,
    /// The bytes of [`EncodedKeys`].
    other_keys: SmallVec<[u8; 80]>,
}

impl StoredOutcome {
    pub fn new(outcome: AttemptOutcome, other_keys: EncodedKeys) -> Self {
        Self { outcome, other_keys: SmallVec::from_slice(other_keys.0) }
    }

    pub fn decode(&self) -> RetainedOutcome {
        let other_keys = EncodedKeys(&self.other_keys).copy_keys();
        RetainedOutcome { outcome: self.outcome, other_keys }
    }
}

impl TableValue for StoredOutcome {
    const SECTION_TAG: u8 = section_tags::RETAINED_OUTCOMES;

    fn get_size(&self) -> usize {
        self.other_keys.len()
    }

    fn is_valid(&self) -> bool {
        EncodedKeys::from_bytes(&self.other_keys).is_some()
    }
}

/// The entries of one key, in ascending order.
type Entries<Value> = Vec<(EntryNumber, Value)>;

#[derive(Clone)]
struct KeyEntries<Value> {
    entries: Entries<Value>,
    /// Over `entries`, so that no command reads them all.
    maxima: EntrySizes,
}

type KeyMap<Value> = SlabMap<InlineKey, KeyEntries<Value>>;

#[derive(Clone)]
pub(super) struct EntryTable<Value> {
    /// The keys with entries. A clone shares it until the next change. `None` while there is no entry.
    keys: Option<Arc<KeyMap<Value>>>,
    /// The sum of [`measure_entries`] over the keys.
    size: u64,
}

impl<Value> Default for EntryTable<Value> {
    fn default() -> Self {
        Self { keys: None, size: 0 }
    }
}

fn encode_table_key(key: &[u8], number: EntryNumber) -> KeyBuffer {
    let mut table_key = KeyBuffer::new();
    table_key.write_sized(key);
    table_key.write_slice(&number.attempt.encode());
    table_key.write_slice(&number.offset.to_be_bytes());
    table_key
}

fn decode_table_key(table_key: &[u8]) -> Option<(&[u8], EntryNumber)> {
    let mut reader = Reader(table_key);
    let key = reader.read_sized().filter(|key| key.len() <= MAX_KEY_SIZE)?;
    let attempt = Attempt::read(&mut reader)?;
    Some((key, EntryNumber { attempt, offset: u32::from_be_bytes(reader.0.try_into().ok()?) }))
}

fn measure_entries<Value: TableValue>(key: &[u8], entries: &[(EntryNumber, Value)]) -> u64 {
    entries
        .iter()
        .map(|(_, value)| (ENTRY_OVERHEAD_SIZE + key.len() + value.get_size()) as u64)
        .sum()
}

fn compute_maxima<Value: TableValue>(entries: &[(EntryNumber, Value)]) -> EntrySizes {
    let sizes = entries.iter().map(|(_, value)| value.get_entry_sizes());
    sizes.fold(EntrySizes::default(), EntrySizes::merge_maxima)
}

fn find_index<Value>(entries: &Entries<Value>, number: EntryNumber) -> Result<usize, usize> {
    match entries.last() {
        Some(&(last, _)) if last < number => Err(entries.len()),
        _ => entries.binary_search_by_key(&number, |&(number, _)| number),
    }
}

/// The lookups of one group of accesses in the tables of their stores, whose steps overlap.
pub(super) struct EntryPrefetch<'a, Value, Tag> {
    lookups: SmallVec<[(&'a KeyMap<Value>, KeyHash, Tag); ACCESS_GROUP_SIZE]>,
}

impl<'a, Value, Tag> EntryPrefetch<'a, Value, Tag> {
    pub fn new() -> Self {
        Self { lookups: SmallVec::new() }
    }

    #[inline]
    pub fn add_lookup(&mut self, table: &'a EntryTable<Value>, key: &[u8], tag: Tag) {
        if let Some(keys) = table.keys.as_deref() {
            prefetch_value(keys);
            self.lookups.push((keys, KeyHash::from_key(key), tag));
        }
    }

    #[inline]
    pub fn prefetch_slots(&self) {
        self.lookups.iter().for_each(|(keys, hash, _)| keys.prefetch_slot(*hash));
    }

    /// Drops the lookups that find nothing.
    #[inline]
    pub fn prefetch_keys(&mut self) {
        self.lookups.retain(|(keys, hash, _)| keys.prefetch_entry(*hash));
    }

    /// Iterates over the entries of each key, which rarely are those of another key.
    #[inline]
    pub fn iter_entries(&self) -> impl Iterator<Item = (&'a [(EntryNumber, Value)], &Tag)> {
        (self.lookups.iter())
            .filter_map(|(keys, hash, tag)| Some((&keys.find_candidate(*hash)?.entries[..], tag)))
    }
}

impl<Value: TableValue> EntryTable<Value> {
    /// Returns the entries of `key`, in ascending order.
    #[inline]
    pub fn get_values(&self, key: &[u8]) -> &[(EntryNumber, Value)] {
        self.keys.as_ref().and_then(|keys| keys.get(key)).map_or(&[], |item| &item.entries)
    }

    /// Returns the largest sizes among the entries of `key`, if it has any.
    #[inline]
    pub fn find_maxima(&self, key: &[u8]) -> Option<EntrySizes> {
        Some(self.keys.as_ref()?.get(key)?.maxima)
    }

    pub fn find_value(&self, key: &[u8], number: EntryNumber) -> Option<&Value> {
        let entries = &self.keys.as_ref()?.get(key)?.entries;
        Some(&entries[find_index(entries, number).ok()?].1)
    }

    #[inline]
    pub fn find_last_number(&self, key: &[u8]) -> Option<EntryNumber> {
        self.get_values(key).last().map(|&(number, _)| number)
    }

    /// Iterates over the keys that have entries, in no useful order.
    pub fn iter_keys(&self) -> impl Iterator<Item = Bytes> {
        self.keys
            .iter()
            .flat_map(|keys| keys.iter_entries().map(|(key, _)| Bytes::copy_from_slice(key)))
    }

    pub fn put_value(&mut self, key: &[u8], number: EntryNumber, value: Value) {
        let (keys, entry) = (Arc::make_mut(self.keys.get_or_insert_default()), [(number, value)]);
        self.size += measure_entries(key, &entry);
        let sizes = compute_maxima(&entry);
        let KeyEntries { entries, maxima } = keys.get_or_insert_with(key, || {
            (
                InlineKey::from_slice(key),
                KeyEntries { entries: Vec::with_capacity(1), maxima: sizes },
            )
        });
        let [entry] = entry;
        match find_index(entries, number) {
            Ok(index) => {
                self.size -= measure_entries(key, &[std::mem::replace(&mut entries[index], entry)]);
                *maxima = compute_maxima(entries);
            }
            Err(index) => {
                entries.insert(index, entry);
                *maxima = maxima.merge_maxima(sizes);
            }
        }
    }

    /// Lets `update` change or remove the entries of `key`, if it has any. It takes time linear in their count.
    pub fn update_values<R>(
        &mut self,
        key: &[u8],
        update: impl FnOnce(&mut Entries<Value>) -> R,
    ) -> Option<R> {
        let keys = Arc::make_mut(self.keys.as_mut()?);
        let mut result = None;
        keys.update_or_remove(key, |KeyEntries { entries, maxima }| {
            self.size -= measure_entries(key, entries);
            result = Some(update(entries));
            self.size += measure_entries(key, entries);
            *maxima = compute_maxima(entries);
            !entries.is_empty()
        });
        self.keys.take_if(|keys| keys.get_count() == 0);
        result
    }
}

impl<Value: TableValue> StoreTable for EntryTable<Value> {
    fn get_section_tag(&self) -> u8 {
        Value::SECTION_TAG
    }

    fn get_size(&self) -> u64 {
        self.size
    }

    fn export_map(&self) -> PackedMap {
        let mut encoded = Vec::new();
        for (key, item) in self.keys.iter().flat_map(|keys| keys.iter_entries()) {
            encoded.extend(item.entries.iter().map(|(number, value)| {
                let bytes =
                    postcard::to_extend(value, Vec::new()).expect("encoding to a Vec cannot fail");
                (encode_table_key(key, *number).to_vec(), bytes)
            }));
        }
        encoded.sort_unstable();
        let mut map = PackedMap::default();
        map.append_entries(&Vec::from_iter(
            encoded.iter().map(|(key, value)| Entry::new(key, value)),
        ));
        map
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
        for entry in entries {
            let table_key = entry.copy_key();
            let (key, number) = decode_table_key(&table_key).expect("the table key is valid");
            self.put_value(
                key,
                number,
                postcard::from_bytes(entry.value).expect("the value is valid"),
            );
        }
    }

    /// A backup is taken from stores whose queues have been evaluated together and drained.
    fn find_backup_record(&self, _: Entry, _: &Page) -> Option<RestoredRecord> {
        None
    }

    fn split_at_keys(&self, split_keys: &[Bytes]) -> impl Iterator<Item = Self> {
        let mut parts = vec![Self::default(); split_keys.len() + 1];
        for (key, item) in self.keys.iter().flat_map(|keys| keys.iter_entries()) {
            let part = &mut parts[split_keys.partition_point(|split_key| split_key[..] <= key[..])];
            part.size += measure_entries(key, &item.entries);
            Arc::make_mut(part.keys.get_or_insert_default())
                .get_or_insert_with(key, || (key.clone(), item.clone()));
        }
        parts.into_iter()
    }
}
