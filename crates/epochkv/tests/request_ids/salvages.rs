//! Salvages of a directory that has lost request records, together with an intact one.

use std::process::Command;

use super::cluster::{TestCluster, find_booking_record};
use crate::common::wait_until_ready;

/// Salvages a directory that has lost the record of `permanent-booking`, together with an intact copy of an earlier
/// epoch. Returns the cluster into which it has restored the result.
async fn restore_salvage_with_intact_directory() -> TestCluster {
    let source = TestCluster::start(1, &["max_log_bytes=262144"]).await;
    source.run_successfully("add counter 1 --request-id permanent-booking");
    source.truncate_log().await;
    source.local.kill_nodes(&source.nodes).await.unwrap();
    source.local.add_override("max_log_bytes=100000000").await.unwrap();
    source.local.start_nodes(&source.nodes).await.unwrap();
    wait_until_ready(&source.local).await;
    source.run_successfully("put booking confirmed --request-id permanent-order");

    source.local.kill_nodes(&source.nodes).await.unwrap();
    let layout = source.local.get_layout();
    let damaged = layout.get_data_directory(source.nodes[0]);
    let [intact, backup] = ["intact", "salvaged"].map(|name| layout.get_directory().join(name));
    assert!(Command::new("cp").arg("-a").args([&damaged, &intact]).status().unwrap().success());
    source.local.start_nodes(&source.nodes).await.unwrap();
    wait_until_ready(&source.local).await;
    source.run_successfully("cluster verify");
    source.damage_snapshot(find_booking_record).await;

    let [damaged, intact, backup] =
        [damaged, intact, backup].map(|path| path.display().to_string());
    let (status, report) = source.run_line(&format!("salvage {damaged} {intact} -o {backup}"));
    assert_eq!(status, 1, "{report}");
    TestCluster::restore_with_loss(backup.as_ref()).await
}

#[tokio::test]
async fn skipped_write_is_taken_from_an_intact_directory_of_an_earlier_epoch() {
    let target = restore_salvage_with_intact_directory().await;
    assert_eq!(target.run_successfully("get booking")["value"], "confirmed");
}

#[tokio::test]
async fn lost_request_record_is_taken_from_an_intact_directory_of_an_earlier_epoch() {
    let target = restore_salvage_with_intact_directory().await;
    assert_eq!(target.run_successfully("get counter")["value"], "1");
    target.run_successfully("add counter 1 --request-id permanent-booking");
    assert_eq!(target.run_successfully("get counter")["value"], "1", "the retry applies again");
}
