//! The blocking work that the runtime does for a node.

use std::time::Duration;

use epochkv_consensus::RangeId;
use epochkv_storage::{FileSystem, Log, Snapshots, StorageError};

use super::record::SnapshotChunk;
use super::trust::LogMarker;
use crate::encoding::encode_value;
use crate::range::{ImageParts, StateMachine};
use crate::{Batch, StateDigest};

/// The write-ahead log, and the marker that proves that it was not rolled back.
pub struct Storage<F: FileSystem> {
    pub(super) log: Log<F>,
    pub(super) marker: LogMarker<F>,
}

impl<F: FileSystem> Storage<F> {
    /// Makes `batch` durable. After an error the process must stop: what the disk holds is then unknown.
    pub fn persist_batch(&mut self, batch: &Batch) -> Result<(), StorageError> {
        if !batch.log.is_empty() {
            self.log.append(batch.log_position, &batch.log)?;
            self.log.sync()?;
            self.marker.write_position(batch.log_position)?;
        }
        if let Some(position) = batch.truncate_before {
            self.log.truncate_before(position);
        }
        Ok(())
    }
}

pub(crate) enum JobKind {
    Snapshot { position: u64, parts: ImageParts, bytes_per_s: u64 },
    RemovedRange { position: u64, epoch_number: u64 },
    Digest { epoch_number: u64, state: StateMachine },
}

/// Work on a copy of one replica, for [`SnapshotWorker::run`].
pub struct Job {
    pub(crate) range: RangeId,
    pub(crate) kind: JobKind,
}

impl std::fmt::Debug for Job {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Job").field("range", &self.range).finish_non_exhaustive()
    }
}

#[derive(Debug)]
pub(crate) enum JobOutcome {
    /// The position of the file that was written.
    Snapshot(Result<u64, StorageError>),
    Digest(StateDigest),
}

/// The end of a [`Job`], for [`crate::Node::handle_job_result`].
#[derive(Debug)]
pub struct JobResult {
    pub(crate) range: RangeId,
    pub(crate) outcome: JobOutcome,
}

/// Writes snapshots and computes digests, away from the core's thread.
pub struct SnapshotWorker<F: FileSystem> {
    pub(super) snapshots: Snapshots<F>,
}

impl<F: FileSystem> SnapshotWorker<F> {
    /// Runs `job` to its end. It calls `sleep` to spread a snapshot over time, because the log's syncs queue behind
    /// its writes.
    pub fn run(&mut self, Job { range, kind }: Job, sleep: impl Fn(Duration)) -> JobResult {
        let outcome = match kind {
            JobKind::Snapshot { position, parts, bytes_per_s } => {
                let chunks = parts.map(|part| encode_value(&SnapshotChunk::Image(part)));
                let pause = |chunk: &Vec<u8>| {
                    sleep(Duration::from_secs_f64(chunk.len() as f64 / bytes_per_s as f64))
                };
                self.write_file(range, position, chunks.inspect(pause))
            }
            JobKind::RemovedRange { position, epoch_number } => self.write_file(
                range,
                position,
                [encode_value(&SnapshotChunk::RemovedRange { epoch_number })],
            ),
            JobKind::Digest { epoch_number, state } => {
                JobOutcome::Digest(StateDigest { epoch_number, hash: state.compute_digest() })
            }
        };
        JobResult { range, outcome }
    }

    fn write_file(
        &mut self,
        range: RangeId,
        position: u64,
        chunks: impl IntoIterator<Item = Vec<u8>>,
    ) -> JobOutcome {
        JobOutcome::Snapshot(self.snapshots.write(range.0, position, chunks).map(|()| position))
    }
}
