//! The time of deadlines under pauses, suspensions and wrong clocks.

use std::ops::RangeInclusive;

use epochkv_consensus::{NodeId, PinnedProtocol, RangeId};
use epochkv_kv::{
    Command, Condition, Expiry, ExpiryCondition, HoldAction, Lifetime, LifetimeOperation,
    OperationResult, Transaction, TransactionOperation, WriteStatus,
};
use epochkv_node::{ClusterVersion, CopyRequest, Request, Response};
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario, TransactionKind};

use super::expiry::*;
use super::scripts::*;

fn set_wall_offsets(time_ms: u64, nodes: impl IntoIterator<Item = u32>, offset_ms: i64) -> Script {
    let set_offset = |node| create_script(time_ms, Action::SetWallOffset(NodeId(node), offset_ms));
    nodes.into_iter().flat_map(set_offset).collect()
}

fn list_write_statuses(report: &RunReport) -> Vec<WriteStatus> {
    let statuses = report.scripted_responses.iter().filter_map(|response| match response {
        Some(Response::Write(result)) => Some(result.status),
        _ => None,
    });
    statuses.collect()
}

/// Each triple of adjacent nodes is fast in one run, so that one of them is the majority of the key's range.
#[test]
fn three_fast_clocks_of_ten_shorten_no_duration() {
    for first_node in 0..10 {
        for (offset_ms, restarts) in [(12_000, false), (3_600_000, true)] {
            let nodes = [0, 1, 2].map(|index| (first_node + index) % 10 + 1);
            let script = [
                send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(25_000)),
                set_wall_offsets(9_000, nodes, offset_ms),
                inject_fault(9_001, &nodes[..if restarts { 3 } else { 0 }], NodeFault::Kill, 300),
                poll_key("lock", 16_000..32_000),
            ];
            let scenario = create_leg_scenario(LEADER, &script).with_delmora_regions(2);
            assert_change_time(&run_passing_scenario(scenario), None, 30_000..31_500);
        }
    }
}

/// Node 5 takes the requests. It restarts with the other nodes of its region, whose clocks answer first.
#[test]
fn wrong_region_changes_no_deadline_in_a_full_mesh_or_a_grid() {
    for (overlay_width, offset_ms) in [(16, 600_000), (16, -600_000), (2, 600_000), (2, -600_000)] {
        let region = [2, 5, 8, 11, 14, 17];
        let script = [
            set_wall_offsets(CREATION_MS, region, offset_ms),
            inject_fault(CREATION_MS + 1, &region, NodeFault::Kill, 300),
            send_expiring_put(12_000, Expiry::from_ttl_ms(3_000)),
            poll_key("lock", 14_000..17_000),
        ];
        let mut scenario = create_leg_scenario(LEADER, &script);
        scenario.machine_regions = (0..18).map(|index| index % 3).collect();
        (scenario.initial_node_count, scenario.settings.overlay_width) = (18, overlay_width);
        (0..3).for_each(|region| scenario.delays_us[region][region] = 250);
        assert_change_time(&run_passing_scenario(scenario), None, 15_000..15_600);
    }
}

/// Most members of the configuration log are down when node 5 restarts.
#[test]
fn restarted_node_sets_deadlines_without_the_configuration_log() {
    let script = [
        inject_fault(CREATION_MS, &[1, 2, 3], NodeFault::Kill, 20_000),
        inject_fault(CREATION_MS, &[5], NodeFault::Kill, 300),
        send_expiring_put(10_000, Expiry::from_ttl_ms(3_000)),
        poll_key("lock", 12_000..15_000),
    ];
    let scenario = create_idle_scenario(LEADER, &script).with_delmora_regions(2);
    let scenario = Scenario { transactions: vec![TransactionKind::Hold], ..scenario };
    assert_change_time(&run_passing_scenario(scenario), None, 13_000..14_500);
}

/// Kills all nodes except four members of the key's range, `running_nodes`, before the cluster's first deadline.
fn assert_first_expiry_without_most_nodes(node_count: u32, running_nodes: RangeInclusive<u32>) {
    let stopped_nodes =
        Vec::from_iter((1..=node_count).filter(|node| !running_nodes.contains(node)));
    let mut requests =
        [send_expiring_put(13_000, Expiry::from_ttl_ms(3_000)), poll_key("lock", 15_000..19_000)]
            .concat();
    for (_, action) in &mut requests {
        if let Action::Send(node, _) = action {
            *node = NodeId(*running_nodes.end());
        }
    }
    let script = [inject_fault(CREATION_MS, &stopped_nodes, NodeFault::Kill, 25_000), requests];
    let scenario =
        create_idle_scenario(LEADER, &script).with_delmora_regions(node_count as usize / 5);
    let scenario = Scenario { transactions: vec![TransactionKind::Hold], ..scenario };
    assert_change_time(&run_passing_scenario(scenario), None, 16_000..17_900);
}

#[test]
fn first_deadline_needs_only_the_earlier_gossip_of_half_of_the_nodes() {
    assert_first_expiry_without_most_nodes(10, 7..=10);
}

/// A known issue: node 10 has never read half of the clocks, so it refuses the write, and the first read finds no key.
#[test]
#[should_panic(expected = "the change is outside")]
fn first_deadline_needs_only_a_majority_of_its_range() {
    assert_first_expiry_without_most_nodes(25, 7..=10);
}

#[test]
fn duration_after_a_step_of_all_clocks_ends_on_time() {
    for offset_ms in [-300_000, 300_000] {
        let script = [
            set_wall_offsets(4_000, 1..=5, offset_ms),
            send_expiring_put(10_000, Expiry::from_ttl_ms(3_000)),
            poll_key("lock", 11_000..15_000),
        ];
        assert_change_time(&run_script(LEADER, &script), None, 13_000..13_500);
    }
}

#[test]
fn duration_keeps_its_time_through_a_forward_step_of_all_clocks() {
    for step_ms in [CREATION_MS + 1_000, CREATION_MS + 5_000] {
        let script = [
            send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(15_000)),
            set_wall_offsets(step_ms, 1..=5, 300_000),
            poll_key("lock", 6_000..22_000),
        ];
        assert_change_time(&run_script(LEADER, &script), None, 20_000..20_600);
    }
}

/// The second step is wrong, and the clocks return before the deadline.
#[test]
fn duration_keeps_its_time_through_a_forward_step_after_earlier_steps() {
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(60_000)),
        set_wall_offsets(13_000, 1..=5, -20_000),
        set_wall_offsets(17_000, 1..=5, 0),
        set_wall_offsets(25_000, 1..=5, 3_600_000),
        poll_key("lock", 40_000..41_000),
        poll_key("lock", 64_000..87_000),
    ];
    // The key may keep the time of the slow clocks, because their correction has not settled either.
    assert_change_time(&run_script(LEADER, &script), None, 65_000..85_600);
}

#[test]
fn duration_keeps_its_time_through_a_forward_step_and_a_rolling_restart() {
    let restarts = (1..=5).flat_map(|node| {
        inject_fault(11_000 + 3_000 * u64::from(node), &[node], NodeFault::Kill, 300)
    });
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(35_000)),
        set_wall_offsets(10_000, 1..=5, 3_600_000),
        restarts.collect(),
        poll_key("lock", 30_000..42_000),
    ];
    assert_change_time(&run_script(LEADER, &script), None, 40_000..40_900);
}

/// The step precedes the comparison of the members' measurements with the deadline.
#[test]
fn duration_from_just_before_a_forward_step_ends_on_time_after_a_rolling_restart() {
    let restarts = (1..=5).flat_map(|node| {
        inject_fault(11_000 + 3_000 * u64::from(node), &[node], NodeFault::Kill, 300)
    });
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(35_000)),
        set_wall_offsets(CREATION_MS + 1_000, 1..=5, 60_000),
        restarts.collect(),
        poll_key("lock", 30_000..42_000),
    ];
    assert_change_time(&run_script(LEADER, &script), None, 40_000..40_900);
}

/// Node 1 appends the write after the step and 3 s late. It is the donor of the nodes that restart.
#[test]
fn late_measurement_during_a_forward_step_delays_no_expiry_after_copies() {
    let restarts = (2..=5).flat_map(|node| {
        inject_fault(8_000 + 7_000 * u64::from(node), &[node], NodeFault::Kill, 3_000)
    });
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(55_000)),
        create_script(CREATION_MS - 100, Action::Stop(NodeId(1), 3_100_000)),
        set_wall_offsets(CREATION_MS + 1_000, 1..=5, 60_000),
        restarts.collect(),
        poll_key("lock", 55_000..62_000),
    ];
    assert_change_time(&run_script(LEADER, &script), None, 60_000..60_900);
}

/// Nodes 1 to 4 are down while all clocks step by `step_ms`. Nodes 1 and 2 restart `interval_ms` after the others, at 16 s.
fn assert_end_after_outage_of_majority(step_ms: i64, interval_ms: u64, faults: Script) {
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(30_000)),
        inject_fault(9_000, &[3, 4], NodeFault::Kill, 7_000 - interval_ms),
        inject_fault(9_000, &[1, 2], NodeFault::Kill, 7_000),
        set_wall_offsets(10_000, 1..=5, step_ms),
        faults,
        poll_key("lock", 30_000..38_000),
    ];
    assert_change_time(&run_script(LEADER, &script), None, 35_000..36_500);
}

#[test]
fn duration_keeps_its_time_through_a_forward_step_while_a_majority_is_down() {
    for interval_ms in [500, 1_000, 1_500, 3_000] {
        assert_end_after_outage_of_majority(60_000, interval_ms, Vec::new());
    }
}

fn isolate_survivor() -> Script {
    [cut_links(9_000, &[5], &[1, 2, 3, 4], 17_000), cut_links(9_000, &[1, 2, 3, 4], &[5], 17_000)]
        .concat()
}

/// The control of the next test.
#[test]
fn duration_keeps_its_time_through_a_restart_of_a_majority_without_the_survivors() {
    assert_end_after_outage_of_majority(0, 0, isolate_survivor());
}

/// A known issue: the restarted majority confirms the expiry before it learns of the step.
#[test]
#[should_panic(expected = "the change is outside")]
fn duration_keeps_its_time_through_a_forward_step_that_only_unreachable_survivors_have_seen() {
    assert_end_after_outage_of_majority(60_000, 0, isolate_survivor());
}

/// The clocks step right after a write whose duration outlasts the settling. They return after a `fault` of node 5 for 12 s.
fn assert_end_after_fault_before_revert(fault: NodeFault) {
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(70_000)),
        set_wall_offsets(CREATION_MS + 1_000, 1..=5, 40_000),
        inject_fault(14_000, &[5], fault, 12_000),
        set_wall_offsets(36_000, 1..=5, 0),
        poll_key("lock", 72_000..92_000),
    ];
    let mut scenario = create_leg_scenario(LEADER, &script);
    scenario.settings.clock_settling_ms = 50_000;
    assert_change_time(&run_passing_scenario(scenario), None, 75_000..77_000);
}

#[test]
fn pause_before_a_reverted_step_extends_no_duration() {
    assert_end_after_fault_before_revert(NodeFault::Pause);
}

/// A known issue: the suspended node corrects the deadline by answers from before its suspension.
#[test]
#[should_panic(expected = "the change is outside")]
fn suspension_before_a_reverted_step_extends_no_duration() {
    assert_end_after_fault_before_revert(NodeFault::Freeze);
}

/// The clocks keep the step, or return while the nodes are down, or return before.
#[test]
fn duration_keeps_its_time_through_a_forward_step_and_a_restart_of_all_nodes() {
    for (step_ms, return_ms) in
        [(3_600_000, None), (3_600_000, Some(19_000)), (16_000, Some(14_000))]
    {
        let script = [
            send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(40_000)),
            set_wall_offsets(10_000, 1..=5, step_ms),
            return_ms.map_or(Vec::new(), |time_ms| set_wall_offsets(time_ms, 1..=5, 0)),
            inject_fault(18_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 3_000),
            inject_fault(28_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 300),
            poll_key("lock", 35_000..47_000),
        ];
        assert_change_time(&run_script(LEADER, &script), None, 45_000..45_900);
    }
}

/// All clocks step by `step_ms`, and then all nodes restart, at cluster version 5.
fn assert_end_after_restart_at_version_5(step_ms: i64) {
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(25_000)),
        set_wall_offsets(10_000, 1..=5, step_ms),
        inject_fault(14_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 300),
        poll_key("lock", 12_000..13_000),
        poll_key("lock", 24_000..32_000),
    ];
    let scenario = create_leg_scenario(LEADER, &script);
    let report = run_passing_scenario(Scenario {
        is_upgrade: true,
        genesis_version: ClusterVersion::V5,
        upgrade_start_us: scenario.duration_us,
        ..scenario
    });
    assert_change_time(&report, None, 30_000..31_500);
}

/// The control of the next test.
#[test]
fn duration_at_version_5_keeps_its_time_through_a_restart() {
    assert_end_after_restart_at_version_5(0);
}

/// An expected failure: no record and no message of version 5 has the step.
#[test]
#[should_panic(expected = "the change is outside")]
fn duration_at_version_5_keeps_its_time_through_a_forward_step_and_a_restart() {
    assert_end_after_restart_at_version_5(3_600_000);
}

#[test]
fn extension_after_a_forward_step_compares_the_remaining_times() {
    for (ttl_ms, end_ms) in [(2_000, 25_000), (15_000, 29_000)] {
        let extension = HoldAction::Extend { hold_id: "create-0".into(), ttl_ms };
        let script = [
            create_hold(CREATION_MS, 0, 20_000),
            set_wall_offsets(10_000, 1..=5, 600_000),
            send_hold_request(14_000, 0, "extend", extension),
            poll_key("leg/1", 15_000..31_000),
        ];
        assert_change_time(&run_script(LEADER, &script), Some(CAPACITY), end_ms..end_ms + 900);
    }
}

#[test]
fn conditions_after_a_forward_step_compare_the_remaining_times() {
    use ExpiryCondition::{Earlier, Later};
    for (condition, ttl_ms, end_ms) in [
        (Later, 2_000, 25_000),
        (Later, 15_000, 29_000),
        (Earlier, 2_000, 16_000),
        (Earlier, 15_000, 25_000),
    ] {
        let expiry = Expiry::from_ttl_ms(ttl_ms);
        let change = LifetimeOperation::SetExpiry { expiry, condition, returns_previous: false };
        let script = [
            send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(20_000)),
            set_wall_offsets(10_000, 1..=5, 600_000),
            send_write(14_000, "lock", change),
            poll_key("lock", 15_000..31_000),
        ];
        assert_change_time(&run_script(LEADER, &script), None, end_ms..end_ms + 900);
    }
}

/// A known issue: the key keeps the deadline of the fast clocks.
#[test]
#[should_panic(expected = "Liveness at the end: the last read is")]
fn duration_from_before_a_backward_step_ends_on_time() {
    let script = [
        set_wall_offsets(START_MS, 1..=5, 300_000),
        send_expiring_put(CREATION_MS + 5_000, Expiry::from_ttl_ms(8_000)),
        set_wall_offsets(CREATION_MS + 9_000, 1..=5, 0),
        poll_key("lock", 17_000..25_000),
    ];
    assert_change_time(&run_script(LEADER, &script), None, 18_000..19_000);
}

#[test]
fn duration_from_before_a_reverted_backward_step_ends_on_time() {
    assert_end_after_backward_step_and_return(0);
}

/// A known issue: the return counts as any forward step, so the key gets the time of the slow clocks.
#[test]
#[should_panic(expected = "Liveness at the end: the last read is")]
fn duration_from_before_an_exceeded_backward_step_ends_on_time() {
    assert_end_after_backward_step_and_return(20_000);
}

/// The clocks are 300 s slow for 5 s, and then ahead by `offset_ms`.
fn assert_end_after_backward_step_and_return(offset_ms: i64) {
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(20_000)),
        set_wall_offsets(CREATION_MS + 4_000, 1..=5, -300_000),
        set_wall_offsets(CREATION_MS + 9_000, 1..=5, offset_ms),
        poll_key("lock", 24_000..32_000),
    ];
    assert_change_time(&run_script(LEADER, &script), None, 25_000..26_000);
}

#[test]
fn duration_from_within_a_reverted_backward_step_ends_on_time() {
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(1_000)),
        set_wall_offsets(CREATION_MS + 4_000, 1..=5, -300_000),
        send_expiring_put(CREATION_MS + 8_000, Expiry::from_ttl_ms(12_000)),
        set_wall_offsets(CREATION_MS + 12_000, 1..=5, 0),
        poll_key("lock", 18_000..32_000),
    ];
    assert_change_time(&run_script(LEADER, &script), None, 25_000..26_000);
}

/// Returns a key that ends at 45 s, and a step of the clocks to 1 h that is `offset_ms` after a reboot of all nodes.
fn reboot_during_step(offset_ms: i64) -> Script {
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(40_000)),
        set_wall_offsets(10_000, 1..=5, 3_600_000),
        inject_fault(18_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 3_000),
        set_wall_offsets(19_000, 1..=5, offset_ms),
    ];
    script.concat()
}

/// The time from the step to the start, about 11 s, does not count.
#[test]
fn partial_correction_during_a_reboot_of_all_nodes_shortens_no_duration() {
    let script = [reboot_during_step(600_000), poll_key("lock", 24_000..60_000)];
    assert_change_time(&run_script(LEADER, &script), None, 45_000..58_000);
}

fn check_condition_after_reboot(offset_ms: i64, is_expected: fn(&Response) -> bool) {
    let (expiry, condition) = (Expiry::from_ttl_ms(2_000), ExpiryCondition::Later);
    let change = LifetimeOperation::SetExpiry { expiry, condition, returns_previous: false };
    let command =
        Command { key: "lock".into(), request_id: "extend".into(), operation: change.into() };
    let check = Action::CheckResponse(NodeId(5), Request::Write(command), is_expected);
    run_script(
        LEADER,
        &[
            reboot_during_step(offset_ms),
            create_script(30_000, check),
            poll_key("lock", 46_000..47_000),
        ],
    );
}

#[test]
fn condition_is_refused_after_a_reboot_of_all_nodes_during_a_step() {
    check_condition_after_reboot(3_600_000, |response| matches!(response, Response::Refused(_)));
}

#[test]
fn condition_is_answered_after_a_reboot_of_all_nodes_that_reverts_a_step() {
    check_condition_after_reboot(0, |response| matches!(response, Response::Write(_)));
}

/// A known issue: no clock has measured the step through the reboot.
#[test]
#[should_panic(expected = "Refused(")]
fn condition_is_answered_after_a_reboot_of_all_nodes_during_a_step() {
    check_condition_after_reboot(3_600_000, |response| matches!(response, Response::Write(_)));
}

#[test]
fn duration_after_a_pause_or_a_partition_of_its_origin_ends_on_time() {
    let partition = [
        cut_links(7_000, &[5], &[1, 2, 3, 4], 3_000),
        cut_links(7_000, &[1, 2, 3, 4], &[5], 3_000),
    ];
    for fault in [inject_fault(7_000, &[5], NodeFault::Pause, 3_000), partition.concat()] {
        for put_ms in [10_500, 11_500] {
            let script = [
                fault.clone(),
                send_expiring_put(put_ms, Expiry::from_ttl_ms(2_000)),
                poll_key("lock", put_ms + 1_500..put_ms + 7_000),
            ];
            assert_change_time(&run_script(LEADER, &script), None, put_ms + 2_000..put_ms + 2_700);
        }
    }
}

/// The key has 12 s left at [`RESUME_MS`].
#[test]
fn conditions_on_a_duration_compare_the_true_times() {
    use ExpiryCondition::{Earlier, Later};
    let pause = inject_fault(RESUME_MS - 8_000, &[5], NodeFault::Pause, 8_000);
    for (fault, delay_ms) in [(pause, 500), (pause_machine(8_000), 1)] {
        for (condition, ttl_ms, is_met) in [
            (Later, 16_000, true),
            (Later, 8_000, false),
            (Earlier, 16_000, false),
            (Earlier, 8_000, true),
        ] {
            let expiry = Expiry::from_ttl_ms(ttl_ms);
            let change =
                LifetimeOperation::SetExpiry { expiry, condition, returns_previous: false };
            let script = [
                send_expiring_put(
                    CREATION_MS,
                    Expiry::from_ttl_ms(RESUME_MS + 12_000 - CREATION_MS),
                ),
                fault.clone(),
                send_write(RESUME_MS + delay_ms, "lock", change),
                poll_key("lock", RESUME_MS + 5_000..RESUME_MS + 5_100),
            ];
            let expected = if is_met { WriteStatus::Applied } else { WriteStatus::ConditionFailed };
            let statuses = list_write_statuses(&run_script(LEADER, &script));
            assert!(
                statuses[3..] == [expected],
                "Response at the end: {statuses:?} for {condition:?} {ttl_ms}"
            );
        }
    }
}

/// The duration ends 20 s after [`RESUME_MS`], and its first deadline is early by the length of `pause`.
fn postpone_early_deadline(pause: Script, ttl_ms: u64) -> RunReport {
    let (expiry, condition) = (Expiry::from_ttl_ms(ttl_ms), ExpiryCondition::Later);
    let change = LifetimeOperation::SetExpiry { expiry, condition, returns_previous: false };
    let script = [
        pause,
        send_expiring_put(RESUME_MS + 1, Expiry::from_ttl_ms(20_000)),
        send_write(RESUME_MS + 1_500, "lock", change),
        poll_key("lock", RESUME_MS + 14_000..RESUME_MS + 23_000),
    ];
    run_script(LEADER, &script)
}

/// The last deadline gets no correction, so its condition is met.
#[test]
fn later_deadline_shortens_no_duration_that_started_after_a_suspension() {
    for (pause, ttl_ms) in [
        (pause_machine(8_000), 15_000),
        (pause_machine(400), 18_120),
        (pause_machine_and_kill_node(400), 18_120),
    ] {
        let report = postpone_early_deadline(pause, ttl_ms);
        assert_change_time(&report, None, RESUME_MS + 20_000..RESUME_MS + 22_000);
    }
}

#[test]
fn condition_compares_the_true_end_of_a_duration_that_started_after_a_suspension() {
    let statuses =
        &list_write_statuses(&postpone_early_deadline(pause_machine(8_000), 15_000))[3..];
    assert!(
        statuses == [WriteStatus::ConditionFailed],
        "Response at the end: the condition has {statuses:?}"
    );
}

#[test]
fn condition_compares_the_true_end_of_a_duration_that_started_after_a_short_suspension() {
    let statuses = &list_write_statuses(&postpone_early_deadline(pause_machine(400), 18_120))[3..];
    assert!(
        statuses == [WriteStatus::ConditionFailed],
        "Response at the end: the condition has {statuses:?}"
    );
}

/// A known issue: the members do not correct a deadline that is early by up to 500 ms.
#[test]
#[should_panic(expected = "the condition has Some(Applied)")]
fn condition_compares_the_true_end_of_a_duration_whose_resumed_origin_has_failed() {
    let report = postpone_early_deadline(pause_machine_and_kill_node(400), 18_120);
    let status = list_write_statuses(&report).pop();
    assert!(status == Some(WriteStatus::ConditionFailed), "the condition has {status:?}");
}

#[test]
fn transaction_reads_the_true_end_of_its_duration_after_a_suspension() {
    let (value, condition, expiry) = ("1".into(), Condition::Always, Expiry::from_ttl_ms(20_000));
    let put = LifetimeOperation::Put { value, condition, returns_previous: false, expiry };
    let operations = [put, LifetimeOperation::GetLifetime].map(|operation| TransactionOperation {
        key: "lock".into(),
        operation: operation.into(),
        is_required: true,
    });
    let transaction = Transaction {
        request_id: "id".into(),
        operations: operations.into(),
        returns_values: true,
    };
    let action = Action::Send(NodeId(5), Request::Transaction(transaction));
    let report = run_script(LEADER, &[pause_machine(8_000), create_script(RESUME_MS + 1, action)]);
    let Some(Some(Response::Transaction(result))) = report.scripted_responses.last() else {
        panic!("the responses are {:?}", report.scripted_responses)
    };
    let [_, OperationResult::Exact(read)] = &result.operations[..] else { panic!("{result:?}") };
    let deadline = read.decode_lifetime().and_then(|lifetime| lifetime.find_deadline());
    let (deadline_ms, end_ms) = (deadline.unwrap().unix_ms, START_WALL_MS + RESUME_MS + 20_000);
    assert!(
        (end_ms..end_ms + 2_000).contains(&deadline_ms),
        "Response at the end: deadline {deadline_ms}, expected {end_ms}"
    );
}

/// Returns the stored deadlines that the reads of `report` have found.
fn list_read_deadlines_ms(report: &RunReport) -> Vec<u64> {
    let deadlines = report.scripted_responses.iter().filter_map(|response| match response {
        Some(Response::Get(state)) => state.lifetime.find_deadline(),
        _ => None,
    });
    deadlines.map(|deadline| deadline.unix_ms).collect()
}

/// The reads precede the members' correction. A write that is in flight during the
/// suspension keeps its deadline.
#[test]
fn resumed_node_corrects_only_its_early_deadlines() {
    for protocol in PROTOCOLS {
        for (stop_ms, write_ms) in
            [(8_000, RESUME_MS + 1), (900, RESUME_MS + 1), (8_000, RESUME_MS - 8_005)]
        {
            let script = [
                pause_machine(stop_ms),
                send_expiring_put(write_ms, Expiry::from_ttl_ms(20_000)),
                create_hold(RESUME_MS + 2, 0, write_ms + 20_000 - RESUME_MS),
                poll_key("lock", RESUME_MS + 1_900..RESUME_MS + 1_901),
                poll_key("hold/0", RESUME_MS + 1_900..RESUME_MS + 1_901),
            ];
            let deadlines_ms = list_read_deadlines_ms(&run_script(protocol.clone(), &script));
            let end_ms = START_WALL_MS + write_ms + 20_000;
            assert!(
                deadlines_ms.len() == 2
                    && deadlines_ms
                        .iter()
                        .all(|time_ms| (end_ms..end_ms + 2_000).contains(time_ms)),
                "Response at the end: {deadlines_ms:?}, expected {end_ms} for {protocol:?} {stop_ms}"
            );
        }
    }
}

/// The holds are divided among all members, so the resumed one expires some.
#[test]
fn long_suspension_of_a_member_delays_no_expiry() {
    let script = [
        (0..16).flat_map(|index| create_hold(CREATION_MS, index, 32_000)).collect(),
        inject_fault(10_000, &[2], NodeFault::Freeze, 20_000),
        poll_key("leg/1", 35_000..44_000),
    ];
    assert_change_time(&run_script(LEADER, &script), Some(CAPACITY), 37_000..37_700);
}

/// All nodes restart before they have compared their measurements, and three of them then copy the key.
#[test]
fn restart_extends_no_duration_in_later_copies() {
    let wipes = (1..=3).flat_map(|node| {
        inject_fault(16_000 + 4_000 * u64::from(node), &[node], NodeFault::Wipe, 100)
    });
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(30_000)),
        inject_fault(CREATION_MS + 1_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 6_000),
        wipes.collect(),
        poll_key("lock", 33_000..44_000),
    ];
    let scenario = create_leg_scenario(PinnedProtocol::Timestamp, &script);
    assert_change_time(&run_passing_scenario(scenario), None, 35_000..35_700);
}

/// All nodes restart at 12 s, before they have compared their measurements. Two copy the key at once, and a third at `wipe_ms`.
fn assert_end_after_restart_and_copies(protocol: PinnedProtocol, wipe_ms: u64) {
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(30_000)),
        inject_fault(CREATION_MS + 1_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 6_000),
        inject_fault(12_100, &[1, 2], NodeFault::Wipe, 100),
        inject_fault(wipe_ms, &[3], NodeFault::Wipe, 100),
        poll_key("lock", 33_000..44_000),
    ];
    let scenario = create_leg_scenario(protocol, &script);
    assert_change_time(&run_passing_scenario(scenario), None, 35_000..35_700);
}

#[test]
fn restart_extends_no_duration_in_immediate_copies_of_a_minority() {
    assert_end_after_restart_and_copies(PinnedProtocol::Timestamp, 24_000);
}

/// A known issue: the copies get the duration that has restarted with the donors' boots. The third donor varies.
#[test]
#[should_panic(expected = "the change is outside")]
fn restart_extends_no_duration_in_immediate_copies() {
    for wipe_ms in [15_000, 14_500, 14_100] {
        for protocol in PROTOCOLS {
            assert_end_after_restart_and_copies(protocol, wipe_ms);
        }
    }
}

/// The copies precede the correction of the long suspension, and the last one gets none.
#[test]
fn copy_for_a_backup_has_the_end_of_a_duration_that_started_after_a_suspension() {
    for (pause, copy_delay_ms) in [
        (pause_machine(8_000), 1_500),
        (pause_machine(400), 150),
        (pause_machine(400), 5_000),
        (pause_machine_and_kill_node(400), 5_000),
    ] {
        let copies = (1..=5).flat_map(|node| {
            (1..=4).flat_map(move |range| {
                let request = Request::Copy(CopyRequest { range: RangeId(range), is_point: false });
                create_script(
                    RESUME_MS + copy_delay_ms,
                    Action::SendMeasured(NodeId(node), request),
                )
            })
        });
        let put = send_expiring_put(RESUME_MS + 1, Expiry::from_ttl_ms(20_000));
        // Its deadline has the Unix time at which the other duration ends.
        let reference = create_hold(CREATION_MS, 0, RESUME_MS + 20_000 - CREATION_MS);
        let report = run_script(LEADER, &[reference, pause, put, copies.collect()]);
        let (mut ends_ms, mut expected_ms) = (Vec::new(), 0);
        for response in &report.scripted_responses {
            let Some(Response::Copy(copy)) = response else { continue };
            for item in copy.store.iter_backup_items() {
                match copy
                    .measured_ends
                    .correct_item(item)
                    .record
                    .find_key_state()
                    .map(|state| state.lifetime)
                {
                    Some(Lifetime::Expiring(deadline)) => ends_ms.push(deadline.unix_ms),
                    Some(Lifetime::Hold(deadline)) => expected_ms = deadline.unix_ms,
                    _ => {}
                }
            }
        }
        // The reference includes the transit time of 16 ms.
        let is_on_time = |end_ms| (expected_ms - 16..expected_ms + 1_500).contains(end_ms);
        assert!(ends_ms.len() >= 4, "only {} copies have the key", ends_ms.len());
        assert!(
            ends_ms.iter().all(is_on_time),
            "Response at the end: {ends_ms:?}, expected {expected_ms}"
        );
    }
}

/// Node 3 is an hour ahead, and nodes 1 and 2 are down while the write waits for the time.
#[test]
fn fast_clock_in_a_bare_majority_refuses_a_deadline() {
    let (value, condition, expiry) = ("1".into(), Condition::Always, Expiry::from_ttl_ms(3_000));
    let operation = LifetimeOperation::Put { value, condition, returns_previous: false, expiry };
    let command =
        Command { key: "lock".into(), request_id: "put".into(), operation: operation.into() };
    let is_refused = |response: &Response| matches!(response, Response::Refused(_));
    let script = [
        set_wall_offsets(START_MS, [3], 3_600_000),
        inject_fault(CREATION_MS, &[1, 2], NodeFault::Kill, 12_000),
        inject_fault(CREATION_MS, &[3, 4, 5], NodeFault::Kill, 500),
        create_script(
            11_000,
            Action::CheckResponse(NodeId(5), Request::Write(command), is_refused),
        ),
        poll_key("lock", 19_000..19_100),
    ];
    run_script(LEADER, &script);
}

/// The clock of node 3 is wrong by `offset_ms`, and nodes 1 and 2 have been down for 10 s when the write arrives.
fn assert_bare_majority_sets_a_deadline(offset_ms: i64) {
    let mut script = [
        set_wall_offsets(START_MS, [3], offset_ms),
        inject_fault(CREATION_MS, &[1, 2], NodeFault::Kill, 16_000),
        inject_fault(CREATION_MS, &[3, 4, 5], NodeFault::Kill, 500),
        send_expiring_put(15_000, Expiry::from_ttl_ms(3_000)),
        // All faults end with the script.
        create_script(20_000, Action::RecordEpoch),
    ];
    for (_, action) in script.iter_mut().flatten() {
        // The client of `Send` would retry until the other nodes have returned.
        if let Action::Send(node, request) = action {
            *action = Action::SendMeasured(*node, request.clone());
        }
    }
    let report = run_script(LEADER, &script);
    let response = report.scripted_responses.last().expect("the script has requests");
    let is_applied =
        matches!(response, Some(Response::Write(result)) if result.status == WriteStatus::Applied);
    assert!(is_applied, "the deadline is refused: {response:?}");
}

/// The control of the next test.
#[test]
fn bare_majority_sets_a_deadline_beside_a_clock_that_is_10_s_behind() {
    assert_bare_majority_sets_a_deadline(-10_000);
}

/// An expected failure: every majority includes the slow clock, so the passed time is over 15 s behind the present one.
#[test]
#[should_panic(expected = "the deadline is refused")]
fn bare_majority_sets_a_deadline_beside_a_clock_that_is_20_s_behind() {
    assert_bare_majority_sets_a_deadline(-20_000);
}
