//! The message that creates a cluster.

use std::collections::BTreeSet;

use epochkv_types::{BootId, ClusterVersion, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};

/// Everything that determines a new cluster's initial state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The cluster's random, non-zero identity.
    pub cluster_id: u64,
    /// The nodes, each with its running boot.
    pub nodes: Vec<(NodeInfo, BootId)>,
    /// The replicas per range: 1, 3 or 5.
    pub replica_count: u8,
    /// The Unix time of the initialization.
    pub created_at_ms: u64,
    /// The highest version that all of `nodes` support.
    #[serde(default)]
    pub cluster_version: ClusterVersion,
}

/// Why a [`Genesis`] cannot start a cluster.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidGenesis {
    /// The replica count is not supported.
    #[error("replica_count {0} is not 1, 3 or 5")]
    ReplicaCount(u8),
    /// A range would need two replicas on one node.
    #[error("node count {node_count} is below replica_count {replica_count}")]
    TooFewNodes {
        /// The length of [`Genesis::nodes`].
        node_count: usize,
        /// [`Genesis::replica_count`].
        replica_count: u8,
    },
    /// Two nodes have the same ID.
    #[error("node ID {0} occurs more than once")]
    DuplicateNode(NodeId),
}

impl Genesis {
    /// Checks that the nodes can hold `replica_count` replicas of a range.
    pub fn validate(&self) -> Result<(), InvalidGenesis> {
        let (node_count, replica_count) = (self.nodes.len(), self.replica_count);
        if ![1, 3, 5].contains(&replica_count) {
            return Err(InvalidGenesis::ReplicaCount(replica_count));
        }
        if node_count < usize::from(replica_count) {
            return Err(InvalidGenesis::TooFewNodes { node_count, replica_count });
        }
        let mut ids = BTreeSet::new();
        match self.nodes.iter().find(|(info, _)| !ids.insert(info.id)) {
            Some((info, _)) => Err(InvalidGenesis::DuplicateNode(info.id)),
            None => Ok(()),
        }
    }
}
