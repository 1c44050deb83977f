//! The position of the last synced batch and the digest of its segment, in a file of their own.
//!
//! It becomes durable after the batch's frame and before [`Log::sync`](super::Log::sync) returns. So a log that ends
//! before it is damaged, and an invalid frame beyond it was never reported as synced.
//!
//! The file has two slots of one sector each, which are written in turns, so a torn write leaves the previous position.
//! Earlier releases ignore the file. Its position remains a lower bound unless they replace the log.

use super::digest::SegmentDigest;
use crate::error::Result;
use crate::file_system::{Caching, FileHandle, FileSystem, pad_to_sector};
use crate::header::{encode_header, read_header_at};

pub(super) const SYNCED_POSITION_NAME: &str = "synced-position";
const MAGIC: &[u8; 8] = b"EPOCHPOS";

/// Durably removes the existing file, whose position must belong to another log.
pub fn remove_synced_position<F: FileSystem>(file_system: &F) -> Result<()> {
    file_system.remove_file(SYNCED_POSITION_NAME)?;
    file_system.sync_directory()
}

/// The content of a slot.
#[derive(Clone, Copy, Default)]
pub(super) struct SyncedEnd {
    pub position: u64,
    /// The digest of the segment that has `position`, up to that frame.
    pub digest: SegmentDigest,
}

/// The content of each slot, or `None` if the slot is missing, torn or damaged.
#[derive(Clone, Copy, Default)]
pub(super) struct PositionSlots([Option<SyncedEnd>; 2]);

impl PositionSlots {
    /// Reads the file from the device. It must exist.
    pub fn read<F: FileSystem>(file_system: &F) -> Result<Self> {
        let read_slot = |index: usize| {
            let file = file_system.open_file(SYNCED_POSITION_NAME, Caching::Buffered)?;
            file.drop_cached_pages();
            let fields = read_header_at(&file, (index * F::SECTOR_SIZE) as u64, MAGIC)?;
            Ok(fields.map(|[position, digest]| SyncedEnd {
                position,
                digest: SegmentDigest::from_field(digest),
            }))
        };
        let ignore_damage = |slot: Result<Option<SyncedEnd>>| match slot {
            Err(error) if error.is_damage() => Ok(None),
            slot => slot,
        };
        Ok(Self([ignore_damage(read_slot(0))?, ignore_damage(read_slot(1))?]))
    }

    /// Returns the valid slot with the later position.
    pub fn find_latest_end(self) -> Option<SyncedEnd> {
        self.0.into_iter().flatten().max_by_key(|end| end.position)
    }

    /// Returns the position that the log has reached at least.
    pub fn get_position(self) -> u64 {
        self.find_latest_end().map_or(0, |end| end.position)
    }

    /// Returns whether a valid slot holds `position` or a later one.
    pub fn has_reached(self, position: u64) -> bool {
        self.find_latest_end().is_some_and(|end| end.position >= position)
    }

    /// Returns whether no batch after `position` was reported as synced. An invalid slot may have held a later position.
    pub fn is_synced_end(self, position: u64) -> bool {
        self.0.iter().all(Option::is_some) && self.get_position() == position
    }
}

/// Writes the slots in turns.
pub(super) struct SyncedPositionFile<F: FileSystem> {
    file: F::File,
    next_slot_index: usize,
}

impl<F: FileSystem> SyncedPositionFile<F> {
    /// Opens the file that has `slots`, or creates it, and records `end`. It writes both
    /// slots, the older one first, so that a later write needs no free space.
    pub fn open(file_system: &F, position_slots: PositionSlots, end: SyncedEnd) -> Result<Self> {
        let slots = position_slots.0.map(|slot| slot.map(|end| end.position));
        let file = file_system.create_file(SYNCED_POSITION_NAME, Caching::Direct)?;
        let mut file = Self { file, next_slot_index: usize::from(slots[1] < slots[0]) };
        if position_slots.is_synced_end(end.position) {
            // A torn write would destroy the evidence that an invalid frame beyond `end` was never synced.
            file.file.sync_data()?;
        } else {
            slots.iter().try_for_each(|_| file.write_position(end))?;
        }
        file_system.sync_directory()?;
        Ok(file)
    }

    /// Durably records `end`, whose frame must be synced.
    pub fn write_position(&mut self, end: SyncedEnd) -> Result<()> {
        let mut sector = encode_header(MAGIC, &[end.position, end.digest.to_field()]).to_vec();
        pad_to_sector::<F>(&mut sector);
        let offset = (self.next_slot_index * F::SECTOR_SIZE) as u64;
        F::retry_while_full(|| self.file.write_at(offset, &sector))?;
        self.next_slot_index ^= 1;
        self.file.sync_data()
    }
}
