//! A long chain of epochs. It is the slowest test, and its name makes it start first.

use epochkv_local_cluster::{ClusterOptions, Topology};

use crate::common;
use crate::scenario::{Protocol, REGIONS, TestCluster};

#[tokio::test]
async fn one_range_is_linearizable_through_100_consecutive_switches() {
    use Protocol::{Dependency, MultiPaxos, Timestamp};
    let topology = Some(Topology::create_delmora().scale_delays(0.1));
    let cluster =
        TestCluster::start(ClusterOptions { topology, ..common::create_options(5) }).await;
    let load = cluster.start_load().await;
    let cycle = [Dependency, Timestamp, MultiPaxos, Timestamp, Dependency, MultiPaxos];
    for (protocol, region) in cycle.iter().cycle().zip(REGIONS.iter().cycle()).take(100) {
        cluster.pin_ranges(protocol.create_pin(region)).await;
    }
    cluster.finish_load(load).await;
    assert!(cluster.admin.get_summary().await.unwrap().switch_count >= 100);
}
