//! The commands that read one key.

use bytes::Bytes;
use epochkv_kv::{Condition, Operation, WriteResult};

use super::reply::Reply;

/// A command that replies with a function of one key's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadCommand {
    Get,
    /// `MGET` of one key.
    GetAsArray,
    Exists,
    Length,
    Type,
    TimeToLive,
}

impl ReadCommand {
    /// Returns the read as an operation of a batch or a transaction.
    pub fn create_operation(self) -> Operation {
        match self {
            Self::Get | Self::GetAsArray | Self::Length => Operation::Get,
            _ => Operation::Check { condition: Condition::Always },
        }
    }

    /// Returns the reply for the `result` of [`Self::create_operation`].
    pub fn format_result(self, result: WriteResult) -> Reply {
        let value = result.was_present.then(|| result.previous_value.unwrap_or_default());
        self.format_reply(value.as_ref())
    }

    /// Returns the reply for a key that has `value`.
    pub fn format_reply(self, value: Option<&Bytes>) -> Reply {
        match self {
            Self::Get => Reply::from_value(value.cloned()),
            Self::GetAsArray => Reply::Array(vec![Reply::from_value(value.cloned())]),
            Self::Exists => Reply::Integer(value.is_some().into()),
            Self::Length => Reply::Integer(value.map_or(0, |value| value.len() as i64)),
            Self::Type => Reply::Status(if value.is_some() { "string" } else { "none" }),
            Self::TimeToLive => Reply::Integer(if value.is_some() { -1 } else { -2 }),
        }
    }
}
