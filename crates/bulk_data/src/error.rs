//! The failures of bulk operations.

use std::io;
use std::path::PathBuf;

use crate::format::FormatError;

/// The result of a bulk operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a bulk operation stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file of an import is invalid.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// A backup is incomplete or damaged, or its directory is not empty.
    #[error("{}: {message}", path.display())]
    InvalidBackup {
        /// The file or directory.
        path: PathBuf,
        /// The cause.
        message: String,
    },
    /// The cluster cannot list its changes since a backup.
    #[error("{base} cannot be a base: {cause}; take a full backup")]
    UnusableBase {
        /// The directory or URL of that backup.
        base: String,
        /// The cause.
        cause: String,
    },
    /// The cluster is not in the state that the operation needs.
    #[error("{0}")]
    Precondition(String),
    /// A file operation failed. The message names the path and the cause.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The output of an export, or one of its temporary files, cannot be written.
    #[error("cannot write the export: {0}")]
    Output(io::Error),
    /// A request had no result.
    #[error(transparent)]
    Client(#[from] epochkv_client::Error),
    /// An import or a restore failed after it may have written some of its records.
    #[error("incomplete, and some records may have been written: {0}")]
    Incomplete(Box<Error>),
}
