//! Judges a cluster from its nodes' reports, for the command line and the dashboard.
//!
//! One node cannot tell a stopped peer from a broken link, or its own isolation from the loss of all others. So links and
//! majorities are judged here, from all reports. A node's other problems are taken as it reports them.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_api::{
    DiskTrust, Health, NodeEntry, NodeId, NodeState, NodeStatus, Problem, ProblemKind, RangeId,
    ReplicaState, format_count, format_nodes, join_items,
};
use serde::Serialize;

use crate::{Refusal, RefusalReason};

const MAX_LISTED_RANGE_COUNT: usize = 8;
const STALL_MESSAGE: &str = "the process answers, but its disk or its core thread has stalled";

impl Refusal {
    /// Returns the refusal by a node whose process runs, and cannot read its state. [`Diagnosis`] reports it as `slow-disk`.
    pub fn from_stall() -> Self {
        Self::new(RefusalReason::Unavailable, STALL_MESSAGE)
    }
}

/// What one member reports about its replica.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaObservation<'a> {
    /// The member.
    pub node: NodeId,
    /// What the replica does in the range's latest epoch.
    pub state: ReplicaState,
    /// The evidence about its disk.
    pub trust: DiskTrust,
    /// The members whose answer it lacks.
    pub awaited_nodes: &'a [NodeId],
}

impl ReplicaObservation<'_> {
    /// Returns the observation of a member that votes.
    pub fn from_voter(node: NodeId) -> Self {
        Self { node, state: ReplicaState::Voting, trust: DiskTrust::Trusted, awaited_nodes: &[] }
    }
}

/// How well one range serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RangeHealth {
    /// The result.
    pub health: Health,
    /// The members that are down, cut off, behind or without a usable disk, or whose answer a switch lacks.
    pub awaited_nodes: BTreeSet<NodeId>,
    /// The rebooted members, if the range is stalled and would serve once their disks are trusted.
    #[serde(skip)]
    pub unverified_nodes: BTreeSet<NodeId>,
    /// The draining members that the range keeps until its repair, because they are part of a bare majority.
    #[serde(skip)]
    pub blocked_draining_nodes: BTreeSet<NodeId>,
}

/// The reports of the nodes, against which ranges are judged.
#[derive(Debug, Default)]
pub struct Diagnosis {
    node_problems: Vec<Problem>,
    draining_nodes: BTreeSet<NodeId>,
    /// The pairs of answering nodes, lower ID first, of which either cannot reach the other.
    broken_links: BTreeSet<(NodeId, NodeId)>,
    /// For each sender, the nodes that receive nothing from it, although it receives from them.
    one_way_receivers: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

impl Diagnosis {
    /// Takes each node's entry with its status, or with the reason that it has none.
    pub fn new<'a>(
        nodes: impl Iterator<Item = (&'a NodeEntry, Result<&'a NodeStatus, String>)>,
    ) -> Self {
        let (mut diagnosis, mut statuses) = (Self::default(), BTreeMap::new());
        let nodes: Vec<_> = nodes.filter(|(entry, _)| entry.state != NodeState::Lost).collect();
        let joined = nodes.iter().flat_map(|(_, status)| status).filter(|s| s.cluster_id.is_some());
        let cluster_version = joined.map(|status| status.cluster_version).max().unwrap_or_default();
        for (entry, status) in nodes {
            let id = entry.info.id;
            if entry.state == NodeState::Draining {
                diagnosis.draining_nodes.insert(id);
            }
            let (kind, symptom) = match status {
                Err(error) if error.contains(STALL_MESSAGE) => {
                    (ProblemKind::SlowDisk, format!("gives no status: {STALL_MESSAGE}"))
                }
                Err(error) => (ProblemKind::NodeDown, format!("is unreachable: {error}")),
                Ok(NodeStatus { supported_version, .. })
                    if *supported_version < cluster_version =>
                {
                    (
                        ProblemKind::NotJoined,
                        format!(
                            "supports cluster version {supported_version}, and the cluster has version {cluster_version}; upgrade it"
                        ),
                    )
                }
                Ok(NodeStatus { cluster_id: None, .. }) => {
                    (ProblemKind::NotJoined, "has not joined".to_owned())
                }
                Ok(status) => {
                    let address = &status.info.grpc_address;
                    if *address != entry.info.grpc_address {
                        let message = format!(
                            "node {id} has the address {address}, which the node list lacks"
                        );
                        let problem = Problem::new(ProblemKind::NotJoined, [id], message);
                        diagnosis.node_problems.push(problem);
                    }
                    statuses.insert(id, status);
                    continue;
                }
            };
            diagnosis.node_problems.push(Problem::new(kind, [id], format!("node {id} {symptom}")));
        }
        for (&id, status) in &statuses {
            if status.is_leaving == Some(true) {
                let message = format!("node {id} is shutting down");
                diagnosis.node_problems.push(Problem::new(ProblemKind::NodeDown, [id], message));
            }
            use ProblemKind::{NoMajority, OneWayPartition, Partition, UnverifiedDisks};
            let problems = status.health.problems.iter();
            let own = problems.filter(|p| {
                !matches!(p.kind, NoMajority | OneWayPartition | Partition | UnverifiedDisks)
            });
            diagnosis.node_problems.extend(own.cloned());
            for peer in status.peers.iter().filter(|peer| !peer.is_reachable) {
                if statuses.contains_key(&peer.node) {
                    diagnosis.broken_links.insert(create_link(id, peer.node));
                    if peer.is_one_way {
                        diagnosis.one_way_receivers.entry(id).or_default().insert(peer.node);
                    }
                }
            }
        }
        diagnosis
    }

    /// Judges the range with `members`, of which some have reported `replicas`.
    pub fn assess_range(&self, members: &[NodeId], replicas: &[ReplicaObservation]) -> RangeHealth {
        let list_nodes = |is_listed: &dyn Fn(&ReplicaObservation) -> bool| -> Vec<NodeId> {
            replicas.iter().filter(|replica| is_listed(replica)).map(|r| r.node).collect()
        };
        let is_connected = |first, second| !self.broken_links.contains(&create_link(first, second));
        // A replica that is cut off still reports that it votes, and that it awaits all others.
        let voters = list_nodes(&|replica| replica.state == ReplicaState::Voting);
        let (mut present, quorum_size) =
            (find_largest_clique(&voters, is_connected), members.len() / 2 + 1);
        let health = match present.len() {
            count if count == members.len() => Health::Healthy,
            count if count >= quorum_size => Health::Degraded,
            _ => Health::Stalled,
        };
        let (mut awaited_nodes, mut unverified_nodes) = (BTreeSet::new(), BTreeSet::new());
        if health == Health::Stalled {
            let holders = list_nodes(&|replica| {
                replica.state != ReplicaState::CatchingUp && replica.trust != DiskTrust::Unusable
            });
            present = find_largest_clique(&holders, is_connected);
            let reporters = replicas.iter().filter(|replica| present.contains(&replica.node));
            awaited_nodes.extend(reporters.flat_map(|replica| replica.awaited_nodes));
            let usable_count = list_nodes(&|replica| replica.trust != DiskTrust::Unusable).len();
            if voters.len() < quorum_size && usable_count >= quorum_size {
                unverified_nodes.extend(list_nodes(&|r| r.trust == DiskTrust::Unverified));
            }
        }
        awaited_nodes.extend(members.iter().filter(|node| !present.contains(node)));
        // A drain waits for no running member with a usable disk. It does wait for an absent one that is draining too, whose successor can be full.
        let is_running_non_voter =
            |&ReplicaObservation { node, trust, .. }: &ReplicaObservation| {
                trust != DiskTrust::Unusable
                    && !present.contains(&node)
                    && present.iter().all(|&voter| is_connected(node, voter))
            };
        let is_drain_blocked = health == Health::Degraded
            && present.len() == quorum_size
            && !replicas.iter().any(is_running_non_voter);
        let blocked_draining_nodes = (present.into_iter())
            .filter(|node| is_drain_blocked && self.draining_nodes.contains(node))
            .collect();
        RangeHealth { health, awaited_nodes, unverified_nodes, blocked_draining_nodes }
    }

    /// Returns the problems of the nodes, their links and `ranges`, and the caller's `own_problem`, worst first.
    pub fn list_problems<'a>(
        &self,
        ranges: impl Iterator<Item = (RangeId, &'a RangeHealth)> + Clone,
        own_problem: Option<Problem>,
    ) -> Vec<Problem> {
        let mut problems = self.node_problems.clone();
        let is_drained = |node: &NodeId| {
            self.draining_nodes.contains(node)
                && !ranges.clone().any(|(_, range)| range.awaited_nodes.contains(node))
        };
        problems.retain(|p| p.kind != ProblemKind::NodeDown || !p.nodes.iter().all(is_drained));
        problems.extend(self.describe_links().into_iter().chain(own_problem));
        if ranges.clone().all(|(id, _)| id == RangeId::CONFIGURATION) {
            let message = "no reachable node knows a key range";
            problems.push(Problem::new(ProblemKind::ConfigurationUnavailable, [], message));
        }
        for kind in [ProblemKind::NoMajority, ProblemKind::ReducedRedundancy] {
            let health = kind.get_health();
            let selected = ranges.clone().filter(|(_, range)| range.health == health);
            let groups = describe_ranges(selected, health.get_name());
            problems.extend(groups.map(|(nodes, message)| Problem { kind, nodes, message }));
        }
        problems.extend(find_blocked_drains(ranges.clone().map(|(_, range)| range)));
        problems.extend(find_unverified_disks(ranges.map(|(_, range)| range)));
        // Both ends report a lossy link, and every peer reports a second process.
        problems.sort_by_cached_key(|problem| (problem.kind, problem.nodes.clone()));
        problems.dedup_by(|next, first| (next.kind, &next.nodes) == (first.kind, &first.nodes));
        problems
    }

    /// Attributes the broken links to few nodes: an isolated node has many of them, and each of its peers has one.
    fn describe_links(&self) -> Vec<Problem> {
        let (mut problems, mut links) = (Vec::new(), self.broken_links.clone());
        for (&sender, receivers) in &self.one_way_receivers {
            links.retain(|&link| !receivers.iter().any(|&node| link == create_link(sender, node)));
            let names = format_nodes(receivers);
            let message = format!("node {sender} cannot send to {names}, but still receives");
            let nodes = receivers.iter().copied().filter(|_| receivers.len() == 1).chain([sender]);
            problems.push(Problem::new(ProblemKind::OneWayPartition, nodes, message));
        }
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for (first, second) in links {
            peers.entry(first).or_default().insert(second);
            peers.entry(second).or_default().insert(first);
        }
        while let Some((&id, _)) = peers.iter().rev().max_by_key(|(_, others)| others.len()) {
            let others = peers.remove(&id).unwrap_or_default();
            peers.retain(|_, remaining| !(remaining.remove(&id) && remaining.is_empty()));
            let message = format!("node {id} cannot reach {}", format_nodes(&others));
            // Either end may be the cause of a single broken link.
            let nodes = others.iter().copied().filter(|_| others.len() == 1).chain([id]);
            problems.push(Problem::new(ProblemKind::Partition, nodes, message));
        }
        problems
    }
}

/// Groups `ranges` by their awaited nodes, and returns these with a sentence that says the group is in `state`.
pub fn describe_ranges<'a>(
    ranges: impl Iterator<Item = (RangeId, &'a RangeHealth)>,
    state: &str,
) -> impl Iterator<Item = (BTreeSet<NodeId>, String)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    ranges.for_each(|(id, range)| groups.entry(&range.awaited_nodes).or_default().push(id));
    groups.into_iter().map(move |(nodes, ids)| {
        let names = ids.iter().take(MAX_LISTED_RANGE_COUNT).map(|&id| match id {
            RangeId::CONFIGURATION => "the configuration log".into(),
            _ => id.to_string(),
        });
        let ellipsis = (ids.len() > MAX_LISTED_RANGE_COUNT).then(|| "...".into());
        let names = join_items(names.chain(ellipsis), ", ");
        let mut message = format!("{} {state} ({names})", format_count(ids.len(), "range"));
        if !nodes.is_empty() {
            message += &format!(", waiting for {}", format_nodes(nodes));
        }
        (nodes.clone(), message)
    })
}

/// Returns the problem of the stalled `ranges` that would serve if their rebooted members were trusted.
pub fn find_unverified_disks<'a>(ranges: impl Iterator<Item = &'a RangeHealth>) -> Option<Problem> {
    let stalled: Vec<_> = ranges.filter(|range| !range.unverified_nodes.is_empty()).collect();
    let nodes: BTreeSet<_> =
        stalled.iter().flat_map(|range| range.unverified_nodes.clone()).collect();
    let message = format!(
        "the disks of node {} are unverified after a reboot, which stalls {}",
        join_items(&nodes, ", "),
        format_count(stalled.len(), "range")
    );
    (!stalled.is_empty()).then(|| Problem::new(ProblemKind::UnverifiedDisks, nodes, message))
}

/// Returns the problem of the `ranges` whose drain waits for their repair.
pub fn find_blocked_drains<'a>(ranges: impl Iterator<Item = &'a RangeHealth>) -> Option<Problem> {
    let blocked: Vec<_> = ranges.filter(|range| !range.blocked_draining_nodes.is_empty()).collect();
    let nodes: BTreeSet<_> =
        blocked.iter().flat_map(|range| range.blocked_draining_nodes.clone()).collect();
    let awaited: BTreeSet<_> =
        blocked.iter().flat_map(|range| range.awaited_nodes.clone()).collect();
    let message = format!(
        "the drain of {} waits for the return or replacement of {}, because a move would leave {} dependent on its target for a majority",
        format_nodes(&nodes),
        format_nodes(&awaited),
        format_count(blocked.len(), "range")
    );
    // The draining nodes distinguish this problem from that of the awaited nodes alone.
    let nodes = nodes.union(&awaited).copied();
    (!blocked.is_empty()).then(|| Problem::new(ProblemKind::ReducedRedundancy, nodes, message))
}

/// Returns the largest subset of a range's `members` in which every pair `is_connected`.
pub(crate) fn find_largest_clique(
    members: &[NodeId],
    is_connected: impl Fn(NodeId, NodeId) -> bool + Copy,
) -> Vec<NodeId> {
    let Some((&first, others)) = members.split_first() else { return Vec::new() };
    let peers: Vec<_> = others.iter().copied().filter(|&node| is_connected(first, node)).collect();
    let mut with_first = find_largest_clique(&peers, is_connected);
    with_first.push(first);
    if peers.len() == others.len() {
        return with_first;
    }
    std::cmp::max_by_key(find_largest_clique(others, is_connected), with_first, Vec::len)
}

fn create_link(first: NodeId, second: NodeId) -> (NodeId, NodeId) {
    (first.min(second), first.max(second))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

    /// Returns the messages for one range, all of whose members still say that they vote, and await those they cannot reach.
    fn list_messages(is_broken: impl Fn(u32, u32) -> bool) -> Vec<String> {
        let pairs = (1..=5).flat_map(|first| (first + 1..=5).map(move |second| (first, second)));
        let links = pairs.filter(|&(first, second)| is_broken(first, second));
        let broken_links: BTreeSet<_> = links.map(|(a, b)| (NodeId(a), NodeId(b))).collect();
        let awaited = MEMBERS.map(|node| {
            let is_awaited = |&other: &NodeId| broken_links.contains(&create_link(node, other));
            Vec::from_iter(MEMBERS.into_iter().filter(is_awaited))
        });
        let replicas = MEMBERS.iter().zip(&awaited).map(|(&node, awaited_nodes)| {
            ReplicaObservation { awaited_nodes, ..ReplicaObservation::from_voter(node) }
        });
        let diagnosis = Diagnosis { broken_links, ..Diagnosis::default() };
        let range = diagnosis.assess_range(&MEMBERS, &replicas.collect::<Vec<_>>());
        let problems = diagnosis.list_problems([(RangeId(7), &range)].into_iter(), None);
        problems.into_iter().map(|problem| problem.message).collect()
    }

    #[test]
    fn connected_voters_have_no_problem() {
        assert_eq!(list_messages(|_, _| false), [""; 0]);
    }

    #[test]
    fn isolated_node_is_named_instead_of_its_peers() {
        assert_eq!(
            list_messages(|first, _| first == 1),
            ["node 1 cannot reach nodes 2, 3, 4, 5", "1 range degraded (7), waiting for node 1"]
        );
    }

    #[test]
    fn minority_side_of_a_partition_is_named() {
        assert_eq!(
            list_messages(|first, second| first <= 3 && second > 3),
            [
                "node 4 cannot reach nodes 1, 2, 3",
                "node 5 cannot reach nodes 1, 2, 3",
                "1 range degraded (7), waiting for nodes 4, 5"
            ]
        );
    }

    #[test]
    fn drain_of_a_bare_majority_names_an_absent_member_that_is_draining_too() {
        let diagnosis =
            Diagnosis { draining_nodes: [NodeId(1), NodeId(3)].into(), ..Diagnosis::default() };
        let replicas = [NodeId(1), NodeId(2)].map(ReplicaObservation::from_voter);
        let range = diagnosis.assess_range(&MEMBERS[..3], &replicas);
        let message = find_blocked_drains([&range].into_iter()).expect("the drain waits").message;
        let expected = "the drain of node 1 waits for the return or replacement of node 3,";
        assert!(message.starts_with(expected), "{message}");
    }

    #[test]
    fn range_without_a_connected_majority_is_stalled_although_all_members_vote() {
        let messages = list_messages(|first, second| (first, second) != (2, 4));
        assert_eq!(messages[0], "1 range stalled (7), waiting for nodes 1, 3, 5");
    }
}
