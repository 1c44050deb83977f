//! Requests while a node with an empty disk is rebuilt. See `journal/requests-during-a-rebuild.md`.

use epochkv_consensus::{NodeId, ProtocolKind};
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

const WIPE_MS: u64 = 5_000;
/// The monitor reports a silence of 3/16 of this timeout. The other detectors need at least half of it.
const FAILURE_TIMEOUT_MS: u64 = 16_000;
const REPORT_MS: u64 = WIPE_MS + FAILURE_TIMEOUT_MS * 3 / 16;
/// The wait of a member for a switch that is running.
const SWITCH_TIMEOUT_MS: u64 = 1_200;

/// Nodes 6 to 10 hold the range. Node 6 is its leader, node 1 the leader's monitor, and node 7 the sealer of rank 0.
///
/// With many ranges, a request makes its origin visit the range up to a minute before the other members do. One range is
/// in the same state if only `origin` gets the monitor's report, and the sealer is paused but not yet suspected.
fn measure_write_latency_ms(origin: u32) -> Option<u64> {
    let other_nodes: Vec<_> = (2..=10).filter(|&node| node != origin).collect();
    let script = [
        // Only a node with work sends heartbeats to its monitor.
        send_reads(WIPE_MS - 1_000..WIPE_MS, 6),
        send_puts(WIPE_MS - 200, &[6], 1),
        cut_links(WIPE_MS, &[1], &other_nodes, 6_000),
        inject_fault(WIPE_MS, &[6], NodeFault::Wipe, 9_000),
        create_script(REPORT_MS - 500, Action::Stop(NodeId(7), 5_000_000)),
        send_puts(REPORT_MS + 200, &[origin], 1),
    ];
    let mut scenario = Scenario {
        initial_protocol: Some(pin_leader_to_node_1()),
        duration_us: (REPORT_MS + 6_200) * 1000,
        ..create_ten_node_scenario(&script)
    };
    scenario.settings.failure_timeout_ms = FAILURE_TIMEOUT_MS;
    let report = run_passing_scenario(scenario);
    let write = report.scripted_requests.last().expect("the script has a request");
    write.latency_us.map(|latency_us| latency_us / 1000)
}

#[test]
fn write_does_not_wait_for_a_sealer_that_has_not_visited_the_range() {
    let latencies_ms = [8, 9, 10].map(measure_write_latency_ms);
    let is_prompt = |latency_ms: &Option<u64>| latency_ms.is_some_and(|ms| ms < SWITCH_TIMEOUT_MS);
    assert!(latencies_ms.iter().all(is_prompt), "Liveness at latencies_ms {latencies_ms:?}");
}

/// Node 1 leads, and is back before its peers have replaced it. As their leader, it would make each request wait for its
/// recovery, which takes seconds on a node with many ranges.
#[test]
fn recovery_names_a_restarted_leader_but_takes_another_leader() {
    let script = [
        create_script(WIPE_MS - 100, Action::RecordEpoch),
        inject_fault(WIPE_MS, &[1], NodeFault::Kill, 10),
        create_script(WIPE_MS + 4_000, Action::RecordEpoch),
    ];
    let scenario = Scenario {
        initial_protocol: None,
        duration_us: (WIPE_MS + 5_000) * 1000,
        ..create_idle_scenario(pin_leader_to_node_1(), &script)
    };
    let epochs = run_passing_scenario(scenario).recorded_epochs;
    let leaders = Vec::from_iter(epochs.iter().map(|epoch| match epoch.protocol {
        ProtocolKind::MultiPaxos { leader } => epoch.get_member(leader).node,
        protocol => panic!("the protocol is {protocol:?}"),
    }));
    assert_eq!(epochs[1].number, epochs[0].number + 1);
    assert_eq!(epochs[1].get_named_members().len(), 5);
    assert!(leaders[0] == NodeId(1) && leaders[1] != NodeId(1), "Liveness at {epochs:#?}");
}
