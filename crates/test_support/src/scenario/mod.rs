//! A cluster of real processes under checked load, for tests that inject faults.
//!
//! A test waits for conditions and never asserts a duration.

pub mod direct_client;
pub mod load;
pub mod recorder;

use std::ops::Deref;

use epochkv_client::{AdminClient, NodeClient};
use epochkv_consensus::{Epoch, KeyInterval, NodeId, Pin, PinnedProtocol, RangeId};
use epochkv_local_cluster::{ClusterOptions, LocalCluster};
use epochkv_node::ReplicaStatus;

use self::direct_client::DirectClient;
use self::load::{GROUP_COUNT, Load, format_group_start};
use crate::TIMEOUT;

/// Node `n` is in the region with index `(n - 1) % 5`.
pub const REGIONS: [&str; 5] = ["virginia", "frankfurt", "singapore", "sao-paulo", "sydney"];

/// The nodes of a cluster with one node per region.
pub const NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

/// The count of a failed test's last log lines that are printed for each node.
const PRINTED_LOG_LINE_COUNT: usize = 25;

/// A protocol to pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Multi-Paxos, led by the first region.
    MultiPaxos,
    /// Leaderless dependency order.
    Dependency,
    /// Leaderless timestamp order.
    Timestamp,
}

impl Protocol {
    /// Every protocol.
    pub const ALL: [Self; 3] = [Self::MultiPaxos, Self::Dependency, Self::Timestamp];

    /// Returns a strict pin, with the leader, if there is one, in `leader_region`.
    pub fn create_pin(self, leader_region: &str) -> Pin {
        let protocol = match self {
            Self::MultiPaxos => {
                PinnedProtocol::MultiPaxos { leader_region: Some(leader_region.into()) }
            }
            Self::Dependency => PinnedProtocol::Dependency,
            Self::Timestamp => PinnedProtocol::Timestamp,
        };
        Pin { protocol, is_strict: true, expires_at_ms: None }
    }

    /// Returns the name that an epoch of this protocol reports.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::MultiPaxos => "multi-paxos",
            Self::Dependency => "leaderless",
            Self::Timestamp => "leaderless-timestamp",
        }
    }
}

/// Returns the options of a cluster without delay, with these `KEY=VALUE` settings.
pub fn create_options(node_count: u32, overrides: &[&str]) -> ClusterOptions {
    let overrides = overrides.iter().map(|&assignment| assignment.into()).collect();
    ClusterOptions { overrides, ..crate::create_options(node_count) }
}

/// Returns the nodes of the members of `epoch`.
pub fn list_members(epoch: &Epoch) -> Vec<NodeId> {
    epoch.members.iter().map(|member| member.node).collect()
}

/// A cluster and its admin client. It prints the nodes' logs if the test fails.
pub struct TestCluster {
    cluster: LocalCluster,
    /// Has every node as an endpoint.
    pub admin: AdminClient,
}

impl TestCluster {
    /// Starts a cluster, and returns once every node is ready.
    pub async fn start(options: ClusterOptions) -> Self {
        let cluster = crate::start_cluster_with(options).await;
        let mut options = cluster.get_client_options(None).unwrap();
        options.timeout = TIMEOUT;
        Self { admin: AdminClient::new(options).unwrap(), cluster }
    }

    /// Returns the admin client of `node`.
    pub fn get_node(&self, node: NodeId) -> &NodeClient {
        &self.admin.get_endpoints()[node.0 as usize - 1]
    }

    /// Returns every node that the cluster was started with.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        (1..=self.admin.get_endpoints().len() as u32).map(NodeId).collect()
    }

    /// Returns a data client of `node` alone.
    pub fn connect_node(&self, node: NodeId) -> DirectClient {
        DirectClient::new(self.get_node(node).get_address())
    }

    /// Returns how often `event` has happened on `node` since its start.
    pub async fn get_event_count(&self, node: NodeId, event: &str) -> u64 {
        let status = self.get_node(node).get_status().await.unwrap();
        status.counters.get(event).copied().unwrap_or(0)
    }

    /// Returns the status of the replica on `node` of a cluster's only key range.
    pub async fn find_replica(&self, node: NodeId) -> Option<ReplicaStatus> {
        let replicas = self.get_node(node).get_replica_statuses().await.unwrap();
        replicas.into_iter().find(|replica| replica.epoch.range != RangeId::CONFIGURATION)
    }

    /// Splits the load's groups into `range_count` ranges, and waits for their placement.
    pub async fn split_groups(&self, range_count: usize) {
        let get_start = |index| format_group_start(index * GROUP_COUNT / range_count);
        let keys: Vec<_> = (1..range_count).map(get_start).collect();
        if !keys.is_empty() {
            self.admin.split_and_wait(&keys, "split for a test", TIMEOUT).await.unwrap();
        }
        self.admin.wait_until_settled(TIMEOUT).await.unwrap();
    }

    /// Starts a cluster with two ranges that are pinned to `protocol`, and its load.
    pub async fn start_loaded(options: ClusterOptions, protocol: Protocol) -> (Self, Load) {
        let cluster = Self::start(options).await;
        cluster.split_groups(2).await;
        cluster.pin_protocol(protocol).await;
        let load = cluster.start_load().await;
        (cluster, load)
    }

    /// Pins all ranges, and returns their epochs once they have switched.
    pub async fn pin_ranges(&self, pin: Pin) -> Vec<Epoch> {
        self.admin.pin_and_wait(KeyInterval::default(), Some(pin), TIMEOUT).await.unwrap()
    }

    /// Pins all ranges, and waits until they run `protocol`.
    pub async fn pin_protocol(&self, protocol: Protocol) {
        self.pin_ranges(protocol.create_pin(REGIONS[0])).await;
        self.wait_for_protocol(protocol).await;
    }

    /// Waits until the latest recorded epoch of every range has `protocol`.
    pub async fn wait_for_protocol(&self, protocol: Protocol) {
        crate::wait_until(&format!("every range runs {protocol:?}"), async || {
            let ranges = self.admin.list_ranges().await.unwrap();
            ranges.iter().all(|epoch| epoch.protocol.get_name() == protocol.get_name())
        })
        .await;
    }

    /// Starts the load from all regions, and waits for its first progress.
    pub async fn start_load(&self) -> Load {
        self.start_load_with_prefix("").await
    }

    /// Starts a load whose keys all start with `key_prefix`.
    pub async fn start_load_with_prefix(&self, key_prefix: &str) -> Load {
        let nodes = self.list_nodes().into_iter().map(|node| self.connect_node(node)).collect();
        let clients = REGIONS.map(|region| crate::connect_client(self, Some(region)));
        let load = Load::start(key_prefix, futures::future::join_all(clients).await, nodes).await;
        load.wait_for_progress().await;
        load
    }

    /// Starts `nodes`, and waits until all nodes vote in all of their ranges.
    pub async fn restart_nodes(&self, nodes: &[NodeId]) {
        self.start_nodes(nodes).await.unwrap();
        crate::wait_until_ready(self).await;
    }

    /// Removes the markers of the stopped `nodes`, as their reboots would.
    pub fn remove_node_markers(&self, nodes: &[NodeId]) {
        for entry in self.load_marker_directory().unwrap().read_dir().unwrap().flatten() {
            let name = entry.file_name().into_string().unwrap();
            if nodes.iter().any(|node| name.starts_with(&format!("node-{node}-"))) {
                std::fs::remove_file(entry.path()).unwrap();
            }
        }
    }

    /// Asserts that all replicas of every range are present and equal, as `cluster verify` does.
    pub async fn verify_replicas(&self) {
        let verification = self.admin.verify_replicas(TIMEOUT).await.unwrap();
        assert!(verification.is_passed(), "{:?}", verification.failures);
    }

    /// Checks that `load` progresses, that no call failed, that every answer was right, and that
    /// the replicas are equal.
    pub async fn finish_load(&self, load: Load) {
        load.wait_for_progress().await;
        assert_eq!(load.finish().await, [], "the clients saw errors");
        self.verify_replicas().await;
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for node in self.list_nodes() {
            let path = self.get_layout().get_log_path(node);
            let log = std::fs::read_to_string(path).unwrap_or_default();
            let skipped_count = log.lines().count().saturating_sub(PRINTED_LOG_LINE_COUNT);
            log.lines().skip(skipped_count).for_each(|line| eprintln!("node {node}: {line}"));
        }
    }
}

/// Defines a module `$name` with one test per protocol, each of which calls `$name(protocol)`.
#[macro_export]
macro_rules! test_each_protocol {
    ($name:ident) => {
        mod $name {
            use $crate::scenario::Protocol;

            #[tokio::test]
            async fn multi_paxos() {
                super::$name(Protocol::MultiPaxos).await;
            }

            #[tokio::test]
            async fn dependency() {
                super::$name(Protocol::Dependency).await;
            }

            #[tokio::test]
            async fn timestamp() {
                super::$name(Protocol::Timestamp).await;
            }
        }
    };
}
pub use test_each_protocol;
