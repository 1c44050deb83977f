//! The state of the cluster as its nodes report it, which needs no configuration log.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_api::{
    BootId, Directory, DirectoryDelta, Epoch, IntervalMap, KeyInterval, NodeEntry, NodeId,
    NodeState, NodeStatus, RangeId, ReplicaState, ReplicaStatus, Route,
};
use futures::{StreamExt, future::join_all, stream};

use crate::admin::NODE_TIMEOUT;
use crate::diagnosis::{Diagnosis, RangeHealth, ReplicaObservation, find_largest_clique};
use crate::proto::decode_json;
use crate::{AdminClient, Error, NodeClient, Refusal, RefusalReason};

const MAX_CONCURRENT_NODE_COUNT: usize = 256;

type NodeStatuses = (NodeStatus, Vec<ReplicaStatus>);

/// The answers of all nodes. They are not from one instant.
#[derive(Clone, Debug)]
pub struct Survey {
    /// The nodes that are not removed, by ascending ID.
    pub nodes: Vec<NodeReport>,
    /// The configuration log's range, then the key ranges in key order.
    pub ranges: Vec<RangeReport>,
    /// The reported replicas that are in none of `ranges`: those of former members, and of ranges that have split.
    pub former_replicas: BTreeMap<(RangeId, NodeId), ReplicaStatus>,
}

/// One node's answer.
#[derive(Clone, Debug)]
pub struct NodeReport {
    /// Its entry in the node list. The status has another address while a change is not yet listed.
    pub entry: NodeEntry,
    /// Its status, or why there is none. A lost node is not asked.
    pub status: Result<NodeStatus, Error>,
}

/// What the members of one range report.
#[derive(Clone, Debug)]
pub struct RangeReport {
    /// The newest route that any node knows.
    pub route: Route,
    /// The status of each member that reported a replica.
    pub replicas: BTreeMap<NodeId, ReplicaStatus>,
    /// The members that report no missing vote or majority in any range, and whose running boot the latest epoch names.
    ready_nodes: BTreeSet<NodeId>,
    /// The nodes that a running move may make members at any time.
    pub target_nodes: BTreeSet<NodeId>,
}

impl Survey {
    /// Iterates over all replicas that `node` reports, including its [`Self::former_replicas`].
    pub fn iter_replicas(&self, node: NodeId) -> impl Iterator<Item = &ReplicaStatus> {
        let former = self.former_replicas.iter().filter(move |((_, id), _)| *id == node);
        let current = self.ranges.iter().filter_map(move |range| range.replicas.get(&node));
        current.chain(former.map(|(_, replica)| replica))
    }

    /// Iterates over the routes of the key ranges.
    pub fn iter_key_routes(&self) -> impl Iterator<Item = &Route> {
        let routes = self.ranges.iter().map(|range| &range.route);
        routes.filter(|route| route.range != RangeId::CONFIGURATION)
    }

    /// Returns whether a majority of `range` votes without `stopped_nodes`, and all of it reaches each other. A
    /// replica that is cut off still reports that it votes, and so does one whose node is shutting down. Each stopped target
    /// of a move may replace a voter.
    pub fn has_connected_majority(&self, range: &RangeReport, stopped_nodes: &[NodeId]) -> bool {
        let mut voters = range.list_voters();
        // A move's target is ready until it learns of the move, even if it has lost its copy or lacks the closing.
        voters.retain(|voter| {
            range.replicas.get(voter).is_some_and(|r| r.epoch.route_number >= range.route.number)
        });
        let find_status = |id: NodeId| {
            let index = self.nodes.binary_search_by_key(&id, |node| node.entry.info.id).ok()?;
            let NodeReport { entry, status } = &self.nodes[index];
            // Clients do not find a node at an unlisted address.
            status.as_ref().ok().filter(|s| s.info.grpc_address == entry.info.grpc_address)
        };
        // An earlier release shows its shutdown only by not being ready.
        let may_be_leaving = |status: &NodeStatus| status.is_leaving.unwrap_or(!status.is_ready);
        voters.retain(|&voter| {
            !stopped_nodes.contains(&voter) && !find_status(voter).is_some_and(may_be_leaving)
        });
        let reaches = |source: NodeId, target: NodeId| {
            let mut peers = find_status(source).into_iter().flat_map(|status| &status.peers);
            peers.any(|peer| peer.node == target && peer.is_reachable)
        };
        let is_connected = |first, second| reaches(first, second) && reaches(second, first);
        let stopped_targets = range.target_nodes.iter().filter(|node| stopped_nodes.contains(node));
        find_largest_clique(&voters, is_connected).len()
            >= range.get_quorum_size() + stopped_targets.count()
    }

    /// Returns the diagnosis of the nodes, and the health of each of [`Self::ranges`].
    pub fn assess_ranges(&self) -> (Diagnosis, Vec<RangeHealth>) {
        let nodes = self.nodes.iter();
        let diagnosis = Diagnosis::new(
            nodes.map(|node| (&node.entry, node.status.as_ref().map_err(Error::to_string))),
        );
        let assess_range = |range: &RangeReport| {
            diagnosis.assess_range(&range.route.nodes, &range.list_observations())
        };
        let ranges = self.ranges.iter().map(assess_range).collect();
        (diagnosis, ranges)
    }
}

impl RangeReport {
    /// Returns the latest epoch that a member has opened.
    pub fn get_latest_epoch(&self) -> Option<&Epoch> {
        self.replicas.values().map(|replica| &replica.epoch).max_by_key(|epoch| epoch.number)
    }

    /// Returns the size of a majority of the members.
    pub fn get_quorum_size(&self) -> usize {
        self.route.nodes.len() / 2 + 1
    }

    /// Returns the members that vote in the latest epoch, or do so after a running switch.
    pub fn list_voters(&self) -> Vec<NodeId> {
        let replicas = self.list_observations().into_iter();
        replicas.filter(|replica| replica.state == ReplicaState::Voting).map(|r| r.node).collect()
    }

    /// A ready member counts as voting: its answer may be from a switch, or from before the one that others report. Any
    /// other replica that votes in an earlier epoch counts as catching up.
    fn list_observations(&self) -> Vec<ReplicaObservation<'_>> {
        let latest_number = self.get_latest_epoch().map(|epoch| epoch.number);
        let others = self.replicas.iter().filter(|(node, _)| !self.ready_nodes.contains(node));
        let observations = others.map(|(&node, replica)| {
            let is_behind = Some(replica.epoch.number) < latest_number;
            let state = match replica.state {
                ReplicaState::Voting if is_behind => ReplicaState::CatchingUp,
                state => state,
            };
            ReplicaObservation {
                node,
                state,
                trust: replica.trust,
                awaited_nodes: &replica.awaited_nodes,
            }
        });
        let voters = self.ready_nodes.iter().copied().map(ReplicaObservation::from_voter);
        let mut observations: Vec<_> = observations.chain(voters).collect();
        observations.sort_by_key(|observation| observation.node);
        observations
    }
}

impl AdminClient {
    /// Asks every node for its status and its replicas.
    ///
    /// The endpoint that gives the first node list may be cut off, so the newest directory of any node replaces it.
    pub async fn survey_cluster(&self) -> Result<Survey, Error> {
        let mut directory = self.get_directory().await?;
        if directory.iter_nodes().next().is_none() {
            return Err(Refusal::from(epochkv_api::Refusal::Uninitialized).into());
        }
        let (entries, answers) = loop {
            let entries = list_entries(&directory);
            let calls: Vec<_> = entries.iter().map(|entry| self.fetch_statuses(entry)).collect();
            let answers =
                stream::iter(calls).buffered(MAX_CONCURRENT_NODE_COUNT).collect::<Vec<_>>();
            let (answers, newer) =
                tokio::join!(answers, self.find_newer_directory(&directory, &entries));
            directory = newer.unwrap_or(directory);
            if list_entries(&directory) == entries {
                break (entries, answers);
            }
        };
        // A node that refuses the token's prefixes is not down, and the survey must not report it so.
        let is_denied = |error: &&Error| {
            error.get_refusal_reason() == Some(crate::RefusalReason::PermissionDenied)
        };
        if let Some(error) =
            answers.iter().filter_map(|answer| answer.as_ref().err()).find(is_denied)
        {
            return Err(error.clone());
        }
        let moved_nodes = self.find_moved_nodes(&entries, &answers).await;
        let (nodes, replicas): (Vec<_>, Vec<_>) = (entries.into_iter().zip(answers))
            .map(|(entry, answer)| create_node_report(entry, answer, &moved_nodes))
            .unzip();
        let replicas = nodes.iter().zip(replicas).flat_map(|(node, replicas)| {
            let id = node.entry.info.id;
            replicas.into_iter().map(move |replica| ((replica.epoch.range, id), replica))
        });
        let ready = nodes.iter().flat_map(|node| &node.status).filter(|status| status.is_ready);
        let ready_boots = ready.map(|status| (status.info.id, status.boot)).collect();
        let mut replicas = replicas.collect();
        let ranges = group_replicas(&directory, &mut replicas, &ready_boots);
        Ok(Survey { nodes, ranges, former_replicas: replicas })
    }

    /// Returns the newest directory of the nodes of `entries`, if it is newer than `known`.
    async fn find_newer_directory(
        &self,
        known: &Directory,
        entries: &[NodeEntry],
    ) -> Option<Directory> {
        let fetch_version = |node: NodeClient| async move {
            let call = tokio::time::timeout(NODE_TIMEOUT, node.get_directory_delta(u64::MAX));
            let delta: DirectoryDelta = decode_json(&call.await.ok()?.ok()?.delta).ok()?;
            Some((delta.get_version(), node))
        };
        let live = entries.iter().filter(|entry| entry.state != NodeState::Lost);
        let calls: Vec<_> =
            live.map(|entry| fetch_version(self.get_node(&entry.info.grpc_address))).collect();
        let versions: Vec<_> =
            stream::iter(calls).buffer_unordered(MAX_CONCURRENT_NODE_COUNT).collect().await;
        let newer = versions.into_iter().flatten().filter(|answer| answer.0 > known.get_version());
        newer.max_by_key(|answer| answer.0)?.1.get_directory().await.ok()
    }

    /// Asks the listed address of `entry`, at which another node may answer.
    async fn fetch_statuses(&self, entry: &NodeEntry) -> Result<NodeStatuses, Error> {
        if entry.state == NodeState::Lost {
            return Err(create_unavailable_error("the node is declared lost".into()));
        }
        self.get_node(&entry.info.grpc_address).get_statuses(NODE_TIMEOUT).await
    }

    /// Returns the answers from addresses that are not the answering node's listed one: among the `answers` for
    /// `entries`, and from the other endpoints. Only the configuration log can list a new address, and it may be stalled.
    async fn find_moved_nodes(
        &self,
        entries: &[NodeEntry],
        answers: &[Result<NodeStatuses, Error>],
    ) -> Vec<NodeStatuses> {
        let asked = entries.iter().zip(answers).filter(|(entry, _)| entry.state != NodeState::Lost);
        let (mut moved_nodes, mut is_complete) = (Vec::new(), true);
        let mut endpoints: Vec<_> = self.get_endpoints().iter().collect();
        for (NodeEntry { info, .. }, answer) in asked {
            endpoints.retain(|endpoint| endpoint.get_address() != info.grpc_address);
            match answer {
                Ok((status, _)) if status.info.id == info.id => continue,
                Ok(statuses) => moved_nodes.push(statuses.clone()),
                Err(_) => {}
            }
            is_complete = false;
        }
        if !is_complete {
            let calls = endpoints.iter().map(|endpoint| endpoint.get_statuses(NODE_TIMEOUT));
            moved_nodes.extend(join_all(calls).await.into_iter().flatten());
        }
        moved_nodes
    }
}

fn create_unavailable_error(message: String) -> Error {
    Refusal::new(RefusalReason::Unavailable, message).into()
}

/// Returns the report of `entry` from the `answer` at its listed address, or else from the only process of `moved_nodes`
/// that has its ID, has joined the cluster and advertises another address.
fn create_node_report(
    entry: NodeEntry,
    answer: Result<NodeStatuses, Error>,
    moved_nodes: &[NodeStatuses],
) -> (NodeReport, Vec<ReplicaStatus>) {
    let (id, listed_address) = (entry.info.id, entry.info.grpc_address.clone());
    let error = match answer {
        Ok((status, replicas)) if status.info.id == id => {
            return (NodeReport { entry, status: Ok(status) }, replicas);
        }
        Ok((status, _)) => {
            create_unavailable_error(format!("{listed_address} is now node {}", status.info.id))
        }
        Err(error) => error,
    };
    let mut candidates = moved_nodes.iter().filter(|(status, _)| {
        entry.state != NodeState::Lost
            && status.info.id == id
            && status.cluster_id.is_some()
            && status.info.grpc_address != listed_address
    });
    match candidates.next() {
        Some((status, replicas)) if candidates.all(|(other, _)| other.boot == status.boot) => {
            (NodeReport { entry, status: Ok(status.clone()) }, replicas.clone())
        }
        _ => (NodeReport { entry, status: Err(error) }, Vec::new()),
    }
}

fn list_entries(directory: &Directory) -> Vec<NodeEntry> {
    directory.iter_nodes().filter(|entry| entry.state != NodeState::Removed).cloned().collect()
}

/// Finds the current ranges, and takes their members' statuses from `replicas`. The directory may be stale, so the replicas' own epochs override it.
fn group_replicas(
    directory: &Directory,
    replicas: &mut BTreeMap<(RangeId, NodeId), ReplicaStatus>,
    ready_boots: &BTreeMap<NodeId, BootId>,
) -> Vec<RangeReport> {
    let known_routes = directory.get_configuration_route().into_iter();
    let known_routes = known_routes.chain(directory.iter_routes()).cloned();
    let reported_routes = replicas.values().map(|replica| Route::from_epoch(&replica.epoch));
    let (mut configuration_routes, mut key_routes) = <(IntervalMap<_>, IntervalMap<_>)>::default();
    for route in known_routes.chain(reported_routes) {
        if route.range == RangeId::CONFIGURATION {
            configuration_routes.insert(&KeyInterval::default(), route.number.0, route);
        } else {
            key_routes.insert(&route.interval.clone(), route.number.0, route);
        }
    }
    // A partly split range remains in several intervals.
    let mut listed_ranges = BTreeSet::new();
    let routes = configuration_routes.iter().chain(key_routes.iter()).map(|(_, route)| route);
    let create_report = |route: &Route| {
        let take_replica = |&node| Some((node, replicas.remove(&(route.range, node))?));
        let members: BTreeMap<_, _> = route.nodes.iter().filter_map(take_replica).collect();
        let target_nodes =
            members.values().flat_map(|replica| replica.target_nodes.clone()).collect();
        let mut report = RangeReport {
            route: route.clone(),
            replicas: members,
            ready_nodes: BTreeSet::new(),
            target_nodes,
        };
        // A route without a reported epoch was recorded after the members had answered.
        let epoch = report.get_latest_epoch().filter(|epoch| epoch.number >= route.number);
        let is_ready = |node: &NodeId| {
            ready_boots.get(node).is_some_and(|&boot| {
                epoch.is_none_or(|epoch| {
                    epoch
                        .members
                        .iter()
                        .any(|member| member.boot == Some(boot) && member.node == *node)
                })
            })
        };
        report.ready_nodes = route.nodes.iter().copied().filter(is_ready).collect();
        report
    };
    routes.filter(|route| listed_ranges.insert(route.range)).map(create_report).collect()
}

#[cfg(test)]
mod tests {
    use epochkv_api::{DiskTrust, EpochNumber, Member, ProtocolKind};

    use super::*;

    const BOOT: BootId = BootId(1);

    /// Returns the count of voters of a range whose three members report these epochs and states, and run `ready_boot`.
    fn count_voters(reports: [(u64, ReplicaState); 3], ready_boot: Option<BootId>) -> usize {
        let nodes = [1, 2, 3].map(NodeId);
        let members = nodes.map(|node| Member { node, boot: Some(BOOT) });
        let epoch = Epoch::create_initial(RangeId(1), members.into(), ProtocolKind::Dependency);
        let replicas = nodes.into_iter().zip(reports).map(|(node, (number, state))| {
            let status = ReplicaStatus {
                epoch: Epoch { number: EpochNumber(number), ..epoch.clone() },
                state,
                trust: DiskTrust::Trusted,
                awaited_nodes: Vec::new(),
                target_nodes: Vec::new(),
                key_count: 0,
                is_stalled: false,
                stalled_key_count: 0,
                data_bytes: 0,
                permanent_id_count: 0,
                permanent_id_bytes: 0,
                is_removing_ids: false,
                backlog_count: 0,
                writes_per_s: 0.0,
                reads_per_s: 0.0,
                write_latency_us: 0,
                hot_keys: Vec::new(),
                digest: None,
            };
            ((epoch.range, node), status)
        });
        let ready_boots = nodes.into_iter().filter_map(|node| Some((node, ready_boot?))).collect();
        group_replicas(&Directory::default(), &mut replicas.collect(), &ready_boots)[0]
            .list_voters()
            .len()
    }

    #[test]
    fn member_in_a_switch_counts_as_a_voter_only_if_it_is_ready_and_named() {
        use ReplicaState::{Sealed, Voting};
        let reports = [(1, Voting), (1, Sealed), (2, Voting)];
        assert_eq!(count_voters(reports, Some(BOOT)), 3);
        assert_eq!(count_voters(reports, Some(BootId(2))), 1);
        assert_eq!(count_voters(reports, None), 1);
    }
}
