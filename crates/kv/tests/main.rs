//! The crate's integration tests. They share one executable, so they run concurrently.

mod condition_digests;
mod delta_memory;
mod examples;
mod id_removal;
mod lost_records;
mod malformed_input;
mod model;
mod removal_trace;
mod retention;
mod timed_commands;
mod transactions;
