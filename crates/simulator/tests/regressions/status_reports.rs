//! A node reports a stall only if requests fail at the majority too.

use epochkv_consensus::NodeId;
use epochkv_node::NodeStatus;
use epochkv_simulator::{Action, NodeFault};

use super::scripts::*;
use super::transaction_recovery::{BOOKING_MS, Cluster, PROTOCOLS, create_booking};

fn check_status(time_ms: u64, node: u32, is_expected: fn(&NodeStatus) -> bool) -> Script {
    create_script(time_ms, Action::CheckStatus(NodeId(node), is_expected))
}

/// Requires that `node` is left out of a range, and reports no stall, from 3 to 15 s after [`START_MS`].
fn check_left_out(node: u32) -> Script {
    let is_left_out = |status: &NodeStatus| !status.is_ready && status.stalled_replica_count == 0;
    (3..15).flat_map(|time_s| check_status(START_MS + 1_000 * time_s, node, is_left_out)).collect()
}

#[test]
fn leader_behind_one_broken_link_reports_no_lost_majority() {
    let mut scenario = create_idle_scenario(
        pin_leader_to_node_1(),
        &[
            cut_links(START_MS, &[1], &[2], 16_000),
            cut_links(START_MS, &[2], &[1], 16_000),
            check_left_out(1),
        ],
    );
    scenario.duration_us = 19_000_000;
    assert_passes(scenario);
}

#[test]
fn full_node_reports_a_lost_majority_only_when_the_voters_have_failed() {
    let scenario = create_idle_scenario(
        LEADER,
        &[
            create_script(START_MS, Action::ReportDiskFull(NodeId(5), true)),
            check_left_out(5),
            inject_fault(17_000, &[1, 2, 3, 4], NodeFault::Pause, 5_000),
            check_status(21_000, 5, |status| status.stalled_replica_count > 0),
            create_script(22_000, Action::ReportDiskFull(NodeId(5), false)),
        ],
    );
    assert_passes(scenario);
}

#[test]
fn isolated_node_reports_no_stalled_key_after_the_majority_has_settled_it() {
    for cluster in PROTOCOLS.map(Cluster::new) {
        let (origin, isolated) = (cluster.leg_nodes[0], cluster.leg_nodes[2]);
        let others = Vec::from_iter((1..=6).filter(|&node| node != isolated));
        cluster.run_script(&[
            inject_fault(BOOKING_MS, &cluster.record_nodes, NodeFault::Pause, 4_000),
            create_script(BOOKING_MS, Action::SendOnce(NodeId(origin), create_booking())),
            check_status(BOOKING_MS + 3_000, isolated, |status| status.stalled_key_count == 1),
            cut_links(BOOKING_MS + 3_000, &[isolated], &others, 12_000),
            cut_links(BOOKING_MS + 3_000, &others, &[isolated], 12_000),
            cluster.check_retry(BOOKING_MS + 11_000),
            check_status(BOOKING_MS + 14_000, isolated, |status| {
                status.stalled_key_count == 0 && status.oldest_stalled_key.is_none()
            }),
        ]);
    }
}
