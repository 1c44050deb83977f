//! Finding the segments and the end of the log after a restart.

use std::collections::VecDeque;

use super::Segment;
use super::digest::SegmentDigest;
use super::format::{
    ERASURE_SENTINEL_NAME, SegmentHeader, TEMPORARY_NAME, format_name, parse_name,
};
use super::header_repair::repair_segment;
use super::outline::LogOutline;
use super::pool::{SegmentFile, create_zeroed_file};
use super::reader::{SegmentReader, TailContent};
use super::synced_position::{
    PositionSlots, SYNCED_POSITION_NAME, SyncedEnd, remove_synced_position,
};
use crate::StorageError;
use crate::error::Result;
use crate::file_system::{Caching, FileHandle, FileSystem};

const LOG_NAME: &str = "the write-ahead log";

/// What [`Log::open`](super::Log::open) found.
pub struct RecoveredLog<F: FileSystem> {
    /// The position of the last batch ever synced, even if truncated; 0 for a new log.
    pub last_position: u64,
    /// The batches. Read them before the next call of `truncate_before`.
    pub batches: RecoveredBatches<F>,
}

/// The log's files, with the tail that the newest segment's frames show.
#[derive(Default)]
pub(super) struct Inventory {
    /// The segments that recovery needs and that exist, oldest first.
    pub segments: VecDeque<Segment>,
    pub unused_files: Vec<SegmentFile>,
    pub tail: Tail,
    pub position_slots: PositionSlots,
    /// A frame at `tail` is torn or damaged.
    pub has_invalid_last_frame: bool,
    /// The newest segment's file ends at or within its last frame.
    pub is_truncated: bool,
    /// Why batches after `tail` may be lost.
    tail_damage: Option<StorageError>,
    /// The newest segment has an invalid frame before `tail`.
    frame_damage: Option<StorageError>,
    /// The newest segment reaches the synced position with other content than `position_slots` name.
    has_foreign_tail: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Tail {
    /// The offset of the next frame in the newest segment.
    pub offset: u64,
    pub last_position: u64,
    /// The digest of the segment that has `last_position`. That is the predecessor while the newest one is empty.
    pub digest: SegmentDigest,
    /// The oldest segment that recovery needs.
    pub first_sequence: u64,
}

impl Tail {
    pub fn get_end(&self) -> SyncedEnd {
        SyncedEnd { position: self.last_position, digest: self.digest }
    }
}

impl Inventory {
    /// Takes the damage that the headers and the newest segment show.
    pub fn take_damage(&mut self) -> Option<StorageError> {
        let mut sequences = self.segments.iter().zip(self.tail.first_sequence..);
        let gap = sequences.find(|(segment, expected)| segment.header.sequence != *expected);
        let gap = gap.map(|(_, expected)| describe_missing_segment(expected));
        self.tail_damage.take().or(self.frame_damage.take()).or(gap)
    }

    /// Finds the end of the last valid frame of `newest`.
    fn find_tail<F: FileSystem>(&mut self, file_system: &F, newest: &Segment) -> Result<()> {
        let SegmentHeader { sequence, first_sequence, previous_position, previous_digest, .. } =
            newest.header;
        let mut reader = SegmentReader::open(file_system, newest)?;
        self.advance_tail(
            previous_position,
            Tail {
                offset: reader.offset,
                last_position: previous_position,
                digest: previous_digest,
                first_sequence,
            },
        );
        let mut preceding_position = previous_position;
        loop {
            if let Some(frame) = reader.read_frame()? {
                let Some(&(last_position, _)) = frame.batches.last() else {
                    return Err(describe_missing_segment(sequence + 1));
                };
                let first_sequence = frame.first_sequence;
                preceding_position = self.tail.last_position;
                let (offset, digest) = (reader.offset, reader.digest);
                let tail = Tail { offset, last_position, digest, first_sequence };
                self.advance_tail(frame.batches[0].0, tail);
            } else if let Some(offset) = reader.find_later_frame()? {
                self.frame_damage.get_or_insert(reader.describe_damage("corrupt"));
                reader.skip_to_offset(offset);
                self.tail.offset = offset;
            } else {
                let content = reader.inspect_tail()?;
                self.is_truncated = reader.is_truncated()?;
                self.has_invalid_last_frame = content == TailContent::TornOrDamagedFrame;
                // This release records each frame's position before it writes the next frame.
                if !self.position_slots.has_reached(preceding_position) {
                    self.has_invalid_last_frame |= reader.has_erased_header()?;
                }
                return match content {
                    TailContent::DamagedFrame => Err(reader.describe_damage("corrupt")),
                    TailContent::Unused | TailContent::TornOrDamagedFrame => Ok(()),
                };
            }
        }
    }

    /// Moves the tail past the batches from `first_position` on, and compares it with the synced end if that is among them.
    fn advance_tail(&mut self, first_position: u64, tail: Tail) {
        self.tail = tail;
        self.has_foreign_tail |= self.position_slots.find_latest_end().is_some_and(|end| {
            (first_position..=tail.last_position).contains(&end.position)
                && end.digest.contradicts_digest(tail.digest)
        });
    }

    /// Returns whether the last frame is invalid, and `position_slots` do not show that it is torn.
    pub fn may_lack_synced_frame(&self) -> bool {
        self.has_invalid_last_frame && !self.position_slots.is_synced_end(self.tail.last_position)
    }

    /// Returns an error if the log ends before a batch that it has synced, or has another batch in its place.
    fn check_synced_position(&self) -> Result<()> {
        let (actual, expected) = (self.tail.last_position, self.position_slots.get_position());
        let reason = if actual < expected {
            format!("it ends at position {actual}, but was synced up to position {expected}")
        } else if self.has_foreign_tail {
            format!(
                "its newest segment differs from the one that was synced up to position {expected}"
            )
        } else {
            return Ok(());
        };
        Err(StorageError::from_damage(LOG_NAME, reason))
    }

    /// Notes `error` if it is damage, and returns it otherwise.
    fn record_tail_damage(&mut self, error: StorageError) -> Result<()> {
        if !error.is_damage() {
            return Err(error);
        }
        self.tail_damage = Some(error);
        Ok(())
    }
}

fn describe_missing_segment(sequence: u64) -> StorageError {
    let reason = format!("the segment with sequence {sequence} is missing or duplicated");
    StorageError::from_damage(LOG_NAME, reason)
}

/// Reads every sound batch of the log, and changes no file. A directory without a log has no batches.
///
/// That includes the batches of a segment whose header is damaged. The error for that header follows the last batch.
pub fn read_log<F: FileSystem>(file_system: &F) -> Result<RecoveredBatches<F>> {
    let mut inventory = read_inventory(file_system)?;
    let Some(damage) = inventory.take_damage() else {
        return Ok(RecoveredBatches::new(file_system.clone(), &mut inventory));
    };
    let mut repaired = list_segments(file_system, true)?;
    let list_numbers = |inventory: &Inventory| {
        Vec::from_iter(inventory.segments.iter().map(|segment| segment.file.number))
    };
    if list_numbers(&repaired) != list_numbers(&inventory) {
        repaired.tail_damage.get_or_insert(damage);
    }
    Ok(RecoveredBatches::new(file_system.clone(), &mut repaired))
}

/// Reads the headers and the newest segment.
pub(super) fn read_inventory<F: FileSystem>(file_system: &F) -> Result<Inventory> {
    list_segments(file_system, false)
}

/// With `repairs_headers`, a file without a valid header is a segment if its first frame is sound.
fn list_segments<F: FileSystem>(file_system: &F, repairs_headers: bool) -> Result<Inventory> {
    let names = file_system.list_files()?;
    let (mut inventory, mut segments) = (Inventory::default(), Vec::new());
    if names.iter().any(|name| name == SYNCED_POSITION_NAME) {
        inventory.position_slots = PositionSlots::read(file_system)?;
    }
    for number in names.iter().filter_map(|name| parse_name(name)) {
        let handle = file_system.open_file(&format_name(number), Caching::Buffered)?;
        // After a failed sync, the cache can hold frames that the device lacks. It can also hold a wrong earlier read.
        handle.drop_cached_pages();
        let file = SegmentFile { number, size: handle.get_size()? };
        let segment = SegmentHeader::read(&handle).and_then(|header| match header {
            None if repairs_headers => repair_segment(file_system, file),
            header => Ok(header.map(|header| Segment { file, header })),
        });
        match segment {
            Ok(Some(segment)) => segments.push(segment),
            Ok(None) => inventory.unused_files.push(file),
            Err(error) => inventory.record_tail_damage(error)?,
        }
    }
    segments.sort_by_key(|segment| segment.header.sequence);
    let outcome = match segments.last() {
        Some(newest) => inventory
            .find_tail(file_system, newest)
            .and_then(|()| inventory.check_synced_position()),
        None if inventory.unused_files.is_empty() => Ok(()),
        None => Err(StorageError::from_damage(LOG_NAME, "no segment has a valid header")),
    };
    outcome.or_else(|error| inventory.record_tail_damage(error))?;
    if names.iter().any(|name| name == ERASURE_SENTINEL_NAME) {
        inventory.tail_damage =
            Some(StorageError::from_damage(LOG_NAME, "its erasure was interrupted"));
    }
    let first_sequence = inventory.tail.first_sequence;
    let truncated_count = segments.partition_point(|old| old.header.sequence < first_sequence);
    inventory.unused_files.extend(segments.drain(..truncated_count).map(|segment| segment.file));
    inventory.segments = segments.into();
    Ok(inventory)
}

/// Creates the first segment under another name, so that segment files without any valid header are
/// always damage and never an interrupted creation.
pub(super) fn create_log_if_absent<F: FileSystem>(file_system: &F) -> Result<()> {
    let names = file_system.list_files()?;
    if names.iter().any(|name| parse_name(name).is_some()) {
        return Ok(());
    }
    // The position of a log whose segments are gone says nothing about the new one.
    if names.iter().any(|name| name == SYNCED_POSITION_NAME) {
        remove_synced_position(file_system)?;
    }
    let mut file = create_zeroed_file(file_system, TEMPORARY_NAME)?;
    let header = SegmentHeader {
        sequence: 0,
        salt: file_system.generate_salt(),
        first_sequence: 0,
        previous_end: 0,
        previous_position: 0,
        previous_digest: SegmentDigest::default(),
    };
    header.write_and_sync::<F>(&mut file)?;
    file_system.rename_file(TEMPORARY_NAME, &format_name(0))
}

/// The (position, batch) pairs of a recovered log, in order. They include every batch from the last
/// truncation's position on, and maybe earlier ones.
///
/// An error that [is damage](StorageError::is_damage) stands for lost batches, and sound ones may follow it.
pub struct RecoveredBatches<F: FileSystem> {
    file_system: F,
    /// The unread segments, each with the offset at which its batches end.
    segments: VecDeque<(Segment, u64)>,
    expected_sequence: u64,
    current: Option<(SegmentReader<F>, u64)>,
    batches: std::vec::IntoIter<(u64, Vec<u8>)>,
    last_position: u64,
    /// The digest of the current or last segment, as far as it has been read.
    digest: SegmentDigest,
    tail_damage: Option<StorageError>,
    /// The oldest segment that the latest truncation has kept.
    first_sequence: u64,
    has_read_truncation: bool,
    has_failed: bool,
    outline: LogOutline,
}

impl<F: FileSystem> RecoveredBatches<F> {
    pub(super) fn new(file_system: F, inventory: &mut Inventory) -> Self {
        let segments = &inventory.segments;
        // Without its successor, a segment is read up to its end frame.
        let ends = segments.iter().zip(segments.iter().skip(1)).map(|(segment, next)| {
            let is_successor = next.header.sequence == segment.header.sequence + 1;
            if is_successor { next.header.previous_end } else { segment.file.size }
        });
        Self {
            file_system,
            segments: segments.iter().copied().zip(ends.chain([inventory.tail.offset])).collect(),
            expected_sequence: inventory.tail.first_sequence,
            current: None,
            batches: Default::default(),
            last_position: 0,
            digest: SegmentDigest::default(),
            tail_damage: inventory.tail_damage.take(),
            first_sequence: inventory.tail.first_sequence,
            has_read_truncation: false,
            has_failed: false,
            outline: LogOutline::new(inventory),
        }
    }

    /// Returns what the iteration has found so far.
    pub fn get_outline(&self) -> &LogOutline {
        &self.outline
    }

    /// Returns whether the first damage so far precedes the frame that made the latest truncation durable. The lost
    /// batches may then include the one that permitted that truncation.
    pub fn may_lack_truncating_batch(&self) -> bool {
        self.has_failed && !self.has_read_truncation
    }

    fn read_batch(&mut self) -> Result<Option<(u64, Vec<u8>)>> {
        loop {
            // A duplicated segment repeats positions.
            if let Some(batch) = self.batches.find(|batch| batch.0 > self.last_position) {
                self.last_position = batch.0;
                return Ok(Some(batch));
            }
            if let Some((reader, end)) = &mut self.current
                && reader.offset < *end
            {
                let frame = reader
                    .read_frame()
                    .and_then(|frame| frame.ok_or_else(|| reader.describe_damage("corrupt")));
                if frame.is_err() {
                    reader.skip_to_offset(reader.find_later_frame().ok().flatten().unwrap_or(*end));
                }
                self.digest = reader.digest;
                let frame = frame?;
                self.has_read_truncation |=
                    !self.has_failed && frame.first_sequence >= self.first_sequence;
                self.batches = frame.batches.into_iter();
                if self.batches.len() == 0 {
                    self.current = None;
                }
            } else if let Some((segment, end)) = self.segments.pop_front() {
                let sequence = segment.header.sequence;
                let expected = std::mem::replace(&mut self.expected_sequence, sequence + 1);
                let previous_digest = std::mem::take(&mut self.digest);
                self.current = Some((SegmentReader::open(&self.file_system, &segment)?, end));
                if sequence != expected {
                    return Err(describe_missing_segment(expected.min(sequence)));
                }
                // The predecessor can be a complete segment of another continuation of this log.
                let (actual, expected) = (self.last_position, segment.header.previous_position);
                if actual != 0 && actual != expected {
                    let reason = format!(
                        "segment {sequence} follows position {expected}, but its predecessor ends at {actual}"
                    );
                    return Err(StorageError::from_damage(LOG_NAME, reason));
                }
                if previous_digest.contradicts_digest(segment.header.previous_digest) {
                    let reason = format!(
                        "segment {sequence} was written after other content than its predecessor has up to position {actual}"
                    );
                    return Err(StorageError::from_damage(LOG_NAME, reason));
                }
            } else {
                return self.tail_damage.take().map_or(Ok(None), Err);
            }
        }
    }
}

impl<F: FileSystem> Iterator for RecoveredBatches<F> {
    type Item = Result<(u64, Vec<u8>)>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = self.read_batch().inspect_err(|_| self.has_failed = true).transpose()?;
        match &batch {
            Ok(_) => self.outline.record_batch(),
            Err(error) => self.outline.record_error(error),
        }
        Some(batch)
    }
}
