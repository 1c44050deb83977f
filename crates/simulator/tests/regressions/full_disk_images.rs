//! The disk space that a member with a full disk reserves for images.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::Request;
use epochkv_simulator::{Action, FileChange, NodeFault, RunReport, Scenario};

use super::scripts::*;

const KEYS: [&str; 12] = ["m", "n", "o", "p", "q", "r", "s", "t", "u", "v", "w", "x"];

/// Cuts node 3 off from `start_ms` for 8 s, in which 12 keys are written with values of `value_size`. Node 1 is full
/// afterwards, because node 3 would not catch up beside a majority with room.
fn make_member_stale(start_ms: u64, value_size: usize) -> Script {
    let puts = (start_ms + 4_000..).step_by(100).zip(KEYS);
    [
        report_node_1_full(start_ms, false),
        report_node_1_full(start_ms + 7_950, true),
        cut_links(start_ms, &[3], &[1, 2], 8_000),
        cut_links(start_ms, &[1, 2], &[3], 8_000),
        puts.flat_map(|(time_ms, key)| send_put(time_ms, 1, key, value_size)).collect(),
    ]
    .concat()
}

fn report_node_1_full(time_ms: u64, is_full: bool) -> Script {
    create_script(time_ms, Action::ReportDiskFull(NodeId(1), is_full))
}

/// Returns whether node 3, whose disk is full from 1 s on, waits for disk space during `script`.
fn awaits_disk_space(script: &[Script]) -> bool {
    count_space_waits(&run_with_full_disk(1_000, script, 4 << 20)) > 0
}

fn count_space_waits(report: &RunReport) -> u64 {
    report.load_counters.get_count("copy_awaits_disk_space")
}

/// Runs `script`, in which the disk of node 3 is full from `full_from_ms` on.
fn run_with_full_disk(full_from_ms: u64, script: &[Script], max_log_bytes: u64) -> RunReport {
    run_passing_scenario(create_full_disk_scenario(full_from_ms, script, max_log_bytes))
}

fn create_full_disk_scenario(full_from_ms: u64, script: &[Script], max_log_bytes: u64) -> Scenario {
    let script = [
        create_script(full_from_ms, Action::ReportDiskFull(NodeId(3), true)),
        script.concat(),
        create_script(30_000, Action::ReportDiskFull(NodeId(3), false)),
        report_node_1_full(30_000, false),
    ];
    let mut scenario = Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2],
        initial_node_count: 3,
        duration_us: 30_000_000,
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    };
    scenario.settings.max_log_bytes = max_log_bytes;
    scenario
}

#[test]
fn full_member_fetches_a_large_delta_only_if_twice_its_size_is_free() {
    for (value_size, free_mib, is_waiting) in
        [(1_000_000, 50, true), (1_000_000, 60, false), (100, 0, false)]
    {
        let space = create_script(1_000, Action::ReportFreeDiskSpace(NodeId(3), free_mib << 20));
        let script = [space, make_member_stale(2_000, value_size)];
        assert_eq!(awaits_disk_space(&script), is_waiting, "free_mib {free_mib}");
    }
}

/// The second image of 12 MB needs 32 MiB, twice its size, and the 12 MB of the replica.
#[test]
fn full_member_releases_the_reservation_of_an_image_that_has_its_snapshot() {
    let script = [
        make_member_stale(2_000, 1_000_000),
        make_member_stale(17_000, 1_000_000),
        create_script(24_000, Action::ReportFreeDiskSpace(NodeId(3), 72 << 20)),
    ];
    assert!(!awaits_disk_space(&script));
}

fn split_at_keys() -> Script {
    send_command(
        100,
        1,
        ConfigCommand::Split { keys: KEYS.map(Into::into).into(), reason: "test".into() },
    )
}

/// Each of 12 ranges lacks 50 kB.
#[test]
fn full_member_limits_the_sum_of_small_deltas() {
    for (free_mib, is_waiting) in [(1, true), (20, false)] {
        let script = [
            split_at_keys(),
            create_script(1_000, Action::ReportFreeDiskSpace(NodeId(3), free_mib << 20)),
            make_member_stale(4_000, 50_000),
        ];
        assert_eq!(awaits_disk_space(&script), is_waiting, "free_mib {free_mib}");
    }
}

/// The second 12 images of 1 MB need 32 MiB, twice their size, and the 1 MB of a replica. The first 12 are only in the
/// replayed log until the start's checkpoint ends, which the slow disk delays.
#[test]
fn restarted_member_reserves_snapshot_space_for_its_log() {
    let puts = (14_000..).step_by(100).zip(KEYS);
    let script = [
        split_at_keys(),
        make_member_stale(2_000, 1_000_000),
        create_script(12_000, Action::Stop(NodeId(3), 6_000_000)),
        report_node_1_full(9_951, false),
        report_node_1_full(17_000, true),
        puts.flat_map(|(time_ms, key)| send_put(time_ms, 1, key, 1_000_000)).collect(),
        create_script(18_005, Action::ReportFreeDiskSpace(NodeId(3), 60 << 20)),
        inject_fault(18_005, &[3], NodeFault::SlowDisk, 4_000),
        create_script(23_000, Action::ReportFreeDiskSpace(NodeId(3), 60 << 20)),
        create_script(25_000, Action::Stop(NodeId(2), 4_000_000)),
        create_script(26_000, Action::Send(NodeId(1), Request::Get("x".into()))),
    ];
    let report = run_with_full_disk(18_005, &script, 512 << 20);
    assert!(count_space_waits(&report) > 0);
    assert_last_read_is_fast(&report);
}

/// Node 3 loses its replica of 12 MB with its damaged log, while nodes 1 and 2 keep a majority. The image needs 32 MiB,
/// twice its size, and twice the `max_range_bytes` of 64 MiB. Without that space, the set-aside log must stay.
#[test]
fn full_member_with_set_aside_files_rebuilds_its_replica_if_a_checkpoint_keeps_its_space() {
    for (free_mib, expected_removal_count) in [(190, 1), (175, 0), (60, 0)] {
        let puts = (100..).step_by(100).zip(KEYS);
        let script = [
            puts.flat_map(|(time_ms, key)| send_put(time_ms, 1, key, 1_000_000)).collect(),
            inject_fault(2_500, &[3], NodeFault::Kill, 5_000),
            create_script(3_000, Action::DamageFile(NodeId(3), FileChange::CorruptFirstBatch)),
            create_script(7_505, Action::ReportFreeDiskSpace(NodeId(3), free_mib << 20)),
        ];
        let report = run_with_full_disk(7_505, &script, 512 << 20);
        assert_eq!(report.load_counters.get_count("damaged_log_found"), 1);
        let removal_count = report.load_counters.get_count("set_aside_files_removed");
        assert_eq!(removal_count, expected_removal_count, "Liveness at free_mib {free_mib}");
        assert_eq!(count_space_waits(&report) > 0, removal_count == 0, "free_mib {free_mib}");
    }
}

fn send_delete((time_ms, key): (u64, &'static str)) -> Script {
    let operation = Operation::Delete { condition: Condition::Always };
    let request_id = format!("delete-{time_ms}").into();
    let command = Command { key: key.into(), request_id, operation };
    create_script(time_ms, Action::Send(NodeId(1), Request::Write(command)))
}

#[test]
fn full_member_fetches_a_rejected_delta_after_deletes_have_shrunk_it() {
    let script = [
        create_script(1_000, Action::ReportFreeDiskSpace(NodeId(3), 50 << 20)),
        make_member_stale(2_000, 1_000_000),
        (15_000..).step_by(100).zip(KEYS).flat_map(send_delete).collect(),
        create_script(25_000, Action::Stop(NodeId(2), 4_900_000)),
        send_reads(26_000..26_001, 1),
    ];
    let report = run_with_full_disk(1_000, &script, 4 << 20);
    assert!(count_space_waits(&report) > 0);
    assert_last_read_is_fast(&report);
}

/// Node 3 is left out, and lacks 2 MB with `free_mib`. After the reboot of node 2, a switch needs every member. Runs
/// `script`, and then reads.
fn read_after_reboot(free_mib: u64, script: Script) {
    let puts = (8_000..).step_by(100).zip(&KEYS[..2]);
    let script = [
        create_script(1_000, Action::ReportFreeDiskSpace(NodeId(3), free_mib << 20)),
        puts.flat_map(|(time_ms, key)| send_put(time_ms, 1, key, 1_000_000)).collect(),
        inject_fault(12_000, &[2], NodeFault::PowerLoss, 1_000),
        script,
        send_reads(20_000..20_001, 1),
    ];
    assert_last_read_is_fast(&run_with_full_disk(1_000, &script, 4 << 20));
}

#[test]
fn full_member_uses_the_reserve_of_its_log_for_a_range_that_stalls_without_it() {
    read_after_reboot(30, Script::new());
}

/// An expected failure: a member answers a switch only once it has caught up.
#[test]
#[should_panic(expected = "Liveness at latency_us")]
fn range_serves_after_a_reboot_beside_a_member_without_space_for_its_delta() {
    read_after_reboot(10, Script::new());
}

#[test]
fn confirmation_ends_the_wait_for_a_member_without_space_for_its_delta() {
    read_after_reboot(10, create_script(18_000, Action::ConfirmDisk(NodeId(2))));
}

/// The range of 12 MB shrinks by 50 kB.
#[test]
fn left_out_member_with_a_full_disk_applies_a_few_deletes() {
    let puts = (100..).step_by(100).zip(KEYS);
    let script = [
        send_put(50, 1, "a", 50_000),
        puts.flat_map(|(time_ms, key)| send_put(time_ms, 1, key, 1_000_000)).collect(),
        create_script(12_000, Action::ReportFreeDiskSpace(NodeId(3), 200 << 20)),
        create_script(
            19_000,
            Action::CheckStatus(NodeId(3), |status| status.data_bytes > 12_050_000),
        ),
        send_delete((20_000, "a")),
        create_script(
            29_000,
            Action::CheckStatus(NodeId(3), |status| status.data_bytes < 12_050_000),
        ),
    ];
    run_with_full_disk(12_000, &script, 4 << 20);
}

/// Runs `script`. Node 3 has round trips of 220 ms and no free space. From 10 s on it lacks 4 values of 1 MB in each of 12
/// ranges.
fn run_with_large_deltas(script: &[Script]) -> RunReport {
    let keys =
        KEYS.iter().flat_map(|key| (0..4).map(move |index| &*format!("{key}{index}").leak()));
    let puts = (5_000..).step_by(100).zip(keys);
    let script = [
        split_at_keys(),
        create_script(1_000, Action::ReportFreeDiskSpace(NodeId(3), 0)),
        make_member_stale(2_000, 1),
        puts.flat_map(|(time_ms, key)| send_put(time_ms, 1, key, 1_000_000)).collect(),
        script.concat(),
    ];
    let mut scenario = create_full_disk_scenario(1_000, &script, 512 << 20);
    for region in 0..2 {
        (scenario.delays_us[region][2], scenario.delays_us[2][region]) = (110_000, 110_000);
    }
    run_passing_scenario(scenario)
}

/// A probe ends at the first value, and the donor has sent the other three by then.
#[test]
fn probe_rate_includes_the_parts_that_arrive_after_a_probe_has_ended() {
    let report = run_with_large_deltas(&[]);
    let part_count = report.load_counters.get_count("image_part_discarded");
    // The first attempt of each range discards 3 parts, and the probes have 20 s at 4 MB/s.
    assert!((1..=12 * 3 + 80).contains(&part_count), "part_count {part_count}");
}

/// All 12 ranges have waiting requests, and only the delta of the last one has shrunk.
#[test]
fn probes_reach_the_last_of_many_ranges_with_waiting_requests() {
    let send_read = |(time_ms, key): (u64, &&'static str)| {
        create_script(time_ms, Action::Send(NodeId(1), Request::Get((*key).into())))
    };
    let script = [
        (13_000..).zip(["x0", "x1", "x2", "x3"]).flat_map(send_delete).collect(),
        create_script(13_500, Action::Stop(NodeId(2), 16_400_000)),
        (13_600..27_000).step_by(100).zip(KEYS.iter().cycle()).flat_map(send_read).collect(),
        send_read((27_000, &"x")),
    ];
    assert_last_read_is_fast(&run_with_large_deltas(&script));
}

/// Returns the first key of each of 1,000 ranges.
fn list_range_keys() -> impl Iterator<Item = String> {
    (0..1_000).map(|index| format!("r{index:03}"))
}

/// Node 3 of 1,000 ranges is cut off while no client writes, and node 2 stops after its return. Then reads `read_keys`.
fn run_with_empty_deltas(free_bytes: u64, read_keys: impl Iterator<Item = String>) -> RunReport {
    let keys = list_range_keys().map(Into::into).collect();
    let send_read =
        |key: String| create_script(26_000, Action::Send(NodeId(1), Request::Get(key.into())));
    let script = [
        send_command(100, 1, ConfigCommand::Split { keys, reason: "test".into() }),
        create_script(1_000, Action::ReportFreeDiskSpace(NodeId(3), free_bytes)),
        cut_links(6_000, &[3], &[1, 2], 8_000),
        cut_links(6_000, &[1, 2], &[3], 8_000),
        create_script(9_000, Action::Send(NodeId(1), Request::Get("x".into()))),
        create_script(25_000, Action::Stop(NodeId(2), 4_900_000)),
        read_keys.flat_map(send_read).collect(),
    ];
    run_with_full_disk(1_000, &script, 4 << 20)
}

fn read_after_empty_deltas(free_bytes: u64) {
    assert_last_read_is_fast(&run_with_empty_deltas(free_bytes, ["x".into()].into_iter()));
}

fn assert_all_ranges_serve_after_empty_deltas(free_bytes: u64) {
    let requests = run_with_empty_deltas(free_bytes, list_range_keys()).scripted_requests;
    let reads = requests.iter().filter(|request| request.time_us == 26_000_000);
    let fast_count = reads.filter(|read| read.latency_us.is_some_and(|us| us < 2_500_000)).count();
    assert!(fast_count == 1_000, "ranges have stalled: fast_count {fast_count}");
}

#[test]
fn all_ranges_serve_beside_a_full_member_with_20_kb_free_per_replica() {
    assert_all_ranges_serve_after_empty_deltas(20 << 20);
}

/// An expected failure: each catch-up counts as 4 KiB against half of the free space.
#[test]
#[should_panic(expected = "ranges have stalled")]
fn all_ranges_serve_beside_a_full_member_with_500_free_bytes_per_replica() {
    assert_all_ranges_serve_after_empty_deltas(500_000);
}

#[test]
fn full_member_fetches_empty_deltas_that_are_within_its_shares() {
    read_after_empty_deltas(20 << 20);
}

/// A replica's even share of the free space is smaller than the header of an image.
#[test]
fn full_member_fetches_empty_deltas_with_500_free_bytes_per_replica() {
    read_after_empty_deltas(500_000);
}

#[track_caller]
fn assert_last_read_is_fast(report: &RunReport) {
    let latency_us = report.scripted_requests.last().expect("the script has a request").latency_us;
    assert!(latency_us.is_some_and(|us| us < 2_500_000), "Liveness at latency_us {latency_us:?}");
}
