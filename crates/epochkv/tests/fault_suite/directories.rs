//! Data directories that come back empty, old or damaged, with and without the markers.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use epochkv_consensus::NodeId;
use epochkv_local_cluster::ClusterOptions;
use tempfile::TempDir;

use crate::common;
use crate::scenario::load::{Load, create_add};
use crate::scenario::{NODES, Protocol, TestCluster, create_options, test_each_protocol};

/// Offsets of the first content in a segment and in a snapshot; see `docs/internals/storage.md`.
const FIRST_BATCH_OFFSET: usize = 4096 + 32;
const FIRST_CHUNK_OFFSET: usize = 64 + 12;

/// A copy of a node's data directory.
pub struct DirectoryCopy {
    node: NodeId,
    directory: TempDir,
}

impl DirectoryCopy {
    /// Copies the directory of `node` while its process is paused, as a disk snapshot does.
    pub async fn create(cluster: &TestCluster, node: NodeId) -> Self {
        let directory = TempDir::new().unwrap();
        cluster.pause_nodes(&[node]).await.unwrap();
        copy_files(&cluster.get_layout().get_data_directory(node), directory.path());
        cluster.resume_nodes(&[node]).await.unwrap();
        Self { node, directory }
    }

    /// Kills the node, and replaces its directory.
    pub async fn restore(&self, cluster: &TestCluster) {
        cluster.wipe_nodes(&[self.node]).await.unwrap();
        copy_files(self.directory.path(), &cluster.get_layout().get_data_directory(self.node));
    }
}

fn copy_files(source: &Path, destination: &Path) {
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

fn list_files(cluster: &TestCluster, node: NodeId, extension: &str) -> Vec<PathBuf> {
    let entries = cluster.get_layout().get_data_directory(node).read_dir().unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|other| other == extension)).collect()
}

/// Asserts that none of `nodes` answers a read or a write within its request timeout.
pub async fn check_no_answers(cluster: &TestCluster, load: &Load, nodes: &[NodeId]) {
    let check_node = async |&node: &NodeId| {
        let (client, recorder) = (cluster.connect_node(node), load.get_recorder());
        let command = create_add("stalled", epochkv_client::create_request_id(), 1);
        let results =
            tokio::join!(client.read(recorder, &command.key), client.write(recorder, &command));
        assert_eq!(results, (None, None), "node {node} has answered");
    };
    futures::future::join_all(nodes.iter().map(check_node)).await;
}

/// Has the first three nodes alone acknowledge writes, and then kills all nodes.
pub async fn write_on_bare_majority(cluster: &TestCluster, load: &Load) {
    cluster.kill_nodes(&NODES[3..]).await.unwrap();
    load.wait_for_progress().await;
    cluster.kill_nodes(&NODES).await.unwrap();
}

/// Starts all nodes after their reboots. Confirms disks only if the load's conflicting writes are undecidable, or node 3
/// has detected its rollback, without which the other four are no quorum.
async fn restart_rebooted_nodes(cluster: &TestCluster) {
    const LISTINGS: [(&str, &str); 2] =
        [("closing_undecidable", "1, 2, 3, 4, 5"), ("closing_awaits_confirmation", "1, 2, 4, 5")];
    cluster.start_nodes(&NODES).await.unwrap();
    common::wait_until("every node is ready, or the disks are confirmed", async || {
        let mut is_ready = true;
        for node in NODES {
            let status = cluster.get_node(node).get_status().await.unwrap();
            let stall = LISTINGS.iter().find(|(event, _)| status.counters.contains_key(*event));
            if let Some((_, nodes)) = stall {
                crate::membership::confirm_disks(cluster, nodes).await;
                return true;
            }
            is_ready &= status.is_ready;
        }
        is_ready
    })
    .await;
    common::wait_until_ready(cluster).await;
}

test_each_protocol!(crash_right_after_an_acknowledgement_loses_nothing_without_markers);
async fn crash_right_after_an_acknowledgement_loses_nothing_without_markers(protocol: Protocol) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    let (recorder, key) = (load.get_recorder(), Bytes::from("total"));
    for round in 0..NODES.len() {
        cluster.wait_for_protocol(protocol).await;
        let command = create_add(key.clone(), format!("round-{round}"), 1);
        recorder.write(load.get_client(round), &command).await.unwrap();
        cluster.kill_nodes(&NODES).await.unwrap();
        cluster.remove_markers().await.unwrap();
        restart_rebooted_nodes(&cluster).await;
        let result = recorder.read(load.get_client(0), &key).await.unwrap();
        assert_eq!(result.value, Some((round + 1).to_string().into()));
        load.wait_for_progress().await;
    }
    cluster.finish_load(load).await;
}

test_each_protocol!(every_node_is_rebuilt_from_an_empty_directory);
async fn every_node_is_rebuilt_from_an_empty_directory(protocol: Protocol) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    for nodes in NODES.chunks(2) {
        cluster.wipe_nodes(nodes).await.unwrap();
        cluster.restart_nodes(nodes).await;
        load.wait_for_progress().await;
    }
    cluster.finish_load(load).await;
}

test_each_protocol!(empty_node_forms_no_majority_with_stale_nodes);
async fn empty_node_forms_no_majority_with_stale_nodes(protocol: Protocol) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    write_on_bare_majority(&cluster, &load).await;
    cluster.wipe_nodes(&NODES[2..3]).await.unwrap();
    cluster.start_nodes(&NODES[2..]).await.unwrap();
    check_no_answers(&cluster, &load, &NODES[2..]).await;
    cluster.restart_nodes(&NODES).await;
    cluster.finish_load(load).await;
}

/// Rolls back the only node of a running majority that has seen the latest writes.
async fn check_rollback(protocol: Protocol, has_markers: bool) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    let copy = DirectoryCopy::create(&cluster, NODES[2]).await;
    write_on_bare_majority(&cluster, &load).await;
    copy.restore(&cluster).await;
    if !has_markers {
        cluster.remove_markers().await.unwrap();
    }
    cluster.start_nodes(&NODES[2..]).await.unwrap();
    check_no_answers(&cluster, &load, &NODES[2..]).await;
    match has_markers {
        true => cluster.restart_nodes(&NODES).await,
        false => restart_rebooted_nodes(&cluster).await,
    }
    cluster.finish_load(load).await;
}

test_each_protocol!(rolled_back_node_forms_no_majority_with_stale_nodes);
async fn rolled_back_node_forms_no_majority_with_stale_nodes(protocol: Protocol) {
    check_rollback(protocol, true).await;
}

test_each_protocol!(rolled_back_node_forms_no_majority_without_markers);
async fn rolled_back_node_forms_no_majority_without_markers(protocol: Protocol) {
    check_rollback(protocol, false).await;
}

test_each_protocol!(rolled_back_leader_catches_up_while_the_others_serve);
async fn rolled_back_leader_catches_up_while_the_others_serve(protocol: Protocol) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    let copy = DirectoryCopy::create(&cluster, NODES[0]).await;
    for _ in 0..2 {
        load.wait_for_progress().await;
        copy.restore(&cluster).await;
        cluster.restart_nodes(&NODES[..1]).await;
    }
    cluster.finish_load(load).await;
}

/// Kills all nodes, and damages the files with `extension` of two of them, at `offset`.
async fn check_damage(options: ClusterOptions, protocol: Protocol, extension: &str, offset: usize) {
    let (cluster, load) = TestCluster::start_loaded(options, protocol).await;
    let damaged = &NODES[..2];
    common::wait_until(&format!("the nodes have {extension} files"), async || {
        damaged.iter().all(|&node| !list_files(&cluster, node, extension).is_empty())
    })
    .await;
    cluster.kill_nodes(&NODES).await.unwrap();
    for path in damaged.iter().flat_map(|&node| list_files(&cluster, node, extension)) {
        let mut bytes = fs::read(&path).unwrap();
        bytes[offset] ^= 0xff;
        fs::write(path, bytes).unwrap();
    }
    cluster.restart_nodes(&NODES).await;
    for &node in damaged {
        let event =
            if extension == "segment" { "damaged_log_found" } else { "damaged_snapshot_found" };
        assert_ne!(cluster.get_event_count(node, event).await, 0, "node {node}");
    }
    cluster.finish_load(load).await;
}

test_each_protocol!(nodes_with_a_damaged_log_are_rebuilt);
async fn nodes_with_a_damaged_log_are_rebuilt(protocol: Protocol) {
    check_damage(common::create_options(5), protocol, "segment", FIRST_BATCH_OFFSET).await;
}

test_each_protocol!(nodes_with_a_damaged_snapshot_are_rebuilt);
async fn nodes_with_a_damaged_snapshot_are_rebuilt(protocol: Protocol) {
    let options = create_options(5, &["max_log_bytes=65536"]);
    check_damage(options, protocol, "snapshot", FIRST_CHUNK_OFFSET).await;
}

#[tokio::test]
async fn range_stalls_when_a_majority_of_its_directories_is_lost() {
    let (cluster, load) =
        TestCluster::start_loaded(common::create_options(5), Protocol::MultiPaxos).await;
    write_on_bare_majority(&cluster, &load).await;
    cluster.wipe_nodes(&NODES[..3]).await.unwrap();
    cluster.start_nodes(&NODES).await.unwrap();
    for _ in 0..3 {
        check_no_answers(&cluster, &load, &NODES).await;
    }
}
