//! `request-id remove`: its dry run, wrong clocks, and the answers afterwards.

use std::time::Duration;

use epochkv_client::get_unix_ms;
use tempfile::TempDir;

use super::cluster::{TestCluster, YEAR_S, create_request_id};
use crate::common::{connect_client, wait_until};

const USAGE: i32 = 2;
const REFUSED: i32 = 3;
const UNKNOWN: i32 = 4;
const ID_EXPIRED: i32 = 5;

#[tokio::test]
async fn dry_run_counts_the_ids_and_removes_none() {
    let cluster = TestCluster::start(3, &[]).await;
    cluster.run_successfully("range split old/m");
    let lines = ["old/a", "old/z", "other"].map(|key| format!("add {key} 1 --request-id booking"));
    let results = lines.each_ref().map(|line| cluster.run_successfully(line));
    let line = "request-id remove --prefix old/ --older-than 0s";
    let planned = cluster.run_successfully(&format!("{line} --dry-run"));
    assert_eq!(
        (&planned["selected_id_count"], &planned["permanent_id_count"]),
        (&2.into(), &3.into())
    );
    assert_eq!(lines.each_ref().map(|line| cluster.run_successfully(line)), results);

    let removed = cluster.run_successfully(line);
    assert_eq!(removed["selected_id_bytes"], planned["selected_id_bytes"]);
    assert_eq!(removed["permanent_id_count"], 1);
}

#[tokio::test]
async fn no_answer_denies_a_write_whose_id_was_removed_also_after_a_restore() {
    let (source, target) = (TestCluster::start(3, &[]).await, TestCluster::start(1, &[]).await);
    let long_lived = create_request_id(-5, 86_400);
    for request_id in ["booking", &long_lived] {
        source.run_successfully(&format!("add seats 1 --request-id {request_id}"));
    }
    source.run_successfully("request-id remove --prefix seat --older-than 0s");
    let directory = TempDir::new().unwrap();
    let backup_path = directory.path().join("backup");
    let backup = source.run_successfully(&format!("backup {}", backup_path.display()));
    assert_eq!(backup["request_count"], 0);
    target.run_successfully(&format!("restore {}", backup_path.display()));

    for cluster in [source, target] {
        assert_eq!(cluster.run_line("resolve seats booking").0, ID_EXPIRED);
        assert_eq!(
            cluster.run_line(&format!("add seats 1 --request-id {long_lived}")).0,
            ID_EXPIRED
        );
        assert_eq!(cluster.run_line("resolve other booking").1["status"], "cancelled");
        assert_eq!(cluster.run_successfully("get seats")["value"], "2");
    }
}

#[tokio::test]
async fn retry_of_a_removed_permanent_id_never_executes_also_after_a_restart_or_a_restore() {
    let (source, target) = (TestCluster::start(3, &[]).await, TestCluster::start(1, &[]).await);
    let keys = ["a", "z"];
    let create_line = |key, request_id| format!("add {key} 1 --request-id {request_id}");
    for key in keys {
        source.run_successfully(&create_line(key, "booking-1"));
    }
    let removed = source.run_successfully("request-id remove --all --any-age");
    assert_eq!(removed["permanent_id_count"], 0);
    source.run_successfully("range split m");
    source.restart_with_offset(0).await;
    let directory = TempDir::new().unwrap();
    let backup_path = directory.path().join("backup");
    source.run_successfully(&format!("backup {}", backup_path.display()));
    target.run_successfully(&format!("restore {}", backup_path.display()));

    for cluster in [&source, &target] {
        for key in keys {
            assert_eq!(cluster.run_line(&create_line(key, "booking-1")).0, ID_EXPIRED);
            cluster.run_successfully(&create_line(key, "booking-2"));
            assert_eq!(cluster.run_successfully(&format!("get {key}"))["value"], "2");
        }
    }
    assert_eq!(target.run_line("request-id remove --all --any-age --drop-fingerprints").0, 2);
}

#[tokio::test]
async fn retry_without_a_fingerprint_is_refused_until_its_prefix_is_reopened_also_after_a_restore()
{
    let source = TestCluster::start(3, &[]).await;
    source.run_successfully("add old/seats 1 --request-id booking");
    source.drop_fingerprints().await;
    source.run_successfully("range split new/m");
    let reopened = source.run_successfully("request-id reopen --prefix new/");
    assert_eq!(reopened["selected_keys"], serde_json::json!([{"start": "new/", "end": "new0"}]));
    source.restart_with_offset(0).await;
    let path = source.local.get_layout().get_directory().join("backup");
    source.run_successfully(&format!("backup {}", path.display()));
    let target = TestCluster::start(1, &[]).await;
    target.run_successfully(&format!("restore {}", path.display()));

    for cluster in [&source, &target] {
        let (status, output) = cluster.run_line("add old/seats 1 --request-id booking");
        assert!(status != 0 && output.to_string().contains("request-id reopen"), "{output}");
        assert_eq!(cluster.run_successfully("add old/seats 1")["counter"], 2);
        cluster.run_successfully("add new/a 1 --request-id booking");
        cluster.run_successfully("add new/z 1 --request-id booking");
        assert_eq!(cluster.run_line("resolve old/seats booking").0, ID_EXPIRED);
        let has_warning =
            || cluster.run_line("cluster status").1.to_string().contains("fenced-keys");
        crate::common::wait_until("the status shows the fence", async || has_warning()).await;
        cluster.run_successfully("request-id reopen --all");
        crate::common::wait_until("the warning ends", async || !has_warning()).await;
        assert_eq!(cluster.run_line("add old/seats 1 --request-id booking").0, ID_EXPIRED);
        assert_eq!(cluster.run_successfully("add old/seats 1 --request-id other")["counter"], 3);
        cluster.run_successfully("cluster verify");
    }
}

#[tokio::test]
async fn fast_clocks_remove_no_young_id_and_ids_from_the_future_are_removable() {
    let cluster = TestCluster::start(3, &[]).await;
    let result = cluster.run_successfully("add seats 1 --request-id booking-1");
    cluster.set_all_offsets(YEAR_S);
    tokio::time::sleep(Duration::from_millis(2_500)).await;
    cluster.run_successfully("request-id remove --all --older-than 30days");
    assert_eq!(cluster.run_successfully("add seats 1 --request-id booking-1"), result);

    cluster.run_successfully("add seats 1 --request-id booking-2");
    cluster.set_all_offsets(0);
    let removed = cluster.run_successfully("request-id remove --all --any-age");
    assert_eq!(removed["permanent_id_count"], 0);
}

#[tokio::test]
async fn removal_by_age_selects_ids_of_a_cluster_that_was_initialized_a_year_ahead() {
    let cluster = TestCluster::start(1, &["clock_settling_ms=500"]).await;
    cluster.local.wipe_nodes(&cluster.nodes).await.unwrap();
    cluster.local.remove_markers().await.unwrap();
    cluster.set_all_offsets(YEAR_S);
    cluster.local.start_nodes(&cluster.nodes).await.unwrap();
    let endpoints =
        format!("--endpoints {}", cluster.local.load_cluster_file().unwrap().nodes[0].grpc);
    let run_line = |line: &str| cluster.run_line(&format!("{line} {endpoints}"));
    cluster.run_successfully(&format!("cluster init --replicas 1 {endpoints}"));
    cluster.set_all_offsets(0);
    let mut index = 0;
    wait_until("an ID is old enough", async || {
        index += 1;
        run_line(&format!("add seats 1 --request-id booking-{index}"));
        let output = run_line("request-id remove --all --older-than 1s --dry-run").1;
        output["selected_id_count"].as_u64() > Some(0)
    })
    .await;
    assert_eq!(run_line("request-id remove --all --older-than 1h").1["selected_id_count"], 0);
    let output = run_line("request-id remove --all --older-than 1s").1;
    assert!(output["selected_id_count"].as_u64() > Some(0), "{output}");
}

/// The paused node delays the command's survey, so the ranges are counted seconds after its start.
#[tokio::test(flavor = "multi_thread")]
async fn removal_keeps_the_ids_from_after_its_cutoff() {
    let cluster = TestCluster::start(3, &[]).await;
    let client = connect_client(&cluster.local, None).await;
    cluster.run_successfully("add seats/old 1 --request-id booking");
    cluster.local.pause_nodes(&cluster.nodes[2..]).await.unwrap();
    let (sender, mut receiver) = tokio::sync::oneshot::channel::<()>();
    let writer = tokio::spawn(async move {
        let mut writes = Vec::new();
        while receiver.try_recv().is_err() {
            let (key, sent_ms) = (format!("seats/{}", writes.len()), get_unix_ms());
            let result = client.put(key.clone(), "1").with_request_id("booking").await.unwrap();
            writes.push((key, sent_ms, result));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        (client, writes)
    });
    let removed = cluster.run_successfully("request-id remove --prefix seats/ --older-than 0s");
    sender.send(()).unwrap();
    let (client, writes) = writer.await.unwrap();
    cluster.local.resume_nodes(&cluster.nodes[2..]).await.unwrap();

    let cutoff = humantime::parse_rfc3339(removed["cutoff"].as_str().unwrap()).unwrap();
    let cutoff_ms = cutoff.duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64;
    assert_ne!(removed["selected_id_count"], 0);
    // A node's time is a sum of two readings in whole milliseconds.
    for (key, _, result) in writes.into_iter().filter(|write| write.1 > cutoff_ms + 2) {
        let retry = client.put(key.clone(), "1").with_request_id("booking").await.unwrap();
        assert_eq!(retry, result, "{key}");
    }
}

#[tokio::test]
async fn cancelled_id_stays_cancelled_unless_the_operator_includes_it() {
    let cluster = TestCluster::start(1, &[]).await;
    assert_eq!(cluster.run_line("resolve seats booking").1["status"], "cancelled");
    cluster.run_successfully("request-id remove --all --any-age");
    assert_eq!(cluster.run_line("add seats 1 --request-id booking").1["status"], "cancelled");
    let removed = cluster.run_successfully("request-id remove --all --any-age --include-cancelled");
    assert_eq!(removed["selected_id_count"], 1);
}

#[tokio::test]
async fn id_that_was_answered_as_expired_does_not_execute_after_a_removal_and_under_slow_clocks() {
    let cluster = TestCluster::start(1, &[]).await;
    let now_ms = epochkv_client::get_unix_ms();
    let [late_write, long_lived_write] = [60, 86_400].map(|lifetime_s| {
        let id = epochkv_kv::format_request_id_with_lifetime(now_ms - 600_000, 1, lifetime_s);
        format!("add seats 1 --request-id {}", String::from_utf8_lossy(&id))
    });
    assert_eq!(cluster.run_line(&late_write).0, ID_EXPIRED);
    cluster.run_successfully(&long_lived_write);
    cluster.run_successfully("add seats 1 --request-id booking");
    let removed = cluster.run_successfully("request-id remove --all --any-age --include-cancelled");
    cluster.restart_with_offset(-900).await;
    assert_eq!(cluster.run_line(&late_write).0, ID_EXPIRED);
    assert_eq!(removed["selected_id_count"], 2);
}

#[tokio::test]
async fn removal_without_a_selected_record_expires_no_id() {
    let cluster = TestCluster::start(1, &[]).await;
    cluster.restart_with_offset(YEAR_S).await;
    wait_for_trusted_offset(&cluster, YEAR_S).await;
    cluster.run_successfully("request-id remove --all --older-than 1s");
    cluster.restart_with_offset(0).await;
    let request_id = create_request_id(-3_600, 86_400);
    cluster.run_successfully(&format!("add seats 1 --request-id {request_id}"));
    assert_eq!(cluster.run_line("resolve seats booking").1["status"], "cancelled");
}

/// A removal of cluster version 2 leaves a range in this state.
#[tokio::test]
async fn removal_without_a_selected_record_leaves_its_trace() {
    let cluster = TestCluster::start(1, &[]).await;
    let removed =
        cluster.run_successfully("request-id remove --all --older-than 1h --repeat-version-2");
    assert_eq!(removed["selected_id_count"], 0);
    let (old_id, young_id) = (create_request_id(-7_200, 86_400), create_request_id(-5, 86_400));
    assert_eq!(cluster.run_line(&format!("add seats 1 --request-id {old_id}")).0, ID_EXPIRED);
    assert_eq!(cluster.run_line("resolve seats booking").0, ID_EXPIRED);
    cluster.run_successfully(&format!("add seats 1 --request-id {young_id}"));
}

#[tokio::test]
async fn lifetime_that_ends_after_2106_is_refused() {
    let cluster = TestCluster::start(1, &[]).await;
    assert_eq!(cluster.run_line("request-id create --lifetime 100years").0, USAGE);
    let request_id = create_request_id(0, u32::MAX);
    assert_eq!(cluster.run_line(&format!("add seats 1 --request-id {request_id}")).0, REFUSED);
}

#[tokio::test]
async fn unfinished_removal_has_an_unknown_outcome() {
    let cluster = TestCluster::start(1, &[]).await;
    cluster.run_successfully("add seats 1 --request-id booking");
    let (status, output) = cluster.run_line("request-id remove --all --any-age --stall-timeout 0s");
    assert_eq!(status, UNKNOWN, "{output}");
    assert!(output.as_str().unwrap().contains("the removal is unfinished"), "{output}");
}

/// Returns the earliest of the times that the nodes trust, less the true time.
async fn find_trusted_offset_s(cluster: &TestCluster) -> Option<i64> {
    let survey = cluster.local.create_admin_client().unwrap().survey_cluster().await.ok()?;
    let times_s = survey.nodes.iter().map(|node| node.status.as_ref().ok()?.trusted_time_s);
    Some(i64::from(times_s.min()??) - (get_unix_ms() / 1000) as i64)
}

async fn wait_for_trusted_offset(cluster: &TestCluster, offset_s: i64) {
    wait_until("the nodes trust the clocks", async || {
        find_trusted_offset_s(cluster).await.is_some_and(|found_s| found_s.abs_diff(offset_s) < 30)
    })
    .await;
}

/// The cluster starts an hour before the true time of `booking-1`, and its clocks then jump to that time.
async fn assert_young_id_stays(cluster: &TestCluster, result: serde_json::Value) {
    wait_for_trusted_offset(cluster, 3_600).await;
    cluster.run_successfully("request-id remove --all --older-than 30min");
    assert_eq!(cluster.run_successfully("add seats 1 --request-id booking-1"), result);
}

#[tokio::test]
async fn correction_of_slow_clocks_does_not_age_an_id_also_after_a_restart() {
    let cluster = TestCluster::start(3, &["clock_settling_ms=500"]).await;
    let result = cluster.run_successfully("add seats 1 --request-id booking-1");
    cluster.set_all_offsets(3_600);
    wait_for_trusted_offset(&cluster, 3_600).await;
    // Every node syncs its log for it, after the record of the jump.
    cluster.run_successfully("cluster verify");
    cluster.restart_with_offset(3_600).await;
    assert_young_id_stays(&cluster, result).await;
}

#[tokio::test]
async fn restart_that_corrects_unsettled_clocks_does_not_age_an_id() {
    let cluster = TestCluster::start(1, &[]).await;
    let result = cluster.run_successfully("add seats 1 --request-id booking-1");
    cluster.restart_with_offset(3_600).await;
    assert_young_id_stays(&cluster, result).await;
}

#[tokio::test]
async fn restart_that_corrects_settled_clocks_does_not_age_an_id() {
    let cluster = TestCluster::start(1, &["clock_settling_ms=1"]).await;
    // The clocks settle at the node's second tick, and the switch of a verification starts at a tick.
    cluster.run_successfully("cluster verify");
    let result = cluster.run_successfully("add seats 1 --request-id booking-1");
    cluster.restart_with_offset(3_600).await;
    assert_young_id_stays(&cluster, result).await;
}

#[tokio::test]
async fn second_start_with_slow_clocks_does_not_age_an_id() {
    let cluster = TestCluster::start(1, &[]).await;
    let result = cluster.run_successfully("add seats 1 --request-id booking-1");
    cluster.local.add_override("clock_settling_ms=500").await.unwrap();
    cluster.restart_with_offset(3_600).await;
    wait_for_trusted_offset(&cluster, 3_600).await;
    // The clocks must settle, which no status shows.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.local.add_override("clock_settling_ms=600000").await.unwrap();
    // The node syncs its log for each verification, after the record of its time.
    cluster.run_successfully("cluster verify");
    cluster.restart_with_offset(0).await;
    wait_for_trusted_offset(&cluster, 0).await;
    cluster.run_successfully("cluster verify");
    cluster.restart_with_offset(3_600).await;
    assert_young_id_stays(&cluster, result).await;
}

#[tokio::test]
async fn ids_of_transactions_that_have_just_been_acknowledged_are_selected() {
    let cluster = TestCluster::start(3, &[]).await;
    let client = connect_client(&cluster.local, None).await;
    for index in 0..5 {
        let transaction = client.transact().put("a", "1").put("z", "1");
        transaction.with_request_id(format!("booking-{index}")).await.unwrap();
    }
    let removed = cluster.run_successfully("request-id remove --all --any-age");
    assert_eq!(removed["selected_id_count"], 10);
}

#[tokio::test]
async fn retry_of_a_sold_out_hold_is_expired_once_the_record_of_its_counter_is_removed() {
    let cluster = TestCluster::start(1, &[]).await;
    cluster.run_successfully("put voyage/17 1");
    let line = "hold create hold/7 voyage/17 2 --ttl 1h --request-id booking";
    assert_eq!(cluster.run_line(line).1["status"], "out_of_bounds");
    cluster.run_successfully("request-id remove --prefix voyage/ --any-age");
    assert_eq!(cluster.run_line(line).1["status"], "id_expired");
}
