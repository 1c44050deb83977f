//! The time for new request IDs, which the cluster tells, so that this machine's clock may be wrong.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use crate::get_unix_ms;

#[derive(Clone, Copy)]
struct Reading {
    cluster_ms: u64,
    local_ms: u64,
    received_at: Instant,
}

/// Clones share the latest reading.
#[derive(Clone, Default)]
pub(crate) struct RequestClock(Arc<Mutex<Option<Reading>>>);

impl RequestClock {
    /// Stores the time that a node has just answered with, if it knew one.
    pub fn record_reading(&self, cluster_ms: Option<u64>) {
        if let Some(cluster_ms) = cluster_ms {
            let reading =
                Reading { cluster_ms, local_ms: get_unix_ms(), received_at: Instant::now() };
            *self.0.lock().expect("no holder of the lock panics") = Some(reading);
        }
    }

    /// Returns the Unix time for a new ID. Without a reading that is the local time.
    pub fn get_time_ms(&self) -> u64 {
        let (reading, local_ms) =
            (*self.0.lock().expect("no holder of the lock panics"), get_unix_ms());
        let Some(reading) = reading else { return local_ms };
        // The monotonic clock stops during a suspension, and the wall clock can go back. A time that is ahead is harmless up
        // to the limit of the nodes.
        const MAX_STEP_MS: u64 = 50 * 60_000;
        let monotonic_ms = reading.received_at.elapsed().as_millis() as u64;
        let wall_ms = local_ms.saturating_sub(reading.local_ms);
        reading.cluster_ms + wall_ms.clamp(monotonic_ms, monotonic_ms + MAX_STEP_MS)
    }
}
