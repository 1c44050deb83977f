//! Damage to single files: it costs only their ranges, and no file is deleted before peers have replaced it.

use std::fs;
use std::path::{Path, PathBuf};

use epochkv_consensus::{NodeId, RangeId};

use crate::common;
use crate::directories::{check_no_answers, write_on_bare_majority};
use crate::scenario::load::Load;
use crate::scenario::{NODES, Protocol, TestCluster, create_options, test_each_protocol};

/// An offset in the first batch of a segment, and in the first chunk of a snapshot; see `docs/internals/storage.md`.
const SEGMENT_OFFSET: usize = 4096 + 32;
const SNAPSHOT_OFFSET: usize = 64 + 12;

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlippedBit,
    Truncation,
    Removal,
    OlderCopy,
}

fn flip_bit(path: &Path, offset: usize) -> Vec<u8> {
    let mut content = fs::read(path).unwrap();
    content[offset] ^= 1;
    fs::write(path, &content).unwrap();
    content
}

fn get_snapshot_path(cluster: &TestCluster, node: NodeId, range: RangeId) -> PathBuf {
    cluster.get_layout().get_data_directory(node).join(format!("{range}.snapshot"))
}

fn list_files(cluster: &TestCluster, node: NodeId, name_part: &str) -> Vec<PathBuf> {
    let entries = cluster.get_layout().get_data_directory(node).read_dir().unwrap();
    let entries = entries.map(Result::unwrap);
    let selected = entries.filter(|entry| entry.file_name().to_string_lossy().contains(name_part));
    selected.map(|entry| entry.path()).collect()
}

async fn wait_for_checkpoints(cluster: &TestCluster) {
    for node in NODES {
        let count = cluster.get_event_count(node, "checkpoint").await;
        common::wait_until("a node has truncated its log several times", async || {
            cluster.get_event_count(node, "checkpoint").await >= count + 6
        })
        .await;
    }
}

/// Starts five loaded nodes whose two key ranges depend on their snapshots.
async fn start_with_snapshots(protocol: Protocol) -> (TestCluster, Load, Vec<RangeId>) {
    let options = create_options(5, &["max_log_bytes=65536"]);
    let (cluster, load) = TestCluster::start_loaded(options, protocol).await;
    wait_for_checkpoints(&cluster).await;
    let epochs = cluster.admin.list_ranges().await.unwrap();
    (cluster, load, epochs.iter().map(|epoch| epoch.range).collect())
}

async fn wait_for_removal(cluster: &TestCluster, node: NodeId) {
    common::wait_until("the files that were set aside are removed", async || {
        [".damaged-", ".salvaged"].iter().all(|part| list_files(cluster, node, part).is_empty())
    })
    .await;
}

/// Four of five nodes have a damaged file, but each range has only two.
async fn check_damage_in_different_ranges(damage: Damage) {
    let (cluster, load, ranges) = start_with_snapshots(Protocol::Timestamp).await;
    let victims = NODES[..4].iter().zip(ranges.iter().cycle());
    let paths: Vec<_> =
        victims.map(|(&node, &range)| get_snapshot_path(&cluster, node, range)).collect();
    let older_copies: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();
    wait_for_checkpoints(&cluster).await;
    cluster.kill_nodes(&NODES).await.unwrap();
    for (path, older_copy) in paths.iter().zip(older_copies) {
        match damage {
            Damage::FlippedBit => drop(flip_bit(path, SNAPSHOT_OFFSET)),
            Damage::Truncation => fs::write(path, &fs::read(path).unwrap()[..200]).unwrap(),
            Damage::Removal => fs::remove_file(path).unwrap(),
            Damage::OlderCopy => fs::write(path, older_copy).unwrap(),
        }
    }
    cluster.restart_nodes(&NODES).await;
    for &node in &NODES[..4] {
        assert_eq!(cluster.get_event_count(node, "replica_lost").await, 1, "node {node}");
        wait_for_removal(&cluster, node).await;
    }
    cluster.kill_nodes(&NODES).await.unwrap();
    cluster.restart_nodes(&NODES).await;
    for node in NODES {
        assert_eq!(cluster.get_event_count(node, "replica_lost").await, 0, "node {node}");
    }
    cluster.finish_load(load).await;
}

#[tokio::test]
async fn flipped_bits_cost_only_their_ranges() {
    check_damage_in_different_ranges(Damage::FlippedBit).await;
}

#[tokio::test]
async fn truncated_snapshots_cost_only_their_ranges() {
    check_damage_in_different_ranges(Damage::Truncation).await;
}

#[tokio::test]
async fn missing_snapshots_cost_only_their_ranges() {
    check_damage_in_different_ranges(Damage::Removal).await;
}

#[tokio::test]
async fn outdated_snapshots_cost_only_their_ranges() {
    check_damage_in_different_ranges(Damage::OlderCopy).await;
}

/// Damages the files that `list_paths` selects on the only running node that has seen the latest writes.
async fn check_stall_and_kept_files(
    protocol: Protocol,
    offset: usize,
    list_paths: impl Fn(&TestCluster, &[RangeId]) -> Vec<PathBuf>,
) {
    let (cluster, load, ranges) = start_with_snapshots(protocol).await;
    write_on_bare_majority(&cluster, &load).await;
    let contents: Vec<_> =
        list_paths(&cluster, &ranges).iter().map(|path| flip_bit(path, offset)).collect();
    for _ in 0..2 {
        cluster.start_nodes(&NODES[2..]).await.unwrap();
        check_no_answers(&cluster, &load, &NODES[2..]).await;
        cluster.kill_nodes(&NODES[2..]).await.unwrap();
        let kept: Vec<_> =
            list_files(&cluster, NODES[2], "").iter().map(|path| fs::read(path).unwrap()).collect();
        assert!(
            contents.iter().all(|content| kept.contains(content)),
            "a damaged file was deleted"
        );
    }
    cluster.restart_nodes(&NODES).await;
    wait_for_removal(&cluster, NODES[2]).await;
    cluster.finish_load(load).await;
}

test_each_protocol!(lost_replica_forms_no_majority_with_stale_nodes_and_its_file_is_kept);
async fn lost_replica_forms_no_majority_with_stale_nodes_and_its_file_is_kept(protocol: Protocol) {
    check_stall_and_kept_files(protocol, SNAPSHOT_OFFSET, |cluster, ranges| {
        ranges.iter().map(|&range| get_snapshot_path(cluster, NODES[2], range)).collect()
    })
    .await;
}

#[tokio::test]
async fn damaged_log_forms_no_majority_with_stale_nodes_and_is_kept() {
    check_stall_and_kept_files(Protocol::MultiPaxos, SEGMENT_OFFSET, |cluster, _| {
        let mut paths = list_files(cluster, NODES[2], ".segment");
        paths.retain(|path| fs::metadata(path).unwrap().len() > SEGMENT_OFFSET as u64);
        paths
    })
    .await;
}

#[tokio::test]
async fn running_nodes_rewrite_their_damaged_snapshots() {
    let (cluster, load, ranges) = start_with_snapshots(Protocol::MultiPaxos).await;
    assert_eq!(load.finish().await, []);
    // A range that was split has a file that no later checkpoint touches.
    let parent = RangeId(ranges[0].0 - 1);
    for node in NODES {
        for range in [parent, ranges[0]] {
            flip_bit(&get_snapshot_path(&cluster, node, range), SNAPSHOT_OFFSET);
        }
    }
    for node in NODES {
        common::wait_until("the damaged snapshots are rewritten", async || {
            let data = epochkv_storage::OsFileSystem::open_unlocked(
                cluster.get_layout().get_data_directory(node),
            );
            let snapshots = epochkv_storage::Snapshots::new(data.unwrap());
            [parent, ranges[0]]
                .iter()
                .all(|range| snapshots.read(range.0).unwrap().1.all(|chunk| chunk.is_ok()))
        })
        .await;
    }
    cluster.kill_nodes(&NODES).await.unwrap();
    cluster.restart_nodes(&NODES).await;
    for node in NODES {
        assert_eq!(cluster.get_event_count(node, "damaged_snapshot_found").await, 0, "node {node}");
    }
    cluster.verify_replicas().await;
}
