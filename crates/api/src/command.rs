//! What an operator may change.

use bytes::Bytes;
use epochkv_types::{KeyInterval, NodeId, NodeInfo, NodeState, Pin};
use serde::{Deserialize, Serialize};

/// What orders one attempt of an [`OperatorCommand`] among the commands of all operators.
///
/// The command takes effect at most once, and only if no other command with a ticket has executed since the sender read
/// `entry_count`. So a delayed attempt never undoes a later command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandTicket {
    /// A random number that all attempts of the command share.
    pub id: u64,
    /// The [`crate::ClusterSummary::entry_count`] that the sender has read for this attempt.
    pub entry_count: u64,
}

impl CommandTicket {
    /// Why the configuration log rejects an attempt that needs a new `entry_count`.
    pub const OUTDATED_MESSAGE: &str = "another command has executed since this one was sent";
}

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
