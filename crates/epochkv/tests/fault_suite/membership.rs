//! Nodes that are removed, declared lost or replaced.

use std::process::Stdio;

use epochkv_consensus::NodeId;
use epochkv_control::{NodeState, OperatorCommand};
use futures::future::join_all;

use crate::common;
use crate::directories::{DirectoryCopy, check_no_answers};
use crate::scenario::{
    NODES, Protocol, TestCluster, create_options, list_members, test_each_protocol,
};

/// Runs an `epochkv cluster` command on `node`, and returns whether it succeeded.
async fn run_cluster_command(cluster: &TestCluster, subcommand: &str, node: NodeId) -> bool {
    let mut command = common::create_client_command(cluster);
    command.args(["cluster", subcommand, &node.to_string()]).stdin(Stdio::null());
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    println!("cluster {subcommand} {node}: {}", String::from_utf8_lossy(&output.stderr));
    output.status.success()
}

/// Runs `epochkv cluster` with `arguments`, and returns its standard output and error.
async fn read_cluster_command(cluster: &TestCluster, arguments: &[&str]) -> String {
    let mut command = common::create_client_command(cluster);
    command.arg("cluster").args(arguments).stdin(Stdio::null());
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// Waits until `confirm-disks` lists exactly `nodes`, and confirms that none of them was restored.
pub async fn confirm_disks(cluster: &TestCluster, nodes: &str) {
    let mut output = String::new();
    common::wait_until("confirm-disks lists the nodes", async || {
        output = read_cluster_command(cluster, &["confirm-disks"]).await;
        output.contains(&format!("node {nodes} are unverified"))
    })
    .await;
    let listing = output.split_whitespace().skip_while(|&word| word != "--listing").nth(1).unwrap();
    // At cluster version 4, `synced-position` identifies a frame that the kill has torn, so none counts as dropped.
    let mut command = common::create_client_command(cluster);
    command.args(["cluster", "confirm-disks", "--listing", listing, "--none-restored"]);
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Waits until no range, and not the configuration log, has a replica on `node`.
async fn wait_for_replacement(cluster: &TestCluster, node: NodeId) {
    common::wait_until(&format!("node {node} is replaced"), async || {
        let mut epochs = cluster.admin.list_ranges().await.unwrap();
        epochs.push(cluster.admin.get_summary().await.unwrap().configuration_epoch);
        epochs.iter().all(|epoch| !list_members(epoch).contains(&node))
    })
    .await;
}

/// Returns the members of the first range, in the order of their regions.
async fn list_first_members(cluster: &TestCluster) -> Vec<NodeId> {
    let mut members = list_members(&cluster.admin.list_ranges().await.unwrap()[0]);
    members.sort_by_key(|node| (node.0 - 1) % 5);
    members
}

test_each_protocol!(removed_node_returns_with_old_data);
async fn removed_node_returns_with_old_data(protocol: Protocol) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(6), protocol).await;
    let node = list_first_members(&cluster).await[0];
    let copy = DirectoryCopy::create(&cluster, node).await;
    assert!(run_cluster_command(&cluster, "remove", node).await);
    load.wait_for_progress().await;
    copy.restore(&cluster).await;
    // Without its marker, nothing on the machine shows that the directory is old.
    cluster.remove_markers().await.unwrap();
    cluster.start_nodes(&[node]).await.unwrap();
    let client = cluster.connect_node(node);
    for _ in 0..3 {
        client.read(load.get_recorder(), &"group-0/capacity".into()).await;
        load.wait_for_progress().await;
    }
    wait_for_replacement(&cluster, node).await;
    cluster.finish_load(load).await;
}

test_each_protocol!(dead_nodes_are_replaced_within_their_regions);
async fn dead_nodes_are_replaced_within_their_regions(protocol: Protocol) {
    let options = create_options(10, &["replacement_timeout_ms=5000"]);
    let (cluster, load) = TestCluster::start_loaded(options, protocol).await;
    let members = list_first_members(&cluster).await;
    // Four of the five original members end up dead, so the range serves only if it has moved.
    for nodes in members[..4].chunks(2) {
        cluster.kill_nodes(nodes).await.unwrap();
        for &node in nodes {
            wait_for_replacement(&cluster, node).await;
        }
        load.wait_for_progress().await;
    }
    let regions: Vec<_> =
        list_first_members(&cluster).await.iter().map(|node| (node.0 - 1) % 5).collect();
    assert_eq!(regions, [0, 1, 2, 3, 4]);
    cluster.restart_nodes(&members).await;
    cluster.admin.wait_until_settled(common::TIMEOUT).await.unwrap();
    cluster.finish_load(load).await;
}

test_each_protocol!(rebooted_majority_beside_lost_members_serves_only_after_a_confirmation);
async fn rebooted_majority_beside_lost_members_serves_only_after_a_confirmation(
    protocol: Protocol,
) {
    let cluster = TestCluster::start(common::create_options(6)).await;
    cluster.pin_protocol(protocol).await;
    let load = cluster.start_load().await;
    let members = [6, 2, 3, 4, 5].map(NodeId);
    assert_eq!(list_first_members(&cluster).await, members);
    let (rebooted, (survivors, lost)) = (members[0], members.split_at(3));
    cluster.kill_nodes(&[lost, &[rebooted]].concat()).await.unwrap();
    cluster.remove_node_markers(&[rebooted]);
    cluster.start_nodes(&[rebooted]).await.unwrap();
    // The configuration log keeps a trusted majority. Without a spare node, it plans no move of the key range.
    // A draining node is no spare, and its drain need not finish.
    let drain = OperatorCommand::SetNodeState { node: NodeId(1), state: NodeState::Draining };
    cluster.admin.configure(&drain).await.unwrap();
    check_no_answers(&cluster, &load, survivors).await;

    for &node in lost {
        common::wait_until(&format!("node {node} is recorded as lost"), async || {
            run_cluster_command(&cluster, "declare-lost", node).await
        })
        .await;
    }
    check_no_answers(&cluster, &load, survivors).await;
    confirm_disks(&cluster, "6").await;
    load.wait_for_progress().await;
    // The outage may outlast the clients' timeout, and two replicas remain missing.
    load.finish().await;
}

test_each_protocol!(rebooted_majority_of_the_configuration_log_serves_once_its_disks_are_confirmed);
async fn rebooted_majority_of_the_configuration_log_serves_once_its_disks_are_confirmed(
    protocol: Protocol,
) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    let (lost, survivors) = NODES.split_at(2);
    cluster.kill_nodes(&NODES).await.unwrap();
    cluster.remove_markers().await.unwrap();
    cluster.start_nodes(survivors).await.unwrap();
    check_no_answers(&cluster, &load, survivors).await;

    // The commands cannot reach the configuration log, whose lost members may have known of a later epoch.
    let declare_lost = |&node| run_cluster_command(&cluster, "declare-lost", node);
    assert_eq!(join_all(lost.iter().map(declare_lost)).await, [false; 2]);
    common::wait_until("a sealer of the configuration log awaits a confirmation", async || {
        let get_count = |&node| cluster.get_event_count(node, "closing_awaits_confirmation");
        join_all(survivors.iter().map(get_count)).await.iter().any(|&count| count > 0)
    })
    .await;
    common::wait_until("the status reports the unverified disks", async || {
        read_cluster_command(&cluster, &["status"]).await.contains("unverified-disks")
    })
    .await;
    confirm_disks(&cluster, "3, 4, 5").await;
    for &node in lost.iter().rev() {
        common::wait_until(&format!("node {node} is recorded as lost"), async || {
            run_cluster_command(&cluster, "declare-lost", node).await
        })
        .await;
    }
    load.wait_for_progress().await;

    cluster.start_nodes(lost).await.unwrap();
    check_no_answers(&cluster, &load, lost).await;
    load.wait_for_progress().await;
    // The outage may outlast the clients' timeout, and two replicas remain missing.
    load.finish().await;
}
