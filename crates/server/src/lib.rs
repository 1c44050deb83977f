//! Runs a node on threads, sockets and a disk, and serves its clients.
//!
//! - [`runtime`] drives the I/O-free node and connects it to its peers and its disk.
//! - [`frontend`] holds the client protocols, which reach the node through a [`NodeHandle`].
//! - [`security`] holds tokens, roles and TLS.

pub mod config;
mod context;
mod control_group;
mod descriptor_budget;
pub mod frontend;
mod health;
pub mod machine;
pub mod request_metrics;
pub mod runtime;
pub mod security;
mod server;
mod signals;

pub use context::{ClientConnection, FrontendContext, Interface, Limits};
pub use runtime::{FaultInjector, FaultRules, NodeHandle, ResponseReceiver, ResponseSink};
pub use security::{AccessError, Authenticator, Role};
pub use server::{ServerError, run_server};
pub use signals::Signals;
