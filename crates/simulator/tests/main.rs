//! The crate's integration tests. They share one executable, so they run concurrently.

mod failure_detection;
mod overload;
mod regressions;
mod seeds;
mod sustained_overload;
