//! Write-ahead log and snapshot files.
//!
//! Everything runs over the [`FileSystem`] trait, so that the simulator exercises the production
//! recovery code. `docs/internals/storage.md` describes the formats. The exception is [`replace_file`], for the
//! small files of tools.

mod atomic_file;
mod error;
mod file_system;
mod header;
mod log;
mod marker;
mod set_aside;
mod snapshot_sections;
mod snapshots;

pub use atomic_file::{replace_file, replace_file_with_mode};
pub use error::StorageError;
pub use file_system::{
    Caching, FileHandle, FileSystem, MemoryFile, MemoryFileSystem, OsFile, OsFileSystem, ReadFault,
    SyncDelay,
};
pub use log::{
    Log, LogOutline, RecoveredBatches, RecoveredLog, SpareSpace, is_log_file, read_log,
    remove_synced_position,
};
pub use marker::{MarkedPosition, Marker};
pub use set_aside::{
    group_set_aside_files, list_set_aside_files, list_set_aside_snapshots, remove_set_aside_files,
    set_aside_log, set_aside_snapshots,
};
pub use snapshots::{AppendPoint, SnapshotChunks, SnapshotHeader, Snapshots};

/// The syncs of one batch of the log: that of its frames, and then that of the synced position.
pub const SYNCS_PER_BATCH: u64 = 2;
