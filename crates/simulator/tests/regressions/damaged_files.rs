//! Data directories with damaged or mixed files.

use epochkv_consensus::NodeId;
use epochkv_control::ConfigCommand;
use epochkv_simulator::{Action, Counters, FileChange, NodeFault, Scenario};

use super::scripts::*;

fn damage_file(time_ms: u64, node: u32, change: FileChange) -> Script {
    create_script(time_ms, Action::DamageFile(NodeId(node), change))
}

/// Range 3 has a key that is written once, after the backup. The writes of range 2 move the log to its next segment, so
/// that the first record of range 3 after the last truncation is a delta, which lacks that key.
#[test]
fn delta_is_not_replayed_on_an_older_snapshot_when_the_checkpoint_is_lost() {
    let mut counters = Counters::default();
    for filler_size in (20_000..60_000).step_by(4_000) {
        let script = [
            send_command(START_MS, 2, create_split("key-00")),
            send_put(4_000, 2, "filler", 30_000),
            create_script(5_000, Action::Backup(NodeId(1))),
            send_put(5_500, 2, "key-00", 1),
            send_put(7_000, 2, "other", 1),
            send_put(8_500, 2, "other", 1),
            send_put(10_000, 2, "filler", 30_000),
            inject_fault(11_000, &[1], NodeFault::Kill, 5_000),
            send_put(12_000, 2, "filler", filler_size),
            send_command(13_000, 2, ConfigCommand::Verify),
            inject_fault(19_000, &[1], NodeFault::Kill, 500),
            damage_file(19_100, 1, FileChange::CorruptLastMetadata),
            damage_file(19_100, 1, FileChange::Restore("3.snapshot")),
        ];
        let mut scenario: Scenario = create_idle_scenario(LEADER, &script);
        (scenario.settings.max_log_bytes, scenario.settings.horizon_interval_ms) = (20_000, 500);
        let run_counters = assert_passes(scenario);
        assert_eq!(run_counters.get_count("sim_file_changed"), 2);
        counters.add_all(&run_counters.0);
    }
    assert_ne!(counters.get_count("quarantined_replica_replaced"), 0);
}

/// Only node 1 executes a split before all machines lose power. Node 5 is emptied, so the three others cannot close the
/// parent again without node 1, which suffers `change` with a log of at most `max_log_bytes`.
fn check_split_after_damage(change: FileChange, max_log_bytes: u64) {
    let mut counters = Counters::default();
    // The split starts at a tick, whose phase depends on the random draws.
    for cut_ms in (5_050..5_250).step_by(5) {
        let script = [
            send_put(2_000, 1, "key-00", 40_000),
            send_command(5_000, 1, create_split("key-00")),
            // The other members accept the closing, but only node 1 receives the acceptances.
            cut_links(cut_ms, &[2, 3, 4, 5], &[2, 3, 4, 5], 1_000),
            inject_fault(cut_ms + 40, &[2, 3, 4], NodeFault::PowerLoss, 4_000),
            inject_fault(cut_ms + 40, &[5], NodeFault::Wipe, 4_000),
            send_put(cut_ms + 50, 1, "key-00", 20_000),
            inject_fault(8_000, &[1], NodeFault::PowerLoss, 500),
            damage_file(8_100, 1, change),
            send_reads(12_000..12_020, 2),
        ];
        let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        scenario.settings.max_log_bytes = max_log_bytes;
        counters.add_all(&assert_passes(scenario).0);
    }
    assert_ne!(counters.get_count("sim_file_changed"), 0);
    assert_ne!(counters.get_count("split_announced"), 0);
}

#[test]
fn parent_closes_when_its_only_closer_loses_the_snapshot_of_a_part() {
    check_split_after_damage(FileChange::Remove("3.snapshot"), 4_000);
}

#[test]
fn parent_closes_when_its_only_closer_loses_the_parts_with_the_snapshot_of_the_parent() {
    check_split_after_damage(FileChange::Remove("1.snapshot"), 36_000);
}

#[test]
fn parent_closes_when_its_only_closer_has_quarantined_parts() {
    check_split_after_damage(FileChange::CorruptLastMetadata, 4_000);
}

/// All nodes restart at 7 s, and nodes 4 and 5 after `downtime_ms`. Node 1 has a damaged log, is the first to seal, and
/// needs several seconds for its snapshot.
fn create_quarantined_sealer_scenario(downtime_ms: u64, rest: Script) -> Scenario {
    let script = [
        send_put(START_MS, 1, "key-00", 200_000),
        send_put(2_200, 1, "other", 200_000),
        inject_fault(7_000, &[1, 2, 3], NodeFault::Kill, 100),
        inject_fault(7_000, &[4, 5], NodeFault::Kill, downtime_ms),
        damage_file(7_050, 1, FileChange::CorruptLastMetadata),
        // Node 1 is the coordinator, and the only member that hears a majority.
        cut_links(7_000, &[2, 3, 4, 5], &[2, 3, 4, 5], 700),
        rest,
    ];
    let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
    // A checkpoint saves the values before the batch that is damaged.
    (scenario.settings.max_log_bytes, scenario.settings.transfer_bytes_per_s) = (100_000, 30_000);
    scenario
}

/// Nodes 2 and 3 are no quorum, so the snapshot arrives during the ballot of node 1.
#[test]
fn unusable_sealer_keeps_its_ballot_across_a_snapshot() {
    let counters = assert_passes(create_quarantined_sealer_scenario(20_000, Script::new()));
    assert_ne!(counters.get_count("unusable_sealer_kept_ballot"), 0);
}

/// Node 1 names itself, but cannot execute its closing. It stays reachable, and no request wakes the range.
#[test]
fn idle_range_replaces_a_named_member_that_never_opens_its_epoch() {
    let samples = (7_500..20_000)
        .step_by(500)
        .flat_map(|time_ms| create_script(time_ms, Action::RecordEpoch));
    let scenario = create_quarantined_sealer_scenario(100, samples.collect());
    let mut named_count = 0;
    // With some timings, another member takes over the ballot.
    for seed in 0..4 {
        let mut epochs =
            run_passing_scenario(Scenario { seed, ..scenario.clone() }).recorded_epochs;
        epochs.dedup();
        if epochs[1].members[0].boot.is_none() {
            continue;
        }
        named_count += 1;
        let replacement = epochs.get(2).filter(|epoch| epoch.members[0].boot.is_none());
        let delay_ms =
            replacement.map_or(u64::MAX, |epoch| epoch.opened_at_ms - epochs[1].opened_at_ms);
        // The wait for leases after a restart, the grace period of the opening, and two ticks.
        assert!(delay_ms < 900 + 2_000 + 200, "Liveness at delay_ms {delay_ms}");
    }
    assert_ne!(named_count, 0);
}

/// The first damage starts a new log, which has one batch with the metadata and then the full images of both ranges.
#[test]
fn node_that_keeps_replicas_but_no_metadata_runs_at_a_supported_version() {
    let script = [
        inject_fault(START_MS, &[5], NodeFault::Kill, 100),
        inject_fault(5_000, &[5], NodeFault::Kill, 100),
        damage_file(5_050, 5, FileChange::CorruptLastMetadata),
        inject_fault(9_000, &[5], NodeFault::Kill, 100),
        damage_file(9_050, 5, FileChange::CorruptFirstBatch),
        damage_file(9_050, 5, FileChange::Remove("0.snapshot")),
        damage_file(9_050, 5, FileChange::Remove("1.snapshot")),
        cut_links(9_000, &[1, 2, 3, 4], &[5], 5_000),
        // This start finds the directory that the last one took from its replica, and so has a monitor at once.
        inject_fault(10_000, &[5], NodeFault::Kill, 100),
    ];
    let scenario =
        Scenario { machine_regions: vec![0; 5], ..create_idle_scenario(LEADER, &script) };
    assert_eq!(assert_passes(scenario).get_count("sim_file_changed"), 4);
}

/// The added node 4 replaces node 2, and the range later moves from node 1 to node 2. Only node 4 executes that closing, and
/// is then quarantined. Node 3 stops at `kill_ms`, and lacks the write at `write_ms`, which the closing includes. Only
/// node 1, which is no member of the successor, can give it a copy.
#[test]
fn member_that_stops_during_a_move_copies_from_the_removed_node() {
    // Node 3 stops after the drain has started, so the move does not wait for it.
    let (kill_ms, write_ms) = (8_100, 8_110);
    let mut counters = Counters::default();
    for cut_ms in (8_250..8_450).step_by(8) {
        let script = [
            create_script(1_000, Action::AddNode),
            inject_fault(START_MS, &[3], NodeFault::Kill, 3_000),
            inject_fault(kill_ms, &[3], NodeFault::Kill, 12_200 - kill_ms),
            send_put(6_000, 1, "key-00", 1),
            send_put(write_ms, 1, "other", 1),
            drain_node(8_000, 1),
            cut_links(cut_ms, &[4], &[1, 2], 1_000),
            inject_fault(cut_ms + 15, &[1, 2], NodeFault::PowerLoss, 8_000),
            // This start logs the metadata that is damaged, after the closing.
            inject_fault(9_000, &[4], NodeFault::Kill, 100),
            inject_fault(10_500, &[4], NodeFault::Kill, 500),
            damage_file(10_600, 4, FileChange::CorruptLastMetadata),
            send_reads(18_000..18_020, 2),
        ];
        let scenario = Scenario {
            replica_count: 3,
            machine_regions: vec![0, 1, 2, 3],
            initial_node_count: 3,
            ..create_idle_scenario(pin_leader_to_node_1(), &script)
        };
        counters.add_all(&assert_passes(scenario).0);
    }
    assert_ne!(counters.get_count("earlier_member_asked"), 0);
    assert_ne!(counters.get_count("answered_from_quarantine"), 0);
}

/// Node 1 loses its replica, and votes again. It is then the only node to execute the move that removes it, before all
/// machines lose power and two are emptied. The two others need it as a donor, so its restart must not quarantine it.
#[test]
fn repaired_replica_stays_a_donor_after_the_move_that_removes_it() {
    let mut counters = Counters::default();
    for cut_ms in (9_100..9_600).step_by(8) {
        let script = [
            send_put(START_MS, 1, "key-00", 40_000),
            inject_fault(4_000, &[1], NodeFault::Kill, 100),
            damage_file(4_050, 1, FileChange::Remove("1.snapshot")),
            create_script(9_000, Action::AddNode),
            drain_node(9_000, 1),
            cut_links(cut_ms, &[1, 2, 3, 4, 5], &[2, 3, 4, 5, 6], 1_000),
            inject_fault(cut_ms + 40, &[1, 2, 3, 4, 5, 6], NodeFault::PowerLoss, 2_000),
            inject_fault(cut_ms + 41, &[4, 5], NodeFault::Wipe, 2_000),
            send_reads(14_000..14_020, 2),
        ];
        let mut scenario = Scenario {
            machine_regions: vec![0, 1, 2, 3, 4, 0],
            ..create_idle_scenario(LEADER, &script)
        };
        scenario.settings.max_log_bytes = 36_000;
        counters.add_all(&assert_passes(scenario).0);
    }
    assert_ne!(counters.get_count("replica_lost"), 0);
    assert_ne!(counters.get_count("sim_cause_move"), 0);
}
