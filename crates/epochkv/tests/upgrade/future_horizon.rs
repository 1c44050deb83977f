//! Data whose horizon the first release has moved a year ahead, or that only looks so.

use std::time::Duration;

use crate::clock_cluster::{TestCluster, YEAR_S, create_request_id};
use crate::common::wait_until;
use crate::releases::Release::{Current, First};

fn get_unix_s() -> i64 {
    (epochkv_client::get_unix_ms() / 1000) as i64
}

/// Makes the nodes repair their horizons from their next start on.
async fn state_fast_clocks(cluster: &TestCluster, from_s: i64) {
    cluster.local.add_override(&format!("fast_clocks_from_s={from_s}")).await.unwrap();
}

#[tokio::test]
async fn upgrade_repairs_a_horizon_a_year_ahead_and_applies_nothing_twice() {
    let started_at_s = get_unix_s();
    let cluster = TestCluster::start_binary(&First.get_binary(), 3, &[]).await;
    let booking = format!("add booked 1 --request-id {}", create_request_id(0, 3600));
    cluster.run_successfully(&booking);
    cluster.restart_with_offset(YEAR_S).await;
    let get_write_status = || {
        cluster.run_line(&format!("put key 1 --request-id {}", create_request_id(0, 60))).1["status"].clone()
    };
    wait_until("the horizon has jumped", async || get_write_status() == "id_expired").await;
    cluster.restart_with_offset(0).await;
    assert_eq!(get_write_status(), "id_expired");

    cluster.install_binary(&Current.get_binary());
    state_fast_clocks(&cluster, started_at_s + YEAR_S).await;
    cluster.restart_with_offset(0).await;
    wait_until("new request IDs work", async || get_write_status() == "applied").await;
    assert_eq!(cluster.run_line(&booking).1["status"], "id_expired");
    assert_eq!(cluster.run_successfully("get booked")["value"], "1");
    cluster.run_successfully("cluster verify");
}

#[tokio::test]
async fn upgrade_with_clocks_that_are_briefly_behind_applies_nothing_twice() {
    /// Enough for the rise of the cluster version, and for several advances of the horizon.
    const JUMP_DURATION: Duration = Duration::from_secs(8);
    let started_at_s = get_unix_s();
    let cluster = TestCluster::start_binary(&First.get_binary(), 3, &[]).await;
    let booking = format!("add booked 1 --request-id {}", create_request_id(0, 60));
    cluster.run_successfully(&booking);
    // A year passes, and the key is written again, so that its stamp does not tell the time of the booking.
    cluster.restart_with_offset(YEAR_S).await;
    wait_until("the record is deleted", async || cluster.count_request_records() == 0).await;
    cluster.run_successfully("add booked 1 --request-id permanent");

    cluster.install_binary(&Current.get_binary());
    state_fast_clocks(&cluster, started_at_s + YEAR_S).await;
    cluster.restart_with_offset(-YEAR_S).await;
    tokio::time::sleep(JUMP_DURATION).await;
    assert_eq!(cluster.run_successfully("cluster status")["cluster_version"], 4);
    cluster.set_all_offsets(YEAR_S);
    let status = cluster.run_line(&booking).1["status"].clone();
    assert_eq!(cluster.run_successfully("get booked")["value"], "2");
    assert_eq!(status, "id_expired");
}

/// The clocks stay behind for longer than the delay of a repair.
#[tokio::test]
async fn upgrade_with_clocks_that_stay_behind_applies_nothing_twice() {
    const JUMP_DURATION: Duration = Duration::from_secs(38);
    let cluster = TestCluster::start_binary(&First.get_binary(), 1, &[]).await;
    let booking = format!("add booked 1 --request-id {}", create_request_id(0, 60));
    cluster.run_successfully(&booking);
    cluster.restart_with_offset(YEAR_S).await;
    wait_until("the record is deleted", async || cluster.count_request_records() == 0).await;
    cluster.run_successfully("add booked 1 --request-id permanent");

    cluster.install_binary(&Current.get_binary());
    cluster.restart_with_offset(-YEAR_S).await;
    tokio::time::sleep(JUMP_DURATION).await;
    // A node refuses an ID that is over an hour ahead of its clock.
    cluster.set_all_offsets(0);
    let status = cluster.run_line(&booking).1["status"].clone();
    assert_eq!(cluster.run_successfully("get booked")["value"], "2");
    assert_eq!(status, "id_expired");
}

/// Such a repair would reopen nothing, and a range gets only one.
#[tokio::test]
async fn past_time_of_fast_clocks_does_not_prevent_a_later_repair() {
    /// Longer than the delay of a repair.
    const RUN_DURATION: Duration = Duration::from_secs(38);
    let started_at_s = get_unix_s();
    let cluster = TestCluster::start_binary(&First.get_binary(), 1, &[]).await;
    cluster.restart_with_offset(YEAR_S).await;
    let get_write_status = || {
        let line = format!("add probe 1 --request-id {}", create_request_id(0, 3600));
        cluster.run_line(&line).1["status"].clone()
    };
    wait_until("the horizon has jumped", async || get_write_status() == "id_expired").await;

    cluster.install_binary(&Current.get_binary());
    state_fast_clocks(&cluster, started_at_s).await;
    cluster.restart_with_offset(0).await;
    tokio::time::sleep(RUN_DURATION).await;
    state_fast_clocks(&cluster, started_at_s + YEAR_S).await;
    cluster.restart_with_offset(0).await;
    wait_until("new request IDs work", async || get_write_status() == "applied").await;
}
