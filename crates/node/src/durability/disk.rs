//! The blocking work that the runtime does for a node.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use epochkv_consensus::RangeId;
use epochkv_storage::{FileSystem, Log, SnapshotHeader, Snapshots, StorageError};

use super::position_files::PositionRecorder;
use super::salvage::SalvagedRange;
use super::trust::LogMarker;
use super::verification;
use crate::job::{
    AppendedFile, FileContent, FileUpdate, JobKind, JobOutcome, VerifiedFiles, WrittenFiles,
};
use crate::range::{Range, RemovedRange, SnapshotTarget};
use crate::{Batch, Job, JobResult, StateDigest, SyncedBatch};

/// The pause after fewer bytes would be shorter than a timer's resolution.
const MIN_PAUSE_BYTES: usize = 64 << 10;

/// The write-ahead log, and the marker that proves that it was not rolled back.
pub struct Storage<F: FileSystem> {
    pub(super) log: Log<F>,
    pub(super) marker: LogMarker<F>,
    pub(super) position_recorder: Arc<PositionRecorder<F>>,
}

impl<F: FileSystem> Storage<F> {
    /// Returns the recorder whose [`PositionRecorder::update_files`] the runtime must call periodically, on another thread.
    pub fn get_position_recorder(&self) -> Arc<PositionRecorder<F>> {
        self.position_recorder.clone()
    }

    /// Makes `batch` durable. After an error the process must stop: what the disk holds is then unknown.
    pub fn persist_batch(&mut self, batch: Batch) -> Result<SyncedBatch, StorageError> {
        self.log.append(batch.log_position.0, &batch.log)?;
        if let Some(spare_space) = batch.spare_space {
            self.log.set_spare_space(spare_space);
        }
        self.log.sync()?;
        F::retry_while_full(|| self.marker.write_position(batch.log_position))?;
        if let Some(position) = batch.truncation {
            self.log.truncate_before(position.0);
        }
        self.position_recorder.record_sync(batch.log_position);
        Ok(SyncedBatch(batch))
    }

    /// Ends the log, and lets the next start trust it also after a reboot. That is safe only if the marker's directory is
    /// never copied or restored; see `journal/clean-stops.md`. Do not call it after an error of [`Self::persist_batch`].
    pub fn write_stop_record(self) -> Result<(), StorageError> {
        self.marker.write_stop_record()
    }
}

impl FileContent {
    pub(super) fn from_replica(range: &Range) -> Self {
        Self::Replica(range.export_snapshot(SnapshotTarget::Disk { since_s: None }))
    }

    pub(super) fn from_removed(removed: &RemovedRange) -> Self {
        Self::RemovedRange { epoch_number: removed.epoch_number, split: removed.split.clone() }
    }
}

/// Makes `files` durable with `header`, and calls `pause` before each chunk is written.
pub(super) fn write_files<F: FileSystem>(
    data: &F,
    header: SnapshotHeader,
    files: Vec<FileUpdate>,
    pause: &impl Fn(&Vec<u8>),
) -> Result<WrittenFiles, StorageError> {
    let mut snapshots = Snapshots::new(data.clone());
    let (mut increments, mut replica_sizes, mut replacements) =
        (Vec::new(), Vec::new(), Vec::new());
    for FileUpdate { id, content, increment } in files {
        let replica_bytes = increment.as_ref().map_or(0, |increment| increment.replica_bytes);
        match increment.and_then(|increment| increment.prepare_append(&snapshots, id.0, header)) {
            Some((point, chunks)) => {
                increments.push((point, chunks.into_iter().inspect(pause)));
                replica_sizes.push((id, replica_bytes));
            }
            None => replacements.push((id.0, content.into_chunks().inspect(pause))),
        }
    }
    let sizes = replica_sizes.into_iter().zip(snapshots.append(header, increments)?);
    let appended_files = sizes
        .map(|((id, replica_bytes), file_bytes)| (id, AppendedFile { file_bytes, replica_bytes }))
        .collect();
    if !replacements.is_empty() {
        snapshots.write(header, replacements)?;
    }
    Ok(WrittenFiles { header, appended_files })
}

/// Writes and verifies snapshots and computes digests, away from the core's thread.
pub struct SnapshotWorker<F: FileSystem> {
    pub(super) data: F,
}

impl<F: FileSystem> SnapshotWorker<F> {
    /// Runs `job` to its end. It calls `sleep` to spread a snapshot over time, because the log's syncs queue behind
    /// its writes.
    pub fn run(&mut self, Job(kind): Job, sleep: impl Fn(Duration)) -> JobResult {
        JobResult(match kind {
            JobKind::Write { header, files, bytes_per_s } => {
                let ids = files.iter().map(|file| file.id).collect();
                let unpaced_bytes = Cell::new(0);
                let pause = |chunk: &Vec<u8>| {
                    unpaced_bytes.set(unpaced_bytes.get() + chunk.len());
                    if unpaced_bytes.get() >= MIN_PAUSE_BYTES {
                        sleep(Duration::from_secs_f64(
                            unpaced_bytes.take() as f64 / bytes_per_s as f64,
                        ));
                    }
                };
                JobOutcome::Written(ids, write_files(&self.data, header, files, &pause))
            }
            JobKind::Verify(files) => JobOutcome::Verified(self.verify_files(files)),
            JobKind::RemoveSetAsideFiles => JobOutcome::SetAsideFilesRemoved(
                epochkv_storage::remove_set_aside_files(&self.data),
            ),
            JobKind::SaveRemnant(replica) => {
                let end = replica.own.1.get_end();
                let remnant = SalvagedRange::from_replaced_replica(*replica);
                let extent = remnant.description.get_extent();
                JobOutcome::RemnantSaved(extent, end, remnant.write_file(&self.data))
            }
            JobKind::Digest(states) => {
                let digests = states.into_iter().map(|(id, epoch_number, state)| {
                    (id, StateDigest { epoch_number, hash: state.compute_digest() })
                });
                JobOutcome::Digest(digests.collect())
            }
        })
    }

    fn verify_files(&self, files: Vec<(RangeId, SnapshotHeader)>) -> VerifiedFiles {
        let snapshots = Snapshots::new(self.data.clone());
        let mut verified =
            VerifiedFiles { last_range: files[0].0, byte_count: 0, failures: Vec::new() };
        for (id, header) in files {
            let size = snapshots.verify(id.0, header).unwrap_or_else(|error| {
                verified.failures.push((id, error));
                0
            });
            verified.last_range = id;
            verified.byte_count += size.max(verification::MIN_FILE_BYTES);
            if verified.byte_count >= verification::JOB_BYTES {
                break;
            }
        }
        verified
    }
}
