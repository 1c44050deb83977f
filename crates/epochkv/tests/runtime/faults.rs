//! `epochkv fault`.

use epochkv_local_cluster::ProcessState;

use super::*;

/// Waits until `condition` holds for the reachability and round trip of `peer`, as `node` sees them.
async fn wait_for_link(
    cluster: &ClusterController,
    (node, peer): (usize, u32),
    condition: impl Fn(bool, u64) -> bool,
) {
    let admin = cluster.create_admin_client().unwrap();
    common::wait_until(&format!("node {node} sees the change to node {peer}"), async || {
        let peers = admin.get_endpoints()[node - 1].get_status().await.unwrap().peers;
        let link = peers.iter().find(|link| link.node == NodeId(peer));
        link.is_some_and(|link| condition(link.is_reachable, link.round_trip_us))
    })
    .await;
}

#[tokio::test]
async fn isolation_and_cut_last_until_heal() {
    let cluster = common::start_cluster(3).await;
    inject_fault(&cluster, "isolate 3");
    wait_for_link(&cluster, (1, 3), |is_reachable, _| !is_reachable).await;
    wait_for_link(&cluster, (3, 2), |is_reachable, _| !is_reachable).await;
    write_value(&cluster, "during the isolation").await;

    inject_fault(&cluster, "heal");
    wait_for_link(&cluster, (3, 2), |is_reachable, _| is_reachable).await;
    check_value(&cluster, Some("singapore"), "during the isolation").await;

    inject_fault(&cluster, "cut 1 2");
    wait_for_link(&cluster, (2, 1), |is_reachable, _| !is_reachable).await;
    wait_for_link(&cluster, (2, 3), |is_reachable, _| is_reachable).await;
}

#[tokio::test]
async fn delay_reaches_nodes_that_were_killed_or_paused() {
    let cluster = common::start_cluster(3).await;
    for fault in
        ["kill 2", "pause 1", "delay virginia frankfurt 300", "resume 1", "start frankfurt"]
    {
        inject_fault(&cluster, fault);
    }
    // Each receiver adds half, so the sum shows that both have the rule.
    wait_for_link(&cluster, (2, 1), |_, round_trip_us| round_trip_us >= 300_000).await;
    let admin = cluster.create_admin_client().unwrap();
    for (node, region) in admin.get_endpoints().iter().zip(["frankfurt", "virginia"]) {
        assert_eq!(node.get_fault_rules().await.unwrap().delays_us[region], 150_000);
    }
}

#[tokio::test]
async fn loss_and_slow_disk_last_until_heal() {
    let cluster = common::start_cluster(1).await;
    inject_fault(&cluster, "loss sydney virginia 0.1");
    inject_fault(&cluster, "slow-disk 1 300");
    let admin = cluster.create_admin_client().unwrap();
    let node = &admin.get_endpoints()[0];
    assert_eq!(node.get_fault_rules().await.unwrap().losses_ppm["sydney"], 1_000);
    let start = std::time::Instant::now();
    write_value(&cluster, "synced slowly").await;
    assert!(start.elapsed().as_millis() >= 300);

    inject_fault(&cluster, "heal");
    let rules = node.get_fault_rules().await.unwrap();
    assert_eq!((rules.losses_ppm.len(), rules.sync_us), (0, None));
}

#[tokio::test]
async fn paused_and_wiped_nodes_catch_up() {
    let cluster = common::start_cluster(5).await;
    inject_fault(&cluster, "pause 4");
    inject_fault(&cluster, "wipe 5");
    assert_eq!(cluster.get_process_state(NodeId(4)).unwrap(), ProcessState::Paused);
    let data_directory = cluster.get_layout().get_data_directory(NodeId(5));
    assert_eq!(data_directory.read_dir().unwrap().count(), 0);
    write_value(&cluster, "missed").await;

    inject_fault(&cluster, "resume 4");
    inject_fault(&cluster, "start 5");
    common::wait_until_ready(&cluster).await;
    check_value(&cluster, Some("sydney"), "missed").await;
}

#[tokio::test]
async fn errors_name_the_argument() {
    let cluster = common::start_cluster(1).await;
    for (arguments, expected) in [
        ("kill 1 9", "node 9 does not exist"),
        ("pause atlantis", "\"atlantis\" is neither"),
        ("delay virginia atlantis 5", "region \"atlantis\""),
        ("loss virginia sydney 101", "loss_percent 101"),
        ("slow-disk 1 nan", "sync_ms NaN"),
    ] {
        let mut command = common::create_client_command(&cluster);
        check_failure(command.arg("fault").args(arguments.split(' ')), 2, expected);
    }
    assert_eq!(cluster.get_process_state(NodeId(1)).unwrap(), ProcessState::Running);
}
