//! The copies of a backup, and late duplicates of a restore's commands.

use epochkv_consensus::{KeyInterval, NodeId, Pin, PinnedProtocol, ProtocolKind, RangeId};
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation, RestoredRecord};
use epochkv_node::{CopyRequest, Request};
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

fn send_write(time_ms: u64, operation: Operation) -> Script {
    let command = Command { key: "key-00".into(), request_id: "late".into(), operation };
    create_script(time_ms, Action::Send(NodeId(2), Request::Write(command)))
}

/// Updates one counter through node 1 and another through node 2, every 20 ms.
fn send_adds_to_two_keys(times_ms: std::ops::Range<u64>) -> Script {
    let mut script = Vec::new();
    for time_ms in times_ms.step_by(20) {
        for node in [1, 2] {
            let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
            let (key, request_id) =
                (format!("key-0{node}").into(), format!("add-{node}-{time_ms}").into());
            let request = Request::Write(Command { key, request_id, operation });
            script.extend(create_script(time_ms, Action::Send(NodeId(node), request)));
        }
    }
    script
}

/// Some duplicates reach node 2 during the cutover that removes the tombstone, while it still has the old version floor.
#[test]
fn restored_key_does_not_return_in_the_switch_that_removes_its_tombstone() {
    let record = RestoredRecord::Key { value: Some("v".into()), version: 1 };
    let send_duplicate =
        |time_ms| send_write(time_ms, Operation::Restore(Box::new(record.clone())));
    let script = [
        send_puts(START_MS, &[2], 1),
        send_write(3_000, Operation::Delete { condition: Condition::Always }),
        // A tombstone stays for ten minutes.
        (600_000..612_000).step_by(10).flat_map(send_duplicate).collect(),
    ];
    let mut scenario = Scenario {
        delays_us: std::array::from_fn(|source| {
            std::array::from_fn(|target| if source == target { 200 } else { 100_000 })
        }),
        ..create_idle_scenario(pin_leader_to_node_1(), &script)
    };
    let settings = &mut scenario.settings;
    (settings.compaction_interval_ms, settings.max_tombstone_percent) = (2_000, 0);
    settings.horizon_interval_ms = 500;
    let counters = assert_passes(scenario);
    assert_ne!(counters.get_count("sim_cause_compaction"), 0);
}

/// Node 5 executes the writes of node 2 before the earlier ones of node 1, which are on another key.
#[test]
fn copy_in_dependency_order_is_one_point_of_the_history() {
    let mut script =
        vec![create_script(START_MS, Action::DelayLink(NodeId(1), NodeId(5), 200_000))];
    script.push(send_adds_to_two_keys(START_MS..START_MS + 4_000));
    let copy = Request::Copy(CopyRequest { range: RangeId(1), is_point: true });
    script.push(create_script(START_MS + 1_000, Action::Send(NodeId(5), copy)));
    let scenario = Scenario {
        delays_us: [[10_000; 5]; 5],
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    };
    let requests = run_passing_scenario(scenario).scripted_requests;
    assert!(requests.iter().all(|request| request.latency_us.is_some()), "a request has no result");
}

/// Nodes 1 and 2 are the only proposers. Node 2 learns late that a write of node 1 has its third vote, from node 3.
#[test]
fn copy_in_timestamp_order_is_one_point_of_the_history() {
    let copy = Request::Copy(CopyRequest { range: RangeId(1), is_point: true });
    let pin =
        Some(Pin { protocol: PinnedProtocol::Timestamp, is_strict: false, expires_at_ms: None });
    let script = [
        send_command(START_MS, 1, ConfigCommand::Pin { interval: KeyInterval::default(), pin }),
        inject_fault(START_MS, &[5], NodeFault::Kill, 30_000),
        send_adds_to_two_keys(START_MS..26_000),
        create_script(24_000, Action::RecordEpoch),
        create_script(24_000, Action::Send(NodeId(2), copy)),
    ];
    let mut delays_us = [[10_000; 5]; 5];
    for (first, second) in [(0, 3), (1, 2)] {
        (delays_us[first][second], delays_us[second][first]) = (300_000, 300_000);
    }
    let report = run_passing_scenario(Scenario {
        delays_us,
        duration_us: 27_000_000,
        ..create_idle_scenario(PinnedProtocol::Timestamp, &script)
    });
    let proposers = [0, 1].into_iter().collect();
    assert_eq!(report.recorded_epochs[0].protocol, ProtocolKind::Timestamp { proposers });
    assert!(
        report.scripted_requests.iter().any(|r| r.time_us == 24_000_000 && r.latency_us.is_some())
    );
}

/// The read and the sealed switch of the copy together take longer than one attempt of a request.
#[test]
fn copy_in_dependency_order_waits_for_a_switch_at_a_round_trip_of_400_ms() {
    for node in 1..=5 {
        let copy = Request::Copy(CopyRequest { range: RangeId(1), is_point: true });
        let times_ms = (8_000..11_000).step_by(100);
        let script = [
            times_ms.flat_map(|time_ms| send_put(time_ms, 1, "key-00", 1)).collect(),
            create_script(9_000, Action::Send(NodeId(node), copy)),
        ];
        let scenario = Scenario {
            delays_us: [[200_000; 5]; 5],
            ..create_idle_scenario(PinnedProtocol::Dependency, &script)
        };
        let requests = run_passing_scenario(scenario).scripted_requests;
        let is_answered = requests.iter().all(|request| request.latency_us.is_some());
        assert!(is_answered, "a request has no result with a copy at node {node}");
    }
}
