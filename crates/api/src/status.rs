//! What a node reports about itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_types::{
    BootId, ClusterVersion, DiskTrust, Epoch, EpochNumber, NodeId, NodeInfo, RangeId,
};
use serde::{Deserialize, Serialize};

use crate::NodeHealth;

/// The state of one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Location and addresses.
    pub info: NodeInfo,
    /// The running boot.
    pub boot: BootId,
    /// The cluster's identity, once the node is initialized or has joined.
    pub cluster_id: Option<u64>,
    /// Whether it has files of a cluster whose ID was lost with its log.
    #[serde(default)]
    pub has_orphaned_data: bool,
    /// For a node without a cluster, the one that its machine has recorded for its ID and data directory.
    #[serde(default)]
    pub previous_cluster_id: Option<u64>,
    /// The `cluster_id` of its configuration file.
    #[serde(default)]
    pub configured_cluster_id: Option<u64>,
    /// The other nodes that its configuration names as seeds.
    #[serde(default)]
    pub seeds: Vec<NodeId>,
    /// The cluster version as far as the node knows it.
    #[serde(default)]
    pub cluster_version: ClusterVersion,
    /// The highest cluster version that the node's release supports.
    #[serde(default)]
    pub supported_version: ClusterVersion,
    /// Whether the node votes in every range that the node list and the routes assign to it.
    pub is_ready: bool,
    /// Whether the node is shutting down. Earlier releases do not report it.
    #[serde(default)]
    pub is_leaving: Option<bool>,
    /// The count of replicas.
    pub replica_count: u32,
    /// The count of replicas that propose and vote.
    pub voting_replica_count: u32,
    /// The count of replicas whose range has no majority, as far as this node knows.
    #[serde(default)]
    pub stalled_replica_count: u32,
    /// The count of those whose disk is unverified after a reboot, although a majority of the members answers.
    #[serde(default)]
    pub unverified_replica_count: u32,
    /// The replicas with keys that refuse new permanent request IDs until they are reopened.
    #[serde(default)]
    pub fenced_replica_count: u32,
    /// The replicas in which nothing expires, because a restore has not finished.
    #[serde(default)]
    pub paused_expiry_replica_count: u32,
    /// The count of keys that refuse requests, because a transaction waits for another range. Replicas without a
    /// majority or a vote count none.
    #[serde(default)]
    pub stalled_key_count: u64,
    /// The one that has waited longest.
    #[serde(default)]
    pub oldest_stalled_key: Option<StalledKey>,
    /// The memory that the replicas' keys, values, tombstones and request records use.
    pub data_bytes: u64,
    /// The value of `data_bytes` above which growth is refused.
    #[serde(default)]
    pub max_data_bytes: u64,
    /// Whether growth is refused for lack of disk space.
    #[serde(default)]
    pub is_disk_full: bool,
    /// Whether growth is refused because the resident memory is near the limit of the control group or the machine.
    #[serde(default)]
    pub is_memory_short: bool,
    /// Whether `settings.reads` asks for lease reads, which the node cannot give without `host`.
    #[serde(default)]
    pub needs_host: bool,
    /// Set with `reads = "bounded-clock"`.
    #[serde(default)]
    pub local_reads: Option<crate::LocalReadStatus>,
    /// Whether the node stalls so much that its ranges leave it out where they can.
    #[serde(default)]
    pub is_slow: bool,
    /// The Unix time of a majority of the clocks, without a forward jump that has not settled; unset until enough clocks
    /// have reported.
    #[serde(default)]
    pub trusted_time_s: Option<u32>,
    /// The forward jumps of that time, which a removal of request IDs does not count as a part of their age.
    #[serde(default)]
    pub clock_jumps: crate::ClockJumps,
    /// The Unix time at which the node's directory was new, or it last saw a node leave the cluster. The jumps before it may
    /// be lost. Unset until enough clocks have reported to this process.
    #[serde(default)]
    pub clock_jumps_since_s: Option<u32>,
    /// The totals of the node's watches.
    #[serde(default)]
    pub watches: crate::WatchStatus,
    /// The keys and values in unanswered requests, and in the commands that the replicas' logs retain.
    #[serde(default)]
    pub in_flight_bytes: u64,
    /// The size of the write-ahead log that a restart would replay.
    pub log_bytes: u64,
    /// The count of requests in flight.
    pub pending_request_count: u64,
    /// The nodes that share a range with this one. For a node without replicas that reaches none, those that it has tried.
    pub peers: Vec<PeerStatus>,
    /// The processes that this node rejects, because a running one has their ID.
    #[serde(default)]
    pub duplicate_processes: Vec<DuplicateProcess>,
    /// How often each named event has happened since the boot.
    pub counters: BTreeMap<String, u64>,
    /// The result of the latest check. The server adds it.
    #[serde(default)]
    pub health: NodeHealth,
    /// The port of the HTTP listener. The server adds it.
    #[serde(default)]
    pub http_port: Option<u16>,
}

impl NodeStatus {
    /// Removes everything that can name a key.
    pub fn redact_keys(&mut self) {
        self.oldest_stalled_key = None;
        for problem in &mut self.health.problems {
            problem.message = "the details require a token without prefixes".to_owned();
        }
    }
}

/// A key whose queue starts with a transaction that lacks the vote of another key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StalledKey {
    /// The key that refuses requests.
    pub key: Bytes,
    /// The key whose vote is missing.
    pub awaited_key: Bytes,
    /// The range of `awaited_key`, unless the node knows no route.
    pub awaited_range: Option<RangeId>,
    /// The members of that range.
    pub awaited_nodes: Vec<NodeId>,
    /// How long the key has waited.
    pub duration_ms: u64,
}

impl StalledKey {
    /// Returns the ID of the awaited range, or `unknown`.
    pub fn format_awaited_range(&self) -> String {
        self.awaited_range.map_or_else(|| "unknown".to_owned(), |range| range.to_string())
    }
}

/// A second process with the ID of a running node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DuplicateProcess {
    /// The ID.
    pub node: NodeId,
    /// The peer address that the rejected process advertises.
    pub peer_address: String,
}

/// The link to one peer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The peer.
    pub node: NodeId,
    /// Whether a round trip completed within the failure timeout.
    pub is_reachable: bool,
    /// The recent median round-trip time.
    pub round_trip_us: u64,
    /// Whether the peer's frames arrive, and show that this node's do not.
    #[serde(default)]
    pub is_one_way: bool,
    /// The peer's wall clock minus this node's, if a recent reading exists.
    #[serde(default)]
    pub clock_offset_ms: Option<i64>,
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaState {
    /// It proposes and votes.
    Voting,
    /// Its epoch is sealed, or names an earlier boot, and has no closing yet.
    Sealed,
    /// It copies the state of another replica, or waits to be named.
    CatchingUp,
    /// It is no member, and keeps its state until the successor is recorded.
    Retiring,
}

/// The hash of a replica's state at the start of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateDigest {
    /// The epoch.
    pub epoch_number: EpochNumber,
    /// The hash.
    pub hash: u128,
}

/// The state of one replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The latest epoch that the replica has opened.
    pub epoch: Epoch,
    /// What it is doing.
    pub state: ReplicaState,
    /// The evidence about its disk.
    #[serde(rename = "label")]
    pub trust: DiskTrust,
    /// For a sealed replica, the members whose answer is missing.
    pub awaited_nodes: Vec<NodeId>,
    /// At the coordinator of a running move, the nodes that it adds to the members.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub target_nodes: Vec<NodeId>,
    /// The count of present keys.
    pub key_count: u64,
    /// Whether [`NodeStatus::stalled_replica_count`] counts this replica.
    #[serde(default)]
    pub is_stalled: bool,
    /// This replica's part of [`NodeStatus::stalled_key_count`].
    #[serde(default)]
    pub stalled_key_count: u64,
    /// The memory that keys, values, tombstones and request records use.
    pub data_bytes: u64,
    /// The count of request IDs that never expire.
    #[serde(default)]
    pub permanent_id_count: u64,
    /// The size of their records, which is a part of `data_bytes`.
    #[serde(default)]
    pub permanent_id_bytes: u64,
    /// Whether a removal of such IDs is unfinished.
    #[serde(default)]
    pub is_removing_ids: bool,
    /// The count of received commands that have not executed.
    pub backlog_count: u64,
    /// The recent write rate of the whole range.
    pub writes_per_s: f64,
    /// The recent read rate of the whole range.
    pub reads_per_s: f64,
    /// The recent mean latency of the writes that this replica answered.
    pub write_latency_us: u64,
    /// The most written keys, with their writes per second.
    pub hot_keys: Vec<(Bytes, f64)>,
    /// The result of the latest verification.
    pub digest: Option<StateDigest>,
}
