//! One member's part in one epoch: a voter until it seals, then a party to the switch.

use std::sync::Arc;

use crate::epoch::{Switch, SwitchContext};
use crate::role::Role;
use crate::voter::Voter;
use crate::{
    Ballot, BootId, Closing, DiskTrust, Entry, EpochLog, Host, Instance, InstanceId, MemberIndex,
    MemberSet, Message, Proposal, ProtocolKind, Record, Status, SwitchMessage,
};

/// When a replica needs its next [`Replica::poll`], besides after any input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wakeup {
    /// When the synced log position rises.
    pub after_sync: bool,
    /// When a [`crate::LinkState`] or the [`crate::Lease`] changes.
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
    /// The end of every lease that this member may have granted in this epoch.
    grant_expiry_us: u64,
    has_leader_sealed: bool,
}

impl Replica {
    /// Returns a replica that does not vote. It withholds its report until `grant_expiry_us`, because an earlier boot may
    /// have granted a lease.
    pub fn new(
        log: EpochLog,
        own_index: Option<MemberIndex>,
        trust: DiskTrust,
        grant_expiry_us: u64,
    ) -> Self {
        Self { log, trust, role: Role::new(own_index), grant_expiry_us, has_leader_sealed: false }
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

    /// Returns whether a switch of this epoch has reached the replica.
    pub fn is_switching(&self) -> bool {
        self.role.find_switch().is_some()
    }

    /// Returns the members known to be voting, with no gap in their messages. It includes a voter itself.
    pub fn get_connected_members(&self) -> MemberSet {
        self.role.find_voter().map_or_else(MemberSet::default, |voter| voter.votes.connected)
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

    /// Returns the closing that this replica knows to be chosen.
    pub fn get_chosen_closing(&self) -> Option<&Arc<Closing>> {
        self.role.find_switch()?.get_chosen()
    }

    /// Returns the chosen closing, once this replica can execute it.
    pub fn get_executable_closing(&self) -> Option<&Arc<Closing>> {
        self.get_chosen_closing().filter(|closing| self.log.holds_closing(closing))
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

    /// Starts a read of one key, or of all keys for `None`. The replica must be voting. A seal abandons the read.
    pub fn start_read(&mut self, request_number: u64, key_hash: Option<u64>, host: &mut dyn Host) {
        self.role.find_voter_mut().expect("only a voter takes reads").start_read(
            request_number,
            key_hash,
            &mut self.log,
            host,
        );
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
            (Message::Switch(message), _) => {
                self.run_switch(host, |switch, context| {
                    switch.handle_message(sender, message, context)
                });
            }
            (Message::Sealed, _) => {
                self.has_leader_sealed |= self.get_leader() == Some(sender);
                self.disconnect_member(sender);
            }
            (Message::Opened, Role::Voter(voter)) => voter.votes.connected.insert(sender),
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

    /// Seals the epoch and tries to close it, at a new ballot of `boot`.
    pub fn start_switch(&mut self, boot: BootId, host: &mut dyn Host) {
        self.run_switch(host, |switch, context| switch.start_ballot(boot, context));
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

    /// Does the work that the inputs since the last call permit.
    pub fn poll(&mut self, host: &mut dyn Host) -> Wakeup {
        if let Some(voter) = self.role.find_voter_mut() {
            return voter.poll(&mut self.log, host);
        }
        if self.role.find_switch().is_none() {
            return Wakeup::default();
        }
        let may_report = self.get_leader().is_none()
            || self.has_leader_sealed
            || host.get_time_us() >= self.grant_expiry_us;
        self.run_switch(host, |switch, context| switch.advance_phases(may_report, context));
        let is_withholding =
            self.role.find_switch().is_some_and(|switch| switch.is_withholding_report());
        Wakeup { at_us: is_withholding.then_some(self.grant_expiry_us), ..Wakeup::default() }
    }

    /// Executes commands and answers reads between two polls. Instances that arrived since the last
    /// [`Self::poll`] get no vote yet. The host's time must be strictly higher afterwards.
    pub fn poll_early(&mut self, host: &mut dyn Host) {
        if let Some(voter) = self.role.find_voter_mut() {
            voter.poll_early(&mut self.log, host);
        }
    }

    fn get_leader(&self) -> Option<MemberIndex> {
        match self.log.get_epoch().protocol {
            ProtocolKind::MultiPaxos { leader } => Some(leader),
            ProtocolKind::Dependency | ProtocolKind::Timestamp { .. } => None,
        }
    }

    fn run_switch(
        &mut self,
        host: &mut dyn Host,
        step: impl FnOnce(&mut Switch, &mut SwitchContext),
    ) {
        self.seal_replica(host);
        let Role::Sealed(own_index, switch) = &mut self.role else { return };
        let own_index = *own_index;
        let context = &mut SwitchContext { own_index, trust: self.trust, log: &mut self.log, host };
        step(switch, context);
    }

    /// Needs no record: a restart ends the voting as well.
    fn seal_replica(&mut self, host: &mut dyn Host) {
        let Some(voter) = self.role.seal() else { return };
        // The notice precedes every later echo on the link, so those confirm no read and renew no lease in this epoch.
        voter.send_early_message(voter.votes.peers, &Message::Sealed, host);
        match self.get_leader() {
            Some(leader) if leader == voter.votes.own_index => self.has_leader_sealed = true,
            Some(leader) => self.grant_expiry_us = host.get_link(leader).grant_expiry_us,
            None => {}
        }
    }
}
