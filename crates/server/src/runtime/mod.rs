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
mod clock;
mod cluster_record;
mod core_driver;
mod core_loop;
mod disk_monitor;
mod executors;
mod faults;
mod handle;
mod large_writes;
mod listings;
mod log_writer;
pub(crate) mod machine_files;
mod memory_prefaulter;
mod memory_purger;
mod peer_sockets;
mod responses;
mod schedule;
mod stall_expiry;
mod startup;
mod state_directories;
mod status_reads;
mod submitter;
mod thread_policy;
mod transport;

pub use client_memory::{
    Awaited, CONNECTION_ALLOWANCE, Charge, ClientMemory, MemoryBudget, REQUEST_OVERHEAD,
};
pub(crate) use clock::{get_monotonic_us, get_thread_cpu_us};
pub(crate) use core_driver::record_connection_poll;
pub use faults::{FaultInjector, FaultRules};
pub use handle::NodeHandle;
pub use responses::{ResponseReceiver, ResponseSink};
pub(crate) use startup::start_runtime;
pub(crate) use submitter::Submitter;
pub use transport::{PacketCounts, TransportCounters};
pub(crate) use transport::{bind_listener, bind_peer_listener};
