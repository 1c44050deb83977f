//! Incremental backups, series, and `export --from-backup`.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use epochkv_client::RefusalReason;
use epochkv_kv::{Operation, RestoredRecord};
use epochkv_local_cluster::ClusterOptions;
use serde_json::Value;

use super::import_rollback::roll_back_after;
use super::runner::{Runner, create_counter_csv, run_command};
use crate::common::{self, wait_until};

/// Starts a cluster whose horizons advance five times per second, so that an increment repeats little of its base.
pub async fn start_source(node_count: u32, overrides: &[&str]) -> Runner {
    let overrides = ["horizon_interval_ms=200"].iter().chain(overrides).map(|&line| line.into());
    let options = common::create_options(node_count);
    Runner::start_with(ClusterOptions { overrides: overrides.collect(), ..options }).await
}

/// Takes full backups until an increment of one is empty, and renames that one to `name`.
pub async fn take_settled_backup(runner: &Runner, name: &str) {
    wait_until("an increment is empty", async || {
        for directory in [name, "probe"] {
            _ = fs::remove_dir_all(runner.get_path(directory));
        }
        runner.run_line(format!("backup {name}"), 0);
        runner.run_json(format!("backup probe --base {name}"), 0)["byte_count"] == 0
    })
    .await;
}

pub fn read_export(runner: &Runner, options: &str) -> String {
    runner.run_line(format!("export {options}"), 0).get_text().into()
}

/// The timeout of a command.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(10);

/// Asserts that the CSV export of a backup equals `expected`, that of its source. A deadline may be later by the time that
/// its write took to the copied replica, which the caller has measured as at most `max_delay`.
#[track_caller]
pub fn assert_backup_export(actual: &str, expected: &str, max_delay: Duration) {
    let max_delay_ms = max_delay.min(MAX_WRITE_DELAY).as_millis() as u64;
    fn split_deadline(line: &str) -> (&str, u64) {
        match line.rsplit_once(':') {
            Some((start, unix_ms)) if start.ends_with(",hold") || start.ends_with(",expires") => {
                (start, unix_ms.parse().unwrap())
            }
            _ => (line, 0),
        }
    }
    assert_eq!(actual.lines().count(), expected.lines().count());
    for (actual, expected) in
        actual.lines().map(split_deadline).zip(expected.lines().map(split_deadline))
    {
        assert_eq!(actual.0, expected.0);
        assert!(
            (expected.1..=expected.1 + max_delay_ms).contains(&actual.1),
            "{actual:?}, expected {expected:?}"
        );
    }
}

/// Restores the backup `name` of `source` into a new cluster, whose export must then be `expected`.
pub async fn check_restore(source: &Runner, name: &str, expected: &str) -> Runner {
    let backup_export = read_export(source, &format!("--from-backup {name}"));
    assert_backup_export(&backup_export, expected, Duration::ZERO);
    let target = Runner::start(1).await;
    target.run_line(format!("restore {}", source.get_path(name).display()), 0);
    assert!(read_export(&target, "") == backup_export);
    target
}

fn get_location(report: &Value) -> &str {
    report["location"].as_str().unwrap()
}

/// Returns a time that follows every finished backup, and precedes every later one.
fn get_time_argument() -> String {
    std::thread::sleep(Duration::from_millis(50));
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    std::thread::sleep(Duration::from_millis(50));
    now
}

#[tokio::test]
async fn chain_has_only_changes_and_restores_deletions_requests_and_lifetimes_across_splits() {
    let source = start_source(3, &[]).await;
    source.write_file("capacity.csv", create_counter_csv(5_000));
    source.run_line("import capacity.csv", 0);
    let write_start = Instant::now();
    source.run_line("hold create hold/ended cap/000001 1 --ttl 1h --request-id ended", 0);
    take_settled_backup(&source, "full").await;
    let full_export = read_export(&source, "");

    let booking = source.run_json("reserve cap/000007 2 --request-id booking", 0);
    source.run_line("del cap/002500", 0);
    source.run_line("del cap/000009", 0);
    source.run_line("range split cap/002000 cap/004000", 0);
    let first = source.run_json("backup first --base full", 0);
    // A replica outside the write's majority may append it until its copy.
    let first_delay = write_start.elapsed();
    assert_eq!((&first["key_count"], &first["request_count"]), (&1.into(), &3.into()), "{first}");
    let first_export = read_export(&source, "");

    source.run_line("put cap/000009 recreated", 0);
    source.run_line("hold release hold/ended ended", 0);
    let write_start = Instant::now();
    source.run_line("hold create hold/open cap/004500 3 --ttl 1h --request-id open", 0);
    source.run_line("put session x --ttl 1h", 0);
    let deleted_version = source.run_json("del cap/000007", 0)["version"].as_u64();
    source.run_line("range split cap/003000", 0);
    source.run_line("range pin --prefix cap/004 --protocol leaderless", 0);
    source.run_line("fault kill 1", 0);
    source.run_line("backup second --base first --timeout 1m", 0);
    let second_delay = write_start.elapsed();

    assert_backup_export(&read_export(&source, "--from-backup full"), &full_export, first_delay);
    assert_backup_export(&read_export(&source, "--from-backup first"), &first_export, first_delay);
    let prefix = "--prefix cap/0025";
    assert_eq!(
        read_export(&source, &format!("--from-backup second {prefix}")).lines().count(),
        100
    );
    let second_export = read_export(&source, "--from-backup second");
    assert_backup_export(&second_export, &read_export(&source, ""), second_delay);
    let target = check_restore(&source, "second", &second_export).await;
    assert_eq!(target.run_json("reserve cap/000007 2 --request-id booking", 0), booking);
    assert!(target.run_json("get cap/000007", 1)["version"].as_u64() > deleted_version);
    let line = "hold confirm hold/ended ended";
    assert_eq!(target.run_line(line, 1).stderr, source.run_line(line, 1).stderr);
    target.run_line("hold release hold/open open", 0);
    assert_eq!(target.run_line("get cap/004500", 0).get_text(), "500");
}

/// The base of one range has more items than a restore keeps unmerged.
#[tokio::test]
async fn deletion_stays_absent_when_a_large_base_is_merged_first() {
    let source = start_source(1, &[]).await;
    // One large import would split the range.
    for index in 0..14 {
        let csv = create_counter_csv(5_000).replace("cap/", &format!("cap/{index}/"));
        source.write_file("capacity.csv", csv);
        source.run_line("import capacity.csv", 0);
    }
    take_settled_backup(&source, "full").await;
    source.run_line("del cap/7/002500", 0);
    source.run_line("backup first --base full", 0);
    assert_eq!(source.run_json("range list", 0).as_array().unwrap().len(), 1);
    let expected = read_export(&source, "");
    assert_eq!(expected.lines().count(), 70_000);
    check_restore(&source, "first", &expected).await.run_line("get cap/7/002500", 1);
}

#[tokio::test]
async fn import_that_spans_a_backup_and_its_increment_is_restored_completely() {
    let source = start_source(3, &[]).await;
    let expected = create_counter_csv(30_000);
    source.write_file("capacity.csv", &expected);
    let mut import = source.create_command("import capacity.csv --max-rate 8000").spawn().unwrap();
    wait_until("the import has started", async || {
        source.run_json("scan --limit 1", 0)[0].is_object()
    })
    .await;
    let mut report = source.run_json("backup series --series", 0);
    assert!(report["key_count"].as_u64() < Some(30_000), "{report}");
    let mut is_finished = false;
    while !is_finished {
        is_finished = import.try_wait().unwrap().is_some();
        report = source.run_json("backup series --series", 0);
        assert!(report["base"].is_string(), "{report}");
    }
    assert!(import.wait().unwrap().success());
    check_restore(&source, get_location(&report), expected.trim_end()).await;
}

/// Fills the node of `runner` until it purges the range of the keys that start with `a`.
pub async fn purge_tombstones(runner: &Runner) {
    let client = common::connect_client(&runner.cluster, None).await;
    // A full node purges its tombstones. These have no request records.
    let mut key_count = 0;
    wait_until("the tombstones are purged", async || {
        let writes = (0..200).map(|_| {
            key_count += 1;
            let key = format!("a{key_count}{}", "x".repeat(4_000));
            let tombstone = RestoredRecord::Key { value: None, version: 10 * key_count };
            client.write(key, Operation::Restore(Box::new(tombstone))).into_future()
        });
        for error in futures::future::join_all(writes).await.into_iter().filter_map(Result::err) {
            assert_eq!(error.get_refusal_reason(), Some(RefusalReason::Full), "{error}");
        }
        client.get("absent").await.unwrap().version > 0
    })
    .await;
}

#[tokio::test]
async fn range_that_has_purged_a_deletion_is_copied_in_full() {
    let source = start_source(1, &["max_data_bytes=8388608"]).await;
    let client = common::connect_client(&source.cluster, None).await;
    source.run_line("range split m", 0);
    for key in ["deleted", "kept", "other-range"] {
        source.run_line(format!("put {key} 1"), 0);
    }
    take_settled_backup(&source, "full").await;
    source.run_line("del deleted", 0);
    purge_tombstones(&source).await;
    source.run_line("backup next --base full", 0).assert_error_contains("were purged");
    wait_until("the node has room", async || client.put("later", "1").await.is_ok()).await;
    source.run_line("backup last --base next", 0);
    check_restore(&source, "last", "key,value,encoding\nkept,1,\nlater,1,\nother-range,1,").await;
}

#[tokio::test]
async fn missing_damaged_or_replaced_base_is_named_before_any_write() {
    let (source, target) = (Runner::start(1).await, Runner::start(1).await);
    source.run_line("put a 1", 0);
    source.run_line("backup chain/0", 0);
    for index in 1..=2 {
        source.run_line(format!("put key-{index} 1"), 0);
        source.run_line(format!("backup chain/{index} --base chain/{}", index - 1), 0);
    }
    fs::rename(source.get_path("chain"), source.get_path("moved")).unwrap();
    let restore = format!("restore {}", source.get_path("moved/2").display());
    let assert_refusals = |expected: &str, refuses_backup: bool| {
        target.run_line(&restore, 2).assert_error_contains(expected);
        assert_eq!(target.run_json("get a", 1)["version"], 0);
        let output = source.run_line("export --from-backup moved/2", 2);
        output.assert_error_contains(expected);
        assert!(output.stdout.is_empty());
        if refuses_backup {
            source.run_line("backup moved/3 --base moved/2", 2).assert_error_contains(expected);
            assert!(!source.get_path("moved/3").exists());
        }
    };
    for name in ["0/000001.range", "0/manifest.json", "1/000001.range", "1/manifest.json"] {
        let name = &format!("moved/{name}");
        let original = fs::read(source.get_path(name)).unwrap();
        let mut damaged = original.clone();
        damaged[original.iter().rposition(|&byte| byte == b'1').unwrap()] = b'2';
        source.write_file(name, damaged);
        assert_refusals(name, name.ends_with("json"));
        source.write_file(name, &original[..original.len() / 2]);
        assert_refusals(name, true);
        fs::remove_file(source.get_path(name)).unwrap();
        assert_refusals(name, true);
        source.write_file(name, original);
    }
    fs::rename(source.get_path("moved/0"), source.get_path("original")).unwrap();
    source.run_line("backup moved/0", 0);
    assert_refusals("was replaced by another backup", true);
    fs::remove_dir_all(source.get_path("moved/0")).unwrap();
    fs::rename(source.get_path("original"), source.get_path("moved/0")).unwrap();
    target.run_line(&restore, 0);
    assert_eq!(read_export(&target, ""), read_export(&source, ""));
}

#[tokio::test]
async fn base_of_the_source_is_refused_for_a_restored_cluster() {
    let source = Runner::start(1).await;
    source.run_line("put a 1", 0);
    let base = source.get_path(get_location(&source.run_json("backup series --series", 0)));
    let target = check_restore(&source, "series", "key,value,encoding\na,1,").await;
    let output = target.run_line(format!("backup next --base {}", base.display()), 3);
    output.assert_error_contains("may have been restored from it; take a full backup");
    assert!(!target.get_path("next").exists());
    let line = format!("backup {} --series --keep-chains 1", source.get_path("series").display());
    target.run_line(&line, 3).assert_error_contains("pass --take-over");
    assert_eq!(target.run_json(format!("{line} --take-over"), 0)["base"], Value::Null);
    assert_ne!(target.run_json(line, 0)["base"], Value::Null);
    assert!(base.exists(), "the chain of another cluster was removed");
}

#[tokio::test]
async fn base_from_a_discarded_history_is_refused() {
    let runner = start_source(1, &[]).await;
    runner.run_line("put kept 1", 0);
    runner.run_line("backup before", 0);
    roll_back_after(&runner, async {
        runner.run_line("put discarded 1", 0);
        runner.run_line("backup discarded --base before", 0);
    })
    .await;
    runner.run_line("put later 1", 0);
    // The first check must not store the receipt that it misses.
    for _ in 0..2 {
        runner.run_line("backup next --base discarded", 3).assert_error_contains("older copies");
    }
    runner.run_line("backup next --base before", 0);
    assert_eq!(read_export(&runner, "--from-backup next"), read_export(&runner, ""));
}

#[tokio::test]
async fn series_skips_unfinished_backups_replaces_a_broken_chain_and_removes_old_chains() {
    let runner = Runner::start(1).await;
    let add_backup = |value: u32, options: &str| {
        runner.run_line(format!("put a {value}"), 0);
        runner.run_json(format!("backup series --series {options}"), 0)
    };
    let read_value = |options: &str| {
        read_export(&runner, &format!("--from-backup series {options}"))
            .replace("key,value,encoding\n", "")
    };
    let before_all = get_time_argument();
    let (full, second) = (add_backup(1, ""), add_backup(2, ""));
    assert_eq!((&full["base"], &second["base"]), (&Value::Null, &full["location"]));
    let (after_second, unfinished) = (get_time_argument(), add_backup(3, ""));
    fs::remove_file(runner.get_path(get_location(&unfinished)).join("manifest.json")).unwrap();
    assert_eq!(read_value(""), "a,2,");
    assert_eq!(add_backup(4, "")["base"], second["location"]);
    assert_eq!(add_backup(5, "--full-every 0s")["base"], Value::Null);
    assert_eq!(read_value(&format!("--before {after_second}")), "a,2,");
    let line = format!("export --from-backup series --before {before_all}");
    runner.run_line(line, 2).assert_error_contains("no backup had finished before");

    let (middle, last) = (add_backup(6, ""), add_backup(7, ""));
    fs::remove_file(runner.get_path(get_location(&middle)).join("000001.range")).unwrap();
    runner.run_line("backup series --series", 0).assert_error_contains("starting a new chain");
    assert_eq!(read_value(""), "a,7,");

    let line = format!("backup {} --series", get_location(&last));
    runner.run_line(line, 2).assert_error_contains("not a series");

    // The second chain lacks a file, so the first is still one of the latest three.
    add_backup(8, "--full-every 0s --keep-chains 3");
    assert_eq!(read_value(&format!("--before {after_second}")), "a,2,");
    add_backup(9, "--full-every 0s --keep-chains 3");
    assert_eq!(fs::read_dir(runner.get_path("series")).unwrap().count(), 3);
    assert!(!runner.get_path(get_location(&full)).exists());
}

/// Returns a shell that runs `script` in the directory of `runner`, with its cluster and its executable.
fn create_shell(runner: &Runner, script: &str) -> Command {
    let binary_directory = std::path::Path::new(common::get_binary_path()).parent().unwrap();
    let path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("bash");
    shell.args(["-euo", "pipefail", "-c", script]).current_dir(runner.get_path("."));
    shell.env_clear().env("PATH", path).env("XDG_STATE_HOME", runner.get_path("state"));
    shell.env("EPOCHKV_CLUSTER", runner.cluster.get_layout().get_cluster_path());
    shell
}

#[tokio::test]
#[ignore = "needs jq; .ci/suites/backups runs it"]
async fn timer_unit_and_documented_procedure_undo_a_bad_deploy() {
    let runner = Runner::start(1).await;
    let unit = include_str!("../../../../deploy/epochkv-backup.service");
    let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/"));
    let environment = include_str!("../../../../deploy/epochkv-backup.env");
    let script = format!("{environment}\nBACKUP_SERIES=series\n{}", command.unwrap());
    let run_timer = || run_command(&mut create_shell(&runner, &script), 0);
    runner.run_line("put voyage/1 500", 0);
    runner.run_line("put voyage/1\\0 good", 0);
    run_timer();
    runner.run_line("put voyage/2 400", 0);
    assert!(run_timer().get_text().contains("as the changes since"));
    let (expected, deployed_at) = (read_export(&runner, "--prefix voyage/"), get_time_argument());
    for line in [
        "put voyage/1 0",
        "del voyage/2",
        "put voyage/it's-$new 1",
        "put --encoding percent voyage/%FF%0A 1",
        "put --encoding percent voyage/1%00 1",
        "put booking/1 kept",
    ] {
        runner.run_line(line, 0);
    }
    run_timer();

    let page = include_str!("../../../../docs/operate/backups.md");
    let mut sections = page.split("\n## ");
    let section = sections.find(|section| section.starts_with("Undo a bad deploy\n")).unwrap();
    let blocks = section.split("```sh\n").skip(1);
    let procedure: String = blocks.map(|block| block.split_once("```").unwrap().0).collect();
    let mut shell = create_shell(&runner, &procedure);
    run_command(shell.env("SERIES", "series").env("DEPLOYED_AT", deployed_at), 0);
    // As after an interruption, the keys are absent now.
    run_command(&mut create_shell(&runner, "sh -e delete.sh"), 0);
    assert_eq!(read_export(&runner, "--prefix voyage/"), expected);
    assert_eq!(runner.run_line("get booking/1", 0).get_text(), "kept");
}

#[tokio::test]
#[ignore = "needs strace; .ci/suites/backups runs it"]
async fn series_syncs_the_entries_of_a_new_chain_before_it_removes_an_old_one() {
    let runner = Runner::start(1).await;
    let line = "backup series --series --full-every 0s --keep-chains 1";
    runner.run_line(line, 0);
    let script = format!("strace -f -y -o trace -e trace=fsync,unlinkat epochkv {line}");
    run_command(&mut create_shell(&runner, &script), 0);
    let trace = fs::read_to_string(runner.get_path("trace")).unwrap();
    let find_call = |name: &str, path: &str| {
        trace.lines().position(|line| line.contains(name) && line.contains(path))
    };
    let removal_index = find_call("unlinkat(", "/series/000001-").expect("no chain is removed");
    assert!(find_call("fsync(", "/series>").is_some_and(|index| index < removal_index), "{trace}");
}
