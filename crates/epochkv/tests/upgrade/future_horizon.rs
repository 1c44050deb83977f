//! Data whose horizon the first release has moved a year ahead, or that only looks so.

use std::time::Duration;

use crate::clock_cluster::{YEAR_S, create_request_id};
use crate::common::wait_until;
use crate::recording::RecordedCluster;

/// Makes the nodes repair their horizons from their next start on. The stated time is wrong by `error_s`.
async fn state_fast_clocks(cluster: &RecordedCluster, error_s: i64) {
    let from_s = cluster.notes["fast_from_s"].as_i64().unwrap() + error_s;
    cluster.local.add_override(&format!("fast_clocks_from_s={from_s}")).await.unwrap();
}

async fn wait_until_new_ids_work(cluster: &RecordedCluster, lifetime_s: u32) {
    wait_until("new request IDs work", async || {
        let request_id = create_request_id(cluster.offset_s, lifetime_s);
        cluster.run_line(&format!("put key 1 --request-id {request_id}")).1["status"] == "applied"
    })
    .await;
}

#[track_caller]
fn assert_booking_has_expired(cluster: &RecordedCluster, expected_value: &str) {
    let status = cluster.run_line(cluster.get_note("booking")).1["status"].clone();
    assert_eq!(cluster.run_successfully("get booked")["value"], expected_value);
    assert_eq!(status, "id_expired");
}

#[tokio::test]
async fn upgrade_repairs_a_horizon_a_year_ahead_and_applies_nothing_twice() {
    let cluster = RecordedCluster::load(1, "future-horizon", &[]).await;
    state_fast_clocks(&cluster, 0).await;
    cluster.restart_nodes(0).await;
    wait_until_new_ids_work(&cluster, 60).await;
    assert_booking_has_expired(&cluster, "1");
    cluster.run_successfully("cluster verify");
}

#[tokio::test]
async fn upgrade_with_clocks_that_are_briefly_behind_applies_nothing_twice() {
    /// Enough for the rise of the cluster version, and for several advances of the horizon.
    const JUMP_DURATION: Duration = Duration::from_secs(8);
    let cluster = RecordedCluster::load(1, "elapsed-year", &[]).await;
    state_fast_clocks(&cluster, 0).await;
    cluster.restart_nodes(-YEAR_S).await;
    tokio::time::sleep(JUMP_DURATION).await;
    assert_eq!(cluster.run_successfully("cluster status")["cluster_version"], 6);
    cluster.set_all_offsets(cluster.offset_s + YEAR_S);
    assert_booking_has_expired(&cluster, "2");
}

/// The clocks stay behind for longer than the delay of a repair.
#[tokio::test]
async fn upgrade_with_clocks_that_stay_behind_applies_nothing_twice() {
    const JUMP_DURATION: Duration = Duration::from_secs(38);
    let cluster = RecordedCluster::load(1, "elapsed-year", &[]).await;
    cluster.restart_nodes(-YEAR_S).await;
    tokio::time::sleep(JUMP_DURATION).await;
    // A node refuses an ID that is over an hour ahead of its clock.
    cluster.set_all_offsets(cluster.offset_s);
    assert_booking_has_expired(&cluster, "2");
}

/// Such a repair would reopen nothing, and a range gets only one.
#[tokio::test]
async fn past_time_of_fast_clocks_does_not_prevent_a_later_repair() {
    /// Longer than the delay of a repair.
    const RUN_DURATION: Duration = Duration::from_secs(38);
    let cluster = RecordedCluster::load(1, "future-horizon", &[]).await;
    state_fast_clocks(&cluster, -YEAR_S).await;
    cluster.restart_nodes(0).await;
    tokio::time::sleep(RUN_DURATION).await;
    state_fast_clocks(&cluster, 0).await;
    cluster.restart_nodes(0).await;
    wait_until_new_ids_work(&cluster, 3600).await;
}
