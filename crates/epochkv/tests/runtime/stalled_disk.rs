//! A node whose log sync does not end.

use epochkv_client::proto::{self, key_value_client::KeyValueClient};
use epochkv_client::{Diagnosis, Error, RefusalReason};
use epochkv_control::{NodeEntry, NodeInfo, NodeState};
use epochkv_local_cluster::ClusterOptions;
use tokio::time::timeout;
use tonic::transport::Channel;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use super::*;

async fn start_cluster_with_stalling_disk() -> (epochkv_local_cluster::LocalCluster, Channel) {
    let overrides = vec!["request_timeout_ms=2000".to_owned()];
    let cluster =
        common::start_cluster_with(ClusterOptions { overrides, ..common::create_options(1) }).await;
    let address = &cluster.load_cluster_file().unwrap().nodes[0].grpc;
    let channel =
        Channel::from_shared(format!("http://{address}")).unwrap().connect().await.unwrap();
    let admin = cluster.create_admin_client().unwrap();
    let mut rules = admin.get_endpoints()[0].get_fault_rules().await.unwrap();
    rules.sync_us = Some(10 * common::TIMEOUT.as_micros() as u64);
    admin.get_endpoints()[0].set_fault_rules(rules).await.unwrap();
    (cluster, channel)
}

fn create_put(value_size: usize) -> proto::PutRequest {
    proto::PutRequest { key: "key".into(), value: vec![1; value_size].into(), ..Default::default() }
}

#[tokio::test]
async fn requests_time_out_during_a_stalled_sync() {
    let (_cluster, channel) = start_cluster_with_stalling_disk().await;
    let mut stub = KeyValueClient::new(channel);
    let check_requests = async {
        // The node may have taken this write, so its outcome can be unknown.
        stub.put(create_put(1)).await.unwrap_err();
        let failures = [
            stub.put(create_put(1)).await.unwrap_err(),
            stub.put(create_put(2_000)).await.unwrap_err(),
            stub.get(proto::GetRequest { key: "key".into() }).await.unwrap_err(),
        ];
        for error in failures.map(Error::from) {
            assert_eq!(error.get_refusal_reason(), Some(RefusalReason::Unavailable), "{error}");
        }
    };
    timeout(common::TIMEOUT, check_requests).await.expect("a request got no response");
}

#[tokio::test]
async fn health_is_not_serving_during_a_stalled_sync() {
    let (_cluster, channel) = start_cluster_with_stalling_disk().await;
    let (mut stub, mut health) = (KeyValueClient::new(channel.clone()), HealthClient::new(channel));
    tokio::spawn(async move { stub.put(create_put(1)).await });
    let check_health = async {
        let mut watch = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
        while watch.message().await.unwrap().unwrap().status() != ServingStatus::NotServing {}
    };
    timeout(common::TIMEOUT, check_health).await.expect("Watch did not report NOT_SERVING");
}

#[tokio::test]
async fn status_names_the_disk_during_a_stalled_sync() {
    let (cluster, channel) = start_cluster_with_stalling_disk().await;
    KeyValueClient::new(channel).put(create_put(1)).await.unwrap_err();
    let admin = cluster.create_admin_client().unwrap();
    let error = admin.get_endpoints()[0].get_status().await.unwrap_err().to_string();
    let info = NodeInfo {
        id: NodeId(1),
        region: String::new(),
        host: String::new(),
        peer_address: String::new(),
        grpc_address: String::new(),
    };
    let entry = NodeEntry { info, state: NodeState::Active };
    let diagnosis = Diagnosis::new([(&entry, Err(error))].into_iter());
    let problems = diagnosis.list_problems(std::iter::empty(), None);
    let kinds = Vec::from_iter(problems.iter().map(|problem| problem.kind.get_name()));
    assert!(kinds.contains(&"slow-disk") && !kinds.contains(&"node-down"), "{problems:?}");
}
