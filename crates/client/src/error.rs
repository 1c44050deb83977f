//! The outcomes that are not results.

use bytes::Bytes;
use tonic::{Code, Status, metadata::MetadataValue};

use crate::proto::REFUSAL_METADATA_KEY;
pub use crate::proto::RefusalReason;

/// Why a request has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No attempt had an effect. Every failed read is refused.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// An attempt may have executed, or may still execute. Retry or resolve the same request ID.
    #[error("outcome unknown: {message}")]
    Unknown {
        /// The ID of the write; empty for an admin call.
        request_id: Bytes,
        /// Why the last attempt failed.
        message: String,
    },
    /// The request ID has expired. An earlier attempt may have executed, and no later one does.
    #[error(
        "request_id {request_id:?} has expired, and its outcome is unknown; if it is new, check the clocks"
    )]
    IdExpired {
        /// The ID of the write.
        request_id: Bytes,
    },
    /// The request ID belongs to another operation on the key, so this one did not execute.
    #[error("request_id {request_id:?} was used for another operation on this key")]
    IdMismatch {
        /// The ID of the write.
        request_id: Bytes,
    },
}

impl Error {
    pub(crate) fn unknown(message: impl Into<String>) -> Self {
        Self::Unknown { request_id: Bytes::new(), message: message.into() }
    }

    /// Returns whether another attempt, perhaps through another node, can have a result.
    pub fn is_retryable(&self) -> bool {
        use RefusalReason::*;
        match self {
            Self::Refused(refusal) => !matches!(
                refusal.reason,
                Invalid | Full | Unauthenticated | PermissionDenied | CursorExpired
            ),
            Self::Unknown { .. } => true,
            Self::IdExpired { .. } | Self::IdMismatch { .. } => false,
        }
    }

    /// Returns the reason if the request was refused.
    pub fn get_refusal_reason(&self) -> Option<RefusalReason> {
        match self {
            Self::Refused(refusal) => Some(refusal.reason),
            Self::Unknown { .. } | Self::IdExpired { .. } | Self::IdMismatch { .. } => None,
        }
    }

    /// Converts the failure of a call that has no effect in any case.
    pub(crate) fn into_refusal(self) -> Refusal {
        match self {
            Self::Refused(refusal) => refusal,
            Self::Unknown { message, .. } => Refusal::new(RefusalReason::Unavailable, message),
            Self::IdExpired { .. } | Self::IdMismatch { .. } => Refusal::invalid(self.to_string()),
        }
    }

    /// Converts the failure of the last attempt, given that some attempt may have had an effect.
    pub(crate) fn into_unknown(self, request_id: Bytes) -> Self {
        Self::Unknown { request_id, message: self.into_refusal().message }
    }
}

impl From<Refusal> for Error {
    /// The refusal is not the error's `source`, because a printed chain would repeat its message.
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Status> for Error {
    /// A status code alone proves nothing: proxies and the transport produce the same codes.
    fn from(status: Status) -> Self {
        let trailer = status.metadata().get(REFUSAL_METADATA_KEY);
        match trailer.and_then(|name| RefusalReason::from_str_name(name.to_str().ok()?)) {
            Some(reason) => Refusal::new(reason, status.message()).into(),
            None => Self::unknown(format!("{:?}: {}", status.code(), status.message())),
        }
    }
}

/// An attempt without effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// The category.
    pub reason: RefusalReason,
    /// The cause.
    pub message: String,
}

impl Refusal {
    /// Creates a refusal.
    pub fn new(reason: RefusalReason, message: impl Into<String>) -> Self {
        Self { reason, message: message.into() }
    }

    /// Creates the refusal of a request that violates a limit.
    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(RefusalReason::Invalid, message)
    }
}

impl From<epochkv_kv::InvalidCommand> for Refusal {
    fn from(error: epochkv_kv::InvalidCommand) -> Self {
        Self::invalid(error.to_string())
    }
}

impl From<epochkv_api::Refusal> for Refusal {
    fn from(refusal: epochkv_api::Refusal) -> Self {
        let reason = match refusal {
            epochkv_api::Refusal::Invalid(_) => RefusalReason::Invalid,
            epochkv_api::Refusal::Overloaded | epochkv_api::Refusal::Saturated => {
                RefusalReason::Overloaded
            }
            epochkv_api::Refusal::Full(_) => RefusalReason::Full,
            epochkv_api::Refusal::LegNotAllowed => RefusalReason::PermissionDenied,
            epochkv_api::Refusal::Unavailable => RefusalReason::Unavailable,
            epochkv_api::Refusal::Uninitialized => RefusalReason::Uninitialized,
        };
        Self::new(reason, refusal.to_string())
    }
}

/// gRPC's libraries drop trailers above 8 KiB, with the refusal in them, and the encoding can triple a message.
const MAX_STATUS_MESSAGE_SIZE: usize = 2048;

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal.reason {
            RefusalReason::Invalid => Code::InvalidArgument,
            RefusalReason::Overloaded | RefusalReason::Full => Code::ResourceExhausted,
            RefusalReason::Unavailable
            | RefusalReason::ShuttingDown
            | RefusalReason::Unspecified => Code::Unavailable,
            RefusalReason::Uninitialized => Code::FailedPrecondition,
            RefusalReason::CursorExpired => Code::OutOfRange,
            RefusalReason::Unauthenticated => Code::Unauthenticated,
            RefusalReason::PermissionDenied => Code::PermissionDenied,
        };
        let mut message = refusal.message;
        message.truncate(message.floor_char_boundary(MAX_STATUS_MESSAGE_SIZE));
        let mut status = Status::new(code, message);
        let name = MetadataValue::from_static(refusal.reason.as_str_name());
        status.metadata_mut().insert(REFUSAL_METADATA_KEY, name);
        status
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_chain_has_the_message_of_a_refusal_once() {
        let error = Error::from(Refusal::new(RefusalReason::Unavailable, "no majority"));
        assert_eq!(error.to_string(), "refused: no majority");
        assert!(std::error::Error::source(&error).is_none());
    }

    #[test]
    fn only_the_trailer_makes_a_status_a_refusal() {
        let refusal = Refusal::new(RefusalReason::Unavailable, "no majority");
        assert_eq!(Error::from(Status::from(refusal.clone())), Error::Refused(refusal));
        assert_eq!(Error::from(Status::unavailable("connection reset")).get_refusal_reason(), None);
    }
}
