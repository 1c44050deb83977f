//! Decides when a replica starts a recovery, or takes over a stalled switch.
//!
//! Any member may do either, and safety never depends on which one does. To avoid competing ballots, the members wait
//! in the order of their rank, and none acts unless a majority that all reach each other would answer: the pre-vote.

use epochkv_consensus::{BootId, Cause, Epoch, Member, MemberIndex, MemberSet};
use epochkv_control::Change;

use super::Range;
use super::copies::PointCopies;
use super::later_epochs::EpochCheck;
use super::membership::Selection;
use super::ready_learners::ReadyLearners;
use super::stall::StallTimer;
use super::successors::Intent;
use crate::context::NodeContext;
use crate::format::PeerMessage;

/// The wait of each rank after the previous one. It exceeds a one-way delay, so that the first seal arrives in time.
const RANK_DELAY_US: u64 = 400_000;
/// The rank of a slow or distant member, whose own delays look like failures of the others.
const IMPAIRED_RANK: u64 = 12;
/// Round trips are rounded down to this, so that members with slightly different measurements agree on the ranks.
const RANK_RESOLUTION_US: u32 = 20_000;
/// The time without a switch message after which the first rank starts a new ballot.
const SWITCH_TIMEOUT_US: u64 = 1_200_000;
/// The addition to that if each majority has a stalling member. A request and its answer each wait for up to two log
/// batches, of two syncs of up to 1 s.
const SLOW_MAJORITY_DELAY_US: u64 = 7_000_000;
/// The wait before a change that only frees memory or restores redundancy, in case it reverts.
const DEBOUNCE_DELAY_US: u64 = 1_500_000;
/// How long an epoch waits for its other members after a majority has returned. They usually return together,
/// and are heard one after the other; their gossip from before takes a further round trip to be replaced.
const RETURN_GRACE_US: u64 = 1_200_000;
/// The time between two queries of the members that are not known to hold the epoch.
const QUERY_INTERVAL_US: u64 = 2_000_000;
/// The wait before closing an epoch again that is known to be closed, in case the only holder of its successor is lost.
const SUPERSEDED_DELAY_US: u64 = 3_000_000;
/// A command that has waited this long, with all members reachable, is stuck.
const MAX_BACKLOG_AGE_US: u64 = 10_000_000;
/// Lane indexes have 32 bits, and start again in each epoch.
const MAX_LANE_INDEX: u32 = 1 << 31;

/// The volatile knowledge about the current epoch.
#[derive(Debug, Default)]
pub(crate) struct Supervision {
    pub opened_at_us: u64,
    /// The other members whose running boot holds the epoch, and could be named in the successor.
    pub holders: MemberSet,
    /// The unnamed members that have reported an unusable replica. Only a later epoch that names one makes it usable.
    pub unusable_holders: MemberSet,
    /// The members whose `Opened` has arrived, or may have been lost in a reset of their link.
    pub opened_or_reset: MemberSet,
    /// The nodes that are no members and have caught up.
    pub ready_learners: ReadyLearners,
    /// This replica follows a donor and has caught up with it.
    pub is_caught_up: bool,
    /// This replica cannot reach a majority, or the majority has left the epoch without it.
    pub is_cut_off: bool,
    /// Some node holds a later epoch, so this one is closed.
    pub is_superseded: bool,
    /// The earliest known epoch after this one, of this range or of a part of its split.
    pub later_epoch: Option<Box<Epoch>>,
    pub epoch_check: EpochCheck,
    pub move_targets: Option<Box<super::move_targets::MoveTargets>>,
    pub stall_timer: StallTimer,
    pub last_switch_message_us: u64,
    pub intent: Option<Intent>,
    /// The proposer for this replica's commands.
    pub proposer: Option<MemberIndex>,
    pub copies: PointCopies,
    /// The end of [`RETURN_GRACE_US`] after the last visit without a majority.
    grace_until_us: u64,
    /// This replica has suspected a majority during the epoch, so no switch may have ended the lanes of silent members.
    has_suspected_majority: bool,
    queried_at_us: u64,
    has_answered_failure: bool,
    triggered_at_us: Option<u64>,
    /// When this replica last started a switch.
    sealed_at_us: u64,
    /// The queries since [`Supervision::take_query_count`].
    query_count: usize,
    attempt_count: u32,
}

impl Supervision {
    pub fn new(now_us: u64) -> Self {
        Self { opened_at_us: now_us, ..Self::default() }
    }

    /// Returns the `holders` whose reports could help to close a successor that does not name them.
    pub fn get_usable_holders(&self) -> MemberSet {
        self.holders.subtract(self.unusable_holders)
    }

    /// Returns the count of members that were queried since the last call.
    pub fn take_query_count(&mut self) -> usize {
        std::mem::take(&mut self.query_count)
    }

    /// Returns the count of successors of the switch that this replica has started at `now_us`, if any.
    pub fn find_started_successor_count(&self, now_us: u64) -> Option<usize> {
        let intent = self.intent.as_ref().filter(|_| self.sealed_at_us == now_us)?;
        Some(match intent.planned.as_ref().map(|planned| &planned.change) {
            Some(Change::Split { keys, .. }) => keys.len() + 1,
            _ => 1,
        })
    }
}

/// A reason for a recovery.
struct RecoveryTrigger {
    delay_us: u64,
    /// The further wait for slow syncs, which neither overload nor failed attempts lengthen.
    sync_delay_us: u64,
    reason: String,
    /// Every member works, so the switch can be a cutover.
    allows_cutover: bool,
    /// No other member has this reason, so this one does not wait for its rank.
    is_local: bool,
}

impl RecoveryTrigger {
    fn new(delay_us: u64, reason: String) -> Self {
        Self { delay_us, sync_delay_us: 0, reason, allows_cutover: false, is_local: false }
    }
}

impl Range {
    /// Runs at each visit. Returns whether the range needs no further visit until its next input.
    ///
    /// The delay of a recovery counts from `due_at_us`, so a request does not wait for it again on a node whose round of
    /// visits has not reached this range since the failure. If the visit `is_ahead_of_round`, the first ballot of a stalled
    /// range waits for at most one rank, because the members of lower rank would start it only for a request of their own.
    pub fn supervise_epoch(
        &mut self,
        due_at_us: u64,
        is_ahead_of_round: bool,
        context: &mut NodeContext,
    ) -> bool {
        let Some(own_index) = self.replica.get_own_index() else { return false };
        let epoch = self.replica.get_log().get_epoch();
        let selection = self.data.select_members(epoch, MemberSet::default(), context);
        let selected = selection.members;
        self.data.record_distant_members(selection.distant, context.get_time_us());
        // A node near its limit would otherwise leave and return with each expiry of request records.
        self.data.record_distant_members(selection.full, context.get_time_us());
        let suspected_count = self
            .iter_other_nodes(epoch.get_named_members())
            .filter(|&node| context.links.is_suspected(node))
            .count();
        let has_missed_switch = self.replica.is_voting() && self.data.supervision.is_superseded;
        let suspects_majority =
            epoch.get_named_members().len() - suspected_count < epoch.get_quorum_size();
        let is_cut_off = has_missed_switch || suspects_majority;
        let quorum_size = epoch.get_quorum_size();
        let can_close = selected.len() >= quorum_size;
        let trigger = self.find_recovery_trigger(selection, context);
        self.data.supervision.is_cut_off = is_cut_off;
        self.data.supervision.has_suspected_majority |= suspects_majority;
        // Holders with unusable or unverified disks may be a majority, and still need another member's answer.
        let needs_holders = !can_close || self.data.supervision.attempt_count > 0;
        if (trigger.is_some() && needs_holders) || own_index == epoch.coordinator {
            self.query_holders(selected, context);
        }
        self.update_stall_timer(can_close, context);

        if !can_close {
            self.data.supervision.grace_until_us =
                context.get_time_us() + context.backoff.scale_duration(RETURN_GRACE_US);
        } else if trigger.is_some() && self.awaits_returning_member(selected, context) {
            return false;
        } else if trigger.is_some() && selected.subtract(selection.silent).len() < quorum_size {
            // An isolated node suspects its peers one by one. Its seal would force a switch after its return.
            return false;
        }

        if let Some(trigger) = trigger.filter(|_| can_close) {
            let sealers = self.rank_sealers(selected, context);
            let rank = match sealers.iter().position(|&member| member == own_index) {
                _ if context.is_leaving() && own_index == self.get_epoch().coordinator => 0,
                _ if self.replica.is_expected_to_seal() || trigger.is_local => 0,
                None if selection.impaired.contains(own_index) => IMPAIRED_RANK,
                position => position.unwrap_or(sealers.len()) as u64,
            };
            let supervision = &mut self.data.supervision;
            supervision.triggered_at_us.get_or_insert(due_at_us.max(supervision.opened_at_us));
            if !self.answer_confirmed_failure(&trigger, rank, sealers[0], context) {
                let skips_ranks = is_ahead_of_round
                    && trigger.delay_us == 0
                    && self.data.supervision.last_switch_message_us == 0
                    && selected.contains(own_index);
                let rank = if skips_ranks { rank.min(1) } else { rank };
                self.start_recovery_if_due(trigger, rank, context);
            }
            return false;
        }
        self.data.supervision.triggered_at_us = None;
        if !can_close || !self.replica.is_voting() || has_missed_switch {
            return false;
        }
        // A named member that never opens the epoch sends nothing that would bring a tick.
        let is_complete = self.replica.get_connected_members() == self.data.named_members;
        let is_idle = own_index != self.get_epoch().coordinator || self.coordinate_epoch(context);
        is_idle && is_complete
    }

    /// Returns whether a proposer may hold commands from an outage of the majority that have not arrived here. A closing
    /// can carry one after its ID has expired, so a read must wait for them or for that closing.
    pub fn awaits_proposer_backlog(&self, context: &NodeContext) -> bool {
        let supervision = &self.data.supervision;
        let (links, now_us) = (&context.links, context.get_time_us());
        let connected = self.replica.get_connected_members();
        let disconnected = supervision.opened_or_reset.subtract(connected);
        self.get_proposers().iter().any(|member| {
            let node = self.data.nodes[usize::from(member)];
            links.awaits_backlog_of_own_pause(node, supervision.opened_at_us, now_us)
                || (supervision.has_suspected_majority
                    && (disconnected.contains(member)
                        || links.find_peer(node).is_some_and(|peer| peer.may_have_backlog())))
        })
    }

    /// Returns whether a majority, or this node, has just returned, and a named boot outside `selected` may follow.
    fn awaits_returning_member(&self, selected: MemberSet, context: &NodeContext) -> bool {
        let resumed_at_us = context.links.find_resume_time_us();
        let end_us = resumed_at_us
            .map_or(0, |at_us| at_us + RETURN_GRACE_US)
            .max(self.data.supervision.grace_until_us);
        let may_return = |index| {
            let member = self.get_epoch().get_member(index);
            let peer =
                context.links.find_peer(member.node).filter(|_| !context.is_lost(member.node));
            peer.is_some_and(|peer| peer.get_boot() == member.boot)
        };
        context.get_time_us() < end_us
            && !context.is_leaving()
            && self.data.named_members.subtract(selected).iter().any(may_return)
    }

    /// Acts at once on a failure that every survivor learns of at about the same time. Returns whether it has, which it
    /// does once per epoch: the member of rank 0 starts its ballot, and the others report to that `sealer` unasked.
    fn answer_confirmed_failure(
        &mut self,
        trigger: &RecoveryTrigger,
        rank: u64,
        sealer: MemberIndex,
        context: &mut NodeContext,
    ) -> bool {
        let is_confirmed = |&member: &MemberIndex| {
            let peer = context.links.find_peer(self.data.nodes[usize::from(member)]);
            peer.is_some_and(|peer| peer.get_assessment().is_failure_confirmed)
        };
        let failed: MemberSet = self.get_proposers().iter().filter(is_confirmed).collect();
        let has_ballot = self.replica.get_log().get_header().promised.is_some();
        // On a node with many ranges this visit can come long after the failure, and that of the sealer still later.
        let waited_us = context.get_time_us() - self.data.supervision.triggered_at_us.unwrap_or(0);
        if failed.is_empty()
            || (rank > 0 && waited_us >= context.backoff.scale_duration(RANK_DELAY_US * rank))
            || has_ballot
            || self.data.supervision.is_superseded
            || self.get_role().find_named_index().is_none()
            || std::mem::replace(&mut self.data.supervision.has_answered_failure, true)
        {
            return false;
        }
        self.run(context, |replica, host| replica.share_failed_lanes(failed, host));
        if rank == 0 {
            context.count_event("switch_recovery");
            self.start_switch(Intent::new(Cause::Recovery, trigger.reason.clone()), context);
        } else {
            self.run(context, |replica, host| replica.anticipate_seal(sealer, host));
        }
        true
    }

    /// Seals the epoch once `trigger` has lasted for its own delay and that of `rank`. They double after a failed attempt,
    /// and grow under overload.
    fn start_recovery_if_due(
        &mut self,
        trigger: RecoveryTrigger,
        rank: u64,
        context: &mut NodeContext,
    ) {
        let supervision = &mut self.data.supervision;
        let since_us = supervision
            .triggered_at_us
            .unwrap_or(context.get_time_us())
            .max(supervision.last_switch_message_us);
        let min_delay_us = if supervision.is_superseded { SUPERSEDED_DELAY_US } else { 0 };
        let delay_us = (trigger.delay_us.max(min_delay_us) + RANK_DELAY_US * rank)
            << supervision.attempt_count.min(2);
        let due_at_us = since_us + context.backoff.scale_duration(delay_us) + trigger.sync_delay_us;
        if context.get_time_us() < due_at_us {
            return;
        }
        let is_takeover = self.replica.is_switching();
        context.count_event(if is_takeover { "switch_takeover" } else { "switch_recovery" });
        let intent = supervision.intent.take().filter(|_| is_takeover);
        self.start_switch(
            intent.unwrap_or_else(|| Intent {
                allows_cutover: trigger.allows_cutover,
                ..Intent::new(Cause::Recovery, trigger.reason)
            }),
            context,
        );
    }

    /// Compares epochs with the members outside `selected`. What they sent before this replica opened may have been
    /// dropped, and they do not repeat it.
    fn query_holders(&mut self, selected: MemberSet, context: &mut NodeContext) {
        if !self.restart_query_timer(context.get_time_us()) {
            return;
        }
        let mut query_count = 0;
        for node in self.iter_other_nodes(self.get_epoch().get_all_members().subtract(selected)) {
            if !context.links.is_suspected(node) && !context.is_lost(node) {
                context.links.send_message(node, &self.describe_holding(context));
                context.links.send_message(node, &PeerMessage::QueryHolding(self.data.id));
                query_count += 1;
            }
        }
        self.data.supervision.query_count += query_count;
    }

    /// Returns the other named members whose `Opened` has not arrived, if the epoch names this node's `boot`.
    pub fn list_unheard_members(&self, boot: BootId) -> Vec<Member> {
        let epoch = self.get_epoch();
        let own_index = self.replica.get_own_index();
        if own_index.is_none_or(|index| epoch.get_member(index).boot != Some(boot)) {
            return Vec::new();
        }
        let unheard = self.data.named_members.subtract(self.data.supervision.opened_or_reset);
        let others = unheard.iter().filter(|&index| Some(index) != own_index);
        others.map(|index| epoch.members[usize::from(index)]).collect()
    }

    /// Describes the epoch to those of `members` that it names, so that one without its predecessor starts a catch-up.
    ///
    /// Each epoch restarts the grace period of its opening and the timer of [`Self::query_holders`]. So a series of shorter
    /// epochs would name such a member again and again, and never tell it.
    pub fn announce_epoch_to(&self, members: &[Member], context: &mut NodeContext) {
        for member in members.iter().filter(|member| self.get_epoch().members.contains(member)) {
            context.count_event("epoch_announced_to_unheard_member");
            context.links.send_message(member.node, &self.describe_holding(context));
        }
    }

    /// Makes a replica that is no member, such as one that was moved away, tell the members that it holds their state.
    pub fn remind_members_if_due(&mut self, context: &mut NodeContext) {
        if self.replica.get_own_index().is_none() && self.restart_query_timer(context.get_time_us())
        {
            self.broadcast_message(&self.describe_holding(context), context);
        }
    }

    /// Returns whether [`QUERY_INTERVAL_US`] has passed, and then starts it again.
    fn restart_query_timer(&mut self, now_us: u64) -> bool {
        let supervision = &mut self.data.supervision;
        let is_due =
            now_us >= supervision.queried_at_us.max(supervision.opened_at_us) + QUERY_INTERVAL_US;
        if is_due {
            supervision.queried_at_us = now_us;
        }
        is_due
    }

    pub(super) fn start_switch(&mut self, intent: Intent, context: &mut NodeContext) {
        tracing::debug!(
            range = self.data.id.0,
            epoch = self.data.epoch_number.0,
            reason = intent.reason,
            "sealing"
        );
        let (supervision, allows_cutover) = (&mut self.data.supervision, intent.allows_cutover);
        supervision.attempt_count += u32::from(supervision.last_switch_message_us > 0);
        (supervision.intent, supervision.last_switch_message_us) =
            (Some(intent), context.get_time_us());
        supervision.sealed_at_us = context.get_time_us();
        let cutover_delay_us = allows_cutover.then(|| self.plan_cutover(context)).flatten();
        self.run(context, |replica, host| match cutover_delay_us {
            Some(delay_us) => replica.start_cutover(delay_us, host),
            None => replica.start_switch(host.context.get_boot(), host),
        });
    }

    /// Returns the reason, if any, to replace the epoch by one that names the selected members.
    fn find_recovery_trigger(
        &self,
        Selection { members: selected, impaired, full, .. }: Selection,
        context: &NodeContext,
    ) -> Option<RecoveryTrigger> {
        let epoch = self.get_epoch();
        let named = epoch.get_named_members();
        let mut working = self.data.get_running_members(epoch, context).intersect(selected);
        if self.replica.is_voting() && !self.replica.is_switching() {
            let unconnected = named.subtract(self.replica.get_connected_members());
            working =
                working.subtract(unconnected.subtract(self.data.get_opening_members(context)));
        }
        let failed = named.subtract(working);
        let returned = selected
            .subtract(named)
            .subtract(self.data.get_members_in_backoff(context.get_time_us()));
        if self.replica.is_switching() {
            return Some(self.plan_takeover(selected, failed, context));
        }
        if !self.replica.is_voting() {
            // The voters start the switch that names this replica, unless none is left.
            let has_voter = self.iter_other_nodes(working).next().is_some();
            let is_needed = self.replica.get_own_index().is_some_and(|index| named.contains(index))
                || !has_voter;
            let delay_us = if has_voter { DEBOUNCE_DELAY_US } else { 0 };
            return is_needed.then(|| {
                RecoveryTrigger::new(delay_us, self.describe_event(named, "stopped voting"))
            });
        }
        if !failed.is_empty() {
            let is_stalled = !working.contains_all(self.get_proposers())
                || working.len() < epoch.get_quorum_size();
            // A full member still votes. Equal nodes become full within the debounce delay, and then all stay.
            let is_urgent = (is_stalled && !full.contains_all(failed)) || context.is_leaving();
            let reason = match impaired.contains_all(failed) {
                true if full.contains_all(failed) => self.describe_event(failed, "is full"),
                true => self.describe_event(failed, "is slow or distant"),
                false => self.describe_failure(failed),
            };
            return Some(RecoveryTrigger::new(
                if is_urgent { 0 } else { DEBOUNCE_DELAY_US },
                reason,
            ));
        }
        if !returned.is_empty() {
            let reason = self.describe_event(returned, "caught up");
            return Some(RecoveryTrigger {
                delay_us: DEBOUNCE_DELAY_US / 3,
                sync_delay_us: 0,
                reason,
                allows_cutover: true,
                is_local: false,
            });
        }
        self.check_log_limits(context).or_else(|| self.find_copy_trigger())
    }

    fn find_copy_trigger(&self) -> Option<RecoveryTrigger> {
        (!self.data.supervision.copies.awaiting_closing.is_empty()).then(|| RecoveryTrigger {
            delay_us: 0,
            sync_delay_us: 0,
            reason: "a backup needs one point of the history".into(),
            allows_cutover: true,
            is_local: true,
        })
    }

    /// Returns when and why to take over the running switch.
    fn plan_takeover(
        &self,
        selected: MemberSet,
        failed: MemberSet,
        context: &NodeContext,
    ) -> RecoveryTrigger {
        let sealer = self.replica.get_log().get_header().promised.map(|ballot| ballot.member);
        let is_sealer_alive = sealer.is_none_or(|sealer| {
            !context.links.is_suspected(self.get_epoch().get_member(sealer).node)
        });
        let reason = if failed.is_empty() {
            "a switch stalled".to_owned()
        } else {
            self.describe_failure(failed)
        };
        // A sealer that was only anticipated has not visited the range yet, so its ballot is not under way.
        let supervision = &self.data.supervision;
        let is_anticipated =
            supervision.has_answered_failure && supervision.last_switch_message_us == 0;
        let can_wait = is_sealer_alive
            && !is_anticipated
            && !self.must_abandon_cutover(failed, context)
            && !self.replica.is_expected_to_seal();
        let awaits_syncs = can_wait && self.needs_stalling_member(selected, context);
        RecoveryTrigger {
            sync_delay_us: if awaits_syncs { SLOW_MAJORITY_DELAY_US } else { 0 },
            ..RecoveryTrigger::new(if can_wait { SWITCH_TIMEOUT_US } else { 0 }, reason)
        }
    }

    /// Returns whether the `selected` members that do not stall are no majority. A new ballot would then be no faster.
    fn needs_stalling_member(&self, selected: MemberSet, context: &NodeContext) -> bool {
        let is_fast =
            |&index: &MemberIndex| !context.is_stalling(self.data.nodes[usize::from(index)]);
        selected.iter().filter(is_fast).count() < self.get_epoch().get_quorum_size()
    }

    fn describe_failure(&self, failed: MemberSet) -> String {
        self.describe_event(failed, "failed, restarted or lost messages")
    }

    fn describe_event(&self, members: MemberSet, event: &str) -> String {
        let nodes: Vec<_> = members
            .iter()
            .map(|index| self.get_epoch().get_member(index).node.to_string())
            .collect();
        format!("node {} {event}", nodes.join(", "))
    }

    /// Returns a trigger if the log exceeds [`MAX_BACKLOG_AGE_US`] or [`MAX_LANE_INDEX`].
    fn check_log_limits(&self, context: &NodeContext) -> Option<RecoveryTrigger> {
        let backlog_age_us = self.get_backlog_age_us(context.get_time_us());
        // A silent member counts as reachable for up to three failure timeouts.
        let max_silence_us = 3_000 * context.get_settings().failure_timeout_ms;
        if backlog_age_us > context.backoff.scale_duration(MAX_BACKLOG_AGE_US).max(max_silence_us) {
            return Some(RecoveryTrigger::new(
                0,
                format!("a command was stuck for {} ms", backlog_age_us / 1000),
            ));
        }
        let is_exhausted =
            self.replica.get_log().get_end().0.iter().any(|&index| index > MAX_LANE_INDEX);
        is_exhausted
            .then(|| RecoveryTrigger::new(0, format!("a lane passed index {MAX_LANE_INDEX}")))
    }

    /// Returns `selected` in the order in which its members get the chance to act. The coordinator is first, and then the
    /// members that reach a majority soonest.
    fn rank_sealers(&self, selected: MemberSet, context: &NodeContext) -> Vec<MemberIndex> {
        let epoch = self.get_epoch();
        let (round_trips, _) = self.data.get_round_trips(selected, context);
        let running = self.data.get_running_members(epoch, context);
        let get_precedence = |&member: &MemberIndex| {
            let mut delays_us: Vec<_> = selected
                .iter()
                .map(|other| round_trips[usize::from(member)][usize::from(other)])
                .collect();
            delays_us.sort_unstable();
            let quorum_delay = delays_us[epoch.get_quorum_size() - 1] / RANK_RESOLUTION_US;
            (!running.contains(member), member != epoch.coordinator, quorum_delay, member)
        };
        let mut sealers: Vec<_> = selected.iter().collect();
        sealers.sort_by_cached_key(get_precedence);
        sealers
    }
}
