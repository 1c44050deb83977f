//! Planning, recording and the history.

use epochkv_api::InvalidGenesis;
use epochkv_consensus::*;
use epochkv_control::*;
use rand::prelude::*;

use super::cluster::*;

const PIN: Pin =
    Pin { protocol: PinnedProtocol::Dependency, is_strict: false, expires_at_ms: None };

fn request_protocol(epoch: &Epoch) -> ConfigCommand {
    ConfigCommand::RequestProtocol {
        range: epoch.range,
        epoch_number: epoch.number,
        protocol: ProtocolKind::Dependency,
        reason: "test".into(),
    }
}

fn get_planned_changes(cluster: &Cluster) -> Vec<PlannedChange> {
    cluster.state.iter_planned_changes().map(|(planned, _)| planned.clone()).collect()
}

fn get_chain_numbers(cluster: &Cluster, key_index: usize) -> Vec<(u64, Option<u64>)> {
    let chain = cluster.query_epochs(ConfigQuery::History(make_key(key_index)));
    chain
        .iter()
        .map(|entry| (entry.epoch.number.0, entry.closing.as_ref().map(|closing| closing.number.0)))
        .collect()
}

#[test]
fn genesis_is_validated_and_independent_of_node_order() {
    let mut genesis = make_genesis(&[2; 5], 5);
    let (state, epochs) = ConfigState::from_genesis(&genesis);
    assert!(!state.has_plannable_work());
    assert_eq!(epochs.iter().map(|epoch| epoch.range.0).collect::<Vec<_>>(), [0, 1]);
    assert!(
        epochs
            .iter()
            .flat_map(|epoch| &epoch.members)
            .all(|member| member.boot == Some(BootId(member.node.0.into())))
    );
    genesis.nodes.reverse();
    assert_eq!(ConfigState::from_genesis(&genesis).0.compute_digest(), state.compute_digest());
    genesis.nodes[0].0.id = NodeId(1);
    assert_eq!(genesis.validate(), Err(InvalidGenesis::DuplicateNode(NodeId(1))));
    assert_eq!(make_genesis(&[9], 2).validate(), Err(InvalidGenesis::ReplicaCount(2)));
    assert_eq!(
        make_genesis(&[2], 3).validate(),
        Err(InvalidGenesis::TooFewNodes { node_count: 2, replica_count: 3 })
    );
}

#[test]
fn protocol_request_is_idempotent_and_ends_with_its_epoch() {
    let mut cluster = Cluster::new(&[1; 5], 5, 1);
    let epoch = cluster.get_ranges().remove(0);
    cluster.execute_command(request_protocol(&epoch)).unwrap();
    let planned = get_planned_changes(&cluster);
    cluster.execute_command(request_protocol(&epoch)).unwrap();
    assert_eq!((planned.len(), &get_planned_changes(&cluster)), (1, &planned));
    assert_eq!(cluster.get_summary().unfinished_change_count, 0);
    cluster.record_epochs(&[make_recovery(&epoch)]);
    assert_eq!(get_planned_changes(&cluster), []);
    assert_eq!(
        cluster.execute_command(request_protocol(&epoch)).unwrap_err(),
        "range 1 has left epoch 1"
    );
}

#[test]
fn other_changes_survive_a_recovery_and_block_protocol_requests() {
    let mut cluster = Cluster::new(&[1; 5], 5, 1);
    cluster.execute_command(make_split([5])).unwrap();
    let planned = get_planned_changes(&cluster);
    let recovery = make_recovery(&cluster.get_ranges()[0]);
    let error = cluster.execute_command(request_protocol(&recovery.epoch)).unwrap_err();
    assert_eq!(error, "range 1 has another unfinished change");
    cluster.record_epochs(&[recovery]);
    assert_eq!(get_planned_changes(&cluster), planned);
}

#[test]
fn switches_are_limited_in_rate_but_not_for_500_ranges() {
    let mut cluster = Cluster::new(&[1; 5], 5, 20_000);
    cluster.wall_ms += 10_000;
    let mut requests: Vec<_> = cluster.get_ranges().iter().map(request_protocol).collect();
    let mut approval_counts = Vec::new();
    while !requests.is_empty() {
        let approval_count =
            cluster.execute_entry(&requests).iter().filter(|result| result.is_ok()).count();
        requests.drain(..approval_count);
        approval_counts.push(approval_count);
    }
    assert_eq!(approval_counts, [[4_000].as_slice(), &[1_000; 16]].concat());
}

#[test]
fn planning_continues_when_the_wall_clock_goes_back() {
    let mut cluster = Cluster::new(&[1; 5], 5, 5_000);
    cluster.execute_command(ConfigCommand::Verify).unwrap();
    for wall_ms in (0..200).rev() {
        cluster.state.apply(&[], wall_ms);
    }
    assert_eq!(
        (get_planned_changes(&cluster).len(), cluster.state.has_plannable_work()),
        (5_001, false)
    );
}

#[test]
fn queued_changes_reach_parts_that_are_recorded_in_any_order() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(&[2; 5], 5, 1);
        cluster.execute_command(make_split([10, 20, 30, 40])).unwrap();
        let mut records = cluster.carry_out_changes();
        records.extend(records.clone());
        records.shuffle(&mut StdRng::seed_from_u64(seed));
        cluster.record_epochs(&records[..2]);
        let interval = KeyInterval { start: make_key(20), end: Some(make_key(35)) };
        cluster.execute_entry(&[
            make_split([20, 25]),
            ConfigCommand::Pin { interval, pin: Some(PIN) },
            ConfigCommand::Verify,
        ]);
        records.chunks(1).for_each(|record| cluster.record_epochs(record));
        cluster.finish_changes();
        // Records of retired ranges change nothing.
        let (ranges, summary) = (cluster.get_ranges(), cluster.get_summary());
        cluster.record_epochs(&records);
        assert_eq!(
            (cluster.get_ranges(), cluster.get_summary().switch_count),
            (ranges.clone(), summary.switch_count)
        );
        let pins: Vec<bool> = ranges.iter().map(|epoch| epoch.pin.is_some()).collect();
        assert_eq!(pins, [false, false, true, true, true, false], "seed {seed}");
        for key_index in [0, 10, 20, 25, 30, 40] {
            let chain = cluster.query_epochs(ConfigQuery::History(make_key(key_index)));
            assert!(
                chain.iter().any(|entry| entry.epoch.cause == Cause::Verification),
                "seed {seed}, key {key_index}"
            );
        }
    }
}

#[test]
fn split_is_unfinished_until_every_part_is_recorded() {
    let mut cluster = Cluster::new(&[1; 5], 5, 1);
    cluster.execute_command(make_split([10, 20])).unwrap();
    let records = cluster.carry_out_changes();
    cluster.record_epochs(&records[1..]);
    assert_eq!(cluster.get_summary().unfinished_change_count, 1);
    assert_eq!(cluster.get_ranges()[0].interval, records[0].epoch.interval);
    cluster.record_epochs(&records[..1]);
    let summary = cluster.get_summary();
    assert_eq!(
        (summary.unfinished_change_count, summary.range_count, summary.switch_count),
        (0, 3, 1)
    );
}

#[test]
fn split_that_was_abandoned_and_still_carried_out_keeps_the_next_change() {
    let mut cluster = Cluster::new(&[2; 5], 5, 1);
    cluster.execute_command(make_split([10])).unwrap();
    let (split, records) = (get_planned_changes(&cluster).remove(0), cluster.carry_out_changes());
    cluster.execute_entry(&[
        ConfigCommand::AbandonChange { range: split.range, change_id: split.id },
        ConfigCommand::Pin { interval: KeyInterval::default(), pin: Some(PIN) },
    ]);
    cluster.execute_and_settle(ConfigCommand::RecordEpochs(records));
    assert_eq!(
        cluster.get_ranges().into_iter().map(|epoch| epoch.pin).collect::<Vec<_>>(),
        [Some(PIN), Some(PIN)]
    );
}

#[test]
fn abandoned_move_is_planned_again_after_a_delay() {
    let mut cluster = Cluster::new(&[2; 5], 5, 1);
    let node = cluster.get_ranges()[0].members[0].node.0;
    cluster.set_node_state(node, NodeState::Draining).unwrap();
    let planned = get_planned_changes(&cluster).pop().unwrap();
    let abandon = |change_id| ConfigCommand::AbandonChange { range: planned.range, change_id };
    cluster.execute_command(abandon(planned.id + 1)).unwrap();
    assert_eq!(get_planned_changes(&cluster).pop(), Some(planned.clone()));
    cluster.execute_command(abandon(planned.id)).unwrap();
    assert_eq!(cluster.finish_changes() as u64, 10_000 / ENTRY_INTERVAL_MS + 1);
    assert_eq!(cluster.get_replica_count(node), 0);
}

#[test]
fn invalid_commands_are_refused_without_effect() {
    let mut cluster = Cluster::new(&[1; 5], 5, 1);
    let protocol = PinnedProtocol::MultiPaxos { leader_region: Some("atlantis".into()) };
    let errors = cluster.execute_entry(&[
        ConfigCommand::Split { keys: vec![make_key(1), "".into()], reason: String::new() },
        make_split(0..200_000),
        ConfigCommand::Pin { interval: KeyInterval::default(), pin: Some(Pin { protocol, ..PIN }) },
        ConfigCommand::ReportStarted(make_node(1, 3)),
        ConfigCommand::SetNodeState { node: NodeId(99), state: NodeState::Lost },
        request_protocol(&cluster.get_summary().configuration_epoch),
    ]);
    let expected = [
        "split key size 0 is not between 1 and 4096",
        "range count 200001 exceeds the maximum 200000",
        "region \"atlantis\" has no active node",
        "node 1 is in region \"region-0\", not \"region-3\"; use a new node ID",
        "node 99 is not in the cluster",
        "range 0 is not a current key range",
    ];
    assert_eq!(errors, expected.map(|message| Err(message.into())));
    assert_eq!(cluster.finish_changes(), 0);
}

#[test]
fn history_has_ancestors_and_late_records_with_their_closings() {
    let mut cluster = Cluster::new(&[1; 5], 5, 2);
    let late = make_recovery(&cluster.get_ranges()[1]);
    let latest = make_recovery(&late.epoch);
    cluster.record_epochs(&[latest.clone(), late.clone(), late]);
    assert_eq!(
        get_chain_numbers(&cluster, 1),
        [(1, Some(1)), (2, Some(2)), (3, Some(3)), (4, None)]
    );
    assert_eq!(get_chain_numbers(&cluster, 0), [(1, Some(1)), (2, None)]);
    assert_eq!(
        (cluster.get_ranges().pop(), cluster.get_summary().switch_count),
        (Some(latest.epoch), 3)
    );
    let events = cluster.query_epochs(ConfigQuery::Events(2));
    assert_eq!(events.iter().map(|entry| entry.epoch.number.0).collect::<Vec<_>>(), [4, 3]);
}

#[test]
fn history_is_bounded_per_range_and_overall() {
    let mut cluster = Cluster::new(&[1; 5], 5, 100);
    let make_chain = |epoch: &Epoch| -> Vec<_> {
        std::iter::successors(Some(make_recovery(epoch)), |record| {
            Some(make_recovery(&record.epoch))
        })
        .take(600)
        .collect()
    };
    let ranges = cluster.get_ranges();
    cluster.record_epochs(&make_chain(&ranges[1]));
    cluster.record_epochs(&make_chain(&ranges[1]));
    assert_eq!(
        (get_chain_numbers(&cluster, 1).len(), cluster.get_summary().switch_count),
        (1 + 512, 601)
    );
    ranges[2..].iter().for_each(|epoch| cluster.record_epochs(&make_chain(epoch)));
    assert_eq!(cluster.query_epochs(ConfigQuery::Events(u32::MAX)).len(), 30_000);
    assert_eq!(get_chain_numbers(&cluster, 0), [(2, None)]);
}

#[test]
fn decoded_snapshot_continues_like_the_original() {
    let mut original = Cluster::new(&[3; 5], 5, 50);
    original.execute_entry(&[
        make_split(100..200),
        ConfigCommand::AddNode(make_node(50, 2)),
        ConfigCommand::Verify,
    ]);
    let state = ConfigState::decode(&original.state.encode()).unwrap();
    let digest = state.compute_digest();
    let mut copy = Cluster { state, move_links: Default::default(), ..original };
    assert_eq!(original.finish_changes(), copy.finish_changes());
    assert_eq!(original.state.compute_digest(), copy.state.compute_digest());
    assert_ne!(copy.state.compute_digest(), digest);
}
