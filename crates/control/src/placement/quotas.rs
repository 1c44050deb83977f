//! Keeps the ranges of each node within its capacity.
//!
//! A node gives up ranges only above `max_count`, and receives them only up to the lower `target_count`. So no
//! reassignment causes another one.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::{NodeId, RangeId};

use super::membership::swap_node;
use super::{Copyset, Placement};
use crate::ClusterVersion;

/// The range counts that fit on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Quota {
    /// The node receives ranges up to this count.
    pub target_count: usize,
    /// Above this count, the node gives up ranges until it has `target_count`.
    pub max_count: usize,
}

/// What the assignments do not show. It has its default below cluster version 6.
#[derive(Clone, Debug, Default)]
pub(super) struct Constraints {
    /// The count of replicas that each node holds, or is to receive, in place of unavailable nodes.
    substitute_counts: BTreeMap<NodeId, usize>,
    /// The ranges that keep their copysets for now.
    pub deferred_ranges: BTreeSet<RangeId>,
    /// A range that is assigned to an unreachable node goes to a substitute, whatever the quota of that.
    excludes_unreachable_nodes: bool,
}

impl Placement {
    /// Takes the `replica_counts` that the nodes will have after all moves, and the ranges that must not be reassigned.
    pub fn set_constraints(
        &mut self,
        mut replica_counts: BTreeMap<NodeId, usize>,
        deferred_ranges: BTreeSet<RangeId>,
    ) {
        replica_counts.retain(|node, count| {
            *count = self.nodes.get(node).map_or(0, |node| count.saturating_sub(node.range_count));
            *count > 0
        });
        self.constraints = Constraints {
            substitute_counts: replica_counts,
            deferred_ranges,
            excludes_unreachable_nodes: true,
        };
    }

    fn get_substitute_count(&self, node: NodeId) -> usize {
        self.constraints.substitute_counts.get(&node).copied().unwrap_or(0)
    }

    /// Returns the count of replicas that `node` will have after all moves.
    fn get_target_replica_count(&self, node: NodeId) -> usize {
        self.nodes[&node].range_count + self.get_substitute_count(node)
    }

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
        (self.is_reachable(node) || !self.constraints.excludes_unreachable_nodes)
            && (self.quotas.get(&node))
                .is_none_or(|quota| self.get_target_replica_count(node) < quota.target_count)
    }

    /// Returns whether `node` has capacity for any range.
    pub(super) fn is_usable(&self, node: NodeId) -> bool {
        self.quotas.get(&node).is_none_or(|quota| quota.max_count > 0)
    }

    /// Returns whether `replica_count` replicas exceed the capacity of `node`.
    pub fn exceeds_quota(&self, node: NodeId, replica_count: usize) -> bool {
        self.quotas.get(&node).is_some_and(|quota| replica_count > quota.max_count)
    }

    /// Reassigns ranges from the nodes that exceed their quotas to nodes with room. `find_members` gives a range's members.
    pub fn enforce_quotas(&mut self, find_members: impl Fn(RangeId) -> Option<Vec<NodeId>>) {
        let exceeded = (self.quotas.iter())
            .filter(|&(&node, _)| self.exceeds_quota(node, self.get_target_replica_count(node)));
        for (node, quota) in Vec::from_iter(exceeded.map(|(&node, &quota)| (node, quota))) {
            self.offload_substitute(node, quota, &find_members);
            while self.get_target_replica_count(node) > quota.target_count
                && let Some((range, destination)) = self.find_offloading_move(node)
            {
                self.assign_range(range, &destination);
            }
        }
    }

    /// Reassigns ranges in which `node` substitutes for an unavailable node, from that node to one with room.
    fn offload_substitute(
        &mut self,
        node: NodeId,
        quota: Quota,
        find_members: impl Fn(RangeId) -> Option<Vec<NodeId>>,
    ) {
        if self.get_substitute_count(node) == 0 {
            return;
        }
        let find_target = |placement: &Self, range| {
            let members = find_members(range)?;
            Some(placement.find_target(range, &members, ClusterVersion::V6).unwrap_or(members))
        };
        let iter_absent_nodes = |source: &Copyset| {
            source.clone().into_iter().filter(|&absent| !self.is_available(absent))
        };
        // An outage of a whole region affects every range, and has no receiver.
        let receivers = self.list_receivers();
        let sources = self.copysets.iter().filter(|(source, _)| {
            !source.contains(&node)
                && iter_absent_nodes(source)
                    .any(|absent| self.find_destination(source, absent, &receivers).is_some())
        });
        let ranges = Vec::from_iter(sources.flat_map(|(_, ranges)| ranges).copied());
        for range in ranges {
            if self.get_substitute_count(node) == 0
                || self.get_target_replica_count(node) <= quota.target_count
            {
                return;
            }
            let is_movable = !self.constraints.deferred_ranges.contains(&range)
                && (range != RangeId::CONFIGURATION || !self.is_usable(node));
            let target = find_target(self, range);
            let Some(target) = target.filter(|target| is_movable && target.contains(&node)) else {
                continue;
            };
            let (source, mut receivers) = (&self.assignments[&range], self.list_receivers());
            receivers.retain(|(_, receiver)| !target.contains(receiver));
            let destinations = (source.iter().filter(|absent| !target.contains(absent)))
                .filter_map(|&absent| {
                    let is_other_region = self.get_region(absent) != self.get_region(node);
                    Some((is_other_region, self.find_destination(source, absent, &receivers)?))
                });
            if let Some((_, (_, destination))) = destinations.min() {
                self.assign_range(range, &destination);
                if find_target(self, range).is_some_and(|target| !target.contains(&node)) {
                    self.constraints.substitute_counts.entry(node).and_modify(|count| *count -= 1);
                }
            }
        }
    }

    /// Returns a range of `node`, and its copyset with a node that has room in place of `node`.
    fn find_offloading_move(&self, node: NodeId) -> Option<(RangeId, Copyset)> {
        let receivers = self.list_receivers();
        let sources = self.copysets.iter().filter(|(source, _)| source.contains(&node));
        let moves = sources.filter_map(|(source, ranges)| {
            // The configuration log is small, so it leaves only a node that can hold nothing.
            let range = self.choose_movable_range(source).or_else(|| {
                ranges.get(&RangeId::CONFIGURATION).copied().filter(|_| !self.is_usable(node))
            })?;
            let (rank, destination) = self.find_destination(source, node, &receivers)?;
            Some((rank, range, destination))
        });
        moves.min().map(|(_, range, destination)| (range, destination))
    }

    /// Returns the (region, ID) of the available nodes with room.
    fn list_receivers(&self) -> Vec<(usize, NodeId)> {
        self.available_nodes.iter().copied().filter(|&(_, node)| self.has_room(node)).collect()
    }

    /// Returns `source` with one of `receivers` in place of `leaving`, after its rank. It keeps the spread over regions, and
    /// prefers the same region, and then an existing copyset, which adds no links.
    fn find_destination(
        &self,
        source: &Copyset,
        leaving: NodeId,
        receivers: &[(usize, NodeId)],
    ) -> Option<((bool, bool, usize), Copyset)> {
        let max_pair_count = self.count_region_pairs(source);
        let spares = receivers.iter().filter(|(_, receiver)| !source.contains(receiver));
        let ranked = spares.filter_map(|&(region, receiver)| {
            let destination = swap_node(source, leaving, receiver);
            let rank = (
                Some(region) != self.get_region(leaving),
                !self.copysets.contains_key(&destination),
                self.get_target_replica_count(receiver),
            );
            (self.count_region_pairs(&destination) <= max_pair_count).then_some((rank, destination))
        });
        ranked.min()
    }

    /// Assigns `range` to its available `member` instead of `refusing_node`. Returns whether it did.
    ///
    /// It keeps the spread over regions. A refusal can be brief, so only a lack of room justifies the links of a new copyset.
    pub fn revert_assignment(
        &mut self,
        range: RangeId,
        refusing_node: NodeId,
        member: NodeId,
    ) -> bool {
        let source = &self.assignments[&range];
        let destination = swap_node(source, refusing_node, member);
        let is_permitted = source.contains(&refusing_node)
            && !source.contains(&member)
            && self.is_available(member)
            && self.count_region_pairs(&destination) <= self.count_region_pairs(source)
            && (self.copysets.contains_key(&destination) || !self.has_room(refusing_node));
        if is_permitted {
            self.assign_range(range, &destination);
            self.constraints.deferred_ranges.insert(range);
        }
        is_permitted
    }
}
