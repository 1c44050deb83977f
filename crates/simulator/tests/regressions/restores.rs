//! The copies of a backup, and late duplicates of a restore's commands.

use epochkv_consensus::{NodeId, PinnedProtocol, RangeId};
use epochkv_kv::{Command, Condition, Operation, RestoredRecord};
use epochkv_node::{CopyRequest, Request};
use epochkv_simulator::{Action, Scenario};

use crate::scripts::*;

fn send_write(time_ms: u64, operation: Operation) -> Script {
    let command = Command { key: "key-00".into(), request_id: "late".into(), operation };
    create_script(time_ms, Action::Send(NodeId(2), Request::Write(command)))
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
    for time_ms in (START_MS..START_MS + 4_000).step_by(20) {
        for node in [1, 2] {
            let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
            let (key, request_id) =
                (format!("key-0{node}").into(), format!("add-{node}-{time_ms}").into());
            let request = Request::Write(Command { key, request_id, operation });
            script.push(create_script(time_ms, Action::Send(NodeId(node), request)));
        }
    }
    let copy = Request::Copy(CopyRequest { range: RangeId(1), is_point: true });
    script.push(create_script(START_MS + 1_000, Action::Send(NodeId(5), copy)));
    let scenario = Scenario {
        delays_us: [[10_000; 5]; 5],
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    };
    let requests = run_passing_scenario(scenario).scripted_requests;
    assert!(requests.iter().all(|request| request.latency_us.is_some()), "a request has no result");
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
