//! The epochs that a sealer proposes with a new closing.

use epochkv_consensus::{
    Cause, Epoch, KeyInterval, Member, MemberIndex, MemberSet, NodeId, ProtocolKind, RangeId,
};
use epochkv_control::{Change, PlannedChange, choose_coordinator};

use super::RangeData;
use super::membership::keeps_majority;
use crate::context::NodeContext;
use crate::format::Transition;

/// Why this replica starts a switch.
#[derive(Clone, Debug)]
pub(crate) struct Intent {
    pub cause: Cause,
    pub reason: String,
    /// The protocol to run if the named members stay the same. Otherwise the policy chooses.
    pub protocol: Option<ProtocolKind>,
    pub planned: Option<PlannedChange>,
    /// A cutover waits for every proposer, so it does not suit a switch that reacts to a failure or to a backlog.
    pub allows_cutover: bool,
}

impl Intent {
    /// Returns the intent of a switch that leaves the state as it is.
    pub fn new(cause: Cause, reason: String) -> Self {
        let allows_cutover = !matches!(cause, Cause::Recovery | Cause::Escape);
        Self { cause, reason, protocol: None, planned: None, allows_cutover }
    }

    /// Returns the intent of a switch whose closing makes `transition`.
    pub fn from_transition(transition: Transition, reason: String) -> Self {
        Self::new(transition.into_cause(), reason)
    }

    pub fn from_planned(planned: PlannedChange) -> Self {
        let (cause, protocol) = match planned.change {
            Change::Protocol { protocol, .. } => (Cause::Improvement, Some(protocol)),
            Change::Pin(_) => (Cause::Pin, None),
            Change::Split { .. } => (Cause::Split, None),
            Change::Move { .. } => (Cause::Move, None),
            Change::Verify => (Transition::Verification.into_cause(), None),
        };
        let intent = Self::new(cause, planned.reason.clone());
        Self { protocol, planned: Some(planned), ..intent }
    }
}

impl RangeData {
    /// Returns the epochs that follow `epoch`: one, or the parts of a split.
    pub(super) fn plan_successors(
        &self,
        epoch: &Epoch,
        reporters: MemberSet,
        context: &NodeContext,
    ) -> Vec<Epoch> {
        let members = self.name_members(epoch, reporters, context);
        let intent = self.resolve_intent(epoch, &members, context);
        let mut successor = Epoch {
            number: epoch.number + 1,
            members,
            pin: epoch.pin.clone().filter(|pin| {
                pin.expires_at_ms.is_none_or(|at_ms| context.get_cluster_time_ms() < at_ms)
            }),
            last_change_id: intent
                .planned
                .as_ref()
                .map_or(epoch.last_change_id, |planned| planned.id),
            opened_at_ms: context.get_cluster_time_ms(),
            cause: intent.cause,
            reason: intent.reason,
            ..epoch.clone()
        };
        let change = intent.planned.map(|planned| planned.change);
        match &change {
            Some(Change::Pin(pin)) => successor.pin = pin.clone(),
            Some(Change::Move { nodes }) => self.move_members(&mut successor, nodes, context),
            _ => {}
        }
        self.choose_ordering(&mut successor, epoch, intent.protocol, context);
        match change {
            Some(Change::Split { keys, first_range }) => {
                split_epoch(&successor, &keys, first_range)
            }
            _ => vec![successor],
        }
    }

    /// Sets the protocol and the coordinator of `successor`. `requested` applies if it names the same members as `epoch`.
    fn choose_ordering(
        &self,
        successor: &mut Epoch,
        epoch: &Epoch,
        requested: Option<ProtocolKind>,
        context: &NodeContext,
    ) {
        // A move keeps each region at its index, so the old members' round trips approximate those of the new ones.
        let (round_trips, _) = self.get_round_trips(MemberSet::default(), context);
        let regions: Vec<_> =
            successor.members.iter().map(|member| context.get_region(member.node)).collect();
        let (policy, settings) = (&self.volatile.policy, &context.get_settings().policy);
        let has_same_members = successor.get_named_members() == epoch.get_named_members();
        let is_continuing =
            |&index: &MemberIndex| epoch.members.contains(&successor.get_member(index));
        let continuing = successor.get_named_members().iter().filter(is_continuing).collect();
        successor.protocol = requested.filter(|_| has_same_members).unwrap_or_else(|| {
            policy.choose_protocol(
                settings,
                successor,
                continuing,
                &regions,
                &round_trips,
                context.get_time_us(),
            )
        });
        successor.coordinator = choose_coordinator(successor, &round_trips);
    }

    /// Returns the sealer's intent. A recovery also carries out an approved pin, which would otherwise stall the range
    /// again right after it, for example when the coordinator has died during that pin's switch.
    ///
    /// A move whose learner has failed since the seal becomes a recovery, since it would give up an intact replica. So
    /// does one for which `members` has too few named ones.
    fn resolve_intent(&self, epoch: &Epoch, members: &[Member], context: &NodeContext) -> Intent {
        let intent = self.supervision.intent.clone().expect("a sealer has an intent");
        if self.has_failed_learner(&intent, context) {
            return Intent::new(Cause::Recovery, format!("a learner failed: {}", intent.reason));
        }
        if let Some(PlannedChange { change: Change::Move { nodes }, .. }) = &intent.planned
            && !keeps_majority(members, self.supervision.get_usable_holders(), nodes, context)
        {
            return Intent::new(Cause::Recovery, format!("a member failed: {}", intent.reason));
        }
        let is_pending_pin = |planned: &&PlannedChange| {
            planned.id > epoch.last_change_id && matches!(planned.change, Change::Pin(_))
        };
        match self.volatile.coordination.planned.as_ref().filter(is_pending_pin) {
            Some(planned) if intent.cause == Cause::Recovery => Intent {
                reason: format!("{}; {}", planned.reason, intent.reason),
                ..Intent::from_planned(planned.clone())
            },
            _ => intent,
        }
    }

    pub(super) fn has_failed_learner(&self, intent: &Intent, context: &NodeContext) -> bool {
        matches!(&intent.planned, Some(PlannedChange { change: Change::Move { nodes }, .. }) if !self.has_ready_learners(nodes, context))
    }

    fn name_members(
        &self,
        epoch: &Epoch,
        reporters: MemberSet,
        context: &NodeContext,
    ) -> Vec<Member> {
        let mut named = self.select_successor_members(epoch, reporters, context);
        if named.is_empty() {
            named = reporters;
        }
        let name_member = |(index, member): (u8, &Member)| {
            let running_boot = match context.links.find_peer(member.node) {
                _ if member.node == context.get_own_id() => Some(context.get_boot()),
                peer => peer.and_then(|peer| peer.get_boot()),
            };
            Member {
                node: member.node,
                boot: running_boot.or(member.boot).filter(|_| named.contains(index)),
            }
        };
        (0..).zip(&epoch.members).map(name_member).collect()
    }

    fn move_members(&self, successor: &mut Epoch, nodes: &[NodeId], context: &NodeContext) {
        let build_member = |&node: &NodeId| match successor.find_member(node) {
            Some(index) => successor.get_member(index),
            None => Member { node, boot: Self::find_boot(node, context) },
        };
        successor.members = nodes.iter().map(build_member).collect();
        successor.route_number = successor.number;
    }
}

fn split_epoch(epoch: &Epoch, keys: &[bytes::Bytes], first_range: RangeId) -> Vec<Epoch> {
    let starts = std::iter::once(&epoch.interval.start).chain(keys).cloned();
    let ends = keys.iter().cloned().map(Some).chain([epoch.interval.end.clone()]);
    let build_part = |(id, (start, end))| Epoch {
        range: RangeId(id),
        route_number: epoch.number,
        interval: KeyInterval { start, end },
        ..epoch.clone()
    };
    (first_range.0..).zip(starts.zip(ends)).map(build_part).collect()
}
