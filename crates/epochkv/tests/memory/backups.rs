//! Copies of a range whose keys have large values and queues.

use epochkv_client::proto::transaction_operation::Kind as Step;
use epochkv_client::{CopyQuery, RefusalReason, proto};
use epochkv_kv::{MAX_VALUE_SIZE, QueueCopy, RecordSelection, RestoredRecord, SnapshotQuery};
use futures::future;

use super::copied_values::{create_put, create_transaction, execute_batch};
use super::load::create_id;
use super::{MIB, assert_memory_bound, create_value, list_nodes, start_cluster};
use crate::common::{connect_client, wait_until};

const KEY_COUNT: usize = 40;
/// Backups may keep a quarter of it, which is one copy of the range.
const MAX_DATA_BYTES: u64 = 192 * MIB;
const COPY_COUNT: usize = 6;
/// Less than two encoded deltas, which leaves room for the allocator and the connection's buffers.
const MAX_GROWTH_BYTES: u64 = 150 * MIB;

/// A delta has each value twice: in its key's queue, and in its record.
#[tokio::test]
async fn concurrent_deltas_of_queued_keys_stay_within_the_budget() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    let client = connect_client(&cluster, None).await;
    let keys = Vec::from_iter((0..KEY_COUNT).map(|index| format!("key/{index}")));
    for key in &keys {
        client.put(key.clone(), create_value(MAX_VALUE_SIZE)).await.unwrap();
    }
    let admin = cluster.create_admin_client().unwrap();
    let node = &admin.get_endpoints()[0];
    let records = Some(RecordSelection { since_s: Some(0), omits_requests: false });
    let query = CopyQuery::Snapshot(SnapshotQuery { keys: Default::default(), records });
    let range = admin.get_directory().await.unwrap().iter_routes().next().unwrap().range;
    let count_queues = async || {
        let mut stream = match node.open_copy(range, &query).await {
            Err(error) if error.get_refusal_reason() == Some(RefusalReason::Overloaded) => {
                return 0;
            }
            result => result.unwrap(),
        };
        let mut value_count = 0;
        while let Some(items) = stream.receive_items().await.unwrap() {
            let values = items.into_iter().filter_map(|item| match item.record {
                RestoredRecord::Key { value, .. } => value,
                _ => None,
            });
            value_count += values.filter(|value| value.len() == MAX_VALUE_SIZE).count();
        }
        assert_eq!(value_count, KEY_COUNT);
        let QueueCopy { queues, .. } = stream.decode_queues().unwrap();
        let values = queues.into_iter().filter_map(|(_, queue)| queue.state.value);
        values.filter(|value| value.len() == MAX_VALUE_SIZE).count()
    };
    let create_check = |key: &String| {
        let condition =
            Some(proto::Condition { kind: Some(proto::condition::Kind::IsPresent(true)) });
        let check = Step::Check(proto::CheckRequest { key: key.clone().into(), condition });
        let put = Step::Put(create_put(format!("order/{key}"), 1));
        create_transaction(create_id(60), [check, put])
    };
    let mut snapshot_id = 0;
    // A pause of draining can end before the copies are open.
    wait_until("a copy has a queue for each key", async || {
        snapshot_id += 1;
        tokio::time::sleep(node.set_drain_pause(snapshot_id, true).await.unwrap()).await;
        execute_batch(&cluster, keys.iter().map(create_check)).await;
        // This resets the peak resident size to the current one.
        let pid = list_nodes(&cluster)[0].pid.unwrap();
        std::fs::write(format!("/proc/{pid}/clear_refs"), "5").unwrap();
        let start_bytes = assert_memory_bound(&cluster, u64::MAX)[0] * MIB;
        let queue_counts = future::join_all((0..COPY_COUNT).map(|_| count_queues())).await;
        assert_memory_bound(&cluster, start_bytes + MAX_GROWTH_BYTES);
        node.set_drain_pause(snapshot_id, false).await.unwrap();
        queue_counts.contains(&KEY_COUNT)
    })
    .await;
}
