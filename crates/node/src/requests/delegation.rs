//! Selects the origin of a transaction on several keys: this node, or a neighbor in its region while this node is slow.
//!
//! A slow origin stamps its attempts late, and its own delay closes its windows. So it forwards the whole transaction, as it
//! would a single-key request. The request ID makes attempts at several origins safe, and each forward counts as an open one.

use epochkv_consensus::NodeId;
use smallvec::SmallVec;

use super::{Caller, PendingRequest, RequestRouter};
use crate::context::NodeContext;
use crate::{ClusterVersion, Request};

impl PendingRequest {
    /// Returns whether the request is a transaction on several keys.
    pub(super) fn needs_origin(&self) -> bool {
        matches!(&self.request, Request::Transaction(transaction) if !transaction.has_one_key())
    }
}

impl RequestRouter {
    /// Returns whether this node lacks CPU time that its peers have, or has stopped voting because of its stalls.
    pub fn is_own_node_slow(&self, context: &NodeContext) -> bool {
        let own_id = context.get_own_id();
        context.is_slow() || self.iter_slow_nodes(own_id).any(|node| node == own_id)
    }

    /// Forwards `pending` to another origin, or else keeps it for this node's.
    pub(super) fn route_transaction(
        &mut self,
        request_number: u64,
        mut pending: PendingRequest,
        context: &mut NodeContext,
    ) {
        let Some(node) = self.select_delegate(request_number, &pending, context) else {
            return self.queue_transaction(request_number, pending);
        };
        context.count_event("transaction_delegated");
        let path = context.create_relay_path(node);
        self.send_request(request_number, &mut pending, (node, path), context);
        self.pending.insert(request_number, pending);
    }

    /// The neighbors take turns. One in another region would add more latency than a slow origin does.
    fn select_delegate(
        &self,
        request_number: u64,
        pending: &PendingRequest,
        context: &NodeContext,
    ) -> Option<NodeId> {
        // The expiry timer limits its requests by the delays that this node's origin measures.
        if !self.is_own_node_slow(context)
            || matches!(pending.caller, Caller::Peer { .. })
            || pending.request.has_priority()
            || context.get_cluster_version() < ClusterVersion::V6
        {
            return None;
        }
        let is_candidate = |&node: &NodeId| {
            context.get_region(node) == context.get_config().info.region
                && context.is_usable_peer(node)
                && !context.links.is_unresponsive(node)
                && !context.is_stalling(node)
                && !self.admission.is_slow_peer(node)
                && !pending.tried.contains(&node)
        };
        let neighbors = context.get_overlay().get_neighbors().iter().copied();
        let nodes = SmallVec::<[_; 16]>::from_iter(neighbors.filter(is_candidate));
        Some(nodes[(request_number as usize).checked_rem(nodes.len())?])
    }
}
