//! The crate's integration tests. They share one executable, so they run concurrently.

mod directory;
mod foreign_segments;
mod increments;
mod log;
mod page_cache;
mod snapshots;
