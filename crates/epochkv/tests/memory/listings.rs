//! Requests of a few bytes whose responses have an entry per range.

use epochkv_api::OperatorCommand;
use epochkv_client::{ClientOptions, NodeClient};
use futures::future::join_all;

use super::{MAX_DATA_BYTES, MAX_READ_ONLY_BYTES, assert_memory_bound, list_nodes, start_cluster};
use crate::common::{fetch_metrics, wait_until};

const SPLIT_KEY_COUNT: usize = 8_000;
const CLIENT_COUNT: usize = 128;
/// The fixed cost of a range and of its entries in the lists in progress.
const MAX_BYTES_PER_RANGE: u64 = 16 << 10;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn simultaneous_requests_for_lists_of_ranges_are_answered_within_the_bound() {
    let cluster = start_cluster(1, MAX_DATA_BYTES, &[]).await;
    let node = &list_nodes(&cluster)[0];
    let create_client = || {
        let options = ClientOptions { timeout: crate::common::TIMEOUT, ..Default::default() };
        NodeClient::new(&node.grpc, options).unwrap()
    };
    let keys = (0..SPLIT_KEY_COUNT).map(|index| format!("key/{index:05}").into()).collect();
    let admin = create_client();
    admin.configure(&OperatorCommand::Split { keys, reason: "a test".into() }).await.unwrap();
    let is_split =
        async || admin.get_directory().await.unwrap().get_route_count() > SPLIT_KEY_COUNT;
    wait_until("the range is split", is_split).await;

    let fetch_directory = async |_| {
        assert!(
            create_client().get_directory().await.unwrap().get_route_count() >= SPLIT_KEY_COUNT
        );
    };
    join_all((0..CLIENT_COUNT).map(fetch_directory)).await;
    for response in join_all((0..CLIENT_COUNT).map(|_| fetch_metrics(&node.http))).await {
        assert!(response.contains("epochkv_data_bytes"), "{response}");
    }
    assert_memory_bound(
        &cluster,
        MAX_READ_ONLY_BYTES + SPLIT_KEY_COUNT as u64 * MAX_BYTES_PER_RANGE,
    );
}
