//! Starts a node from its disk. What is damaged there is set aside, and costs only the replicas that depend on it.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, DiskTrust, LogPosition, NodeId, RangeId};
use epochkv_storage::{FileSystem, Log, LogOutline, SnapshotHeader, Snapshots, StorageError};

use super::checkpoint::create_header;
use super::disk::write_files;
use super::file_queue::FileQueue;
use super::log_summary::LogSummary;
use super::migration::migrate_directory;
use super::replay::{RecoveredNode, Replayed, replay_directory};
use super::salvage::{SalvagedRange, find_snapshot_writer};
use super::trust::{MarkerComparison, assess_boot};
use super::{Checkpointer, PositionFiles, SetAsideFiles, SnapshotWorker, Storage, TrustAssessor};
use crate::range::SnapshotError;
use crate::{ClusterVersion, NodeConfig, Time};

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The disk failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The data directory is another node's.
    #[error(
        "the data directory belongs to node {actual}, and the configuration has node_id {expected}"
    )]
    ForeignDirectory {
        /// The configured node.
        expected: NodeId,
        /// The directory's node.
        actual: NodeId,
    },
    /// The data passes its checksums, but this release cannot read it. It is left untouched.
    #[error("this release cannot read the data directory: {0}")]
    Format(String),
    /// The disk has no room for the records that the start must save before it stops using a damaged file.
    #[error(
        "the data directory is damaged, and its disk has no room to save the readable records ({0}); enlarge the disk, or empty the directory if `cluster status` shows a majority for every range"
    )]
    DamagedAndFull(StorageError),
}

impl OpenError {
    /// Converts an `error` of a write that saves the records of a damaged directory.
    fn from_save_error(error: StorageError) -> Self {
        if error.is_disk_full() { Self::DamagedAndFull(error) } else { error.into() }
    }
}

impl From<postcard::Error> for OpenError {
    fn from(error: postcard::Error) -> Self {
        Self::Format(error.to_string())
    }
}

impl From<SnapshotError> for OpenError {
    fn from(error: SnapshotError) -> Self {
        Self::Format(error.to_string())
    }
}

/// A step that the recovery is about to take, after it has read the data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryStep {
    /// Reads the position files, and changes nothing.
    ReadPositionFiles,
    /// Follows `ReadPositionFiles`, and erases the marker's stop record.
    UpdateMarker,
}

/// Does the work of [`crate::open_node`].
pub(crate) fn recover_node<F: FileSystem>(
    config: NodeConfig,
    boot: BootId,
    data: F,
    marker: (F, &str, &str),
    position_files: PositionFiles<F>,
    now: Time,
    observe_step: impl Fn(RecoveryStep),
) -> Result<(RecoveredNode, Storage<F>, SnapshotWorker<F>), OpenError> {
    let mut summary = LogSummary::read(&data, config.supported_version)?;
    let owner = summary.node.map_or_else(|| find_snapshot_writer(&data), |node| Ok(Some(node)))?;
    if let Some(actual) = owner.filter(|&owner| owner != config.info.id) {
        return Err(OpenError::ForeignDirectory { expected: config.info.id, actual });
    }
    let marker_location = (&marker.0, marker.1, marker.2);
    if summary.may_have_stale_synced_position()
        && MarkerComparison::read(&config, marker_location, summary.log_id, summary.last_position)
            .is_log_complete()
    {
        tracing::warn!(
            "the marker matches the log, so synced-position belongs to a replaced log and is removed"
        );
        epochkv_storage::remove_synced_position(&data)?;
        summary = LogSummary::read(&data, config.supported_version)?;
    }
    let Replayed {
        mut node,
        mut files,
        mut appended_files,
        rejected_files,
        lost,
        remnants,
        log_damage,
        record_version,
        ..
    } = replay_directory(config, boot, &data, &summary, now, false)?;

    let unknown_file = files.iter().find(|&(&id, &header)| summary.has_unknown_writer(id, header));
    let unknown_range = unknown_file.map(|(id, _)| id.0);

    Snapshots::new(data.clone()).remove_temporary_files()?;
    // The next checkpoint relies on the increments that this start has found.
    appended_files.retain(|id, _| files.contains_key(id));
    Snapshots::new(data.clone()).sync_files(appended_files.keys().map(|id| id.0))?;
    // A crash before the first batch is synced leaves these files missing, which the next start treats alike.
    if !lost.is_empty() || !rejected_files.is_empty() {
        (remnants.into_iter().try_for_each(|remnant| remnant.write_file(&data)))
            .map_err(OpenError::from_save_error)?;
        set_aside_snapshots(&rejected_files, &data, &mut node)?;
    }
    let (mut salvage_position, mut outline) = (None, summary.outline.clone());
    if let Some(reason) = &log_damage {
        tracing::error!(
            reason,
            "the log is damaged; every replica is unusable until it has caught up"
        );
        let position = save_replicas(&mut node, &mut files, record_version, &data);
        salvage_position = Some(position.map_err(OpenError::from_save_error)?);
        if summary.damage.is_some() {
            epochkv_storage::set_aside_log(&data, boot.0)?;
            outline = LogOutline::default();
        }
    }
    let log = Log::open_after_reading(data.clone(), &outline)?;
    let host = node.context.get_config().info.host.clone();
    node.context.links.set_clock_source(&host, marker.2);
    migrate_directory(&data, &mut node.context)?;
    let mut metadata = node.context.get_metadata().clone();
    metadata.format_version = metadata.format_version.max(record_version);
    node.context.replay_metadata(metadata);
    let may_lack_frame = summary.may_lack_last_frame();
    let (marker, recorder) = assess_boot(
        &mut node,
        marker,
        log_damage.is_some(),
        may_lack_frame,
        position_files,
        observe_step,
    )?;
    if let Some(range) = unknown_range {
        // A peer's file would hide this node's votes, as a rollback does.
        tracing::warn!(range, "the log does not show that this node wrote the version 1 snapshot");
        TrustAssessor::new(&mut node.ranges, &mut node.context).distrust_marker();
    }
    node.context.exempt_records(node.context.get_metadata().extension.exempt_record_bytes);
    // The trust level is durable, so the quarantine also outlasts a restart that finds sound files.
    for range in node.ranges.iter_mut() {
        range.data.is_quarantined = range.replica.get_trust() == DiskTrust::Unusable;
    }
    node.checkpointer = Checkpointer::new(files, appended_files);
    node.checkpointer.request_missing_boots(&summary, &mut node.ranges);
    if let Some(position) = salvage_position {
        node.context.log.record_batch(LogPosition(position), 0);
        node.checkpointer.log_files(&mut node.context);
    }
    for (id, reason) in &lost {
        tracing::error!(range = id.0, reason, "the replica is lost, and is rebuilt from its peers");
        node.context.count_event("replica_lost");
    }
    if !lost.is_empty() {
        node.ranges.log_losses(lost.into_keys().collect(), &mut node.context);
    }
    let has_set_aside_files = !epochkv_storage::list_set_aside_files(&data)?.is_empty();
    let remnants = SalvagedRange::read_extents(&data)?;
    node.set_aside_files =
        SetAsideFiles::new(has_set_aside_files, remnants, node.context.get_time_us());
    node.context.restore_directory();
    Ok((node, Storage { log, marker, position_recorder: recorder.into() }, SnapshotWorker { data }))
}

fn set_aside_snapshots<F: FileSystem>(
    reasons: &BTreeMap<RangeId, String>,
    data: &F,
    node: &mut RecoveredNode,
) -> Result<(), StorageError> {
    for (id, reason) in reasons {
        tracing::error!(range = id.0, reason, "the snapshot is set aside");
        node.context.count_event("damaged_snapshot_found");
    }
    let ids: Vec<_> = reasons.keys().map(|id| id.0).collect();
    epochkv_storage::set_aside_snapshots(data, &ids, node.context.get_boot().0)
}

/// Makes the replicas independent of a damaged log, by writing each that has changed since its file. Returns the new
/// files' position. It is beyond the end of the log, so a start after a crash finds the damage again.
fn save_replicas<F: FileSystem>(
    node: &mut RecoveredNode,
    files: &mut BTreeMap<RangeId, SnapshotHeader>,
    record_version: ClusterVersion,
    data: &F,
) -> Result<u64, StorageError> {
    let positions = files.values().map(|header| LogPosition(header.position));
    let position = positions.fold(node.context.log.get_last_position(), Ord::max) + 1;
    let mut header = create_header(position, &node.context);
    header.cluster_version = header.cluster_version.max(record_version.0);
    for range in node.ranges.iter_mut().filter(|range| range.data.dirty_since.is_some()) {
        range.replica.lower_trust(DiskTrust::Unusable);
    }
    let mut queue = FileQueue::search_files(&node.ranges, LogPosition(u64::MAX));
    while let Some(group) = queue.take_group(&mut node.ranges, 0, |_| false, |_| None) {
        files.extend(group.files.iter().map(|file| (file.id, header)));
        write_files(data, header, group.files, &|_| ())?;
    }
    Ok(position.0)
}
