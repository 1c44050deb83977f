//! Which nodes may confirm a lease read.
//!
//! A test cannot stop a kernel's clock. It shows instead whether a read is answered before a majority can have echoed it.

use std::process::Command;
use std::time::{Duration, Instant};

use epochkv_local_cluster::{ClusterOptions, Topology};
use tempfile::TempDir;

use crate::common;
use crate::scenario::recorder::Recorder;
use crate::scenario::{NODES, Protocol, REGIONS, TestCluster};

/// The leader's round trip to every node but the second.
const MAJORITY_ROUND_TRIP: Duration = Duration::from_millis(200);

/// Starts a cluster whose leader, node 1, has only node 2 nearby.
async fn start_cluster(options: ClusterOptions) -> TestCluster {
    let mut topology = Topology::create_without_delay();
    for region in &REGIONS[2..] {
        topology.set_rtt_ms(REGIONS[0], region, MAJORITY_ROUND_TRIP.as_secs_f64() * 1e3).unwrap();
    }
    let cluster = TestCluster::start(ClusterOptions { topology: Some(topology), ..options }).await;
    cluster.pin_protocol(Protocol::MultiPaxos).await;
    cluster
}

/// Returns whether the leader answers a read without a majority round trip.
async fn is_read_local(cluster: &TestCluster) -> bool {
    let (leader, start) = (cluster.connect_node(NODES[0]), Instant::now());
    let result = leader.read(&Recorder::new(), &"key".into()).await;
    result.is_some() && start.elapsed() < MAJORITY_ROUND_TRIP * 9 / 10
}

#[tokio::test]
async fn containers_on_one_kernel_confirm_no_lease_read() {
    // Each node gets a plain label, as a container has a host name of its own. Another process writes the script,
    // because a descriptor that a concurrent test inherits would keep it from being executed.
    let (directory, options) = (TempDir::new().unwrap(), common::create_options(5));
    let binary = directory.path().join("container");
    let script = format!(
        "#!/bin/sh\nsed -i 's/simulated:/container-/' \"$3\" && exec '{}' \"$@\"",
        options.binary.display()
    );
    let mut command = Command::new("sh");
    command.args(["-c", r#"printf %s "$1" >"$0" && chmod +x "$0""#]).arg(&binary).arg(script);
    assert!(command.status().unwrap().success());

    let cluster = start_cluster(ClusterOptions { binary, ..options }).await;
    for read_index in 0..20 {
        assert!(!is_read_local(&cluster).await, "read {read_index} has relied on a lease");
    }
    let key = "key".into();
    assert!(cluster.connect_node(NODES[0]).read(&Recorder::new(), &key).await.is_some());
}

#[tokio::test]
async fn simulated_hosts_confirm_lease_reads() {
    let cluster = start_cluster(common::create_options(5)).await;
    common::wait_until("a read is local", async || is_read_local(&cluster).await).await;
}
