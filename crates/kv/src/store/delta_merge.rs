//! Loads a full export and its later deltas in one pass over the keys.
//!
//! Loading each delta by itself would search and rewrite a page for each of its records. Here each key's latest record is
//! packed once. The purges of the deltas can follow that, because no tombstone is stamped below an earlier purge.
//!
//! The deltas are merged as sorted streams, so nothing is allocated for each of their records. A decoded record with its
//! whole key can take twenty times its size in a chunk.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use super::Store;
use super::chunks::iter_key_entries;
use super::table::{StoreTable, section_tags};
use crate::codec::DecodeError;
use crate::packed_map::Entry;

/// The count of merged records from which they are packed.
const PACKED_GROUP_SIZE: usize = 8_192;

/// Compares `key` with the key of `entry`.
fn compare_key(key: &[u8], entry: Entry) -> Ordering {
    let (start, rest) = key.split_at(entry.prefix.len().min(key.len()));
    start.cmp(entry.prefix).then_with(|| rest.cmp(entry.suffix))
}

fn is_key_table(table: &dyn StoreTable) -> bool {
    table.get_section_tag() == section_tags::KEYS
}

/// The key records of several deltas in key order, with only the latest one of each key.
struct LatestChanges<'a, Entries> {
    /// The next record of each delta, and those after it.
    deltas: Vec<(Entry<'a>, Entries)>,
    /// The key of each delta's next record, with the delta's index. The top is the lowest key in its latest delta.
    next_keys: BinaryHeap<(Reverse<Vec<u8>>, usize)>,
}

impl<'a, Entries: Iterator<Item = Entry<'a>>> LatestChanges<'a, Entries> {
    fn new(deltas: impl Iterator<Item = Entries>) -> Self {
        let deltas = Vec::from_iter(deltas.filter_map(|mut rest| Some((rest.next()?, rest))));
        let keys = deltas.iter().map(|(entry, _)| Reverse([entry.prefix, entry.suffix].concat()));
        Self { next_keys: keys.zip(0..).collect(), deltas }
    }

    fn find_next_key(&self) -> Option<&[u8]> {
        self.next_keys.peek().map(|(Reverse(key), _)| &key[..])
    }

    /// Removes the record at the top.
    fn pop_record(&mut self) -> Option<Entry<'a>> {
        let mut top = self.next_keys.peek_mut()?;
        let (entry, rest) = &mut self.deltas[top.1];
        let Some(next) = rest.next() else {
            PeekMut::pop(top);
            return Some(*entry);
        };
        let Reverse(key) = &mut top.0;
        key.clear();
        key.extend_from_slice(next.prefix);
        key.extend_from_slice(next.suffix);
        Some(std::mem::replace(entry, next))
    }

    /// Removes all records of the next key, and returns the latest.
    fn pop_change(&mut self) -> Option<Entry<'a>> {
        let latest = self.pop_record()?;
        while self.find_next_key().is_some_and(|key| compare_key(key, latest).is_eq()) {
            self.pop_record();
        }
        Some(latest)
    }

    /// Gives `push_entry` the changes that precede `entry`, and then `entry` or the change that replaces it.
    fn merge_entry<'b>(&mut self, entry: Entry<'b>, mut push_entry: impl FnMut(Entry<'b>))
    where
        'a: 'b,
    {
        while let Some(ordering) = self.find_next_key().map(|key| compare_key(key, entry))
            && ordering.is_le()
        {
            push_entry(self.pop_change().expect("there is a next key"));
            if ordering.is_eq() {
                return;
            }
        }
        push_entry(entry);
    }
}

/// Sorted records that are packed together.
#[derive(Default)]
struct EntryGroup<'a>(Vec<Entry<'a>>);

impl<'a> EntryGroup<'a> {
    fn push_entry(&mut self, entry: Entry<'a>, table: &mut dyn StoreTable) {
        self.0.push(entry);
        if self.0.len() == PACKED_GROUP_SIZE {
            self.pack_entries(table);
        }
    }

    fn pack_entries(&mut self, table: &mut dyn StoreTable) {
        if !self.0.is_empty() {
            table.load_entries(&self.0);
            self.0.clear();
        }
    }
}

impl Store {
    /// Returns the store that [`Self::load_chunk`] makes of `base_chunks`, which are a full export, and then `delta_chunks`.
    pub fn from_export_and_deltas<C: AsRef<[u8]>, E>(
        base_chunks: impl Iterator<Item = Result<C, E>>,
        delta_chunks: &[C],
        convert_error: impl Fn(DecodeError) -> E,
    ) -> Result<Self, E> {
        let deltas = list_key_sections(delta_chunks).map_err(&convert_error)?.into_iter();
        let mut changes =
            LatestChanges::new(deltas.map(|delta| delta.into_iter().flat_map(iter_key_entries)));
        let mut store = Self::new(0);
        for chunk in base_chunks {
            let (chunk, mut group) = (chunk?, EntryGroup::default());
            let merge_entries = |table: &mut dyn StoreTable, entries: &[_], _| {
                if !is_key_table(table) {
                    return table.load_entries(entries);
                }
                for &entry in entries {
                    changes.merge_entry(entry, |merged| group.push_entry(merged, table));
                }
            };
            store.read_chunk(chunk.as_ref(), merge_entries).map_err(&convert_error)?;
            group.pack_entries(&mut store.keys);
        }
        let mut group = EntryGroup::default();
        while let Some(change) = changes.pop_change() {
            group.push_entry(change, &mut store.keys);
        }
        group.pack_entries(&mut store.keys);
        for chunk in delta_chunks {
            let load_others = |table: &mut dyn StoreTable, entries: &[Entry], _| {
                if !is_key_table(table) {
                    table.load_entries(entries);
                }
            };
            store.read_chunk(chunk.as_ref(), load_others).map_err(&convert_error)?;
        }
        Ok(store)
    }
}

/// Validates `delta_chunks`. For each delta, it returns each chunk that has key records from the first of those on.
fn list_key_sections(delta_chunks: &[impl AsRef<[u8]>]) -> Result<Vec<Vec<&[u8]>>, DecodeError> {
    let (mut unused, mut deltas) = (Store::new(0), Vec::<Vec<_>>::new());
    for chunk in delta_chunks.iter().map(AsRef::as_ref) {
        let mut key_sections = None;
        unused.read_chunk(chunk, |table, _, sections| {
            key_sections = key_sections.or(is_key_table(table).then_some(sections));
        })?;
        match deltas.last_mut().filter(|_| !Store::is_first_chunk(chunk)) {
            Some(delta) => delta.extend(key_sections),
            None => deltas.push(Vec::from_iter(key_sections)),
        }
    }
    Ok(deltas)
}
