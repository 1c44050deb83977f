//! A node that is full, slow or short of memory costs no more than a dead one.

use epochkv_consensus::{Epoch, NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::{Refusal, Request, Response};
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario};

use super::scripts::*;

const RANGE_COUNT: usize = 20;
const GIB: u64 = 1 << 30;

fn format_key(index: usize) -> String {
    format!("part-{index:02}")
}

/// Writes one key of each range through node 2, 50 ms apart, and checks each response.
fn check_writes(time_ms: u64, operation: &Operation, is_expected: fn(&Response) -> bool) -> Script {
    let check_write = |(index, time_ms): (usize, u64)| {
        let (key, request_id) = (format_key(index).into(), format!("write-{time_ms}").into());
        let request = Request::Write(Command { key, request_id, operation: operation.clone() });
        (time_ms * 1000, Action::CheckResponse(NodeId(2), request, is_expected))
    };
    (0..RANGE_COUNT).zip((time_ms..).step_by(50)).map(check_write).collect()
}

fn create_put(value_size: usize) -> Operation {
    let value = vec![b'v'; value_size].into();
    Operation::Put { value, condition: Condition::Always, returns_previous: false }
}

fn is_written(response: &Response) -> bool {
    matches!(response, Response::Write(_))
}

fn check_puts(time_ms: u64, value_size: usize) -> Script {
    check_writes(time_ms, &create_put(value_size), is_written)
}

fn check_deletes(time_ms: u64) -> Script {
    check_writes(time_ms, &Operation::Delete { condition: Condition::Always }, is_written)
}

fn check_refused_puts(time_ms: u64) -> Script {
    let is_full = |response: &Response| matches!(response, Response::Refused(Refusal::Full(_)));
    check_writes(time_ms, &create_put(1), is_full)
}

fn report_full_disks(time_ms: u64, nodes: &[u32], is_full: bool) -> Script {
    let report = |&node| (time_ms * 1000, Action::ReportDiskFull(NodeId(node), is_full));
    nodes.iter().map(report).collect()
}

/// Restarts `node` with `max_data_bytes`, after `down_ms`.
fn set_data_limit(time_ms: u64, node: u32, max_data_bytes: u64, down_ms: u64) -> Script {
    let set_limit = create_script(time_ms, Action::SetDataLimit(NodeId(node), max_data_bytes));
    [set_limit, inject_fault(time_ms, &[node], NodeFault::Kill, down_ms)].concat()
}

/// Returns a scenario with `RANGE_COUNT` ranges on `node_count` nodes in five regions. It records the epochs at `end_ms`.
fn create_scenario(node_count: usize, end_ms: u64, script: &[Script]) -> Scenario {
    let keys = (1..RANGE_COUNT).map(|index| format_key(index).into()).collect();
    let script = [
        send_command(100, 2, ConfigCommand::Split { keys, reason: "test".into() }),
        create_script(end_ms, Action::RecordAllEpochs),
        script.concat(),
    ];
    let mut scenario = Scenario {
        machine_regions: (0..node_count).map(|index| index % 5).collect(),
        initial_node_count: node_count,
        duration_us: (end_ms + 100) * 1000,
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    };
    scenario.settings.replacement_timeout_ms = 20_000;
    scenario
}

fn count_replicas(epochs: &[Epoch], node: u32) -> usize {
    epochs.iter().filter(|epoch| epoch.find_member(NodeId(node)).is_some()).count()
}

fn list_voter_counts(epochs: &[Epoch]) -> Vec<usize> {
    let mut counts = Vec::from_iter(epochs.iter().map(|epoch| epoch.get_named_members().len()));
    counts.dedup();
    counts
}

/// Asserts that node 1 has no replica in the last recorded epochs, and that each of them has five voters.
#[track_caller]
fn assert_node_1_is_replaced(report: &RunReport) {
    let epochs = report.recorded_epochs.rchunks(RANGE_COUNT).next().expect("epochs are recorded");
    assert_eq!((count_replicas(epochs, 1), list_voter_counts(epochs)), (0, vec![5]));
}

#[test]
fn ranges_continue_without_a_node_whose_disk_or_memory_is_full_and_then_replace_it() {
    let report_memory = |time_ms, resident_gib| {
        create_script(
            time_ms,
            Action::ReportResidentMemory(NodeId(1), resident_gib * GIB, 10 * GIB),
        )
    };
    let check_status =
        create_script(9_000, Action::CheckStatus(NodeId(1), |status| status.is_memory_short));
    for fault in [
        [report_full_disks(8_000, &[1], true), report_full_disks(40_001, &[1], false)],
        [[report_memory(8_000, 9), check_status].concat(), report_memory(40_001, 1)],
    ] {
        let script = [fault.concat(), check_puts(11_000, 100), check_puts(35_000, 100)];
        assert_node_1_is_replaced(&run_passing_scenario(create_scenario(10, 40_000, &script)));
    }
}

fn fill_disk_of_node_1() -> Script {
    [report_full_disks(8_000, &[1], true), report_full_disks(85_001, &[1], false)].concat()
}

/// Node 1 is the only node of its region, and each other region has two. Asserts that `fault` costs no range a voter.
fn assert_only_node_of_a_region_is_replaced(fault: Script) {
    let scenario = Scenario {
        machine_regions: vec![0, 1, 2, 3, 4, 1, 2, 3, 4],
        ..create_scenario(9, 85_000, &[fault])
    };
    let voter_counts = list_voter_counts(&run_passing_scenario(scenario).recorded_epochs);
    assert!(voter_counts == [5], "voter_counts {voter_counts:?}");
}

#[test]
fn only_node_of_a_region_is_replaced_if_it_is_full_and_drained() {
    assert_only_node_of_a_region_is_replaced(
        [fill_disk_of_node_1(), drain_node(30_000, 1)].concat(),
    );
}

/// An expected failure: only an operator may reduce the spread over regions.
#[test]
#[should_panic(expected = "voter_counts [4]")]
fn only_node_of_a_region_is_replaced_if_it_stays_full() {
    assert_only_node_of_a_region_is_replaced(fill_disk_of_node_1());
}

/// An expected failure, with the same cause.
#[test]
#[should_panic(expected = "voter_counts [4]")]
fn only_node_of_a_region_is_replaced_if_it_stays_slow() {
    assert_only_node_of_a_region_is_replaced(stall_node_1());
}

#[test]
fn briefly_full_disk_moves_no_replica() {
    let script = [report_full_disks(8_000, &[1], true), report_full_disks(15_000, &[1], false)];
    let report = run_passing_scenario(create_scenario(10, 40_000, &script));
    assert_eq!(report.load_counters.get_count("node_evacuated"), 0);
    assert_eq!(count_replicas(&report.recorded_epochs, 1), RANGE_COUNT / 2);
    assert_eq!(list_voter_counts(&report.recorded_epochs), [5]);
}

#[test]
fn start_with_a_briefly_full_disk_moves_no_replica() {
    let script = [
        inject_fault(7_000, &[1], NodeFault::Kill, 1_000),
        report_full_disks(8_000, &[1], true),
        report_full_disks(15_000, &[1], false),
    ];
    let report = run_passing_scenario(create_scenario(10, 40_000, &script));
    assert_eq!(report.load_counters.get_count("node_evacuated"), 0);
}

#[test]
fn node_that_starts_with_a_lastingly_full_disk_is_replaced() {
    let script = [
        inject_fault(7_000, &[1], NodeFault::Kill, 1_000),
        report_full_disks(8_000, &[1], true),
        report_full_disks(40_001, &[1], false),
    ];
    assert_node_1_is_replaced(&run_passing_scenario(create_scenario(10, 40_000, &script)));
}

/// A delete of a small value, like a resolve or the return of a hold's units, needs the reserve of every voter.
#[test]
fn member_with_an_exhausted_reserve_blocks_no_write() {
    let script = [
        create_script(4_000, Action::ReportFreeDiskSpace(NodeId(1), 0)),
        report_full_disks(4_000, &[1], true),
        check_puts(8_000, 1),
        check_deletes(10_000),
        report_full_disks(12_001, &[1], false),
    ];
    assert_passes(create_scenario(5, 12_000, &script));
}

#[test]
fn range_keeps_its_full_members_if_the_others_are_no_majority() {
    for (full_nodes, voter_count) in [(&[1, 3][..], 3), (&[1, 3, 4], 5), (&[1, 2, 3, 4, 5], 5)] {
        let script = [
            report_full_disks(4_000, full_nodes, true),
            if voter_count == 3 { check_puts(8_000, 100) } else { check_refused_puts(8_000) },
            check_deletes(10_000),
            create_script(12_000, Action::CheckReadiness(NodeId(1), voter_count == 5)),
            report_full_disks(12_001, full_nodes, false),
        ];
        let report = run_passing_scenario(create_scenario(5, 12_000, &script));
        assert_eq!(list_voter_counts(&report.recorded_epochs), [voter_count], "{full_nodes:?}");
    }
}

#[test]
fn full_members_vote_again_when_a_failure_leaves_no_majority_without_them() {
    let script = [
        report_full_disks(4_000, &[1, 3], true),
        check_puts(8_000, 100),
        inject_fault(10_000, &[4], NodeFault::Kill, 10_000),
        check_refused_puts(16_000),
        check_deletes(17_000),
        report_full_disks(20_001, &[1, 3], false),
    ];
    let report = run_passing_scenario(create_scenario(5, 19_000, &script));
    assert_eq!(list_voter_counts(&report.recorded_epochs), [4]);
}

#[test]
fn node_that_fills_and_empties_repeatedly_causes_few_switches() {
    let toggle_disk =
        |step: u64| report_full_disks(4_000 + step * 3_000, &[1], step.is_multiple_of(2));
    let script =
        [create_script(3_900, Action::RecordAllEpochs), (0..20).flat_map(toggle_disk).collect()];
    let epochs = run_passing_scenario(create_scenario(5, 64_000, &script)).recorded_epochs;
    let switch_count = epochs[RANGE_COUNT].number.0 - epochs[0].number.0;
    assert!((1..=8).contains(&switch_count), "switch_count {switch_count}");
}

/// The ranges grow to 2 MB while node 1, whose limit is 0.5 MB, is down. No node can take its replicas.
#[test]
fn node_that_returns_far_behind_stops_at_its_limit_and_catches_up_after_deletes() {
    let script = [
        set_data_limit(3_000, 1, 500_000, 7_000),
        check_puts(6_000, 100_000),
        create_script(
            20_000,
            Action::CheckStatus(NodeId(1), |status| status.data_bytes < 1_000_000),
        ),
        check_puts(20_000, 100_001),
        check_deletes(22_000),
    ];
    let mut scenario = create_scenario(5, 45_000, &script);
    scenario.settings.transfer_bytes_per_s = 400_000;
    assert_eq!(list_voter_counts(&run_passing_scenario(scenario).recorded_epochs), [5]);
}

/// The ranges grow to 2 MB while node 1 is down. It returns with memory for 0.7 MB, and is needed for every majority.
#[test]
fn node_that_a_majority_needs_fetches_no_more_than_its_memory_holds() {
    let report_memory = |time_ms, resident_bytes| {
        create_script(time_ms, Action::ReportResidentMemory(NodeId(1), resident_bytes, 100_000_000))
    };
    let script = [
        inject_fault(3_000, &[1], NodeFault::Kill, 7_000),
        check_puts(6_000, 100_000),
        inject_fault(9_000, &[4, 5], NodeFault::Kill, 30_000),
        report_memory(10_100, 97_000_000),
        create_script(25_000, Action::CheckStatus(NodeId(1), |status| status.data_bytes < 700_000)),
        report_memory(25_001, 1),
        check_puts(35_000, 1),
    ];
    assert_passes(create_scenario(5, 45_000, &script));
}

/// The ranges grow slowly from 0.4 MB to 4.4 MB. No node can take the replicas of node 1, whose limit is 0.3 MB.
#[test]
fn full_member_that_was_left_out_stores_no_further_growth() {
    let grow_values =
        |round: usize| check_puts(13_000 + 2_500 * round as u64, 30_000 + 10_000 * round);
    let script = [
        check_puts(6_000, 20_000),
        set_data_limit(8_000, 1, 300_000, 100),
        (0..20).flat_map(grow_values).collect(),
        create_script(63_000, Action::CheckStatus(NodeId(1), |status| status.data_bytes < 600_000)),
        check_deletes(64_000),
    ];
    let report = run_passing_scenario(create_scenario(5, 85_000, &script));
    assert_eq!(list_voter_counts(&report.recorded_epochs), [5]);
}

/// Node 1 stores 1 MB in 10 ranges, and then has a limit of 0.7 MB.
#[test]
fn node_above_its_limit_gives_up_only_its_excess() {
    let script = [
        check_puts(6_000, 100_000),
        set_data_limit(8_000, 1, 700_000, 100),
        check_puts(13_000, 100_000),
        create_script(50_000, Action::CheckStatus(NodeId(1), |status| status.data_bytes < 650_000)),
    ];
    let report = run_passing_scenario(create_scenario(10, 50_000, &script));
    let replica_count = count_replicas(&report.recorded_epochs, 1);
    assert!((4..=6).contains(&replica_count), "replica_count {replica_count}");
    assert_eq!(list_voter_counts(&report.recorded_epochs), [5]);
}

/// Node 6 is the only spare for node 1 that keeps five regions. It stores 1 MB, and has room for 0.5 MB more.
#[test]
fn repair_does_not_fill_its_target() {
    let script = [
        check_puts(6_000, 100_000),
        set_data_limit(8_000, 6, 1_550_000, 100),
        create_script(12_000, Action::DeclareLost(NodeId(1))),
        create_script(
            30_000,
            Action::CheckStatus(NodeId(6), |status| {
                (1_200_000..1_550_000).contains(&status.data_bytes)
            }),
        ),
        set_data_limit(30_001, 6, epochkv_node::Settings::default().max_data_bytes, 10),
    ];
    assert_passes(create_scenario(10, 30_000, &script));
}

/// As above, but node 6 has lost its data, and the moves arrive before the copies of its own replicas.
#[test]
fn repair_does_not_fill_a_target_that_is_being_rebuilt() {
    let script = [
        check_puts(6_000, 100_000),
        create_script(8_000, Action::SetDataLimit(NodeId(6), 1_550_000)),
        create_script(8_000, Action::StallBulkChannel(NodeId(6), 6_000_000)),
        inject_fault(8_000, &[6], NodeFault::Wipe, 100),
        create_script(11_000, Action::DeclareLost(NodeId(1))),
        create_script(
            30_000,
            Action::CheckStatus(NodeId(6), |status| {
                (1_000_000..1_550_000).contains(&status.data_bytes)
            }),
        ),
        set_data_limit(30_001, 6, epochkv_node::Settings::default().max_data_bytes, 10),
    ];
    assert_passes(create_scenario(10, 30_000, &script));
}

/// One range has 1.2 MB on five nodes, and the two others have a limit of 1 MB each. Asserts that `script` and the loss of a
/// member leave every range with five voters.
fn assert_large_range_is_repaired(script: Script) {
    const END_MS: u64 = 150_000;
    let create_scenario = |end_ms, script: &[Script]| {
        let script = [script.concat(), create_script(end_ms, Action::RecordAllEpochs)];
        Scenario {
            machine_regions: vec![0, 1, 2, 3, 4, 4, 4],
            initial_node_count: 7,
            ..create_idle_scenario(PinnedProtocol::Dependency, &script)
        }
    };
    let epochs = run_passing_scenario(create_scenario(5_000, &[])).recorded_epochs;
    let (members, spares): (Vec<_>, Vec<_>) =
        (5..=7).partition(|&node| count_replicas(&epochs, node) > 0);
    let set_limits = |time_ms, limit_bytes| -> Script {
        spares.iter().flat_map(|&node| set_data_limit(time_ms, node, limit_bytes, 10)).collect()
    };
    let put_value =
        |index| send_put(6_000 + 100 * index as u64, 2, format_key(index).leak(), 100_000);
    let script = [
        set_limits(5_000, 1_000_000),
        (0..12).flat_map(put_value).collect(),
        create_script(9_000, Action::DeclareLost(NodeId(members[0]))),
        script,
        set_limits(END_MS + 1, epochkv_node::Settings::default().max_data_bytes),
    ];
    let epochs = run_passing_scenario(create_scenario(END_MS, &script)).recorded_epochs;
    let voter_counts = list_voter_counts(&epochs);
    assert!(voter_counts == [5], "voter_counts {voter_counts:?}");
}

#[test]
fn repair_of_a_range_that_fits_no_node_ends_after_an_operator_has_split_it() {
    assert_large_range_is_repaired(send_command(30_000, 2, create_split("part-06")));
}

/// An expected failure: nothing splits a range that every target refuses.
#[test]
#[should_panic(expected = "voter_counts [4]")]
fn repair_of_a_range_that_fits_no_node_ends_without_an_operator() {
    assert_large_range_is_repaired(Script::new());
}

/// Nodes 1 and 6 each have one range of `FACTOR` times 1.2 MB. Node 6 has room for one, and the copy of its own takes over a minute.
fn assert_slow_own_copy_keeps_its_room<const FACTOR: u64>() {
    let first_epochs = run_passing_scenario(create_scenario(10, 7_000, &[])).recorded_epochs;
    let fill_range = |node: u32| -> Script {
        let index = first_epochs.iter().position(|epoch| epoch.find_member(NodeId(node)).is_some());
        let prefix = format_key(index.expect("each node has a replica"));
        let put_value = |offset: u64| {
            let key = format!("{prefix}-{offset}").leak();
            send_put(6_000 + 100 * offset / FACTOR + u64::from(node), 2, key, 100_000)
        };
        (0..12 * FACTOR).flat_map(put_value).collect()
    };
    let script = [
        fill_range(1),
        fill_range(6),
        create_script(8_000, Action::SetDataLimit(NodeId(6), 2_000_000 * FACTOR)),
        create_script(8_000, Action::LimitBulkChannel(NodeId(6), Some(16_000 * FACTOR))),
        inject_fault(8_000, &[6], NodeFault::Wipe, 100),
        create_script(11_000, Action::DeclareLost(NodeId(1))),
        create_script(75_000, Action::LimitBulkChannel(NodeId(6), None)),
        create_script(
            90_000,
            Action::CheckStatus(NodeId(6), |status| {
                (1_200_000 * FACTOR..2_000_000 * FACTOR).contains(&status.data_bytes)
            }),
        ),
        set_data_limit(90_001, 6, epochkv_node::Settings::default().max_data_bytes, 10),
    ];
    assert_passes(create_scenario(10, 90_000, &script));
}

#[test]
fn repair_does_not_fill_a_target_whose_own_copy_is_slow() {
    assert_slow_own_copy_keeps_its_room::<4>();
}

/// An expected failure: at 16 kB/s the node sees no progress of its own copy for 30 s.
#[test]
#[should_panic(expected = "unexpected status at 90000000 us")]
fn repair_does_not_fill_a_target_whose_own_copy_barely_progresses() {
    assert_slow_own_copy_keeps_its_room::<1>();
}

/// One range of node 1 has 400 kB, and the others are empty. Node 6 has room for it, but not for one such range per own range.
/// `faults` keep it out of those.
fn assert_repair_ends_beside_stalled_ranges(faults: Script, end_ms: u64) {
    let first_epochs = run_passing_scenario(create_scenario(10, 7_000, &[])).recorded_epochs;
    let index = first_epochs.iter().position(|epoch| epoch.find_member(NodeId(1)).is_some());
    let key = format_key(index.expect("node 1 has a replica"));
    let script = [
        send_put(6_000, 2, key.leak(), 400_000),
        set_data_limit(7_000, 6, 1_550_000, 100),
        faults,
        create_script(14_000, Action::DeclareLost(NodeId(1))),
        create_script(end_ms, Action::CheckStatus(NodeId(6), |status| status.data_bytes > 400_000)),
    ];
    assert_passes(create_scenario(10, end_ms, &script));
}

#[test]
fn repair_does_not_wait_for_ranges_in_which_its_target_is_cut_off() {
    assert_repair_ends_beside_stalled_ranges(
        cut_links(11_000, &[7, 8, 9, 10], &[6], 14_000),
        24_000,
    );
}

#[test]
fn repair_waits_only_briefly_for_ranges_that_its_target_cannot_fetch() {
    let cut = cut_links(11_000, &[7, 8, 9, 10], &[6], 110_000);
    let wipe = inject_fault(11_000, &[6], NodeFault::Wipe, 100);
    assert_repair_ends_beside_stalled_ranges([cut, wipe].concat(), 120_000);
}

/// Stops node 1 for half of the time from 8 s to 85 s.
fn stall_node_1() -> Script {
    let stall_node = |time_ms| {
        let stop = create_script(time_ms, Action::Stop(NodeId(1), 250_000));
        [stop, send_puts(time_ms + 300, &[1], 1)].concat()
    };
    (8_000..85_000).step_by(500).flat_map(stall_node).collect()
}

#[test]
fn node_that_stays_slow_is_replaced() {
    let script = [stall_node_1()];
    assert_node_1_is_replaced(&run_passing_scenario(create_scenario(10, 85_000, &script)));
}

/// Nodes 6 and 11 are the spares for node 1, and node 6 receives no copy.
#[test]
fn repair_whose_copy_does_not_progress_gets_another_target() {
    let script = [
        create_script(8_000, Action::StallBulkChannel(NodeId(6), 100_000_000)),
        inject_fault(8_000, &[1], NodeFault::Kill, 100_000),
    ];
    let report = run_passing_scenario(create_scenario(11, 107_000, &script));
    assert_ne!(report.load_counters.get_count("move_stalled"), 0);
    assert_node_1_is_replaced(&report);
}

/// As above, and node 6 receives a part every 20 to 45 s, so that each of its copies would take over two minutes.
#[test]
fn repair_whose_copy_is_slow_gets_another_target() {
    let put_value = |index: usize| {
        let key = format!("{}-{}", format_key(index % RANGE_COUNT), index / RANGE_COUNT);
        send_put(5_000 + 20 * index as u64, 2, key.leak(), 125_000)
    };
    let script = [
        (0..6 * RANGE_COUNT).flat_map(put_value).collect(),
        create_script(8_000, Action::LimitBulkChannel(NodeId(6), Some(6_000))),
        inject_fault(8_000, &[1], NodeFault::Kill, 100_000),
        create_script(107_001, Action::LimitBulkChannel(NodeId(6), None)),
    ];
    let report = run_passing_scenario(create_scenario(11, 107_000, &script));
    assert_ne!(report.load_counters.get_count("move_stalled"), 0);
    assert_node_1_is_replaced(&report);
}

/// As above, and node 6 fails long before it would count as unreachable.
#[test]
fn repair_whose_target_is_unreachable_gets_another_target() {
    let script = [
        inject_fault(8_000, &[6], NodeFault::Kill, 100_000),
        create_script(9_000, Action::DeclareLost(NodeId(1))),
    ];
    let mut scenario = create_scenario(11, 107_000, &script);
    scenario.settings.replacement_timeout_ms = 300_000;
    assert_eq!(count_replicas(&run_passing_scenario(scenario).recorded_epochs, 1), 0);
}

/// As above, and node 6 restarts before it would find its copy stalled. A short downtime causes no suspicion.
#[test]
fn repair_whose_target_restarts_during_each_copy_gets_another_target() {
    for down_ms in [10, 3_000] {
        let restart_node = |time_ms| inject_fault(time_ms, &[6], NodeFault::Kill, down_ms);
        let script = [
            create_script(8_000, Action::StallBulkChannel(NodeId(6), 130_000_000)),
            inject_fault(8_000, &[1], NodeFault::Kill, 130_000),
            (30_000..135_000).step_by(8_000).flat_map(restart_node).collect(),
        ];
        let report = run_passing_scenario(create_scenario(11, 137_000, &script));
        assert_eq!(count_replicas(&report.recorded_epochs, 1), 0, "down_ms {down_ms}");
    }
}
