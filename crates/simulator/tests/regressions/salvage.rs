//! Salvages of the directories of a running cluster.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_simulator::{Action, FaultKind, FileChange, NodeFault, Scenario};

use super::scripts::*;

fn salvage_nodes(time_ms: u64, nodes: &[u32]) -> Script {
    create_script(time_ms, Action::Salvage(nodes.iter().copied().map(NodeId).collect()))
}

/// Each write reaches another majority, so no directory holds all of them.
#[test]
fn salvage_combines_the_tails_of_leaderless_replicas() {
    let mut script = Vec::new();
    for node in 1..=5 {
        script.push(cut_links(START_MS, &[node], &[node % 5 + 1], 3_000));
        script.push(send_write_to_key(START_MS + 10, node, &format!("key-0{node}")));
    }
    script.push(salvage_nodes(START_MS + 600, &[1, 2, 3, 4, 5]));
    script.push(salvage_nodes(START_MS + 600, &[1, 3, 5]));
    script.push(salvage_nodes(START_MS + 600, &[1, 2]));
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert_eq!(counters.get_count("sim_salvage_complete"), 2);
    assert_eq!(counters.get_count("sim_salvage_incomplete"), 1);
}

/// Two conflicting writes have two votes each, and every node has rebooted since. Only `--latest-directories` excludes that
/// one of them had a third vote.
fn create_undecided_conflict_scenario() -> Scenario {
    let script = [
        cut_links(START_MS, &[1, 2], &[3, 4, 5], 100),
        cut_links(START_MS, &[3, 4], &[1, 2, 5], 100),
        send_puts(START_MS, &[1, 3], 1),
        inject_fault(START_MS + 50, &[1, 2, 3, 4, 5], NodeFault::PowerLoss, 100),
        salvage_nodes(START_MS + 3_000, &[1, 2, 3, 4, 5]),
    ];
    create_idle_scenario(PinnedProtocol::Dependency, &script)
}

#[test]
fn latest_directories_decide_between_conflicting_writes_after_a_power_loss() {
    let counters = assert_passes(create_undecided_conflict_scenario());
    assert_eq!(counters.get_count("sim_disk_confirmed_for_undecidable_closing"), 5);
    assert_eq!(counters.get_count("sim_salvage_complete"), 1);
}

/// With this fault in its list, a scenario also salvages without the option. The interval keeps the fault from starting.
#[test]
fn salvage_of_all_directories_names_the_option_that_decides_between_conflicting_writes() {
    let counters = assert_passes(Scenario {
        faults: vec![FaultKind::HolderRollbacks],
        fault_interval_us: u64::from(u32::MAX),
        ..create_undecided_conflict_scenario()
    });
    assert_eq!(counters.get_count("sim_salvage_incomplete"), 1);
}

/// Node 2 commits a write with nodes 3 and 5, and returns to a copy from before its proposal. Nodes 1 and 4 have agreed
/// to a conflicting write. Without node 3, only the proposal on node 5 shows that `--latest-directories` is false.
#[test]
fn salvage_detects_an_older_copy_by_a_proposal_that_its_origin_lacks() {
    let mut incomplete_count = 0;
    for stop_ms in (START_MS + 20..START_MS + 320).step_by(10) {
        let script = [
            create_script(START_MS, Action::Backup(NodeId(2))),
            cut_links(START_MS, &[1, 4], &[2, 3, 5], 500),
            cut_links(START_MS, &[2, 3, 5], &[1, 4], 500),
            send_puts(START_MS, &[1, 2], 1),
            inject_fault(stop_ms, &[2], NodeFault::Rollback, 500),
            salvage_nodes(stop_ms, &[1, 2, 4, 5]),
        ];
        let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
        incomplete_count += counters.get_count("sim_salvage_incomplete");
    }
    assert_ne!(incomplete_count, 0, "no salvage ran while both writes were undecided");
}

/// At each moment of a split, some replicas hold the parent and others the parts.
#[test]
fn salvage_is_complete_at_every_step_of_a_split() {
    let mut script = vec![send_command(START_MS, 1, create_split("key-01"))];
    for time_ms in (START_MS..START_MS + 1_500).step_by(25) {
        script.push(send_puts(time_ms, &[1 + (time_ms / 25 % 5) as u32], 1));
        script.push(salvage_nodes(time_ms, &[1, 2, 3, 4, 5]));
        script.push(salvage_nodes(time_ms, &[2, 4, 5]));
    }
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert!(counters.get_count("sim_salvage_complete") > 120, "no salvage has met the parts");
    assert_eq!(counters.get_count("sim_salvage_incomplete"), 0);
}

/// Nodes 4 and 5 miss `command` and a write at `write_ms`, and node 2 returns to its copy from `backup_ms`. Node 3 loses
/// its snapshot, so only its log shows that the three intact directories lack the write.
fn check_salvage_with_older_copy(command: Option<ConfigCommand>, backup_ms: u64, write_ms: u64) {
    let stop_ms = write_ms + 200;
    let script = [
        send_put(START_MS, 1, "filler", 200_000),
        send_put(3_000, 1, "filler", 200_000),
        inject_fault(5_000, &[4, 5], NodeFault::Kill, 5_000),
        command.map_or(Script::new(), |command| send_command(5_000, 1, command)),
        create_script(backup_ms, Action::Backup(NodeId(2))),
        send_write_to_key(write_ms, 1, "key-00"),
        inject_fault(stop_ms, &[2], NodeFault::Rollback, 500),
        inject_fault(stop_ms, &[3], NodeFault::Kill, 500),
        create_script(stop_ms, Action::DamageFile(NodeId(3), FileChange::Remove("1.snapshot"))),
        salvage_nodes(stop_ms, &[2, 3, 4, 5]),
    ];
    let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
    scenario.settings.max_log_bytes = 100_000;
    let counters = assert_passes(scenario);
    assert_eq!(counters.get_count("sim_file_changed"), 1);
    assert_ne!(counters.get_count("sim_salvage_incomplete"), 0, "backup_ms {backup_ms}");
}

#[test]
fn salvage_detects_an_older_copy_by_the_commit_of_a_lost_replica() {
    check_salvage_with_older_copy(None, 5_000, 5_010);
}

/// The copy is from before the switch, has accepted its closing, or has executed it.
#[test]
fn salvage_detects_an_older_copy_by_the_later_epoch_of_a_lost_replica() {
    for command in [ConfigCommand::Verify, create_split("key-00")] {
        for backup_ms in (5_000..5_300).step_by(15) {
            check_salvage_with_older_copy(Some(command.clone()), backup_ms, 8_000);
        }
    }
}

/// Node 3 stops between its vote for the first write after a switch and the commit, and loses its snapshot.
#[test]
fn salvage_detects_an_older_copy_by_the_closing_of_a_lost_replica() {
    let mut incomplete_counts = Vec::new();
    for stop_ms in (5_500..5_640).step_by(10) {
        let script = [
            send_put(START_MS, 1, "filler", 200_000),
            send_put(3_000, 1, "filler", 200_000),
            inject_fault(5_000, &[4, 5], NodeFault::Kill, 5_000),
            create_script(5_000, Action::Backup(NodeId(2))),
            send_command(5_000, 1, ConfigCommand::Verify),
            send_write_to_key(5_500, 1, "key-00"),
            inject_fault(stop_ms, &[3], NodeFault::Kill, 1_000),
            inject_fault(5_800, &[2], NodeFault::Rollback, 500),
            create_script(5_800, Action::DamageFile(NodeId(3), FileChange::Remove("1.snapshot"))),
            salvage_nodes(5_800, &[2, 3, 4, 5]),
        ];
        let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        scenario.settings.max_log_bytes = 100_000;
        incomplete_counts.push(assert_passes(scenario).get_count("sim_salvage_incomplete"));
    }
    assert!(!incomplete_counts.contains(&0), "{incomplete_counts:?}");
}

/// Node 3 has truncated the split from its log. It loses the snapshot of the written part, also that of the other, or
/// also the parent's marker.
#[test]
fn salvage_detects_an_older_copy_from_before_a_split() {
    for names in [
        &["2.snapshot"][..],
        &["2.snapshot", "3.snapshot"],
        &["1.snapshot", "2.snapshot", "3.snapshot"],
    ] {
        let mut script = vec![
            inject_fault(5_000, &[4, 5], NodeFault::Kill, 9_000),
            create_script(5_000, Action::Backup(NodeId(2))),
            send_command(5_100, 1, create_split("key-01")),
            send_write_to_key(12_000, 1, "key-00"),
            inject_fault(12_200, &[2], NodeFault::Rollback, 500),
            inject_fault(12_200, &[3], NodeFault::Kill, 500),
        ];
        for time_ms in [7_000, 8_000, 9_000, 10_000] {
            script.extend(["filler", "other-filler"].map(|key| send_put(time_ms, 1, key, 200_000)));
        }
        let remove_file =
            |&name| create_script(12_200, Action::DamageFile(NodeId(3), FileChange::Remove(name)));
        script.extend(names.iter().map(remove_file));
        script.push(salvage_nodes(12_200, &[2, 3, 4, 5]));
        let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        scenario.settings.max_log_bytes = 100_000;
        let counters = assert_passes(scenario);
        assert_eq!(counters.get_count("sim_file_changed"), names.len() as u64);
        assert_ne!(counters.get_count("sim_salvage_incomplete"), 0, "{names:?}");
    }
}

fn send_write_to_key(time_ms: u64, node: u32, key: &str) -> Script {
    let operation =
        epochkv_kv::Operation::Add { delta: 1, min: None, max: None, if_present: false };
    let (key, request_id) = (key.to_owned().into(), format!("add-{key}").into());
    let request = epochkv_node::Request::Write(epochkv_kv::Command { key, request_id, operation });
    create_script(time_ms, Action::Send(NodeId(node), request))
}

/// All nodes stop at each time around a switch, and the leader loses its snapshot. With `has_write`, a write reaches
/// the leader just before that.
fn assert_salvage_is_complete_around_a_switch(has_write: bool) {
    for stop_ms in (5_000..5_500).step_by(20) {
        let script = [
            send_put(START_MS, 1, "filler", 200_000),
            send_put(3_000, 1, "filler", 200_000),
            send_command(5_000, 1, ConfigCommand::Verify),
            if has_write { send_write_to_key(stop_ms - 5, 1, "key-00") } else { Script::new() },
            inject_fault(stop_ms, &[1, 2, 3, 4, 5], NodeFault::Kill, 500),
            create_script(stop_ms, Action::DamageFile(NodeId(1), FileChange::Remove("1.snapshot"))),
            salvage_nodes(stop_ms, &[1, 2, 3, 4, 5]),
        ];
        let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        scenario.settings.max_log_bytes = 100_000;
        let counters = assert_passes(scenario);
        assert_eq!(counters.get_count("sim_file_changed"), 1);
        let incomplete_count = counters.get_count("sim_salvage_incomplete");
        assert_eq!(incomplete_count, 0, "the salvage is incomplete: stop_ms {stop_ms}");
    }
}

#[test]
fn salvage_is_complete_beside_a_damaged_directory_at_every_step_of_a_switch() {
    for has_write in [false, true] {
        assert_salvage_is_complete_around_a_switch(has_write);
    }
}
