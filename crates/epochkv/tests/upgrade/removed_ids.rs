//! Request IDs that cluster version 2 has removed without a trace.

use crate::clock_cluster::{TestCluster, create_request_id};
use crate::common::wait_until;
use crate::recording::{RecordedCluster, wait_for_status};

pub const DAY_S: i64 = 86_400;
const PERMANENT_BOOKING: &str = "add a 1 --request-id permanent --timeout 1s";

/// Checks that neither removed ID of `source` executes again in `cluster`, or counts as cancelled.
pub async fn check_removed_ids(source: &RecordedCluster, cluster: &TestCluster) {
    assert_ne!(cluster.run_line(PERMANENT_BOOKING).0, 0, "the retry applies again");
    assert_eq!(wait_for_status(cluster, source.get_note("booking")).await, "id_expired");
    assert_ne!(cluster.run_line(PERMANENT_BOOKING).0, 0, "the retry applies again");
    assert_eq!(cluster.run_line("resolve a permanent").1["status"], "id_expired");
    for key in ["a", "seats"] {
        assert_eq!(cluster.run_successfully(&format!("get {key}"))["value"], "1");
    }
}

pub fn check_new_permanent_id_after_reopening(cluster: &TestCluster) {
    cluster.run_successfully("request-id reopen --all");
    cluster.run_successfully("add a 1 --request-id next-booking");
}

async fn check_upgrade(name: &str) {
    let cluster = RecordedCluster::start(2, name, &[]).await;
    check_removed_ids(&cluster, &cluster).await;
    cluster.wait_for_rise().await;
    check_new_permanent_id_after_reopening(&cluster);
    cluster.restart_nodes(0).await;
    cluster.run_successfully("add a 1 --request-id booking-after-restart");
    cluster.run_successfully("cluster verify");
}

#[tokio::test]
async fn removed_ids_stay_expired_after_an_upgrade() {
    check_upgrade("removal").await;
}

#[tokio::test]
async fn purge_in_the_log_does_not_hide_a_removal() {
    check_upgrade("removal-and-purge-in-log").await;
}

#[tokio::test]
async fn purge_in_a_snapshot_does_not_hide_a_removal() {
    check_upgrade("removal-and-purge-in-snapshot").await;
}

#[tokio::test]
async fn removed_ids_stay_expired_before_the_last_node_is_upgraded() {
    let cluster = RecordedCluster::load(2, "removal", &[]).await;
    cluster.local.start_nodes(&cluster.nodes[..2]).await.unwrap();
    wait_until("the upgraded nodes serve", async || cluster.run_line("get a").0 == 0).await;
    check_removed_ids(&cluster, &cluster).await;
    // No reopening is possible yet, so the refusal is one that clients retry.
    let (_, output) = cluster.run_line("add a 1 --request-id next-booking --timeout 1s");
    assert!(output.to_string().contains("the request ID cannot be checked yet"), "{output}");
}

/// Upgrades under clocks that are `lead_s` ahead, and so far from the expiry time. Then lets them settle at `final_lead_s`.
async fn check_upgrade_under_unsettled_clocks(name: &str, lead_s: i64, final_lead_s: i64) {
    let cluster = RecordedCluster::load(2, name, &[]).await;
    let booking = format!("{} --timeout 1s", cluster.get_note("booking"));
    cluster.restart_nodes(lead_s).await;
    assert_ne!(cluster.run_line(&booking).0, 0);
    assert_eq!(wait_for_status(&cluster, "resolve seats unused").await, "id_expired");
    assert_ne!(cluster.run_line(&booking).0, 0);
    cluster.local.add_override("clock_settling_ms=500").await.unwrap();
    cluster.restart_nodes(final_lead_s).await;
    check_removed_ids(&cluster, &cluster).await;
    wait_until("a new ID executes", async || {
        let request_id = create_request_id(cluster.offset_s + final_lead_s, 30 * 86_400);
        cluster.run_line(&format!("add seats 1 --timeout 1s --request-id {request_id}")).0 == 0
    })
    .await;
}

#[tokio::test]
async fn id_that_was_removed_after_a_downtime_never_executes_after_an_upgrade() {
    check_upgrade_under_unsettled_clocks("removal-after-downtime", 3 * DAY_S, 3 * DAY_S).await;
}

#[tokio::test]
async fn upgrade_under_fast_clocks_expires_no_later_id() {
    check_upgrade_under_unsettled_clocks("removal", DAY_S, 0).await;
}
