//! Holders of an acknowledged write that reboot on older disks, while no running node remembers their log positions.

use epochkv_consensus::NodeId;

use super::confirm_disks::{reject_despite_lost_majority, run_cluster_command, wait_for_listing};
use super::markers::{DirectorySnapshot, KEY, write_value};
use crate::common;
use crate::scenario::recorder::Recorder;
use crate::scenario::{NODES, Protocol, TestCluster, list_members, test_each_protocol};

/// Waits until `nodes` have retried a switch, and requires that none of them answers a read until then.
async fn assert_range_stalls(cluster: &TestCluster, nodes: &[NodeId]) {
    let read_key = async |&node: &NodeId| {
        let result = cluster.connect_node(node).read(&Recorder::new(), &KEY.into()).await;
        assert_eq!(result, None, "node {node} has answered");
        cluster.get_event_count(node, "switch_takeover").await
    };
    common::wait_until("a sealer retries its ballot", async || {
        futures::future::join_all(nodes.iter().map(read_key)).await.iter().any(|&count| count > 0)
    })
    .await;
}

async fn assert_value(cluster: &TestCluster, expected: &'static str) {
    let result = common::connect_client(cluster, None).await.get(KEY).await.unwrap();
    assert_eq!(result.value, Some(expected.into()));
}

/// Returns ten nodes, and the members of the key range. The other five hold the configuration log.
async fn start_with_separate_configuration_log() -> (TestCluster, [NodeId; 5]) {
    let cluster = TestCluster::start(common::create_options(10)).await;
    let mut members = list_members(&cluster.admin.list_ranges().await.unwrap()[0]);
    members.sort();
    assert_eq!(members, [6, 7, 8, 9, 10].map(NodeId));
    write_value(&cluster, "old").await;
    common::wait_until_ready(&cluster).await;
    (cluster, members.try_into().unwrap())
}

test_each_protocol!(two_rolled_back_holders_wait_for_the_third);
async fn two_rolled_back_holders_wait_for_the_third(protocol: Protocol) {
    let cluster = TestCluster::start(common::create_options(5)).await;
    cluster.pin_protocol(protocol).await;
    write_value(&cluster, "old").await;
    cluster.kill_nodes(&NODES).await.unwrap();
    let copies = [NODES[0], NODES[1]].map(|node| DirectorySnapshot::from_data(&cluster, node));
    cluster.start_nodes(&NODES[..3]).await.unwrap();
    write_value(&cluster, "acknowledged").await;
    cluster.kill_nodes(&NODES[..3]).await.unwrap();
    copies.iter().for_each(DirectorySnapshot::restore_files);
    cluster.remove_node_markers(&NODES[..2]);

    let running_nodes = [1, 2, 4, 5].map(NodeId);
    cluster.start_nodes(&running_nodes).await.unwrap();
    assert_range_stalls(&cluster, &running_nodes).await;
    cluster.restart_nodes(&NODES).await;
    assert_value(&cluster, "acknowledged").await;
    cluster.verify_replicas().await;
}

#[tokio::test]
async fn rolled_back_holder_beside_emptied_holders_does_not_serve() {
    let (cluster, members) = start_with_separate_configuration_log().await;
    cluster.pin_protocol(Protocol::Dependency).await;
    let copy = DirectorySnapshot::from_data(&cluster, members[0]);
    // The stopped configuration log records no epoch that would expose the rollback.
    cluster.kill_nodes(&[&NODES, &members[3..]].concat()).await.unwrap();
    write_value(&cluster, "acknowledged").await;
    cluster.kill_nodes(&members[..3]).await.unwrap();
    cluster.wipe_nodes(&members[1..3]).await.unwrap();
    copy.restore_files();
    cluster.remove_node_markers(&members[..1]);

    cluster.start_nodes(&cluster.list_nodes()).await.unwrap();
    assert_range_stalls(&cluster, &members).await;
    let listing = wait_for_listing(&cluster, "6").await;
    let (code, output) = reject_despite_lost_majority(&cluster, &listing, "--restored=6");
    assert_eq!(code, Some(0), "{output}");
    assert_range_stalls(&cluster, &members).await;
}

/// The switch after the copies keeps the range's route, so the directory does not show it.
#[tokio::test]
async fn members_that_are_all_rolled_back_behind_a_recorded_epoch_do_not_serve() {
    let (cluster, members) = start_with_separate_configuration_log().await;
    cluster.pin_protocol(Protocol::Dependency).await;
    let copies = members.map(|node| DirectorySnapshot::from_data(&cluster, node));
    write_value(&cluster, "acknowledged").await;
    let copied_number = cluster.find_replica(members[0]).await.unwrap().epoch.number;
    cluster.verify_replicas().await;
    common::wait_until("the configuration log has recorded the switch", async || {
        cluster.admin.list_ranges().await.unwrap()[0].number > copied_number
    })
    .await;
    cluster.kill_nodes(&cluster.list_nodes()).await.unwrap();
    copies.iter().for_each(DirectorySnapshot::restore_files);
    cluster.remove_node_markers(&members);

    cluster.start_nodes(&NODES).await.unwrap();
    cluster.admin.get_summary().await.unwrap();
    cluster.start_nodes(&members).await.unwrap();
    assert_range_stalls(&cluster, &members).await;
}

#[tokio::test]
async fn members_that_have_all_rebooted_serve_once_the_configuration_log_answers() {
    let (cluster, members) = start_with_separate_configuration_log().await;
    cluster.kill_nodes(&cluster.list_nodes()).await.unwrap();
    cluster.remove_markers().await.unwrap();
    cluster.start_nodes(&members).await.unwrap();
    common::wait_until("a sealer repeats its query after a timeout", async || {
        let counts = members.map(|node| cluster.get_event_count(node, "recorded_epochs_requested"));
        futures::future::join_all(counts).await.iter().any(|&count| count > 1)
    })
    .await;
    assert_range_stalls(&cluster, &members).await;
    cluster.start_nodes(&NODES).await.unwrap();
    let (client, mut result) = (cluster.connect_node(members[0]), None);
    common::wait_until("the range serves", async || {
        result = client.read(&Recorder::new(), &KEY.into()).await;
        result.is_some()
    })
    .await;
    assert_eq!(result.unwrap().value, Some("old".into()));
}

#[tokio::test]
async fn printed_command_ends_the_stalls_of_all_ranges_after_a_power_loss_with_dead_machines() {
    let (cluster, _) = start_with_separate_configuration_log().await;
    cluster.split_groups(4).await;
    cluster.kill_nodes(&cluster.list_nodes()).await.unwrap();
    cluster.remove_markers().await.unwrap();
    let running_nodes = [1, 2, 3, 4, 6, 7, 8, 9].map(NodeId);
    cluster.start_nodes(&running_nodes).await.unwrap();
    assert_range_stalls(&cluster, &running_nodes).await;
    wait_for_listing(&cluster, "1, 2, 3, 4, 6, 7, 8, 9").await;
    let (_, status) = run_cluster_command(&cluster, &["status"]);
    assert!(status.contains("unverified after a reboot, which stalls 5 ranges"), "{status}");

    let (_, question) = run_cluster_command(&cluster, &["confirm-disks"]);
    let line = question.lines().find_map(|line| line.trim().strip_prefix("None was:")).unwrap();
    let words = shlex::split(line).unwrap();
    let output = common::create_command().args(&words[1..]).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    assert_value(&cluster, "old").await;
    let client = common::connect_client(&cluster, None).await;
    for epoch in cluster.admin.list_ranges().await.unwrap() {
        client.put([&epoch.interval.start[..], b"/key"].concat(), "value").await.unwrap();
    }
}

#[tokio::test]
async fn rolling_reboots_beside_a_dead_node_need_no_confirmation() {
    let cluster = TestCluster::start(common::create_options(5)).await;
    cluster.kill_nodes(&NODES[4..]).await.unwrap();
    for &node in &NODES[..4] {
        cluster.kill_nodes(&[node]).await.unwrap();
        cluster.remove_node_markers(&[node]);
        cluster.start_nodes(&[node]).await.unwrap();
        write_value(&cluster, "value").await;
        common::wait_until("the rebooted node votes", async || {
            cluster.get_node(node).get_status().await.unwrap().voting_replica_count == 2
        })
        .await;
        assert_eq!(cluster.get_event_count(node, "boot_unverified").await, 1);
    }
    assert_value(&cluster, "value").await;
}
