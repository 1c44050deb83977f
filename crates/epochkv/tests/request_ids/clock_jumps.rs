//! Writes work as soon as wrong wall clocks are corrected, nothing applies twice, and expired records are freed.

use std::time::{Duration, Instant};

use epochkv_client::get_unix_ms;
use futures::future::try_join_all;
use serde_json::Value;

use super::cluster::{TestCluster, YEAR_S, create_request_id};
use crate::common::{connect_client, wait_until, wait_until_ready};

/// How long the clocks stay wrong: enough for every node to hear of them, and for several advances of the horizon.
const JUMP_DURATION: Duration = Duration::from_secs(3);

/// A write from before a jump, with the default lifetime.
struct Booking {
    line: String,
    result: Value,
}

impl Booking {
    fn create(cluster: &TestCluster) -> Self {
        let line = format!("add booked 1 --request-id {}", create_request_id(0, 3600));
        Self { result: cluster.run_successfully(&line), line }
    }
}

/// Keeps the ranges of two keys written, so that their horizons advance.
async fn write_during_jump(cluster: &TestCluster) {
    let started_at = Instant::now();
    while started_at.elapsed() < JUMP_DURATION {
        cluster.run_line("add a 1");
        cluster.run_line("add z 1");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Corrects the clocks, and checks that new IDs work at the first attempt, and that `booking` is remembered.
async fn correct_and_check(cluster: &TestCluster, booking: &Booking) {
    cluster.set_all_offsets(0);
    for key in ["a", "z"] {
        cluster.run_successfully(&format!("add {key} 1 --request-id {}", create_request_id(0, 60)));
    }
    assert_eq!(cluster.run_successfully(&booking.line), booking.result);
    cluster.run_successfully("cluster verify");
}

#[tokio::test]
async fn writes_work_after_a_start_with_clocks_a_year_ahead() {
    let cluster = TestCluster::start(3, &[]).await;
    let booking = Booking::create(&cluster);
    cluster.restart_with_offset(YEAR_S).await;
    write_during_jump(&cluster).await;
    correct_and_check(&cluster, &booking).await;
}

#[tokio::test]
async fn writes_work_after_a_split_with_clocks_a_year_ahead() {
    let cluster = TestCluster::start(3, &[]).await;
    let booking = Booking::create(&cluster);
    cluster.set_all_offsets(YEAR_S);
    write_during_jump(&cluster).await;
    cluster.run_successfully("range split m");
    write_during_jump(&cluster).await;
    correct_and_check(&cluster, &booking).await;
}

#[tokio::test]
async fn writes_work_after_three_of_five_clocks_were_ahead_of_an_idle_range() {
    // An ID that lives for less than the idle time shows a horizon that has gained that time.
    const IDLE_DURATION: Duration = Duration::from_secs(9);
    const LIFETIME_S: u32 = 5;
    let cluster = TestCluster::start(5, &[]).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.run_successfully("add a 1 --request-id permanent");
    tokio::time::sleep(IDLE_DURATION - JUMP_DURATION / 2).await;
    cluster.set_node_offsets(&cluster.nodes[..3], YEAR_S);
    tokio::time::sleep(JUMP_DURATION / 2).await;
    write_during_jump(&cluster).await;
    cluster.set_all_offsets(0);
    cluster.run_successfully(&format!("add a 1 --request-id {}", create_request_id(0, LIFETIME_S)));
}

#[tokio::test]
async fn clients_with_right_clocks_write_while_a_majority_is_a_year_ahead_or_behind() {
    let cluster = TestCluster::start(3, &[]).await;
    let booking = Booking::create(&cluster);
    cluster.run_successfully("range split m");
    for offset_s in [YEAR_S, -YEAR_S] {
        cluster.set_node_offsets(&cluster.nodes[1..], offset_s);
        write_during_jump(&cluster).await;
        assert_eq!(cluster.run_successfully(&booking.line), booking.result);
    }
    correct_and_check(&cluster, &booking).await;
}

#[tokio::test]
async fn writes_work_after_wrong_clocks_have_settled_and_their_ids_stay_expired() {
    let cluster = TestCluster::start(3, &["clock_settling_ms=500"]).await;
    let booking = Booking::create(&cluster);
    cluster.set_all_offsets(YEAR_S);
    write_during_jump(&cluster).await;
    let line = format!("add counter 1 --request-id {}", create_request_id(YEAR_S, 5));
    cluster.run_successfully(&line);
    let record_count = cluster.count_request_records();
    wait_until("the record is deleted", async || cluster.count_request_records() < record_count)
        .await;

    correct_and_check(&cluster, &booking).await;
    assert_eq!(cluster.run_line(&line).1["status"], "id_expired");
    assert_eq!(cluster.run_successfully("get counter")["value"], "1");
}

#[tokio::test]
async fn records_are_freed_after_a_year_of_downtime() {
    let cluster = TestCluster::start(3, &["clock_settling_ms=2000"]).await;
    let earlier = format!("add counter 1 --request-id {}", create_request_id(0, 5));
    cluster.run_successfully(&earlier);
    cluster.restart_with_offset(YEAR_S).await;
    cluster
        .run_successfully(&format!("add counter 1 --request-id {}", create_request_id(YEAR_S, 5)));
    wait_until("both records are deleted", async || cluster.count_request_records() == 0).await;

    // With the old time on every clock, only the expired intervals keep the first ID from executing again.
    cluster.restart_with_offset(-60).await;
    assert_eq!(cluster.run_line(&earlier).1["status"], "id_expired");
    assert_eq!(cluster.run_successfully("get counter")["value"], "2");
}

#[tokio::test]
async fn writes_work_in_a_cluster_that_was_initialized_a_year_ahead() {
    let cluster = TestCluster::start(3, &[]).await;
    cluster.local.wipe_nodes(&cluster.nodes).await.unwrap();
    cluster.local.remove_markers().await.unwrap();
    cluster.set_all_offsets(YEAR_S);
    cluster.local.start_nodes(&cluster.nodes).await.unwrap();
    let addresses =
        cluster.local.load_cluster_file().unwrap().nodes.into_iter().map(|node| node.grpc);
    let endpoints = format!("--endpoints {}", addresses.collect::<Vec<_>>().join(","));
    cluster.run_successfully(&format!("cluster init {endpoints}"));
    cluster.run_successfully(&format!("add a 1 {endpoints}"));
    cluster.set_all_offsets(0);
    let request_id = create_request_id(0, 60);
    cluster.run_successfully(&format!("add a 1 --request-id {request_id} {endpoints}"));
}

/// The records of the library's IDs expire a year ahead, and fill the node.
#[tokio::test]
async fn records_from_a_forward_jump_do_not_keep_a_node_full() {
    assert_full_node_recovers(&[60], None).await;
}

/// A lifetime above a minute must elapse first, which the unit tests of the horizon cover.
#[tokio::test]
async fn records_with_other_lifetimes_from_a_forward_jump_do_not_keep_a_node_full() {
    assert_full_node_recovers(&[25, 45], None).await;
}

#[tokio::test]
async fn records_from_a_start_with_fast_clocks_do_not_keep_a_node_full() {
    let cluster = TestCluster::start(1, &["max_data_bytes=20000"]).await;
    cluster.restart_with_offset(YEAR_S).await;
    fill_node_and_assert_recovery(cluster, &[60], None).await;
}

#[tokio::test]
async fn backward_step_after_a_start_frees_no_record_whose_lifetime_has_not_elapsed() {
    assert_backward_step_keeps_live_ids(TestCluster::start(1, &["max_data_bytes=40000"]).await)
        .await;
}

#[tokio::test]
async fn backward_step_after_a_correction_frees_no_record_whose_lifetime_has_not_elapsed() {
    let cluster = TestCluster::start(1, &["max_data_bytes=40000"]).await;
    cluster.restart_with_offset(-7_200).await;
    wait_for_request_id_time(&cluster, -7_200).await;
    cluster.run_successfully("put key value");
    cluster.set_all_offsets(0);
    wait_for_request_id_time(&cluster, 0).await;
    assert_backward_step_keeps_live_ids(cluster).await;
}

/// The long lifetime is the most frequent, so a range that may abandon it does so first.
async fn assert_backward_step_keeps_live_ids(cluster: TestCluster) {
    let line = format!("add booked 1 --request-id {}", create_request_id(0, 30 * 86_400));
    let result = cluster.run_successfully(&line);
    let client = connect_client(&cluster.local, None).await;
    let create_deletion = |key: String, lifetime_s| {
        client.delete(key).with_request_id(client.create_request_id(lifetime_s)).into_future()
    };
    try_join_all((0..100).map(|_| create_deletion("absent".into(), 30 * 86_400))).await.unwrap();
    try_join_all((0..90).map(|_| create_deletion("long".repeat(200), 60))).await.unwrap();
    wait_until("writes are refused", async || cluster.run_line("put key value").0 != 0).await;
    cluster.set_all_offsets(-7_200);
    wait_for_request_id_time(&cluster, -7_200).await;
    cluster.run_successfully("cluster verify");

    cluster.local.add_override("clock_settling_ms=500").await.unwrap();
    cluster.restart_with_offset(-7_200).await;
    wait_until("writes work", async || cluster.run_line("put key value").0 == 0).await;
    assert_eq!(cluster.run_successfully(&line), result);
}

#[tokio::test]
async fn records_from_before_a_second_forward_jump_do_not_keep_a_node_full() {
    assert_full_node_recovers(&[60], Some(2 * YEAR_S)).await;
}

/// Fills a node with IDs of `lifetimes_s` under fast clocks, which jump to `second_offset_s` before their correction.
async fn assert_full_node_recovers(lifetimes_s: &[u32], second_offset_s: Option<i64>) {
    let cluster = TestCluster::start(1, &["max_data_bytes=20000"]).await;
    cluster.run_successfully("put key value");
    cluster.set_all_offsets(YEAR_S);
    fill_node_and_assert_recovery(cluster, lifetimes_s, second_offset_s).await;
}

/// Continues [`assert_full_node_recovers`] with clocks that are a year ahead.
async fn fill_node_and_assert_recovery(
    cluster: TestCluster,
    lifetimes_s: &[u32],
    second_offset_s: Option<i64>,
) {
    wait_for_request_id_time(&cluster, YEAR_S).await;
    let client = connect_client(&cluster.local, None).await;
    let deletions = lifetimes_s.iter().cycle().take(1000).map(|&lifetime_s| {
        client.delete("absent").with_request_id(client.create_request_id(lifetime_s)).into_future()
    });
    try_join_all(deletions).await.unwrap();
    wait_until("writes are refused", async || cluster.run_line("put key value").0 != 0).await;
    if let Some(offset_s) = second_offset_s {
        cluster.set_all_offsets(offset_s);
        wait_for_request_id_time(&cluster, offset_s).await;
    }
    cluster.set_all_offsets(0);
    wait_for_request_id_time(&cluster, 0).await;
    // The node syncs its log for it, after the record of the correction.
    cluster.run_successfully("cluster verify");

    cluster.local.add_override("clock_settling_ms=500").await.unwrap();
    cluster.restart_with_offset(0).await;
    wait_until("writes work", async || cluster.run_line("put key value").0 == 0).await;
}

/// Waits until the IDs of the cluster have the true time plus `offset_s`.
async fn wait_for_request_id_time(cluster: &TestCluster, offset_s: i64) {
    wait_until("the node follows the clocks", async || {
        let request_id = connect_client(&cluster.local, None).await.create_request_id(0);
        let time_s = i64::from(epochkv_kv::get_request_expiry_s(&request_id).unwrap());
        time_s.abs_diff((get_unix_ms() / 1000) as i64 + offset_s) < 600
    })
    .await;
}

/// Only the directories of the nodes that had the slow time hold its correction.
#[tokio::test]
async fn removal_is_refused_after_the_nodes_that_had_slow_clocks_were_emptied() {
    let cluster = TestCluster::start(3, &["clock_settling_ms=500"]).await;
    let result = cluster.run_successfully("add seats 1 --request-id booking-1");
    cluster.set_all_offsets(3_600);
    for node in cluster.nodes.chunks(1) {
        cluster.local.wipe_nodes(node).await.unwrap();
        cluster.local.start_nodes(node).await.unwrap();
        wait_until_ready(&cluster.local).await;
    }
    let line = "request-id remove --all --older-than 30min";
    let is_selected = async || {
        cluster.run_line(&format!("{line} --trust-past-clocks --dry-run")).1["selected_id_count"]
            == 1
    };
    wait_until("the ID looks old", is_selected).await;
    wait_for_refusal(&cluster, line, "added or emptied").await;
    assert_eq!(cluster.run_successfully("add seats 1 --request-id booking-1"), result);
    let removed = cluster.run_successfully(&format!("{line} --trust-past-clocks"));
    assert_eq!(removed["selected_id_count"], 1);
}

#[tokio::test]
async fn removal_by_age_is_refused_while_a_node_is_down() {
    let cluster = TestCluster::start(3, &[]).await;
    cluster.run_successfully("add seats 1 --request-id booking-1");
    let line = "request-id remove --all --older-than 1s";
    let is_selected =
        async || cluster.run_line(&format!("{line} --dry-run")).1["selected_id_count"] == 1;
    wait_until("the ID is old enough", is_selected).await;
    cluster.local.kill_nodes(&cluster.nodes[2..]).await.unwrap();
    wait_for_refusal(&cluster, line, "node 3 does not answer").await;
}

/// Repeats the removal `line`, which must be refused each time, until its error names `cause`.
async fn wait_for_refusal(cluster: &TestCluster, line: &str, cause: &str) {
    const REFUSED: i32 = 3;
    wait_until(cause, async || {
        let (status, output) = cluster.run_line(line);
        assert_eq!(status, REFUSED, "{output}");
        output.to_string().contains(cause)
    })
    .await;
}
