//! IDs with a long lifetime that the second release has removed without a trace, while the clocks are far from the expiry time.

use epochkv_node::ClusterVersion;

use crate::clock_cluster::{TestCluster, create_request_id};
use crate::common::wait_until;
use crate::releases::Release::{Current, Second};

const DAY_S: i64 = 86_400;

fn create_booking(offset_s: i64) -> String {
    format!("add seats 1 --timeout 1s --request-id {}", create_request_id(offset_s, 30 * 86_400))
}

/// Removes `booking` under clocks that are ahead by `removal_offset_s`, and upgrades under `upgrade_offset_s`. Checks that
/// its first retry at version 4 has no effect.
async fn upgrade_after_removal(
    booking: &str,
    removal_offset_s: i64,
    upgrade_offset_s: i64,
) -> TestCluster {
    let cluster = TestCluster::start_binary(&Second.get_binary(), 1, &[]).await;
    cluster.restart_with_offset(removal_offset_s).await;
    wait_until("the booking is applied", async || cluster.run_line(booking).0 == 0).await;
    cluster.run_successfully("request-id remove --all --older-than 0s");
    cluster.install_binary(&Current.get_binary());
    cluster.restart_with_offset(upgrade_offset_s).await;
    let admin = cluster.local.create_admin_client().unwrap();
    wait_until("the cluster version has risen", async || {
        admin.survey_cluster().await.is_ok_and(|survey| {
            let status = survey.nodes[0].status.as_ref();
            status.is_ok_and(|status| status.cluster_version == ClusterVersion::LATEST)
        })
    })
    .await;
    assert_ne!(cluster.run_line(booking).0, 0);
    let mut index = 0;
    wait_until("the range has a trace", async || {
        index += 1;
        cluster.run_line(&format!("resolve seats unused-{index}")).1["status"] == "id_expired"
    })
    .await;
    cluster
}

async fn assert_only_new_ids_execute(cluster: &TestCluster, booking: &str, offset_s: i64) {
    wait_until("the booking has expired", async || {
        cluster.run_line(booking).1["status"] == "id_expired"
    })
    .await;
    assert_eq!(cluster.run_successfully("get seats")["value"], "1");
    wait_until("a new ID executes", async || cluster.run_line(&create_booking(offset_s)).0 == 0)
        .await;
}

#[tokio::test]
async fn id_that_was_removed_after_a_downtime_never_executes_after_an_upgrade() {
    let booking = create_booking(3 * DAY_S - 5);
    let cluster = upgrade_after_removal(&booking, 3 * DAY_S, 3 * DAY_S).await;
    assert_ne!(cluster.run_line(&booking).0, 0);
    cluster.local.add_override("clock_settling_ms=500").await.unwrap();
    cluster.restart_with_offset(3 * DAY_S).await;
    assert_only_new_ids_execute(&cluster, &booking, 3 * DAY_S).await;
}

#[tokio::test]
async fn upgrade_under_fast_clocks_expires_no_later_id() {
    let booking = create_booking(-5);
    let cluster = upgrade_after_removal(&booking, 0, DAY_S).await;
    cluster.local.add_override("clock_settling_ms=500").await.unwrap();
    cluster.restart_with_offset(0).await;
    assert_only_new_ids_execute(&cluster, &booking, 0).await;
}

/// An expected failure: a node of the second release has no check for removed IDs, and clients retry a refusal there.
#[tokio::test]
#[should_panic(expected = "the retry applies again")]
async fn removed_id_does_not_execute_while_a_node_of_the_second_release_runs() {
    let cluster = Second.start_cluster(3, &[]).await;
    // Without a leader, the old node proposes the write itself.
    Second.run_line(&cluster, "range pin --all --protocol leaderless --strict").await;
    let booking = format!("add seats 1 --json --request-id {}", create_request_id(-5, 30 * 86_400));
    Second.run_line(&cluster, &booking).await;
    Second.run_line(&cluster, "request-id remove --all --older-than 0s").await;
    let upgraded_nodes = &cluster.list_nodes()[..2];
    for &node in upgraded_nodes {
        Current.install_on_node(&cluster, node).await;
    }
    let has_result = async || !Current.try_line(&cluster, &booking).await.stdout.is_empty();
    wait_until("the retry has a result", has_result).await;
    let seat_count = Current.run_line(&cluster, "get seats").await;
    assert_eq!(seat_count.trim_end(), "1", "the retry applies again");
}
