//! The stall of dependency order after a reboot of four members, and the command that ends it.

use std::process::Output;

use epochkv_consensus::DiskTrust;

use crate::common;
use crate::scenario::load::create_put;
use crate::scenario::recorder::Recorder;
use crate::scenario::{NODES, Protocol, TestCluster};

const KEY: &str = "key";

/// Leaves two writes of one key with two votes each, reboots those four nodes, and keeps node 5 down.
async fn start_stalled_cluster() -> TestCluster {
    let cluster = TestCluster::start(common::create_options(5)).await;
    cluster.pin_protocol(Protocol::Dependency).await;
    common::connect_client(&cluster, None).await.put(KEY, "acknowledged").await.unwrap();
    common::wait_until_ready(&cluster).await;
    let (first_pair, second_pair) = (&NODES[..2], &NODES[2..4]);
    cluster.pause_nodes(&NODES[4..]).await.unwrap();
    cluster.isolate_nodes(first_pair).await.unwrap();
    let write = async |pair: &[_], value: &'static str| {
        let command = create_put(KEY, value);
        cluster.connect_node(pair[0]).write(&Recorder::new(), &command).await
    };
    let has_backlog = async |node| cluster.find_replica(node).await.unwrap().backlog_count > 0;
    tokio::select! {
        results = futures::future::join(write(first_pair, "x"), write(second_pair, "y")) => {
            panic!("the writes have ended with {results:?} before they had two votes each")
        }
        () = common::wait_until("both writes have two votes", async || {
            has_backlog(first_pair[1]).await && has_backlog(second_pair[1]).await
        }) => {}
    }
    cluster.kill_nodes(&NODES).await.unwrap();
    cluster.remove_markers().await.unwrap();
    cluster.heal_network().await.unwrap();
    cluster.start_nodes(&NODES[..4]).await.unwrap();
    common::wait_until("a sealer finds the reports ambiguous", async || {
        let counts = NODES[..4].iter().map(|&id| cluster.get_event_count(id, "closing_ambiguous"));
        futures::future::join_all(counts).await.iter().any(|&count| count > 0)
    })
    .await;
    cluster
}

fn run_cluster_command(cluster: &TestCluster, arguments: &[&str]) -> (Option<i32>, String) {
    let mut command = common::create_client_command(cluster);
    let Output { status, stdout, stderr } =
        command.arg("cluster").args(arguments).output().unwrap();
    (status.code(), String::from_utf8([stdout, stderr].concat()).unwrap())
}

/// Asserts that the range serves without node 5, and that node 5 then agrees.
async fn check_recovery(cluster: &TestCluster) {
    let result = common::connect_client(cluster, None).await.get(KEY).await.unwrap();
    assert_eq!(result.value, Some("acknowledged".into()));
    cluster.restart_nodes(&NODES).await;
    cluster.verify_replicas().await;
}

#[tokio::test]
async fn confirmed_disks_end_an_ambiguous_closing() {
    let cluster = start_stalled_cluster().await;
    let (_, output) = run_cluster_command(&cluster, &["status"]);
    assert!(output.contains("cluster confirm-disks"), "{output}");
    let (code, output) = run_cluster_command(&cluster, &["confirm-disks"]);
    assert!(code == Some(3) && output.contains("node 1, 2, 3, 4 are unverified"), "{output}");
    assert_eq!(cluster.find_replica(NODES[0]).await.unwrap().trust, DiskTrust::Unverified);
    let (code, output) = run_cluster_command(&cluster, &["confirm-disks", "--none-restored"]);
    assert_eq!(code, Some(0), "{output}");
    check_recovery(&cluster).await;
}

#[tokio::test]
async fn disk_that_is_named_as_restored_does_not_count() {
    let cluster = start_stalled_cluster().await;
    let (code, output) = run_cluster_command(&cluster, &["confirm-disks", "--restored", "2"]);
    assert_eq!(code, Some(0), "{output}");
    common::wait_until("node 2 answers as unusable", async || {
        cluster.get_event_count(NODES[1], "answered_as_unusable").await > 0
    })
    .await;
    check_recovery(&cluster).await;
}
