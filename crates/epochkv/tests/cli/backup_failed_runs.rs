//! What a backup that has failed or was killed leaves for the next one.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Once;
use std::time::{Duration, SystemTime};

use epochkv_bulk_data::{SeriesOptions, extend_series};

use super::histories::ActivityHook;
use super::runner::{Runner, run_command};
use crate::common::get_binary_path;

const FULL_BACKUP_LINE: &str = "backup series --series --full-every 0s";

/// Starts a cluster with three ranges, of which only the second has a large file.
async fn start_source() -> Runner {
    let runner = Runner::start(1).await;
    runner.run_line("range split m x", 0);
    runner.write_file("value", vec![b'v'; 500_000]);
    runner.run_line("put m --value-file value", 0);
    runner
}

/// Runs `line` with a file size limit that the large range exceeds. `SIGXFSZ` kills the command unless `handles_error`.
fn run_with_size_limit(runner: &Runner, line: &str, handles_error: bool) {
    // A shell cannot restore a signal that its parent ignores.
    let action = if handles_error { "ignore" } else { "default" };
    let command = format!("env --{action}-signal=XFSZ {} {line}", get_binary_path());
    let script = format!("ulimit -c 0 -f 100; {command}; exit $?");
    let mut shell = Command::new("bash");
    shell.args(["-c", &script]).current_dir(runner.get_path(".")).env_clear();
    shell.env("EPOCHKV_CLUSTER", runner.cluster.get_layout().get_cluster_path());
    const KILLED_BY_SIGXFSZ: i32 = 128 + 25;
    run_command(&mut shell, if handles_error { 1 } else { KILLED_BY_SIGXFSZ });
}

fn list_entries(directory: PathBuf) -> Vec<PathBuf> {
    let mut paths =
        Vec::from_iter(fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

#[tokio::test]
async fn failed_backup_removes_its_files_and_directories() {
    let runner = start_source().await;
    fs::create_dir(runner.get_path("existing")).unwrap();
    run_with_size_limit(&runner, "backup existing", true);
    assert_eq!(list_entries(runner.get_path("existing")), [] as [PathBuf; 0]);
    runner.run_line("backup existing", 0);
    // A refused command owns no file.
    runner.run_line("backup existing", 2);
    fs::remove_file(runner.get_path("existing/manifest.json")).unwrap();
    runner.run_line("backup existing", 2);
    assert_eq!(list_entries(runner.get_path("existing")).len(), 3);

    let full = runner.run_json(FULL_BACKUP_LINE, 0);
    run_with_size_limit(&runner, FULL_BACKUP_LINE, true);
    assert_eq!(list_entries(runner.get_path("series")).len(), 1);
    assert_eq!(runner.run_json("backup series --series", 0)["base"], full["location"]);
}

#[tokio::test]
async fn series_removes_the_files_of_a_killed_run_and_not_those_of_a_running_one() {
    let runner = start_source().await;
    runner.run_line(FULL_BACKUP_LINE, 0);
    run_with_size_limit(&runner, FULL_BACKUP_LINE, false);
    let killed_chain = list_entries(runner.get_path("series")).remove(1);
    // The next run may start in the same second.
    let killed = killed_chain.join("000001-20200101T000000Z");
    fs::rename(list_entries(killed_chain.clone()).remove(0), &killed).unwrap();
    let interrupted_removal = killed_chain.join("000002-20200101T000001Z.abandoned");
    fs::create_dir(&interrupted_removal).unwrap();

    let claim = File::open(killed.join("unfinished")).unwrap();
    claim.lock().unwrap();
    run_with_size_limit(&runner, FULL_BACKUP_LINE, true);
    assert_eq!(list_entries(killed_chain.clone()), [killed]);
    // A concurrent test's child process may have inherited the descriptor.
    claim.unlock().unwrap();
    assert!(runner.run_json("backup series --series", 0)["base"].is_string());
    assert!(!killed_chain.exists());
    assert_eq!(runner.run_json("restore --dry-run series", 0)["key_count"], 1);
}

/// Starts a series with a killed full backup, and returns the path of that backup's claim.
fn create_unfinished_chain(runner: &Runner) -> PathBuf {
    run_with_size_limit(runner, FULL_BACKUP_LINE, false);
    let chain = list_entries(runner.get_path("series")).remove(0);
    list_entries(chain).remove(0).join("unfinished")
}

/// Renames the backup of `claim` as if it had started `age` ago, and returns the new path of `claim`.
fn set_backup_age(claim: &Path, age: Duration) -> PathBuf {
    let time = humantime::format_rfc3339_seconds(SystemTime::now() - age).to_string();
    let backup = claim.parent().unwrap();
    let renamed = backup.with_file_name(format!("000001-{}", time.replace(['-', ':'], "")));
    fs::rename(backup, &renamed).unwrap();
    renamed.join("unfinished")
}

#[tokio::test]
async fn series_keeps_a_recent_run_of_a_release_that_takes_no_lock() {
    let runner = start_source().await;
    let claim = set_backup_age(&create_unfinished_chain(&runner), Duration::from_hours(1));
    fs::write(&claim, "").unwrap();
    runner.run_line(FULL_BACKUP_LINE, 0);
    assert!(claim.exists(), "the run was removed as abandoned");
    runner.run_line(format!("{FULL_BACKUP_LINE} --keep-chains 1"), 0);
    assert!(claim.exists(), "the run was removed as an old chain");

    let claim = set_backup_age(&claim, Duration::from_hours(25));
    runner.run_line(format!("{FULL_BACKUP_LINE} --keep-chains 1"), 0);
    assert!(!claim.exists());
}

#[tokio::test]
async fn keep_chains_removes_no_chain_while_its_writer_runs() {
    let runner = start_source().await;
    let claim = set_backup_age(&create_unfinished_chain(&runner), Duration::from_hours(25));
    let file = File::open(&claim).unwrap();
    file.lock().unwrap();
    runner.run_line(format!("{FULL_BACKUP_LINE} --keep-chains 1"), 0);
    assert!(claim.exists());

    file.unlock().unwrap();
    runner.run_line(format!("{FULL_BACKUP_LINE} --keep-chains 1"), 0);
    assert_eq!(list_entries(runner.get_path("series")).len(), 1);
}

/// A concurrent run has looked for writers before this one has claimed its directory, and removes the chain before or after that claim.
#[tokio::test]
async fn increment_whose_chain_a_concurrent_run_removes_continues_the_new_chain() {
    let runner = start_source().await;
    let (admin, series) =
        (runner.cluster.create_admin_client().unwrap(), runner.get_path("series"));
    runner.run_line(FULL_BACKUP_LINE, 0);
    for is_removed_before_claim in [true, false] {
        let hook = ActivityHook("copying ranges", Once::new(), || {
            let directory = list_entries(list_entries(series.clone()).remove(0)).pop().unwrap();
            fs::remove_file(directory.join("unfinished")).unwrap();
            runner.run_line(format!("{FULL_BACKUP_LINE} --keep-chains 1"), 0);
            assert!(!directory.exists());
            if is_removed_before_claim {
                fs::create_dir_all(&directory).unwrap();
                File::create(directory.join("unfinished")).unwrap();
            }
        });
        let options = SeriesOptions {
            full_interval: Duration::MAX,
            kept_chain_count: None,
            takes_over: false,
        };
        let created = extend_series(&admin, &series.clone().into(), options, &hook).await.unwrap();
        assert!(hook.1.is_completed() && created.base.is_some());
        runner.run_line(format!("restore {} --dry-run", created.location), 0);
        // The failed writer has not created the directories of the hook, so it leaves them.
        let chains = list_entries(series.clone());
        chains[..chains.len() - 1].iter().for_each(|chain| fs::remove_dir_all(chain).unwrap());
    }
}

/// Two overlapping runs have the same base. The earlier one is no link of the chain, and is as large as a file that the chain loses.
#[tokio::test]
async fn increment_outside_the_chain_hides_no_missing_file() {
    let runner = start_source().await;
    let add_backup = |options: &str| {
        let created = runner.run_json(format!("backup series --series {options}"), 0);
        (runner.get_path(created["location"].as_str().unwrap()), !created["base"].is_null())
    };
    let (whole, _) = add_backup("");
    let (full, _) = add_backup("--full-every 0s");
    runner.run_line("put m --value-file value", 0);
    let (overlapped, _) = add_backup("");
    let [manifest, hidden] = ["manifest.json", "hidden"].map(|name| overlapped.join(name));
    fs::rename(&manifest, &hidden).unwrap();
    add_backup("");
    fs::rename(&hidden, &manifest).unwrap();
    assert!(add_backup("").1, "a chain with a further increment is still a base");

    let get_size = |path: &PathBuf| path.metadata().unwrap().len();
    fs::remove_file(list_entries(full).into_iter().max_by_key(get_size).unwrap()).unwrap();
    let (_, is_increment) = add_backup("");
    assert!(!is_increment, "the series has extended a chain that lacks a file");
    add_backup("--full-every 0s --keep-chains 3");
    assert!(whole.exists(), "a chain that lacks a file has displaced a whole one");
}

#[tokio::test]
async fn series_removes_surplus_chains_before_a_full_backup_needs_their_space() {
    let runner = start_source().await;
    // As if the second run had been killed before its removal.
    runner.run_line(FULL_BACKUP_LINE, 0);
    runner.run_line(FULL_BACKUP_LINE, 0);
    let chains = list_entries(runner.get_path("series"));
    run_with_size_limit(&runner, &format!("{FULL_BACKUP_LINE} --keep-chains 1"), true);
    assert_eq!(list_entries(runner.get_path("series")), chains[1..]);
}

#[test]
fn timer_unit_ends_a_run_that_hangs() {
    // The default of a oneshot service is no timeout.
    let unit = include_str!("../../../../deploy/epochkv-backup.service");
    let timeout = unit.lines().find_map(|line| line.strip_prefix("TimeoutStartSec="));
    assert!(!humantime::parse_duration(timeout.unwrap()).unwrap().is_zero());
}
