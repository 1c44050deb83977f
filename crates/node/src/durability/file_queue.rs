//! Orders the snapshot files to write, so that they need little disk space and a crash between two groups loses nothing.
//!
//! Until the parts of a split have files of their own, replay rebuilds them from the parent's file. So the queue takes
//! the replicas in key order, and replaces the file of a removed range right after the last replica within its keys.

use bytes::Bytes;
use epochkv_consensus::{EpochNumber, LogPosition, RangeId};
use epochkv_storage::SnapshotHeader;

use crate::job::{FileContent, FileUpdate, Increment};
use crate::range::{Range, RangeTable};

/// Small files share a group and its syncs, up to this count and until the replaced ones reach this size. The disk holds the old and
/// the new files of a group at once.
const MAX_GROUP_FILE_COUNT: usize = 256;
const GROUP_TARGET_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
enum FileKind {
    Replica,
    RemovedRange(EpochNumber),
}

#[derive(Debug)]
struct PendingFile {
    id: RangeId,
    kind: FileKind,
    /// The range's first key.
    start: Bytes,
}

/// Files that are published together, in any order.
#[derive(Default)]
pub(super) struct FileGroup {
    pub files: Vec<FileUpdate>,
    /// The approximate size of the files.
    pub total_bytes: u64,
}

/// The files that need the batches below a position. A split or a snapshot can add such files after the search.
#[derive(Debug, Default)]
pub(super) struct FileQueue {
    target: LogPosition,
    /// The next file is last.
    pending_files: Vec<PendingFile>,
    /// The removed ranges whose parts have their files once the last group is durable.
    replaceable_files: Vec<(RangeId, EpochNumber)>,
    /// The first key of the last replica that was left out. It or its own parts may depend on a parent's file.
    skipped_start: Option<Bytes>,
}

pub(super) fn estimate_file_bytes(range: &Range) -> u64 {
    range.data.durable.state.get_memory_use().stored_bytes
        + range.replica.get_log().get_payload_bytes() as u64
}

impl FileQueue {
    /// Returns the queue of the files of `ranges` that need the batches below `target`.
    pub fn search_files(ranges: &RangeTable, target: LogPosition) -> Self {
        let is_needed = |dirty_since: Option<_>| dirty_since.is_some_and(|first| first < target);
        // A removed range sorts by its end, before a replica that starts there. An unbounded or unknown end is last.
        let mut files = Vec::new();
        for range in ranges.iter().filter(|range| is_needed(range.data.dirty_since)) {
            let (id, start) = (range.data.id, &range.data.interval.start);
            let file = PendingFile { id, kind: FileKind::Replica, start: start.clone() };
            files.push(((false, Some(start), true, id), file));
        }
        for (&id, removed) in &ranges.removed {
            if is_needed(removed.dirty_since) {
                let interval = removed.interval.as_ref();
                let start = interval.map(|interval| interval.start.clone()).unwrap_or_default();
                let end = interval.and_then(|interval| interval.end.as_ref());
                let kind = FileKind::RemovedRange(removed.epoch_number);
                files.push(((end.is_none(), end, false, id), PendingFile { id, kind, start }));
            }
        }
        files.sort_unstable_by_key(|&(sort_key, _)| std::cmp::Reverse(sort_key));
        let pending_files = files.into_iter().map(|(_, file)| file).collect();
        Self { target, pending_files, ..Self::default() }
    }

    pub fn get_file_count(&self) -> usize {
        self.pending_files.len() + self.replaceable_files.len()
    }

    pub fn is_empty(&self) -> bool {
        self.pending_files.is_empty() && self.replaceable_files.is_empty()
    }

    /// Returns the next files, unless none is left, and marks their ranges as clean. The previous group must be durable.
    /// Each group costs a cycle of the core and a sync of the log, so one with increments spans replicas of `target_bytes`.
    /// A range that `is_installing` is left out. `find_appendable_header` gives the header of a file that may get an increment.
    pub fn take_group(
        &mut self,
        ranges: &mut RangeTable,
        target_bytes: u64,
        is_installing: impl Fn(RangeId) -> bool,
        find_appendable_header: impl Fn(RangeId) -> Option<SnapshotHeader>,
    ) -> Option<FileGroup> {
        let mut group = FileGroup::default();
        while group.files.is_empty() && !self.is_empty() {
            match self.replaceable_files.is_empty() {
                true => self.add_replicas(
                    &mut group,
                    ranges,
                    target_bytes,
                    &is_installing,
                    &find_appendable_header,
                ),
                false => self.add_removed_ranges(&mut group, ranges, &is_installing),
            }
        }
        (!group.files.is_empty()).then_some(group)
    }

    fn add_replicas(
        &mut self,
        group: &mut FileGroup,
        ranges: &mut RangeTable,
        target_bytes: u64,
        is_installing: impl Fn(RangeId) -> bool,
        find_appendable_header: impl Fn(RangeId) -> Option<SnapshotHeader>,
    ) {
        let mut replaced_bytes = 0;
        while let Some(PendingFile { id, kind, start }) = self.pending_files.pop_if(|file| {
            matches!(file.kind, FileKind::RemovedRange(_))
                || group.files.len() < MAX_GROUP_FILE_COUNT
                    && group.total_bytes < target_bytes.max(GROUP_TARGET_BYTES)
                    && replaced_bytes < GROUP_TARGET_BYTES
        }) {
            if let FileKind::RemovedRange(epoch_number) = kind {
                if self.skipped_start.as_ref().is_none_or(|skipped| *skipped < start) {
                    self.replaceable_files.push((id, epoch_number));
                }
            // A file written in the middle of a snapshot would make replay skip the snapshot's first parts.
            } else if let Some(range) = ranges.find_mut(id).filter(|_| !is_installing(id))
                && range.data.dirty_since.take_if(|first| *first < self.target).is_some()
            {
                let replica_bytes = estimate_file_bytes(range);
                let increment = find_appendable_header(id)
                    .and_then(|header| Increment::from_replica(range, header, replica_bytes));
                replaced_bytes += if increment.is_some() { 0 } else { replica_bytes };
                let content = FileContent::from_replica(range);
                group.files.push(FileUpdate { id, content, increment });
                group.total_bytes += replica_bytes;
                range.record_file_state();
            } else {
                self.skipped_start = Some(start);
            }
        }
    }

    fn add_removed_ranges(
        &mut self,
        group: &mut FileGroup,
        ranges: &mut RangeTable,
        is_installing: impl Fn(RangeId) -> bool,
    ) {
        while group.files.len() < MAX_GROUP_FILE_COUNT
            && let Some((id, epoch_number)) = self.replaceable_files.pop()
        {
            // With another number, the replica has returned and was split since the search.
            if let Some(removed) = ranges.removed.get_mut(&id).filter(|_| !is_installing(id))
                && removed.epoch_number == epoch_number
                && removed.dirty_since.take().is_some()
            {
                let content = FileContent::from_removed(removed);
                group.files.push(FileUpdate { id, content, increment: None });
            }
        }
    }
}
