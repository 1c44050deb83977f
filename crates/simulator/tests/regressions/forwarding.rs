//! Requests through nodes without a replica of their range.

use epochkv_consensus::NodeId;
use epochkv_node::Request;
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

/// The two ranges have one replica each, on different nodes. Every node takes as many reads of one of them as it may hold.
#[test]
fn nodes_that_are_full_of_forwards_to_each_other_serve_them() {
    const MAX_PENDING_COUNT: usize = 8;
    for keys in [["a", "z"], ["z", "a"]] {
        let send_reads = |(node, key): (u32, &'static str)| {
            let read = create_script(20_000, Action::Send(NodeId(node), Request::Get(key.into())));
            std::iter::repeat_n(read, MAX_PENDING_COUNT).flatten()
        };
        let script = [
            send_command(START_MS, 1, create_split("key-00")),
            (1..).zip(keys).flat_map(send_reads).collect(),
        ];
        let mut scenario = Scenario {
            replica_count: 1,
            machine_regions: vec![0, 0],
            initial_node_count: 2,
            ..create_idle_scenario(LEADER, &script)
        };
        scenario.settings.max_pending_requests = MAX_PENDING_COUNT;
        let report = run_passing_scenario(scenario);
        assert_ne!(report.load_counters.get_count("sim_cause_move"), 0);
        assert!(
            report.scripted_requests.iter().all(|request| request.latency_us.is_some()),
            "keys {keys:?}"
        );
    }
}

/// Each read ends before the next one arrives, and one tick has many more reads than the node may hold.
#[test]
fn answered_requests_do_not_count_as_load() {
    let read = Action::Send(NodeId(1), Request::Get("a".into()));
    let times_us = (20_000_000..20_200_000).step_by(500);
    let script = [times_us.map(|time_us| (time_us, read.clone())).collect()];
    let mut scenario = Scenario {
        replica_count: 1,
        machine_regions: vec![0],
        initial_node_count: 1,
        ..create_idle_scenario(LEADER, &script)
    };
    scenario.settings.max_pending_requests = 4;
    let requests = run_passing_scenario(scenario).scripted_requests;
    let result_count = requests.iter().filter(|request| request.latency_us.is_some()).count();
    assert_eq!(result_count, 400);
}

/// Node 1 is the only node that has node 7 as a neighbor. The other neighbors of node 7 must answer over its own links.
#[test]
fn node_whose_only_relay_is_down_gets_the_directory_after_a_restart() {
    let script = [
        drain_node(START_MS, 7),
        inject_fault(20_000, &[1], NodeFault::Kill, 20_000),
        inject_fault(22_000, &[7], NodeFault::Kill, 100),
        send_reads(32_000..32_020, 7),
    ];
    let mut scenario = Scenario {
        replica_count: 3,
        machine_regions: (0..7).map(|index| index % 3).collect(),
        initial_node_count: 7,
        ..create_idle_scenario(LEADER, &script)
    };
    scenario.settings.overlay_width = 2;
    assert_last_request_is_answered(scenario);
}

/// The two ranges have one replica each, and node 2 is down. In one of the two runs, node 1 gets more large writes for the
/// range on node 2 than it may hold, and then one for its own range.
/// Kills the only replica of one of two ranges at 20 s, sends it large writes from `start_ms` on, and then one to the other range.
fn check_large_write_beside_a_range_without_a_majority(start_ms: u64) {
    let mut answered_count = 0;
    for (first_key, last_key) in [("a", "z"), ("z", "a")] {
        let mut script = vec![
            send_command(START_MS, 1, create_split("key-00")),
            inject_fault(20_000, &[2], NodeFault::Kill, 10_000),
        ];
        script.extend(
            (start_ms..start_ms + 100).map(|time_ms| send_put(time_ms, 1, first_key, 20_000)),
        );
        script.push(send_put(start_ms + 1_000, 1, last_key, 20_000));
        let mut scenario = Scenario {
            replica_count: 1,
            machine_regions: vec![0, 0],
            initial_node_count: 2,
            ..create_idle_scenario(LEADER, &script)
        };
        scenario.settings.max_pending_bytes = 1 << 20;
        let report = run_passing_scenario(scenario);
        let latency_us = report.scripted_requests.last().unwrap().latency_us;
        answered_count += usize::from(latency_us.is_some_and(|latency_us| latency_us < 1_000_000));
    }
    assert_eq!(answered_count, 1, "the write to the range on node 1 must succeed");
}

#[test]
fn large_writes_to_a_range_without_a_majority_leave_room_for_other_ranges() {
    check_large_write_beside_a_range_without_a_majority(23_000);
}

/// An expected failure: writes that arrive before node 1 suspects node 2 fill its whole window.
#[test]
#[should_panic(expected = "the write to the range on node 1 must succeed")]
fn large_writes_right_after_the_loss_of_a_majority_leave_room_for_other_ranges() {
    check_large_write_beside_a_range_without_a_majority(20_010);
}
