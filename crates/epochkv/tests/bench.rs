//! `bench`, `check` and the benchmark library against real processes.

use std::fs;
use std::process::Stdio;
use std::sync::Arc;

use epochkv_bench::{ClusterTarget, Progress, RunOptions, Workload, run_workload};
use epochkv_consensus::NodeId;
use epochkv_history_checker::{Event, History, Outcome};
use rustix::process::{Pid, Signal, kill_process};
use tokio::sync::Notify;

use crate::common;

const WORKLOAD: &str = r#"
name = "test"
keyset = [
    { name = "capacity", prefix = "capacity/", count = 100, kind = "counter", initial = 50 },
    { name = "bookings", prefix = "booking/", count = 500, kind = "record", value_bytes = [10, 200] },
]

[[phase]]
name = "only"
duration_s = 3
stream = [
    { keyset = "capacity", rate = 400, zipf = 1, mix = { get = 3, reserve = 6, release = 1 }, retry_fraction = 0.1 },
    { keyset = "bookings", rate = 400, mix = { get = 3, put = 2, cas = 3, create = 1, delete = 1 } },
]
"#;

const FAULTS: &str = r#"
fault = [
    { at_s = 0.0, duration_s = 2.5, action = "delay", region = "sydney", rtt_ms = [5, 40], period_s = 1 },
    { at_s = 0.3, duration_s = 1.0, action = "kill", region = "virginia" },
    { at_s = 0.6, duration_s = 1.0, action = "pause", region = "frankfurt", node_count = 1 },
    { at_s = 2.0, duration_s = 0.5, action = "isolate", region = "singapore" },
]
"#;

#[tokio::test]
async fn bench_passes_with_faults_and_check_rejects_an_added_stale_read() {
    let cluster = common::start_cluster(5).await;
    let directory = cluster.get_layout().get_directory();
    fs::write(directory.join("workload.toml"), [WORKLOAD, FAULTS].concat()).unwrap();
    let run_command = |arguments: &str, expected_status| {
        let mut command = common::create_client_command(&cluster);
        let output = command.current_dir(directory).args(arguments.split(' ')).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{arguments}: {text}");
        text
    };
    run_command("bench workload.toml --ranges 4 --report report.json --history run.history", 0);
    let report: serde_json::Value =
        serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap();
    assert_eq!(report["check"], "ok");
    assert!(report["phases"][0]["write"]["count"].as_u64().unwrap() > 1000, "{report}");
    assert!(report["phases"][0]["server_cpu_cores"].as_f64().unwrap() > 0.0, "{report}");
    assert!(
        report["phases"][0]["inter_region_bytes_per_write"].as_f64().unwrap() > 0.0,
        "{report}"
    );
    run_command("check run.history", 0);

    let mut stale = History::new();
    let outcome = Outcome::Read { value: None, version: 0 };
    stale.record(b"capacity/0000000007", &Event::from_get(outcome, u64::MAX / 2, u64::MAX / 2));
    stale.write_to(fs::File::create(directory.join("stale.history")).unwrap()).unwrap();
    run_command("check run.history stale.history", 2);
    let text = run_command("check run.history stale.history --clock-uncertainty-ms 5", 1);
    assert!(text.contains("key \"capacity/0000000007\": RealTimeOrder"), "{text}");

    let text = run_command(
        "bench workload.toml --ranges 4 --time-scale 0.2 --pin multi-paxos --leader sydney",
        0,
    );
    assert!(text.contains("check: ok"), "{text}");
    run_command("bench workload.toml --phases missing", 2);
}

const BOOKINGS: &str = r#"
    { rate = 200, retry_fraction = 0.1, transaction = [
        { keyset = "capacity", operation = "reserve", count = [1, 3], zipf = 1, amount = [1, 4] },
        { keyset = "bookings", operation = "put" },
    ] },
    { rate = 50, transaction = [{ keyset = "capacity", operation = "get", count = [2, 4], zipf = 1 }] },
    { rate = 600, retry_fraction = 0.1, hold = { ttl_s = 1.5, confirm_fraction = 0.2, release_fraction = 0.1, after_s = [0, 2] }, transaction = [
        { keyset = "capacity", operation = "reserve", count = [1, 2] },
        { keyset = "bookings", operation = "put" },
    ] },
"#;

#[tokio::test]
async fn transactions_and_holds_pass_the_check_under_faults() {
    let cluster = common::start_cluster(5).await;
    let target =
        ClusterTarget::from_cluster_file(&cluster.get_layout().get_cluster_path()).await.unwrap();
    let text = WORKLOAD.replace("stream = [", &format!("stream = [{BOOKINGS}")) + FAULTS;
    let options = RunOptions { range_count: Some(4), ..RunOptions::default() };
    let run = run_workload(Workload::parse(&text).unwrap(), Arc::new(target), options, &|_| {});
    let run = run.await.unwrap();
    assert!(run.report.is_ok(), "{}", run.report);
    let [bookings, reads, holds, ..] = &run.report.phases[0].streams[..] else { unreachable!() };
    assert!((1..bookings.latency.write.count).contains(&bookings.rejected), "{}", run.report);
    assert!(reads.latency.read.count > 0 && reads.latency.write.count == 0, "{}", run.report);
    assert!(holds.expiry.is_some() && holds.duplicated > 0, "{}", run.report);
    assert!(run.history.iter_transactions().count() > 2000, "{}", run.report);
}

#[tokio::test]
async fn a_test_injects_its_own_fault_during_a_run() {
    let cluster = common::start_cluster(5).await;
    let target =
        ClusterTarget::from_cluster_file(&cluster.get_layout().get_cluster_path()).await.unwrap();
    let is_running = Notify::new();
    let observer = |progress| {
        if matches!(progress, Progress::Second(_)) {
            is_running.notify_one();
        }
    };
    let options = RunOptions { range_count: Some(4), ..RunOptions::default() };
    let run =
        run_workload(Workload::parse(WORKLOAD).unwrap(), Arc::new(target), options, &observer);
    let wipe_node = async {
        is_running.notified().await;
        cluster.wipe_nodes(&[NodeId(2)]).await?;
        Ok(cluster.start_nodes(&[NodeId(2)]).await?)
    };
    let (run, ()) = tokio::try_join!(run, wipe_node).unwrap();
    assert!(run.report.is_ok(), "{}", run.report);
}

#[tokio::test]
async fn history_is_linearizable_while_threads_start_and_end_under_faults() {
    let mut options = common::create_options(5);
    options.overrides.push("runtime.thread_toggle_ms=70".into());
    let cluster = common::start_cluster_with(options).await;
    let target =
        ClusterTarget::from_cluster_file(&cluster.get_layout().get_cluster_path()).await.unwrap();
    let workload = Workload::parse(&[WORKLOAD, FAULTS].concat()).unwrap();
    let options = RunOptions { range_count: Some(8), ..RunOptions::default() };
    let run = run_workload(workload, Arc::new(target), options, &|_| {}).await.unwrap();
    assert!(run.report.is_ok(), "{}", run.report);

    let node = cluster.load_cluster_file().unwrap().nodes.pop().unwrap();
    let client = common::connect_client(&cluster, Some(&node.region)).await;
    for (name, expected) in
        [("executor", true), ("executor", false), ("transport", true), ("transport", false)]
    {
        common::wait_until(&format!("the presence of thread {name} is {expected}"), async || {
            client.get("key").await.unwrap();
            let threads = fs::read_dir(format!("/proc/{}/task", node.pid.unwrap())).unwrap();
            let mut names = threads
                .filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("comm")).ok());
            names.any(|actual| actual.trim() == name) == expected
        })
        .await;
    }
}

#[tokio::test]
async fn an_interrupted_bench_removes_its_pin_and_faults() {
    let cluster = common::start_cluster(5).await;
    let path = cluster.get_layout().get_directory().join("workload.toml");
    let fault = r#"fault = [{ at_s = 0, duration_s = 3, action = "isolate", region = "sydney" }]"#;
    fs::write(&path, [WORKLOAD, fault].concat()).unwrap();
    let mut command = common::create_client_command(&cluster);
    command.arg("bench").arg(path).args("--ranges 2 --time-scale 100 --pin leaderless".split(' '));
    let bench = command.stderr(Stdio::piped()).spawn().unwrap();
    let admin = cluster.create_admin_client().unwrap();
    let has_fault = async || {
        !admin.get_endpoints()[0].get_fault_rules().await.unwrap().blocked_nodes.is_empty()
    };
    common::wait_until("the fault is injected", &has_fault).await;

    kill_process(Pid::from_child(&bench), Signal::INT).unwrap();
    let output = bench.wait_with_output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && stderr.contains("the run was cancelled"), "{stderr}");
    assert!(!has_fault().await);
    assert!(admin.list_ranges().await.unwrap().iter().all(|epoch| epoch.pin.is_none()));
}
