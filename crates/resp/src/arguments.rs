//! Parsers for single arguments, and the errors of a command that is not executed.

use std::fmt;

use epochkv_platform::AccessError;

/// The longest command name or option.
const MAX_KEYWORD_SIZE: usize = 24;
/// The longest part of an argument that an error message repeats.
pub const MAX_QUOTED_SIZE: usize = 128;

/// Why a command is not executed. Where Redis has the same error, the text is that of Redis.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("ERR syntax error")]
    Syntax,
    #[error("ERR wrong number of arguments for '{0}' command")]
    ArgumentCount(&'static str),
    #[error("ERR {0} is not an integer or out of range")]
    NotAnInteger(&'static str),
    #[error("ERR {0} is not supported: {1}")]
    Unsupported(String, &'static str),
    #[error("ERR {0}")]
    Invalid(String),
    /// Like `Invalid`, for arguments that Redis accepts, at least for some state of the key.
    #[error("ERR {0}")]
    Incompatible(String),
    #[error("NOAUTH Authentication required.")]
    Unauthenticated,
    #[error("WRONGPASS invalid username-password pair or user is disabled.")]
    InvalidToken,
    #[error("NOPERM no permissions to run the '{0}' command: {1}")]
    Forbidden(&'static str, AccessError),
    /// The name of the command that needs `ONCE`.
    #[error(
        "ERR a client that reconnects may send a counter update twice; use \
         ONCE <request-id> {0} ..., or set allow_counters_without_id on the node"
    )]
    CounterWithoutId(String),
    /// The name of the command that needs `ONCE`.
    #[error("ERR the node has require_request_ids set; use ONCE <request-id> {0} ...")]
    WriteWithoutId(String),
    /// The message of a command that exceeds the node's size limit.
    #[error("ERR {0}")]
    TooLarge(String),
    #[error("NOSCRIPT No matching script. Please use EVAL.")]
    UnknownScript,
    #[error("NOPROTO unsupported protocol version")]
    ProtocolVersion,
    #[error(
        "ERR {0}. An atomic command is never split: send several smaller ones, or a pipeline without MULTI, \
         which is pipeline(transaction=False) in redis-py"
    )]
    TransactionLimit(String),
    #[error("EXECABORT Transaction discarded because of previous errors.")]
    PreviousErrors,
    #[error("EXECABORT Transaction discarded because of: {0}")]
    Discarded(String),
    /// The index of a command of `COMMIT`, and its failure.
    #[error("ABORTED {0} no command was applied, because the one at this index gave: {1}")]
    Aborted(usize, String),
}

impl CommandError {
    /// Returns whether Redis may execute the command. The rest of its transaction or script must not execute without it.
    pub fn is_incompatibility(&self) -> bool {
        matches!(self, Self::Unsupported(..) | Self::Incompatible(_))
    }

    /// Returns whether the error depends on the token or on `max_message_bytes`, which can change between the attempts of a
    /// queued command.
    pub fn is_admission_error(&self) -> bool {
        matches!(self, Self::Unauthenticated | Self::Forbidden(..) | Self::TooLarge(_))
    }

    /// Returns whether an earlier attempt may have passed the check, with another token or on a node with other settings.
    pub fn may_differ_between_attempts(&self) -> bool {
        self.is_admission_error()
            || matches!(self, Self::CounterWithoutId(_) | Self::WriteWithoutId(_))
    }

    /// Returns this error as [`Self::Incompatible`], with the same text.
    pub fn into_incompatibility(self) -> Self {
        Self::Incompatible(self.to_string().trim_start_matches("ERR ").into())
    }

    /// Returns the error of an `EXEC` or `COMMIT` that is not executed because of this one.
    pub fn into_exec_error(self) -> Self {
        match self {
            Self::PreviousErrors | Self::Discarded(_) | Self::Aborted(..) => self,
            error => Self::Discarded(error.to_string().trim_start_matches("ERR ").into()),
        }
    }
}

/// A command name or option in lower case, without an allocation.
pub struct Keyword {
    bytes: [u8; MAX_KEYWORD_SIZE],
    size: usize,
}

impl Keyword {
    /// Converts `argument`. One that is too long to be a keyword gives the empty string.
    pub fn new(argument: &[u8]) -> Self {
        let size = if argument.len() <= MAX_KEYWORD_SIZE { argument.len() } else { 0 };
        let mut bytes = [0; MAX_KEYWORD_SIZE];
        bytes[..size].copy_from_slice(&argument[..size]);
        bytes.make_ascii_lowercase();
        Self { bytes, size }
    }

    /// Converts the option of a command that writes. Redis compares it as a C string, unlike the command's name.
    pub fn from_option(argument: &[u8]) -> Self {
        Self::new(truncate_at_nul(argument))
    }

    /// Returns the keyword, or the empty string if it is not UTF-8.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.size]).unwrap_or_default()
    }

    /// Returns the error that refuses this command or option by name.
    pub fn to_unsupported_error(&self, reason: &'static str) -> CommandError {
        CommandError::Unsupported(self.as_str().to_ascii_uppercase(), reason)
    }
}

/// Returns the part of `text` that Redis uses where it needs a C string.
pub fn truncate_at_nul(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}

/// Parses a decimal integer as Redis does: no plus sign, leading zero, negative zero or space.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        b"0" | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] => {
            str::from_utf8(text).ok()?.parse().ok()
        }
        _ => None,
    }
}

/// Parses an integer argument. The error message calls it `name`.
pub fn parse_integer_argument(text: &[u8], name: &'static str) -> Result<i64, CommandError> {
    parse_integer(text).ok_or(CommandError::NotAnInteger(name))
}

/// Formats the start of `argument` for an error message, in quotes and with control bytes escaped.
pub fn quote_argument(argument: &[u8]) -> impl fmt::Display {
    format!("'{}'", argument[..argument.len().min(MAX_QUOTED_SIZE)].escape_ascii())
}
