//! What the dashboard keeps of one node's answers.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use epochkv_client::{Error, NodeClient, RecentLatency, ReplicaObservation};
use epochkv_consensus::{DiskTrust, Epoch, NodeId, RangeId};
use epochkv_node::{NodeStatus, ReplicaState, ReplicaStatus};

/// The recent state of one node.
#[derive(Debug)]
pub struct NodeReport {
    pub status: NodeStatus,
    pub latency: RecentLatency,
    /// The median, over the node's voting replicas, of the round trip to a majority.
    pub floor_us: Option<u64>,
    /// The ranges that the node coordinates, so that the cluster reports each range once.
    pub loads: Vec<RangeLoad>,
    /// Empty for a ready node, which votes in all its ranges. So a report does not grow with the count of healthy ranges,
    /// and stays valid across a split.
    replicas: HashMap<RangeId, (ReplicaState, DiskTrust, Vec<NodeId>)>,
}

/// The recent traffic of one range.
#[derive(Debug)]
pub struct RangeLoad {
    pub range: RangeId,
    pub protocol: &'static str,
    pub reads_per_s: f64,
    pub writes_per_s: f64,
    pub hot_keys: Vec<(Bytes, f64)>,
    pub stalled_key_count: u64,
}

impl NodeReport {
    /// Asks the node behind `client`. See [`NodeClient::get_statuses`] for `timeout`.
    ///
    /// Also returns the epochs of its key ranges, which stand in for an unavailable configuration log.
    pub async fn fetch(
        client: &NodeClient,
        timeout: Duration,
    ) -> Result<(Self, Vec<Epoch>), Error> {
        let ((status, mut replicas), latency) =
            tokio::try_join!(client.get_statuses(timeout), client.get_recent_latency())?;
        let unready = replicas.iter().filter(|_| !status.is_ready).map(|replica| {
            (replica.epoch.range, (replica.state, replica.trust, replica.awaited_nodes.clone()))
        });
        let unready = unready.collect();
        replicas.retain(|replica| replica.epoch.range != RangeId::CONFIGURATION);
        let voting = || replicas.iter().filter(|replica| replica.state == ReplicaState::Voting);
        let floors = voting().filter_map(|replica| compute_floor_us(&status, &replica.epoch));
        let floor_us = find_median(floors.collect());
        let loads = voting()
            .filter(|ReplicaStatus { epoch, .. }| {
                epoch.find_member(status.info.id) == Some(epoch.coordinator)
            })
            .map(|replica| RangeLoad {
                range: replica.epoch.range,
                protocol: replica.epoch.protocol.get_name(),
                reads_per_s: replica.reads_per_s,
                writes_per_s: replica.writes_per_s,
                hot_keys: replica.hot_keys.clone(),
                stalled_key_count: replica.stalled_key_count,
            })
            .collect();
        let epochs = replicas.into_iter().map(|replica| replica.epoch).collect();
        Ok((Self { status, latency, floor_us, loads, replicas: unready }, epochs))
    }

    /// Returns the state of the node's replica of `range`, which its route assigns to it.
    pub fn find_replica(&self, range: RangeId) -> Option<ReplicaObservation<'_>> {
        let node = self.status.info.id;
        if self.status.is_ready {
            return Some(ReplicaObservation::from_voter(node));
        }
        let &(state, trust, ref awaited_nodes) = self.replicas.get(&range)?;
        Some(ReplicaObservation { node, state, trust, awaited_nodes })
    }
}

/// Returns the time in which a majority of `epoch` answers the node, if a majority is reachable.
fn compute_floor_us(status: &NodeStatus, epoch: &Epoch) -> Option<u64> {
    let find_round_trip_us = |node: NodeId| {
        let peer = status.peers.iter().find(|peer| peer.node == node && peer.is_reachable);
        if node == status.info.id { Some(0) } else { peer.map(|peer| peer.round_trip_us) }
    };
    let mut round_trips_us: Vec<u64> =
        epoch.members.iter().filter_map(|member| find_round_trip_us(member.node)).collect();
    round_trips_us.sort_unstable();
    round_trips_us.get(epoch.get_quorum_size() - 1).copied()
}

/// Returns the median of `values`, or `None` if there is none.
pub fn find_median(mut values: Vec<u64>) -> Option<u64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
