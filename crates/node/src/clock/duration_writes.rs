//! Withholds the responses of the writes with a duration that were in flight when a suspension of this machine was detected.
//! `expiry/resumed_writes.rs` checks their deadlines, and releases them.

use bytes::Bytes;
use epochkv_consensus::Release;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Response;

pub(crate) type DurationKeys = SmallVec<[Bytes; 1]>;

#[derive(Debug)]
pub(crate) struct DurationWrite {
    pub keys: DurationKeys,
    pub started_at_us: u64,
}

#[derive(Debug)]
pub(crate) struct WithheldWrite {
    pub write: DurationWrite,
    pub response: Response,
    pub release: Release,
}

/// The clients' writes with a duration that have no response yet. Each response passes it.
#[derive(Debug, Default)]
pub(crate) struct DurationWrites {
    /// By call ID.
    in_flight: FxHashMap<u64, DurationWrite>,
    /// The monotonic time at which the latest suspension was detected.
    pub resumed_at_us: Option<u64>,
    /// The writes whose checks have not started yet, each with its call ID.
    pub withheld: Vec<(u64, WithheldWrite)>,
}

impl DurationWrites {
    #[inline]
    pub fn add_write(&mut self, call_id: u64, keys: DurationKeys, started_at_us: u64) {
        self.in_flight.insert(call_id, DurationWrite { keys, started_at_us });
    }

    /// Returns `response`, unless it acknowledges a deadline that may be early.
    #[inline]
    pub fn filter_response(
        &mut self,
        call_id: u64,
        response: Response,
        release: Release,
    ) -> Option<Response> {
        if !self.in_flight.is_empty()
            && let Some(write) = self.in_flight.remove(&call_id)
            && Some(write.started_at_us) <= self.resumed_at_us
            && !matches!(response, Response::Refused(_) | Response::Unknown)
        {
            self.withheld.push((call_id, WithheldWrite { write, response, release }));
            return None;
        }
        Some(response)
    }
}
