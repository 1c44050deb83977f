//! Unknown outcomes and shutdown at a node that cannot finish a write or a handover.

use std::time::Duration;

use epochkv_client::proto::admin_client::AdminClient;
use epochkv_client::proto::{self, admin_server, key_value_server};
use epochkv_client::{RefusalReason, Reply};
use epochkv_consensus::NodeId;
use epochkv_local_cluster::{ClusterOptions, LocalCluster, ProcessState};
use prost::Message;
use rustix::process::{Pid, Signal, kill_process};
use tonic::codegen::http;
use tonic::{Code, Status};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use super::{assert_refused, connect_channel, connect_stub, create_read_batch};
use crate::common::{TIMEOUT, connect_client, create_options, start_cluster_with, wait_until};

const PEERS: [NodeId; 2] = [NodeId(2), NodeId(3)];

/// Starts three nodes and pauses [`PEERS`]. The timeouts outlast the test, so node 1 never suspects them: it proposes
/// each write, and its handover waits for their votes.
async fn start_cluster_without_quorum() -> LocalCluster {
    let overrides = ["settings.failure_timeout_ms=3600000", "runtime.shutdown_timeout_ms=3600000"];
    let overrides = overrides.map(String::from).into();
    let cluster = start_cluster_with(ClusterOptions { overrides, ..create_options(3) }).await;
    cluster.pause_nodes(&PEERS).await.unwrap();
    cluster
}

#[tokio::test]
async fn unknown_write_returns_the_request_id_that_deduplicates_its_retry() {
    let cluster = start_cluster_without_quorum().await;
    let mut stub = connect_stub(&cluster).await;
    let mut request = proto::AddRequest { key: "key".into(), delta: 1, ..Default::default() };
    let status = stub.add(request.clone()).await.unwrap_err();
    assert_eq!(status.code(), Code::DeadlineExceeded, "{status:?}");
    let trailer = status.metadata().get_bin("epochkv-request-id-bin");
    request.request_id = trailer.expect("the trailer is missing").to_bytes().unwrap();

    cluster.resume_nodes(&PEERS).await.unwrap();
    wait_until("the retry has a result", async || stub.add(request.clone()).await.is_ok()).await;
    let result = connect_client(&cluster, None).await.get("key").await.unwrap();
    assert_eq!(result.value, Some("1".into()));
}

#[tokio::test]
async fn sigterm_reports_not_serving_and_a_second_signal_ends_the_handover() {
    let cluster = start_cluster_without_quorum().await;
    let pid = cluster.load_cluster_file().unwrap().nodes[0].pid.unwrap();
    let pid = Pid::from_raw(pid.try_into().unwrap()).unwrap();
    let has_exited = || cluster.get_process_state(NodeId(1)).unwrap() == ProcessState::Exited;
    let mut health = HealthClient::new(connect_channel(&cluster).await);
    let mut watches = Vec::new();
    for service in ["", key_value_server::SERVICE_NAME, admin_server::SERVICE_NAME] {
        let request = HealthCheckRequest { service: service.into() };
        let mut watch = health.watch(request).await.unwrap().into_inner();
        let response = watch.message().await.unwrap().unwrap();
        assert_eq!(response.status(), ServingStatus::Serving, "service {service:?}");
        watches.push((service, watch));
    }

    kill_process(pid, Signal::TERM).unwrap();
    for (service, watch) in &mut watches {
        let response = tokio::time::timeout(TIMEOUT, watch.message()).await.unwrap();
        let status = response.unwrap().unwrap().status();
        assert_eq!(status, ServingStatus::NotServing, "service {service:?}");
    }
    assert!(!has_exited());

    kill_process(pid, Signal::TERM).unwrap();
    wait_until("node 1 exits", async || has_exited()).await;
    let log = std::fs::read_to_string(cluster.get_layout().get_log_path(NodeId(1))).unwrap();
    assert!(!log.contains("is_handed_over"), "the handover ended by itself: {log}");
}

#[tokio::test]
async fn handover_refuses_streams_and_serves_unary_calls() {
    let cluster = start_cluster_without_quorum().await;
    let pid = cluster.load_cluster_file().unwrap().nodes[0].pid.unwrap();
    let mut health = HealthClient::new(connect_channel(&cluster).await);
    let request = HealthCheckRequest { service: admin_server::SERVICE_NAME.into() };
    let mut watch = health.watch(request).await.unwrap().into_inner();
    kill_process(Pid::from_raw(pid.try_into().unwrap()).unwrap(), Signal::TERM).unwrap();
    while watch.message().await.unwrap().unwrap().status() != ServingStatus::NotServing {}

    let mut stub = connect_stub(&cluster).await;
    let stream = stub.execute(futures::stream::iter([create_read_batch("key", 0..1)])).await;
    let mut batch = stream.unwrap().into_inner().message().await.unwrap().unwrap();
    let reply = Reply::try_from(batch.responses.remove(0));
    assert_refused(reply, RefusalReason::ShuttingDown, "shutting down");
    // The node takes the write, which has no result without a majority.
    let write = stub.put(proto::PutRequest { key: "key".into(), ..Default::default() }).await;
    assert_eq!(write.unwrap_err().code(), Code::DeadlineExceeded);
    let mut admin = AdminClient::new(connect_channel(&cluster).await);
    admin.get_node_status(proto::Empty {}).await.unwrap();
}

/// Makes a call that has `grpc-timeout` and no timer in the client, and returns its final status.
async fn call_with_timeout(
    cluster: &LocalCluster,
    method: &str,
    timeout: &str,
    message: impl Message,
) -> Status {
    let address = &cluster.load_cluster_file().unwrap().nodes[0].grpc;
    let socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post(format!("http://node/epochkv.v1.KeyValue/{method}"))
        .header("content-type", "application/grpc")
        .header("grpc-timeout", timeout);
    let (response, mut stream) = client.send_request(request.body(()).unwrap(), false).unwrap();
    let prefix = (message.encoded_len() as u32).to_be_bytes();
    let frame = [&[0][..], &prefix, &message.encode_to_vec()].concat();
    // The node may have ended the call already.
    let _ = stream.send_data(frame.into(), method != "Execute");
    let (head, mut body) = response.await.unwrap().into_parts();
    match Status::from_header_map(&head.headers) {
        Some(status) => status,
        None => Status::from_header_map(&body.trailers().await.unwrap().unwrap()).unwrap(),
    }
}

#[tokio::test]
async fn deadline_ends_a_call_and_refuses_no_write_that_can_still_commit() {
    let overrides = ["settings.failure_timeout_ms=3600000", "settings.request_timeout_ms=30000"];
    let overrides = overrides.map(String::from).into();
    let cluster = start_cluster_with(ClusterOptions { overrides, ..create_options(3) }).await;
    cluster.pause_nodes(&PEERS).await.unwrap();
    let add = proto::AddRequest { key: "key".into(), delta: 1, ..Default::default() };
    let calls = async {
        tokio::join!(
            call_with_timeout(&cluster, "Add", "1S", add.clone()),
            call_with_timeout(&cluster, "Get", "1S", proto::GetRequest { key: "key".into() }),
            call_with_timeout(&cluster, "Execute", "1S", create_read_batch("key", 0..1)),
            call_with_timeout(&cluster, "Add", "1 s", add.clone()),
        )
    };
    let (write, read, stream, malformed) =
        tokio::time::timeout(Duration::from_secs(20), calls).await.unwrap();
    assert_eq!([write.code(), read.code(), stream.code()], [Code::DeadlineExceeded; 3]);
    let is_refused = |status: &Status| status.metadata().contains_key(proto::REFUSAL_METADATA_KEY);
    assert_eq!([&write, &read, &stream].map(is_refused), [false, true, false]);
    assert_refused::<()>(Err(malformed), RefusalReason::Invalid, "grpc-timeout");

    cluster.resume_nodes(&PEERS).await.unwrap();
    let request_id = write.metadata().get_bin("epochkv-request-id-bin").unwrap().to_bytes();
    let client = connect_client(&cluster, None).await;
    let result = client.add("key", 1).with_request_id(request_id.unwrap()).await.unwrap();
    assert_eq!(result.counter, Some(1));
    assert_eq!(client.get("key").await.unwrap().value, Some("1".into()));
}
