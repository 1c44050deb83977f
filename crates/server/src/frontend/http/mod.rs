//! Health checks, Prometheus metrics and the dashboard.
//!
//! `/healthz` and `/readyz` need no token. Every other path needs the read role, and none changes anything.

mod access;
mod assets;
mod credential_metrics;
mod metrics;
mod poller;
mod report;
mod transport_metrics;
mod view;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{self, HeaderName, HeaderValue};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router, middleware};
use epochkv_node::Node;
use futures::TryFutureExt;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::time::timeout;

use self::access::BearerToken;
use self::poller::ClusterPoller;
use crate::frontend::ConnectionActivity;
use crate::frontend::charged_body::charge_frame;
use crate::frontend::listing_budget::ListingBudget;
use crate::{FrontendContext, Interface};

/// The time after which a core thread that does not answer counts as stalled.
const CORE_TIMEOUT: Duration = Duration::from_secs(3);
/// The time after which an idle connection, or one with an incomplete request, is closed.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// The age at which a connection is closed, also one whose client does not read.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(600);
/// The largest request head, in bytes.
const MAX_HEADER_SIZE: usize = 32 << 10;

const SECURITY_HEADERS: [(HeaderName, &str); 3] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
];

/// A status code with a plain-text explanation.
type HttpError = (StatusCode, String);

/// Serves HTTP on `listener`, also during the handover.
pub async fn serve(listener: TcpListener, context: FrontendContext) {
    let service = TowerToHyperService::new(create_router(&context));
    let authenticator = context.authenticator.clone();
    let budget = context.node.get_memory_budget().clone();
    let serve_connection = move |stream, address, activity: ConnectionActivity| {
        let memory = budget.create_account();
        let client = memory.clone();
        let (service, authenticator) = (service.clone(), authenticator.clone());
        let service = service_fn(move |request: Request<Incoming>| {
            let has_role = || BearerToken::from_headers(request.headers()).has_role(&authenticator);
            activity.record_request(has_role);
            let client = client.clone();
            let charge_body =
                |body: Body| body.map_frame(move |frame| charge_frame(frame, &client));
            service.call(request).map_ok(|response| response.map(charge_body))
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(MAX_HEADER_SIZE)
            .serve_connection(TokioIo::new(stream), service);
        async move {
            let mut connection = std::pin::pin!(connection);
            let mut result =
                timeout(MAX_CONNECTION_AGE, memory.run_until_evicted(&mut connection)).await;
            if result.is_err() {
                connection.as_mut().graceful_shutdown();
                result = timeout(HEADER_TIMEOUT, memory.run_until_evicted(connection)).await;
            }
            tracing::trace!(%address, ?result, "an HTTP connection ended");
        }
    };
    context.accept_connections(listener, Interface::Http, serve_connection).await;
}

fn create_router(context: &FrontendContext) -> Router {
    let poller = Arc::new(ClusterPoller::new(context.clone()));
    assets::create_router()
        .route("/api/cluster", get(get_cluster_view).with_state(poller))
        .route(
            "/metrics",
            get(metrics::get_metrics).with_state((context.clone(), ListingBudget::default())),
        )
        .route_layer(middleware::from_fn_with_state(context.clone(), access::require_read_role))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(get_readiness))
        .layer(middleware::map_response(add_security_headers))
        .with_state(context.clone())
}

async fn add_security_headers(mut response: Response) -> Response {
    for (name, value) in SECURITY_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

async fn get_readiness(State(context): State<FrontendContext>) -> Result<&'static str, HttpError> {
    let status = read_node(&context, Node::get_status).await?;
    let reason = if context.shutdown.is_cancelled() {
        "the node is shutting down".to_owned()
    } else if status.cluster_id.is_none() {
        "the node is not part of an initialized cluster".to_owned()
    } else if !status.is_ready {
        format!("{} of {} replicas vote", status.voting_replica_count, status.replica_count)
    } else {
        return Ok("ready\n");
    };
    Err((StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")))
}

async fn get_cluster_view(
    State(poller): State<Arc<ClusterPoller>>,
    Extension(token): Extension<BearerToken>,
) -> Result<impl IntoResponse, HttpError> {
    Ok(([(header::CONTENT_TYPE, "application/json")], poller.get_view_json(token).await?))
}

/// Runs `read` on the core thread, and fails if that thread or its disk has stalled.
async fn read_node<R: Send + 'static>(
    context: &FrontendContext,
    read: impl FnOnce(&Node) -> R + Send + 'static,
) -> Result<R, HttpError> {
    timeout(CORE_TIMEOUT, context.node.call(|node| read(node))).await.map_err(|_| {
        let message = format!("the core thread or its disk did not answer in {CORE_TIMEOUT:?}\n");
        (StatusCode::SERVICE_UNAVAILABLE, message)
    })
}
