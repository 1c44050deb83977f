//! Tombstones and request records.

use std::iter::repeat_with;

use epochkv_client::proto::{self, request::Operation, response::Outcome};
use epochkv_client::{Client, ClusterNode, RefusalReason, WriteStatus};
use epochkv_kv::MAX_VALUE_SIZE;
use epochkv_local_cluster::LocalCluster;
use futures::{StreamExt, future};

use super::load::{create_batch, create_failing_put, create_id, create_long_key, send_batch};
use super::{
    MAX_RESIDENT_BYTES, MIB, assert_memory_bound, create_value, list_nodes, start_cluster,
};
use crate::common::{connect_client, wait_until};

const FAST_HORIZON: &str = "horizon_interval_ms=200";
/// A new cluster keeps its first request records until its clocks have settled.
const FAST_SETTLING: &str = "clock_settling_ms=2000";

/// Executes one batch, and returns whether any of it was refused as full.
async fn is_refused_as_full(
    node: &ClusterNode,
    operations: impl IntoIterator<Item = Operation>,
) -> bool {
    let is_full = |response: &proto::Response| matches!(&response.outcome, Some(Outcome::Refused(refusal)) if refusal.reason() == RefusalReason::Full);
    let output = send_batch(node, create_batch(operations)).await;
    output
        .fold(false, async |has_full, batch| {
            has_full || batch.unwrap().responses.iter().any(is_full)
        })
        .await
}

async fn get_max_data_bytes(cluster: &LocalCluster) -> u64 {
    let admin = cluster.create_admin_client().unwrap();
    let get_status =
        async |node: ClusterNode| admin.get_node(&node.grpc).get_status().await.unwrap();
    let statuses = future::join_all(list_nodes(cluster).into_iter().map(get_status)).await;
    statuses.iter().map(|status| status.data_bytes).max().unwrap()
}

async fn wait_until_writable(client: &Client) {
    wait_until("a put is accepted", async || client.put("key", "value").await.is_ok()).await;
}

#[tokio::test]
async fn reads_of_absent_keys_store_no_data() {
    let cluster = start_cluster(1, 4 * MIB, &[]).await;
    let client = connect_client(&cluster, None).await;
    // 8 MB of keys.
    for read_index in 0..500 {
        let keys = (0..16).map(|index| format!("{index}/{read_index}/{}", "k".repeat(1000)));
        let states = client.get_many(keys).await.unwrap();
        assert!(states.iter().all(|state| state.value.is_none()));
    }
    client.put("key", "value").await.unwrap();
    assert!(get_max_data_bytes(&cluster).await < MIB);
}

#[tokio::test]
async fn tombstones_fill_a_node_and_are_then_purged() {
    let cluster = start_cluster(1, 8 * MIB, &[FAST_HORIZON, FAST_SETTLING]).await;
    let client = connect_client(&cluster, None).await;
    let mut is_full = false;
    for _ in 0..100 {
        let churn_key = async |_| {
            let key = create_long_key();
            client.put(key.clone(), "").with_request_id(create_id(3)).await?;
            client.delete(key).with_request_id(create_id(3)).await
        };
        let results = future::join_all((0..100).map(churn_key)).await;
        is_full |= results.iter().any(|result| {
            result
                .as_ref()
                .is_err_and(|error| error.get_refusal_reason() == Some(RefusalReason::Full))
        });
        if is_full {
            break;
        }
    }
    assert!(is_full, "40 MiB of tombstones were admitted");
    let is_purged = async || client.get("absent").await.unwrap().version > 0;
    wait_until("a purge has raised the version of absent keys", is_purged).await;
    wait_until_writable(&client).await;
}

#[tokio::test]
async fn previous_values_fill_every_replica_split_their_range_and_expire() {
    const MAX_DATA_BYTES: u64 = 48 * MIB;
    let cluster = start_cluster(
        3,
        MAX_DATA_BYTES,
        &[FAST_HORIZON, FAST_SETTLING, "max_range_bytes=16777216"],
    )
    .await;
    let (client, nodes) = (connect_client(&cluster, None).await, list_nodes(&cluster));
    let admin = cluster.create_admin_client().unwrap();
    let range_count = admin.list_ranges().await.unwrap().len();
    let keys = ["a", "b", "c", "d"];
    for key in keys {
        client.put(key, create_value(MAX_VALUE_SIZE)).await.unwrap();
    }
    let mut is_full = false;
    for _ in 0..20 {
        let create_puts = || {
            keys.repeat(8)
                .into_iter()
                .map(|key| Operation::Put(create_failing_put(key, create_id(8))))
        };
        is_full =
            future::join_all(nodes.iter().map(|node| is_refused_as_full(node, create_puts())))
                .await
                .contains(&true);
        if is_full {
            break;
        }
    }
    assert!(is_full, "previous values were admitted without limit");
    // Each node can have 17 MiB in flight when the limit is reached.
    let data_bytes = get_max_data_bytes(&cluster).await;
    assert!(data_bytes <= MAX_DATA_BYTES + 3 * 17 * MIB, "a node holds {data_bytes} bytes");
    let has_split = async || admin.list_ranges().await.unwrap().len() > range_count;
    wait_until("the range has split", has_split).await;
    wait_until_writable(&client).await;
    assert_memory_bound(&cluster, MAX_RESIDENT_BYTES);
}

#[tokio::test]
async fn full_node_bounds_the_records_of_deletes_and_still_accepts_one_that_frees_memory() {
    const MAX_DATA_BYTES: u64 = 8 * MIB;
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    let (client, node) = (connect_client(&cluster, None).await, &list_nodes(&cluster)[0]);
    for index in 0..4 {
        client.put(format!("large/{index}"), create_value(MAX_VALUE_SIZE)).await.unwrap();
    }
    // Each deletes nothing, and leaves a permanent record of 4 KiB.
    let create_delete = || {
        Operation::Delete(proto::DeleteRequest {
            key: create_long_key(),
            request_id: "id".into(),
            condition: None,
        })
    };
    let mut batch_count = 0;
    while !is_refused_as_full(node, repeat_with(create_delete).take(100)).await {
        batch_count += 1;
        assert!(batch_count < 100, "40 MiB of request records were admitted");
    }
    assert!(get_max_data_bytes(&cluster).await <= MAX_DATA_BYTES + 2 * MIB);
    let error = client.delete("absent").await.unwrap_err();
    assert!(error.to_string().contains("exhausted its reserve"), "{error}");
    // A read of several keys stores no data.
    let states = client.get_many(["large/0", "large/1"]).await.unwrap();
    assert!(states.iter().all(|state| state.value == Some(create_value(MAX_VALUE_SIZE))));
    assert_eq!(client.get_many(["large/0", "absent"]).await.unwrap()[1].value, None);
    for index in 0..4 {
        assert_eq!(
            client.delete(format!("large/{index}")).await.unwrap().status,
            WriteStatus::Applied
        );
    }
    wait_until_writable(&client).await;
}
