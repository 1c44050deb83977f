//! `durable_marker`: a reboot after a clean stop, beside two members that are down.

use std::fs;

use epochkv_consensus::{DiskTrust, NodeId};

use super::confirm_disks::wait_for_listing;
use super::markers::{DirectorySnapshot, KEY, check_value, list_files, write_value};
use crate::common;
use crate::scenario::{NODES, TestCluster, create_options};

const REBOOTED_NODE: NodeId = NODES[2];

/// Starts a cluster with `overrides`, writes `old`, and stops [`REBOOTED_NODE`] cleanly while `killed_nodes` are down.
async fn start_and_stop_cleanly(overrides: &[&str], killed_nodes: &[NodeId]) -> TestCluster {
    let cluster = TestCluster::start(create_options(5, overrides)).await;
    write_value(&cluster, "old").await;
    common::wait_until_ready(&cluster).await;
    cluster.kill_nodes(killed_nodes).await.unwrap();
    cluster.terminate_nodes(&[REBOOTED_NODE]).await.unwrap();
    cluster
}

/// Starts [`REBOOTED_NODE`] after changing the kernel's boot ID in its marker, and in the stop record if there is one.
async fn start_after_reboot(cluster: &TestCluster) {
    let name_prefix = format!("node-{REBOOTED_NODE}-log-");
    let mut paths = list_files(&cluster.load_marker_directory().unwrap());
    paths.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with(&name_prefix));
    assert!(!paths.is_empty());
    for path in paths {
        let mut content = fs::read(&path).unwrap();
        for header in content.chunks_mut(64).filter(|header| header.starts_with(b"EPOCH")) {
            // docs/internals/storage.md has the layout. The second and third fields are the hash of the boot ID.
            header[20..36].fill(0);
            let checksum = crc32c::crc32c(&header[..60]);
            header[60..].copy_from_slice(&checksum.to_le_bytes());
        }
        fs::write(path, content).unwrap();
    }
    cluster.start_nodes(&[REBOOTED_NODE]).await.unwrap();
}

#[tokio::test]
async fn cleanly_rebooted_node_completes_a_majority_without_an_operator() {
    let cluster = start_and_stop_cleanly(&["durable_marker=true"], &NODES[3..]).await;
    start_after_reboot(&cluster).await;
    let result = common::connect_client(&cluster, None).await.get(KEY).await.unwrap();
    assert_eq!(result.value, Some("old".into()));
    write_value(&cluster, "new").await;
}

#[tokio::test]
async fn cleanly_rebooted_node_is_unverified_by_default() {
    let cluster = start_and_stop_cleanly(&[], &NODES[3..]).await;
    start_after_reboot(&cluster).await;
    wait_for_listing(&cluster, "3").await;
}

#[tokio::test]
async fn copy_from_an_earlier_clean_stop_is_unusable_after_a_reboot() {
    let cluster = start_and_stop_cleanly(&["durable_marker=true"], &NODES[..2]).await;
    let data = DirectorySnapshot::from_data(&cluster, REBOOTED_NODE);
    start_after_reboot(&cluster).await;
    write_value(&cluster, "new").await;
    cluster.kill_nodes(&NODES[3..]).await.unwrap();
    cluster.terminate_nodes(&[REBOOTED_NODE]).await.unwrap();
    data.restore_files();
    cluster.start_nodes(&NODES[..2]).await.unwrap();
    start_after_reboot(&cluster).await;
    common::wait_until("the restored replica is unusable", async || {
        let replica = cluster.find_replica(REBOOTED_NODE).await;
        replica.is_some_and(|replica| replica.trust == DiskTrust::Unusable)
    })
    .await;
    check_value(&cluster, "new").await;
}
