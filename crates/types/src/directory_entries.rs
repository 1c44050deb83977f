//! The entries of the [`crate::Directory`].

use serde::{Deserialize, Serialize};

use crate::{Epoch, EpochNumber, KeyInterval, NodeId, RangeId};

/// A node's location and addresses, from its configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The node.
    pub id: NodeId,
    /// The region's name.
    pub region: String,
    /// The physical machine's label, or empty. Only nodes with different labels confirm each other's lease reads.
    pub host: String,
    /// The `host:port` of the peer listener.
    pub peer_address: String,
    /// The `host:port` of the gRPC listener.
    pub grpc_address: String,
}

impl NodeInfo {
    /// Returns whether the operator has set `host`. Nothing else shows that two clocks cannot stop together.
    pub fn has_host(&self) -> bool {
        !self.host.is_empty()
    }
}

/// A node's role in placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    /// Holds replicas and receives new ones.
    Active,
    /// Its replicas are moving to other nodes.
    Draining,
    /// Left the cluster. The ID is never used again.
    Removed,
    /// Declared lost. The ID is fenced permanently.
    Lost,
}

/// One entry of the node list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Location and addresses.
    pub info: NodeInfo,
    /// Role in placement.
    pub state: NodeState,
}

/// Where a range's replicas are. It changes only when the range is split or moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The range.
    pub range: RangeId,
    /// [`Epoch::route_number`]. Where routes overlap, the higher number is the newer one.
    pub number: EpochNumber,
    /// The keys.
    pub interval: KeyInterval,
    /// The members' nodes.
    pub nodes: Vec<NodeId>,
}

impl Route {
    /// Returns the route that leads to the members of `epoch`.
    pub fn from_epoch(epoch: &Epoch) -> Self {
        Self {
            range: epoch.range,
            number: epoch.route_number,
            interval: epoch.interval.clone(),
            nodes: epoch.members.iter().map(|member| member.node).collect(),
        }
    }
}
