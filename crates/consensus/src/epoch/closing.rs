//! Seal reports, and the closing that follows from a quorum of them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::dependency_rule::select_carried;
use crate::leaderless::Graph;
use crate::{
    Ballot, ClosingSummary, DiskTrust, Epoch, EpochLog, Frontier, InstanceId, MemberIndex,
    MemberSet, ProtocolKind, Status,
};

/// What the closing rule of dependency order needs to know about one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReportEntry {
    /// The instance.
    pub id: InstanceId,
    /// Its conflict key.
    #[serde(with = "postcard::fixint::le")]
    pub key_hash: u64,
    /// Its initial dependencies.
    pub initial: Frontier,
    /// The reporter's vote or knowledge.
    pub status: Status,
}

/// What a sealed member holds. It carries identifiers only; payloads are fetched where they are missing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// The evidence about the reporter's disk.
    pub trust: DiskTrust,
    /// Its collected prefix.
    pub collected: Frontier,
    /// The end of its lanes.
    pub end: Frontier,
    /// In dependency order, its entries.
    pub entries: Vec<ReportEntry>,
    /// The closing that it has accepted at the highest ballot.
    pub accepted: Option<(Ballot, Arc<Closing>)>,
}

impl Report {
    /// Returns what the holder of `log` reports.
    pub fn from_log(log: &EpochLog, trust: DiskTrust) -> Self {
        let entries = log.iter_entries().map(|(id, entry)| ReportEntry {
            id,
            key_hash: entry.instance.proposal.key_hash,
            initial: entry.instance.get_initial_dependencies(),
            status: entry.status,
        });
        let entries = if log.get_epoch().protocol == ProtocolKind::Dependency {
            entries.collect()
        } else {
            Vec::new()
        };
        let header = log.get_header();
        Self {
            trust,
            collected: header.collected,
            end: log.get_end(),
            entries,
            accepted: header.accepted.clone(),
        }
    }
}

/// The agreed end of an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closing {
    /// The highest collected prefix in the reports. Every named member has executed it.
    pub base: Frontier,
    /// The highest reported index of each lane. Later instances are dropped.
    pub end: Frontier,
    /// In dependency order, the carried instances above `base` with their final dependencies, sorted. `None` carries
    /// every instance up to `end`.
    pub carried: Option<Vec<(InstanceId, Frontier)>>,
    /// The next epoch, or the parts of a split in key order.
    pub successors: Vec<Epoch>,
}

impl Closing {
    /// Computes a closing without successors, or `None` if the reports of unverified members leave it ambiguous.
    ///
    /// In Multi-Paxos and timestamp order a command executes only once a majority holds it, and its position never
    /// changes, so carrying everything that was reported is safe.
    pub fn from_reports(
        epoch: &Epoch,
        reports: &[(MemberIndex, Report)],
        count_event: &mut dyn FnMut(&'static str),
    ) -> Option<Self> {
        Self::from_partly_intact_reports(epoch, reports, MemberSet::default(), count_event)
    }

    /// Like [`Self::from_reports`], but trusts the reporters in `presumed_intact` where the closing is ambiguous otherwise.
    pub(super) fn from_partly_intact_reports(
        epoch: &Epoch,
        reports: &[(MemberIndex, Report)],
        presumed_intact: MemberSet,
        count_event: &mut dyn FnMut(&'static str),
    ) -> Option<Self> {
        let base = reports.iter().map(|(_, report)| report.collected).reduce(Frontier::join)?;
        let end = reports.iter().map(|(_, report)| report.end).reduce(Frontier::join)?;
        let carried = match epoch.protocol {
            ProtocolKind::Dependency => {
                Some(select_carried(epoch, reports, presumed_intact, base, count_event)?)
            }
            ProtocolKind::MultiPaxos { .. } | ProtocolKind::Timestamp { .. } => None,
        };
        Some(Self { base, end, carried, successors: Vec::new() })
    }

    /// Returns the configuration log's record of this closing of `epoch`.
    pub fn summarize(&self, epoch: &Epoch) -> ClosingSummary {
        let reported_count = self.base.count_until(self.end);
        let carried = self.carried.as_ref().map_or(reported_count, |carried| carried.len() as u64);
        let digest = xxhash_rust::xxh3::xxh3_64(
            &postcard::to_stdvec(self).expect("a closing is serializable"),
        );
        ClosingSummary {
            range: epoch.range,
            number: epoch.number,
            digest,
            carried,
            dropped: reported_count - carried,
        }
    }

    /// Returns the final dependencies of `id` if dependency order carries it.
    fn find_dependencies(&self, id: InstanceId) -> Option<Frontier> {
        let carried = self.carried.as_ref()?;
        carried.binary_search_by_key(&id, |&(id, _)| id).ok().map(|index| carried[index].1)
    }

    /// Returns whether the epoch contains `id`.
    pub fn contains(&self, id: InstanceId) -> bool {
        self.base.covers(id)
            || (self.end.covers(id)
                && (self.carried.is_none() || self.find_dependencies(id).is_some()))
    }

    /// Returns the carried instances that `log` has not executed, in execution order.
    pub fn sort_remaining(&self, log: &EpochLog) -> Vec<InstanceId> {
        for (id, entry) in log.iter_entries() {
            assert!(
                !entry.is_executed || self.contains(id),
                "the closing drops {id:?}, which has executed"
            );
        }
        let is_remaining = |id: &InstanceId| !log.is_executed(*id) && self.contains(*id);
        let mut remaining: Vec<_> = self.base.iter_until(self.end).filter(is_remaining).collect();
        match log.get_epoch().protocol {
            ProtocolKind::MultiPaxos { .. } => remaining,
            ProtocolKind::Timestamp { .. } => {
                remaining.sort_by_key(|&id| (log.get_entry(id).instance.get_timestamp(), id));
                remaining
            }
            ProtocolKind::Dependency => self.sort_by_dependencies(&remaining, log),
        }
    }

    /// Sorts `remaining` together with the executed entries of `log`.
    ///
    /// A follower's stream can end inside a strongly connected component. Without the commands that it has executed, the
    /// rest would fall into several components, and get another order than on the voters. The follower still holds those
    /// commands, even below `base`: their `Collect` record follows the whole component.
    fn sort_by_dependencies(&self, remaining: &[InstanceId], log: &EpochLog) -> Vec<InstanceId> {
        let collected = log.get_header().collected;
        let (mut graph, mut vertices) = (Graph::new(collected), Vec::new());
        for id in collected.iter_until(self.end) {
            let entry = log.get_entry(id);
            let decided = entry.status.get_decided_dependencies().filter(|_| entry.is_executed);
            match self.find_dependencies(id).or(decided) {
                Some(dependencies) => {
                    graph.insert_instance(id, entry.instance.proposal.key_hash);
                    vertices.push((id, dependencies));
                }
                None => graph.skip_instance(id),
            }
        }
        let mut order = Vec::with_capacity(vertices.len());
        for (id, dependencies) in vertices {
            graph.commit_instance(id, dependencies.meet(self.end), &mut order);
        }
        order.retain(|&id| !log.is_executed(id));
        assert_eq!(order.len(), remaining.len(), "the closing leaves instances unexecuted");
        order
    }
}
