//! Which cluster a node with an empty data directory becomes part of.
//!
//! Such a node may have lost the disk of a cluster that still exists. It knows that cluster only from its configuration, and from the
//! record that its machine may have kept.

use epochkv_consensus::NodeId;
use epochkv_control::Genesis;

/// The time between two warnings about a cluster that is not joined.
const WARNING_INTERVAL_US: u64 = 10_000_000;

/// Decides whose cluster ID an empty node adopts.
#[derive(Debug, Default)]
pub(crate) struct ClusterChoice {
    /// The `cluster_id` of the configuration file, which takes precedence over `previous_cluster_id`.
    pub configured_cluster_id: Option<u64>,
    /// The cluster of the last process that ran with this node's ID and data directory on this machine.
    pub previous_cluster_id: Option<u64>,
    next_warning_us: Option<u64>,
}

impl ClusterChoice {
    /// Returns whether to adopt the `cluster_id` of a frame. `is_seed_answer` if a seed has sent it to the running boot.
    ///
    /// A survivor of an earlier cluster may still send to this address, even with a seed's ID. Only a node that this one
    /// has called knows the running boot. The silence of the seeds says nothing about such a survivor.
    pub fn accepts_offer(&mut self, cluster_id: u64, is_seed_answer: bool, now_us: u64) -> bool {
        let Self { configured_cluster_id, previous_cluster_id, .. } = *self;
        let expected_id = configured_cluster_id.or(previous_cluster_id);
        if expected_id.map_or(is_seed_answer, |expected_id| expected_id == cluster_id) {
            return true;
        }
        if now_us >= *self.next_warning_us.get_or_insert(now_us + WARNING_INTERVAL_US) {
            self.next_warning_us = None;
            let reason = match expected_id {
                Some(_) if configured_cluster_id.is_some() => {
                    "the configuration file has another cluster_id"
                }
                Some(_) => "this node belonged to another one, which marker_directory records",
                None => "no seed has confirmed it; start a seed, or add a running node to `seeds`",
            };
            tracing::warn!(
                cluster_id,
                configured_cluster_id,
                previous_cluster_id,
                "not joining a peer's cluster: {reason}"
            );
        }
        false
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

/// Checks that `node` has no `configured_cluster_id`, which shows that its cluster was initialized before.
pub fn check_first_installation(
    node: NodeId,
    configured_cluster_id: Option<u64>,
) -> Result<(), String> {
    configured_cluster_id.map_or(Ok(()), |cluster_id| {
        Err(format!(
            "node {node} has cluster_id {cluster_id} in its configuration file, and its data directory is empty. Check \
             that its volume is mounted. To start a new cluster without that data, remove cluster_id and restart the node"
        ))
    })
}

/// Returns why `node`, which [has orphaned data](crate::NodeStatus::has_orphaned_data), cannot be initialized.
pub fn describe_orphaned_data(node: NodeId) -> String {
    format!(
        "node {node} has data of an existing cluster, and its log is lost or damaged. If other nodes of that cluster \
         are intact, start them. Otherwise stop the node, export its data with `epochkv salvage`, and move the data \
         directory away"
    )
}
