//! Request IDs under wrong clocks.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_kv::{Command, Operation, format_request_id};
use epochkv_node::Request;
use epochkv_simulator::{Action, FaultKind, NodeFault, Scenario};

use super::scripts::*;

#[test]
fn two_fast_clocks_expire_no_request_id_while_two_members_are_down() {
    let script = [
        inject_fault(START_MS, &[4, 5], NodeFault::Kill, 14_000),
        create_script(START_MS, Action::SetWallOffset(NodeId(1), 30_000)),
        create_script(START_MS, Action::SetWallOffset(NodeId(2), 30_000)),
    ];
    let mut scenario = Scenario::from_script(LEADER, script.concat());
    (scenario.duration_us, scenario.expiring_id_probability) = (15_000_000, 1.0);
    scenario.settings.horizon_interval_ms = 1_100;
    assert_ne!(assert_passes(scenario).get_count("sim_response_write_applied"), 0);
}

#[test]
fn fast_clock_of_an_added_node_expires_no_request_id_when_it_gets_its_first_replica() {
    for add_ms in (START_MS..START_MS + 100).step_by(10) {
        let send_put = |time_ms: u64| {
            let request_id = format_request_id(START_WALL_MS + time_ms, time_ms.into());
            let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
            let write = Request::Write(Command { key: "key-00".into(), request_id, operation });
            (time_ms * 1000, Action::Send(NodeId(6), write))
        };
        let script = [
            create_script(1_000, Action::SetWallOffset(NodeId(6), 3_600_000)),
            create_script(add_ms, Action::AddNode),
            drain_node(add_ms, 5),
            (add_ms + 20..add_ms + 1_500).step_by(5).map(send_put).collect(),
        ];
        let mut scenario = create_idle_scenario(LEADER, &script);
        (scenario.machine_regions, scenario.delays_us) = (vec![0, 1, 2, 3, 4, 4], [[500; 5]; 5]);
        assert_passes(scenario);
    }
}

const NODES: [u32; 5] = [1, 2, 3, 4, 5];

fn set_wall_offsets(time_ms: u64, offset_ms: i64) -> Script {
    NODES
        .map(|node| create_script(time_ms, Action::SetWallOffset(NodeId(node), offset_ms)))
        .concat()
}

/// Runs `scenario` as upgrades of a range with one replica, some of which have a wrong horizon of version 1.
fn check_version_1_repairs(scenario: &Scenario) {
    let count_wrong_genesis = |seed| {
        let counters = assert_passes(Scenario {
            seed,
            replica_count: 1,
            is_upgrade: true,
            faults: vec![FaultKind::ClusterClockJump],
            fault_interval_us: u64::from(u32::MAX),
            ..scenario.clone()
        });
        counters.get_count("sim_genesis_with_wrong_clocks")
    };
    assert_ne!((0..24).map(count_wrong_genesis).sum::<u64>(), 0);
}

/// The only replica restarts while its clock is behind, so the correction is a forward jump that settles in ten minutes.
#[test]
fn repair_of_a_version_1_horizon_does_not_wait_for_a_forward_jump_to_settle() {
    let script = [
        set_wall_offsets(100, -3_600_000),
        inject_fault(5_000, &NODES, NodeFault::Kill, 100),
        set_wall_offsets(12_000, 0),
    ];
    check_version_1_repairs(&create_idle_scenario(LEADER, &script));
}

/// The clocks are ahead before the repair, so it gives up the IDs of the next hours. Only one node has the range.
#[test]
fn nodes_without_a_replica_generate_ids_after_the_times_that_a_repair_gives_up() {
    let script = [
        set_wall_offsets(100, 7_200_000),
        inject_fault(200, &NODES, NodeFault::Kill, 100),
        set_wall_offsets(8_000, 0),
    ];
    check_version_1_repairs(&Scenario {
        expiring_id_probability: 1.0,
        key_count: 12,
        ..Scenario::from_script(LEADER, script.concat())
    });
}

/// The clocks count as steady after 30 s, and the checks wait for 60 s.
#[test]
fn repair_of_a_version_1_horizon_does_not_wait_for_horizon_interval_ms() {
    let mut scenario = create_idle_scenario(LEADER, &[]);
    scenario.settings.horizon_interval_ms = 100_000;
    check_version_1_repairs(&scenario);
}

/// The frontend of the restarted node has no other time than its machine's.
#[test]
fn id_from_the_slow_clock_of_a_starting_node_is_not_answered_as_expired() {
    const OFFSET_MS: i64 = -300_000;
    let time_ms = (START_WALL_MS + 5_200).saturating_add_signed(OFFSET_MS);
    let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
    let command = Command {
        key: "key-00/removed".into(),
        request_id: format_request_id(time_ms, 1),
        operation,
    };
    let script = [
        create_script(1_000, Action::SetWallOffset(NodeId(1), OFFSET_MS)),
        inject_fault(5_000, &[1], NodeFault::Kill, 100),
        create_script(5_200, Action::SendOnce(NodeId(1), Request::Write(command))),
    ];
    let counters = run_passing_scenario(create_idle_scenario(LEADER, &script)).load_counters;
    assert_eq!(counters.get_count("local_time_refused"), 1);
}

/// The partition outlasts the request's timeout, or ends after several attempts would have been queued.
#[test]
fn id_from_the_slow_clock_of_a_starting_node_gets_no_unknown_outcome() {
    const OFFSET_MS: i64 = -300_000;
    for partition_ms in [2_500, 8_000] {
        let time_ms = (START_WALL_MS + 5_200).saturating_add_signed(OFFSET_MS);
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let request_id = format_request_id(time_ms, 1);
        let request =
            Request::Write(Command { key: "key-00/removed".into(), request_id, operation });
        let is_refused = |response: &epochkv_node::Response| {
            matches!(response, epochkv_node::Response::Refused(_))
        };
        let script = [
            create_script(1_000, Action::SetWallOffset(NodeId(1), OFFSET_MS)),
            inject_fault(5_000, &[1], NodeFault::Kill, 100),
            cut_links(5_000, &[2, 3, 4, 5], &[1], partition_ms),
            create_script(5_200, Action::CheckResponse(NodeId(1), request, is_refused)),
            send_reads(14_000..14_001, 1),
        ];
        run_passing_scenario(create_idle_scenario(LEADER, &script));
    }
}

/// Node 1 is 300 s behind, and restarts. For 8 s it reaches only node 2, whose clock has the error `peer_offset_ms`.
fn assert_first_write_beside_one_peer_is_refused(peer_offset_ms: i64) {
    const OFFSET_MS: i64 = -300_000;
    let request_id = format_request_id((START_WALL_MS + 5_200).saturating_add_signed(OFFSET_MS), 1);
    let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
    let request = Request::Write(Command { key: "key-00/removed".into(), request_id, operation });
    let is_refused =
        |response: &epochkv_node::Response| matches!(response, epochkv_node::Response::Refused(_));
    let script = [
        create_script(1_000, Action::SetWallOffset(NodeId(1), OFFSET_MS)),
        create_script(1_000, Action::SetWallOffset(NodeId(2), peer_offset_ms)),
        inject_fault(5_000, &[1, 2], NodeFault::Kill, 100),
        cut_links(5_000, &[3, 4, 5], &[1, 2], 8_000),
        create_script(5_200, Action::CheckResponse(NodeId(1), request, is_refused)),
        send_reads(14_000..14_001, 1),
    ];
    run_passing_scenario(create_idle_scenario(LEADER, &script));
}

#[test]
fn id_from_the_slow_clock_of_a_starting_node_is_refused_beside_a_peer_with_the_right_time() {
    assert_first_write_beside_one_peer_is_refused(0);
}

/// An expected failure: the only reading that the node has confirms its clock.
#[test]
#[should_panic(expected = "unexpected response Some(Unknown")]
fn id_from_the_slow_clock_of_a_starting_node_is_refused_beside_a_peer_that_is_as_slow() {
    assert_first_write_beside_one_peer_is_refused(-300_000);
}

/// The ID has expired 10 s ago, and the range's expiry time has not reached it.
#[test]
fn node_with_a_slow_clock_executes_no_id_that_has_expired_by_the_majority() {
    let request_id = format_request_id(START_WALL_MS + 5_000 - 70_000, 1);
    let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
    let command = Command { key: "key-00/removed".into(), request_id, operation };
    let script = [
        create_script(1_000, Action::SetWallOffset(NodeId(1), -300_000)),
        create_script(5_000, Action::SendOnce(NodeId(1), Request::Write(command))),
    ];
    let counters = run_passing_scenario(create_idle_scenario(LEADER, &script)).load_counters;
    assert_eq!(counters.get_count("sim_response_write_expired"), 1, "{counters:?}");
}

/// The three remaining readings have no majority for either time.
#[test]
fn slow_clock_and_stopped_nodes_execute_no_expired_id() {
    let send_write = |node_id: u32| {
        let request_id = format_request_id(START_WALL_MS + 25_000 - 70_000, node_id.into());
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let command = Command { key: "key-00/removed".into(), request_id, operation };
        create_script(25_000, Action::SendOnce(NodeId(node_id), Request::Write(command)))
    };
    let script = [
        create_script(1_000, Action::SetWallOffset(NodeId(3), -900_000)),
        inject_fault(4_000, &[2, 4], NodeFault::Kill, 24_000),
        send_write(1),
        send_write(3),
    ];
    let mut scenario = create_idle_scenario(LEADER, &script);
    scenario.duration_us = 30_000_000;
    let counters = run_passing_scenario(scenario).load_counters;
    assert_eq!(counters.get_count("sim_response_write_expired"), 2, "{counters:?}");
}

/// The frontend has the slow time until the node has its peers' next readings, and a request can be older than that.
#[test]
fn id_that_was_generated_during_a_correction_of_slow_clocks_is_not_answered_as_expired() {
    const OFFSET_MS: i64 = -400_000;
    let send_write = |time_ms: u64| {
        let unix_ms = (START_WALL_MS + time_ms).saturating_add_signed(OFFSET_MS);
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let request_id = format_request_id(unix_ms, time_ms.into());
        let command = Command { key: "key-00/removed".into(), request_id, operation };
        (time_ms * 1000, Action::SendOnce(NodeId(1), Request::Write(command)))
    };
    let script = [
        set_wall_offsets(3_000, OFFSET_MS),
        set_wall_offsets(6_500, 0),
        (6_550..7_500).step_by(50).map(send_write).collect(),
    ];
    let counters = run_passing_scenario(create_idle_scenario(LEADER, &script)).load_counters;
    assert_eq!(counters.get_count("sim_response_write_expired"), 0);
    assert_ne!(counters.get_count("local_time_refused"), 0);
}

/// The peers have never heard of a boot of node 5, so no reset of a link drops what they have queued for it.
#[test]
fn node_that_starts_late_executes_no_expired_id() {
    let request_id = format_request_id(START_WALL_MS + 35_000 - 68_000, 1);
    let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
    let command = Command { key: "key-00/removed".into(), request_id, operation };
    let script = [
        inject_fault(3_000, &[1, 2, 3, 4], NodeFault::Kill, 100),
        inject_fault(3_000, &[5], NodeFault::Kill, 25_000),
        create_script(35_000, Action::SendOnce(NodeId(5), Request::Write(command))),
    ];
    let scenario = Scenario {
        delays_us: [[80_000; 5]; 5],
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    };
    let counters = run_passing_scenario(scenario).load_counters;
    assert_eq!(counters.get_count("sim_response_write_expired"), 1, "{counters:?}");
}

/// No restarted node has an earlier time, and one slow clock of three readings looks like two fast ones.
#[test]
fn nodes_that_start_without_a_majority_for_any_time_execute_no_expired_id() {
    let send_write = |time_ms: u64, node_id: u32| {
        let random = (time_ms + u64::from(node_id)).into();
        let request_id = format_request_id(START_WALL_MS + time_ms - 70_000, random);
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let command = Command { key: "key-00/removed".into(), request_id, operation };
        create_script(time_ms, Action::SendOnce(NodeId(node_id), Request::Write(command)))
    };
    let times_ms = (5_200..7_000).step_by(50).chain([12_000, 15_000, 23_000]);
    let write_count = 2 * times_ms.clone().count() as u64;
    let script = [
        create_script(1_000, Action::SetWallOffset(NodeId(3), -900_000)),
        inject_fault(4_000, &[2, 4], NodeFault::Kill, 16_000),
        inject_fault(5_000, &[1, 3, 5], NodeFault::Kill, 100),
        times_ms
            .flat_map(|time_ms| [send_write(time_ms, 1), send_write(time_ms, 3)].concat())
            .collect(),
    ];
    let mut scenario = create_idle_scenario(LEADER, &script);
    (scenario.duration_us, scenario.settings.clock_settling_ms) = (25_000_000, 8_000);
    let counters = run_passing_scenario(scenario).load_counters;
    let counts = ["sim_response_write_expired", "sim_response_refused", "sim_response_unknown"]
        .map(|name| counters.get_count(name));
    assert!(counts[0] > 0 && counts.iter().sum::<u64>() >= write_count, "{counters:?}");
}

/// The range's only replica does not count the clock of node 5, which starts with it and so takes it for the cluster's.
#[test]
fn id_with_the_time_of_another_copyset_is_not_answered_as_expired() {
    const OFFSET_MS: i64 = -300_000;
    let request_id = format_request_id((START_WALL_MS + 8_000).saturating_add_signed(OFFSET_MS), 1);
    let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
    let command = Command { key: "key-00/removed".into(), request_id, operation };
    let script = [
        create_script(1_000, Action::SetWallOffset(NodeId(5), OFFSET_MS)),
        inject_fault(3_000, &[5], NodeFault::Kill, 100),
        create_script(8_000, Action::SendOnce(NodeId(5), Request::Write(command))),
    ];
    let scenario = Scenario { replica_count: 1, ..create_idle_scenario(LEADER, &script) };
    let counters = run_passing_scenario(scenario).load_counters;
    assert_eq!(counters.get_count("local_time_refused"), 1, "{counters:?}");
}

/// An expected failure: to the restarted nodes, the fast clock of node 3 could be the right one.
#[test]
#[should_panic(expected = "the write waits for a majority of the clocks")]
fn nodes_that_start_without_a_majority_for_any_time_execute_an_id_with_the_earlier_time() {
    const OFFSET_MS: i64 = 900_000;
    let request_id = format_request_id(START_WALL_MS + 12_000, 1);
    let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
    let command = Command { key: "key-00".into(), request_id, operation };
    let script = [
        create_script(1_000, Action::SetWallOffset(NodeId(3), OFFSET_MS)),
        inject_fault(4_000, &[2, 4], NodeFault::Kill, 16_000),
        inject_fault(5_000, &[1, 3, 5], NodeFault::Kill, 100),
        create_script(12_000, Action::Send(NodeId(1), Request::Write(command))),
    ];
    let scenario = Scenario { duration_us: 25_000_000, ..create_idle_scenario(LEADER, &script) };
    let latency_us = run_passing_scenario(scenario).scripted_requests.last().unwrap().latency_us;
    assert!(
        latency_us.is_some_and(|latency_us| latency_us < 3_000_000),
        "the write waits for a majority of the clocks"
    );
}
