//! The process exit statuses, which scripts rely on.

use std::io;

use crate::output::print_diagnostic;

/// The summary at the end of `--help`.
pub const HELP: &str = "Exit status: 0 success, 1 not found, condition failed or check failed, \
    2 usage, 3 refused, 4 unknown outcome, 5 request ID expired.";

/// How a command ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    /// The command succeeded.
    Success = 0,
    /// The key was not found, a condition did not hold, or a check failed.
    Failure = 1,
    /// An argument or an input file is invalid.
    Usage = 2,
    /// The request had no effect.
    Refused = 3,
    /// The write may have executed. Retry it with the same request ID.
    Unknown = 4,
    /// The request ID has expired, and its outcome is unknown.
    IdExpired = 5,
}

/// An error that selects the exit status. A client error gives the status of its outcome, and any
/// other error gives [`ExitStatus::Failure`].
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct StatusError {
    status: ExitStatus,
    message: String,
}

impl ExitStatus {
    /// Returns the status of a check.
    pub fn from_check(is_passed: bool) -> Self {
        if is_passed { Self::Success } else { Self::Failure }
    }

    /// Returns an error that ends the process with this status.
    pub fn into_error(self, message: impl ToString) -> anyhow::Error {
        StatusError { status: self, message: message.to_string() }.into()
    }

    /// Prints `error` with its causes to standard error, and returns its exit status.
    pub fn report_error(error: &anyhow::Error) -> Self {
        let is_broken_pipe = error
            .downcast_ref::<io::Error>()
            .is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe);
        if !is_broken_pipe {
            print_diagnostic(format!("error: {error:#}"));
        }
        match error.chain().find_map(|cause| cause.downcast_ref()) {
            Some(epochkv_client::Error::Refused(_)) => Self::Refused,
            Some(epochkv_client::Error::Unknown { .. }) => Self::Unknown,
            Some(epochkv_client::Error::IdExpired { .. }) => Self::IdExpired,
            Some(epochkv_client::Error::IdMismatch { .. }) => Self::Usage,
            None => error.downcast_ref::<StatusError>().map_or(Self::Failure, |error| error.status),
        }
    }
}

/// Selects the exit status for an error of a local cluster, or of `cluster init`.
pub fn convert_cluster_error(error: epochkv_local_cluster::Error) -> anyhow::Error {
    use epochkv_local_cluster::Error;
    match error {
        Error::Invalid(_) => ExitStatus::Usage.into_error(error),
        Error::Refused(_) => ExitStatus::Refused.into_error(error),
        Error::InitializationUnconfirmed(_) => ExitStatus::Unknown.into_error(error),
        error => error.into(),
    }
}
