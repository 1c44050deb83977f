//! Health checks, Prometheus metrics and the dashboard.
//!
//! `/healthz`, `/readyz` and the dashboard's static files need no token. Every other path needs a token without prefixes,
//! and none changes anything.

mod access;
mod assets;
mod credential_metrics;
mod key_text;
mod known_ranges;
mod metrics;
mod poller;
mod recovery;
mod report;
mod transport_metrics;
mod view;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::http::header::{self, HeaderName, HeaderValue};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router, middleware};
use epochkv_api::{NodeStatus, format_nodes};
use epochkv_consensus::RangeId;
use epochkv_frontend::charged_body::charge_frame;
use epochkv_frontend::health::find_lost_majority;
use epochkv_frontend::listing_budget::ListingBudget;
use epochkv_frontend::{ConnectionActivity, FrontendContext};
use epochkv_node::Node;
use epochkv_platform::Interface;
use epochkv_runtime::CORE_TIMEOUT;
use futures::TryFutureExt;
use futures::future::join_all;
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
use self::poller::{ClusterPoller, create_internal_error};
pub use self::recovery::serve_during_recovery;
use self::view::{find_range_view, list_key_matches};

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
    let serve_connection = move |stream,
                                 address: std::net::SocketAddr,
                                 activity: ConnectionActivity| {
        let memory = budget.create_connection_account(address.ip());
        let client = memory.clone();
        let (service, authenticator) = (service.clone(), authenticator.clone());
        let service = service_fn(move |request: Request<Incoming>| {
            let has_role = || BearerToken::from_headers(request.headers()).has_role(&authenticator);
            // No HTTP connection above the limit is served, so the level of the role does not matter.
            let _ = activity.record_request(|| has_role().then_some(epochkv_platform::Role::Read));
            let client = client.clone();
            let charge_body =
                |body: Body| body.map_frame(move |frame| charge_frame(frame, &client));
            service.call(request).map_ok(|response| response.map(charge_body))
        });
        let connection =
            create_connection_builder().serve_connection(TokioIo::new(stream), service);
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

fn create_connection_builder() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HEADER_SIZE);
    builder
}

async fn get_liveness() -> &'static str {
    "ok\n"
}

fn create_router(context: &FrontendContext) -> Router {
    let poller = Arc::new(ClusterPoller::new(context.clone()));
    Router::new()
        .route("/api/cluster", get(get_cluster_view).with_state(poller.clone()))
        .route("/api/range", get(get_range_view).with_state(poller))
        .route(
            "/metrics",
            get(metrics::get_metrics).with_state((context.clone(), ListingBudget::default())),
        )
        .route_layer(middleware::from_fn_with_state(context.clone(), access::require_read_role))
        .merge(assets::create_router())
        .route("/healthz", get(get_liveness))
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

/// The first line is the verdict. Each further one has a problem's kind and nodes, and no details, since it needs no token.
async fn get_readiness(
    State(context): State<FrontendContext>,
) -> Result<(StatusCode, String), HttpError> {
    let status = read_node(&context, Node::get_status).await?;
    let (code, mut body) = match find_unready_reason(&status, &context) {
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
        None => (StatusCode::OK, "ready\n".to_owned()),
    };
    for problem in context.health.get_health().problems {
        body += problem.kind.get_name();
        if !problem.nodes.is_empty() {
            body += &format!(": {}", format_nodes(&problem.nodes));
        }
        body.push('\n');
    }
    Ok((code, body))
}

fn find_unready_reason(status: &NodeStatus, context: &FrontendContext) -> Option<String> {
    let NodeStatus { voting_replica_count, replica_count, .. } = status;
    Some(if context.shutdown.is_cancelled() {
        "the node is shutting down".to_owned()
    } else if status.cluster_id.is_none() {
        "the node is not part of an initialized cluster".to_owned()
    } else if status.is_ready {
        return None;
    } else if let Some(problem) = find_lost_majority(status) {
        problem.message
    } else if *replica_count == 0 && status.peers.iter().any(|peer| !peer.is_reachable) {
        "the node reaches no other node".to_owned()
    } else if voting_replica_count < replica_count {
        format!("{voting_replica_count} of {replica_count} replicas vote")
    } else {
        "the node is catching up".to_owned()
    })
}

async fn get_cluster_view(
    State(poller): State<Arc<ClusterPoller>>,
    Extension(token): Extension<BearerToken>,
) -> Result<impl IntoResponse, HttpError> {
    Ok(([(header::CONTENT_TYPE, "application/json")], poller.get_view_json(token).await?))
}

async fn get_range_view(
    State(poller): State<Arc<ClusterPoller>>,
    Extension(token): Extension<BearerToken>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, HttpError> {
    let usage = "the query must be key=TEXT in UTF-8, or id=RANGE_ID\n";
    let create_error = || (StatusCode::BAD_REQUEST, usage.to_owned());
    let json = match query.as_deref().and_then(|query| query.split_once('=')) {
        Some(("key", text)) => {
            let text = percent_encoding::percent_decode_str(text).decode_utf8();
            let text = text.map_err(|_| create_error())?;
            let mut matches =
                poller.select_from_state(|state| list_key_matches(state, &text), token).await?;
            join_all(matches.iter_mut().map(|found| poller.add_protocol_switch(&mut found.range)))
                .await;
            serde_json::to_vec(&matches)
        }
        Some(("id", digits)) => {
            let id = RangeId(digits.parse().map_err(|_| create_error())?);
            let mut range =
                poller.select_from_state(|state| find_range_view(state, id), token).await?;
            if let Some(range) = &mut range {
                poller.add_protocol_switch(range).await;
            }
            serde_json::to_vec(&range)
        }
        _ => return Err(create_error()),
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], json.map_err(create_internal_error)?))
}

/// Runs `read` on the core thread, and fails if that thread or its disk has stalled.
async fn read_node<R: Send + 'static>(
    context: &FrontendContext,
    read: impl FnOnce(&Node) -> R + Send + 'static,
) -> Result<R, HttpError> {
    context.node.call_with_timeout(read).await.ok_or_else(|| {
        let message = format!("the core thread or its disk did not answer in {CORE_TIMEOUT:?}\n");
        (StatusCode::SERVICE_UNAVAILABLE, message)
    })
}
