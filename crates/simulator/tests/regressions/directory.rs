//! Finding the configuration log.

use epochkv_consensus::NodeId;
use epochkv_control::ConfigCommand;
use epochkv_node::Request;
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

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
fn copyset_that_shares_no_node_with_another_learns_of_a_new_node() {
    // Nodes 1, 3 and 5 hold the configuration log, and the others the keys. The spare node changes no route.
    assert_passes(Scenario {
        replica_count: 3,
        machine_regions: vec![0, 0, 1, 1, 2, 2, 0],
        initial_node_count: 6,
        ..create_idle_scenario(LEADER, &[create_script(8_000, Action::AddNode)])
    });
}

/// Nodes 1, 3 and 5 hold the configuration log, and the others the keys. The log moves to node 6, which restarts at that
/// moment and deletes its copy. Its peers rely on its directory, which would stay as it is if the log moved on.
#[test]
fn listed_member_without_a_replica_of_the_configuration_log_polls_the_directory() {
    let mut poll_count = 0;
    for kill_ms in (3_100..3_500).step_by(20) {
        let script = [
            drain_node(3_000, 5),
            inject_fault(kill_ms, &[6], NodeFault::Kill, 100),
            cut_links(kill_ms, &[1, 3, 5], &[6], 5_000),
            cut_links(kill_ms, &[6], &[1, 3, 5], 5_000),
        ];
        let scenario = Scenario {
            replica_count: 3,
            machine_regions: vec![0, 0, 1, 1, 2, 2],
            initial_node_count: 6,
            ..create_idle_scenario(LEADER, &script)
        };
        poll_count += assert_passes(scenario).get_count("listed_member_polled");
    }
    assert_ne!(poll_count, 0);
}

fn create_twelve_node_scenario(script: &[Script], duration_ms: u64) -> Scenario {
    Scenario {
        replica_count: 3,
        machine_regions: (0..12).map(|index| index / 4).collect(),
        initial_node_count: 12,
        duration_us: duration_ms * 1000,
        ..create_idle_scenario(LEADER, script)
    }
}

/// Runs `script` on 12 nodes, of which 1, 5 and 9 hold the configuration log and stop at `outage_ms`. Then it requires that
/// a key on each side of `key-01` can be read through all other nodes, and returns the count of their queries for routes.
fn assert_served_without_configuration_log(script: &[Script], outage_ms: u64) -> u64 {
    let mut script = script.to_vec();
    script.push(inject_fault(outage_ms, &[1, 5, 9], NodeFault::Kill, 14_000));
    let nodes = [2, 3, 4, 6, 7, 8, 10, 11, 12].map(NodeId);
    for (node, key) in nodes.iter().flat_map(|&node| [(node, "key-00"), (node, "key-02")]) {
        let read = Action::Send(node, Request::Get(key.into()));
        script.push(create_script(outage_ms + 8_000, read));
    }
    let report = run_passing_scenario(create_twelve_node_scenario(&script, outage_ms + 15_000));
    for read in report.scripted_requests.iter().filter(|read| read.time_us > outage_ms * 1000) {
        assert!(read.latency_us.is_some(), "Liveness at {} us: {read:?}", read.time_us);
    }
    report.counters.get_count("route_searched")
}

#[test]
fn restarted_node_finds_another_copyset_without_the_configuration_log() {
    let restart = inject_fault(5_100, &[2, 3, 4, 6, 7, 8, 10, 11, 12], NodeFault::Kill, 1_000);
    assert_ne!(assert_served_without_configuration_log(&[restart], 5_000), 0);
}

#[test]
fn move_that_the_configuration_log_has_not_recorded_is_found() {
    let split = [send_command(3_000, 2, create_split("key-01"))];
    let outages_ms = (3_500..8_000).step_by(250);
    let counts = outages_ms.map(|time_ms| assert_served_without_configuration_log(&split, time_ms));
    assert_ne!(counts.sum::<u64>(), 0);
}

#[test]
fn stalled_range_does_not_hide_the_route_of_another() {
    // The key `key-00` is on nodes 2, 6 and 10, and `key-02` on 3, 7 and 11.
    let read = Action::Send(NodeId(4), Request::Get("key-02".into()));
    let script = [
        send_command(3_000, 2, create_split("key-01")),
        inject_fault(9_000, &[1, 5, 9, 2, 6, 10], NodeFault::Kill, 14_000),
        inject_fault(9_000, &[3, 4, 7, 8, 11, 12], NodeFault::Kill, 1_000),
        send_reads(11_000..20_000, 4),
        create_script(15_010, read),
    ];
    let report = run_passing_scenario(create_twelve_node_scenario(&script, 24_000));
    let mut reads = report.scripted_requests.iter().filter(|read| read.time_us > 11_000_000);
    assert!(reads.all(|read| read.latency_us.is_some() == (read.time_us == 15_010_000)));
}

#[test]
fn unrecorded_move_is_found_while_the_former_members_are_down() {
    let mut found_count = 0;
    for outage_ms in (3_500..5_000).step_by(250) {
        let read_key = |node| {
            create_script(
                outage_ms + 8_000,
                Action::Send(NodeId(node), Request::Get("key-02".into())),
            )
        };
        let script = [
            send_command(3_000, 2, create_split("key-01")),
            inject_fault(outage_ms, &[1, 5, 9], NodeFault::Kill, 14_000),
            inject_fault(outage_ms + 1_000, &[2, 6, 10], NodeFault::Kill, 13_000),
            [3, 4, 7, 8, 11, 12].map(read_key).concat(),
        ];
        let report = run_passing_scenario(create_twelve_node_scenario(&script, outage_ms + 15_000));
        let reads = report.scripted_requests.iter().filter(|read| read.time_us > 8_000_000);
        let result_count = reads.filter(|read| read.latency_us.is_some()).count();
        // The range is either still on the stopped nodes, or serves through every other.
        assert!(result_count % 6 == 0, "Liveness at outage_ms {outage_ms}: {result_count} results");
        found_count += result_count;
    }
    assert_ne!(found_count, 0);
}

#[test]
fn many_keys_of_a_stalled_range_do_not_hide_a_distant_route() {
    let send_read = |time_ms: u64, key: String| {
        (time_ms * 1000, Action::Send(NodeId(4), Request::Get(key.into())))
    };
    let count_results = |stalled_reads: Script| {
        let keys = (100..400).map(|index| format!("key-01/{index}").into()).collect();
        let script = [
            send_command(3_000, 2, ConfigCommand::Split { keys, reason: "test".into() }),
            inject_fault(30_000, &[1, 5, 9, 2, 6, 10], NodeFault::Kill, 14_000),
            inject_fault(30_000, &[3, 4, 7, 8, 11, 12], NodeFault::Kill, 1_000),
            stalled_reads,
            (390..400).map(|index| send_read(36_001, format!("key-01/{index}"))).collect(),
        ];
        let requests =
            run_passing_scenario(create_twelve_node_scenario(&script, 45_000)).scripted_requests;
        requests
            .iter()
            .filter(|read| read.time_us > 30_000_000 && read.latency_us.is_some())
            .count()
    };
    let reads =
        (32_000..41_000).step_by(10).map(|time_ms| send_read(time_ms, format!("key-00/{time_ms}")));
    let (expected_count, result_count) = std::thread::scope(|scope| {
        let without_load = scope.spawn(|| count_results(Vec::new()));
        let result_count = count_results(reads.collect());
        (without_load.join().unwrap(), result_count)
    });
    assert_ne!(expected_count, 0);
    assert_eq!(result_count, expected_count);
}

/// A search starts after 1.3 s, so a faster result shows that the route was known.
#[test]
fn one_search_finds_all_routes_of_the_answering_nodes() {
    let send_reads = |time_ms: u64, indexes: std::ops::Range<u32>| -> Script {
        let create_read = |index| Request::Get(format!("key-01/{index}").into());
        indexes.map(|index| (time_ms * 1000, Action::Send(NodeId(4), create_read(index)))).collect()
    };
    let keys = (100..700).map(|index| format!("key-01/{index}").into()).collect();
    let script = [
        send_command(3_000, 2, ConfigCommand::Split { keys, reason: "test".into() }),
        inject_fault(30_000, &[1, 5, 9, 2, 6, 10], NodeFault::Kill, 14_000),
        inject_fault(30_000, &[3, 4, 7, 8, 11, 12], NodeFault::Kill, 1_000),
        vec![(33_000_000, Action::Send(NodeId(4), Request::Get("key-00".into())))],
        send_reads(39_000, 100..700),
    ];
    let requests =
        run_passing_scenario(create_twelve_node_scenario(&script, 45_000)).scripted_requests;
    let reads = requests.iter().filter(|read| read.time_us >= 39_000_000);
    let latencies_us = Vec::from_iter(reads.filter_map(|read| read.latency_us));
    assert!(latencies_us.len() >= 200, "{} results", latencies_us.len());
    let searched_count = latencies_us.iter().filter(|&&latency_us| latency_us > 1_300_000).count();
    assert_eq!(searched_count, 0);
}
