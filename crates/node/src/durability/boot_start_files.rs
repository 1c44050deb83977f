//! Keeps the end positions of earlier boots across restarts below cluster version 4, whose log cannot hold them.
//!
//! The name of an empty file, which earlier releases ignore, has a boot and the last log position that its start found.
//! That holds for every log that lists the boot, so a file of another continuation of the log has no effect.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, LogPosition};
use epochkv_storage::{Caching, FileSystem, StorageError};

use super::trust::MAX_END_POSITION_COUNT;
use crate::ClusterVersion;
use crate::format::Metadata;

const NAME_PREFIX: &str = "boot-start-";

/// The files that a start has found.
#[derive(Debug)]
pub(super) struct BootStartFiles {
    start_positions: BTreeMap<BootId, LogPosition>,
}

impl BootStartFiles {
    /// Reads the file names of `data`.
    pub fn read<F: FileSystem>(data: &F) -> Result<Self, StorageError> {
        let parse_name = |name: &String| {
            let (boot, position) = name.strip_prefix(NAME_PREFIX)?.split_once('-')?;
            Some((BootId(u64::from_str_radix(boot, 16).ok()?), LogPosition(position.parse().ok()?)))
        };
        Ok(Self { start_positions: data.list_files()?.iter().filter_map(parse_name).collect() })
    }

    /// Restores the end positions that the log has omitted from `metadata`: those before its last boot. Call it before the
    /// running boot, whose start found `recovered_position`, joins the list.
    pub fn restore_end_positions(&self, metadata: &mut Metadata, recovered_position: LogPosition) {
        if metadata.format_version >= ClusterVersion::V4 {
            return;
        }
        let (mut end_position, mut end_positions) = (recovered_position, Vec::new());
        for pair in metadata.boots.windows(2).rev().take(MAX_END_POSITION_COUNT) {
            // A boot of an earlier release has no file. The start position of a later boot is then an upper bound.
            end_position = self.start_positions.get(&pair[1].0).copied().unwrap_or(end_position);
            end_positions.insert(0, (pair[0].0, end_position));
        }
        metadata.extension.log_ends.positions = end_positions;
    }

    /// Creates the file of the running boot, which is the last of `metadata` and has found `recovered_position`, and removes
    /// obsolete files. Call it before the boot's first batch.
    pub fn write<F: FileSystem>(
        mut self,
        data: &F,
        metadata: &Metadata,
        recovered_position: LogPosition,
    ) -> Result<(), StorageError> {
        if metadata.format_version < ClusterVersion::V4
            && let [_, .., (running_boot, _)] = metadata.boots[..]
        {
            for (boot, _) in metadata.boots.iter().rev().take(MAX_END_POSITION_COUNT) {
                self.start_positions.remove(boot);
            }
            let name = format_name(running_boot, recovered_position);
            match data.create_file(&name, Caching::Buffered).and_then(|_| data.sync_directory()) {
                // A missing file only raises a bound, so it must not prevent the start.
                Err(error) if error.is_disk_full() => {
                    tracing::warn!(%error, "cannot create {name}")
                }
                result => result?,
            }
        }
        (self.start_positions.into_iter())
            .try_for_each(|(boot, position)| data.remove_file(&format_name(boot, position)))
    }
}

fn format_name(boot: BootId, position: LogPosition) -> String {
    format!("{NAME_PREFIX}{:016x}-{}", boot.0, position.0)
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::DiskTrust;
    use epochkv_storage::MemoryFileSystem;

    use super::*;
    use crate::durability::trust::tests::create_metadata;

    /// Starts the last of `boots` at `position`. Returns the end positions of the others.
    fn start_boot(
        data: &MemoryFileSystem,
        boots: &[u64],
        position: u64,
    ) -> Result<Vec<u64>, StorageError> {
        let mut boots: Vec<_> =
            boots.iter().map(|&boot| (BootId(boot), DiskTrust::Trusted)).collect();
        let running_boot = boots.pop();
        let mut metadata =
            Metadata { format_version: ClusterVersion::V3, boots, ..create_metadata() };
        let files = BootStartFiles::read(data)?;
        files.restore_end_positions(&mut metadata, LogPosition(position));
        metadata.record_log_end(LogPosition(position));
        metadata.boots.extend(running_boot);
        files.write(data, &metadata, LogPosition(position))?;
        Ok(metadata.extension.log_ends.positions.iter().map(|(_, position)| position.0).collect())
    }

    #[test]
    fn boot_of_an_earlier_release_only_raises_the_end_position_of_its_predecessor() {
        let data = MemoryFileSystem::new();
        start_boot(&data, &[1, 2], 10).unwrap();
        // Boot 3 starts at position 20, and writes no file.
        start_boot(&data, &[1, 2, 3, 4], 30).unwrap();
        assert_eq!(start_boot(&data, &[1, 2, 3, 4, 5], 40).unwrap(), [10, 30, 30, 40]);
    }

    #[test]
    fn file_of_a_start_on_an_older_copy_is_ignored_and_removed() {
        let data = MemoryFileSystem::new();
        start_boot(&data, &[1, 2], 10).unwrap();
        assert_eq!(start_boot(&data, &[1, 3], 50).unwrap(), [50]);
        assert_eq!(data.list_files().unwrap(), ["boot-start-0000000000000003-50"]);
    }

    #[test]
    fn power_loss_before_the_first_batch_changes_no_end_position() {
        for (operation_count, seed) in
            (0..5).flat_map(|count| (0..8).map(move |seed| (count, seed)))
        {
            let data = MemoryFileSystem::new();
            start_boot(&data, &[1, 2], 10).unwrap();
            start_boot(&data, &[1, 2, 3], 20).unwrap();
            data.fail_after(Some(operation_count));
            assert_eq!(start_boot(&data, &[1, 2, 4], 20).is_ok(), operation_count >= 3);
            data.lose_power(seed);
            data.fail_after(None);
            assert_eq!(start_boot(&data, &[1, 2, 5], 20).unwrap(), [10, 20]);
            assert_eq!(data.list_files().unwrap().len(), 2);
        }
    }

    #[test]
    fn file_count_is_bounded_and_a_start_at_version_4_removes_all_files() {
        let (data, mut boots) = (MemoryFileSystem::new(), Vec::new());
        for boot in 1..=100 {
            let start_index = boots.len().saturating_sub(MAX_END_POSITION_COUNT);
            let expected: Vec<_> = boots[start_index..].iter().map(|boot| boot * 10).collect();
            boots.push(boot);
            assert_eq!(start_boot(&data, &boots, (boot - 1) * 10).unwrap(), expected);
        }
        assert_eq!(data.list_files().unwrap().len(), MAX_END_POSITION_COUNT);
        let boots = boots.iter().map(|&boot| (BootId(boot), DiskTrust::Trusted)).collect();
        let metadata = Metadata { format_version: ClusterVersion::V4, boots, ..create_metadata() };
        BootStartFiles::read(&data).unwrap().write(&data, &metadata, LogPosition(990)).unwrap();
        assert!(data.list_files().unwrap().is_empty());
    }
}
