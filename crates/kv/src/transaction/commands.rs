//! The logged commands of transactions. Each concerns one key.

use bytes::Bytes;
use epochkv_types::{BootId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::codec::{Reader, Writer};
use crate::{KeyList, Operation};

/// The bytes of an [`Attempt`], which sort as the attempts do.
pub type EncodedAttempt = [u8; 24];

/// The unique name of one try of a transaction, and its position in the order of all transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt {
    /// The reading of the protocol clock at which the parts are proposed.
    pub stamp: Timestamp,
    /// The node that took the request.
    pub origin_node: NodeId,
    /// The boot of `origin_node`.
    pub boot: BootId,
    /// Distinguishes the attempts of `boot` that have the same `stamp`.
    pub counter: u32,
}

impl Attempt {
    /// Returns the stored and transmitted form.
    #[inline]
    pub fn encode(self) -> EncodedAttempt {
        let mut bytes = EncodedAttempt::default();
        let mut output = &mut bytes[..];
        output.write_slice(&self.stamp.0.to_be_bytes());
        output.write_slice(&self.origin_node.0.to_be_bytes());
        output.write_slice(&self.boot.0.to_be_bytes());
        output.write_slice(&self.counter.to_be_bytes());
        bytes
    }

    /// Reverses [`Self::encode`].
    #[inline]
    pub fn decode(bytes: &EncodedAttempt) -> Self {
        Self::read(&mut Reader(bytes)).expect("any 24 bytes are an attempt")
    }

    #[inline]
    pub(crate) fn read(reader: &mut Reader) -> Option<Self> {
        Some(Self {
            stamp: Timestamp(u64::from_be_bytes(reader.read_array()?)),
            origin_node: NodeId(u32::from_be_bytes(reader.read_array()?)),
            boot: BootId(u64::from_be_bytes(reader.read_array()?)),
            counter: u32::from_be_bytes(reader.read_array()?),
        })
    }
}

/// How an attempt ended. It follows from the votes of its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AttemptOutcome {
    /// Every part voted yes, and takes effect.
    Applied,
    /// A part voted no, and none voted void. Each key stores that result under the request ID, unless its part starts
    /// with [`ValidateRead`](crate::LifetimeOperation::ValidateRead).
    Aborted,
    /// A part voted void. The attempt leaves nothing, so the request ID may be tried again.
    Void,
}

/// The operations of a transaction on one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The key.
    pub key: Bytes,
    /// Empty for a *read part*, which belongs to a read-only transaction. That has no vote, no outcome and no record.
    pub request_id: Bytes,
    /// A part with an attempt must be proposed at most once, because a rejected duplicate would vote void. `None` for a
    /// transaction on one key, which executes like a plain write.
    pub attempt: Option<Attempt>,
    /// The keys of the other parts. A read part omits them.
    pub other_keys: KeyList,
    /// The hash of the whole transaction.
    pub fingerprint: u64,
    /// Whether the origin waits for the results of the operations.
    pub returns_values: bool,
    /// They run in order, and together raise the key's version by at most 1.
    pub operations: Vec<PartOperation>,
}

/// One operation of a [`Part`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartOperation {
    /// A get, check, put, delete or add.
    pub operation: Operation,
    /// Whether any status but `Applied` makes the part vote no.
    pub is_required: bool,
}

/// Logs what a replica has learned about the attempts on one key. A duplicate or a late one is harmless.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settle {
    /// Outcomes for queued parts. A part keeps its first outcome.
    pub outcomes: Vec<(Attempt, AttemptOutcome)>,
    /// The key rejects every later part at or below this attempt.
    pub fence: Option<Attempt>,
    /// Whether the entries before the first part without a logged outcome then leave the queue, and take effect.
    pub drains: bool,
    /// The retained outcomes that no other key can ask for any longer. They are removed after the drain.
    pub forgotten: Vec<Attempt>,
}
