//! The limits on the memory that clients can make a node use. `docs/operate/memory.md` states the resulting bound.
//!
//! | Memory | Limited by |
//! |---|---|
//! | Keys, values, tombstones and request records | [`Capacity`] |
//! | Replicas that move to the node | `MoveBudget`, in `transfer` |
//! | Writes in flight, the log entries and link frames that repeat them | [`WriteBudget`] |
//! | The values and stored results that commands copy | Their reservations, in [`WriteBudget`], the proposer and the queues |
//! | The write-ahead log, on the disk | [`LogBacklogs`] |
//! | The values that one flush copies into responses and reports | [`ResponseBudget`] |
//!
//! Wherever clients or ranges share a budget, each may hold only less than what is still free (Choudhury and Hahne,
//! "Dynamic queue length thresholds", 1998). So a greedy one takes at most half, and leaves the rest to the others.

mod capacity;
mod log_backlog;
mod part_requirements;
mod reservations;
mod response_budget;
mod write_budget;

pub(crate) use self::capacity::{CATCH_UP_COST_BYTES, Capacity, Fullness};
pub(crate) use self::log_backlog::{CheckpointProgress, LogBacklogs};
pub(crate) use self::part_requirements::PartRequirements;
pub(crate) use self::reservations::{estimate_part_reservation, estimate_reservation};
pub(crate) use self::response_budget::{Recipient, ResponseBudget};
pub(crate) use self::write_budget::{WriteBudget, WriteCharge};

/// Requests and responses with keys and values up to this size are limited by their count, and never wait behind
/// larger ones.
pub const SMALL_PAYLOAD_BYTES: usize = 1 << 10;
