//! Backups of clusters whose clocks are or were wrong.

use std::path::Path;

use epochkv_client::get_unix_ms;
use serde_json::Value;
use tempfile::TempDir;

use super::cluster::{TestCluster, YEAR_S, create_request_id, find_booking_record};
use crate::common::wait_until;

/// Restores the backup at `path` into a new cluster, and checks that new IDs work there.
async fn restore_backup(path: &Path) -> TestCluster {
    let target = TestCluster::start(1, &[]).await;
    target.run_successfully(&format!("restore {}", path.display()));
    target.run_successfully("add generated 1");
    target.run_successfully(&format!("add own 1 --request-id {}", create_request_id(0, 600)));
    target
}

#[tokio::test]
async fn id_that_a_settled_jump_has_expired_stays_expired_after_two_restores() {
    let source = TestCluster::start(1, &["clock_settling_ms=500"]).await;
    let booking = format!("add counter 1 --request-id {}", create_request_id(0, 86_400));
    source.run_successfully(&booking);
    source.set_all_offsets(90_000);
    wait_until("the record is deleted", async || source.count_request_records() == 0).await;
    source.set_all_offsets(0);

    let directory = TempDir::new().unwrap();
    let [backup, salvaged, second] =
        ["backup", "salvaged", "second"].map(|name| directory.path().join(name));
    source.run_successfully(&format!("backup {}", backup.display()));
    source.local.kill_nodes(&source.nodes).await.unwrap();
    let data = source.local.get_layout().get_data_directory(source.nodes[0]);
    source.run_successfully(&format!("salvage {} -o {}", data.display(), salvaged.display()));
    restore_backup(&backup).await.run_successfully(&format!("backup {}", second.display()));
    for path in [backup, salvaged, second] {
        let target = restore_backup(&path).await;
        assert_eq!(target.run_line(&booking).1["status"], "id_expired", "{path:?}");
        assert_eq!(target.run_successfully("get counter")["value"], "1");
    }
}

/// The offset of the content of a snapshot's first chunk, which holds the epoch; see `docs/internals/storage.md`.
const FIRST_CHUNK_OFFSET: usize = 64 + 12;
/// An offset in a snapshot's header, without which no chunk is used.
const FILE_HEADER_OFFSET: usize = 20;

/// Returns an offset in the request record of the key `counter` that precedes that of `permanent-booking`. Records are
/// sorted by their expiry, and a chunk can end between the two.
fn find_record_before_booking(content: &[u8]) -> usize {
    let (earlier, key) = (&content[..find_booking_record(content)], b"counter");
    let offsets = (0..earlier.len()).filter(|&offset| earlier[offset..].starts_with(key));
    match Vec::from_iter(offsets)[..] {
        [_key_record_offset, request_record_offset] => request_record_offset,
        ref offsets => panic!("expected the key in two records, but its offsets are {offsets:?}"),
    }
}

/// Damages the snapshot of `source` as [`TestCluster::damage_snapshot`] does, and restores a salvage of the directory.
async fn restore_damaged_snapshot(
    source: &TestCluster,
    find_offset: impl Fn(&[u8]) -> usize,
) -> TestCluster {
    source.damage_snapshot(find_offset).await;
    source.restore_incomplete_salvage().await
}

#[tokio::test]
async fn id_that_a_jump_has_expired_stays_expired_after_the_loss_of_a_snapshots_epoch() {
    let source = TestCluster::start(1, &["clock_settling_ms=500", "max_log_bytes=262144"]).await;
    source.set_all_offsets(YEAR_S);
    let booking = format!("add counter 1 --request-id {}", create_request_id(YEAR_S, 600));
    wait_until("the ID is applied", async || source.run_line(&booking).0 == 0).await;
    source.set_all_offsets(YEAR_S + 90_000);
    wait_until("the record is deleted", async || source.count_request_records() == 0).await;

    source.truncate_log().await;
    source.set_client_offset(0);
    let target = restore_damaged_snapshot(&source, |_| FIRST_CHUNK_OFFSET).await;
    target.set_all_offsets(YEAR_S);
    assert_eq!(target.run_line(&booking).1["status"], "id_expired");
    assert_eq!(target.run_successfully("get counter")["value"], "1");
}

#[tokio::test]
async fn id_whose_record_was_in_a_damaged_chunk_is_expired_after_a_salvage() {
    let source = TestCluster::start(1, &["max_log_bytes=262144"]).await;
    let booking = format!("add counter 1 --request-id {}", create_request_id(-2, 86_400));
    source.run_successfully(&booking);
    source.run_successfully("add counter 1 --request-id permanent-booking");

    source.truncate_log().await;
    source.damage_snapshot(find_record_before_booking).await;
    let target = restore_damaged_snapshot(&source, find_booking_record).await;
    assert_eq!(target.run_line(&booking).1["status"], "id_expired");
    let resolution = target.run_line("resolve counter permanent-booking").1;
    assert_eq!(resolution["status"], "id_expired", "{resolution}");
    assert_eq!(target.run_successfully("get counter")["value"], "2");
}

#[tokio::test]
async fn logged_retry_is_not_applied_to_a_snapshot_that_has_lost_its_record() {
    let source = TestCluster::start(1, &["max_log_bytes=262144"]).await;
    let booking = format!("add counter 1 --request-id {}", create_request_id(-2, 86_400));
    source.run_successfully(&booking);
    source.run_successfully("add counter 1 --request-id permanent-booking");
    source.truncate_log().await;
    source.run_successfully(&booking);
    source.run_successfully("resolve counter permanent-booking");

    source.damage_snapshot(find_record_before_booking).await;
    let target = restore_damaged_snapshot(&source, find_booking_record).await;
    assert_eq!(target.run_successfully("get counter")["value"], "2");
    let resolution = target.run_line("resolve counter permanent-booking").1;
    assert_ne!(resolution["status"], "cancelled", "{resolution}");
}

#[tokio::test]
async fn ids_of_missing_keys_are_expired_after_a_salvage() {
    let source = TestCluster::start(1, &["max_log_bytes=262144"]).await;
    source.run_successfully("range split m");
    let booking = format!("add counter 1 --request-id {}", create_request_id(-2, 86_400));
    source.run_successfully(&booking);
    source.run_successfully("add counter 1 --request-id permanent-booking");
    source.truncate_log().await;

    let target = restore_damaged_snapshot(&source, |_| FILE_HEADER_OFFSET).await;
    assert_eq!(target.run_line(&booking).1["status"], "id_expired");
    assert_eq!(target.run_line("resolve counter permanent-booking").1["status"], "id_expired");
}

#[tokio::test]
async fn permanent_id_whose_record_was_in_a_damaged_chunk_is_not_applied_again() {
    let source = TestCluster::start(1, &["max_log_bytes=262144"]).await;
    let booking = "add counter 1 --request-id permanent-booking";
    source.run_successfully(booking);
    source.truncate_log().await;

    let target = restore_damaged_snapshot(&source, find_booking_record).await;
    let (_, output) = target.run_line(booking);
    assert_eq!(target.run_successfully("get counter")["value"], "1", "the retry is applied");
    assert!(output.to_string().contains("request-id reopen"), "{output}");
    target.run_successfully("request-id reopen --prefix counter");
    target.run_successfully("add counter 1 --request-id later-booking");
}

/// The three clocks agree, and a cutoff from any of them would be a day before the lost ID's time.
#[tokio::test]
async fn restore_takes_no_cutoff_from_equally_slow_clocks() {
    let source = TestCluster::start(1, &["max_log_bytes=262144"]).await;
    source
        .run_successfully(&format!("add counter 1 --request-id {}", create_request_id(0, 86_400)));
    source.run_successfully("add counter 1 --request-id permanent-booking");
    source.truncate_log().await;
    source.damage_snapshot(find_booking_record).await;
    source.set_client_offset(-86_400);
    let layout = source.local.get_layout();
    let (data, path) =
        (layout.get_data_directory(source.nodes[0]), layout.get_directory().join("salvaged"));
    assert_eq!(source.run_line(&format!("salvage {} -o {}", data.display(), path.display())).0, 1);

    let target = TestCluster::start(1, &[]).await;
    target.restart_with_offset(-86_400).await;
    let (cutoff, consent) = ("--expire-ids-before", "--accept-data-loss");
    for (options, expected) in
        [("", cutoff), (consent, cutoff), (&format!("{cutoff} 2020-01-01T00:00:00Z"), consent)]
    {
        let (status, output) = target.run_line(&format!("restore {} {options}", path.display()));
        assert!(status == 3 && output.to_string().contains(expected), "{status}: {output}");
    }
    assert_eq!(target.run_line("get counter").1["version"], 0);
    let report = target.run_successfully(&format!("restore {} --dry-run", path.display()));
    assert_eq!(report["incomplete_keys"], serde_json::json!([{"start": "", "end": null}]));
}

#[tokio::test]
async fn backup_during_a_forward_jump_can_be_restored() {
    let source = TestCluster::start(1, &[]).await;
    let booking = format!("add counter 1 --request-id {}", create_request_id(0, 86_400));
    let result = source.run_successfully(&booking);
    source.set_node_offsets(&source.nodes, YEAR_S);
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("backup");
    wait_until("a backup ends in the future", async || {
        _ = std::fs::remove_dir_all(&path);
        source.run_successfully(&format!("backup {}", path.display()));
        let manifest = std::fs::read(path.join("manifest.json")).unwrap();
        let manifest: Value = serde_json::from_slice(&manifest).unwrap();
        manifest["manifest"]["finished_at_ms"].as_u64().unwrap() > get_unix_ms() + 3_600_000
    })
    .await;
    assert_eq!(restore_backup(&path).await.run_successfully(&booking), result);
}

#[tokio::test]
async fn write_with_a_slow_clock_just_after_a_backup_is_in_the_next_increment() {
    let source = TestCluster::start(3, &[]).await;
    let series = source.local.get_layout().get_directory().join("series");
    let line = format!("backup {} --series", series.display());
    source.run_successfully("put before 1");
    source.run_successfully(&line);
    // One node after another is an hour behind, until all are.
    for count in 1..=3 {
        source.set_node_offsets(&source.nodes[..count], -3_600);
        source.run_successfully(&format!("add counter 1 --request-id slow-{count}"));
        assert!(source.run_successfully(&line)["base"].is_string());
        let export = format!("export --from-backup {} --prefix counter", series.display());
        assert_eq!(source.run_successfully(&export)["value"], count.to_string());
    }
}
