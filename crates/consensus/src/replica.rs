//! One member's part in one epoch: a voter until it seals, then a party to the switch.

use std::sync::Arc;

use crate::epoch::{Cutover, Switch, SwitchContext};
use crate::grants::Grants;
use crate::role::Role;
use crate::voter::Voter;
use crate::{
    Ballot, BootId, Closing, CutoverMessage, CutoverPlan, DiskTrust, Entry, Epoch, EpochLog,
    Frontier, Host, Instance, InstanceId, LogPosition, MemberIndex, MemberSet, Message, Proposal,
    ProposalRefusal, Record, Status, SwitchMessage, Timestamp, may_use_streams,
};

/// How far back a survivor shares a failed member's lane. The others have its earlier instances, unless packets were lost.
const SHARED_TAIL_US: u64 = 150_000;

/// When a replica needs its next [`Replica::poll`], besides after any input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wakeup {
    /// When the synced log position rises.
    pub after_sync: bool,
    /// When a [`crate::LinkState`] or the [`crate::Lease`] changes, or a [`crate::ReadProof`] arrives.
    pub on_link_change: bool,
    /// At this local time.
    pub at_us: Option<u64>,
}

/// One replica of one epoch.
#[derive(Clone, Debug)]
pub struct Replica {
    log: EpochLog,
    trust: DiskTrust,
    role: Role,
    /// Present once a message of a cutover has arrived while the replica was voting.
    cutover: Option<Box<Cutover>>,
    grants: Grants,
}

impl Replica {
    /// Returns a replica that does not vote. It accepts no closing until `grant_expiry_us`, because an earlier boot may
    /// have granted a lease.
    pub fn new(
        log: EpochLog,
        own_index: Option<MemberIndex>,
        trust: DiskTrust,
        grant_expiry_us: u64,
    ) -> Self {
        let role = Role::new(own_index);
        Self { log, trust, role, cutover: None, grants: Grants::new(grant_expiry_us) }
    }

    /// Starts voting. The epoch must name the running boot, and the replica must be new and hold the state before it.
    pub fn start_voting(&mut self, host: &mut dyn Host) {
        assert_eq!(self.log.get_end(), Default::default(), "a voter starts with empty lanes");
        self.role.start_voting(|own_index| Voter::open(&self.log, own_index, host));
    }

    /// Returns the durable state.
    pub fn get_log(&self) -> &EpochLog {
        &self.log
    }

    /// Returns the durable state of a replica that has ended.
    pub fn into_log(self) -> EpochLog {
        self.log
    }

    /// Returns this replica's position among the members.
    pub fn get_own_index(&self) -> Option<MemberIndex> {
        self.role.find_own_index()
    }

    /// Returns the evidence about this replica's disk.
    pub fn get_trust(&self) -> DiskTrust {
        self.trust
    }

    /// Replaces the trust level by a worse one.
    pub fn lower_trust(&mut self, trust: DiskTrust) {
        self.trust = self.trust.max(trust);
    }

    /// Trusts an unverified replica, whose disk is known not to be rolled back.
    pub fn confirm_trust(&mut self) {
        assert_eq!(
            self.trust,
            DiskTrust::Unverified,
            "only an unverified replica can be confirmed"
        );
        self.trust = DiskTrust::Trusted;
    }

    /// Returns whether the replica proposes and votes.
    pub fn is_voting(&self) -> bool {
        self.role.find_voter().is_some()
    }

    /// Returns whether the replica is voting, and has not ended its lane for a cutover.
    pub fn takes_requests(&self) -> bool {
        self.role.find_voter().is_some_and(|voter| !voter.votes.is_lane_ended)
    }

    /// Returns whether a switch of this epoch has reached the replica. In a cutover it may still be voting.
    pub fn is_switching(&self) -> bool {
        self.role.find_switch().is_some() || self.cutover.is_some()
    }

    /// Returns whether the switch is a cutover, which needs every proposer, and no other ballot has reached the replica.
    pub fn is_in_cutover(&self) -> bool {
        self.cutover.is_some() && self.log.get_header().promised.is_none_or(Ballot::is_cutover)
    }

    /// Returns the successors that a running cutover has planned. Another ballot may still choose others.
    pub fn list_planned_successors(&self) -> &[Epoch] {
        let plan = self.cutover.as_ref().and_then(|cutover| cutover.find_plan());
        plan.filter(|_| self.is_in_cutover()).map_or(&[], |plan| &plan.successors)
    }

    /// Returns the members known to be voting, with no gap in their messages. It includes a voter itself.
    pub fn get_connected_members(&self) -> MemberSet {
        self.role.find_voter().map_or_else(MemberSet::default, |voter| voter.votes.connected)
    }

    /// Returns the votes of `member` that a voter has counted.
    pub fn get_counted_votes(&self, member: MemberIndex) -> Frontier {
        self.role.find_voter().map(|voter| voter.votes.get_frontier(member)).unwrap_or_default()
    }

    /// Returns the members that have answered this replica's latest attempt to close the epoch.
    pub fn get_answered_members(&self) -> Option<MemberSet> {
        self.role.find_switch()?.get_answered()
    }

    /// Returns the count of unanswered reads.
    pub fn get_read_count(&self) -> usize {
        self.role.find_voter().map_or(0, Voter::get_read_count)
    }

    /// Returns whether a closing needs executions that only a copy of another replica's state can provide.
    pub fn lacks_base(&self) -> bool {
        let base = self.role.find_switch().and_then(|switch| switch.get_missing_base());
        base.is_some_and(|base| !self.log.get_executed().covers_all(&base))
    }

    /// Returns the highest `Close` that another member has sent, and that member. A replica that replaces this one in the same
    /// epoch needs it too, because the sealer does not repeat it.
    pub fn find_received_close(&self) -> Option<(MemberIndex, Message)> {
        let (ballot, closing) = self.role.find_switch()?.find_proposal()?.clone();
        let message = Message::Switch(SwitchMessage::Close { ballot, closing });
        (Some(ballot.member) != self.get_own_index()).then_some((ballot.member, message))
    }

    /// Returns the closing that this replica knows to be chosen.
    pub fn get_chosen_closing(&self) -> Option<&Arc<Closing>> {
        self.role.find_switch()?.get_chosen()
    }

    /// Returns the chosen closing, once this replica can execute it.
    pub fn get_executable_closing(&self) -> Option<&Arc<Closing>> {
        self.get_chosen_closing().filter(|closing| self.log.holds_closing(closing))
    }

    /// Executes what remains of the chosen `closing`. See [`EpochLog::execute_closing`].
    pub fn execute_closing(&mut self, closing: &Closing, execute: impl FnMut(&Instance)) {
        self.log.execute_closing(closing, execute);
    }

    /// Returns the request numbers of the reads that the state at the end of the chosen closing may answer.
    ///
    /// They arrived before this replica ended its lane. Nobody could accept the cutover's ballot until then, so no
    /// successor had executed anything. Under another ballot, the others may have moved on long before they arrived.
    pub fn list_closing_reads(&self) -> &[u64] {
        let is_chosen = self.role.find_switch().is_some_and(Switch::is_cutover_chosen);
        self.cutover.as_ref().filter(|_| is_chosen).map_or(&[], |cutover| &cutover.earlier_reads)
    }

    /// Applies a record from the write-ahead log or from a donor. See [`EpochLog::apply`].
    pub fn replay_record(&mut self, record: Record) -> Option<&Instance> {
        assert!(self.role.find_voter().is_none(), "a voter takes no outside record");
        self.log.apply(record)
    }

    /// Orders a command through `proposer`, which may be this replica. The replica must be voting.
    pub fn submit_command(
        &mut self,
        proposal: Proposal,
        proposer: MemberIndex,
        host: &mut dyn Host,
    ) {
        let voter = self.role.find_voter_mut().expect("only a voter takes commands");
        if proposer == voter.votes.own_index {
            voter.propose(proposal, &mut self.log, host);
        } else {
            voter.send_early_message(
                MemberSet::from_member(proposer),
                &Message::Submit(proposal),
                host,
            );
        }
    }

    /// Proposes a command in the own lane: in timestamp order at exactly `timestamp`, and in the other protocols as usual.
    ///
    /// Several commands may have one `timestamp`, until [`crate::Environment::get_clock`] reaches it. They execute in the
    /// order of the calls.
    pub fn propose_at(
        &mut self,
        proposal: Proposal,
        timestamp: Timestamp,
        host: &mut dyn Host,
    ) -> Result<(), ProposalRefusal> {
        let voter = self.role.find_voter_mut().ok_or(ProposalRefusal::Unavailable)?;
        voter.propose_at(proposal, timestamp, &mut self.log, host)
    }

    /// Starts a read of one key, or of all keys for `None`. The replica must be voting. A seal abandons the read.
    ///
    /// `arrived_at_us` is when the request reached this node. It may precede the epoch: a read that waited for a switch
    /// then needs no further round trip, because a member's echo since that time counts as soon as its `Opened` arrives.
    ///
    /// With `may_use_clocks`, a [`crate::Lease`] or a [`crate::ReadProof`] can confirm the read before the echoes do.
    pub fn start_read(
        &mut self,
        request_number: u64,
        key_hash: Option<u64>,
        arrived_at_us: u64,
        may_use_clocks: bool,
        host: &mut dyn Host,
    ) {
        self.role.find_voter_mut().expect("only a voter takes reads").start_read(
            request_number,
            key_hash,
            arrived_at_us,
            may_use_clocks,
            &mut self.log,
            host,
        );
    }

    /// In timestamp order, lets the quorum read that has just started finish only at [`Self::has_executed_timestamp_prefix`].
    pub fn mark_last_read_as_point(&mut self) {
        self.role.find_voter_mut().expect("only a voter takes reads").mark_last_read_as_point();
    }

    /// Returns whether this voter has executed exactly the instances up to some timestamp.
    pub fn has_executed_timestamp_prefix(&mut self) -> bool {
        matches!(self.log.get_epoch().protocol, crate::ProtocolKind::Timestamp { .. })
            && self.role.find_voter_mut().is_some_and(|voter| !voter.has_overtaken_instance())
    }

    /// Notes that messages from `member` were lost. Its later votes and promises no longer count in this epoch.
    pub fn disconnect_member(&mut self, member: MemberIndex) {
        if let Some(voter) = self.role.find_voter_mut() {
            voter.votes.connected.remove(member);
        }
    }

    /// Handles a message from another member.
    pub fn handle_message(&mut self, sender: MemberIndex, message: Message, host: &mut dyn Host) {
        match (message, &mut self.role) {
            (Message::Switch(message), Role::Voter(_)) if message.is_cutover_result() => {
                self.cutover.get_or_insert_default().defer_message(sender, message);
            }
            (Message::Switch(message), _) => {
                self.run_switch(host, |switch, context| {
                    switch.handle_message(sender, message, context)
                });
            }
            (Message::Sealed, _) => {
                self.grants.release_readers(MemberSet::from_member(sender));
                self.disconnect_member(sender);
            }
            (Message::Opened, Role::Voter(voter)) => voter.votes.connected.insert(sender),
            // Another ballot may have chosen a successor with another leader, or with another boot at the origin's index.
            // That boot would take the command's result for the answer to a request of its own.
            (Message::SubmitEarly { boot, proposal }, Role::Voter(voter)) => {
                let epoch = self.log.get_epoch();
                if epoch.get_proposers().contains(voter.votes.own_index)
                    && epoch.get_member(sender).boot == Some(boot)
                {
                    voter.propose(Proposal { origin: sender, ..proposal }, &mut self.log, host);
                }
            }
            // After a gap, the local lane of `sender` may be shorter than the one that it has ended.
            (Message::Cutover(message), Role::Voter(voter))
                if voter.votes.connected.contains(sender) =>
            {
                self.cutover.get_or_insert_default().handle_message(sender, message);
            }
            (message, Role::Voter(voter)) if voter.votes.connected.contains(sender) => {
                voter.handle_message(sender, message, &mut self.log, host);
            }
            // A copy saves a fetch if the closing carries the instance.
            (
                Message::Propose { index, instance } | Message::ProposeEarly { index, instance },
                Role::Learner | Role::Standby(_) | Role::Sealed(..),
            ) if self.log.is_next(InstanceId { lane: sender, index }) => {
                let id = InstanceId { lane: sender, index };
                self.log.write(Record::Append(id, Entry::new(instance, Status::Copied)), host);
            }
            _ => {}
        }
    }

    /// Handles a proposal that its proposer has given to [`crate::Effects::send_in_stream`]. Returns whether the replica has
    /// appended it as a voter. Only then may the host announce a vote, once the record is synced.
    pub fn handle_stream_proposal(
        &mut self,
        id: InstanceId,
        instance: Instance,
        host: &mut dyn Host,
    ) -> bool {
        match &mut self.role {
            Role::Voter(voter) if voter.votes.connected.contains(id.lane) => {
                voter.append_instance(id, instance, &mut self.log, host);
                true
            }
            _ => {
                self.handle_message(
                    id.lane,
                    Message::ProposeEarly { index: id.index, instance },
                    host,
                );
                false
            }
        }
    }

    /// Starts to load what the next proposal of `lane` will write, besides the replica itself, into the cache.
    pub fn prefetch_append(&self, lane: MemberIndex) {
        self.log.prefetch_append(lane);
        self.role.find_voter().into_iter().for_each(|voter| voter.prefetch_append(lane));
    }

    /// Starts to load what the next poll will read, besides the replica itself and its entries, into the cache.
    pub fn prefetch_poll(&self) {
        self.role.find_voter().into_iter().for_each(Voter::prefetch_poll);
    }

    /// Counts the votes of `members` on an instance of a stream.
    ///
    /// They need not be connected: each had the instance on its disk as a voter, so its report includes it.
    pub fn record_stream_votes(&mut self, members: MemberSet, id: InstanceId) {
        if let Some(voter) = self.role.find_voter_mut() {
            voter.votes.record_votes(members, id);
        }
    }

    /// Returns whether a voter with streams needs polls only for its due commands and reads, and for other messages.
    pub fn depends_only_on_streams(&mut self, synced_position: LogPosition) -> bool {
        let voter = self.role.find_voter_mut().filter(|_| self.cutover.is_none());
        voter.is_some_and(|voter| voter.depends_only_on_streams(&self.log, synced_position))
    }

    /// Seals the epoch and tries to close it, at a new ballot of `boot`.
    pub fn start_switch(&mut self, boot: BootId, host: &mut dyn Host) {
        self.run_switch(host, |switch, context| switch.start_ballot(boot, context));
    }

    /// Returns whether this replica is the coordinator, no switch has begun, and every named member is voting.
    pub fn can_start_cutover(&self) -> bool {
        let epoch = self.log.get_epoch();
        self.get_own_index() == Some(epoch.coordinator)
            && !self.is_switching()
            && self.get_connected_members() == epoch.get_named_members()
    }

    /// Announces that the lanes end after `delay_us`, which should let the announcement reach every proposer.
    pub fn start_cutover(&mut self, delay_us: u64, host: &mut dyn Host) {
        assert!(self.can_start_cutover(), "a second plan would give round 0 two values");
        let epoch = self.log.get_epoch();
        let successors = host.plan_successors(epoch, epoch.get_named_members());
        let plan = CutoverPlan { ends_at: host.get_clock() + delay_us, successors };
        self.broadcast_cutover_message(CutoverMessage::Plan(Arc::new(plan)), host);
    }

    /// Seals the epoch, and reports to the named member `sealer` as if the `Seal` of its first ballot had arrived.
    ///
    /// That saves the sealer half a round trip. A promise is safe at any time, so a wrong guess only costs time.
    pub fn anticipate_seal(&mut self, sealer: MemberIndex, host: &mut dyn Host) {
        let is_first = self.log.get_header().promised.is_none();
        let ballot = Ballot::find_first(self.log.get_epoch(), sealer);
        if let Some(ballot) = ballot.filter(|_| is_first && self.get_own_index() != Some(sealer)) {
            self.handle_message(sealer, Message::Switch(SwitchMessage::Seal(ballot)), host);
        }
    }

    /// Sends the last instances of the `failed` members' lanes to the other named members, which seals those.
    ///
    /// A process can fail between its sends to two peers. The sealer would then fetch those instances from a reporter, and
    /// each acceptor from the sealer, which takes two more round trips. A copy is no vote, so it is safe at any time.
    pub fn share_failed_lanes(&mut self, failed: MemberSet, host: &mut dyn Host) {
        let mut receivers = self.log.get_epoch().get_named_members().subtract(failed);
        self.get_own_index().into_iter().for_each(|own_index| receivers.remove(own_index));
        let start = self.log.find_tail_start(failed, SHARED_TAIL_US);
        for supply in self.log.iter_supplies(start, self.log.get_end()) {
            host.send_message(receivers, &Message::Switch(supply));
        }
    }

    /// Returns whether another member has called [`Self::anticipate_seal`] for this one, and waits for its ballot.
    pub fn is_expected_to_seal(&self) -> bool {
        let promised = self.log.get_header().promised;
        self.role.find_switch().is_some_and(|switch| switch.has_early_report_above(promised))
    }

    /// Does the work that the inputs since the last call permit.
    pub fn poll(&mut self, host: &mut dyn Host) -> Wakeup {
        if let Some(voter) = self.role.find_voter_mut() {
            let wakeup = voter.poll(&mut self.log, host);
            return self.advance_cutover(wakeup, host);
        }
        if self.role.find_switch().is_none() {
            return Wakeup::default();
        }
        let check_at_us = self.grants.poll_expiry(self.log.get_epoch(), host);
        let may_accept = check_at_us.is_none();
        self.run_switch(host, |switch, context| switch.advance_phases(may_accept, context));
        let needs_check = self.grants.is_renewing()
            || self.role.find_switch().is_some_and(Switch::is_withholding_answer);
        Wakeup { at_us: check_at_us.filter(|_| needs_check), ..Wakeup::default() }
    }

    /// Executes commands and answers reads between two polls. The host's time must be strictly higher afterwards.
    pub fn poll_early(&mut self, host: &mut dyn Host) {
        if let Some(voter) = self.role.find_voter_mut() {
            voter.poll_early(&mut self.log, host);
        }
    }

    /// Ends the own lane when that is due, and accepts the closing once all have ended. `wakeup` is the voter's.
    fn advance_cutover(&mut self, wakeup: Wakeup, host: &mut dyn Host) -> Wakeup {
        let (Some(cutover), Role::Voter(voter)) = (&mut self.cutover, &mut self.role) else {
            return wakeup;
        };
        let (epoch, own_index) = (self.log.get_epoch(), voter.votes.own_index);
        let unnamed = epoch.get_all_members().subtract(epoch.get_named_members());
        if epoch.get_proposers().contains(own_index) && !voter.votes.is_lane_ended {
            match cutover.find_remaining_us(host.get_clock()) {
                None => return wakeup,
                Some(0) => cutover.earlier_reads = voter.end_lane(),
                Some(remaining_us) => {
                    let at_us = Some(host.get_time_us() + remaining_us);
                    return Wakeup { on_link_change: true, at_us, ..wakeup };
                }
            }
            let collected = self.log.get_header().collected;
            self.broadcast_cutover_message(CutoverMessage::LaneEnd { collected }, host);
        }
        let closing = self.cutover.as_ref().and_then(|cutover| cutover.compute_closing(&self.log));
        let Some((ballot, closing)) = closing else { return wakeup };
        let proposal = SwitchMessage::Close { ballot, closing: Arc::new(closing) };
        if own_index == ballot.member {
            host.send_message(unnamed, &Message::Switch(proposal.clone()));
        }
        // A notice that overtook the own `LaneEnd` would make the peers ignore that. It still precedes the acceptance.
        self.seal_replica(host, |voter, host| {
            host.send_message(voter.votes.peers, &Message::Sealed)
        });
        // Only proposers read from grants, and none takes a read after its `LaneEnd`.
        self.grants.release_readers(self.log.get_epoch().get_proposers());
        self.run_switch(host, |switch, context| {
            switch.handle_message(own_index, proposal, context)
        });
        // The caller polled a voter, and learns from this wakeup that the closing may be chosen.
        Wakeup { after_sync: true, ..self.poll(host) }
    }

    /// Sends `message` behind every proposal and decision of this voter, and handles it.
    fn broadcast_cutover_message(&mut self, message: CutoverMessage, host: &mut dyn Host) {
        let votes = &self.role.find_voter().expect("only a voter sends cutover messages").votes;
        host.send_message(votes.peers, &Message::Cutover(message.clone()));
        self.cutover.get_or_insert_default().handle_message(votes.own_index, message);
    }

    fn run_switch(
        &mut self,
        host: &mut dyn Host,
        step: impl FnOnce(&mut Switch, &mut SwitchContext),
    ) {
        // The notice precedes every echo after the sync of the opening, so those confirm no read and renew no lease here.
        self.seal_replica(host, |voter, host| {
            voter.send_early_message(voter.votes.peers, &Message::Sealed, host)
        });
        let Role::Sealed(own_index, switch) = &mut self.role else { return };
        let own_index = *own_index;
        let trust = match self.trust {
            DiskTrust::Unverified => DiskTrust::UnverifiedAnswer,
            trust => trust,
        };
        let context = &mut SwitchContext { own_index, trust, log: &mut self.log, host };
        let deferred = self.cutover.as_mut().map(|cutover| cutover.take_deferred_messages());
        for (sender, message) in deferred.into_iter().flatten() {
            switch.handle_message(sender, message, context);
        }
        step(switch, context);
    }

    /// Needs no record: a restart ends the voting as well.
    fn seal_replica(
        &mut self,
        host: &mut dyn Host,
        send_notice: impl FnOnce(&Voter, &mut dyn Host),
    ) {
        let epoch = self.log.get_epoch();
        // A standby may be a copy that has replaced this boot's sealed voter.
        if let Role::Standby(own_index) = self.role
            && may_use_streams(epoch)
            && epoch.get_named_members().contains(own_index)
        {
            self.grants.record_notice(host.get_log_position(), epoch, host);
        }
        let Some(voter) = self.role.seal() else { return };
        send_notice(&voter, host);
        self.grants.record_seal(voter.votes.own_index, voter.get_opening_position(), epoch, host);
        if self.grants.is_renewing() {
            host.count_event("seal_notice_held");
        }
    }
}
