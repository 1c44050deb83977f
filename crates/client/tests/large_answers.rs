//! An admin call accepts an answer of any size, because the lists of a cluster's ranges are single messages.

use std::convert::Infallible;

use bytes::Bytes;
use epochkv_client::{AdminClient, ClientOptions, proto};
use http_body_util::{BodyExt, Full};
use hyper::{HeaderMap, Response, server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tokio::{net::TcpListener, time::Duration};

#[tokio::test]
async fn directory_above_256_mib_is_accepted() {
    let delta = " ".repeat(257 << 20);
    let answer = proto::GetDirectoryResponse { cluster_id: Some(7), delta, ..Default::default() };
    let mut message = [&[0][..], &(answer.encoded_len() as u32).to_be_bytes()].concat();
    answer.encode(&mut message).unwrap();
    drop(answer);
    let message = Bytes::from(message);
    let service = service_fn(move |_| {
        let mut trailers = HeaderMap::new();
        trailers.insert("grpc-status", 0.into());
        let body = Full::new(message.clone()).with_trailers(async { Some(Ok(trailers)) });
        async { Ok::<_, Infallible>(Response::new(body)) }
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ClientOptions {
        cluster_id: Some(7),
        timeout: Duration::from_secs(60),
        hedge_delay: Duration::MAX,
        ..ClientOptions::new([listener.local_addr().unwrap().to_string()])
    };
    tokio::spawn(async move {
        let socket = TokioIo::new(listener.accept().await.unwrap().0);
        http2::Builder::new(TokioExecutor::new()).serve_connection(socket, service).await
    });
    assert_eq!(AdminClient::new(options).unwrap().get_cluster_id().await, Ok(7));
}
