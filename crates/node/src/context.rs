//! The part of a node that every range uses.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, NodeId};
use epochkv_control::{Directory, NodeState};

use crate::durability::{LogBuffer, LogRecord, LostReplicas, Metadata};
use crate::memory::Capacity;
use crate::network::Links;
use crate::range::Execution;
use crate::requests::Requests;
use crate::wall_clock::WallClock;
use crate::{Batch, NodeConfig, Outputs};

#[derive(Debug)]
pub(crate) struct NodeContext {
    pub config: NodeConfig,
    pub boot: BootId,
    pub booted_at_us: u64,
    /// The monotonic time. It is strictly higher after each flush even if the clock stands still, so comparing two
    /// values shows which event came first.
    pub now_us: u64,
    pub wall_ms: u64,
    pub wall_clock: WallClock,
    pub metadata: Metadata,
    pub lost_replicas: LostReplicas,
    pub directory: Directory,
    /// Something contradicts `directory`, so the next tick polls another node for a newer one.
    pub is_directory_stale: bool,
    pub links: Links,
    pub requests: Requests,
    pub log: LogBuffer,
    /// The outputs that wait for the sync of the open batch.
    pub batch: Batch,
    /// The outputs that wait for no sync.
    pub outputs: Outputs,
    /// What the polls of the current flush have released.
    pub executions: Vec<Execution>,
    pub counters: BTreeMap<&'static str, u64>,
    pub is_leaving: bool,
    pub capacity: Capacity,
    /// A buffer for a message that goes to several peers.
    pub scratch: Vec<u8>,
}

impl NodeContext {
    pub fn get_own_id(&self) -> NodeId {
        self.config.info.id
    }

    pub fn count_event(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    /// Returns whether an operator has fenced `node`.
    pub fn is_lost(&self, node: NodeId) -> bool {
        self.metadata.lost_nodes.contains(&node)
            || self.directory.get_node(node).is_some_and(|entry| entry.state == NodeState::Lost)
    }

    /// Returns the region of `node`, or the empty string if the directory lacks it.
    pub fn get_region(&self, node: NodeId) -> &str {
        self.directory.get_node(node).map_or("", |entry| &entry.info.region)
    }

    /// Returns a sort key that puts nearer nodes first. A node that was never contacted is as far as its region.
    pub fn get_distance(&self, node: NodeId) -> (bool, u32) {
        let region = self.get_region(node);
        let round_trip_us = self.links.find_round_trip_us(self.get_own_id(), node).or_else(|| {
            let mut in_region =
                self.links.iter_peers().filter(|&(peer, _)| self.get_region(peer) == region);
            in_region
                .find_map(|(_, peer)| peer.get_round_trip_us())
                .map(|round_trip_us| round_trip_us as u32)
        });
        (region != self.config.info.region, round_trip_us.unwrap_or(u32::MAX))
    }

    pub fn log_metadata(&mut self) {
        // Each boot and each rise of the version passes here before it produces a record or a frame.
        self.log.set_cluster_version(self.get_cluster_version());
        self.links.set_cluster_version(self.get_cluster_version());
        self.log.append_record(&LogRecord::Metadata(Box::new(self.metadata.clone())));
    }
}
