//! The crate's integration tests. They share one executable, so they run concurrently.

mod acceptor_copy;
mod burst_memory;
mod interactions;
mod offline_closing;
mod partial_component;
mod unverified_reports;
