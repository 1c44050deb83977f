//! Five nodes with many ranges, under checked requests to random ranges: a split, a wiped node and a restart of all.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_api::OperatorCommand;
use epochkv_consensus::NodeId;
use epochkv_local_cluster::{ClusterController, ClusterOptions};
use futures::future::join_all;

use crate::scenario::direct_client::DirectClient;
use crate::scenario::load::create_put;
use crate::scenario::recorder::Recorder;
use crate::scenario::{NODES, TestCluster};

/// The node that coordinates the first range, and so every part of it.
const WIPED_NODE: NodeId = NODES[0];
const OTHER_NODES: &[NodeId] = NODES.split_at(1).1;
const CLIENT_COUNT: usize = 16;
/// The pause between two pairs of requests of one client.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What the clients saw during one phase.
#[derive(Default)]
pub struct Outcome {
    duration: Duration,
    /// The requests without a result. No client retries.
    pub failure_count: usize,
    latencies: Vec<Duration>,
}

impl Outcome {
    fn record_request(&mut self, started_at: Instant, has_result: bool) {
        self.latencies.push(started_at.elapsed());
        self.failure_count += usize::from(!has_result);
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut latencies = self.latencies.clone();
        latencies.sort_unstable();
        let [median, p99, max] =
            [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
        write!(
            formatter,
            "{:.1?}; {} of {} requests failed; p50 {median:.0?}, p99 {p99:.0?}, max {max:.0?}",
            self.duration,
            self.failure_count,
            latencies.len()
        )
    }
}

/// A cluster, and the history of all phases.
pub struct ManyRanges {
    /// The running cluster.
    pub cluster: TestCluster,
    range_count: usize,
    /// The longest that one phase may take.
    timeout: Duration,
    recorder: Recorder,
    written_keys: RefCell<Vec<Bytes>>,
}

fn format_key(index: usize) -> Bytes {
    format!("key-{index:06}").into()
}

impl ManyRanges {
    /// Starts a cluster that still has one range.
    pub async fn start(options: ClusterOptions, range_count: usize, timeout: Duration) -> Self {
        let (cluster, recorder) = (TestCluster::start(options).await, Recorder::new());
        Self { cluster, range_count, timeout, recorder, written_keys: RefCell::default() }
    }

    /// Splits the range into `range_count` parts, and waits until every node votes in all of them.
    pub async fn split_range(&self) -> Outcome {
        let split = async {
            let keys = (1..self.range_count).map(format_key).collect();
            let command = OperatorCommand::Split { keys, reason: "split for a test".into() };
            self.cluster.admin.configure(&command).await.unwrap();
            self.wait_until_voting().await;
            self.cluster.admin.wait_until_settled(self.timeout).await.unwrap();
        };
        self.run_phase("the split", &NODES, split).await
    }

    /// Kills one node and deletes its data, and waits until it votes in all ranges again.
    pub async fn rebuild_node(&self) -> Outcome {
        let rebuild = async {
            // Deleting a file per range would block this thread, and so the clients, for many seconds.
            let controller =
                ClusterController::open(&self.cluster.get_layout().get_cluster_path()).unwrap();
            let runtime = tokio::runtime::Handle::current();
            let wipe_node = move || runtime.block_on(controller.wipe_nodes(&[WIPED_NODE])).unwrap();
            tokio::task::spawn_blocking(wipe_node).await.unwrap();
            self.cluster.start_nodes(&[WIPED_NODE]).await.unwrap();
            self.wait_until_voting().await;
        };
        self.run_phase("the rebuild", OTHER_NODES, rebuild).await
    }

    /// Kills and starts all nodes, and waits until they vote in all ranges. The requests start once each node votes in
    /// some range.
    pub async fn restart_all_nodes(&self) -> Outcome {
        self.cluster.kill_nodes(&NODES).await.unwrap();
        self.cluster.start_nodes(&NODES).await.unwrap();
        let started = tokio::time::timeout(self.timeout, self.wait_for_voters(1, false));
        started.await.expect("some node votes in no range");
        self.run_phase("the restart", &NODES, self.wait_until_voting()).await
    }

    /// Reads every written key through the rebuilt node, and checks the whole history.
    pub async fn check_history(&self) {
        let client = self.cluster.connect_node(WIPED_NODE);
        for keys in self.written_keys.take().chunks(100) {
            let results = join_all(keys.iter().map(|key| client.read(&self.recorder, key))).await;
            assert!(results.iter().all(Option::is_some), "a final read failed");
        }
        self.recorder.check_history();
    }

    async fn wait_until_voting(&self) {
        // The configuration log is one more range.
        self.wait_for_voters(self.range_count + 1, true).await;
    }

    async fn wait_for_voters(&self, min_count: usize, requires_readiness: bool) {
        for node in NODES {
            while !self.cluster.get_node(node).get_status().await.is_ok_and(|status| {
                status.voting_replica_count as usize >= min_count
                    && (status.is_ready || !requires_readiness)
            }) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Runs `operation` while the clients send requests to `nodes`.
    async fn run_phase(
        &self,
        name: &str,
        nodes: &[NodeId],
        operation: impl Future<Output = ()>,
    ) -> Outcome {
        let clients: Vec<_> = nodes.iter().map(|&node| self.cluster.connect_node(node)).collect();
        let (outcome, is_finished) = (RefCell::<Outcome>::default(), Cell::new(false));
        let run_client = async |_| {
            while !is_finished.get() {
                self.write_and_read(&clients, &outcome).await;
                tokio::time::sleep(REQUEST_INTERVAL).await;
            }
        };
        let run_operation = async {
            let started_at = Instant::now();
            let result = tokio::time::timeout(self.timeout, operation).await;
            outcome.borrow_mut().duration = started_at.elapsed();
            assert!(result.is_ok(), "{name} did not finish: {}", outcome.borrow());
            is_finished.set(true);
        };
        tokio::join!(join_all((0..CLIENT_COUNT).map(run_client)), run_operation);
        outcome.into_inner()
    }

    /// Writes the first key of a random range through one random node, and reads it through another.
    async fn write_and_read(&self, clients: &[DirectClient], outcome: &RefCell<Outcome>) {
        let select_client = || &clients[rand::random_range(0..clients.len())];
        let key = format_key(rand::random_range(0..self.range_count));
        let command = create_put(key.clone(), rand::random::<u64>().to_string());
        let started_at = Instant::now();
        let has_result = select_client().write(&self.recorder, &command).await.is_some();
        outcome.borrow_mut().record_request(started_at, has_result);
        let started_at = Instant::now();
        let has_result = select_client().read(&self.recorder, &key).await.is_some();
        outcome.borrow_mut().record_request(started_at, has_result);
        self.written_keys.borrow_mut().push(key);
    }
}
