//! Tracks whether a node holds the ranges that its directory assigns to it, without visiting all routes.

use std::collections::VecDeque;

use bytes::Bytes;
use epochkv_consensus::{KeyInterval, RangeId};
use epochkv_control::DirectoryDelta;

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

/// Returns whether the node has, or has deleted, a replica of range `id`.
fn is_held(id: RangeId, ranges: &RangeTable) -> bool {
    ranges.find(id).is_some() || ranges.removed.contains_key(&id)
}

/// Returns whether range `id` is held, or no longer assigned to this node.
fn is_settled(
    (id, keys): &(RangeId, KeyInterval),
    ranges: &RangeTable,
    context: &NodeContext,
) -> bool {
    is_held(*id, ranges)
        || !(context.get_directory().iter_overlapping_routes(keys))
            .any(|route| route.range == *id && route.nodes.contains(&context.get_own_id()))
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
            route.range != RangeId::CONFIGURATION
                && route.nodes.contains(&context.get_own_id())
                && !is_held(route.range, ranges)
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

    /// Returns whether the directory is complete, and the node has or has deleted every replica that it assigns to it.
    pub fn are_held(&self, ranges: &RangeTable, context: &NodeContext) -> bool {
        let is_configuration_assigned = (context.get_directory().get_configuration_route())
            .is_some_and(|route| route.nodes.contains(&context.get_own_id()));
        self.first_unrouted_key.is_none()
            && (!is_configuration_assigned || is_held(RangeId::CONFIGURATION, ranges))
            && self.unsettled.iter().all(|entry| is_settled(entry, ranges, context))
    }
}
