//! Removes the record of a step in a gap of the readings, if a peer that had readings at the start of that gap has none.
//!
//! Such a record covers every start in the gap, and settles late. A peer's record narrows it, but a peer has none if the step
//! has settled, or was several changes that count as drift. So each answer says when its sender had readings.

use std::ops::RangeInclusive;

use super::{DeadlineClock, MAX_JITTER_MS, MAX_ROUND_TRIP_MS, STEP_DURATION_MS, add_offset};
use crate::format::{StepHistory, UnsettledStep};

/// Bounds the size of an answer.
const MAX_INTERVAL_COUNT: usize = 16;

fn shift_intervals(
    intervals_ms: &[RangeInclusive<i64>],
    offset_ms: i64,
) -> Vec<RangeInclusive<i64>> {
    Vec::from_iter(intervals_ms.iter().map(|interval_ms| {
        interval_ms.start().saturating_add(offset_ms)..=interval_ms.end().saturating_add(offset_ms)
    }))
}

/// Returns whether no gap has followed `interval_ms` by `time_ms`.
fn lasts_until(interval_ms: &RangeInclusive<i64>, time_ms: i64) -> bool {
    time_ms.saturating_sub(*interval_ms.end()) <= STEP_DURATION_MS as i64
}

impl DeadlineClock {
    /// Notes that a majority of the clocks agrees, and that each of their steps so far has a record.
    pub(super) fn extend_history(&mut self, now_us: u64) {
        let (now_ms, read_at_ms) =
            ((now_us / 1000) as i64, (self.confirmed_since_us / 1000) as i64);
        let intervals_ms = &mut self.observed_intervals_ms;
        match intervals_ms.last_mut().filter(|last_ms| lasts_until(last_ms, now_ms)) {
            Some(last_ms) => *last_ms = *last_ms.start()..=read_at_ms.max(*last_ms.end()),
            None => intervals_ms.push(now_ms..=now_ms),
        }
        intervals_ms.drain(..intervals_ms.len().saturating_sub(MAX_INTERVAL_COUNT));
    }

    /// Returns the history for the answer to a probe, unless this node is in a gap of its readings.
    pub fn find_step_history(&self, now_us: u64) -> Option<StepHistory> {
        let now_ms = (now_us / 1000) as i64;
        self.observed_intervals_ms.last().filter(|last_ms| lasts_until(last_ms, now_ms))?;
        Some(StepHistory {
            intervals_ms: shift_intervals(&self.observed_intervals_ms, -now_ms),
            steady_ms: add_offset(now_us, self.steady_offset?.offset_ms),
        })
    }

    /// Takes the `history` and the `steps` in an answer, after its [`Self::record_answer`].
    pub fn record_step_history(
        &mut self,
        history: Option<StepHistory>,
        steps: &[UnsettledStep],
        probed_at_us: u64,
        now_us: u64,
    ) {
        let Some((history, own)) = history.zip(self.find_step_history(now_us)) else { return };
        let is_delayed = now_us.saturating_sub(probed_at_us) / 1000 > MAX_ROUND_TRIP_MS as u64;
        // With another steady time, the peer may be about to record a step that this node has already seen.
        if is_delayed
            || history.steady_ms.abs_diff(own.steady_ms) > MAX_JITTER_MS
            || !steps.iter().all(|step| self.earlier_times.has_step(step.stepped_at_ms))
        {
            return;
        }
        let now_ms = (now_us / 1000) as i64;
        let intervals_ms = shift_intervals(&history.intervals_ms, now_ms);
        let settling_ms = self.sources.as_ref().map_or(0, |sources| sources.settling_ms);
        // A step that has preceded this time has settled, also if the peer has missed it.
        let settled_ms = now_ms.saturating_sub_unsigned(settling_ms);
        self.earlier_times.remove_gap_records(steps, |gap_start_ms| {
            intervals_ms.iter().any(|interval_ms| {
                *interval_ms.start() <= gap_start_ms.max(settled_ms)
                    && lasts_until(interval_ms, gap_start_ms)
            })
        });
    }
}
