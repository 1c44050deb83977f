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

pub use connection_table::ConnectionActivity;
pub use threads::{FrontendThreads, Placement};
