//! The node under a replica: a disk, a clock and an outbox.

use epochkv_consensus::{
    Application, Environment, Epoch, EpochLog, Instance, Lease, LinkState, MemberIndex, MemberSet,
    Message, Outputs, Record, Release,
};

use crate::MEMBER_COUNT;
use crate::member::Input;

/// The constant monotonic time. No timer fires, so a replica sends one progress message at most.
pub const TIME_US: u64 = 1;

/// A write. Its ticket is unique in a scenario, and below 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Command {
    pub key_hash: u64,
    pub ticket: u64,
}

impl From<&Instance> for Command {
    fn from(instance: &Instance) -> Self {
        Self { key_hash: instance.proposal.key_hash, ticket: instance.proposal.ticket }
    }
}

/// What the invariants look at in one replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Observation {
    /// The result of replaying the logged records.
    pub log: EpochLog,
    /// The executed commands, in order.
    pub executed: Vec<Command>,
    /// The tickets that had executed when the read was answered, one bit each.
    pub read_result: Option<u8>,
}

impl Observation {
    pub fn new(epoch: Epoch) -> Self {
        Self { log: EpochLog::new(epoch, 0), executed: Vec::new(), read_result: None }
    }

    /// Returns the executed tickets, one bit each.
    pub fn get_executed_tickets(&self) -> u8 {
        self.executed.iter().fold(0, |tickets, command| tickets | 1 << command.ticket)
    }
}

#[derive(Clone, Debug, Hash)]
pub struct ModelHost {
    pub observation: Observation,
    pub own_index: MemberIndex,
    pub boot_count: u64,
    pub clock: u64,
    pub links: [LinkState; MEMBER_COUNT],
    pub outbox: Vec<(MemberSet, Input)>,
}

impl ModelHost {
    pub fn new(epoch: Epoch, own_index: MemberIndex) -> Self {
        let (boot_count, clock, links, outbox) = Default::default();
        Self { observation: Observation::new(epoch), own_index, boot_count, clock, links, outbox }
    }
}

impl Environment for ModelHost {
    fn get_time_us(&self) -> u64 {
        TIME_US
    }

    fn get_clock(&self) -> u64 {
        self.clock
    }

    fn take_timestamp(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn get_link(&self, member: MemberIndex) -> LinkState {
        self.links[usize::from(member)]
    }

    fn get_lease(&self) -> Option<Lease> {
        None
    }

    fn get_lost_members(&self) -> MemberSet {
        MemberSet::default()
    }
}

impl Outputs for ModelHost {
    fn append_record(&mut self, record: &Record) {
        self.observation.log.apply(record.clone());
    }

    fn send_message(&mut self, receivers: MemberSet, message: &Message) {
        self.outbox.push((receivers, Input::Message(message.clone())));
    }
}

impl Application for ModelHost {
    fn get_horizon_s(&self) -> u32 {
        0
    }

    fn execute_instance(&mut self, instance: &Instance, _release: Release) {
        self.observation.executed.push(instance.into());
    }

    fn finish_read(&mut self, _ticket: u64, _release: Release) {
        self.observation.read_result = Some(self.observation.get_executed_tickets());
    }

    /// Names the sealer and its boot, so that competing closings always differ.
    fn plan_successors(&mut self, epoch: &Epoch, _reporters: MemberSet) -> Vec<Epoch> {
        let reason = format!("member {} in boot {}", self.own_index, self.boot_count);
        vec![Epoch { number: epoch.number + 1, members: Vec::new(), reason, ..epoch.clone() }]
    }
}
