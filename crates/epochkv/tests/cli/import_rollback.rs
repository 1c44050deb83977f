//! Resumes an import after a rollback: the return of its cluster to an older copy of the data directory.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use super::runner::{Runner, create_counter_csv, run_command};
use crate::common;

/// At 10 records per second, the import lasts far longer than `common::TIMEOUT`.
const RECORD_COUNT: usize = 5_000;
const CHECKPOINT_NAME: &str = "a.csv.progress";

fn read_checkpoint(runner: &Runner) -> Value {
    let text = fs::read(runner.get_path(CHECKPOINT_NAME));
    text.map_or(Value::Null, |text| serde_json::from_slice(&text).unwrap())
}

/// Kills an import of `a.csv` once its checkpoint has finished records.
async fn interrupt_import(runner: &Runner, mode: &str) {
    runner.write_file("a.csv", create_counter_csv(RECORD_COUNT));
    let mut import =
        runner.create_command(format!("import a.csv --max-rate 10 {mode}")).spawn().unwrap();
    let is_saved = async || read_checkpoint(runner)["finished_count"].as_u64() > Some(0);
    common::wait_until("the checkpoint has finished records", is_saved).await;
    import.kill().unwrap();
    import.wait().unwrap();
}

fn start_node(runner: &Runner) {
    runner.run_line("fault start 1", 0);
    runner.run_line("cluster status --wait 1m", 0);
    runner.run_line("get absent --timeout 1m", 1);
}

/// Interrupts an import, and returns the cluster to its state before that import.
async fn roll_back_import(runner: &Runner, mode: &str) {
    let data_directory = runner.cluster.load_cluster_file().unwrap().nodes.remove(0).data_dir;
    let copy_directory = runner.get_path("copy");
    runner.run_line("fault stop 1", 0);
    run_command(Command::new("cp").arg("-rT").arg(&data_directory).arg(&copy_directory), 0);
    start_node(runner);
    interrupt_import(runner, mode).await;
    runner.run_line("fault wipe 1", 0);
    runner.cluster.remove_markers().await.unwrap();
    run_command(Command::new("cp").arg("-rT").arg(&copy_directory).arg(&data_directory), 0);
    start_node(runner);
}

/// Starts a cluster whose absent keys have a version above 0.
async fn start_restored_cluster() -> Runner {
    let (source, runner) = (Runner::start(1).await, Runner::start(1).await);
    source.run_line("backup backup", 0);
    runner.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    runner
}

/// Converts the checkpoint to the format of release 0.2.0.
fn downgrade_checkpoint(runner: &Runner) {
    let saved = read_checkpoint(runner);
    let content = json!({"identity": saved["identity"], "finished_count": saved["finished_count"]});
    runner.write_file(CHECKPOINT_NAME, content.to_string());
}

/// Checks that the import is refused without a write, and that the error's remedy imports every record.
fn assert_refusal_and_remedy(runner: &Runner, mode: &str) {
    let (line, initial_export) = (format!("import a.csv {mode}"), runner.run_line("export", 0));
    let output = runner.run_line(&line, 3);
    output.assert_error_contains("the cluster has lost writes");
    output.assert_error_contains("a.csv.progress to import every record again");
    assert!(runner.run_line("export", 0).stdout == initial_export.stdout);
    fs::remove_file(runner.get_path(CHECKPOINT_NAME)).unwrap();
    runner.run_line(&line, 0);
    assert!(runner.run_line("export", 0).stdout == create_counter_csv(RECORD_COUNT).as_bytes());
}

#[tokio::test]
async fn import_is_refused_after_a_rollback_of_overwritten_keys() {
    let runner = Runner::start(1).await;
    runner.write_file("b.csv", create_counter_csv(RECORD_COUNT).replace(",500,", ",400,"));
    runner.run_line("import b.csv", 0);
    roll_back_import(&runner, "--overwrite").await;
    assert_refusal_and_remedy(&runner, "--overwrite");
}

#[tokio::test]
async fn import_is_refused_after_a_rollback_of_a_restored_cluster() {
    let runner = start_restored_cluster().await;
    roll_back_import(&runner, "").await;
    assert_refusal_and_remedy(&runner, "");
}

#[tokio::test]
async fn import_with_a_checkpoint_of_an_earlier_release_is_refused_after_a_rollback() {
    let runner = Runner::start(1).await;
    runner.run_line("put cap/000000 500", 0);
    roll_back_import(&runner, "").await;
    downgrade_checkpoint(&runner);
    assert_refusal_and_remedy(&runner, "");
}

#[tokio::test]
async fn import_resumes_after_deletes_of_finished_keys() {
    let runner = Runner::start(1).await;
    interrupt_import(&runner, "").await;
    let observed_index = read_checkpoint(&runner)["observed_version"]["index"].as_u64().unwrap();
    let mut expected = create_counter_csv(RECORD_COUNT);
    for index in [0, observed_index] {
        runner.run_line(format!("del cap/{index:06}"), 0);
        expected = expected.replace(&format!("cap/{index:06},500,\n"), "");
    }
    runner.run_line("import a.csv", 0);
    assert!(runner.run_line("export", 0).stdout == expected.as_bytes());
}

/// A read of every finished key could outlast the request ID of the started block.
#[tokio::test]
async fn resumed_import_reads_only_a_sample_of_its_finished_keys() {
    let runner = Runner::start(1).await;
    runner.write_file("b.csv", create_counter_csv(RECORD_COUNT).replace(",500,", ",400,"));
    runner.run_line("import b.csv", 0);
    interrupt_import(&runner, "").await;
    let identity = &read_checkpoint(&runner)["identity"];
    let content = json!({"identity": identity, "finished_count": RECORD_COUNT - 1});
    runner.write_file(CHECKPOINT_NAME, content.to_string());
    let address = runner.cluster.load_cluster_file().unwrap().nodes.remove(0).http;
    let count_reads = async || {
        let metrics = common::fetch_metrics(&address).await;
        let series = r#"epochkv_request_duration_seconds_count{operation="read"} "#;
        metrics.lines().find_map(|line| line.strip_prefix(series)?.parse::<usize>().ok()).unwrap()
    };
    let initial_count = count_reads().await;
    runner.run_line("import a.csv", 0);
    let read_count = count_reads().await - initial_count;
    assert!((100..RECORD_COUNT / 2).contains(&read_count), "read_count {read_count}");
}

/// An expected failure: without `observed_version`, a lost key with a version above 0 equals a deleted one.
#[tokio::test]
#[should_panic(expected = "the import succeeds without its first record")]
async fn import_with_a_checkpoint_of_an_earlier_release_detects_a_rollback_of_a_restored_cluster() {
    let runner = start_restored_cluster().await;
    roll_back_import(&runner, "").await;
    downgrade_checkpoint(&runner);
    let [is_imported, has_first_key] = ["import a.csv --uncertain-records write", "get cap/000000"]
        .map(|line| runner.create_command(line).output().unwrap().status.success());
    assert!(!is_imported || has_first_key, "the import succeeds without its first record");
}

/// An expected failure: a write after the rollback gives the key its `observed_version` again.
#[tokio::test]
#[should_panic(expected = "the import succeeds without its first record")]
async fn overwriting_import_detects_a_rollback_after_a_write_to_the_observed_key() {
    let runner = Runner::start(1).await;
    runner.write_file("b.csv", create_counter_csv(RECORD_COUNT).replace(",500,", ",400,"));
    runner.run_line("import b.csv", 0);
    roll_back_import(&runner, "--overwrite").await;
    let observed_index = read_checkpoint(&runner)["observed_version"]["index"].as_u64().unwrap();
    runner.run_line(format!("put cap/{observed_index:06} 399"), 0);
    let output = runner.create_command("import a.csv --overwrite").output().unwrap();
    assert!(
        !output.status.success() || runner.run_line("get cap/000000", 0).get_text() == "500",
        "the import succeeds without its first record"
    );
}
