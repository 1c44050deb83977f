//! The crate's integration tests. They share one executable, so they run concurrently.

mod address_changes;
mod cluster_choice;
mod durability;
mod last_copies;
mod malformed_frames;
mod module_graph;
mod recorded_files;
