//! The deterministic, I/O-free node.
//!
//! A [`Node`] takes frames, requests and the time, and gives [`Outputs`] per [`Node::flush`]. The server and the simulator
//! drive the same code. They sync each [`Batch`] while the node keeps running, and return it through [`Node::finish_sync`].
//! Whatever depends on its records stays in the node or in the batch until then.
//!
//! A module uses only modules of later rows, or of its own row without a cycle. `tests/module_graph.rs` rejects cycles.
//!
//! | Module | Job |
//! |---|---|
//! | `node` | Owns the parts, and calls them in order |
//! | `watches` | `Watches` serves the watches of clients, and sends the replicas' changes to those of any node |
//! | `expiry` | `Expiry` assigns deadlines, runs the requests on holds, and ends overdue keys and holds |
//! | `transactions` | `Transactions` runs attempts across ranges, answers from the views of queues, and settles them |
//! | `execution` | Runs the released commands and reads, and answers their requests |
//! | `requests` | `RequestRouter` admits, routes, forwards, answers and times out requests |
//! | `configuration` | `ConfigurationClient` spreads the directory, records epochs and leads the configuration log |
//! | `transfer` | `CatchUps` and `Donor` copy state to replicas that are behind |
//! | `durability` | Recovery, trust levels, and the `Checkpointer` |
//! | `admission` | `Admission` has the rules for overload |
//! | `detection` | `FailureDetector` suspects a failed peer early, and finds out whether this node is slow |
//! | `background_budget` | Limits the work on ranges that no request waits for |
//! | `range` | `RangeTable` holds the replicas, each with its role, its supervision and its policy |
//! | `context` | `NodeContext` has the facts that every part reads, and the services of the next six rows |
//! | `backoff` | Lengthens the timeouts while nodes are short of CPU time |
//! | `outbox`, `batch`, `job`, `log_buffer`, `events` | What the parts produce: for the runtime, the log and each other |
//! | `clock::wall_clock`, `memory` | The trusted Unix time, and the limits on data, writes in flight and responses |
//! | `proposal_streams` | `ProposalStreams` votes for all ranges at once, and finds the ranges that are due |
//! | `overlay` | The neighbors through which a node reaches those with which it shares no range |
//! | `network` | `Links`: gap-free channels, failure detection, gossip, and the readings of `clock::protocol_clock` and `clock::second_clock` |
//! | `state_machine` | The payloads of commands, and their effect |
//! | `format` | Frames, log records and snapshots, and the cluster version that each needs |
//! | `api`, `config`, `status` | The types of the public interface |

mod admission;
mod api;
mod background_budget;
mod backoff;
mod batch;
mod clock;
mod cluster_choice;
mod config;
mod configuration;
mod context;
mod detection;
mod durability;
mod encoding;
mod events;
mod execution;
mod execution_task;
mod expiry;
mod flat_intervals;
mod format;
mod job;
mod log_buffer;
mod memory;
mod network;
mod node;
mod outbox;
mod overlay;
mod proposal_streams;
mod range;
mod range_copy;
mod requests;
mod state_events;
mod state_machine;
mod transactions;
mod transfer;
mod watches;

pub use admission::{Cycle, FairQueue, Intake};
pub use api::*;
pub use batch::{Batch, Outputs, SyncedBatch};
pub use clock::bounded_clock::{ClockBound, ClockInterval, MAX_CLOCK_ERROR_US};
pub use clock::second_clock::SIMULATED_HOST_PREFIX;
pub use cluster_choice::{check_first_installation, check_genesis_seeds, describe_orphaned_data};
pub use config::*;
pub use durability::{
    DirectorySurvey, HistoryConflict, OpenError, PositionFiles, PositionRecorder, RecoveryStep,
    SalvageDescription, SalvagePlan, SalvageStep, SalvagedRange, SnapshotWorker, Storage,
    find_history_conflict, run_salvage, salvage_directories,
};
pub use epochkv_api::{
    DuplicateProcess, LocalReadStatus, NodeStatus, PeerStatus, ReadFallback, Refusal, ReplicaState,
    ReplicaStatus, StateDigest, WatchTarget,
};
pub use epochkv_control::ClusterVersion;
pub use execution::Parallelism;
pub use execution_task::ExecutionTask;
pub use format::{FrameError, PauseAction};
pub use job::{Job, JobResult};
pub use memory::SMALL_PAYLOAD_BYTES;
pub use node::{Node, open_node, open_node_with_position_files};
pub use range_copy::{CopyRequest, RangeCopy};
pub use watches::{
    WATCH_HEARTBEAT_INTERVAL, WatchCommand, WatchError, WatchRequest, WatchResult, WatchUpdate,
};
