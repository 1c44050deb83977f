//! Backups of clusters whose clocks are or were wrong.

use std::path::Path;

use epochkv_client::get_unix_ms;
use serde_json::Value;
use tempfile::TempDir;

use crate::cluster::{TestCluster, YEAR_S, create_request_id};
use crate::common::wait_until;

/// Restores the backup at `path` into a new cluster, and checks that new IDs work there.
async fn restore_backup(path: &Path) -> TestCluster {
    let target = TestCluster::start(1, &[]).await;
    target.run_successfully(&format!("restore {}", path.display()));
    target.run_successfully("add generated 1");
    target.run_successfully(&format!("add own 1 --request-id {}", create_request_id(0, 600)));
    target
}

#[tokio::test]
async fn id_that_a_settled_jump_has_expired_stays_expired_after_two_restores() {
    let source = TestCluster::start(1, &["clock_settling_ms=500"]).await;
    let booking = format!("add counter 1 --request-id {}", create_request_id(0, 86_400));
    source.run_successfully(&booking);
    source.set_all_offsets(90_000);
    wait_until("the record is deleted", async || source.count_request_records() == 0).await;
    source.set_all_offsets(0);

    let directory = TempDir::new().unwrap();
    let [backup, salvaged, second] =
        ["backup", "salvaged", "second"].map(|name| directory.path().join(name));
    source.run_successfully(&format!("backup {}", backup.display()));
    source.local.kill_nodes(&source.nodes).await.unwrap();
    let data = source.local.get_layout().get_data_directory(source.nodes[0]);
    source.run_successfully(&format!("salvage {} -o {}", data.display(), salvaged.display()));
    restore_backup(&backup).await.run_successfully(&format!("backup {}", second.display()));
    for path in [backup, salvaged, second] {
        let target = restore_backup(&path).await;
        assert_eq!(target.run_line(&booking).1["status"], "id_expired", "{path:?}");
        assert_eq!(target.run_successfully("get counter")["value"], "1");
    }
}

#[tokio::test]
async fn backup_during_a_forward_jump_can_be_restored() {
    let source = TestCluster::start(1, &[]).await;
    let booking = format!("add counter 1 --request-id {}", create_request_id(0, 86_400));
    let result = source.run_successfully(&booking);
    source.set_node_offsets(&source.nodes, YEAR_S);
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("backup");
    wait_until("a backup ends in the future", async || {
        _ = std::fs::remove_dir_all(&path);
        source.run_successfully(&format!("backup {}", path.display()));
        let manifest = std::fs::read(path.join("manifest.json")).unwrap();
        let manifest: Value = serde_json::from_slice(&manifest).unwrap();
        manifest["manifest"]["finished_at_ms"].as_u64().unwrap() > get_unix_ms() + 3_600_000
    })
    .await;
    assert_eq!(restore_backup(&path).await.run_successfully(&booking), result);
}
