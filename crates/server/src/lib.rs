//! A node's process: starts the runtime and the client protocols, and handles signals.

mod server;
mod signals;

pub use server::run_server;
pub use signals::Signals;
