//! The list of a backup's files. A directory without it is an unfinished backup.

use std::io;
use std::path::Path;

use epochkv_api::{EpochNumber, KeyInterval, KeySet};
use epochkv_kv::{ExpiredIdSet, RemovedIdSet};
use fs_err::File;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{BackupGaps, BackupSummary};
use crate::{Error, Result};

const FILE_NAME: &str = "manifest.json";
/// Version 2 has added [`RangeEntry::expired_ids`] and [`RangeEntry::may_lack_requests`], and version 3
/// [`RangeEntry::reopened_keys`] and [`Manifest::incomplete_keys`].
const FORMAT_VERSION: u32 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub cluster_id: u64,
    /// Every write that was acknowledged before this Unix time is in the backup.
    pub started_at_ms: u64,
    /// The time of the source's clocks at the end, which may have been wrong.
    pub finished_at_ms: u64,
    /// In key order. They cover every key outside `incomplete_keys`.
    pub ranges: Vec<RangeEntry>,
    /// The keys for which a salvage may lack acknowledged writes, in key order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub incomplete_keys: Vec<KeyInterval>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RangeEntry {
    pub file_number: u64,
    pub range_id: u64,
    pub epoch_number: EpochNumber,
    pub key_count: u64,
    pub request_count: u64,
    /// The highest version of any key, present or absent.
    pub max_version: u64,
    #[serde(default, skip_serializing_if = "RemovedIdSet::is_empty")]
    pub removed_ids: RemovedIdSet,
    #[serde(default, skip_serializing_if = "KeySet::is_empty")]
    pub reopened_keys: KeySet,
    /// `None` if they are unknown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_ids: Option<ExpiredIdSet>,
    /// Damage may have destroyed the records of IDs outside `expired_ids`. It is false if that is `None`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_requests: bool,
    pub byte_count: u64,
    pub checksum: String,
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format_version: u32,
    /// Of the compact JSON form of `manifest`.
    checksum: String,
    manifest: T,
}

pub(super) fn format_checksum(hash: u128) -> String {
    format!("{hash:032x}")
}

impl Manifest {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let create_error = |message: String| Error::InvalidBackup { path: path.clone(), message };
        let text = fs_err::read(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => create_error("no such file, so no finished backup".into()),
            _ => error.into(),
        })?;
        let envelope: Envelope<serde_json::Value> =
            serde_json::from_slice(&text).map_err(|error| create_error(error.to_string()))?;
        if !(1..=FORMAT_VERSION).contains(&envelope.format_version) {
            let version = envelope.format_version;
            return Err(create_error(format!(
                "format_version {version}, expected 1 to {FORMAT_VERSION}"
            )));
        }
        let manifest: Self = serde_json::from_value(envelope.manifest)
            .map_err(|error| create_error(error.to_string()))?;
        if manifest.compute_checksum() != envelope.checksum {
            return Err(create_error("the content does not match its checksum".into()));
        }
        Ok(manifest)
    }

    /// Writes the manifest atomically, after the directory entries of the synced range files.
    pub fn save(&self, directory: &Path) -> Result<()> {
        let checksum = self.compute_checksum();
        let envelope =
            Envelope { format_version: self.compute_min_version(), checksum, manifest: self };
        let text = serde_json::to_string_pretty(&envelope).expect("a manifest has only JSON types");
        File::open(directory)?.sync_all()?;
        epochkv_storage::replace_file(&directory.join(FILE_NAME), (text + "\n").as_bytes())?;
        Ok(File::open(directory.join(".."))?.sync_all()?)
    }

    /// Returns the lowest `format_version` with this content, so that the release of the source's nodes can restore it.
    fn compute_min_version(&self) -> u32 {
        if !self.incomplete_keys.is_empty() || !self.collect_reopened_keys().is_empty() {
            3
        } else if self.ranges.iter().any(|range| range.expired_ids.is_some()) {
            2
        } else {
            1
        }
    }

    pub fn collect_reopened_keys(&self) -> KeySet {
        self.ranges.iter().flat_map(|range| range.reopened_keys.iter_intervals()).collect()
    }

    /// Returns the IDs whose records the source may have removed or lost. A backup without expired IDs may be from a
    /// release that kept no trace of removals, so any permanent ID may be one.
    pub fn collect_removed_ids(&self) -> RemovedIdSet {
        let mut removed_ids = RemovedIdSet::default();
        for range in &self.ranges {
            removed_ids.insert_set(&range.removed_ids);
            if range.expired_ids.is_none() {
                removed_ids.insert_set(&RemovedIdSet::from_interval(KeyInterval::default(), 0));
            }
        }
        removed_ids
    }

    pub fn get_gaps(&self) -> BackupGaps {
        let removed_keys = self.collect_removed_ids().collect_keys_of_permanent_ids();
        BackupGaps {
            incomplete_keys: self.incomplete_keys.clone(),
            needs_cutoff: (self.ranges.iter())
                .any(|range| range.expired_ids.is_none() || range.may_lack_requests),
            fenced_keys: removed_keys.compute_difference(&self.collect_reopened_keys()),
        }
    }

    pub fn get_summary(&self) -> BackupSummary {
        BackupSummary {
            cluster_id: self.cluster_id,
            range_count: self.ranges.len() as u64,
            key_count: self.ranges.iter().map(|range| range.key_count).sum(),
            request_count: self.ranges.iter().map(|range| range.request_count).sum(),
            byte_count: self.ranges.iter().map(|range| range.byte_count).sum(),
        }
    }

    fn compute_checksum(&self) -> String {
        format_checksum(xxh3_128(
            &serde_json::to_vec(self).expect("a manifest has only JSON types"),
        ))
    }
}
