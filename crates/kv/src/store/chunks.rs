//! The export and import of a store as chunks, for snapshots and catch-up.
//!
//! A chunk is the format version followed by sections, each with a tag. The first chunk starts with
//! the store-wide fields. Every other section is a run of sorted records of one table: a common key
//! prefix, a count, and (key suffix, record) pairs.

use super::id_removal::IdRemoval;
use super::key_table::PurgeState;
use super::table::{StoreTable, section_tags};
use super::{Store, TABLE_COUNT};
use crate::codec::{DecodeError, Reader, Writer};
use crate::packed_map::{Entry, PackedMap, PageCursor};

const FORMAT_VERSION: u8 = 1;

/// A chunk ends with the page or the large value that takes it to this size.
const TARGET_CHUNK_SIZE: usize = 120 << 10;
/// A chunk of a sparse delta ends after this many pages were read.
const MAX_CHUNK_PAGE_COUNT: usize = 512;

/// The chunks of a store; see [`Store::into_chunks`].
pub struct StoreChunks {
    store: Store,
    /// The entries of each table, with the next page.
    maps: [(PackedMap, PageCursor); TABLE_COUNT],
    /// The count of entries of the next page that earlier chunks have covered.
    passed_entry_count: usize,
    since_s: Option<u32>,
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
            maps: self.list_tables().map(|table| (table.export_map(), PageCursor::default())),
            store: self,
            passed_entry_count: 0,
            since_s,
            has_started: false,
        }
    }

    /// Returns whether `chunk` starts an export, so that no record precedes it.
    pub fn is_first_chunk(chunk: &[u8]) -> bool {
        matches!(chunk, [FORMAT_VERSION, section_tags::FIELDS | section_tags::RETENTION, ..])
    }

    /// Imports the next chunk: of a full export into `Store::new(0)`, or of a delta into an older
    /// copy of the same range. After an error the store holds a part of the chunk.
    pub fn load_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        self.read_chunk(chunk, |table, entries, _| table.load_entries(entries))
    }

    /// Imports the store-wide fields of `chunk`, and passes each run of records to `handle_entries` with its table,
    /// and with the bytes from its section on.
    pub(super) fn read_chunk<'a>(
        &mut self,
        chunk: &'a [u8],
        mut handle_entries: impl FnMut(&mut dyn StoreTable, &[Entry<'a>], &'a [u8]),
    ) -> Result<(), DecodeError> {
        let mut reader = Reader(chunk);
        match reader.read_byte().ok_or(DecodeError::Malformed("chunk header"))? {
            FORMAT_VERSION => {}
            version => return Err(DecodeError::UnsupportedVersion(version)),
        }
        if Self::is_first_chunk(chunk) {
            // An export omits these at their defaults, to which a pending step without effect returns them.
            (self.requests.retention, self.requests.removal) = Default::default();
            self.part_checksum = 0;
        }
        let mut entries = Vec::new();
        while let (sections, Some(tag)) = (reader.0, reader.read_byte()) {
            match tag {
                section_tags::FIELDS => {
                    self.load_fields(&mut reader).ok_or(DecodeError::Malformed("store fields"))?;
                }
                section_tags::RETENTION => {
                    let retention =
                        reader.read_sized().and_then(|bytes| postcard::from_bytes(bytes).ok());
                    self.requests.retention =
                        retention.ok_or(DecodeError::Malformed("retention"))?;
                }
                section_tags::REMOVAL => {
                    let removal =
                        reader.read_sized().and_then(IdRemoval::decode_changes).map(Box::new);
                    self.requests.removal = removal.ok_or(DecodeError::Malformed("removal"))?;
                }
                section_tags::TRANSACTION_FIELDS => {
                    let fields =
                        reader.read_sized().and_then(|bytes| postcard::from_bytes(bytes).ok());
                    (self.keys.purge_state.timestamp_floor, self.progress) =
                        fields.ok_or(DecodeError::Malformed("transaction fields"))?;
                }
                section_tags::RESTORE_PROGRESS => {
                    let progress =
                        reader.read_sized().and_then(|bytes| postcard::from_bytes(bytes).ok());
                    self.restore_progress =
                        progress.ok_or(DecodeError::Malformed("restore progress"))?;
                }
                section_tags::PART_CHECKSUM => {
                    let bytes =
                        reader.read_array().ok_or(DecodeError::Malformed("part checksum"))?;
                    self.part_checksum = u64::from_le_bytes(bytes);
                }
                section_tags::WATCH_CLOCK => {
                    let clock =
                        reader.read_sized().and_then(|bytes| postcard::from_bytes(bytes).ok());
                    self.watch_clock = clock.ok_or(DecodeError::Malformed("watch clock"))?;
                }
                _ => {
                    let mut tables = self.list_tables_mut().into_iter();
                    let table = tables
                        .find(|table| table.get_section_tag() == tag)
                        .ok_or(DecodeError::Malformed("section tag"))?;
                    read_entries(&mut reader, |entry| table.is_valid_entry(entry), &mut entries)
                        .ok_or(DecodeError::Malformed("table records"))?;
                    handle_entries(table, &entries, sections);
                }
            }
        }
        Ok(())
    }

    fn write_fields(&self, chunk: &mut Vec<u8>) {
        let state = self.keys.purge_state;
        if let Some(retention) = self.requests.retention.encode_changes() {
            chunk.push(section_tags::RETENTION);
            chunk.write_sized(&retention);
        }
        chunk.push(section_tags::FIELDS);
        chunk.write_varint(state.version_floor);
        chunk.write_varint(state.requested_version_floor);
        for field in [state.purged_before_s, state.complete_since_s, self.requests.get_floor_s()] {
            chunk.write_slice(&field.to_le_bytes());
        }
        if let Some(removal) = self.requests.removal.encode_changes() {
            chunk.push(section_tags::REMOVAL);
            chunk.write_sized(&removal);
        }
        if let Some(fields) = self.encode_transaction_fields() {
            chunk.push(section_tags::TRANSACTION_FIELDS);
            chunk.write_sized(&fields);
        }
        if let Some(progress) = self.encode_restore_progress() {
            chunk.push(section_tags::RESTORE_PROGRESS);
            chunk.write_sized(&progress);
        }
        if let Some(steps) = self.watch_clock.encode_steps() {
            chunk.push(section_tags::WATCH_CLOCK);
            chunk.write_sized(&steps);
        }
        if self.part_checksum != 0 {
            chunk.push(section_tags::PART_CHECKSUM);
            chunk.write_slice(&self.part_checksum.to_le_bytes());
        }
    }

    fn load_fields(&mut self, reader: &mut Reader) -> Option<()> {
        let state = PurgeState {
            version_floor: reader.read_varint()?,
            requested_version_floor: reader.read_varint()?,
            purged_before_s: reader.read_u32()?,
            complete_since_s: reader.read_u32()?,
            // Its section follows.
            timestamp_floor: None,
        };
        self.requests.remove_expired(reader.read_u32()?);
        // The export that starts here has all their entries.
        (self.queues, self.retained, self.read_timestamps) = Default::default();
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
        for _ in 0..MAX_CHUNK_PAGE_COUNT {
            let mut tables = self.store.list_tables().into_iter().zip(&mut self.maps);
            let next = tables.find_map(|(table, (map, cursor))| {
                let mut next_cursor = *cursor;
                Some((table, map.read_page(&mut next_cursor)?, cursor, next_cursor))
            });
            let Some((table, page, cursor, next_cursor)) = next else { break };
            has_progress = true;
            let (mut entries, mut detached_bytes) =
                (Vec::with_capacity(page.get_entry_count()), None);
            while self.passed_entry_count < page.get_entry_count() && detached_bytes.is_none() {
                let entry = page.get_entry(self.passed_entry_count);
                self.passed_entry_count += 1;
                if self.since_s.is_none_or(|since_s| table.is_in_delta(entry, since_s)) {
                    detached_bytes = table.find_detached_bytes(entry);
                    entries.push(entry);
                }
            }
            let tag = table.get_section_tag();
            write_entries(tag, &entries, detached_bytes.unwrap_or_default(), &mut chunk);
            if self.passed_entry_count == page.get_entry_count() {
                (*cursor, self.passed_entry_count) = (next_cursor, 0);
            }
            if chunk.len() >= TARGET_CHUNK_SIZE {
                break;
            }
        }
        has_progress.then_some(chunk)
    }
}

/// Writes a section of `entries`, which are from one page, unless there are none. The last one ends with `detached_bytes`.
fn write_entries(tag: u8, entries: &[Entry], detached_bytes: &[u8], chunk: &mut Vec<u8>) {
    let Some((last, earlier)) = entries.split_last() else { return };
    chunk.push(tag);
    chunk.write_sized(last.prefix);
    chunk.write_varint(entries.len() as u64);
    for entry in earlier {
        chunk.write_sized(entry.suffix);
        chunk.write_sized(entry.value);
    }
    chunk.write_sized(last.suffix);
    chunk.write_varint((last.value.len() + detached_bytes.len()) as u64);
    chunk.write_slice(last.value);
    chunk.write_slice(detached_bytes);
}

#[inline]
fn read_entry<'a>(reader: &mut Reader<'a>, prefix: &'a [u8]) -> Option<Entry<'a>> {
    Some(Entry { prefix, suffix: reader.read_sized()?, value: reader.read_sized()? })
}

/// Iterates over the key records at the start of `sections`, which [`Store::read_chunk`] has accepted.
pub(super) fn iter_key_entries(sections: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let (mut reader, mut prefix, mut remaining_count) = (Reader(sections), &[][..], 0);
    std::iter::from_fn(move || {
        if remaining_count == 0 {
            reader.0 = reader.0.strip_prefix(&[section_tags::KEYS])?;
            (prefix, remaining_count) = (reader.read_sized()?, reader.read_varint()?);
        }
        remaining_count -= 1;
        read_entry(&mut reader, prefix)
    })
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
        let entry = read_entry(reader, prefix)?;
        if !is_valid(entry) || entries.last().is_some_and(|last| last.suffix >= entry.suffix) {
            return None;
        }
        entries.push(entry);
    }
    (!entries.is_empty()).then_some(())
}
