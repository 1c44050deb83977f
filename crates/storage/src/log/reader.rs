//! Reading the frames of one segment.

use super::Segment;
use super::digest::SegmentDigest;
use super::format::{FRAME_HEADER_SIZE, SegmentHeader, decode_batches, format_name};
use crate::StorageError;
use crate::error::Result;
use crate::file_system::{Caching, FileHandle, FileSystem};

/// The sectors of one read during the search for frames after an invalid one.
const SEARCH_SECTOR_COUNT: usize = 64;

/// The smallest sector of a device. An interrupted write leaves it old, new or unrecognizable, but never partly new.
const ATOMIC_WRITE_SIZE: usize = 512;

/// What a segment holds after its last valid frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TailContent {
    Unused,
    /// A frame that was torn before its sync, or damaged after it.
    TornOrDamagedFrame,
    /// A frame with an error that no interrupted write can cause.
    DamagedFrame,
}

pub(super) struct Frame {
    pub first_sequence: u64,
    /// Empty in the frame that ends a segment.
    pub batches: Vec<(u64, Vec<u8>)>,
}

pub(super) struct SegmentReader<F: FileSystem> {
    file: F::File,
    file_size: u64,
    header: SegmentHeader,
    /// The offset of the next frame.
    pub offset: u64,
    /// The digest up to `offset`. It is unknown after [`Self::skip_to_offset`].
    pub digest: SegmentDigest,
}

impl<F: FileSystem> SegmentReader<F> {
    pub fn open(file_system: &F, segment: &Segment) -> Result<Self> {
        let file = file_system.open_file(&format_name(segment.file.number), Caching::Buffered)?;
        let file_size = file.get_size()?;
        let (header, digest) = (segment.header, segment.header.get_initial_digest());
        Ok(Self { file, file_size, header, offset: F::SECTOR_SIZE as u64, digest })
    }

    /// Continues at `offset`, after an invalid frame.
    pub fn skip_to_offset(&mut self, offset: u64) {
        (self.offset, self.digest) = (offset, SegmentDigest::default());
    }

    /// Returns up to `size` bytes; fewer at the end of the file.
    fn read_bytes(&self, offset: u64, size: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; size.min(self.file_size.saturating_sub(offset)) as usize];
        if !bytes.is_empty() {
            self.file.read_at(offset, &mut bytes)?;
        }
        Ok(bytes)
    }

    /// Returns the frame at `self.offset` and advances, or returns `None` if it is not valid.
    pub fn read_frame(&mut self) -> Result<Option<Frame>> {
        let header = self.read_bytes(self.offset, FRAME_HEADER_SIZE as u64)?;
        let Some(header) = self.header.decode_frame_header(self.offset, &header) else {
            return Ok(None);
        };
        let payload_offset = self.offset + FRAME_HEADER_SIZE as u64;
        let payload = self.read_bytes(payload_offset, header.payload_size)?;
        if payload.len() as u64 != header.payload_size
            || crc32c::crc32c(&payload) != header.payload_checksum
        {
            return Ok(None);
        }
        let batches = decode_batches(&payload).ok_or_else(|| self.describe_damage("malformed"))?;
        self.offset =
            (payload_offset + header.payload_size).next_multiple_of(F::SECTOR_SIZE as u64);
        if !batches.is_empty() {
            self.digest = self.digest.add_frame(header.payload_checksum);
        }
        Ok(Some(Frame { first_sequence: header.first_sequence, batches }))
    }

    /// Classifies the bytes at `self.offset`, which are no valid frame.
    pub fn inspect_tail(&self) -> Result<TailContent> {
        let bytes = self.read_bytes(self.offset, F::SECTOR_SIZE.min(ATOMIC_WRITE_SIZE) as u64)?;
        Ok(match self.header.decode_frame_header(self.offset, &bytes) {
            Some(header) if header.payload_size > (bytes.len() - FRAME_HEADER_SIZE) as u64 => {
                TailContent::TornOrDamagedFrame
            }
            _ if self.header.resembles_frame_header(self.offset, &bytes) => {
                TailContent::DamagedFrame
            }
            _ => TailContent::Unused,
        })
    }

    /// Returns whether the frame header at `self.offset` is zeroed and non-zero bytes follow it. They are the payload of
    /// that frame, unless a reused file has zeros from an earlier payload there.
    pub fn has_erased_header(&self) -> Result<bool> {
        let is_zeroed = |bytes: Vec<u8>| bytes.iter().all(|&byte| byte == 0);
        if !is_zeroed(self.read_bytes(self.offset, FRAME_HEADER_SIZE as u64)?) {
            return Ok(false);
        }
        let step = SEARCH_SECTOR_COUNT * F::SECTOR_SIZE;
        for start in (self.offset..self.file_size).step_by(step) {
            if !is_zeroed(self.read_bytes(start, step as u64)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the file lacks the sector that follows the frames, also an invalid one at `self.offset`.
    pub fn is_truncated(&self) -> Result<bool> {
        let bytes = self.read_bytes(self.offset, FRAME_HEADER_SIZE as u64)?;
        let header = self.header.decode_frame_header(self.offset, &bytes);
        let size = header.map_or(0, |header| FRAME_HEADER_SIZE as u64 + header.payload_size);
        let sector_size = F::SECTOR_SIZE as u64;
        Ok(self.file_size < self.offset + size.next_multiple_of(sector_size) + sector_size)
    }

    /// Returns the offset of the first frame header after `self.offset`. A frame is written only after the
    /// one before it was synced, so then the frame at `self.offset` is not a torn tail.
    pub fn find_later_frame(&self) -> Result<Option<u64>> {
        let step = SEARCH_SECTOR_COUNT * F::SECTOR_SIZE;
        for start in (self.offset + F::SECTOR_SIZE as u64..self.file_size).step_by(step) {
            let bytes = self.read_bytes(start, step as u64)?;
            let mut sectors = (start..).step_by(F::SECTOR_SIZE).zip(bytes.chunks(F::SECTOR_SIZE));
            let is_frame = |&(offset, bytes): &(u64, &[u8])| {
                self.header.decode_frame_header(offset, bytes).is_some()
            };
            if let Some((offset, _)) = sectors.find(is_frame) {
                return Ok(Some(offset));
            }
        }
        Ok(None)
    }

    /// Returns the error for the frame at `self.offset`.
    pub fn describe_damage(&self, problem: &str) -> StorageError {
        let reason = format!("the synced frame at offset {} is {problem}", self.offset);
        StorageError::from_damage(self.file.get_name(), reason)
    }
}
