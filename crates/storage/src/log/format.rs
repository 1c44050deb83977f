//! The layout of a log segment: a header sector, then frames that each start at a sector.
//!
//! A frame holds the batches of one sync. A frame without batches ends the segment, and proves that
//! a successor exists.

use bytes::{Buf, BufMut};

use super::digest::SegmentDigest;
use super::synced_position::SYNCED_POSITION_NAME;
use crate::error::Result;
use crate::file_system::{FileHandle, FileSystem, pad_to_sector};
use crate::header::{encode_header, read_header};

const MAGIC: &[u8; 8] = b"EPOCHLOG";
const NAME_SUFFIX: &str = ".segment";
pub(super) const TEMPORARY_NAME: &str = "segment.tmp";
/// The first release erased a damaged directory, and kept this file meanwhile. The other files are then incomplete.
pub(super) const ERASURE_SENTINEL_NAME: &str = "erasure-in-progress";
pub(super) const FRAME_HEADER_SIZE: usize = 32;
/// The most segments that are expected between a frame's own and the oldest one that it needs: 1 TiB of log.
const MAX_SEARCHED_SEQUENCE_COUNT: u64 = 1 << 16;
/// A `previous_end` with which the preceding segment is read up to its end frame.
const UNKNOWN_END: u64 = u64::MAX;

/// A file number says nothing about order: files are reused without a rename.
pub(super) fn format_name(file_number: u64) -> String {
    format!("{file_number}{NAME_SUFFIX}")
}

pub(super) fn parse_name(name: &str) -> Option<u64> {
    name.strip_suffix(NAME_SUFFIX)?.parse().ok().filter(|&number| format_name(number) == name)
}

/// Returns whether the file `name` belongs to the log.
pub fn is_log_file(name: &str) -> bool {
    [TEMPORARY_NAME, ERASURE_SENTINEL_NAME, SYNCED_POSITION_NAME].contains(&name)
        || parse_name(name).is_some()
}

#[derive(Clone, Copy)]
pub(super) struct SegmentHeader {
    /// The segment's index in the log.
    pub sequence: u64,
    /// Tells this segment's frames from those of the file's earlier uses.
    pub salt: u64,
    /// The oldest segment that recovery needs, unless a frame names a later one.
    pub first_sequence: u64,
    /// The offset at which the batches of the preceding segment end.
    pub previous_end: u64,
    /// The position of the last batch before this segment.
    pub previous_position: u64,
    /// The digest of the preceding segment up to `previous_end`.
    pub previous_digest: SegmentDigest,
}

impl SegmentHeader {
    pub fn read(file: &impl FileHandle) -> Result<Option<Self>> {
        let fields = read_header(file, MAGIC)?;
        Ok(fields.map(
            |[sequence, salt, first_sequence, previous_end, previous_position, digest]| Self {
                sequence,
                salt,
                first_sequence,
                previous_end,
                previous_position,
                previous_digest: SegmentDigest::from_field(digest),
            },
        ))
    }

    /// Returns the digest of this segment before its first frame.
    pub fn get_initial_digest(&self) -> SegmentDigest {
        SegmentDigest::from_field(self.salt)
    }

    /// Returns the header of the segment that has the frame header `bytes` at `offset`, without what it says about the
    /// preceding segment. The frame has the salt, and its checksum matches only one sequence number.
    pub fn from_frame_header(offset: u64, bytes: &[u8; FRAME_HEADER_SIZE]) -> Option<Self> {
        let mut input = &bytes[..];
        let [salt, payload_size, first_sequence] = std::array::from_fn(|_| input.get_u64_le());
        let count = if payload_size == 0 { 0 } else { MAX_SEARCHED_SEQUENCE_COUNT };
        let create_header = |sequence| Self {
            sequence,
            salt,
            first_sequence,
            previous_end: UNKNOWN_END,
            previous_position: 0,
            previous_digest: SegmentDigest::default(),
        };
        let mut headers = (first_sequence..first_sequence.saturating_add(count)).map(create_header);
        headers.find(|header| header.decode_frame_header(offset, bytes).is_some())
    }

    pub fn write_and_sync<F: FileSystem>(&self, file: &mut F::File) -> Result<()> {
        let Self { sequence, salt, first_sequence, previous_end, previous_position, .. } = *self;
        let digest = self.previous_digest.to_field();
        let fields = [sequence, salt, first_sequence, previous_end, previous_position, digest];
        let mut sector = encode_header(MAGIC, &fields).to_vec();
        pad_to_sector::<F>(&mut sector);
        F::retry_while_full(|| file.write_at(0, &sector))?;
        file.sync_data()
    }

    /// Returns whether `bytes`, at `offset`, are a frame header of this segment, or one with damage either in its salt or
    /// in the rest.
    pub fn resembles_frame_header(&self, offset: u64, bytes: &[u8]) -> bool {
        let salt = self.salt.to_le_bytes();
        let Some(rest) = bytes.get(salt.len()..FRAME_HEADER_SIZE) else { return false };
        bytes.starts_with(&salt)
            || self.decode_frame_header(offset, &[&salt, rest].concat()).is_some()
    }

    fn compute_frame_checksum(&self, offset: u64, fields: &[u8]) -> u32 {
        let location = u128::from(self.sequence) << 64 | u128::from(offset);
        crc32c::crc32c_append(crc32c::crc32c(&location.to_le_bytes()), fields)
    }

    /// Completes, writes and syncs `frame`: room for the frame header, then encoded batches. Returns their checksum.
    pub fn write_frame<F: FileSystem>(
        &self,
        file: &mut F::File,
        offset: u64,
        first_sequence: u64,
        frame: &mut Vec<u8>,
    ) -> Result<u32> {
        let (header, payload) = frame.split_at_mut(FRAME_HEADER_SIZE);
        let payload_checksum = crc32c::crc32c(payload);
        let (fields, mut checksum) = header.split_at_mut(FRAME_HEADER_SIZE - size_of::<u32>());
        let mut output = &mut *fields;
        output.put_u64_le(self.salt);
        output.put_u64_le(payload.len() as u64);
        output.put_u64_le(first_sequence);
        output.put_u32_le(payload_checksum);
        checksum.put_u32_le(self.compute_frame_checksum(offset, fields));
        pad_to_sector::<F>(frame);
        F::retry_while_full(|| file.write_at(offset, frame))?;
        file.sync_data()?;
        Ok(payload_checksum)
    }

    /// Writes and syncs the frame that ends this segment.
    pub fn write_end_frame<F: FileSystem>(&self, file: &mut F::File, offset: u64) -> Result<()> {
        self.write_frame::<F>(file, offset, self.first_sequence, &mut vec![0; FRAME_HEADER_SIZE])?;
        Ok(())
    }

    /// Decodes the start of `bytes`, if it is a frame header of this segment written at `offset`.
    pub fn decode_frame_header(&self, offset: u64, bytes: &[u8]) -> Option<FrameHeader> {
        let header = bytes.get(..FRAME_HEADER_SIZE)?;
        let (fields, mut checksum) = header.split_at(FRAME_HEADER_SIZE - size_of::<u32>());
        let mut input = fields;
        let is_valid = input.get_u64_le() == self.salt
            && checksum.get_u32_le() == self.compute_frame_checksum(offset, fields);
        is_valid.then(|| FrameHeader {
            payload_size: input.get_u64_le(),
            first_sequence: input.get_u64_le(),
            payload_checksum: input.get_u32_le(),
        })
    }
}

pub(super) struct FrameHeader {
    pub payload_size: u64,
    /// The oldest segment that recovery needs.
    pub first_sequence: u64,
    pub payload_checksum: u32,
}

pub(super) fn encode_batch(position: u64, batch: &[u8], frame: &mut Vec<u8>) {
    frame.put_u64_le(position);
    frame.put_u64_le(batch.len() as u64);
    frame.put_slice(batch);
}

/// Decodes the batches of a frame's payload.
pub(super) fn decode_batches(mut payload: &[u8]) -> Option<Vec<(u64, Vec<u8>)>> {
    let mut batches = Vec::new();
    while !payload.is_empty() {
        let position = payload.try_get_u64_le().ok()?;
        let size = usize::try_from(payload.try_get_u64_le().ok()?).ok()?;
        batches.push((position, payload.split_off(..size)?.to_vec()));
    }
    Some(batches)
}
