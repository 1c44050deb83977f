//! The crate's integration tests. They share one executable, so they run concurrently.

mod formats;
mod recorded_backup;
