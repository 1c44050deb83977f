//! `import` and `export`. The `epochkv-bulk-data` crate tests the formats themselves.

use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use epochkv_local_cluster::ClusterOptions;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::runner::{Runner, create_counter_csv, run_command};
use crate::common;

const EXPIRED_ID: &str = "01700000-0000-7000-8000-000000000000/600";

#[tokio::test]
async fn rerun_keeps_live_counters_unless_told_to_overwrite() {
    let runner = Runner::start(3).await;
    let content = create_counter_csv(30_000);
    runner.write_file("capacity.csv", &content);
    assert_eq!(
        runner.run_json("import capacity.csv --dry-run", 0),
        json!({"record_count": 30_000})
    );
    runner.run_line("get cap/000007", 1);
    assert_eq!(runner.run_json("import capacity.csv", 0)["written_count"], 30_000);
    assert!(runner.run_json("range list", 0).as_array().unwrap().len() >= 3);
    assert!(runner.run_line("export", 0).stdout == content.as_bytes());

    runner.run_line("reserve cap/000007 2", 0);
    assert_eq!(runner.run_json("import capacity.csv", 0)["existing_count"], 30_000);
    assert_eq!(runner.run_line("get cap/000007", 0).get_text(), "498");
    runner.run_line("import capacity.csv --overwrite", 0);
    assert_eq!(runner.run_line("get cap/000007", 0).get_text(), "500");
    assert_eq!(runner.run_line("export --prefix cap/00001", 0).get_text().lines().count(), 11);
}

#[tokio::test]
async fn interrupted_import_resumes_without_overwriting_again() {
    let runner = Runner::start(1).await;
    runner.write_file("a.csv", create_counter_csv(60_000));
    let checkpoint = runner.get_path("a.csv.progress");
    let mut import =
        runner.create_command("import a.csv --overwrite --max-rate 8000").spawn().unwrap();
    let is_saved = async || read_checkpoint(&runner)["finished_count"].as_u64() > Some(0);
    common::wait_until("the checkpoint has finished records", is_saved).await;
    import.kill().unwrap();
    import.wait().unwrap();

    runner.run_line("reserve cap/000007 2", 0);
    let summary = runner.run_json("import a.csv --overwrite", 0);
    assert!(summary["resumed_count"].as_u64() > Some(7), "{summary}");
    assert_eq!(runner.run_line("get cap/000007", 0).get_text(), "498");
    assert_eq!(runner.run_line("scan", 0).get_text().lines().count(), 60_000);
    assert!(!checkpoint.exists());
}

#[tokio::test]
async fn refused_import_has_status_3_only_if_it_wrote_no_record() {
    let runner = Runner::start_with_data_limit(1_000).await;
    runner.write_file("a.csv", create_counter_csv(100_000));
    let output = runner.run_line("import a.csv --max-rate 5000", 4);
    output.assert_error_contains("some records may have been written");
    output.assert_error_contains("max_data_bytes");
    // The batches of an import arrive in any order, so the one that fills the node need not be the first.
    assert_ne!(runner.run_json("scan --prefix cap/", 0), json!([]));

    runner.write_file("b.csv", create_counter_csv(5_000).replace("cap/", "other/"));
    runner.run_line("import b.csv", 3).assert_error_contains("max_data_bytes");
    assert_eq!(runner.run_json("scan --prefix other/", 0), json!([]));
}

#[tokio::test]
async fn binary_data_survives_both_formats() {
    let source = Runner::start(1).await;
    let largest_value: Vec<u8> = (0..=255).cycle().take(1 << 20).collect();
    source.write_file("value", &largest_value);
    source.run_line("put large --value-file value", 0);
    source.run_line("put %00%FF%0D%0A =1+1 --encoding percent", 0);
    source.run_line("put São %22a,b%22%0A --encoding percent", 0);
    for format in ["csv", "jsonl"] {
        source.run_line(format!("export --output all.{format}"), 0);
        let target = Runner::start(1).await;
        let mut import = target.create_command(format!("import - --format {format}"));
        run_command(import.stdin(File::open(source.get_path(format!("all.{format}"))).unwrap()), 0);
        assert!(target.run_json("scan", 0) == source.run_json("scan", 0), "format {format}");
    }
}

#[tokio::test]
async fn invalid_file_writes_nothing() {
    let runner = Runner::start(1).await;
    runner.write_file("a.csv", create_counter_csv(20_000) + "late,1,,extra\n");
    runner.run_line("import a.csv", 2).assert_error_contains("a.csv: line 20002: field_count 4");
    runner.write_file("b.csv", "key,value\na,1\nb,2\na,3\n");
    runner.run_line("import b.csv", 2).assert_error_contains("line 4: key \"a\" is also on line 2");
    runner.run_line("import absent.csv", 2).assert_error_contains("absent.csv");
    assert_eq!(runner.run_json("scan", 0), json!([]));
}

#[tokio::test]
async fn file_that_may_lack_data_is_refused() {
    let runner = Runner::start(1).await;
    runner.write_file("cut.csv", "key,value\nseats,50");
    runner
        .run_line("import cut.csv", 2)
        .assert_error_contains("line 2: the last row has no line end");
    runner.write_file("title.csv", "booking,\nkey,value\nberths,20\n");
    runner.run_line("import title.csv", 2).assert_error_contains("--accept-ambiguous-rows");
    runner.write_file("short.csv", "key,value\ncabins,5\n");
    runner
        .run_line("import short.csv --expect-records 2", 2)
        .assert_error_contains("record_count 1 differs from --expect-records 2");
    assert_eq!(runner.run_json("scan", 0), json!([]));

    for name in ["cut", "title", "short"] {
        runner.run_line(format!("import {name}.csv --accept-ambiguous-rows --expect-records 1"), 0);
    }
    assert_eq!(scan_keys(&runner), ["berths", "cabins", "seats"]);
}

#[tokio::test]
async fn formatted_integer_stays_text_and_is_reported() {
    let runner = Runner::start(1).await;
    runner.write_file("a.csv", "key,value\na,40\nb,\"1,250\"\nc,500.0\n");
    let output = runner.run_line("import a.csv", 0);
    output.assert_error_contains("line 3: the value \"1,250\" is stored as text");
    output.assert_error_contains("value_count 2");
    assert_eq!(runner.run_line("get b", 0).get_text(), "1,250");
}

/// Returns the checkpoint of `a.csv`, or null.
fn read_checkpoint(runner: &Runner) -> Value {
    let text = fs::read(runner.get_path("a.csv.progress"));
    text.map_or(Value::Null, |text| serde_json::from_slice(&text).unwrap())
}

/// Starts an import of `a.csv`, and returns once it has written the first record.
async fn start_import(runner: &Runner, options: &str) -> Child {
    let import = runner.create_command(format!("import a.csv {options}")).spawn().unwrap();
    let is_written =
        async || runner.create_command("get cap/000000").output().unwrap().status.success();
    common::wait_until("the first record is written", is_written).await;
    import
}

/// Kills an import of 1,000 records within its first block.
async fn interrupt_import(options: &str) -> Runner {
    interrupt_import_in(Runner::start(1).await, options).await
}

async fn interrupt_import_in(runner: Runner, options: &str) -> Runner {
    runner.write_file("a.csv", create_counter_csv(1_000));
    let mut import = start_import(&runner, &format!("--max-rate 10 {options}")).await;
    import.kill().unwrap();
    import.wait().unwrap();
    runner
}

/// Starts a cluster with the name `original`.
pub async fn start_original() -> Runner {
    let runner = Runner::start(1).await;
    runner.run_line("fault stop 1", 0);
    start_with_cluster_name(&runner, "original");
    runner
}

/// Starts a cluster with the data of `original` and another name.
pub async fn start_copy(original: &Runner) -> Runner {
    let copy = Runner::start(1).await;
    original.run_line("fault stop 1", 0);
    copy.run_line("fault wipe 1", 0);
    copy.cluster.remove_markers().await.unwrap();
    let [source, target] =
        [original, &copy].map(|runner| runner.cluster.load_cluster_file().unwrap().nodes.remove(0));
    run_command(Command::new("cp").arg("-rT").args([&source.data_dir, &target.data_dir]), 0);
    start_with_cluster_name(original, "original");
    start_with_cluster_name(&copy, "copy");
    copy.run_line("put ready 1 --timeout 1m", 0);
    original.run_line("get ready", 1);
    copy
}

#[tokio::test]
async fn import_into_a_copy_neither_resumes_nor_supersedes_the_checkpoint_of_the_original() {
    for mode in ["", "--overwrite"] {
        let original = start_original().await;
        let copy = start_copy(&original).await;
        let endpoint = copy.cluster.load_cluster_file().unwrap().nodes.remove(0).grpc;
        let original = interrupt_import_in(original, mode).await;
        original.run_line("del cap/000000", 0);
        let checkpoint = read_checkpoint(&original);

        let import_line = format!("import a.csv {mode} --endpoints {endpoint}");
        original.run_line(&import_line, 3).assert_error_contains("finish the import in that copy");
        copy.run_line("get cap/000999", 1);
        original.write_file("a.csv", "key,value\nother,1\n");
        original.run_line(&import_line, 0);
        assert_eq!(read_checkpoint(&original), checkpoint);

        original.write_file("a.csv", create_counter_csv(1_000));
        original
            .run_line(format!("import a.csv {mode}"), 0)
            .assert_error_contains("resuming after");
        original.run_line("get cap/000000", 1);
    }
}

#[tokio::test]
async fn import_into_a_copy_with_all_receipts_keeps_the_checkpoint_of_the_original() {
    let original = interrupt_import_in(start_original().await, "--overwrite").await;
    original.run_line("add cap/000000 -3", 0);
    let copy = start_copy(&original).await;
    let endpoint = copy.cluster.load_cluster_file().unwrap().nodes.remove(0).grpc;
    for record_count in [1, 1_000] {
        original.write_file("a.csv", create_counter_csv(record_count));
        original
            .run_line(format!("import a.csv --overwrite --endpoints {endpoint}"), 3)
            .assert_error_contains("finish that import first");
    }
    original.run_line("import a.csv --overwrite", 0);
    for runner in [&original, &copy] {
        assert_eq!(runner.run_line("get cap/000000", 0).get_text(), "497");
    }
}

/// Starts the only node, which is stopped, with `cluster_name`.
fn start_with_cluster_name(runner: &Runner, cluster_name: &str) {
    runner.set_cluster_name(cluster_name);
    runner.run_line("fault start 1", 0);
    runner.run_line("cluster status --wait 1m", 0);
}

fn rename_cluster(runner: &Runner, cluster_name: &str) {
    runner.run_line("fault stop 1", 0);
    start_with_cluster_name(runner, cluster_name);
    runner.run_line("get cap/000000 --timeout 1m", 0);
}

#[tokio::test]
async fn import_of_the_edited_file_in_a_renamed_cluster_leaves_no_overwriting_checkpoint() {
    for name in ["a.csv.progress", "state/epochkv/import-other.progress"] {
        let runner = interrupt_import_in(start_original().await, "--overwrite").await;
        fs::rename(runner.get_path("a.csv.progress"), runner.get_path(name)).unwrap();
        rename_cluster(&runner, "renamed");
        runner.write_file("a.csv", "key,value\ncap/000000,edited\n");
        runner.run_line("import a.csv --overwrite", 3).assert_error_contains(name);
        assert_eq!(runner.run_line("get cap/000000", 0).get_text(), "500");
        runner.run_line("import a.csv --overwrite --renamed-from original", 0);
        assert!(!runner.get_path(name).exists(), "{name}");
        assert_eq!(runner.run_line("get cap/000000", 0).get_text(), "edited");
    }
}

#[tokio::test]
async fn import_in_a_renamed_cluster_marks_the_conflict_of_an_overwriting_stream() {
    let runner = Runner::start(1).await;
    runner.run_line("put cap/000000 500", 0);
    rename_cluster(&runner, "first");
    runner.write_file("a.csv", create_counter_csv(1_000));
    let create_command = |options: &str| {
        let mut command = runner.create_command(format!("import - --overwrite {options}"));
        command.stdin(File::open(runner.get_path("a.csv")).unwrap());
        command
    };
    let key = kill_after_new_keys(&runner, &mut create_command("--max-rate 10")).await;
    rename_cluster(&runner, "second");
    runner.write_file("b.csv", format!("key,value\n{key},other\n"));
    runner.run_line("import b.csv --overwrite", 0);
    rename_cluster(&runner, "first");
    run_command(&mut create_command(""), 3).assert_error_contains(".conflict to resume");
}

#[tokio::test]
async fn import_resumes_in_a_renamed_cluster() {
    let runner = interrupt_import_in(start_original().await, "--overwrite").await;
    rename_cluster(&runner, "renamed");
    runner.run_line("del cap/000000", 0);
    runner
        .run_line("import a.csv --overwrite --renamed-from other", 3)
        .assert_error_contains("pass --renamed-from \"original\"");
    runner.run_line("import a.csv --overwrite --renamed-from original", 0);
    let expected = create_counter_csv(1_000).replace("cap/000000,500,\n", "");
    assert!(runner.run_line("export", 0).stdout == expected.as_bytes());
}

/// The long name leaves no room for the extension `.progress`, so that file cannot be created, even by root.
#[tokio::test]
async fn import_without_a_checkpoint_beside_its_input_resumes_from_the_state_directory() {
    let long_name = "a".repeat(250);
    for input in ["-", &long_name] {
        let runner = Runner::start(1).await;
        runner.write_file(&long_name, create_counter_csv(1_000));
        let create_command = |options| {
            let mut command = runner.create_command(format!("import {input} {options}"));
            command.stdin(File::open(runner.get_path(&long_name)).unwrap());
            command
        };
        run_command(create_command("").env("XDG_STATE_HOME", "/dev/null"), 3)
            .assert_error_contains("set XDG_STATE_HOME");
        run_command(create_command("").env_remove("XDG_STATE_HOME").env("HOME", "/dev/null"), 3)
            .assert_error_contains("set XDG_STATE_HOME");
        assert_eq!(runner.run_json("scan", 0), json!([]));

        let mut import = create_command("--max-rate 10").spawn().unwrap();
        let is_written =
            async || runner.create_command("get cap/000000").output().unwrap().status.success();
        common::wait_until("the first record is written", is_written).await;
        import.kill().unwrap();
        import.wait().unwrap();
        runner.run_line("del cap/000000", 0);
        run_command(&mut create_command(""), 0);
        runner.run_line("get cap/000000", 1);
        assert_eq!(runner.run_line("scan", 0).get_text().lines().count(), 999);
        assert_eq!(runner.get_path("state/epochkv").read_dir().unwrap().count(), 0);
    }
}

#[tokio::test]
async fn running_import_refuses_a_second_one_only_in_the_same_cluster() {
    let (runner, other) = (Runner::start(1).await, Runner::start(1).await);
    runner.write_file("a.csv", create_counter_csv(1_000));
    let path = runner.get_path("a.csv");
    let mut import = start_import(&runner, "--max-rate 1").await;
    let from_pipe = runner.create_command("import -").stdin(File::open(&path).unwrap()).output();
    let mut command = runner.create_command("import a.csv");
    let from_other_user = command.env("XDG_STATE_HOME", runner.get_path("other")).output();
    let into_other_cluster = other.create_command("import").arg(&path).output();
    import.kill().unwrap();
    import.wait().unwrap();
    let outputs = [from_pipe, from_other_user, into_other_cluster];
    assert_eq!(outputs.map(|output| output.unwrap().status.code()), [3, 3, 0].map(Some));
    runner.run_line("import a.csv", 0).assert_error_contains("resuming");
}

#[tokio::test]
async fn import_into_another_cluster_keeps_the_checkpoint_of_an_interrupted_import() {
    let (runner, other) = (interrupt_import("").await, Runner::start(1).await);
    runner.run_line("del cap/000000", 0);
    run_command(other.create_command("import").arg(runner.get_path("a.csv")), 0);
    runner.run_line("import a.csv", 0);
    runner.run_line("get cap/000000", 1);
}

#[tokio::test]
async fn import_of_the_edited_file_supersedes_an_interrupted_one() {
    let runner = interrupt_import("--overwrite").await;
    let original = std::fs::read(runner.get_path("a.csv")).unwrap();
    runner.write_file("a.csv", "key,value\ncap/000000,edited\n");
    runner.run_line("import a.csv --overwrite", 0);
    assert_eq!(runner.run_line("get cap/000000", 0).get_text().trim(), "edited");
    runner.write_file("a.csv", original);
    runner.run_line("import a.csv --overwrite", 0);
    assert_ne!(runner.run_line("get cap/000000", 0).get_text().trim(), "edited");
}

#[tokio::test]
async fn overwriting_import_supersedes_an_interrupted_one_that_keeps_values() {
    let runner = interrupt_import("").await;
    runner.run_line("import a.csv --overwrite", 0);
    runner.run_line("del cap/000000", 0);
    assert_eq!(runner.run_json("import a.csv", 0)["resumed_count"], 0);
    runner.run_line("get cap/000000", 0);
}

#[tokio::test]
async fn import_keeps_a_hold_and_overwrites_its_key_only_after_its_end() {
    let runner = Runner::start(1).await;
    // The hold is in the first of two blocks.
    let content = create_counter_csv(20_000);
    runner.write_file("a.csv", &content);
    runner.run_line("put leg 10", 0);
    runner.run_line("hold create cap/000700 leg 1 --ttl 1h --request-id hold", 0);
    let summary = runner.run_json("import a.csv", 0);
    assert_eq!(
        (&summary["written_count"], &summary["existing_count"]),
        (&19_999.into(), &1.into())
    );

    runner.run_line("put cap/019999 replaced", 0);
    for _ in 0..2 {
        runner.run_line("import a.csv --overwrite", 4).assert_error_contains("[\"cap/000700\"]");
    }
    runner.run_line("put cap/000701 later", 0);
    runner.run_line("hold release cap/000700 hold", 0);
    runner.run_line("import a.csv --overwrite", 0);
    let expected = content.replace("cap/000701,500", "cap/000701,later");
    assert!(runner.run_line("export --prefix cap/", 0).stdout == expected.as_bytes());
}

#[tokio::test]
async fn import_supersedes_a_checkpoint_of_its_path_in_the_state_directory() {
    let (runner, other) = (Runner::start(1).await, interrupt_import("").await);
    // The checkpoint of the other cluster keeps `a.csv.progress`.
    fs::copy(other.get_path("a.csv.progress"), runner.get_path("a.csv.progress")).unwrap();
    let runner = interrupt_import_in(runner, "--overwrite").await;
    runner.write_file("a.csv", "key,value\ncap/000000,edited\n");
    runner.run_line("import a.csv --overwrite", 0);
    runner.write_file("a.csv", create_counter_csv(1_000));
    runner.run_line("import a.csv --overwrite", 0);
    assert_ne!(runner.run_line("get cap/000000", 0).get_text().trim(), "edited");
}

/// Writes the checkpoint of an import of `a.csv` with other records to the state directory, and returns its path.
fn write_superseded_checkpoint(runner: &Runner) -> std::path::PathBuf {
    let mut checkpoint = read_checkpoint(runner);
    checkpoint["identity"]["content_hash"] = "0".into();
    let path = runner.get_path("state/epochkv/import-other.progress");
    write_checkpoint(&path, checkpoint);
    path
}

#[tokio::test]
async fn import_supersedes_a_checkpoint_of_its_path_with_another_spelling() {
    let runner = interrupt_import("").await;
    let path = write_superseded_checkpoint(&runner);
    runner.write_file("a.csv", "key,value\nother,1\n");
    std::os::unix::fs::symlink("state", runner.get_path("link")).unwrap();
    runner.run_line("import link/../a.csv", 0);
    assert!(!path.exists());
}

#[tokio::test]
async fn import_supersedes_a_checkpoint_of_its_directory_at_another_mount_point() {
    let runner = interrupt_import("").await;
    let path = write_superseded_checkpoint(&runner);
    // Another mount has another path, and the same inode.
    let mut checkpoint: serde_json::Value =
        serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    checkpoint["path_hash"] = 0.into();
    fs::write(&path, checkpoint.to_string()).unwrap();
    runner.run_line("import a.csv", 0);
    let has_creation_time = fs::metadata(runner.get_path("a.csv")).unwrap().created().is_ok();
    assert_eq!(path.exists(), !has_creation_time);
}

#[tokio::test]
async fn resumed_import_supersedes_a_checkpoint_of_its_path() {
    let runner = interrupt_import("").await;
    let path = write_superseded_checkpoint(&runner);
    runner.run_line("import a.csv", 0).assert_error_contains("resuming");
    assert!(!path.exists());
}

#[tokio::test]
async fn import_of_a_file_descriptor_keeps_the_checkpoint_of_another_file() {
    let runner = Runner::start(1).await;
    runner.write_file("a.csv", create_counter_csv(1_000));
    runner.write_file("b.csv", "key,value\nother,1\n");
    let create_command = |name: &str, options: &str| {
        let mut command = runner.create_command(format!("import /dev/fd/0 {options}"));
        command.stdin(File::open(runner.get_path(name)).unwrap());
        command
    };
    let mut import = create_command("a.csv", "--max-rate 10").spawn().unwrap();
    let is_written =
        async || runner.create_command("get cap/000000").output().unwrap().status.success();
    common::wait_until("the first record is written", is_written).await;
    import.kill().unwrap();
    import.wait().unwrap();
    runner.run_line("del cap/000000", 0);
    run_command(&mut create_command("b.csv", ""), 0);
    run_command(&mut create_command("a.csv", ""), 0);
    runner.run_line("get cap/000000", 1);
}

#[tokio::test]
async fn import_without_records_keeps_the_checkpoint_of_an_interrupted_one() {
    let runner = interrupt_import("").await;
    let checkpoint = read_checkpoint(&runner);
    runner.write_file("a.csv", "key,value\n");
    runner.run_line("import a.csv", 0);
    assert_eq!(read_checkpoint(&runner), checkpoint);
}

#[tokio::test]
async fn import_of_a_renamed_file_keeps_the_checkpoint_of_a_running_one() {
    let runner = Runner::start(1).await;
    runner.write_file("a.csv", create_counter_csv(1_000));
    let mut import = start_import(&runner, "--max-rate 1").await;
    let identity = read_checkpoint(&runner)["identity"].take();
    runner.write_file("b.csv", "key,value\nother,1\n");
    fs::rename(runner.get_path("b.csv"), runner.get_path("a.csv")).unwrap();
    let output = runner.create_command("import a.csv").output().unwrap();
    import.kill().unwrap();
    import.wait().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(read_checkpoint(&runner)["identity"], identity);
}

#[tokio::test]
async fn resumed_import_does_not_undo_a_delete() {
    for options in ["", "--overwrite"] {
        let runner = interrupt_import(options).await;
        runner.run_line("del cap/000000", 0);
        runner.run_line(format!("import a.csv {options}"), 0);
        runner.run_line("get cap/000000", 1);
        assert_eq!(runner.run_line("scan", 0).get_text().lines().count(), 999);
    }
}

#[tokio::test]
async fn import_that_resumes_after_its_id_has_expired_stops_at_an_uncertain_record() {
    for (action, key_count) in [("skip", 999), ("write", 1_000)] {
        let runner = interrupt_import("").await;
        runner.run_line("del cap/000000", 0);
        let mut checkpoint = read_checkpoint(&runner);
        checkpoint["finished_count"] = 0.into();
        checkpoint["started_block"] = json!({"record_count": 1_000, "request_id": EXPIRED_ID});
        runner.write_file("a.csv.progress", checkpoint.to_string());
        runner.run_line("import a.csv", 1).assert_error_contains("a.csv.progress is damaged");

        write_checkpoint(&runner.get_path("a.csv.progress"), checkpoint);
        runner.run_line("import a.csv", 4).assert_error_contains("key \"cap/000000\" on line 2");
        runner.run_line("get cap/000000", 1);
        let output = runner.run_line(format!("import a.csv --uncertain-records {action}"), 0);
        assert_eq!(output.stderr.contains("skipped 1 uncertain records"), action == "skip");
        assert_eq!(runner.run_line("scan", 0).get_text().lines().count(), key_count);
    }
}

#[tokio::test]
async fn late_overwriting_import_does_not_take_a_key_with_a_deadline_for_written() {
    let runner = interrupt_import("--overwrite").await;
    runner.run_line("put cap/000999 500 --ttl 1h", 0);
    let mut checkpoint = read_checkpoint(&runner);
    checkpoint["finished_count"] = 0.into();
    checkpoint["started_block"] = json!({"record_count": 1_000, "request_id": EXPIRED_ID});
    write_checkpoint(&runner.get_path("a.csv.progress"), checkpoint);
    runner.run_line("import a.csv --overwrite", 4).assert_error_contains("key \"cap/000999\"");
    runner.run_line("import a.csv --overwrite --uncertain-records write", 0);
    assert!(!runner.run_line("export --format jsonl", 0).get_text().contains("epochkv_lifetime"));
}

#[tokio::test]
async fn import_stops_in_a_restored_cluster_and_resumes_once_that_replaces_the_source() {
    for mode in ["", "--overwrite"] {
        let source = interrupt_import(mode).await;
        source.run_line("del cap/000000", 0);
        let cluster_id = source.run_json("backup backup", 0)["cluster_id"].take();
        let target = Runner::start(1).await;
        target.run_line(format!("restore {}", source.get_path("backup").display()), 0);
        let line = format!("import {} {mode}", source.get_path("a.csv").display());
        let option = format!("--restored-from {cluster_id}");
        target.run_line(&line, 3).assert_error_contains(&option);
        target.run_line(format!("{line} {option}"), 0).assert_error_contains("resuming after");
        target.run_line("get cap/000000", 1);
        assert_eq!(target.run_line("scan", 0).get_text().lines().count(), 999);
        assert!(!source.get_path("a.csv.progress").exists());
    }
}

/// Replaces the request ID in the checkpoint of `a.csv` with an expired one.
fn expire_request_id(runner: &Runner) {
    let mut checkpoint = read_checkpoint(runner);
    checkpoint["started_block"]["request_id"] = EXPIRED_ID.into();
    write_checkpoint(&runner.get_path("a.csv.progress"), checkpoint);
}

/// Writes `checkpoint` to `path` with a valid checksum.
fn write_checkpoint(path: &Path, mut checkpoint: Value) {
    let mut position = checkpoint.as_object().unwrap().clone();
    position.retain(|name, _| {
        name.starts_with("finished_") || name == "started_block" || name == "receipts"
    });
    let fields = json!([checkpoint["identity"], position]).to_string();
    checkpoint["checksum"] = xxh3_64(fields.as_bytes()).into();
    fs::write(path, checkpoint.to_string()).unwrap();
}

fn scan_keys(runner: &Runner) -> Vec<String> {
    let text = runner.run_line("scan", 0).get_text().to_owned();
    text.lines().map(|line| line.split('\t').next().unwrap().to_owned()).collect()
}

/// Kills `command` once the cluster has 5 further keys, and returns the last of them.
async fn kill_after_new_keys(runner: &Runner, command: &mut Command) -> String {
    let initial_keys = scan_keys(runner);
    let mut import = command.spawn().unwrap();
    let has_new_keys = async || scan_keys(runner).len() >= initial_keys.len() + 5;
    common::wait_until("the import writes 5 keys", has_new_keys).await;
    import.kill().unwrap();
    import.wait().unwrap();
    scan_keys(runner).into_iter().rfind(|key| !initial_keys.contains(key)).unwrap()
}

#[tokio::test]
async fn import_that_resumes_after_its_id_has_expired_writes_each_record_once() {
    for mode in ["", "--overwrite"] {
        let runner = interrupt_import(mode).await;
        // The next run finds this record finished, although earlier ones are unwritten.
        runner.run_line("put cap/000099 500", 0);
        expire_request_id(&runner);
        let line = format!("import a.csv {mode} --uncertain-records write");
        let mut command = runner.create_command(format!("{line} --max-rate 50"));
        let written_key = kill_after_new_keys(&runner, &mut command).await;
        let deleted_keys = ["cap/000000", "cap/000099", &written_key];
        for key in deleted_keys {
            runner.run_line(format!("del {key}"), 0);
        }
        let summary = runner.run_json(&line, 0);
        let keys = scan_keys(&runner);
        for key in deleted_keys {
            assert!(!keys.iter().any(|other| other == key), "{mode}: {key} is written twice");
        }
        assert_eq!(keys.len(), 997);
        let counts = ["written_count", "existing_count", "resumed_count"];
        assert_eq!(counts.map(|name| summary[name].as_u64().unwrap()).iter().sum::<u64>(), 1_000);
    }
}

#[tokio::test]
async fn import_resumes_after_two_expired_ids() {
    let runner = interrupt_import("").await;
    runner.run_line("put cap/000099 500", 0);
    expire_request_id(&runner);
    kill_after_new_keys(&runner, &mut runner.create_command("import a.csv --max-rate 50")).await;
    runner.run_line("del cap/000099", 0);
    expire_request_id(&runner);
    runner.run_line("import a.csv", 0);
    runner.run_line("get cap/000099", 1);
    assert_eq!(scan_keys(&runner).len(), 999);
}

#[tokio::test]
async fn overwriting_import_of_a_stream_does_not_resume_after_another_import() {
    for (other_input, extension, expected) in
        [("-", "progress", "500"), ("b.csv", "conflict", "other")]
    {
        let runner = Runner::start(1).await;
        runner.write_file("a.csv", create_counter_csv(1_000));
        let create_command = |input: &str, name: &str| {
            let mut command = runner.create_command(format!("import {input} --overwrite"));
            command.stdin(File::open(runner.get_path(name)).unwrap());
            command
        };
        let key =
            kill_after_new_keys(&runner, &mut create_command("- --max-rate 10", "a.csv")).await;
        runner.write_file("b.csv", format!("key,value\n{key},other\n"));
        run_command(&mut create_command(other_input, "b.csv"), 0);

        let output = run_command(&mut create_command("-", "a.csv"), 3);
        let state_directory = runner.get_path("state/epochkv");
        let mut paths = state_directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let path = paths.find(|path| path.extension().unwrap() == extension).unwrap();
        output.assert_error_contains(&format!("delete {}", path.display()));
        fs::remove_file(path).unwrap();
        run_command(&mut create_command("-", "a.csv"), 0);
        assert_eq!(runner.run_line(format!("get {key}"), 0).get_text(), expected);
        assert_eq!(scan_keys(&runner).len(), 1_000);
        assert_eq!(state_directory.read_dir().unwrap().count(), 0);
    }
}

/// Replaces the request ID in the checkpoint of [`interrupt_import`] by an expired one.
fn expire_started_block(runner: &Runner) {
    let mut checkpoint = read_checkpoint(runner);
    checkpoint["finished_count"] = 0.into();
    checkpoint["started_block"] = json!({"record_count": 1_000, "request_id": EXPIRED_ID});
    write_checkpoint(&runner.get_path("a.csv.progress"), checkpoint);
}

#[tokio::test]
async fn import_that_resumes_late_on_a_restored_cluster_writes_the_absent_keys() {
    let (source, runner) = (Runner::start(1).await, Runner::start(1).await);
    source.run_line("backup backup", 0);
    runner.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    let runner = interrupt_import_in(runner, "").await;
    expire_started_block(&runner);
    runner.run_line("del cap/000000", 0);
    runner.run_line("import a.csv", 4).assert_error_contains("leaves 1 uncertain records");
    runner.run_line("put cap/000000 500", 0);
    runner.run_line("import a.csv", 0);
    assert!(runner.run_line("export", 0).stdout == create_counter_csv(1_000).as_bytes());
}

#[tokio::test]
async fn inherited_import_that_resumes_late_does_not_undo_a_delete_in_the_source() {
    let (source, target) = (interrupt_import("").await, Runner::start(1).await);
    expire_started_block(&source);
    source.run_line("del cap/000000", 0);
    let cluster_id = &source.run_json("backup backup", 0)["cluster_id"];
    target.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    let line =
        format!("import {} --restored-from {cluster_id}", source.get_path("a.csv").display());
    target.run_line(line, 4).assert_error_contains("key \"cap/000000\" on line 2");
    target.run_line("get cap/000000", 1);
}

/// An expected failure: after a purge, a key that never had a value has the version of a purged tombstone.
#[tokio::test]
#[should_panic(expected = "the import stops")]
async fn import_that_resumes_late_after_a_purge_writes_the_absent_keys() {
    let runner = super::backup_chains::start_source(1, &["max_data_bytes=8388608"]).await;
    // A purge needs a horizon that advances, as it does while a request record awaits its expiry.
    runner.run_line("put earlier 1", 0);
    super::backup_chains::purge_tombstones(&runner).await;
    let has_room = async || runner.create_command("put later 1").output().unwrap().status.success();
    common::wait_until("the node has room", has_room).await;
    let runner = interrupt_import_in(runner, "").await;
    expire_started_block(&runner);
    let output = runner.create_command("import a.csv").output().unwrap();
    assert!(
        !String::from_utf8_lossy(&output.stderr).contains("--uncertain-records"),
        "the import stops"
    );
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn max_rate_limits_a_small_import() {
    let runner = Runner::start(1).await;
    runner.write_file("a.csv", create_counter_csv(40));
    runner.run_line("import a.csv", 0);
    let started_at = Instant::now();
    let mut import =
        runner.create_command("import a.csv --overwrite --max-rate 20").spawn().unwrap();
    let is_rewritten = async || runner.run_json("get cap/000039", 0)["version"] == 2;
    common::wait_until("the last record is written", is_rewritten).await;
    assert!(started_at.elapsed() >= Duration::from_millis(1_500));
    assert!(import.wait().unwrap().success());
}

#[tokio::test]
async fn export_creates_a_private_file_and_keeps_the_mode_of_an_existing_one() {
    let runner = Runner::start(1).await;
    let export_and_get_mode = || {
        runner.run_line("export --output all.csv", 0);
        runner.get_path("all.csv").metadata().unwrap().permissions().mode() & 0o777
    };
    assert_eq!(export_and_get_mode(), 0o600);
    fs::set_permissions(runner.get_path("all.csv"), fs::Permissions::from_mode(0o664)).unwrap();
    assert_eq!(export_and_get_mode(), 0o664);
}

/// Returns the extended attribute of an ACL in which the owner and user 7000 may read and write, and the group may not.
fn encode_acl() -> Vec<u8> {
    const NO_ID: u32 = u32::MAX;
    let entries: [(u16, u16, u32); 5] =
        [(0x01, 6, NO_ID), (0x02, 6, 7000), (0x04, 0, NO_ID), (0x10, 6, NO_ID), (0x20, 0, NO_ID)];
    let encode_entry = |(tag, permissions, id): (u16, u16, u32)| {
        [&tag.to_le_bytes()[..], &permissions.to_le_bytes(), &id.to_le_bytes()].concat()
    };
    2_u32.to_le_bytes().into_iter().chain(entries.into_iter().flat_map(encode_entry)).collect()
}

#[tokio::test]
async fn export_keeps_the_acl_of_an_existing_file_and_inherits_no_other() {
    use rustix::fs::{XattrFlags, getxattr, setxattr};
    let runner = Runner::start(1).await;
    let export_and_get_acl = |name| {
        runner.run_line(format!("export --output {name}"), 0);
        let mut buffer = [0; 256];
        let size = getxattr(runner.get_path(name), "system.posix_acl_access", &mut buffer);
        size.ok().map(|size| buffer[..size].to_vec())
    };
    let set_acl = |name, attribute| {
        setxattr(runner.get_path(name), attribute, &encode_acl(), XattrFlags::empty()).unwrap()
    };
    for name in ["shared.csv", "plain.csv"] {
        fs::write(runner.get_path(name), "").unwrap();
    }
    set_acl("shared.csv", "system.posix_acl_access");
    assert_eq!(export_and_get_acl("shared.csv"), Some(encode_acl()));
    set_acl(".", "system.posix_acl_default");
    assert_eq!(export_and_get_acl("plain.csv"), None);
}

#[tokio::test]
async fn export_names_a_temporary_directory_that_it_cannot_write() {
    let runner = Runner::start(1).await;
    run_command(runner.create_command("export").env("TMPDIR", "/absent"), 1)
        .assert_error_contains("TMPDIR /absent");
}

#[tokio::test]
async fn export_follows_a_symbolic_link_and_syncs_the_directory() {
    let runner = Runner::start(1).await;
    symlink("target.csv", runner.get_path("link.csv")).unwrap();
    for value in ["1", "2"] {
        runner.run_line(format!("put a {value}"), 0);
        runner.run_line("export --output link.csv", 0);
        let content = fs::read_to_string(runner.get_path("target.csv")).unwrap();
        assert_eq!(content, format!("key,value,encoding\na,{value},\n"));
    }
    let library = runner.get_path("failing_directory_sync.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/failing_directory_sync.c");
    run_command(
        Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library),
        0,
    );
    run_command(runner.create_command("export --output all.csv").env("LD_PRELOAD", &library), 4)
        .assert_error_contains("cannot sync its directory");
}

/// The first block has 1,000 records, so the second starts after the endpoint has stopped.
#[tokio::test]
async fn import_continues_through_other_nodes_after_its_only_endpoint_stops() {
    let (runner, node) = (Runner::start(3).await, epochkv_consensus::NodeId(1));
    runner.write_file("a.csv", create_counter_csv(1_050));
    let endpoint = &runner.cluster.get_client_options(None).unwrap().endpoints[0];
    let mut import = start_import(&runner, &format!("--max-rate 100 --endpoints {endpoint}")).await;
    runner.cluster.kill_nodes(&[node]).await.unwrap();
    assert!(import.wait().unwrap().success());
    assert_eq!(runner.run_line("scan", 0).get_text().lines().count(), 1_050);
}

#[tokio::test]
async fn import_and_restore_split_a_prefix_with_few_large_values() {
    let source = Runner::start(1).await;
    let value = "x".repeat(64 << 10);
    let rows: String = (0..100).map(|index| format!("document/{index:03},{value},\n")).collect();
    source.write_file("a.csv", create_counter_csv(20_000) + &rows);
    source.run_line("import a.csv", 0);
    source.run_line("backup backup", 0);
    let target = Runner::start(1).await;
    target.run_line(format!("restore {}", source.get_path("backup").display()), 0);

    let range_counts = [source, target].map(|runner| {
        runner.run_json("range list --prefix document/", 0).as_array().unwrap().len()
    });
    assert!(range_counts.iter().all(|&count| count >= 2), "range_counts {range_counts:?}");
}

/// Imports 16 MB into two nodes with one replica per range, each with room for 10 MiB.
async fn check_import_that_needs_both_nodes(is_split: bool) {
    let overrides = vec!["max_data_bytes=10485760".into(), "policy.split_writes_per_s=0".into()];
    let runner =
        Runner::start_with(ClusterOptions { overrides, ..common::create_options(2) }).await;
    if is_split {
        runner.run_line("range split key/400", 0);
        common::wait_until("each node has one range", async || {
            let ranges = runner.run_json("range list", 0);
            ranges[0]["members"] != ranges[1]["members"]
        })
        .await;
    }
    let value = "v".repeat(20_000);
    let rows: String = (0..800).map(|index| format!("key/{index:03},{value}\n")).collect();
    runner.write_file("a.csv", format!("key,value\n{rows}"));
    runner.run_line("import a.csv --max-rate 200", 0);
}

#[tokio::test]
async fn import_into_split_ranges_uses_the_room_of_both_nodes() {
    check_import_that_needs_both_nodes(true).await;
}

/// An expected failure: the split before a load leaves parts of up to 32 MiB, and the load stops at its first refusal.
#[tokio::test]
#[should_panic(expected = "max_data_bytes")]
async fn import_uses_the_room_of_both_nodes() {
    check_import_that_needs_both_nodes(false).await;
}

#[tokio::test]
async fn checkpoint_without_a_valid_receipt_is_refused() {
    let runner = interrupt_import("").await;
    let mut checkpoint = read_checkpoint(&runner);
    let assert_refusal = |expected: &str| {
        let output = runner.run_line("import a.csv --uncertain-records write", 3);
        output.assert_error_contains(expected);
        output.assert_error_contains("delete a.csv.progress to import every record again");
        runner.run_line("get cap/000999", 1);
    };
    checkpoint["receipts"][0]["request_id"] = "01700000-0000-7000-8000-000000000000/604800".into();
    write_checkpoint(&runner.get_path("a.csv.progress"), checkpoint.clone());
    assert_refusal("over 7 days old");

    // The formats of releases 0.3.0 and 0.2.0.
    checkpoint.as_object_mut().unwrap().retain(|name, _| name != "receipts");
    checkpoint["cluster_name"] = "name".into();
    write_checkpoint(&runner.get_path("a.csv.progress"), checkpoint.clone());
    assert_refusal("it has no receipt");
    let checkpoint = json!({"identity": checkpoint["identity"], "finished_count": 1});
    runner.write_file("a.csv.progress", checkpoint.to_string());
    assert_refusal("it has no receipt");

    fs::remove_file(runner.get_path("a.csv.progress")).unwrap();
    runner.run_line("import a.csv", 0);
    assert_eq!(scan_keys(&runner).len(), 1_000);
}

#[tokio::test]
async fn import_splits_counters_by_their_size_with_request_records() {
    let runner = Runner::start(1).await;
    // The counters are 0.9 of 4 parts without their request records, and 1.7 with them.
    let value = "x".repeat(64 << 10);
    let rows: String = (0..64).map(|index| format!("document/{index:03},{value},\n")).collect();
    runner.write_file("a.csv", create_counter_csv(40_000) + &rows);
    runner.run_line("import a.csv", 0);
    let ranges = runner.run_json("range list --prefix cap/", 0);
    assert!(ranges.as_array().unwrap().len() >= 2, "expected at least 2 ranges: {ranges}");
}

#[tokio::test]
async fn unquoted_delimiter_before_an_empty_last_column_is_ambiguous() {
    let runner = Runner::start(1).await;
    runner.write_file("a.csv", "key,value,note\na,1,,\nb,1,500,\n");
    runner.run_line("import a.csv", 2).assert_error_contains("line 3: field_count 4 exceeds");
    runner.run_line("get a", 1);
    runner.run_line("import a.csv --accept-ambiguous-rows", 0);
    assert_eq!(runner.run_json("get b", 0)["value"], "1");
}
