//! The crate's integration tests. They share one executable, so they run concurrently.

mod acceptor_copy;
mod burst_memory;
mod dropped_frames;
mod interactions;
mod partial_component;
