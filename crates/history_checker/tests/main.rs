//! The crate's integration tests. They share one executable, so they run concurrently.

mod porcupine;
mod transactions;
mod verdicts;
