//! The failures of a local cluster.

use std::io;
use std::path::PathBuf;

use epochkv_api::NodeId;

/// The result of an operation on a local cluster.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation on a local cluster failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An argument, a topology or a setting is not valid.
    #[error("{0}")]
    Invalid(String),
    /// The cluster, a process or a port is not in the state that the operation needs.
    #[error("{0}")]
    Precondition(String),
    /// The cluster did not take the operation, which had no effect.
    #[error("{0}")]
    Refused(String),
    /// Not every node confirmed the genesis, so any number of them may have stored it.
    #[error("the cluster may be partly initialized: {0}")]
    InitializationUnconfirmed(Box<Self>),
    /// A file operation failed. The message names the path and the cause.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A node's process ended while it was starting.
    #[error("node {node} exited; the end of {}:\n{log_tail}", log_path.display())]
    NodeExited {
        /// The node.
        node: NodeId,
        /// Its log.
        log_path: PathBuf,
        /// The log's last lines.
        log_tail: String,
    },
    /// A call to one node failed.
    #[error("node at {address}: {cause}")]
    Node {
        /// The node's gRPC address.
        address: String,
        /// The last attempt's error.
        cause: epochkv_client::Error,
    },
    /// A client cannot be created, or a call to the cluster failed.
    #[error(transparent)]
    Client(#[from] epochkv_client::Error),
    /// The certificates or tokens cannot be created.
    #[error(transparent)]
    Credential(#[from] epochkv_platform::security::CredentialError),
}
