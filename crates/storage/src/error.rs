//! The errors of this crate.

use std::io;
use std::path::PathBuf;

use crate::header::FORMAT_VERSION;

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

/// A failed storage operation.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A system call failed.
    #[error("cannot {action} {file}: {error}")]
    Io {
        /// The attempted operation.
        action: &'static str,
        /// The file or directory.
        file: String,
        /// The operating system's error.
        error: io::Error,
    },
    /// Synced data is corrupt or missing.
    #[error("{file} is damaged: {reason}")]
    Damaged {
        /// The file, or the set of files.
        file: String,
        /// What is wrong.
        reason: String,
    },
    /// An intact file has another format version. This is not damage: leave it in place.
    #[error("{file} has format_version {version}; this build supports {FORMAT_VERSION}")]
    UnsupportedVersion {
        /// The file.
        file: String,
        /// Its format version.
        version: u32,
    },
    /// Two readings of the log differ, so a read has failed or returned wrong bytes only once. This is not damage: the
    /// next attempt decides again.
    #[error(
        "two readings of the write-ahead log differ, so the disk is unreliable: the first found {first}, and the second {second}"
    )]
    ReadingsDiffer {
        /// What the earlier reading found.
        first: String,
        /// What the later reading found.
        second: String,
    },
    /// Another process uses the data directory.
    #[error("data directory {} is locked by another process", .0.display())]
    Locked(PathBuf),
    /// The path of the locked directory now names another directory, or none.
    #[error(
        "{} is no longer the data directory that this process has locked: it was mounted over, unmounted, moved or removed",
        .0.display()
    )]
    DirectoryReplaced(PathBuf),
    /// A batch was appended out of order.
    #[error("log position {position} does not exceed last_position {last_position}")]
    PositionNotIncreasing {
        /// The position of the rejected batch.
        position: u64,
        /// The position of the batch before it.
        last_position: u64,
    },
    /// An earlier sync failed, so the content of the log's tail is unknown.
    #[error("the log is unusable after a failed sync; open it again")]
    Poisoned,
}

impl StorageError {
    /// Returns whether stored data is corrupt, or its sectors are unreadable.
    pub fn is_damage(&self) -> bool {
        use rustix::io::Errno;
        match self {
            Self::Io { action: "read", error, .. } => match Errno::from_io_error(error) {
                #[cfg(target_os = "linux")]
                Some(Errno::UCLEAN) => true,
                errno => matches!(errno, Some(Errno::IO | Errno::BADMSG)),
            },
            error => matches!(error, Self::Damaged { .. }),
        }
    }

    /// Returns whether the disk or the quota is full.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { error, .. } if matches!(error.kind(), StorageFull | QuotaExceeded))
    }

    pub(crate) fn from_io(action: &'static str, file: &str, error: impl Into<io::Error>) -> Self {
        Self::Io { action, file: file.into(), error: error.into() }
    }

    pub(crate) fn from_damage(file: &str, reason: impl Into<String>) -> Self {
        Self::Damaged { file: file.into(), reason: reason.into() }
    }
}
