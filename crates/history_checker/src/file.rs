//! The history file: a header, then checksummed chunks. Integers are little-endian.
//!
//! | Part | Fields |
//! |---|---|
//! | Header | magic (8 bytes), format version (u64), event count (u64) |
//! | Chunk | shard index (u64), size (u64), XXH3 of the events seeded with the shard index (u64), events |
//!
//! Version 2 adds the shards of transaction events, from index 256. A history without them is written as version 1.

use std::io::{self, Read, Write};

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::history::{SHARD_COUNT, decode_chunk, decode_values};
use crate::{History, TransactionEvent};

const MAGIC: &[u8; 8] = b"EKVHIST\n";
const FORMAT_VERSION: u64 = 2;
const MAX_CHUNK_SIZE: u64 = 16 << 20;

/// Why a history file could not be read.
#[derive(Debug, thiserror::Error)]
pub enum HistoryFileError {
    /// Reading failed, or the file ends before its last event.
    #[error("cannot read the whole history: {0}")]
    Io(#[from] io::Error),
    /// The magic bytes are wrong.
    #[error("the file is not a history file")]
    NotAHistory,
    /// The file has another format version.
    #[error("format_version {0} is outside the supported versions 1 to {FORMAT_VERSION}")]
    UnsupportedVersion(u64),
    /// A chunk has an invalid header, checksum or encoding.
    #[error("the chunk after event {0} is corrupt")]
    Corrupt(u64),
}

impl History {
    /// Writes the history file.
    pub fn write_to(&self, mut writer: impl Write) -> io::Result<()> {
        writer.write_all(MAGIC)?;
        let format_version = if self.has_transactions() { FORMAT_VERSION } else { 1 };
        write_integers(&mut writer, &[format_version, self.event_count])?;
        for (shard_index, shard) in (0..).zip(&self.shards) {
            for chunk in shard.iter_chunks() {
                let checksum = xxh3_64_with_seed(chunk, shard_index);
                write_integers(&mut writer, &[shard_index, chunk.len() as u64, checksum])?;
                writer.write_all(chunk)?;
            }
        }
        writer.flush()
    }

    /// Reads a history file. A truncated or corrupt file is an error, never a shorter history.
    pub fn read_from(mut reader: impl Read) -> Result<Self, HistoryFileError> {
        if read_integer(&mut reader).ok() != Some(u64::from_le_bytes(*MAGIC)) {
            return Err(HistoryFileError::NotAHistory);
        }
        let format_version = read_integer(&mut reader)?;
        if !(1..=FORMAT_VERSION).contains(&format_version) {
            return Err(HistoryFileError::UnsupportedVersion(format_version));
        }
        let expected_event_count = read_integer(&mut reader)?;
        let mut history = Self::new();
        while history.event_count < expected_event_count {
            history.read_chunk(&mut reader)?;
        }
        if history.event_count > expected_event_count || reader.read(&mut [0])? > 0 {
            return Err(HistoryFileError::Corrupt(expected_event_count));
        }
        Ok(history)
    }

    fn read_chunk(&mut self, reader: &mut impl Read) -> Result<(), HistoryFileError> {
        let preceding_event_count = self.event_count;
        let create_error = || HistoryFileError::Corrupt(preceding_event_count);
        let (shard_index, size, checksum) =
            (read_integer(reader)?, read_integer(reader)?, read_integer(reader)?);
        let shard = self
            .shards
            .get_mut(shard_index as usize)
            .filter(|_| size <= MAX_CHUNK_SIZE)
            .ok_or_else(create_error)?;
        let mut chunk = vec![0; size as usize];
        reader.read_exact(&mut chunk)?;
        if xxh3_64_with_seed(&chunk, shard_index) != checksum {
            return Err(create_error());
        }
        let event_count = if (shard_index as usize) < SHARD_COUNT {
            decode_chunk(&chunk).process_results(|events| events.count())
        } else {
            decode_values::<TransactionEvent>(&chunk).process_results(|events| events.count())
        };
        self.event_count += event_count.map_err(|_| create_error())? as u64;
        shard.closed_chunks.push(chunk);
        Ok(())
    }
}

fn write_integers(writer: &mut impl Write, integers: &[u64]) -> io::Result<()> {
    integers.iter().try_for_each(|integer| writer.write_all(&integer.to_le_bytes()))
}

fn read_integer(reader: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    reader.read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}
