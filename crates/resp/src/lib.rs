//! The Redis protocol, versions 2 and 3.
//!
//! A connection's bytes pass through [`decoder`], [`session`] and [`pipeline`]. Pipelined commands
//! run concurrently across keys and in order on one key, and the replies keep the commands' order.
//! A command that Redis makes atomic across keys is one transaction, or is refused. It is never split.

mod arguments;
mod catalog;
mod command_queue;
mod connection;
mod cursors;
mod decoder;
mod expiry;
mod handshake;
mod inline;
mod input_deadline;
mod input_delay;
mod key_queue;
mod output;
mod pattern;
mod pipeline;
mod reads;
mod refused_commands;
mod reply;
mod resend_guard;
mod scan;
mod scripts;
mod session;
mod several_keys;
mod task;
mod transaction_builder;
mod transaction_task;
mod unresolved_ids;
mod writes;

use std::sync::Arc;

use epochkv_frontend::FrontendContext;
use epochkv_platform::Interface;
use tokio::net::TcpListener;
use tokio_util::task::TaskTracker;

/// What all Redis connections of a node share.
struct ListenerState {
    context: FrontendContext,
    cursors: cursors::CursorTable,
    client_ids: std::sync::atomic::AtomicI64,
    script_cache: scripts::ScriptCache,
    script_scheduler: Arc<scripts::Scheduler>,
}

impl ListenerState {
    fn new(context: FrontendContext) -> Self {
        Self {
            cursors: cursors::CursorTable::new(),
            client_ids: 1.into(),
            script_cache: scripts::ScriptCache::default(),
            script_scheduler: Arc::new(scripts::Scheduler::new(context.node.clone())),
            context,
        }
    }
}

/// Serves the Redis protocol on `listener` until the shutdown, and returns once its connections have closed.
pub async fn serve(listener: TcpListener, context: FrontendContext) {
    let listener_state = Arc::new(ListenerState::new(context.clone()));
    let connections = TaskTracker::new();
    let tracker = connections.clone();
    let serve_connection = move |stream, address: std::net::SocketAddr, activity| {
        let listener_state = listener_state.clone();
        let placement = listener_state.context.threads.create_placement();
        let serve = async move {
            let budget = listener_state.context.node.get_memory_budget();
            let memory = budget.create_connection_account(address.ip());
            let connection =
                connection::serve_connection(stream, &listener_state, activity, &memory);
            if let Some(Err(error)) = memory.run_until_evicted(connection).await {
                tracing::debug!(%address, %error, "a Redis connection failed");
            }
        };
        tracker.track_future(async move { placement.run_task(serve).await })
    };
    context.accept_connections(listener, Interface::Resp, serve_connection).await;
    connections.close();
    connections.wait().await;
}
