//! The `Watch` call, and the Rust client's watch.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use epochkv_api::{NodeStatus, OperatorCommand};
use epochkv_client::proto::key_value_client::KeyValueClient;
use epochkv_client::proto::{WatchRequest, WatchResponse, watch_request::Target};
use epochkv_client::{Client, ClientOptions, RefusalReason, Watch, WatchTarget};
use epochkv_local_cluster::{ClusterController, ClusterOptions, LocalCluster};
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

#[tokio::test]
async fn running_watch_survives_an_emptied_node_during_an_outage() {
    let cluster = start_cluster(3).await;
    let options =
        ClientOptions { timeout: TIMEOUT / 20, ..cluster.get_client_options(None).unwrap() };
    let mut watch =
        Client::connect(options).await.unwrap().watch(WatchTarget::Key("key".into()), None);
    wait_until_caught_up(&mut watch).await;
    let [emptied, stopped] = [2, 3].map(|id| [epochkv_api::NodeId(id)]);
    cluster.isolate_nodes(&emptied).await.unwrap();
    cluster.kill_nodes(&stopped).await.unwrap();
    cluster.wipe_nodes(&emptied).await.unwrap();
    cluster.start_nodes(&emptied).await.unwrap();
    let receive_updates = async {
        loop {
            watch.receive_update().await.unwrap();
        }
    };
    // The first node ends the running call, and then admits further ones that outlast the client's timeout.
    let wait_for_calls = async {
        let count_calls = async || get_first_status(&cluster).await.counters["watch_opened"];
        let start_count = count_calls().await;
        wait_until("the watch has resumed", async || count_calls().await > start_count).await;
        tokio::time::sleep(TIMEOUT / 10).await;
    };
    tokio::select! {
        () = receive_updates => {}
        () = wait_for_calls => {}
    }
}

/// Starts a node whose client buffers have their smallest budget, 64 MiB.
async fn start_small_node() -> (LocalCluster, Client) {
    let overrides = vec![format!("max_data_bytes={}", 128 << 20)];
    let cluster =
        common::start_cluster_with(ClusterOptions { overrides, ..common::create_options(1) }).await;
    let client = connect_client(&cluster, None).await;
    (cluster, client)
}

#[tokio::test]
async fn reading_watcher_keeps_its_call_while_stalled_ones_fill_the_client_buffers() {
    let (cluster, client) = start_small_node().await;
    let address = &cluster.load_cluster_file().unwrap().nodes[0].grpc;
    let (mut stalled_calls, mut expected) = (Vec::new(), Versions::new());
    for index in 0..8 {
        let key = Bytes::from(format!("key/{index}"));
        expected.insert(key.clone(), client.put(key, vec![b'v'; 500_000]).await.unwrap().version);
    }
    for _ in 0..120 {
        stalled_calls.push(start_call(address, "").await);
    }
    for _ in 0..3 {
        read_until_equal(&mut start_call(address, "").await, &mut Versions::new(), &expected).await;
    }
}

#[tokio::test]
async fn reading_watcher_keeps_its_call_while_stalled_ones_fill_its_connection() {
    let (cluster, client) = start_small_node().await;
    let address = &cluster.load_cluster_file().unwrap().nodes[0].grpc;
    let endpoint = Channel::from_shared(format!("http://{address}")).unwrap();
    let endpoint =
        endpoint.initial_stream_window_size(65_535).initial_connection_window_size(1 << 30);
    let stub = KeyValueClient::new(endpoint.connect().await.unwrap());
    let start_watch = async |key: &'static str| {
        let request = WatchRequest { target: Some(Target::Key(key.into())), cursor: String::new() };
        let mut call = stub.clone().watch(request).await.unwrap().into_inner();
        read_until_equal(&mut call, &mut Versions::new(), &Versions::new()).await;
        call
    };
    let mut reading_call = start_watch("read").await;
    let mut stalled_calls = futures::future::join_all((0..80).map(|_| start_watch("unread"))).await;
    client.put("unread", vec![b'v'; 500_000]).await.unwrap();
    // This value exceeds the room that the stalled calls leave.
    let put_and_read = async |call: &mut Streaming<WatchResponse>| {
        let version = client.put("read", vec![b'v'; 900_000]).await.unwrap().version;
        let expected = Versions::from([("read".into(), version)]);
        read_until_equal(call, &mut Versions::new(), &expected).await;
    };
    for _ in 0..20 {
        put_and_read(&mut reading_call).await;
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    for call in &mut stalled_calls {
        if let Err(status) = call.message().await {
            assert!(format!("{status:?}").contains("REFUSED_STREAM"), "{status:?}");
        }
    }
}

#[tokio::test]
async fn idle_watches_take_no_client_buffers() {
    let (cluster, client) = start_small_node().await;
    // Their overhead exceeds the budget of the client buffers.
    let mut calls = Vec::new();
    for _ in 0..7 {
        let stub = connect_stub(&cluster).await;
        let start_watch = async |_| {
            let request =
                WatchRequest { target: Some(Target::Key("key".into())), cursor: String::new() };
            stub.clone().watch(request).await.map(tonic::Response::into_inner)
        };
        calls.extend(try_join_all((0..500).map(start_watch)).await.unwrap());
    }
    let expected = Versions::from([("key".into(), client.put("key", "1").await.unwrap().version)]);
    for call in &mut calls {
        read_until_equal(call, &mut Versions::new(), &expected).await;
    }
}

/// Returns `cursor`, which has one run, with `run_count` further ones and a matching checksum.
fn extend_cursor(cursor: &str, run_count: u32) -> String {
    type Run = (Bytes, u32, bool);
    let bytes = URL_SAFE_NO_PAD.decode(cursor).unwrap();
    let content = &bytes[..bytes.len() - 4];
    // The runs are the last field.
    let find_runs = |offset| match postcard::take_from_bytes::<Vec<Run>>(&content[offset..]) {
        Ok((runs, [])) if runs.len() == 1 && runs[0].0.is_empty() => Some((offset, runs)),
        _ => None,
    };
    let (offset, mut runs) =
        (0..content.len()).find_map(find_runs).expect("the cursor has one run");
    let since_s = runs[0].1;
    let create_run =
        |index: u32| (index.to_be_bytes().to_vec().into(), since_s, index.is_multiple_of(2));
    runs.extend((0..run_count).map(create_run));
    let mut bytes = postcard::to_extend(&runs, content[..offset].to_vec()).unwrap();
    bytes.extend((xxhash_rust::xxh3::xxh3_64(&bytes) as u32).to_le_bytes());
    URL_SAFE_NO_PAD.encode(bytes)
}

#[tokio::test]
async fn cursor_with_many_runs_in_one_range_takes_little_memory_and_misses_no_change() {
    let cluster = start_cluster(1).await;
    let client = connect_client(&cluster, None).await;
    // A copy of the prefix for each run would take 400 MB.
    let (prefix, run_count) = (vec![b'p'; 4_000], 100_000);
    let target = WatchTarget::Prefix(prefix.clone().into());
    let cursor = client.watch(target.clone(), None).receive_update().await.unwrap().cursor;
    let key = Bytes::from([&prefix[..], &15_001_u32.to_be_bytes()].concat());
    client.put(key.clone(), "1").await.unwrap();
    let mut watch = client.watch(target, Some(extend_cursor(&cursor, run_count)));
    loop {
        let update = timeout(TIMEOUT, watch.receive_update()).await.unwrap().unwrap();
        if update.events.iter().any(|event| event.key == key) {
            break;
        }
        assert!(!update.is_caught_up, "the watch has missed the key");
    }
    let admin = cluster.create_admin_client().unwrap();
    let resident_bytes = admin.get_endpoints()[0].get_process_usage().await.unwrap().resident_bytes;
    assert!(resident_bytes < 256 << 20, "resident_bytes is {resident_bytes}");
}
