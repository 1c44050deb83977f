//! The `Watch` call, and the Rust client's watch.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_api::{NodeStatus, OperatorCommand};
use epochkv_client::proto::key_value_client::KeyValueClient;
use epochkv_client::proto::{WatchRequest, WatchResponse, watch_request::Target};
use epochkv_client::{Client, ClientOptions, RefusalReason, Watch, WatchTarget};
use epochkv_local_cluster::{ClusterController, ClusterOptions};
use futures::future::try_join_all;
use tokio::time::timeout;
use tonic::Streaming;
use tonic::transport::Channel;

use super::{assert_refused, connect_stub};
use crate::common::{self, TIMEOUT, connect_client, start_cluster, wait_until};

/// The version of each key.
type Versions = BTreeMap<Bytes, u64>;

/// Watches all keys through `address`, with a flow-control window of 64 KiB.
async fn start_call(address: &str, cursor: &str) -> Streaming<WatchResponse> {
    let endpoint = Channel::from_shared(format!("http://{address}")).unwrap();
    let channel = endpoint.initial_stream_window_size(65_535).connect().await.unwrap();
    let request =
        WatchRequest { target: Some(Target::Prefix(Bytes::new())), cursor: cursor.into() };
    KeyValueClient::new(channel).watch(request).await.unwrap().into_inner()
}

/// Reads `call` until it has caught up and `versions` equal `expected`. Returns the last cursor.
async fn read_until_equal(
    call: &mut Streaming<WatchResponse>,
    versions: &mut Versions,
    expected: &Versions,
) -> String {
    let read = async {
        loop {
            let response = call.message().await.unwrap().unwrap();
            for event in response.events {
                let previous = versions.insert(Bytes::copy_from_slice(&event.key), event.version);
                assert!(previous <= Some(event.version), "{:?} goes back", event.key);
            }
            if response.is_caught_up && versions == expected {
                return response.cursor;
            }
        }
    };
    timeout(TIMEOUT, read).await.expect("the watch lacks a change")
}

async fn wait_until_caught_up(watch: &mut Watch) {
    while !watch.receive_update().await.unwrap().is_caught_up {}
}

async fn get_first_status(cluster: &ClusterController) -> NodeStatus {
    cluster.create_admin_client().unwrap().get_endpoints()[0].get_status().await.unwrap()
}

#[tokio::test]
async fn each_node_resumes_the_cursor_of_another_also_without_the_replicas() {
    let cluster = start_cluster(10).await;
    let client = connect_client(&cluster, None).await;
    let split =
        OperatorCommand::Split { keys: vec!["3".into(), "6".into()], reason: "test".into() };
    cluster.create_admin_client().unwrap().configure(&split).await.unwrap();
    let (mut versions, mut expected, mut cursor) =
        (Versions::new(), Versions::new(), String::new());
    for node in cluster.load_cluster_file().unwrap().nodes {
        let keys = ["1", "4", "7"].map(|prefix| Bytes::from(format!("{prefix}/{}", node.id)));
        for key in &keys {
            expected.insert(key.clone(), client.put(key.clone(), "missed").await.unwrap().version);
        }
        let mut call = start_call(&node.grpc, &cursor).await;
        read_until_equal(&mut call, &mut versions, &expected).await;
        for key in keys {
            expected.insert(key.clone(), client.delete(key).await.unwrap().version);
        }
        cursor = read_until_equal(&mut call, &mut versions, &expected).await;
    }
}

#[tokio::test]
async fn invalid_watch_is_refused() {
    let cluster = start_cluster(1).await;
    let mut stub = connect_stub(&cluster).await;
    for (target, text) in [
        (None, "key or prefix"),
        (Some(Target::Key(Bytes::new())), "key"),
        (Some(Target::Prefix(vec![0; 4_097].into())), "4097"),
    ] {
        let request = WatchRequest { target, cursor: String::new() };
        let outcome = async { stub.watch(request).await?.into_inner().message().await };
        assert_refused(outcome.await, RefusalReason::Invalid, text);
    }
}

#[tokio::test]
async fn watchers_that_stop_reading_take_bounded_memory_and_delay_no_other() {
    const LIMIT_BYTES: u64 = 4 << 20;
    let overrides = vec![format!("max_watch_buffer_bytes={LIMIT_BYTES}")];
    let cluster =
        common::start_cluster_with(ClusterOptions { overrides, ..common::create_options(1) }).await;
    let (client, nodes) =
        (connect_client(&cluster, None).await, cluster.load_cluster_file().unwrap().nodes);
    let (mut slow_calls, mut expected) = (Vec::new(), Versions::new());
    for _ in 0..200 {
        slow_calls.push(start_call(&nodes[0].grpc, "").await);
    }
    wait_until("all have subscribed", async || {
        get_first_status(&cluster).await.watches.subscription_count == 200
    })
    .await;
    let mut watch = client.watch(WatchTarget::Prefix(Bytes::new()), None);
    wait_until_caught_up(&mut watch).await;
    // Unbounded queues would take 200 times 1.6 MB.
    for index in 0..400 {
        let key = Bytes::from(format!("key/{}", index % 8));
        let version = client.put(key.clone(), vec![b'v'; 4_000]).await.unwrap().version;
        expected.insert(key.clone(), version);
        let mut events = Vec::new();
        while events.is_empty() {
            events = timeout(TIMEOUT, watch.receive_update()).await.unwrap().unwrap().events;
        }
        assert_eq!(
            Vec::from_iter(events.iter().map(|event| (&event.key, event.version))),
            [(&key, version)]
        );
        let buffered_bytes = get_first_status(&cluster).await.watches.buffered_bytes;
        assert!(buffered_bytes <= 2 * LIMIT_BYTES, "buffered_bytes {buffered_bytes}");
    }
    let status = get_first_status(&cluster).await;
    assert!(status.counters["watch_fell_behind"] >= 100, "{:?}", status.counters);
    for mut call in slow_calls {
        read_until_equal(&mut call, &mut Versions::new(), &expected).await;
    }
}

#[tokio::test]
async fn one_client_has_more_watches_than_a_connection_takes_and_they_end_with_it() {
    let cluster = start_cluster(1).await;
    let client = connect_client(&cluster, None).await;
    let create_watch = |index| client.watch(WatchTarget::Key(format!("key/{index}").into()), None);
    let mut watches = Vec::from_iter((0..1_500).map(create_watch));
    futures::future::join_all(watches.iter_mut().map(wait_until_caught_up)).await;
    assert_eq!(get_first_status(&cluster).await.watches.watch_count, 1_500);
    try_join_all((0..1_500).map(|index| client.put(format!("key/{index}"), "1").into_future()))
        .await
        .unwrap();
    for (index, watch) in watches.iter_mut().enumerate() {
        let event = loop {
            if let Some(event) = watch.receive_update().await.unwrap().events.pop() {
                break event;
            }
        };
        assert_eq!(event.key, format!("key/{index}"));
    }
    drop(watches);
    wait_until("the node has no watch", async || {
        let status = get_first_status(&cluster).await.watches;
        (status.watch_count, status.subscription_count) == (0, 0)
    })
    .await;
}

#[tokio::test]
async fn running_watch_fails_when_another_cluster_takes_the_address() {
    let cluster = start_cluster(1).await;
    let options =
        ClientOptions { timeout: TIMEOUT / 20, ..cluster.get_client_options(None).unwrap() };
    let mut watch =
        Client::connect(options).await.unwrap().watch(WatchTarget::Key("key".into()), None);
    wait_until_caught_up(&mut watch).await;
    let nodes = [epochkv_api::NodeId(1)];
    cluster.wipe_nodes(&nodes).await.unwrap();
    cluster.start_nodes(&nodes).await.unwrap();
    let outcome = timeout(TIMEOUT, async {
        loop {
            watch.receive_update().await?;
        }
    });
    let outcome: Result<(), epochkv_client::Error> = outcome.await.unwrap();
    assert_refused(outcome, RefusalReason::Uninitialized, "cluster");
}
