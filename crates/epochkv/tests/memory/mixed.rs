//! Every kind of pressure at once, on every node of a cluster that fills up.

use std::iter::{repeat_n, repeat_with};
use std::time::{Duration, Instant};

use epochkv_client::proto::request::Operation;
use epochkv_client::proto::{self, RequestBatch};
use epochkv_client::{ClusterNode, WriteStatus};
use epochkv_kv::MAX_VALUE_SIZE;
use futures::{StreamExt, stream};
use tokio::task::JoinSet;

use super::load::{
    create_batch, create_failing_put, create_get, create_id, create_long_key, create_scan,
    send_pipeline,
};
use super::{
    MAX_DATA_BYTES, MAX_RESIDENT_BYTES, assert_memory_bound, connect_stub, create_value,
    list_nodes, start_cluster, store_values,
};
use crate::common::{connect_client, wait_until};

/// The shortest time under load. It is long enough for evictions and snapshots.
const LOAD_DURATION: Duration = Duration::from_secs(8);
/// The time between two connections of a client that does not read.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
const MONITOR_INTERVAL: Duration = Duration::from_millis(100);

fn create_large_puts() -> RequestBatch {
    let create_put = || {
        let key = format!("filler/{}", rand::random::<u8>()).into();
        Operation::Put(proto::PutRequest {
            key,
            value: create_value(MAX_VALUE_SIZE),
            ..Default::default()
        })
    };
    create_batch(repeat_with(create_put).take(7))
}

fn create_previous_value_puts() -> RequestBatch {
    create_batch(
        repeat_with(|| Operation::Put(create_failing_put("large", create_id(3_600)))).take(500),
    )
}

fn create_puts_and_deletes() -> RequestBatch {
    let create_pair = |key: bytes::Bytes| {
        let put = proto::PutRequest { key: key.clone(), ..Default::default() };
        [Operation::Put(put), Operation::Delete(proto::DeleteRequest { key, ..Default::default() })]
    };
    create_batch(repeat_with(create_long_key).take(100).flat_map(create_pair))
}

/// Sends one batch after another, and reads every response.
async fn repeat_batch(node: ClusterNode, create_batch: fn() -> RequestBatch) {
    loop {
        if let Ok(output) = connect_stub(&node).await.execute(stream::iter([create_batch()])).await
        {
            output.into_inner().take_while(|batch| std::future::ready(batch.is_ok())).count().await;
        }
    }
}

/// Keeps opening connections that request gigabytes and read nothing.
async fn add_unread_connections(node: ClusterNode) {
    let (mut outputs, mut sockets) = (Vec::new(), Vec::new());
    for _ in 0..32 {
        for operation in [create_scan(), create_get("medium/000"), create_get("large")] {
            let batches = stream::iter(repeat_n(create_batch(repeat_n(operation, 4_000)), 2));
            outputs.push(connect_stub(&node).await.execute(batches).await);
        }
        sockets.push(send_pipeline(&node, &"GET large\r\nGET medium/001\r\n".repeat(1_000)).await);
        sockets.push(
            send_pipeline(&node, &format!("*3\r\n$3\r\nSET\r\n$1\r\na\r\n${MAX_VALUE_SIZE}\r\n"))
                .await,
        );
        tokio::time::sleep(RECONNECT_INTERVAL).await;
    }
    std::future::pending().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mixed_load_keeps_every_node_within_the_bound_and_another_client_is_served() {
    let cluster = start_cluster(5, MAX_DATA_BYTES, &[]).await;
    let (client, nodes) = (connect_client(&cluster, None).await, list_nodes(&cluster));
    store_values(&client).await;
    let (mut tasks, started_at) = (JoinSet::new(), Instant::now());
    for node in &nodes {
        for create_batch in [create_large_puts, create_previous_value_puts, create_puts_and_deletes]
        {
            tasks.spawn(repeat_batch(node.clone(), create_batch));
        }
        tasks.spawn(add_unread_connections(node.clone()));
    }

    let admin = cluster.create_admin_client().unwrap();
    let mut read_durations = Vec::new();
    let other_client = async {
        let is_full = async || {
            let read_started_at = Instant::now();
            assert!(client.get("medium/002").await.unwrap().value.is_some());
            read_durations.push(read_started_at.elapsed());
            let status = admin.get_node(&nodes[0].grpc).get_status().await;
            started_at.elapsed() > LOAD_DURATION
                && status.is_ok_and(|status| status.data_bytes > MAX_DATA_BYTES)
        };
        wait_until("the cluster is full", is_full).await;
    };
    // A node without limits would take the machine's memory before the test ends.
    let monitor = async {
        loop {
            assert_memory_bound(&cluster, MAX_RESIDENT_BYTES);
            tokio::time::sleep(MONITOR_INTERVAL).await;
        }
    };
    tokio::select! {
        () = other_client => {}
        () = monitor => {}
    }
    assert_eq!(client.get("large").await.unwrap().value.unwrap().len(), MAX_VALUE_SIZE);
    assert_eq!(client.delete("medium/003").await.unwrap().status, WriteStatus::Applied);
    println!(
        "another client: {} reads, the slowest in {:?}",
        read_durations.len(),
        read_durations.iter().max()
    );
    assert!(tasks.try_join_next().is_none(), "a part of the load has failed");
    println!("peak MiB: {:?}", assert_memory_bound(&cluster, MAX_RESIDENT_BYTES));
}
