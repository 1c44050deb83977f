//! Backups and salvages refuse an unfinished restore, and states of two histories or of two moments.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Once;

use epochkv_bulk_data::{ProgressReporter, create_backup, restore_backup};
use epochkv_consensus::NodeId;
use serde_json::json;

use super::backup_chains::read_export;
use super::import_export::{start_copy, start_original};
use super::import_rollback::{roll_back_after, start_node};
use super::runner::{Runner, run_command};
use crate::common::wait_until;
use crate::open_backup;

/// Calls a function at the first report of an activity.
pub struct ActivityHook<F>(pub &'static str, pub Once, pub F);

impl<F: Fn() + Sync> ProgressReporter for ActivityHook<F> {
    fn report_progress(&self, activity: &'static str, _: u64, _: u64) {
        if activity == self.0 {
            self.1.call_once(&self.2);
        }
    }

    fn report_notice(&self, _: &str) {}
}

fn get_data_directory(runner: &Runner, node: u32) -> PathBuf {
    runner.cluster.get_layout().get_data_directory(NodeId(node))
}

/// Copies the data directory of `node`, which writes nothing meanwhile, to `name`.
fn copy_data_directory(runner: &Runner, node: u32, name: &str) {
    let paths = [get_data_directory(runner, node), runner.get_path(name)];
    _ = fs::remove_dir_all(&paths[1]);
    run_command(Command::new("cp").arg("-rT").args(paths), 0);
}

/// Like [`copy_data_directory`], for a running node.
fn take_disk_snapshot(runner: &Runner, node: u32, name: &str) {
    runner.run_line(format!("fault pause {node}"), 0);
    copy_data_directory(runner, node, name);
    runner.run_line(format!("fault resume {node}"), 0);
}

#[tokio::test]
async fn restore_without_deadlines_is_reported_and_gives_no_backup_until_it_has_finished() {
    let (source, target) = (Runner::start(1).await, Runner::start(1).await);
    source.run_line("put key 1", 0);
    source.run_line("backup backup", 0);
    let hook = ActivityHook("restoring records", Once::new(), || {
        let status = target.run_json("cluster status", 1);
        assert_eq!(status["findings"][0]["kind"], "unfinished-restore", "{status}");
        target.run_line("backup partial", 3).assert_error_contains("a restore has not finished");
        take_disk_snapshot(&target, 1, "copy");
    });
    let (admin, backup) = (
        target.cluster.create_admin_client().unwrap(),
        open_backup(&source.get_path("backup")).await,
    );
    restore_backup(&admin, &backup, Default::default(), &hook).await.unwrap();
    let report = target.run_line("salvage copy -o salvaged", 1);
    assert!(report.get_text().contains("a restore had not finished"), "{}", report.get_text());
    target.run_line("cluster status --wait 1m", 0);
    target.run_line("backup whole", 0);
}

/// A backup opens at most 64 copies at a time, so the last ranges are copied after the restore.
#[tokio::test]
async fn backup_that_spans_a_restore_fails() {
    let (source, target) = (Runner::start(1).await, Runner::start(1).await);
    source.run_line("put a 1", 0);
    source.run_line("put z 1", 0);
    source.run_line("backup backup", 0);
    target.run_line(
        format!(
            "range split {}",
            Vec::from_iter((0..80).map(|index| format!("m{index}"))).join(" ")
        ),
        0,
    );
    let hook = ActivityHook("copying ranges", Once::new(), || {
        target.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    });
    let admin = target.cluster.create_admin_client().unwrap();
    let error =
        create_backup(&admin, &target.get_path("partial").into(), None, &hook).await.unwrap_err();
    assert!(error.to_string().contains("a restore has"), "{error}");
}

#[tokio::test]
async fn renamed_copy_neither_extends_nor_removes_the_chains_of_the_original() {
    let original = start_original().await;
    original.run_line("put key original", 0);
    let series = original.get_path("series");
    let line = format!("backup {} --series --keep-chains 1", series.display());
    let base = original.run_json(&line, 0)["location"].take();
    let base = base.as_str().unwrap();
    let copy = start_copy(&original).await;
    for options in ["", "--full-every 0s"] {
        copy.run_line(format!("{line} {options}"), 3)
            .assert_error_contains("cluster_name \"original\"");
    }
    copy.run_line(format!("backup next --base {base}"), 3).assert_error_contains("may be a copy");
    assert_eq!(
        original.run_json("restore series --dry-run", 0)["source"]["cluster_name"],
        "original"
    );
    copy.run_line(format!("{line} --take-over"), 0);
    copy.run_line(format!("{line} --full-every 0s"), 0);
    assert_eq!(fs::read_dir(series).unwrap().count(), 2);
    assert_eq!(
        read_export(&original, &format!("--from-backup {base}")),
        "key,value,encoding\nkey,original,"
    );
}

/// The original has not run since it was copied, so only the name distinguishes it from an older state of the copy.
#[tokio::test]
async fn salvage_refuses_two_cluster_names_without_a_stated_rename() {
    let runner = start_original().await;
    runner.run_line("fault stop 1", 0);
    copy_data_directory(&runner, 1, "original");
    runner.set_cluster_name("copy");
    start_node(&runner);
    runner.run_line("fault stop 1", 0);
    let line = format!("salvage original {} -o salvaged", get_data_directory(&runner, 1).display());
    runner.run_line(&line, 3).assert_error_contains("differ in cluster_name");
    runner.run_line(format!("{line} --renamed-from original"), 0);
    assert_eq!(runner.run_json("restore salvaged --dry-run", 0)["source"]["cluster_name"], "copy");
}

#[tokio::test]
async fn salvage_refuses_a_directory_that_a_return_to_a_copy_has_discarded() {
    let runner = Runner::start(1).await;
    roll_back_after(&runner, async {
        runner.run_line("put key discarded", 0);
        runner.run_line("fault stop 1", 0);
        copy_data_directory(&runner, 1, "discarded");
    })
    .await;
    runner.run_line("put key kept", 0);
    runner.run_line("fault stop 1", 0);
    copy_data_directory(&runner, 1, "latest");
    for directories in ["discarded latest", "latest copy discarded"] {
        runner
            .run_line(format!("salvage {directories} -o salvaged"), 3)
            .assert_error_contains("different histories: their epochs");
    }
    runner.run_line("salvage copy latest -o salvaged", 0);
    assert_eq!(read_export(&runner, "--from-backup salvaged"), "key,value,encoding\nkey,kept,");
}

/// Starts two nodes with eight ranges of one replica, and copies node 2 to `earlier`.
async fn start_and_copy_second_node() -> Runner {
    let runner = Runner::start(2).await;
    runner.run_line("range split b c d e f g h", 0);
    wait_until("the ranges are balanced", async || {
        let ranges = runner.run_json("range list", 0);
        ranges.as_array().unwrap().iter().filter(|range| range["members"] == json!([2])).count()
            == 4
    })
    .await;
    runner.run_line("cluster verify", 0);
    take_disk_snapshot(&runner, 2, "earlier");
    runner
}

/// One in each range of [`start_and_copy_second_node`].
const KEYS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

/// Sets all [`KEYS`] to `value` in one transaction, whose request ID is also `value`.
fn put_all_keys(runner: &Runner, value: &str) {
    let operations = KEYS.map(|key| json!({"op": "put", "key": key, "value": value}));
    runner.write_file("transaction.json", json!(operations).to_string());
    runner.run_line(format!("txn transaction.json --request-id {value} --timeout 1m"), 0);
}

/// Node 1 has a transaction that the copy of node 2 lacks, and later writes on its keys and on others.
#[tokio::test]
async fn salvage_of_directories_from_different_moments_reverts_a_partial_transaction() {
    let runner = start_and_copy_second_node().await;
    put_all_keys(&runner, "first");
    wait_until("node 2 has logged the outcome of the first transaction", async || {
        _ = fs::remove_dir_all(runner.get_path("half"));
        take_disk_snapshot(&runner, 2, "earlier");
        runner.run_line("salvage earlier -o half", 1);
        read_export(&runner, "--from-backup half").matches(",first,").count() == 4
    })
    .await;
    put_all_keys(&runner, "second");
    runner.run_line("put a third", 0);
    KEYS.iter().for_each(|key| _ = runner.run_line(format!("put {key}/other kept"), 0));
    wait_until("node 1 has logged the outcome of the second transaction", async || {
        _ = fs::remove_dir_all(runner.get_path("partial"));
        take_disk_snapshot(&runner, 1, "later");
        let line = "salvage later earlier -o partial";
        runner.create_command(line).output().unwrap().status.code() == Some(1)
            && read_export(&runner, "--from-backup partial").contains(",second,")
    })
    .await;

    let report =
        runner.run_json("salvage later earlier -o whole --roll-back-partial-transactions", 1);
    assert_eq!(report["reverted_key_count"], 4, "{report}");
    assert!(report["rollback_notice"].as_str().unwrap().contains("Reverted keys: 4."), "{report}");
    assert_eq!(report["reverted_keys"].as_array().unwrap().len(), 4, "{report}");
    let target = Runner::start(1).await;
    let line = format!("restore {}", runner.get_path("whole").display());
    target.run_line(&line, 3).assert_error_contains("--accept-data-loss");
    target.run_line(format!("{line} --accept-data-loss"), 0);
    let read_values = || KEYS.map(|key| target.run_json(format!("get {key}"), 0)["value"].take());
    assert_eq!(read_values(), ["first"; 8]);
    assert_eq!(read_export(&target, "").matches("/other,kept").count(), 4);
    // Only the transaction that the backup has keeps its request records.
    put_all_keys(&target, "second");
    put_all_keys(&target, "first");
    assert_eq!(read_values(), ["second"; 8]);
}

/// Salvages a new copy of node 1 and the `earlier` one of node 2 to `mixed`.
async fn wait_until_salvage_is_partial(runner: &Runner) {
    wait_until("the transaction has settled on node 1, and the salvage reports it", async || {
        _ = fs::remove_dir_all(runner.get_path("mixed"));
        take_disk_snapshot(runner, 1, "later");
        let output = runner.create_command("salvage later earlier -o mixed").output().unwrap();
        output.status.code() == Some(1)
            && String::from_utf8_lossy(&output.stdout).contains("applied on only some of its keys")
    })
    .await;
}

/// The only directory of node 2's ranges lacks a transaction, like a lagging survivor. The ranges of node 1 are intact.
#[tokio::test]
async fn salvage_keeps_the_writes_of_intact_ranges_after_a_partial_transaction() {
    let runner = start_and_copy_second_node().await;
    put_all_keys(&runner, "partial");
    KEYS.iter().for_each(|key| _ = runner.run_line(format!("put {key} acknowledged"), 0));
    wait_until_salvage_is_partial(&runner).await;
    assert_eq!(read_export(&runner, "--from-backup mixed").matches(",acknowledged,").count(), 4);
    let report = runner.run_json("salvage later earlier -o reported", 1);
    assert_eq!(report["reverted_key_count"], 0, "{report}");
    let notice = report["rollback_notice"].as_str().unwrap();
    assert!(notice.contains("--roll-back-partial-transactions tries"), "{notice}");
}

/// The copy of node 1 has a write after an unsettled transaction, which the copy of node 2 lacks.
#[tokio::test]
async fn salvage_with_a_write_after_a_missing_part_needs_latest_directories() {
    let runner = start_and_copy_second_node().await;
    let ranges = runner.run_json("range list", 0);
    let [first_key, second_key] = [1, 2].map(|node| {
        let mut ranges = ranges.as_array().unwrap().iter();
        KEYS[ranges.position(|range| range["members"] == json!([node])).unwrap()]
    });
    let operations =
        [first_key, second_key].map(|key| json!({"op": "put", "key": key, "value": "1"}));
    runner.write_file("transaction.json", json!(operations).to_string());
    // After the next `Settle` of node 1, the salvage reports a partial transaction instead.
    wait_until("a copy of node 1 lacks the outcome of the transaction", async || {
        take_disk_snapshot(&runner, 2, "earlier");
        runner.run_line("txn transaction.json --timeout 1m", 0);
        runner.run_line(format!("put {first_key} queued --timeout 1m"), 0);
        take_disk_snapshot(&runner, 1, "later");
        _ = fs::remove_dir_all(runner.get_path("unstated"));
        let report = runner.run_line("salvage later earlier -o unstated", 1);
        report.get_text().contains("the results on the ambiguous keys")
    })
    .await;
    let report = runner.run_json("salvage later earlier -o reported", 1);
    let keys = [first_key.min(second_key), first_key.max(second_key)];
    assert_eq!(report["ambiguous_keys"], json!(keys.map(|key| json!({"key": key}))), "{report}");
    assert!(report["notice"].as_str().unwrap().contains("--latest-directories"), "{report}");
    let incomplete_keys =
        runner.run_json("restore reported --dry-run", 0)["incomplete_keys"].take();
    assert_eq!(incomplete_keys.as_array().unwrap().len(), 2, "{incomplete_keys}");
    runner.run_line("salvage later earlier -o stated --latest-directories", 0);
    let export = read_export(&runner, "--from-backup reported");
    assert!(export.contains(&format!("{first_key},queued,")), "{export}");
    assert_eq!(export, read_export(&runner, "--from-backup stated"));
}

/// The salvage gets node 2 from before a transaction.
#[tokio::test]
async fn salvage_of_directories_from_different_moments_is_incomplete() {
    let runner = start_and_copy_second_node().await;
    put_all_keys(&runner, "1");
    wait_until_salvage_is_partial(&runner).await;
    assert_ne!(runner.run_json("restore mixed --dry-run", 0)["incomplete_keys"], json!([]));
    runner.run_line("fault kill 1 2", 0);
    let [first, second] = [1, 2].map(|node| get_data_directory(&runner, node));
    runner.run_line(format!("salvage {} {} -o whole", first.display(), second.display()), 0);

    // The missing keys of node 2 may explain the partial transaction, but two moments may too.
    let report = runner.run_line(format!("salvage later {} -o partial", first.display()), 1);
    assert!(report.get_text().contains("from different moments"), "{}", report.get_text());
    let incomplete_keys = runner.run_json("restore partial --dry-run", 0)["incomplete_keys"].take();
    assert_eq!(incomplete_keys, json!([{"start": "", "end": null}]));
    let line = format!("salvage {} -o latest --latest-directories", first.display());
    assert!(!runner.run_line(line, 1).get_text().contains("from different moments"));
}
