//! Reads one data directory, also from damaged files. It changes no file.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::{
    BootId, Closing, DiskTrust, Epoch, EpochLog, EpochNumber, KeyInterval, KeySet, NodeId, RangeId,
};
use epochkv_control::{ClusterVersion, IntervalMap, NodeInfo};
use epochkv_kv::MeasuredEnds;
use epochkv_storage::{FileSystem, Snapshots, StorageError};

use super::directory_view::{DirectoryView, ReadDigest, ViewEntry};
use super::histories::ReplicaOrigin;
use super::{LoggedCommits, SalvagedRange};
use crate::durability::OpenError;
use crate::durability::log_summary::LogSummary;
use crate::durability::replay::{Replayed, replay_directory};
use crate::durability::trust::find_member_boot;
use crate::format::Metadata;
use crate::{NodeConfig, Time};

/// The result of one reading of a data directory.
pub(super) struct DirectoryContent {
    /// Its remnants include those that earlier starts have saved.
    pub replayed: Replayed,
    pub damages: Vec<String>,
    /// `None` if no file has it.
    pub cluster_id: Option<u64>,
    has_uncertain_end: bool,
    may_lack_synced_frame: bool,
}

/// Replays `data`, and adds the result of each file operation to `digest`.
pub(super) fn read_directory<F: FileSystem>(
    data: &F,
    digest: &ReadDigest,
    keeps_undo_logs: bool,
) -> Result<DirectoryContent, OpenError> {
    let view = DirectoryView::open(data, digest)?;
    let summary = LogSummary::read(&view, ClusterVersion::LATEST)?;
    let (mut own_view, mut cluster_id) = (view.clone(), summary.cluster_id);
    let foreign_files = reject_foreign_snapshots(&mut own_view, &mut cluster_id)?;
    let replayed = replay_view(&own_view, &summary, keeps_undo_logs)?;
    let may_lack_synced_frame = summary.may_lack_last_frame();
    let has_uncertain_end = may_lack_synced_frame || summary.outline.has_invalid_last_frame();
    let mut damages: Vec<_> = replayed.log_damage.iter().cloned().collect();
    if damages.is_empty() && summary.outline.may_lack_synced_frame() {
        damages.push(format!(
            "the frame after log position {} is invalid; it was torn by a power loss, or damaged after its sync",
            summary.last_position
        ));
    }
    let unused_files =
        foreign_files.iter().filter(|(id, _)| !replayed.lost.contains_key(&RangeId(*id)));
    damages.extend(unused_files.map(|(id, reason)| format!("range {id}: {reason}")));
    damages.extend(replayed.lost.iter().map(|(id, reason)| format!("range {id}: {reason}")));
    let mut content = DirectoryContent {
        replayed,
        damages,
        cluster_id,
        has_uncertain_end,
        may_lack_synced_frame,
    };
    // A start that has set aside another cluster's snapshot may have saved the records of that file.
    let foreign_ids = content.add_earlier_states(&view)?;
    let (files, mut saved) = (Snapshots::for_salvaged(view), Vec::new());
    for id in files.list()? {
        match SalvagedRange::read_file(&files, id) {
            Ok(range) if foreign_ids.contains(&range.description.range.0) => {}
            Ok(file) => saved.push(file),
            Err(OpenError::Storage(error)) if error.is_damage() => {
                content.damages.push(error.to_string())
            }
            Err(error) => return Err(error),
        }
    }
    content.add_saved_remnants(saved);
    Ok(content)
}

impl DirectoryContent {
    /// Adds the remnants of the salvaged files.
    fn add_saved_remnants(&mut self, mut saved: Vec<SalvagedRange>) {
        let remnants = &mut self.replayed.remnants;
        let collect_keys = |has_lost_records: bool| -> KeySet {
            let descriptions = remnants.iter().map(|remnant| &remnant.description);
            (descriptions.filter(|description| (description.horizon_s == 0) == has_lost_records))
                .flat_map(|description| description.intervals.clone())
                .collect()
        };
        // No release has repeated a write if the set-aside snapshot has all of its request records.
        let exact_keys = collect_keys(false).compute_difference(&collect_keys(true));
        for SalvagedRange { description, history, .. } in &mut saved {
            let keys = KeySet::from_iter(description.intervals.clone());
            history.may_repeat_writes &= !keys.compute_difference(&exact_keys).is_empty();
            if history.may_repeat_writes {
                let reason = format!(
                    "an earlier release has saved a remnant of range {} that may have applied a retry again, so it is used only for keys that no other file has",
                    description.range
                );
                description.defect = Some(reason.clone());
                self.damages.push(reason);
            }
        }
        remnants.extend(saved);
    }
}

/// Rejects each snapshot of `view` that does not belong to `cluster_id`, and returns those with the reason. An unknown
/// `cluster_id` becomes that of the snapshots, if they agree.
pub(super) fn reject_foreign_snapshots<F: FileSystem>(
    view: &mut DirectoryView<F>,
    cluster_id: &mut Option<u64>,
) -> Result<Vec<(u64, String)>, StorageError> {
    let snapshots = Snapshots::new(view.clone());
    let read_cluster_id = |id| Some((id, snapshots.read(id).ok()?.0.cluster_id));
    let mut files = Vec::from_iter(snapshots.list()?.into_iter().filter_map(read_cluster_id));
    files.retain(|&(_, cluster_id)| cluster_id != 0);
    if files.windows(2).all(|pair| pair[0].1 == pair[1].1) {
        *cluster_id = cluster_id.or(files.first().map(|file| file.1));
    }
    files.retain(|file| Some(file.1) != *cluster_id);
    let expected = cluster_id
        .map_or("other snapshots do not".into(), |id| format!("the directory to cluster {id}"));
    let reject_file = |(id, actual)| {
        let reason = format!("the snapshot belongs to cluster {actual}, and {expected}");
        view.get_entries_mut()
            .insert(snapshots.format_name(id), ViewEntry::Rejected(reason.clone()));
        (id, reason)
    };
    Ok(files.into_iter().map(reject_file).collect())
}

/// Replays `data`, whose log has `summary`, as the node that has written it.
pub(super) fn replay_view<F: FileSystem>(
    data: &DirectoryView<F>,
    summary: &LogSummary,
    keeps_undo_logs: bool,
) -> Result<Replayed, OpenError> {
    let id = match summary.node {
        Some(node) => node,
        None => find_snapshot_writer(data)?.unwrap_or(NodeId(0)),
    };
    let (region, host, peer_address, grpc_address) = Default::default();
    let config = NodeConfig {
        cluster_name: String::new(),
        info: NodeInfo { id, region, host, peer_address, grpc_address },
        seeds: Vec::new(),
        settings: Default::default(),
        supported_version: ClusterVersion::LATEST,
    };
    replay_directory(config, BootId(0), data, summary, Time::default(), keeps_undo_logs)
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
    /// The ends of the durations that outlast their deadlines, by the log.
    pub measured_ends: MeasuredEnds,
    pub(super) replicas: Vec<SurveyedReplica>,
    /// Their stores are empty.
    pub(super) remnants: Vec<SalvagedRange>,
    pub(super) commits: LoggedCommits,
    /// Those of the usable replicas, with that of the configuration log.
    pub(super) origins: Vec<ReplicaOrigin>,
    /// `None` for a directory that is left out.
    pub(super) metadata: Option<Metadata>,
    cluster_id: Option<u64>,
    /// Whether the log may end as it does because of a power loss, or because of damage.
    has_uncertain_end: bool,
    /// The end is uncertain, and `synced-position` does not show that it lacks no synced frame.
    may_lack_synced_frame: bool,
    has_damaged_log: bool,
    /// The number and the trust level of the latest replica of each key.
    latest_epochs: IntervalMap<(EpochNumber, DiskTrust)>,
    /// The highest epoch number that a replica, a remnant, a split or the configuration shows for each key.
    known_epochs: IntervalMap<EpochNumber>,
    /// The last epoch of each replica that the node has removed.
    removed_ranges: BTreeMap<RangeId, EpochNumber>,
    /// The ranges whose replica has been discarded for damage.
    lost_ranges: BTreeSet<RangeId>,
}

fn collect_known_epochs(Replayed { node, remnants, .. }: &Replayed) -> IntervalMap<EpochNumber> {
    let mut epochs = IntervalMap::default();
    let mut insert_epoch =
        |keys: &KeyInterval, number: EpochNumber| epochs.insert(keys, number.0, number);
    for range in node.ranges.iter() {
        match range.data.durable.state.find_configuration() {
            Some(state) => (state.get_directory().iter_routes())
                .for_each(|route| insert_epoch(&route.interval, route.number)),
            None => insert_epoch(&range.data.interval, range.data.epoch_number),
        }
    }
    for SalvagedRange { description, .. } in remnants {
        description.intervals.iter().for_each(|keys| insert_epoch(keys, description.epoch_number));
    }
    let splits = node.ranges.removed.values().flat_map(|removed| &removed.split);
    for part in splits.flat_map(|closing| &closing.successors) {
        insert_epoch(&part.interval, part.number);
    }
    epochs
}

impl DirectorySurvey {
    /// Returns the survey of a directory that is left out for `damage`.
    pub(super) fn from_damage(damage: String) -> Self {
        Self { damages: vec![damage], ..Self::default() }
    }

    pub(super) fn from_content(content: DirectoryContent) -> Self {
        let known_epochs = collect_known_epochs(&content.replayed);
        let DirectoryContent {
            replayed,
            damages,
            cluster_id,
            has_uncertain_end,
            may_lack_synced_frame,
        } = content;
        let Replayed { node, lost, remnants, mut commits, log_damage, .. } = replayed;
        let (mut replicas, mut latest_epochs) = (Vec::new(), IntervalMap::default());
        for range in node.ranges.iter().filter(|range| range.data.id != RangeId::CONFIGURATION) {
            let number = range.data.epoch_number;
            let trust =
                if log_damage.is_some() { DiskTrust::Unusable } else { range.replica.get_trust() };
            latest_epochs.insert(&range.data.interval, number.0, (number, trust));
            commits.add_log(range.replica.get_log());
            replicas.push(SurveyedReplica { log: range.replica.get_log().clone(), trust });
        }
        let removed = node.ranges.removed.iter();
        Self {
            damages,
            measured_ends: node.context.durations.export_ends(&KeyInterval::default(), None),
            replicas,
            remnants: remnants
                .into_iter()
                .map(|remnant| SalvagedRange { store: Default::default(), ..remnant })
                .collect(),
            commits,
            origins: node.ranges.iter().filter_map(ReplicaOrigin::from_replica).collect(),
            metadata: Some(node.context.get_metadata().clone()),
            cluster_id,
            has_uncertain_end,
            may_lack_synced_frame,
            has_damaged_log: log_damage.is_some(),
            latest_epochs,
            known_epochs,
            removed_ranges: removed.map(|(&id, removed)| (id, removed.epoch_number)).collect(),
            lost_ranges: lost.into_keys().chain(node.ranges.iter_lost_ranges()).collect(),
        }
    }

    /// Returns the cluster, unless no file has it.
    pub fn find_cluster_id(&self) -> Option<u64> {
        self.cluster_id
    }

    /// Returns the `cluster_name` with which the node has last run, unless that was below cluster version 6.
    pub fn find_cluster_name(&self) -> Option<&str> {
        self.metadata
            .as_ref()
            .filter(|metadata| metadata.cluster_id.is_some())?
            .extension
            .cluster_name
            .as_deref()
    }

    /// Returns the cluster version of a directory with a usable replica.
    pub fn find_cluster_version(&self) -> Option<ClusterVersion> {
        self.metadata
            .as_ref()
            .filter(|_| !self.origins.is_empty())
            .map(|metadata| metadata.format_version)
    }

    /// Returns the highest epoch number that the directory shows for a key of `intervals`.
    pub(super) fn find_latest_epoch_number(
        &self,
        intervals: &[KeyInterval],
    ) -> Option<EpochNumber> {
        let known = intervals.iter().flat_map(|keys| self.known_epochs.iter_overlapping(keys));
        known.map(|(_, &number)| number).filter(|number| number.0 > 0).max()
    }

    pub(super) fn find_node(&self) -> Option<NodeId> {
        Some(self.metadata.as_ref()?.node)
    }

    /// Returns whether the directory shows an epoch or a command beyond `closing`, which a salvage has selected for `epoch`.
    /// A majority accepts a closing before its successors exist, and opens those before they end.
    pub(super) fn has_epoch_beyond(&self, epoch: &Epoch, closing: &Closing) -> bool {
        let has_ended = |epoch: &Epoch| {
            let is_member = self.find_node().is_some_and(|node| epoch.find_member(node).is_some());
            // A copy on another node can be removed while its epoch runs.
            let has_removal = (self.removed_ranges.get(&epoch.range)).is_some_and(|&number| {
                number > epoch.number || (is_member && number == epoch.number)
            });
            let mut known = self.known_epochs.iter_overlapping(&epoch.interval);
            has_removal || known.any(|(_, &number)| number > epoch.number)
        };
        // A remnant does not show which of its commands were acknowledged.
        let has_commands = |successor: &Epoch| {
            self.remnants.iter().any(|SalvagedRange { description: remnant, .. }| {
                remnant.range == successor.range
                    && remnant.epoch_number >= successor.number
                    && remnant.command_count > 0
            })
        };
        closing.successors.iter().any(|successor| has_ended(successor) || has_commands(successor))
            || (closing.successors.is_empty() && has_ended(epoch))
    }

    /// Returns whether a last frame that is invalid or cut off, or that a start has dropped, may have held a record of `epoch`.
    pub(super) fn may_lack_frame(&self, epoch: &Epoch) -> bool {
        self.has_uncertain_end || self.may_lack_synced_frame(epoch)
    }

    /// Returns whether such a frame may also have been synced.
    pub(super) fn may_lack_synced_frame(&self, epoch: &Epoch) -> bool {
        self.may_lack_synced_frame
            || self.metadata.as_ref().is_some_and(|metadata| {
                // A member that the epoch does not name has no votes in it.
                let boot = find_member_boot(epoch, metadata.node);
                boot.is_some() && metadata.has_dropped_frame_since(boot)
            })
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

#[cfg(test)]
mod tests {
    use epochkv_consensus::{Ballot, Closing, Member, ProtocolKind, Record};

    use super::*;
    use crate::durability::salvage::closing::close_epoch;
    use crate::durability::salvage::plan::SalvagePlan;
    use crate::durability::trust::tests::create_metadata;

    /// Nodes 1 and 2 have accepted a switch. Only node 3 has opened the next epoch, and its snapshot is damaged.
    #[test]
    fn intact_majority_outranks_a_remnant_of_an_epoch_without_commands() {
        let members = [1, 2, 3].map(|node| Member { node: NodeId(node), boot: Some(BootId(1)) });
        let epoch = Epoch::create_initial(
            RangeId(1),
            members.into(),
            ProtocolKind::MultiPaxos { leader: 0 },
        );
        let mut log = EpochLog::new(epoch.clone(), 0);
        let successors = vec![Epoch { number: EpochNumber(2), ..epoch.clone() }];
        let closing = Closing { successors, ..Closing::from_all_instances(&log, &[]) };
        log.apply(Record::Accept(Ballot { round: 1, member: 0, boot: BootId(1) }, closing.into()));
        for command_count in [0, 1] {
            let mut surveys = [1, 2, 3].map(|node| DirectorySurvey {
                metadata: Some(Metadata {
                    node: NodeId(node),
                    boots: vec![(BootId(1), DiskTrust::Trusted)],
                    ..create_metadata()
                }),
                ..DirectorySurvey::default()
            });
            for survey in &mut surveys[..2] {
                survey
                    .replicas
                    .push(SurveyedReplica { log: log.clone(), trust: DiskTrust::Trusted });
            }
            surveys[2].lost_ranges.insert(epoch.range);
            let description = crate::SalvageDescription {
                range: epoch.range,
                epoch_number: EpochNumber(2),
                command_count,
                horizon_s: 0,
                intervals: vec![epoch.interval.clone()],
                defect: Some("damage".into()),
            };
            let (store, history) = Default::default();
            surveys[2].remnants.push(SalvagedRange { description, store, history });
            assert!(SalvagePlan::new(&surveys, true).has_source_in(0));
            assert_eq!(SalvagePlan::new(&surveys, true).has_source_in(2), command_count > 0);
        }
    }

    /// Nodes 1 and 2 have accepted a move to nodes 4, 5 and 3. The lost end of node 4 may have opened that epoch.
    #[test]
    fn uncertain_end_of_a_move_target_leaves_the_range_incomplete() {
        let create_epoch = |nodes: [u32; 3]| {
            let members = nodes.map(|node| Member { node: NodeId(node), boot: Some(BootId(1)) });
            Epoch::create_initial(
                RangeId(1),
                members.into(),
                ProtocolKind::MultiPaxos { leader: 0 },
            )
        };
        let mut log = EpochLog::new(create_epoch([1, 2, 3]), 0);
        let successors = vec![Epoch { number: EpochNumber(2), ..create_epoch([4, 5, 3]) }];
        let closing = Closing { successors, ..Closing::from_all_instances(&log, &[]) };
        log.apply(Record::Accept(Ballot { round: 1, member: 0, boot: BootId(1) }, closing.into()));
        let replica = SurveyedReplica { log, trust: DiskTrust::Trusted };
        for has_uncertain_end in [false, true] {
            let surveys = [1, 2, 4, 5].map(|node| DirectorySurvey {
                metadata: Some(Metadata {
                    node: NodeId(node),
                    boots: vec![(BootId(1), DiskTrust::Trusted)],
                    ..create_metadata()
                }),
                has_uncertain_end: has_uncertain_end && node == 4,
                ..DirectorySurvey::default()
            });
            let defect = close_epoch(&[(0, &replica), (1, &replica)], &surveys, true).defect;
            assert_eq!(defect.is_some(), has_uncertain_end, "{defect:?}");
        }
    }
}
