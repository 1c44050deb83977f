//! A first pass over the log, which finds what it requires of the snapshot files.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::{LogPosition, NodeId, RangeId};
use epochkv_control::ClusterVersion;
use epochkv_storage::{FileSystem, SnapshotHeader};

use super::OpenError;
use super::parallel::{DecodedBatch, LogWindows};
use crate::format::LogRecord;

/// What the sound batches of a log say about its data directory.
#[derive(Debug, Default)]
pub(super) struct LogSummary {
    /// The owner, unless no metadata record is left.
    pub node: Option<NodeId>,
    cluster_id: Option<u64>,
    pub last_position: LogPosition,
    /// The first loss of batches.
    pub damage: Option<String>,
    /// The position of the latest checkpoint record.
    checkpoint_position: LogPosition,
    /// The position of each file at that checkpoint.
    pub required_files: BTreeMap<RangeId, LogPosition>,
    /// The boots that have written to the log since that checkpoint, and some earlier ones.
    boots: BTreeSet<u64>,
}

impl LogSummary {
    /// Reads the log of `data`, whose format version may not exceed `supported_version`.
    pub fn read<F: FileSystem>(
        data: &F,
        supported_version: ClusterVersion,
    ) -> Result<Self, OpenError> {
        let mut summary = Self::default();
        let is_selected = |record: &LogRecord| {
            matches!(record, LogRecord::Metadata(_) | LogRecord::Checkpoint(_))
        };
        for batch in LogWindows::open(data, is_selected)?.flatten() {
            match batch {
                Ok(batch) => summary.add_batch(batch, supported_version)?,
                Err(error) if error.is_damage() => {
                    summary.damage.get_or_insert(error.to_string());
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(summary)
    }

    fn add_batch(
        &mut self,
        DecodedBatch { position, records, error, .. }: DecodedBatch,
        supported_version: ClusterVersion,
    ) -> Result<(), OpenError> {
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
                    self.boots.extend(metadata.boots.last().map(|(boot, _)| boot.0));
                }
                LogRecord::Checkpoint(files) => {
                    self.checkpoint_position = position;
                    self.required_files = files.into_iter().collect();
                }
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
        if self.required_files.get(&range) == Some(&position) {
            return None;
        }
        // The checkpoint has truncated the records that follow an older file.
        if position < self.checkpoint_position {
            return Some(format!("the snapshot has the outdated log position {position}"));
        }
        // Positions repeat after a directory was emptied or rolled back.
        let lists_all_boots = self.damage.is_none() && position <= self.last_position;
        (boot != 0 && lists_all_boots && !self.boots.contains(&boot))
            .then(|| format!("the snapshot was written by boot {boot:x}, which the log lacks"))
    }
}
