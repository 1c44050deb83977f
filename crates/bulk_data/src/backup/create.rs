//! Writes a snapshot as range files, and then the manifest. An increment has only the changes since its base.

use std::collections::HashSet;
use std::path::Path;

use epochkv_api::{ClusterVersion, KeySet, format_count};
use epochkv_client::{AdminClient, ClientOptions};
use rayon::prelude::*;
use serde::Serialize;

use super::BackupSummary;
use super::chain::{Link, check_file_sizes};
use super::destination::Destination;
use super::location::BackupLocation;
use super::manifest::{BaseReference, ChainPosition, Manifest, RangeEntry};
use super::range_file::{RangeWriter, remove_file};
use super::snapshot::{Snapshot, SnapshotScope};
use crate::export::has_cluster_version;
use crate::load::connect_bulk_client;
use crate::receipts::{BACKUP_RECEIPT_KEY, RECEIPT_LIFETIME_DAYS, ReceiptStatus, Receipts};
use crate::{Error, MAX_DECODED_RANGE_COUNT, ProgressReporter, Result};

/// An increment's file ends with the range that takes it to this size. One file per range would give millions a day.
const INCREMENT_FILE_SIZE: u64 = 16 << 20;

/// A finished backup.
#[derive(Clone, Debug, Serialize)]
pub struct CreatedBackup {
    /// Its own records, without those of its bases.
    #[serde(flatten)]
    pub summary: BackupSummary,
    /// Its directory or URL.
    pub location: String,
    /// The directory or URL of its base, if it is an increment.
    pub base: Option<String>,
}

/// Writes a backup to `destination`, which must be empty or absent. It holds whole transactions, and every write that was
/// acknowledged before the call. With a `base`, it has only the changes since that backup.
pub async fn create_backup(
    admin: &AdminClient,
    destination: &BackupLocation,
    base: Option<&BackupLocation>,
    progress: &dyn ProgressReporter,
) -> Result<CreatedBackup> {
    let mut links = Vec::new();
    if let Some(base) = base {
        links = Link::load(base.clone()).await?.load_chain().await?;
        check_file_sizes(&links).await?;
    }
    let source = BackupSource::connect(admin).await?;
    if let Some(base) = links.last() {
        source.check_base(base).await?;
    }
    source.write_backup(destination, links.last(), progress).await
}

/// Returns a client that fails over from the endpoints of `admin` to every other node of the cluster `cluster_id`.
pub(crate) async fn connect_all_nodes(admin: &AdminClient, cluster_id: u64) -> Result<AdminClient> {
    let mut options = ClientOptions { cluster_id: Some(cluster_id), ..admin.get_options().clone() };
    for node in admin.get_directory().await?.iter_nodes() {
        if !options.endpoints.contains(&node.info.grpc_address) {
            options.endpoints.push(node.info.grpc_address.clone());
        }
    }
    Ok(AdminClient::new(options)?)
}

/// The cluster of a new backup.
pub(super) struct BackupSource {
    admin: AdminClient,
    cluster_id: u64,
    /// Empty if the nodes do not report it.
    cluster_name: String,
    pub started_at_ms: u64,
    /// Whether every node reports the stamps from which a delta starts.
    has_deltas: bool,
    /// Whether the release of every node reads a manifest with a `cluster_name`.
    stores_name: bool,
}

impl BackupSource {
    pub async fn connect(admin: &AdminClient) -> Result<Self> {
        let started_at_ms = admin.get_cluster_time_ms().await?;
        let cluster_id = admin.get_cluster_id().await?;
        let admin = connect_all_nodes(admin, cluster_id).await?;
        let cluster_name = admin.get_options().cluster_name.clone().unwrap_or_default();
        let has_deltas = has_cluster_version(&admin, ClusterVersion::V5).await?;
        let stores_name = has_cluster_version(&admin, ClusterVersion::V6).await?;
        Ok(Self { admin, cluster_id, cluster_name, started_at_ms, has_deltas, stores_name })
    }

    /// Describes the difference if `manifest` is of another cluster, or of another copy of this one.
    pub fn describe_other_cluster(&self, manifest: &Manifest) -> Option<String> {
        if manifest.cluster_id != self.cluster_id {
            return Some(format!(
                "it is of cluster {}, and this is cluster {}, which may have been restored from it",
                manifest.cluster_id, self.cluster_id
            ));
        }
        let name = manifest.cluster_name.as_ref().filter(|name| **name != self.cluster_name)?;
        Some(format!(
            "it has cluster_name {name:?}, and this cluster has {:?}, so one of them may be a copy",
            self.cluster_name
        ))
    }

    /// Refuses a `base` unless the cluster's history includes it. A cluster that has returned to older copies of its data
    /// directories keeps its ID and repeats its stamps, so only the receipt shows that.
    pub async fn check_base(&self, Link { location, manifest }: &Link) -> Result<()> {
        let create_error = |cause| Error::UnusableBase { base: location.to_string(), cause };
        if let Some(cause) = self.describe_other_cluster(manifest) {
            return Err(create_error(cause));
        }
        let Some(position) = &manifest.position else {
            return Err(create_error(format!(
                "it has no position in the cluster's history, like a salvage or a backup below cluster version {}",
                ClusterVersion::V5
            )));
        };
        match position.receipt.fetch_status(&connect_bulk_client(&self.admin).await?).await? {
            ReceiptStatus::Present => Ok(()),
            ReceiptStatus::Expired => Err(create_error(format!(
                "its receipt in the cluster is over {RECEIPT_LIFETIME_DAYS} days old, or `request-id remove` has removed it"
            ))),
            ReceiptStatus::Missing => Err(create_error(
                "the cluster lacks its receipt, so it has returned to older copies of its data directories, or is another copy of the cluster".into(),
            )),
        }
    }

    /// Writes a full backup, or the changes since `base`, which has passed [`Self::check_base`].
    pub async fn write_backup(
        &self,
        location: &BackupLocation,
        base: Option<&Link>,
        progress: &dyn ProgressReporter,
    ) -> Result<CreatedBackup> {
        let mut destination = Destination::claim_location(location).await?;
        let result = async {
            let directory = destination.get_directory();
            let manifest = self.write_files((location, directory), base, progress).await?;
            destination.save_manifest(&manifest, progress).await.map(|()| manifest.get_summary())
        };
        let result = result.await;
        destination.release_claim().await;
        let base = base.map(|base| base.location.to_string());
        Ok(CreatedBackup { summary: result?, location: location.to_string(), base })
    }

    /// Writes the range files for `location` to `directory`, and returns their manifest.
    async fn write_files(
        &self,
        (location, directory): (&BackupLocation, &Path),
        base: Option<&Link>,
        progress: &dyn ProgressReporter,
    ) -> Result<Manifest> {
        let scope = match base.and_then(|base| base.manifest.position.as_ref()) {
            Some(position) => SnapshotScope::Changes(directory, position),
            None => SnapshotScope::Backup(directory),
        };
        let snapshot = Snapshot::read_cluster(&self.admin, scope, progress).await?;
        let mut manifest = Manifest {
            cluster_id: self.cluster_id,
            cluster_name: self.stores_name.then(|| self.cluster_name.clone()),
            started_at_ms: self.started_at_ms,
            finished_at_ms: self.admin.get_cluster_time_ms().await?,
            ..Manifest::default()
        };
        let Some(base) = base else {
            manifest.ranges = write_final_files(&snapshot, directory, progress)?;
            match self.store_position(&snapshot).await {
                Ok(position) => manifest.position = position,
                Err(error) => progress.report_notice(&format!(
                    "this backup is complete, but cannot be a base: {error}"
                )),
            }
            if manifest.position.is_none() {
                manifest.ranges.iter_mut().for_each(|entry| entry.keys = None);
            }
            return Ok(manifest);
        };
        manifest.ranges = write_changes(&snapshot, directory, progress)?;
        manifest.position = self.store_position(&snapshot).await?;
        // The new receipt stands for the earlier links only if the cluster had theirs when it was stored.
        self.check_base(base).await?;
        // A concurrent run of a series can have removed the base before this backup had claimed its location.
        Manifest::load(&base.location).await?;
        manifest.base = Some(BaseReference {
            location: location.format_reference(&base.location)?,
            checksum: base.manifest.compute_checksum(),
            chain_size: base.manifest.measure_chain(),
            replaced_keys: collect_replaced_keys(&snapshot, progress),
        });
        Ok(manifest)
    }

    /// Stores a receipt that follows `snapshot`, and returns what the next increment needs.
    async fn store_position(&self, snapshot: &Snapshot<'_>) -> Result<Option<ChainPosition>> {
        if !self.has_deltas {
            return Ok(None);
        }
        let client = connect_bulk_client(&self.admin).await?;
        let receipt = Receipts::store_at_keys(&client, [BACKUP_RECEIPT_KEY].iter()).await?;
        let cursors = snapshot.parts.iter().map(|part| part.get_cursor()).collect();
        Ok(Some(ChainPosition { cursors, receipt }))
    }
}

/// Returns the keys of which the increment `snapshot` has all records, and reports the cause.
fn collect_replaced_keys(snapshot: &Snapshot, progress: &dyn ProgressReporter) -> KeySet {
    let replaced = snapshot.parts.iter().filter(|part| !part.is_delta);
    if let count @ 1.. = replaced.clone().count() {
        progress.report_notice(&format!(
            "copied {} in full, because tombstones or request records were purged there since the base",
            format_count(count, "range")
        ));
    }
    replaced.map(|part| part.keys.clone()).collect()
}

/// Writes the records of the increment `snapshot`, with tombstones. Neighboring ranges share a file.
fn write_changes(
    snapshot: &Snapshot,
    directory: &Path,
    progress: &dyn ProgressReporter,
) -> Result<Vec<RangeEntry>> {
    let (parts, mut ranges, mut open_writer) = (&snapshot.parts, Vec::new(), None);
    for indexes in Vec::from_iter(0..parts.len()).chunks(MAX_DECODED_RANGE_COUNT) {
        let encode_part = |&index: &usize| {
            let mut entry = parts[index].header.clone();
            let bytes = entry.encode_items(snapshot.read_part(index)?.into_iter(), true);
            Ok((index, entry, bytes))
        };
        for (index, entry, bytes) in
            indexes.par_iter().map(encode_part).collect::<Result<Vec<_>>>()?
        {
            let mut writer = open_writer.take().map(Ok).unwrap_or_else(|| {
                let file_number = ranges.len() as u64 + 1;
                let header = RangeEntry { file_number, ..RangeEntry::create_union() };
                RangeWriter::create(directory, RangeEntry { keys: entry.keys.clone(), ..header })
            })?;
            if writer.append_range(&entry, &bytes)? < INCREMENT_FILE_SIZE && index + 1 < parts.len()
            {
                open_writer = Some(writer);
            } else {
                ranges.push(writer.finish_file()?);
            }
            progress.report_progress("writing files", index as u64 + 1, parts.len() as u64);
        }
    }
    Ok(ranges)
}

/// Replaces each file of the first round that has changed or split since.
fn write_final_files(
    snapshot: &Snapshot,
    directory: &Path,
    progress: &dyn ProgressReporter,
) -> Result<Vec<RangeEntry>> {
    let parts = &snapshot.parts;
    let finish_part = |index: usize| {
        let part = &parts[index];
        if let Some(entry) = part.find_unchanged_file() {
            return Ok(entry);
        }
        let mut writer = snapshot.create_file(directory, part)?;
        writer.write_items(snapshot.read_part(index)?.into_iter())?;
        writer.finish_file()
    };
    let mut ranges = Vec::new();
    for indexes in Vec::from_iter(0..parts.len()).chunks(MAX_DECODED_RANGE_COUNT) {
        let entries = indexes.par_iter().map(|&index| finish_part(index));
        ranges.extend(entries.collect::<Result<Vec<_>>>()?);
        progress.report_progress("writing files", ranges.len() as u64, parts.len() as u64);
    }
    let file_numbers = HashSet::<_>::from_iter(ranges.iter().map(|entry| entry.file_number));
    let mut replaced =
        snapshot.base_files.iter().filter(|base| !file_numbers.contains(&base.file_number));
    replaced.try_for_each(|base| remove_file(directory, base))?;
    Ok(ranges)
}
