//! Writes a copy of every range to a file, and then the manifest.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use epochkv_api::KeyInterval;
use epochkv_client::{AdminClient, BackupStream, ClientOptions};

use super::BackupSummary;
use super::manifest::{Manifest, RangeEntry};
use super::output_directory::DirectoryClaim;
use super::range_copies::read_range_copies;
use super::range_file::RangeWriter;
use crate::{ProgressReporter, Result};

/// Writes a backup to `directory`, which must be empty or absent. It holds every write that was
/// acknowledged before the call, and is consistent per range.
pub async fn create_backup(
    admin: &AdminClient,
    directory: &Path,
    progress: &dyn ProgressReporter,
) -> Result<BackupSummary> {
    let started_at_ms = admin.get_cluster_time_ms().await?;
    let cluster_id = admin.get_cluster_id().await?;
    let admin = &connect_all_nodes(admin, cluster_id).await?;
    let _claim = DirectoryClaim::create(directory)?;
    let next_file_number = AtomicU64::new(1);
    let ranges = read_range_copies(admin, progress, async |stream, keys| {
        save_stream(stream, keys, directory, next_file_number.fetch_add(1, Ordering::Relaxed)).await
    })
    .await?;
    let finished_at_ms = admin.get_cluster_time_ms().await?;
    let manifest =
        Manifest { cluster_id, started_at_ms, finished_at_ms, ranges, incomplete_keys: Vec::new() };
    manifest.save(directory)?;
    Ok(manifest.get_summary())
}

/// Returns a client that fails over from the endpoints of `admin` to every other node of the cluster `cluster_id`.
pub(super) async fn connect_all_nodes(admin: &AdminClient, cluster_id: u64) -> Result<AdminClient> {
    let mut options = ClientOptions { cluster_id: Some(cluster_id), ..admin.get_options().clone() };
    for node in admin.get_directory().await?.iter_nodes() {
        if !options.endpoints.contains(&node.info.grpc_address) {
            options.endpoints.push(node.info.grpc_address.clone());
        }
    }
    Ok(AdminClient::new(options)?)
}

async fn save_stream(
    mut stream: BackupStream,
    keys: &KeyInterval,
    directory: &Path,
    file_number: u64,
) -> Result<RangeEntry> {
    let entry = RangeEntry {
        file_number,
        range_id: stream.epoch.range.0,
        epoch_number: stream.epoch.number,
        max_version: stream.version_floor,
        removed_ids: stream.removed_ids.clone(),
        reopened_keys: stream.reopened_keys.compute_intersection(&keys.into()),
        expired_ids: stream.expired_ids.clone(),
        ..RangeEntry::default()
    };
    let mut writer = RangeWriter::create(directory, entry)?;
    while let Some(items) = stream.receive_items().await? {
        writer.write_items(items.into_iter().filter(|item| keys.contains(&item.key)))?;
    }
    tokio::task::spawn_blocking(|| writer.finish_file()).await.expect("finish_file does not panic")
}
