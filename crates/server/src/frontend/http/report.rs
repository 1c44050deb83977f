//! What the dashboard keeps of one node's answers.

use std::time::Duration;

use bytes::Bytes;
use epochkv_client::{Error, NodeClient, RecentLatency};
use epochkv_consensus::{Epoch, NodeId, RangeId};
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
}

/// The recent traffic of one range.
#[derive(Debug)]
pub struct RangeLoad {
    pub range: RangeId,
    pub protocol: &'static str,
    pub reads_per_s: f64,
    pub writes_per_s: f64,
    pub hot_keys: Vec<(Bytes, f64)>,
}

impl NodeReport {
    /// Asks the node behind `client`. See [`NodeClient::get_statuses`] for `timeout`.
    pub async fn fetch(client: &NodeClient, timeout: Duration) -> Result<Self, Error> {
        let ((status, mut replicas), latency) =
            tokio::try_join!(client.get_statuses(timeout), client.get_recent_latency())?;
        replicas.retain(|replica| {
            replica.state == ReplicaState::Voting && replica.epoch.range != RangeId::CONFIGURATION
        });
        let floors =
            replicas.iter().filter_map(|replica| compute_floor_us(&status, &replica.epoch));
        let floor_us = find_median(floors.collect());
        let loads = replicas
            .into_iter()
            .filter(|ReplicaStatus { epoch, .. }| {
                epoch.find_member(status.info.id) == Some(epoch.coordinator)
            })
            .map(|replica| RangeLoad {
                range: replica.epoch.range,
                protocol: replica.epoch.protocol.get_name(),
                reads_per_s: replica.reads_per_s,
                writes_per_s: replica.writes_per_s,
                hot_keys: replica.hot_keys,
            })
            .collect();
        Ok(Self { status, latency, floor_us, loads })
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
