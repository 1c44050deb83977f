//! Requests and responses in flight.

use std::iter::repeat_n;

use epochkv_client::proto::{self, response::Outcome};
use epochkv_kv::MAX_VALUE_SIZE;
use futures::{StreamExt, future};

use super::load::{create_batch, create_get, create_scan, send_batch};
use super::{
    MAX_DATA_BYTES, MAX_READ_ONLY_BYTES, MAX_RESIDENT_BYTES, assert_memory_bound, connect_stub,
    create_value, list_nodes, start_cluster, store_values,
};
use crate::common::{connect_client, wait_until};

#[tokio::test]
async fn batch_of_scans_is_answered_within_the_bound() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    store_values(&connect_client(&cluster, None).await).await;
    let mut output =
        send_batch(&list_nodes(&cluster)[0], create_batch(repeat_n(create_scan(), 4_000))).await;
    let (mut response_count, mut page_count) = (0, 0);
    while let Some(batch) = output.message().await.unwrap() {
        response_count += batch.responses.len();
        let is_page =
            |response: &&proto::Response| matches!(response.outcome, Some(Outcome::Scan(_)));
        page_count += batch.responses.iter().filter(is_page).count();
    }
    assert_memory_bound(&cluster, MAX_READ_ONLY_BYTES);
    assert_eq!(response_count, 4_000);
    assert!(page_count > 0);
}

#[tokio::test]
async fn unread_responses_of_many_connections_are_bounded_and_yield_to_a_client_that_reads() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    let (client, node) = (connect_client(&cluster, None).await, &list_nodes(&cluster)[0]);
    store_values(&client).await;
    let mut outputs = Vec::new();
    for _ in 0..60 {
        let mut output =
            send_batch(node, create_batch(repeat_n(create_get("medium/000"), 4_096))).await;
        // A first batch, or the refusal of the message, shows that the node has handled it.
        let _ = output.message().await;
        outputs.push(output);
    }
    client.put("small", "1").await.unwrap();
    assert_eq!(client.get("large").await.unwrap().value.unwrap().len(), MAX_VALUE_SIZE);
    assert_memory_bound(&cluster, MAX_READ_ONLY_BYTES);
}

#[tokio::test]
async fn scans_stop_when_their_client_does_not_read() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    let (client, node) = (connect_client(&cluster, None).await, &list_nodes(&cluster)[0]);
    store_values(&client).await;
    let put = proto::PutRequest { key: "marker".into(), ..Default::default() };
    let operations = repeat_n(create_scan(), 4_000).chain([proto::request::Operation::Put(put)]);
    let _output = send_batch(node, create_batch(operations)).await;
    let has_marker = async || client.get("marker").await.unwrap().value.is_some();
    wait_until("the node has read the batch", has_marker).await;
    let status =
        cluster.create_admin_client().unwrap().get_node(&node.grpc).get_status().await.unwrap();
    assert!(
        status.pending_request_count < 100,
        "{} requests are pending",
        status.pending_request_count
    );
    assert_eq!(status.counters.get("response_discarded"), None);
    assert_memory_bound(&cluster, MAX_READ_ONLY_BYTES);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_writes_succeed_at_their_first_attempt_beside_160_large_writers() {
    let cluster = start_cluster(3, MAX_DATA_BYTES, &[]).await;
    let (client, node) = (connect_client(&cluster, None).await, &list_nodes(&cluster)[0]);
    client.put("small", "0").await.unwrap();
    let (value, stub) = (create_value(MAX_VALUE_SIZE), connect_stub(node).await);
    let stubs = future::join_all((0..8).map(|_| connect_stub(node))).await;
    let write_large_values = |index: usize| {
        let mut stub = stubs[index % stubs.len()].clone();
        let put = proto::PutRequest {
            key: format!("large/{}", index % 8).into(),
            value: value.clone(),
            ..Default::default()
        };
        async move {
            for _ in 0..3 {
                let _ = stub.put(put.clone()).await;
            }
        }
    };
    let large_writes = tokio::spawn(future::join_all((0..160).map(write_large_values)));
    let put = proto::PutRequest { key: "small".into(), ..Default::default() };
    let small_writes = futures::stream::repeat(put).take_until(large_writes);
    let outcomes: Vec<_> =
        small_writes.then(async |put| stub.clone().put(put).await.err()).collect().await;
    let failures = Vec::from_iter(outcomes.iter().flatten());
    assert!(
        !outcomes.is_empty() && failures.is_empty(),
        "{} of {} failed: {:?}",
        failures.len(),
        outcomes.len(),
        failures.first()
    );
    assert_memory_bound(&cluster, MAX_RESIDENT_BYTES);
}
