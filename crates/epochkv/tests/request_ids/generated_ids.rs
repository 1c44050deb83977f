//! The cluster accepts the IDs that nodes, the library and the command line generate, whatever the clocks did.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use epochkv_client::{AdminClient, Client, ClientOptions, get_unix_ms};
use epochkv_kv::get_request_expiry_s;

use super::cluster::{TestCluster, YEAR_S, create_request_id};
use crate::common::{connect_client, wait_until, wait_until_ready};

/// How far [`start_aged_cluster`] advances every clock.
const AGE_S: i64 = 144;
const ALLOW_COUNTERS: &str = "allow_counters_without_id=true";

/// Returns the first line of each node's reply to a Redis write.
fn increment_through_each_node(cluster: &TestCluster) -> Vec<String> {
    let increment_counter = |address: &str| {
        let (mut socket, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
        socket.write_all(b"*2\r\n$4\r\nINCR\r\n$1\r\na\r\n").unwrap();
        BufReader::new(socket).read_line(&mut reply).unwrap();
        reply
    };
    let nodes = cluster.local.load_cluster_file().unwrap().nodes;
    nodes.iter().map(|node| increment_counter(&node.resp)).collect()
}

async fn assert_all_writes_apply(cluster: &TestCluster) {
    let replies = increment_through_each_node(cluster);
    assert!(replies.iter().all(|reply| reply.starts_with(':')), "{replies:?}");
    connect_client(&cluster.local, None).await.add("a", 1).await.unwrap();
    cluster.run_successfully("add a 1");
    let created = cluster.run_successfully("request-id create --lifetime 1min");
    cluster.run_successfully(&format!(
        "add a 1 --request-id {}",
        created["request_id"].as_str().unwrap()
    ));
}

/// Long enough for every node to hear of the other clocks twice.
async fn wait_for_clock_readings() {
    tokio::time::sleep(Duration::from_millis(2_500)).await;
}

/// Returns a cluster whose clocks have run for [`AGE_S`]. The fourth node has no replica.
async fn start_aged_cluster() -> TestCluster {
    let cluster = TestCluster::start(4, &["clock_settling_ms=500", ALLOW_COUNTERS]).await;
    cluster.run_successfully("add a 1");
    // Steps this small count as the passing of time, so the range expires every time up to `AGE_S`.
    for offset_s in (12..=AGE_S).step_by(12) {
        cluster.set_all_offsets(offset_s);
        cluster.run_successfully("add a 1");
        tokio::time::sleep(Duration::from_millis(1_200)).await;
    }
    cluster
}

/// The slow clock is after the cluster's creation, because the times before it are not expired.
#[tokio::test]
async fn node_that_is_90_s_behind_fails_no_redis_write() {
    let cluster = start_aged_cluster().await;
    cluster.set_node_offsets(&[cluster.nodes[0], cluster.nodes[3]], AGE_S - 90);
    wait_for_clock_readings().await;
    let replies = increment_through_each_node(&cluster);
    assert!(replies.iter().all(|reply| reply.starts_with(':')), "{replies:?}");
}

#[tokio::test]
async fn wrong_clocks_of_a_node_and_of_the_command_line_fail_no_write() {
    // The fourth node has no replica.
    let cluster = TestCluster::start(4, &[ALLOW_COUNTERS]).await;
    for (node, offset_s) in [(0, -90), (3, -YEAR_S), (1, YEAR_S)] {
        cluster.set_all_offsets(offset_s);
        cluster.set_node_offsets(&cluster.nodes, 0);
        cluster.set_node_offsets(&cluster.nodes[node..=node], offset_s);
        wait_for_clock_readings().await;
        assert_all_writes_apply(&cluster).await;
    }
}

#[tokio::test]
async fn library_writes_while_its_clock_is_a_year_from_the_clusters() {
    let cluster = TestCluster::start(3, &[ALLOW_COUNTERS]).await;
    for offset_s in [YEAR_S, -YEAR_S] {
        cluster.restart_with_offset(offset_s).await;
        assert_all_writes_apply(&cluster).await;
    }
}

#[tokio::test]
async fn writes_work_after_clocks_that_were_long_ahead_are_stepped_back() {
    let cluster = start_aged_cluster().await;
    cluster.set_all_offsets(0);
    wait_for_clock_readings().await;
    let line = format!("add a 1 --request-id {}", create_request_id(0, 60));
    assert_eq!(cluster.run_line(&line).1["status"], "id_expired");
    assert_all_writes_apply(&cluster).await;

    cluster.restart_with_offset(0).await;
    wait_for_clock_readings().await;
    assert_all_writes_apply(&cluster).await;
}

#[tokio::test]
async fn temporary_pin_lasts_with_a_slow_command_line_and_a_fast_coordinator() {
    let cluster = TestCluster::start(3, &[]).await;
    cluster.set_all_offsets(-YEAR_S);
    cluster.set_node_offsets(&cluster.nodes, 0);
    wait_until_ready(&cluster.local).await;
    cluster.run_successfully("range pin --all --protocol leaderless --for 1h");
    for &node in &cluster.nodes {
        cluster.set_node_offsets(&cluster.nodes, 0);
        cluster.set_node_offsets(&[node], YEAR_S);
        wait_for_clock_readings().await;
        cluster.run_successfully("cluster verify");
    }
    let ranges = cluster.run_successfully("range list");
    assert!(ranges.to_string().contains("expires_at\":\""), "{ranges}");
}

/// The command line's IDs live for an hour, so they expire at the times that the fast clocks showed.
#[tokio::test]
async fn command_line_writes_after_clocks_that_were_an_hour_ahead() {
    const LEAD_S: i64 = 4_200;
    let cluster = TestCluster::start(1, &["clock_settling_ms=500"]).await;
    // Steps this small count as the passing of time.
    for offset_s in (LEAD_S - 12..=LEAD_S + AGE_S).step_by(12) {
        cluster.set_all_offsets(offset_s);
        cluster.run_line("add a 1");
        tokio::time::sleep(Duration::from_millis(1_200)).await;
    }
    cluster.set_all_offsets(LEAD_S + AGE_S / 2 - 3_600);
    wait_for_clock_readings().await;
    cluster.run_successfully("add a 1");
}

#[tokio::test]
async fn clients_do_not_keep_the_time_of_an_isolated_first_endpoint() {
    let cluster = TestCluster::start(3, &[]).await;
    let admin = cluster.local.create_admin_client().unwrap();
    let wait_for_offset = async |index: usize, offset_s: i64| {
        let options = ClientOptions::new([admin.get_endpoints()[index].get_address()]);
        let node = AdminClient::new(options).unwrap();
        let has_offset = async || {
            let time_ms = node.get_cluster_time_ms().await.unwrap();
            (time_ms as i64 - get_unix_ms() as i64 - offset_s * 1000).abs() < 30_000
        };
        wait_until("the node has the offset", has_offset).await;
    };
    cluster.set_all_offsets(-7_200);
    wait_for_offset(0, -7_200).await;
    let open_client = connect_client(&cluster.local, None).await;
    cluster.local.isolate_nodes(&cluster.nodes[..1]).await.unwrap();
    cluster.set_node_offsets(&cluster.nodes[1..], 0);
    wait_for_offset(1, 0).await;
    let has_right_time = |client: &Client| {
        let expiry_s = get_request_expiry_s(&client.create_request_id(60)).unwrap();
        u64::from(expiry_s) > get_unix_ms() / 1000
    };
    wait_until("the open client has the time", async || has_right_time(&open_client)).await;
    wait_for_offset(2, 0).await;
    let new_client = connect_client(&cluster.local, None).await;
    assert!(has_right_time(&new_client));
}
