//! What the client protocols share: the node's context and health, listeners, threads and read-ahead.

pub mod accept;
pub mod charged_body;
mod connection_shares;
pub mod connection_table;
mod context;
pub mod health;
pub mod listing_budget;
mod plaintext;
pub mod read_ahead;
mod threads;

pub use connection_table::ConnectionActivity;
pub use context::{ClientConnection, FrontendContext};
pub use threads::{FrontendThreads, Placement};
