//! The node under a replica: a disk, a clock and an outbox.

use std::collections::BTreeMap;

use epochkv_consensus::{
    Application, Effects, Environment, Epoch, EpochLog, Frontier, Instance, InstanceId, Lease,
    LinkState, LogPosition, MemberIndex, MemberSet, Message, ReadProof, Record, Release, Timestamp,
};

use crate::member::Input;
use crate::{MEMBER_COUNT, QUORUM_SIZE};

/// The constant monotonic time. No timer fires, so a replica sends one progress message at most.
pub const TIME_US: u64 = 1;

/// A write. Its request number is unique in a scenario, and below 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Command {
    pub key_hash: u64,
    pub request_number: u64,
}

impl From<&Instance> for Command {
    fn from(instance: &Instance) -> Self {
        Self {
            key_hash: instance.proposal.key_hash,
            request_number: instance.proposal.request_number,
        }
    }
}

/// What the invariants look at in one replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Observation {
    /// The result of replaying the logged records.
    pub log: EpochLog,
    /// What a crash would leave of `log`, while the disk is slow. Otherwise every record is synced at the end of its step.
    pub synced_log: Option<Box<EpochLog>>,
    /// The executed commands, in order.
    pub executed: Vec<Command>,
    /// The request numbers that had executed when the read was answered, one bit each.
    pub read_result: Option<u8>,
    /// Whether it would answer a new read without a message.
    pub holds_lease: bool,
}

impl Observation {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            log: EpochLog::new(epoch, 0),
            synced_log: None,
            executed: Vec::new(),
            read_result: None,
            holds_lease: false,
        }
    }

    /// Returns the log that the member reports after a crash.
    pub fn get_synced_log(&self) -> &EpochLog {
        self.synced_log.as_deref().unwrap_or(&self.log)
    }

    /// Returns the executed request numbers, one bit each.
    pub fn get_executed_request_numbers(&self) -> u8 {
        self.executed
            .iter()
            .fold(0, |request_numbers, command| request_numbers | 1 << command.request_number)
    }
}

#[derive(Clone, Debug, Hash)]
pub struct ModelHost {
    pub observation: Observation,
    pub own_index: MemberIndex,
    pub boot_count: u64,
    pub clock: Timestamp,
    pub links: [LinkState; MEMBER_COUNT],
    pub lease: Option<Lease>,
    /// The highest promise that the peers may use. A date that has passed is a release whose message needs no link.
    pub released: Timestamp,
    pub grants_local_reads: bool,
    /// Present at the member that reads locally. It is fixed at the arrival of the read.
    pub read_proof: Option<ReadProof>,
    pub lost_members: MemberSet,
    /// Whether the closing before the epoch, at log position 1, is still unsynced.
    pub has_unsynced_opening: bool,
    pub outbox: Vec<(MemberSet, Input)>,
    /// `observation` at the last sync, while the disk is slow.
    pub synced: Option<Box<Observation>>,
    /// Whether an execution since the last sync may not be answered before the next one.
    has_held_answers: bool,
    /// The messages that wait for the next sync.
    held_messages: Vec<(MemberSet, Input)>,
    /// The voters on each instance of a stream, until they are a majority.
    stream_voters: BTreeMap<InstanceId, MemberSet>,
}

impl ModelHost {
    pub fn new(epoch: Epoch, own_index: MemberIndex) -> Self {
        let (boot_count, clock, links, outbox, synced, held_messages) = Default::default();
        Self {
            observation: Observation::new(epoch),
            own_index,
            boot_count,
            clock,
            links,
            lost_members: MemberSet::default(),
            lease: None,
            released: Timestamp(0),
            grants_local_reads: false,
            read_proof: None,
            has_unsynced_opening: false,
            outbox,
            synced,
            has_held_answers: false,
            held_messages,
            stream_voters: BTreeMap::new(),
        }
    }

    /// Returns what clients can have seen of the member. A crash undoes an execution whose answer waits for a sync.
    pub fn get_visible_observation(&self) -> Observation {
        match &self.synced {
            None => self.observation.clone(),
            Some(synced) if self.has_held_answers => (**synced).clone(),
            Some(synced) => Observation {
                synced_log: Some(Box::new(synced.log.clone())),
                ..self.observation.clone()
            },
        }
    }

    /// Returns whether `input` waits for the next sync.
    pub fn is_holding(&self, input: &Input) -> bool {
        self.held_messages.iter().any(|(_, held)| held == input)
    }

    /// Sends the vote on `id` to every member, this one included, after the next sync.
    pub fn hold_stream_vote(&mut self, id: InstanceId) {
        let members = self.observation.log.get_epoch().get_all_members();
        self.held_messages.push((members, Input::StreamVote(id)));
    }

    /// Returns the voters on `id` if `voter` completes their majority.
    pub fn count_stream_vote(&mut self, voter: MemberIndex, id: InstanceId) -> Option<MemberSet> {
        let voters = Some(self.stream_voters.entry(id).or_default())
            .filter(|voters| voters.len() < QUORUM_SIZE)?;
        voters.insert(voter);
        Some(*voters).filter(|voters| voters.len() == QUORUM_SIZE)
    }

    /// Makes every record durable, and releases the messages that waited for that.
    pub fn sync_records(&mut self) {
        self.synced.iter_mut().for_each(|synced| **synced = self.observation.clone());
        (self.has_held_answers, self.has_unsynced_opening) = (false, false);
        self.outbox.append(&mut self.held_messages);
    }
}

impl Environment for ModelHost {
    fn get_time_us(&self) -> u64 {
        TIME_US
    }

    fn get_clock(&self) -> Timestamp {
        self.clock
    }

    fn take_timestamp(&mut self) -> Timestamp {
        self.clock.0 += 1;
        self.clock
    }

    fn get_link(&self, member: MemberIndex) -> LinkState {
        self.links[usize::from(member)]
    }

    fn get_lease(&self) -> Option<Lease> {
        self.lease
    }

    fn find_read_proof(&self, _arrived_at_us: u64) -> Option<ReadProof> {
        self.read_proof
    }

    fn grants_local_reads(&self) -> bool {
        self.grants_local_reads
    }

    fn get_lost_members(&self) -> MemberSet {
        self.lost_members
    }
}

impl Effects for ModelHost {
    fn append_record(&mut self, record: &Record) {
        self.observation.log.apply(record.clone());
    }

    fn send_message(&mut self, receivers: MemberSet, message: &Message) {
        self.held_messages.push((receivers, Input::Message(message.clone())));
    }

    fn send_message_after(
        &mut self,
        position: LogPosition,
        receivers: MemberSet,
        message: &Message,
    ) {
        // A fast disk has synced an instance at once, and with it the records of the messages that precede the vote.
        if self.synced.is_none() && matches!(message, Message::Acknowledge(_)) {
            self.outbox.append(&mut self.held_messages);
        }
        match position <= self.get_synced_position() {
            true => self.outbox.push((receivers, Input::Message(message.clone()))),
            false => self.send_message(receivers, message),
        }
    }

    fn get_log_position(&self) -> LogPosition {
        LogPosition(1 + count_instances(&self.observation.log))
    }

    fn get_synced_position(&self) -> LogPosition {
        let log = &self.synced.as_deref().unwrap_or(&self.observation).log;
        LogPosition(u64::from(!self.has_unsynced_opening) + count_instances(log))
    }

    fn send_in_stream(&mut self, message: &Message) -> bool {
        let Message::ProposeEarly { index, instance } = message.clone() else { return false };
        let members = self.observation.log.get_epoch().get_all_members();
        let peers = members.subtract(MemberSet::from_member(self.own_index));
        self.outbox.push((peers, Input::StreamProposal(index, instance)));
        self.hold_stream_vote(InstanceId { lane: self.own_index, index });
        true
    }

    fn may_propose_early(&self) -> bool {
        true
    }
}

impl Application for ModelHost {
    fn get_horizon_s(&self) -> u32 {
        0
    }

    fn execute_instance(&mut self, instance: &Instance, release: Release) {
        self.has_held_answers |= release == Release::AfterSync;
        self.observation.executed.push(instance.into());
    }

    fn finish_read(&mut self, _request_number: u64, release: Release) {
        self.has_held_answers |= release == Release::AfterSync;
        self.observation.read_result = Some(self.observation.get_executed_request_numbers());
    }

    /// Names the sealer and its boot, so that competing closings always differ.
    fn plan_successors(&mut self, epoch: &Epoch, _reporters: MemberSet) -> Vec<Epoch> {
        let reason = format!("member {} in boot {}", self.own_index, self.boot_count);
        vec![Epoch { number: epoch.number + 1, members: Vec::new(), reason, ..epoch.clone() }]
    }
}

/// Returns a log position. Only votes wait for one, so the count of instances serves, and adds no state.
fn count_instances(log: &EpochLog) -> u64 {
    Frontier::default().count_until(log.get_end())
}
