//! Tells a client without TLS that the node requires it.

use std::convert::Infallible;
use std::io;

use epochkv_client::proto::CLUSTER_ID_METADATA_KEY;
use epochkv_client::{Refusal, RefusalReason};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http;

const MESSAGE: &str = "the node requires TLS, and the client connected without it; pass the \
    certificate authority with --ca-file, or as ca_file in a client library";

/// Refuses every call on `socket` without reading its body or its token.
pub async fn refuse_plaintext_calls(socket: TcpStream) -> io::Result<()> {
    let service = hyper::service::service_fn(async |request: http::Request<Incoming>| {
        // A client that knows the cluster's ID has reached another node without TLS, so it should fail over.
        let reason = match request.headers().contains_key(CLUSTER_ID_METADATA_KEY) {
            true => RefusalReason::Unavailable,
            false => RefusalReason::Unauthenticated,
        };
        Ok::<_, Infallible>(Status::from(Refusal::new(reason, MESSAGE)).into_http::<Body>())
    });
    let builder = http2::Builder::new(TokioExecutor::new());
    builder.serve_connection(TokioIo::new(socket), service).await.map_err(io::Error::other)
}
