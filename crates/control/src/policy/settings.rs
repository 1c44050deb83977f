//! The tunable parameters of the policy.

use epochkv_consensus::{Epoch, RangeId, may_use_streams};
use serde::{Deserialize, Serialize};

/// The parameters of protocol selection and of splitting by load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicySettings {
    /// Whether the policy may choose timestamp order without a pin. It lowers the write latency of hot keys from a
    /// leader's to near the majority round trip, and makes the range wait for its slowest proposer.
    pub allows_timestamp_order: bool,
    /// Whether a range that several regions write prefers timestamp order before any conflict, so that a burst of
    /// conflicts needs no switch. Turn it off where failures matter more than such bursts: in dependency order a
    /// failure delays fewer requests. See `journal/policy-cost-model.md`.
    pub anticipates_conflicts: bool,
    /// Whether improvements use the round-trip window, the accumulated gain and the dwell time.
    /// Turn it off only to measure what it prevents.
    pub has_damping: bool,
    /// A switch costs as much as one extra majority round trip on every request for this time. A higher value makes
    /// improvements slower.
    pub switch_cost_ms: u32,
    /// The predicted gain, as a share of the current cost, below which a range does not switch. A gain below 1 ms never counts.
    pub min_gain_percent: f32,
    /// The surcharge on the cost of timestamp order, for stalling on the failure of any proposer.
    pub timestamp_surcharge_percent: f32,
    /// The share of conflicting writes above which a range escapes from dependency order.
    pub escape_conflict_percent: f32,
    /// The shortest time between a switch by the policy and the next improvement. It doubles with each reversal.
    pub min_dwell_ms: u32,
    /// The write rate above which a range is split by load. 0 turns that off.
    pub split_writes_per_s: u32,
    /// Whether the node has `reads = "bounded-clock"`. Ranges without a pin then stay in timestamp order with every member
    /// proposing, which alone reads locally. The state of the clocks plays no part, so the loss of a bound causes no switch.
    #[serde(skip)]
    pub has_local_reads: bool,
}

impl PolicySettings {
    /// Returns whether `epoch` must switch before it can read locally, also without requests.
    pub fn needs_timestamp_order(&self, epoch: &Epoch) -> bool {
        self.has_local_reads
            && epoch.range != RangeId::CONFIGURATION
            && epoch.pin.is_none()
            && !may_use_streams(epoch)
    }
}

impl Default for PolicySettings {
    fn default() -> Self {
        Self {
            allows_timestamp_order: true,
            anticipates_conflicts: true,
            has_damping: true,
            switch_cost_ms: 900,
            min_gain_percent: 1.5,
            timestamp_surcharge_percent: 4.0,
            escape_conflict_percent: 3.0,
            min_dwell_ms: 5_000,
            split_writes_per_s: 5_000,
            has_local_reads: false,
        }
    }
}
