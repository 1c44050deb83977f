//! Replaces the [measurements](crate::clock::durations) that exceed the memory limit, so that none of them ends early.
//!
//! All keys with a deadline in one interval share the longest excess. An interval's length is about 1/128 of the time until
//! its start, which bounds their count by a few thousand.

use std::collections::BTreeMap;

use epochkv_kv::MeasurementSummary;

const MIN_DURATION_MS: u64 = 1 << 10;
const DURATION_DIVISOR: u64 = 128;

#[derive(Debug, Default)]
pub(super) struct MeasurementSummaries {
    /// By the start and the length of the interval.
    excesses_ms: BTreeMap<(u64, u64), u64>,
}

impl MeasurementSummaries {
    pub fn is_empty(&self) -> bool {
        self.excesses_ms.is_empty()
    }

    /// Adds a measurement that outlasts `deadline_ms` by `excess_ms`, at the time `unix_ms`. See [`Self::insert_summary`].
    pub fn add_measurement(
        &mut self,
        deadline_ms: u64,
        excess_ms: u64,
        unix_ms: u64,
    ) -> Option<MeasurementSummary> {
        let duration_ms = (deadline_ms.abs_diff(unix_ms) / DURATION_DIVISOR).next_power_of_two();
        let duration_ms = duration_ms.max(MIN_DURATION_MS);
        let start_ms = deadline_ms - deadline_ms % duration_ms;
        self.insert_summary(MeasurementSummary { start_ms, duration_ms, excess_ms })
    }

    /// Returns `summary` if it has raised the excess of its interval.
    pub fn insert_summary(&mut self, summary: MeasurementSummary) -> Option<MeasurementSummary> {
        let excess_ms =
            self.excesses_ms.entry((summary.start_ms, summary.duration_ms)).or_default();
        let previous_ms = std::mem::replace(excess_ms, summary.excess_ms.max(*excess_ms));
        (previous_ms < summary.excess_ms).then_some(summary)
    }

    /// Iterates in the order of their starts.
    pub fn iter_summaries(&self) -> impl Iterator<Item = MeasurementSummary> {
        self.excesses_ms.iter().map(|(&(start_ms, duration_ms), &excess_ms)| MeasurementSummary {
            start_ms,
            duration_ms,
            excess_ms,
        })
    }

    /// Returns the Unix time until which the summaries delay a key with `deadline_ms`.
    pub fn find_end_ms(&self, deadline_ms: u64) -> Option<u64> {
        let summaries = self.iter_summaries().take_while(|summary| summary.start_ms <= deadline_ms);
        let ends_ms = summaries.map(|summary| summary.get_end_ms(deadline_ms));
        ends_ms.max().filter(|&end_ms| end_ms > deadline_ms)
    }

    /// Drops the summaries that have ended by `passed_unix_ms`.
    pub fn remove_finished_summaries(&mut self, passed_unix_ms: u64) {
        self.excesses_ms.retain(|&(start_ms, duration_ms), excess_ms| {
            start_ms + duration_ms + *excess_ms > passed_unix_ms
        });
    }
}
