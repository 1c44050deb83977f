//! How far ahead of its clock an origin stamps an attempt, so that the parts reach their proposers in time.
//!
//! The lead adds to the latency of every transaction, and a late part costs another attempt.

use epochkv_consensus::NodeId;
use rustc_hash::FxHashMap;

use crate::context::NodeContext;
use crate::format::MAX_LEAD_US;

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

#[derive(Debug)]
struct ArrivalDelays {
    /// Newest first.
    samples_us: [u32; SAMPLE_COUNT],
    lead_us: u32,
}

impl ArrivalDelays {
    fn new(delay_us: u32) -> Self {
        Self { samples_us: [delay_us; SAMPLE_COUNT], lead_us: delay_us + MARGIN_US }
    }

    fn record_delay(&mut self, delay_us: u32) {
        self.samples_us.rotate_right(1);
        self.samples_us[0] = delay_us.min(MAX_LEAD_US);
        let mut sorted_us = self.samples_us;
        sorted_us.sort_unstable();
        self.lead_us = sorted_us[SAMPLE_COUNT - 1 - OUTLIER_COUNT] + MARGIN_US;
    }
}

/// The measured delays to each proposer.
#[derive(Debug, Default)]
pub(super) struct LeadTable(FxHashMap<NodeId, ArrivalDelays>);

impl LeadTable {
    pub fn get_lead_us(&mut self, proposer: NodeId, context: &NodeContext) -> u32 {
        let delays = self
            .0
            .entry(proposer)
            .or_insert_with(|| ArrivalDelays::new(estimate_delay_us(proposer, context)));
        delays.lead_us
    }

    pub fn record_delay(&mut self, proposer: NodeId, delay_us: u32) {
        if let Some(delays) = self.0.get_mut(&proposer) {
            delays.record_delay(delay_us);
        }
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
    fn lead_ignores_single_pauses_and_follows_a_lasting_delay() {
        let mut delays = ArrivalDelays::new(INITIAL_DELAY_US);
        let mut record_delays = |count: usize, delay_us| {
            (0..count).for_each(|_| delays.record_delay(delay_us));
            delays.lead_us - MARGIN_US
        };
        assert_eq!(record_delays(OUTLIER_COUNT, 40_000), INITIAL_DELAY_US);
        assert_eq!(record_delays(1, 40_000), 40_000);
        assert_eq!(record_delays(SAMPLE_COUNT - OUTLIER_COUNT, 500), 500);
    }
}
