//! Legal requests that press on the memory of node processes. See `docs/operate/memory.md`.

mod backups;
mod buffers;
mod copied_values;
mod listings;
mod load;
mod mixed;
mod moves;
mod stored_data;

use bytes::Bytes;
use epochkv_client::proto::key_value_client::KeyValueClient;
use epochkv_client::{Client, ClusterNode};
use epochkv_kv::MAX_VALUE_SIZE;
use epochkv_local_cluster::{ClusterOptions, LocalCluster};
use futures::future;
use tonic::transport::Channel;

use crate::common;

const MIB: u64 = 1 << 20;
const MAX_DATA_BYTES: u64 = 256 * MIB;
/// The manual's bound for [`MAX_DATA_BYTES`] and up to 256 connections.
const MAX_RESIDENT_BYTES: u64 = 1_280 * MIB;
/// The bound of a node that holds little data and gets only reads: twice its buffer budget, and the process itself.
const MAX_READ_ONLY_BYTES: u64 = 256 * MIB;
/// The largest value that a read copies.
const MEDIUM_VALUE_SIZE: usize = 8_000;

async fn start_cluster(node_count: u32, max_data_bytes: u64, settings: &[&str]) -> LocalCluster {
    let settings = settings.iter().map(ToString::to_string);
    let overrides = settings.chain([format!("max_data_bytes={max_data_bytes}")]).collect();
    common::start_cluster_with(ClusterOptions { overrides, ..common::create_options(node_count) })
        .await
}

fn list_nodes(cluster: &LocalCluster) -> Vec<ClusterNode> {
    cluster.load_cluster_file().unwrap().nodes
}

/// Opens a connection of its own.
async fn connect_stub(node: &ClusterNode) -> KeyValueClient<Channel> {
    let endpoint = Channel::from_shared(format!("http://{}", node.grpc)).unwrap();
    KeyValueClient::new(endpoint.connect().await.unwrap())
}

fn create_value(size: usize) -> Bytes {
    vec![b'v'; size].into()
}

/// Stores the keys `large` and `medium/000` to `medium/199`, which fill more than one page of a scan.
async fn store_values(client: &Client) {
    client.put("large", create_value(MAX_VALUE_SIZE)).await.unwrap();
    let put = |index| {
        client.put(format!("medium/{index:03}"), create_value(MEDIUM_VALUE_SIZE)).into_future()
    };
    future::try_join_all((0..200).map(put)).await.unwrap();
}

/// Asserts that the peak resident size of each node is at most `max_bytes`, and returns the peaks in MiB.
fn assert_memory_bound(cluster: &LocalCluster, max_bytes: u64) -> Vec<u64> {
    let read_peak_bytes = |node: &ClusterNode| {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap())).unwrap();
        let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        field.trim().strip_suffix(" kB").unwrap().parse::<u64>().unwrap() << 10
    };
    let peaks_mib =
        Vec::from_iter(list_nodes(cluster).iter().map(|node| read_peak_bytes(node) / MIB));
    assert!(
        peaks_mib.iter().all(|&peak_mib| peak_mib <= max_bytes / MIB),
        "peak MiB: {peaks_mib:?}"
    );
    peaks_mib
}
