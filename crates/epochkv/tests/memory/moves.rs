//! Replicas that move to a node.

use epochkv_api::{NodeState, OperatorCommand};
use epochkv_consensus::NodeId;
use epochkv_kv::MAX_VALUE_SIZE;

use super::{MIB, create_value, list_nodes, start_cluster};
use crate::common::{TIMEOUT, connect_client, wait_until};

const RANGE_COUNT: u64 = 40;
/// Nodes 1 and 6 share a region, so each holds half of the ranges, and neither has room for all.
const MAX_DATA_BYTES: u64 = 32 * MIB;

#[tokio::test]
async fn replicas_of_a_failed_node_fill_its_neighbor_only_up_to_the_limit() {
    let settings = ["replacement_timeout_ms=1000"];
    let cluster = start_cluster(10, MAX_DATA_BYTES, &settings).await;
    let (client, admin) =
        (connect_client(&cluster, None).await, cluster.create_admin_client().unwrap());
    let keys = Vec::from_iter((0..RANGE_COUNT).map(|index| format!("key/{index:02}").into()));
    admin
        .configure(&OperatorCommand::Split { keys: keys.clone(), reason: "a test".into() })
        .await
        .unwrap();
    admin.wait_until_settled(TIMEOUT).await.unwrap();
    for key in &keys {
        client.put(key.clone(), create_value(MAX_VALUE_SIZE)).await.unwrap();
    }

    let neighbor = admin.get_node(&list_nodes(&cluster)[0].grpc);
    let wait_for_refusal = async |min_bytes, max_bytes| {
        let is_refusing = async || {
            let status = neighbor.get_status().await.unwrap();
            assert!(status.data_bytes <= max_bytes, "data_bytes is {}", status.data_bytes);
            status.data_bytes >= min_bytes && status.counters.contains_key("move_refused")
        };
        wait_until("node 1 has no room for another replica", is_refusing).await;
    };
    cluster.kill_nodes(&[NodeId(6)]).await.unwrap();
    wait_for_refusal(28 * MIB, MAX_DATA_BYTES * 9 / 10).await;
    for key in &keys {
        client.add([&key[..], b"/counter"].concat(), 1).await.unwrap();
    }

    // The operator's decision may take more, and still leaves room for writes.
    admin
        .configure(&OperatorCommand::SetNodeState { node: NodeId(6), state: NodeState::Lost })
        .await
        .unwrap();
    wait_for_refusal(30 * MIB, MAX_DATA_BYTES * 95 / 100).await;
    for key in &keys {
        client.add([&key[..], b"/second-counter"].concat(), 1).await.unwrap();
    }
}
