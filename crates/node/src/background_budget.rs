//! Limits the work on ranges that no request waits for, so that recovery takes only the capacity that requests leave.
//! It also limits the unfinished switches of all ranges.
//!
//! See `journal/many-ranges.md`.

use epochkv_consensus::{EpochNumber, RangeId};

use crate::backoff::Backoff;
use crate::range::RangeTable;

/// The cost of visiting a replica, which is the unit of the other costs.
pub(crate) const VISIT_COST: i64 = 1;
/// The cost of comparing epochs with one member.
pub(crate) const QUERY_COST: i64 = 2;
/// The cost of a command that the replica itself proposes, such as an advance of the horizon.
pub(crate) const COMMAND_COST: i64 = 8;
/// The cost of a switch, for each of its successors.
pub(crate) const SUCCESSOR_COST: i64 = 16;

/// The shortest time between two slices of work.
const SLICE_INTERVAL_US: u64 = 10_000;
const COST_PER_SLICE: i64 = 512;
const MAX_BURST_COST: i64 = 2 * COST_PER_SLICE;
/// Between these processing delays, of this node or a peer, the rate falls in inverse proportion.
const MIN_DELAY_MS: u16 = 10;
const MAX_DELAY_MS: u16 = 160;
/// The count of this node's unfinished switches at which the slices stop, and at which urgent visits do.
const MAX_SWITCH_COUNT: usize = 512;
const MAX_URGENT_SWITCH_COUNT: usize = 2 * MAX_SWITCH_COUNT;
/// After this time an unfinished switch no longer counts, since it may lack a majority.
const SWITCH_TIMEOUT_US: u64 = 3_000_000;

/// Returns what `amount` of work is charged at `processing_delay_ms`.
pub(crate) fn scale_by_delay(amount: u64, processing_delay_ms: u16) -> u64 {
    amount * u64::from(processing_delay_ms.clamp(MIN_DELAY_MS, MAX_DELAY_MS))
        / u64::from(MIN_DELAY_MS)
}

#[derive(Debug)]
struct StartedSwitch {
    range: RangeId,
    epoch_number: EpochNumber,
    started_at_us: u64,
}

/// A token bucket of costs, and a window of switches.
#[derive(Debug, Default)]
pub(crate) struct BackgroundBudget {
    /// The spent part of [`MAX_BURST_COST`]. A wide split exceeds that, and the following slices wait.
    spent_cost: i64,
    refilled_at_us: u64,
    switches: Vec<StartedSwitch>,
}

impl BackgroundBudget {
    pub fn get_next_slice_us(&self) -> u64 {
        self.refilled_at_us + SLICE_INTERVAL_US
    }

    /// Adds the budget for the time since the last slice.
    pub fn begin_slice(&mut self, processing_delay_ms: u16, now_us: u64) {
        let elapsed_us = now_us - std::mem::replace(&mut self.refilled_at_us, now_us);
        let interval_us = scale_by_delay(SLICE_INTERVAL_US, processing_delay_ms);
        let refill_cost = elapsed_us as i64 * COST_PER_SLICE / interval_us as i64;
        self.spent_cost = (self.spent_cost - refill_cost).max(0);
    }

    pub fn remove_ended_switches(&mut self, ranges: &RangeTable, backoff: &Backoff, now_us: u64) {
        let timeout_us = backoff.scale_duration(SWITCH_TIMEOUT_US);
        self.switches.retain(|switch| {
            let range = ranges.find(switch.range);
            range.is_some_and(|range| range.data.epoch_number == switch.epoch_number)
                && now_us < switch.started_at_us + timeout_us
        });
    }

    pub fn has_capacity(&self, backoff: &Backoff) -> bool {
        self.spent_cost < MAX_BURST_COST
            && self.switches.len() < backoff.scale_limit(MAX_SWITCH_COUNT)
    }

    pub fn admits_urgent_visit(&self, backoff: &Backoff) -> bool {
        self.switches.len() < backoff.scale_limit(MAX_URGENT_SWITCH_COUNT)
    }

    pub fn charge_cost(&mut self, cost: i64) {
        self.spent_cost += cost;
    }

    /// Records a switch from `epoch_number` that this node has started.
    pub fn record_switch(&mut self, range: RangeId, epoch_number: EpochNumber, now_us: u64) {
        self.switches.push(StartedSwitch { range, epoch_number, started_at_us: now_us });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the count of visits that the second second permits.
    fn count_visits(processing_delay_ms: u16) -> i64 {
        let (mut budget, backoff) = (BackgroundBudget::default(), Backoff::default());
        let run_slice = |index: u64| {
            budget.begin_slice(processing_delay_ms, index * SLICE_INTERVAL_US);
            let mut visit_count = 0;
            while budget.has_capacity(&backoff) {
                budget.charge_cost(VISIT_COST);
                visit_count += 1;
            }
            visit_count
        };
        (0..200).map(run_slice).collect::<Vec<_>>()[100..].iter().sum()
    }

    #[test]
    fn rate_falls_with_the_processing_delay_but_never_to_zero() {
        assert_eq!([0, 40, 5_000].map(count_visits), [51_200, 12_800, 3_200]);
    }
}
