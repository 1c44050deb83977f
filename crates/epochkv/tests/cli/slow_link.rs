//! A restore through a link that slows down.

use std::fmt::Write;
use std::ops::Range;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use epochkv_consensus::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::time::Instant;

use super::runner::Runner;
use crate::common;

const VALUE_SIZE: usize = 20_000;

/// The direction from all clients to the node.
struct Uplink {
    /// The offsets of the bytes that pass at `slow_bytes_per_s`.
    slow_offsets: Range<usize>,
    slow_bytes_per_s: f64,
    sent_bytes: usize,
    idle_at: Instant,
}

impl Uplink {
    /// Returns when `size` further bytes have passed.
    fn schedule_bytes(&mut self, size: usize) -> Instant {
        self.sent_bytes += size;
        if self.slow_offsets.contains(&self.sent_bytes) {
            let duration = Duration::from_secs_f64(size as f64 / self.slow_bytes_per_s);
            self.idle_at = self.idle_at.max(Instant::now()) + duration;
        }
        self.idle_at
    }
}

async fn forward_connection(
    client: TcpStream,
    node_address: String,
    uplink: Arc<Mutex<Uplink>>,
) -> std::io::Result<()> {
    let (mut client_reader, mut client_writer) = client.into_split();
    let (mut node_reader, mut node_writer) = TcpStream::connect(node_address).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut client_writer).await });
    let mut buffer = vec![0; 64 << 10];
    while let size @ 1.. = client_reader.read(&mut buffer).await? {
        let passed_at = uplink.lock().unwrap().schedule_bytes(size);
        if passed_at > Instant::now() {
            tokio::time::sleep_until(passed_at).await;
        }
        node_writer.write_all(&buffer[..size]).await?;
    }
    Ok(())
}

async fn check_restore_through_uplink(
    record_count: usize,
    slow_offsets: Range<usize>,
    slow_bytes_per_s: f64,
) {
    let (source, value) = (Runner::start(1).await, "v".repeat(VALUE_SIZE));
    let mut csv = String::from("key,value\n");
    (0..record_count).for_each(|index| writeln!(csv, "key/{index},{value}").unwrap());
    source.write_file("records.csv", csv);
    source.run_line("import records.csv", 0);
    source.run_line("backup backup", 0);

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap();
    let target = Runner::start(1).await;
    let node_address = target.cluster.load_cluster_file().unwrap().nodes.remove(0).grpc;
    let uplink = Arc::new(Mutex::new(Uplink {
        slow_offsets,
        slow_bytes_per_s,
        sent_bytes: 0,
        idle_at: Instant::now(),
    }));
    let proxy_uplink = uplink.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_connection(client, node_address.clone(), proxy_uplink.clone()));
        }
    });
    // Clients connect to the advertised address, which a local cluster cannot set.
    target.run_line("fault stop 1", 0);
    let config_path = target.cluster.get_layout().get_config_path(NodeId(1));
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(&config_path, format!("{config}\n[advertise]\ngrpc = \"{proxy_address}\"\n"))
        .unwrap();
    let mut command = Command::new(common::get_binary_path());
    command.args(["node", "--config"]).arg(config_path).kill_on_drop(true);
    let _node = command.stderr(Stdio::null()).spawn().unwrap();
    target.run_line("cluster status --wait 1m", 0);
    let backup = source.get_path("backup");
    target.run_line(format!("restore {} --endpoints {proxy_address}", backup.display()), 0);
    assert!(uplink.lock().unwrap().sent_bytes > record_count * VALUE_SIZE);
    assert_eq!(target.run_json("get key/0", 0)["value"], value);
}

/// The loader's window has grown to about 40 MB when the link slows down, for longer than the timeout of a bulk request, 30 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_finishes_although_its_records_wait_behind_a_link_that_has_slowed_down() {
    check_restore_through_uplink(4_000, 40_000_000..60_000_000, 600_000.0).await;
}

/// An expected failure: the link keeps carrying bytes, but no record passes it within 30 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "no record had a result within timeout")]
async fn restore_finishes_although_each_record_needs_longer_than_its_timeout() {
    check_restore_through_uplink(20, 100_000..usize::MAX, 600.0).await;
}
