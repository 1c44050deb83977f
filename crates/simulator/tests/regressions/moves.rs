//! Added nodes and the moves of replicas.

use epochkv_consensus::{NodeId, PinnedProtocol, RangeId};
use epochkv_control::{ConfigCommand, NodeInfo, NodeState};
use epochkv_node::ClusterVersion;
use epochkv_simulator::{Action, Counters, NodeFault, Scenario, run_scenario};

use super::scripts::*;

#[test]
fn replica_that_moved_away_during_a_partition_is_deleted() {
    let peers: Vec<_> = (2..=10).collect();
    for duration_ms in [8_000, 9_500, 13_500] {
        let script = [
            cut_links(5_000, &[1], &peers, duration_ms),
            cut_links(5_000, &peers, &[1], duration_ms),
            drain_node(11_500, 1),
        ];
        let machine_regions = (0..10).map(|index| index % 5).collect();
        let scenario = Scenario {
            machine_regions,
            initial_node_count: 10,
            initial_split_count: 1,
            ..create_idle_scenario(LEADER, &script)
        };
        assert_ne!(assert_passes(scenario).get_count("replica_removed"), 0);
    }
}

#[test]
fn added_nodes_that_restart_before_opening_their_first_epoch_help_to_close_it() {
    for kill_ms in (START_MS + 1_000..START_MS + 3_000).step_by(30) {
        let script = [
            create_script(START_MS, Action::AddNode),
            drain_node(START_MS + 1_000, 1),
            inject_fault(kill_ms, &[6], NodeFault::Kill, 100),
        ];
        let machine_regions = vec![0, 1, 2, 3, 4, 0];
        assert_passes(Scenario {
            replica_count: 1,
            machine_regions,
            ..create_idle_scenario(LEADER, &script)
        });
    }
}

#[test]
fn coordinator_without_gossip_from_the_configuration_log_finds_an_added_learner() {
    // Node 1 is the only member of both the key range (nodes 1, 4 and 5) and the configuration log (nodes 1 to 3).
    let script = [
        inject_fault(START_MS, &[1], NodeFault::Kill, 20_000),
        create_script(4_000, Action::AddNode),
        create_script(5_000, Action::DeclareLost(NodeId(1))),
    ];
    let scenario = Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 3, 4, 0],
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    };
    assert_ne!(assert_passes(scenario).get_count("sim_cause_move"), 0);
}

#[test]
fn move_is_dropped_when_its_learner_is_lost_during_the_seal() {
    // The seal lasts one round trip. A loss before it causes no switch, and a loss after it a move.
    let is_dropped = |lost_at_ms| {
        let script = [
            create_script(START_MS, Action::AddNode),
            drain_node(3_000, 1),
            create_script(lost_at_ms, Action::DeclareLost(NodeId(6))),
        ];
        let counters = assert_passes(Scenario {
            machine_regions: vec![0, 1, 2, 3, 4, 0],
            delays_us: [[150_000; 5]; 5],
            ..create_idle_scenario(PinnedProtocol::Dependency, &script)
        });
        counters.get_count("sim_cause_move") == 0 && counters.get_count("sim_cause_recovery") > 0
    };
    assert_ne!((3_000..5_000).step_by(100).filter(|&lost_at_ms| is_dropped(lost_at_ms)).count(), 0);
}

/// Stops all members after they have accepted a move to node 6, restarts node 6, and then tries to lose nodes 3 and 5.
fn run_interrupted_move(learner_faults: Script) -> Counters {
    let script = [
        create_script(START_MS, Action::AddNode),
        drain_node(3_000, 1),
        inject_fault(4_400, &[1, 2, 3, 4, 5], NodeFault::Kill, 3_000),
        inject_fault(4_400, &[6], NodeFault::Kill, 100),
        learner_faults,
        create_script(6_000, Action::DeclareLost(NodeId(5))),
        create_script(6_500, Action::DeclareLost(NodeId(3))),
    ];
    let counters = assert_passes(Scenario {
        machine_regions: vec![0, 1, 2, 3, 4, 0],
        delays_us: [[150_000; 5]; 5],
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    });
    assert_ne!(counters.get_count("sim_cause_move"), 0);
    counters
}

#[test]
fn move_survives_two_lost_members_after_its_restarted_learner_deletes_its_copy() {
    assert_eq!(run_interrupted_move(Script::new()).get_count("sim_node_lost"), 2);
}

#[test]
fn emptied_learner_counts_against_the_fault_model_after_its_restart() {
    let counters = run_interrupted_move(inject_fault(5_000, &[6], NodeFault::Wipe, 100));
    assert_eq!(counters.get_count("sim_node_lost"), 1);
}

#[test]
fn emptied_learner_counts_against_the_fault_model_before_the_seal() {
    // Node 6 has reported its copy, and a majority of the epoch votes until about 3.95 s.
    let script = [
        create_script(START_MS, Action::AddNode),
        drain_node(3_000, 1),
        inject_fault(3_850, &[6], NodeFault::Wipe, 3_000),
        create_script(3_855, Action::DeclareLost(NodeId(5))),
        create_script(3_860, Action::DeclareLost(NodeId(3))),
    ];
    let counters = assert_passes(Scenario {
        machine_regions: vec![0, 1, 2, 3, 4, 0],
        delays_us: [[150_000; 5]; 5],
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    });
    assert_eq!(counters.get_count("sim_node_lost"), 1);
}

#[test]
fn moves_to_an_unreachable_node_without_replicas_stop_until_it_returns() {
    // Node 7 has no replica. It has reported its start, so only a repeated report makes it available again.
    let script = [
        cut_links(4_000, &[1, 2, 3, 4, 5, 6], &[7], 120_000),
        cut_links(4_000, &[7], &[1, 2, 3, 4, 5, 6], 120_000),
        drain_node(4_000, 1),
        drain_node(4_000, 6),
    ];
    let mut scenario = Scenario {
        machine_regions: vec![0, 1, 2, 3, 4, 0, 0],
        initial_node_count: 7,
        duration_us: 160_000_000,
        ..create_idle_scenario(LEADER, &script)
    };
    scenario.settings.replacement_timeout_ms = 20_000;
    let counters = assert_passes(scenario);
    // The configuration log and the keys each try every 10 s, until the replacement timeout.
    let abandoned_count = counters.get_count("change_abandoned");
    assert!((2..=8).contains(&abandoned_count), "abandoned_count {abandoned_count}");
    assert_eq!(counters.get_count("sim_cause_move"), 2);
}

/// The keys start on nodes 1 to 3. The drain of node 1 waits for the repair, so it must not reserve the spare node 4.
#[test]
fn dead_member_that_is_drained_with_a_running_one_gets_the_only_reachable_spare_node() {
    let script = [
        inject_fault(START_MS, &[3], NodeFault::Kill, 70_000),
        create_script(4_000, Action::AddNode),
        create_script(8_000, Action::AddNode),
        inject_fault(10_000, &[5], NodeFault::Kill, 62_000),
        drain_node(10_000, 1),
        drain_node(10_000, 3),
        create_script(70_000, Action::RecordEpoch),
    ];
    let mut scenario = Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0, 0],
        initial_node_count: 3,
        ..create_idle_scenario(LEADER, &script)
    };
    scenario.settings.replacement_timeout_ms = 10_000;
    let epoch = &run_passing_scenario(scenario).recorded_epochs[0];
    assert_eq!(epoch.get_named_members().len(), 3, "{epoch:?}");
}

#[test]
fn node_that_is_added_after_its_loss_is_recorded_as_lost() {
    let info = NodeInfo {
        id: NodeId(6),
        region: "region-0".into(),
        host: "host-6".into(),
        peer_address: "node-6:1".into(),
        grpc_address: "node-6:2".into(),
    };
    // The first addition reaches no member, so the configuration log rejects the loss of the unknown node.
    let script = [
        inject_fault(START_MS, &[1, 2, 3, 4, 5], NodeFault::Kill, 100),
        create_script(START_MS + 10, Action::AddNode),
        create_script(6_000, Action::DeclareLost(NodeId(6))),
        send_command(9_000, 2, ConfigCommand::AddNode(info)),
        drain_node(9_000, 1),
    ];
    let scenario = Scenario {
        machine_regions: vec![0, 1, 2, 3, 4, 0],
        duration_us: 45_000_000,
        ..create_idle_scenario(LEADER, &script)
    };
    // One move each for the configuration log and for the keys.
    assert_eq!(assert_passes(scenario).get_count("change_abandoned"), 2);
}

#[test]
fn move_under_load_fetches_no_command_and_redirects_no_client_request() {
    let protocols = [LEADER, PinnedProtocol::Dependency, PinnedProtocol::Timestamp];
    let cases = protocols.iter().flat_map(|protocol| [(protocol, false), (protocol, true)]);
    for (protocol, has_follow_up_reads) in cases {
        // The requests at node 1 wait for the closing, and then go to node 6, which gets that from its donor.
        let script = [
            create_script(START_MS, Action::AddNode),
            drain_node(3_000, 1),
            send_reads(3_000..6_000, 1),
            (3_000..6_000).step_by(40).flat_map(|time_ms| send_puts(time_ms, &[1, 3], 8)).collect(),
        ];
        let scenario = Scenario {
            machine_regions: vec![0, 1, 2, 3, 4, 0],
            delays_us: std::array::from_fn(|source| {
                std::array::from_fn(|target| if source == target { 200 } else { 100_000 })
            }),
            max_sync_us: 10_000,
            has_follow_up_reads,
            ..create_idle_scenario(protocol.clone(), &script)
        };
        let report = run_scenario(scenario, false);
        assert_eq!(report.failure, None);
        let names = ["sim_cause_move", "closing_fetch", "switch_takeover"];
        assert_eq!(
            names.map(|name| report.load_counters.get_count(name)),
            [2, 0, 0],
            "{protocol:?}"
        );
        // The configuration log moves too, and its old leader redirects the records of the two epochs.
        // A follow-up read that is sent to node 6 just before its closing is rightly redirected by node 1.
        let redirect_count = report.load_counters.get_count("redirect");
        assert!(has_follow_up_reads || redirect_count <= 2, "{protocol:?}");
    }
}

/// Nodes 4 to 6 accept a move to node 7 and stop, and the move is abandoned. The script then tries to remove node 7.
#[test]
fn target_of_an_abandoned_move_is_not_removed_after_a_migration() {
    let set_state = |time_ms, node, state| {
        send_command(time_ms, 2, ConfigCommand::SetNodeState { node: NodeId(node), state })
    };
    let abandon_change = |change_id| {
        send_command(5_000, 1, ConfigCommand::AbandonChange { range: RangeId(1), change_id })
    };
    for kill_ms in (3_200..4_800).step_by(100) {
        let script = [
            create_script(START_MS, Action::AddNode),
            drain_node(3_000, 2),
            drain_node(3_000, 5),
            inject_fault(kill_ms, &[4, 5, 6], NodeFault::Kill, 12_000),
            (1..5).flat_map(abandon_change).collect(),
            set_state(6_000, 2, NodeState::Active),
            set_state(6_000, 5, NodeState::Active),
            drain_node(6_000, 7),
            set_state(10_000, 7, NodeState::Removed),
        ];
        assert_passes(Scenario {
            replica_count: 3,
            machine_regions: vec![0, 1, 2, 0, 1, 2, 1],
            initial_node_count: 6,
            delays_us: [[100_000; 5]; 5],
            is_upgrade: true,
            genesis_version: ClusterVersion::V3,
            upgrade_start_us: 30_000_000,
            duration_us: 30_000_000,
            ..create_idle_scenario(LEADER, &script)
        });
    }
}
