//! Local reads under faults, and with the bound of a real chronyd. No test changes the machine's clock.

use std::net::UdpSocket;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use epochkv_api::{ProblemKind, ReadFallback};
use epochkv_local_cluster::{ClusterOptions, Topology};
use futures::future::join_all;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::common;
use crate::scenario::load::create_put;
use crate::scenario::recorder::Recorder;
use crate::scenario::{self, NODES, Protocol, TestCluster};

/// Reads `key` through every node until each has answered locally.
async fn wait_for_local_reads(cluster: &TestCluster, recorder: &Recorder, key: &Bytes) {
    for node in NODES {
        let (client, count) =
            (cluster.connect_node(node), cluster.get_event_count(node, "local_read").await);
        common::wait_until("a read is local", async || {
            client.read(recorder, key).await.is_some()
                && cluster.get_event_count(node, "local_read").await > count
        })
        .await;
    }
}

#[tokio::test]
async fn replica_that_returns_from_a_fault_gives_no_stale_local_read() {
    let options = scenario::create_options(5, &["reads=bounded-clock", "max_clock_error_us=1000"]);
    let options = ClusterOptions { topology: Some(Topology::create_delmora()), ..options };
    let (cluster, load) = TestCluster::start_loaded(options, Protocol::Timestamp).await;
    let (recorder, key, reader) =
        (load.get_recorder(), Bytes::from("key"), cluster.connect_node(NODES[0]));
    for (is_isolated, is_paused) in [(false, true), (true, true), (true, false)] {
        wait_for_local_reads(&cluster, recorder, &key).await;
        if is_isolated {
            // Node 2 is the second clock.
            cluster.isolate_nodes(&NODES[..2]).await.unwrap();
        }
        if is_paused {
            cluster.pause_nodes(&NODES[..1]).await.unwrap();
        }
        let write = create_put(key.clone(), format!("{is_isolated}-{is_paused}"));
        let version = recorder.write(load.get_client(2), &write).await.unwrap().version;
        let resume = async {
            // The reads are then in the socket of a paused node.
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster.resume_nodes(&NODES[..1]).await.unwrap();
        };
        let reads = join_all((0..50).map(|_| reader.read(recorder, &key)));
        for result in tokio::join!(reads, resume).0.into_iter().flatten() {
            assert_eq!(result.version, version, "the read of the returning node");
        }
        cluster.heal_network().await.unwrap();
        common::wait_until_ready(&cluster).await;
    }
    cluster.finish_load(load).await;
}

fn find_free_port() -> u16 {
    UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port()
}

/// Starts a chronyd that uses only loopback. With `-x` it does not control the clock.
async fn start_chronyd(directory: &TempDir, command_port: u16, directives: &[&str]) -> Child {
    let user = Command::new("id").arg("-un").output().await.unwrap().stdout;
    let pid_file = directory.path().join(format!("{}.pid", rand::random::<u64>()));
    let mut command = Command::new("chronyd");
    command.args(["-x", "-d", "-4", "-U", "-u", str::from_utf8(&user).unwrap().trim()]);
    // Directives on the command line replace the configuration file.
    command.args(
        ["bindaddress", "bindacqaddress", "bindcmdaddress"].map(|name| format!("{name} 127.0.0.1")),
    );
    command.args(["bindcmdaddress /", &format!("cmdport {command_port}")]);
    command.arg(format!("pidfile {}", pid_file.display())).args(directives);
    command
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .expect("`.ci/setup/chrony` installs chronyd")
}

async fn wait_for_fallback(cluster: &TestCluster, expected: Option<ReadFallback>) {
    for node in NODES {
        common::wait_until(&format!("node {node} reports {expected:?}"), async || {
            let status = cluster.get_node(node).get_status().await.unwrap();
            let has_warning = status
                .health
                .problems
                .iter()
                .any(|problem| problem.kind == ProblemKind::NoLocalReads);
            status.local_reads.unwrap().fallback == expected && has_warning == expected.is_some()
        })
        .await;
    }
}

#[tokio::test]
async fn reads_are_local_exactly_while_chrony_gives_a_small_bound() {
    let (directory, ntp_port, command_port) =
        (TempDir::new().unwrap(), find_free_port(), find_free_port());
    let address = format!("runtime.chrony_address=127.0.0.1:{command_port}");
    let overrides = ["reads=bounded-clock", "runtime.clockbound_file=missing", &address];
    let cluster = TestCluster::start(scenario::create_options(5, &overrides)).await;
    cluster.wait_for_protocol(Protocol::Timestamp).await;
    let load = cluster.start_load().await;
    wait_for_fallback(&cluster, Some(ReadFallback::NoTimeService)).await;
    let metrics = common::fetch_metrics(&cluster.load_cluster_file().unwrap().nodes[0].http).await;
    assert!(metrics.contains("epochkv_read_fallback{reason=\"no-time-service\"} 1"), "{metrics}");

    let server_directives = ["local stratum 1", "allow 127.0.0.1", &format!("port {ntp_port}")];
    let _server = start_chronyd(&directory, 0, &server_directives).await;
    let source = format!("server 127.0.0.1 port {ntp_port} minpoll -3 maxpoll -3");
    for (directive, expected) in [
        ("local stratum 1".to_owned(), Some(ReadFallback::Unsynchronized)),
        (source.clone(), None),
        (format!("{source} offset 0.05"), Some(ReadFallback::LargeError)),
        (source, None),
    ] {
        let mut chronyd = start_chronyd(&directory, command_port, &[&directive, "port 0"]).await;
        wait_for_fallback(&cluster, expected).await;
        load.wait_for_progress().await;
        if expected.is_none() {
            wait_for_local_reads(&cluster, load.get_recorder(), &"key".into()).await;
        }
        chronyd.kill().await.unwrap();
    }
    wait_for_fallback(&cluster, Some(ReadFallback::NoTimeService)).await;
    let count = cluster.get_event_count(NODES[0], "local_read").await;
    load.wait_for_progress().await;
    assert_eq!(cluster.get_event_count(NODES[0], "local_read").await, count);
    cluster.finish_load(load).await;
}
