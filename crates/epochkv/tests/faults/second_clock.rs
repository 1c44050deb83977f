//! Which nodes may confirm a lease read.
//!
//! A test cannot stop a kernel's clock. It shows instead whether a read is answered before a majority can have echoed it.

use std::process::Command;
use std::time::{Duration, Instant};

use epochkv_api::ProblemKind;
use epochkv_local_cluster::{ClusterOptions, Topology};
use tempfile::TempDir;

use crate::common;
use crate::scenario::recorder::Recorder;
use crate::scenario::{self, NODES, Protocol, REGIONS, TestCluster};

/// The leader's round trip to every node but the second.
const MAJORITY_ROUND_TRIP: Duration = Duration::from_millis(200);

fn create_lease_options() -> ClusterOptions {
    scenario::create_options(5, &["reads=lease"])
}

/// Starts a cluster whose leader, node 1, has only node 2 nearby.
async fn start_cluster(options: ClusterOptions) -> TestCluster {
    let mut topology = Topology::create_without_delay();
    for region in &REGIONS[2..] {
        // Node 1 forwards its reads after a stall, so node 2 must be as far from a majority.
        for near_region in &REGIONS[..2] {
            let rtt_ms = MAJORITY_ROUND_TRIP.as_secs_f64() * 1e3;
            topology.set_rtt_ms(near_region, region, rtt_ms).unwrap();
        }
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

/// Starts a cluster whose configuration files pass through `sed_script`, and asserts that no read is local.
async fn start_cluster_without_leases(directory: &TempDir, sed_script: &str) -> TestCluster {
    // Another process writes the script, because a descriptor that a concurrent test inherits would keep it from being
    // executed.
    let (binary, options) = (directory.path().join("wrapper"), create_lease_options());
    let script = format!(
        "#!/bin/sh\nsed -i '{sed_script}' \"$3\" && exec '{}' \"$@\"",
        options.binary.display()
    );
    let mut command = Command::new("sh");
    command.args(["-c", r#"printf %s "$1" >"$0" && chmod +x "$0""#]).arg(&binary).arg(script);
    assert!(command.status().unwrap().success());

    let cluster = start_cluster(ClusterOptions { binary, ..options }).await;
    assert_no_read_is_local(&cluster).await;
    cluster
}

async fn assert_no_read_is_local(cluster: &TestCluster) {
    for read_index in 0..20 {
        assert!(!is_read_local(cluster).await, "read {read_index} has relied on a lease");
    }
    let key = "key".into();
    assert!(cluster.connect_node(NODES[0]).read(&Recorder::new(), &key).await.is_some());
}

#[tokio::test]
async fn containers_on_one_kernel_confirm_no_lease_read() {
    start_cluster_without_leases(&TempDir::new().unwrap(), "s/simulated:/container-/").await;
}

#[tokio::test]
async fn default_settings_confirm_no_lease_read() {
    assert_no_read_is_local(&start_cluster(common::create_options(5)).await).await;
}

#[tokio::test]
async fn leader_without_host_uses_no_lease_and_reports_it() {
    let directory = TempDir::new().unwrap();
    let cluster =
        start_cluster_without_leases(&directory, r#"/^host = "simulated:node-1"/d"#).await;
    common::wait_until("node 1 reports no-host", async || {
        let problems = cluster.get_node(NODES[0]).get_status().await.unwrap().health.problems;
        problems.iter().any(|problem| problem.kind == ProblemKind::NoHost)
    })
    .await;
}

#[tokio::test]
async fn simulated_hosts_confirm_lease_reads() {
    let cluster = start_cluster(create_lease_options()).await;
    common::wait_until("a read is local", async || is_read_local(&cluster).await).await;
}
