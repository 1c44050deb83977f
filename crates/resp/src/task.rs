//! A command that needs the node: its request, and the reply to its response.

use bytes::Bytes;
use epochkv_kv::{Command, Condition, Operation, Scan, format_request_id};
use epochkv_node::{Refusal, Request, Response};

use super::cursors::CursorTable;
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
                request_id: request_id
                    .clone()
                    .unwrap_or_else(|| format_request_id(unix_ms, rand::random())),
                operation: operation.clone(),
            }),
        }
    }

    /// Returns the reply for the node's `response` to this task's request.
    pub fn format_reply(&self, response: Response, cursors: &CursorTable) -> Reply {
        match (self, response) {
            (Self::Read { command, .. }, Response::Get(result)) => {
                command.format_reply(result.value.as_ref())
            }
            (Self::Write { format, .. }, Response::Write(result)) => format.format_reply(result),
            (Self::Scan { filter, .. }, Response::Scan(page)) => filter.format_reply(page, cursors),
            (_, Response::Refused(refusal)) => format_refusal(&refusal),
            (Self::Write { request_id: Some(_), .. }, _) => Reply::from_error(
                "UNKNOWN the write may or may not execute; retry it with the same request ID",
            ),
            (Self::Write { request_id: None, .. }, _) => Reply::from_error(
                "UNKNOWN the write may or may not execute; only a write under ONCE is safe to retry",
            ),
            _ => format_refusal(&Refusal::Unavailable),
        }
    }
}

fn format_refusal(refusal: &Refusal) -> Reply {
    Reply::from_error(format_args!("{} {refusal}", get_error_code(refusal)))
}

/// Clients resend on `TRYAGAIN`, so it is only for refusals that end without an operator.
fn get_error_code(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::Invalid(_) => "ERR",
        Refusal::Full(_) => "OOM",
        _ => "TRYAGAIN",
    }
}
