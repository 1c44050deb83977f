//! A first pass over the log, which finds what it requires of the snapshot files.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, LogPosition, NodeId, RangeId};
use epochkv_control::ClusterVersion;
use epochkv_storage::{FileSystem, LogOutline, SnapshotHeader};

use super::OpenError;
use super::parallel::{DecodedBatch, LogWindows};
use super::trust::MAX_BOOT_COUNT;
use crate::format::LogRecord;

/// What the sound batches of a log say about its data directory.
#[derive(Debug, Default)]
pub(super) struct LogSummary {
    /// The owner, unless no metadata record is left.
    pub node: Option<NodeId>,
    pub cluster_id: Option<u64>,
    /// The log ID of the latest metadata record.
    pub log_id: u64,
    /// The cluster version of the latest metadata record.
    pub format_version: Option<ClusterVersion>,
    pub last_position: LogPosition,
    /// What every later reading of the log must find too.
    pub outline: LogOutline,
    /// The first loss of batches.
    pub damage: Option<String>,
    /// The position of the latest checkpoint record.
    checkpoint_position: LogPosition,
    /// The position of each file at that checkpoint.
    pub required_files: BTreeMap<RangeId, LogPosition>,
    /// The boot that wrote each of those files. It is empty if a release before 0.3.0 wrote the checkpoint.
    required_boots: BTreeMap<RangeId, BootId>,
    /// The boots of the latest metadata record, and those of the one before the latest checkpoint record.
    listed_boots: Vec<BootId>,
    checkpoint_boots: Vec<BootId>,
    /// A checkpoint record follows a gap, as after a start with a damaged log, which keeps the files of lost boots.
    may_have_lost_boots: bool,
    /// The checkpoint that truncated the log may be lost. Nothing then shows that a file from before the first batch is
    /// the base of the records that follow.
    pub may_lack_checkpoint: bool,
    /// The boot that wrote the batches from each position on, or `None` after lost or skipped positions.
    boots: BTreeMap<LogPosition, Option<u64>>,
}

impl LogSummary {
    /// Reads the log of `data`, whose format version may not exceed `supported_version`.
    pub fn read<F: FileSystem>(
        data: &F,
        supported_version: ClusterVersion,
    ) -> Result<Self, OpenError> {
        let mut summary = Self::default();
        let is_selected = |record: &LogRecord| {
            matches!(
                record,
                LogRecord::Metadata(_) | LogRecord::Checkpoint(_) | LogRecord::CheckpointBoots(_)
            )
        };
        let mut windows = LogWindows::open(data, is_selected)?;
        for batch in windows.by_ref().flatten() {
            match batch {
                Ok(batch) => summary.add_batch(batch, supported_version)?,
                Err(error) if error.is_damage() => {
                    summary.damage.get_or_insert(error.to_string());
                }
                Err(error) => return Err(error.into()),
            }
        }
        summary.may_lack_checkpoint = windows.may_lack_truncating_batch();
        summary.outline = windows.get_outline().clone();
        // An intact segment of an earlier release can end at its last frame.
        if summary.outline.is_truncated() && summary.format_version >= Some(ClusterVersion::V4) {
            let position = summary.last_position;
            summary.damage.get_or_insert(format!(
                "the newest segment is cut off after log position {position}"
            ));
        }
        Ok(summary)
    }

    /// Returns whether the log ends before the position in `synced-position`, and an earlier release may have written it.
    /// Such a release leaves that file in place when it replaces a damaged log.
    pub fn may_have_stale_synced_position(&self) -> bool {
        self.last_position.0 < self.outline.get_synced_position()
            && self.format_version.is_some_and(|version| version < ClusterVersion::V4)
    }

    /// Returns whether the log may have lost a synced last frame, unless a marker shows otherwise. Releases before 0.3.0 did
    /// not record the synced position, so an erased, overwritten or cut frame looks like one that was never written.
    pub fn may_lack_last_frame(&self) -> bool {
        self.outline.may_lack_synced_frame()
            || self.cluster_id.is_some() && self.format_version < Some(ClusterVersion::V4)
    }

    fn add_batch(
        &mut self,
        DecodedBatch { position, records, error, .. }: DecodedBatch,
        supported_version: ClusterVersion,
    ) -> Result<(), OpenError> {
        let follows_gap = position != self.last_position + 1;
        if follows_gap {
            self.boots.insert(self.last_position + 1, None);
        }
        self.last_position = position;
        for record in records {
            match record {
                LogRecord::Metadata(metadata) if metadata.format_version > supported_version => {
                    return Err(OpenError::Format(format!(
                        "it has format_version {}, above the supported version {supported_version}",
                        metadata.format_version
                    )));
                }
                LogRecord::Metadata(metadata) => {
                    (self.node, self.cluster_id) = (Some(metadata.node), metadata.cluster_id);
                    self.format_version = Some(metadata.format_version);
                    self.log_id = metadata.log_id;
                    self.boots.insert(position, metadata.boots.last().map(|(boot, _)| boot.0));
                    self.listed_boots = metadata.boots.iter().map(|&(boot, _)| boot).collect();
                }
                LogRecord::Checkpoint(files) => {
                    self.checkpoint_position = position;
                    self.checkpoint_boots.clone_from(&self.listed_boots);
                    self.may_have_lost_boots |= follows_gap;
                    self.required_files.clear();
                    self.required_boots.clear();
                    for (range, value) in files {
                        if let Some(earlier_value) = self.required_files.insert(range, value) {
                            self.required_boots.insert(range, BootId(earlier_value.0));
                        }
                    }
                }
                LogRecord::CheckpointBoots(boots) => self.required_boots.extend(boots),
                _ => {}
            }
        }
        error.map_or(Ok(()), Err)
    }

    /// Returns why the log of `node` does not continue the file of `range` that has `header`, if it does not.
    pub fn find_mismatch(
        &self,
        node: NodeId,
        range: RangeId,
        header: SnapshotHeader,
    ) -> Option<String> {
        let (position, boot) = (LogPosition(header.position), header.boot);
        // Another node's file holds that node's votes.
        if boot != 0 && header.node != node.0 {
            return Some(format!("the snapshot was written by node {}", header.node));
        }
        if header.cluster_id != 0 && self.cluster_id.is_some_and(|id| id != header.cluster_id) {
            return Some(format!("the snapshot belongs to cluster {}", header.cluster_id));
        }
        // Positions repeat after a directory was emptied or rolled back. A boot writes a file only at its own batches.
        if let Some(log_boot) = self.find_boot(position).filter(|&other| boot != 0 && other != boot)
        {
            return Some(format!(
                "the snapshot was written by boot {boot:x}, and its log position {position} by boot {log_boot:x}"
            ));
        }
        if self.required_files.get(&range) == Some(&position) {
            let expected = self.required_boots.get(&range).filter(|other| other.0 != boot)?.0;
            return Some(format!(
                "the snapshot was written by boot {boot:x}, and the checkpoint's by boot {expected:x}"
            ));
        }
        // The checkpoint has truncated the records that follow an older file.
        (position < self.checkpoint_position)
            .then(|| format!("the snapshot has the outdated log position {position}"))
    }

    /// Returns whether the checkpoint lists the file of `range` without its boot.
    pub fn lacks_required_boot(&self, range: RangeId) -> bool {
        self.required_files.contains_key(&range) && !self.required_boots.contains_key(&range)
    }

    /// Returns why a usable replica's file of `range` with `header` is not the one that a checkpoint without boots lists,
    /// if the metadata shows that. Other files can remain from boots whose metadata was lost to damage.
    pub fn find_unknown_boot(&self, range: RangeId, header: SnapshotHeader) -> Option<String> {
        let boot = header.boot;
        let is_list_complete =
            !self.may_have_lost_boots && (1..MAX_BOOT_COUNT).contains(&self.checkpoint_boots.len());
        let is_unknown = self.lacks_required_boot(range)
            && self.required_files[&range].0 == header.position
            && boot != 0
            && is_list_complete
            && !self.checkpoint_boots.contains(&BootId(boot));
        is_unknown.then(|| {
            format!("the snapshot was written by boot {boot:x}, which has not run on this log")
        })
    }

    /// Returns whether nothing shows that this node wrote the file of `range` that has `header`: it is of the first
    /// release, which names no writer, and the checkpoint does not list it. It may be from an interrupted checkpoint.
    pub fn has_unknown_writer(&self, range: RangeId, header: SnapshotHeader) -> bool {
        header.boot == 0 && self.required_files.get(&range) != Some(&LogPosition(header.position))
    }

    /// Returns the boot that wrote the batch at `position`, if the log shows it.
    fn find_boot(&self, position: LogPosition) -> Option<u64> {
        let (_, &boot) = self.boots.range(..=position).next_back()?;
        boot.filter(|_| position <= self.last_position)
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::DiskTrust;

    use super::*;
    use crate::durability::trust::tests::create_metadata;
    use crate::format::Metadata;

    /// Returns whether a file of `file_boot` is rejected by an earlier release's log, which starts at position 10, lists the
    /// boots 1 to `boot_count`, and has its checkpoint at `checkpoint_position`.
    fn is_rejected(file_boot: u64, boot_count: u64, checkpoint_position: u64) -> bool {
        let boots = (1..=boot_count).map(|boot| (BootId(boot), DiskTrust::Trusted)).collect();
        let metadata = LogRecord::Metadata(Box::new(Metadata { boots, ..create_metadata() }));
        let checkpoint = LogRecord::Checkpoint(vec![(RangeId(1), LogPosition(9))]);
        let mut summary = LogSummary::default();
        for (position, record) in [(10, metadata), (checkpoint_position, checkpoint)] {
            let (position, records) = (LogPosition(position), vec![record]);
            let batch = DecodedBatch { position, size: 0, records, error: None };
            summary.add_batch(batch, ClusterVersion::LATEST).unwrap();
        }
        let header = SnapshotHeader { position: 9, node: 1, boot: file_boot, ..Default::default() };
        assert_eq!(summary.find_mismatch(NodeId(1), RangeId(1), header), None);
        summary.find_unknown_boot(RangeId(1), header).is_some()
    }

    #[test]
    fn checkpoint_of_release_0_3_0_below_version_4_has_the_boots_as_first_entries() {
        let entries = [5, 9].map(|value| (RangeId(1), LogPosition(value)));
        let (position, records) = (LogPosition(10), vec![LogRecord::Checkpoint(entries.into())]);
        let mut summary = LogSummary::default();
        let batch = DecodedBatch { position, size: 0, records, error: None };
        summary.add_batch(batch, ClusterVersion::LATEST).unwrap();
        let has_mismatch = |boot| {
            let header = SnapshotHeader { position: 9, node: 1, boot, ..Default::default() };
            summary.find_mismatch(NodeId(1), RangeId(1), header).is_some()
        };
        assert_eq!([5, 6].map(has_mismatch), [false, true]);
    }

    #[test]
    fn checkpoint_without_boots_rejects_the_file_of_a_boot_that_has_not_run_on_the_log() {
        assert!(is_rejected(9_999, 2, 11));
        assert!(!is_rejected(1, 2, 11));
        assert!(!is_rejected(9_999, 1_025, 11), "the list may have dropped the boot");
        assert!(!is_rejected(9_999, 2, 12), "the gap may have held the boot");
    }
}
