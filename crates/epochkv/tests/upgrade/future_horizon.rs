//! Data whose horizon the previous release has moved a year ahead.

use crate::clock_cluster::{TestCluster, YEAR_S, create_request_id};
use crate::common::wait_until;
use crate::releases::Release::{Current, Previous};

#[tokio::test]
async fn upgrade_repairs_a_horizon_a_year_ahead_and_applies_nothing_twice() {
    let cluster = TestCluster::start_binary(&Previous.get_binary(), 3, &[]).await;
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
    cluster.restart_with_offset(0).await;
    wait_until("new request IDs work", async || get_write_status() == "applied").await;
    assert_eq!(cluster.run_line(&booking).1["status"], "id_expired");
    assert_eq!(cluster.run_successfully("get booked")["value"], "1");
    cluster.run_successfully("cluster verify");
}
