//! The commands that read one key.

use epochkv_kv::{Condition, DeadlineTime, LifetimeOperation, Operation, ReadResult, WriteResult};

use super::arguments::CommandError;
use super::expiry::TimeFormat;
use super::reply::Reply;

/// A command that replies with a function of one key's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadCommand {
    Get,
    /// `MGET` of one key.
    GetAsArray,
    Exists,
    Length,
    Type,
    Deadline(TimeFormat),
    /// `GETEX` with an invalid time: an error if the key exists, or else null.
    InvalidGetex {
        is_integer: bool,
    },
}

impl ReadCommand {
    /// Returns the read as an operation of a batch or a transaction.
    pub fn create_operation(self) -> Operation {
        match self {
            Self::Get | Self::GetAsArray | Self::Length => Operation::Get,
            Self::Exists | Self::Type | Self::InvalidGetex { .. } => {
                Operation::Check { condition: Condition::Always }
            }
            Self::Deadline(_) => LifetimeOperation::GetLifetime.into(),
        }
    }

    /// Returns the reply at `time` for the `result` of [`Self::create_operation`].
    pub fn format_result(self, result: WriteResult, time: Option<&DeadlineTime>) -> Reply {
        let lifetime =
            matches!(self, Self::Deadline(_)).then(|| result.decode_lifetime()).flatten();
        let value = result.was_present.then(|| result.previous_value.unwrap_or_default());
        self.format_reply(
            ReadResult { value, version: result.version, lifetime: lifetime.unwrap_or_default() },
            time,
        )
    }

    /// Returns the reply at `time` for a key in `state`.
    pub fn format_reply(self, state: ReadResult, time: Option<&DeadlineTime>) -> Reply {
        let value = state.value;
        match self {
            Self::Get => Reply::from_value(value),
            Self::GetAsArray => Reply::Array(vec![Reply::from_value(value)]),
            Self::Exists => Reply::Integer(value.is_some().into()),
            Self::Length => Reply::Integer(value.map_or(0, |value| value.len() as i64)),
            Self::Type => Reply::Status(if value.is_some() { "string" } else { "none" }),
            Self::InvalidGetex { .. } if value.is_none() => Reply::Null,
            Self::InvalidGetex { is_integer: true } => {
                Reply::from_error("ERR invalid expire time in 'getex' command")
            }
            Self::InvalidGetex { is_integer: false } => {
                Reply::from_error(CommandError::NotAnInteger("value"))
            }
            Self::Deadline(format) => match state.lifetime.find_deadline() {
                Some(deadline) => format.format_deadline(deadline, time).map_or_else(
                    || {
                        Reply::from_error(
                            "UNAVAILABLE the node cannot tell the remaining time from the nodes' clocks yet; retry",
                        )
                    },
                    Reply::Integer,
                ),
                None => Reply::Integer(if value.is_some() { -1 } else { -2 }),
            },
        }
    }
}
