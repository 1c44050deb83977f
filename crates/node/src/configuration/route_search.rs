//! Finds the members of a range without the configuration log, by asking the nodes that hold its replicas.
//!
//! The directory lacks a move until the log has recorded it, and has no key routes after a restart. Both last for as long as
//! the log has no majority. A hint is the route of a chosen epoch, so at worst it is stale, which costs a redirect.

use bytes::Bytes;
use epochkv_consensus::{EpochNumber, NodeId};
use epochkv_control::{NodeState, Route};

use super::relay::send_to_node;
use crate::ClusterVersion;
use crate::context::NodeContext;
use crate::format::RelayedMessage;
use crate::range::RangeTable;

/// The count of nodes that one tick asks for a key that the directory lacks.
const SEARCHED_NODES_PER_TICK: usize = 8;
/// The size of the keys of an answer's routes from which it takes no further one.
const MAX_ANSWER_KEY_BYTES: usize = 8 << 10;

#[derive(Debug, Default)]
pub(super) struct RouteSearch {
    search_count: usize,
}

impl RouteSearch {
    /// Runs at each tick: asks for the routes of the keys that the requests have reported.
    pub fn handle_tick(&mut self, context: &mut NodeContext) {
        let keys = context.events.take_unrouted_keys();
        if keys.is_empty() || context.get_cluster_version() < ClusterVersion::V4 {
            return;
        }
        self.search_count += 1;
        let mut unlisted_keys = Vec::new();
        for key in keys {
            let route = context.find_route(&key);
            let member = route.map(|route| route.nodes[self.search_count % route.nodes.len()]);
            if context.get_directory().find_route(&key).is_none() {
                unlisted_keys.push(key.clone());
            }
            member.into_iter().for_each(|node| send_query(node, &key, context));
        }
        if let Some(key) = unlisted_keys.get(self.search_count % unlisted_keys.len().max(1)) {
            self.list_next_nodes(context)
                .into_iter()
                .for_each(|node| send_query(node, key, context));
        }
    }

    /// Returns the next nodes of a cycle through the node list.
    fn list_next_nodes(&self, context: &NodeContext) -> Vec<NodeId> {
        let entries = context.get_directory().iter_nodes();
        let listed = entries.filter(|entry| entry.state != NodeState::Removed);
        let node_count = listed.clone().count();
        let position =
            context.get_own_id().0 as usize + self.search_count * SEARCHED_NODES_PER_TICK;
        let nodes = listed.map(|entry| entry.info.id).cycle().skip(position % node_count.max(1));
        nodes.take(SEARCHED_NODES_PER_TICK.min(node_count)).collect()
    }
}

fn send_query(node: NodeId, key: &Bytes, context: &mut NodeContext) {
    if context.is_usable_peer(node) {
        let known_number = context.find_route(key).map(|route| route.number);
        context.count_event("route_searched");
        send_to_node(node, RelayedMessage::FindRoutes { key: key.clone(), known_number }, context);
    }
}

/// Sends `source` the routes of the local replicas from `key` on, if that of `key` is later than `known_number`.
pub(super) fn answer_query(
    source: NodeId,
    key: Bytes,
    known_number: Option<EpochNumber>,
    ranges: &RangeTable,
    context: &mut NodeContext,
) {
    let range = ranges.find_id_by_key(&key).and_then(|id| ranges.find(id));
    if range.map(|range| range.get_epoch().route_number) <= known_number {
        return;
    }
    let (mut routes, mut key_bytes) = (Vec::new(), 0);
    for range in ranges.iter_from_key(key) {
        let route = Route::from_epoch(range.get_epoch());
        key_bytes += 1 + route.interval.start.len();
        routes.push(route);
        if key_bytes >= MAX_ANSWER_KEY_BYTES {
            break;
        }
    }
    send_to_node(source, RelayedMessage::RouteHints(routes), context);
}
