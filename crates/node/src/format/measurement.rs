//! Since cluster version 5: the [measured durations](crate::clock::durations) in the log and in a range's copy.

use bytes::Bytes;
use epochkv_kv::{MeasurementSummary, hash_hold_id};
use serde::{Deserialize, Serialize};

/// The IDs of a range's keys are adjacent. One with an empty key is that of a [`MeasurementSummary`].
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MeasurementId {
    pub key: Bytes,
    /// The hash of the hold's ID, if the command creates or extends a hold.
    pub extended_hold_hash: Option<u64>,
    /// The Unix time of the command's deadline.
    pub deadline_ms: u64,
}

impl MeasurementId {
    pub fn new(key: Bytes, extended_hold_id: Option<&[u8]>, deadline_ms: u64) -> Self {
        Self { key, extended_hold_hash: extended_hold_id.map(hash_hold_id), deadline_ms }
    }

    /// Returns the ID and the end that represent `summary`.
    pub fn encode_summary(summary: MeasurementSummary) -> (Self, MeasurementEnd) {
        let MeasurementSummary { start_ms, duration_ms, excess_ms } = summary;
        let id = Self {
            key: Bytes::new(),
            extended_hold_hash: Some(duration_ms),
            deadline_ms: start_ms,
        };
        (id, MeasurementEnd::AtUnixMs(start_ms + duration_ms + excess_ms))
    }

    /// Reverses [`Self::encode_summary`].
    pub fn decode_summary(&self, end: MeasurementEnd) -> Option<MeasurementSummary> {
        let duration_ms = self.extended_hold_hash.filter(|_| self.key.is_empty())?;
        let MeasurementEnd::AtUnixMs(end_ms) = end else { return None };
        let excess_ms = end_ms.saturating_sub(self.deadline_ms.saturating_add(duration_ms));
        Some(MeasurementSummary { start_ms: self.deadline_ms, duration_ms, excess_ms })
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
