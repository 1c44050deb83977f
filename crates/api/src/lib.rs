//! The typed messages between clients and nodes, and the plain values in them.
//!
//! The admin service carries each message as JSON, and a command line operates nodes of the previous release too. So
//! fields and variants keep their names, and a new field has a default. Nodes also forward [`ConfigQuery`],
//! [`ConfigAnswer`] and [`Refusal`] to each other in postcard, so these only gain variants, at the end.

mod clock_jumps;
mod command;
mod genesis;
mod health;
mod local_reads;
mod query;
mod recent_latency;
mod refusal;
mod status;
mod text;
mod watch;

pub use clock_jumps::ClockJumps;
pub use command::{CommandTicket, OperatorCommand};
pub use epochkv_types::*;
pub use genesis::{Genesis, InvalidGenesis};
pub use health::{Finding, Health, NodeHealth, Problem, ProblemKind};
pub use local_reads::{LocalReadStatus, ReadFallback};
pub use query::*;
pub use recent_latency::RecentLatency;
pub use refusal::Refusal;
pub use status::*;
pub use text::{format_count, format_nodes, join_items};
pub use watch::{WatchStatus, WatchTarget};
