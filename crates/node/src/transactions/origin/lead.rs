//! How far ahead of its clock an origin stamps an attempt, so that the parts reach their proposers in time.
//!
//! The lead adds to the latency of every transaction, and a late part costs another attempt.

use epochkv_consensus::NodeId;
use rustc_hash::FxHashMap;

use crate::context::NodeContext;
use crate::format::{MAX_LEAD_US, MIN_BUSY_DELAY_MS};

/// The assumed delay of a part within a region, until its proposer has reported.
const INITIAL_DELAY_US: u32 = 9_000;
/// The same for the cycle of a relay.
const RELAY_DELAY_US: u32 = 9_000;
/// What the lead adds to the measured delay. It covers the error of the protocol clocks.
const MARGIN_US: u32 = 2_000;
/// The reports that count. Each has the longest delay of one tick.
const SAMPLE_COUNT: usize = 16;
/// The longest reports that are ignored, so that one pause of a node does not delay every later transaction.
const OUTLIER_COUNT: usize = 2;
/// How long a report may raise the lead above the estimate. An overload must not outlast itself at a rarely used origin.
const SAMPLE_LIFETIME_US: u64 = 2_000_000;

#[derive(Debug)]
struct ArrivalDelays {
    /// The expiry time and the delay of each report, newest first.
    samples_us: [(u64, u32); SAMPLE_COUNT],
    /// That of the newest report.
    processing_delay_ms: u16,
    lead_us: u32,
    /// When `lead_us` must be computed again.
    expires_at_us: u64,
}

impl Default for ArrivalDelays {
    fn default() -> Self {
        Self {
            samples_us: [(0, MAX_LEAD_US); SAMPLE_COUNT],
            processing_delay_ms: 0,
            lead_us: 0,
            expires_at_us: 0,
        }
    }
}

impl ArrivalDelays {
    fn record_delay(&mut self, delay_us: u32, processing_delay_ms: u16, now_us: u64) {
        self.processing_delay_ms = processing_delay_ms;
        self.samples_us.rotate_right(1);
        self.samples_us[0] = (now_us + SAMPLE_LIFETIME_US, delay_us.min(MAX_LEAD_US));
        self.expires_at_us = 0;
    }

    fn get_lead_us(&mut self, estimate_delay_us: impl FnOnce() -> u32, now_us: u64) -> u32 {
        if now_us >= self.expires_at_us {
            let estimate_us = estimate_delay_us();
            let mut delays_us = self.samples_us.map(|(expires_at_us, delay_us)| {
                if now_us < expires_at_us { delay_us } else { delay_us.min(estimate_us) }
            });
            delays_us.sort_unstable();
            let is_busy =
                self.processing_delay_ms >= MIN_BUSY_DELAY_MS && now_us < self.samples_us[0].0;
            self.lead_us = match is_busy {
                true => delays_us[SAMPLE_COUNT - 1] + 1000 * u32::from(self.processing_delay_ms),
                false => delays_us[SAMPLE_COUNT - 1 - OUTLIER_COUNT] + MARGIN_US,
            };
            self.expires_at_us = now_us + SAMPLE_LIFETIME_US / 4;
        }
        self.lead_us
    }
}

/// The measured delays to each proposer.
#[derive(Debug, Default)]
pub(super) struct LeadTable(FxHashMap<NodeId, ArrivalDelays>);

impl LeadTable {
    pub fn get_lead_us(&mut self, proposer: NodeId, context: &NodeContext) -> u32 {
        let delays = self.0.entry(proposer).or_default();
        delays.get_lead_us(|| estimate_delay_us(proposer, context), context.get_time_us())
    }

    pub fn record_delay(
        &mut self,
        proposer: NodeId,
        delay_us: u32,
        processing_delay_ms: u16,
        now_us: u64,
    ) {
        self.0.entry(proposer).or_default().record_delay(delay_us, processing_delay_ms, now_us);
    }
}

fn estimate_delay_us(proposer: NodeId, context: &NodeContext) -> u32 {
    if proposer == context.get_own_id() {
        return 0;
    }
    let (_, round_trip_us) = context.get_distance(proposer);
    let is_relayed = context.select_next_hop(proposer, 0) != Some(proposer);
    let transit_us =
        if round_trip_us == u32::MAX { 0 } else { (round_trip_us / 2).min(MAX_LEAD_US) };
    INITIAL_DELAY_US + RELAY_DELAY_US * u32::from(is_relayed) + transit_us
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lead_ignores_single_pauses_and_follows_a_lasting_delay_until_it_is_outdated() {
        let mut delays = ArrivalDelays::default();
        let mut record_delays = |count: usize, delay_us, now_us| {
            (0..count).for_each(|_| delays.record_delay(delay_us, 0, now_us));
            delays.get_lead_us(|| INITIAL_DELAY_US, now_us) - MARGIN_US
        };
        assert_eq!(record_delays(OUTLIER_COUNT, 40_000, 1), INITIAL_DELAY_US);
        assert_eq!(record_delays(1, 40_000, 1), 40_000);
        assert_eq!(record_delays(0, 0, 1 + SAMPLE_LIFETIME_US), INITIAL_DELAY_US);
        assert_eq!(record_delays(SAMPLE_COUNT - OUTLIER_COUNT, 500, 1 + SAMPLE_LIFETIME_US), 500);
    }
}
