//! Answers probes while the node reads its data directory, so that a liveness probe does not restart a large node forever.

use std::convert::Infallible;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use epochkv_frontend::accept::{accept_socket, start_session};
use epochkv_platform::Interface;
use epochkv_platform::security::Tls;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{Duration, timeout};

/// The recovery needs the other file descriptors.
const MAX_CONNECTION_COUNT: usize = 16;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Serves one request per connection until the future is dropped. Accepted connections still get their answer.
pub async fn serve_during_recovery(listener: &TcpListener, tls: Option<&Tls>) -> Infallible {
    static SLOTS: Semaphore = Semaphore::const_new(MAX_CONNECTION_COUNT);
    let refuse_request = async || {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready: the node is reading its data directory\n")
    };
    let router = Router::new().route("/healthz", get(crate::get_liveness)).fallback(refuse_request);
    loop {
        let slot = SLOTS.acquire().await;
        let session = start_session(accept_socket(listener).await.0, Interface::Http, tls);
        let service = TowerToHyperService::new(router.clone());
        tokio::spawn(timeout(CONNECTION_TIMEOUT, async move {
            let (_slot, stream) = (slot, TokioIo::new(session.await.ok()?));
            crate::create_connection_builder()
                .keep_alive(false)
                .serve_connection(stream, service)
                .await
                .ok()
        }));
    }
}
