//! Salvages of the remnants that an earlier release has saved.

use crate::clock_cluster::{TestCluster, create_request_id, find_booking_record};
use crate::common::wait_until;
use crate::releases::Release;

/// That release applies the logged retry to its remnant, and records no loss of request records.
#[tokio::test]
async fn remnant_of_the_previous_release_does_not_hide_lost_request_records() {
    let source =
        TestCluster::start_binary(&Release::Previous.get_binary(), 1, &["max_log_bytes=262144"])
            .await;
    let booking = format!("add counter 1 --request-id {}", create_request_id(-2, 86_400));
    source.run_successfully(&booking);
    source.run_successfully("add counter 1 --request-id permanent-booking");
    source.truncate_log().await;
    source.run_successfully(&booking);
    source.damage_snapshot(find_booking_record).await;
    source.local.start_nodes(&source.nodes).await.unwrap();
    let data = source.local.get_layout().get_data_directory(source.nodes[0]);
    wait_until("the remnant is saved", async || {
        let mut paths = data.read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.any(|path| path.extension().is_some_and(|text| text == "salvaged"))
    })
    .await;
    source.local.kill_nodes(&source.nodes).await.unwrap();

    source.install_binary(&Release::Current.get_binary());
    let target = source.restore_incomplete_salvage().await;
    assert_eq!(target.run_line("resolve counter permanent-booking").1["status"], "id_expired");
    target.run_line(&booking);
    assert_eq!(target.run_successfully("get counter")["value"], "2");
}
