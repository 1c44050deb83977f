//! Asks the targets of a possible move whether they hold a later epoch.
//!
//! A move can take effect before the configuration log records it. If the members that accepted its closing are then rolled
//! back, only the target remembers it. So a sealer without a trusted majority needs the answer of every target too.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, NodeId};

use super::RangeData;
use crate::context::NodeContext;
use crate::format::{MoveCheck, PeerMessage};

/// The minimum interval between two queries of a target.
const QUERY_INTERVAL_US: u64 = 500_000;

/// The targets of the planned and abandoned moves that may have closed the epoch of a local replica.
#[derive(Debug, Default)]
pub(crate) struct MoveTargets {
    /// Whether each target has answered the current round.
    has_answered: BTreeMap<NodeId, bool>,
    /// The members' boots at the start of the round. A member that restarts afterwards may have forgotten a later move.
    member_boots: Vec<Option<BootId>>,
    round: u64,
    next_query_us: u64,
}

impl MoveTargets {
    fn list_unanswered(&self) -> Vec<NodeId> {
        let unanswered = self.has_answered.iter().filter(|(_, has_answered)| !**has_answered);
        unanswered.map(|(&node, _)| node).collect()
    }
}

impl RangeData {
    /// Notes those of `nodes` that are no members.
    pub(crate) fn add_move_targets(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes.into_iter().filter(|node| !self.nodes.contains(node)) {
            let targets = self.supervision.move_targets.get_or_insert_default();
            targets.has_answered.entry(node).or_default();
        }
    }

    /// Notes that `target` has sent what it holds, after the query of `round`.
    pub(crate) fn record_target_answer(&mut self, target: NodeId, round: u64) {
        if let Some(targets) = &mut self.supervision.move_targets
            && targets.round == round
        {
            targets.has_answered.entry(target).and_modify(|has_answered| *has_answered = true);
        }
    }

    /// Returns the targets that this replica of the configuration log knows for the log itself.
    pub(crate) fn list_own_move_targets(&self) -> Vec<NodeId> {
        let state = self.durable.state.find_configuration();
        state.map_or_else(Vec::new, |state| state.list_move_targets(self.id))
    }

    /// Returns the targets that have not answered the current round.
    pub(crate) fn list_awaited_move_targets(&self) -> Vec<NodeId> {
        self.supervision
            .move_targets
            .as_ref()
            .map_or_else(Vec::new, |targets| targets.list_unanswered())
    }

    /// Returns whether every target has answered, and otherwise asks the remaining ones.
    pub(super) fn check_move_targets(&mut self, context: &mut NodeContext) -> bool {
        if context.get_cluster_version() < crate::ClusterVersion::V5 {
            return true;
        }
        self.add_move_targets(self.list_own_move_targets());
        let Some(targets) = &mut self.supervision.move_targets else { return true };
        let find_boot = |&node: &NodeId| context.links.find_peer(node)?.get_boot();
        let (member_boots, now_us) =
            (Vec::from_iter(self.nodes.iter().map(find_boot)), context.get_time_us());
        if member_boots != targets.member_boots {
            targets.has_answered.values_mut().for_each(|has_answered| *has_answered = false);
            (targets.member_boots, targets.round, targets.next_query_us) =
                (member_boots, now_us, 0);
        }
        let unanswered = targets.list_unanswered();
        if !unanswered.is_empty()
            && super::coordinator::restart_timer(
                &mut targets.next_query_us,
                QUERY_INTERVAL_US,
                now_us,
            )
        {
            context.count_event("closing_awaits_move_target");
            let query = PeerMessage::MoveCheck(self.id, MoveCheck::Query { round: targets.round });
            unanswered.iter().for_each(|&node| context.links.send_message(node, &query));
        }
        unanswered.is_empty()
    }
}
