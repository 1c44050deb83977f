//! The work that the runtime does away from the core's thread, and its results.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochkv_consensus::{Closing, EpochLog, EpochNumber, Frontier, KeyInterval, RangeId};
use epochkv_storage::{SnapshotHeader, StorageError};

use crate::StateDigest;
use crate::encoding::{encode_into, encode_value};
use crate::format::{SnapshotChunk, SnapshotParts};
use crate::state_machine::StateMachine;

/// A copy of what one snapshot file will hold.
pub(crate) enum FileContent {
    Replica(SnapshotParts),
    RemovedRange { epoch_number: EpochNumber, split: Option<Arc<Closing>> },
}

impl FileContent {
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<u8>> {
        let (parts, removal) = match self {
            Self::Replica(parts) => (Some(parts), None),
            Self::RemovedRange { epoch_number, split } => {
                let mut chunk = encode_value(&SnapshotChunk::RemovedRange { epoch_number });
                split.iter().for_each(|closing| encode_into(closing, &mut chunk));
                (None, Some(chunk))
            }
        };
        let chunks = parts.into_iter().flatten().map(SnapshotChunk::Replica);
        chunks.map(|chunk| encode_value(&chunk)).chain(removal)
    }
}

/// The changes of a replica since its file was written.
pub(crate) struct Increment {
    /// The header of the file that `parts` continue.
    pub previous_header: SnapshotHeader,
    pub parts: SnapshotParts,
    /// The approximate size of a new file of the replica.
    pub replica_bytes: u64,
}

/// Brings the snapshot file of range `id` up to date.
pub(crate) struct FileUpdate {
    pub id: RangeId,
    /// It replaces the file, unless the worker appends `increment`.
    pub content: FileContent,
    pub increment: Option<Increment>,
}

/// The sizes of a snapshot file with increments.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AppendedFile {
    pub file_bytes: u64,
    /// The approximate size of a new file with the same state.
    pub replica_bytes: u64,
}

/// The result of the [`FileUpdate`]s of one job.
#[derive(Debug)]
pub(crate) struct WrittenFiles {
    pub header: SnapshotHeader,
    /// The files that got an increment. The others were replaced.
    pub appended_files: BTreeMap<RangeId, AppendedFile>,
}

/// An unusable replica with commands that the image of the same epoch, which is to replace it, lacks.
pub(crate) struct ReplacedReplica {
    pub own: (StateMachine, EpochLog),
    pub image: (StateMachine, EpochLog),
}

/// What a salvaged file holds.
#[derive(Clone, Debug)]
pub(crate) struct RemnantExtent {
    pub range: RangeId,
    /// `None` if the damage has destroyed it.
    pub epoch_number: Option<EpochNumber>,
    pub intervals: Vec<KeyInterval>,
}

pub(crate) enum JobKind {
    Write {
        header: SnapshotHeader,
        files: Vec<FileUpdate>,
        bytes_per_s: u64,
    },
    /// Verifies at least the first of these files.
    Verify(Vec<(RangeId, SnapshotHeader)>),
    RemoveSetAsideFiles,
    SaveRemnant(Box<ReplacedReplica>),
    Digest(Vec<(RangeId, EpochNumber, StateMachine)>),
}

/// Work on files or on copies of replicas, for [`crate::SnapshotWorker::run`].
pub struct Job(pub(crate) JobKind);

impl std::fmt::Debug for Job {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Job").finish_non_exhaustive()
    }
}

#[derive(Debug)]
pub(crate) struct VerifiedFiles {
    pub last_range: RangeId,
    pub byte_count: u64,
    pub failures: Vec<(RangeId, StorageError)>,
}

#[derive(Debug)]
pub(crate) enum JobOutcome {
    Written(Vec<RangeId>, Result<WrittenFiles, StorageError>),
    Verified(VerifiedFiles),
    SetAsideFilesRemoved(Result<(), StorageError>),
    /// The remnant of a replica whose log had this end.
    RemnantSaved(RemnantExtent, Frontier, Result<(), StorageError>),
    Digest(Vec<(RangeId, StateDigest)>),
}

/// The end of a [`Job`], for [`crate::Node::handle_job_result`].
#[derive(Debug)]
pub struct JobResult(pub(crate) JobOutcome);
