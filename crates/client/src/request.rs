//! Requests, replies, and the types of the bulk submission API.

use std::time::{Instant, SystemTime};

use bytes::Bytes;
use epochkv_kv::{Command, Operation, ReadResult, Scan, ScanPage, WriteResult};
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
}

impl Request {
    /// Returns the key that determines the route.
    pub(crate) fn get_key(&self) -> &Bytes {
        match self {
            Self::Get(key) => key,
            Self::Write(command) => &command.key,
            Self::Scan(scan) => &scan.start,
        }
    }

    pub(crate) fn is_resolve(&self) -> bool {
        matches!(self, Self::Write(Command { operation: Operation::Resolve, .. }))
    }

    /// Gives a write without a request ID a new one, and returns it. A resolve never gets one.
    pub fn assign_request_id(&mut self, unix_ms: u64) -> Option<&Bytes> {
        match self {
            Self::Write(Command { request_id, operation, .. })
                if request_id.is_empty() && !matches!(operation, Operation::Resolve) =>
            {
                *request_id = epochkv_kv::format_request_id(unix_ms, rand::random());
                Some(request_id)
            }
            _ => None,
        }
    }
}

/// The result of a [`Request`] of the same variant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The state of the key.
    Get(ReadResult),
    /// The result of the write. A failed condition is a result.
    Write(WriteResult),
    /// The page.
    Scan(ScanPage),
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
