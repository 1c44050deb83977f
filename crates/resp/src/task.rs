//! A command that needs the node: its request, and the reply to its response.

use bytes::Bytes;
use epochkv_kv::{BatchStep, Command, Condition, Operation, Scan, WriteResult, format_request_id};
use epochkv_node::{Refusal, Request, Response};

use super::reads::ReadCommand;
use super::reply::Reply;
use super::scan::ScanFilter;
use super::writes::WriteFormat;

/// A parsed and authorized command.
#[derive(Debug)]
pub enum Task {
    Read { key: Bytes, command: ReadCommand },
    Write { key: Bytes, request_id: Option<Bytes>, operation: Operation, format: WriteFormat },
    Scan { scan: Scan, filter: ScanFilter },
}

impl Task {
    /// Returns the key, or `None` for a scan.
    pub fn get_key(&self) -> Option<&Bytes> {
        match self {
            Self::Read { key, .. } | Self::Write { key, .. } => Some(key),
            Self::Scan { .. } => None,
        }
    }

    /// Returns the size of the arguments that the task holds.
    pub fn get_size(&self) -> usize {
        let get_condition_size = |condition: &Condition| match condition {
            Condition::ValueEquals(expected) => expected.len(),
            _ => 0,
        };
        match self {
            Self::Read { key, .. } => key.len(),
            Self::Scan { scan, .. } => 3 * scan.start.len(),
            Self::Write { key, request_id, operation, .. } => {
                let operand_size = match operation {
                    Operation::Put { value, condition, .. } => {
                        value.len() + get_condition_size(condition)
                    }
                    Operation::Delete { condition } => get_condition_size(condition),
                    _ => 0,
                };
                key.len() + request_id.as_ref().map_or(0, Bytes::len) + operand_size
            }
        }
    }

    /// Returns whether the task is a write or a `RESOLVE`.
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write { .. })
    }

    /// Returns whether the client has chosen the request ID.
    pub fn has_client_id(&self) -> bool {
        matches!(self, Self::Write { request_id: Some(_), .. })
    }

    /// Returns whether the task is a write under `ONCE`.
    pub fn is_under_once(&self) -> bool {
        matches!(self, Self::Write { request_id: Some(_), format, .. } if *format != WriteFormat::Fields)
    }

    /// Returns whether the response can carry a value, whose size is unknown until it arrives.
    pub fn returns_value(&self) -> bool {
        matches!(
            self,
            Self::Read { .. }
                | Self::Write { format: WriteFormat::PreviousValue | WriteFormat::Fields, .. }
        )
    }

    /// Returns the request. A write without a request ID gets one of the time `unix_ms`, so that the time that it
    /// waited behind other commands does not count towards the ID's expiry.
    pub fn create_request(&self, unix_ms: u64) -> Request {
        match self {
            Self::Read { key, .. } => Request::Get(key.clone()),
            Self::Scan { scan, .. } => Request::Scan(scan.clone()),
            Self::Write { key, request_id, operation, .. } => Request::Write(Command {
                key: key.clone(),
                request_id: request_id.clone().unwrap_or_else(|| generate_request_id(unix_ms)),
                operation: operation.clone(),
            }),
        }
    }

    /// Like [`Self::create_request`], for a batch. The task must have a key.
    pub fn create_step(&self, unix_ms: u64) -> BatchStep {
        let (request_id, operation) = match self {
            Self::Write { request_id, operation, .. } => (request_id.clone(), operation.clone()),
            Self::Read { command, .. } if command.needs_value() => (None, Operation::Get),
            Self::Read { .. } => (None, Operation::Check { condition: Condition::Always }),
            Self::Scan { .. } => panic!("a scan is no step of a batch"),
        };
        BatchStep {
            request_id: request_id.unwrap_or_else(|| generate_request_id(unix_ms)),
            operation,
        }
    }

    /// Returns the reply for the `result` of this task's write or step.
    pub fn format_result(&self, result: WriteResult) -> Reply {
        match self {
            Self::Write { format, .. } => format.format_reply(result),
            Self::Read { command, .. } => {
                let value = result.was_present.then(|| result.previous_value.unwrap_or_default());
                command.format_reply(value.as_ref())
            }
            Self::Scan { .. } => panic!("a scan has no write result"),
        }
    }

    /// Returns the reply for the node's `response`, which is neither a page nor the results of a batch.
    pub fn format_reply(&self, response: Response) -> Reply {
        match (self, response) {
            (Self::Read { command, .. }, Response::Get(result)) => {
                command.format_reply(result.value.as_ref())
            }
            (_, Response::Write(result)) => self.format_result(result),
            (_, Response::Refused(Refusal::Invalid(reason))) => {
                Reply::from_error(format_args!("ERR {reason}"))
            }
            (_, Response::Refused(refusal)) => {
                Reply::from_refusal(self.is_write(), format_cause(&refusal))
            }
            (Self::Write { request_id: Some(_), .. }, _) => Reply::from_error(
                "UNKNOWN the write may or may not execute; retry it with the same request ID",
            ),
            (Self::Write { request_id: None, .. }, _) => Reply::from_error(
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
