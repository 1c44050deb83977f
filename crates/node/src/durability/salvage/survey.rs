//! Reads one data directory, also from damaged files. It changes no file.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::{BootId, DiskTrust, Epoch, EpochLog, EpochNumber, NodeId, RangeId};
use epochkv_control::{ClusterVersion, IntervalMap, NodeInfo};
use epochkv_storage::{FileSystem, Snapshots, StorageError};

use super::directory_view::{DirectoryView, ReadDigest};
use super::{SalvageDescription, SalvagedRange};
use crate::durability::OpenError;
use crate::durability::log_summary::LogSummary;
use crate::durability::replay::{Replayed, replay_directory};
use crate::format::Metadata;
use crate::{NodeConfig, Time};

/// The result of one reading of a data directory.
pub(super) struct DirectoryContent {
    /// Its remnants include those that earlier starts have saved.
    pub replayed: Replayed,
    damages: Vec<String>,
}

/// Replays `data`, and adds the result of each file operation to `digest`.
pub(super) fn read_directory<F: FileSystem>(
    data: &F,
    digest: &ReadDigest,
) -> Result<DirectoryContent, OpenError> {
    let data = &DirectoryView::open(data, digest)?;
    let summary = LogSummary::read(data, ClusterVersion::LATEST)?;
    let id = match summary.node {
        Some(node) => node,
        None => find_snapshot_writer(data)?.unwrap_or(NodeId(0)),
    };
    let (region, host, peer_address, grpc_address) = Default::default();
    let config = NodeConfig {
        info: NodeInfo { id, region, host, peer_address, grpc_address },
        seeds: Vec::new(),
        settings: Default::default(),
        supported_version: ClusterVersion::LATEST,
    };
    let mut replayed = replay_directory(config, BootId(0), data, &summary, Time::default())?;
    let mut damages: Vec<_> = replayed.log_damage.iter().cloned().collect();
    damages.extend(replayed.lost.iter().map(|(id, reason)| format!("range {id}: {reason}")));
    let files = Snapshots::for_salvaged(data.clone());
    for id in files.list()? {
        match SalvagedRange::read_file(&files, id) {
            Ok(range) => replayed.remnants.push(range),
            Err(OpenError::Storage(error)) if error.is_damage() => damages.push(error.to_string()),
            Err(error) => return Err(error),
        }
    }
    Ok(DirectoryContent { replayed, damages })
}

/// Returns the node that the first intact snapshot header names.
pub(crate) fn find_snapshot_writer<F: FileSystem>(
    data: &F,
) -> Result<Option<NodeId>, StorageError> {
    let snapshots = Snapshots::new(data.clone());
    let mut headers =
        snapshots.list()?.into_iter().filter_map(|id| Some(snapshots.read(id).ok()?.0));
    Ok(headers.find(|header| header.boot != 0).map(|header| NodeId(header.node)))
}

/// The replica of a key range, without its state.
#[derive(Debug)]
pub(super) struct SurveyedReplica {
    pub log: EpochLog,
    pub trust: DiskTrust,
}

/// What a data directory holds, without the states of its ranges.
#[derive(Debug, Default)]
pub struct DirectorySurvey {
    /// A description of each damage that was found.
    pub damages: Vec<String>,
    pub(super) replicas: Vec<SurveyedReplica>,
    pub(super) remnants: Vec<SalvageDescription>,
    /// `None` for a directory that is left out.
    metadata: Option<Metadata>,
    has_damaged_log: bool,
    /// The number and the trust level of the latest replica of each key.
    latest_epochs: IntervalMap<(EpochNumber, DiskTrust)>,
    /// The last epoch of each replica that the node has removed.
    removed_ranges: BTreeMap<RangeId, EpochNumber>,
    /// The ranges whose replica has been discarded for damage.
    lost_ranges: BTreeSet<RangeId>,
}

impl DirectorySurvey {
    /// Returns the survey of a directory that is left out for `damage`.
    pub(super) fn from_damage(damage: String) -> Self {
        Self { damages: vec![damage], ..Self::default() }
    }

    pub(super) fn from_content(DirectoryContent { replayed, damages }: DirectoryContent) -> Self {
        let Replayed { node, lost, remnants, log_damage, .. } = replayed;
        let (mut replicas, mut latest_epochs) = (Vec::new(), IntervalMap::default());
        for range in node.ranges.iter().filter(|range| range.data.id != RangeId::CONFIGURATION) {
            let number = range.data.epoch_number;
            let trust =
                if log_damage.is_some() { DiskTrust::Unusable } else { range.replica.get_trust() };
            latest_epochs.insert(&range.data.interval, number.0, (number, trust));
            replicas.push(SurveyedReplica { log: range.replica.get_log().clone(), trust });
        }
        let removed = node.ranges.removed.iter();
        Self {
            damages,
            replicas,
            remnants: remnants.into_iter().map(|remnant| remnant.description).collect(),
            metadata: Some(node.context.get_metadata().clone()),
            has_damaged_log: log_damage.is_some(),
            latest_epochs,
            removed_ranges: removed.map(|(&id, removed)| (id, removed.epoch_number)).collect(),
            lost_ranges: lost.into_keys().chain(node.ranges.iter_lost_ranges()).collect(),
        }
    }

    /// Returns the cluster, unless the log's record of it is lost.
    pub fn find_cluster_id(&self) -> Option<u64> {
        self.metadata.as_ref()?.cluster_id
    }

    pub(super) fn find_node(&self) -> Option<NodeId> {
        Some(self.metadata.as_ref()?.node)
    }

    /// Returns the trust level with which the directory shows that its node is a member of `epoch` and has not reached
    /// it, or `None` if it does not show that.
    pub(super) fn find_trust_before(&self, epoch: &Epoch) -> Option<DiskTrust> {
        let metadata = self.metadata.as_ref()?;
        let member = epoch.get_member(epoch.find_member(metadata.node)?);
        let iter_held = || self.latest_epochs.iter_overlapping(&epoch.interval);
        if self.has_damaged_log
            || self.lost_ranges.contains(&epoch.range)
            || self.removed_ranges.get(&epoch.range) >= Some(&epoch.number)
            || iter_held().any(|(_, &(number, _))| number >= epoch.number)
        {
            return None;
        }
        let trust = match member.boot {
            Some(boot) => metadata.find_trust(boot)?,
            None => iter_held().map(|(_, &(_, trust))| trust).max().unwrap_or(metadata.trust),
        };
        (trust != DiskTrust::Unusable).then_some(trust)
    }
}
