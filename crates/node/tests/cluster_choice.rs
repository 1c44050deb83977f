//! Which cluster an empty node joins while a node of another cluster sends to its address.

use epochkv_consensus::{BootId, NodeId};
use epochkv_control::{Genesis, NodeInfo};
use epochkv_node::{ClusterVersion, Node, NodeConfig, Settings, Storage, Time, open_node};
use epochkv_storage::MemoryFileSystem;

const STEP_US: u64 = 20_000;
const WALL_MS: u64 = 1_700_000_000_000;

fn create_info(id: u32) -> NodeInfo {
    let [region, host, peer_address, grpc_address] = [(); 4].map(|()| format!("node-{id}"));
    NodeInfo { id: NodeId(id), region, host, peer_address, grpc_address }
}

fn start_node(id: u32, boot: u64, seeds: &[u32]) -> Node {
    open_directory(id, boot, seeds, &[(); 2].map(|()| MemoryFileSystem::new())).0
}

fn open_directory(
    id: u32,
    boot: u64,
    seeds: &[u32],
    [data, marker]: &[MemoryFileSystem; 2],
) -> (Node, Storage<MemoryFileSystem>) {
    let config = NodeConfig {
        cluster_name: String::new(),
        info: create_info(id),
        seeds: seeds.iter().copied().map(NodeId).collect(),
        settings: Settings::default(),
        supported_version: ClusterVersion::LATEST,
    };
    let marker = (marker.clone(), "marker", "kernel");
    let now = Time { monotonic_us: 1, wall_ms: WALL_MS };
    let (node, storage, _) = open_node(config, BootId(boot), data.clone(), marker, now).unwrap();
    (node, storage)
}

fn create_genesis(cluster_id: u64) -> Genesis {
    Genesis {
        cluster_id,
        nodes: (1..=3).map(|id| (create_info(id), BootId(cluster_id + u64::from(id)))).collect(),
        replica_count: 3,
        created_at_ms: WALL_MS,
        cluster_version: ClusterVersion::LATEST,
    }
}

fn start_member(id: u32, cluster_id: u64) -> Node {
    let mut node = start_node(id, cluster_id + u64::from(id), &[]);
    node.initialize(&create_genesis(cluster_id)).unwrap();
    node
}

/// Returns the cluster that node 1 joins. `seed` is the node at the address of its seed 2, and `other` sends first.
fn join_cluster(seed: Option<Node>, other: Node) -> Option<u64> {
    exchange_frames(start_node(1, 1, &[2]), seed, other)
}

fn exchange_frames(node: Node, seed: Option<Node>, other: Node) -> Option<u64> {
    run_nodes(node, seed, other).get_status().cluster_id
}

fn run_nodes(mut node: Node, mut seed: Option<Node>, mut other: Node) -> Node {
    let deliver_frames = |sender: &mut Node, id, mut receiver: Option<&mut Node>, now| {
        sender.set_time(now);
        for frame in sender.flush().frames.iter().filter(|frame| frame.node == NodeId(id)) {
            let bytes = [&frame.header[..], &frame.body].concat();
            receiver.iter_mut().for_each(|receiver| drop(receiver.handle_frame(&bytes)));
        }
    };
    for step in 1..250 {
        let now = Time { monotonic_us: step * STEP_US, wall_ms: WALL_MS };
        deliver_frames(&mut other, 1, Some(&mut node), now);
        deliver_frames(&mut node, 2, seed.as_mut(), now);
        seed.iter_mut().for_each(|seed| deliver_frames(seed, 1, Some(&mut node), now));
    }
    node
}

#[test]
fn empty_node_joins_the_cluster_of_its_seed() {
    for other_id in [2, 3] {
        assert_eq!(
            join_cluster(Some(start_member(2, 100)), start_member(other_id, 200)),
            Some(100)
        );
    }
}

#[test]
fn empty_node_joins_no_cluster_that_no_seed_confirms() {
    assert_eq!(join_cluster(None, start_member(3, 100)), None);
    assert_eq!(join_cluster(Some(start_node(2, 2, &[1])), start_member(3, 100)), None);
    assert_eq!(exchange_frames(start_node(1, 1, &[]), None, start_member(3, 100)), None);
}

#[test]
fn emptied_node_joins_only_its_previous_cluster_even_if_its_seed_is_down_or_empty() {
    let rejoin_cluster = |seed, other_cluster_id| {
        let mut node = start_node(1, 1, &[2]);
        node.set_previous_cluster_id(Some(100));
        exchange_frames(node, seed, start_member(3, other_cluster_id))
    };
    assert_eq!(rejoin_cluster(None, 100), Some(100));
    assert_eq!(rejoin_cluster(Some(start_node(2, 2, &[1])), 100), Some(100));
    assert_eq!(rejoin_cluster(Some(start_member(2, 200)), 200), None);
}

#[test]
fn empty_node_joins_only_its_configured_cluster() {
    let join_cluster = |previous_cluster_id, seed, other_cluster_id| {
        let mut node = start_node(1, 1, &[2]);
        node.set_configured_cluster_id(Some(100));
        node.set_previous_cluster_id(previous_cluster_id);
        exchange_frames(node, seed, start_member(3, other_cluster_id))
    };
    for previous_cluster_id in [None, Some(200)] {
        assert_eq!(join_cluster(previous_cluster_id, None, 100), Some(100));
        assert_eq!(join_cluster(previous_cluster_id, Some(start_member(2, 200)), 200), None);
    }
}

#[test]
fn empty_node_that_restarts_before_it_joins_reports_that_it_lacks_the_earlier_clock_jumps() {
    let file_systems = [(); 2].map(|()| MemoryFileSystem::new());
    let (mut node, mut storage) = open_directory(1, 1, &[2], &file_systems);
    if let Some(batch) = node.flush().batch {
        storage.persist_batch(batch).unwrap();
    }
    drop((node, storage));
    let (node, _) = open_directory(1, 2, &[2], &file_systems);
    assert_eq!(node.get_status().counters.get("boot_trusted"), Some(&1));
    let status = run_nodes(node, Some(start_member(2, 100)), start_member(3, 100)).get_status();
    assert_eq!(status.clock_jumps_since_s, Some((WALL_MS / 1000) as u32));
}

#[test]
fn genesis_without_a_seed_is_refused() {
    let mut node = start_node(1, 101, &[2, 4]);
    assert!(node.initialize(&create_genesis(100)).unwrap_err().starts_with("seed 4 of node 1"));
    assert_eq!(node.get_status().cluster_id, None);
}
