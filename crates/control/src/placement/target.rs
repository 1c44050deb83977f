//! Turns a range's copyset into the member list that it should have now.
//!
//! An unreachable node stays in its copysets and is only substituted here. So its ranges return when it does, and
//! the outage of a whole region, which has no spare, moves nothing.

use epochkv_consensus::{NodeId, RangeId};

use super::membership::swap_node;
use super::{COPYSETS_PER_NODE, Copyset, Placement};
use crate::ClusterVersion;

impl Placement {
    /// Records whether `node` can receive replicas.
    pub fn set_reachable(&mut self, node: NodeId, is_reachable: bool) {
        if self.nodes.get(&node).is_some_and(|node| node.is_reachable != is_reachable) {
            self.update_availability(node, |node| node.is_reachable = is_reachable);
        }
    }

    /// Returns whether `node`, in any state, has started since it was last reported unreachable.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.is_reachable)
    }

    /// Returns whether `node` is active and reachable.
    pub fn is_available(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.is_active && node.is_reachable)
    }

    /// Returns the nodes of the copyset of `range`, in region order.
    pub fn get_assigned_nodes(&self, range: RangeId) -> Vec<NodeId> {
        let mut nodes = self.assignments[&range].to_vec();
        nodes.sort_by_key(|&node| self.get_region(node));
        nodes
    }

    /// Returns the member list that `range` should move to from `current`, or `None` if it should stay. A node that
    /// stays keeps its index, and a new node takes the index of a leaving node of its region where there is one.
    pub fn find_target(
        &self,
        range: RangeId,
        current: &[NodeId],
        version: ClusterVersion,
    ) -> Option<Vec<NodeId>> {
        let mut nodes = self.assignments.get(&range)?.clone();
        for index in 0..nodes.len() {
            if !self.is_available(nodes[index]) {
                nodes[index] = self
                    .find_substitute(range, &nodes, nodes[index], current)
                    .unwrap_or(nodes[index]);
            }
        }
        let mut joining = nodes.clone();
        joining.retain(|node| !current.contains(node) && self.is_available(*node));
        let mut target = current.to_vec();
        for requires_same_region in [true, false] {
            for (member, old) in target.iter_mut().zip(current) {
                let is_match = |node: &NodeId| {
                    !requires_same_region || self.get_region(*node) == self.get_region(*old)
                };
                if member == old
                    && !nodes.contains(old)
                    && (requires_same_region || !self.awaits_region(&nodes, current, *old))
                    && let Some(index) = joining.iter().position(is_match)
                {
                    *member = joining.remove(index);
                }
            }
        }
        if version >= ClusterVersion::V4 {
            // An unavailable member is still in `target` if its successor, of another region, is unavailable too.
            for member in target.iter_mut().filter(|member| !self.is_available(**member)) {
                let excluded = nodes.iter().chain(current).copied().collect();
                if let Some(spare) = self.find_substitute(range, &excluded, *member, &[]) {
                    *member = spare;
                    nodes.push(spare);
                }
            }
        }
        if version >= ClusterVersion::V5 {
            self.replace_inactive_members(range, &mut nodes, current, &mut target);
        }
        (target != current).then_some(target)
    }

    /// Replaces each lost or draining member of `target` whose successor in `nodes` is unavailable, by a node of any region
    /// that keeps the spread.
    fn replace_inactive_members(
        &self,
        range: RangeId,
        nodes: &mut Copyset,
        current: &[NodeId],
        target: &mut [NodeId],
    ) {
        nodes.truncate(self.replica_count);
        for index in 0..target.len() {
            let is_missing = |node: &NodeId| !target.contains(node) && !self.is_available(*node);
            let is_spare = |node| !current.contains(&node) && !target.contains(&node);
            if !self.nodes[&target[index]].is_active
                && let Some(missing_index) = nodes.iter().position(is_missing)
                && let Some(spare) = self.find_fallback_node(range, nodes, missing_index, is_spare)
            {
                (target[index], nodes[missing_index]) = (spare, spare);
            }
        }
    }

    /// Returns whether `member` stands in for an unavailable node of its region in `nodes`.
    fn awaits_region(&self, nodes: &Copyset, current: &[NodeId], member: NodeId) -> bool {
        let is_missing = |node: NodeId| !current.contains(&node) && !self.is_available(node);
        nodes
            .iter()
            .any(|&node| is_missing(node) && self.get_region(node) == self.get_region(member))
    }

    /// Returns an available node of the region of `absent`: one that has the replica already, or else one of the
    /// next few by ID, which spreads the load and adds few peers. A node without any capacity is the last choice.
    fn find_substitute(
        &self,
        range: RangeId,
        nodes: &Copyset,
        absent: NodeId,
        current: &[NodeId],
    ) -> Option<NodeId> {
        let region = self.get_region(absent)?;
        let is_spare = |node: &NodeId| {
            !nodes.contains(node)
                && self.get_region(*node) == Some(region)
                && self.is_available(*node)
        };
        let following = self.available_nodes.range((region, absent)..(region + 1, NodeId(0)));
        let preceding = self.available_nodes.range((region, NodeId(0))..(region, absent));
        let candidates = following.chain(preceding).map(|&(_, node)| node);
        [true, false].into_iter().find_map(|is_usable| {
            let is_match = |node: &NodeId| is_spare(node) && self.is_usable(*node) == is_usable;
            (current.iter().copied().find(is_match))
                .or_else(|| select_spare(range, candidates.clone().filter(is_match)))
        })
    }

    /// Returns an available node that `is_eligible`, and can replace `target[index]` without reducing the spread of
    /// `target` over regions. It is in the same region if possible.
    pub fn find_fallback_node(
        &self,
        range: RangeId,
        target: &[NodeId],
        index: usize,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let (copyset, replaced) = (Copyset::from_slice(target), target[index]);
        let start = (self.get_region(replaced)?, replaced);
        let max_pair_count = self.count_region_pairs(&copyset);
        let nodes = self.available_nodes.range(start..).chain(self.available_nodes.range(..start));
        let candidates = nodes.filter(|&&(_, node)| {
            is_eligible(node)
                && self.is_usable(node)
                && !target.contains(&node)
                && self.count_region_pairs(&swap_node(&copyset, replaced, node)) <= max_pair_count
        });
        let same_region = candidates.clone().filter(|(region, _)| *region == start.0);
        select_spare(range, same_region.map(|&(_, node)| node))
            .or_else(|| select_spare(range, candidates.map(|&(_, node)| node)))
    }
}

/// Returns one of the first few `candidates`, by the hash of `range`.
fn select_spare(range: RangeId, candidates: impl Iterator<Item = NodeId>) -> Option<NodeId> {
    let spares: Vec<NodeId> = candidates.take(2 * COPYSETS_PER_NODE).collect();
    let hash = xxhash_rust::xxh3::xxh3_64(&range.0.to_le_bytes());
    hash.checked_rem(spares.len() as u64).map(|index| spares[index as usize])
}
