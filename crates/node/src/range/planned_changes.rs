//! How the coordinator starts, delays or abandons the change that the configuration log has approved.

use epochkv_consensus::{Member, NodeId, RangeId};
use epochkv_control::{Change, ConfigCommand, NodeState, PlannedChange};

use super::Range;
use super::coordinator::CoordinatorState;
use super::membership::{has_state, keeps_majority};
use super::successors::Intent;
use super::table::RangeTable;
use crate::context::NodeContext;
use crate::format::PeerMessage;

/// How long a move waits in a range with too few named members. The plan of a drain can precede the directory that shows it.
const DEGRADED_TIMEOUT_US: u64 = 3_000_000;
/// The lower bound on a move's timeout, for a `replacement_timeout_ms` that is shorter than a copy.
const MIN_MOVE_TIMEOUT_US: u64 = 60_000_000;

/// The planned change with the highest ID that a replica has received.
#[derive(Debug, Default)]
pub(super) struct LatestChange {
    id: u64,
    is_abandoned: bool,
    /// Since when the range has had too few named members for this move.
    degraded_since_us: Option<u64>,
    /// When this move first waited for a learner. For a repair it is a future time, at which the timeout would start.
    waiting_since_us: Option<u64>,
}

/// Whether a planned change can start.
enum Readiness {
    Ready,
    Waiting,
    Impossible,
    /// This learner has been unreachable, or has failed repeatedly, for so long that the planner should avoid it.
    Unreachable(NodeId),
    /// The learners have not caught up within the move's timeout.
    TimedOut,
}

impl RangeTable {
    /// Stores a change that the configuration leader has sent. The coordinator starts it at its next tick.
    pub fn accept_planned_change(&mut self, planned: PlannedChange) {
        let Some(range) = self.schedule(planned.range) else { return };
        let is_coordinator = range.replica.get_own_index() == Some(range.get_epoch().coordinator);
        let coordination = &mut range.data.volatile.coordination;
        if planned.id > coordination.latest_change.id {
            coordination.latest_change = LatestChange { id: planned.id, ..LatestChange::default() };
            coordination.planned = None;
            // A learner of an earlier move may have deleted its copy since its report.
            range.data.supervision.ready_learners = Default::default();
        }
        if planned.id == coordination.latest_change.id && coordination.planned.is_none() {
            (coordination.planned, coordination.next_reminder_us) = (Some(planned), 0);
            coordination.discard_move_unless(is_coordinator);
        }
    }
}

impl CoordinatorState {
    /// Only the coordinator stores a move, because no other member learns that it was abandoned. The configuration leader
    /// repeats a move that is still planned, so the next coordinator receives it again.
    pub(super) fn discard_move_unless(&mut self, is_coordinator: bool) {
        self.planned
            .take_if(|planned| !is_coordinator && matches!(planned.change, Change::Move { .. }));
    }

    /// Tells the configuration log that `planned` will not run. A repetition of the plan only repeats that command.
    /// `refusing_node` is the target that the planner should avoid, if any.
    fn abandon_change(
        &mut self,
        planned: &PlannedChange,
        refusing_node: Option<NodeId>,
        context: &mut NodeContext,
    ) {
        if !std::mem::replace(&mut self.latest_change.is_abandoned, true) {
            context.count_event("change_abandoned");
        }
        let (range, change_id) = (planned.range, planned.id);
        let command = match refusing_node {
            Some(node) => ConfigCommand::AbandonRefusedMove { range, change_id, node },
            None => ConfigCommand::AbandonChange { range, change_id },
        };
        context.events.queue_command(command);
    }
}

impl Range {
    pub fn has_member_or_learner(&self, node: NodeId) -> bool {
        self.data.nodes.contains(&node) || self.iter_learners().any(|learner| learner == node)
    }

    /// Iterates over the nodes that the planned move adds to the members.
    pub fn iter_learners(&self) -> impl Iterator<Item = NodeId> {
        let nodes = match &self.data.volatile.coordination.planned {
            Some(PlannedChange { change: Change::Move { nodes }, .. }) => nodes.as_slice(),
            _ => &[],
        };
        nodes.iter().copied().filter(|node| !self.data.nodes.contains(node))
    }

    /// Returns the intent of the planned change once it can start, and abandons a change that cannot.
    pub(super) fn take_planned_change(
        &mut self,
        is_reminder_due: bool,
        context: &mut NodeContext,
    ) -> Option<Intent> {
        let last_change_id = self.get_epoch().last_change_id;
        let planned = self.data.volatile.coordination.planned.take();
        let planned = planned.filter(|planned| planned.id > last_change_id)?;
        let readiness = match self.data.volatile.coordination.latest_change.is_abandoned {
            true => Readiness::Impossible,
            false => self.prepare_change(&planned.change, is_reminder_due, context),
        };
        let coordination = &mut self.data.volatile.coordination;
        match readiness {
            Readiness::Ready => return Some(Intent::from_planned(planned)),
            Readiness::Waiting => coordination.planned = Some(planned),
            Readiness::Impossible => coordination.abandon_change(&planned, None, context),
            Readiness::Unreachable(node) => {
                coordination.abandon_change(&planned, Some(node), context)
            }
            Readiness::TimedOut => {
                context.count_event("move_timed_out");
                coordination.move_timeout_count += 1;
                coordination.abandon_change(&planned, None, context);
            }
        }
        None
    }

    /// Abandons the waiting move to `learner`, which has refused it, so that the range's other changes can run.
    pub fn abandon_move_to(&mut self, learner: NodeId, context: &mut NodeContext) {
        let is_refused = |planned: &mut PlannedChange| matches!(&planned.change, Change::Move { nodes } if nodes.contains(&learner));
        if let Some(planned) = self.data.volatile.coordination.planned.take_if(is_refused) {
            self.data.volatile.coordination.abandon_change(&planned, Some(learner), context);
        }
    }

    fn prepare_change(
        &mut self,
        change: &Change,
        is_reminder_due: bool,
        context: &mut NodeContext,
    ) -> Readiness {
        let epoch = self.get_epoch();
        let is_inner_key =
            |key: &[u8]| epoch.interval.contains(key) && *key != epoch.interval.start;
        match change {
            Change::Move { nodes } => self.prepare_move(nodes, is_reminder_due, context),
            Change::Protocol { epoch_number, .. } if *epoch_number != epoch.number => {
                Readiness::Impossible
            }
            Change::Split { keys, .. } if !keys.iter().all(|key| is_inner_key(key)) => {
                Readiness::Impossible
            }
            Change::Protocol { .. } | Change::Split { .. } | Change::Pin(_) | Change::Verify => {
                Readiness::Ready
            }
        }
    }

    /// Tells the learners to copy the range. The move is ready once a successor on `nodes` could serve.
    fn prepare_move(
        &mut self,
        nodes: &[NodeId],
        is_reminder_due: bool,
        context: &mut NodeContext,
    ) -> Readiness {
        let epoch = self.replica.get_log().get_epoch();
        let learners: Vec<_> =
            nodes.iter().copied().filter(|&node| epoch.find_member(node).is_none()).collect();
        // Without its directory entry a learner has no address, and would be suspected at every attempt.
        if learners.iter().any(|&node| context.get_directory().get_node(node).is_none()) {
            context.events.report_stale_directory();
        }
        report_lost_learners(&learners, context);
        report_unreachable_learners(epoch.range, &learners, context);
        let failures = &mut self.data.volatile.coordination.learner_failures;
        if let Some(&node) = learners.iter().find(|&&node| {
            has_outage(node, MIN_MOVE_TIMEOUT_US, context)
                || failures.detect_repeated_failure(node, MIN_MOVE_TIMEOUT_US, context)
        }) {
            return Readiness::Unreachable(node);
        }
        if learners.iter().any(|&node| {
            context.links.is_suspected(node)
                || context.is_lost(node)
                || has_state(node, NodeState::Removed, context)
        }) {
            return Readiness::Impossible;
        }
        let degraded_since_us =
            &mut self.data.volatile.coordination.latest_change.degraded_since_us;
        if !keeps_majority(
            &epoch.members,
            self.data.supervision.get_usable_holders(),
            nodes,
            context,
        ) {
            context.events.report_stale_directory();
            let now_us = context.get_time_us();
            if now_us < *degraded_since_us.get_or_insert(now_us) + DEGRADED_TIMEOUT_US {
                return Readiness::Waiting;
            }
            context.count_event("move_awaits_repair");
            return Readiness::Impossible;
        }
        *degraded_since_us = None;
        for &node in &learners {
            context.links.monitor_peer(node, context.get_time_us());
            if is_reminder_due {
                self.offer_replica(node, context);
            }
        }
        if !self.data.has_ready_learners(nodes, context) {
            return self.check_move_timeout(nodes, context);
        }
        self.data.volatile.coordination.move_timeout_count = 0;
        self.data.volatile.coordination.learner_failures = Default::default();
        Readiness::Ready
    }

    /// Tells `node` the epoch and the size of the range.
    pub(super) fn offer_replica(&self, node: NodeId, context: &mut NodeContext) {
        let epoch = Box::new(self.get_epoch().clone());
        let range_bytes = self.data.durable.state.get_memory_use().stored_bytes;
        context.links.send_message(node, &PeerMessage::OfferReplica { epoch, range_bytes });
    }

    /// Limits the wait for the learners in `nodes`, which blocks the range's other changes. Each expiry doubles the
    /// timeout, so that a copy of any duration can end.
    ///
    /// A repair has no timeout, because the next plan could have another target, which would discard the copy. Its
    /// learner refuses it instead if the copy does not progress. If its member returns, the timeout starts `replacement_timeout_ms` later: after another failure of that member, the move
    /// needs that long to count as a repair again.
    fn check_move_timeout(&mut self, nodes: &[NodeId], context: &NodeContext) -> Readiness {
        let is_repair = self.is_repair(nodes, context);
        let (now_us, coordination) = (context.get_time_us(), &mut self.data.volatile.coordination);
        let replacement_timeout_us = context.get_settings().replacement_timeout_ms * 1000;
        if is_repair {
            coordination.latest_change.waiting_since_us =
                Some(now_us.saturating_add(replacement_timeout_us));
            return Readiness::Waiting;
        }
        let timeout_us = get_move_timeout_us(context)
            .saturating_mul(2u64.saturating_pow(coordination.move_timeout_count));
        let since_us = *coordination.latest_change.waiting_since_us.get_or_insert(now_us);
        if now_us < since_us.saturating_add(timeout_us) {
            return Readiness::Waiting;
        }
        Readiness::TimedOut
    }

    /// Returns whether `nodes` omits a member that is lost, or is unnamed and has not answered for
    /// `replacement_timeout_ms`.
    fn is_repair(&self, nodes: &[NodeId], context: &NodeContext) -> bool {
        let timeout_us = context.get_settings().replacement_timeout_ms * 1000;
        self.get_epoch().members.iter().any(|&Member { node, boot }| {
            let is_silent = (context.links.find_peer(node))
                .is_none_or(|peer| peer.get_silence_us(context.get_time_us()) > timeout_us);
            !nodes.contains(&node) && (context.is_lost(node) || (boot.is_none() && is_silent))
        })
    }
}

/// Repeats the loss of the `learners` that an operator has declared lost at this node. The configuration log may have
/// missed it, or rejected it before the node's addition, and would then plan the same move for ever.
fn report_lost_learners(learners: &[NodeId], context: &mut NodeContext) {
    for &node in learners {
        if context.get_metadata().lost_nodes.contains(&node) {
            context
                .events
                .queue_command(ConfigCommand::SetNodeState { node, state: NodeState::Lost });
        }
    }
}

/// Returns whether `node` has been unreachable for over `timeout_us`.
fn has_outage(node: NodeId, timeout_us: u64, context: &NodeContext) -> bool {
    context.links.find_peer(node).is_some_and(|peer| {
        peer.is_suspected() && peer.get_outage_us(context.get_time_us()) > timeout_us
    })
}

/// Returns how long a move waits for its copy, and a learner for progress.
pub(crate) fn get_move_timeout_us(context: &NodeContext) -> u64 {
    (context.get_settings().replacement_timeout_ms * 1000).max(MIN_MOVE_TIMEOUT_US)
}

/// Reports the `learners` that have been unreachable for the replacement timeout and have no replica. No range monitors
/// such a node as a member, so the configuration log would plan the same move for ever.
fn report_unreachable_learners(range: RangeId, learners: &[NodeId], context: &mut NodeContext) {
    let (now_us, timeout_us) =
        (context.get_time_us(), context.get_settings().replacement_timeout_ms * 1000);
    for &node in learners {
        if has_outage(node, timeout_us, context)
            && context.iter_assigned_routes(node).next().is_none()
        {
            context.events.report_unreachable(range, node, now_us);
        }
    }
}
