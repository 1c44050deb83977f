//! The closing that a salvage computes from the logs of a minority.

use epochkv_consensus::{
    BootId, Closing, Entry, Epoch, EpochLog, Frontier, Instance, InstanceId, Member, NodeId, Order,
    Proposal, ProtocolKind, RangeId, Record, Status,
};

/// Returns a log of a dependency epoch with one instance, which has no dependencies.
fn create_log(id: InstanceId, status: Status, is_executed: bool) -> EpochLog {
    let members = (1..=5).map(|node| Member { node: NodeId(node), boot: Some(BootId(1)) });
    let epoch = Epoch::create_initial(RangeId(1), members.collect(), ProtocolKind::Dependency);
    let proposal =
        Proposal { key_hash: 0, origin: id.lane, request_number: 1, payload: Default::default() };
    let order = Order::Dependencies(Frontier::default());
    let entry = Entry::new(Instance { proposal, horizon_s: 0, order }, status);
    let mut log = EpochLog::new(epoch, 0);
    log.apply(Record::Append(id, Entry { is_executed, ..entry }));
    log
}

/// The states of both logs are merged, so they must get the same order.
#[test]
fn undecided_instance_follows_one_that_another_log_has_executed() {
    for lanes in [[0, 2], [2, 0]] {
        let [undecided, executed] = lanes.map(|lane| InstanceId { lane, index: 1 });
        let isolated = create_log(undecided, Status::Agreed, false);
        let connected = create_log(executed, Status::Committed(Frontier::default()), true);
        let logs = [&isolated, &connected];
        let orders = logs.map(|log| {
            let mut log = log.clone();
            log.append_missing_instances(&logs);
            Closing::from_all_instances(&log, &logs).sort_remaining(&log)
        });
        assert_eq!(orders, [vec![executed, undecided], vec![undecided]]);
    }
}
