//! Delays improvements until they have paid for the switch, and for longer when a range reverses its decisions.

use epochkv_consensus::{Cause, Epoch, ProtocolKind};

use super::PolicySettings;
use super::demand::Demand;
use super::network::WINDOW_US;

/// A return to the previous protocol within this time is a reversal. Each such time without a switch forgives one.
const REVERSAL_WINDOW_US: u64 = 120_000_000;

/// Each such time without a switch forgives one repetition. It exceeds the longest dwell time, so that a range that
/// switches whenever it may stays at the maximum.
const REPETITION_WINDOW_US: u64 = 900_000_000;

/// A repetition doubles the dwell time at the same demand this often.
const REVERSALS_PER_REPETITION: u64 = 2;

/// The dwell time doubles at most this often.
const MAX_REVERSAL_COUNT: u64 = 4;

/// One comparison adds at most this share of the switch cost, so a single outlier causes no switch.
const MAX_GAIN_SHARE: f32 = 0.4;

/// The latest switch that the policy decided.
#[derive(Clone, Copy, Debug)]
struct Switch {
    time_us: u64,
    previous_protocol: ProtocolKind,
    demand: Demand,
    /// The decision preceded `time_us`, so it may not have seen a change that `demand` includes.
    lagging_demand: Demand,
    reversal_count: u64,
    /// The count of recent improvements that followed a switch at the same demand. Only the delays can have caused them.
    repetition_count: u64,
}

/// The state that keeps one range from oscillating. Every replica has it, so it survives a change of coordinator.
#[derive(Clone, Debug, Default)]
pub(super) struct Damping {
    protocol: Option<ProtocolKind>,
    last_switch: Option<Switch>,
    /// The integral over time of the gain per request, in milliseconds times seconds.
    accumulated_gain: f32,
}

impl Damping {
    /// Notes a change of protocol. Returns false if `epoch` keeps the protocol of its predecessor.
    pub fn record_epoch(
        &mut self,
        now_us: u64,
        epoch: &Epoch,
        demand: Demand,
        lagging_demand: Demand,
    ) -> bool {
        let previous = self.protocol.replace(epoch.protocol);
        let Some(previous_protocol) = previous.filter(|&previous| previous != epoch.protocol)
        else {
            return false;
        };
        self.accumulated_gain = 0.0;
        self.last_switch = matches!(epoch.cause, Cause::Improvement | Cause::Escape).then(|| {
            let reversal_count = self.last_switch.map_or(0, |last| {
                let forgiven_count = now_us.saturating_sub(last.time_us) / REVERSAL_WINDOW_US;
                let is_reversal = forgiven_count == 0 && last.previous_protocol == epoch.protocol;
                (last.reversal_count + u64::from(is_reversal))
                    .saturating_sub(forgiven_count)
                    .min(MAX_REVERSAL_COUNT)
            });
            let repeated = self.last_switch.filter(|last| !demand.differs_from(&last.demand));
            let repetition_count = repeated.map_or(0, |last| {
                let forgiven_count = now_us.saturating_sub(last.time_us) / REPETITION_WINDOW_US;
                (last.repetition_count + u64::from(epoch.cause == Cause::Improvement))
                    .saturating_sub(forgiven_count)
                    .min(MAX_REVERSAL_COUNT / REVERSALS_PER_REPETITION)
            });
            Switch {
                time_us: now_us,
                previous_protocol,
                demand,
                lagging_demand,
                reversal_count,
                repetition_count,
            }
        });
        true
    }

    /// Adds `gain_ms` per request for `duration_s`; a negative gain removes earlier ones. Returns whether the total
    /// has reached `switch_cost`, which is in milliseconds times seconds.
    pub fn accumulate_gain(&mut self, gain_ms: f32, duration_s: f32, switch_cost: f32) -> bool {
        let gain = (gain_ms * duration_s).min(switch_cost * MAX_GAIN_SHARE);
        self.accumulated_gain = (self.accumulated_gain + gain).clamp(0.0, switch_cost);
        gain_ms > 0.0 && self.accumulated_gain >= switch_cost
    }

    /// Returns whether the latest switch is too recent for another improvement.
    ///
    /// If the demand is as it was then, only the delays can have changed the ranking. The range then waits for a whole
    /// window of round trips, which a new coordinator has yet to collect. `has_demand_changed` gets the demand at
    /// that switch, and the lagging one.
    pub fn is_dwelling(
        &self,
        settings: &PolicySettings,
        now_us: u64,
        has_demand_changed: impl FnOnce(&Demand, &Demand) -> bool,
    ) -> bool {
        self.last_switch.is_some_and(|last| {
            let min_dwell_us = u64::from(settings.min_dwell_ms) * 1_000;
            let dwell_us = if has_demand_changed(&last.demand, &last.lagging_demand) {
                min_dwell_us << last.reversal_count
            } else {
                let exponent =
                    last.reversal_count.max(REVERSALS_PER_REPETITION * last.repetition_count);
                min_dwell_us.max(WINDOW_US) << exponent
            };
            now_us < last.time_us + dwell_us
        })
    }
}
