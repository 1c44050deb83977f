//! Replies, and their RESP2 and RESP3 encodings.

use std::fmt::{Display, Write};

use bytes::{Bytes, BytesMut};
use redis_protocol::resp2::encode::extend_encode_borrowed;
use redis_protocol::resp2::types::BorrowedFrame;

/// The protocol version that `HELLO` selects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    Resp2 = 2,
    Resp3 = 3,
}

/// The answer to one command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Null,
    /// The reply to `EXEC` after a watched key has changed.
    NullArray,
    Status(&'static str),
    /// A status that a script has chosen, on one line.
    CustomStatus(String),
    /// The error code, a space and the message, on one line.
    Error(String),
    /// An error that is a script's result, on one line. It is no [failure](Self::is_failure), whatever its code.
    CustomError(String),
    Integer(i64),
    Bulk(Bytes),
    /// Text for people: a verbatim string in RESP3, and a bulk string in RESP2.
    Verbatim(String),
    Array(Vec<Reply>),
    /// A map in RESP3, and an array of alternating names and values in RESP2.
    Map(Vec<(&'static str, Reply)>),
}

impl Reply {
    pub const OK: Self = Self::Status("OK");

    /// Returns an error reply. Line breaks become spaces, so that `error` cannot inject a reply.
    pub fn from_error(error: impl Display) -> Self {
        Self::Error(error.to_string().replace(['\r', '\n'], " "))
    }

    /// Returns a bulk string.
    pub fn from_text(text: impl Display) -> Self {
        Self::Bulk(text.to_string().into())
    }

    /// Returns a bulk string, or null.
    pub fn from_value(value: Option<Bytes>) -> Self {
        value.map_or(Self::Null, Self::Bulk)
    }

    /// Returns the reply to `TIME` at `unix_ms`: seconds and microseconds.
    pub fn from_time(unix_ms: u64) -> Self {
        Self::Array(vec![Self::from_text(unix_ms / 1000), Self::from_text(unix_ms % 1000 * 1000)])
    }

    /// Returns the text of an error.
    pub fn find_error_message(&self) -> Option<&str> {
        match self {
            Self::Error(message) | Self::CustomError(message) => Some(message),
            _ => None,
        }
    }

    /// Returns whether the command has no result.
    pub fn is_failure(&self) -> bool {
        matches!(self, Self::Error(text) if text.starts_with("UNAVAILABLE ") || text.starts_with("UNKNOWN "))
    }

    /// Returns the error for an attempt that had no effect. No client library resends a command on either of its codes.
    ///
    /// A library resends a write after a lost reply, and reports only the last reply. The resend has the bytes of a first
    /// attempt, so a refusal must not say that the write had no effect.
    pub fn from_refusal(is_write: bool, cause: impl Display) -> Self {
        match is_write {
            true => Self::from_error(format_args!(
                "UNKNOWN an earlier attempt may have executed. This one was refused: {cause}"
            )),
            false => Self::from_error(format_args!("UNAVAILABLE {cause}")),
        }
    }

    /// Returns the approximate memory use, in bytes.
    pub fn get_size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Null | Self::NullArray | Self::Status(_) | Self::Integer(_) => 0,
                Self::Error(text)
                | Self::CustomError(text)
                | Self::Verbatim(text)
                | Self::CustomStatus(text) => text.len(),
                Self::Bulk(value) => value.len(),
                Self::Array(items) => items.iter().map(Self::get_size).sum(),
                Self::Map(entries) => entries.iter().map(|(_, value)| value.get_size()).sum(),
            }
    }

    /// Appends the encoding to `output`.
    pub fn encode(&self, version: Version, output: &mut BytesMut) {
        match self {
            Self::Null | Self::NullArray if version == Version::Resp3 => {
                output.extend_from_slice(b"_\r\n")
            }
            Self::NullArray => output.extend_from_slice(b"*-1\r\n"),
            Self::Null => encode_scalar(&BorrowedFrame::Null, output),
            Self::Status(text) => {
                encode_scalar(&BorrowedFrame::SimpleString(text.as_bytes()), output)
            }
            Self::CustomStatus(text) => {
                encode_scalar(&BorrowedFrame::SimpleString(text.as_bytes()), output)
            }
            Self::Error(message) | Self::CustomError(message) => {
                encode_scalar(&BorrowedFrame::Error(message), output)
            }
            Self::Integer(value) => encode_scalar(&BorrowedFrame::Integer(*value), output),
            Self::Bulk(value) => encode_scalar(&BorrowedFrame::BulkString(value), output),
            Self::Verbatim(text) if version == Version::Resp3 => {
                encode_header('=', "txt:".len() + text.len(), output);
                write!(output, "txt:{text}\r\n").expect("a BytesMut grows on demand");
            }
            Self::Verbatim(text) => {
                encode_scalar(&BorrowedFrame::BulkString(text.as_bytes()), output)
            }
            Self::Array(items) => {
                encode_header('*', items.len(), output);
                items.iter().for_each(|item| item.encode(version, output));
            }
            Self::Map(entries) => {
                match version {
                    Version::Resp2 => encode_header('*', 2 * entries.len(), output),
                    Version::Resp3 => encode_header('%', entries.len(), output),
                }
                for (name, value) in entries {
                    encode_scalar(&BorrowedFrame::BulkString(name.as_bytes()), output);
                    value.encode(version, output);
                }
            }
        }
    }
}

fn encode_header(marker: char, count: usize, output: &mut BytesMut) {
    write!(output, "{marker}{count}\r\n").expect("a BytesMut grows on demand");
}

fn encode_scalar(frame: &BorrowedFrame, output: &mut BytesMut) {
    let end = extend_encode_borrowed(output, frame, false).expect("the encoder extends the buffer");
    // The library counts digits with a floating-point logarithm, and so reserves one byte too many
    // for integers such as 999999999999999999.
    output.truncate(end);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_reply(reply: &Reply, version: Version) -> String {
        let mut output = BytesMut::new();
        reply.encode(version, &mut output);
        String::from_utf8(output.to_vec()).unwrap()
    }

    #[test]
    fn encodes_null_and_maps_by_version() {
        let reply = Reply::Map(vec![("a", Reply::Null)]);
        assert_eq!(encode_reply(&reply, Version::Resp2), "*2\r\n$1\r\na\r\n$-1\r\n");
        assert_eq!(encode_reply(&reply, Version::Resp3), "%1\r\n$1\r\na\r\n_\r\n");
    }

    #[test]
    fn encodes_integers_near_every_power_of_ten() {
        let powers = (0..19).map(|exponent| 10_i64.pow(exponent));
        let values = powers.flat_map(|power| [power - 1, power, 1 - power, -power]);
        for value in values.chain([i64::MIN, i64::MAX]) {
            let reply = Reply::Array(vec![Reply::Integer(value), Reply::OK]);
            assert_eq!(encode_reply(&reply, Version::Resp2), format!("*2\r\n:{value}\r\n+OK\r\n"));
        }
    }

    #[test]
    fn error_stays_on_one_line() {
        let reply = Reply::from_error("ERR a\r\n+OK");
        assert_eq!(encode_reply(&reply, Version::Resp2), "-ERR a  +OK\r\n");
    }
}
