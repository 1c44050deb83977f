//! What a node writes to disk, and how it starts from that.
//!
//! One write-ahead log holds the records of all ranges, one batch per flush. Each range also has a snapshot file, which
//! covers the batches up to its position. A checkpoint extends or replaces the files that need old batches, and then
//! truncates.

mod checkpoint;
mod checkpoint_trigger;
mod deferred_records;
mod digests;
mod disk;
mod file_queue;
mod increments;
mod log_summary;
mod migration;
mod obsolete_bytes;
mod parallel;
mod position_files;
mod recovery;
mod replay;
mod salvage;
mod set_aside;
mod snapshot_reader;
mod trust;
mod verification;

pub(crate) use checkpoint::Checkpointer;
pub(crate) use digests::DigestJobs;
pub use disk::{SnapshotWorker, Storage};
pub use position_files::{PositionFiles, PositionRecorder};
pub(crate) use recovery::recover_node;
pub use recovery::{OpenError, RecoveryStep};
pub(crate) use replay::RecoveredNode;
pub use salvage::{
    DirectorySurvey, HistoryConflict, SalvageDescription, SalvagePlan, SalvageStep, SalvagedRange,
    find_history_conflict, run_salvage, salvage_directories,
};
pub(crate) use set_aside::SetAsideFiles;
pub(crate) use trust::TrustAssessor;
