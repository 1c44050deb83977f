//! The messages of transactions. They name keys and never ranges, so they stay valid across splits and moves.
//!
//! Each may be lost, and none is duplicated. They need cluster version 5.

use bytes::Bytes;
use epochkv_consensus::NodeId;
use epochkv_kv::{Attempt, AttemptOutcome, AttemptStatus, Vote, WriteResult};
use serde::{Deserialize, Serialize};

use super::relay::RelayPath;

/// The messages of one flush of `source` for `path.target`. A relay does not decode them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TransactionBatch {
    pub source: NodeId,
    pub path: RelayPath,
    /// A sequence of encoded [`TransactionMessage`] values.
    pub messages: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum TransactionMessage {
    /// To the replicas of the other keys. `part_index` is the position of the part's key among the sorted keys.
    Vote { attempt: Attempt, part_index: u8, vote: Vote },
    /// To the origin. Several replicas may report the same part.
    Report(PartReport),
    /// Asks a replica of `key` about its part of `attempt`.
    Inquiry { attempt: Attempt, part_index: u8, key: Bytes },
    /// Answers an `Inquiry` from the replicated state of `key`.
    Status { attempt: Attempt, part_index: u8, key: Bytes, status: AttemptStatus },
    /// From a coordinator that has heard `Missing`: propose a fence at `attempt` on `key`.
    Fence { attempt: Attempt, key: Bytes },
    /// To the replicas of the other keys: the part's key has logged `outcome`, and so will never ask for it.
    Logged { attempt: Attempt, part_index: u8, outcome: AttemptOutcome },
}

/// What a replica tells the origin about one part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartReport {
    pub attempt: Attempt,
    pub part: PartId,
    pub status: PartStatus,
}

/// One part of an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PartId {
    /// The position of its key among the sorted keys of the transaction.
    Index(u8),
    /// A read part does not name the other keys, so its replica cannot know that position.
    Key(Bytes),
}

/// The vote of a part, with the results that the origin needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PartStatus {
    /// A yes vote. If the part returns values, `Evaluated` follows.
    Yes,
    /// A no vote from beyond the cursor: the required add at `failed_index` of the part is out of bounds. If the part
    /// returns values, `Evaluated` follows.
    No { failed_index: u8 },
    /// The result of a read part, or that of a fresh part if the others vote yes. `Applied` is a yes vote, and
    /// `ConditionFailed` a no vote.
    Evaluated(WriteResult),
    /// A void vote, because the request ID is not fresh. `Stored` follows.
    UsedId,
    /// A void vote, with the answer for the used request ID.
    Stored(WriteResult),
    /// A void vote, because the attempt does not exceed `key_timestamp`.
    Rejected { key_timestamp: Attempt },
}
