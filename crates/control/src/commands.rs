//! The commands and records of the configuration log.

use bytes::Bytes;
use epochkv_api::{CommandTicket, OperatorCommand};
use epochkv_consensus::{
    ClosingSummary, Epoch, EpochNumber, KeyInterval, NodeId, Pin, ProtocolKind, RangeId,
};
use serde::{Deserialize, Serialize};

use crate::{ClusterVersion, NodeInfo, NodeState};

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

/// How much a node stores, and how much it can store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCapacity {
    /// The size of its replicas.
    pub used_bytes: u64,
    /// The size at which its memory or its disk is full. It is 0 for a node that should hold no replica.
    pub limit_bytes: u64,
    /// The count of the replicas in `used_bytes`.
    pub replica_count: u32,
}

/// A command as the configuration log and the peers' frames encode it. Each is idempotent, because senders retry.
///
/// Only nodes create one: from their own reports, or from an [`OperatorCommand`].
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
    /// [`OperatorCommand::Split`]. A range also sends it, for its load or size.
    Split {
        /// The keys, in any order.
        keys: Vec<Bytes>,
        /// The new epochs' `reason`.
        reason: String,
    },
    /// [`OperatorCommand::Pin`].
    Pin {
        /// The keys.
        interval: KeyInterval,
        /// The pin.
        pin: Option<Pin>,
    },
    /// [`OperatorCommand::Verify`]: plans a [`Change::Verify`] for every range.
    Verify,
    /// [`OperatorCommand::AddNode`].
    AddNode(NodeInfo),
    /// [`OperatorCommand::SetNodeState`]. A range also sends it, for a member that was declared lost.
    SetNodeState {
        /// The node.
        node: NodeId,
        /// Its new state.
        state: NodeState,
    },
    /// From the configuration leader: every node supports this version.
    RaiseClusterVersion(ClusterVersion),
    /// An operator's command that takes effect at most once, and never after a later one.
    Ticketed(CommandTicket, OperatorCommand),
    /// From a range: like [`Self::AbandonChange`], for a move whose target has no room for the replica, or does not
    /// progress.
    AbandonRefusedMove {
        /// The range.
        range: RangeId,
        /// [`PlannedChange::id`].
        change_id: u64,
        /// The target that has refused the replica.
        node: NodeId,
    },
    /// Like [`Self::RaiseClusterVersion`], to version 4 or later. It also records that any change which was approved
    /// below version 4 may be an abandoned move.
    RaiseVersionAndTrackMoves(ClusterVersion),
    /// From a node, at each start and when its capacity has changed noticeably.
    ReportCapacity {
        /// The reporting node.
        node: NodeId,
        /// Replaces its previous report.
        capacity: NodeCapacity,
    },
}

impl From<OperatorCommand> for ConfigCommand {
    fn from(command: OperatorCommand) -> Self {
        match command {
            OperatorCommand::Split { keys, reason } => Self::Split { keys, reason },
            OperatorCommand::Pin { interval, pin } => Self::Pin { interval, pin },
            OperatorCommand::Verify => Self::Verify,
            OperatorCommand::AddNode(info) => Self::AddNode(info),
            OperatorCommand::SetNodeState { node, state } => Self::SetNodeState { node, state },
        }
    }
}

/// The outcome of a [`ConfigCommand`]. The error names the cause for the operator.
pub type ConfigResult = Result<(), String>;
