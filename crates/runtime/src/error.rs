//! The failures that end a node's process.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use epochkv_platform::security::CredentialError;

/// Why a node cannot start or has to stop.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// A listener's address is in use, or is not one of this machine.
    #[error("cannot bind {field} {address}: {cause}")]
    Bind {
        /// The configuration field.
        field: &'static str,
        /// Its value.
        address: SocketAddr,
        /// The underlying error.
        cause: io::Error,
    },
    /// A certificate, key or token file cannot be used.
    #[error(transparent)]
    Credential(#[from] CredentialError),
    /// The marker would be rolled back together with the data.
    #[error("marker_directory {0:?} must be outside data_directory")]
    MarkerInsideData(PathBuf),
    /// A snapshot of the data volume would include the marker's stop record.
    #[error(
        "with durable_marker, marker_directory {0:?} must be on another file system than data_directory"
    )]
    DurableMarkerOnDataVolume(PathBuf),
    /// The file system of a state directory is frozen, or its server is unreachable.
    #[error(
        "an access to the state directory has not returned within {timeout:?}; thaw or repair the file system of $XDG_STATE_HOME, or without that variable those of ~/.local/state and /var/tmp, and start the node again"
    )]
    StalledStateDirectory {
        /// The time that the start has waited.
        timeout: Duration,
    },
    /// The data directory is of another cluster than the configured one.
    #[error("data_directory belongs to cluster {actual}, but cluster_id is {expected}")]
    ForeignDataDirectory {
        /// The cluster of the data directory.
        actual: u64,
        /// The configured `cluster_id`.
        expected: u64,
    },
    /// The configuration log would reject the node's start reports, and placement relies on the listed region.
    #[error(
        "region {actual:?} differs from region {expected:?} of this node's id in the node list; correct it, or use a new id and an empty data_directory"
    )]
    ChangedRegion {
        /// The region in the node list.
        expected: String,
        /// The configured region.
        actual: String,
    },
    /// A peer's frame shows that this process must not continue.
    #[error(transparent)]
    Frame(epochkv_node::FrameError),
    /// The node cannot be recovered from its data directory.
    #[error(transparent)]
    Open(#[from] epochkv_node::OpenError),
    /// A directory cannot be opened, or the log cannot be written or synced.
    #[error(transparent)]
    Storage(#[from] epochkv_storage::StorageError),
    /// Another system call failed.
    #[error("cannot {action}: {cause}")]
    System {
        /// The operation.
        action: &'static str,
        /// The underlying error.
        cause: io::Error,
    },
    /// An assertion failed.
    #[error("thread {0} panicked")]
    ThreadPanicked(&'static str),
}
