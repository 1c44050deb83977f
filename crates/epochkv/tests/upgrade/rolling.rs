//! Clusters that run both releases at once, under checked load.

use epochkv_consensus::NodeId;
use epochkv_node::ClusterVersion;

use crate::common;
use crate::releases::Release::{self, Current};
use crate::releases::{has_version, wait_for_rise};
use crate::scenario::load::format_group_start;
use crate::scenario::{NODES, Protocol, TestCluster};

/// Makes every node write snapshots and advance horizons while the releases are mixed.
const SETTINGS: [&str; 2] = ["max_log_bytes=262144", "horizon_interval_ms=500"];

async fn split_at_group(cluster: &TestCluster, group: usize) {
    let keys = [format_group_start(group)];
    cluster.admin.split_and_wait(&keys, "split for a test", common::TIMEOUT).await.unwrap();
}

async fn multi_paxos_cluster_upgrades_one_node_at_a_time(previous: Release) {
    check_rolling_upgrade(previous, Protocol::MultiPaxos).await;
}

async fn dependency_cluster_upgrades_one_node_at_a_time(previous: Release) {
    check_rolling_upgrade(previous, Protocol::Dependency).await;
}

async fn timestamp_cluster_upgrades_one_node_at_a_time(previous: Release) {
    check_rolling_upgrade(previous, Protocol::Timestamp).await;
}

async fn check_rolling_upgrade(previous: Release, protocol: Protocol) {
    let cluster = previous.start_cluster(5, &SETTINGS).await;
    cluster.pin_protocol(protocol).await;
    let load = cluster.start_load().await;
    for (node, group) in NODES.into_iter().zip(1..) {
        split_at_group(&cluster, group).await;
        cluster.verify_replicas().await;
        assert!(has_version(&cluster, &NODES, previous.get_supported_version()).await);
        Current.install_on_node(&cluster, node).await;
        load.wait_for_progress().await;
    }
    wait_for_rise(&cluster, &NODES).await;
    assert!(Current.run_line(&cluster, "cluster status").await.contains("Cluster version: 6.\n"));
    split_at_group(&cluster, 8).await;
    cluster.finish_load(load).await;
}

async fn mixed_cluster_switches_and_rebuilds_nodes_of_both_releases(previous: Release) {
    let cluster = previous.start_cluster(5, &SETTINGS).await;
    let load = cluster.start_load().await;
    // A node copies its state from one donor. With four donors of one release, that release is the sender.
    cluster.wipe_nodes(&NODES[..1]).await.unwrap();
    Current.start_nodes(&cluster, &NODES[..1]).await;
    for (&node, protocol) in NODES[1..4].iter().zip(Protocol::ALL) {
        Current.install_on_node(&cluster, node).await;
        cluster.pin_protocol(protocol).await;
        load.wait_for_progress().await;
    }
    split_at_group(&cluster, 5).await;
    cluster.wipe_nodes(&NODES[4..]).await.unwrap();
    previous.start_nodes(&cluster, &NODES[4..]).await;
    let status = Current.run_line(&cluster, "cluster status --wait 1m").await;
    let expected = format!("Cluster version: {}.", previous.get_supported_version());
    assert!(status.contains(&expected) && status.contains("Upgrade node 5."), "{status}");
    cluster.finish_load(load).await;
}

async fn upgraded_nodes_return_to_the_previous_release_before_the_rise(previous: Release) {
    let cluster = previous.start_cluster(5, &SETTINGS).await;
    let load = cluster.start_load().await;
    for &node in &NODES[..4] {
        Current.install_on_node(&cluster, node).await;
    }
    split_at_group(&cluster, 5).await;
    for &node in &NODES[..4] {
        let has_checkpoint = async || cluster.get_event_count(node, "checkpoint").await > 0;
        common::wait_until("the current release has written snapshots", has_checkpoint).await;
        previous.install_on_node(&cluster, node).await;
        for event in ["boot_empty", "boot_rolled_back", "damaged_log_found", "replica_lost"] {
            assert_eq!(cluster.get_event_count(node, event).await, 0, "{event} on node {node}");
        }
    }
    cluster.finish_load(load).await;
}

async fn version_waits_for_a_stopped_node_until_it_is_declared_lost(previous: Release) {
    let cluster = previous.start_cluster(7, &[]).await;
    let load = cluster.start_load().await;
    let (upgraded, stopped) = ((1..=6).map(NodeId).collect::<Vec<_>>(), NodeId(7));
    for &node in &upgraded {
        Current.install_on_node(&cluster, node).await;
    }
    cluster.kill_nodes(&[stopped]).await.unwrap();
    // Each split is a sequence of configuration entries, during which the leader surveys the nodes.
    for group in 1..=3 {
        split_at_group(&cluster, group).await;
    }
    assert!(has_version(&cluster, &upgraded, previous.get_supported_version()).await);
    Current.run_line(&cluster, &format!("cluster declare-lost {stopped}")).await;
    wait_for_rise(&cluster, &upgraded).await;
    cluster.admin.wait_until_settled(common::TIMEOUT).await.unwrap();
    cluster.finish_load(load).await;
}

async fn previous_release_is_refused_after_the_rise(previous: Release) {
    let old_version = previous.get_supported_version();
    let cluster = Current.start_cluster(5, &SETTINGS).await;
    assert!(has_version(&cluster, &NODES, ClusterVersion::LATEST).await);
    let (load, node) = (cluster.start_load().await, NODES[4]);
    let has_checkpoint = async || cluster.get_event_count(node, "checkpoint").await > 0;
    common::wait_until("the node has written snapshots", has_checkpoint).await;

    cluster.terminate_nodes(&[node]).await.unwrap();
    cluster.set_binary(&previous.get_binary()).await.unwrap();
    let error = cluster.start_nodes(&[node]).await.unwrap_err().to_string();
    assert!(
        error.contains(&format!("format_version 6, above the supported version {old_version}")),
        "{error}"
    );
    Current.start_nodes(&cluster, &[node]).await;
    assert_eq!(cluster.get_event_count(node, "boot_trusted").await, 1);

    cluster.wipe_nodes(&[node]).await.unwrap();
    cluster.set_binary(&previous.get_binary()).await.unwrap();
    cluster.start_nodes(&[node]).await.unwrap();
    let oldest_version = if old_version == ClusterVersion::V4 { 1 } else { 4 };
    common::wait_until("the node has logged why it cannot join", async || {
        let log = std::fs::read_to_string(cluster.get_layout().get_log_path(node)).unwrap();
        log.contains(&format!(
            "the sender has cluster version 6, and this node supports {oldest_version} to {old_version}"
        ))
    })
    .await;
    load.wait_for_progress().await;
    let status = cluster.get_node(node).get_status().await.unwrap();
    assert_eq!((status.cluster_id, status.replica_count), (None, 0));
    let output = Current.try_line(&cluster, &format!("cluster add {node}")).await;
    let error = String::from_utf8_lossy(&output.stderr);
    let expected = format!("supports cluster version {old_version}, and the cluster has version 6");
    assert!(error.contains(&expected), "{error}");

    cluster.kill_nodes(&[node]).await.unwrap();
    Current.start_nodes(&cluster, &[node]).await;
    cluster.finish_load(load).await;
}

async fn command_lines_of_both_releases_remove_a_node_of_the_other(previous: Release) {
    for (node_release, command_release) in [(previous, Current), (Current, previous)] {
        let cluster = node_release.start_cluster(4, &[]).await;
        command_release.run_line(&cluster, "put a 1").await;
        command_release.run_line(&cluster, "cluster remove 1").await;
        cluster.wipe_nodes(&NODES[..1]).await.unwrap();
        assert_eq!(command_release.run_line(&cluster, "get a").await.trim_end(), "1");
    }
}

/// Makes each function a test with either earlier release.
macro_rules! test_with_each_release {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[tokio::test]
            async fn release_0_3_0() {
                super::$name(super::Release::V0_3_0).await;
            }

            #[tokio::test]
            async fn release_0_4_0() {
                super::$name(super::Release::V0_4_0).await;
            }
        }
    )*};
}

test_with_each_release!(
    multi_paxos_cluster_upgrades_one_node_at_a_time,
    dependency_cluster_upgrades_one_node_at_a_time,
    timestamp_cluster_upgrades_one_node_at_a_time,
    mixed_cluster_switches_and_rebuilds_nodes_of_both_releases,
    upgraded_nodes_return_to_the_previous_release_before_the_rise,
    version_waits_for_a_stopped_node_until_it_is_declared_lost,
    previous_release_is_refused_after_the_rise,
    command_lines_of_both_releases_remove_a_node_of_the_other,
);
