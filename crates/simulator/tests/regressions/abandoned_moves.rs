//! Moves that are abandoned, and the plans and reports that remain of them.

use epochkv_consensus::{NodeId, RangeId};
use epochkv_control::{ConfigCommand, NodeState};
use epochkv_node::ClusterVersion;
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

fn set_node_state(time_ms: u64, node: u32, state: NodeState) -> Script {
    send_command(time_ms, 2, ConfigCommand::SetNodeState { node: NodeId(node), state })
}

/// Drains `node`, and then tries to remove it once per second.
fn remove_node(times_ms: std::ops::Range<u64>, node: u32) -> Script {
    let drain = drain_node(times_ms.start, node);
    let times_ms = times_ms.step_by(1_000).skip(1);
    drain
        .into_iter()
        .chain(times_ms.flat_map(|time_ms| set_node_state(time_ms, node, NodeState::Removed)))
        .collect()
}

#[test]
fn next_coordinator_does_not_run_an_abandoned_move_to_a_removed_node() {
    let members = [1, 2, 3, 4, 5];
    let script = [
        create_script(START_MS, Action::AddNode),
        cut_links(START_MS, &[6], &members, 5_000),
        drain_node(3_000, 1),
        set_node_state(6_000, 1, NodeState::Active),
        remove_node(6_000..10_000, 6),
        inject_fault(12_000, &[1], NodeFault::Handover, 1_000),
        create_script(18_000, Action::RecordEpoch),
    ];
    let report = run_passing_scenario(Scenario {
        machine_regions: vec![0, 1, 2, 3, 4, 0],
        ..create_idle_scenario(pin_leader_to_node_1(), &script)
    });
    assert_ne!(report.counters.get_count("change_abandoned"), 0);
    assert_eq!(report.recorded_epochs[0].find_member(NodeId(6)), None);
    assert_eq!(report.counters.get_count("sim_cause_move"), 0);
}

/// The keys are on nodes 4 to 6, which accept a move to node 7 and stop. An earlier coordinator's abandonment then reaches
/// the configuration log, and the operator reverts the drains.
#[test]
fn target_is_not_removed_while_the_closing_of_an_abandoned_move_can_be_chosen() {
    let mut adoption_count = 0;
    for kill_ms in (3_200..4_800).step_by(100) {
        let abandon = |change_id| {
            let command = ConfigCommand::AbandonChange { range: RangeId(1), change_id };
            send_command(5_000, 1, command)
        };
        let script = [
            create_script(START_MS, Action::AddNode),
            drain_node(3_000, 2),
            drain_node(3_000, 5),
            inject_fault(kill_ms, &[4, 5, 6], NodeFault::Kill, 12_000),
            (1..5).flat_map(abandon).collect(),
            set_node_state(6_000, 2, NodeState::Active),
            set_node_state(6_000, 5, NodeState::Active),
            remove_node(6_000..14_000, 7),
        ];
        let counters = assert_passes(Scenario {
            replica_count: 3,
            machine_regions: vec![0, 1, 2, 0, 1, 2, 1],
            initial_node_count: 6,
            delays_us: [[100_000; 5]; 5],
            ..create_idle_scenario(LEADER, &script)
        });
        adoption_count += counters.get_count("closing_adopted");
    }
    assert_ne!(adoption_count, 0);
}

#[test]
fn move_waits_for_a_new_copy_of_a_learner_that_was_ready_in_an_abandoned_attempt() {
    // Node 7 completes its copy of the first attempt, and deletes it 15 s later. A copy takes about 5 s. After the
    // replacement timeout, the move is planned without node 6.
    let script = [
        send_puts(1_000, &[1], 800_000),
        create_script(START_MS, Action::AddNode),
        inject_fault(START_MS, &[6], NodeFault::Kill, 50_000),
        create_script(START_MS, Action::AddNode),
        drain_node(START_MS + 50, 1),
        drain_node(START_MS + 50, 2),
    ];
    let mut scenario = Scenario {
        machine_regions: vec![0, 1, 2, 3, 4, 0, 1],
        duration_us: 45_000_000,
        ..create_idle_scenario(LEADER, &script)
    };
    scenario.settings.transfer_bytes_per_s = 100_000;
    scenario.settings.replacement_timeout_ms = 15_000;
    let counters = run_passing_scenario(scenario).load_counters;
    assert_ne!(counters.get_count("change_abandoned"), 0);
    assert_eq!(counters.get_count("sim_cause_move"), 2);
    assert_eq!(counters.get_count("sim_cause_recovery"), 0);
}

#[test]
fn balancing_waits_while_a_range_has_a_bare_majority() {
    let script = [
        inject_fault(START_MS, &[4, 5], NodeFault::Kill, 20_000),
        create_script(6_000, Action::AddNode),
    ];
    let report = run_passing_scenario(Scenario {
        machine_regions: vec![0, 1, 2, 3, 4, 2],
        key_count: 6,
        initial_split_count: 3,
        duration_us: 20_000_000,
        ..create_idle_scenario(LEADER, &script)
    });
    assert_eq!(report.load_counters.get_count("sim_cause_move"), 0);
    assert_ne!(report.load_counters.get_count("move_awaits_repair"), 0);
    assert_ne!(report.counters.get_count("sim_cause_move"), 0);
}

/// Nodes 1, 2 and 3 run throughout. The target is lost at every step of a move that would replace node 3.
#[test]
fn range_with_a_bare_majority_survives_the_loss_of_a_target() {
    let mut loss_count = 0;
    for lost_at_ms in (7_200..8_600).step_by(50) {
        let script = [
            inject_fault(START_MS, &[4, 5], NodeFault::Wipe, 10_000),
            create_script(7_000, Action::AddNode),
            inject_fault(lost_at_ms, &[6], NodeFault::Wipe, 3_000),
        ];
        let counters = assert_passes(Scenario {
            machine_regions: vec![0, 1, 2, 3, 4, 2],
            delays_us: [[60_000; 5]; 5],
            key_count: 6,
            initial_split_count: 3,
            ..create_idle_scenario(LEADER, &script)
        });
        loss_count += counters.get_count("sim_target_lost_beyond_minority");
    }
    assert_ne!(loss_count, 0);
}

/// Node 3 is down until 20 s, and node 4 would replace node 1.
#[test]
fn drain_waits_while_a_range_has_a_bare_majority() {
    let script = [
        inject_fault(START_MS, &[3], NodeFault::Kill, 20_000),
        create_script(6_000, Action::AddNode),
        drain_node(6_500, 1),
    ];
    let report = run_passing_scenario(create_drain_scenario(&script));
    assert_eq!(report.load_counters.get_count("sim_cause_move"), 0);
    assert_ne!(report.load_counters.get_count("move_awaits_repair"), 0);
    assert_eq!(report.counters.get_count("sim_cause_move"), 2);
}

/// Makes node 3 distant from the start until `end_ms`.
fn delay_links_of_node_3(end_ms: u64) -> Script {
    let set_delay = |time_ms, delay_us| {
        let links = [1, 2, 4].into_iter().flat_map(|peer| [(3, peer), (peer, 3)]);
        let delay_link = |(sender, receiver)| {
            create_script(time_ms, Action::DelayLink(NodeId(sender), NodeId(receiver), delay_us))
        };
        links.flat_map(delay_link).collect::<Script>()
    };
    [set_delay(START_MS, 600_000), set_delay(end_ms, 0)].concat()
}

/// The emptied node 3 catches up, but is distant, so no epoch names it and its replica stays unusable. After a move, the
/// loss of node 4 would leave only the report of node 2.
fn check_drain_beside_unusable_replica(adjust_scenario: fn(Scenario) -> Scenario) {
    let script = [
        delay_links_of_node_3(60_000),
        inject_fault(10_000, &[3], NodeFault::Wipe, 1_000),
        create_script(35_000, Action::AddNode),
        drain_node(35_500, 1),
    ];
    let scenario = Scenario { duration_us: 60_000_000, ..create_drain_scenario(&script) };
    let report = run_passing_scenario(adjust_scenario(scenario));
    assert_eq!(report.load_counters.get_count("sim_cause_move"), 0, "the drain does not wait");
    assert_ne!(report.load_counters.get_count("move_awaits_repair"), 0);
    assert_eq!(report.counters.get_count("sim_cause_move"), 2);
}

#[test]
fn drain_waits_for_a_distant_member_with_an_unusable_replica() {
    check_drain_beside_unusable_replica(|scenario| scenario);
}

/// An expected failure: no message of version 5 has a holder's trust level.
#[test]
#[should_panic(expected = "the drain does not wait")]
fn drain_at_version_5_waits_for_a_distant_member_with_an_unusable_replica() {
    check_drain_beside_unusable_replica(|scenario| Scenario {
        is_upgrade: true,
        genesis_version: ClusterVersion::V5,
        upgrade_start_us: scenario.duration_us,
        ..scenario
    });
}

/// No repair would replace node 3, which runs.
#[test]
fn drain_does_not_wait_for_a_slow_or_distant_member() {
    let distant = delay_links_of_node_3(35_000);
    let stall_disk = |time_ms| inject_fault(time_ms, &[3], NodeFault::DiskStall, 1_500);
    let slow = (START_MS..35_000).step_by(2_000).flat_map(stall_disk).collect();
    for impairment in [slow, distant] {
        let script = [impairment, create_script(15_000, Action::AddNode), drain_node(15_500, 1)];
        let scenario = Scenario { duration_us: 35_000_000, ..create_drain_scenario(&script) };
        let counters = run_passing_scenario(scenario).load_counters;
        assert_ne!(counters.get_count("sim_cause_recovery"), 0);
        assert_eq!(counters.get_count("sim_cause_move"), 2);
    }
}

fn create_drain_scenario(script: &[Script]) -> Scenario {
    Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0],
        initial_node_count: 3,
        duration_us: 20_000_000,
        ..create_idle_scenario(LEADER, script)
    }
}

/// Balancing would also replace the active node 2. The drain ends once node 3 has returned.
#[test]
fn drain_beside_balancing_waits_while_a_range_has_a_bare_majority() {
    let script = [
        inject_fault(START_MS, &[3], NodeFault::Kill, 60_000),
        create_script(6_000, Action::AddNode),
        create_script(6_000, Action::AddNode),
        drain_node(10_000, 1),
    ];
    let report = run_passing_scenario(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 1, 0],
        initial_node_count: 3,
        key_count: 8,
        initial_split_count: 3,
        is_upgrade: true,
        genesis_version: ClusterVersion::V3,
        upgrade_start_us: 50_000_000,
        duration_us: 50_000_000,
        ..create_idle_scenario(LEADER, &script)
    });
    // Node 1 is a member of the four key ranges and of the configuration log.
    assert!(report.counters.get_count("sim_cause_move") >= 5);
    assert_eq!(report.load_counters.get_count("sim_cause_move"), 0);
}
