//! The export and import of a store as chunks, for snapshots and catch-up.
//!
//! A chunk is the format version followed by sections, each with a tag. The first chunk starts with
//! the store-wide fields. Every other section is a run of sorted records of one table: a common key
//! prefix, a count, and (key suffix, record) pairs.

use super::Store;
use super::fingerprint_table::is_valid_block_entry;
use super::id_removal::IdRemoval;
use super::key_table::PurgeState;
use super::request_table::split_request_key;
use crate::MAX_KEY_SIZE;
use crate::codec::{DecodeError, Reader, Writer};
use crate::packed_map::{Entry, PackedMap, Page, PageCursor};
use crate::records::{KeyRecord, RequestRecord, get_stamp_s};

const FORMAT_VERSION: u8 = 1;
const FIELDS_KIND: u8 = 0;
const KEYS_KIND: u8 = 1;
const REQUESTS_KIND: u8 = 2;
/// Since cluster version 2. It precedes the fields, whose floor removes records by the expired intervals.
const RETENTION_KIND: u8 = 3;
/// Since cluster version 3. It follows the fields.
const REMOVAL_KIND: u8 = 4;
/// Since cluster version 4. It follows the request records.
const FINGERPRINTS_KIND: u8 = 5;

/// A chunk ends with the page that takes it to this size.
const TARGET_CHUNK_SIZE: usize = 120 << 10;
/// A chunk of a sparse delta ends after this many pages were read.
const MAX_CHUNK_PAGE_COUNT: usize = 512;

/// The chunks of a store; see [`Store::into_chunks`].
pub struct StoreChunks {
    store: Store,
    /// The store's request records, all in pages.
    requests: PackedMap,
    since_s: u32,
    key_cursor: PageCursor,
    request_cursor: PageCursor,
    fingerprint_cursor: PageCursor,
    has_started: bool,
}

impl Store {
    /// Returns whether a delta since `since_s` is complete: no tombstone in it was purged.
    pub fn can_export_since(&self, since_s: u32) -> bool {
        since_s >= self.keys.purge_state.complete_since_s
    }

    /// Exports the store-wide fields and all records, or only those stamped `since_s` or later.
    ///
    /// There is at least one chunk, and each takes bounded work.
    pub fn into_chunks(self, since_s: Option<u32>) -> StoreChunks {
        StoreChunks {
            requests: self.requests.get_map().to_tree(),
            store: self,
            since_s: since_s.unwrap_or(0),
            key_cursor: PageCursor::default(),
            request_cursor: PageCursor::default(),
            fingerprint_cursor: PageCursor::default(),
            has_started: false,
        }
    }

    /// Returns whether `chunk` starts an export, so that no record precedes it.
    pub fn is_first_chunk(chunk: &[u8]) -> bool {
        matches!(chunk, [FORMAT_VERSION, FIELDS_KIND | RETENTION_KIND, ..])
    }

    /// Imports the next chunk: of a full export into `Store::new(0)`, or of a delta into an older
    /// copy of the same range. After an error the store holds a part of the chunk.
    pub fn load_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        let mut reader = Reader(chunk);
        match reader.read_byte().ok_or(DecodeError::Malformed("chunk header"))? {
            FORMAT_VERSION => {}
            version => return Err(DecodeError::UnsupportedVersion(version)),
        }
        let mut entries = Vec::new();
        while let Some(tag) = reader.read_byte() {
            match tag {
                FIELDS_KIND => {
                    self.load_fields(&mut reader).ok_or(DecodeError::Malformed("store fields"))?;
                }
                RETENTION_KIND => {
                    let retention =
                        reader.read_sized().and_then(|bytes| postcard::from_bytes(bytes).ok());
                    self.requests.retention =
                        retention.ok_or(DecodeError::Malformed("retention"))?;
                }
                REMOVAL_KIND => {
                    let removal =
                        reader.read_sized().and_then(IdRemoval::decode_changes).map(Box::new);
                    self.requests.removal = removal.ok_or(DecodeError::Malformed("removal"))?;
                }
                KEYS_KIND => {
                    read_entries(&mut reader, is_valid_key_entry, &mut entries)
                        .ok_or(DecodeError::Malformed("key records"))?;
                    self.keys.load_entries(&entries);
                }
                REQUESTS_KIND => {
                    read_entries(&mut reader, is_valid_request_entry, &mut entries)
                        .ok_or(DecodeError::Malformed("request records"))?;
                    self.requests.load_entries(&entries);
                }
                FINGERPRINTS_KIND => {
                    read_entries(&mut reader, is_valid_block_entry, &mut entries)
                        .ok_or(DecodeError::Malformed("fingerprints"))?;
                    self.fingerprints.load_entries(&entries);
                }
                _ => return Err(DecodeError::Malformed("section tag")),
            }
        }
        Ok(())
    }

    fn write_fields(&self, chunk: &mut Vec<u8>) {
        let state = self.keys.purge_state;
        if let Some(retention) = self.requests.retention.encode_changes() {
            chunk.push(RETENTION_KIND);
            chunk.write_sized(&retention);
        }
        chunk.push(FIELDS_KIND);
        chunk.write_varint(state.version_floor);
        chunk.write_varint(state.requested_version_floor);
        for field in [state.purged_before_s, state.complete_since_s, self.requests.get_floor_s()] {
            chunk.write_slice(&field.to_le_bytes());
        }
        if let Some(removal) = self.requests.removal.encode_changes() {
            chunk.push(REMOVAL_KIND);
            chunk.write_sized(&removal);
        }
    }

    fn load_fields(&mut self, reader: &mut Reader) -> Option<()> {
        let state = PurgeState {
            version_floor: reader.read_varint()?,
            requested_version_floor: reader.read_varint()?,
            purged_before_s: reader.read_u32()?,
            complete_since_s: reader.read_u32()?,
        };
        self.requests.remove_expired(reader.read_u32()?);
        match &mut self.lost_records {
            Some(lost) => lost.add_delta(self.keys.purge_state, state),
            None => self.keys.adopt_purge_state(state),
        }
        Some(())
    }
}

impl Iterator for StoreChunks {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let mut chunk = vec![FORMAT_VERSION];
        let mut has_progress = !self.has_started;
        if !std::mem::replace(&mut self.has_started, true) {
            self.store.write_fields(&mut chunk);
        }
        let mut entries = Vec::new();
        for _ in 0..MAX_CHUNK_PAGE_COUNT {
            let (keys, requests) = (&self.store.keys, &self.requests);
            let fingerprints = self.store.fingerprints.get_map();
            let (tag, page) = if let Some(page) = keys.get_map().read_page(&mut self.key_cursor) {
                (KEYS_KIND, page)
            } else if let Some(page) = requests.read_page(&mut self.request_cursor) {
                (REQUESTS_KIND, page)
            } else if let Some(page) = fingerprints.read_page(&mut self.fingerprint_cursor) {
                (FINGERPRINTS_KIND, page)
            } else {
                break;
            };
            has_progress = true;
            select_entries(page, self.since_s, &mut entries);
            write_entries(tag, &entries, &mut chunk);
            if chunk.len() >= TARGET_CHUNK_SIZE {
                break;
            }
        }
        has_progress.then_some(chunk)
    }
}

fn select_entries<'a>(page: &'a Page, since_s: u32, entries: &mut Vec<Entry<'a>>) {
    entries.clear();
    entries.extend(page.iter_entries().filter(|entry| get_stamp_s(entry.value) >= since_s));
}

/// Writes a section of `entries`, which are from one page, unless there are none.
fn write_entries(tag: u8, entries: &[Entry], chunk: &mut Vec<u8>) {
    let Some(first) = entries.first() else { return };
    chunk.push(tag);
    chunk.write_sized(first.prefix);
    chunk.write_varint(entries.len() as u64);
    for entry in entries {
        chunk.write_sized(entry.suffix);
        chunk.write_sized(entry.value);
    }
}

/// Reads one section into `entries`, and checks that they are valid, sorted and not empty.
fn read_entries<'a>(
    reader: &mut Reader<'a>,
    is_valid: impl Fn(Entry) -> bool,
    entries: &mut Vec<Entry<'a>>,
) -> Option<()> {
    entries.clear();
    let prefix = reader.read_sized()?;
    for _ in 0..reader.read_varint()? {
        let entry = Entry { prefix, suffix: reader.read_sized()?, value: reader.read_sized()? };
        if !is_valid(entry) || entries.last().is_some_and(|last| last.suffix >= entry.suffix) {
            return None;
        }
        entries.push(entry);
    }
    (!entries.is_empty()).then_some(())
}

fn is_valid_key_entry(entry: Entry) -> bool {
    entry.get_key_size() <= MAX_KEY_SIZE && KeyRecord::decode(entry.value).is_some()
}

fn is_valid_request_entry(entry: Entry) -> bool {
    split_request_key(&entry.copy_key()).is_some_and(|(_, key)| key.len() <= MAX_KEY_SIZE)
        && RequestRecord::decode(entry.value).is_some()
}
