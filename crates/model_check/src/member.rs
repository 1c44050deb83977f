//! One production replica with its host, as a deterministic state machine.

use std::hash::Hash;

use epochkv_consensus::{
    BootId, DependencyMessage, DiskTrust, Epoch, Instance, InstanceId, Lease, MemberIndex,
    MemberSet, Message, Proposal, ProtocolKind, ReadProof, Replica, SwitchMessage, Timestamp,
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::host::{Command, ModelHost, Observation, TIME_US};

/// The key of every read.
pub const READ_KEY_HASH: u64 = 0;

/// What can happen to a member. The first nine come from other members, and the rest from its script.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Message(Message),
    /// The instance at this index of the sender's lane, from [`epochkv_consensus::Effects::send_in_stream`].
    StreamProposal(u32, Instance),
    /// The sender, which may be the receiver, has synced its vote on such an instance.
    StreamVote(InstanceId),
    /// A frame that the sender sent after its read arrived.
    Ping,
    /// A frame of the leader. Its echo grants a lease that never ends.
    LeaseRequest,
    /// The same from a member that reads locally.
    GrantRequest,
    /// The answer to each of those three frames.
    Echo,
    /// The sender stamps nothing more at or below this timestamp.
    Promise(Timestamp),
    /// The same, but the receiver may not execute up to it yet.
    DatedPromise(Timestamp),
    Write(Command),
    /// Proposes at exactly this timestamp, unless the replica refuses.
    WriteAt(Command, Timestamp),
    Read,
    /// Advances the clock to this timestamp, and promises it.
    AdvanceClock(Timestamp),
    /// Advances the clock to this timestamp, and sends [`Input::DatedPromise`].
    DatePromise(Timestamp),
    /// Lets the peers use the dated promises up to this timestamp.
    ReleasePromise(Timestamp),
    /// Makes the member's echoes grants for local reads.
    GrantLocalReads,
    /// Sends [`Input::GrantRequest`], and reads locally from now on.
    RequestGrants,
    /// Replaces a sealed replica by a copy with the same log.
    InstallCopy,
    StartSwitch,
    /// Announces a cutover whose lanes end after this delay, if the member can start one.
    StartCutover(u64),
    /// Reports to this sealer before its first `Seal` arrives.
    AnticipateSeal(MemberIndex),
    /// Sends the end of this member's lane to the others, unasked.
    ShareLane(MemberIndex),
    /// Sends [`Input::LeaseRequest`], and relies on every echo from now on.
    RequestLease,
    /// Loses the later messages of this member.
    ResetLink(MemberIndex),
    /// From now on, records are synced only by [`Input::Sync`].
    SlowDisk,
    Sync,
    /// Copies the disk, for a later [`Input::RestoreBackup`].
    TakeBackup,
    /// Restarts from the logged records. [`DiskTrust::Unusable`] empties the disk first.
    Restart(DiskTrust),
    /// Restarts from the backup, as unverified.
    RestoreBackup,
}

#[derive(Clone)]
pub struct Member {
    pub replica: Replica,
    pub host: ModelHost,
    backup: Option<Box<Observation>>,
}

impl Member {
    /// Returns a member that does not vote.
    pub fn new(epoch: &Epoch, index: MemberIndex, trust: DiskTrust) -> Self {
        let host = ModelHost::new(epoch.clone(), index);
        let replica = Replica::new(host.observation.log.clone(), Some(index), trust, 0);
        Self { replica, host, backup: None }
    }

    /// Returns a voter that has heard every other member open the epoch, except the `slow_openers`.
    pub fn open_voter(epoch: &Epoch, index: MemberIndex, slow_openers: MemberSet) -> Self {
        let mut member = Self::new(epoch, index, DiskTrust::Trusted);
        if slow_openers.contains(index) {
            member.host.has_unsynced_opening = true;
            member.handle_input(index, Input::SlowDisk);
        }
        member.replica.start_voting(&mut member.host);
        for sender in member.get_peers().subtract(slow_openers).iter() {
            member.handle_input(sender, Input::Message(Message::Opened));
        }
        member
    }

    /// Returns a hash of the whole state. Equal states may differ in it, which only repeats work.
    pub fn compute_fingerprint(&self) -> u128 {
        let mut hasher = Xxh3Default::new();
        (format!("{:?}", self.replica), &self.host, &self.backup).hash(&mut hasher);
        hasher.digest128()
    }

    /// Returns false for a decision on an instance that the member lacks. Only the staged search has those: it removes the
    /// undelivered `Propose` that would block the link.
    pub fn can_handle(&self, sender: MemberIndex, input: &Input) -> bool {
        match *input {
            Input::Message(Message::Dependency(
                DependencyMessage::Accept { index, .. } | DependencyMessage::Commit { index, .. },
            )) => self.replica.get_log().get_end().covers(InstanceId { lane: sender, index }),
            _ => true,
        }
    }

    /// Handles `input`, polls until every record is synced unless the disk is slow, and returns what the member has sent.
    pub fn handle_input(&mut self, sender: MemberIndex, input: Input) -> Vec<(MemberSet, Input)> {
        let (peers, was_voting) = (self.get_peers(), self.replica.is_voting());
        let Self { replica, host, backup } = self;
        match input {
            Input::Message(message) => replica.handle_message(sender, message, host),
            Input::StreamProposal(index, instance) => {
                let id = InstanceId { lane: sender, index };
                if replica.handle_stream_proposal(id, instance, host) {
                    host.hold_stream_vote(id);
                }
            }
            Input::StreamVote(id) => {
                if let Some(voters) = host.count_stream_vote(sender, id) {
                    replica.record_stream_votes(voters, id);
                }
            }
            Input::ResetLink(member) => replica.disconnect_member(member),
            Input::Ping => host.outbox.push((MemberSet::from_member(sender), Input::Echo)),
            Input::LeaseRequest => {
                host.links[usize::from(sender)].grant_expiry_us = u64::MAX;
                host.outbox.push((MemberSet::from_member(sender), Input::Echo));
            }
            Input::GrantRequest => {
                host.links[usize::from(sender)].read_grant_expiry_us = u64::MAX;
                host.outbox.push((MemberSet::from_member(sender), Input::Echo));
            }
            Input::DatedPromise(timestamp) => {
                host.links[usize::from(sender)].dated_promise = timestamp
            }
            Input::Echo => host.links[usize::from(sender)].echo_us = TIME_US,
            Input::Promise(timestamp) => {
                let link = &mut host.links[usize::from(sender)];
                (link.promise, link.dated_promise) = (timestamp, link.dated_promise.max(timestamp));
            }
            Input::Write(_) | Input::Read if !replica.is_voting() => {}
            Input::Write(command) => self.submit_command(command),
            Input::WriteAt(command, timestamp) => {
                _ = replica.propose_at(build_proposal(command, host.own_index), timestamp, host)
            }
            Input::Read if host.read_proof.is_some() => {
                host.read_proof.iter_mut().for_each(|proof| proof.timestamp = host.released);
                replica.start_read(0, Some(READ_KEY_HASH), TIME_US + 1, true, host);
                // The search fixes a read's requirement only at a step with an output. The echo is merely a grant.
                host.outbox.push((peers.iter().take(1).collect(), Input::Ping));
            }
            Input::Read => {
                replica.start_read(0, Some(READ_KEY_HASH), TIME_US, host.lease.is_some(), host);
                host.outbox.push((peers, Input::Ping));
            }
            Input::AdvanceClock(timestamp) => {
                host.clock = host.clock.max(timestamp);
                host.outbox.push((peers, Input::Promise(host.clock)));
            }
            Input::DatePromise(timestamp) => {
                host.clock = host.clock.max(timestamp);
                host.outbox.push((peers, Input::DatedPromise(host.clock)));
            }
            Input::ReleasePromise(timestamp) => {
                host.released = timestamp;
                host.outbox.push((peers, Input::Promise(timestamp)));
            }
            Input::GrantLocalReads => host.grants_local_reads = true,
            Input::RequestGrants => {
                host.links.iter_mut().for_each(|link| link.grants_local_reads = true);
                host.read_proof = Some(ReadProof { timestamp: Timestamp(0), granted_after_us: 0 });
                host.outbox.push((peers, Input::GrantRequest));
            }
            Input::InstallCopy if replica.is_voting() => {}
            Input::InstallCopy => {
                let log = host.observation.log.clone();
                *replica = Replica::new(log, Some(host.own_index), replica.get_trust(), 0);
            }
            Input::StartSwitch => replica.start_switch(BootId(host.boot_count), host),
            Input::AnticipateSeal(sealer) => replica.anticipate_seal(sealer, host),
            Input::StartCutover(_) if !replica.can_start_cutover() => {}
            Input::StartCutover(delay_us) => replica.start_cutover(delay_us, host),
            Input::ShareLane(lane) => {
                replica.share_failed_lanes(MemberSet::from_member(lane), host)
            }
            Input::RequestLease => {
                host.lease = Some(Lease { arrived_by_us: u64::MAX, granted_after_us: 0 });
                host.outbox.push((peers, Input::LeaseRequest));
            }
            Input::SlowDisk => host.synced = Some(Box::new(host.observation.clone())),
            Input::Sync => host.sync_records(),
            Input::TakeBackup => *backup = Some(Box::new(host.observation.clone())),
            Input::Restart(trust) => self.restart_replica(trust),
            Input::RestoreBackup => {
                host.observation = *backup.take().expect("the script takes a backup first");
                self.restart_replica(DiskTrust::Unverified);
            }
        }
        let has_slow_disk = self.host.synced.is_some();
        loop {
            let wakeup = self.replica.poll(&mut self.host);
            if has_slow_disk {
                break;
            }
            self.host.sync_records();
            if !wakeup.after_sync {
                break;
            }
        }
        self.observe_cutover(was_voting);
        self.host.observation.holds_lease = self.can_read_from_lease();
        std::mem::take(&mut self.host.outbox)
    }

    /// Returns whether the member has stopped voting, and no longer holds its notice back.
    pub fn has_announced_seal(&self) -> bool {
        !self.replica.is_voting() && !self.host.is_holding(&Input::Message(Message::Sealed))
    }

    /// Shows the checks the closing that the member has just computed in a cutover, and the read that a closing answers.
    fn observe_cutover(&mut self, was_voting: bool) {
        let Self { replica, host, .. } = self;
        let accepted = replica.get_log().get_header().accepted.clone();
        if let Some((ballot, closing)) =
            accepted.filter(|(ballot, _)| was_voting && ballot.is_cutover())
        {
            let proposal =
                Input::Message(Message::Switch(SwitchMessage::Close { ballot, closing }));
            host.outbox.push((MemberSet::from_member(ballot.member), proposal));
        }
        let has_read = !replica.list_closing_reads().is_empty();
        if let Some(closing) = replica.get_executable_closing().filter(|_| has_read) {
            let mut observation = host.observation.clone();
            let Observation { log, executed, .. } = &mut observation;
            log.execute_closing(closing, |instance| executed.push(instance.into()));
            host.observation.read_result.get_or_insert(observation.get_executed_request_numbers());
        }
    }

    /// Returns whether the replica would answer a read that arrives after every echo.
    fn can_read_from_lease(&self) -> bool {
        let has_grants = self.host.lease.is_some() || self.host.read_proof.is_some();
        has_grants && self.replica.takes_requests() && {
            let Self { mut replica, mut host, .. } = self.clone();
            replica.start_read(0, Some(READ_KEY_HASH), TIME_US + 1, true, &mut host);
            replica.poll(&mut host);
            host.observation.read_result.is_some()
        }
    }

    fn get_peers(&self) -> MemberSet {
        let members = self.replica.get_log().get_epoch().get_all_members();
        members.subtract(MemberSet::from_member(self.host.own_index))
    }

    fn submit_command(&mut self, command: Command) {
        let origin = self.host.own_index;
        let proposer = match self.replica.get_log().get_epoch().protocol {
            ProtocolKind::MultiPaxos { leader } => leader,
            ProtocolKind::Dependency | ProtocolKind::Timestamp { .. } => origin,
        };
        self.replica.submit_command(build_proposal(command, origin), proposer, &mut self.host);
    }

    fn restart_replica(&mut self, trust: DiskTrust) {
        let host = &mut self.host;
        if trust == DiskTrust::Unusable {
            host.observation = Observation::new(host.observation.log.get_epoch().clone());
        }
        host.boot_count += 1;
        let trust = trust.max(self.replica.get_trust());
        // The new boot knows no grant, and waits as long as any lasts.
        host.links.iter_mut().for_each(|link| link.read_grant_expiry_us = 0);
        let (log, expiry_us) =
            (host.observation.log.clone(), u64::MAX * u64::from(host.grants_local_reads));
        self.replica = Replica::new(log, Some(host.own_index), trust, expiry_us);
    }
}

fn build_proposal(Command { key_hash, request_number }: Command, origin: MemberIndex) -> Proposal {
    Proposal { key_hash, origin, request_number, payload: Default::default() }
}
