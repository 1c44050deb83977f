//! Emptied, reverted and unverified disks.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_simulator::{Action, Counters, FileChange, NodeFault, RunReport, Scenario};

use super::scripts::*;

/// The keys are on nodes 6 to 10, and the configuration log on nodes 1 to 5.
#[test]
fn key_range_waits_for_the_operator_after_two_emptied_disks_and_three_reboots() {
    let script = [
        cut_links(START_MS, &[6, 7], &[6, 7, 8, 9, 10], 100),
        send_puts(START_MS, &[6, 7], 1),
        inject_fault(START_MS + 50, &[6, 7, 8], NodeFault::PowerLoss, 100),
        inject_fault(START_MS + 50, &[9, 10], NodeFault::Wipe, 100),
    ];
    let counters = assert_passes(create_ten_node_scenario(&script));
    assert_ne!(counters.get_count("closing_awaits_confirmation"), 0);
    assert_eq!(counters.get_count("sim_disk_confirmed"), 3);
}

/// Nodes 1 to 3 acknowledge a write, and node 3, the only one that keeps it, returns last.
#[test]
fn two_rolled_back_holders_wait_for_the_third() {
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Dependency, PinnedProtocol::Timestamp]
    {
        let script = [
            [1, 2].map(|node| create_script(START_MS, Action::Backup(NodeId(node)))).concat(),
            inject_fault(START_MS, &[4, 5], NodeFault::Kill, 4_100),
            send_puts(START_MS + 3_000, &[1], 1),
            inject_fault(START_MS + 4_000, &[1, 2], NodeFault::PowerLoss, 100),
            inject_fault(START_MS + 4_000, &[1, 2], NodeFault::Rollback, 100),
            inject_fault(START_MS + 4_000, &[3], NodeFault::Kill, 8_000),
            send_reads(START_MS + 8_000..START_MS + 8_001, 4),
        ];
        let scenario = create_idle_scenario(protocol, &script);
        assert_passes(Scenario { duration_us: 16_000_000, ..scenario });
    }
}

#[test]
fn configuration_log_waits_for_the_operator_after_two_emptied_disks_and_three_reboots() {
    let script = [
        cut_links(START_MS, &[1, 2], &[1, 2, 3, 4, 5], 100),
        send_puts(START_MS, &[1, 2], 1),
        inject_fault(START_MS + 50, &[1, 2, 3], NodeFault::PowerLoss, 100),
        inject_fault(START_MS + 50, &[4, 5], NodeFault::Wipe, 100),
    ];
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert_ne!(counters.get_count("closing_awaits_confirmation"), 0);
    assert_eq!(counters.get_count("sim_disk_confirmed"), 3);
}

#[test]
fn undecidable_closing_waits_for_the_operator() {
    let script = [
        cut_links(START_MS, &[1, 2], &[3, 4, 5], 100),
        cut_links(START_MS, &[3, 4], &[1, 2, 5], 100),
        send_puts(START_MS, &[1, 3], 1),
        inject_fault(START_MS + 50, &[1, 2, 3, 4, 5], NodeFault::PowerLoss, 100),
    ];
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert_eq!(counters.get_count("sim_disk_confirmed_for_undecidable_closing"), 5);
}

#[test]
fn two_replicas_with_dropped_frames_wait_for_the_fifth() {
    check_two_damaged_last_frames(false, "log_frame_dropped", false);
}

#[test]
fn two_replicas_with_dropped_frames_wait_for_the_fifth_before_an_upgrade() {
    check_two_damaged_last_frames(false, "log_frame_dropped", true);
}

#[test]
fn two_replicas_with_damaged_synced_frames_wait_for_the_fifth() {
    check_two_damaged_last_frames(true, "damaged_log_found", false);
}

/// Nodes 2 and 3 lose their votes for an acknowledged write, and node 1, which has it, returns last.
fn check_two_damaged_last_frames(
    has_synced_position: bool,
    expected_event: &str,
    is_upgrade: bool,
) {
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Dependency] {
        let damage_vote = |node| {
            let cut = Action::CutLinkAfterFrame(NodeId(1), NodeId(node), 2_000, 400_000);
            let damage = Action::DamageFile(NodeId(node), FileChange::CorruptLastBatch);
            let removal = Action::DamageFile(NodeId(node), FileChange::Remove("synced-position"));
            let damages = (!has_synced_position).then_some(removal).into_iter().chain([damage]);
            let damages = damages.flat_map(|action| create_script(START_MS + 150, action));
            [create_script(START_MS, cut), damages.collect()].concat()
        };
        let script = [
            cut_links(START_MS, &[1, 2, 3], &[4, 5], 400),
            cut_links(START_MS, &[2, 3], &[2, 3], 400),
            damage_vote(2),
            damage_vote(3),
            send_put(START_MS + 1, 1, "key-00", 2_000),
            inject_fault(START_MS + 100, &[1], NodeFault::PowerLoss, 8_000),
            inject_fault(START_MS + 100, &[2, 3, 4, 5], NodeFault::PowerLoss, 100),
            create_script(7_000, Action::Salvage([2, 4, 5].map(NodeId).into())),
            create_script(7_000, Action::Salvage([2, 3, 4, 5].map(NodeId).into())),
            send_reads(8_000..8_001, 4),
        ];
        let scenario = create_idle_scenario(protocol, &script);
        let scenario = match is_upgrade {
            true => Scenario {
                is_upgrade,
                genesis_version: epochkv_node::ClusterVersion::V3,
                upgrade_start_us: 12_000_000,
                ..scenario
            },
            false => scenario,
        };
        let counters = assert_passes(Scenario { duration_us: 12_000_000, ..scenario });
        assert_eq!(counters.get_count(expected_event), 2);
        assert_eq!(counters.get_count("sim_salvage_complete"), 0);
    }
}

#[test]
fn backup_from_before_an_emptied_disk_is_not_trusted() {
    let script = [
        create_script(9_000, Action::Backup(NodeId(1))),
        inject_fault(10_000, &[1], NodeFault::PowerLoss, 100),
        inject_fault(10_000, &[1], NodeFault::Wipe, 100),
        inject_fault(12_000, &[1], NodeFault::Rollback, 100),
    ];
    let mut counters = Counters::default();
    // The seed decides whether the rollback comes with a reboot.
    for seed in 0..8 {
        counters.add_all(
            &assert_passes(Scenario { seed, ..Scenario::from_script(LEADER, script.concat()) }).0,
        );
    }
    assert_eq!(counters.get_count("boot_trusted"), 0);
    assert_ne!(counters.get_count("rollback_detected_by_epoch"), 0);
}

#[test]
fn node_reverted_with_its_marker_closes_no_epoch_with_two_stale_members() {
    let script = [
        inject_fault(START_MS, &[3], NodeFault::Revert, 100),
        cut_links(7_000, &[1, 2, 3], &[4, 5], 600),
        send_puts(7_000, &[1], 1),
        inject_fault(7_300, &[3], NodeFault::Revert, 400),
        inject_fault(7_300, &[4, 5], NodeFault::Kill, 400),
        inject_fault(7_300, &[1, 2], NodeFault::Kill, 8_000),
        send_reads(14_000..14_100, 4),
    ];
    let scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
    let counters = assert_passes(Scenario { duration_us: 16_000_000, ..scenario });
    assert_eq!(counters.get_count("sim_machine_reverted"), 1);
    assert_ne!(counters.get_count("rollback_detected_by_epoch"), 0);
}

/// Nodes 3 and 4 vote for a write from empty directories, and return to their volumes, which hold the range before
/// its split. Node 5 has the only copy of the write.
#[test]
fn remounted_nodes_with_many_boots_are_unusable_in_the_parts_of_a_split() {
    for boot_count in [20, 1_030] {
        let script = [
            inject_fault(START_MS, &[3, 4], NodeFault::Kill, 100),
            [3, 4].map(|node| create_script(START_MS, Action::Backup(NodeId(node)))).concat(),
            inject_fault(START_MS, &[3, 4], NodeFault::Wipe, 100),
            send_command(8_000, 1, create_split("key-06")),
            inject_fault(12_000, &[1, 2], NodeFault::Kill, 5_000),
            send_puts(16_000, &[5], 1),
            inject_fault(16_900, &[5], NodeFault::Kill, 10_000),
            [3, 4]
                .map(|node| create_script(16_900, Action::RemountVolume(NodeId(node), 100_000)))
                .concat(),
            send_reads(25_000..25_020, 1),
        ];
        let counters = assert_passes(Scenario {
            earlier_boot_counts: vec![0, 0, boot_count, 20],
            duration_us: 28_000_000,
            ..create_idle_scenario(LEADER, &script)
        });
        assert_ne!(counters.get_count("rollback_detected_by_epoch"), 0);
    }
}

/// Node 3 has missed a switch, and learns of it only after the confirmation.
#[test]
fn confirmation_of_a_disk_outlasts_its_catch_up() {
    let script = [
        inject_fault(START_MS, &[3], NodeFault::PowerLoss, 5_000),
        inject_fault(6_000, &[1, 2], NodeFault::PowerLoss, 1_000),
        inject_fault(6_000, &[4, 5], NodeFault::PowerLoss, 20_000),
        cut_links(6_000, &[1, 2], &[3], 3_000),
        [1, 2, 3].map(|node| create_script(8_000, Action::ConfirmDisk(NodeId(node)))).concat(),
        send_reads(18_000..18_020, 1),
    ];
    let scenario = create_idle_scenario(LEADER, &script);
    assert_last_request_is_answered(Scenario { duration_us: 20_000_000, ..scenario });
}

/// The keys are on nodes 6 to 10. The backoffs have saturated, so only node 6 starts ballots.
#[test]
fn range_whose_sealer_missed_a_declaration_of_lost_nodes_serves_after_a_confirmation() {
    let fence_nodes =
        |(node, lost)| create_script(30_000, Action::Fence(NodeId(node), NodeId(lost)));
    let script = [
        inject_fault(START_MS, &[6, 7, 8], NodeFault::PowerLoss, 100),
        inject_fault(START_MS, &[9, 10], NodeFault::PowerLoss, 50_000),
        [(7, 9), (7, 10), (8, 9), (8, 10)].map(fence_nodes).concat(),
        [6, 7, 8].map(|node| create_script(40_000, Action::ConfirmDisk(NodeId(node)))).concat(),
        send_reads(49_000..49_020, 7),
        [9, 10].map(|node| create_script(50_000, Action::DeclareLost(NodeId(node)))).concat(),
    ];
    let counters = assert_last_request_is_answered(Scenario {
        machine_regions: (0..10).map(|index| index % 5).collect(),
        initial_node_count: 10,
        ..create_idle_scenario(pin_leader_to_node_1(), &script)
    });
    let report_count = counters.get_count("closing_awaits_confirmation");
    assert!(report_count > 0, "Liveness at 40 s: no sealer has requested a confirmation");
    assert_eq!(counters.get_count("sim_disk_confirmed"), 0);
}

#[test]
fn stale_and_foreign_markers_on_all_nodes_leave_the_data_usable() {
    for fault in [NodeFault::StaleMarker, NodeFault::ForeignMarker, NodeFault::UnmountedStart] {
        let script = [3_000, 7_000].map(|ms| inject_fault(ms, &[1, 2, 3, 4, 5], fault, 100));
        let counters = assert_passes(Scenario::from_script(LEADER, script.concat()));
        let expected_count = if fault == NodeFault::UnmountedStart { 0 } else { 10 };
        assert_eq!(counters.get_count("boot_unverified"), expected_count, "{fault:?}");
    }
}

/// The closing names boots that 25 later ones follow before it is executed. Only three trusted members can then close
/// its successor.
#[test]
fn replica_stays_trusted_when_a_switch_outlasts_25_restarts() {
    let all = [1, 2, 3, 4, 5];
    let first_restart = inject_fault(5_000, &all, NodeFault::Kill, 100);
    let create_scenario = |script: &[Script]| create_idle_scenario(pin_leader_to_node_1(), script);
    let switch_ms =
        find_switch_time_ms(create_scenario(std::slice::from_ref(&first_restart)), 5_000..9_000);
    let mut counters = Counters::default();
    for cut_ms in (switch_ms - 30..switch_ms).step_by(5) {
        let restart_nodes =
            |index: u64| inject_fault(cut_ms + 50 * index, &[1, 2, 3], NodeFault::Kill, 20);
        let script = [
            first_restart.clone(),
            cut_links(cut_ms, &all, &all, 2_000),
            inject_fault(cut_ms + 50, &[4, 5], NodeFault::Kill, 20_000),
            (1..=25).flat_map(restart_nodes).collect(),
            send_reads(20_000..20_020, 1),
        ];
        counters.add_all(&assert_last_request_is_answered(create_scenario(&script)).0);
    }
    assert_ne!(counters.get_count("closing_adopted"), 0);
}

/// Only node 3 remembers how far node 1 had written before its rollback, and it is cut off until node 1 is repaired and
/// has restarted. Nodes 1 to 3 are then the only majority.
#[test]
fn late_report_of_a_repaired_rollback_leaves_a_trusted_replica_usable() {
    let writes = (3_000..6_000).step_by(10).flat_map(|time_ms| send_puts(time_ms, &[1], 1));
    let script = [
        create_script(2_500, Action::Backup(NodeId(1))),
        writes.collect(),
        cut_links(7_000, &[3], &[1, 2, 4, 5], 8_000),
        cut_links(7_000, &[1, 2, 4, 5], &[3], 8_000),
        inject_fault(7_100, &[2, 4, 5], NodeFault::Kill, 100),
        inject_fault(7_100, &[1], NodeFault::PowerLoss, 100),
        inject_fault(7_100, &[1], NodeFault::Rollback, 100),
        inject_fault(14_000, &[1], NodeFault::Kill, 100),
        inject_fault(14_000, &[4, 5], NodeFault::Kill, 20_000),
        send_reads(26_000..26_020, 1),
    ];
    let counters =
        assert_last_request_is_answered(create_idle_scenario(pin_leader_to_node_1(), &script));
    assert_ne!(counters.get_count("rollback_detected_by_peer"), 0);
}

/// Only node 3 remembers how far node 1 had written. Its report is lost with the link: in a long one-way partition, or
/// in a restart of node 1, whose log has by then passed the reported position again.
#[test]
fn report_of_a_rollback_is_repeated_after_a_link_reset() {
    check_repeated_report_of_a_rollback(|scenario| scenario);
}

#[test]
fn report_of_a_rollback_counts_after_a_restart_before_an_upgrade() {
    check_repeated_report_of_a_rollback(|scenario| Scenario {
        is_upgrade: true,
        genesis_version: epochkv_node::ClusterVersion::V3,
        upgrade_start_us: scenario.duration_us,
        ..scenario
    });
}

fn check_repeated_report_of_a_rollback(adapt_scenario: impl Fn(Scenario) -> Scenario) {
    let send_writes = |times_ms: std::ops::Range<u64>| -> Script {
        times_ms.step_by(20).flat_map(|time_ms| send_puts(time_ms, &[2], 1)).collect()
    };
    for (cut_ms, restarted_nodes) in [(35_000, &[][..]), (8_000, &[1])] {
        let script = [
            create_script(2_500, Action::Backup(NodeId(1))),
            send_writes(3_000..3_400),
            cut_links(7_000, &[3], &[1], cut_ms),
            inject_fault(7_100, &[2, 4, 5], NodeFault::Kill, 100),
            inject_fault(7_100, &[1], NodeFault::PowerLoss, 100),
            inject_fault(7_100, &[1], NodeFault::Rollback, 100),
            send_writes(11_000..13_500),
            inject_fault(14_000, restarted_nodes, NodeFault::Kill, 100),
        ];
        let scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        let scenario = Scenario { duration_us: (9_000 + cut_ms) * 1000, ..scenario };
        let counters = assert_passes(adapt_scenario(scenario));
        assert_eq!(counters.get_count("rollback_detected_by_peer"), 1, "cut_ms {cut_ms}");
    }
}

#[test]
fn late_report_of_an_emptied_disk_does_not_reject_the_rebuilt_log() {
    let script = [
        cut_links(6_000, &[3], &[1, 2, 4, 5], 4_000),
        cut_links(6_000, &[1, 2, 4, 5], &[3], 4_000),
        inject_fault(6_500, &[1], NodeFault::PowerLoss, 100),
        inject_fault(6_500, &[1], NodeFault::Wipe, 100),
        inject_fault(9_000, &[1], NodeFault::PowerLoss, 100),
    ];
    let mut scenario = Scenario::from_script(LEADER, script.concat());
    scenario.duration_us = 12_000_000;
    assert_eq!(assert_passes(scenario).get_count("rollback_detected_by_peer"), 0);
}

/// An expected failure: node 1 cannot tell whether the boot that node 5 reports preceded its log or continued it.
#[test]
#[should_panic(expected = "Liveness at 24000000 us: no result")]
fn late_report_of_an_emptied_disk_leaves_a_bare_majority_available() {
    check_bare_majority_after_late_report(NodeFault::Wipe);
}

#[test]
fn late_report_of_an_intact_disk_leaves_a_bare_majority_available() {
    check_bare_majority_after_late_report(NodeFault::Kill);
}

/// Node 5 is partitioned from before the `fault` of node 1 until that node has recovered and restarted again. Nodes 1, 4
/// and 5 are then the only majority.
fn check_bare_majority_after_late_report(fault: NodeFault) {
    let writes = (3_000..6_000).step_by(10).flat_map(|time_ms| send_puts(time_ms, &[1], 1));
    let script = [
        writes.collect(),
        cut_links(7_000, &[5], &[1, 2, 3, 4], 8_000),
        cut_links(7_000, &[1, 2, 3, 4], &[5], 8_000),
        inject_fault(7_100, &[1], fault, 100),
        inject_fault(14_000, &[1], NodeFault::Kill, 100),
        inject_fault(14_000, &[2, 3], NodeFault::Kill, 20_000),
        send_reads(24_000..24_020, 1),
    ];
    let scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
    assert_eq!(assert_last_request_is_answered(scenario).get_count("marker_distrusted"), 0);
}

/// Writes 12 MB. A small image would arrive before a full member monitors the voters, which the postponement requires.
fn send_large_puts() -> Script {
    let keys = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
    let puts = (100..).step_by(100).zip(keys);
    puts.flat_map(|(time_ms, key)| send_put(time_ms, 1, key, 1_000_000)).collect()
}

/// Node 3 returns with an emptied directory on a disk that stays full until the end of the script, so it postpones the
/// key range. `faults` follow at 14 s, and a read at 22 s.
fn run_with_full_member_until(faults: Script, duration_us: u64) -> RunReport {
    let script = [
        send_large_puts(),
        inject_fault(2_500, &[3], NodeFault::Wipe, 5_000),
        create_script(7_505, Action::ReportDiskFull(NodeId(3), true)),
        faults,
        send_reads(22_000..22_001, 1),
        create_script(duration_us / 1_000, Action::ReportDiskFull(NodeId(3), false)),
    ];
    run_passing_scenario(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2],
        initial_node_count: 3,
        duration_us,
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    })
}

fn run_with_full_member(faults: Script) -> RunReport {
    run_with_full_member_until(faults, 30_000_000)
}

/// Returns whether the emptied member has answered a switch of the key range, which it does only once it holds the replica.
fn has_full_member_answered(report: &RunReport) -> bool {
    report.load_counters.get_count("closing_awaits_confirmation") > 0
}

#[test]
fn full_member_fetches_its_replica_after_a_reboot_of_a_voter() {
    let reboot = inject_fault(14_000, &[2], NodeFault::PowerLoss, 100);
    let confirmation = create_script(20_000, Action::ConfirmDisk(NodeId(2)));
    let report = run_with_full_member([reboot, confirmation].concat());
    assert!(has_full_member_answered(&report), "Liveness at 20 s: node 3 has not answered");
    let latency_us = report.scripted_requests.last().expect("the script has a request").latency_us;
    assert!(latency_us.is_some_and(|us| us < 3_000_000), "Liveness at latency_us {latency_us:?}");
}

/// An emptied member cannot complete a quorum during the partition, but its answers show that it holds the replica.
#[test]
fn full_member_fetches_its_replica_if_the_voters_are_partitioned() {
    let count_answers =
        |faults| run_with_full_member(faults).load_counters.get_count("answered_as_unusable");
    assert_eq!(count_answers(Script::new()), 1, "only the configuration log is fetched");
    let answer_count = count_answers(cut_links(14_000, &[1, 2], &[1, 2], 16_000));
    assert!(answer_count > 1, "Liveness at answer_count {answer_count}");
}

/// The image has 12 MB, and the log reserves 32 MiB.
#[test]
fn full_member_fetches_its_replica_only_if_twice_its_size_is_free() {
    for (free_mib, is_fetched) in [(30, false), (50, false), (60, true)] {
        let space = create_script(13_000, Action::ReportFreeDiskSpace(NodeId(3), free_mib << 20));
        let reboot = inject_fault(14_000, &[2], NodeFault::PowerLoss, 100);
        let report = run_with_full_member_until([space, reboot].concat(), 25_000_000);
        assert_eq!(has_full_member_answered(&report), is_fetched, "free_mib {free_mib}");
    }
}

/// Node 1 reaches only the full node 5, and keeps announcing the epoch that names nodes 1 to 4.
#[test]
fn full_member_fetches_nothing_while_a_majority_of_the_voters_is_connected() {
    let script = [
        send_large_puts(),
        inject_fault(2_500, &[5], NodeFault::Wipe, 5_000),
        create_script(7_505, Action::ReportDiskFull(NodeId(5), true)),
        // Each attempt to fetch the replica then counts an event.
        create_script(13_000, Action::ReportFreeDiskSpace(NodeId(5), 0)),
        cut_links(14_000, &[1], &[2, 3, 4], 16_000),
        cut_links(14_000, &[2, 3, 4], &[1], 16_000),
        send_reads(22_000..22_001, 2),
        create_script(30_000, Action::ReportDiskFull(NodeId(5), false)),
    ];
    let scenario = create_idle_scenario(PinnedProtocol::Dependency, &script);
    let report = run_passing_scenario(Scenario { duration_us: 30_000_000, ..scenario });
    assert_eq!(report.load_counters.get_count("copy_awaits_disk_space"), 0);
}

/// The monitor misses an epoch, which node 5 shows only after node 3 has recovered from a rollback. If that counted the
/// rollback again, the operator would declare one of the three intact disks restored.
#[test]
fn late_observation_of_an_old_epoch_does_not_count_a_repaired_rollback_again() {
    let script = [
        create_script(START_MS, Action::PauseMonitor(5_000_000)),
        inject_fault(START_MS, &[4], NodeFault::Kill, 2_000),
        create_script(3_900, Action::Backup(NodeId(5))),
        create_script(7_500, Action::Backup(NodeId(3))),
        inject_fault(8_000, &[3], NodeFault::Rollback, 100),
        create_script(13_000, Action::DeclareLost(NodeId(1))),
        inject_fault(15_000, &[5], NodeFault::Rollback, 100),
        inject_fault(15_000, &[3], NodeFault::PowerLoss, 100),
        cut_links(15_000, &[2, 3, 4], &[5], 1_000),
    ];
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Timestamp, &script));
    assert_ne!(counters.get_count("sim_epoch_before_recovery_observed"), 0);
    assert_eq!(counters.get_count("sim_disk_confirmed"), 1);
}
