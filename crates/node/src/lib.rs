//! The deterministic, I/O-free node.
//!
//! A [`Node`] takes frames, requests and the time, and gives [`Outputs`] per [`Node::flush`]. The server and the simulator
//! drive the same code. They sync each [`Batch`] while the node keeps running, and return it through [`Node::finish_sync`].
//! Whatever depends on its records stays in the node or in the batch until then.
//!
//! | Module | Job |
//! |---|---|
//! | `requests` | Admits, routes, forwards and times out requests |
//! | `range` | Runs one replica: its state machine, its switches and its policy |
//! | `network` | Gap-free links, failure detection, the protocol clock and the lease's second clock |
//! | `inbound`, `epoch_messages` | Dispatches the messages of peers, each consensus message to its epoch |
//! | `tick`, `transitions` | The periodic work, and the end of an epoch |
//! | `memory` | The limits on stored data, writes in flight and responses |
//! | `background_budget` | Limits the work on ranges that no request waits for |
//! | `transfer` | Copies state to replicas that are behind |
//! | `configuration` | The leader of the configuration log, and the spread of the directory |
//! | `durability` | Log records, snapshots and recovery |
//! | `version` | The cluster version, and the version that each message and record needs |

mod api;
mod background_budget;
mod batch;
mod cluster_choice;
mod config;
mod configuration;
mod context;
mod durability;
mod encoding;
mod events;
mod execution;
mod format;
mod job;
mod log_buffer;
mod memory;
mod network;
mod node;
mod outbox;
mod range;
mod range_copy;
mod requests;
mod state_machine;
mod transfer;
mod wall_clock;

pub use api::*;
pub use batch::{Batch, Outputs, SyncedBatch};
pub use cluster_choice::{check_genesis_seeds, describe_orphaned_data};
pub use config::*;
pub use durability::{
    OpenError, SalvageDescription, SalvagedDirectory, SalvagedRange, SnapshotWorker, Storage,
    salvage_directory,
};
pub use epochkv_api::{
    DuplicateProcess, NodeStatus, PeerStatus, Refusal, ReplicaState, ReplicaStatus, StateDigest,
};
pub use epochkv_control::ClusterVersion;
pub use format::FrameError;
pub use job::{Job, JobResult};
pub use memory::SMALL_PAYLOAD_BYTES;
pub use network::SIMULATED_HOST_PREFIX;
pub use node::{Node, open_node};
pub use range_copy::RangeCopy;
