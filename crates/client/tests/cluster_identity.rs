//! A client pins a cluster before it returns an initialized node's answer, even if only empty nodes have voted.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochkv_client::{AdminClient, ClientOptions, proto::GetDirectoryResponse};
use http_body_util::{BodyExt, Full};
use hyper::{HeaderMap, Response, server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tokio::net::TcpListener;
use tonic::Status;

/// Starts a mock node and returns its address. `get_answer` takes the call's index, and returns `None` for no answer.
async fn start_node(
    get_answer: impl Fn(usize) -> Option<GetDirectoryResponse> + Copy + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let call_count = Arc::new(AtomicUsize::new(0));
    let service = service_fn(move |_| {
        let answer = get_answer(call_count.fetch_add(1, Ordering::Relaxed));
        async move {
            let Some(answer) = answer else { return std::future::pending().await };
            let mut message = [&[0][..], &(answer.encoded_len() as u32).to_be_bytes()].concat();
            answer.encode(&mut message).unwrap();
            let mut trailers = HeaderMap::new();
            Status::ok("").add_header(&mut trailers).unwrap();
            let body = Full::new(Bytes::from(message)).with_trailers(async { Some(Ok(trailers)) });
            Ok::<_, Infallible>(Response::new(body))
        }
    });
    tokio::spawn(async move {
        loop {
            let socket = TokioIo::new(listener.accept().await.unwrap().0);
            let builder = http2::Builder::new(TokioExecutor::new());
            tokio::spawn(builder.serve_connection(socket, service.clone()));
        }
    });
    address
}

fn create_answer(cluster_id: Option<u64>) -> GetDirectoryResponse {
    GetDirectoryResponse { cluster_id, cluster_name: "copy".into(), ..Default::default() }
}

/// Checks that the cluster is pinned when a call first returns its ID.
async fn check_pinned_cluster(endpoints: Vec<String>) {
    let timeout = Duration::from_secs(20);
    let options = ClientOptions { timeout, hedge_delay: timeout, ..ClientOptions::new(endpoints) };
    let admin = AdminClient::new(options).unwrap();
    let first_answer = async { while admin.get_cluster_id().await != Ok(7) {} };
    tokio::time::timeout(3 * timeout, first_answer).await.unwrap();
    let options = admin.get_options();
    assert_eq!((options.cluster_id, options.cluster_name.as_deref()), (Some(7), Some("copy")));
}

#[tokio::test]
async fn client_pins_an_endpoint_that_missed_the_vote() {
    let late_node = start_node(|index| (index > 0).then(|| create_answer(Some(7)))).await;
    let empty_node = start_node(|_| Some(create_answer(None))).await;
    check_pinned_cluster(vec![late_node, empty_node]).await;
}

#[tokio::test]
async fn client_pins_an_endpoint_that_is_initialized_after_the_vote() {
    for empty_answer_count in 1..=4 {
        let get_answer =
            move |index| Some(create_answer((index >= empty_answer_count).then_some(7)));
        check_pinned_cluster(vec![start_node(get_answer).await]).await;
    }
}

#[tokio::test]
async fn refusal_of_a_misnamed_endpoint_names_a_remedy_that_works() {
    let healthy_node = start_node(|_| Some(create_answer(Some(7)))).await;
    let misnamed_node = start_node(|_| {
        Some(GetDirectoryResponse { cluster_name: "typo".into(), ..create_answer(Some(7)) })
    })
    .await;
    let timeout = Duration::from_secs(120);
    let options = ClientOptions {
        cluster_id: Some(7),
        timeout,
        hedge_delay: timeout,
        ..ClientOptions::new([&healthy_node, &misnamed_node])
    };
    let error = AdminClient::new(options).unwrap().get_cluster_id().await.unwrap_err().to_string();
    assert!(error.contains(&format!("{misnamed_node} (cluster_name \"typo\")")), "{error}");
    assert!(!error.contains("set the cluster ID"), "{error}");
    assert!(error.contains("list only the endpoints with the intended cluster_name"), "{error}");
    check_pinned_cluster(vec![healthy_node]).await;
}

/// An expected failure: a node with a mistyped name looks like a node of a copy. With the right name, the client connects.
#[tokio::test]
#[should_panic(expected = "cluster_name \"typo\"")]
async fn client_connects_beside_an_endpoint_with_a_mistyped_name() {
    for name in ["copy", "typo"] {
        let healthy_node = start_node(|_| Some(create_answer(Some(7)))).await;
        let get_answer = move |_| {
            Some(GetDirectoryResponse { cluster_name: name.into(), ..create_answer(Some(7)) })
        };
        let endpoints = [healthy_node, start_node(get_answer).await];
        let timeout = Duration::from_secs(120);
        let options =
            ClientOptions { timeout, hedge_delay: timeout, ..ClientOptions::new(endpoints) };
        match AdminClient::new(options).unwrap().get_cluster_id().await {
            Ok(cluster_id) => assert_eq!(cluster_id, 7),
            Err(error) => panic!("{error}"),
        }
    }
}

/// The client makes 9 concurrent calls, so it asks the last of 15 endpoints only after 6 have answered, of which 5 are a majority.
#[tokio::test]
async fn client_learns_the_name_after_a_majority_without_one() {
    let mut endpoints = Vec::new();
    for index in 0..15 {
        let (cluster_id, name) = match index {
            13 => (8, "other"),
            14 => (7, "copy"),
            _ => (7, ""),
        };
        let get_answer = move |_| {
            let cluster_name = name.into();
            Some(GetDirectoryResponse { cluster_name, ..create_answer(Some(cluster_id)) })
        };
        endpoints.push(start_node(get_answer).await);
    }
    check_pinned_cluster(endpoints).await;
}

#[tokio::test]
async fn majority_without_a_name_is_pinned_despite_a_silent_endpoint() {
    let get_answer = |_| Some(GetDirectoryResponse { cluster_id: Some(7), ..Default::default() });
    let endpoints =
        [start_node(|_| None).await, start_node(get_answer).await, start_node(get_answer).await];
    let timeout = Duration::from_secs(120);
    let admin =
        AdminClient::new(ClientOptions { timeout, ..ClientOptions::new(endpoints) }).unwrap();
    assert_eq!(admin.get_cluster_id().await, Ok(7));
    assert_eq!(admin.get_options().cluster_name.as_deref(), Some(""));
}

/// With 9 concurrent calls, the last two of 15 endpoints answer after a majority without a name.
#[tokio::test]
async fn client_pins_neither_of_two_names_after_a_majority_without_one() {
    let mut endpoints = Vec::new();
    for name in [""; 13].into_iter().chain(["typo", "copy"]) {
        let get_answer = move |_| {
            Some(GetDirectoryResponse { cluster_name: name.into(), ..create_answer(Some(7)) })
        };
        endpoints.push(start_node(get_answer).await);
    }
    let (timeout, hedge_delay) = (Duration::from_secs(240), Duration::from_secs(60));
    let options = ClientOptions { timeout, hedge_delay, ..ClientOptions::new(endpoints) };
    let admin = AdminClient::new(options).unwrap();
    assert_eq!(admin.get_cluster_id().await, Ok(7));
    assert_eq!(admin.get_options().cluster_name.as_deref(), Some(""));
}
