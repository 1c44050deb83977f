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

/// Defines a test of the function `$function` for each release that upgrades while it serves.
macro_rules! test_each_rolling_release {
    ($function:ident) => {
        test_each_rolling_release!($function: $function());
    };
    ($name:ident: $function:ident($($argument:expr)?)) => {
        mod $name {
            use super::*;

            #[tokio::test]
            async fn second_release() {
                $function(Release::Second, $($argument)?).await;
            }

            #[tokio::test]
            async fn previous_release() {
                $function(Release::Previous, $($argument)?).await;
            }
        }
    };
}

test_each_rolling_release!(multi_paxos: cluster_upgrades_one_node_at_a_time(Protocol::MultiPaxos));
test_each_rolling_release!(dependency: cluster_upgrades_one_node_at_a_time(Protocol::Dependency));
test_each_rolling_release!(timestamp: cluster_upgrades_one_node_at_a_time(Protocol::Timestamp));
async fn cluster_upgrades_one_node_at_a_time(old_release: Release, protocol: Protocol) {
    let cluster = old_release.start_cluster(5, &SETTINGS).await;
    cluster.pin_protocol(protocol).await;
    let load = cluster.start_load().await;
    for (node, group) in NODES.into_iter().zip(1..) {
        split_at_group(&cluster, group).await;
        cluster.verify_replicas().await;
        assert!(has_version(&cluster, &NODES, old_release.get_supported_version()).await);
        Current.install_on_node(&cluster, node).await;
        load.wait_for_progress().await;
    }
    wait_for_rise(&cluster, &NODES).await;
    assert!(Current.run_line(&cluster, "cluster status").await.contains("Cluster version: 4.\n"));
    split_at_group(&cluster, 8).await;
    cluster.finish_load(load).await;
}

test_each_rolling_release!(mixed_cluster_switches_and_rebuilds_nodes_of_both_releases);
async fn mixed_cluster_switches_and_rebuilds_nodes_of_both_releases(old_release: Release) {
    let cluster = old_release.start_cluster(5, &SETTINGS).await;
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
    old_release.start_nodes(&cluster, &NODES[4..]).await;
    let status = Current.run_line(&cluster, "cluster status --wait 1m").await;
    let expected = format!("Cluster version: {}.", old_release.get_supported_version());
    assert!(status.contains(&expected) && status.contains("Upgrade node 5."), "{status}");
    cluster.finish_load(load).await;
}

test_each_rolling_release!(upgraded_nodes_return_to_the_previous_release_before_the_rise);
async fn upgraded_nodes_return_to_the_previous_release_before_the_rise(old_release: Release) {
    let cluster = old_release.start_cluster(5, &SETTINGS).await;
    let load = cluster.start_load().await;
    for &node in &NODES[..4] {
        Current.install_on_node(&cluster, node).await;
    }
    split_at_group(&cluster, 5).await;
    for &node in &NODES[..4] {
        let has_checkpoint = async || cluster.get_event_count(node, "checkpoint").await > 0;
        common::wait_until("the current release has written snapshots", has_checkpoint).await;
        old_release.install_on_node(&cluster, node).await;
        for event in ["boot_empty", "boot_rolled_back", "damaged_log_found", "replica_lost"] {
            assert_eq!(cluster.get_event_count(node, event).await, 0, "{event} on node {node}");
        }
    }
    cluster.finish_load(load).await;
}

test_each_rolling_release!(version_waits_for_a_stopped_node_until_it_is_declared_lost);
async fn version_waits_for_a_stopped_node_until_it_is_declared_lost(old_release: Release) {
    let cluster = old_release.start_cluster(7, &[]).await;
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
    assert!(has_version(&cluster, &upgraded, old_release.get_supported_version()).await);
    Current.run_line(&cluster, &format!("cluster declare-lost {stopped}")).await;
    wait_for_rise(&cluster, &upgraded).await;
    cluster.admin.wait_until_settled(common::TIMEOUT).await.unwrap();
    cluster.finish_load(load).await;
}

test_each_rolling_release!(previous_release_is_refused_after_the_rise);
async fn previous_release_is_refused_after_the_rise(old_release: Release) {
    let old_version = old_release.get_supported_version();
    let cluster = Current.start_cluster(5, &SETTINGS).await;
    assert!(has_version(&cluster, &NODES, ClusterVersion::LATEST).await);
    let (load, node) = (cluster.start_load().await, NODES[4]);
    let has_checkpoint = async || cluster.get_event_count(node, "checkpoint").await > 0;
    common::wait_until("the node has written snapshots", has_checkpoint).await;

    cluster.terminate_nodes(&[node]).await.unwrap();
    cluster.set_binary(&old_release.get_binary()).await.unwrap();
    let error = cluster.start_nodes(&[node]).await.unwrap_err().to_string();
    assert!(
        error.contains(&format!("format_version 4, above the supported version {old_version}")),
        "{error}"
    );
    Current.start_nodes(&cluster, &[node]).await;
    assert_eq!(cluster.get_event_count(node, "boot_trusted").await, 1);

    cluster.wipe_nodes(&[node]).await.unwrap();
    cluster.set_binary(&old_release.get_binary()).await.unwrap();
    cluster.start_nodes(&[node]).await.unwrap();
    common::wait_until("the node has logged why it cannot join", async || {
        let log = std::fs::read_to_string(cluster.get_layout().get_log_path(node)).unwrap();
        log.contains(&format!(
            "the sender has cluster version 4, and this node supports 1 to {old_version}"
        ))
    })
    .await;
    load.wait_for_progress().await;
    let status = cluster.get_node(node).get_status().await.unwrap();
    assert_eq!((status.cluster_id, status.replica_count), (None, 0));
    let output = Current.try_line(&cluster, &format!("cluster add {node}")).await;
    let error = String::from_utf8_lossy(&output.stderr);
    let expected = format!("supports cluster version {old_version}, and the cluster has version 4");
    assert!(error.contains(&expected), "{error}");

    cluster.kill_nodes(&[node]).await.unwrap();
    Current.start_nodes(&cluster, &[node]).await;
    cluster.finish_load(load).await;
}

/// Only an epoch with a later change ID excludes a move that the configuration log has forgotten.
#[tokio::test]
async fn removal_below_version_4_first_records_a_later_change_of_every_range() {
    let cluster = Release::Previous.start_cluster(4, &[]).await;
    split_at_group(&cluster, 1).await;
    Current.run_line(&cluster, "cluster drain 4").await;
    cluster.admin.wait_until_settled(common::TIMEOUT).await.unwrap();
    let list_change_ids = async || {
        let epochs = cluster.admin.list_ranges().await.unwrap();
        Vec::from_iter(epochs.iter().map(|epoch| epoch.last_change_id))
    };
    let earlier_ids = list_change_ids().await;
    Current.run_line(&cluster, "cluster remove 4").await;
    let later_ids = list_change_ids().await;
    assert!(later_ids.iter().min() > earlier_ids.iter().max(), "{earlier_ids:?}, {later_ids:?}");
}

#[tokio::test]
async fn upgraded_node_refuses_an_unverified_removal_below_version_4() {
    let cluster = Release::Previous.start_cluster(4, &[]).await;
    Current.install_on_node(&cluster, NodeId(1)).await;
    let address = cluster.get_node(NodeId(1)).get_address().to_owned();
    let line = format!("cluster remove 4 --endpoints {address}");
    let output = Release::Previous.try_line(&cluster, &line).await;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("needs a verification"), "{output:?}");
    Current.run_line(&cluster, &line).await;
}
