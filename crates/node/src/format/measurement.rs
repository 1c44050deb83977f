//! Since cluster version 5: the [measured durations](crate::clock::durations) in the log and in a range's copy.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The IDs of a range's keys are adjacent.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MeasurementId {
    pub key: Bytes,
    /// The hash of the hold's ID, if the command extends a hold.
    pub extended_hold_hash: Option<u64>,
    /// The Unix time of the command's deadline.
    pub deadline_ms: u64,
}

impl MeasurementId {
    pub fn new(key: Bytes, extended_hold_id: Option<&[u8]>, deadline_ms: u64) -> Self {
        Self { key, extended_hold_hash: extended_hold_id.map(xxh3_64), deadline_ms }
    }
}

/// When a duration has certainly elapsed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum MeasurementEnd {
    /// This many milliseconds after the value is read.
    AfterMs(u64),
    /// At this Unix time, which a majority of the clocks has confirmed.
    AtUnixMs(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum MeasurementRecord {
    Saved {
        /// The sequence number of a measurement that ends [`MeasurementEnd::AfterMs`].
        number: u64,
        id: MeasurementId,
        end: MeasurementEnd,
        /// The Unix time of the end by this node's time at the start, which lags if its machine was just suspended.
        estimated_end_ms: Option<u64>,
    },
    /// The measurements up to this number are unnecessary, unless they have been saved again with a Unix time.
    Compared { last_number: u64 },
}
