//! Each limit gives a clear refusal, and a client that does not read holds bounded memory.

use epochkv_api::{ClusterVersion, NodeId, RangeId};
use epochkv_client::RefusalReason::{Invalid, Overloaded, Uninitialized};
use epochkv_client::proto::{self, response::Outcome};
use epochkv_client::proto::{Document, admin_client::AdminClient};
use epochkv_client::{Client, ClientOptions, Operation};
use epochkv_control::ConfigCommand;
use epochkv_kv::{MAX_KEY_SIZE, MAX_VALUE_SIZE};
use epochkv_local_cluster::ClusterOptions;
use futures::{StreamExt, future, stream};

use super::{assert_refused, connect_channel, connect_stub, create_read_batch};
use crate::common::{
    connect_client, create_options, start_cluster, start_cluster_with, wait_until,
};

#[tokio::test]
async fn requests_at_a_limit_succeed_and_those_above_it_are_refused() {
    let cluster = start_cluster(1).await;
    let client = connect_client(&cluster, None).await;
    let (key, value) = (vec![1; MAX_KEY_SIZE], vec![2; MAX_VALUE_SIZE]);
    client.put(key.clone(), value.clone()).with_request_id(vec![3; 128]).await.unwrap();
    assert_eq!(client.get(key).await.unwrap().value, Some(value.into()));

    assert_refused(client.get("").await, Invalid, "key_size 0");
    assert_refused(client.put(vec![1; MAX_KEY_SIZE + 1], "").await, Invalid, "key_size 4097");
    assert_refused(
        client.put("k", vec![2; MAX_VALUE_SIZE + 1]).await,
        Invalid,
        "value_size 1048577",
    );
    assert_refused(client.put("k", vec![2; 9 << 20]).await, Invalid, "request_size");
    assert_refused(client.put("k", "").with_request_id("").await, Invalid, "request_id is empty");
    assert_refused(client.put("k", "").with_request_id(vec![3; 129]).await, Invalid, "size 129");
    let add = Operation::Add { delta: 0, min: Some(2), max: Some(1), if_present: false };
    assert_refused(client.write("k", add).await, Invalid, "min 2 exceeds max 1");

    let mut stub = connect_stub(&cluster).await;
    let put = proto::PutRequest { value: vec![2; 9 << 20].into(), ..Default::default() };
    assert_refused(stub.put(put).await, Invalid, "max_message_bytes");
    let resolve = proto::ResolveRequest { key: "k".into(), ..Default::default() };
    assert_refused(stub.resolve(resolve).await, Invalid, "request_id_size 0");
    let mut get = tonic::Request::new(proto::GetRequest { key: "k".into() });
    get.metadata_mut().insert(proto::CLUSTER_ID_METADATA_KEY, 0.into());
    assert_refused(stub.get(get).await, Uninitialized, "cluster_id");

    let options = cluster.get_client_options(None).unwrap();
    let unknown_region = ClientOptions { region: Some("mars".into()), ..options.clone() };
    assert_refused(Client::connect(unknown_region).await, Invalid, "is not one of virginia");
    let client = Client::connect(ClientOptions { max_in_flight: 0, ..options }).await.unwrap();
    assert_refused(client.get("k").await, Overloaded, "max_in_flight 0");
}

#[tokio::test]
async fn admin_service_takes_operator_commands_and_no_reports() {
    let cluster = start_cluster_with(create_options(1)).await;
    let mut stub = AdminClient::new(connect_channel(&cluster).await);
    let create_document = |command| Document::from_text(proto::encode_json(&command));
    stub.configure(create_document(ConfigCommand::Verify)).await.unwrap();
    for report in [
        ConfigCommand::RecordEpochs(Vec::new()),
        ConfigCommand::ReportUnreachable { range: RangeId(1), node: NodeId(1) },
        ConfigCommand::RaiseClusterVersion(ClusterVersion::LATEST),
    ] {
        assert_refused(stub.configure(create_document(report)).await, Invalid, "unknown variant");
    }
}

#[tokio::test]
async fn client_follows_lowered_limits() {
    let overrides = vec!["limits.max_batch_requests=3".into()];
    let cluster = start_cluster_with(ClusterOptions { overrides, ..create_options(1) }).await;
    let client = connect_client(&cluster, None).await;
    future::try_join_all((0..5000).map(|_| client.add("key", 1).into_future())).await.unwrap();
    assert_eq!(client.get("key").await.unwrap().value, Some("5000".into()));
}

#[tokio::test]
async fn stream_returns_repeated_and_extreme_tags() {
    let cluster = start_cluster(1).await;
    let expected_tags = [0, 0, (1 << 63) - 1, 1 << 63, 1 << 63, u64::MAX];
    let mut batch = create_read_batch("key", 0..6);
    batch.requests.iter_mut().zip(expected_tags).for_each(|(request, tag)| request.tag = tag);
    let output = connect_stub(&cluster).await.execute(stream::iter([batch])).await.unwrap();
    let responses = output.into_inner().map(|batch| batch.unwrap().responses).concat().await;
    let mut tags = Vec::from_iter(responses.iter().map(|response| response.tag));
    tags.sort_unstable();
    assert_eq!(tags, expected_tags);
}

#[tokio::test]
async fn oversized_batch_ends_the_stream_after_the_earlier_answers() {
    let cluster = start_cluster(1).await;
    let mut first_batch = create_read_batch("key", 0..4096);
    first_batch.requests[7].operation = None;
    let batches = stream::iter([first_batch, create_read_batch("key", 0..4097)]);
    let mut output = connect_stub(&cluster).await.execute(batches).await.unwrap().into_inner();
    let mut responses = Vec::new();
    while responses.len() < 4096 {
        responses.extend(output.message().await.unwrap().unwrap().responses);
    }
    responses.retain(|response| !matches!(response.outcome, Some(Outcome::Get(_))));
    assert!(matches!(
        responses[..],
        [proto::Response { tag: 7, outcome: Some(Outcome::Refused(_)) }]
    ));
    assert_refused(output.message().await, Invalid, "4097 exceeds max_batch_requests 4096");
}

#[tokio::test]
async fn client_that_does_not_read_is_refused_large_values_and_delays_no_other_client() {
    const READ_COUNT: u64 = 200;
    let cluster = start_cluster(1).await;
    let client = connect_client(&cluster, None).await;
    client.put("large", vec![0; MAX_VALUE_SIZE]).await.unwrap();
    let mut batch = create_read_batch("large", 0..READ_COUNT);
    let put = proto::PutRequest { key: "marker".into(), ..Default::default() };
    let operation = Some(proto::request::Operation::Put(put));
    batch.requests.push(proto::Request { tag: READ_COUNT, operation });
    let output = connect_stub(&cluster).await.execute(stream::iter([batch])).await.unwrap();
    let has_marker = async || client.get("marker").await.unwrap().value.is_some();
    wait_until("the node has executed the batch", has_marker).await;
    assert!(client.get("large").await.unwrap().value.is_some());

    let responses = output.into_inner().map(|batch| batch.unwrap().responses).concat().await;
    assert_eq!(responses.len() as u64, READ_COUNT + 1);
    let is_value = |response: &&proto::Response| matches!(response.outcome, Some(Outcome::Get(_)));
    let value_count = responses.iter().filter(is_value).count();
    assert!((1..=48).contains(&value_count), "the node held {value_count} values of 1 MiB");
}

#[tokio::test]
async fn compressed_request_is_refused() {
    let cluster = start_cluster(1).await;
    let mut put = tonic::Request::new(proto::PutRequest { key: "k".into(), ..Default::default() });
    put.metadata_mut().insert("grpc-encoding", "gzip".parse().unwrap());
    assert_refused(connect_stub(&cluster).await.put(put).await, Invalid, "gzip");
}

#[tokio::test]
async fn paused_stream_of_small_frames_keeps_its_connection() {
    use prost::Message;

    const FRAME_COUNT: u64 = 60_000;
    let overrides = vec!["limits.max_requests_per_connection=100".into()];
    let cluster = start_cluster_with(ClusterOptions { overrides, ..create_options(1) }).await;
    let address = cluster.load_cluster_file().unwrap().nodes[0].grpc.clone();
    let socket = tokio::net::TcpStream::connect(&address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let mut builder = h2::client::Builder::new();
    builder
        .initial_window_size(16 << 10)
        .initial_connection_window_size(64 << 20)
        .max_send_buffer_size(1 << 10);
    let (client, connection) = builder.handshake::<_, bytes::Bytes>(socket).await.unwrap();
    tokio::spawn(connection);
    let request = tonic::codegen::http::Request::post(format!(
        "http://{address}/epochkv.v1.KeyValue/Execute"
    ));
    let request = request.header("content-type", "application/grpc").body(()).unwrap();
    let (response, mut input) = client.ready().await.unwrap().send_request(request, false).unwrap();
    let mut output = response.await.unwrap().into_body();

    // The frames fit into the node's window, and the client reads no response until it has sent them.
    for tag in 0..FRAME_COUNT {
        let message = create_read_batch("key", tag..tag + 1).encode_to_vec();
        let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
        input.reserve_capacity(frame.len());
        while input.capacity() < frame.len() {
            future::poll_fn(|context| input.poll_capacity(context))
                .await
                .expect("the stream has ended")
                .unwrap();
        }
        input.send_data(frame.into(), tag + 1 == FRAME_COUNT).unwrap();
    }
    let mut received = Vec::new();
    while let Some(data) = output.data().await {
        let data = data.unwrap();
        output.flow_control().release_capacity(data.len()).unwrap();
        received.extend_from_slice(&data);
    }
    let (mut rest, mut tags) = (&received[..], Vec::new());
    while let Some(([_, size @ ..], tail)) = rest.split_first_chunk::<5>() {
        let message;
        (message, rest) = tail.split_at(u32::from_be_bytes(*size) as usize);
        let responses = proto::ResponseBatch::decode(message).unwrap().responses;
        tags.extend(responses.iter().map(|response| response.tag));
    }
    tags.sort_unstable();
    assert!(tags.iter().copied().eq(0..FRAME_COUNT), "response_count {}", tags.len());
}

#[tokio::test]
async fn require_request_ids_refuses_a_write_without_one() {
    let overrides = vec!["require_request_ids=true".to_owned()];
    let cluster = start_cluster_with(ClusterOptions { overrides, ..create_options(1) }).await;
    let (client, mut stub) = (connect_client(&cluster, None).await, connect_stub(&cluster).await);
    client.put("k", "1").await.unwrap();
    let put = proto::PutRequest { key: "k".into(), ..Default::default() };
    assert_refused(stub.put(put.clone()).await, Invalid, "require_request_ids");
    let request = proto::Request { tag: 0, operation: Some(proto::request::Operation::Put(put)) };
    let batches = stream::iter([proto::RequestBatch::from(vec![request])]);
    let batch = stub.execute(batches).await.unwrap().into_inner().next().await.unwrap().unwrap();
    assert!(matches!(batch.responses[0].outcome, Some(Outcome::Refused(_))), "{batch:?}");
    assert_eq!(client.get("k").await.unwrap().version, 1);
}
