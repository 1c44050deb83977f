//! Tells the configuration log how much this node stores, and how much it can store.

use std::ops::RangeInclusive;

use epochkv_control::{ClusterVersion, ConfigCommand, NodeCapacity};

use crate::context::NodeContext;
use crate::range::RangeTable;

/// The shortest time between two reports.
const REPORT_INTERVAL_US: u64 = 2_000_000;
/// The lower bound on the time for which a node must stay slow. One stall makes it slow for up to 40 s.
const MIN_SLOW_TIMEOUT_US: u64 = 60_000_000;
/// A node stays slow across a gap of up to this time, in which its ranges have tried it again.
const MAX_SLOW_GAP_US: u64 = 30_000_000;

#[derive(Debug, Default)]
pub(super) struct CapacityReporter {
    /// The last report, unless the configuration log may have another one.
    reported: Option<NodeCapacity>,
    is_in_flight: bool,
    next_report_us: u64,
    /// The end of the first interval, whose first measurements precede the count of the data.
    measured_at_us: Option<u64>,
    limit_filter: LimitFilter,
    slowness: Slowness,
}

impl CapacityReporter {
    /// Notes that the configuration log is new, so it treats this node as empty and unlimited.
    pub fn record_genesis(&mut self) {
        self.reported =
            Some(NodeCapacity { used_bytes: 0, limit_bytes: u64::MAX, replica_count: 0 });
    }

    pub fn finish_report(&mut self, has_executed: bool) {
        self.is_in_flight = false;
        self.reported.take_if(|_| !has_executed);
    }

    /// Runs at each tick. Returns a report if one is due.
    pub fn take_report(
        &mut self,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> Option<ConfigCommand> {
        let (node, now_us) = (context.get_own_id(), context.get_time_us());
        let timeout_us = context.get_settings().replacement_timeout_ms * 1000;
        let limit_bytes = context.get_capacity().get_limit_bytes(context.get_settings());
        let limit_bytes = self.limit_filter.record_limit(limit_bytes, timeout_us / 2, now_us);
        let slow_timeout_us = timeout_us.max(MIN_SLOW_TIMEOUT_US);
        let stays_slow = self.slowness.record_state(context.is_slow(), slow_timeout_us, now_us);
        let capacity = NodeCapacity {
            used_bytes: ranges.get_totals().data_bytes,
            limit_bytes: if stays_slow { 0 } else { limit_bytes },
            replica_count: ranges.get_totals().replica_count as u32,
        };
        // The report of an almost empty node moves nothing away, so it can share the entry of the node's start.
        let is_measured = now_us >= *self.measured_at_us.get_or_insert(now_us + REPORT_INTERVAL_US);
        // A full disk must last for a window before the replicas leave, also if the node has started with it.
        let is_provisional =
            limit_bytes == 0 && capacity.replica_count > 0 && self.limit_filter.is_first_window();
        if !(is_measured || capacity.is_below_resolution())
            || is_provisional
            || now_us < self.next_report_us
            || self.is_in_flight
            || self.reported.is_some_and(|reported| is_similar(&reported, &capacity))
            || context.get_cluster_version() < ClusterVersion::V5
            || context.get_directory().get_node(node).is_none()
        {
            return None;
        }
        if capacity.limit_bytes == 0 && self.reported.is_none_or(|old| old.limit_bytes > 0) {
            context.count_event("node_evacuated");
            tracing::warn!(stays_slow, limit_bytes, "asking to move all replicas off this node");
        }
        (self.reported, self.is_in_flight) = (Some(capacity), true);
        self.next_report_us = now_us + REPORT_INTERVAL_US;
        Some(ConfigCommand::ReportCapacity { node, capacity })
    }
}

/// Returns whether placement would do about the same for `old` and `new`.
fn is_similar(old: &NodeCapacity, new: &NodeCapacity) -> bool {
    match (old.find_used_percent(), new.find_used_percent()) {
        (Some(old_percent), Some(new_percent)) => {
            old_percent.abs_diff(new_percent) < NodeCapacity::RESOLUTION_PERCENT
                && (old.replica_count == new.replica_count || new.is_below_resolution())
        }
        (old_percent, new_percent) => old_percent == new_percent,
    }
}

/// Follows only lasting changes of a limit. Free disk space varies with each checkpoint, and no replica should move for that.
#[derive(Debug, Default)]
struct LimitFilter {
    limit_bytes: Option<u64>,
    /// The lowest and the highest limit of the current window.
    window_bytes: Option<RangeInclusive<u64>>,
    window_end_us: u64,
}

impl LimitFilter {
    fn is_first_window(&self) -> bool {
        self.limit_bytes.is_none()
    }

    /// Takes a measurement. The result changes only if all measurements of a window of `window_us` are on one side of it.
    /// In the first window it is their maximum, because a start has not yet freed the memory and the log of its recovery.
    fn record_limit(&mut self, measured_bytes: u64, window_us: u64, now_us: u64) -> u64 {
        let window = self.window_bytes.take().unwrap_or_else(|| {
            self.window_end_us = now_us + window_us;
            measured_bytes..=measured_bytes
        });
        let (min_bytes, max_bytes) =
            (measured_bytes.min(*window.start()), measured_bytes.max(*window.end()));
        let limit_bytes = self.limit_bytes.unwrap_or(max_bytes);
        if now_us < self.window_end_us {
            self.window_bytes = Some(min_bytes..=max_bytes);
            return limit_bytes;
        }
        *self.limit_bytes.insert(limit_bytes.clamp(min_bytes, max_bytes))
    }
}

/// Decides whether this node has been slow for so long that its replicas should leave.
///
/// A node without replicas has no load that would show its slowness. So it waits before it takes replicas again, twice as
/// long after each evacuation, which bounds the moved data by the logarithm of the time.
#[derive(Debug, Default)]
struct Slowness {
    /// The first and the last time of the latest slow period.
    period_us: Option<RangeInclusive<u64>>,
    evacuated_until_us: u64,
    evacuation_count: u32,
}

impl Slowness {
    /// Returns whether the node should hold no replica, which begins when it has stayed slow for `timeout_us`.
    fn record_state(&mut self, is_slow: bool, timeout_us: u64, now_us: u64) -> bool {
        if is_slow {
            let period = self.period_us.take().filter(|old| now_us <= old.end() + MAX_SLOW_GAP_US);
            let start_us = period.map_or(now_us, |period| *period.start());
            self.period_us = Some(start_us..=now_us);
            let is_evacuated = now_us < self.evacuated_until_us;
            if is_evacuated || now_us >= start_us + timeout_us {
                self.evacuation_count += u32::from(!is_evacuated);
                let factor = 2u64.saturating_pow(self.evacuation_count - 1);
                self.evacuated_until_us = now_us.saturating_add(timeout_us.saturating_mul(factor));
            }
        }
        now_us < self.evacuated_until_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    #[test]
    fn limit_follows_a_lasting_change_and_no_oscillation() {
        let mut filter = LimitFilter::default();
        let mut record_limits = |times: std::ops::Range<u64>, limits: [u64; 2]| {
            let results =
                times.map(|time| filter.record_limit(limits[time as usize % 2], 10, time));
            let mut results = Vec::from_iter(results);
            results.dedup();
            results
        };
        assert_eq!(record_limits(0..100, [0, 900]), [0, 900]);
        assert_eq!(record_limits(100..200, [500, 300]), [900, 500]);
        assert_eq!(record_limits(200..300, [700, 800]), [500, 700]);
    }

    #[test]
    fn each_evacuation_of_a_slow_node_lasts_twice_as_long() {
        let (mut slowness, mut is_evacuated, mut change_times_s) =
            (Slowness::default(), false, Vec::new());
        // The node is slow while it has replicas, except for gaps of 10 s.
        for time_s in 0..650 {
            let is_slow = !is_evacuated && time_s % 50 < 40;
            if slowness.record_state(is_slow, 60 * SECOND_US, time_s * SECOND_US) != is_evacuated {
                is_evacuated = !is_evacuated;
                change_times_s.push(time_s);
            }
        }
        assert_eq!(change_times_s, [60, 120, 181, 301, 362, 602]);
    }

    #[test]
    fn separate_slow_periods_cause_no_evacuation() {
        let mut slowness = Slowness::default();
        for time_s in 0..1_000 {
            assert!(!slowness.record_state(time_s % 80 < 40, 60 * SECOND_US, time_s * SECOND_US));
        }
    }
}
