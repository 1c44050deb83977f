//! The threads, sockets and timers around the I/O-free node.
//!
//! | Thread | Job |
//! |---|---|
//! | `core` | The node while it is busy |
//! | `log` | Writes and syncs the write-ahead log |
//! | `transport` | The peer sockets, while the core thread is busy |
//! | `executor` | Commands and reads on the state machines, while the core thread is busy |
//! | `prefaulter` | The page faults of a growing heap, while the core thread is busy |
//! | `snapshots` | Snapshot files and state digests |
//! | `resolver` | Host names of peers; absent if all addresses are numeric |
//! | the caller's | The frontends and signals, and the node and its peer sockets until it is busy |
//! | `frontend` | Some of the client connections, while the caller's thread is too slow for all |

mod client_memory;
mod cluster_record;
mod core_driver;
mod core_loop;
mod disk_monitor;
mod error;
mod executors;
mod handle;
mod large_writes;
mod listings;
mod log_writer;
pub mod machine_files;
mod memory_monitor;
mod memory_prefaulter;
mod memory_purger;
mod peer_sockets;
mod recovery_progress;
pub mod request_metrics;
mod request_queue;
mod responses;
mod schedule;
mod stall_expiry;
mod startup;
mod startup_monitor;
mod state_directories;
mod status_reads;
mod submitter;
mod thread_policy;
mod watches;

pub use client_memory::{
    Awaited, CONNECTION_ALLOWANCE, Charge, ClientMemory, MAX_HELD_PER_FREE, MemoryBudget,
    REQUEST_OVERHEAD,
};
pub use core_driver::record_connection_poll;
pub use error::ServerError;
pub use handle::{CORE_TIMEOUT, NodeHandle};
pub use responses::{ResponseReceiver, ResponseSink};
pub use startup::start_runtime;
pub use startup_monitor::StartupMonitor;
pub use submitter::Submitter;
pub use watches::NodeWatch;
