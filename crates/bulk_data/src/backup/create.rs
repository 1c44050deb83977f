//! Writes a snapshot as one file per range, and then the manifest.

use std::collections::HashSet;
use std::path::Path;

use epochkv_client::{AdminClient, ClientOptions};
use rayon::prelude::*;

use super::BackupSummary;
use super::manifest::{Manifest, RangeEntry};
use super::output_directory::DirectoryClaim;
use super::range_file::remove_file;
use super::snapshot::{Snapshot, SnapshotScope};
use crate::{ProgressReporter, Result};

/// Writes a backup to `directory`, which must be empty or absent. It holds whole transactions, and every write that was
/// acknowledged before the call.
pub async fn create_backup(
    admin: &AdminClient,
    directory: &Path,
    progress: &dyn ProgressReporter,
) -> Result<BackupSummary> {
    let started_at_ms = admin.get_cluster_time_ms().await?;
    let cluster_id = admin.get_cluster_id().await?;
    let admin = &connect_all_nodes(admin, cluster_id).await?;
    let _claim = DirectoryClaim::create(directory)?;
    let snapshot =
        Snapshot::read_cluster(admin, SnapshotScope::Backup(directory), progress).await?;
    let finished_at_ms = admin.get_cluster_time_ms().await?;
    let ranges = write_final_files(&snapshot, directory, progress)?;
    let manifest =
        Manifest { cluster_id, started_at_ms, finished_at_ms, ranges, incomplete_keys: Vec::new() };
    manifest.save(directory)?;
    Ok(manifest.get_summary())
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
    for indexes in Vec::from_iter(0..parts.len()).chunks(crate::MAX_DECODED_RANGE_COUNT) {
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
