//! Compares two readings of one log.
//!
//! A read can fail or return wrong bytes once. The checksums then hide a frame or a segment from one reading, so a
//! result that depends on two readings is valid only if they agree.

use super::recovery::{Inventory, Tail};
use crate::StorageError;
use crate::error::Result;

/// The segments and the end of a log, as its headers and its newest segment show them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Layout {
    /// The file numbers of the needed segments, oldest first.
    file_numbers: Vec<u64>,
    tail: Tail,
    has_invalid_last_frame: bool,
    may_lack_synced_frame: bool,
}

impl Layout {
    pub fn from_inventory(inventory: &Inventory) -> Self {
        let file_numbers = inventory.segments.iter().map(|segment| segment.file.number).collect();
        Self {
            file_numbers,
            tail: inventory.tail,
            has_invalid_last_frame: inventory.has_invalid_last_frame,
            may_lack_synced_frame: inventory.may_lack_synced_frame(),
        }
    }

    pub fn has_segments(&self) -> bool {
        !self.file_numbers.is_empty()
    }

    /// Returns an error unless this layout equals the `earlier` one.
    pub fn check_equality(&self, earlier: &Self) -> Result<()> {
        if self == earlier {
            return Ok(());
        }
        let describe = |Self { file_numbers, tail, .. }: &Self| {
            format!("{} segments up to position {}", file_numbers.len(), tail.last_position)
        };
        Err(StorageError::ReadingsDiffer { first: describe(earlier), second: describe(self) })
    }
}

/// What one complete reading of a log has found, without the content of its batches. The default is that of no log.
#[derive(Clone, Debug, Default)]
pub struct LogOutline {
    pub(super) layout: Layout,
    batch_count: u64,
    /// For each error, the count of batches before it.
    error_indexes: Vec<u64>,
    first_error: Option<String>,
    is_truncated: bool,
    synced_position: u64,
}

impl LogOutline {
    pub(super) fn new(inventory: &Inventory) -> Self {
        let is_truncated = inventory.is_truncated;
        let synced_position = inventory.position_slots.get_position();
        Self {
            layout: Layout::from_inventory(inventory),
            is_truncated,
            synced_position,
            ..Self::default()
        }
    }

    /// Returns the position in `synced-position`, or 0 without that file.
    pub fn get_synced_position(&self) -> u64 {
        self.synced_position
    }

    /// Returns whether the log ends in a frame that was either torn before its sync or damaged after it.
    pub fn has_invalid_last_frame(&self) -> bool {
        self.layout.has_invalid_last_frame
    }

    /// Returns whether the last frame is invalid, and `synced-position` does not show that it is torn.
    pub fn may_lack_synced_frame(&self) -> bool {
        self.layout.may_lack_synced_frame
    }

    /// Returns whether the newest segment's file ends at or within its last frame. Only releases before cluster version 4
    /// leave such a file, so otherwise frames may have been cut off.
    pub fn is_truncated(&self) -> bool {
        self.is_truncated
    }

    pub(super) fn record_batch(&mut self) {
        self.batch_count += 1;
    }

    pub(super) fn record_error(&mut self, error: &StorageError) {
        self.error_indexes.push(self.batch_count);
        self.first_error.get_or_insert_with(|| error.to_string());
    }

    /// Returns an error unless this reading has found the same batches and the same gaps as the `earlier` one.
    pub fn check_equality(&self, earlier: &Self) -> Result<()> {
        if (self.batch_count, &self.error_indexes) == (earlier.batch_count, &earlier.error_indexes)
        {
            return self.layout.check_equality(&earlier.layout);
        }
        let describe = |Self { batch_count, first_error, .. }: &Self| match first_error {
            Some(error) => format!("{batch_count} batches and damage ({error})"),
            None => format!("{batch_count} batches and no damage"),
        };
        Err(StorageError::ReadingsDiffer { first: describe(earlier), second: describe(self) })
    }
}
