//! Histories that have diverged below cluster version 6.

use std::path::Path;
use std::process::Command;

use epochkv_client::WatchTarget;
use epochkv_consensus::NodeId;

use crate::common::{connect_client, wait_until};
use crate::releases::Release::{Current, V0_4_0};
use crate::releases::wait_for_rise;
use crate::scenario::TestCluster;

const NODE: NodeId = NodeId(1);

fn copy_directory(source: &Path, target: &Path) {
    _ = std::fs::remove_dir_all(target);
    assert!(Command::new("cp").arg("-rT").args([source, target]).status().unwrap().success());
}

/// Stops the only node, and copies its data directory to `name`.
async fn take_disk_snapshot(cluster: &TestCluster, name: &str) {
    cluster.terminate_nodes(&[NODE]).await.unwrap();
    let layout = cluster.get_layout();
    copy_directory(&layout.get_data_directory(NODE), &layout.get_directory().join(name));
}

/// The directory of version 5 stores no name, so it looks like an older state of any copy.
#[tokio::test]
async fn salvage_refuses_directories_of_versions_5_and_6_without_a_stated_name() {
    let cluster = V0_4_0.start_cluster(1, &[]).await;
    V0_4_0.run_line(&cluster, "put key original").await;
    take_disk_snapshot(&cluster, "original").await;
    Current.start_nodes(&cluster, &[NODE]).await;
    wait_for_rise(&cluster, &[NODE]).await;
    Current.run_line(&cluster, "put key upgraded").await;
    take_disk_snapshot(&cluster, "upgraded").await;
    let line = "salvage original upgraded -o salvaged --latest-directories";
    let output = Current.try_line(&cluster, line).await;
    let is_refused = output.status.code() == Some(3)
        && String::from_utf8_lossy(&output.stderr).contains("one may be of a copy");
    assert!(is_refused, "{output:?}");
    Current.run_line(&cluster, &format!("{line} --renamed-from production")).await;
}

/// Starts the stopped nodes with release 0.4.0, and upgrades one at a time.
async fn start_and_upgrade(cluster: &TestCluster) {
    let nodes = cluster.list_nodes();
    V0_4_0.start_nodes(cluster, &nodes).await;
    for &node in &nodes {
        Current.install_on_node(cluster, node).await;
    }
    wait_for_rise(cluster, &nodes).await;
}

/// Both histories restart at version 5, which lists no restart.
#[tokio::test]
async fn cursor_expires_at_a_return_to_disk_snapshots_from_before_the_upgrade() {
    let cluster = V0_4_0.start_cluster(3, &[]).await;
    let (nodes, layout) = (cluster.list_nodes(), cluster.get_layout());
    let paths = Vec::from_iter(nodes.iter().map(|&node| {
        (layout.get_data_directory(node), layout.get_directory().join(format!("snapshot-{node}")))
    }));
    cluster.terminate_nodes(&nodes).await.unwrap();
    paths.iter().for_each(|(directory, snapshot)| copy_directory(directory, snapshot));
    start_and_upgrade(&cluster).await;
    let (client, target) =
        (connect_client(&cluster, None).await, WatchTarget::Prefix("key".into()));
    client.put("key", "discarded").await.unwrap();
    let cursor = client.watch(target.clone(), None).receive_update().await.unwrap().cursor;

    cluster.wipe_nodes(&nodes).await.unwrap();
    cluster.remove_markers().await.unwrap();
    paths.iter().for_each(|(directory, snapshot)| copy_directory(snapshot, directory));
    start_and_upgrade(&cluster).await;
    // The cursor is refused for another reason until the horizon has passed its position.
    let client = connect_client(&cluster, None).await;
    wait_until("the cursor is refused as one of another history", async || {
        client.put("key", "kept").await.unwrap();
        let update = client.watch(target.clone(), Some(cursor.clone())).receive_update().await;
        update.expect_err("the cursor is accepted").to_string().contains("recent history")
    })
    .await;
}
