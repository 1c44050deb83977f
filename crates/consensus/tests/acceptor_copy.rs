//! An unnamed member's acceptance must survive when it takes a newer copy of the same epoch.

use std::sync::Arc;

use epochkv_consensus::*;

const BALLOT: Ballot = Ballot { round: 1, member: 0, boot: BootId(1) };

/// Returns a log of the leader's lane up to `end_index`, executed up to `executed_index`.
fn create_log(executed_index: u32, end_index: u32) -> EpochLog {
    let members = (1..=3)
        .map(|node| Member { node: NodeId(node), boot: (node < 3).then_some(BootId(1)) })
        .collect();
    let epoch = Epoch::create_initial(RangeId(1), members, ProtocolKind::MultiPaxos { leader: 0 });
    let mut log = EpochLog::new(epoch, 0);
    for index in 1..=end_index {
        let proposal = Proposal {
            key_hash: 0,
            origin: 0,
            request_number: index.into(),
            payload: Default::default(),
        };
        let entry =
            Entry::new(Instance { proposal, horizon_s: 0, order: Order::Slot }, Status::Copied);
        log.apply(Record::Append(
            InstanceId { lane: 0, index },
            Entry { is_executed: index <= executed_index, ..entry },
        ));
    }
    log
}

/// Returns a log that has accepted a closing of the slots above 1, up to 5.
fn create_acceptor() -> EpochLog {
    let (base, end) = (Frontier([1, 0, 0, 0, 0]), Frontier([5, 0, 0, 0, 0]));
    let mut log = create_log(1, 5);
    log.apply(Record::Accept(
        BALLOT,
        Arc::new(Closing { base, end, carried: None, successors: Vec::new() }),
    ));
    log.apply(Record::Promise(Ballot { round: 2, ..BALLOT }));
    log
}

#[test]
fn newer_copy_keeps_the_acceptance_and_its_instances() {
    let (acceptor, mut copy) = (create_acceptor(), create_log(2, 3));
    for record in acceptor.export_acceptor(&copy).unwrap() {
        copy.apply(record);
    }
    assert_eq!(copy.get_header(), acceptor.get_header());
    assert_eq!(copy.get_executed()[0], 2);
    assert!(copy.holds_closing(&acceptor.get_header().accepted.as_ref().unwrap().1));
}

#[test]
fn copy_below_the_accepted_base_is_rejected() {
    assert_eq!(create_acceptor().export_acceptor(&create_log(0, 5)), None);
}
