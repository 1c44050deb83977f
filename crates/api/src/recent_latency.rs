//! The latency that a node has measured.

use serde::{Deserialize, Serialize};

/// The latency of the requests that one node answered in the last few seconds.
///
/// Each histogram lists pairs of a latency in microseconds, within 1%, and a count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentLatency {
    /// The time that the histograms cover.
    pub duration_us: u64,
    /// The histogram of the reads of one key.
    pub reads: Vec<(u64, u64)>,
    /// The histogram of the writes.
    pub writes: Vec<(u64, u64)>,
}
