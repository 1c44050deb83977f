//! What an operator may change.

use bytes::Bytes;
use epochkv_types::{KeyInterval, NodeId, NodeInfo, NodeState, Pin};
use serde::{Deserialize, Serialize};

/// A change to the configuration. Every command is idempotent, because senders retry.
///
/// The reports of ranges and nodes are no variants of this type, so no caller of the admin service can forge one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorCommand {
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
    /// Makes the replicas of every range hash their state at the same point.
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
}
