//! The inputs and outputs of a node.

use bytes::Bytes;
use epochkv_api::Refusal;
use epochkv_consensus::NodeId;
use epochkv_control::{ConfigAnswer, ConfigCommand, ConfigQuery, ConfigResult};
use epochkv_kv::{
    Batch, Command, HoldAction, HoldRequest, HoldResult, Operation, Part, ReadResult, Scan,
    ScanPage, Transaction, TransactionResult, WriteResult,
};
use serde::{Deserialize, Serialize};

use crate::range_copy::reject_encoding;
use crate::{CopyRequest, RangeCopy};

/// The largest frame that a node sends or accepts, in bytes.
pub const MAX_FRAME_SIZE: usize = 64 << 20;

/// One reading of the node's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// A clock that never decreases within one boot. Its origin is arbitrary.
    pub monotonic_us: u64,
    /// Unix time. It may be wrong and may jump.
    pub wall_ms: u64,
}

/// A request that any node accepts and routes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Reads one key.
    Get(Bytes),
    /// Executes one write. The caller supplies the request ID.
    Write(Command),
    /// Reads one page, which ends at the latest at the end of the range that holds `start`.
    Scan(Scan),
    /// Changes the configuration.
    Configure(ConfigCommand),
    /// Reads the configuration.
    Query(ConfigQuery),
    /// Reads a whole key range. It is refused unless this node's own replica can confirm the read.
    #[serde(skip_serializing, deserialize_with = "reject_encoding")]
    Copy(CopyRequest),
    /// Executes several steps on one key in one log entry. Its refusal says nothing about earlier attempts of their IDs.
    Batch(Batch),
    /// Executes operations on any keys, all or none. The caller supplies the request ID, unless the transaction only reads.
    Transaction(Transaction),
    /// Creates, ends, extends or reads a hold. The caller supplies the request ID of a change.
    /// With a set of keys, the release or the read of a hold with a leg outside that set is refused. Only the node can
    /// check that, because the request does not name the legs.
    Hold(Box<HoldRequest>, Option<Box<epochkv_consensus::KeySet>>),
    /// Reads the request record of a transaction on one of its keys. Only a node and its frontends make this request.
    FindResult(Box<ResultQuery>),
    /// Reads one key whose state decides a write, so it is never a lease read or a local read. Below cluster version 6 it
    /// is forwarded as a [`Request::Get`].
    QuorumGet(Bytes),
}

/// The search for the result of a transaction whose part was refused. An earlier attempt may have been applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultQuery {
    /// Has the key and the request ID. It is not executed.
    pub(crate) resolve: Command,
    /// With [`ANY_FINGERPRINT`], every record matches.
    pub(crate) fingerprint: u64,
    /// The answer if the key has no record.
    pub(crate) refusal: Refusal,
}

/// Release 0.4.0 compares it like any other fingerprint, and so answers with a mismatch.
pub(crate) const ANY_FINGERPRINT: u64 = 0;

impl ResultQuery {
    /// Returns the search for any record of `request_id` on `key`. Unlike a resolve, it cancels nothing.
    pub fn from_request_id(key: Bytes, request_id: Bytes) -> Self {
        Self {
            resolve: Command { key, request_id, operation: Operation::Resolve },
            fingerprint: ANY_FINGERPRINT,
            refusal: Refusal::Invalid("the request ID has no record".into()),
        }
    }

    /// Returns the resolve that has the key and the request ID.
    pub fn get_resolve(&self) -> &Command {
        &self.resolve
    }

    pub(crate) fn new(Part { key, request_id, fingerprint, .. }: Part, refusal: Refusal) -> Self {
        Self {
            resolve: Command { key, request_id, operation: Operation::Resolve },
            fingerprint,
            refusal,
        }
    }
}

impl Request {
    /// Returns the size of the keys and values in the request.
    pub fn get_size(&self) -> usize {
        match self {
            Self::Write(command) => command.get_size(),
            Self::Batch(batch) => batch.get_size(),
            Self::Transaction(transaction) => transaction.get_size(),
            Self::Hold(hold, _) => hold.get_size(),
            Self::FindResult(query) => query.resolve.get_size(),
            Self::Get(key) | Self::QuorumGet(key) => key.len(),
            Self::Scan(scan) => scan.start.len() + scan.end.as_ref().map_or(0, |end| end.len()),
            Self::Configure(_) | Self::Query(_) | Self::Copy(_) => 0,
        }
    }

    /// Returns whether overload should refuse other requests first. The configuration log is how an operator, or a
    /// split, relieves the overload, and a resolve must execute before its request ID expires. An expiry returns units that
    /// the other requests need.
    pub fn has_priority(&self) -> bool {
        match self {
            Self::Write(Command { operation, .. }) => {
                matches!(operation, Operation::Resolve) || operation.is_expiry()
            }
            Self::Transaction(transaction) => {
                transaction.operations.first().is_some_and(|item| item.operation.is_expiry())
            }
            _ => self.is_administrative(),
        }
    }

    /// Returns whether the request is for the configuration log.
    pub fn is_administrative(&self) -> bool {
        matches!(self, Self::Configure(_) | Self::Query(_))
    }

    /// Returns whether the request can change anything.
    pub fn has_effect(&self) -> bool {
        match self {
            Self::Transaction(transaction) => !transaction.is_read_only(),
            Self::Hold(hold, _) => hold.action != HoldAction::Show,
            _ => matches!(self, Self::Write(_) | Self::Batch(_) | Self::Configure(_)),
        }
    }

    /// Returns the key of a write or a batch, or the first key of a transaction that writes.
    pub fn find_written_key(&self) -> Option<&Bytes> {
        match self {
            Self::Write(Command { key, .. }) | Self::Batch(Batch { key, .. }) => Some(key),
            Self::Transaction(transaction) if self.has_effect() => {
                Some(&transaction.operations.first()?.key)
            }
            _ => None,
        }
    }

    /// Returns the request ID of a write, or of a transaction that writes.
    pub(crate) fn find_request_id(&self) -> Option<&Bytes> {
        match self {
            Self::Write(command) => Some(&command.request_id),
            Self::Transaction(transaction) if self.has_effect() => Some(&transaction.request_id),
            _ => None,
        }
    }

    /// Calls `check` for the command of a write, or for each one of a batch or a transaction, and returns its first error.
    pub(crate) fn check_commands<E>(
        &self,
        mut check: impl FnMut(&Command) -> Result<(), E>,
    ) -> Result<(), E> {
        match self {
            Self::Write(command) => check(command),
            Self::Batch(batch) => batch.iter_commands().try_for_each(|command| check(&command)),
            Self::Transaction(transaction) => {
                transaction.iter_commands().try_for_each(|command| check(&command))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `predicate` holds for a command of [`Self::check_commands`].
    pub(crate) fn has_command(&self, predicate: impl Fn(&Command) -> bool) -> bool {
        self.check_commands(|command| if predicate(command) { Err(()) } else { Ok(()) }).is_err()
    }
}

/// The single answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// Answers [`Request::Get`] and [`Request::QuorumGet`].
    Get(ReadResult),
    /// Answers [`Request::Write`].
    Write(WriteResult),
    /// Answers [`Request::Scan`].
    Scan(ScanPage),
    /// Answers [`Request::Configure`].
    Configure(ConfigResult),
    /// Answers [`Request::Query`].
    Query(Box<ConfigAnswer>),
    /// This attempt had no effect.
    Refused(Refusal),
    /// The write may have executed, or may still execute. Retry it with the same request ID.
    Unknown,
    /// Answers [`Request::Copy`].
    #[serde(skip_serializing, deserialize_with = "reject_encoding")]
    Copy(Box<RangeCopy>),
    /// Answers [`Request::Batch`] with the results of its leading steps. The other steps have not executed, and never will.
    Batch(Vec<WriteResult>),
    /// Answers [`Request::Transaction`].
    Transaction(TransactionResult),
    /// Answers [`Request::Hold`].
    Hold(Box<HoldResult>),
}

impl Response {
    /// Returns the size of the keys and values in the response.
    pub fn get_size(&self) -> usize {
        match self {
            Self::Get(result) => result.value.as_ref().map_or(0, Bytes::len),
            Self::Write(_) | Self::Batch(_) => {
                let results = self.get_write_results().iter();
                results.map(|result| result.previous_value.as_ref().map_or(0, Bytes::len)).sum()
            }
            Self::Transaction(result) => result.get_size(),
            Self::Scan(page) => {
                let entries = page.entries.iter();
                entries.map(|entry| size_of_val(entry) + entry.key.len() + entry.value.len()).sum()
            }
            _ => 0,
        }
    }

    /// Returns the result of a write, or the results of a batch.
    pub fn get_write_results(&self) -> &[WriteResult] {
        match self {
            Self::Write(result) => std::slice::from_ref(result),
            Self::Batch(results) => results,
            _ => &[],
        }
    }

    /// Returns what replaces a response for which there is no memory.
    pub fn into_discarded(self) -> Self {
        match self {
            // The write has executed. Its retry gets the stored result.
            Self::Write(_) | Self::Batch(_) | Self::Transaction(_) => Self::Unknown,
            _ => Self::Refused(Refusal::Overloaded),
        }
    }
}

/// One of the two independent connections to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// Proposals, votes, heartbeats and forwarded requests.
    Control,
    /// State transfer.
    Bulk,
}

/// A frame for a peer. The transport may drop it; the node detects the gap and retransmits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutgoingFrame {
    /// The receiver.
    pub node: NodeId,
    /// The connection to use.
    pub channel: Channel,
    /// Whether the frame belongs to a link whose nodes share a range. Such a connection is opened before others.
    pub is_range_peer: bool,
    /// The first part of the frame.
    pub header: Vec<u8>,
    /// The second part. The receiver's `handle_frame` takes both parts as one slice.
    pub body: Bytes,
}
