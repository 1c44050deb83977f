//! The node under a scripted replica: a disk whose syncs the script completes, and a trace of the outputs.

use epochkv_consensus::*;

#[derive(Debug, Default)]
pub struct ScriptHost {
    pub time_us: u64,
    pub clock: Timestamp,
    pub links: [LinkState; MAX_MEMBERS],
    pub synced_records: Vec<Record>,
    unsynced_records: Vec<Record>,
    /// The messages that wait for the next sync.
    held_messages: Vec<(MemberSet, Message)>,
    /// The messages that have left the node.
    pub sent_messages: Vec<(MemberSet, Message)>,
    /// The lines to print.
    pub events: Vec<String>,
}

impl ScriptHost {
    /// Makes the records durable, and releases the messages that waited for that.
    pub fn sync_records(&mut self) {
        self.synced_records.append(&mut self.unsynced_records);
        self.sent_messages.append(&mut self.held_messages);
    }

    pub fn has_unsynced_outputs(&self) -> bool {
        !self.unsynced_records.is_empty() || !self.held_messages.is_empty()
    }

    /// Returns the host after a power loss.
    pub fn restart_host(&self) -> Self {
        Self { synced_records: self.synced_records.clone(), ..Self::default() }
    }
}

impl Environment for ScriptHost {
    fn get_time_us(&self) -> u64 {
        self.time_us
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
        None
    }

    fn get_lost_members(&self) -> MemberSet {
        MemberSet::default()
    }
}

impl Effects for ScriptHost {
    fn append_record(&mut self, record: &Record) {
        self.unsynced_records.push(record.clone());
    }

    fn send_message(&mut self, receivers: MemberSet, message: &Message) {
        self.held_messages.push((receivers, message.clone()));
    }

    fn send_message_after(
        &mut self,
        position: LogPosition,
        receivers: MemberSet,
        message: &Message,
    ) {
        match position <= self.get_synced_position() {
            true => self.sent_messages.push((receivers, message.clone())),
            false => self.send_message(receivers, message),
        }
    }

    fn get_log_position(&self) -> LogPosition {
        self.get_synced_position() + self.unsynced_records.len() as u64
    }

    fn get_synced_position(&self) -> LogPosition {
        LogPosition(self.synced_records.len() as u64)
    }

    fn may_propose_early(&self) -> bool {
        true
    }
}

impl Application for ScriptHost {
    fn get_horizon_s(&self) -> u32 {
        0
    }

    fn execute_instance(&mut self, instance: &Instance, release: Release) {
        self.events.push(format!("executes {:?}, answer {release:?}", instance.proposal.payload));
    }

    fn finish_read(&mut self, _: u64, release: Release) {
        self.events.push(format!("reads, answer {release:?}"));
    }

    fn plan_successors(&mut self, _: &Epoch, _: MemberSet) -> Vec<Epoch> {
        Vec::new()
    }
}
