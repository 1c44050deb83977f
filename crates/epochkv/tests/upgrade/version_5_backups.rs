//! The restores and the backups that need cluster version 6. Each expected failure follows its control.

use std::process::Command;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use epochkv_bulk_data::{Backup, NoProgress, ProgressReporter, RestoreOptions, restore_backup};
use epochkv_client::CopyQuery;
use epochkv_consensus::NodeId;
use epochkv_kv::{QueueSummary, SnapshotQuery};

use crate::common::connect_client;
use crate::releases::Release::{self, Current, V0_4_0};
use crate::scenario::TestCluster;

/// Runs `backup` on `target` when a restore starts to write its records.
struct BackupDuringRestore<'a> {
    target: &'a TestCluster,
    exit_code: OnceLock<Option<i32>>,
}

impl ProgressReporter for BackupDuringRestore<'_> {
    fn report_progress(&self, activity: &'static str, _: u64, _: u64) {
        if activity == "restoring records" {
            self.exit_code.get_or_init(|| {
                let (mut command, layout) =
                    (Command::new(Current.get_binary()), self.target.get_layout());
                command.env_clear().env("EPOCHKV_CLUSTER", layout.get_cluster_path());
                command.current_dir(layout.get_directory()).args(["backup", "partial"]);
                command.output().unwrap().status.code()
            });
        }
    }

    fn report_notice(&self, _: &str) {}
}

async fn check_unfinished_restore_gives_no_backup(release: Release) {
    let (source, target) =
        (Current.start_cluster(1, &[]).await, release.start_cluster(1, &[]).await);
    Current.run_line(&source, "put key 1").await;
    Current.run_line(&source, "backup backup").await;
    let location = source.get_layout().get_directory().join("backup").into();
    let backup = Backup::open(&location, &Default::default(), &NoProgress).await.unwrap();
    let options = RestoreOptions { accepts_earlier_version: true, ..Default::default() };
    let reporter = BackupDuringRestore { target: &target, exit_code: OnceLock::new() };
    let admin = target.create_admin_client().unwrap();
    restore_backup(&admin, &backup, options, &reporter).await.unwrap();
    let exit_code = reporter.exit_code.into_inner().expect("the restore has reported its records");
    assert_ne!(exit_code, Some(0), "the unfinished restore has been backed up");
    assert_eq!(exit_code, Some(3));
}

#[tokio::test]
async fn unfinished_restore_gives_no_backup() {
    check_unfinished_restore_gives_no_backup(Current).await;
}

/// An expected failure: version 5 has no mark for a restore.
#[tokio::test]
#[should_panic(expected = "the unfinished restore has been backed up")]
async fn unfinished_restore_into_version_5_gives_no_backup() {
    check_unfinished_restore_gives_no_backup(V0_4_0).await;
}

/// Pauses draining through a node that is not the range's coordinator, as a backup does that cannot reach that one.
async fn check_pause_reaches_the_coordinator(release: Release) {
    // Beyond the timeout of 8 s, and the second for which a drain usually waits.
    const MIN_PAUSE_DURATION: Duration = Duration::from_secs(11);
    const MAX_DRAIN_COUNT: u32 = 8;
    let cluster = release.start_cluster(3, &[]).await;
    let client = connect_client(&cluster, None).await;
    let admin = cluster.create_admin_client().unwrap();
    let range = admin.get_directory().await.unwrap().find_route(b"a").unwrap().range;
    let query = CopyQuery::Snapshot(SnapshotQuery { keys: Default::default(), records: None });
    let (mut drained_count, mut drain_count, mut unchanged_since) = (0, 0, Instant::now());
    let started_at = Instant::now();
    loop {
        assert!(
            started_at.elapsed() < Duration::from_secs(300),
            "the range gives no copy or no drain"
        );
        _ = client.transact().add_to_counter("a", 1).add_to_counter("b", 1).await;
        let Ok(summary) = cluster.get_node(NodeId(1)).open_copy(range, &query).await else {
            continue;
        };
        let count = summary.decode_queues::<QueueSummary>().unwrap().drained_count;
        if std::mem::replace(&mut drained_count, count) != count {
            (drain_count, unchanged_since) = (drain_count + 1, Instant::now());
        } else if count > 0 && unchanged_since.elapsed() > MIN_PAUSE_DURATION {
            return;
        }
        assert!(drain_count <= MAX_DRAIN_COUNT, "the coordinator keeps draining");
        if count > 0 {
            let coordinator = summary.epoch.get_member(summary.epoch.coordinator).node;
            let other_node = cluster.get_node(NodeId(if coordinator == NodeId(1) { 2 } else { 1 }));
            _ = other_node.set_drain_pause(1, true).await;
            _ = other_node.extend_drain_pause(1).await;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn pause_reaches_the_coordinator_through_another_replica() {
    check_pause_reaches_the_coordinator(Current).await;
}

/// An expected failure: no message of version 5 forwards a pause.
#[tokio::test]
#[should_panic(expected = "the coordinator keeps draining")]
async fn pause_at_version_5_reaches_the_coordinator_through_another_replica() {
    check_pause_reaches_the_coordinator(V0_4_0).await;
}
