//! The lasting effects of wrong clocks on the times of request IDs and on their records.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_kv::{Command, Operation, WriteStatus, format_request_id_with_lifetime};
use epochkv_node::{Request, Response};
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

const KEY: &str = "key-00/removed";
const INCREMENT: Operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };

/// Sends one write through `node`, with an ID from a clock that is `offset_ms` ahead.
fn send_write(time_ms: u64, node: u32, offset_ms: i64, lifetime_s: u32) -> Script {
    let unix_ms = (START_WALL_MS + time_ms).saturating_add_signed(offset_ms);
    let request_id = format_request_id_with_lifetime(unix_ms, time_ms.into(), lifetime_s);
    let command = Command { key: KEY.into(), request_id, operation: INCREMENT };
    create_script(time_ms, Action::SendOnce(NodeId(node), Request::Write(command)))
}

/// Node 5 shares no range with the replica, whose clock may be the wrong one. A node refuses an expired ID only if the ID
/// has the node's own time.
#[test]
fn node_does_not_adopt_the_later_time_of_another_copyset() {
    const OFFSET_MS: i64 = -300_000;
    let script = [
        create_script(1_000, Action::SetWallOffset(NodeId(5), OFFSET_MS)),
        inject_fault(3_000, &[5], NodeFault::Kill, 100),
        send_write(8_000, 5, OFFSET_MS, 60),
        send_write(11_000, 5, OFFSET_MS, 60),
    ];
    let scenario = Scenario { replica_count: 1, ..create_idle_scenario(LEADER, &script) };
    let counters = run_passing_scenario(scenario).load_counters;
    assert_eq!(counters.get_count("local_time_refused"), 2, "{counters:?}");
}

#[test]
fn running_nodes_free_the_records_from_a_forward_jump_when_their_lifetime_has_elapsed() {
    const YEAR_MS: i64 = 365 * 86_400_000;
    let set_wall_offsets = |time_ms, offset_ms| -> Script {
        let set_offset = |id| create_script(time_ms, Action::SetWallOffset(NodeId(id), offset_ms));
        (1..=5).flat_map(set_offset).collect()
    };
    // A full node refuses it, because its record is permanent.
    let command = Command { key: KEY.into(), request_id: "probe".into(), operation: INCREMENT };
    let probe = Action::SendOnce(NodeId(1), Request::Write(command));
    let count_full_refusals = |probe_time_ms| {
        let script = [
            set_wall_offsets(3_000, YEAR_MS),
            (6_000..8_000)
                .step_by(2)
                .flat_map(|time_ms| send_write(time_ms, 1, YEAR_MS, 90))
                .collect(),
            set_wall_offsets(9_000, 0),
            create_script(probe_time_ms, probe.clone()),
        ];
        let mut scenario = create_idle_scenario(LEADER, &script);
        (scenario.duration_us, scenario.settings.clock_settling_ms) = (155_000_000, 20_000);
        scenario.settings.max_data_bytes = 5_000;
        run_passing_scenario(scenario).load_counters.get_count("sim_response_full")
    };
    assert_eq!([125_000, 150_000].map(count_full_refusals), [1, 0]);
}

pub(super) fn set_all_wall_offsets(time_ms: u64, offset_ms: i64) -> Script {
    let set_offset = |id| create_script(time_ms, Action::SetWallOffset(NodeId(id), offset_ms));
    (1..=5).flat_map(set_offset).collect()
}

/// The nodes have the same inputs as after a correction of slow clocks, but the ID's clock is the right one.
#[test]
fn id_from_a_right_clock_executes_before_a_wrong_forward_jump_settles() {
    let script = [set_all_wall_offsets(5_000, 300_000), send_write(10_000, 1, 0, 60)];
    let counters = run_passing_scenario(create_idle_scenario(LEADER, &script)).load_counters;
    assert_eq!(counters.get_count("sim_response_write_applied"), 2, "{counters:?}");
}

/// Returns whether any of `writes` executes, while all links have a delay of 1.5 s from 5 s to 21 s.
fn has_executed_behind_delayed_links(protocol: PinnedProtocol, writes: Script) -> bool {
    let delay_all_links = |time_ms, delay_us| -> Script {
        let links = (1..=5).flat_map(|sender| (1..=5).map(move |receiver| (sender, receiver)));
        (links.filter(|(sender, receiver)| sender != receiver))
            .map(|(sender, receiver)| Action::DelayLink(NodeId(sender), NodeId(receiver), delay_us))
            .flat_map(|action| create_script(time_ms, action))
            .collect()
    };
    let script = [delay_all_links(5_000, 1_500_000), writes, delay_all_links(21_000, 0)];
    has_executed_write(protocol, script.concat())
}

/// Returns whether any write of `script` executes.
fn has_executed_write(protocol: PinnedProtocol, script: Script) -> bool {
    has_executed_write_by(35_000, protocol, script)
}

/// Returns whether any write of `script` has executed by `time_ms`.
fn has_executed_write_by(time_ms: u64, protocol: PinnedProtocol, script: Script) -> bool {
    // A write can execute after its timeout, so a final one checks that the key is absent.
    let operation = Operation::Add { delta: 1, min: None, max: None, if_present: true };
    let command = Command { key: KEY.into(), request_id: "probe".into(), operation };
    let probe = create_script(time_ms, Action::SendOnce(NodeId(2), Request::Write(command)));
    let duration_us = (time_ms + 5_000) * 1000;
    let scenario = Scenario { duration_us, ..create_idle_scenario(protocol, &[script, probe]) };
    run_passing_scenario(scenario).load_counters.get_count("sim_response_write_unchanged") == 0
}

/// Sends a write whose ID has expired at the start of the previous second.
fn send_expired_write(time_ms: u64) -> Script {
    send_write(time_ms, 1, -61_000 - (time_ms % 1_000) as i64, 60)
}

#[test]
fn delay_on_all_links_executes_a_live_id_and_no_expired_one() {
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Dependency] {
        let expired_writes = (5_000..25_000).step_by(100).flat_map(send_expired_write).collect();
        let results = [send_write(20_000, 1, -30_000, 60), expired_writes]
            .map(|writes| has_executed_behind_delayed_links(protocol.clone(), writes));
        assert_eq!(results, [true, false], "{protocol:?}");
    }
}

#[test]
fn slow_syncs_execute_a_live_id_and_no_expired_one() {
    let stall_disks = |time_ms| inject_fault(time_ms, &[1, 2, 3, 4, 5], NodeFault::DiskStall, 690);
    let stalls: Script = (5_000..25_000).step_by(700).flat_map(stall_disks).collect();
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Dependency] {
        let expired_writes = (5_000..25_000).step_by(100).flat_map(send_expired_write).collect();
        let results = [send_write(20_000, 1, -30_000, 60), expired_writes]
            .map(|writes| has_executed_write(protocol.clone(), [stalls.clone(), writes].concat()));
        assert_eq!(results, [true, false], "{protocol:?}");
    }
}

/// Node 1 is frozen for 40 s with right wall clocks, and `restarted_nodes` restart meanwhile.
fn has_executed_after_freeze(restarted_nodes: &[u32], age_ms: i64) -> bool {
    let script = [
        inject_fault(5_000, &[1], NodeFault::Freeze, 40_000),
        (restarted_nodes.iter().zip((10_000..).step_by(7_000)))
            .flat_map(|(&node, time_ms)| inject_fault(time_ms, &[node], NodeFault::Kill, 100))
            .collect(),
        (45_100..60_000)
            .step_by(100)
            .flat_map(|time_ms| send_write(time_ms, 1, -age_ms, 20))
            .collect(),
    ];
    has_executed_write_by(65_000, PinnedProtocol::Dependency, script.concat())
}

#[test]
fn node_whose_monotonic_clock_was_stopped_executes_a_live_id_and_no_expired_one() {
    for restarted_nodes in [&[][..], &[2, 3, 4, 5]] {
        let results =
            [10_000, 22_000].map(|age_ms| has_executed_after_freeze(restarted_nodes, age_ms));
        assert_eq!(results, [true, false], "restarted_nodes {restarted_nodes:?}");
    }
}

/// Node 1 starts with a wrong clock and without links, takes a write with an ID from that clock, and is then corrected.
#[test]
fn generated_id_is_refused_as_unavailable_after_a_step_of_the_own_clock() {
    const CENTURY_MS: i64 = 100 * 365 * 86_400_000;
    for (offset_ms, is_corrected) in
        [(-120_000, true), (4_000_000, true), (CENTURY_MS, true), (CENTURY_MS, false)]
    {
        let script = [
            create_script(3_000, Action::SetWallOffset(NodeId(1), offset_ms)),
            inject_fault(3_000, &[1], NodeFault::Kill, 100),
            cut_links(3_000, &[2, 3, 4, 5], &[1], 700),
            send_write(3_500, 1, offset_ms, 60),
            create_script(
                if is_corrected { 3_600 } else { 9_000 },
                Action::SetWallOffset(NodeId(1), 0),
            ),
        ];
        let counters = run_passing_scenario(create_idle_scenario(LEADER, &script)).load_counters;
        assert_eq!(
            counters.get_count("local_time_refused"),
            1,
            "offset_ms {offset_ms}: {counters:?}"
        );
    }
}

/// Cuts the links between the `first` and the `second` nodes at 5 s.
pub(super) fn partition_nodes(first: &[u32], second: &[u32], duration_ms: u64) -> Script {
    [cut_links(5_000, first, second, duration_ms), cut_links(5_000, second, first, duration_ms)]
        .concat()
}

/// Nodes 1 to 4 lack a majority for 12 s, and node 5 returns 0.8 s after them. It has proposed an ID that lives for 2 s.
#[test]
fn proposal_that_expired_during_a_partition_does_not_execute() {
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Dependency] {
        let results = [60, 2].map(|lifetime_s| {
            let script = [
                partition_nodes(&[1, 2], &[3, 4], 12_000),
                partition_nodes(&[1, 2, 3, 4], &[5], 12_800),
                send_write(5_010, 5, 0, lifetime_s),
            ];
            has_executed_write(protocol.clone(), script.concat())
        });
        assert_eq!(results, [true, false], "{protocol:?}");
    }
}

#[test]
fn proposal_that_expired_during_a_pause_of_its_voters_does_not_execute() {
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Dependency] {
        let results = [60, 2].map(|lifetime_s| {
            let script = [
                inject_fault(5_000, &[1, 2, 3, 4], NodeFault::Pause, 12_000),
                send_write(5_010, 5, 0, lifetime_s),
            ];
            has_executed_write(protocol.clone(), script.concat())
        });
        assert_eq!(results, [true, false], "{protocol:?}");
    }
}

/// The leader has given a slot to an ID that lives for 2 s, and every closing with its report carries that slot.
#[test]
fn read_after_a_partition_waits_for_the_backlog_of_the_leader() {
    let script = [
        partition_nodes(&[2, 3], &[4, 5], 12_000),
        partition_nodes(&[2, 3, 4, 5], &[1], 12_800),
        send_write(5_010, 1, 0, 2),
        create_script(17_300, Action::Send(NodeId(2), Request::Get(KEY.into()))),
    ];
    let scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
    let report = run_passing_scenario(Scenario { duration_us: 25_000_000, ..scenario });
    let latency_us = report.scripted_requests.last().unwrap().latency_us;
    assert!(latency_us > Some(500_000), "the read precedes the expired write: {latency_us:?}");
}

/// The nodes have had no time to compare their peers' wall clocks with their monotonic ones.
#[test]
fn id_from_a_right_clock_executes_after_a_wrong_forward_jump_at_the_start() {
    for time_ms in (100..3_000).step_by(400) {
        let script = [set_all_wall_offsets(time_ms, 300_000), send_write(10_000, 1, 0, 60)];
        assert!(has_executed_write(LEADER, script.concat()), "time_ms {time_ms}");
    }
}

pub(super) fn set_wall_offsets(time_ms: u64, nodes: &[u32], offset_ms: i64) -> Script {
    let set_offset = |&id| create_script(time_ms, Action::SetWallOffset(NodeId(id), offset_ms));
    nodes.iter().flat_map(set_offset).collect()
}

#[test]
fn short_lived_id_executes_after_a_wrong_forward_jump_of_skewed_clocks() {
    for skewed_nodes in [&[1, 2][..], &[1, 2, 3, 4, 5]] {
        let script = [
            set_wall_offsets(5_000, skewed_nodes, 9_000),
            set_all_wall_offsets(10_000, 300_000),
            send_write(20_000, 1, 0, 5),
        ];
        assert!(has_executed_write(LEADER, script.concat()), "skewed_nodes {skewed_nodes:?}");
    }
}

/// The trusted time steps back by 10 s while node 5 is down, so the reference to its monotonic clock is not renewed.
#[test]
fn short_lived_id_executes_after_a_backward_step_and_a_wrong_forward_jump() {
    let script = [
        inject_fault(22_000, &[5], NodeFault::Kill, 25_000),
        set_all_wall_offsets(28_000, -10_000),
        set_all_wall_offsets(33_000, 300_000),
        send_write(38_000, 1, -10_000, 5),
    ];
    let mut scenario = create_idle_scenario(LEADER, &script);
    (scenario.duration_us, scenario.settings.clock_settling_ms) = (50_000_000, 20_000);
    let counters = run_passing_scenario(scenario).load_counters;
    assert_eq!(counters.get_count("sim_response_write_applied"), 2, "{counters:?}");
}

/// Each node is frozen for 20 s, one after the other, with right wall clocks.
#[test]
fn sequential_freezes_execute_a_live_id_and_no_expired_one() {
    let results = [10_000, 30_000].map(|age_ms| {
        let freeze_node = |node| {
            inject_fault(u64::from(node) * 28_000 - 23_000, &[node], NodeFault::Freeze, 20_000)
        };
        let script = [
            (1..=5).flat_map(freeze_node).collect::<Script>(),
            (1..=5).flat_map(|node| send_write(145_000, node, -age_ms, 20)).collect(),
        ];
        has_executed_write_by(155_000, PinnedProtocol::Dependency, script.concat())
    });
    assert_eq!(results, [true, false]);
}

/// Returns whether a read through node 2 at 17.1 s ends before 17.8 s, when the leader returns. The leader has given a slot
/// to an ID that lives for 2 s, and `outage` keeps the others from switching from 5 s to 17 s.
fn has_read_before_backlog(outage: Script) -> bool {
    let script = [
        outage,
        partition_nodes(&[2, 3, 4, 5], &[1], 12_800),
        send_write(5_010, 1, 0, 2),
        create_script(17_100, Action::Send(NodeId(2), Request::Get(KEY.into()))),
    ];
    let scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
    let report = run_passing_scenario(Scenario { duration_us: 25_000_000, ..scenario });
    report.scripted_requests.last().unwrap().latency_us.expect("the read has a result") < 700_000
}

#[test]
fn read_after_a_pause_of_the_voters_waits_for_the_backlog_of_the_leader() {
    assert!(!has_read_before_backlog(inject_fault(5_000, &[2, 3, 4, 5], NodeFault::Pause, 12_000)));
}

#[test]
fn leader_with_a_wrong_clock_orders_a_live_backlog_and_no_expired_one() {
    for offset_ms in [-30_000, 300_000] {
        let results = [60, 2].map(|lifetime_s| {
            let script = [
                set_wall_offsets(2_000, &[1], offset_ms),
                partition_nodes(&[1, 2], &[3, 4], 12_000),
                partition_nodes(&[1, 2, 3, 4], &[5], 12_800),
                send_write(5_010, 5, 0, lifetime_s),
            ];
            has_executed_write(pin_leader_to_node_1(), script.concat())
        });
        assert_eq!(results, [true, false], "offset_ms {offset_ms}");
    }
}

/// Returns whether an ID of `age_ms` that lives for 5 s executes through `node` while nodes 4 and 5 are down and the clock
/// of node 2 is `offset_ms` ahead.
fn has_executed_beside_stopped_nodes(node: u32, offset_ms: i64, age_ms: i64) -> bool {
    let script = [
        inject_fault(5_000, &[4, 5], NodeFault::Kill, 25_000),
        set_wall_offsets(12_000, &[2], offset_ms),
        send_write(16_000, node, -age_ms, 5),
    ];
    has_executed_write(LEADER, script.concat())
}

#[test]
fn slightly_slow_clock_beside_stopped_nodes_executes_no_expired_id() {
    for node in [1, 2] {
        let results =
            [0, 10_000].map(|age_ms| has_executed_beside_stopped_nodes(node, -12_000, age_ms));
        assert_eq!(results, [true, false], "node {node}");
    }
}

#[test]
fn slightly_fast_clock_beside_stopped_nodes_executes_a_short_lived_id() {
    assert!(has_executed_beside_stopped_nodes(1, 12_000, 0));
}

/// Two of three nodes run, and the clock of one is `offset_ms` ahead. A new ID that lives for 5 s must execute.
fn assert_new_id_executes_on_two_nodes(offset_ms: i64) {
    let request_id = format_request_id_with_lifetime(START_WALL_MS + 16_000, 1, 5);
    let write = Request::Write(Command { key: KEY.into(), request_id, operation: INCREMENT });
    let is_applied = |response: &Response| matches!(response, Response::Write(result) if result.status == WriteStatus::Applied);
    let script = [
        inject_fault(5_000, &[3], NodeFault::Kill, 25_000),
        set_wall_offsets(12_000, &[2], offset_ms),
        create_script(16_000, Action::CheckResponse(NodeId(1), write, is_applied)),
    ];
    assert_passes(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2],
        initial_node_count: 3,
        duration_us: 25_000_000,
        ..create_idle_scenario(LEADER, &script)
    });
}

#[test]
fn two_nodes_execute_an_id_that_is_live_by_both_clocks() {
    assert_new_id_executes_on_two_nodes(2_000);
}

/// An expected failure: either clock could be the right one.
#[test]
#[should_panic(expected = "unexpected response Some(Refused(Unavailable))")]
fn two_nodes_execute_a_live_id_that_has_expired_by_the_faster_clock() {
    assert_new_id_executes_on_two_nodes(12_000);
}

const TWO_HOURS_MS: i64 = 7_200_000;

/// Returns the counts of applied, cancelled and refused `requests`. Nodes 4 and 5 are paused from 5 s to 25 s, and node 1
/// restarts at 6 s with a clock that is `offset_ms` ahead, so no time has a majority there.
fn count_responses_after_start_with_wrong_clock(offset_ms: i64, requests: Script) -> [u64; 3] {
    let script = [
        inject_fault(5_000, &[4, 5], NodeFault::Pause, 20_000),
        set_wall_offsets(6_000, &[1], offset_ms),
        inject_fault(6_000, &[1], NodeFault::Kill, 100),
        requests,
    ];
    let scenario = Scenario { duration_us: 30_000_000, ..create_idle_scenario(LEADER, &script) };
    let counters = run_passing_scenario(scenario).load_counters;
    [
        // Every scenario applies one write of its own.
        counters.get_count("sim_response_write_applied") - 1,
        counters.get_count("sim_response_write_cancelled"),
        counters.get_count("sim_response_refused"),
    ]
}

#[test]
fn node_that_starts_with_a_slow_clock_refuses_no_live_id() {
    let request_id = format_request_id_with_lifetime(START_WALL_MS + 15_000, 1, 60);
    let resolve = Command { key: KEY.into(), request_id, operation: Operation::Resolve };
    let requests = [
        send_write(15_000, 1, 0, 60),
        create_script(15_000, Action::SendOnce(NodeId(1), Request::Write(resolve))),
    ];
    let counts = count_responses_after_start_with_wrong_clock(-TWO_HOURS_MS, requests.concat());
    assert_eq!(counts, [1, 1, 0]);
}

/// Node 2 has a confirmed time, which the fast clock of node 1 does not change.
#[test]
fn future_id_is_refused_beside_a_wrong_clock_and_paused_nodes() {
    for (offset_ms, node) in [(-TWO_HOURS_MS, 1), (-TWO_HOURS_MS, 2), (TWO_HOURS_MS, 2)] {
        let write = send_write(15_000, node, TWO_HOURS_MS, 60);
        let counts = count_responses_after_start_with_wrong_clock(offset_ms, write);
        assert_eq!(counts, [0, 0, 1], "offset_ms {offset_ms}, node {node}");
    }
}

/// The clock of node 1 steps back during its pause, so it takes the writes without a recent reading from any peer.
#[test]
fn node_whose_clock_steps_back_during_its_pause_refuses_no_live_id() {
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Dependency] {
        let script = [
            inject_fault(5_000, &[1, 2, 3, 4, 5], NodeFault::Pause, 15_000),
            set_wall_offsets(10_000, &[1], -TWO_HOURS_MS),
            (20_001..20_101)
                .step_by(10)
                .flat_map(|time_ms| send_write(time_ms, 1, 0, 60))
                .collect(),
        ];
        let scenario =
            Scenario { duration_us: 30_000_000, ..create_idle_scenario(protocol, &script) };
        let counters = run_passing_scenario(scenario).load_counters;
        assert_eq!(counters.get_count("sim_response_write_applied"), 11, "{counters:?}");
    }
}

/// Returns whether an ID of `age_ms` that lives for 5 s executes through node 1 at 175 s. Each node was frozen for 20 s,
/// one after the other until 137 s, and `later_faults` follow.
fn has_executed_after_sequential_freezes(later_faults: Script, age_ms: i64) -> bool {
    let freeze_node =
        |node| inject_fault(u64::from(node) * 28_000 - 23_000, &[node], NodeFault::Freeze, 20_000);
    let script =
        [(1..=5).flat_map(freeze_node).collect(), later_faults, send_write(175_000, 1, -age_ms, 5)];
    has_executed_write_by(185_000, PinnedProtocol::Dependency, script.concat())
}

#[test]
#[should_panic(expected = "the live ID does not execute")]
fn forward_jump_after_sequential_freezes_executes_a_short_lived_id_and_no_expired_one() {
    let [has_executed_live_id, has_executed_expired_id] = [0, 7_000].map(|age_ms| {
        has_executed_after_sequential_freezes(set_all_wall_offsets(145_000, 300_000), age_ms)
    });
    assert!(!has_executed_expired_id, "the expired ID executes");
    assert!(has_executed_live_id, "the live ID does not execute");
}

/// The second freeze of node 1 raises the offsets of all wall clocks, as a forward jump does.
#[test]
fn second_freeze_is_not_treated_as_a_forward_jump() {
    for (offset_ms, duration_ms, age_ms) in [(0, 20_000, 13_000), (300_000, 10_000, 7_000)] {
        let faults = [
            set_all_wall_offsets(145_000, offset_ms),
            inject_fault(150_000, &[1], NodeFault::Freeze, duration_ms),
        ];
        let has_executed = has_executed_after_sequential_freezes(faults.concat(), age_ms);
        assert!(!has_executed, "offset_ms {offset_ms}");
    }
}

/// Node 1 has the same inputs as with a slow clock, so it leaves the ID to node 2.
#[test]
#[should_panic(expected = "the future ID is not refused")]
fn future_id_is_refused_after_a_start_beside_a_fast_clock() {
    let script =
        [set_wall_offsets(3_000, &[2], TWO_HOURS_MS), send_write(15_000, 1, TWO_HOURS_MS, 60)];
    let counts = count_responses_after_start_with_wrong_clock(0, script.concat());
    assert_eq!(counts, [0, 0, 1], "the future ID is not refused");
}
