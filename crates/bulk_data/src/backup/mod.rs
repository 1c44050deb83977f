//! Backups: range files, and a manifest that is written last. An increment has only the changes since its base.

mod chain;
mod chain_merge;
mod create;
mod destination;
mod drain_pause;
mod id_removal;
mod id_reopening;
mod location;
mod manifest;
mod output_directory;
mod queue_effects;
mod range_copies;
mod range_file;
mod reader;
mod restore;
mod s3;
mod s3_retries;
mod salvage;
mod salvage_sources;
mod series;
mod snapshot;
mod target;
mod verification;

use epochkv_api::{KeyInterval, KeySet};
use serde::Serialize;

pub(crate) use self::create::connect_all_nodes;
pub use self::create::{CreatedBackup, create_backup};
pub use self::id_removal::{IdRemovalOptions, IdRemovalPlan};
pub use self::id_reopening::{read_fenced_keys, reopen_keys};
pub use self::location::BackupLocation;
pub(crate) use self::range_copies::fetch_restored_version_floor;
pub use self::reader::{Backup, BackupOrigin, BackupSelection};
pub use self::restore::{RestoreOptions, RestoreSummary, check_backup, restore_backup};
pub use self::s3::S3Prefix;
pub use self::salvage::{SalvageOptions, SalvageReport, SalvagedInterval, salvage_backup};
pub use self::series::{SeriesOptions, extend_series};
pub(crate) use self::snapshot::{Snapshot, SnapshotScope};
pub(crate) use self::target::{VERSION_MARGIN, find_cluster_version};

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

/// What a backup may lack.
#[derive(Clone, Debug)]
pub struct BackupGaps {
    /// The keys that may lack acknowledged writes. A restore then needs [`RestoreOptions::accepts_data_loss`].
    pub incomplete_keys: Vec<KeyInterval>,
    /// Whether the backup may neither have nor list a used ID with a lifetime. A restore then needs
    /// [`RestoreOptions::expire_ids_before_ms`].
    pub needs_cutoff: bool,
    /// The keys on which the restored cluster refuses writes with unknown permanent IDs, until [`reopen_keys`].
    pub fenced_keys: KeySet,
}
