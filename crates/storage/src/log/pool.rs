//! The files that future segments will use.
//!
//! A sync that overwrites allocated blocks needs no commit of the file system's journal. So the log
//! reuses the files of truncated segments, and while it grows it fills its next file with zeros, a
//! little after each sync. Sizes are in sectors; the comments assume 4 KiB.

use super::format::format_name;
use crate::error::Result;
use crate::file_system::{Caching, FileHandle, FileSystem};

/// 256 KiB: the first segment. Each new file is as large as the log so far, up to the maximum.
const MIN_SEGMENT_SECTOR_COUNT: u64 = 64;
/// 16 MiB.
const MAX_SEGMENT_SECTOR_COUNT: u64 = 4096;
/// 256 KiB: the zeros written at once, which delay one sync.
const FILL_SECTOR_COUNT: u64 = 64;

/// How much space the log keeps in unused files.
#[derive(Clone, Copy, Debug)]
pub struct SpareSpace {
    /// The size that the log is expected to gain before its next truncation. One segment more is kept, unless `is_urgent`.
    pub size: u64,
    /// Whether the disk is full. The next sync then removes all surplus files, and no file grows beyond `size`. Otherwise
    /// each sync removes one, so that none is delayed much.
    pub is_urgent: bool,
}

#[derive(Clone, Copy)]
pub(super) struct SegmentFile {
    pub number: u64,
    /// The size up to which a segment fills the file.
    pub size: u64,
}

/// A new file that is being filled with zeros.
struct NewFile<F: FileSystem> {
    file: SegmentFile,
    handle: F::File,
    filled_size: u64,
}

pub(super) struct FilePool<F: FileSystem> {
    file_system: F,
    unused_files: Vec<SegmentFile>,
    new_file: Option<NewFile<F>>,
    next_number: u64,
    pub spare_space: SpareSpace,
}

fn convert_sectors<F: FileSystem>(sector_count: u64) -> u64 {
    sector_count * F::SECTOR_SIZE as u64
}

/// Creates a zero-filled file of the smallest segment size.
pub(super) fn create_zeroed_file<F: FileSystem>(file_system: &F, name: &str) -> Result<F::File> {
    let mut file = file_system.create_file(name, Caching::Direct)?;
    file.write_at(0, &vec![0; convert_sectors::<F>(MIN_SEGMENT_SECTOR_COUNT) as usize])?;
    Ok(file)
}

/// Extends `file` to a sector beyond `end` if it is shorter, and returns whether it was. The caller must sync that before
/// it writes up to `end`, so that only damage lets a segment's file end at or within its last frame.
pub(super) fn extend_file<F: FileSystem>(file: &mut F::File, end: u64) -> Result<bool> {
    let min_size = end + convert_sectors::<F>(1);
    if file.get_size()? >= min_size {
        return Ok(false);
    }
    let zeros = vec![0; F::SECTOR_SIZE];
    let size = min_size.next_multiple_of(convert_sectors::<F>(FILL_SECTOR_COUNT));
    match file.write_at(size - convert_sectors::<F>(1), &zeros) {
        Err(error) if error.is_disk_full() => F::retry_while_full(|| file.write_at(end, &zeros)),
        result => result,
    }?;
    Ok(true)
}

impl<F: FileSystem> FilePool<F> {
    pub fn new(file_system: F, unused_files: Vec<SegmentFile>, next_number: u64) -> Self {
        let spare_space = SpareSpace { size: u64::MAX, is_urgent: false };
        Self { file_system, unused_files, new_file: None, next_number, spare_space }
    }

    /// Adds the file of a segment that recovery no longer needs.
    pub fn release_file(&mut self, file: SegmentFile) {
        self.unused_files.push(file);
    }

    /// Removes the unused files beyond the spare space, and those that a large frame has extended.
    pub fn remove_surplus_files(&mut self) -> Result<()> {
        self.limit_new_file()?;
        while let Some(index) = self.find_surplus_file() {
            self.file_system.remove_file(&format_name(self.unused_files.remove(index).number))?;
            if !self.spare_space.is_urgent {
                break;
            }
        }
        Ok(())
    }

    /// Applies the spare space to a file whose size was chosen while the disk had more free space.
    fn limit_new_file(&mut self) -> Result<()> {
        let max_size = self.get_max_file_size();
        // The file's own zeros lower the spare space, so without the factor it would be removed and filled repeatedly.
        if let Some(NewFile { file, handle, .. }) =
            self.new_file.take_if(|new| new.filled_size > 2 * max_size)
        {
            drop(handle);
            self.file_system.remove_file(&format_name(file.number))?;
        } else if let Some(new) = &mut self.new_file {
            new.file.size = new.file.size.min(max_size.max(new.filled_size));
        }
        Ok(())
    }

    /// Lowers the size of the current segment's `file` on a full disk, as far as `handle` has not allocated it.
    pub fn limit_current_file(&self, file: &mut SegmentFile, handle: &F::File) -> Result<()> {
        let max_size = self.get_max_file_size();
        if self.spare_space.is_urgent && file.size > max_size {
            file.size = file.size.min(max_size.max(handle.get_size()?));
        }
        Ok(())
    }

    fn find_surplus_file(&self) -> Option<usize> {
        let segment_size = convert_sectors::<F>(MAX_SEGMENT_SECTOR_COUNT);
        let unused_size: u64 = self.unused_files.iter().map(|file| file.size).sum();
        let extra_size = if self.spare_space.is_urgent { 0 } else { segment_size };
        let has_surplus = unused_size > self.spare_space.size.saturating_add(extra_size);
        self.unused_files.iter().position(|file| has_surplus || file.size > 2 * segment_size)
    }

    /// Writes one step of zeros if the next file would otherwise not be ready in time.
    ///
    /// The log has `log_size` bytes, and `remaining_size` more fit in its newest segment.
    pub fn prepare_file(&mut self, log_size: u64, remaining_size: u64) -> Result<()> {
        // Zeros are written 4 times as fast as frames, so an idle log has no second file.
        let lead_size = remaining_size * 4;
        let unfilled_size = match &self.new_file {
            Some(new) => new.file.size - new.filled_size,
            None if self.unused_files.is_empty() => self.choose_file_size(log_size),
            None => 0,
        };
        if unfilled_size > lead_size {
            let result = self.take_new_file(log_size).and_then(|mut new| {
                let zeros = vec![0; convert_sectors::<F>(FILL_SECTOR_COUNT) as usize];
                let result = new.handle.write_at(new.filled_size, &zeros);
                new.filled_size += zeros.len() as u64;
                self.new_file = Some(new);
                result
            });
            // The file and its zeros only save time later. On a full disk the log uses what space it has.
            return result.or_else(|error| if error.is_disk_full() { Ok(()) } else { Err(error) });
        }
        Ok(())
    }

    /// Returns an open file for the next segment. Its name is durable.
    pub fn acquire_file(&mut self, log_size: u64) -> Result<(SegmentFile, F::File)> {
        if let Some(file) = self.unused_files.pop() {
            let size = file.size.max(convert_sectors::<F>(MIN_SEGMENT_SECTOR_COUNT));
            let handle = self.file_system.open_file(&format_name(file.number), Caching::Direct)?;
            return Ok((SegmentFile { size, ..file }, handle));
        }
        let new = F::retry_while_full(|| self.take_new_file(log_size))?;
        self.file_system.sync_directory()?;
        Ok((new.file, new.handle))
    }

    fn take_new_file(&mut self, log_size: u64) -> Result<NewFile<F>> {
        if let Some(new) = self.new_file.take() {
            return Ok(new);
        }
        let file = SegmentFile { number: self.next_number, size: self.choose_file_size(log_size) };
        let handle = self.file_system.create_file(&format_name(file.number), Caching::Direct)?;
        self.next_number += 1;
        Ok(NewFile { file, handle, filled_size: 0 })
    }

    fn choose_file_size(&self, log_size: u64) -> u64 {
        let size = log_size.next_multiple_of(convert_sectors::<F>(FILL_SECTOR_COUNT));
        size.min(self.get_max_file_size())
    }

    fn get_max_file_size(&self) -> u64 {
        let segment_size = convert_sectors::<F>(MAX_SEGMENT_SECTOR_COUNT);
        let SpareSpace { size, is_urgent } = self.spare_space;
        let max_size = if is_urgent { size.clamp(1, segment_size) } else { segment_size };
        max_size.next_multiple_of(convert_sectors::<F>(FILL_SECTOR_COUNT))
    }
}
