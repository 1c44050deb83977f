//! A load balancer chooses a node per connection, so an admin call must not stay on that of an isolated node.

use std::convert::Infallible;

use bytes::Bytes;
use epochkv_client::{AdminClient, ClientOptions, Refusal, RefusalReason, proto};
use http_body_util::{BodyExt, Full};
use hyper::{HeaderMap, Response, server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tokio::net::{TcpListener, TcpStream};
use tonic::Status;

/// Answers each call on `socket` with a directory and `status`.
async fn serve_connection(socket: TcpStream, status: Status) {
    let answer = proto::GetDirectoryResponse { cluster_id: Some(7), ..Default::default() };
    let mut message = [&[0][..], &(answer.encoded_len() as u32).to_be_bytes()].concat();
    answer.encode(&mut message).unwrap();
    let service = service_fn(move |_| {
        let mut trailers = HeaderMap::new();
        status.add_header(&mut trailers).unwrap();
        let body = Full::new(Bytes::from(message.clone()));
        let body = body.with_trailers(async { Some(Ok(trailers)) });
        async { Ok::<_, Infallible>(Response::new(body)) }
    });
    let builder = http2::Builder::new(TokioExecutor::new());
    let _ = builder.serve_connection(TokioIo::new(socket), service).await;
}

#[tokio::test]
async fn admin_client_leaves_an_unavailable_node_and_keeps_a_working_one() {
    check_failover(RefusalReason::Unavailable, Some(7)).await;
}

#[tokio::test]
async fn admin_client_leaves_an_uninitialized_node() {
    check_failover(RefusalReason::Uninitialized, Some(7)).await;
}

#[tokio::test]
async fn admin_client_leaves_an_unavailable_node_before_it_has_pinned_the_cluster() {
    check_failover(RefusalReason::Unavailable, None).await;
}

/// Checks that a client with `cluster_id` leaves a first connection that refuses with `reason`, and keeps the second.
async fn check_failover(reason: RefusalReason, cluster_id: Option<u64>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ClientOptions {
        cluster_id,
        timeout: std::time::Duration::from_secs(30),
        ..ClientOptions::new([listener.local_addr().unwrap().to_string()])
    };
    // The listener closes after the second connection, so a third one would fail.
    tokio::spawn(async move {
        let refusal = Refusal::new(reason, "the first node");
        for status in [refusal.into(), Status::ok("")] {
            tokio::spawn(serve_connection(listener.accept().await.unwrap().0, status));
        }
    });
    let client = AdminClient::new(options).unwrap();
    for _ in 0..3 {
        assert_eq!(client.get_cluster_id().await, Ok(7));
    }
}
