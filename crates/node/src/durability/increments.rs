//! Decides whether a checkpoint appends a range's changes to its snapshot file, or replaces the file.
//!
//! An increment is the delta that a follower with the file's state would get, with the replica's whole header and log.

use epochkv_storage::{AppendPoint, FileSystem, SnapshotHeader, Snapshots};

use crate::job::{FileContent, Increment};
use crate::range::{Range, SnapshotTarget};

/// The largest size of a file, in percent of its replica's. One thread loads it at a start, so a busy range must not take
/// all of the node's [`super::obsolete_bytes::ObsoleteBytes`].
const MAX_FILE_PERCENT: u64 = 300;
/// A larger increment saves too few writes to be worth its memory and its time at a start.
const MAX_INCREMENT_PERCENT: u64 = 50;
/// The padding and the trailers of an increment.
const OVERHEAD_SECTOR_COUNT: u64 = 3;

impl Increment {
    /// Returns the changes of `range` since its file, which has `previous_header`, unless a delta would be incomplete.
    pub(super) fn from_replica(
        range: &Range,
        previous_header: SnapshotHeader,
        replica_bytes: u64,
    ) -> Option<Self> {
        let since_s = range.data.file_horizon_floor_s?;
        range.data.durable.state.find_store()?.can_export_since(since_s).then(|| Self {
            previous_header,
            parts: range.export_snapshot(SnapshotTarget::Disk { since_s: Some(since_s) }),
            replica_bytes,
        })
    }

    /// Returns the end of the file of range `id` and the chunks to append there with `header`, or `None` if the file is
    /// to be replaced.
    pub(super) fn prepare_append<F: FileSystem>(
        self,
        snapshots: &Snapshots<F>,
        id: u64,
        header: SnapshotHeader,
    ) -> Option<(AppendPoint, Vec<Vec<u8>>)> {
        let point = snapshots.find_append_point(id, self.previous_header, header)?;
        let mut remaining_bytes = (self.replica_bytes * MAX_FILE_PERCENT / 100)
            .checked_sub(point.get_file_size())?
            .min(self.replica_bytes * MAX_INCREMENT_PERCENT / 100)
            .checked_sub(OVERHEAD_SECTOR_COUNT * F::SECTOR_SIZE as u64)?;
        let chunks = FileContent::Replica(self.parts).into_chunks().map(|chunk| {
            remaining_bytes = remaining_bytes.checked_sub(chunk.len() as u64)?;
            Some(chunk)
        });
        Some((point, chunks.collect::<Option<_>>()?))
    }
}
