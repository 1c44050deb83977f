//! Turns the nodes' reports of their capacity into the quotas of placement.

use std::collections::BTreeMap;

use epochkv_consensus::NodeId;

use super::{ConfigState, Rejection};
use crate::placement::Quota;
use crate::{NodeCapacity, NodeState};

/// Placement fills a node up to this share of its limit, in percent. It is below the share up to which a node accepts
/// moves, because placement knows only the mean size of a replica.
const TARGET_PERCENT: u64 = 85;

impl NodeCapacity {
    /// Above this share of its limit, in percent, a node gives up ranges. No move takes it there.
    pub const MAX_PERCENT: u64 = 95;
    /// A node reports when the used share of its limit has changed by this many percent.
    pub const RESOLUTION_PERCENT: u64 = 2;

    /// Returns the used share of the limit in percent, unless the limit is 0.
    pub fn find_used_percent(&self) -> Option<u64> {
        self.used_bytes.saturating_mul(100).checked_div(self.limit_bytes)
    }

    /// Returns whether the node stores so little that it reports no change of its size or its replica count.
    pub fn is_below_resolution(&self) -> bool {
        self.find_used_percent().is_some_and(|percent| percent < Self::RESOLUTION_PERCENT)
    }
}

impl ConfigState {
    pub(super) fn record_capacity(
        &mut self,
        node: NodeId,
        capacity: NodeCapacity,
    ) -> Result<(), Rejection> {
        self.directory.get_node(node).ok_or(Rejection::UnknownNode(node))?;
        let previous = self.extension.capacities.insert(node, capacity);
        let had_limit_zero = previous.is_some_and(|previous| previous.limit_bytes == 0);
        self.placement.record_capacity_change(had_limit_zero != (capacity.limit_bytes == 0));
        Ok(())
    }

    /// Derives the quotas from the rest of the state. They are not stored, so each entry must do this before their use.
    pub(super) fn update_quotas(&mut self) {
        let quotas = self.compute_quotas();
        self.placement.set_quotas(quotas);
    }

    /// Tells placement how many replicas each node will have after all moves. That is not stored either.
    pub(super) fn update_constraints(&mut self) {
        let counts = self.get_member_counts().iter().map(|(&node, &count)| (node, count as usize));
        let mut counts = BTreeMap::from_iter(counts);
        for (range, target) in &self.move_targets {
            for (member, &node) in self.epochs[range].members.iter().zip(target) {
                if member.node != node {
                    *counts.entry(node).or_default() += 1;
                    counts.entry(member.node).and_modify(|count| *count -= 1);
                }
            }
        }
        self.placement.set_constraints(counts, self.extension.refused_assignments.ranges.clone());
    }

    fn compute_quotas(&self) -> BTreeMap<NodeId, Quota> {
        let is_active = |node| {
            self.directory.get_node(node).is_some_and(|entry| entry.state == NodeState::Active)
        };
        // Placement has assigned all parts of such a split, and the node's count may include none of them.
        let is_splitting = |node| {
            (self.split_parents.keys())
                .any(|parent| self.epochs[parent].find_member(node).is_some())
        };
        let reports = self.extension.capacities.iter().filter(|&(&node, capacity)| {
            is_active(node) && (capacity.limit_bytes == 0 || !is_splitting(node))
        });
        // A split since the report has raised the count at the same size. A move away has lowered both.
        let reports = Vec::from_iter(reports.map(|(&node, &capacity)| {
            let replica_count = capacity.replica_count.max(self.get_member_count(node));
            (node, NodeCapacity { replica_count, ..capacity })
        }));
        let sum_reports = |get_term: fn(&NodeCapacity) -> u64| -> u128 {
            let measured = reports.iter().filter(|(_, capacity)| !capacity.is_below_resolution());
            measured.map(|(_, capacity)| u128::from(get_term(capacity))).sum()
        };
        let mean_bytes = sum_reports(|capacity| capacity.used_bytes)
            / sum_reports(|capacity| capacity.replica_count.into()).max(1);
        let compute_quota = |capacity: &NodeCapacity| {
            // Balancing would return to a node the large replicas that it has given up.
            let own_mean_bytes = capacity.used_bytes / u64::from(capacity.replica_count.max(1));
            let received_bytes = mean_bytes.max(own_mean_bytes.into());
            Quota {
                target_count: count_fitting_replicas(capacity, TARGET_PERCENT, received_bytes),
                max_count: count_fitting_replicas(capacity, NodeCapacity::MAX_PERCENT, mean_bytes),
            }
        };
        reports.iter().map(|(node, capacity)| (*node, compute_quota(capacity))).collect()
    }
}

/// Returns how many replicas fit in `percent` of the limit of `capacity`, if each further one has `mean_bytes`. It is 0
/// only for a limit of 0.
fn count_fitting_replicas(capacity: &NodeCapacity, percent: u64, mean_bytes: u128) -> usize {
    if capacity.limit_bytes == 0 {
        return 0;
    }
    let budget_bytes = u128::from(capacity.limit_bytes) * u128::from(percent) / 100;
    let (used_bytes, count) = (u128::from(capacity.used_bytes), u128::from(capacity.replica_count));
    let fitting_count = match budget_bytes.checked_sub(used_bytes) {
        Some(free_bytes) => count + free_bytes / mean_bytes.max(1),
        None => count * budget_bytes / used_bytes,
    };
    fitting_count.clamp(1, u32::MAX.into()) as usize
}
