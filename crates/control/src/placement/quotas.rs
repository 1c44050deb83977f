//! Keeps the ranges of each node within its capacity.
//!
//! A node gives up ranges only above `max_count`, and receives them only up to the lower `target_count`. So no
//! reassignment causes another one.

use std::collections::BTreeMap;

use epochkv_consensus::{NodeId, RangeId};

use super::membership::swap_node;
use super::{Copyset, Placement};

/// The range counts that fit on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Quota {
    /// The node receives ranges up to this count.
    pub target_count: usize,
    /// Above this count, the node gives up ranges until it has `target_count`.
    pub max_count: usize,
}

impl Placement {
    /// Replaces all quotas. A node without one has room for any count of ranges.
    pub fn set_quotas(&mut self, quotas: BTreeMap<NodeId, Quota>) {
        self.quotas = quotas;
    }

    /// Notes a new capacity, which can permit balancing. One that `changes_usability` changes the choice of substitutes.
    pub fn record_capacity_change(&mut self, changes_usability: bool) {
        self.is_balanced = false;
        self.has_changed_nodes |= changes_usability;
    }

    /// Returns whether `node` may receive one more range.
    pub(super) fn has_room(&self, node: NodeId) -> bool {
        (self.quotas.get(&node))
            .is_none_or(|quota| self.nodes[&node].range_count < quota.target_count)
    }

    /// Returns whether `node` has capacity for any range.
    pub(super) fn is_usable(&self, node: NodeId) -> bool {
        self.quotas.get(&node).is_none_or(|quota| quota.max_count > 0)
    }

    /// Returns whether `replica_count` replicas exceed the capacity of `node`.
    pub fn exceeds_quota(&self, node: NodeId, replica_count: usize) -> bool {
        self.quotas.get(&node).is_some_and(|quota| replica_count > quota.max_count)
    }

    /// Reassigns ranges from the nodes that exceed their quotas to nodes with room.
    pub fn enforce_quotas(&mut self) {
        let exceeded = (self.quotas.iter())
            .filter(|&(&node, _)| self.exceeds_quota(node, self.nodes[&node].range_count));
        for (node, quota) in Vec::from_iter(exceeded.map(|(&node, &quota)| (node, quota))) {
            while self.nodes[&node].range_count > quota.target_count
                && let Some((range, destination)) = self.find_offloading_move(node)
            {
                self.assign_range(range, &destination);
            }
        }
    }

    /// Returns a range of `node`, and its copyset with a node that has room in place of `node`. It keeps the spread over
    /// regions, and prefers the same region, and then an existing copyset, which adds no links.
    fn find_offloading_move(&self, node: NodeId) -> Option<(RangeId, Copyset)> {
        let receivers = self.available_nodes.iter().filter(|&&(_, other)| self.has_room(other));
        let receivers = Vec::from_iter(receivers.copied());
        let sources = self.copysets.iter().filter(|(source, _)| source.contains(&node));
        let moves = sources.filter_map(|(source, ranges)| {
            // The configuration log is small, so it leaves only a node that can hold nothing.
            let range = self.choose_movable_range(source).or_else(|| {
                ranges.get(&RangeId::CONFIGURATION).copied().filter(|_| !self.is_usable(node))
            })?;
            let max_pair_count = self.count_region_pairs(source);
            let spares = receivers.iter().filter(|(_, receiver)| !source.contains(receiver));
            let ranked = spares.filter_map(|&(region, receiver)| {
                let destination = swap_node(source, node, receiver);
                let rank = (
                    Some(region) != self.get_region(node),
                    !self.copysets.contains_key(&destination),
                    self.nodes[&receiver].range_count,
                );
                (self.count_region_pairs(&destination) <= max_pair_count).then_some((
                    rank,
                    range,
                    destination,
                ))
            });
            ranked.min()
        });
        moves.min().map(|(_, range, destination)| (range, destination))
    }
}
