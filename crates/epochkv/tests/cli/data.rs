//! `get`, `put`, `del`, `scan`, `add`, `reserve` and `resolve`.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::runner::{Runner, run_command};
use crate::common;

#[tokio::test]
async fn conditions_decide_the_exit_status() {
    let runner = Runner::start(3).await;
    runner.run_line("get a", 1).assert_error_contains("not found");
    assert_eq!(runner.run_line("put a one --if-absent", 0).get_text(), "OK (version 1)");
    runner.run_line("put a two --if-absent", 1).assert_error_contains("condition failed");
    runner.run_line("put a two --if-value other", 1);
    runner.run_line("put a two --if-value one", 0);
    runner.run_line("put a -3 --if-version 2", 0);
    let expected = json!({"key": "a", "value": "-3", "version": 3, "found": true});
    assert_eq!(runner.run_json("get a", 0), expected);
    assert_eq!(runner.run_json("del a --if-version 2", 1)["status"], "condition_failed");
    runner.run_line("del a --if-value -3", 0);
    assert_eq!(runner.run_json("del a", 1)["status"], "not_found");
    assert_eq!(runner.run_json("get a", 1)["version"], 4);
}

#[tokio::test]
async fn counters_keep_their_bounds_and_request_ids_apply_once() {
    let runner = Runner::start(3).await;
    runner.run_line("reserve seats 1", 1).assert_error_contains("not found");
    assert_eq!(runner.run_line("add seats 5", 0).get_text(), "5");
    for _ in 0..2 {
        assert_eq!(runner.run_line("reserve seats 2 --request-id first", 0).get_text(), "3");
    }
    runner.run_line("reserve seats 4", 1).assert_error_contains("sold out: seats has 3 left");
    runner.run_line("add seats -9 --min -5", 1).assert_error_contains("out of bounds");
    runner.run_line("reserve seats 1 --request-id first", 2).assert_error_contains("mismatch");
    assert_eq!(runner.run_json("resolve seats first", 0)["counter"], 3);
    assert_eq!(runner.run_json("resolve seats second", 1)["status"], "cancelled");
    runner.run_line("reserve seats 1 --request-id second", 1).assert_error_contains("cancelled");
    runner.run_line("reserve seats 1 --request-id 01700000-0000-7000-8000-000000000000", 5);
    assert_eq!(runner.run_line("get seats", 0).get_text(), "3");
}

#[tokio::test]
async fn binary_keys_and_values_are_exact_or_escaped() {
    let runner = Runner::start(1).await;
    let value: Vec<u8> = (0..=255).collect();
    runner.write_file("value", &value);
    runner.run_line("put %00%FF --value-file value --encoding percent", 0);
    assert_eq!(runner.run_line("get AP8= --encoding base64 --raw", 0).stdout, value);
    runner.run_line("put b/%1B[2J x%0Ay --encoding percent", 0);
    runner.run_line("put b/z 1", 0);
    assert_eq!(runner.run_line("scan --prefix b/", 0).get_text(), "b/\\u{1b}[2J\tx\\ny\nb/z\t1");
    let expected = json!([{"key": "AP8=", "key_encoding": "base64", "version": 1}]);
    assert_eq!(runner.run_json("scan --limit 1 --keys-only", 0), expected);
    assert_eq!(runner.run_json("scan --start c", 0), json!([]));
}

#[tokio::test]
async fn missing_majority_is_never_a_result() {
    let runner = Runner::start(3).await;
    runner.run_line("put a 1", 0);
    runner.run_line("get a --region atlantis", 2).assert_error_contains("atlantis");
    runner.run_line("fault kill 2 3", 0);
    let output = runner.create_command("add a 1 --request-id r --timeout 1s").output().unwrap();
    assert!(matches!(output.status.code(), Some(3 | 4)), "{output:?}");
    runner.run_line("fault kill 1", 0);
    runner.run_line("get a --timeout 1s", 3);
    runner.run_line("fault start 1 2 3", 0);
    assert_eq!(runner.run_line("add a 1 --request-id r --timeout 1m", 0).get_text(), "2");
}

#[tokio::test]
async fn a_stopped_cluster_is_reported_without_waiting_for_the_timeout() {
    let runner = Runner::start(1).await;
    runner.run_line("fault kill 1", 0);
    runner.run_line("get a --timeout 1m", 3).assert_error_contains("no node is listening");
}

#[tokio::test]
async fn unknown_region_is_a_usage_error() {
    let runner = Runner::start(1).await;
    runner.write_file("input.csv", "key,value\na,1\n");
    for line in [
        "range list --region atlantis",
        "import input.csv --region atlantis",
        "export --region atlantis",
        "backup output --region atlantis",
        "bench demo --pin multi-paxos --leader atlantis",
    ] {
        runner.run_line(line, 2).assert_error_contains("\"atlantis\" is not one of virginia");
    }
}

#[test]
fn invalid_arguments_are_usage_errors() {
    let directory = tempfile::tempdir().unwrap();
    let long_key = format!("get {}", "k".repeat(4097));
    let cases = [
        ("get a", "run `epochkv dev`"),
        ("get a --cluster absent.json", "absent.json"),
        ("reserve a 0", "0 is not in 1.."),
        ("add a 1 --min 2 --max 1", "min"),
        ("put a b --if-absent --if-version 1", "cannot be used with"),
        ("range pin --protocol leaderless", "--prefix"),
        ("range pin --all --protocol leaderless --for 0s", "above 0"),
        ("get a --endpoints 127.0.0.1:", "expected HOST:PORT"),
        ("cluster drain 127.0.0.1", "expected a node ID or HOST:PORT"),
        (&long_key, "4097"),
    ];
    for (line, expected) in cases {
        let mut command = common::create_command();
        command.current_dir(&directory).args(line.split(' '));
        run_command(&mut command, 2).assert_error_contains(expected);
    }
}

#[tokio::test]
async fn output_error_does_not_change_the_status_of_a_write() {
    let runner = Runner::start(1).await;
    runner.run_line("put seats 3", 0);
    runner.write_file("a.csv", "key,value\na,1\n");
    let open_full_device = || File::options().write(true).open("/dev/full").unwrap();
    for (line, status) in [
        ("reserve seats 1", 0),
        ("reserve seats 1 --json", 0),
        ("reserve seats 2", 1),
        ("reserve seats 1 --json --request-id 01700000-0000-7000-8000-000000000000", 5),
        ("import a.csv", 0),
        ("export --output b.csv", 0),
        ("range split m", 0),
        ("range list", 1),
    ] {
        let mut command = runner.create_command(line);
        run_command(command.stdout(open_full_device()).stderr(open_full_device()), status);
    }
    assert_eq!(runner.run_line("get seats", 0).get_text(), "1");
}

#[tokio::test]
async fn printed_request_id_resolves_its_write() {
    let runner = Runner::start(1).await;
    runner.run_line("put seats 9", 0);
    for (id, counter) in [(r"A\B", "8"), ("AP8= --request-id-encoding base64", "7")] {
        runner.run_line(format!("reserve seats 1 --request-id {id}"), 0);
        let message = runner.run_line(format!("del seats --request-id {id}"), 2).stderr;
        let (_, rest) = message.split_once("request ID ").unwrap();
        let (printed_id, _) = rest.split_once(" was used").unwrap();
        assert_eq!(runner.run_line(format!("resolve seats {printed_id}"), 0).get_text(), counter);
    }
    let line = "resolve c2VhdHM= AP8= --encoding base64";
    runner.run_line(line, 2).assert_error_contains("pass --request-id-encoding");
}

#[test]
fn explicit_cluster_overrides_the_endpoints_variable() {
    let mut command = common::create_command();
    command.env("EPOCHKV_ENDPOINTS", "127.0.0.1:0").args(["get", "a", "--cluster", "absent.json"]);
    run_command(&mut command, 2).assert_error_contains("absent.json");
}

#[test]
fn value_that_starts_like_the_help_option_is_a_usage_error() {
    let output = run_command(common::create_command().args(["put", "k", "-hello"]), 2);
    output.assert_error_contains("'-- -hello'");
    let help = run_command(common::create_command().args(["put", "-h"]), 0);
    assert!(help.get_text().contains("Usage"));
}

#[tokio::test]
async fn write_that_cannot_connect_prints_its_refusal_as_json() {
    let runner = Runner::start(1).await;
    runner.cluster.kill_nodes(&[epochkv_consensus::NodeId(1)]).await.unwrap();
    let mut command = common::create_client_command(&runner.cluster);
    let output = run_command(command.args(["--json", "put", "key", "value"]), 3);
    let object: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!([&object["status"], &object["key"]], ["refused", "key"]);
}

/// Returns a write with piped output and the given SIGINT disposition, whichever signals the test process ignores.
#[allow(unsafe_code)]
fn create_write_command(runner: &Runner, interrupt_disposition: libc::sighandler_t) -> Command {
    let mut command = runner.create_command("add seats 2 --timeout 2m");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    // SAFETY: `signal` is async-signal-safe.
    unsafe {
        command.pre_exec(move || {
            libc::signal(libc::SIGHUP, libc::SIG_DFL);
            libc::signal(libc::SIGINT, interrupt_disposition);
            libc::signal(libc::SIGTERM, libc::SIG_DFL);
            Ok(())
        });
    }
    command
}

/// Starts `command`, sends `signals` once it has installed its last handler, that of SIGTERM, and waits for its exit.
async fn terminate_write(command: &mut Command, signals: &[Signal]) -> Output {
    let mut child = command.spawn().unwrap();
    common::wait_until("the write handles SIGTERM", async || {
        assert_eq!(child.try_wait().unwrap(), None);
        let status = fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        u128::from_str_radix(mask.trim(), 16).unwrap() & (1 << (libc::SIGTERM - 1)) != 0
    })
    .await;
    for &signal in signals {
        kill_process(Pid::from_child(&child), signal).unwrap();
    }
    common::wait_until("the write exits", async || child.try_wait().unwrap().is_some()).await;
    child.wait_with_output().unwrap()
}

#[tokio::test]
#[cfg_attr(not(target_os = "linux"), ignore = "reads /proc")]
async fn terminated_write_prints_its_request_id_and_keeps_the_signal_status() {
    let runner = Runner::start(3).await;
    runner.run_line("put seats 1 --timeout 1m", 0);
    // Without a majority, each write is retried until the signal.
    runner.run_line("fault kill 2 3", 0);
    let parse_request_id = |output: &Output| {
        let message = str::from_utf8(&output.stderr).unwrap();
        message.split_once("retry or resolve request ID ").expect(message).1.trim_end().to_owned()
    };

    for signal in [Signal::INT, Signal::TERM, Signal::HUP] {
        let mut command = create_write_command(&runner, libc::SIG_DFL);
        // `timeout` also sends its signal twice.
        let output = terminate_write(command.arg("--json"), &[signal, signal]).await;
        assert_eq!(output.status.signal(), Some(signal.as_raw()), "{output:?}");
        let object: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!([&object["status"], &object["key"]], ["unknown", "seats"]);
        assert_eq!(object["request_id"], parse_request_id(&output));
    }

    // An ignored SIGINT stays ignored.
    let mut command = create_write_command(&runner, libc::SIG_IGN);
    let output = terminate_write(&mut command, &[Signal::INT, Signal::TERM]).await;
    assert_eq!(output.status.signal(), Some(libc::SIGTERM), "{output:?}");
    assert!(output.stdout.is_empty() && parse_request_id(&output).contains('/'), "{output:?}");

    // A full standard output does not block the termination.
    let (mut writer, _reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = create_write_command(&runner, libc::SIG_DFL);
    command.args(["--json", "--request-id", "first"]).stdout(OwnedFd::from(writer));
    let output = terminate_write(&mut command, &[Signal::INT]).await;
    assert_eq!(output.status.signal(), Some(libc::SIGINT), "{output:?}");
    assert_eq!(parse_request_id(&output), "first");
}
