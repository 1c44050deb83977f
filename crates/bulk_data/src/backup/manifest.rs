//! The list of a backup's files. A directory without it is an unfinished backup.

use std::path::Path;

use bytes::Bytes;
use epochkv_api::{EpochNumber, KeyInterval, KeySet};
use epochkv_kv::{BackupItem, ExpiredIdSet, RemovedIdSet, RestoredRecord};
use fs_err::File;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::location::BackupLocation;
use super::{BackupGaps, BackupSummary};
use crate::Result;
use crate::receipts::{Receipts, is_backup_receipt};

pub(super) const MANIFEST_FILE_NAME: &str = "manifest.json";
/// Version 2 has added [`RangeEntry::expired_ids`] and [`RangeEntry::may_lack_requests`], and version 3
/// [`RangeEntry::reopened_keys`] and [`Manifest::incomplete_keys`]. Version 4 has added [`Manifest::position`],
/// [`Manifest::base`] and [`RangeEntry::keys`], and version 5 [`Manifest::cluster_name`].
const FORMAT_VERSION: u32 = 5;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub cluster_id: u64,
    /// It distinguishes copies with one `cluster_id`. `None` below cluster version 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_name: Option<String>,
    /// Every write that was acknowledged before this Unix time is in the backup.
    pub started_at_ms: u64,
    /// The time of the source's clocks at the end, which may have been wrong.
    pub finished_at_ms: u64,
    /// In key order. They cover every key outside `incomplete_keys`.
    pub ranges: Vec<RangeEntry>,
    /// The keys for which a salvage may lack acknowledged writes, in key order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub incomplete_keys: Vec<KeyInterval>,
    /// `None` if the backup cannot be a base.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<ChainPosition>,
    /// `None` for a full backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<BaseReference>,
}

/// Where the next increment starts.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ChainPosition {
    /// The lowest key of each range, in key order, with the stamp that each later change of its records has at least.
    pub(super) cursors: Vec<(Bytes, u32)>,
    /// It was stored after the snapshot, so a state of the cluster that has it also has the backup's writes.
    pub(super) receipt: Receipts,
}

impl ChainPosition {
    /// Iterates over the ranges' intervals, which cover every key, with their stamps.
    pub(super) fn iter_cursors(&self) -> impl Iterator<Item = (KeyInterval, u32)> {
        self.cursors.iter().enumerate().map(|(index, (start, since_s))| {
            let end = self.cursors.get(index + 1).map(|(end, _)| end.clone());
            (KeyInterval { start: start.clone(), end }, *since_s)
        })
    }
}

/// The backup to which an increment adds its changes.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct BaseReference {
    /// See [`BackupLocation::format_reference`].
    pub location: String,
    /// That of the base's manifest.
    pub checksum: String,
    /// That of the chain that ends with the base.
    pub chain_size: ChainSize,
    /// The keys of which the increment has all records, so that those of the bases do not count.
    pub replaced_keys: KeySet,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ChainSize {
    pub link_count: u64,
    /// The total size of the range files.
    pub byte_count: u64,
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
    /// The keys of the file. In an increment they span several ranges, and `range_id` and `epoch_number` are 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keys: Option<KeyInterval>,
}

impl RangeEntry {
    /// Returns the entry that [`Self::merge_header`] starts with.
    pub fn create_union() -> Self {
        Self { expired_ids: Some(ExpiredIdSet::default()), ..Self::default() }
    }

    /// Adds the highest version and the sets of IDs of `other`.
    pub fn merge_header(&mut self, other: &Self) {
        self.max_version = self.max_version.max(other.max_version);
        self.removed_ids.insert_set(&other.removed_ids);
        self.reopened_keys = self.reopened_keys.compute_union(&other.reopened_keys);
        self.may_lack_requests |= other.may_lack_requests || other.expired_ids.is_none();
        match &other.expired_ids {
            Some(ids) => self.expired_ids.get_or_insert_default().insert_set(ids),
            None => self.removed_ids.insert_set(&create_unknown_removals()),
        }
    }

    pub fn may_have_keys(&self, keys: &KeyInterval) -> bool {
        self.keys.as_ref().is_none_or(|own_keys| own_keys.overlaps(keys))
    }

    /// Returns the encoding of `items`, and counts them. Unless `keeps_tombstones` holds, only the version of a tombstone
    /// counts, except if it tells how a hold has ended.
    pub fn encode_items(
        &mut self,
        items: impl Iterator<Item = BackupItem>,
        keeps_tombstones: bool,
    ) -> Vec<u8> {
        let mut bytes = Vec::new();
        for item in items.filter(|item| !is_backup_receipt(item)) {
            if let Some(state) = item.record.find_key_state() {
                self.max_version = self.max_version.max(state.version);
                if state.value.is_none() && state.lifetime.is_unlimited() && !keeps_tombstones {
                    continue;
                }
                self.key_count += u64::from(state.value.is_some());
            } else if matches!(item.record, RestoredRecord::Request { .. }) {
                self.request_count += 1;
            }
            item.encode_item(&mut bytes);
        }
        self.byte_count += bytes.len() as u64;
        bytes
    }
}

/// An entry without expired IDs may be from a release that kept no trace of removals, so any permanent ID may be removed.
fn create_unknown_removals() -> RemovedIdSet {
    RemovedIdSet::from_interval(KeyInterval::default(), 0)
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
    pub async fn load(location: &BackupLocation) -> Result<Self> {
        let file = location.join_name(MANIFEST_FILE_NAME);
        let manifest = Self::find(location).await?;
        manifest.ok_or_else(|| file.create_error("no such file, so no finished backup"))
    }

    /// Returns the manifest at `location`, or `None` if there is no such file.
    pub async fn find(location: &BackupLocation) -> Result<Option<Self>> {
        let file = location.join_name(MANIFEST_FILE_NAME);
        let create_error = |message: String| file.create_error(message);
        let Some(text) = file.read_file().await? else { return Ok(None) };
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
        Ok(Some(manifest))
    }

    /// Returns the content of the manifest's file. With indentation, each byte of a key would take a line.
    pub fn encode_file(&self) -> Vec<u8> {
        let checksum = self.compute_checksum();
        let envelope =
            Envelope { format_version: self.compute_min_version(), checksum, manifest: self };
        let text = match self.base {
            Some(_) => serde_json::to_string(&envelope),
            None => serde_json::to_string_pretty(&envelope),
        };
        (text.expect("a manifest has only JSON types") + "\n").into_bytes()
    }

    /// Writes the manifest atomically, after the directory entries of the synced range files.
    pub fn save(&self, directory: &Path) -> Result<()> {
        File::open(directory)?.sync_all()?;
        epochkv_storage::replace_file(&directory.join(MANIFEST_FILE_NAME), &self.encode_file())?;
        Ok(File::open(directory.join(".."))?.sync_all()?)
    }

    /// Returns the lowest `format_version` with this content, so that the release of the source's nodes can restore it.
    fn compute_min_version(&self) -> u32 {
        if self.cluster_name.is_some() {
            5
        } else if self.position.is_some() || self.base.is_some() {
            4
        } else if !self.incomplete_keys.is_empty() || !self.collect_reopened_keys().is_empty() {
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

    /// Returns the IDs whose records the source may have removed or lost.
    pub fn collect_removed_ids(&self) -> RemovedIdSet {
        let mut removed_ids = RemovedIdSet::default();
        for range in &self.ranges {
            removed_ids.insert_set(&range.removed_ids);
            if range.expired_ids.is_none() {
                removed_ids.insert_set(&create_unknown_removals());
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

    /// Returns the size of the chain that ends with this backup.
    pub fn measure_chain(&self) -> ChainSize {
        let base_size = self.base.as_ref().map(|base| base.chain_size).unwrap_or_default();
        let byte_count = base_size.byte_count + self.get_summary().byte_count;
        ChainSize { link_count: base_size.link_count + 1, byte_count }
    }

    pub fn compute_checksum(&self) -> String {
        format_checksum(xxh3_128(
            &serde_json::to_vec(self).expect("a manifest has only JSON types"),
        ))
    }
}
