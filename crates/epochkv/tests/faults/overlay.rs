//! A cluster that is too large for a full mesh, and the reconnections after its restarts.

use epochkv_local_cluster::ClusterOptions;

use crate::common;
use crate::scenario::load::Load;
use crate::scenario::{self, REGIONS, TestCluster};

/// Returns the options of a cluster whose regions are grids of two rows.
fn create_options() -> ClusterOptions {
    scenario::create_options(20, &["overlay_width=1"])
}

/// Restarts a region and then all nodes. Each restart opens all their connections at once.
async fn restart_under_load(cluster: &TestCluster, load: &Load) {
    let nodes = cluster.list_nodes();
    let region: Vec<_> = nodes.iter().copied().step_by(REGIONS.len()).collect();
    cluster.kill_nodes(&region).await.unwrap();
    load.wait_for_progress().await;
    cluster.restart_nodes(&region).await;
    load.wait_for_progress().await;
    cluster.kill_nodes(&nodes).await.unwrap();
    cluster.restart_nodes(&nodes).await;
}

#[tokio::test]
async fn cluster_recovers_from_a_burst_of_tls_reconnections() {
    let cluster = TestCluster::start(ClusterOptions { has_tls: true, ..create_options() }).await;
    cluster.split_groups(10).await;
    let clients = REGIONS.map(|region| common::connect_client(&cluster, Some(region)));
    let load = Load::start("", futures::future::join_all(clients).await, Vec::new()).await;
    restart_under_load(&cluster, &load).await;
    cluster.finish_load(load).await;
}

#[tokio::test]
async fn every_node_serves_through_relays_after_the_restarts() {
    let cluster = TestCluster::start(create_options()).await;
    cluster.split_groups(2).await;
    let load = cluster.start_load().await;
    restart_under_load(&cluster, &load).await;
    let (key, mut relayed_count) = ("group-0/capacity".into(), 0);
    for node in cluster.list_nodes() {
        let client = cluster.connect_node(node);
        let has_result = async || client.read(load.get_recorder(), &key).await.is_some();
        common::wait_until(&format!("node {node} answers a read"), has_result).await;
        relayed_count += cluster.get_event_count(node, "request_relayed").await;
    }
    assert!(relayed_count > 0);
    cluster.finish_load(load).await;
}
