//! Keeps the targets of an abandoned move from being removed while that move can still take effect.
//!
//! One member abandons a move, but another may have started its switch, and an accepted closing may be chosen at any later
//! time. Only a recorded epoch whose `last_change_id` has reached the move's ID excludes that.

use std::collections::BTreeSet;

use epochkv_consensus::{NodeId, RangeId};
use serde::{Deserialize, Serialize};

use super::ConfigState;
use crate::{ClusterVersion, NodeState};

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

    /// Queues a verification for each idle range whose abandoned move delays a drain. Any planned change would exclude
    /// the move, and this one alters neither the members nor the protocol.
    pub(super) fn queue_move_exclusions(&mut self) {
        let ranges: Vec<_> = self.iter_leaving_targets().map(|(range, _)| range).collect();
        for range in ranges {
            if !self.planned.contains_key(&range) && !self.split_parents.contains_key(&range) {
                self.queued.entry(range).or_default().needs_verification = true;
            }
        }
    }
}
