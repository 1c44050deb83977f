//! A leader that has been replaced gives no stale answer, and leaders follow the writers.

use std::time::Duration;

use bytes::Bytes;
use epochkv_consensus::{Cause, NodeId, ProtocolKind};
use epochkv_local_cluster::{ClusterOptions, Topology};
use futures::future::join_all;

use crate::common;
use crate::scenario::load::create_put;
use crate::scenario::recorder::Recorder;
use crate::scenario::{self, NODES, Protocol, REGIONS, TestCluster};

const LEADER: NodeId = NODES[0];
/// The leader and its nearest node, whose clock confirms the lease. Without it, reads use no lease.
const ISOLATED_NODES: [NodeId; 2] = [LEADER, NODES[1]];
const LEASE_READS: &[&str] = &["reads=lease"];

/// What happens to the leader.
#[derive(Clone, Copy, PartialEq)]
enum LeaderFault {
    Pause,
    /// It stays isolated after the pause, so no frame tells it about its successor.
    IsolateAndPause,
    Isolate,
    Kill,
}

/// Writes elsewhere during `fault`, and reads through the old leader as soon as it runs.
async fn check_reads_of_replaced_leader(fault: LeaderFault, overrides: &[&str]) {
    use LeaderFault::*;
    let topology = Some(Topology::create_delmora());
    let options = ClusterOptions { topology, ..scenario::create_options(5, overrides) };
    let (cluster, load) = TestCluster::start_loaded(options, Protocol::MultiPaxos).await;
    let (recorder, key, leader) =
        (load.get_recorder(), Bytes::from("key"), cluster.connect_node(LEADER));
    for round in 0..3 {
        wait_for_leader(&cluster, LEADER).await;
        // The read opens the connection, and makes the leader keep its lease confirmed.
        common::wait_until("the leader reads", async || {
            leader.read(recorder, &key).await.is_some()
        })
        .await;
        if matches!(fault, Isolate | IsolateAndPause) {
            cluster.isolate_nodes(&ISOLATED_NODES).await.unwrap();
        }
        match fault {
            Pause | IsolateAndPause => cluster.pause_nodes(&[LEADER]).await.unwrap(),
            Kill => cluster.kill_nodes(&[LEADER]).await.unwrap(),
            Isolate => {}
        }
        let write = create_put(key.clone(), format!("round-{round}"));
        let version = recorder.write(load.get_client(2), &write).await.unwrap().version;
        cluster.start_nodes(&[LEADER]).await.unwrap();
        let resume = async {
            // The reads are then in the socket of a paused leader.
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster.resume_nodes(&[LEADER]).await.unwrap();
        };
        let reads = join_all((0..50).map(|_| leader.read(recorder, &key)));
        for result in tokio::join!(reads, resume).0.into_iter().flatten() {
            assert_eq!(result.version, version, "the old leader's read");
        }
        cluster.heal_network().await.unwrap();
        common::wait_until_ready(&cluster).await;
    }
    cluster.finish_load(load).await;
}

#[tokio::test]
async fn resumed_lease_leader_gives_no_stale_read() {
    check_reads_of_replaced_leader(LeaderFault::Pause, LEASE_READS).await;
}

#[tokio::test]
async fn resumed_lease_leader_gives_no_stale_read_in_a_minority() {
    check_reads_of_replaced_leader(LeaderFault::IsolateAndPause, LEASE_READS).await;
}

#[tokio::test]
async fn isolated_lease_leader_gives_no_stale_read() {
    check_reads_of_replaced_leader(LeaderFault::Isolate, LEASE_READS).await;
}

#[tokio::test]
async fn restarted_leader_gives_no_stale_read() {
    check_reads_of_replaced_leader(LeaderFault::Kill, LEASE_READS).await;
}

#[tokio::test]
async fn resumed_leader_gives_no_stale_quorum_read_in_a_minority() {
    check_reads_of_replaced_leader(LeaderFault::IsolateAndPause, &[]).await;
}

#[tokio::test]
async fn leader_follows_the_writers_and_returns_after_a_restart() {
    let topology = Some(Topology::create_delmora());
    let cluster =
        TestCluster::start(ClusterOptions { topology, ..scenario::create_options(5, LEASE_READS) })
            .await;
    let recorder = Recorder::new();
    for index in [2, 3] {
        let node = NODES[index];
        let follow_writers = async {
            wait_for_leader(&cluster, node).await;
            cluster.kill_nodes(&[node]).await.unwrap();
            cluster.restart_nodes(&[node]).await;
            wait_for_leader(&cluster, node).await;
            let improvement_count = count_improvements(&cluster).await;
            tokio::time::sleep(Duration::from_secs(15)).await;
            wait_for_leader(&cluster, node).await;
            // One may undo a recovery that an overloaded machine has caused.
            assert!(
                count_improvements(&cluster).await <= improvement_count + 1,
                "the leader oscillates"
            );
        };
        tokio::select! {
            () = follow_writers => {}
            () = send_regional_traffic(&cluster, &recorder, REGIONS[index]) => unreachable!(),
        }
    }
    cluster.verify_replicas().await;
}

async fn count_improvements(cluster: &TestCluster) -> usize {
    let history = cluster.admin.get_history("").await.unwrap();
    history.iter().filter(|entry| entry.epoch.cause == Cause::Improvement).count()
}

/// Writes and reads from `region` until it is dropped. Each read must see the preceding write.
async fn send_regional_traffic(cluster: &TestCluster, recorder: &Recorder, region: &str) {
    let client = common::connect_client(cluster, Some(region)).await;
    let run_session = async |index| {
        let key = Bytes::from(format!("{region}-{index}"));
        loop {
            let write = recorder.write(&client, &create_put(key.clone(), "value")).await.unwrap();
            for _ in 0..2 {
                assert_eq!(recorder.read(&client, &key).await.unwrap().version, write.version);
            }
        }
    };
    join_all((0..50).map(run_session)).await;
}

/// Waits until `node` leads every range with its running boot.
async fn wait_for_leader(cluster: &TestCluster, node: NodeId) {
    common::wait_until(&format!("node {node} leads"), async || {
        let boot = Some(cluster.get_node(node).get_status().await.unwrap().boot);
        cluster.admin.list_ranges().await.unwrap().iter().all(|epoch| {
            matches!(epoch.protocol, ProtocolKind::MultiPaxos { leader } if epoch.get_member(leader).boot == boot)
        })
    })
    .await;
}
