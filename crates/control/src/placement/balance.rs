//! Assigns ranges to copysets so that the nodes' range counts are even.
//!
//! Both steps minimize the sum of the squared range counts, which needs no special case for unequal regions.

use std::collections::BTreeMap;

use epochkv_consensus::{NodeId, RangeId};

use super::membership::swap_node;
use super::{Copyset, Placement, count_differences};
use crate::ClusterVersion;

/// A replica moves only to a node whose range count is lower by this share of the mean, in percent.
const SINGLE_MOVE_TOLERANCE_PERCENT: usize = 8;

/// The same for a move of several replicas, which may also take replicas from nodes that are not overloaded.
const MULTIPLE_MOVE_TOLERANCE_PERCENT: usize = 16;

/// A node is offloaded through a further copyset if it exceeds the mean of its region by this share, in percent, and by
/// [`MIN_EXCESS_RANGE_COUNT`]. Each copyset adds links.
const MIN_EXCESS_PERCENT: usize = 20;
const MIN_EXCESS_RANGE_COUNT: usize = 4;

/// Balancing pauses until the next log entry after comparing this many pairs of copysets.
const MAX_COMPARISONS_PER_ENTRY: usize = 200_000;

/// The fewest copysets that the parts of a split are dealt to, if there are as many parts and copysets.
const MIN_COPYSETS_PER_SPLIT: usize = 8;

/// How suitable a copyset is for the next part of a split. The lowest is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// The count of replicas of earlier parts on the copyset's nodes.
    shared_count: usize,
    /// The count of earlier parts in the copyset.
    part_count: usize,
    /// The load and the range count before the split.
    load: usize,
    range_count: usize,
}

impl Placement {
    /// Assigns `parts`, which are in key order. The first keeps the copyset of `parent`, if that has one. Each other
    /// takes the copyset that shares the fewest nodes with the earlier parts, and among those the least loaded. So
    /// adjacent ranges are on different nodes, and every key prefix is spread evenly.
    ///
    /// The `split_count` splits that run together divide the copysets among them. A move connects the old members to
    /// the new ones, so splits that each used every copyset would connect every pair of nodes.
    pub fn assign_parts(
        &mut self,
        parent: Option<RangeId>,
        parts: impl Iterator<Item = RangeId>,
        split_count: usize,
    ) {
        let mut inherited = parent.and_then(|parent| self.assignments.get(&parent).cloned());
        parent.into_iter().for_each(|parent| self.unassign_range(parent));
        let copysets: Vec<Copyset> = self.copysets.keys().cloned().collect();
        let mut copysets_by_node = BTreeMap::<NodeId, Vec<usize>>::new();
        for (index, copyset) in copysets.iter().enumerate() {
            copyset.iter().for_each(|&node| copysets_by_node.entry(node).or_default().push(index));
        }
        let mut ranks: Vec<Rank> = (self.copysets.iter())
            .map(|(copyset, ranges)| Rank {
                shared_count: 0,
                part_count: 0,
                load: self.get_load(copyset),
                range_count: ranges.len(),
            })
            .collect();
        let max_used_count = (copysets.len() / split_count.max(1)).max(MIN_COPYSETS_PER_SPLIT);
        let mut used_count = 0;
        for part in parts {
            let is_permitted =
                |&index: &usize| used_count < max_used_count || ranks[index].part_count > 0;
            let best = || (0..ranks.len()).filter(is_permitted).min_by_key(|&index| ranks[index]);
            let index = inherited
                .take()
                .and_then(|copyset| copysets.binary_search(&copyset).ok())
                .or_else(best)
                .expect("a cluster has at least one copyset");
            used_count += usize::from(ranks[index].part_count == 0);
            ranks[index].part_count += 1;
            for &other in copysets[index].iter().flat_map(|node| &copysets_by_node[node]) {
                ranks[other].shared_count += 1;
            }
            self.assign_range(part, &copysets[index]);
        }
    }

    /// Returns whether [`Placement::balance_ranges`] has nothing to do.
    pub fn is_balanced(&self) -> bool {
        self.is_balanced
    }

    /// Reassigns ranges from busy to idle copysets, with bounded work. Reassignments that move one replica come first.
    pub fn balance_ranges(&mut self, version: ClusterVersion) {
        let mut comparison_count = 0;
        while !self.is_balanced && comparison_count < MAX_COMPARISONS_PER_ENTRY {
            self.is_balanced =
                !self.run_balancing_round(1, SINGLE_MOVE_TOLERANCE_PERCENT, &mut comparison_count)
                    && !self.run_balancing_round(
                        self.replica_count,
                        MULTIPLE_MOVE_TOLERANCE_PERCENT,
                        &mut comparison_count,
                    );
            if self.is_balanced && version >= ClusterVersion::V4 {
                comparison_count += 10 * self.nodes.len();
                if let Some(copyset) = self.find_offloading_copyset() {
                    self.insert_copyset(&copyset);
                }
            }
        }
    }

    /// Returns a new copyset in which the least loaded node of a region replaces an overloaded one.
    ///
    /// The rounds compare the sums of whole copysets, so they cannot offload a node that is in all similar copysets.
    fn find_offloading_copyset(&self) -> Option<Copyset> {
        let min_difference = self.compute_tolerance(SINGLE_MOVE_TOLERANCE_PERCENT);
        let mut regions = vec![Vec::new(); self.regions.len()];
        for (&id, node) in
            self.nodes.iter().filter(|&(&id, node)| node.is_active && self.is_usable(id))
        {
            regions[node.region].push((node.range_count, id));
        }
        regions.into_iter().find_map(|loads| {
            let &(min_load, idle) = loads.iter().filter(|&&(_, node)| self.has_room(node)).min()?;
            let &(max_load, busy) = loads.iter().max()?;
            let mean_load = loads.iter().map(|(load, _)| load).sum::<usize>() / loads.len();
            let excess = (mean_load * MIN_EXCESS_PERCENT / 100).max(MIN_EXCESS_RANGE_COUNT);
            if max_load < mean_load + excess || max_load <= min_load + min_difference {
                return None;
            }
            let sources = (self.copysets.iter())
                .filter(|(copyset, _)| copyset.contains(&busy) && !copyset.contains(&idle));
            let (source, _) = sources.max_by_key(|(_, ranges)| ranges.len())?;
            Some(swap_node(source, busy, idle)).filter(|result| !self.copysets.contains_key(result))
        })
    }

    /// Returns `percent` of the mean range count of a node. It is at least 1, so that every reassignment lowers the sum of
    /// squares and the rounds terminate.
    fn compute_tolerance(&self, percent: usize) -> usize {
        let active_count = self.nodes.values().filter(|node| node.is_active).count().max(1);
        let mean_load = self.assignments.len() * self.replica_count / active_count;
        (mean_load * percent / 100).max(1)
    }

    /// Reassigns at most one range of each copyset. Returns whether it reassigned any.
    fn run_balancing_round(
        &mut self,
        max_differences: usize,
        tolerance_percent: usize,
        comparison_count: &mut usize,
    ) -> bool {
        let tolerance = self.compute_tolerance(tolerance_percent);
        let mut by_load: Vec<_> =
            self.copysets.keys().map(|copyset| (self.get_load(copyset), copyset.clone())).collect();
        by_load.sort_unstable();
        *comparison_count += 10 * by_load.len();
        let mut has_reassigned = false;
        for (load, source) in by_load.iter().rev() {
            let destinations =
                &by_load[..by_load.partition_point(|(other, _)| other + tolerance < *load)];
            *comparison_count += destinations.len();
            let source_load = self.get_load(source);
            let gains = destinations.iter().filter_map(|(old_load, destination)| {
                let differences = count_differences(source, destination);
                let is_gain = |load: usize| load + differences * tolerance < source_load;
                let load = (differences <= max_differences && is_gain(*old_load))
                    .then(|| self.get_load(destination))?;
                let has_room = |node| source.contains(node) || self.has_room(*node);
                (is_gain(load) && destination.iter().all(has_room))
                    .then(|| ((source_load - load) / differences, destination))
            });
            if let Some((_, destination)) = gains.max_by_key(|(gain, _)| *gain)
                && let Some(range) = self.choose_movable_range(source)
            {
                self.assign_range(range, destination);
                has_reassigned = true;
            }
        }
        has_reassigned
    }

    /// Picks by hash, which takes from all key prefixes. The configuration log's range never moves for balance.
    pub(super) fn choose_movable_range(&self, copyset: &Copyset) -> Option<RangeId> {
        let ranges = &self.copysets[copyset];
        let first = ranges.iter().find(|&&range| range != RangeId::CONFIGURATION)?;
        let hash = xxhash_rust::xxh3::xxh3_64(&(ranges.len() as u64).to_le_bytes());
        let start = RangeId(first.0 + hash % (ranges.last()?.0 - first.0 + 1));
        let mut candidates = ranges.range(start..).chain(ranges.range(*first..start));
        candidates.find(|range| !self.constraints.deferred_ranges.contains(range)).copied()
    }
}
