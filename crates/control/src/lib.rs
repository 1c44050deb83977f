//! The configuration log's state machine, placement and protocol policy.
//!
//! - [`ConfigState`] records every range's epochs, and approves splits, pins, verifications and moves.
//! - [`Directory`] is the part of that state which every node and client caches for routing.
//! - [`RangePolicy`] chooses one range's protocol, and [`LoadSampler`] the keys at which to split it.
//!
//! Everything is deterministic: time is an input, and there is no I/O and no randomness.

mod commands;
mod encoded_parts;
mod extension;
mod load;
mod placement;
mod policy;
mod state;

pub use commands::*;
pub use epochkv_api::{
    ClusterSummary, CommandTicket, ConfigAnswer, ConfigQuery, Genesis, HistoryEntry,
    OperatorCommand,
};
pub use epochkv_types::{
    ClusterVersion, Directory, DirectoryDelta, IntervalMap, NodeEntry, NodeInfo, NodeState, Route,
};
pub use extension::Extension;
pub use load::LoadSampler;
pub use policy::{
    Decision, Observation, PolicySettings, RangePolicy, RoundTrips, choose_coordinator,
    compute_promise_delay_us,
};
pub use state::{ConfigDecoder, ConfigState};
