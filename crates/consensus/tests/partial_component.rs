//! A follower whose stream ends inside a strongly connected component must execute the rest in the voters' order.

use epochkv_consensus::*;

/// The first command of each lane depends on that of the next lane, and the last lane's on the first.
const DEPENDENCIES: [Frontier; 3] =
    [Frontier([0, 1, 0, 0, 0]), Frontier([0, 0, 1, 0, 0]), Frontier([1, 0, 0, 0, 0])];

fn iter_commands() -> impl Iterator<Item = (InstanceId, Frontier)> {
    (0..).map(|lane| InstanceId { lane, index: 1 }).zip(DEPENDENCIES)
}

/// Returns the lanes in the order of execution, if the log has executed `executed_count` commands before the closing.
fn list_executed_lanes(executed_count: usize, base: Frontier) -> Vec<MemberIndex> {
    let members = (1..=3).map(|node| Member { node: NodeId(node), boot: Some(BootId(1)) });
    let epoch = Epoch::create_initial(RangeId(1), members.collect(), ProtocolKind::Dependency);
    let mut log = EpochLog::new(epoch, 0);
    for (id, dependencies) in iter_commands() {
        let proposal =
            Proposal { key_hash: 7, origin: id.lane, request_number: 1, payload: "put".into() };
        let instance =
            Instance { proposal, horizon_s: 0, order: Order::Dependencies(dependencies) };
        log.apply(Record::Append(id, Entry::new(instance, Status::Committed(dependencies))));
    }
    let execute_command = |(id, _)| log.apply(Record::Execute(id)).unwrap().proposal.origin;
    let mut lanes: Vec<_> = iter_commands().take(executed_count).map(execute_command).collect();
    let carried = Some(iter_commands().filter(|&(id, _)| !base.covers(id)).collect());
    let closing = Closing { base, end: Frontier([1, 1, 1, 0, 0]), carried, successors: Vec::new() };
    log.execute_closing(&closing, |instance| lanes.push(instance.proposal.origin));
    lanes
}

#[test]
fn closing_completes_a_partly_executed_component_in_its_order() {
    for executed_count in 0..=3 {
        assert_eq!(list_executed_lanes(executed_count, Frontier::default()), [0, 1, 2]);
    }
}

#[test]
fn component_keeps_its_order_when_the_closing_omits_its_executed_part() {
    assert_eq!(list_executed_lanes(1, Frontier([1, 0, 0, 0, 0])), [0, 1, 2]);
}
