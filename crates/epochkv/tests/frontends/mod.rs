//! The Redis protocol and HTTP of a real node, tested over sockets.

mod http;
mod node;
mod resp;
mod resp_expiry;
mod resp_limits;
mod resp_prefixes;
mod resp_resend;
mod resp_script_retries;
mod resp_scripts;
mod resp_shutdown;
mod resp_transactions;
