//! Divides the connections of one interface among the clients, so that none can take them all.
//!
//! A client is an IP address with a role. It may hold [`MAX_HELD_PER_FREE`] times the slots that are still free, so one
//! client alone gets seven eighths of the limit, and the next one seven eighths of the rest. No open connection is closed
//! for another, because its writes would have unknown outcomes.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use epochkv_platform::Role;
use epochkv_runtime::MAX_HELD_PER_FREE;
use parking_lot::Mutex;

type Client = (IpAddr, Role);

#[derive(Default)]
struct Counts {
    /// The positive count of each client's slots.
    client_counts: HashMap<Client, usize>,
    total_count: usize,
}

/// The slots of the connections that have made a request. Clones share them.
#[derive(Clone, Default)]
pub struct ConnectionShares(Arc<Mutex<Counts>>);

impl ConnectionShares {
    /// Returns one of `max_count` slots, unless `client` already holds its share of them.
    pub fn acquire_slot(&self, client: Client, max_count: usize) -> Option<Slot> {
        let counts = &mut *self.0.lock();
        let held_count = counts.client_counts.get(&client).copied().unwrap_or(0);
        if held_count >= MAX_HELD_PER_FREE * max_count.saturating_sub(counts.total_count) {
            return None;
        }
        counts.client_counts.insert(client, held_count + 1);
        counts.total_count += 1;
        Some(Slot { shares: self.clone(), client })
    }
}

/// One connection's slot. Dropping it frees the slot.
pub struct Slot {
    shares: ConnectionShares,
    client: Client,
}

impl Drop for Slot {
    fn drop(&mut self) {
        let counts = &mut *self.shares.0.lock();
        counts.total_count -= 1;
        if let Some(held_count @ 2..) = counts.client_counts.remove(&self.client) {
            counts.client_counts.insert(self.client, held_count - 1);
        }
    }
}
