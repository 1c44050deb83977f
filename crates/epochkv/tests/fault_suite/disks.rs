//! Stalled, failing and full disks. `disk_faults.c` and `disk_faults.sh` inject them into real nodes.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use epochkv_api::{NodeState, OperatorCommand};
use epochkv_client::RefusalReason;
use epochkv_consensus::NodeId;
use epochkv_local_cluster::{ClusterOptions, ProcessState};
use tempfile::TempDir;

use crate::common;
use crate::scenario::{NODES, Protocol, TestCluster, test_each_protocol};

/// The leader in Multi-Paxos, and a follower.
const FAULTY_NODES: [NodeId; 2] = [NODES[0], NODES[3]];

/// Returns the options of a cluster that takes disk faults, and the directory that they refer to.
fn create_options() -> (ClusterOptions, TempDir) {
    let directory = TempDir::new().unwrap();
    let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fault_suite");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(directory.path().join("disk_faults.so"));
    assert!(compiler.arg(sources.join("disk_faults.c")).arg("-ldl").status().unwrap().success());
    let binary = directory.path().join("disk_faults.sh");
    symlink(sources.join("disk_faults.sh"), &binary).unwrap();
    symlink(common::get_binary_path(), directory.path().join("epochkv")).unwrap();
    (ClusterOptions { binary, ..common::create_options(5) }, directory)
}

/// Starts the fault `name` on `node`, and returns the file whose removal ends it.
fn start_fault(cluster: &TestCluster, node: NodeId, name: &str) -> PathBuf {
    let path = cluster.get_layout().get_config_path(node).with_file_name(name);
    fs::write(&path, "").unwrap();
    path
}

test_each_protocol!(ranges_serve_while_a_disk_is_stalled);
async fn ranges_serve_while_a_disk_is_stalled(protocol: Protocol) {
    assert_node_resumes_after_fault(protocol, "stalled").await;
}

test_each_protocol!(node_waits_while_its_disk_has_no_space);
async fn node_waits_while_its_disk_has_no_space(protocol: Protocol) {
    assert_node_resumes_after_fault(protocol, "full").await;
}

/// Checks that the ranges continue without a node that has the fault `name`, and that it rejoins them without a restart.
async fn assert_node_resumes_after_fault(protocol: Protocol, name: &str) {
    let (options, _directory) = create_options();
    let (cluster, load) = TestCluster::start_loaded(options, protocol).await;
    for node in FAULTY_NODES {
        let fault = start_fault(&cluster, node, name);
        common::wait_until(&format!("the epochs no longer name node {node}"), async || {
            let ranges = cluster.admin.list_ranges().await.unwrap();
            let mut members = ranges.iter().flat_map(|epoch| &epoch.members);
            members.all(|member| member.node != node || member.boot.is_none())
        })
        .await;
        load.wait_for_progress().await;
        assert_ne!(cluster.get_process_state(node).unwrap(), ProcessState::Exited);
        fs::remove_file(fault).unwrap();
        cluster.verify_replicas().await;
    }
    cluster.finish_load(load).await;
}

test_each_protocol!(failed_write_or_sync_stops_only_that_node);
async fn failed_write_or_sync_stops_only_that_node(protocol: Protocol) {
    let (options, _directory) = create_options();
    let (cluster, load) = TestCluster::start_loaded(options, protocol).await;
    for (node, name) in FAULTY_NODES
        .into_iter()
        .flat_map(|node| ["unwritable", "failing", "full-at-sync"].map(|name| (node, name)))
    {
        let fault = start_fault(&cluster, node, name);
        common::wait_until(&format!("node {node} exits with a {name} disk"), async || {
            cluster.get_process_state(node).unwrap() == ProcessState::Exited
        })
        .await;
        load.wait_for_progress().await;
        fs::remove_file(fault).unwrap();
        cluster.restart_nodes(&[node]).await;
    }
    cluster.finish_load(load).await;
}

#[tokio::test]
async fn nearly_full_disks_refuse_growth_only_if_a_majority_needs_them() {
    let (options, _directory) = create_options();
    let cluster = TestCluster::start(options).await;
    cluster.pin_protocol(Protocol::MultiPaxos).await;
    let client = common::connect_client(&cluster, Some("frankfurt")).await;
    let fill_disk = async |node| {
        let fault = start_fault(&cluster, node, "nearly-full");
        cluster.kill_nodes(&[node]).await.unwrap();
        cluster.start_nodes(&[node]).await.unwrap();
        common::wait_until(&format!("node {node} reports its full disk"), async || {
            cluster.get_node(node).get_status().await.is_ok_and(|status| status.is_disk_full)
        })
        .await;
        fault
    };
    let mut faults = Vec::new();
    for node in FAULTY_NODES {
        faults.push(fill_disk(node).await);
        common::wait_until(&format!("the epoch no longer names node {node}"), async || {
            let ranges = cluster.admin.list_ranges().await.unwrap();
            let mut members = ranges.iter().flat_map(|epoch| &epoch.members);
            members.all(|member| member.node != node || member.boot.is_none())
        })
        .await;
        client.put("key", "value").await.unwrap();
    }

    faults.push(fill_disk(NODES[4]).await);
    common::wait_until("a put is refused as full", async || {
        let result = client.put("other", "value").await;
        result.is_err_and(|error| error.get_refusal_reason() == Some(RefusalReason::Full))
    })
    .await;
    assert_eq!(client.get("key").await.unwrap().value.unwrap(), "value");
    assert!(client.delete("key").await.unwrap().was_present);

    faults.into_iter().for_each(|fault| fs::remove_file(fault).unwrap());
    let full_nodes = [FAULTY_NODES[0], FAULTY_NODES[1], NODES[4]];
    cluster.kill_nodes(&full_nodes).await.unwrap();
    cluster.restart_nodes(&full_nodes).await;
    common::wait_until("a put succeeds", async || client.put("other", "value").await.is_ok()).await;
    cluster.verify_replicas().await;
}

/// Nodes 1 and 6 share a region, so each holds half of the ranges.
#[tokio::test]
async fn node_with_a_full_disk_refuses_the_replicas_of_a_failed_node() {
    const VALUE_SIZE: usize = 100_000;
    let (ClusterOptions { binary, .. }, _directory) = create_options();
    // The full node is ready once its replicas have left, which begins after half of this timeout.
    let options = crate::scenario::create_options(10, &["replacement_timeout_ms=20000"]);
    let cluster = TestCluster::start(ClusterOptions { binary, ..options }).await;
    let keys = Vec::from_iter((0..40).map(|index| format!("key/{index:02}").into()));
    let split = OperatorCommand::Split { keys: keys.clone(), reason: "a test".into() };
    cluster.admin.configure(&split).await.unwrap();
    cluster.admin.wait_until_settled(common::TIMEOUT).await.unwrap();
    let client = common::connect_client(&cluster, None).await;
    for key in keys {
        client.put(key, vec![b'v'; VALUE_SIZE]).await.unwrap();
    }
    let (full_node, failed_node) = (NodeId(1), NodeId(6));
    start_fault(&cluster, full_node, "nearly-full");
    cluster.kill_nodes(&[full_node]).await.unwrap();
    cluster.restart_nodes(&[full_node]).await;
    cluster.verify_replicas().await;
    let get_status = async || cluster.get_node(full_node).get_status().await.unwrap();
    let max_data_bytes = get_status().await.data_bytes + VALUE_SIZE as u64 / 2;

    cluster.kill_nodes(&[failed_node]).await.unwrap();
    let command = OperatorCommand::SetNodeState { node: failed_node, state: NodeState::Lost };
    cluster.admin.configure(&command).await.unwrap();
    common::wait_until("node 1 has refused 10 moves", async || {
        let status = get_status().await;
        assert!(status.data_bytes < max_data_bytes, "data_bytes is {}", status.data_bytes);
        status.counters.get("move_refused").is_some_and(|&count| count >= 10)
    })
    .await;
}
