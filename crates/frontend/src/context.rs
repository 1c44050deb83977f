//! What the frontends share: the node, credentials and limits.

use std::sync::Arc;

use epochkv_control::NodeInfo;
use epochkv_platform::Limits;
use epochkv_platform::security::{Authenticator, ReloadHistory, Tls};
use epochkv_runtime::NodeHandle;
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use crate::FrontendThreads;
use crate::health::LatestHealth;

/// An accepted connection, after its TLS handshake. It is `AsyncRead + AsyncWrite + Unpin + Send`,
/// and must be flushed after writing.
pub type ClientConnection = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// What a frontend needs to serve clients.
#[derive(Clone)]
pub struct FrontendContext {
    /// The node.
    pub node: NodeHandle,
    /// The threads that serve the connections.
    pub threads: FrontendThreads,
    /// The configured `cluster_name`.
    pub cluster_name: Arc<str>,
    /// The node's location and addresses.
    pub info: Arc<NodeInfo>,
    /// The path of the data directory.
    pub data_directory: Arc<std::path::Path>,
    /// Maps tokens to roles.
    pub authenticator: Authenticator,
    /// `None` if clients connect without TLS.
    pub tls: Option<Tls>,
    /// The outcomes of the credentials' reloads.
    pub reloads: Arc<ReloadHistory>,
    /// The result of the node's latest check of itself.
    pub health: Arc<LatestHealth>,
    /// The port of the HTTP listener.
    pub http_port: u16,
    /// The limits on clients.
    pub limits: Limits,
    /// Whether the Redis protocol accepts a counter update outside `ONCE`.
    pub allows_counters_without_id: bool,
    /// Whether a write without a request ID is refused.
    pub requires_request_ids: bool,
    /// The configured `request_timeout_ms`.
    pub request_timeout: std::time::Duration,
    /// The size of the stored data above which the node refuses growth. Metrics report it.
    pub max_data_bytes: u64,
    /// Cancelled on SIGTERM. The process serves for a short time afterwards, so a frontend should
    /// report "not ready", finish the requests in flight and tell its clients to use another node.
    pub shutdown: CancellationToken,
    /// Cancelled after `shutdown`, once the node has left its epochs. It then only finishes the requests in flight.
    pub handover_end: CancellationToken,
}

#[cfg(feature = "test-support")]
impl FrontendContext {
    /// Returns a context with default limits, whose node answers no request.
    pub fn create_without_core() -> Self {
        Self {
            cluster_name: "test".into(),
            data_directory: std::path::Path::new("data").into(),
            node: NodeHandle::create_without_core(),
            threads: FrontendThreads::new(1),
            info: Arc::new(NodeInfo {
                id: epochkv_consensus::NodeId(1),
                region: String::new(),
                host: String::new(),
                peer_address: String::new(),
                grpc_address: String::new(),
            }),
            authenticator: Default::default(),
            tls: None,
            reloads: Arc::default(),
            health: Arc::default(),
            http_port: 0,
            limits: Default::default(),
            allows_counters_without_id: false,
            requires_request_ids: false,
            request_timeout: std::time::Duration::from_millis(
                epochkv_node::Settings::default().request_timeout_ms,
            ),
            max_data_bytes: 0,
            shutdown: Default::default(),
            handover_end: Default::default(),
        }
    }
}
