//! Tracks whether a node holds the ranges that its directory assigns to it, without visiting all routes.

use std::collections::VecDeque;

use bytes::Bytes;
use epochkv_consensus::{KeyInterval, RangeId};
use epochkv_control::{DirectoryDelta, Route};

use crate::context::NodeContext;
use crate::range::RangeTable;

/// The most assignments that one tick finds settled.
const MAX_CHECKS_PER_TICK: usize = 8_192;

#[derive(Debug)]
pub(super) struct Assignments {
    /// The key ranges that had no replica here when their route arrived.
    unsettled: VecDeque<(RangeId, KeyInterval)>,
    /// The first key without a route. A directory that arrives in pages has one until the last page.
    first_unrouted_key: Option<Bytes>,
}

impl Default for Assignments {
    fn default() -> Self {
        Self { unsettled: VecDeque::new(), first_unrouted_key: Some(Bytes::new()) }
    }
}

/// Returns whether the node has a replica of the range of `route`, or has deleted one of that route or a later one. A replica
/// that it deleted before the range moved here says nothing about this assignment.
fn is_held(route: &Route, ranges: &RangeTable) -> bool {
    ranges.find(route.range).is_some()
        || ranges
            .removed
            .get(&route.range)
            .is_some_and(|removed| removed.epoch_number >= route.number)
}

/// Returns whether `route` assigns a replica to this node that it lacks.
fn is_missing(route: &Route, ranges: &RangeTable, context: &NodeContext) -> bool {
    route.nodes.contains(&context.get_own_id()) && !is_held(route, ranges)
}

/// Returns whether range `id` is held, or no longer assigned to this node.
fn is_settled(
    (id, keys): &(RangeId, KeyInterval),
    ranges: &RangeTable,
    context: &NodeContext,
) -> bool {
    ranges.find(*id).is_some()
        || !(context.get_directory().iter_overlapping_routes(keys))
            .any(|route| route.range == *id && is_missing(route, ranges, context))
}

impl Assignments {
    /// Merges `delta` into the node's directory. Returns whether the node list or the configuration log's route has
    /// changed.
    pub fn apply_delta(
        &mut self,
        delta: DirectoryDelta,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> bool {
        let missing = delta.iter_routes().filter(|route| {
            route.range != RangeId::CONFIGURATION && is_missing(route, ranges, context)
        });
        self.unsettled.extend(missing.map(|route| (route.range, route.interval.clone())));
        let has_changed = context.apply_directory_delta(delta);
        self.first_unrouted_key = (self.first_unrouted_key.take()).and_then(|start| {
            context.get_directory().find_unrouted_key(&KeyInterval { start, end: None })
        });
        has_changed
    }

    /// Runs at each tick.
    pub fn remove_settled(&mut self, ranges: &RangeTable, context: &NodeContext) {
        let oldest = self.unsettled.iter().take(MAX_CHECKS_PER_TICK);
        let count = oldest.take_while(|entry| is_settled(entry, ranges, context)).count();
        self.unsettled.drain(..count);
    }

    /// Returns the count of key ranges that the directory assigns to this node, and of which it lacks a replica.
    pub fn count_missing(&self, ranges: &RangeTable, context: &NodeContext) -> usize {
        self.unsettled.iter().filter(|entry| !is_settled(entry, ranges, context)).count()
    }

    /// Returns whether the directory is complete, and the node has or has deleted every replica that it assigns to it.
    pub fn are_held(&self, ranges: &RangeTable, context: &NodeContext) -> bool {
        let configuration_route = context.get_directory().get_configuration_route();
        self.first_unrouted_key.is_none()
            && !configuration_route.is_some_and(|route| is_missing(route, ranges, context))
            && self.unsettled.iter().all(|entry| is_settled(entry, ranges, context))
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::EpochNumber;

    use super::*;
    use crate::range::RemovedRange;

    #[test]
    fn replica_that_was_deleted_before_a_route_does_not_count_for_it() {
        let (range, mut ranges) = (RangeId(1), RangeTable::default());
        let removed = RemovedRange { epoch_number: EpochNumber(5), ..Default::default() };
        ranges.insert_removed(range, removed);
        let create_route = |number| Route {
            range,
            number: EpochNumber(number),
            interval: KeyInterval::default(),
            nodes: Vec::new(),
        };
        assert!(is_held(&create_route(5), &ranges));
        assert!(!is_held(&create_route(6), &ranges));
    }
}
