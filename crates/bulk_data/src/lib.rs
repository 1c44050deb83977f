//! Moves many records between files and a cluster.
//!
//! Import and export use text formats and carry keys and values. Backup and restore use a binary
//! format with checksums, and also carry request records. Both kinds of load check all of their
//! input before the first write.

mod backup;
mod error;
mod export;
pub mod format;
mod import;
mod load;
mod receipts;
mod temporary_copy;

pub use backup::{
    Backup, BackupGaps, BackupLocation, BackupOrigin, BackupSelection, BackupSummary,
    CreatedBackup, IdRemovalOptions, IdRemovalPlan, RestoreOptions, RestoreSummary, S3Prefix,
    SalvageOptions, SalvageReport, SalvagedInterval, SeriesOptions, check_backup, create_backup,
    extend_series, read_fenced_keys, reopen_keys, restore_backup, salvage_backup,
};
pub use error::{Error, Result};
pub use export::{ExportOptions, export_backup, export_records};
pub use import::{
    ImportOptions, ImportSource, ImportSummary, UncertainRecordAction, check_import, import_records,
};
pub use temporary_copy::copy_with_checksum;

/// Receives the progress of a long operation.
pub trait ProgressReporter: Sync {
    /// Reports that `done_count` of the `total_count` units of `activity` are finished.
    fn report_progress(&self, activity: &'static str, done_count: u64, total_count: u64);

    /// Reports something that the user should know, and that does not stop the operation.
    fn report_notice(&self, message: &str);
}

/// Discards all reports.
pub struct NoProgress;

impl ProgressReporter for NoProgress {
    fn report_progress(&self, _: &'static str, _: u64, _: u64) {}

    fn report_notice(&self, _: &str) {}
}

/// The most ranges whose records are in memory at a time, each on its own thread.
const MAX_DECODED_RANGE_COUNT: usize = 8;
