//! The client interfaces, and the limits that they enforce.

use serde::{Deserialize, Serialize};

/// The limits that every client interface enforces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The largest count of open connections on each client interface. A low open-file limit lowers it.
    pub max_connections: usize,
    /// The time after which a connection that has sent no complete message is closed.
    pub first_message_timeout_ms: u64,
    /// The largest count of requests on one connection whose response has not been sent. For Redis it counts the
    /// unanswered commands, and all waiting replies while a quarter of the client buffers is in use.
    pub max_requests_per_connection: usize,
    /// The largest count of requests in one gRPC batch.
    pub max_batch_requests: usize,
    /// The largest size of one gRPC message or Redis command.
    pub max_message_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 4_096,
            first_message_timeout_ms: 30_000,
            max_requests_per_connection: 32_768,
            max_batch_requests: 4_096,
            max_message_bytes: 8 << 20,
        }
    }
}

/// A client protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interface {
    /// gRPC.
    Grpc,
    /// The Redis protocol.
    Resp,
    /// Health checks, metrics and the dashboard.
    Http,
}
