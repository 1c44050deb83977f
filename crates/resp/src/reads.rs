//! The commands that read one key.

use bytes::Bytes;

use super::reply::Reply;

/// A command that replies with a function of one key's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadCommand {
    Get,
    Exists,
    Length,
    Type,
    TimeToLive,
}

impl ReadCommand {
    /// Returns whether the reply depends on more than the presence of a value.
    pub fn needs_value(self) -> bool {
        matches!(self, Self::Get | Self::Length)
    }

    /// Returns the reply for a key that has `value`.
    pub fn format_reply(self, value: Option<&Bytes>) -> Reply {
        match self {
            Self::Get => Reply::from_value(value.cloned()),
            Self::Exists => Reply::Integer(value.is_some().into()),
            Self::Length => Reply::Integer(value.map_or(0, |value| value.len() as i64)),
            Self::Type => Reply::Status(if value.is_some() { "string" } else { "none" }),
            Self::TimeToLive => Reply::Integer(if value.is_some() { -1 } else { -2 }),
        }
    }
}
