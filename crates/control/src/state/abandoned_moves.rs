//! Keeps the targets of an abandoned move from being removed while that move can still take effect.
//!
//! One member abandons a move, but another may have started its switch, and an accepted closing may be chosen at any later
//! time. Only a recorded epoch whose `last_change_id` has reached the move's ID excludes that.

use std::collections::BTreeSet;

use epochkv_consensus::{NodeId, RangeId};
use serde::{Deserialize, Serialize};

use super::ConfigState;
use crate::{Change, ClusterVersion, NodeState};

/// The abandoned moves of one range that no recorded epoch excludes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct AbandonedMoves {
    last_change_id: u64,
    /// The union of their member lists.
    nodes: BTreeSet<NodeId>,
}

impl ConfigState {
    pub(super) fn record_abandoned_move(
        &mut self,
        range: RangeId,
        change_id: u64,
        nodes: Vec<NodeId>,
    ) {
        if self.get_cluster_version() >= ClusterVersion::V4 {
            let moves = self.extension.abandoned_moves.entry(range).or_default();
            moves.last_change_id = change_id;
            moves.nodes.extend(nodes);
        }
    }

    /// Runs before the rise to version 4. Any change that was approved until then may be an abandoned move, of any range
    /// and to any node.
    pub(super) fn record_untracked_changes(&mut self) {
        if self.get_cluster_version() < ClusterVersion::V4 {
            self.extension.last_untracked_change_id = self.last_change_id;
            self.queue_untracked_move_exclusions();
        }
    }

    /// Iterates over the ranges whose latest epoch does not exclude the moves that were abandoned below version 4.
    pub(super) fn iter_untracked_ranges(&self) -> impl Iterator<Item = RangeId> {
        let change_id = self.extension.last_untracked_change_id;
        let epochs = self.epochs.values().take_while(move |_| change_id > 0);
        epochs.filter(move |epoch| epoch.last_change_id < change_id).map(|epoch| epoch.range)
    }

    /// Queues a verification for each range of [`Self::iter_untracked_ranges`], if a drain waits for them.
    pub(super) fn queue_untracked_move_exclusions(&mut self) {
        if self.iter_draining_nodes().next().is_some() {
            for range in self.iter_untracked_ranges().collect::<Vec<_>>() {
                self.queued.entry(range).or_default().needs_verification = true;
            }
        }
    }

    /// Returns an upper bound on the change IDs of the planned and abandoned moves of `range`.
    pub(super) fn get_max_move_id(&self, range: RangeId) -> u64 {
        if self.get_cluster_version() < ClusterVersion::V4 {
            return self.last_change_id;
        }
        let planned = self.planned.get(&range);
        let planned = planned.filter(|planned| matches!(planned.change, Change::Move { .. }));
        let abandoned = self.extension.abandoned_moves.get(&range);
        (self.extension.last_untracked_change_id)
            .max(planned.map_or(0, |planned| planned.id))
            .max(abandoned.map_or(0, |moves| moves.last_change_id))
    }

    /// Returns the union of the member lists of the planned and abandoned moves of `range`.
    pub fn list_move_targets(&self, range: RangeId) -> Vec<NodeId> {
        let abandoned = self.extension.abandoned_moves.get(&range);
        let mut targets = abandoned.map_or_else(BTreeSet::new, |moves| moves.nodes.clone());
        if let Some(Change::Move { nodes }) = self.planned.get(&range).map(|plan| &plan.change) {
            targets.extend(nodes);
        }
        targets.into_iter().collect()
    }

    /// Forgets the abandoned moves of `range` if its latest epoch excludes them, or all parts of its split are recorded.
    pub(super) fn forget_excluded_moves(&mut self, range: RangeId) {
        let Some(moves) = self.extension.abandoned_moves.get(&range) else { return };
        if self.get_epoch(range).is_none_or(|epoch| epoch.last_change_id >= moves.last_change_id) {
            self.extension.abandoned_moves.remove(&range);
        }
    }

    /// Iterates over the ranges and the nodes to which an abandoned move may still add a replica.
    pub(super) fn iter_abandoned_targets(&self) -> impl Iterator<Item = (RangeId, NodeId)> {
        let moves = self.extension.abandoned_moves.iter();
        let pairs =
            moves.flat_map(|(&range, moves)| moves.nodes.iter().map(move |&node| (range, node)));
        pairs.filter(|&(range, node)| self.epochs[&range].find_member(node).is_none())
    }

    /// Like [`Self::iter_abandoned_targets`], for the nodes that are not active.
    pub(super) fn iter_leaving_targets(&self) -> impl Iterator<Item = (RangeId, NodeId)> {
        self.iter_abandoned_targets().filter(|&(_, node)| {
            self.directory.get_node(node).is_none_or(|entry| entry.state != NodeState::Active)
        })
    }

    /// Iterates over the ranges with an abandoned move to an unreachable node that no later move will exclude. After
    /// reboots of their members, they would wait for that node, however long ago it has failed.
    fn iter_ranges_with_unreachable_targets(&self) -> impl Iterator<Item = RangeId> {
        let is_enabled = self.get_cluster_version() >= ClusterVersion::V6;
        let targets =
            self.iter_abandoned_targets().filter(|&(_, node)| !self.placement.is_reachable(node));
        targets
            .map(|(range, _)| range)
            .filter(move |range| is_enabled && !self.move_targets.contains_key(range))
    }

    /// Queues a verification for each idle range whose abandoned move delays a drain, or has an unreachable target. Any planned change
    /// would exclude the move, and this one alters neither the members nor the protocol.
    pub(super) fn queue_move_exclusions(&mut self) {
        let ranges = self.iter_leaving_targets().map(|(range, _)| range);
        let ranges: Vec<_> = ranges.chain(self.iter_ranges_with_unreachable_targets()).collect();
        for range in ranges {
            if !self.planned.contains_key(&range) && !self.split_parents.contains_key(&range) {
                self.queued.entry(range).or_default().needs_verification = true;
            }
        }
    }
}
