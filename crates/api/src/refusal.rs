//! The refusals of a node.

use serde::{Deserialize, Serialize};

/// Why an attempt had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request violates a limit of the data model. A retry gives the same answer.
    #[error("{0}")]
    Invalid(String),
    /// The node or the range has too many requests in flight.
    #[error("too many requests are in flight")]
    Overloaded,
    /// A replica is at its memory or disk limit, and the write could grow the data.
    #[error("{0}")]
    Full(String),
    /// No majority of the range's replicas answered within the request timeout, the key waits for a transaction's part in
    /// another range, or the request ID cannot be checked yet: the clocks have no agreed time, or the range awaits the trace
    /// of a removal. The encoding has no field for the cause.
    #[error(
        "no majority of the range's replicas answered in time, the key waits for a transaction in another range, \
         or the request ID cannot be checked yet"
    )]
    Unavailable,
    /// The node is not part of an initialized cluster.
    #[error("the node is not part of an initialized cluster")]
    Uninitialized,
    /// The queue in front of the node is full. Only the node's own clients get this answer, never a peer.
    #[error("the node's request queue is full")]
    Saturated,
    /// A hold has a leg that the client's token does not cover. Only the node's own clients get this answer.
    #[error("the hold has a leg outside the token's prefixes")]
    LegNotAllowed,
}
