//! A member that is not the sealer must repeat a lost fetch of a closing's commands.

use std::sync::Arc;

use epochkv_consensus::*;

const SEALER: MemberIndex = 0;
const CLOSING_END: Frontier = Frontier([1, 0, 0, 0, 0]);

/// Records the switch messages that a replica sends to [`SEALER`].
#[derive(Default)]
struct RecordingHost {
    messages: Vec<SwitchMessage>,
}

impl Environment for RecordingHost {
    fn get_time_us(&self) -> u64 {
        0
    }

    fn get_clock(&self) -> u64 {
        0
    }

    fn take_timestamp(&mut self) -> u64 {
        0
    }

    fn get_link(&self, _: MemberIndex) -> LinkState {
        LinkState::default()
    }

    fn get_lease(&self) -> Option<Lease> {
        None
    }

    fn get_lost_members(&self) -> MemberSet {
        MemberSet::default()
    }
}

impl Outputs for RecordingHost {
    fn send_message(&mut self, receivers: MemberSet, message: &Message) {
        if let Message::Switch(message) = message
            && receivers.contains(SEALER)
        {
            self.messages.push(message.clone());
        }
    }

    fn append_record(&mut self, _: &Record) {}
}

impl Application for RecordingHost {
    fn get_horizon_s(&self) -> u32 {
        0
    }

    fn plan_successors(&mut self, _: &Epoch, _: MemberSet) -> Vec<Epoch> {
        unreachable!("the replica is not the sealer")
    }

    fn execute_instance(&mut self, _: &Instance, _: Release) {}

    fn finish_read(&mut self, _: u64, _: Release) {}
}

/// Delivers `message` from [`SEALER`], and returns the replies.
fn deliver_message(replica: &mut Replica, message: SwitchMessage) -> Vec<SwitchMessage> {
    let mut host = RecordingHost::default();
    replica.handle_message(SEALER, Message::Switch(message), &mut host);
    replica.poll(&mut host);
    host.messages
}

fn create_ballot(round: u32) -> Ballot {
    Ballot { round, member: SEALER, boot: BootId(1) }
}

fn create_close(round: u32) -> SwitchMessage {
    let closing =
        Closing { base: Frontier::default(), end: CLOSING_END, carried: None, successors: vec![] };
    SwitchMessage::Close { ballot: create_ballot(round), closing: Arc::new(closing) }
}

#[test]
fn acceptor_repeats_a_lost_fetch_at_the_next_ballot() {
    let members =
        (1..=3).map(|node| Member { node: NodeId(node), boot: Some(BootId(1)) }).collect();
    let protocol = ProtocolKind::MultiPaxos { leader: SEALER };
    let log = EpochLog::new(Epoch::create_initial(RangeId(1), members, protocol), 0);
    let mut replica = Replica::new(log, Some(1), Label::Trusted, 0);

    let fetch = [SwitchMessage::Fetch { start: Frontier::default(), end: CLOSING_END }];
    assert_eq!(deliver_message(&mut replica, create_close(1)), fetch);
    // The sealer receives no fetch and no acceptance, and starts another ballot.
    assert_eq!(deliver_message(&mut replica, create_close(2)), fetch);

    let proposal = Proposal { key_hash: 0, origin: SEALER, ticket: 1, payload: Default::default() };
    let instance = Instance { proposal, horizon_s: 0, order: Order::Slot };
    let supply = SwitchMessage::Supply(InstanceId { lane: SEALER, index: 1 }, instance);
    assert_eq!(
        deliver_message(&mut replica, supply),
        [SwitchMessage::Accepted { ballot: create_ballot(2), label: Label::Trusted }]
    );
}
