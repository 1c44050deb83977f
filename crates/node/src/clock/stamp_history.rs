//! What a node remembers about the times that it gave to permanent request IDs, so that none looks older than it is.
//!
//! Clocks that are behind cannot be recognized until they are corrected. So the node stores each forward jump of its time,
//! and a removal counts no jump as a part of an ID's age. A restart can hide the correction, which then looks like a downtime.
//! So the time since the previous process last stored its own counts as a jump too.

use std::ops::Range;

use epochkv_api::ClockJumps;
use epochkv_consensus::BootId;
use serde::{Deserialize, Serialize};

/// The time has jumped if it differs from the monotonic clock's prediction by more than this.
const MAX_DRIFT_S: u32 = 15;
/// How far [`StampHistory::last_time_s`] may be behind the latest stamp under unsettled clocks.
const MAX_STAMP_LAG_S: u32 = 5;
/// How far it may be behind the node's time. A restart adds the lag to its jump, which only keeps IDs for longer.
const MAX_TIME_LAG_S: u32 = 60;

/// Above this count, the oldest of [`StampHistory::abandoned_times`] is forgotten.
const MAX_ABANDONED_COUNT: usize = 8;

/// The durable part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StampHistory {
    pub jumps: ClockJumps,
    /// A recent stamp time, from the node's first stamp or first settled clocks on.
    last_time_s: Option<u32>,
    /// The Unix seconds that the clocks showed during forward jumps without having settled. IDs were generated at them.
    pub abandoned_times: Vec<Range<u32>>,
}

/// The latest event by which stored jumps may have been lost: this node started a new log, or some node left the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HistoryGap {
    /// The stamp time at which this node noticed it, or 0 if there was none.
    pub time_s: u32,
    /// The latest boot that could not use the earlier log.
    empty_boot: Option<BootId>,
    /// The count of nodes that are removed or declared lost.
    gone_node_count: u32,
}

impl HistoryGap {
    /// Returns the successor of `previous` at the stamp time `now_s`. `empty_boot` is this boot, if it has started a new log.
    pub fn advance_time(
        previous: Option<Self>,
        now_s: u32,
        empty_boot: Option<BootId>,
        gone_node_count: u32,
    ) -> Self {
        let gap = previous.unwrap_or(Self { time_s: 0, empty_boot: None, gone_node_count });
        let empty_boot = empty_boot.or(gap.empty_boot);
        let is_new = empty_boot != gap.empty_boot || gone_node_count > gap.gone_node_count;
        // Clocks that were ahead have dated it in the future.
        let time_s = if is_new || gap.time_s > now_s { now_s } else { gap.time_s };
        Self { time_s, empty_boot, gone_node_count: gone_node_count.max(gap.gone_node_count) }
    }
}

/// A node's stamp time at one tick.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StampTime {
    /// No stamp of the present is earlier than this Unix second.
    pub time_s: u32,
    /// The value that `time_s` would have without a jump; `None` at the first reading of a process.
    pub predicted_s: Option<u32>,
    pub is_settled: bool,
    /// Whether the clocks have jumped forward, and `time_s` has yet to follow.
    pub is_behind: bool,
}

impl StampTime {
    pub fn has_jumped(&self) -> bool {
        self.predicted_s.is_none_or(|time_s| time_s.abs_diff(self.time_s) > MAX_DRIFT_S)
    }
}

impl StampHistory {
    /// Returns the history after a tick at `now`, if it changes.
    pub fn advance_time(&self, now: StampTime) -> Option<Self> {
        let mut next = self.clone();
        if now.has_jumped() {
            let from_s = now.predicted_s.or(self.last_time_s);
            let from_s = from_s.filter(|from_s| from_s.abs_diff(now.time_s) > MAX_DRIFT_S);
            next.jumps.record_jump(from_s.unwrap_or(now.time_s), now.time_s);
            // A jump that is dated earlier depends on these clocks like a stamp, so their correction must be stored too.
            let has_stamp = self.last_time_s.is_some() || self.jumps.has_jump_after(now.time_s);
            next.last_time_s = has_stamp.then_some(now.time_s);
        }
        let is_outdated = |time_s: u32| time_s.abs_diff(now.time_s) > MAX_TIME_LAG_S;
        if next.last_time_s.map_or(now.is_settled || now.is_behind, is_outdated) {
            next.last_time_s = Some(now.time_s);
        }
        (next != *self).then_some(next)
    }

    /// Returns the history after a stamp at `now`, if it changes.
    pub fn record_stamp(&self, now: StampTime) -> Option<Self> {
        let is_recent = |stamp_s: u32| stamp_s.abs_diff(now.time_s) <= MAX_STAMP_LAG_S;
        (!now.is_settled && !self.last_time_s.is_some_and(is_recent))
            .then(|| Self { last_time_s: Some(now.time_s), ..self.clone() })
    }
}

/// Adds `times` to `abandoned_times`, which starts with the newest.
pub(crate) fn add_abandoned_times(abandoned_times: &mut Vec<Range<u32>>, times: Range<u32>) {
    abandoned_times.insert(0, times);
    abandoned_times.truncate(MAX_ABANDONED_COUNT);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_follows_a_new_log_a_removed_node_and_a_correction_of_fast_clocks() {
        let boot = Some(BootId(1));
        let ticks = [
            ((100, None, 2), 0),
            ((200, boot, 2), 200),
            ((300, boot, 2), 200),
            ((400, None, 1), 200),
            ((9_000, None, 3), 9_000),
            ((500, None, 3), 500),
            ((600, None, 3), 500),
        ];
        let mut gap = None;
        for ((now_s, empty_boot, gone_node_count), expected_s) in ticks {
            let next = HistoryGap::advance_time(gap, now_s, empty_boot, gone_node_count);
            assert_eq!(gap.insert(next).time_s, expected_s, "now_s {now_s}");
        }
    }

    #[test]
    fn restart_counts_as_a_jump_of_the_downtime_and_not_of_the_uptime() {
        let mut history = StampHistory::default();
        let running = (10_000..=20_000).map(|time_s| (time_s, Some(time_s)));
        for (time_s, predicted_s) in running.chain([(50_000, None)]) {
            let is_settled = predicted_s.is_some();
            let now = StampTime { time_s, predicted_s, is_settled, is_behind: false };
            history = history.advance_time(now).unwrap_or(history);
        }
        let stamp_s = history.jumps.get_lowest_stamp_s(50_000);
        assert!((20_000 - MAX_TIME_LAG_S..=20_000).contains(&stamp_s), "stamp_s {stamp_s}");
    }
}
