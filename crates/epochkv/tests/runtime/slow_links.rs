//! The Rust client completes transfers that take longer than its keep-alive, or than the timeout of one page.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_client::{AdminClient, Client, ClientOptions};
use epochkv_local_cluster::{PortBlock, initialize_cluster};
use futures::TryStreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;

use super::node::create_node_command;
use super::*;

const VALUE_SIZE: usize = 1_000_000;
const CHUNK_SIZE: usize = 64 << 10;
const UNLIMITED_RATE: u32 = u32::MAX;

/// One direction of the clients' link, which all their connections share.
struct Link {
    bytes_per_s: AtomicU32,
    chunk_size: usize,
    /// The bytes that have passed. A chunk holds the lock during its transmission.
    byte_count: Mutex<usize>,
}

impl Link {
    fn new(bytes_per_s: u32, chunk_size: usize) -> Arc<Self> {
        Arc::new(Self { bytes_per_s: bytes_per_s.into(), chunk_size, byte_count: Mutex::new(0) })
    }

    async fn forward_bytes(
        self: Arc<Self>,
        mut source: OwnedReadHalf,
        mut destination: OwnedWriteHalf,
    ) {
        let mut buffer = vec![0; self.chunk_size];
        while let Ok(size @ 1..) = source.read(&mut buffer).await {
            let mut byte_count = self.byte_count.lock().await;
            let bytes_per_s = self.bytes_per_s.load(Ordering::Relaxed);
            if bytes_per_s != UNLIMITED_RATE {
                tokio::time::sleep(Duration::from_secs(size as u64) / bytes_per_s).await;
            }
            *byte_count += size;
            drop(byte_count);
            if destination.write_all(&buffer[..size]).await.is_err() {
                return;
            }
        }
    }
}

/// Starts a proxy for the node at `port`, and returns its address.
async fn start_proxy(port: u16, uplink: Arc<Link>, downlink: Arc<Link>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let Ok(node) = TcpStream::connect(("127.0.0.1", port)).await else { continue };
            let (node, client) = (node.into_split(), client.into_split());
            tokio::spawn(uplink.clone().forward_bytes(client.0, node.1));
            tokio::spawn(downlink.clone().forward_bytes(node.0, client.1));
        }
    });
    address.to_string()
}

/// Runs `test` on `node_count` nodes that advertise proxies with `uplink` and `downlink`.
async fn run_behind_proxies(
    node_count: u16,
    uplink: Arc<Link>,
    downlink: Arc<Link>,
    test: impl AsyncFnOnce(ClientOptions),
) {
    let (directory, ports) =
        (tempfile::tempdir().unwrap(), PortBlock::reserve(4 * node_count).unwrap());
    let (mut nodes, mut node_addresses, mut proxy_addresses) = (Vec::new(), Vec::new(), Vec::new());
    for id in 1..=node_count {
        let port = ports.get_base_port() + 4 * (id - 1);
        let address = start_proxy(port, uplink.clone(), downlink.clone()).await;
        let node_directory = directory.path().join(id.to_string());
        std::fs::create_dir(&node_directory).unwrap();
        let lines = format!("host = 'simulated:host-{id}'\nadvertise.grpc = '{address}'");
        let mut command = create_node_command(&node_directory, port, &lines);
        let config_path = node_directory.join("node.toml");
        let config = std::fs::read_to_string(&config_path).unwrap();
        std::fs::write(config_path, config.replace("id = 1\n", &format!("id = {id}\n"))).unwrap();
        nodes.push(Process::spawn(command.stderr(Stdio::null())));
        node_addresses.push(format!("127.0.0.1:{port}"));
        proxy_addresses.push(address);
    }
    let create_options =
        |addresses| ClientOptions { timeout: common::TIMEOUT, ..ClientOptions::new(addresses) };
    let admin = AdminClient::new(create_options(node_addresses)).unwrap();
    initialize_cluster(&admin, None).await.unwrap();
    test(create_options(proxy_addresses)).await;
}

/// The first frame of 64 KiB takes 5.5 s, and the answer to a health check waits behind it. A check that ignores this input
/// fails after 3 s. The long `hedge_delay` keeps scheduling delays from failing one.
#[tokio::test]
async fn slow_download_is_not_hedged_before_its_first_frame() {
    let downlink = Link::new(UNLIMITED_RATE, 1 << 10);
    let uplink = Link::new(UNLIMITED_RATE, CHUNK_SIZE);
    run_behind_proxies(3, uplink, downlink.clone(), async |options| {
        let value = vec![1; 100_000];
        Client::connect(options.clone()).await.unwrap().put("key", value.clone()).await.unwrap();
        let options = ClientOptions { hedge_delay: Duration::from_secs(16), ..options };
        let client = Client::connect(options).await.unwrap();
        *downlink.byte_count.lock().await = 0;
        downlink.bytes_per_s.store(12_000, Ordering::Relaxed);
        assert!(client.get("key").await.unwrap().value.unwrap() == value);
        let byte_count = *downlink.byte_count.lock().await;
        assert!((100_000..130_000).contains(&byte_count), "byte_count {byte_count}");
    })
    .await;
}

#[tokio::test]
async fn upload_that_outlasts_the_keepalive_succeeds() {
    let downlink = Link::new(UNLIMITED_RATE, CHUNK_SIZE);
    run_behind_proxies(1, Link::new(100_000, CHUNK_SIZE), downlink, async |options| {
        let options = ClientOptions { timeout: Duration::from_secs(25), ..options };
        let (client, started_at) = (Client::connect(options).await.unwrap(), Instant::now());
        client.put("key", vec![1; VALUE_SIZE]).await.unwrap();
        assert!(started_at.elapsed() >= Duration::from_secs(10), "the request bypassed the proxy");
        assert!(client.get("key").await.unwrap().value.unwrap() == vec![1; VALUE_SIZE]);
    })
    .await;
}

/// Each page takes 2 s, and the 15 that are read ahead take longer than the timeout together.
#[tokio::test]
async fn scan_whose_pages_outlast_the_timeout_together_succeeds() {
    let uplink = Link::new(UNLIMITED_RATE, CHUNK_SIZE);
    run_behind_proxies(1, uplink, Link::new(500_000, CHUNK_SIZE), async |options| {
        let keys = Vec::from_iter((0..16).map(|index| Bytes::from(format!("key-{index:02}"))));
        let client = Client::connect(options.clone()).await.unwrap();
        let admin = AdminClient::new(options.clone()).unwrap();
        admin.split_and_wait(&keys[1..], "split for a test", common::TIMEOUT).await.unwrap();
        for key in &keys {
            client.put(key.clone(), vec![1; VALUE_SIZE]).await.unwrap();
        }
        let options = ClientOptions { timeout: Duration::from_secs(10), ..options };
        let (client, started_at) = (Client::connect(options).await.unwrap(), Instant::now());
        let entries: Vec<_> = client.scan_prefix(b"key-").try_collect().await.unwrap();
        assert!(started_at.elapsed() >= Duration::from_secs(32), "the scan bypassed the proxy");
        assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.key)), keys);
    })
    .await;
}
