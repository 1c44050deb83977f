//! Resumes an import after a rollback: the return of its cluster to an older copy of the data directory.

use std::fs;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::proxy::DirectoryProxy;
use super::runner::{Runner, create_counter_csv, run_command};
use crate::common;

/// At 10 records per second, the import lasts far longer than `common::TIMEOUT`.
const RECORD_COUNT: usize = 5_000;
const CHECKPOINT_NAME: &str = "a.csv.progress";

fn read_checkpoint(runner: &Runner) -> Value {
    let text = fs::read(runner.get_path(CHECKPOINT_NAME));
    text.map_or(Value::Null, |text| serde_json::from_slice(&text).unwrap())
}

/// Starts an import of `record_count` records in `a.csv`, and returns once its checkpoint has finished records.
async fn start_import(runner: &Runner, record_count: usize, options: &str) -> Child {
    runner.write_file("a.csv", create_counter_csv(record_count));
    let import = runner.create_command(format!("import a.csv {options}")).spawn().unwrap();
    let is_saved = async || read_checkpoint(runner)["finished_count"].as_u64() > Some(0);
    common::wait_until("the checkpoint has finished records", is_saved).await;
    import
}

async fn interrupt_import(runner: &Runner, mode: &str) {
    let mut import = start_import(runner, RECORD_COUNT, &format!("--max-rate 10 {mode}")).await;
    import.kill().unwrap();
    import.wait().unwrap();
}

pub fn start_node(runner: &Runner) {
    runner.run_line("fault start 1", 0);
    runner.run_line("cluster status --wait 1m", 0);
    runner.run_line("get absent --timeout 1m", 1);
}

/// Interrupts an import, and returns the cluster to its state before that import.
async fn roll_back_import(runner: &Runner, mode: &str) {
    roll_back_after(runner, interrupt_import(runner, mode)).await;
}

/// Runs `action`, and returns the cluster to its state before that.
pub async fn roll_back_after<T>(runner: &Runner, action: impl Future<Output = T>) -> T {
    let data_directory = runner.cluster.load_cluster_file().unwrap().nodes.remove(0).data_dir;
    let copy_directory = runner.get_path("copy");
    runner.run_line("fault stop 1", 0);
    run_command(Command::new("cp").arg("-rT").arg(&data_directory).arg(&copy_directory), 0);
    start_node(runner);
    let result = action.await;
    runner.run_line("fault wipe 1", 0);
    runner.cluster.remove_markers().await.unwrap();
    run_command(Command::new("cp").arg("-rT").arg(&copy_directory).arg(&data_directory), 0);
    start_node(runner);
    result
}

/// Starts a cluster whose absent keys have a version above 0.
async fn start_restored_cluster() -> Runner {
    let (source, runner) = (Runner::start(1).await, Runner::start(1).await);
    source.run_line("backup backup", 0);
    runner.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    runner
}

/// Returns the key and the request ID of each receipt of the checkpoint.
fn list_receipts(runner: &Runner) -> Vec<(String, String)> {
    let parse_receipt = |receipt: &Value| {
        let key = serde_json::from_value(receipt["key"].clone()).unwrap();
        (String::from_utf8(key).unwrap(), receipt["request_id"].as_str().unwrap().to_owned())
    };
    read_checkpoint(runner)["receipts"].as_array().unwrap().iter().map(parse_receipt).collect()
}

/// Checks that the import is refused without a write, and that the error's remedy imports every record.
fn assert_refusal_and_remedy(runner: &Runner, mode: &str) {
    let (line, initial_export) = (format!("import a.csv {mode}"), runner.run_line("export", 0));
    // The first check must not store the receipt that it misses.
    runner.run_line(&line, 3);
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
    // The last finished key gets the version and the value that the import had given it.
    let last_index = read_checkpoint(&runner)["finished_count"].as_u64().unwrap() - 1;
    runner.run_line(format!("put cap/{last_index:06} 500"), 0);
    assert_refusal_and_remedy(&runner, "--overwrite");
}

#[tokio::test]
async fn import_is_refused_after_a_rollback_of_a_restored_cluster() {
    let runner = start_restored_cluster().await;
    roll_back_import(&runner, "").await;
    assert_refusal_and_remedy(&runner, "");
}

#[tokio::test]
async fn import_is_refused_after_a_rollback_of_one_range_of_a_block() {
    let runner = Runner::start(1).await;
    runner.run_line("range split cap/000030 cap/000060", 0);
    roll_back_import(&runner, "").await;
    let receipts = list_receipts(&runner);
    let keys = Vec::from_iter(receipts.iter().map(|(key, _)| key));
    assert_eq!(keys[..keys.len() - 1], ["cap/000029", "cap/000059"]);
    // The first and the last range get their receipts back, as if only the second had lost its writes.
    for (key, request_id) in [&receipts[0], &receipts[2]] {
        let result = runner.run_json(format!("resolve {key} {request_id}"), 1);
        assert_eq!(result["status"], "cancelled");
    }
    assert_refusal_and_remedy(&runner, "");
}

#[tokio::test]
async fn import_resumes_after_deletes_of_finished_keys_and_a_split() {
    let runner = Runner::start(1).await;
    runner.run_line("range split cap/000030", 0);
    interrupt_import(&runner, "").await;
    let mut expected = create_counter_csv(RECORD_COUNT);
    for key in ["cap/000000", &list_receipts(&runner)[0].0] {
        runner.run_line(format!("del {key}"), 0);
        expected = expected.replace(&format!("{key},500,\n"), "");
    }
    runner.run_line("range split cap/000050", 0);
    runner.run_line("import a.csv", 0);
    assert!(runner.run_line("export", 0).stdout == expected.as_bytes());
}

/// The rollback is in the second block, which is the last of the smaller file.
#[tokio::test]
async fn running_import_fails_after_a_rollback() {
    for record_count in [150, 151] {
        let runner = Runner::start(1).await;
        let start_and_pause = async {
            let import = start_import(&runner, record_count, "--max-rate 10").await;
            kill_process(Pid::from_child(&import), Signal::STOP).unwrap();
            import
        };
        let mut import = roll_back_after(&runner, start_and_pause).await;
        kill_process(Pid::from_child(&import), Signal::CONT).unwrap();
        assert_eq!(import.wait().unwrap().code(), Some(4));
        runner.run_line("import a.csv", 3).assert_error_contains("the cluster has lost writes");
    }
}

/// The cluster returns to the start of the only block, so it has every receipt.
#[tokio::test]
async fn running_import_repeats_a_block_that_a_rollback_has_lost() {
    let (runner, content) = (Runner::start(1).await, create_counter_csv(50));
    runner.write_file("a.csv", &content);
    let start_and_pause = async {
        let import = runner.create_command("import a.csv --max-rate 10").spawn().unwrap();
        let has_record = async || runner.run_line("export", 0).stdout.len() > 40;
        common::wait_until("the first records are written", has_record).await;
        kill_process(Pid::from_child(&import), Signal::STOP).unwrap();
        import
    };
    let mut import = roll_back_after(&runner, start_and_pause).await;
    for (key, request_id) in list_receipts(&runner) {
        runner.run_json(format!("resolve {key} {request_id}"), 1);
    }
    kill_process(Pid::from_child(&import), Signal::CONT).unwrap();
    assert!(import.wait().unwrap().success());
    assert!(runner.run_line("export", 0).stdout == content.as_bytes(), "records are missing");
}

/// The import's directory lacks the split, as it does until its next refresh.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn receipts_cover_the_ranges_of_a_split_during_their_block() {
    let runner = Runner::start(1).await;
    let node_address = runner.cluster.load_cluster_file().unwrap().nodes.remove(0).grpc;
    let proxy = DirectoryProxy::start(node_address).await;
    runner.write_file("a.csv", create_counter_csv(RECORD_COUNT));
    // After a timeout, the client would ask the node's own address for the directory.
    let line = format!("import a.csv --max-rate 10 --endpoints {} --timeout 1h", proxy.address);
    let mut import = runner.create_command(line).spawn().unwrap();
    common::wait_until("the first block starts", async || read_checkpoint(&runner).is_object())
        .await;
    proxy.stall_directory_calls();
    runner.run_line("range split cap/000030 cap/000060", 0);
    let is_saved = async || read_checkpoint(&runner)["finished_count"].as_u64() > Some(0);
    common::wait_until("the first block ends", is_saved).await;
    import.kill().unwrap();
    import.wait().unwrap();
    let keys = Vec::from_iter(list_receipts(&runner).into_iter().map(|(key, _)| key));
    assert_eq!(keys, ["cap/000029", "cap/000059", "cap/000099"]);
}
