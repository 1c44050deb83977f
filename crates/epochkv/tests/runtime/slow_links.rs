//! The Rust client completes transfers that take longer than its keep-alive, or than the timeout of one page.

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_client::{AdminClient, Client, ClientOptions};
use epochkv_local_cluster::{PortBlock, initialize_cluster};
use futures::TryStreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use super::node::{create_client_options, create_node_command};
use super::*;

const VALUE_SIZE: usize = 1_000_000;

async fn forward_bytes(
    mut source: OwnedReadHalf,
    mut destination: OwnedWriteHalf,
    bytes_per_s: u32,
) {
    let mut buffer = vec![0; 64 << 10];
    while let Ok(size @ 1..) = source.read(&mut buffer).await {
        tokio::time::sleep(Duration::from_secs(size as u64) / bytes_per_s).await;
        if destination.write_all(&buffer[..size]).await.is_err() {
            return;
        }
    }
}

/// Runs `test` on a node that advertises a proxy. That limits each connection to `upload_rate` and `download_rate`, in bytes/s.
async fn run_behind_proxy(
    upload_rate: u32,
    download_rate: u32,
    test: impl AsyncFnOnce(ClientOptions),
) {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let (listener, port) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), ports.get_base_port());
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let Ok(node) = TcpStream::connect(("127.0.0.1", port)).await else { continue };
            let (node, client) = (node.into_split(), client.into_split());
            tokio::spawn(forward_bytes(client.0, node.1, upload_rate));
            tokio::spawn(forward_bytes(node.0, client.1, download_rate));
        }
    });
    let mut command =
        create_node_command(directory.path(), port, &format!("advertise.grpc = '{address}'"));
    let _node = Process::spawn(command.stderr(Stdio::null()));
    initialize_cluster(&AdminClient::new(create_client_options(port)).unwrap(), None)
        .await
        .unwrap();
    test(create_client_options(address.port())).await;
}

#[tokio::test]
async fn upload_that_outlasts_the_keepalive_succeeds() {
    run_behind_proxy(100_000, u32::MAX, async |options| {
        let (client, started_at) = (Client::connect(options).await.unwrap(), Instant::now());
        client.put("key", vec![1; VALUE_SIZE]).await.unwrap();
        assert!(started_at.elapsed() >= Duration::from_secs(10), "the request bypassed the proxy");
        assert!(client.get("key").await.unwrap().value.unwrap() == vec![1; VALUE_SIZE]);
    })
    .await;
}

/// Each page takes 1 s, and the 15 that are read ahead take longer than the timeout together.
#[tokio::test]
async fn scan_whose_pages_outlast_the_timeout_together_succeeds() {
    run_behind_proxy(u32::MAX, 1_000_000, async |options| {
        let keys = Vec::from_iter((0..16).map(|index| Bytes::from(format!("key-{index:02}"))));
        let client = Client::connect(options.clone()).await.unwrap();
        let admin = AdminClient::new(options.clone()).unwrap();
        admin.split_and_wait(&keys[1..], "split for a test", common::TIMEOUT).await.unwrap();
        for key in &keys {
            client.put(key.clone(), vec![1; VALUE_SIZE]).await.unwrap();
        }
        let options = ClientOptions { timeout: Duration::from_secs(12), ..options };
        let (client, started_at) = (Client::connect(options).await.unwrap(), Instant::now());
        let entries: Vec<_> = client.scan_prefix(b"key-").try_collect().await.unwrap();
        assert!(started_at.elapsed() >= Duration::from_secs(16), "the scan bypassed the proxy");
        assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.key)), keys);
    })
    .await;
}
