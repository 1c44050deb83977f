//! A rolled-back and a stale member, which could close the epoch from before a move a second time.

use epochkv_consensus::NodeId;
use epochkv_simulator::{Action, FileChange, NodeFault, Scenario};

use super::scripts::*;

/// Drains `drained_node` to an added node. `stale_node` receives nothing of that move, which ends within the failure timeout,
/// and then stops until 18 s. The write after the move is not in the backup with which `restored_node` starts at 18 s.
fn create_move_script(restored_node: u32, stale_node: u32, drained_node: u32) -> Script {
    [
        send_puts(START_MS, &[1], 8),
        create_script(3_500, Action::AddNode),
        create_script(3_600, Action::Backup(NodeId(restored_node))),
        drain_node(3_600, drained_node),
        inject_fault(3_600, &[stale_node], NodeFault::Isolation, 2_000),
        inject_fault(5_500, &[stale_node], NodeFault::Kill, 12_500),
        send_puts(12_000, &[restored_node], 9),
        inject_fault(15_000, &[restored_node], NodeFault::PowerLoss, 3_000),
        inject_fault(15_100, &[restored_node], NodeFault::Rollback, 2_900),
        send_reads(30_000..30_020, stale_node),
    ]
    .concat()
}

/// The failure timeout covers the moves of both the key range and the configuration log.
fn create_move_scenario(script: &[Script]) -> Scenario {
    let mut scenario = create_idle_scenario(LEADER, script);
    scenario.settings.failure_timeout_ms = 2_000;
    scenario
}

/// The keys are on nodes 4 to 6, and the configuration log on nodes 1 to 3. Node 2 or 7 replaces node 5.
#[test]
fn lost_former_member_does_not_complete_a_ballot_of_an_epoch_that_the_directory_shows_as_closed() {
    let script = [
        create_move_script(4, 6, 5),
        create_script(11_000, Action::DeclareLost(NodeId(5))),
        // The restarts erase the log position of node 4 that its peers have seen.
        inject_fault(15_000, &[1, 3], NodeFault::Kill, 100),
        inject_fault(15_000, &[2, 7], NodeFault::Kill, 20_000),
        // Nodes 4 and 6 have the directory before they reach each other.
        cut_links(15_000, &[4, 6], &[4, 6], 10_000),
    ];
    let counters = assert_passes(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0, 1, 2, 1],
        initial_node_count: 6,
        ..create_move_scenario(&script)
    });
    assert_ne!(counters.get_count("closing_awaits_confirmation"), 0);
}

/// Node 5 or 7 replaces node 2 in the configuration log, which cannot be asked about its own epoch. The operator confirms
/// the restored disk as intact, so only the directory prevents a second closing.
#[test]
fn lost_former_member_does_not_complete_a_ballot_of_a_closed_epoch_of_the_configuration_log() {
    let script = [
        create_move_script(1, 3, 2),
        create_script(11_000, Action::DeclareLost(NodeId(2))),
        // The restarts erase the log position of node 1 that its peers have seen.
        inject_fault(15_000, &[4, 6], NodeFault::Kill, 100),
        inject_fault(17_500, &[5, 7], NodeFault::Kill, 20_000),
        cut_links(15_000, &[1, 3], &[1, 3], 10_000),
        create_script(24_000, Action::ConfirmDisk(NodeId(1))),
    ];
    let counters = assert_passes(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0, 1, 2, 1],
        initial_node_count: 6,
        ..create_move_scenario(&script)
    });
    assert_ne!(counters.get_count("closing_of_closed_epoch_refused"), 0);
}

/// The keys move from node 4, and node 5 is emptied. Until 28 s, nodes 4 to 6 reach no node that knows of the move.
#[test]
fn emptied_member_does_not_complete_a_ballot_while_the_configuration_log_is_unreachable() {
    let (members, others) = ([4, 5, 6], [1, 2, 3, 7]);
    let script = [
        create_move_script(4, 6, 4),
        // The restarts erase the log position of node 4 that its peers have seen.
        inject_fault(15_000, &others, NodeFault::Kill, 100),
        cut_links(15_000, &members, &others, 13_000),
        cut_links(15_000, &others, &members, 13_000),
        inject_fault(17_000, &[5], NodeFault::Wipe, 1_000),
        send_reads(26_000..26_020, 6),
    ];
    let counters = assert_passes(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0, 1, 2, 0],
        initial_node_count: 6,
        ..create_move_scenario(&script)
    });
    assert_ne!(counters.get_count("closing_awaits_confirmation"), 0);
}

/// The keys move from node 4 to node 7. Nodes 4 and 5 then start on copies from before the move, so every member of the
/// closed epoch is usable. They reach each other before they reach a node that knows of the move.
fn assert_closed_epoch_does_not_serve(partition_ms: u64) {
    let (members, others) = ([4, 5, 6], [1, 2, 3, 7]);
    let script = [
        create_script(3_600, Action::Backup(NodeId(4))),
        create_move_script(5, 6, 4),
        inject_fault(11_000, &[4], NodeFault::PowerLoss, 7_000),
        inject_fault(11_000, &[4], NodeFault::Rollback, 7_000),
        // The restarts erase the log positions that the peers have seen.
        inject_fault(15_200, &others, NodeFault::Kill, 100),
        cut_links(15_000, &members, &others, partition_ms),
        cut_links(15_000, &others, &members, partition_ms),
        send_reads(14_500 + partition_ms..14_520 + partition_ms, 6),
    ];
    let counters = assert_passes(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0, 1, 2, 0],
        initial_node_count: 6,
        ..create_move_scenario(&script)
    });
    assert_ne!(counters.get_count("recorded_epochs_requested"), 0);
}

#[test]
fn rolled_back_current_and_former_members_ask_the_configuration_log() {
    assert_closed_epoch_does_not_serve(5_500);
}

/// The partition lasts longer than the timeout of the query.
#[test]
fn rolled_back_current_and_former_members_wait_for_the_configuration_log() {
    assert_closed_epoch_does_not_serve(12_000);
}

/// The range moves from nodes 1, 2 and 3 to nodes 4, 2 and 3. Nodes 1 and 3 cannot fetch a directory from node 2, whose
/// log is damaged, before their ballots.
#[test]
fn quarantined_member_does_not_complete_a_ballot_of_an_epoch_before_its_move() {
    let script = [
        create_move_script(1, 3, 1),
        // This start logs the metadata that is damaged.
        inject_fault(15_000, &[2], NodeFault::Kill, 100),
        inject_fault(15_000, &[4], NodeFault::Kill, 20_000),
        inject_fault(17_000, &[2], NodeFault::Kill, 4_000),
        create_script(17_100, Action::DamageFile(NodeId(2), FileChange::CorruptLastMetadata)),
    ];
    let mut scenario = Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0],
        initial_node_count: 3,
        ..create_move_scenario(&script)
    };
    scenario.settings.max_log_bytes = 1_000;
    assert_ne!(assert_passes(scenario).get_count("closing_awaits_confirmation"), 0);
}

/// Node 2 is emptied instead, and the configuration log is on the same nodes. So no running node knows of the move or of
/// node 4.
#[test]
fn emptied_member_does_not_complete_a_ballot_of_an_epoch_before_its_move() {
    let script = [
        create_move_script(1, 3, 1),
        inject_fault(15_000, &[4], NodeFault::Kill, 20_000),
        inject_fault(17_000, &[2], NodeFault::Wipe, 4_000),
    ];
    let counters = assert_passes(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0],
        initial_node_count: 3,
        ..create_move_scenario(&script)
    });
    assert_ne!(counters.get_count("closing_awaits_confirmation"), 0);
}

/// Node 4 replaces node 2 and stops, and the operator declares node 2 lost at nodes 1 and 3.
#[test]
fn lost_former_member_does_not_complete_a_ballot_while_no_running_node_knows_of_the_move() {
    let script = [
        create_move_script(1, 3, 2),
        create_script(11_000, Action::DeclareLost(NodeId(2))),
        inject_fault(15_000, &[4], NodeFault::Kill, 20_000),
        [1, 3].map(|node| create_script(20_000, Action::Fence(NodeId(node), NodeId(2)))).concat(),
    ];
    let counters = assert_passes(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 1],
        initial_node_count: 3,
        ..create_move_scenario(&script)
    });
    assert_ne!(counters.get_count("closing_awaits_confirmation"), 0);
}

/// The keys move from node 4 to node 7, and their members are cut off before the configuration log records that. Node 7
/// then stops, and `faults` damage node 5.
fn create_unrecorded_move_scenario(faults: Script) -> Scenario {
    let script = [
        create_move_script(4, 6, 4),
        cut_links(4_500, &[4, 5, 7], &[1, 2, 3], 13_000),
        inject_fault(15_000, &[1, 2, 3], NodeFault::Kill, 100),
        inject_fault(15_000, &[7], NodeFault::Kill, 20_000),
        faults,
    ];
    Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 3, 1, 2, 3],
        initial_node_count: 6,
        ..create_move_scenario(&script)
    }
}

#[test]
fn quarantined_member_does_not_complete_a_ballot_of_an_epoch_before_an_unrecorded_move() {
    let faults = [
        // This start logs the metadata that is damaged.
        inject_fault(15_000, &[5], NodeFault::Kill, 100),
        inject_fault(17_000, &[5], NodeFault::Kill, 4_000),
        create_script(17_100, Action::DamageFile(NodeId(5), FileChange::CorruptLastMetadata)),
    ];
    let mut scenario = create_unrecorded_move_scenario(faults.concat());
    scenario.settings.max_log_bytes = 1_000;
    // An isolation draws its directions. If node 6 cannot send, its monitor's report postpones the move beyond the faults.
    scenario
        .script
        .retain(|(_, action)| !matches!(action, Action::Fault(_, NodeFault::Isolation, _)));
    scenario.script.extend(cut_links(3_600, &[1, 2, 3, 4, 5, 7], &[6], 2_000));
    let count_waiting_ballots = |seed| {
        assert_passes(Scenario { seed, ..scenario.clone() })
            .get_count("closing_awaits_confirmation")
    };
    assert_ne!((0..8).map(count_waiting_ballots).sum::<u64>(), 0);
}

#[test]
fn emptied_member_does_not_complete_a_ballot_of_an_epoch_before_an_unrecorded_move() {
    let faults = inject_fault(17_000, &[5], NodeFault::Wipe, 1_000);
    let counters = assert_passes(create_unrecorded_move_scenario(faults));
    assert_ne!(counters.get_count("closing_awaits_confirmation"), 0);
}

/// Nodes 4 and 5 start on copies from before the move. Only node 5 is a current member, and node 7 has the write.
#[test]
fn rolled_back_current_and_former_members_wait_for_the_target_of_an_unrecorded_move() {
    let script = [
        create_script(3_600, Action::Backup(NodeId(4))),
        create_move_script(5, 6, 4),
        cut_links(4_500, &[4, 5, 7], &[1, 2, 3], 13_000),
        inject_fault(11_000, &[4], NodeFault::PowerLoss, 7_000),
        inject_fault(11_000, &[4], NodeFault::Rollback, 7_000),
        // The restarts erase the log positions that the peers have seen.
        inject_fault(15_200, &[1, 2, 3], NodeFault::Kill, 100),
        inject_fault(15_200, &[7], NodeFault::Kill, 20_000),
    ];
    let scenario = create_unrecorded_move_scenario(Vec::new());
    let counters = assert_passes(Scenario { script: script.concat(), ..scenario });
    assert_ne!(counters.get_count("closing_awaits_move_target"), 0);
}

/// The configuration log moves from node 1 to node 4. Nodes 1 and 2 start on copies from between its plan and its closing.
#[test]
fn rolled_back_members_of_the_configuration_log_wait_for_the_target_of_its_move() {
    let mut script = [
        create_move_script(1, 3, 1),
        inject_fault(15_000, &[2], NodeFault::PowerLoss, 3_000),
        inject_fault(15_100, &[2], NodeFault::Rollback, 2_900),
        inject_fault(15_000, &[4], NodeFault::Kill, 20_000),
    ]
    .concat();
    script.retain(|(_, action)| !matches!(action, Action::Backup(_)));
    script.extend([1, 2].map(|node| create_script(4_200, Action::Backup(NodeId(node)))).concat());
    let counters = assert_passes(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0],
        initial_node_count: 3,
        ..create_move_scenario(&[script])
    });
    assert_ne!(counters.get_count("closing_awaits_move_target"), 0);
}
