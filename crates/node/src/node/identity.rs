//! What the runtime knows or asks about the node's membership.

use crate::Node;

impl Node {
    /// Sets the cluster of the last process with this node's ID and data directory. An empty node joins no other.
    pub fn set_previous_cluster_id(&mut self, cluster_id: Option<u64>) {
        self.cluster_choice.previous_cluster_id = cluster_id;
    }

    /// Sets the `cluster_id` of the configuration file. An empty node then joins only that cluster, and starts none.
    pub fn set_configured_cluster_id(&mut self, cluster_id: Option<u64>) {
        self.cluster_choice.configured_cluster_id = cluster_id;
    }

    /// Returns whether this node has no replica, and suspects all the nodes that it asks for the time.
    pub(super) fn is_isolated_without_replicas(&self) -> bool {
        let links = &self.context.links;
        let mut sources = links.iter_clock_peers().peekable();
        self.ranges.get_totals().replica_count == 0
            && sources.peek().is_some()
            && sources.all(|(node, _)| links.is_suspected(node))
    }

    /// Returns the region in this node's entry of the node list and the configured one, if they differ.
    pub fn find_changed_region(&self) -> Option<(String, String)> {
        let own = &self.context.get_config().info;
        let listed = &self.context.get_directory().get_node(own.id)?.info;
        (listed.region != own.region).then(|| (listed.region.clone(), own.region.clone()))
    }
}
