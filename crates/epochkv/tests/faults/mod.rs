//! The main promises, on real processes under checked load. `tests/fault_suite` has the slower tests.

mod clean_stops;
mod confirm_disks;
mod degraded_drain;
mod markers;
mod moved_nodes;
mod overlay;
mod packet_loss;
mod rollbacks;
mod second_clock;
mod unverified_disks;

use epochkv_consensus::Cause;

use crate::common;
use crate::scenario::load::{GROUP_COUNT, format_group_start};
use crate::scenario::{NODES, Protocol, REGIONS, TestCluster, test_each_protocol};

#[tokio::test]
async fn bookings_from_five_regions_are_linearizable_through_100_forced_switches() {
    use Protocol::{Dependency, MultiPaxos, Timestamp};
    let cluster = TestCluster::start(common::create_options(5)).await;
    cluster.split_groups(GROUP_COUNT).await;
    let load = cluster.start_load().await;
    // The cycle has every ordered pair of protocols.
    let cycle = [Dependency, Timestamp, MultiPaxos, Timestamp, Dependency, MultiPaxos];
    for (index, protocol) in cycle.into_iter().cycle().take(12).enumerate() {
        cluster.pin_ranges(protocol.create_pin(REGIONS[index % REGIONS.len()])).await;
        cluster.wait_for_protocol(protocol).await;
        load.wait_for_progress().await;
    }
    cluster.finish_load(load).await;

    let mut switch_count = 0;
    for group in 0..GROUP_COUNT {
        let history = cluster.admin.get_history(format_group_start(group)).await.unwrap();
        switch_count += history.iter().filter(|entry| entry.epoch.cause == Cause::Pin).count();
    }
    assert!(switch_count >= 100, "switch_count {switch_count}");
}

test_each_protocol!(killing_all_nodes_loses_no_acknowledged_write);
async fn killing_all_nodes_loses_no_acknowledged_write(protocol: Protocol) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    for _ in 0..2 {
        cluster.wait_for_protocol(protocol).await;
        load.wait_for_progress().await;
        cluster.kill_nodes(&NODES).await.unwrap();
        cluster.restart_nodes(&NODES).await;
    }
    cluster.finish_load(load).await;
}

test_each_protocol!(ranges_serve_with_two_of_five_regions_killed);
async fn ranges_serve_with_two_of_five_regions_killed(protocol: Protocol) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    // The first region has the leader.
    cluster.kill_nodes(&NODES[..2]).await.unwrap();
    load.wait_for_progress().await;
    cluster.wait_for_protocol(protocol).await;
    load.wait_for_progress().await;
    cluster.restart_nodes(&NODES[..2]).await;
    cluster.finish_load(load).await;
}
