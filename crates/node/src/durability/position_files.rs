//! Lower bounds of each log's position, in directories that survive a reboot and are not on the data volume.
//!
//! A bound can only prove a rollback. It never makes a log trusted, so a missing, stale or damaged file changes nothing.
//! Each log ID has its own file, because the positions of two continuations of one log say nothing about each other.

use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use epochkv_consensus::LogPosition;
use epochkv_storage::{FileSystem, MarkedPosition, Marker, StorageError};

use super::trust::is_marker_of_copy;

/// Replaces the kernel's boot ID in the marker format.
const ANY_KERNEL_BOOT_ID: &str = "any";

/// The location of a node's position files.
pub struct PositionFiles<F: FileSystem> {
    /// Each directory gets a copy of every file. The paths are for messages.
    pub directories: Vec<(F, PathBuf)>,
    /// The part of a file's name before the log ID.
    pub name_prefix: String,
}

impl<F: FileSystem> PositionFiles<F> {
    fn format_name(&self, log_id: u64) -> String {
        format!("{}{log_id:016x}", self.name_prefix)
    }

    /// Returns whether the `recovered` log once had more batches, and logs each file that proves it.
    pub(super) fn detect_rollback(&self, recovered: MarkedPosition) -> bool {
        let name = self.format_name(recovered.log_id);
        let mut is_rolled_back = false;
        for (directory, path) in &self.directories {
            if let Some(bound) = Marker::read(directory, &name, ANY_KERNEL_BOOT_ID)
                && bound.log_id == recovered.log_id
                && bound.position > recovered.position
                && !is_marker_of_copy(bound, recovered)
            {
                tracing::error!(
                    position_file = %path.join(&name).display(),
                    log_position = bound.position,
                    recovered_position = recovered.position,
                    "the data directory was rolled back, so every replica is unusable until it has caught up; to restore \
                     all nodes deliberately, stop them, delete each position_file and each node-ID-log-* \
                     in marker_directory, and restore the directories again"
                );
                is_rolled_back = true;
            }
        }
        is_rolled_back
    }

    /// Makes `bound` durable in every directory, also if one of them fails.
    fn write_bound(&self, bound: MarkedPosition) -> Result<(), StorageError> {
        let name = self.format_name(bound.log_id);
        let mut result = Ok(());
        for (directory, _) in &self.directories {
            let write_file = || {
                let mut marker = Marker::create(directory, &name, ANY_KERNEL_BOOT_ID)?;
                marker.write(bound)?;
                marker.sync_data()?;
                directory.sync_directory()
            };
            result = result.and(write_file());
        }
        result
    }
}

/// Keeps the position file of the running log current. The file is never ahead of the log's last sync.
pub struct PositionRecorder<F: FileSystem> {
    /// The last batch that this boot has synced, or 0. The recovered batches may not have been synced yet.
    synced_position: AtomicU64,
    state: Mutex<RecorderState<F>>,
}

struct RecorderState<F: FileSystem> {
    files: PositionFiles<F>,
    /// The bound of the running log, with the position of the last write or 0.
    bound: MarkedPosition,
    /// The end of the log that this boot continues under a new log ID, until its file is written.
    continued_end: Option<MarkedPosition>,
    has_failed: bool,
}

impl<F: FileSystem> PositionRecorder<F> {
    /// Creates the recorder of `log_id`, which continues the `recovered` log unless that `is_rejected`.
    pub(super) fn new(
        files: PositionFiles<F>,
        log_id: u64,
        recovered: MarkedPosition,
        is_rejected: bool,
    ) -> Self {
        let state = RecorderState {
            files,
            bound: MarkedPosition { log_id, position: 0, ..recovered },
            continued_end: (!is_rejected && log_id != recovered.log_id).then_some(recovered),
            has_failed: false,
        };
        Self { synced_position: AtomicU64::new(0), state: Mutex::new(state) }
    }

    /// Notes that the log is synced up to `position`. The first call writes the files, so that any copy from before this
    /// boot is exposed before the boot votes.
    pub(super) fn record_sync(&self, position: LogPosition) {
        if self.synced_position.swap(position.0, Ordering::AcqRel) == 0 {
            self.update_files();
        }
    }

    /// Writes and syncs the last synced position, if it has changed. A failure is only logged, because a full or
    /// read-only system disk must not stop a node whose data is elsewhere.
    pub fn update_files(&self) {
        let Ok(mut state) = self.state.lock() else { return };
        let position = self.synced_position.load(Ordering::Acquire);
        if position == state.bound.position {
            return;
        }
        state.bound.position = position;
        let mut result = state.files.write_bound(state.bound);
        if let Some(end) = state.continued_end {
            // A copy that ends there lacks this boot's batches. A longer one is not a prefix of the running log.
            let end_result =
                state.files.write_bound(MarkedPosition { position: end.position + 1, ..end });
            state.continued_end = end_result.is_err().then_some(end);
            result = result.and(end_result);
        }
        if let (Err(error), false) = (&result, state.has_failed) {
            tracing::warn!(%error, "a position file cannot be written, so it may miss a rollback after a reboot");
        }
        state.has_failed = result.is_err();
    }
}
