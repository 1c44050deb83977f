//! Requests, replies, and the types of the bulk submission API.

use std::time::{Instant, SystemTime};

use bytes::Bytes;
use epochkv_kv::{
    Command, HoldAction, HoldRequest, HoldResult, InvalidCommand, Operation, ReadResult, Scan,
    ScanPage, Transaction, TransactionResult, WriteResult,
};
use tokio::sync::mpsc;

use crate::{Error, Refusal};

/// Returns a new request ID, which the cluster remembers for 60 seconds. It has the time of this machine's clock;
/// [`crate::Client::create_request_id`] uses the cluster's.
pub fn create_request_id() -> Bytes {
    epochkv_kv::format_request_id(get_unix_ms(), rand::random())
}

/// Returns the Unix time in milliseconds.
pub fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// An operation of the data model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Reads one key.
    Get(Bytes),
    /// Executes one write. If `request_id` is empty, the client makes one.
    Write(Command),
    /// Reads one page.
    Scan(Scan),
    /// Executes operations on any keys, all or none. If it writes and `request_id` is empty, the client makes one.
    Transaction(Transaction),
    /// Changes or reads a hold. If `request_id` is empty, the client makes one, except for a new hold, whose ID that is.
    Hold(HoldRequest),
}

impl Request {
    /// Returns the key that determines the route. `sequence` selects among a transaction's keys, so that the replicas of
    /// a hot key are not the origins of all its transactions.
    pub(crate) fn get_key(&self, sequence: usize) -> &Bytes {
        static NO_KEY: Bytes = Bytes::new();
        match self {
            Self::Get(key)
            | Self::Write(Command { key, .. })
            | Self::Hold(HoldRequest { key, .. }) => key,
            Self::Scan(scan) => &scan.start,
            Self::Transaction(Transaction { operations, .. }) => sequence
                .checked_rem(operations.len())
                .map_or(&NO_KEY, |index| &operations[index].key),
        }
    }

    pub(crate) fn is_resolve(&self) -> bool {
        matches!(self, Self::Write(Command { operation: Operation::Resolve, .. }))
    }

    /// Checks the limits that need no state of the cluster. A node checks those of a scan.
    pub fn validate_arguments(&self) -> Result<(), InvalidCommand> {
        match self {
            Self::Get(key) => epochkv_kv::validate_key(key),
            Self::Write(command) => command.validate_arguments(),
            Self::Transaction(transaction) => transaction.validate_arguments(),
            Self::Hold(request) => request.validate_arguments(),
            Self::Scan(_) => Ok(()),
        }
    }

    /// Returns the request ID of a request that can have an effect.
    pub fn find_request_id(&self) -> Option<&Bytes> {
        match self {
            Self::Write(command) => Some(&command.request_id),
            Self::Transaction(transaction) if !transaction.is_read_only() => {
                Some(&transaction.request_id)
            }
            Self::Hold(request) if request.action != HoldAction::Show => Some(&request.request_id),
            _ => None,
        }
    }

    /// Returns the field that [`Self::find_request_id`] reads.
    pub fn find_request_id_mut(&mut self) -> Option<&mut Bytes> {
        self.find_request_id()?;
        match self {
            Self::Write(Command { request_id, .. })
            | Self::Transaction(Transaction { request_id, .. })
            | Self::Hold(HoldRequest { request_id, .. }) => Some(request_id),
            Self::Get(_) | Self::Scan(_) => None,
        }
    }

    /// Gives a write without a request ID a new one, and returns it. A resolve and a new hold never get one.
    pub fn assign_request_id(&mut self, unix_ms: u64) -> Option<&Bytes> {
        let is_new_hold =
            matches!(self, Self::Hold(HoldRequest { action: HoldAction::Create { .. }, .. }));
        if is_new_hold || self.is_resolve() {
            return None;
        }
        let request_id = self.find_request_id_mut().filter(|request_id| request_id.is_empty())?;
        *request_id = epochkv_kv::format_request_id(unix_ms, rand::random());
        Some(request_id)
    }

    /// Returns whether `reply` has a variant that can answer this request.
    pub(crate) fn matches_reply(&self, reply: &Reply) -> bool {
        match (self, reply) {
            (Self::Get(_), Reply::Get(_))
            | (Self::Write(_), Reply::Write(_))
            | (Self::Scan(_), Reply::Scan(_))
            | (Self::Transaction(_), Reply::Transaction(_))
            | (Self::Hold(_), Reply::Hold(_)) => true,
            (_, Reply::ResolvedTransaction(..)) => self.is_resolve(),
            _ => false,
        }
    }
}

/// The result of a [`Request`] of the same variant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The state of the key. The `ttl_ms` of its deadline is the time that remains.
    Get(ReadResult),
    /// The result of the write. A failed condition is a result.
    Write(WriteResult),
    /// The page.
    Scan(ScanPage),
    /// The result of the transaction. An abort is a result.
    Transaction(TransactionResult),
    /// The result of the request on a hold.
    Hold(HoldResult),
    /// Answers the resolve of a transaction. The first field has the key's version, and the status `Applied`, or
    /// `ConditionFailed` after an abort. The second has the results of the operations on that key.
    ResolvedTransaction(WriteResult, TransactionResult),
}

impl From<WriteResult> for Reply {
    /// Converts the store's result of a write, and decodes the record of a transaction.
    fn from(result: WriteResult) -> Self {
        match TransactionResult::from_resolved_part(&result) {
            Some(transaction) => {
                let summary = WriteResult { counter: None, previous_value: None, ..result };
                Self::ResolvedTransaction(summary, transaction)
            }
            None => Self::Write(result),
        }
    }
}

/// One request of [`crate::Client::submit`].
#[derive(Clone, Debug)]
pub struct Submission {
    /// Any number. The [`Completion`] repeats it.
    pub tag: u64,
    /// The operation.
    pub request: Request,
    /// Whether to avoid the node that the key would normally go to, as a retry does.
    pub uses_another_node: bool,
}

impl Submission {
    /// Creates a submission with the normal route.
    pub fn new(tag: u64, request: Request) -> Self {
        Self { tag, request, uses_another_node: false }
    }
}

/// The final outcome of a [`Submission`].
#[derive(Clone, Debug)]
pub struct Completion {
    /// [`Submission::tag`].
    pub tag: u64,
    /// The result, or why there is none.
    pub outcome: Result<Reply, Error>,
    /// How often the request was routed to a node.
    pub attempt_count: u32,
    /// When the client had the outcome.
    pub completed_at: Instant,
}

impl Completion {
    /// Creates the completion of a request that was never sent.
    pub(crate) fn from_refusal(tag: u64, refusal: Refusal) -> Self {
        Self { tag, outcome: Err(refusal.into()), attempt_count: 0, completed_at: Instant::now() }
    }
}

/// Where [`crate::Client::submit`] puts completions. It holds at most one per submission.
pub type CompletionSink = mpsc::UnboundedSender<Completion>;
/// The other end of a [`CompletionSink`]. `recv_many` takes a whole batch in one wake-up.
pub type CompletionReceiver = mpsc::UnboundedReceiver<Completion>;

/// Creates a channel for the completions of any number of submissions and clients.
pub fn create_completion_channel() -> (CompletionSink, CompletionReceiver) {
    mpsc::unbounded_channel()
}
