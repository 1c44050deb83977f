//! The crate's integration tests. They share one executable, so they run concurrently.

mod cluster_identity;
mod dependencies;
mod large_answers;
mod load_balancer;
