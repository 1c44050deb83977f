//! Histories that have diverged below cluster version 6.

use std::path::Path;
use std::process::Command;

use epochkv_client::WatchTarget;
use epochkv_consensus::NodeId;

use crate::common::{connect_client, set_cluster_name, wait_until};
use crate::releases::Release::{Current, V0_4_0};
use crate::releases::{Release, wait_for_rise};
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

/// Returns the cluster to its disks of release 0.4.0, and checks that a cursor of the discarded time is refused. The cursor is
/// issued after an upgrade if `is_upgraded`.
async fn check_cursor_after_a_return_to_disk_snapshots(is_upgraded: bool) {
    let cluster = V0_4_0.start_cluster(3, &[]).await;
    let (nodes, layout) = (cluster.list_nodes(), cluster.get_layout());
    let paths = Vec::from_iter(nodes.iter().map(|&node| {
        (layout.get_data_directory(node), layout.get_directory().join(format!("snapshot-{node}")))
    }));
    cluster.terminate_nodes(&nodes).await.unwrap();
    paths.iter().for_each(|(directory, snapshot)| copy_directory(directory, snapshot));
    match is_upgraded {
        true => start_and_upgrade(&cluster).await,
        false => V0_4_0.start_nodes(&cluster, &nodes).await,
    }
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

/// Both histories restart at version 5, which lists no restart.
#[tokio::test]
async fn cursor_expires_at_a_return_to_disk_snapshots_from_before_the_upgrade() {
    check_cursor_after_a_return_to_disk_snapshots(true).await;
}

/// An expected failure: the cursor names no boot.
#[tokio::test]
#[should_panic(expected = "the cursor is accepted")]
async fn cursor_of_version_5_expires_at_a_return_to_disk_snapshots() {
    check_cursor_after_a_return_to_disk_snapshots(false).await;
}

/// Starts a series with `release`, and checks that the same data cannot continue it under another `cluster_name`.
async fn check_series_refuses_a_renamed_copy(release: Release) {
    let cluster = release.start_cluster(1, &[]).await;
    release.run_line(&cluster, "backup series --series").await;
    cluster.terminate_nodes(&[NODE]).await.unwrap();
    set_cluster_name(&cluster, "copy");
    Current.start_nodes(&cluster, &[NODE]).await;
    wait_for_rise(&cluster, &[NODE]).await;
    let output = Current.try_line(&cluster, "backup series --series").await;
    assert!(!output.status.success(), "the copy has continued the series");
    assert!(String::from_utf8_lossy(&output.stderr).contains("may be a copy"), "{output:?}");
}

#[tokio::test]
async fn series_of_version_6_refuses_a_renamed_copy() {
    check_series_refuses_a_renamed_copy(Current).await;
}

/// An expected failure: the latest backup stores no name.
#[tokio::test]
#[should_panic(expected = "the copy has continued the series")]
async fn series_of_version_5_refuses_a_renamed_copy() {
    check_series_refuses_a_renamed_copy(V0_4_0).await;
}

/// Nothing would mark the target if the restore were interrupted.
#[tokio::test]
async fn restore_into_version_5_is_refused_before_any_write_unless_it_is_accepted() {
    let (source, target) =
        (Current.start_cluster(1, &[]).await, V0_4_0.start_cluster(1, &[]).await);
    Current.run_line(&source, "put key 1").await;
    Current.run_line(&source, "backup backup").await;
    let line = format!("restore {}/backup", source.get_layout().get_directory().display());
    let output = Current.try_line(&target, &line).await;
    let is_refused = output.status.code() == Some(3)
        && String::from_utf8_lossy(&output.stderr).contains("--accept-earlier-version");
    assert!(is_refused, "{output:?}");
    assert_eq!(connect_client(&target, None).await.get("key").await.unwrap().version, 0);
    Current.run_line(&target, &format!("{line} --accept-earlier-version")).await;
    assert_eq!(V0_4_0.run_line(&target, "get key").await.trim_end(), "1");
}
