//! The content that release 0.4.0 added: transactions, holds, deadlines, scripts' replies, cursors and backup increments.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use epochkv_client::WatchTarget;
use serde_json::{Value, json};

use crate::clock_cluster::TestCluster;
use crate::common::{TIMEOUT, connect_client, wait_until};
use crate::recorder::start_release;
use crate::recording::{RecordedCluster, save_recording};

const BOOKING: &str = "reserve leg/1 2 leg/2 3 --request-id booking";
const REFUSED_BOOKING: &str = "reserve leg/1 2 leg/2 1000 --request-id refused";
const SCRIPT_COUNT: usize = 30;
const LOAD_CLIENT_COUNT: usize = 8;
const LOAD_CAPACITY: u64 = 1_000_000;

fn format_load_line(client_index: usize, index: u64) -> String {
    format!("reserve a-load 1 z-load 1 --request-id load-{client_index}-{index}")
}

/// Sends the script with the ID `script-INDEX` until it has a result, which is the counter after its increment.
fn run_script(cluster: &TestCluster, index: usize) -> u64 {
    let nodes = cluster.local.load_cluster_file().unwrap().nodes;
    let mut stream = TcpStream::connect(nodes[index % nodes.len()].resp.as_str()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut replies = BufReader::new(stream.try_clone().unwrap()).lines();
    let script = "return redis.call('incr', KEYS[1])";
    let mut reply = String::new();
    for _ in 0..20 {
        write!(stream, "ONCE script-{index} EVAL \"{script}\" 1 script-counter\r\n").unwrap();
        reply = replies.next().unwrap().unwrap();
        if !reply.starts_with("-UNKNOWN") {
            break;
        }
    }
    reply.strip_prefix(':').unwrap_or_else(|| panic!("script {index}: {reply}")).parse().unwrap()
}

/// The scripts run at once on all nodes, so most have conflicts. The cluster is killed while transactions are in flight.
#[tokio::test]
#[ignore = "it replaces files in testdata"]
async fn record_bookings() {
    let cluster = Arc::new(start_release(5, 3, &["max_log_bytes=262144"]).await);
    let backup_path = cluster.local.get_layout().get_directory().join("backup");
    let backup_line = format!("backup {} --series", backup_path.display());
    cluster.run_successfully("range split leg/2 m");
    for line in ["put leg/1 100", "put leg/2 100", BOOKING, &backup_line] {
        cluster.run_successfully(line);
    }
    let client = connect_client(&cluster.local, None).await;
    let mut watch = client.watch(WatchTarget::Prefix("leg/".into()), None);
    let cursor = loop {
        let update = watch.receive_update().await.unwrap();
        if update.is_caught_up {
            break update.cursor;
        }
    };
    let spawn_script = |index| {
        let cluster = cluster.clone();
        tokio::task::spawn_blocking(move || run_script(&cluster, index))
    };
    let replies = futures::future::try_join_all((0..SCRIPT_COUNT).map(spawn_script)).await.unwrap();
    let booking_results = [BOOKING, REFUSED_BOOKING].map(|line| cluster.run_line(line));
    for line in [
        "hold create hold/open leg/1 4 leg/2 4 --ttl 1h --request-id open",
        "hold create hold/confirmed leg/1 8 leg/2 8 --ttl 1h --request-id confirmed",
        "hold confirm hold/confirmed confirmed",
        "put session/long 1 --ttl 1h",
        "put session/short 1 --ttl 12s",
        "hold create hold/abandoned leg/1 16 leg/2 16 --ttl 12s",
        &backup_line,
        &format!("put a-load {LOAD_CAPACITY}"),
        &format!("put z-load {LOAD_CAPACITY}"),
    ] {
        cluster.run_successfully(line);
    }
    cluster.local.slow_disks(&cluster.nodes[1..], 30.0).await.unwrap();
    let spawn_client = |client_index| {
        let cluster = cluster.clone();
        let is_applied =
            move |&index: &u64| cluster.run_line(&format_load_line(client_index, index)).0 == 0;
        tokio::task::spawn_blocking(move || (0..).take_while(is_applied).count())
    };
    let clients = Vec::from_iter((0..LOAD_CLIENT_COUNT).map(spawn_client));
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.run_successfully("get leg/1")["value"], "70", "a hold has expired");
    let notes = |write_counts| {
        json!({
            "booking_results": booking_results,
            "cursor": cursor,
            "script_replies": replies,
            "write_counts": write_counts,
        })
    };
    cluster.local.kill_nodes(&cluster.nodes).await.unwrap();
    let write_counts = futures::future::try_join_all(clients).await.unwrap();
    assert!(!write_counts.contains(&0), "{write_counts:?}");
    save_recording(&cluster, 5, "bookings", notes(write_counts)).await;
}

/// Checks everything from before the last backup, and then releases the open hold.
async fn check_bookings(cluster: &TestCluster, notes: &Value) {
    let get_value = |key| cluster.run_line(&format!("get {key}")).1["value"].take();
    let booking_results = [BOOKING, REFUSED_BOOKING].map(|line| cluster.run_line(line));
    assert_eq!(json!(booking_results), notes["booking_results"]);
    let replies = Vec::from_iter((0..SCRIPT_COUNT).map(|index| run_script(cluster, index)));
    assert_eq!(json!(replies), notes["script_replies"]);
    assert_eq!(get_value("script-counter"), SCRIPT_COUNT.to_string());
    let has_expired = async || get_value("leg/1") == "86" && get_value("session/short").is_null();
    wait_until("the short deadlines have passed", has_expired).await;
    assert_eq!(get_value("session/long"), "1");
    assert_eq!(
        cluster.run_line("hold release hold/confirmed confirmed").1["status"],
        "hold_confirmed"
    );
    cluster.run_successfully("hold release hold/open open");
    assert_eq!([get_value("leg/1"), get_value("leg/2")], ["90", "89"]);
    cluster.run_successfully("cluster verify");
}

#[tokio::test]
async fn data_directories_with_bookings_open_whole() {
    let cluster = RecordedCluster::start(5, "bookings", &["max_log_bytes=262144"]).await;
    cluster.wait_for_rise().await;
    check_bookings(&cluster, &cluster.notes).await;
    // The second start reads the records of both releases.
    cluster.restart_nodes(0).await;
    let mut expected = LOAD_CAPACITY;
    for (client_index, count) in
        cluster.notes["write_counts"].as_array().unwrap().iter().enumerate()
    {
        let count = count.as_u64().unwrap();
        for index in [count - 1, count] {
            cluster.run_successfully(&format_load_line(client_index, index));
        }
        expected -= count + 1;
    }
    for key in ["a-load", "z-load"] {
        assert_eq!(cluster.run_successfully(&format!("get {key}"))["value"], expected.to_string());
    }
}

#[tokio::test]
async fn backup_chain_with_bookings_restores_whole() {
    let source = RecordedCluster::load(5, "bookings", &[]).await;
    let target = source.start_target(3).await;
    target.run_successfully(&format!("restore {}", source.get_path("backup")));
    check_bookings(&target, &source.notes).await;
}
