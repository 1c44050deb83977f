//! Restores in which the backup, the command line and the target are of different releases.

use std::time::{Duration, SystemTime};

use crate::clock_cluster::{self, create_request_id};
use crate::common::wait_until;
use crate::releases::Release::{self, Current, First, Previous, Second};
use crate::scenario::TestCluster;

/// Starts a node of the second release, which applies a write with a long-lived ID and removes that ID. Returns the write's line too.
async fn write_and_remove_long_lived_id() -> (TestCluster, String) {
    let source = Second.start_cluster(1, &[]).await;
    let booking = format!("add seats 1 --json --request-id {}", create_request_id(-5, 30 * 86_400));
    Second.run_line(&source, &booking).await;
    Second.run_line(&source, "request-id remove --all --older-than 0s").await;
    (source, booking)
}

/// Backs up `source` with `release`, and returns the line that restores the backup.
async fn create_backup(release: Release, source: &TestCluster) -> String {
    release.run_line(source, "backup backup").await;
    format!("restore {}", source.get_layout().get_directory().join("backup").display())
}

/// Stops and salvages the only node of `source`, and returns the line that restores the result.
async fn create_salvage(source: &TestCluster) -> String {
    let (nodes, layout) = (source.list_nodes(), source.get_layout());
    source.terminate_nodes(&nodes).await.unwrap();
    let data_directory = layout.get_data_directory(nodes[0]);
    Current.run_line(source, &format!("salvage -o salvaged {}", data_directory.display())).await;
    format!("restore {}", layout.get_directory().join("salvaged").display())
}

async fn assert_refused(release: Release, target: &TestCluster, line: &str, expected_text: &str) {
    let output = release.try_line(target, line).await;
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected_text), "{release:?}: {output:?}");
    let key = Current.try_line(target, "get seats --json").await;
    let key: serde_json::Value = serde_json::from_slice(&key.stdout).unwrap();
    assert_eq!(key["version"], 0, "the refused restore has changed the target");
}

/// Those releases do not give the target the IDs that the backup's source may have removed or expired.
#[tokio::test]
async fn restore_by_an_earlier_command_line_is_refused() {
    let (source, booking) = write_and_remove_long_lived_id().await;
    let (restore, target) =
        (create_backup(Second, &source).await, Current.start_cluster(1, &[]).await);
    for release in [First, Second, Previous] {
        assert_refused(release, &target, &restore, "use the executable of the nodes' release")
            .await;
    }
    Current.run_line(&target, &restore).await;
    let output = Current.try_line(&target, &booking).await;
    assert!(String::from_utf8_lossy(&output.stdout).contains("id_expired"), "{output:?}");
}

/// A Redis client does not repeat a command after `TRYAGAIN`, as the command line does.
#[tokio::test]
async fn removed_id_is_expired_at_the_first_attempt_after_the_restore_of_a_salvage() {
    let (source, booking) = write_and_remove_long_lived_id().await;
    let (restore, target) = (create_salvage(&source).await, Current.start_cluster(1, &[]).await);
    Current.run_line(&target, &restore).await;
    let output = Current.try_line(&target, &booking).await;
    assert!(String::from_utf8_lossy(&output.stdout).contains("id_expired"), "{output:?}");
    let node = target.list_nodes()[0];
    assert_eq!(target.get_event_count(node, "request_before_removal_trace").await, 0);
}

/// An expected failure: after a downtime of over 120 s, the target sets no cutoff before `clock_settling_ms` have passed.
#[tokio::test]
#[should_panic(expected = "the retry is refused")]
async fn removed_id_is_expired_after_the_restore_of_a_salvage_into_a_target_that_was_down() {
    let (source, booking) = write_and_remove_long_lived_id().await;
    let restore = create_salvage(&source).await;
    let target = clock_cluster::TestCluster::start(1, &[]).await;
    target.restart_with_offset(86_400).await;
    target.run_successfully(&restore);
    let (status, output) = target.run_line(&booking.replace("--json", "--timeout 1s"));
    assert_ne!(status, 3, "the retry is refused: {output}");
}

/// Checks that `line` is refused before any write, with `expected_text` in its message.
fn assert_line_is_refused(target: &clock_cluster::TestCluster, line: &str, expected_text: &str) {
    let (status, output) = target.run_line(line);
    assert!(status == 3 && output.to_string().contains(expected_text), "{status}: {output}");
    assert_eq!(target.run_line("get seats").1["version"], 0);
}

/// Returns the line that restores a backup of the second release whose command line had a clock error of `offset_s`, and
/// the line of a write whose ID was removed.
async fn create_backup_with_offset(offset_s: i64) -> (clock_cluster::TestCluster, String, String) {
    let source = clock_cluster::TestCluster::start_binary(&Second.get_binary(), 1, &[]).await;
    let booking = format!("add seats 1 --request-id {}", create_request_id(-5, 30 * 86_400));
    source.run_successfully(&booking);
    source.run_successfully("request-id remove --all --older-than 0s");
    source.set_client_offset(offset_s);
    let path = source.local.get_layout().get_directory().join("backup");
    source.run_successfully(&format!("backup {}", path.display()));
    (source, format!("restore {}", path.display()), booking)
}

#[tokio::test]
async fn backup_by_a_fast_command_line_expires_no_new_id() {
    let (_source, restore, booking) = create_backup_with_offset(86_400).await;
    let target = clock_cluster::TestCluster::start(1, &[]).await;
    for offset_s in [86_400, 0] {
        target.set_client_offset(offset_s);
        assert_line_is_refused(&target, &restore, "the clocks disagree");
    }
    let create_line = |offset_s| {
        let time = SystemTime::now() + Duration::from_secs(offset_s);
        format!("{restore} --expire-ids-before {}", humantime::format_rfc3339_seconds(time))
    };
    assert_line_is_refused(&target, &create_line(86_400), "is after the cluster's time");
    target.run_successfully(&create_line(0));
    target.run_successfully(&format!("add own 1 --request-id {}", create_request_id(0, 600)));
    assert_eq!(target.run_line(&booking).1["status"], "id_expired");
}

#[tokio::test]
async fn removed_id_does_not_execute_after_a_backup_by_a_slow_command_line() {
    let (_source, restore, booking) = create_backup_with_offset(-86_400).await;
    let target = clock_cluster::TestCluster::start(1, &[]).await;
    target.run_successfully(&restore);
    assert_eq!(target.run_line(&booking).1["status"], "id_expired");
}

/// An expected failure: the three clocks agree, so the restore accepts a cutoff that is a day before the removed ID's time.
#[tokio::test]
#[should_panic(expected = "the retry applies again")]
async fn removed_id_does_not_execute_after_a_backup_and_a_restore_under_equally_slow_clocks() {
    let (_source, restore, booking) = create_backup_with_offset(-86_400).await;
    let target = clock_cluster::TestCluster::start(1, &[]).await;
    target.restart_with_offset(-86_400).await;
    target.run_successfully(&restore);
    target.restart_with_offset(0).await;
    wait_until("the retry has a result", async || {
        target.run_line(&booking).1["status"].is_string()
    })
    .await;
    assert_eq!(target.run_successfully("get seats")["value"], "1", "the retry applies again");
}

/// A starting node has no time until it hears its peers, and the command line's own clock cannot stand in for that.
#[tokio::test]
async fn restore_through_a_starting_node_waits_for_the_time_of_the_cluster() {
    let (_source, restore, _) = create_backup_with_offset(-86_400).await;
    let target = clock_cluster::TestCluster::start(3, &[]).await;
    let nodes = [1, 2, 3].map(epochkv_consensus::NodeId);
    target.local.kill_nodes(&nodes).await.unwrap();
    target.local.start_nodes(&nodes[..1]).await.unwrap();
    target.set_client_offset(-86_400);
    let (target, line) = (std::sync::Arc::new(target), format!("{restore} --timeout 1m"));
    let client = target.clone();
    let restore = tokio::task::spawn_blocking(move || client.run_line(&line));
    // The result is the same if the restore starts later, but the test then misses the case.
    tokio::time::sleep(Duration::from_secs(2)).await;
    target.local.start_nodes(&nodes[1..]).await.unwrap();
    let (status, output) = restore.await.unwrap();
    assert!(status == 3 && output.to_string().contains("clocks disagree"), "{status}: {output}");
}

#[tokio::test]
async fn restore_of_an_earlier_backup_into_a_target_with_fast_clocks_is_refused() {
    let (_source, restore, _) = create_backup_with_offset(0).await;
    let target = clock_cluster::TestCluster::start(1, &[]).await;
    target.restart_with_offset(86_400).await;
    target.set_client_offset(0);
    assert_line_is_refused(&target, &restore, "the clocks disagree");
}

#[tokio::test]
async fn restore_of_an_earlier_backup_accepts_deleted_keys_but_no_cancelled_id() {
    let [used, cancelled] = [(); 2].map(|()| clock_cluster::TestCluster::start(1, &[]));
    let (used, cancelled) = (used.await, cancelled.await);
    let request_id = create_request_id(-5, 600);
    used.run_successfully(&format!("put probe 1 --request-id {request_id}"));
    used.run_successfully("del probe");
    assert_eq!(cancelled.run_line(&format!("resolve seats {request_id}")).1["status"], "cancelled");
    let (_source, restore, booking) = create_backup_with_offset(0).await;
    used.run_successfully(&restore);
    assert_eq!(used.run_line(&booking).1["status"], "id_expired");
    assert_line_is_refused(&cancelled, &restore, &request_id);
}

/// Checks that a backup without expired IDs is refused while the clocks of the target and of the command line are wrong by
/// these offsets. Then corrects them, restores it, and checks that a removed ID does not execute.
async fn restore_under_slow_clocks(node_offset_s: i64, client_offset_s: i64) {
    let (source, booking) = write_and_remove_long_lived_id().await;
    let restore = create_backup(Second, &source).await;
    let target = clock_cluster::TestCluster::start(1, &[]).await;
    target.restart_with_offset(node_offset_s).await;
    target.set_client_offset(client_offset_s);
    assert_line_is_refused(&target, &restore, "the clocks disagree");
    target.restart_with_offset(0).await;
    target.run_successfully(&restore);
    target.run_successfully("add generated 1");
    let booking = booking.replace("--json", "");
    wait_until("the retry has a result", async || {
        target.run_line(&booking).1["status"].is_string()
    })
    .await;
    assert_eq!(target.run_successfully("get seats")["value"], "1", "the retry applies again");
}

#[tokio::test]
async fn removed_id_does_not_execute_after_a_restore_into_a_target_with_slow_clocks() {
    restore_under_slow_clocks(-86_400, 0).await;
}

#[tokio::test]
async fn removed_id_does_not_execute_after_a_restore_while_every_clock_is_minutes_behind() {
    restore_under_slow_clocks(-600, -600).await;
}

#[tokio::test]
async fn removed_id_does_not_execute_after_a_restore_while_every_clock_is_a_day_behind() {
    restore_under_slow_clocks(-86_400, -86_400).await;
}

#[tokio::test]
async fn restore_of_an_earlier_backup_names_the_required_cluster_version() {
    let (source, _) = write_and_remove_long_lived_id().await;
    let restore = create_backup(Second, &source).await;
    for (release, version) in [(Second, 2), (Previous, 3)] {
        let text = format!("needs cluster version 4, and the cluster has version {version}");
        assert_refused(Current, &release.start_cluster(1, &[]).await, &restore, &text).await;
    }
}

/// Version 3 decodes the open cutoff of the salvage's trace, but takes it for a time in 1970.
#[tokio::test]
async fn restore_of_an_open_cutoff_into_version_3_is_refused() {
    let (source, _) = write_and_remove_long_lived_id().await;
    let (restore, target) = (create_salvage(&source).await, Previous.start_cluster(1, &[]).await);
    assert_refused(Current, &target, &restore, "needs cluster version 4").await;
}

#[tokio::test]
async fn only_a_backup_with_fingerprints_is_refused_by_version_3() {
    let source = Current.start_cluster(1, &[]).await;
    Current.run_line(&source, "add seats 1 --request-id booking").await;
    Current.run_line(&source, "backup before").await;
    Current.run_line(&source, "request-id remove --all --older-than 0s").await;
    let (restore, target) =
        (create_backup(Current, &source).await, Previous.start_cluster(1, &[]).await);
    assert_refused(Current, &target, &restore, "needs cluster version 4").await;
    let path = source.get_layout().get_directory().join("before");
    Current.run_line(&target, &format!("restore {}", path.display())).await;
}
