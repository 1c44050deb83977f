//! Tests the gRPC API and the Rust client against node processes.

mod earlier_clients;
mod endpoints;
mod failover;
mod limits;
mod operations;
mod quorum_loss;
mod reconnection;
mod roles;
mod scans;
mod token_prefixes;
mod transactions;
mod watches;

use epochkv_client::proto::{self, key_value_client::KeyValueClient};
use epochkv_client::{Error, RefusalReason};
use epochkv_local_cluster::ClusterController;
use tonic::transport::Channel;

/// Connects to the first node of a cluster without TLS.
async fn connect_channel(cluster: &ClusterController) -> Channel {
    let address = &cluster.load_cluster_file().unwrap().nodes[0].grpc;
    Channel::from_shared(format!("http://{address}")).unwrap().connect().await.unwrap()
}

async fn connect_stub(cluster: &ClusterController) -> KeyValueClient<Channel> {
    KeyValueClient::new(connect_channel(cluster).await)
}

/// Returns a batch that reads `key` once for each tag.
fn create_read_batch(key: &'static str, tags: std::ops::Range<u64>) -> proto::RequestBatch {
    let operation = Some(proto::request::Operation::Get(proto::GetRequest { key: key.into() }));
    Vec::from_iter(tags.map(|tag| proto::Request { tag, operation: operation.clone() })).into()
}

#[track_caller]
fn assert_refused<T>(outcome: Result<T, impl Into<Error>>, reason: RefusalReason, text: &str) {
    let error = outcome.err().expect("the request must fail").into();
    assert_eq!(error.get_refusal_reason(), Some(reason), "{error}");
    assert!(error.to_string().contains(text), "{error}");
}
