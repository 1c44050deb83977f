//! Markers that are stale, foreign or rolled back with the data.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochkv_consensus::{DiskTrust, NodeId};
use tempfile::TempDir;

use super::confirm_disks::start_and_confirm_nodes;
use crate::common;
use crate::scenario::{NODES, Protocol, TestCluster};

pub const KEY: &str = "key";

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// A copy of the files of one directory.
pub struct DirectorySnapshot {
    source: PathBuf,
    copy: TempDir,
}

impl DirectorySnapshot {
    fn create(source: PathBuf) -> Self {
        let copy = TempDir::new().unwrap();
        for path in list_files(&source) {
            fs::copy(&path, copy.path().join(path.file_name().unwrap())).unwrap();
        }
        Self { source, copy }
    }

    pub fn from_data(cluster: &TestCluster, node: NodeId) -> Self {
        Self::create(cluster.get_layout().get_data_directory(node))
    }

    pub fn from_markers(cluster: &TestCluster) -> Self {
        Self::create(cluster.load_marker_directory().unwrap())
    }

    pub fn restore_files(&self) {
        list_files(&self.source).into_iter().for_each(|path| fs::remove_file(path).unwrap());
        for path in list_files(self.copy.path()) {
            fs::copy(&path, self.source.join(path.file_name().unwrap())).unwrap();
        }
    }
}

pub async fn write_value(cluster: &TestCluster, value: &'static str) {
    common::connect_client(cluster, None).await.put(KEY, value).await.unwrap();
}

/// Starts all nodes, and asserts that they serve `expected`.
pub async fn check_value(cluster: &TestCluster, expected: &'static str) {
    cluster.restart_nodes(&NODES).await;
    let result = common::connect_client(cluster, None).await.get(KEY).await.unwrap();
    assert_eq!(result.value, Some(expected.into()));
}

pub async fn start_with_value(value: &'static str) -> TestCluster {
    let cluster = TestCluster::start(common::create_options(5)).await;
    write_value(&cluster, value).await;
    cluster
}

/// Containers that share a marker directory and a data path all read the marker of the last writer.
#[tokio::test]
async fn cluster_serves_after_a_restart_with_the_markers_of_another_node() {
    let cluster = start_with_value("value").await;
    cluster.kill_nodes(&NODES).await.unwrap();
    let markers = list_files(&cluster.load_marker_directory().unwrap());
    let content = fs::read(&markers[0]).unwrap();
    markers.iter().for_each(|path| fs::write(path, &content).unwrap());
    check_value(&cluster, "value").await;
}

#[tokio::test]
async fn volumes_are_trusted_after_a_start_without_them() {
    let cluster = start_with_value("value").await;
    cluster.kill_nodes(&NODES).await.unwrap();
    let volumes = NODES.map(|node| DirectorySnapshot::from_data(&cluster, node));
    cluster.wipe_nodes(&NODES).await.unwrap();
    cluster.start_nodes(&NODES).await.unwrap();
    cluster.kill_nodes(&NODES).await.unwrap();
    volumes.iter().for_each(DirectorySnapshot::restore_files);
    check_value(&cluster, "value").await;
    for node in NODES {
        assert_eq!(cluster.get_event_count(node, "boot_trusted").await, 1, "node {node}");
    }
}

/// The nodes move to other machines with their volumes, and return to their old markers.
#[tokio::test]
async fn cluster_serves_after_a_restart_with_stale_markers() {
    let cluster = start_with_value("old").await;
    cluster.kill_nodes(&NODES).await.unwrap();
    let markers = DirectorySnapshot::from_markers(&cluster);
    cluster.remove_markers().await.unwrap();
    cluster.restart_nodes(&NODES).await;
    write_value(&cluster, "new").await;
    cluster.kill_nodes(&NODES).await.unwrap();
    markers.restore_files();
    check_value(&cluster, "new").await;
}

/// Reverts node 3 with its marker, after a write that only it and two stopped nodes hold.
#[tokio::test]
async fn node_that_is_reverted_with_its_marker_loses_no_write() {
    let cluster = start_with_value("old").await;
    cluster.pin_protocol(Protocol::MultiPaxos).await;
    let (holders, reverted, others) = (&NODES[..3], NODES[2], &NODES[3..]);
    cluster.kill_nodes(&[reverted]).await.unwrap();
    let data = DirectorySnapshot::from_data(&cluster, reverted);
    let markers = DirectorySnapshot::from_markers(&cluster);
    cluster.restart_nodes(&[reverted]).await;
    // The restart also takes what the two others have seen of the reverted node's log.
    cluster.kill_nodes(others).await.unwrap();
    write_value(&cluster, "new").await;
    cluster.kill_nodes(holders).await.unwrap();
    cluster.start_nodes(others).await.unwrap();
    data.restore_files();
    markers.restore_files();
    cluster.start_nodes(&[reverted]).await.unwrap();
    assert_eq!(cluster.get_event_count(reverted, "boot_trusted").await, 1);

    let epoch_number = cluster.find_replica(others[0]).await.unwrap().epoch.number;
    common::wait_until("the reverted node has the latest epoch", async || {
        cluster.find_replica(reverted).await.unwrap().epoch.number >= epoch_number
    })
    .await;
    check_reverted_node(&cluster, reverted).await;
}

/// The image has the running boot, so no epoch exposes the revert. Only nodes 4 and 5 have seen a later log position.
#[tokio::test]
async fn node_that_is_reverted_within_one_boot_loses_no_write() {
    let cluster = start_with_value("old").await;
    let (holders, reverted, others) = (&NODES[..3], NODES[2], &NODES[3..]);
    cluster.pause_nodes(&[reverted]).await.unwrap();
    let data = DirectorySnapshot::from_data(&cluster, reverted);
    let markers = DirectorySnapshot::from_markers(&cluster);
    cluster.resume_nodes(&[reverted]).await.unwrap();
    cluster.pin_protocol(Protocol::MultiPaxos).await;
    cluster.verify_replicas().await;
    cluster.isolate_nodes(others).await.unwrap();
    write_value(&cluster, "new").await;
    cluster.kill_nodes(holders).await.unwrap();
    cluster.heal_network().await.unwrap();
    data.restore_files();
    markers.restore_files();
    cluster.start_nodes(&[reverted]).await.unwrap();
    common::wait_until("a peer has reported the later position", async || {
        cluster.get_event_count(reverted, "rollback_detected_by_peer").await > 0
    })
    .await;
    check_reverted_node(&cluster, reverted).await;
}

/// Asserts that `reverted` forms no majority with two nodes that lack the new value, and that the value survives.
async fn check_reverted_node(cluster: &TestCluster, reverted: NodeId) {
    let client = common::connect_client(cluster, None).await;
    let read = tokio::time::timeout(Duration::from_secs(4), client.get(KEY)).await;
    assert!(read.is_err(), "three nodes without the write have answered {read:?}");
    assert_eq!(cluster.find_replica(reverted).await.unwrap().trust, DiskTrust::Unusable);
    // The nodes share the marker directory, so the markers of the other two holders are stale.
    start_and_confirm_nodes(cluster, "1, 2").await;
    check_value(cluster, "new").await;
}
