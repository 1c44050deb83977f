//! The commands, queries and records of the configuration log.

use bytes::Bytes;
use epochkv_consensus::{
    BootId, ClosingSummary, Epoch, EpochNumber, KeyInterval, NodeId, Pin, ProtocolKind, RangeId,
};
use serde::{Deserialize, Serialize};

use crate::ClusterVersion;

/// A node's location and addresses, from its configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The node.
    pub id: NodeId,
    /// The region's name.
    pub region: String,
    /// The machine's label. Nodes with the same label never confirm each other's lease reads.
    pub host: String,
    /// The `host:port` of the peer listener.
    pub peer_address: String,
    /// The `host:port` of the gRPC listener.
    pub grpc_address: String,
}

/// A node's role in placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    /// Holds replicas and receives new ones.
    Active,
    /// Its replicas are moving to other nodes.
    Draining,
    /// Left the cluster. The ID is never used again.
    Removed,
    /// Declared lost. The ID is fenced permanently.
    Lost,
}

/// One entry of the node list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Location and addresses.
    pub info: NodeInfo,
    /// Role in placement.
    pub state: NodeState,
}

/// Where a range's replicas are. It changes only when the range is split or moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The range.
    pub range: RangeId,
    /// [`Epoch::route_number`]. Where routes overlap, the higher number is the newer one.
    pub number: EpochNumber,
    /// The keys.
    pub interval: KeyInterval,
    /// The members' nodes.
    pub nodes: Vec<NodeId>,
}

/// Everything that determines a new cluster's initial state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The cluster's random, non-zero identity.
    pub cluster_id: u64,
    /// The nodes, each with its running boot.
    pub nodes: Vec<(NodeInfo, BootId)>,
    /// The replicas per range: 1, 3 or 5.
    pub replica_count: u8,
    /// The Unix time of the initialization.
    pub created_at_ms: u64,
    /// The highest version that all of `nodes` support.
    #[serde(default)]
    pub cluster_version: ClusterVersion,
}

/// A switch that the configuration log has approved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedChange {
    /// Increases with every approval. The successor epoch has it as `last_change_id`.
    pub id: u64,
    /// The range.
    pub range: RangeId,
    /// What changes.
    pub change: Change,
    /// The successor epoch's `reason`.
    pub reason: String,
}

/// The difference between an epoch and its planned successors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// The policy's choice. Abandoned if the range has left epoch `epoch_number`.
    Protocol {
        /// The epoch in which the policy decided.
        epoch_number: EpochNumber,
        /// The successor's protocol.
        protocol: ProtocolKind,
    },
    /// Sets or removes the pin.
    Pin(Option<Pin>),
    /// Replaces the range by `keys.len() + 1` ranges on the same nodes.
    Split {
        /// The start keys of all parts but the first, ascending and strictly inside the interval.
        keys: Vec<Bytes>,
        /// The first part's ID. The other parts have the following IDs.
        first_range: RangeId,
    },
    /// Replaces members. A node that stays keeps its index.
    Move {
        /// The successor's nodes.
        nodes: Vec<NodeId>,
    },
    /// Makes every replica hash its state at the same point.
    Verify,
}

/// An epoch that a majority of its members holds, with the end of its predecessor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRecord {
    /// The closed predecessor. After a split it is of the parent range.
    pub closing: ClosingSummary,
    /// The opened epoch.
    pub epoch: Epoch,
}

/// A change to the configuration. Every command is idempotent, because senders retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConfigCommand {
    /// From a range: records epochs, oldest first.
    RecordEpochs(Vec<EpochRecord>),
    /// From a range: asks for a [`Change::Protocol`].
    RequestProtocol {
        /// The range.
        range: RangeId,
        /// The epoch in which the policy decided.
        epoch_number: EpochNumber,
        /// The protocol to switch to.
        protocol: ProtocolKind,
        /// The measurements behind the decision.
        reason: String,
    },
    /// From a range: gives up a planned change whose reason is gone.
    AbandonChange {
        /// The range.
        range: RangeId,
        /// [`PlannedChange::id`].
        change_id: u64,
    },
    /// From a range: a member, or the target of a move, has been unreachable for the replacement timeout.
    ReportUnreachable {
        /// The reporting range.
        range: RangeId,
        /// The unreachable node.
        node: NodeId,
    },
    /// From a node, at each start: it is reachable, at these addresses.
    ReportStarted(NodeInfo),
    /// Makes every key the start of a range. Placement then spreads the parts.
    Split {
        /// The keys, in any order.
        keys: Vec<Bytes>,
        /// The new epochs' `reason`.
        reason: String,
    },
    /// Sets or removes the pin of the ranges that overlap `interval`.
    Pin {
        /// The keys.
        interval: KeyInterval,
        /// The pin; `None` returns the ranges to the policy.
        pin: Option<Pin>,
    },
    /// Plans a [`Change::Verify`] for every range.
    Verify,
    /// Adds a running, empty node.
    AddNode(NodeInfo),
    /// Drains, removes or fences a node, or makes a draining node active again.
    SetNodeState {
        /// The node.
        node: NodeId,
        /// Its new state.
        state: NodeState,
    },
    /// From the configuration leader: every node supports this version.
    RaiseClusterVersion(ClusterVersion),
}

/// The outcome of a [`ConfigCommand`]. The error names the cause for the operator.
pub type ConfigResult = Result<(), String>;

/// A linearizable question about the configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConfigQuery {
    /// Gives [`ConfigAnswer::Summary`].
    Summary,
    /// Gives [`ConfigAnswer::Ranges`].
    Ranges,
    /// Gives [`ConfigAnswer::Epochs`]: the chain of the range that holds the key, ancestors included, oldest first.
    History(Bytes),
    /// Gives [`ConfigAnswer::Epochs`]: at most this many of the latest epochs of all ranges, oldest first.
    Events(u32),
    /// Gives [`ConfigAnswer::Ranges`]: a bounded count of ranges, from the one that holds the key on.
    RangePage(Bytes),
}

/// The answer to a [`ConfigQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "answers are rare and never stored in bulk")]
pub enum ConfigAnswer {
    /// Nodes and counters.
    Summary(ClusterSummary),
    /// The latest recorded epoch of every key range, in key order.
    Ranges(Vec<Epoch>),
    /// Recorded epochs.
    Epochs(Vec<HistoryEntry>),
}

/// A recorded epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// The epoch.
    pub epoch: Epoch,
    /// Its end, once recorded.
    pub closing: Option<ClosingSummary>,
}

/// The cluster as the configuration log knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSummary {
    /// [`Genesis::cluster_id`].
    pub cluster_id: u64,
    /// The replicas per range.
    pub replica_count: u8,
    /// Every node, with the count of its replicas.
    pub nodes: Vec<(NodeEntry, u32)>,
    /// The latest recorded epoch of the configuration log's own range.
    pub configuration_epoch: Epoch,
    /// The count of key ranges.
    pub range_count: u64,
    /// The count of executed log entries.
    pub entry_count: u64,
    /// The count of recorded closings of key ranges.
    pub switch_count: u64,
    /// The count of splits, pins, verifications and moves that are queued or running. 0 means that placement is settled.
    pub unfinished_change_count: u64,
}
