//! Moves with a slow target, a slow member, or a target whose copy does not end.

use epochkv_consensus::{Cause, NodeId};
use epochkv_control::ConfigCommand;
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario};

use super::scripts::*;

/// Stops `node` for 250 of every 500 ms, under writes through that node.
fn throttle_node(times_ms: std::ops::Range<u64>, node: u32) -> Script {
    let stop_node = |time_ms| create_script(time_ms, Action::Stop(NodeId(node), 250_000));
    let steps = times_ms.step_by(500);
    steps
        .flat_map(|time_ms| [stop_node(time_ms), send_puts(time_ms + 300, &[node], 1)].concat())
        .collect()
}

/// Returns a scenario with three replicas and three initial nodes, which records the epoch at `end_ms`.
fn create_scenario(regions: &[usize], end_ms: u64, script: &[Script]) -> Scenario {
    let script = [script.concat(), create_script(end_ms, Action::RecordEpoch)];
    let mut scenario = Scenario {
        replica_count: 3,
        machine_regions: regions.to_vec(),
        initial_node_count: 3,
        duration_us: (end_ms + 100) * 1000,
        ..create_idle_scenario(LEADER, &script)
    };
    scenario.settings.replacement_timeout_ms = 5_000;
    scenario
}

fn list_members(report: &RunReport) -> Vec<u32> {
    let epoch = report.recorded_epochs.last().expect("the script records an epoch");
    epoch.members.iter().map(|member| member.node.0).collect()
}

/// Returns a scenario with five replicas. Node 6 shares the region of node 1, and node 7 that of node 2.
fn create_seven_node_scenario(end_ms: u64, script: &[Script]) -> Scenario {
    Scenario {
        replica_count: 5,
        initial_node_count: 7,
        key_count: 8,
        initial_split_count: 3,
        ..create_scenario(&[0, 1, 2, 3, 4, 0, 1], end_ms, script)
    }
}

/// The split assigns parts to node 1. The run ends before any move times out.
#[test]
fn balancing_move_to_a_slow_node_blocks_no_repair() {
    let keys = (0..16).map(|index| format!("key-00-{index:02}").into()).collect();
    let script = [
        throttle_node(4_000..55_000, 1),
        send_command(14_000, 3, ConfigCommand::Split { keys, reason: "test".into() }),
        inject_fault(18_000, &[2], NodeFault::Kill, 40_000),
        send_command(45_000, 3, ConfigCommand::Verify),
    ];
    let report = run_passing_scenario(create_seven_node_scenario(55_000, &script));
    assert_ne!(report.load_counters.get_count("node_slow"), 0);
    assert_eq!(report.load_counters.get_count("sim_unreachable_replica_replaced"), 7);
    // The configuration log and 20 key ranges, beside the 4 verifications that exclude abandoned moves to node 2.
    let control = run_passing_scenario(create_seven_node_scenario(55_000, &script[..3]));
    let [count, control_count] =
        [&report, &control].map(|report| report.load_counters.get_count("sim_cause_verification"));
    assert_eq!(control_count, 4);
    assert_eq!(count, control_count + 21);
    assert_ne!(report.load_counters.get_count("move_refused_by_slow_node"), 0);
}

#[test]
fn slow_spare_node_replaces_an_unreachable_member() {
    let script =
        [throttle_node(4_000..40_000, 6), inject_fault(14_000, &[1], NodeFault::Kill, 30_000)];
    let report = run_passing_scenario(create_seven_node_scenario(40_000, &script));
    assert_ne!(report.load_counters.get_count("node_slow"), 0);
    assert_eq!(report.load_counters.get_count("sim_unreachable_replica_replaced"), 3);
}

/// Runs `script` after node 4 has joined the region of node 2. A copy of the key range takes about 100 s.
fn run_with_long_copy(script: &[Script]) -> RunReport {
    run_with_long_copy_in_regions(&[0, 1, 2, 1, 1], 200_000, script)
}

fn run_with_long_copy_in_regions(regions: &[usize], end_ms: u64, script: &[Script]) -> RunReport {
    let write_keys = |start_ms, value_size| {
        let keys = ["key-00", "key-01", "key-02", "key-03"].into_iter();
        let writes = keys.zip((start_ms..).step_by(200));
        writes.flat_map(|(key, time_ms)| send_put(time_ms, 1, key, value_size)).collect()
    };
    // The final checks move the range again, which needs small values.
    let script = [
        write_keys(1_000, 400_000),
        create_script(START_MS, Action::AddNode),
        script.concat(),
        write_keys(end_ms - 1_000, 1),
    ];
    let mut scenario = Scenario { key_count: 4, ..create_scenario(regions, end_ms, &script) };
    scenario.settings.transfer_bytes_per_s = 16_000;
    run_passing_scenario(scenario)
}

#[test]
fn move_with_a_long_copy_times_out_for_a_waiting_change_and_ends_later() {
    let script = [
        drain_node(3_000, 2),
        send_command(10_000, 1, ConfigCommand::Verify),
        create_script(68_000, Action::RecordEpoch),
    ];
    let report = run_with_long_copy(&script);
    assert_eq!(report.recorded_epochs[0].cause, Cause::Verification);
    assert!(!list_members(&report).contains(&2));
}

#[test]
fn repair_with_a_long_copy_keeps_its_target_when_a_spare_joins() {
    let script = [
        inject_fault(3_000, &[2], NodeFault::Kill, 200_000),
        create_script(30_000, Action::AddNode),
    ];
    let report = run_with_long_copy(&script);
    assert_eq!(report.recorded_epochs[0].reason, "replicas move from node 2 to 4");
}

/// Nodes 4 and 5 are the spares for node 2. Each pause causes a suspicion, but discards no copy.
#[test]
fn repair_with_a_long_copy_ends_although_its_targets_pause_repeatedly() {
    let pause_spares = |time_ms| inject_fault(time_ms, &[4, 5], NodeFault::Pause, 1_500);
    let script = [
        create_script(2_500, Action::AddNode),
        inject_fault(3_000, &[2], NodeFault::Kill, 300_000),
        (15_000..290_000).step_by(21_000).flat_map(pause_spares).collect(),
    ];
    let report = run_with_long_copy_in_regions(&[0, 1, 2, 1, 1], 290_000, &script);
    assert_ne!(report.load_counters.get_count("change_abandoned"), 0);
    let members = list_members(&report);
    assert!(!members.contains(&2), "members {members:?}");
}

/// The move to node 4 becomes a repair when node 2 fails. Node 5 is a spare node in a fourth region. The epoch is
/// recorded before a restarted copy could end, and before balancing moves another replica to node 5.
#[test]
fn repair_with_a_long_copy_stays_in_its_region() {
    let script = [
        create_script(2_500, Action::AddNode),
        inject_fault(3_000, &[2], NodeFault::Kill, 200_000),
        create_script(125_000, Action::RecordEpoch),
    ];
    let report = run_with_long_copy_in_regions(&[0, 1, 2, 1, 3], 200_000, &script);
    assert_eq!(report.recorded_epochs[0].reason, "replicas move from node 2 to 4");
}

/// Node 4 fails, and its repair's copy to node 2 takes over 120 s. Node 4 returns at `replacement_timeout_ms` + 70 s, when
/// that move is older than its timeout of 60 s. The last epoch is recorded 130 s later, before a restarted copy could end.
fn run_repair_with_returning_member(replacement_timeout_ms: u64, script: &[Script]) -> RunReport {
    let return_ms = replacement_timeout_ms + 70_000;
    let end_ms = return_ms + 130_000;
    let write_keys = |start_ms, value_size| {
        let keys = ["key-00", "key-01", "key-02", "key-03"].into_iter();
        let writes = keys.zip((start_ms..).step_by(200));
        writes.flat_map(|(key, time_ms)| send_put(time_ms, 1, key, value_size)).collect()
    };
    let script = [
        write_keys(1_000, 400_000),
        create_script(START_MS, Action::RecordEpoch),
        inject_fault(3_000, &[4], NodeFault::Kill, return_ms - 3_000),
        script.concat(),
        write_keys(end_ms - 1_000, 1),
    ];
    let scenario = create_scenario(&[0, 1, 2, 1], end_ms, &script);
    let mut scenario = Scenario { key_count: 4, initial_node_count: 4, ..scenario };
    // The running copies of the large values must end before the final checks.
    scenario.duration_us += 330_000_000;
    scenario.settings.transfer_bytes_per_s = 10_000;
    scenario.settings.replacement_timeout_ms = replacement_timeout_ms;
    let report = run_passing_scenario(scenario);
    assert!(report.recorded_epochs[0].find_member(NodeId(4)).is_some(), "node 4 must be a member");
    report
}

#[test]
fn repair_keeps_its_copy_when_the_failed_member_returns_briefly() {
    for replacement_timeout_ms in [20_000, 60_000] {
        let script =
            [inject_fault(replacement_timeout_ms + 72_000, &[4], NodeFault::Kill, 129_000)];
        let report = run_repair_with_returning_member(replacement_timeout_ms, &script);
        assert_eq!(
            (list_members(&report), report.load_counters.get_count("move_timed_out")),
            (vec![1, 2, 3], 0),
            "the repair times out with replacement_timeout_ms {replacement_timeout_ms}"
        );
    }
}

/// Node 4 returns at 90 s, so the move with its stalled copy times out at about 170 s.
#[test]
fn repair_times_out_for_a_waiting_change_if_the_failed_member_returns_permanently() {
    let script = [
        create_script(80_000, Action::StallBulkChannel(NodeId(2), 100_000_000)),
        send_command(100_000, 1, ConfigCommand::Verify),
        create_script(175_000, Action::RecordEpoch),
    ];
    let report = run_repair_with_returning_member(20_000, &script);
    assert_eq!(report.recorded_epochs[1].cause, Cause::Verification);
    assert!(report.recorded_epochs[1].find_member(NodeId(4)).is_some());
}

/// A range has one planned change, and the repair from node 1 to node 6 has no other target.
#[test]
fn repair_with_a_stalled_target_blocks_no_second_repair() {
    let list_final_members = |stall_us| {
        let script = [
            inject_fault(3_000, &[1], NodeFault::Kill, 200_000),
            create_script(10_000, Action::AddNode),
            create_script(10_000, Action::StallBulkChannel(NodeId(6), stall_us)),
            inject_fault(20_000, &[2], NodeFault::Kill, 183_000),
            create_script(30_000, Action::AddNode),
        ];
        let scenario = create_scenario(&[0, 1, 2, 3, 4, 0, 1], 200_000, &script);
        let scenario = Scenario { replica_count: 5, initial_node_count: 5, ..scenario };
        list_members(&run_passing_scenario(scenario))
    };
    assert_eq!(list_final_members(0), [6, 7, 3, 4, 5]);
    let members = list_final_members(191_000_000);
    assert!(!members.contains(&2), "the second failed member is not replaced: {members:?}");
}

/// Node 3 is unnamed and has postponed its catch-up when the drain starts.
#[test]
fn slow_member_catches_up_for_a_drain() {
    let script = [
        throttle_node(START_MS..40_000, 3),
        create_script(15_000, Action::AddNode),
        drain_node(15_500, 2),
    ];
    let report = run_passing_scenario(create_scenario(&[0, 1, 2, 1], 40_000, &script));
    assert_ne!(report.load_counters.get_count("node_slow"), 0);
    assert_eq!(list_members(&report), [1, 4, 3]);
}
