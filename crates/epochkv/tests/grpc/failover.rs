//! The client keeps working, and applies each write once, while its nodes fail.

use std::collections::BTreeSet;
use std::time::Duration;

use epochkv_client::proto::CONNECTIVITY_SERVICE_NAME;
use epochkv_client::{Client, ClientOptions, Error, RefusalReason, WriteStatus};
use epochkv_consensus::NodeId;
use epochkv_local_cluster::ClusterController;
use futures::{StreamExt, stream};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use crate::common::{TIMEOUT, connect_client, start_cluster, wait_until, wait_until_ready};

const REGION: &str = "sydney";
const WRITE_COUNT: i64 = 600;

fn list_region_nodes(cluster: &ClusterController) -> Vec<NodeId> {
    let nodes = cluster.load_cluster_file().unwrap().nodes;
    nodes.iter().filter(|node| node.region == REGION).map(|node| node.id).collect()
}

/// Increments `key` concurrently, runs `fault` after a third of the writes, and checks that every
/// write has applied exactly once.
async fn increment_through_fault(
    client: &Client,
    key: &'static str,
    fault: impl Future<Output = ()>,
) {
    let writes = stream::iter(0..WRITE_COUNT).map(|_| client.add(key, 1).into_future());
    let mut counters = writes.buffer_unordered(50).map(|result| result.unwrap().counter.unwrap());
    let before: BTreeSet<_> = counters.by_ref().take(WRITE_COUNT as usize / 3).collect().await;
    let (_, during) =
        tokio::join!(fault, counters.by_ref().take(WRITE_COUNT as usize / 3).collect::<Vec<_>>());
    let after: Vec<_> = counters.collect().await;
    let all: BTreeSet<_> = before.into_iter().chain(during).chain(after).collect();
    assert!(all.into_iter().eq(1..=WRITE_COUNT));
    assert_eq!(client.get(key).await.unwrap().value, Some(WRITE_COUNT.to_string().into()));
}

#[tokio::test]
async fn writes_apply_once_while_the_region_is_paused_isolated_killed_or_stopped() {
    let cluster = start_cluster(10).await;
    let nodes = list_region_nodes(&cluster);
    // A new client for each fault, so that none starts with a suspected region.
    let connect = async || {
        wait_until_ready(&cluster).await;
        connect_client(&cluster, Some(REGION)).await
    };
    let pause = async { cluster.pause_nodes(&nodes).await.unwrap() };
    increment_through_fault(&connect().await, "paused", pause).await;
    cluster.resume_nodes(&nodes).await.unwrap();
    let isolate = async { cluster.isolate_nodes(&nodes).await.unwrap() };
    increment_through_fault(&connect().await, "isolated", isolate).await;
    cluster.heal_network().await.unwrap();
    let kill = async { cluster.kill_nodes(&nodes).await.unwrap() };
    increment_through_fault(&connect().await, "killed", kill).await;
    cluster.start_nodes(&nodes).await.unwrap();
    let terminate = async { cluster.terminate_nodes(&nodes).await.unwrap() };
    increment_through_fault(&connect().await, "stopped", terminate).await;
}

#[tokio::test]
async fn client_leaves_a_paused_node_before_the_hedge_delay() {
    let cluster = start_cluster(5).await;
    let options = cluster.get_client_options(Some(REGION)).unwrap();
    // The timer of a hedge ends with the request, and the connection's pings fail after 7 s.
    let timeout = Duration::from_millis(6_500);
    let options = ClientOptions { timeout, hedge_delay: timeout, ..options };
    let client = Client::connect(options).await.unwrap();
    client.add("key", 1).await.unwrap();
    cluster.pause_nodes(&list_region_nodes(&cluster)).await.unwrap();
    assert_eq!(client.add("key", 1).await.unwrap().counter, Some(2));
}

#[tokio::test]
async fn health_check_shows_whether_the_node_is_isolated() {
    let cluster = start_cluster(5).await;
    let mut health = HealthClient::new(super::connect_channel(&cluster).await);
    let mut wait_for_status = async |expected| {
        wait_until("the connectivity has the expected status", async || {
            let request = HealthCheckRequest { service: CONNECTIVITY_SERVICE_NAME.into() };
            health.check(request).await.unwrap().get_ref().status() == expected
        })
        .await
    };
    cluster.isolate_nodes(&[NodeId(1)]).await.unwrap();
    wait_for_status(ServingStatus::NotServing).await;
    cluster.heal_network().await.unwrap();
    wait_for_status(ServingStatus::Serving).await;
}

#[tokio::test]
async fn client_outlives_its_only_endpoint() {
    let cluster = start_cluster(5).await;
    let entry = cluster.load_cluster_file().unwrap().nodes.remove(4);
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::new([entry.grpc]) };
    let client = Client::connect(options).await.unwrap();
    let kill = async { cluster.kill_nodes(&[entry.id]).await.unwrap() };
    increment_through_fault(&client, "key", kill).await;
}

#[tokio::test]
async fn write_is_unknown_if_it_was_sent_and_refused_if_it_was_not() {
    let cluster = start_cluster(1).await;
    let options = cluster.get_client_options(None).unwrap();
    let options = ClientOptions { timeout: Duration::from_secs(3), ..options };
    let client = Client::connect(options.clone()).await.unwrap();
    let unopened_client = Client::connect(options).await.unwrap();
    client.put("key", "0").await.unwrap();

    cluster.pause_nodes(&[NodeId(1)]).await.unwrap();
    let outcome = client.add("key", 1).await;
    let Err(Error::Unknown { request_id, .. }) = outcome else { panic!("{outcome:?}") };
    cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
    let error = unopened_client.add("key", 1).await.unwrap_err();
    assert_eq!(error.get_refusal_reason(), Some(RefusalReason::Unavailable), "{error}");

    cluster.start_nodes(&[NodeId(1)]).await.unwrap();
    wait_until_ready(&cluster).await;
    assert_eq!(client.resolve("key", request_id).await.unwrap().status, WriteStatus::Cancelled);
    assert_eq!(client.get("key").await.unwrap().value, Some("0".into()));
}
