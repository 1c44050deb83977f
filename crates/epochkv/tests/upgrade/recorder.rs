//! Writes the archives in `testdata` with the executables of the earlier releases. Its README has the command.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use epochkv_consensus::NodeId;
use serde_json::{Value, json};

use crate::clock_cluster::{TestCluster, YEAR_S, create_request_id, find_booking_record};
use crate::common::{get_binary_path, wait_until};
use crate::recording::{get_archive_path, get_unix_s, save_recording};
use crate::stored_data::{
    BOOKING, DELETED_KEY, LOAD_KEYS, format_load_line, list_change_ids, read_contents,
};

const DAY_S: i64 = 86_400;

fn get_binary(version: u8) -> PathBuf {
    let name = format!("EPOCHKV_BINARY_{version}");
    std::env::var_os(&name).unwrap_or_else(|| panic!("{name} is not set")).into()
}

/// Returns the released versions that lack the archive `name`.
fn iter_missing_versions(name: &str) -> impl Iterator<Item = u8> {
    (1..=5).filter(move |&version| !get_archive_path(version, name).exists())
}

pub async fn start_release(version: u8, node_count: u32, overrides: &[&str]) -> TestCluster {
    TestCluster::start_binary(&get_binary(version), node_count, overrides).await
}

/// Returns the count of `event` on each node that answers.
async fn list_event_counts(cluster: &TestCluster, event: &str) -> Vec<u64> {
    let admin = cluster.local.create_admin_client().unwrap();
    let calls = admin.get_endpoints().iter().map(|node| node.get_status());
    let statuses = futures::future::join_all(calls).await.into_iter().flatten();
    statuses.map(|status| status.counters.get(event).copied().unwrap_or(0)).collect()
}

fn import_rows(cluster: &TestCluster, row_count: usize) {
    let rows: String = (0..row_count).map(|index| format!("cap/{index:05},500\n")).collect();
    let path = cluster.local.get_layout().get_directory().join("capacity.csv");
    fs::write(&path, format!("key,value\n{rows}")).unwrap();
    cluster.run_successfully(&format!("import {}", path.display()));
}

fn create_backup(cluster: &TestCluster) {
    let path = cluster.local.get_layout().get_directory().join("backup");
    cluster.run_successfully(&format!("backup {}", path.display()));
}

/// Starts five nodes with 500 rows.
async fn write_data(version: u8) -> TestCluster {
    write_rows(version, 5, 500).await
}

/// Starts a cluster whose data is partly in snapshots and partly in the log, with a range of each protocol.
async fn write_rows(version: u8, node_count: u32, row_count: usize) -> TestCluster {
    let cluster = start_release(version, node_count, &["max_log_bytes=262144"]).await;
    import_rows(&cluster, row_count);
    cluster.run_successfully("range split cap/00008 cap/00300");
    let protocols = ["multi-paxos", "leaderless", "leaderless-timestamp"];
    for (key, protocol) in LOAD_KEYS.iter().zip(protocols) {
        cluster
            .run_successfully(&format!("range pin --prefix {key} --protocol {protocol} --strict"));
    }
    let has_snapshots = async || !list_event_counts(&cluster, "checkpoint").await.contains(&0);
    wait_until("the nodes have written snapshots", has_snapshots).await;
    cluster.run_successfully(BOOKING);
    cluster.run_successfully(&format!("del {DELETED_KEY}"));
    cluster.run_line("resolve cap/00008 cancelled");
    // The export has a header, and lacks the deleted key.
    assert_eq!(read_contents(&cluster)["rows"].as_array().unwrap().len(), row_count);
    cluster
}

/// Kills `cluster` while four clients write each load key, and saves it with each client's count of acknowledged writes.
async fn save_under_load(cluster: TestCluster, version: u8, name: &str) {
    let (contents, cluster) = (read_contents(&cluster), Arc::new(cluster));
    create_backup(&cluster);
    // Slow syncs leave the writes in different states on the nodes.
    cluster.local.slow_disks(&cluster.nodes[1..], 30.0).await.unwrap();
    let spawn_client = |client_index| {
        let cluster = cluster.clone();
        let is_applied =
            move |&index: &u64| cluster.run_line(&format_load_line(client_index, index)).0 == 0;
        tokio::task::spawn_blocking(move || (0..).take_while(is_applied).count())
    };
    let clients = Vec::from_iter((0..4 * LOAD_KEYS.len()).map(spawn_client));
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.local.kill_nodes(&cluster.nodes).await.unwrap();
    let write_counts = futures::future::try_join_all(clients).await.unwrap();
    assert!(!write_counts.contains(&0), "{write_counts:?}");
    let notes = json!({"contents": contents, "write_counts": write_counts});
    save_recording(&cluster, version, name, notes).await;
}

#[tokio::test]
#[ignore = "it adds files to testdata"]
async fn record_clusters_under_load() {
    for version in iter_missing_versions("under-load") {
        save_under_load(write_data(version).await, version, "under-load").await;
    }
}

#[tokio::test]
#[ignore = "it adds files to testdata"]
async fn record_large_single_nodes() {
    for version in iter_missing_versions("large-single-node") {
        let cluster = write_rows(version, 1, 20_000).await;
        let booking = format!("add a-load 1 --request-id {}", create_request_id(-60, 86_400));
        let result = cluster.run_successfully(&booking);
        let notes =
            json!({"contents": read_contents(&cluster), "booking": booking, "result": result});
        create_backup(&cluster);
        save_recording(&cluster, version, "large-single-node", notes).await;
    }
}

/// Node 5 keeps release 0.3.0 on the others at version 3.
#[tokio::test]
#[ignore = "it replaces files in testdata"]
async fn record_unfinished_upgrade() {
    let cluster = write_data(3).await;
    cluster.install_binary(&get_binary(4));
    for &node in cluster.nodes[..4].iter().cycle().take(6) {
        cluster.local.terminate_nodes(&[node]).await.unwrap();
        cluster.local.start_nodes(&[node]).await.unwrap();
        cluster.run_successfully("cluster status --wait 1m");
    }
    assert_eq!(cluster.run_successfully("cluster status")["cluster_version"], 3);
    save_under_load(cluster, 3, "unfinished-upgrade").await;
}

/// Node 6 is paused while it should take the replicas of node 1, whose drain is then reverted.
#[tokio::test]
#[ignore = "it replaces files in testdata"]
async fn record_abandoned_move() {
    let cluster = start_release(3, 6, &[]).await;
    cluster.run_successfully("put seats 7");
    cluster.run_successfully("range split a m t");
    cluster.run_successfully("cluster status --wait 1m");
    cluster.local.pause_nodes(&[NodeId(6)]).await.unwrap();
    let admin = cluster.local.create_admin_client().unwrap();
    let set_state = async |state| {
        let command = epochkv_api::OperatorCommand::SetNodeState { node: NodeId(1), state };
        admin.get_endpoints()[1].configure(&command).await.unwrap();
    };
    set_state(epochkv_api::NodeState::Draining).await;
    cluster.local.kill_nodes(&[NodeId(6)]).await.unwrap();
    wait_until("a move is abandoned", async || {
        list_event_counts(&cluster, "change_abandoned").await.iter().any(|&count| count > 0)
    })
    .await;
    set_state(epochkv_api::NodeState::Active).await;
    save_recording(&cluster, 3, "abandoned-move", json!(list_change_ids(&cluster).await)).await;
}

#[tokio::test]
#[ignore = "it replaces files in testdata"]
async fn record_uncounted_request_records() {
    let cluster = start_release(1, 5, &["max_data_bytes=800000"]).await;
    import_rows(&cluster, 20_000);
    save_recording(&cluster, 1, "import", Value::Null).await;
}

#[tokio::test]
#[ignore = "it replaces files in testdata"]
async fn record_future_horizon() {
    let fast_from_s = get_unix_s() + YEAR_S;
    let cluster = start_release(1, 3, &[]).await;
    let booking = format!("add booked 1 --request-id {}", create_request_id(0, 3600));
    cluster.run_successfully(&booking);
    cluster.restart_with_offset(YEAR_S).await;
    let is_expired = async || {
        let line = format!("put key 1 --request-id {}", create_request_id(0, 60));
        cluster.run_line(&line).1["status"] == "id_expired"
    };
    wait_until("the horizon has jumped", is_expired).await;
    cluster.restart_with_offset(0).await;
    assert!(is_expired().await);
    let notes = json!({"booking": booking, "fast_from_s": fast_from_s});
    save_recording(&cluster, 1, "future-horizon", notes).await;
}

/// A year passes, and the key is written again, so that its stamp does not tell the time of the booking.
#[tokio::test]
#[ignore = "it replaces files in testdata"]
async fn record_elapsed_year() {
    let fast_from_s = get_unix_s() + YEAR_S;
    let cluster = start_release(1, 3, &[]).await;
    let booking = format!("add booked 1 --request-id {}", create_request_id(0, 60));
    cluster.run_successfully(&booking);
    cluster.restart_with_offset(YEAR_S).await;
    wait_until("the record is deleted", async || cluster.count_request_records() == 0).await;
    cluster.run_successfully("add booked 1 --request-id permanent");
    let notes = json!({"booking": booking, "fast_from_s": fast_from_s});
    save_recording(&cluster, 1, "elapsed-year", notes).await;
}

/// Applies a permanent and a long-lived ID after a downtime of `offset_s`, and removes both without a trace.
async fn write_and_remove_ids(offset_s: i64) -> (TestCluster, Value) {
    let cluster = start_release(2, 3, &[]).await;
    cluster.restart_with_offset(offset_s).await;
    let booking =
        format!("add seats 1 --request-id {}", create_request_id(offset_s - 5, 30 * 86_400));
    wait_until("the booking is applied", async || cluster.run_line(&booking).0 == 0).await;
    cluster.run_successfully("add a 1 --request-id permanent");
    cluster.run_successfully("request-id remove --all --older-than 0s");
    (cluster, json!({"booking": booking}))
}

#[tokio::test]
#[ignore = "it replaces files in testdata"]
async fn record_removed_ids() {
    let (cluster, notes) = write_and_remove_ids(3 * DAY_S).await;
    save_recording(&cluster, 2, "removal-after-downtime", notes).await;
    let (cluster, notes) = write_and_remove_ids(0).await;
    create_backup(&cluster);
    save_recording(&cluster, 2, "removal", notes).await;
}

#[tokio::test]
#[ignore = "it replaces files in testdata"]
async fn record_removal_before_a_purge() {
    let (cluster, notes) = write_and_remove_ids(0).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.run_successfully("put deleted 1");
    cluster.run_successfully("del deleted");
    cluster.local.add_override("max_data_bytes=1").await.unwrap();
    cluster.restart_with_offset(0).await;
    let has_purged = async || cluster.run_line("get unused").1["version"] == 2;
    wait_until("the purge has raised the version floor", has_purged).await;
    save_recording(&cluster, 2, "removal-and-purge-in-log", notes.clone()).await;
    cluster.local.add_override("max_log_bytes=1").await.unwrap();
    cluster.restart_with_offset(0).await;
    wait_until("the logs are truncated", async || {
        list_event_counts(&cluster, "checkpoint").await.iter().all(|&count| count >= 2)
    })
    .await;
    save_recording(&cluster, 2, "removal-and-purge-in-snapshot", notes).await;
}

/// Starts release 0.2.0 on a snapshot without its request records. It applies a logged retry to its remnant, and records no
/// loss. In one recording it takes a checkpoint, and in the other it changes no further file.
#[tokio::test]
#[ignore = "it replaces files in testdata"]
async fn record_remnants() {
    let cluster = start_release(3, 1, &["max_log_bytes=262144"]).await;
    let booking = format!("add counter 1 --request-id {}", create_request_id(-2, 86_400));
    cluster.run_successfully(&booking);
    cluster.run_successfully("add counter 1 --request-id permanent-booking");
    cluster.truncate_log().await;
    cluster.run_successfully(&booking);
    cluster.damage_snapshot(find_booking_record).await;
    let data = cluster.local.get_layout().get_data_directory(cluster.nodes[0]);
    let iter_paths = || data.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let is_remnant = |path: &PathBuf| path.extension().is_some_and(|text| text == "salvaged");
    let files = Vec::from_iter(iter_paths().map(|path| (fs::read(&path).unwrap(), path)));
    cluster.local.add_override("max_log_bytes=1").await.unwrap();
    cluster.local.start_nodes(&cluster.nodes).await.unwrap();
    let has_checkpoint = async || list_event_counts(&cluster, "checkpoint").await >= vec![2];
    wait_until("the node has taken a checkpoint", has_checkpoint).await;
    assert!(iter_paths().any(|path| is_remnant(&path)));
    save_recording(&cluster, 3, "remnant-and-checkpoint", json!({"booking": booking})).await;
    iter_paths().filter(|path| !is_remnant(path)).for_each(|path| fs::remove_file(path).unwrap());
    files.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    save_recording(&cluster, 3, "remnant", json!({"booking": booking})).await;
}

/// An operator has replaced one node while the others ran, which this release does not support.
#[tokio::test]
#[ignore = "it needs the executables of the three oldest releases"]
async fn rolling_restart_from_below_version_4_loses_nothing() {
    for version in 1..=3 {
        let cluster = write_data(version).await;
        let expected = read_contents(&cluster);
        let endpoint = cluster.local.load_cluster_file().unwrap().nodes[1].grpc.clone();
        cluster.local.terminate_nodes(&cluster.nodes[..1]).await.unwrap();
        cluster.install_binary(get_binary_path().as_ref());
        let (status, output) = cluster.run_line("cluster remove 5");
        assert!(status == 3 && output.to_string().contains("needs cluster version 4"), "{output}");
        cluster.local.start_nodes(&cluster.nodes[..1]).await.unwrap();
        cluster.install_binary(&get_binary(version));
        let line = format!("add later-load 1 --timeout 1m --endpoints {endpoint}");
        cluster.run_successfully(&line);
        cluster.install_binary(get_binary_path().as_ref());
        cluster.restart_with_offset(0).await;
        assert_eq!(cluster.run_successfully("get later-load")["value"], "1");
        assert_eq!(read_contents(&cluster), expected);
        cluster.run_successfully("cluster verify");
    }
}
