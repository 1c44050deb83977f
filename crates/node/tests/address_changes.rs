//! Nodes whose peer addresses differ from those in the node list.

use std::collections::BTreeSet;

use epochkv_consensus::{BootId, NodeId};
use epochkv_control::{Genesis, NodeInfo};
use epochkv_node::{
    ClusterVersion, DuplicateProcess, Node, NodeConfig, Settings, Storage, Time, open_node,
};
use epochkv_storage::MemoryFileSystem;

const STEP_US: u64 = 20_000;
const WALL_MS: u64 = 1_700_000_000_000;
const NEW_ADDRESS: &str = "new";

/// Nodes that run at [`NEW_ADDRESS`], and whose genesis lists another.
struct MovedCluster {
    nodes: Vec<(Node, Storage<MemoryFileSystem>)>,
    /// Each node with a peer whose new address it has: from its seeds, its own outputs, or a frame of that peer.
    known_addresses: BTreeSet<(NodeId, NodeId)>,
    now_us: u64,
    /// The count of addresses that the nodes have given to their transports.
    address_count: usize,
}

fn create_info(id: u32, address: &str) -> NodeInfo {
    let [region, host, peer_address, grpc_address] =
        ["region", "", address, address].map(String::from);
    NodeInfo { id: NodeId(id), region, host, peer_address, grpc_address }
}

impl MovedCluster {
    /// The last node is the only seed.
    fn start(node_count: u32, replica_count: u8) -> Self {
        Self::start_at(ClusterVersion::LATEST, node_count, replica_count)
    }

    fn start_at(version: ClusterVersion, node_count: u32, replica_count: u8) -> Self {
        Self::start_with_seeds(version, node_count, replica_count, |_| NodeId(node_count))
    }

    /// Each node but the last has the one seed that `get_seed` returns for its ID.
    fn start_with_seeds(
        version: ClusterVersion,
        node_count: u32,
        replica_count: u8,
        get_seed: impl Fn(u32) -> NodeId,
    ) -> Self {
        let genesis = Genesis {
            cluster_id: 100,
            nodes: (1..=node_count).map(|id| (create_info(id, "old"), BootId(id.into()))).collect(),
            replica_count,
            created_at_ms: WALL_MS,
            cluster_version: version,
        };
        let start_node = |id| {
            let config = NodeConfig {
                cluster_name: "test".into(),
                info: create_info(id, NEW_ADDRESS),
                seeds: Vec::from_iter((id != node_count).then(|| get_seed(id))),
                settings: Settings::default(),
                supported_version: ClusterVersion::LATEST,
            };
            let marker = (MemoryFileSystem::new(), "marker", "kernel");
            let now = Time { monotonic_us: 1, wall_ms: WALL_MS };
            let (mut node, storage, _) =
                open_node(config, BootId(id.into()), MemoryFileSystem::new(), marker, now).unwrap();
            node.initialize(&genesis).unwrap();
            (node, storage)
        };
        let known_addresses = (1..node_count).map(|id| (NodeId(id), get_seed(id))).collect();
        Self {
            nodes: (1..=node_count).map(start_node).collect(),
            known_addresses,
            now_us: 1,
            address_count: 0,
        }
    }

    fn run_seconds(&mut self, duration_s: u64) {
        for _ in 0..duration_s * 1_000_000 / STEP_US {
            self.now_us += STEP_US;
            let now = Time { monotonic_us: self.now_us, wall_ms: WALL_MS + self.now_us / 1000 };
            self.nodes.iter_mut().for_each(|(node, _)| node.set_time(now));
            (0..self.nodes.len()).for_each(|index| self.flush_node(index));
        }
    }

    fn flush_node(&mut self, index: usize) {
        let (id, (node, storage)) = (NodeId(index as u32 + 1), &mut self.nodes[index]);
        let outputs = node.flush();
        if let Some(batch) = outputs.batch {
            node.finish_sync(storage.persist_batch(batch).unwrap());
        }
        self.address_count += outputs.addresses.len();
        let learned = outputs.addresses.iter().filter(|(_, address)| address == NEW_ADDRESS);
        self.known_addresses.extend(learned.map(|&(peer, _)| (id, peer)));
        for frame in outputs.frames.iter().filter(|frame| frame.node != id) {
            if self.known_addresses.contains(&(id, frame.node)) {
                self.known_addresses.insert((frame.node, id));
                let bytes = [&frame.header[..], &frame.body].concat();
                self.nodes[frame.node.0 as usize - 1].0.handle_frame(&bytes).unwrap();
            }
        }
    }

    fn list_addresses(&self) -> Vec<&str> {
        let entries = self.nodes[0].0.get_directory().iter_nodes();
        entries.map(|entry| entry.info.peer_address.as_str()).collect()
    }
}

#[test]
fn process_replaces_its_entry_only_once_the_listed_address_no_longer_answers() {
    let mut cluster = MovedCluster::start(1, 1);
    let duplicate = DuplicateProcess { node: NodeId(1), peer_address: NEW_ADDRESS.into() };
    cluster.run_seconds(2);
    cluster.nodes[0].0.set_duplicate_processes(vec![duplicate]);
    cluster.run_seconds(70);
    assert_eq!(cluster.list_addresses(), ["old"]);
    cluster.nodes[0].0.set_duplicate_processes(Vec::new());
    cluster.run_seconds(2);
    assert_eq!(cluster.list_addresses(), [NEW_ADDRESS]);
}

#[test]
fn members_of_the_configuration_log_find_each_other_through_a_seed() {
    let mut cluster = MovedCluster::start(4, 3);
    let route = cluster.nodes[0].0.get_directory().get_configuration_route().unwrap();
    assert!(!route.nodes.contains(&NodeId(4)), "the seed is a member: {route:?}");
    cluster.run_seconds(30);
    assert_eq!(cluster.list_addresses(), [NEW_ADDRESS; 4]);
}

#[test]
fn members_of_the_configuration_log_find_each_other_after_a_migration() {
    let mut cluster = MovedCluster::start_at(ClusterVersion::V3, 4, 3);
    cluster.run_seconds(30);
    assert_eq!(cluster.list_addresses(), [NEW_ADDRESS; 4], "the nodes do not find each other");
}

/// The seeds connect all six nodes, but no two members have the same.
#[test]
fn members_of_the_configuration_log_find_each_other_without_a_common_seed() {
    let get_seed = |id: u32| NodeId((id + 3).min(6));
    let mut cluster = MovedCluster::start_with_seeds(ClusterVersion::LATEST, 6, 3, get_seed);
    let route = cluster.nodes[0].0.get_directory().get_configuration_route().unwrap();
    assert!(route.nodes.iter().all(|node| node.0 <= 3), "a seed is a member: {route:?}");
    cluster.run_seconds(30);
    assert_eq!(cluster.list_addresses(), [NEW_ADDRESS; 6], "the nodes do not find each other");
}

#[test]
fn hints_cross_a_chain_of_seeds_and_then_expire() {
    // The members 1, 2 and 3 are at the start, the middle and the end of the chain 1-4-5-6-2-7-8-9-10-3.
    let get_seed = |id: u32| NodeId([4, 7, 10, 5, 6, 2, 8, 9, 10][id as usize - 1]);
    let mut cluster = MovedCluster::start_with_seeds(ClusterVersion::LATEST, 10, 3, get_seed);
    cluster.run_seconds(40);
    assert_eq!(cluster.list_addresses(), [NEW_ADDRESS; 10]);
    cluster.run_seconds(35);
    let address_count = cluster.address_count;
    cluster.run_seconds(5);
    assert_eq!(cluster.address_count, address_count, "hints still circulate");
}
