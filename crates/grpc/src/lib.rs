//! The gRPC frontend: the data and admin services, reflection and the standard health service.
//!
//! Reflection and health need no token. Every failure of a call that had no effect is a
//! [`Refusal`], whose status carries the trailer that tells it from an unknown outcome.

mod access;
mod activity;
mod admin;
mod backup;
mod budget;
mod call_input;
mod copy_encoder;
mod data;
mod deadline;
mod health;
mod http2;
mod operator_log;
mod protocol_checks;
mod request_body;
mod requests;
mod scan_queue;
mod stream;
mod upload_progress;
mod watch;
mod yielding_socket;

use std::time::Duration;

use epochkv_client::proto::admin_server::AdminServer;
use epochkv_client::proto::key_value_server::KeyValueServer;
use epochkv_client::{Refusal, proto};
use epochkv_frontend::charged_body::charge_frame;
use epochkv_frontend::{ClientConnection, FrontendContext, Placement};
use epochkv_platform::Interface;
use futures::TryFutureExt;
use http_body_util::BodyExt;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;

use self::access::Gate;
use self::activity::ActivityMonitor;
use self::budget::{CallMemory, ConnectionBudget};
use self::call_input::CallInput;
use self::operator_log::OperatorLog;
use self::request_body::{MessageReader, MeteredBody};
use self::yielding_socket::YieldingSocket;

/// The start of the paths of the `Admin` service.
const ADMIN_PATH_PREFIX: &str = "/epochkv.v1.Admin/";
/// The largest count of concurrent calls on one connection. Clients queue further calls.
const MAX_CALLS_PER_CONNECTION: u32 = 1024;
/// The HTTP/2 flow-control window, which bounds the unread input of a connection.
const CONNECTION_WINDOW_SIZE: u32 = 8 << 20;
/// Smaller than the connection's, so that one paused stream does not stop the other calls.
const STREAM_WINDOW_SIZE: u32 = 4 << 20;
/// Each connection keeps a read buffer of this size.
const MAX_FRAME_SIZE: u32 = 64 << 10;
/// The time between pings to a silent client, and the time that it has to answer one.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);

/// Serves gRPC on `listener` until the end of the handover.
pub async fn serve(listener: TcpListener, context: FrontendContext) {
    let (gate, shutdown) = (Gate::new(context.clone()), context.shutdown.clone());
    let routes = create_routes(gate.clone());
    let authenticator = context.authenticator.clone();
    let serve = move |connection, address: std::net::SocketAddr, activity| {
        let monitor = ActivityMonitor::new(activity, authenticator.clone());
        // A generated client answers GOAWAY by connecting to the same address, and only a failed connection moves it
        // to another. So a connection that is opened during the handover is served until the listener closes.
        let shutdown =
            if shutdown.is_cancelled() { &gate.context.handover_end } else { &shutdown }.clone();
        let placement = gate.context.threads.create_placement();
        let serve = serve_connection(
            connection,
            routes.clone(),
            gate.clone(),
            shutdown,
            monitor,
            OperatorLog::new(authenticator.clone(), address),
            gate.context.node.get_memory_budget().create_connection_account(address.ip()),
            placement.clone(),
        );
        async move { placement.run_task(serve).await }
    };
    context.accept_connections(listener, Interface::Grpc, serve).await;
}

fn create_routes(gate: Gate) -> Routes {
    let context = FrontendContext::clone(&gate.context);
    let max_size = context.limits.max_message_bytes;
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(proto::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let data = KeyValueServer::new(data::DataService {
        gate: gate.clone(),
        watch_bytes: Default::default(),
    });
    let admin = AdminServer::new(admin::AdminService::new(gate));
    Routes::new(data.max_decoding_message_size(max_size))
        .add_service(admin.max_decoding_message_size(max_size))
        .add_service(HealthServer::new(health::HealthService { context }))
        .add_service(configure_reflection().build_v1().expect("the descriptors are built in"))
        .add_service(configure_reflection().build_v1alpha().expect("the descriptors are built in"))
        .prepare()
}

#[expect(clippy::too_many_arguments)]
async fn serve_connection(
    socket: ClientConnection,
    routes: Routes,
    gate: Gate,
    shutdown: CancellationToken,
    monitor: ActivityMonitor,
    operator_log: OperatorLog,
    memory: epochkv_runtime::ClientMemory,
    placement: Placement,
) {
    let socket = YieldingSocket::new(monitor.watch_preface(socket));
    let budget = ConnectionBudget::new(memory.clone());
    let shutdown = shutdown.child_token();
    let run_connection =
        http2::serve_calls(socket, placement.clone(), shutdown.clone(), move |mut request| {
            let admission =
                monitor.record_call(request.headers()).inspect_err(|_| shutdown.cancel());
            if request.uri().path().starts_with(ADMIN_PATH_PREFIX)
                || request.uri().path() == stream::EXECUTE_PATH
            {
                request.extensions_mut().insert(operator_log.clone());
            }
            let response = serve_call(
                request,
                routes.clone(),
                gate.clone(),
                budget.clone(),
                placement.clone(),
            );
            let response = futures::future::ready(admission).and_then(|()| response);
            response.unwrap_or_else(|refusal| Status::from(refusal).into_http())
        });
    if let Some(Err(error)) = memory.run_until_evicted(run_connection).await {
        tracing::debug!(%error, "gRPC connection failed");
    }
}

/// Serves one call, and charges its messages and its response to the connection.
async fn serve_call(
    mut request: http::Request<CallInput>,
    mut routes: Routes,
    gate: Gate,
    budget: ConnectionBudget,
    placement: Placement,
) -> Result<http::Response<Body>, Refusal> {
    if let Some(response) = protocol_checks::reject_call(request.headers()) {
        return Ok(response);
    }
    let path = request.uri().path();
    if path == stream::EXECUTE_PATH {
        return stream::start_stream(gate, budget, placement, request).await;
    }
    // Reflection is the other service that stops reading a stream while its client does not read.
    let window_size = if path.starts_with("/grpc.reflection.") { STREAM_WINDOW_SIZE } else { 0 };
    let (is_watch, is_health_watch) = (path == watch::WATCH_PATH, path == health::WATCH_PATH);
    let call = CallMemory::new(budget.memory, window_size as usize)?;
    request.extensions_mut().insert(call.clone());
    let max_message_size = gate.context.limits.max_message_bytes;
    let request = request.map(|body| MeteredBody {
        reader: MessageReader::new(body, call.client.clone(), max_message_size),
        call: call.clone(),
    });
    let Ok(mut response) = routes.call(request).await;
    protocol_checks::mark_unreached_call(response.headers_mut());
    // A watch that has started counts in a budget of its own.
    let (client, call) = (call.client.clone(), (!is_watch).then_some(call));
    if is_watch {
        response.extensions_mut().insert(http2::ResetOnStall(client.clone()));
    }
    let charge_frame = move |frame| {
        match &call {
            // Between its responses it waits for the node, which is no stall of the client.
            Some(call) if is_health_watch => call.record_submission(),
            Some(call) => call.record_response(0),
            None => {}
        }
        charge_frame(frame, &client)
    };
    Ok(response.map(|body| Body::new(body.map_frame(charge_frame))))
}
