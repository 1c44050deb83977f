//! Backups: a directory with one file per range, and a manifest that is written last.

mod create;
mod id_removal;
mod manifest;
mod output_directory;
mod range_copies;
mod range_file;
mod restore;
mod salvage;
mod target;
mod verification;

use serde::Serialize;

pub use self::create::create_backup;
pub use self::id_removal::{IdRemovalOptions, IdRemovalPlan};
pub use self::restore::{RestoreSummary, check_backup, restore_backup};
pub use self::salvage::{SalvageReport, SalvagedInterval, salvage_backup};

/// The content of a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct BackupSummary {
    /// The cluster that it was taken from.
    pub cluster_id: u64,
    /// The count of range files.
    pub range_count: u64,
    /// The count of present keys.
    pub key_count: u64,
    /// The count of request records.
    pub request_count: u64,
    /// The total size of the range files.
    pub byte_count: u64,
}
