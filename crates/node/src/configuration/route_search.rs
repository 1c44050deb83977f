//! Finds the members of a range without the configuration log, by asking the nodes that hold its replicas.
//!
//! The directory lacks a move until the log has recorded it, and has no key routes after a restart. Both last for as long as
//! the log has no majority. A hint is the route of a chosen epoch, so at worst it is stale, which costs a redirect.

use bytes::Bytes;
use epochkv_consensus::{EpochNumber, NodeId};
use epochkv_control::{NodeState, Route};
use xxhash_rust::xxh3::xxh3_64;

use super::relay::send_to_node;
use crate::context::NodeContext;
use crate::format::RelayedMessage;
use crate::range::RangeTable;

/// The count of nodes that one tick asks for a key that the directory lacks.
const SEARCHED_NODES_PER_TICK: usize = 8;
/// The most keys whose routes one tick searches for. Their requests report the others again.
const MAX_KEYS_PER_TICK: usize = 16;
/// The size from which an answer takes no further route.
const MAX_ANSWER_BYTES: usize = 4 << 10;

#[derive(Debug, Default)]
pub(super) struct RouteSearch {
    search_count: usize,
    asked_count: usize,
}

impl RouteSearch {
    /// Runs at each tick: asks for the routes of the keys that the requests have reported.
    pub fn handle_tick(&mut self, context: &mut NodeContext) {
        let mut keys = context.events.take_unrouted_keys();
        if keys.is_empty() {
            return;
        }
        self.search_count += 1;
        // The hash gives each key its turn, and pairs it with every node.
        let first_index = xxh3_64(&self.search_count.to_le_bytes()) as usize % keys.len();
        keys.rotate_left(first_index);
        for key in keys.iter().take(MAX_KEYS_PER_TICK) {
            let route = context.find_route(key);
            let member = route.map(|route| route.nodes[self.search_count % route.nodes.len()]);
            member.into_iter().for_each(|node| send_query(node, key, context));
        }
        // The members may be down, so other nodes are asked too.
        let key = &keys[0];
        let is_listed = context.get_directory().find_route(key).is_some();
        for _ in 0..if is_listed { 1 } else { SEARCHED_NODES_PER_TICK } {
            self.take_next_node(context)
                .into_iter()
                .for_each(|node| send_query(node, key, context));
        }
    }

    /// Returns the next node of a cycle through the node list.
    fn take_next_node(&mut self, context: &NodeContext) -> Option<NodeId> {
        let entries = context.get_directory().iter_nodes();
        let mut listed = entries.filter(|entry| entry.state != NodeState::Removed);
        self.asked_count += 1;
        let position = context.get_own_id().0 as usize + self.asked_count;
        Some(listed.nth(position.checked_rem(listed.clone().count())?)?.info.id)
    }
}

fn send_query(node: NodeId, key: &Bytes, context: &mut NodeContext) {
    if context.is_usable_peer(node) {
        let known_number = context.find_route(key).map(|route| route.number);
        context.count_event("route_searched");
        send_to_node(node, RelayedMessage::FindRoutes { key: key.clone(), known_number }, context);
    }
}

/// Keeps the `routes` of `source`. If one is new, it asks for the next ones, until it knows all routes of `source`.
///
/// A search by the keys of requests alone would spend its turns on stalled ranges, which no answer has.
pub(super) fn handle_answer(source: NodeId, routes: Vec<Route>, context: &mut NodeContext) {
    let Some(last_route) = routes.last() else { return };
    let key = last_route.interval.end.clone().unwrap_or_default();
    let starts = Vec::from_iter(routes.iter().map(|route| route.interval.start.clone()));
    let list_numbers = |context: &NodeContext| {
        Vec::from_iter(starts.iter().map(|start| Some(context.find_route(start)?.number)))
    };
    let earlier_numbers = list_numbers(context);
    context.add_route_hints(routes);
    if list_numbers(context) != earlier_numbers && context.is_usable_peer(source) {
        send_to_node(source, RelayedMessage::FindRoutes { key, known_number: None }, context);
    }
}

/// Sends `source` the routes of the local replicas from `key` on, if that of `key` is later than `known_number`.
///
/// A source without any route for `key` gets them in any case, because `key` may be in a stalled range, and another that it
/// needs may be here.
pub(super) fn answer_query(
    source: NodeId,
    key: Bytes,
    known_number: Option<EpochNumber>,
    ranges: &RangeTable,
    context: &mut NodeContext,
) {
    let range = ranges.find_id_by_key(&key).and_then(|id| ranges.find(id));
    if known_number.is_some() && range.map(|range| range.get_epoch().route_number) <= known_number {
        return;
    }
    let earlier = ranges
        .iter_from_key(Bytes::new())
        .take_while(|range| !range.get_epoch().interval.ends_after(&key));
    let listed = ranges.iter_from_key(key.clone()).chain(earlier);
    let answer = build_answer(listed.map(|range| Route::from_epoch(range.get_epoch())));
    send_to_node(source, answer, context);
}

/// Returns a message with the first of `routes`, up to the one that reaches [`MAX_ANSWER_BYTES`].
fn build_answer(routes: impl Iterator<Item = Route>) -> RelayedMessage {
    let mut size = 0;
    let has_room = |route: &Route| {
        let new_size = size + route.estimate_size();
        std::mem::replace(&mut size, new_size) < MAX_ANSWER_BYTES
    };
    RelayedMessage::RouteHints(routes.take_while(has_room).collect())
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::{KeyInterval, RangeId};

    use super::*;
    use crate::encoding::encode_value;

    #[test]
    fn answer_has_a_route_and_at_most_9_kib_for_any_key_size() {
        for key_size in [1, 100, 1_000, 4_096] {
            let key = Bytes::from(vec![b'k'; key_size]);
            let route = Route {
                range: RangeId(1),
                number: EpochNumber(1),
                interval: KeyInterval { start: key.clone(), end: Some(key) },
                nodes: (1..=5).map(NodeId).collect(),
            };
            let size = encode_value(&build_answer(std::iter::repeat_n(route, 10_000))).len();
            assert!(
                (2 * key_size + 5..9 << 10).contains(&size),
                "key_size {key_size}: size {size}"
            );
        }
    }
}
