//! The client protocols. Each exports `serve(listener, context)`, and all share [`FrontendThreads`].

mod accept;
mod charged_body;
mod connection_table;
pub mod grpc;
pub mod http;
pub(crate) mod listing_budget;
mod read_ahead;
pub mod resp;
mod threads;
mod tls_socket;

pub use connection_table::ConnectionActivity;
pub use threads::{FrontendThreads, Placement};
pub use tls_socket::TlsSocket;
