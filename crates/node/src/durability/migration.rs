//! Raises a data directory of cluster version 1, 2 or 3 to the lowest version at which this release runs.
//!
//! Only the metadata changes, and it becomes durable with the boot's first batch. Old records and snapshots stay as they
//! are, so a start after a crash repeats the migration.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, LogPosition};
use epochkv_storage::{FileSystem, StorageError};

use super::trust::MAX_END_POSITION_COUNT;
use crate::ClusterVersion;
use crate::clock::stamp_history::HistoryGap;
use crate::context::NodeContext;
use crate::format::Metadata;
use crate::range::SnapshotBuilder;

/// Below version 4, release 0.3.0 put a boot that had dropped a frame in the name of an empty file.
const DROPPED_FRAME_PREFIX: &str = "dropped-frame-";
/// Like [`DROPPED_FRAME_PREFIX`], for a boot and the last log position that its start found.
const BOOT_START_PREFIX: &str = "boot-start-";

/// Raises the replayed metadata of `context`, which is from `data`. Call it after the log is opened, and before the running
/// boot joins the metadata.
pub(super) fn migrate_directory<F: FileSystem>(
    data: &F,
    context: &mut NodeContext,
) -> Result<(), StorageError> {
    let (mut metadata, names) = (context.get_metadata().clone(), data.list_files()?);
    if metadata.format_version >= ClusterVersion::OLDEST_RUNNING {
        // Opening the log has synced the metadata that replaces these files.
        let is_side_file = |name: &&String| {
            name.starts_with(DROPPED_FRAME_PREFIX) || name.starts_with(BOOT_START_PREFIX)
        };
        return names.iter().filter(is_side_file).try_for_each(|name| data.remove_file(name));
    }
    // A directory without a cluster has the default version, 1.
    if metadata.cluster_id.is_some() {
        tracing::warn!(
            "the data directory is migrated from cluster version {} to {}; this node refuses nodes below that version, so upgrade all of them",
            metadata.format_version,
            ClusterVersion::OLDEST_RUNNING
        );
        if metadata.format_version == ClusterVersion::V1 {
            metadata.extension.exempt_record_bytes = u64::MAX;
        }
    }
    let boot = context.get_boot();
    restore_end_positions(&mut metadata, &names, context.log.get_last_position());
    metadata.extension.log_ends.dropped_frame_boot = find_dropping_boot(&metadata, &names, boot);
    // No jump of the clocks was stored so far. The first stamp time replaces `u32::MAX`.
    metadata.extension.history_gap = Some(HistoryGap::advance_time(None, u32::MAX, Some(boot), 0));
    metadata.format_version = ClusterVersion::OLDEST_RUNNING;
    context.replay_metadata(metadata);
    Ok(())
}

/// Adapts a replayed `snapshot` that was written at `version`.
pub(super) fn migrate_snapshot(snapshot: &mut SnapshotBuilder, version: ClusterVersion) {
    if version == ClusterVersion::V2 {
        snapshot.get_store_mut().migrate_from_version_2();
    }
}

fn parse_boot(text: &str) -> Option<BootId> {
    u64::from_str_radix(text, 16).ok().map(BootId)
}

/// Sets the end positions of all boots of `metadata` but the last, whose log ends at `last_position`, from the file `names`.
fn restore_end_positions(metadata: &mut Metadata, names: &[String], last_position: LogPosition) {
    let parse_name = |name: &String| {
        let (boot, position) = name.strip_prefix(BOOT_START_PREFIX)?.split_once('-')?;
        Some((parse_boot(boot)?, LogPosition(position.parse().ok()?)))
    };
    let start_positions: BTreeMap<_, _> = names.iter().filter_map(parse_name).collect();
    let (mut end_position, mut end_positions) = (last_position, Vec::new());
    for pair in metadata.boots.windows(2).rev().take(MAX_END_POSITION_COUNT) {
        // For a boot without a file, the start position of a later boot is an upper bound.
        end_position = start_positions.get(&pair[1].0).copied().unwrap_or(end_position);
        end_positions.insert(0, (pair[0].0, end_position));
    }
    metadata.extension.log_ends.positions = end_positions;
}

/// Returns the latest boot that has dropped a frame, by the file `names`. `running_boot` stands for one that `metadata` lacks.
fn find_dropping_boot(
    metadata: &Metadata,
    names: &[String],
    running_boot: BootId,
) -> Option<BootId> {
    let parse_name = |name: &String| parse_boot(name.strip_prefix(DROPPED_FRAME_PREFIX)?);
    let dropping_boots: Vec<_> = names.iter().filter_map(parse_name).collect();
    if dropping_boots.iter().any(|&boot| metadata.find_trust(boot).is_none()) {
        return Some(running_boot);
    }
    metadata.boots.iter().map(|&(boot, _)| boot).rfind(|boot| dropping_boots.contains(boot))
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::DiskTrust;

    use super::*;

    fn create_metadata(boots: &[u64]) -> Metadata {
        let boots = boots.iter().map(|&boot| (BootId(boot), DiskTrust::Trusted)).collect();
        Metadata { boots, ..crate::durability::trust::tests::create_metadata() }
    }

    /// Boot 3 has written no file, and boot 9 has run on another copy of the directory.
    #[test]
    fn boot_without_a_file_only_raises_the_end_position_of_its_predecessor() {
        let mut metadata = create_metadata(&[1, 2, 3, 4, 5]);
        let names = [(2, 10), (4, 30), (9, 5)]
            .map(|(boot, position)| format!("boot-start-{boot:016x}-{position}"));
        restore_end_positions(&mut metadata, &names, LogPosition(50));
        let expected = [(1, 10), (2, 30), (3, 30), (4, 50)]
            .map(|(boot, position)| (BootId(boot), LogPosition(position)));
        assert_eq!(metadata.extension.log_ends.positions, expected);
    }

    #[test]
    fn dropped_frame_of_an_unknown_boot_counts_for_the_running_one() {
        let find_boot = |boots: &[u64]| {
            let names = Vec::from_iter(boots.iter().map(|id| format!("dropped-frame-{id:016x}")));
            find_dropping_boot(&create_metadata(&[0xc, 0xb, 0xa]), &names, BootId(7))
        };
        assert_eq!(find_boot(&[]), None);
        assert_eq!(find_boot(&[0xb, 0xc]), Some(BootId(0xb)));
        assert_eq!(find_boot(&[0xb, 0xf]), Some(BootId(7)));
    }
}
