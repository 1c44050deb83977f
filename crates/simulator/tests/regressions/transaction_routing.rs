//! Transactions survive the failed links and relays that single-key requests survive.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::Operation;
use epochkv_node::{Request, Response, Settings};
use epochkv_simulator::{Action, NodeFault, Scenario, run_scenario};

use super::scripts::*;
use super::transaction_origin::{
    create_put, create_transaction, find_max_latency_ms, send_increments,
};
use super::transaction_recovery::{
    BOOKING_MS, Cluster, PROTOCOLS, RECORD, check_response, create_booking,
};

const FAULT_MS: u64 = 20_000;
/// By this time each node on a path has detected the fault.
const DETECTED_MS: u64 = FAULT_MS + 5_000;
/// The rotation of the paths repeats sooner.
const END_MS: u64 = DETECTED_MS + 12_000;

fn cut_both_directions(nodes: &[u32], other_nodes: &[u32]) -> Script {
    let duration_ms = END_MS + 3_000 - FAULT_MS;
    [(nodes, other_nodes), (other_nodes, nodes)]
        .map(|(senders, receivers)| cut_links(FAULT_MS, senders, receivers, duration_ms))
        .concat()
}

/// Sends transactions through `origin` during the fault, and requires each to end within 1.3 s, the timeout of an attempt.
#[track_caller]
fn assert_transactions_succeed(mut scenario: Scenario, fault: Script, origin: u32) {
    let transactions = send_increments((FAULT_MS..END_MS).step_by(250), &[origin]);
    let timing = Scenario::from_script(LEADER, [scenario.script, fault, transactions].concat());
    (scenario.script, scenario.duration_us) = (timing.script, timing.duration_us);
    let latency_ms = find_max_latency_ms(&run_passing_scenario(scenario), DETECTED_MS);
    assert!(
        latency_ms < 1_300,
        "Liveness at {DETECTED_MS} ms: latency_ms {latency_ms} at origin {origin}"
    );
}

/// Five regions of four nodes each, with relays and one range. Node `n` is in region `(n - 1) % 5`.
struct Grid {
    scenario: Scenario,
    members: Vec<u32>,
}

impl Grid {
    fn new(protocol: PinnedProtocol, replica_count: u8) -> Self {
        let script = [create_script(FAULT_MS - 1_000, Action::RecordEpoch)];
        let scenario = Scenario {
            replica_count,
            settings: Settings { overlay_width: 4, ..Settings::default() },
            ..create_idle_scenario(protocol, &script).with_delmora_regions(4)
        };
        let epochs = run_scenario(scenario.clone(), false).recorded_epochs;
        Self { scenario, members: epochs[0].members.iter().map(|member| member.node.0).collect() }
    }

    fn list_region_nodes(node: u32) -> Vec<u32> {
        (1..=20).filter(|other| other % 5 == node % 5).collect()
    }

    /// Returns the last node in the region of `node`. It has no replica of the range or of the configuration log.
    fn find_origin(&self, node: u32) -> u32 {
        let origin = Self::list_region_nodes(node)[3];
        assert!(!self.members.contains(&origin), "members {:?}", self.members);
        origin
    }
}

#[test]
fn transactions_pass_a_dead_relay() {
    let grid = Grid::new(LEADER, 5);
    // Node 16 is the only relay of the nodes 17 to 20 to the leader's region.
    let fault = inject_fault(FAULT_MS, &[16], NodeFault::Kill, END_MS + 3_000 - FAULT_MS);
    assert_transactions_succeed(grid.scenario.clone(), fault, grid.find_origin(2));
}

#[test]
fn transactions_pass_a_cut_link_between_a_relay_and_the_leader() {
    let grid = Grid::new(LEADER, 5);
    let fault = cut_both_directions(&[16], &grid.members);
    assert_transactions_succeed(grid.scenario.clone(), fault, grid.find_origin(2));
}

#[test]
fn reports_reach_the_region_of_a_dead_replica() {
    let grid = Grid::new(PinnedProtocol::Timestamp, 5);
    let replica = grid.members[1];
    let fault = inject_fault(FAULT_MS, &[replica], NodeFault::Kill, END_MS + 3_000 - FAULT_MS);
    assert_transactions_succeed(grid.scenario.clone(), fault, grid.find_origin(replica));
}

#[test]
fn transactions_pass_a_partition_between_two_regions() {
    for protocol in [PinnedProtocol::Timestamp, LEADER] {
        let grid = Grid::new(protocol, 3);
        let lacks_replica = |node: &u32| grid.members.iter().all(|member| member % 5 != node % 5);
        let origin = grid.find_origin((1..=5).find(lacks_replica).unwrap());
        for &member in &grid.members {
            let [nodes, other_nodes] = [origin, member].map(Grid::list_region_nodes);
            let fault = cut_both_directions(&nodes, &other_nodes);
            assert_transactions_succeed(grid.scenario.clone(), fault, origin);
        }
    }
}

#[test]
fn transactions_pass_a_cut_link_between_the_origin_and_any_node() {
    let cluster = Cluster::new(LEADER);
    for &node in &cluster.record_nodes {
        let origin = cluster.leg_nodes[1];
        let fault = cut_both_directions(&[origin], &[node]);
        assert_transactions_succeed(cluster.create_scenario(&[]), fault, origin);
    }
}

#[test]
fn key_serves_while_one_replica_cannot_hear_the_other_range() {
    let cluster = Cluster::new(LEADER);
    for (index, &node) in cluster.leg_nodes.iter().enumerate() {
        let fault = cut_links(FAULT_MS, &cluster.record_nodes, &[node], END_MS + 3_000 - FAULT_MS);
        let origin = cluster.leg_nodes[(index + 1) % cluster.leg_nodes.len()];
        assert_transactions_succeed(cluster.create_scenario(&[]), fault, origin);
    }
}

#[test]
fn transaction_on_a_range_that_has_long_been_down_blocks_no_other_key() {
    for cluster in PROTOCOLS.map(Cluster::new) {
        // No origin monitors the members of `LEG`, because they do not hold the configuration log.
        let node = cluster.record_nodes[0];
        let is_absent =
            |response: &Response| matches!(response, Response::Get(read) if read.value.is_none());
        let is_refused = |response: &Response| matches!(response, Response::Refused(_));
        cluster.run_script(&[
            inject_fault(BOOKING_MS + 5_000, &cluster.leg_nodes, NodeFault::Pause, 16_000),
            check_response(BOOKING_MS + 12_000, node, create_booking(), is_refused),
            check_response(BOOKING_MS + 15_000, node, Request::Get(RECORD.into()), is_absent),
        ]);
    }
}

/// Sends a transaction on all of 32 ranges through each of 45 nodes, and requires each to end within 1.3 s. Before that,
/// each node reads the range at each index of `read_leads_ms`, by that time earlier.
#[track_caller]
fn assert_wide_transactions_succeed(read_leads_ms: &[u64]) {
    const RANGE_COUNT: u64 = 32;
    const TRANSACTION_MS: u64 = 40_000;
    let send_transaction = |time_ms, node, transaction| {
        create_script(time_ms, Action::Send(NodeId(node), Request::Transaction(transaction)))
    };
    let mut script = Vec::from_iter((1..RANGE_COUNT).map(|index| {
        let keys = vec![format!("k{index:02}").into()];
        send_command(
            START_MS + 100 * index,
            1,
            ConfigCommand::Split { keys, reason: "test".into() },
        )
    }));
    for node in 1..=45 {
        let puts = (0..RANGE_COUNT).map(|index| (format!("k{index:02}/{node}"), create_put("1")));
        script.push(send_transaction(
            TRANSACTION_MS,
            node,
            create_transaction(format!("{node}"), puts),
        ));
        for (index, lead_ms) in read_leads_ms.iter().enumerate() {
            let gets = ["a", "b"].map(|name| (format!("k{index:02}/{node}{name}"), Operation::Get));
            script.push(send_transaction(
                TRANSACTION_MS - lead_ms,
                node,
                create_transaction("", gets),
            ));
        }
    }
    let scenario = Scenario {
        replica_count: 3,
        ..create_idle_scenario(PinnedProtocol::Timestamp, &script).with_delmora_regions(9)
    };
    let latency_ms = find_max_latency_ms(&run_passing_scenario(scenario), TRANSACTION_MS);
    assert!(latency_ms < 1_300, "Liveness at {TRANSACTION_MS} ms: latency_ms {latency_ms}");
}

#[test]
fn idle_origin_queries_many_distant_ranges_at_once() {
    assert_wide_transactions_succeed(&[]);
}

#[test]
fn confirmations_do_not_expire_while_a_transaction_awaits_others() {
    assert_wide_transactions_succeed(&Vec::from_iter((0..32).map(|index| 400 + 50 * index)));
}
