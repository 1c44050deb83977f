//! `salvage`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use epochkv_consensus::NodeId;
use epochkv_local_cluster::ClusterOptions;
use epochkv_storage::{Log, OsFileSystem};
use serde_json::json;

use super::runner::{Runner, create_counter_csv};
use crate::common;

const RECORD_COUNT: usize = 5_000;
/// Offsets in a log segment.
const HEADER_OFFSET: usize = 20;
const FIRST_BATCH_OFFSET: usize = 4096 + 40;

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Returns the offsets of a snapshot's chunks of records; see `docs/internals/storage.md`.
fn list_state_chunk_offsets(content: &[u8]) -> Vec<usize> {
    const STATE_CHUNK_TAGS: [u8; 2] = [0, 2];
    let (mut offsets, mut offset) = (Vec::new(), 64);
    loop {
        let size = u64::from_le_bytes(content[offset..][..8].try_into().unwrap());
        if size == u64::MAX {
            return offsets;
        }
        offset += 12;
        offsets.extend(content[offset..].starts_with(&STATE_CHUNK_TAGS).then_some(offset));
        offset += size as usize;
    }
}

/// Flips a bit at `offset` of the first log segment of the stopped `node`, and returns its data directory.
fn damage_log(runner: &Runner, node: u32, offset: usize) -> PathBuf {
    let directory = runner.cluster.get_layout().get_data_directory(NodeId(node));
    let path = directory.join("0.segment");
    let mut content = fs::read(&path).unwrap();
    content[offset] ^= 1;
    fs::write(path, content).unwrap();
    directory
}

/// Restores the backup `name` of `source` into a new cluster, with `options`.
async fn restore_backup(source: &Runner, name: &str, options: &str) -> Runner {
    let target = Runner::start(1).await;
    target.run_line(format!("restore {} {options}", source.get_path(name).display()), 0);
    target
}

/// Nodes 1 and 2 acknowledge a write, and the salvage gets node 3 and a copy of node 2 from before it.
#[tokio::test]
async fn salvage_of_a_majority_with_an_older_copy_is_incomplete() {
    let source = Runner::start(3).await;
    source.run_line("put key old", 0);
    source.run_line("cluster verify", 0);
    source.run_line("fault kill 1 2 3", 0);
    let paths = [1, 2, 3].map(|id| source.cluster.get_layout().get_data_directory(NodeId(id)));
    fs::create_dir(source.get_path("copy")).unwrap();
    for (path, content) in read_files(&paths[1]) {
        fs::write(source.get_path("copy").join(path.file_name().unwrap()), content).unwrap();
    }
    source.run_line("fault start 1 2", 0);
    source.run_line("put key acknowledged --timeout 30s", 0);
    source.run_line("fault kill 1 2", 0);

    let [first, second, third] = paths.each_ref().map(|path| path.display());
    let output = source.run_line(format!("salvage copy {third} -o older"), 1);
    let expected = "nodes 1, or pass --latest-directories";
    assert!(output.get_text().contains(expected), "{}", output.get_text());
    let target = Runner::start(1).await;
    let line = format!("restore {}", source.get_path("older").display());
    target.run_line(line, 3).assert_error_contains("--accept-data-loss");
    source.run_line(format!("salvage {first} {second} {third} -o all"), 0);
    source.run_line(format!("salvage {second} {third} -o latest --latest-directories"), 0);
    target.run_line(format!("restore {}", source.get_path("latest").display()), 0);
    assert_eq!(target.run_line("get key", 0).get_text(), "acknowledged");
}

#[tokio::test]
async fn url_or_standard_stream_is_refused_as_a_directory() {
    let runner = Runner::start(1).await;
    for path in ["-", "gs://bucket/monday"] {
        for command in [
            "backup",
            "restore",
            "salvage -o output",
            "salvage data -o",
            "certs --output-dir",
            "dev --data-dir",
        ] {
            runner.run_line(format!("{command} {path}"), 2).assert_error_contains("not supported");
        }
    }
    for command in ["salvage -o output", "salvage data -o", "certs --output-dir", "dev --data-dir"]
    {
        let output = runner.run_line(format!("{command} s3://bucket/monday"), 2);
        output.assert_error_contains("not supported");
    }
    assert!(["-", "gs:", "s3:", "output"].iter().all(|name| !runner.get_path(name).exists()));
    runner.run_line("backup ./-", 0);
    runner.run_line("backup monday-12:00", 0);
}

#[tokio::test]
async fn salvage_combines_directories_and_takes_the_newest_state_of_each_range() {
    let source = Runner::start(3).await;
    source.write_file("capacity.csv", create_counter_csv(1_000));
    source.run_line("import capacity.csv", 0);
    let directories = [1, 2].map(|id| source.cluster.get_layout().get_data_directory(NodeId(id)));
    let [stale, current] = directories.each_ref().map(|path| path.display());
    source.run_line(format!("salvage {stale} -o locked"), 3).assert_error_contains("stop its node");
    source.cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
    source.run_line("range split cap/000500 --timeout 1m", 0);
    source.run_line("del cap/000900", 0);
    let mut expected = String::from_utf8(source.run_line("export", 0).stdout).unwrap();
    let booking = source.run_json("reserve cap/000007 2 --request-id booking", 0);
    expected = expected.replace("cap/000007,500", "cap/000007,498");
    source.cluster.kill_nodes(&[NodeId(2), NodeId(3)]).await.unwrap();

    let files = directories.each_ref().map(|path| read_files(path));
    let output =
        source.run_line(format!("salvage {current} {stale} -o backup --latest-directories"), 0);
    assert!(output.get_text().contains("\nThe backup has every"), "{}", output.get_text());
    let output = source.run_line(format!("salvage {current} -o minority"), 1);
    assert!(output.get_text().contains("1 more of the nodes 1, 3"), "{}", output.get_text());
    assert_eq!(
        source.run_json(format!("salvage {stale} {current} -o reversed --latest-directories"), 0)["key_count"],
        999
    );
    assert!(files == directories.each_ref().map(|path| read_files(path)));
    source
        .run_line(format!("salvage {current} -o /dev/null/backup"), 3)
        .assert_error_contains("not usable");
    source.run_line("salvage absent -o empty", 2).assert_error_contains("absent");
    source.run_line("salvage backup -o empty", 3).assert_error_contains("no readable key range");

    let target = restore_backup(&source, "backup", "").await;
    assert_eq!(target.run_line("export", 0).get_text(), expected.trim_end());
    assert_eq!(target.run_json("reserve cap/000007 2 --request-id booking", 0), booking);
    target.cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
    let foreign = target.cluster.get_layout().get_data_directory(NodeId(1));
    let line = format!("salvage {current} {} -o mixed", foreign.display());
    source.run_line(line, 3).assert_error_contains("different clusters");
}

#[tokio::test]
async fn salvage_names_the_keys_of_a_damaged_chunk_before_and_after_a_restart() {
    let overrides = vec!["max_log_bytes=262144".into()];
    let source =
        Runner::start_with(ClusterOptions { overrides, ..common::create_options(1) }).await;
    let (node, admin) = (NodeId(1), source.cluster.create_admin_client().unwrap());
    source.write_file(
        "capacity.csv",
        create_counter_csv(RECORD_COUNT).replace(",500,", &format!(",{},", "7".repeat(200))),
    );
    source.run_line("import capacity.csv", 0);
    let get_checkpoint_count = async || {
        let status = admin.get_endpoints()[0].get_status().await.unwrap();
        status.counters.get("checkpoint").copied().unwrap_or(0)
    };
    let expected_count = get_checkpoint_count().await + 2;
    common::wait_until("the import is in the snapshot", async || {
        source.run_line(format!("put cap/000000 {}", "9".repeat(100_000)), 0);
        get_checkpoint_count().await >= expected_count
    })
    .await;
    source.run_line("put cap/000000 only-in-the-log", 0);
    let expected = source.run_line("export", 0).get_text().to_owned();
    source.cluster.kill_nodes(&[node]).await.unwrap();

    let directory = source.cluster.get_layout().get_data_directory(node);
    let is_snapshot =
        |path: &Path| path.extension().is_some_and(|extension| extension == "snapshot");
    let snapshots = read_files(&directory).into_iter().filter(|(path, _)| is_snapshot(path));
    let (path, mut content) = snapshots.max_by_key(|(_, content)| content.len()).unwrap();
    let offset = list_state_chunk_offsets(&content)[1] + 100;
    content[offset] ^= 1;
    fs::write(path, content).unwrap();

    let report = source.run_json(format!("salvage {} -o before", directory.display()), 1);
    let [missing] = &report["missing_keys"].as_array().unwrap()[..] else { panic!("{report}") };
    let missing = missing["start"].as_str().unwrap()..missing["end"].as_str().unwrap();
    let is_kept = |line: &&str| !missing.contains(&line.split(',').next().unwrap());
    let expected: Vec<_> = expected.lines().filter(is_kept).collect();
    assert!((RECORD_COUNT / 2..RECORD_COUNT).contains(&expected.len()), "{report}");

    // The node discards the replica, and no peer can replace it.
    source.cluster.start_nodes(&[node]).await.unwrap();
    source.run_line("get cap/000000 --timeout 1s", 3);
    source.cluster.kill_nodes(&[node]).await.unwrap();
    let later_report = source.run_json(format!("salvage {} -o after", directory.display()), 1);
    assert_eq!(later_report["missing_keys"], report["missing_keys"]);
    assert_ne!(later_report["intervals"][0]["defect"], json!(null));
    let cutoff = humantime::format_rfc3339(std::time::SystemTime::now());
    let options = format!("--accept-data-loss --expire-ids-before {cutoff}");
    for name in ["before", "after"] {
        let target = restore_backup(&source, name, &options).await;
        assert!(
            target.run_line("export", 0).get_text().lines().eq(expected.iter().copied()),
            "{name}"
        );
    }
}

/// Nodes 1 and 2 hold every write but may not vote, and node 3 is intact but has missed the writes.
#[tokio::test]
async fn stale_peer_does_not_replace_the_only_copies_of_acknowledged_writes() {
    let runner = Runner::start(3).await;
    // Dependency order needs no switch after a failure, so all nodes stay in one epoch.
    runner.run_line("range pin --all --protocol leaderless --strict", 0);
    runner.run_line("cluster verify", 0);
    runner.run_line("fault kill 3", 0);
    runner.write_file("capacity.csv", create_counter_csv(100));
    runner.run_line("import capacity.csv", 0);
    runner.run_line("fault kill 1 2", 0);
    let directories = [1, 2].map(|node| damage_log(&runner, node, FIRST_BATCH_OFFSET));

    runner.run_line("fault start 1 2 3", 0);
    let admin = runner.cluster.create_admin_client().unwrap();
    let get_count = async |index: usize, name: &str| {
        let status = admin.get_endpoints()[index].get_status().await.unwrap();
        status.counters.get(name).copied().unwrap_or(0)
    };
    common::wait_until("node 3 has answered the requests for its replica", async || {
        get_count(2, "donor_behind").await >= 4
            || get_count(0, "image_installed").await + get_count(1, "image_installed").await >= 4
    })
    .await;
    runner.run_line("fault kill 1 2 3", 0);
    for (index, directory) in directories.iter().enumerate() {
        let line = format!("salvage {} -o backup-{index}", directory.display());
        let report = runner.run_json(line, 1);
        assert_eq!(report["key_count"], 100);
        assert_ne!(report["intervals"][0]["defect"], json!(null));
    }
}

/// Each of five writes is acknowledged by another majority, so no directory has all of them.
#[tokio::test]
async fn salvage_combines_the_tails_of_leaderless_replicas() {
    // A recovery between two cuts would end the epoch, and in the ring no three members reach each other to open the next.
    let overrides = vec!["failure_timeout_ms=60000".to_owned()];
    let options = epochkv_local_cluster::ClusterOptions { overrides, ..common::create_options(5) };
    let source = Runner::start_with(options).await;
    source.run_line("range pin --all --protocol leaderless --strict", 0);
    source.run_line("cluster verify", 0);
    for node in 1..=5 {
        source.run_line(format!("fault cut {node} {}", node % 5 + 1), 0);
    }
    for node in source.cluster.load_cluster_file().unwrap().nodes {
        source.run_line(format!("put key-{} value --endpoints {}", node.id, node.grpc), 0);
    }
    let nodes = [1, 2, 3, 4, 5].map(NodeId);
    source.cluster.kill_nodes(&nodes).await.unwrap();
    let directories = nodes
        .map(|node| source.cluster.get_layout().get_data_directory(node).display().to_string());
    for (name, count) in [("all", 5), ("majority --latest-directories", 3)] {
        let line = format!("salvage {} -o {name}", directories[..count].join(" "));
        assert_eq!(source.run_json(line, 0)["key_count"], 5, "{name}");
    }
    let report = source.run_json(format!("salvage {} -o minority", directories[..2].join(" ")), 1);
    assert_eq!(report["is_complete"], false);
}

#[tokio::test]
async fn salvage_reads_a_segment_whose_header_is_damaged() {
    let source = Runner::start(1).await;
    source.run_line("put a 1", 0);
    source.run_line("fault kill 1", 0);
    let directory = damage_log(&source, 1, HEADER_OFFSET);
    let report = source.run_json(format!("salvage {} -o backup", directory.display()), 1);
    assert_eq!(report["damages"].as_array().unwrap().len(), 1, "{report}");
    assert_eq!(
        restore_backup(&source, "backup", "--accept-data-loss")
            .await
            .run_line("get a", 0)
            .get_text(),
        "1"
    );
}

/// As after an interrupted copy of the directory.
#[tokio::test]
async fn salvage_reports_a_segment_that_was_cut_short() {
    let source = Runner::start(1).await;
    source.run_line("put a last-value", 0);
    source.run_line("fault kill 1", 0);
    let directory = source.cluster.get_layout().get_data_directory(NodeId(1));
    let content = fs::read(directory.join("0.segment")).unwrap();
    let offset = content.windows(10).position(|bytes| bytes == b"last-value").unwrap();
    for size in [offset, offset - offset % 4096] {
        fs::write(directory.join("0.segment"), &content[..size]).unwrap();
        let report = source.run_json(format!("salvage {} -o {size}", directory.display()), 1);
        assert_eq!(report["damages"].as_array().unwrap().len(), 1, "{report}");
    }
}

#[tokio::test]
async fn salvage_needs_one_more_directory_beside_an_invalid_last_frame() {
    let source = Runner::start(3).await;
    source.run_line("put a 1", 0);
    source.run_line("cluster verify", 0);
    source.run_line("fault kill 1 2 3", 0);
    let paths = [1, 2, 3].map(|id| source.cluster.get_layout().get_data_directory(NodeId(id)));
    let data = OsFileSystem::open(&paths[0]).unwrap();
    let (mut log, recovered) = Log::open(data).unwrap();
    let position_path = paths[0].join("synced-position");
    let position_before_frame = fs::read(&position_path).unwrap();
    log.append(recovered.last_position + 1, &[0xee; 2000]).unwrap();
    log.sync().unwrap();
    drop((log, recovered));
    fs::write(position_path, position_before_frame).unwrap();
    let content = fs::read(paths[0].join("0.segment")).unwrap();
    damage_log(&source, 1, content.windows(64).rposition(|bytes| bytes == [0xee; 64]).unwrap());
    let [first, second, third] = paths.each_ref().map(|path| path.display());
    let output =
        source.run_line(format!("salvage {first} {second} -o majority --latest-directories"), 1);
    assert!(output.get_text().contains("node 1 may have lost its end"), "{}", output.get_text());
    source.run_line(format!("salvage {first} {second} {third} -o all"), 0);
}

/// A new cluster would answer "not found", and its node would remove the files that it has set aside.
#[tokio::test]
async fn init_is_refused_on_a_node_whose_log_is_unreadable() {
    check_init_is_refused(&[HEADER_OFFSET, FIRST_BATCH_OFFSET], "salvage").await;
}

/// The frames give the header's fields again, so the node keeps its cluster and its data.
#[tokio::test]
async fn init_is_refused_on_a_node_whose_segment_header_is_damaged() {
    let runner = check_init_is_refused(&[HEADER_OFFSET], "already belongs to a cluster").await;
    let directory = runner.cluster.get_layout().get_data_directory(NodeId(1));
    let report = runner.run_json(format!("salvage {} -o backup", directory.display()), 1);
    assert_eq!(report["key_count"], 1, "{report}");
}

async fn check_init_is_refused(damaged_offsets: &[usize], expected_error: &str) -> Runner {
    let runner = Runner::start(1).await;
    runner.run_line("put a 1", 0);
    runner.run_line("fault kill 1", 0);
    for &offset in damaged_offsets {
        damage_log(&runner, 1, offset);
    }
    for _ in 0..2 {
        runner.run_line("fault start 1", 0);
        runner.run_line("cluster init", 3).assert_error_contains(expected_error);
        runner.run_line("fault kill 1", 0);
    }
    runner
}
