//! The load generator: a few workers per region, each with its own thread, client and history.
//!
//! `arrivals` draws requests, `pacer` releases them on time, `session` submits them, `recording` keeps their answers, and
//! `bulk` is the closed loop of the load and the final reads.

mod arrivals;
mod bulk;
mod holds;
mod keys;
mod pacer;
mod recording;
mod session;
mod transactions;
mod worker;

use std::sync::atomic::AtomicU64;
use std::time::{Instant, SystemTime};

use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::bulk::{list_final_reads, load_keys, read_keys};
use self::keys::KeyStates;
pub(crate) use self::pacer::play_phases;
pub(crate) use self::worker::{Worker, WorkerSlot};
use crate::Workload;

/// What all workers share.
pub(crate) struct Context {
    pub(crate) workload: Workload,
    /// The cluster's regions.
    pub(crate) regions: Vec<String>,
    /// [`crate::Target::is_checkable`].
    pub(crate) is_checkable: bool,
    /// The count of keys that the load and the final reads have finished.
    pub(crate) bulk_done_count: AtomicU64,
    keys: Vec<KeyStates>,
    /// One reading of both clocks. Recorded times are Unix times that advance with the monotonic clock.
    clock_origin: (Instant, u64),
}

impl Context {
    pub(crate) fn new(workload: Workload, regions: Vec<String>, is_checkable: bool) -> Self {
        let keys = (0..workload.keysets.len())
            .map(|index| KeyStates::new(&workload, index, regions.len()))
            .collect();
        let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let clock_origin = (Instant::now(), unix_us);
        Self {
            workload,
            regions,
            is_checkable,
            bulk_done_count: AtomicU64::new(0),
            keys,
            clock_origin,
        }
    }

    fn convert_to_unix_us(&self, time: Instant) -> u64 {
        self.clock_origin.1 + time.saturating_duration_since(self.clock_origin.0).as_micros() as u64
    }
}

/// Derives an independent seed from several numbers.
fn derive_seed<const N: usize>(numbers: [u64; N]) -> u64 {
    xxh3_64(numbers.map(u64::to_le_bytes).as_flattened())
}
