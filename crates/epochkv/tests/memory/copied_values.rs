//! Small requests that copy a large value or a large stored result, whose size their proposer may not know.

use std::iter::once;

use bytes::Bytes;
use epochkv_client::proto::request::Operation;
use epochkv_client::proto::response::Outcome;
use epochkv_client::proto::transaction_operation::Kind as Step;
use epochkv_client::proto::{self, TransactionFields};
use epochkv_client::{Watch, WatchEvent, WatchTarget};
use epochkv_kv::MAX_VALUE_SIZE;
use epochkv_local_cluster::LocalCluster;
use futures::StreamExt;

use super::load::{create_batch, create_failing_put, create_id, send_batch};
use super::{MIB, assert_memory_bound, create_value, list_nodes, start_cluster};
use crate::common::{TIMEOUT, connect_client, wait_until};

/// Each copies 1 MiB.
const REQUEST_COUNT: usize = 1_200;
const MAX_DATA_BYTES: u64 = 128 * MIB;
/// The manual's bound for [`MAX_DATA_BYTES`].
const MAX_RESIDENT_BYTES: u64 = 1_000 * MIB;
const KEY: &str = "catalog";

fn create_get(key: impl Into<Bytes>) -> Step {
    Step::Get(proto::GetRequest { key: key.into() })
}

pub fn create_put(key: impl Into<Bytes>, size: usize) -> proto::PutRequest {
    proto::PutRequest { key: key.into(), value: create_value(size), ..Default::default() }
}

pub fn create_transaction(request_id: Bytes, steps: impl IntoIterator<Item = Step>) -> Operation {
    let operations = (steps.into_iter())
        .map(|step| proto::TransactionOperation { kind: Some(step), ..Default::default() });
    let operations = operations.collect();
    Operation::Transaction(
        TransactionFields { request_id, operations, ..Default::default() }.into(),
    )
}

/// Returns a transaction that gives [`KEY`] a value of `size`, and so a queue.
fn create_update(size: usize) -> Operation {
    create_transaction(create_id(60), [create_put(KEY, size), create_put("log", 1)].map(Step::Put))
}

pub async fn execute_batch(
    cluster: &LocalCluster,
    operations: impl IntoIterator<Item = Operation>,
) -> Vec<Outcome> {
    let mut output = send_batch(&list_nodes(cluster)[0], create_batch(operations)).await;
    let mut outcomes = Vec::new();
    while let Some(batch) = output.next().await {
        outcomes.extend(batch.unwrap().responses.into_iter().flat_map(|item| item.outcome));
    }
    outcomes
}

/// Sends `first` and the requests of `create_request` in one batch, and checks the peak after their drain.
async fn assert_batch_is_bounded(
    cluster: &LocalCluster,
    first: Operation,
    create_request: impl Fn(usize) -> Operation,
) {
    let requests = once(first).chain((0..REQUEST_COUNT).map(create_request));
    assert_eq!(execute_batch(cluster, requests).await.len(), 1 + REQUEST_COUNT);
    let client = connect_client(cluster, None).await;
    wait_until("the key is readable", async || client.get(KEY).await.is_ok()).await;
    assert_memory_bound(cluster, MAX_RESIDENT_BYTES);
}

#[tokio::test]
async fn transactions_that_read_a_value_of_their_own_batch_stay_within_the_bound() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    assert_batch_is_bounded(&cluster, create_update(MAX_VALUE_SIZE), |index| {
        let order = Step::Put(create_put(format!("order/{index}"), 1));
        create_transaction(create_id(60), [create_get(KEY), order])
    })
    .await;
}

#[tokio::test]
async fn reads_of_a_value_of_their_own_batch_stay_within_the_bound() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    assert_batch_is_bounded(&cluster, create_update(MAX_VALUE_SIZE), |_| {
        create_transaction(Bytes::new(), [KEY, "other"].map(create_get))
    })
    .await;
}

#[tokio::test]
async fn transactions_on_one_key_that_read_a_value_in_flight_stay_within_the_bound() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    let put = Operation::Put(create_put(KEY, MAX_VALUE_SIZE));
    assert_batch_is_bounded(&cluster, put, |_| {
        let failing_put = Step::Put(create_failing_put(KEY, Bytes::new()));
        create_transaction(create_id(60), [create_get(KEY), failing_put])
    })
    .await;
}

#[tokio::test]
async fn queued_duplicates_of_a_request_with_a_large_record_stay_within_the_bound() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    connect_client(&cluster, None).await.put(KEY, create_value(MAX_VALUE_SIZE)).await.unwrap();
    let swap = create_transaction("swap".into(), [create_get(KEY), Step::Put(create_put(KEY, 1))]);
    execute_batch(&cluster, [swap.clone()]).await;
    let resolve = proto::ResolveRequest { key: KEY.into(), request_id: "swap".into() };
    let duplicates = [swap, Operation::Resolve(resolve)];
    execute_batch(&cluster, [create_update(1)]).await;
    assert_batch_is_bounded(&cluster, create_update(1), |index| duplicates[index % 2].clone())
        .await;
}

#[tokio::test]
async fn deadline_changes_of_a_watched_value_stay_within_the_bound() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    let client = connect_client(&cluster, None).await;
    client.put(KEY, create_value(MAX_VALUE_SIZE)).await.unwrap();
    let mut watch = client.watch(WatchTarget::Key(KEY.into()), None);
    receive_version(&mut watch, 1).await;
    let create_change = |_| {
        let expiry = Some(proto::Expiry { kind: Some(proto::expiry::Kind::TtlMs(3_600_000)) });
        let (key, request_id) = (KEY.into(), create_id(60));
        Operation::SetExpiry(proto::SetExpiryRequest {
            key,
            request_id,
            expiry,
            ..Default::default()
        })
    };
    // The changes in a queue execute together, at its drain.
    for first in [create_change(0), create_update(MAX_VALUE_SIZE)] {
        assert_batch_is_bounded(&cluster, first, create_change).await;
        receive_version(&mut watch, client.get(KEY).await.unwrap().version).await;
    }
    assert_memory_bound(&cluster, MAX_RESIDENT_BYTES);
}

/// Reads `watch` until an event has at least `version`. Each must have the whole value.
async fn receive_version(watch: &mut Watch, version: u64) {
    let receive_events = async {
        loop {
            let events = watch.receive_update().await.unwrap().events;
            let has_value =
                |event: &WatchEvent| event.value.as_ref().map(Bytes::len) == Some(MAX_VALUE_SIZE);
            assert!(events.iter().all(has_value));
            if events.iter().any(|event| event.version >= version) {
                break;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, receive_events).await.unwrap();
}
