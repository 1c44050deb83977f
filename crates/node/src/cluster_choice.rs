//! Which cluster a node with an empty data directory becomes part of.
//!
//! Such a node may have lost the disk of a cluster that still exists. Its seeds are all that it knows of that cluster.

use epochkv_consensus::NodeId;
use epochkv_control::Genesis;

/// The time that the seeds have to answer after another node's first frame.
const SEED_TIMEOUT_US: u64 = 3_000_000;

/// Decides whose cluster ID an empty node adopts.
#[derive(Debug, Default)]
pub(crate) struct ClusterChoice {
    first_offer_at_us: Option<u64>,
}

impl ClusterChoice {
    /// Returns whether to adopt the cluster of a frame from `sender`. `is_answer` if the frame names the running boot.
    ///
    /// A survivor of an earlier cluster may still send to this address, even with a seed's ID. Only a node that this one
    /// has called knows the running boot. Seeds that stay silent or are empty too must not keep the node out permanently.
    pub fn accepts_offer(
        &mut self,
        seeds: &[NodeId],
        sender: NodeId,
        is_answer: bool,
        now_us: u64,
    ) -> bool {
        let first_offer_at_us = *self.first_offer_at_us.get_or_insert(now_us);
        seeds.is_empty()
            || (is_answer && seeds.contains(&sender))
            || now_us >= first_offer_at_us + SEED_TIMEOUT_US
    }
}

/// Checks that `genesis` includes each of the `seeds` of `node`.
///
/// A genesis names only nodes that were found running and empty. Any other seed may hold the cluster that `node`
/// belongs to.
pub fn check_genesis_seeds(
    genesis: &Genesis,
    node: NodeId,
    seeds: &[NodeId],
) -> Result<(), String> {
    let is_initial = |seed: NodeId| genesis.nodes.iter().any(|(info, _)| info.id == seed);
    match seeds.iter().find(|&&seed| !is_initial(seed)) {
        None => Ok(()),
        Some(seed) => Err(format!(
            "seed {seed} of node {node} is not among the endpoints, and may hold an existing cluster. An emptied node \
             needs no init: start its seeds. For a new cluster, name every seed as an endpoint, or correct `seeds`"
        )),
    }
}

/// Returns why `node`, which [has orphaned data](crate::NodeStatus::has_orphaned_data), cannot be initialized.
pub fn describe_orphaned_data(node: NodeId) -> String {
    format!(
        "node {node} has data of an existing cluster, and its log is lost or damaged. If other nodes of that cluster \
         are intact, start them. Otherwise stop the node, export its data with `epochkv salvage`, and move the data \
         directory away"
    )
}
