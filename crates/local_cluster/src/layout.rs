//! The files in a local cluster's directory.

use std::path::{Path, PathBuf};

use epochkv_api::NodeId;
use epochkv_client::ClusterFile;

use crate::error::Result;

/// The paths in a local cluster's directory.
#[derive(Clone, Debug)]
pub struct Layout {
    directory: PathBuf,
}

impl Layout {
    /// Uses the canonical path of `directory`, which must exist, so that all processes agree on it.
    pub(crate) fn new(directory: &Path) -> Result<Self> {
        Ok(Self { directory: fs_err::canonicalize(directory)? })
    }

    /// Returns the cluster's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of `cluster.json`.
    pub fn get_cluster_path(&self) -> PathBuf {
        self.directory.join(ClusterFile::FILE_NAME)
    }

    /// Returns the directory of the certificates and tokens of a cluster with TLS.
    pub fn get_credentials_directory(&self) -> PathBuf {
        self.directory.join("credentials")
    }

    /// Returns a node's configuration file, which each start of the node rewrites.
    pub fn get_config_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("node.toml")
    }

    /// Returns the file that has a node's standard error.
    pub fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("node.log")
    }

    /// Returns a node's data directory.
    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("data")
    }

    pub(crate) fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("node-{node}"))
    }

    pub(crate) fn get_state_path(&self) -> PathBuf {
        self.directory.join("state.json")
    }

    /// Returns the file whose lock serializes the changes to the state and to the processes.
    pub(crate) fn get_state_lock_path(&self) -> PathBuf {
        self.directory.join("state.lock")
    }

    /// Returns the file that the cluster's owner keeps locked.
    pub(crate) fn get_supervisor_lock_path(&self) -> PathBuf {
        self.directory.join("supervisor.lock")
    }
}
