//! The fingerprints of the permanent request IDs whose records were removed. A command with such an ID never executes.
//!
//! The fingerprints of one key are sorted and divided into blocks. An entry of the map is one block:
//!
//! ```text
//! key:   size | command key | 0 | upper bound (8 bytes)     or, without an upper bound:  size | command key | 1
//! value: stamp | fingerprints (8 bytes each)
//! ```
//!
//! A fingerprint belongs to the first block whose upper bound is not below it. A block that splits keeps its entry key for
//! its upper part, so an insertion deletes no entry, and a delta only has to replace entries.

use std::collections::BTreeMap;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::table::{StoreTable, partition_table, section_tags};
use crate::codec::{Reader, Scratch, Writer};
use crate::packed_map::{Entry, PackedMap, Page};
use crate::records::get_stamp_s;
use crate::request_id::{EncodedId, NO_EXPIRY, find_case_variants};
use crate::{MAX_KEY_SIZE, RestoredRecord};

/// The XXH3 hash of a removed permanent request ID, with its UUID in lower case. It is part of the disk format.
pub type IdFingerprint = [u8; 8];

const MAX_BLOCK_FINGERPRINT_COUNT: usize = 256;
/// Bounds the temporary memory of a [`FingerprintBatch`].
const MAX_BATCH_KEY_COUNT: usize = 4_096;
const BOUNDED_TAG: u8 = 0;
const UNBOUNDED_TAG: u8 = 1;

#[derive(Clone, Default)]
pub(super) struct FingerprintTable {
    map: PackedMap,
}

/// The fingerprints that wait for their insertion, by command key, with their highest stamp.
#[derive(Default)]
pub(super) struct FingerprintBatch(BTreeMap<Vec<u8>, (u32, Vec<IdFingerprint>)>);

fn compute_fingerprint(id: EncodedId) -> IdFingerprint {
    compute_id_fingerprint(&id.format_text())
}

/// Returns the fingerprint that a removal keeps of the permanent `request_id`.
pub fn compute_id_fingerprint(request_id: &[u8]) -> IdFingerprint {
    let variants = find_case_variants(request_id);
    xxh3_64(variants.as_ref().map_or(request_id, |[lowercase, _]| lowercase)).to_be_bytes()
}

fn encode_block_key(key: &[u8], upper_bound: Option<IdFingerprint>) -> Scratch {
    let mut block_key = Scratch::new();
    block_key.write_sized(key);
    block_key.write_byte(if upper_bound.is_some() { BOUNDED_TAG } else { UNBOUNDED_TAG });
    block_key.write_slice(upper_bound.as_ref().map_or(&[], |bound| bound));
    block_key
}

/// Returns the command key and the upper bound.
fn decode_block_key(block_key: &[u8]) -> Option<(&[u8], Option<IdFingerprint>)> {
    let mut reader = Reader(block_key);
    let key = reader.read_sized().filter(|key| key.len() <= MAX_KEY_SIZE)?;
    match reader.0 {
        [BOUNDED_TAG, upper_bound @ ..] => Some((key, Some(upper_bound.try_into().ok()?))),
        [UNBOUNDED_TAG] => Some((key, None)),
        _ => None,
    }
}

/// Returns the command key of a stored block.
pub(super) fn copy_block_command_key(entry: Entry) -> Bytes {
    let block_key = entry.copy_key();
    Bytes::copy_from_slice(decode_block_key(&block_key).expect("a stored block key is valid").0)
}

/// Returns the fingerprints in the value of a stored block.
pub(super) fn get_block_fingerprints(block: &[u8]) -> &[IdFingerprint] {
    block[size_of::<u32>()..].as_chunks().0
}

impl FingerprintBatch {
    /// Adds the permanent `id` of a record on `key` with `stamp_s`. A full batch moves to `table`.
    pub fn add_id(
        &mut self,
        id: EncodedId,
        key: &[u8],
        stamp_s: u32,
        table: &mut FingerprintTable,
    ) {
        let (max_stamp_s, fingerprints) = self.0.entry(key.to_vec()).or_default();
        *max_stamp_s = stamp_s.max(*max_stamp_s);
        fingerprints.push(compute_fingerprint(id));
        if self.0.len() == MAX_BATCH_KEY_COUNT {
            self.flush_ids(table);
        }
    }

    pub fn flush_ids(&mut self, table: &mut FingerprintTable) {
        for (key, (stamp_s, fingerprints)) in std::mem::take(&mut self.0) {
            table.insert_fingerprints(&key, fingerprints, stamp_s);
        }
    }
}

impl FingerprintTable {
    pub fn get_map(&self) -> &PackedMap {
        &self.map
    }

    /// Returns the upper bound and the value of the block that `fingerprint` belongs to.
    fn find_block(
        &self,
        key: &[u8],
        fingerprint: IdFingerprint,
    ) -> Option<(Option<IdFingerprint>, &[u8])> {
        let (entry, _) =
            self.map.iter_entries_from(&encode_block_key(key, Some(fingerprint))).next()?;
        let block_key = entry.copy_key();
        let (command_key, upper_bound) = decode_block_key(&block_key)?;
        (command_key == key).then_some((upper_bound, entry.value))
    }

    #[inline]
    pub fn contains_id(&self, id: EncodedId, key: &[u8]) -> bool {
        id.expiry_s == NO_EXPIRY && self.map.get_size() > 0 && {
            let fingerprint = compute_fingerprint(id);
            self.find_block(key, fingerprint).is_some_and(|(_, block)| {
                get_block_fingerprints(block).binary_search(&fingerprint).is_ok()
            })
        }
    }

    /// Adds `fingerprints` to those of `key`. Each changed block gets at least `stamp_s`.
    pub fn insert_fingerprints(
        &mut self,
        key: &[u8],
        mut fingerprints: Vec<IdFingerprint>,
        stamp_s: u32,
    ) {
        fingerprints.sort_unstable();
        let mut remaining = &fingerprints[..];
        while let Some(&first) = remaining.first() {
            let (upper_bound, stamp_s, stored) = match self.find_block(key, first) {
                Some((bound, block)) => {
                    (bound, stamp_s.max(get_stamp_s(block)), get_block_fingerprints(block))
                }
                None => (None, stamp_s, &[][..]),
            };
            let added_count =
                remaining.partition_point(|&added| upper_bound.is_none_or(|bound| added <= bound));
            let mut merged = [stored, &remaining[..added_count]].concat();
            remaining = &remaining[added_count..];
            merged.sort_by_key(|&fingerprint| u64::from_be_bytes(fingerprint));
            merged.dedup();
            let block_count = merged.len().div_ceil(MAX_BLOCK_FINGERPRINT_COUNT);
            for (index, block) in merged.rchunks(merged.len().div_ceil(block_count)).enumerate() {
                let bound = if index == 0 { upper_bound } else { block.last().copied() };
                let value = [&stamp_s.to_le_bytes(), block.as_flattened()].concat();
                self.map.put_entry(&encode_block_key(key, bound), &value);
            }
        }
    }

    /// Removes the blocks for which `is_selected` holds. Returns whether there was one.
    pub fn remove_blocks(&mut self, is_selected: impl FnMut(Entry) -> bool) -> bool {
        let initial_size = self.map.get_size();
        self.map.remove_entries(is_selected);
        self.map.get_size() < initial_size
    }
}

impl StoreTable for FingerprintTable {
    fn get_section_tag(&self) -> u8 {
        section_tags::FINGERPRINTS
    }

    fn get_size(&self) -> u64 {
        self.map.get_size()
    }

    fn export_map(&self) -> PackedMap {
        self.map.clone()
    }

    fn copy_command_key(&self, entry: Entry) -> Bytes {
        copy_block_command_key(entry)
    }

    fn is_valid_entry(&self, entry: Entry) -> bool {
        let chunks = entry.value.get(size_of::<u32>()..).map(<[u8]>::as_chunks::<8>);
        decode_block_key(&entry.copy_key()).is_some()
            && chunks
                .is_some_and(|(fingerprints, rest)| rest.is_empty() && fingerprints.is_sorted())
    }

    fn load_entries(&mut self, entries: &[Entry]) {
        self.map.put_entries(entries);
    }

    fn find_backup_record(&self, entry: Entry, _: &Page) -> Option<RestoredRecord> {
        Some(RestoredRecord::Fingerprints(get_block_fingerprints(entry.value).to_vec()))
    }

    fn split_at_keys(&self, split_keys: &[Bytes]) -> impl Iterator<Item = Self> {
        partition_table(self, split_keys).into_iter().map(|map| Self { map })
    }
}
