//! The life of a node's process: listeners, start-up, signals and the handover.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use epochkv_frontend::{FrontendContext, FrontendThreads};
use epochkv_platform::config::ServerConfig;
use epochkv_platform::descriptor_budget::DescriptorBudget;
use epochkv_platform::machine;
use epochkv_platform::security::Credentials;
use epochkv_runtime::{NodeHandle, ServerError, StartupMonitor, start_runtime};
use epochkv_transport::{bind_listener, bind_peer_listener};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::signals::{SignalRequest, Signals, spawn_startup_step};

/// The time between two checks of the handover.
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The time for the last responses and frames to reach their sockets.
const LINGER_DURATION: Duration = Duration::from_millis(100);

/// The longest time for which a stop waits for a start that has erased the marker's stop record.
const START_COMPLETION_TIMEOUT: Duration = Duration::from_secs(20);

/// Runs a node until a signal or a failure. The caller must then exit the process, which ends the
/// node's threads; everything that the node has acknowledged is already synced.
///
/// The frontends start on the caller's Tokio runtime, which must have only one thread. The caller decides
/// whether to apply [`ServerConfig::check_security`].
pub async fn run_server(config: ServerConfig, mut signals: Signals) -> Result<(), ServerError> {
    let timeout = Duration::from_millis(config.runtime.shutdown_timeout_ms);
    let (resp_closed_sender, resp_closed) = oneshot::channel();
    let prepare = move || -> Result<_, ServerError> {
        Ok((Credentials::load(&config)?, Listeners::bind(&config)?, config))
    };
    let Some(prepared) = signals.run_startup_step(prepare).await? else { return Ok(()) };
    let (credentials, Listeners { grpc, resp, http, peer }, config) = prepared?;
    let tls = credentials.tls.clone();
    let monitor = StartupMonitor::default();
    let thread_monitor = monitor.clone();
    let recovery = spawn_startup_step(move || {
        start_runtime(&config, peer, tls, &thread_monitor).map(|runtime| (runtime, config))
    })?;
    tokio::pin!(recovery);
    let recovered = tokio::select! {
        biased;
        recovered = signals.wait_during_startup(&mut recovery) => recovered,
        error = monitor.wait_for_stall() => return Err(error),
        never = epochkv_http::serve_during_recovery(&http, credentials.tls.as_ref()) => match never {},
    };
    let Some(recovered) = recovered else {
        if monitor.try_cancel_start() {
            return Ok(());
        }
        let completion = tokio::time::timeout(START_COMPLETION_TIMEOUT, recovery);
        let Some(Ok(recovered)) = signals.wait_during_startup(completion).await else {
            tracing::warn!("the marker has no stop record, so a reboot makes the node unverified");
            return Ok(());
        };
        let ((_, failure), _) = recovered??;
        // Unless a thread has failed, this drops `failure`, which writes the stop record.
        return tokio::time::timeout(Duration::ZERO, failure).await.map_or(Ok(()), Err);
    };
    let ((node, failure), config) = recovered??;
    let context = create_context(&config, &credentials, node);
    let mut frontends = JoinSet::new();
    let serve_resp = epochkv_resp::serve(resp, context.clone());
    frontends.spawn(async move {
        serve_resp.await;
        let _ = resp_closed_sender.send(());
    });
    frontends.spawn(epochkv_grpc::serve(grpc, context.clone()));
    frontends.spawn(epochkv_http::serve(http, context.clone()));
    frontends.spawn(epochkv_frontend::health::run_checks(context.clone()));
    log_start(&config, &context);
    let handover = async {
        context.shutdown.cancelled().await;
        tokio::time::timeout(timeout, run_handover(&context, resp_closed)).await
    };
    tokio::pin!(failure, handover);
    loop {
        tokio::select! {
            error = &mut failure => return Err(error),
            Some(Err(_)) = frontends.join_next() => return Err(ServerError::ThreadPanicked("frontend")),
            result = &mut handover => {
                tracing::info!(is_handed_over = result.is_ok(), "stopping");
                return Ok(());
            }
            request = signals.receive_request() => match request {
                SignalRequest::Reload => credentials.reload(),
                SignalRequest::Stop if context.shutdown.is_cancelled() => return Ok(()),
                SignalRequest::Stop => {
                    tracing::info!("handing over; a second signal stops the node at once");
                    context.shutdown.cancel();
                }
            },
        }
    }
}

/// The node's sockets. Binding them before the recovery reports a wrong address at once.
struct Listeners {
    grpc: TcpListener,
    resp: TcpListener,
    http: TcpListener,
    peer: mio::net::TcpListener,
}

impl Listeners {
    fn bind(config: &ServerConfig) -> Result<Self, ServerError> {
        machine::raise_open_file_limit();
        let budget = DescriptorBudget::read_current();
        let (open_file_limit, max_count) =
            (budget.get_open_file_limit(), budget.get_max_client_count());
        if max_count < config.limits.max_connections {
            tracing::warn!(open_file_limit, "lowering limits.max_connections to {max_count}");
        }
        let bind_client = |address| TcpListener::from_std(bind_listener(address)?);
        let [grpc, resp, http, peer] = config.listen.get_fields();
        Ok(Self {
            grpc: bind_field(grpc, bind_client)?,
            resp: bind_field(resp, bind_client)?,
            http: bind_field(http, bind_client)?,
            peer: bind_field(peer, |address| bind_peer_listener(address, &config.runtime))?,
        })
    }
}

fn create_context(
    config: &ServerConfig,
    credentials: &Credentials,
    node: NodeHandle,
) -> FrontendContext {
    FrontendContext {
        cluster_name: config.cluster_name.as_str().into(),
        data_directory: config.data_directory.as_path().into(),
        node,
        threads: FrontendThreads::new(machine::get_core_count()),
        info: Arc::new(config.get_node_config().info),
        authenticator: credentials.authenticator.clone(),
        tls: credentials.tls.clone(),
        reloads: credentials.reloads.clone(),
        health: Arc::default(),
        http_port: config.listen.http.port(),
        limits: config.limits.clone(),
        allows_counters_without_id: config.allow_counters_without_id,
        requires_request_ids: config.require_request_ids,
        request_timeout: Duration::from_millis(config.settings.request_timeout_ms),
        max_data_bytes: config.settings.max_data_bytes,
        shutdown: CancellationToken::new(),
        handover_end: CancellationToken::new(),
    }
}

fn log_start(config: &ServerConfig, context: &FrontendContext) {
    tracing::info!(
        id = config.id.0,
        region = config.region,
        version = env!("CARGO_PKG_VERSION"),
        listen = ?config.listen,
        has_tls = context.tls.is_some(),
        has_tokens = context.authenticator.is_enabled(),
        has_fault_injection = config.fault_injection.is_some(),
        core_count = machine::get_core_count(),
        max_data_bytes = config.settings.max_data_bytes,
        "started"
    );
}

fn bind_field<T>(
    (field, address): (&'static str, SocketAddr),
    bind: impl FnOnce(SocketAddr) -> io::Result<T>,
) -> Result<T, ServerError> {
    bind(address).map_err(|cause| ServerError::Bind { field, address, cause })
}

async fn run_handover(context: &FrontendContext, resp_closed: oneshot::Receiver<()>) {
    let node = &context.node;
    node.call(|node| node.begin_handover()).await;
    while !node.call(|node| node.has_left_epochs()).await {
        tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
    }
    context.handover_end.cancel();
    while !node.call(|node| node.is_handed_over()).await {
        tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
    }
    // The exit resets the sockets. A Redis client that has read only some of a key's errors resends its writes out of order.
    let _ = resp_closed.await;
    tokio::time::sleep(LINGER_DURATION).await;
}
