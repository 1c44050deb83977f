//! The writes that the replay of a damaged directory skips, and that an intact directory of an earlier epoch has.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use super::cluster::{TestCluster, create_request_id, find_booking_record};
use crate::common::{wait_until, wait_until_ready};

/// The IDs whose records belong to the chunk of `permanent-booking`.
#[derive(PartialEq)]
enum LostIds {
    All,
    /// The permanent IDs after `order`.
    Permanent,
}

/// Starts a cluster in which the snapshot of node 1 has the record of `permanent-booking`. Later writes stay in the log.
async fn start_source(node_count: u32, lost_ids: LostIds) -> TestCluster {
    let source = TestCluster::start(node_count, &["max_log_bytes=262144"]).await;
    if lost_ids == LostIds::Permanent {
        // The record of a large previous value ends a chunk.
        let client = crate::common::connect_client(&source.local, None).await;
        client.put("large", "7".repeat(200_000)).await.unwrap();
        let (value, condition) = ("small".into(), epochkv_kv::Condition::Always);
        let put = epochkv_kv::Operation::Put { value, condition, returns_previous: true };
        client.write("large", put).with_request_id("order").await.unwrap();
    }
    source.run_successfully("add counter 1 --request-id permanent-booking");
    source.run_successfully("put capacity 500");
    source.truncate_log().await;
    source.local.kill_nodes(&source.nodes).await.unwrap();
    source.local.add_override("max_log_bytes=100000000").await.unwrap();
    source.local.start_nodes(&source.nodes).await.unwrap();
    wait_until_ready(&source.local).await;
    source
}

/// Copies the directory of the only node, and then switches the epoch. Returns the path of the copy.
async fn copy_directory_before_switch(source: &TestCluster) -> PathBuf {
    source.local.kill_nodes(&source.nodes).await.unwrap();
    let layout = source.local.get_layout();
    let (data, copy) =
        (layout.get_data_directory(source.nodes[0]), layout.get_directory().join("intact"));
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    source.local.start_nodes(&source.nodes).await.unwrap();
    wait_until_ready(&source.local).await;
    source.run_successfully("cluster verify");
    copy
}

/// Makes only node 3 log the writes of `lines`, and continues without that node. Returns its directory.
async fn log_uncommitted_writes(source: &TestCluster, lines: &[String]) -> PathBuf {
    let (majority, node) = (&source.nodes[..2], source.nodes[2]);
    let data = source.local.get_layout().get_data_directory(node);
    let address =
        source.local.create_admin_client().unwrap().get_endpoints()[2].get_address().to_owned();
    source.run_successfully(&format!("put before-pause 1 --endpoints {address}"));
    source.local.pause_nodes(majority).await.unwrap();
    std::thread::scope(|scope| {
        for line in lines {
            let line = format!("{line} --endpoints {address} --timeout 1s");
            scope.spawn(move || assert_ne!(source.run_line(&line).0, 0, "{line}"));
        }
    });
    source.local.kill_nodes(&source.nodes).await.unwrap();
    source.local.start_nodes(majority).await.unwrap();
    wait_until("nodes 1 and 2 serve writes", async || source.run_line("put later-epoch 1").0 == 0)
        .await;
    data
}

/// Starts three nodes, of which node 3 is the Multi-Paxos leader.
async fn start_source_with_leader() -> TestCluster {
    let source = start_source(3, LostIds::Permanent).await;
    let region = source.local.load_topology().unwrap().get_regions()[2].clone();
    source.run_successfully(&format!("range pin --all --protocol multi-paxos --leader {region}"));
    source
}

/// Salvages the damaged directory of node 1 together with `intact`, and restores the result.
async fn restore_salvage(source: &TestCluster, intact: PathBuf) -> TestCluster {
    source.local.kill_nodes(&source.nodes).await.unwrap();
    let layout = source.local.get_layout();
    let paths = [
        layout.get_data_directory(source.nodes[0]),
        intact,
        layout.get_directory().join("salvaged"),
    ];
    let [damaged, intact, backup] = paths.map(|path| path.display().to_string());
    let (status, report) = source.run_line(&format!("salvage {damaged} {intact} -o {backup}"));
    assert_eq!(status, 1, "{report}");
    let target = TestCluster::restore_with_loss(backup.as_ref()).await;
    fs::remove_dir_all(backup).unwrap();
    target
}

async fn read_salvaged_capacity(source: &TestCluster, intact: PathBuf) -> serde_json::Value {
    restore_salvage(source, intact).await.run_successfully("get capacity")["value"].take()
}

#[tokio::test]
async fn uncommitted_attempt_of_a_skipped_write_is_not_copied() {
    let source = start_source_with_leader().await;
    let lines =
        [1, 2].map(|index| format!("add capacity -1 --min 0 --request-id purchase-{index}"));
    let intact = log_uncommitted_writes(&source, &lines).await;
    source.run_successfully("put capacity 0");
    for line in &lines {
        assert_eq!(source.run_line(line).1["status"], "out_of_bounds");
    }
    source.damage_snapshot(find_booking_record).await;
    assert_eq!(read_salvaged_capacity(&source, intact).await, "0");
}

#[tokio::test]
async fn skipped_write_is_copied_without_the_uncommitted_write_that_follows_it() {
    let source = start_source_with_leader().await;
    source.run_successfully("add capacity -1 --request-id purchase-1");
    let lines = ["add capacity -1 --request-id purchase-2".to_owned()];
    let intact = log_uncommitted_writes(&source, &lines).await;
    source.damage_snapshot(find_booking_record).await;
    assert_eq!(read_salvaged_capacity(&source, intact).await, "499");
}

#[tokio::test]
async fn skipped_write_is_copied_after_its_request_record_has_expired() {
    let source = start_source(1, LostIds::All).await;
    let record_count = source.count_request_records();
    // A record that expires in a cluster's first 55 s is not deleted.
    let request_id = create_request_id(-5, 65);
    source.run_successfully(&format!("add capacity -1 --request-id {request_id}"));
    tokio::time::sleep(Duration::from_secs(60)).await;
    wait_until("the record is deleted", async || source.count_request_records() <= record_count)
        .await;
    let intact = copy_directory_before_switch(&source).await;
    source.damage_snapshot(find_booking_record).await;
    assert_eq!(read_salvaged_capacity(&source, intact).await, "499");
}

/// Logs a write that fails, an unconditional put, and a conditional one that sets `capacity` to 7.
fn write_around_unconditional_put(source: &TestCluster) {
    let (_, output) = source.run_line("put capacity 1 --if-absent --request-id purchase-1");
    assert_eq!(output["status"], "condition_failed");
    source.run_successfully("put capacity 8");
    source.run_successfully("put capacity 7 --if-value 8 --request-id purchase-2");
}

#[tokio::test]
async fn skipped_write_is_copied_after_a_skipped_write_that_had_failed() {
    let source = start_source(1, LostIds::All).await;
    write_around_unconditional_put(&source);
    let intact = copy_directory_before_switch(&source).await;
    source.damage_snapshot(find_booking_record).await;
    assert_eq!(read_salvaged_capacity(&source, intact).await, "7");
}

/// Both directories are in one epoch. The intact one has a write that the replay skips, and the damaged one a later write
/// whose ID is outside the lost chunk.
#[tokio::test]
async fn each_key_comes_from_the_directory_with_its_highest_version() {
    let source = start_source(3, LostIds::Permanent).await;
    source.run_successfully("range pin --all --protocol leaderless --strict");
    source.run_successfully("cluster verify");
    let admin = source.local.create_admin_client().unwrap();
    let [first, third] = [0, 2].map(|index| admin.get_endpoints()[index].get_address().to_owned());
    for index in 0..3 {
        source.run_successfully(&format!(
            "add seats 1 --request-id purchase-{index} --endpoints {third}"
        ));
    }
    source.local.kill_nodes(&source.nodes[2..]).await.unwrap();
    source.run_successfully(&format!("put capacity 8 --request-id a --endpoints {first}"));
    source.damage_snapshot(find_booking_record).await;

    let intact = source.local.get_layout().get_data_directory(source.nodes[2]);
    let target = restore_salvage(&source, intact).await;
    assert_eq!(target.run_successfully("get capacity")["value"], "8");
    assert_eq!(target.run_successfully("add seats 1 --request-id purchase-0")["counter"], 1);
    assert_eq!(target.run_successfully("get seats")["value"], "3");
}

#[tokio::test]
async fn skipped_write_is_copied_into_a_saved_remnant() {
    let source = start_source(1, LostIds::All).await;
    write_around_unconditional_put(&source);
    // The intact directory may not log the execution of its last write.
    source.run_successfully("put capacity 499 --if-value 7 --request-id purchase");
    let intact = copy_directory_before_switch(&source).await;
    source.damage_snapshot(find_booking_record).await;
    let data = source.local.get_layout().get_data_directory(source.nodes[0]);
    let find_file = |pattern: &str| {
        let mut entries = data.read_dir().unwrap().map(Result::unwrap);
        entries.find(|entry| entry.file_name().to_string_lossy().contains(pattern))
    };
    source.local.start_nodes(&source.nodes).await.unwrap();
    wait_until("the damaged snapshot is set aside", async || {
        find_file(".salvaged").is_some() && find_file(".damaged").is_some()
    })
    .await;
    assert_eq!(read_salvaged_capacity(&source, intact.clone()).await, "499");
    fs::remove_file(find_file(".damaged").unwrap().path()).unwrap();
    assert_eq!(read_salvaged_capacity(&source, intact).await, "499", "without the snapshot");
}
