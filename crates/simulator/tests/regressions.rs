//! Scripted schedules: one for each bug in `journal/simulator-findings.md`, and the two hazards of lease reads.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::{ConfigCommand, NodeInfo, NodeState};
use epochkv_kv::{Command, Condition, Operation, format_request_id};
use epochkv_node::Request;
use epochkv_simulator::{Action, Counters, NodeFault, Scenario, run_scenario};

type Script = Vec<(u64, Action)>;

const LEADER: PinnedProtocol = PinnedProtocol::MultiPaxos { leader_region: None };
/// By this time the scenario's pin is in effect.
const START_MS: u64 = 2_000;
/// The Unix time at which a simulation starts.
const START_WALL_MS: u64 = 1_800_000_000_000;

fn inject_fault(time_ms: u64, nodes: &[u32], fault: NodeFault, duration_ms: u64) -> Script {
    nodes
        .iter()
        .map(|&node| (time_ms * 1000, Action::Fault(NodeId(node), fault, duration_ms * 1000)))
        .collect()
}

fn cut_links(time_ms: u64, senders: &[u32], receivers: &[u32], duration_ms: u64) -> Script {
    let pairs = senders.iter().flat_map(|sender| {
        receivers.iter().map(move |receiver| (NodeId(*sender), NodeId(*receiver)))
    });
    pairs
        .map(|(sender, receiver)| {
            (time_ms * 1000, Action::CutLink(sender, receiver, duration_ms * 1000))
        })
        .collect()
}

/// Writes the workload's first key through each of `nodes`.
fn send_puts(time_ms: u64, nodes: &[u32], value_size: usize) -> Script {
    let send_put = |(index, &node)| {
        let operation = Operation::Put {
            value: vec![b'v'; value_size].into(),
            condition: Condition::Always,
            returns_previous: true,
        };
        let command = Command {
            key: "key-00".into(),
            request_id: format!("put-{index}-{time_ms}").into(),
            operation,
        };
        (time_ms * 1000, Action::Send(NodeId(node), Request::Write(command)))
    };
    nodes.iter().enumerate().map(send_put).collect()
}

/// Reads the workload's first key through `node` every 20 ms.
fn send_reads(times_ms: Range<u64>, node: u32) -> Script {
    let read = Action::Send(NodeId(node), Request::Get("key-00".into()));
    times_ms.step_by(20).map(|time_ms| (time_ms * 1000, read.clone())).collect()
}

fn pin_leader_to_node_1() -> PinnedProtocol {
    PinnedProtocol::MultiPaxos { leader_region: Some("region-0".into()) }
}

fn send_command(time_ms: u64, node: u32, command: ConfigCommand) -> Script {
    vec![(time_ms * 1000, Action::Send(NodeId(node), Request::Configure(command)))]
}

fn drain_node(time_ms: u64, node: u32) -> Script {
    send_command(
        time_ms,
        2,
        ConfigCommand::SetNodeState { node: NodeId(node), state: NodeState::Draining },
    )
}

fn create_script(time_ms: u64, action: Action) -> Script {
    vec![(time_ms * 1000, action)]
}

/// Returns a scenario whose only requests are those of the script and of the final checks.
fn create_idle_scenario(protocol: PinnedProtocol, parts: &[Script]) -> Scenario {
    Scenario {
        operation_interval_us: u64::from(u32::MAX),
        ..Scenario::from_script(protocol, parts.concat())
    }
}

#[track_caller]
fn assert_passes(scenario: Scenario) -> Counters {
    let report = run_scenario(scenario, false);
    if let Some(failure) = report.failure {
        panic!("{failure}");
    }
    report.counters
}

fn create_split(key: &'static str) -> ConfigCommand {
    ConfigCommand::Split { keys: vec![key.into()], reason: "test".into() }
}

/// Returns an idle scenario with two nodes per region.
fn create_ten_node_scenario(script: &[Script]) -> Scenario {
    Scenario {
        machine_regions: (0..10).map(|index| index % 5).collect(),
        initial_node_count: 10,
        ..create_idle_scenario(PinnedProtocol::Dependency, script)
    }
}

#[test]
fn nodes_find_a_configuration_log_that_has_left_all_their_seeds() {
    let script = [
        create_script(START_MS, Action::AddNode),
        drain_node(4_000, 3),
        drain_node(4_000, 4),
        drain_node(4_000, 5),
        drain_node(4_000, 1),
    ];
    let scenario = Scenario {
        replica_count: 1,
        machine_regions: vec![0, 1, 2, 3, 4, 0],
        ..create_idle_scenario(LEADER, &script)
    };
    assert_ne!(assert_passes(scenario).get_count("sim_cause_move"), 0);
}

#[test]
fn dependency_epoch_closes_after_two_emptied_disks_and_three_reboots() {
    let script = [
        cut_links(START_MS, &[1, 2], &[1, 2, 3, 4, 5], 100),
        send_puts(START_MS, &[1, 2], 1),
        inject_fault(START_MS + 50, &[1, 2, 3], NodeFault::PowerLoss, 100),
        inject_fault(START_MS + 50, &[4, 5], NodeFault::Wipe, 100),
    ];
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert_ne!(counters.get_count("closing_trusts_unverified"), 0);
}

#[test]
fn undecidable_closing_waits_for_the_operator() {
    let script = [
        cut_links(START_MS, &[1, 2], &[3, 4, 5], 100),
        cut_links(START_MS, &[3, 4], &[1, 2, 5], 100),
        send_puts(START_MS, &[1, 3], 1),
        inject_fault(START_MS + 50, &[1, 2, 3, 4], NodeFault::PowerLoss, 100),
        inject_fault(START_MS + 50, &[5], NodeFault::Wipe, 100),
    ];
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert_eq!(counters.get_count("sim_undecidable_closing_resolved"), 1);
}

#[test]
fn two_fast_clocks_expire_no_request_id_while_two_members_are_down() {
    let script = [
        inject_fault(START_MS, &[4, 5], NodeFault::Kill, 14_000),
        create_script(START_MS, Action::SetWallOffset(NodeId(1), 30_000)),
        create_script(START_MS, Action::SetWallOffset(NodeId(2), 30_000)),
    ];
    let mut scenario = Scenario::from_script(LEADER, script.concat());
    (scenario.duration_us, scenario.expiring_id_probability) = (15_000_000, 1.0);
    scenario.settings.horizon_interval_ms = 1_100;
    assert_ne!(assert_passes(scenario).get_count("sim_response_write_applied"), 0);
}

#[test]
fn voter_recovers_after_dropping_the_messages_that_preceded_its_opening() {
    for pause_ms in (START_MS..START_MS + 600).step_by(100) {
        let script = [
            send_command(START_MS, 1, ConfigCommand::Verify),
            inject_fault(pause_ms, &[5], NodeFault::DiskStall, 600),
            send_puts(pause_ms + 500, &[1, 2, 3, 4], 2_500),
        ];
        let mut scenario = create_idle_scenario(PinnedProtocol::Dependency, &script);
        scenario.settings.max_link_buffer_bytes = 8_000;
        assert_passes(scenario);
    }
}

#[test]
fn unnamed_member_that_restarts_after_accepting_a_closing_still_helps_to_close() {
    for cut_ms in (8_300..8_600).step_by(7) {
        let script = [
            inject_fault(START_MS, &[1], NodeFault::Kill, 6_000),
            create_script(START_MS, Action::DeclareLost(NodeId(3))),
            create_script(8_300, Action::DeclareLost(NodeId(2))),
            cut_links(cut_ms, &[1], &[4, 5], 200),
            cut_links(cut_ms, &[4, 5], &[1], 200),
            inject_fault(cut_ms + 100, &[1], NodeFault::Kill, 100),
        ];
        assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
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
fn snapshot_above_max_link_buffer_bytes_does_not_reset_the_link() {
    let puts = (0..4).flat_map(|index| send_puts(START_MS + 200 * index, &[2], 3_000));
    let script = [puts.collect(), inject_fault(4_000, &[1], NodeFault::Wipe, 100)];
    let mut scenario = create_idle_scenario(LEADER, &script);
    (scenario.settings.max_link_buffer_bytes, scenario.delays_us) = (8_000, [[80_000; 5]; 5]);
    // One snapshot each for the configuration log and for the keys.
    assert_eq!(assert_passes(scenario).get_count("image_installed"), 2);
}

#[test]
fn snapshot_completes_while_its_backlog_exceeds_max_link_buffer_bytes() {
    // The snapshot takes seconds to send, and the records of one second exceed the limit.
    let puts = (0..40).flat_map(|index| send_puts(4_000 + 100 * index, &[2], 1_500));
    let script = [
        (0..10).flat_map(|index| send_puts(START_MS + 150 * index, &[2], 60_000)).collect(),
        inject_fault(4_000, &[1], NodeFault::Wipe, 100),
        puts.collect(),
    ];
    let mut scenario = create_idle_scenario(LEADER, &script);
    scenario.settings.max_link_buffer_bytes = 8_000;
    scenario.settings.transfer_bytes_per_s = 100_000;
    // One snapshot each for the configuration log and for the keys.
    assert_eq!(assert_passes(scenario).get_count("transfer_full"), 2);
}

#[test]
fn followers_of_each_other_stop_copying() {
    // Nodes 4 and 5 return unnamed, while every other donor is down. That needs the donors to fail just after the copy.
    let count_stopped_copies = |failure_at_ms| {
        let script = [
            inject_fault(START_MS, &[4, 5], NodeFault::Kill, 4_500),
            inject_fault(failure_at_ms, &[1, 2, 3], NodeFault::Kill, 20_000),
        ];
        let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
        let snapshot_count = counters.get_count("image_installed");
        assert!(snapshot_count <= 10, "{snapshot_count} snapshots for 10 replicas");
        counters.get_count("transfer_unnecessary")
    };
    assert_ne!((6_550..7_200).step_by(50).map(count_stopped_copies).sum::<u64>(), 0);
}

#[test]
fn switch_above_max_link_buffer_bytes_completes() {
    // Every report and the closing list all of these commands.
    let puts = (0..10).flat_map(|index| send_puts(START_MS + index, &[1, 2, 3].repeat(10), 1));
    let script = [
        create_script(1_000, Action::DeclareLost(NodeId(4))),
        create_script(1_000, Action::DeclareLost(NodeId(5))),
        puts.collect(),
        inject_fault(START_MS + 200, &[1], NodeFault::Kill, 100),
    ];
    let mut scenario = create_idle_scenario(PinnedProtocol::Dependency, &script);
    (scenario.settings.max_link_buffer_bytes, scenario.delays_us) = (2_000, [[80_000; 5]; 5]);
    assert_ne!(assert_passes(scenario).get_count("closing_fetch"), 0);
}

#[test]
fn once_emptied_members_that_miss_a_split_help_to_close_its_parts() {
    let split = create_split("key-00");
    let script = [
        inject_fault(START_MS, &[4, 5], NodeFault::Wipe, 100),
        inject_fault(8_000, &[4, 5], NodeFault::Kill, 8_000),
        send_command(12_000, 1, split),
        create_script(15_000, Action::DeclareLost(NodeId(1))),
    ];
    assert_eq!(assert_passes(create_idle_scenario(LEADER, &script)).get_count("sim_node_lost"), 1);
}

#[test]
fn unnamed_member_that_opens_an_epoch_first_is_named_in_the_next() {
    // Node 1 is nearest to everyone, so it learns each closing before the others. It returns around a verification.
    for return_ms in (4_500..6_500).step_by(30) {
        let script = [
            inject_fault(START_MS, &[1], NodeFault::Wipe, return_ms - START_MS),
            send_command(5_000, 2, ConfigCommand::Verify),
        ];
        let mut scenario = create_idle_scenario(PinnedProtocol::Dependency, &script);
        scenario.delays_us = std::array::from_fn(|sender| {
            std::array::from_fn(|receiver| match (sender, receiver) {
                (_, 0) => 2_000,
                (0, _) => 60_000,
                _ => 150_000,
            })
        });
        assert_passes(scenario);
    }
}

#[test]
fn epoch_closes_again_when_the_only_holder_of_its_successor_is_lost() {
    for cut_ms in (START_MS..START_MS + 700).step_by(7) {
        for node in 1..=3 {
            let others: Vec<_> = (1..=3).filter(|&other| other != node).collect();
            let script = [
                send_command(START_MS, 1, ConfigCommand::Verify),
                inject_fault(cut_ms, &others, NodeFault::Kill, 6_000),
                create_script(cut_ms + 6_150, Action::DeclareLost(NodeId(node))),
            ];
            let (machine_regions, initial_node_count) = (vec![0, 1, 2], 3);
            assert_passes(Scenario {
                replica_count: 3,
                machine_regions,
                initial_node_count,
                ..create_idle_scenario(LEADER, &script)
            });
        }
    }
}

#[test]
fn unnamed_member_copies_the_closed_epoch_when_the_only_holder_of_its_successor_is_lost() {
    // Node 3 misses a write. It restarts in time to hear of the successor from `holder`, but not to copy it.
    for cut_ms in (7_000..7_400).step_by(7) {
        for (holder, survivor) in [(1, 2), (2, 1)] {
            let script = [
                inject_fault(START_MS, &[3], NodeFault::Kill, 6_000),
                send_puts(6_000, &[1], 1),
                send_command(7_000, 1, ConfigCommand::Verify),
                inject_fault(cut_ms, &[survivor], NodeFault::Kill, 3_000),
                create_script(8_180, Action::DeclareLost(NodeId(holder))),
            ];
            assert_passes(Scenario {
                replica_count: 3,
                machine_regions: vec![0, 1, 2],
                initial_node_count: 3,
                ..create_idle_scenario(LEADER, &script)
            });
        }
    }
}

#[test]
fn redirect_to_an_unknown_configuration_leader_refreshes_the_directory() {
    // Nodes 4 to 6 hold the keys and gossip only among themselves, while the configuration log gets a new leader.
    for node in 2..=3 {
        let script = [
            create_script(START_MS, Action::DeclareLost(NodeId(1))),
            inject_fault(9_000, &[node], NodeFault::Kill, 3_000),
        ];
        let machine_regions = (0..10).map(|index| index % 3).collect();
        assert_passes(Scenario {
            replica_count: 3,
            machine_regions,
            initial_node_count: 10,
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
fn emptied_node_whose_peers_route_to_a_split_range_becomes_ready() {
    // After the first split, nodes 6 to 10 gossip only among themselves, so their directory lacks the second one.
    let script = [
        send_command(START_MS, 2, create_split("key-06")),
        send_command(12_000, 2, create_split("key-03")),
        inject_fault(12_050, &[6], NodeFault::Wipe, 50),
    ];
    assert_passes(create_ten_node_scenario(&script));
}

#[test]
fn replica_of_a_split_range_is_deleted_without_gossip_from_the_configuration_log() {
    // After the first split, nodes 6 to 10 gossip only among themselves. Nodes 6 and 7 miss the second one, and always
    // reach each other, so only their replicas without a majority make them poll the directory.
    let script = [
        send_command(START_MS, 2, create_split("key-06")),
        cut_links(11_000, &[6, 7], &[8, 9, 10], 35_000),
        cut_links(11_000, &[8, 9, 10], &[6, 7], 35_000),
        send_command(15_000, 2, create_split("key-03")),
    ];
    assert_passes(create_ten_node_scenario(&script));
}

#[test]
fn voter_that_missed_the_split_of_its_range_is_deleted() {
    // The partition lasts until the others have dropped their frames to node 1, so it never receives the seal.
    let others = [2, 3, 4, 5];
    let split = create_split("key-00");
    let script = [
        cut_links(START_MS, &others, &[1], 35_000),
        cut_links(START_MS, &[1], &others, 35_000),
        send_command(8_000, 2, split),
    ];
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert_ne!(counters.get_count("replica_removed"), 0);
}

#[test]
fn snapshot_completes_while_forwarded_writes_exceed_max_link_buffer_bytes() {
    // The frames in flight from node 1 to its donor always exceed the limit, and each is acknowledged in time.
    let puts =
        (0..100).flat_map(|index| send_puts(5_000 + 50 * index, &[1], 4_000 + 20 * index as usize));
    let script = [
        inject_fault(START_MS, &[1], NodeFault::Wipe, 2_500),
        (0..10).flat_map(|index| send_puts(3_000 + 100 * index, &[2], 60_000)).collect(),
        puts.collect(),
    ];
    let mut scenario = create_idle_scenario(LEADER, &script);
    (scenario.settings.max_link_buffer_bytes, scenario.delays_us) = (8_000, [[80_000; 5]; 5]);
    scenario.settings.transfer_bytes_per_s = 100_000;
    // One snapshot each for the configuration log and for the keys.
    assert_eq!(assert_passes(scenario).get_count("transfer_full"), 2);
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

/// The only replica moves to a node that loses power during the sync of the closing. If that node has reported its
/// epoch to the configuration log meanwhile, the previous member deletes the only copy of the closing.
#[test]
fn epoch_is_recorded_only_after_its_closing_is_synced() {
    // The placement decides which node is the target, and the stall must begin after its copy.
    for (drained, target) in (2..=4).flat_map(|drained| (1..=4).map(move |node| (drained, node))) {
        for stalled_at_ms in (3_400..4_000).step_by(40) {
            let script = [
                drain_node(3_000, drained),
                inject_fault(stalled_at_ms, &[target], NodeFault::DiskStall, 950),
                inject_fault(stalled_at_ms + 900, &[target], NodeFault::PowerLoss, 15_000),
            ];
            assert_passes(Scenario {
                replica_count: 1,
                machine_regions: vec![0, 1, 2, 3],
                initial_node_count: 4,
                initial_split_count: 6,
                delays_us: [[50_000; 5]; 5],
                ..create_idle_scenario(LEADER, &script)
            });
        }
    }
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
fn repeated_verifications_do_not_accumulate_digest_jobs() {
    let keys = (1..16).map(|index| format!("key-{index:02}").into()).collect();
    let verifications =
        (0..80).flat_map(|index| send_command(4_000 + 500 * index, 1, ConfigCommand::Verify));
    let script = [
        send_command(START_MS, 1, ConfigCommand::Split { keys, reason: "test".into() }),
        verifications.collect(),
    ];
    let scenario = Scenario { max_job_us: 1_500_000, ..create_idle_scenario(LEADER, &script) };
    assert_ne!(assert_passes(scenario).get_count("digest_superseded"), 0);
}

#[test]
fn leader_frozen_with_its_clock_stopped_answers_no_stale_read() {
    let script = [
        send_reads(START_MS..3_000, 1),
        inject_fault(3_000, &[1], NodeFault::Freeze, 3_000),
        cut_links(3_000, &[2, 3, 4, 5], &[1], 3_000),
        send_puts(5_500, &[2], 1),
        send_reads(6_000..6_100, 1),
    ];
    assert_ne!(
        assert_passes(create_idle_scenario(pin_leader_to_node_1(), &script))
            .get_count("switch_recovery"),
        0
    );
}

#[test]
fn leader_frozen_with_the_other_container_of_its_kernel_answers_no_stale_read() {
    for leader in [1, 6] {
        let script = [
            send_reads(6_000..7_000, leader),
            inject_fault(7_000, &[leader], NodeFault::Freeze, 3_000),
            cut_links(7_000, &[2, 3, 4, 5, 7, 8, 9, 10], &[1, 6], 3_500),
            send_puts(9_500, &[2], 1),
            send_reads(10_000..10_100, leader),
        ];
        for seed in 0..8 {
            assert_passes(Scenario {
                seed,
                shares_hosts: true,
                initial_protocol: Some(pin_leader_to_node_1()),
                duration_us: 11_000_000,
                ..create_ten_node_scenario(&script)
            });
        }
    }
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

#[test]
fn stale_and_foreign_markers_on_all_nodes_leave_the_data_usable() {
    for fault in [NodeFault::StaleMarker, NodeFault::ForeignMarker, NodeFault::UnmountedStart] {
        let script = [3_000, 7_000].map(|ms| inject_fault(ms, &[1, 2, 3, 4, 5], fault, 100));
        let counters = assert_passes(Scenario::from_script(LEADER, script.concat()));
        let expected_count = if fault == NodeFault::UnmountedStart { 0 } else { 10 };
        assert_eq!(counters.get_count("boot_unverified"), expected_count, "{fault:?}");
    }
}

#[test]
fn leader_cut_off_while_it_holds_a_grant_answers_no_stale_read() {
    // Node 2 is the second clock, and node 3 renews its grant until shortly before the seal.
    for cut_ms in (3_600..4_000).step_by(100) {
        let script = [
            send_reads(START_MS..5_000, 1),
            cut_links(3_000, &[1, 2], &[4, 5], 3_000),
            cut_links(3_000, &[4, 5], &[1, 2], 3_000),
            cut_links(cut_ms, &[1, 2], &[3], 2_000),
            cut_links(cut_ms, &[3], &[1, 2], 2_000),
            send_puts(3_500, &[4], 1),
        ];
        let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        (scenario.delays_us[0][1], scenario.delays_us[1][0]) = (1_000, 1_000);
        assert_ne!(assert_passes(scenario).get_count("switch_recovery"), 0);
    }
}

#[test]
fn member_that_seals_during_a_slow_sync_renews_no_lease() {
    for stall_ms in (3_100..4_600).step_by(150) {
        // Node 3 reaches the leader until shortly before it can report to the sealer.
        let cut_ms = stall_ms + 680;
        let script = [
            send_reads(START_MS..6_500, 1),
            cut_links(3_000, &[1, 2], &[4, 5], 4_000),
            cut_links(3_000, &[4, 5], &[1, 2], 4_000),
            inject_fault(stall_ms, &[3], NodeFault::DiskStall, 700),
            cut_links(cut_ms, &[1, 2], &[3], 2_000),
            cut_links(cut_ms, &[3], &[1, 2], 2_000),
            send_puts(stall_ms + 500, &[4], 1),
        ];
        let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        (scenario.delays_us[0][1], scenario.delays_us[1][0]) = (1_000, 1_000);
        assert_ne!(assert_passes(scenario).get_count("switch_recovery"), 0);
    }
}

#[test]
fn proposal_that_its_leader_has_not_logged_is_no_vote() {
    // The first write occupies the leader's log thread, so the kill loses the second one.
    let script = [
        cut_links(3_000, &[1, 2, 3], &[4, 5], 400),
        inject_fault(3_000, &[1], NodeFault::DiskStall, 400),
        send_puts(3_010, &[1], 1),
        send_puts(3_100, &[2], 2),
        inject_fault(3_300, &[1], NodeFault::Kill, 200),
        inject_fault(3_300, &[2, 3], NodeFault::Kill, 6_000),
        send_reads(8_000..8_100, 4),
    ];
    assert_passes(create_idle_scenario(pin_leader_to_node_1(), &script));
}

// No script reproduces the next four schedules. Each seed failed before its fix, and may take another course after a
// change to the messages.

#[test]
fn member_that_lost_the_parts_of_a_split_helps_to_close_the_parent_again() {
    assert_passes(Scenario::from_seed(15_533));
}

#[test]
fn replica_stays_trusted_when_a_switch_outlasts_25_restarts() {
    assert_passes(Scenario::from_seed(1_375));
}

#[test]
fn idle_range_replaces_a_named_member_that_never_opens_its_epoch() {
    assert_passes(Scenario::from_seed(25_445));
}

#[test]
fn late_report_of_a_repaired_rollback_leaves_a_trusted_replica_usable() {
    assert_passes(Scenario::from_seed(36_402));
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

#[test]
fn move_under_load_fetches_no_command_and_redirects_no_client_request() {
    for protocol in [LEADER, PinnedProtocol::Dependency, PinnedProtocol::Timestamp] {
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
        assert!(report.load_counters.get_count("redirect") <= 2, "{protocol:?}");
    }
}

#[test]
fn coordinator_that_misses_a_split_helps_holders_with_an_emptied_disk_to_close_its_parts() {
    // Nodes 2, 3 and 4 hold the parts. They are a majority, but need the answer of node 1, which holds their parent.
    // Node 1 is slow when they announce the parts to it, so it starts no catch-up then.
    for kill_ms in (5_150..5_250).step_by(5) {
        let script = [
            create_script(1_000, Action::DeclareLost(NodeId(5))),
            send_command(5_000, 2, create_split("key-00")),
            inject_fault(kill_ms, &[1], NodeFault::PowerLoss, 8_000),
            inject_fault(kill_ms + 250, &[3], NodeFault::Wipe, 300),
            inject_fault(kill_ms + 8_005, &[1], NodeFault::DiskStall, 1_500),
        ];
        assert_passes(create_idle_scenario(pin_leader_to_node_1(), &script));
    }
}

#[test]
fn fast_clock_of_an_added_node_expires_no_request_id_when_it_gets_its_first_replica() {
    for add_ms in (START_MS..START_MS + 100).step_by(10) {
        let send_put = |time_ms: u64| {
            let request_id = format_request_id(START_WALL_MS + time_ms, time_ms.into());
            let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
            let write = Request::Write(Command { key: "key-00".into(), request_id, operation });
            (time_ms * 1000, Action::Send(NodeId(6), write))
        };
        let script = [
            create_script(1_000, Action::SetWallOffset(NodeId(6), 3_600_000)),
            create_script(add_ms, Action::AddNode),
            drain_node(add_ms, 5),
            (add_ms + 20..add_ms + 1_500).step_by(5).map(send_put).collect(),
        ];
        let mut scenario = create_idle_scenario(LEADER, &script);
        (scenario.machine_regions, scenario.delays_us) = (vec![0, 1, 2, 3, 4, 4], [[500; 5]; 5]);
        assert_passes(scenario);
    }
}
