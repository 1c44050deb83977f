//! `watch`.

use std::collections::BTreeMap;
use std::process::Stdio;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::import_rollback::{roll_back_after, start_node};
use super::runner::{Runner, create_counter_csv};
use crate::common::{self, TIMEOUT};

/// A running `epochkv --json watch`.
struct Watcher {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Watcher {
    fn start(runner: &Runner, arguments: &str) -> Self {
        let mut command = Command::from(runner.create_command(format!("--json watch {arguments}")));
        let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        Self { lines: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    }

    async fn read_line(&mut self) -> Value {
        let line = tokio::time::timeout(TIMEOUT, self.lines.next_line()).await.unwrap();
        serde_json::from_str(&line.unwrap().expect("the watch has ended")).unwrap()
    }

    /// Returns the events before the next line of progress, and that line's cursor.
    async fn read_until_progress(&mut self) -> (Vec<Value>, String) {
        let mut events = Vec::new();
        loop {
            match self.read_line().await {
                line if line.get("key").is_some() => events.push(line),
                line => return (events, get_cursor(&line)),
            }
        }
    }

    async fn read_event(&mut self) -> Value {
        let read = async {
            loop {
                let line = self.read_line().await;
                if line.get("key").is_some() {
                    return line;
                }
            }
        };
        tokio::time::timeout(TIMEOUT, read).await.expect("no event follows")
    }

    /// Reads events until one has `key` and `value`.
    async fn wait_for_state(&mut self, key: &str, value: Option<&str>) {
        while get_state(&self.read_event().await) != json!([key, value]) {}
    }
}

fn get_cursor(line: &Value) -> String {
    line["cursor"].as_str().unwrap().into()
}

fn get_state(event: &Value) -> Value {
    json!([event["key"], event["value"]])
}

fn apply_events(states: &mut BTreeMap<String, Value>, events: &[Value]) {
    for event in events {
        states.insert(event["key"].as_str().unwrap().into(), event["value"].clone());
    }
    states.retain(|_, value| !value.is_null());
}

#[tokio::test]
async fn watch_lists_the_present_keys_and_resumes_from_each_line() {
    let runner = Runner::start(3).await;
    for line in ["put a/1 x", "put a/2 x", "put a/3 x", "put a/4 x", "del a/4", "put b x"] {
        runner.run_line(line, 0);
    }
    runner.run_line("range split a/2", 0);
    let mut watcher = Watcher::start(&runner, "--prefix a/");
    let (mut events, _) = watcher.read_until_progress().await;
    let mut listed = Vec::from_iter(events.iter().map(|event| event["key"].as_str().unwrap()));
    listed.sort_unstable();
    assert_eq!(listed, ["a/1", "a/2", "a/3"]);
    runner.run_line("put b y", 0);
    for (line, value, version) in [("put a/1 y", json!("y"), 2), ("del a/1", json!(null), 3)] {
        runner.run_line(line, 0);
        let event = watcher.read_event().await;
        let cursor = get_cursor(&event);
        assert_eq!(
            event,
            json!({"key": "a/1", "value": value, "version": version, "cursor": cursor})
        );
        events.push(event);
    }
    drop(watcher);
    for line in ["del a/2", "put a/5 x", "put a/5 z"] {
        runner.run_line(line, 0);
    }
    for count in 1..=events.len() {
        let arguments = format!("--prefix a/ --cursor {}", get_cursor(&events[count - 1]));
        let (missed, _) = Watcher::start(&runner, &arguments).read_until_progress().await;
        let mut states = BTreeMap::new();
        apply_events(&mut states, &[&events[..count], &missed].concat());
        assert_eq!(json!(states), json!({"a/3": "x", "a/5": "z"}), "after {count} lines");
    }
}

#[tokio::test]
async fn resumed_watch_of_a_key_repeats_nothing_and_rejects_other_cursors() {
    let runner = Runner::start(1).await;
    runner.run_line("put key 1", 0);
    runner.run_line("put key2 1", 0);
    let (events, cursor) = Watcher::start(&runner, "key").read_until_progress().await;
    assert_eq!(Vec::from_iter(events.iter().map(get_state)), [json!(["key", "1"])]);
    let mut watcher = Watcher::start(&runner, &format!("key --cursor {cursor}"));
    assert_eq!(watcher.read_until_progress().await.0, [] as [Value; 0]);
    runner.run_line("put key2 2", 0);
    runner.run_line("put key %FF --encoding percent", 0);
    let event = watcher.read_event().await;
    assert_eq!(
        (get_state(&event), &event["value_encoding"]),
        (json!(["key", "/w=="]), &json!("base64"))
    );

    runner
        .run_line(format!("watch key2 --cursor {cursor}"), 3)
        .assert_error_contains("another key");
    runner
        .run_line(format!("watch key --cursor {}", &cursor[..20]), 3)
        .assert_error_contains("truncated");
    runner.run_line("watch key --cursor ?", 3).assert_error_contains("truncated");
    runner.run_line("watch", 2);
    runner.run_line("watch key --prefix k", 2);
}

#[tokio::test]
async fn transactions_holds_expiries_and_imports_are_changes() {
    let runner = Runner::start(1).await;
    runner.run_line("range split cap/000001", 0);
    let mut watcher = Watcher::start(&runner, "--prefix=");
    watcher.read_until_progress().await;
    runner.write_file("capacity.csv", create_counter_csv(2));
    runner.run_line("import capacity.csv", 0);
    watcher.wait_for_state("cap/000001", Some("500")).await;
    runner.run_line("reserve cap/000000 2 cap/000001 3", 0);
    watcher.wait_for_state("cap/000001", Some("497")).await;
    runner.run_line("hold create hold/1 cap/000000 8 --ttl 1s", 0);
    watcher.wait_for_state("cap/000000", Some("490")).await;
    watcher.wait_for_state("cap/000000", Some("498")).await;
    runner.run_line("put session x --ttl 1s", 0);
    watcher.wait_for_state("session", Some("x")).await;
    watcher.wait_for_state("session", None).await;
}

#[tokio::test]
async fn restore_is_a_change_and_a_cursor_from_before_it_is_an_error() {
    let source = Runner::start(1).await;
    source.run_line("put key 1", 0);
    source.run_line("backup backup", 0);
    let (_, cursor) = Watcher::start(&source, "key").read_until_progress().await;
    let target = Runner::start(1).await;
    let mut watcher = Watcher::start(&target, "key");
    watcher.read_until_progress().await;
    target.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    watcher.wait_for_state("key", Some("1")).await;
    target
        .run_line(format!("watch key --cursor {cursor}"), 3)
        .assert_error_contains("another cluster");
}

#[tokio::test]
async fn cursor_outlasts_restarts_and_expires_at_a_return_to_an_earlier_copy() {
    let runner = Runner::start(1).await;
    let read_cursor = async |options: &str, value: &str| {
        runner.run_line(format!("put key {value}"), 0);
        let mut watcher = Watcher::start(&runner, &format!("key {options}"));
        watcher.wait_for_state("key", Some(value)).await;
        format!("--cursor {}", watcher.read_until_progress().await.1)
    };
    runner.run_line("fault kill 1", 0);
    start_node(&runner);
    let kept = read_cursor("", "kept").await;
    let discarded = roll_back_after(&runner, read_cursor(&kept, "discarded")).await;
    let mut command = Command::from(runner.create_command(format!("watch key {discarded}")));
    let output = tokio::time::timeout(TIMEOUT, command.kill_on_drop(true).output()).await;
    let output = output.expect("the cursor is accepted").unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("recent history"), "{output:?}");
    assert_eq!(output.status.code(), Some(3));
    read_cursor(&kept, "later").await;
}

#[tokio::test]
async fn watch_continues_after_the_loss_of_its_region() {
    let runner = Runner::start(5).await;
    let node = runner.cluster.load_cluster_file().unwrap().nodes.remove(0);
    let client = common::connect_client(&runner.cluster, Some("frankfurt")).await;
    let mut watcher = Watcher::start(&runner, &format!("--prefix b/ --region {}", node.region));
    watcher.read_until_progress().await;
    let mut keys = std::collections::BTreeSet::new();
    for index in 0..60 {
        if index == 20 {
            runner.run_line("fault kill 1", 0);
        }
        client.put(format!("b/{index}"), "x").await.unwrap();
    }
    while keys.len() < 60 {
        keys.insert(watcher.read_event().await["key"].to_string());
    }
    assert!(watcher.process.try_wait().unwrap().is_none());
}
