//! Histories that have diverged below cluster version 6.

use std::path::Path;
use std::process::Command;

use epochkv_consensus::NodeId;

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
