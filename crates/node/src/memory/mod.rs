//! The limits on the memory that clients can make a node use. `docs/memory.md` derives the bound from them.
//!
//! | Memory | Limited by |
//! |---|---|
//! | Keys, values, tombstones and request records | [`Capacity`] |
//! | Replicas that move to the node | [`MoveBudget`] |
//! | Writes in flight, the log entries and link frames that repeat them | [`WriteBudget`] |
//! | The values that one flush copies into responses | [`ResponseBudget`] |
//!
//! Wherever clients or ranges share a budget, each may hold only less than what is still free (Choudhury and Hahne,
//! "Dynamic queue length thresholds", 1998). So a greedy one takes at most half, and leaves the rest to the others.

mod admission;
mod capacity;
mod move_budget;
mod response_budget;
mod write_budget;

pub(crate) use self::capacity::{Capacity, Fullness};
pub(crate) use self::move_budget::MoveBudget;
pub(crate) use self::response_budget::{Recipient, ResponseBudget};
pub(crate) use self::write_budget::{WriteBudget, WriteCharge};
use crate::Settings;

/// Requests and responses with keys and values up to this size are limited by their count, and never wait behind
/// larger ones.
pub const SMALL_PAYLOAD_BYTES: usize = 1 << 10;

/// The buffer budget of a node with a small `max_data_bytes`.
const MIN_BUFFER_BUDGET_BYTES: u64 = 64 << 20;
/// The least room for records above `max_data_bytes`.
const MIN_RESERVE_BYTES: u64 = 64 << 10;

impl Settings {
    /// Returns the size from which all limits on requests and responses in flight derive.
    pub fn get_buffer_budget_bytes(&self) -> usize {
        let bytes = (self.max_data_bytes / 8).max(MIN_BUFFER_BUDGET_BYTES);
        self.max_pending_bytes.saturating_mul(2).min(bytes as usize)
    }

    /// Returns the size of the large writes in flight at which further ones should wait. At twice this size the node
    /// refuses them.
    pub fn get_write_window_bytes(&self) -> usize {
        (self.get_buffer_budget_bytes() / 8).max(1)
    }

    /// Returns the room above `max_data_bytes` for the records of deletes, resolves and counter updates.
    pub fn get_reserve_bytes(&self) -> u64 {
        (self.max_data_bytes / 8).max(MIN_RESERVE_BYTES)
    }
}
