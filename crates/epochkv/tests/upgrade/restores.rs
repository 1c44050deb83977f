//! Restores of backups that list neither removed nor expired request IDs.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crate::clock_cluster::{TestCluster, create_request_id};
use crate::recording::RecordedCluster;
use crate::removed_ids::{DAY_S, check_new_permanent_id_after_reopening, check_removed_ids};

async fn load_source() -> RecordedCluster {
    RecordedCluster::load(2, "removal", &[]).await
}

/// Checks that `line` is refused before any write, with `expected_text` in its message.
#[track_caller]
fn assert_line_is_refused(target: &TestCluster, line: &str, expected_text: &str) {
    let (status, output) = target.run_line(line);
    assert!(status == 3 && output.to_string().contains(expected_text), "{status}: {output}");
    assert_eq!(target.run_line("get seats").1["version"], 0);
}

#[tokio::test]
async fn restore_expires_the_earlier_ids_that_the_backup_lacks() {
    let source = load_source().await;
    let target = source.start_target(1).await;
    target.run_successfully(&source.format_restore_line("backup"));
    check_removed_ids(&source, &target).await;
    let create_line = |lead_s| {
        format!("add own 1 --request-id {}", create_request_id(source.offset_s + lead_s, 86_400))
    };
    assert_eq!(target.run_line(&create_line(-60)).1["status"], "id_expired");
    target.run_successfully(&create_line(0));
    check_new_permanent_id_after_reopening(&target);
}

#[tokio::test]
async fn no_clock_sets_the_cutoff() {
    let source = load_source().await;
    let target = source.start_target(1).await;
    let restore = format!("restore {}", source.get_path("backup"));
    for (node_error_s, client_error_s) in
        [(-DAY_S, 0), (-600, -600), (-DAY_S, -DAY_S), (DAY_S, 0), (0, DAY_S), (0, 0)]
    {
        target.restart_with_offset(source.offset_s + node_error_s).await;
        target.set_client_offset(source.offset_s + client_error_s);
        assert_line_is_refused(&target, &restore, "--expire-ids-before");
    }
    let lead = Duration::from_secs(source.offset_s.max(0) as u64 + DAY_S as u64);
    let cutoff = humantime::format_rfc3339_seconds(SystemTime::now() + lead);
    let line = format!("{restore} --expire-ids-before {cutoff}");
    assert_line_is_refused(&target, &line, "is after the cluster's time");
    target.run_successfully(&source.format_restore_line("backup"));
    target.run_successfully("add generated 1");
    check_removed_ids(&source, &target).await;
}

/// Earlier releases dated a backup by the clock of their command line.
#[tokio::test]
async fn backup_that_is_dated_a_day_ahead_expires_no_new_id() {
    let mut source = load_source().await;
    source.offset_s -= DAY_S;
    let target = source.start_target(1).await;
    target.run_successfully(&source.format_restore_line("backup"));
    let request_id = create_request_id(source.offset_s + 1, 600);
    target.run_successfully(&format!("add own 1 --request-id {request_id}"));
}

/// A starting node has no time until it hears its peers, and the command line's clock must not replace that.
#[tokio::test]
async fn restore_through_a_starting_node_waits_for_the_time_of_the_cluster() {
    let mut source = load_source().await;
    let target = Arc::new(source.start_target(3).await);
    target.local.kill_nodes(&target.nodes).await.unwrap();
    target.local.start_nodes(&target.nodes[..1]).await.unwrap();
    // The command line's clock and its cutoff are a day ahead.
    source.offset_s += DAY_S;
    target.set_client_offset(source.offset_s);
    let (client, line) = (target.clone(), source.format_restore_line("backup") + " --timeout 1m");
    let restore = tokio::task::spawn_blocking(move || client.run_line(&line));
    // The result is the same if the restore starts later, but the test then misses the case.
    tokio::time::sleep(Duration::from_secs(2)).await;
    target.local.start_nodes(&target.nodes[1..]).await.unwrap();
    let (status, output) = restore.await.unwrap();
    let is_refused = status == 3 && output.to_string().contains("is after the cluster's time");
    assert!(is_refused, "{status}: {output}");
}

#[tokio::test]
async fn restore_of_an_earlier_backup_accepts_deleted_keys_but_no_cancelled_id() {
    let source = load_source().await;
    let (used, cancelled) = (source.start_target(1).await, source.start_target(1).await);
    let request_id = create_request_id(source.offset_s - 5, 600);
    used.run_successfully(&format!("put probe 1 --request-id {request_id}"));
    used.run_successfully("del probe");
    assert_eq!(cancelled.run_line(&format!("resolve seats {request_id}")).1["status"], "cancelled");
    let restore = source.format_restore_line("backup");
    used.run_successfully(&restore);
    assert_eq!(used.run_line(source.get_note("booking")).1["status"], "id_expired");
    assert_line_is_refused(&cancelled, &restore, &request_id);
}
