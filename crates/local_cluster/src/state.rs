//! What the processes that control a local cluster share, in `state.json`.

use std::collections::BTreeMap;
use std::fs::TryLockError;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use epochkv_api::NodeId;
use epochkv_client::{ClusterFile, ClusterNode};
use epochkv_platform::config::ListenAddresses;
use epochkv_platform::security::{CA_FILE_NAME, get_token_path};
use epochkv_platform::{FaultRules, Role};
use fs_err::{self as fs, File};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::network::Network;
use crate::process::{Process, ProcessState};
use crate::{Layout, Topology};

/// The time between two checks of a lock, a process or a node's status.
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A local cluster's definition, faults and processes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterState {
    /// Random, so that no node of an earlier cluster on the same ports is accepted.
    pub cluster_name: String,
    pub binary: PathBuf,
    pub node_count: u32,
    pub base_port: u16,
    pub has_tls: bool,
    pub overrides: Vec<String>,
    pub marker_directory: PathBuf,
    /// The delays that `heal` restores.
    pub topology: Topology,
    /// False until every node has the genesis. No client has been given the addresses by then.
    pub is_initialized: bool,
    /// `None` from the first wipe on, because an empty node can become part of another cluster.
    #[serde(default)]
    pub cluster_id: Option<u64>,
    pub network: Network,
    /// The injected duration of each sync, for the nodes with a slow disk.
    #[serde(default)]
    pub slow_syncs_us: BTreeMap<NodeId, u64>,
    /// The latest process of each node that has not been stopped through this crate.
    pub processes: BTreeMap<NodeId, Process>,
}

impl ClusterState {
    pub fn load(layout: &Layout) -> Result<Self> {
        let path = layout.get_state_path();
        serde_json::from_slice(&fs::read(&path)?)
            .map_err(|error| Error::Precondition(format!("{} is invalid: {error}", path.display())))
    }

    /// Replaces `cluster.json` atomically and durably.
    pub fn save_cluster_file(&self, layout: &Layout) -> Result<()> {
        let file = self.create_cluster_file(layout);
        let text = serde_json::to_string_pretty(&file).map_err(io::Error::from)? + "\n";
        Ok(epochkv_storage::replace_file(&layout.get_cluster_path(), text.as_bytes())?)
    }

    /// Replaces the file atomically and durably.
    pub fn save(&self, layout: &Layout) -> Result<()> {
        let text = serde_json::to_vec_pretty(self).map_err(io::Error::from)?;
        Ok(epochkv_storage::replace_file(&layout.get_state_path(), &text)?)
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        (1..=self.node_count).map(NodeId).collect()
    }

    pub fn check_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        match nodes.iter().find(|node| !(1..=self.node_count).contains(&node.0)) {
            Some(node) => Err(Error::Invalid(format!(
                "node {node} does not exist; the IDs are 1 to {}",
                self.node_count
            ))),
            None => Ok(()),
        }
    }

    /// Nodes take the regions in turn.
    pub fn get_region(&self, node: NodeId) -> &str {
        let regions = self.topology.get_regions();
        &regions[(node.0 as usize - 1) % regions.len()]
    }

    pub fn get_addresses(&self, node: NodeId) -> ListenAddresses {
        let offset = (node.0 - 1) as u16 * ListenAddresses::PORT_COUNT;
        ListenAddresses::from_base_port(self.base_port + offset)
    }

    pub fn get_rules(&self, node: NodeId) -> FaultRules {
        let rules = self.network.get_rules(node, self.get_region(node), self.node_count);
        FaultRules { sync_us: self.slow_syncs_us.get(&node).copied(), ..rules }
    }

    /// Ends the faults of the network and of the disks.
    pub fn clear_faults(&mut self) {
        self.network = Network::new(self.topology.clone());
        self.slow_syncs_us.clear();
    }

    pub fn get_process_state(&self, node: NodeId) -> ProcessState {
        self.processes.get(&node).map_or(ProcessState::Exited, |process| process.get_state())
    }

    pub fn create_cluster_file(&self, layout: &Layout) -> ClusterFile {
        let create_entry = |id| {
            let addresses = self.get_addresses(id);
            ClusterNode {
                id,
                region: self.get_region(id).to_owned(),
                pid: self.processes.get(&id).map(|process| process.pid),
                data_dir: layout.get_data_directory(id),
                grpc: addresses.grpc.to_string(),
                resp: addresses.resp.to_string(),
                http: addresses.http.to_string(),
            }
        };
        let credentials = self.has_tls.then(|| layout.get_credentials_directory());
        ClusterFile {
            nodes: self.list_nodes().into_iter().map(create_entry).collect(),
            cluster_id: self.cluster_id,
            ca_file: credentials.as_ref().map(|directory| directory.join(CA_FILE_NAME)),
            token_file: credentials.map(|directory| get_token_path(&directory, Role::Admin)),
        }
    }
}

/// Returns the file at `path`, exclusively locked until it is dropped, or `None` after `timeout`.
///
/// It polls, because a blocking wait could stall the task that holds the lock.
pub async fn acquire_lock(path: &Path, timeout: Duration) -> Result<Option<File>> {
    let file = File::create(path)?;
    let deadline = Instant::now() + timeout;
    loop {
        match file.file().try_lock() {
            Ok(()) => return Ok(Some(file)),
            Err(TryLockError::WouldBlock) if Instant::now() >= deadline => return Ok(None),
            Err(TryLockError::WouldBlock) => tokio::time::sleep(POLL_INTERVAL).await,
            Err(TryLockError::Error(error)) => {
                return Err(Error::Precondition(format!(
                    "cannot lock {}: {error}",
                    path.display()
                )));
            }
        }
    }
}

/// Removes a directory tree or a file, if it exists.
pub fn remove_path(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => Ok(result?),
    }
}
