//! The gRPC frontend: the data and admin services, reflection and the standard health service.
//!
//! Reflection and health need no token. Every failure of a call that had no effect is a
//! [`Refusal`], whose status carries the trailer that tells it from an unknown outcome.

mod access;
mod activity;
mod admin;
mod backup;
mod budget;
mod data;
mod health;
mod plaintext;
mod request_body;
mod requests;
mod stream;

use std::convert::Infallible;
use std::time::Duration;

use epochkv_client::proto::admin_server::AdminServer;
use epochkv_client::proto::key_value_server::KeyValueServer;
use epochkv_client::{Refusal, proto};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::service::Routes;
use tonic::{Code, Status};
use tonic_health::pb::health_server::HealthServer;

use self::access::Gate;
use self::activity::ActivityMonitor;
use self::budget::{ConnectionBudget, SharedReservation};
pub(super) use self::plaintext::refuse_plaintext_calls;
use self::request_body::{MessageMeter, MeteredBody};
use crate::{ClientConnection, FrontendContext, Interface};

/// The largest count of concurrent calls on one connection. Clients queue further calls.
const MAX_CALLS_PER_CONNECTION: u32 = 1024;
/// The HTTP/2 flow-control window, which bounds the unread input of a connection.
const CONNECTION_WINDOW_SIZE: u32 = 8 << 20;
/// Smaller than the connection's, so that one paused stream does not stop the other calls.
const STREAM_WINDOW_SIZE: u32 = 4 << 20;
const MAX_FRAME_SIZE: u32 = 1 << 20;
/// The time between pings to a silent client, and the time that it has to answer one.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);

/// Serves gRPC on `listener` until the shutdown.
pub async fn serve(listener: TcpListener, context: FrontendContext) {
    let (routes, shutdown) = (create_routes(&context), context.shutdown.clone());
    let max_message_size = context.limits.max_message_bytes;
    let authenticator = context.authenticator.clone();
    let serve = move |connection, _, activity| {
        let monitor = ActivityMonitor::new(activity, authenticator.clone());
        // A connection that is opened during the handover stays open, for health checks.
        let shutdown = if shutdown.is_cancelled() { <_>::default() } else { shutdown.clone() };
        serve_connection(connection, routes.clone(), max_message_size, shutdown, monitor)
    };
    context.accept_connections(listener, Interface::Grpc, serve).await;
}

fn create_routes(context: &FrontendContext) -> Routes {
    let max_size = context.limits.max_message_bytes;
    let gate = Gate::new(context.clone());
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(proto::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let data = KeyValueServer::new(data::DataService { gate: gate.clone() });
    let admin = AdminServer::new(admin::AdminService::new(gate));
    Routes::new(data.max_decoding_message_size(max_size))
        .add_service(admin.max_decoding_message_size(max_size))
        .add_service(HealthServer::new(health::HealthService { context: context.clone() }))
        .add_service(configure_reflection().build_v1().expect("the descriptors are built in"))
        .add_service(configure_reflection().build_v1alpha().expect("the descriptors are built in"))
        .prepare()
}

async fn serve_connection(
    socket: ClientConnection,
    routes: Routes,
    max_message_size: usize,
    shutdown: CancellationToken,
    monitor: ActivityMonitor,
) {
    let socket = monitor.watch_preface(socket);
    let budget = ConnectionBudget::default();
    let service = hyper::service::service_fn(move |mut request: http::Request<Incoming>| {
        monitor.record_call(request.headers());
        request.extensions_mut().insert(budget.clone());
        let meter = MessageMeter::new(budget.buffer_bytes.clone(), max_message_size);
        let response = routes.clone().call(request.map(|body| MeteredBody { body, meter }));
        async move { Ok::<_, Infallible>(finish_response(response.await?)) }
    });
    let connection = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .initial_connection_window_size(CONNECTION_WINDOW_SIZE)
        .initial_stream_window_size(STREAM_WINDOW_SIZE)
        .max_frame_size(MAX_FRAME_SIZE)
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_INTERVAL)
        .serve_connection(TokioIo::new(socket), service);
    let mut connection = std::pin::pin!(connection);
    let result = match shutdown.run_until_cancelled(connection.as_mut()).await {
        Some(result) => result,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "gRPC connection failed");
    }
}

/// Keeps a response's reservation until its body is sent, and marks an oversized request as refused.
fn finish_response(mut response: http::Response<Body>) -> http::Response<Body> {
    if let Some(reservation) = response.extensions_mut().remove::<SharedReservation>() {
        let hold_reservation = move |frame| {
            let _ = &reservation;
            frame
        };
        return response.map(|body| Body::new(body.map_frame(hold_reservation)));
    }
    match Status::from_header_map(response.headers()) {
        Some(status) if status.code() == Code::OutOfRange => convert_size_error(status).into_http(),
        Some(status) if status.code() == Code::Unimplemented => mark_refused(response),
        _ => response,
    }
}

/// Marks a call with an unknown method or compression as having had no effect. The status code stays.
fn mark_refused(mut response: http::Response<Body>) -> http::Response<Body> {
    let reason = http::HeaderValue::from_static(proto::RefusalReason::Invalid.as_str_name());
    response.headers_mut().insert(proto::REFUSAL_METADATA_KEY, reason);
    response
}

/// Rewrites the status with which tonic rejects a message above the size limit.
fn convert_size_error(status: Status) -> Status {
    if status.code() != Code::OutOfRange {
        return status;
    }
    Refusal::invalid(format!("the message exceeds max_message_bytes ({})", status.message())).into()
}
