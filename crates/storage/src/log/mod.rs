//! The write-ahead log: a chain of segments in reused files.
//!
//! A sync writes one frame to sectors that hold no synced data, so a torn write can destroy only
//! that frame. It then records the frame's position in a second file. Recovery drops an invalid last frame
//! beyond that position as torn; any other invalid frame and any missing frame or segment are damage. So is
//! a segment whose digest is not the one that its successor or the second file names.

mod digest;
mod format;
mod header_repair;
mod outline;
mod pool;
mod reader;
mod recovery;
mod synced_position;

use std::collections::VecDeque;

use crate::StorageError;
use crate::error::Result;
use crate::file_system::{Caching, FileHandle, FileSystem};
pub use format::is_log_file;
use format::{FRAME_HEADER_SIZE, SegmentHeader, encode_batch, format_name};
use outline::Layout;
pub use outline::LogOutline;
pub use pool::SpareSpace;
use pool::{FilePool, SegmentFile, extend_file};
use recovery::{Inventory, Tail, create_log_if_absent, read_inventory};
pub use recovery::{RecoveredBatches, RecoveredLog, read_log};
pub use synced_position::remove_synced_position;
use synced_position::{SyncedEnd, SyncedPositionFile};

/// The frame buffer's capacity that is kept after a larger sync.
const MAX_RETAINED_BUFFER_SIZE: usize = 4 << 20;
/// After a frame of this many sectors no zeros are written: in a bulk load they would take
/// bandwidth, and a journal commit per frame is cheap in comparison.
const BULK_FRAME_SECTOR_COUNT: usize = 64;

#[derive(Clone, Copy)]
struct Segment {
    file: SegmentFile,
    header: SegmentHeader,
}

/// The write-ahead log of a data directory.
pub struct Log<F: FileSystem> {
    file_system: F,
    pool: FilePool<F>,
    /// The segments before `current` that recovery would read, oldest first.
    full_segments: VecDeque<Segment>,
    current: Segment,
    current_file: F::File,
    position_file: SyncedPositionFile<F>,
    /// The synced end. Its `first_sequence` becomes durable with the next frame.
    tail: Tail,
    /// Room for a frame header, then the batches since the last sync.
    frame: Vec<u8>,
    last_appended_position: u64,
    is_poisoned: bool,
}

impl<F: FileSystem> Log<F> {
    /// Opens the log, or creates an empty one, and syncs what it recovered.
    ///
    /// Damage is reported here or by [`RecoveredLog::batches`]. [`read_log`] salvages a damaged log.
    pub fn open(file_system: F) -> Result<(Self, RecoveredLog<F>)> {
        create_log_if_absent(&file_system)?;
        let inventory = read_inventory(&file_system)?;
        Self::from_inventory(file_system, inventory)
    }

    /// Opens the log of which a complete [`read_log`] has given `outline`, or creates one if that found none.
    ///
    /// It fails, and changes no file, if the log now seems to end elsewhere: the next frame would overwrite a batch
    /// that the caller has replayed, or follow one that it has not.
    pub fn open_after_reading(file_system: F, outline: &LogOutline) -> Result<Self> {
        let mut inventory = read_inventory(&file_system)?;
        Layout::from_inventory(&inventory).check_equality(&outline.layout)?;
        if !outline.layout.has_segments() {
            create_log_if_absent(&file_system)?;
            inventory = read_inventory(&file_system)?;
        }
        Ok(Self::from_inventory(file_system, inventory)?.0)
    }

    fn from_inventory(file_system: F, mut inventory: Inventory) -> Result<(Self, RecoveredLog<F>)> {
        if let Some(error) = inventory.take_damage() {
            return Err(error);
        }
        let batches = RecoveredBatches::new(file_system.clone(), &mut inventory);
        let may_lack_synced_frame = inventory.may_lack_synced_frame();
        let Inventory { mut segments, unused_files, tail, position_slots, .. } = inventory;
        let files = segments.iter().map(|segment| &segment.file).chain(&unused_files);
        let next_number = files.map(|file| file.number + 1).max().unwrap_or(0);
        let current = segments.pop_back().expect("an inventory has at least 1 segment");
        let mut current_file =
            file_system.open_file(&format_name(current.file.number), Caching::Direct)?;
        // A killed process may have left the last frame, or the segment's name, unsynced.
        current_file.sync_data()?;
        file_system.sync_directory()?;
        // Until the next frame overwrites the invalid one, the file must not show it as torn or as unused space.
        let end = match may_lack_synced_frame {
            true => SyncedEnd {
                position: position_slots.get_position().min(tail.last_position.saturating_sub(1)),
                ..SyncedEnd::default()
            },
            false => tail.get_end(),
        };
        let position_file = SyncedPositionFile::open(&file_system, position_slots, end)?;
        let mut log = Self {
            pool: FilePool::new(file_system.clone(), unused_files, next_number),
            full_segments: segments,
            current,
            current_file,
            position_file,
            file_system,
            tail,
            frame: vec![0; FRAME_HEADER_SIZE],
            last_appended_position: tail.last_position,
            is_poisoned: false,
        };
        log.complete_rotation()?;
        Ok((log, RecoveredLog { last_position: tail.last_position, batches }))
    }

    /// Completes an interrupted rotation.
    fn complete_rotation(&mut self) -> Result<()> {
        if let Some(previous) = self.full_segments.back().filter(|_| self.is_current_empty()) {
            let name = format_name(previous.file.number);
            let mut file = self.file_system.open_file(&name, Caching::Direct)?;
            previous.header.write_end_frame::<F>(&mut file, self.current.header.previous_end)?;
        }
        Ok(())
    }

    /// Buffers `batch` until the next [`Self::sync`]. `position` must exceed all earlier ones.
    pub fn append(&mut self, position: u64, batch: &[u8]) -> Result<()> {
        let last_position = self.last_appended_position;
        if position <= last_position {
            return Err(StorageError::PositionNotIncreasing { position, last_position });
        }
        encode_batch(position, batch, &mut self.frame);
        self.last_appended_position = position;
        Ok(())
    }

    /// Makes the appended batches durable, all or none. Without any, it does no I/O.
    ///
    /// A write that finds no space waits for it; see [`FileSystem::retry_while_full`]. After an error every later sync
    /// fails too.
    pub fn sync(&mut self) -> Result<()> {
        if self.is_poisoned {
            return Err(StorageError::Poisoned);
        }
        if self.last_appended_position == self.tail.last_position {
            return Ok(());
        }
        let result = self.write_frame().and_then(|frame_size| self.maintain_files(frame_size));
        self.is_poisoned = result.is_err();
        result
    }

    /// Lets the log reuse the segments whose batches are all below `position`.
    ///
    /// It does no I/O: the truncation takes effect with the next sync of a batch.
    pub fn truncate_before(&mut self, position: u64) {
        let headers = self.iter_segments().map(|segment| segment.header);
        if let Some(first) = headers.take_while(|header| header.previous_position < position).last()
        {
            self.tail.first_sequence = self.tail.first_sequence.max(first.sequence);
        }
    }

    /// Limits the unused files from the next sync on. Without a call, all are kept.
    pub fn set_spare_space(&mut self, spare_space: SpareSpace) {
        self.pool.spare_space = spare_space;
    }

    /// Returns the size of the segments that recovery would read.
    pub fn get_size(&self) -> u64 {
        self.iter_segments().map(|segment| segment.file.size).sum()
    }

    fn iter_segments(&self) -> impl Iterator<Item = &Segment> {
        self.full_segments.iter().chain([&self.current])
    }

    fn is_current_empty(&self) -> bool {
        self.tail.offset == F::SECTOR_SIZE as u64
    }

    /// Returns the room for frames in the current segment, beside its end frame.
    fn get_remaining_size(&self) -> u64 {
        self.current.file.size.saturating_sub(self.tail.offset + F::SECTOR_SIZE as u64)
    }

    /// Writes and syncs the buffered frame and then its position, and returns its size.
    fn write_frame(&mut self) -> Result<usize> {
        let size = self.frame.len().next_multiple_of(F::SECTOR_SIZE);
        if size as u64 > self.get_remaining_size() && !self.is_current_empty() {
            self.rotate_segment()?;
        }
        let Tail { offset, first_sequence, .. } = self.tail;
        if extend_file::<F>(&mut self.current_file, offset + size as u64)? {
            self.current_file.sync_data()?;
        }
        let header = self.current.header;
        let digest =
            if self.is_current_empty() { header.get_initial_digest() } else { self.tail.digest };
        let checksum = header.write_frame::<F>(
            &mut self.current_file,
            offset,
            first_sequence,
            &mut self.frame,
        )?;
        self.tail.offset += size as u64;
        self.tail.last_position = self.last_appended_position;
        self.tail.digest = digest.add_frame(checksum);
        self.position_file.write_position(self.tail.get_end())?;
        self.current.file.size = self.current.file.size.max(self.tail.offset);
        self.frame.truncate(FRAME_HEADER_SIZE);
        self.frame.shrink_to(MAX_RETAINED_BUFFER_SIZE);
        Ok(size)
    }

    /// Starts the next segment. Its header is durable before the end frame that refers to it.
    fn rotate_segment(&mut self) -> Result<()> {
        let (file, mut handle) = self.pool.acquire_file(self.get_size())?;
        let header = SegmentHeader {
            sequence: self.current.header.sequence + 1,
            salt: self.file_system.generate_salt(),
            first_sequence: self.tail.first_sequence,
            previous_end: self.tail.offset,
            previous_position: self.tail.last_position,
            previous_digest: self.tail.digest,
        };
        // The zeros of a new file are not synced yet.
        extend_file::<F>(&mut handle, F::SECTOR_SIZE as u64)?;
        handle.sync_data()?;
        header.write_and_sync::<F>(&mut handle)?;
        self.current.header.write_end_frame::<F>(&mut self.current_file, self.tail.offset)?;
        self.full_segments
            .push_back(std::mem::replace(&mut self.current, Segment { file, header }));
        self.current_file = handle;
        self.tail.offset = F::SECTOR_SIZE as u64;
        Ok(())
    }

    /// Runs after a frame has made `tail.first_sequence` durable, so older files may be overwritten.
    fn maintain_files(&mut self, frame_size: usize) -> Result<()> {
        let first_sequence = self.tail.first_sequence;
        while let Some(segment) =
            self.full_segments.pop_front_if(|segment| segment.header.sequence < first_sequence)
        {
            self.pool.release_file(segment.file);
        }
        self.pool.remove_surplus_files()?;
        self.pool.limit_current_file(&mut self.current.file, &self.current_file)?;
        if frame_size < BULK_FRAME_SECTOR_COUNT * F::SECTOR_SIZE {
            self.pool.prepare_file(self.get_size(), self.get_remaining_size())?;
        }
        Ok(())
    }
}
