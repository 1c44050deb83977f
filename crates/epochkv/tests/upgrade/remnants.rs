//! Salvages of the remnants that an earlier release has saved.

use std::fs;
use std::path::PathBuf;

use crate::clock_cluster::{TestCluster, create_request_id, find_booking_record};
use crate::common::wait_until;
use crate::releases::Release;

/// Starts the previous release on a snapshot without its request records. That release applies a logged retry to its remnant,
/// and records no loss. With `is_interrupted` the start changes no other file; otherwise it takes a checkpoint. Returns the
/// counter after a salvage, a restore and another retry.
async fn salvage_earlier_remnant(is_interrupted: bool) -> serde_json::Value {
    let source =
        TestCluster::start_binary(&Release::Previous.get_binary(), 1, &["max_log_bytes=262144"])
            .await;
    let booking = format!("add counter 1 --request-id {}", create_request_id(-2, 86_400));
    source.run_successfully(&booking);
    source.run_successfully("add counter 1 --request-id permanent-booking");
    source.truncate_log().await;
    source.run_successfully(&booking);
    source.damage_snapshot(find_booking_record).await;
    let data = source.local.get_layout().get_data_directory(source.nodes[0]);
    let iter_paths = || data.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let is_remnant = |path: &PathBuf| path.extension().is_some_and(|text| text == "salvaged");
    let files = Vec::from_iter(iter_paths().map(|path| (fs::read(&path).unwrap(), path)));
    source.local.add_override("max_log_bytes=1").await.unwrap();
    source.local.start_nodes(&source.nodes).await.unwrap();
    let admin = source.local.create_admin_client().unwrap();
    wait_until("the node has taken a checkpoint", async || {
        let status = admin.get_endpoints()[0].get_status().await;
        status.is_ok_and(|status| status.counters.get("checkpoint") >= Some(&2))
    })
    .await;
    source.local.kill_nodes(&source.nodes).await.unwrap();
    assert!(iter_paths().any(|path| is_remnant(&path)));
    if is_interrupted {
        iter_paths()
            .filter(|path| !is_remnant(path))
            .for_each(|path| fs::remove_file(path).unwrap());
        files.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    }

    source.install_binary(&Release::Current.get_binary());
    let target = source.restore_incomplete_salvage().await;
    assert_eq!(target.run_line("resolve counter permanent-booking").1["status"], "id_expired");
    target.run_line(&booking);
    target.run_successfully("get counter")["value"].take()
}

#[tokio::test]
async fn remnant_of_the_previous_release_does_not_hide_lost_request_records() {
    assert_eq!(salvage_earlier_remnant(true).await, "2");
}

/// An expected failure: the checkpoint truncates the log, so only that remnant has the writes after the snapshot.
#[tokio::test]
#[should_panic(expected = "the retry is applied")]
async fn remnant_of_the_previous_release_has_no_retry_after_a_checkpoint() {
    assert_eq!(salvage_earlier_remnant(false).await, "2", "the retry is applied");
}
