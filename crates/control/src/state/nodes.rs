//! Changes to the node list.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use epochkv_consensus::NodeId;

use super::{ConfigState, Rejection};
use crate::{Change, NodeEntry, NodeInfo, NodeState};

impl ConfigState {
    pub(super) fn add_node(&mut self, info: &NodeInfo) -> Result<(), Rejection> {
        if self.directory.get_node(info.id).is_some() {
            return self.report_started(info);
        }
        Arc::make_mut(&mut self.directory)
            .set_node(NodeEntry { info: info.clone(), state: NodeState::Active });
        self.placement.activate_node(info, self.get_cluster_version());
        Ok(())
    }

    pub(super) fn report_started(&mut self, info: &NodeInfo) -> Result<(), Rejection> {
        let NodeEntry { info: old, state } = self.get_node_entry(info.id)?;
        if is_final(state) {
            return Err(Rejection::RetiredNode(info.id, state));
        }
        if old.region != info.region {
            return Err(Rejection::ChangedRegion {
                node: info.id,
                expected: old.region,
                actual: info.region.clone(),
            });
        }
        if old != *info {
            Arc::make_mut(&mut self.directory).set_node(NodeEntry { info: info.clone(), state });
        }
        self.placement.set_reachable(info.id, true);
        Ok(())
    }

    pub(super) fn report_unreachable(&mut self, node: NodeId) -> Result<(), Rejection> {
        self.get_node_entry(node)?;
        self.placement.set_reachable(node, false);
        Ok(())
    }

    pub(super) fn set_node_state(
        &mut self,
        node: NodeId,
        state: NodeState,
    ) -> Result<(), Rejection> {
        let NodeEntry { info, state: old_state } = self.get_node_entry(node)?;
        if state == old_state {
            return Ok(());
        }
        if is_final(old_state) && !is_final(state) {
            return Err(Rejection::RetiredNode(node, old_state));
        }
        // A loss is a fact that the operator reports, so it is never refused.
        if old_state == NodeState::Active && state != NodeState::Lost {
            self.check_remaining_nodes(node)?;
        }
        if state == NodeState::Removed {
            self.check_no_replicas(node, old_state)?;
        }
        match state {
            NodeState::Active => self.placement.activate_node(&info, self.get_cluster_version()),
            _ => self.placement.deactivate_node(node, self.get_cluster_version()),
        }
        // The fence of a lost node outlasts its removal.
        if old_state != NodeState::Lost {
            Arc::make_mut(&mut self.directory).set_node(NodeEntry { info, state });
        }
        if state == NodeState::Draining {
            self.queue_untracked_move_exclusions();
        }
        Ok(())
    }

    /// Counts each node's replicas, those that a planned move creates included. For a node that is not active, those of
    /// abandoned moves count too, so that its drain waits for them. For a draining node, so does each range that may have
    /// abandoned a move below version 4.
    pub(super) fn count_replicas(&self) -> BTreeMap<NodeId, u32> {
        let mut counts = self.get_member_counts().clone();
        let targets = self.iter_learners().chain(self.iter_leaving_targets().map(|(_, node)| node));
        targets.for_each(|node| *counts.entry(node).or_default() += 1);
        let untracked_count = LazyCell::new(|| self.iter_untracked_ranges().count() as u32);
        for node in self.iter_draining_nodes() {
            *counts.entry(node).or_default() += *untracked_count;
        }
        counts.retain(|_, count| *count > 0);
        counts
    }

    /// Returns the count of latest epochs that have `node` as a member.
    pub(super) fn get_member_count(&self, node: NodeId) -> u32 {
        self.get_member_counts().get(&node).copied().unwrap_or(0)
    }

    pub(super) fn get_member_counts(&self) -> &BTreeMap<NodeId, u32> {
        let members = self.epochs.values().flat_map(|epoch| &epoch.members);
        self.member_counts.get_or_build(|| count_occurrences(members.map(|member| member.node)))
    }

    pub(super) fn iter_draining_nodes(&self) -> impl Iterator<Item = NodeId> {
        let entries = self.directory.iter_nodes();
        entries.filter(|entry| entry.state == NodeState::Draining).map(|entry| entry.info.id)
    }

    /// Iterates over the nodes that planned moves add, once per move.
    pub(super) fn iter_learners(&self) -> impl Iterator<Item = NodeId> {
        self.iter_planned_changes().flat_map(|(planned, epoch)| {
            let nodes = match &planned.change {
                Change::Move { nodes } => nodes.as_slice(),
                _ => &[],
            };
            nodes.iter().copied().filter(|&node| epoch.find_member(node).is_none())
        })
    }

    fn check_remaining_nodes(&self, node: NodeId) -> Result<(), Rejection> {
        let active_count =
            self.directory.iter_nodes().filter(|entry| entry.state == NodeState::Active).count()
                - 1;
        let replica_count = self.placement.get_replica_count();
        if active_count < replica_count {
            return Err(Rejection::TooFewNodes { node, active_count, replica_count });
        }
        Ok(())
    }

    fn check_no_replicas(&self, node: NodeId, state: NodeState) -> Result<(), Rejection> {
        let abandoned = self.iter_abandoned_targets().filter(|&(_, target)| target == node);
        let untracked = self.iter_untracked_ranges().take_while(|_| state == NodeState::Active);
        let count_moves = || (abandoned.count() + untracked.count()) as u32;
        match self.count_replicas().remove(&node).unwrap_or_else(count_moves) {
            0 => Ok(()),
            replica_count => Err(Rejection::NodeHasReplicas { node, replica_count }),
        }
    }

    fn get_node_entry(&self, node: NodeId) -> Result<NodeEntry, Rejection> {
        self.directory.get_node(node).cloned().ok_or(Rejection::UnknownNode(node))
    }
}

/// Returns how often each node occurs in `nodes`.
pub(super) fn count_occurrences(nodes: impl Iterator<Item = NodeId>) -> BTreeMap<NodeId, u32> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|node| *counts.entry(node).or_default() += 1);
    counts
}

fn is_final(state: NodeState) -> bool {
    matches!(state, NodeState::Removed | NodeState::Lost)
}
