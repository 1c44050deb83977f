//! A command that needs the node: its request, and the reply to its response.

use std::sync::Arc;

use bytes::Bytes;
use epochkv_consensus::KeyInterval;
use epochkv_kv::{
    BatchStep, Command, DeadlineTime, Operation, Scan, TransactionOperation, WriteResult,
    format_request_id,
};
use epochkv_node::{Refusal, Request, Response};
use epochkv_platform::{AccessError, Grant};

use super::arguments::CommandError;
use super::reads::ReadCommand;
use super::reply::Reply;
use super::scan::ScanFilter;
use super::scripts::ScriptCall;
use super::several_keys::CommandFormat;
use super::transaction_task::TransactionTask;
use super::writes::WriteFormat;

/// A parsed and authorized command.
#[derive(Debug)]
pub enum Task {
    Read { key: Bytes, command: ReadCommand },
    Write { key: Bytes, request_id: Option<Bytes>, operation: Operation, format: WriteFormat },
    Scan { scan: Scan, filter: ScanFilter },
    Transaction(Box<TransactionTask>),
    Script(Arc<ScriptCall>),
}

impl Task {
    /// Returns the distinct keys, ascending. Only a scan has none.
    pub fn get_keys(&self) -> &[Bytes] {
        match self {
            Self::Read { key, .. } | Self::Write { key, .. } => std::slice::from_ref(key),
            Self::Transaction(transaction) => &transaction.keys,
            Self::Script(call) => call.get_queue_keys(),
            Self::Scan { .. } => &[],
        }
    }

    /// Checks that `grant` covers every key that the task can read or write. A script can use only its declared keys.
    pub fn check_prefixes(&self, grant: &Grant) -> Result<(), AccessError> {
        match self {
            Self::Scan { scan: Scan { start, end, .. }, .. } => {
                grant.require_interval(&KeyInterval { start: start.clone(), end: end.clone() })
            }
            Self::Script(call) => grant.require_keys(&call.keys),
            Self::Read { .. } | Self::Write { .. } | Self::Transaction(_) => {
                grant.require_keys(self.get_keys())
            }
        }
    }

    /// Returns whether the task reserves all its keys before it is submitted, and so is no step of a batch.
    pub fn reserves_keys(&self) -> bool {
        matches!(self, Self::Transaction(_) | Self::Script(_))
    }

    /// Returns the size of the arguments that the task holds.
    pub fn get_size(&self) -> usize {
        match self {
            Self::Read { key, .. } => key.len(),
            Self::Scan { scan, .. } => 3 * scan.start.len(),
            Self::Write { key, request_id, operation, .. } => {
                key.len() + request_id.as_ref().map_or(0, Bytes::len) + operation.get_size()
            }
            Self::Transaction(transaction) => transaction.size,
            Self::Script(call) => call.get_size(),
        }
    }

    /// Returns whether the task can change a key, or is a `RESOLVE`.
    pub fn is_write(&self) -> bool {
        match self {
            Self::Write { .. } => true,
            Self::Transaction(transaction) => transaction.is_write,
            Self::Script(call) => call.may_write(),
            Self::Read { .. } | Self::Scan { .. } => false,
        }
    }

    /// Returns whether a second execution would add to a counter again.
    pub fn updates_counter(&self) -> bool {
        let is_add = |operation: &Operation| matches!(operation, Operation::Add { .. });
        match self {
            Self::Write { operation, .. } => is_add(operation),
            Self::Transaction(transaction) => transaction.iter_operations().any(is_add),
            // A script's counter update is checked when it runs.
            Self::Read { .. } | Self::Scan { .. } | Self::Script(_) => false,
        }
    }

    /// Returns the request ID, if the client has chosen it.
    pub fn find_client_id(&self) -> Option<&Bytes> {
        match self {
            Self::Write { request_id, .. } => request_id.as_ref(),
            Self::Transaction(transaction) => transaction.request_id.as_ref(),
            Self::Script(call) => call.request_id.as_ref(),
            Self::Read { .. } | Self::Scan { .. } => None,
        }
    }

    /// Returns whether the client has chosen the request ID.
    pub fn has_client_id(&self) -> bool {
        self.find_client_id().is_some()
    }

    /// Returns whether the task is a write under `ONCE`.
    pub fn is_under_once(&self) -> bool {
        matches!(self, Self::Write { request_id: Some(_), format, .. } if *format != WriteFormat::Fields)
    }

    /// Returns whether the response can carry a value, whose size is unknown until it arrives.
    pub fn returns_value(&self) -> bool {
        match self {
            Self::Read { .. } | Self::Scan { .. } | Self::Script(_) => true,
            Self::Write { format, .. } => {
                matches!(format, WriteFormat::PreviousValue | WriteFormat::Fields)
            }
            Self::Transaction(transaction) => {
                transaction.iter_operations().any(Operation::returns_value)
            }
        }
    }

    /// Returns the request. A write without a request ID gets one of the time `unix_ms`, so that the time that it
    /// waited behind other commands does not count towards the ID's expiry.
    pub fn create_request(&self, unix_ms: u64) -> Request {
        match self {
            Self::Read { key, .. } => Request::Get(key.clone()),
            Self::Scan { scan, .. } => Request::Scan(scan.clone()),
            Self::Script(_) => panic!("the scheduler makes the requests of {self:?}"),
            Self::Transaction(transaction) => {
                Request::Transaction(transaction.create_transaction(unix_ms))
            }
            Self::Write { key, request_id, operation, .. } => Request::Write(Command {
                key: key.clone(),
                request_id: request_id.clone().unwrap_or_else(|| generate_request_id(unix_ms)),
                operation: operation.clone(),
            }),
        }
    }

    /// Like [`Self::create_request`], for a batch. The task must be a read or a write.
    pub fn create_step(&self, unix_ms: u64) -> BatchStep {
        let (request_id, operation) = match self {
            Self::Write { request_id, operation, .. } => (request_id.clone(), operation.clone()),
            Self::Read { command, .. } => (None, command.create_operation()),
            Self::Scan { .. } | Self::Transaction(_) | Self::Script(_) => {
                panic!("{self:?} is no step of a batch")
            }
        };
        BatchStep {
            request_id: request_id.unwrap_or_else(|| generate_request_id(unix_ms)),
            operation,
        }
    }

    /// Returns the operations with which the task can share the request of a read-only transaction, if it can.
    pub fn create_read_operations(&self) -> Option<Vec<TransactionOperation>> {
        match self {
            Self::Read { key, command } => Some(vec![TransactionOperation {
                key: key.clone(),
                operation: command.create_operation(),
                is_required: false,
            }]),
            Self::Transaction(task) if task.is_plain_read() => {
                Some(task.create_transaction(0).operations)
            }
            _ => None,
        }
    }

    /// Returns the reply at `time` for the `result` of this task's write or step.
    pub fn format_result(&self, result: WriteResult, time: Option<&DeadlineTime>) -> Reply {
        match self {
            Self::Write { format, .. } => format.format_reply(result),
            Self::Read { command, .. } => command.format_result(result, time),
            Self::Scan { .. } | Self::Transaction(_) | Self::Script(_) => {
                panic!("{self:?} has no write result")
            }
        }
    }

    /// Returns the reply at `time` for the node's `response`, which is neither a page nor the results of a batch.
    pub fn format_reply(&self, response: Response, time: Option<&DeadlineTime>) -> Reply {
        match (self, response) {
            (Self::Read { command, .. }, Response::Get(result)) => {
                command.format_reply(result, time)
            }
            (Self::Transaction(transaction), Response::Transaction(result)) => {
                transaction.format_reply(result, time)
            }
            (Self::Transaction(transaction), Response::Refused(Refusal::Invalid(reason))) => {
                transaction.format_error(CommandError::Invalid(reason))
            }
            (Self::Read { command, .. }, Response::Transaction(result)) => {
                CommandFormat::Read(*command).format_reply(&result.operations, time)
            }
            (_, Response::Write(result)) => self.format_result(result, time),
            (_, Response::Refused(Refusal::Invalid(reason))) => {
                Reply::from_error(format_args!("ERR {reason}"))
            }
            (_, Response::Refused(refusal)) => {
                Reply::from_refusal(self.is_write(), format_cause(&refusal))
            }
            _ if self.has_client_id() => Reply::from_error(
                "UNKNOWN the write may or may not execute; retry it with the same request ID",
            ),
            _ if self.is_write() => Reply::from_error(
                "UNKNOWN the write may or may not execute; only a write under ONCE is safe to retry",
            ),
            _ => Reply::from_refusal(false, Refusal::Unavailable),
        }
    }
}

/// Returns a new request ID of the time `unix_ms`.
pub fn generate_request_id(unix_ms: u64) -> Bytes {
    format_request_id(unix_ms, rand::random())
}

/// Returns the text of `refusal` in an error.
pub fn format_cause(refusal: &Refusal) -> String {
    match refusal {
        Refusal::Full(reason) => format!("OOM {reason}"),
        _ => refusal.to_string(),
    }
}
