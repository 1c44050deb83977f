//! Restores into a cluster that has answered a request ID of the backup's source.

use std::path::{Path, PathBuf};
use std::sync::Once;

use epochkv_bulk_data::{ProgressReporter, restore_backup};
use epochkv_client::{Operation, WriteResult, WriteStatus};
use epochkv_kv::RestoredRecord;

use super::cluster::{TestCluster, create_request_id};
use crate::common::{connect_client, wait_until};

const REFUSED: i32 = 3;

/// Runs `resolve` once, when the restore has checked the target and raised its version floor.
struct ConcurrentResolve<'a> {
    target: &'a TestCluster,
    request_id: &'a str,
    once: Once,
}

impl ProgressReporter for ConcurrentResolve<'_> {
    fn report_progress(&self, _: &'static str, _: u64, _: u64) {
        if self.target.run_line("get absent").1["version"] != 0 {
            self.once.call_once(|| cancel_id(self.target, self.request_id));
        }
    }

    fn report_notice(&self, _: &str) {}
}

fn cancel_id(target: &TestCluster, request_id: &str) {
    assert_eq!(target.run_line(&format!("resolve seats {request_id}")).1["status"], "cancelled");
}

fn create_backup(source: &TestCluster) -> PathBuf {
    let path = source.local.get_layout().get_directory().join("backup");
    source.run_successfully(&format!("backup {}", path.display()));
    path
}

/// Checks that the restore of `backup` fails if the target cancels `request_id` before it or during it.
async fn assert_cancellation_fails_restore(backup: &Path, request_id: &str) {
    let target = TestCluster::start(1, &[]).await;
    cancel_id(&target, request_id);
    let (status, output) = target.run_line(&format!("restore {}", backup.display()));
    assert!(status == REFUSED && output.to_string().contains(request_id), "{status}: {output}");
    assert_eq!(target.run_line("get seats").1["version"], 0);

    let target = TestCluster::start(1, &[]).await;
    let resolve = ConcurrentResolve { target: &target, request_id, once: Once::new() };
    let admin = target.local.create_admin_client().unwrap();
    let error =
        restore_backup(&admin, &crate::open_backup(backup).await, Default::default(), &resolve)
            .await
            .unwrap_err();
    assert!(error.to_string().contains("key \"seats\""), "{error}");
}

/// Returns a cluster that has applied `request_id`, and has then removed it.
async fn write_and_remove_id(request_id: &str) -> TestCluster {
    let source = TestCluster::start(1, &[]).await;
    source.run_successfully(&format!("add seats 1 --request-id {request_id}"));
    source.run_successfully("request-id remove --all --older-than 0s");
    source
}

#[tokio::test]
async fn restore_fails_if_the_target_has_cancelled_an_id_with_a_fingerprint() {
    let source = write_and_remove_id("booking").await;
    let backup = create_backup(&source);
    assert_cancellation_fails_restore(&backup, "booking").await;

    let target = TestCluster::start(1, &[]).await;
    cancel_id(&target, "unrelated");
    target.run_line("resolve other booking");
    target.run_successfully(&format!("restore {}", backup.display()));
    assert_eq!(target.run_line("add seats 1 --request-id booking").1["status"], "id_expired");
}

#[tokio::test]
async fn restore_fails_if_the_target_has_cancelled_an_id_whose_fingerprint_was_dropped() {
    let source = write_and_remove_id("booking").await;
    source.drop_fingerprints().await;
    assert_cancellation_fails_restore(&create_backup(&source), "booking").await;
}

#[tokio::test]
async fn restore_fails_if_the_target_has_cancelled_a_removed_long_lived_id() {
    let request_id = create_request_id(-5, 86_400);
    let source = write_and_remove_id(&request_id).await;
    assert_cancellation_fails_restore(&create_backup(&source), &request_id).await;
}

#[tokio::test]
async fn restore_fails_if_the_target_has_cancelled_an_id_that_a_jump_has_expired() {
    let source = TestCluster::start(1, &["clock_settling_ms=500"]).await;
    let request_id = create_request_id(0, 86_400);
    source.run_successfully(&format!("add seats 1 --request-id {request_id}"));
    source.set_all_offsets(90_000);
    wait_until("the record is deleted", async || source.count_request_records() == 0).await;
    source.set_all_offsets(0);
    assert_cancellation_fails_restore(&create_backup(&source), &request_id).await;
}

/// Cluster version 1 stored a UUID as it was sent, and later versions store it in lower case.
#[tokio::test]
async fn restore_fails_if_the_target_has_cancelled_a_uuid_in_another_letter_case() {
    let (source, request_id) =
        (TestCluster::start(1, &[]).await, "f81d4fae-7dec-41d0-a765-00a0c91e6bf6");
    let result = WriteResult {
        status: WriteStatus::Applied,
        version: 1,
        was_present: false,
        counter: Some(1),
        previous_value: None,
    };
    let uppercase_id = request_id.to_uppercase().into();
    let record = RestoredRecord::Request { request_id: uppercase_id, fingerprint: 1, result };
    let client = connect_client(&source.local, None).await;
    client.write("seats", Operation::Restore(Box::new(record))).await.unwrap();
    assert_cancellation_fails_restore(&create_backup(&source), request_id).await;
}
