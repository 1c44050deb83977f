//! Loads a full export and its later deltas in one pass over the keys.
//!
//! Loading each delta by itself would search and rewrite a page for each of its records. Here each key's latest record is
//! packed once. The purges of the deltas can follow that, because no tombstone is stamped below an earlier purge.

use std::cmp::Ordering;

use super::Store;
use super::table::{StoreTable, section_tags};
use crate::codec::DecodeError;
use crate::packed_map::Entry;

/// The count of records that are packed together after the end of the full export.
const PACKED_GROUP_SIZE: usize = 1_024;

/// Compares `key` with the key of `entry`.
fn compare_key(key: &[u8], entry: Entry) -> Ordering {
    let (start, rest) = key.split_at(entry.prefix.len().min(key.len()));
    start.cmp(entry.prefix).then_with(|| rest.cmp(entry.suffix))
}

fn is_key_table(table: &dyn StoreTable) -> bool {
    table.get_section_tag() == section_tags::KEYS
}

/// Returns the last of `entries` for each key, sorted. Their keys are contiguous, in `key_bytes`.
fn sort_latest_entries<'a>(entries: &[Entry<'a>], key_bytes: &'a mut Vec<u8>) -> Vec<Entry<'a>> {
    for entry in entries {
        key_bytes.extend_from_slice(entry.prefix);
        key_bytes.extend_from_slice(entry.suffix);
    }
    let mut remaining_bytes = &key_bytes[..];
    let mut sorted = Vec::from_iter(entries.iter().map(|entry| {
        let key = remaining_bytes.split_off(..entry.get_key_size()).expect("every key was copied");
        Entry::new(key, entry.value)
    }));
    sorted.sort_by_key(|entry| entry.suffix);
    sorted.dedup_by(|later, earlier| {
        let is_same_key = later.suffix == earlier.suffix;
        earlier.value = if is_same_key { later.value } else { earlier.value };
        is_same_key
    });
    sorted
}

impl Store {
    /// Returns the store that [`Self::load_chunk`] makes of `base_chunks`, which are a full export, and then `delta_chunks`.
    pub fn from_export_and_deltas<C: AsRef<[u8]>, E>(
        base_chunks: impl Iterator<Item = Result<C, E>>,
        delta_chunks: &[C],
        convert_error: impl Fn(DecodeError) -> E,
    ) -> Result<Self, E> {
        let (mut unused, mut changes, mut key_bytes) = (Self::new(0), Vec::new(), Vec::new());
        for chunk in delta_chunks {
            let collect_keys = |table: &mut dyn StoreTable, entries: &[_]| {
                if is_key_table(table) {
                    changes.extend_from_slice(entries);
                }
            };
            unused.read_chunk(chunk.as_ref(), collect_keys).map_err(&convert_error)?;
        }
        let changes = sort_latest_entries(&changes, &mut key_bytes);
        let (mut store, mut changes) = (Self::new(0), &changes[..]);
        for chunk in base_chunks {
            let (chunk, mut merged) = (chunk?, Vec::new());
            let merge_entries =
                |table: &mut dyn StoreTable, entries: &[_]| match is_key_table(table) {
                    true => merge_changes(entries, &mut changes, &mut merged),
                    false => table.load_entries(entries),
                };
            store.read_chunk(chunk.as_ref(), merge_entries).map_err(&convert_error)?;
            if !merged.is_empty() {
                store.keys.load_entries(&merged);
            }
        }
        changes.chunks(PACKED_GROUP_SIZE).for_each(|entries| store.keys.load_entries(entries));
        for chunk in delta_chunks {
            let load_others = |table: &mut dyn StoreTable, entries: &[Entry]| {
                if !is_key_table(table) {
                    table.load_entries(entries);
                }
            };
            store.read_chunk(chunk.as_ref(), load_others).map_err(&convert_error)?;
        }
        Ok(store)
    }
}

/// Appends `entries` to `merged`, with those of `changes` that precede or replace one, and removes these from `changes`.
fn merge_changes<'a, 'b: 'a>(
    entries: &[Entry<'a>],
    changes: &mut &[Entry<'b>],
    merged: &mut Vec<Entry<'a>>,
) {
    for &entry in entries {
        let mut is_replaced = false;
        while let Some(&change) = changes.first().filter(|_| !is_replaced) {
            match compare_key(change.suffix, entry) {
                Ordering::Greater => break,
                ordering => is_replaced = ordering.is_eq(),
            }
            merged.push(change);
            *changes = &changes[1..];
        }
        if !is_replaced {
            merged.push(entry);
        }
    }
}
