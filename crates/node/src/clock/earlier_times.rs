//! The times from before the unsettled forward steps of most clocks, with one record for each step.
//!
//! A node gets records from its own readings, from its log and from its peers, in any order. Of two records of one step, the
//! one with the more reliable [`StepOrigin`] counts. If neither is more reliable and they differ, both count, so no duration
//! ends early. A record from after a gap in the readings is first narrowed to the earliest known step within that gap.
//! Otherwise a record never changes that of another step, except at [`MAX_EARLIER_TIME_COUNT`].

use crate::format::{StepOrigin, UnsettledStep};

/// The clocks have jumped if their offset from the monotonic clock changes by more than this.
pub(super) const MAX_DRIFT_MS: i64 = 15_000;
/// No network on Earth has a longer round trip, so a reading with one has waited.
pub(super) const MAX_ROUND_TRIP_MS: i64 = 500;
/// The time within which every node has seen a step of the clocks.
pub(super) const STEP_DURATION_MS: u64 = 5_000;
/// A step can have several records until the most reliable one arrives.
const MAX_EARLIER_TIME_COUNT: usize = 32;

/// The time from before a forward step of most clocks, which may be wrong. The durations that have started at it keep it.
#[derive(Clone, Copy, Debug)]
pub(super) struct EarlierTime {
    /// See [`crate::format::UnsettledStep::stepped_at_ms`].
    pub stepped_at_ms: u64,
    /// See [`crate::format::UnsettledStep::gap_ms`].
    pub gap_ms: u64,
    /// See [`epochkv_kv::ClockStep::first_start_ms`].
    pub first_start_ms: u64,
    /// See [`epochkv_kv::ClockStep::last_start_ms`].
    pub last_start_ms: u64,
    pub offset_ms: i64,
    /// The monotonic time at which the step has settled.
    pub settled_at_us: u64,
    pub origin: StepOrigin,
}

#[derive(Clone, Debug, Default)]
pub(super) struct EarlierTimes(Vec<EarlierTime>);

impl StepOrigin {
    /// Returns this origin for a clock that is ahead by `offset_ms`.
    pub(super) fn add_offset(self, offset_ms: i64) -> Self {
        match self {
            Self::Estimated { at_ms } => Self::Estimated { at_ms: at_ms.saturating_add(offset_ms) },
            origin => origin,
        }
    }

    /// Returns this origin, or [`Self::Suspended`] if `is_suspected` holds and that is less reliable.
    pub(super) fn add_suspension(self, is_suspected: bool) -> Self {
        if is_suspected { self.max(Self::Suspended) } else { self }
    }

    fn is_more_reliable_than(self, other: Self) -> bool {
        match (self, other) {
            // The older estimate has followed the changes of the clocks between the two.
            (Self::Estimated { at_ms }, Self::Estimated { at_ms: other_ms }) => {
                at_ms.saturating_add_unsigned(STEP_DURATION_MS) < other_ms
            }
            (_, Self::Merged) => false,
            _ => self < other,
        }
    }
}

impl EarlierTime {
    /// Returns the monotonic time of `stepped_at_ms`.
    pub fn get_monotonic_ms(&self) -> i64 {
        (self.stepped_at_ms as i64).wrapping_sub(self.offset_ms)
    }

    /// Returns whether this time applies to a duration that has started at `start_ms`.
    pub fn covers_start(&self, start_ms: u64) -> bool {
        (self.first_start_ms..=self.last_start_ms).contains(&start_ms)
    }

    /// Returns whether `offset_ms` is only a lower bound.
    pub fn is_uncertain(&self) -> bool {
        self.origin >= StepOrigin::Suspended
    }

    fn is_estimated(&self) -> bool {
        matches!(self.origin, StepOrigin::Estimated { .. })
    }

    /// Returns whether `other` is a more precise record of a step in this one's gap, and covers the starts before that gap.
    fn contains_step(&self, other: &Self) -> bool {
        let delay_ms = if self.is_estimated() || other.is_estimated() {
            (self.stepped_at_ms as i64).wrapping_sub(other.stepped_at_ms as i64)
        } else if other.offset_ms <= self.offset_ms.saturating_add(MAX_DRIFT_MS) {
            self.get_monotonic_ms().wrapping_sub(other.get_monotonic_ms())
        } else {
            return false;
        };
        let tolerance_ms = STEP_DURATION_MS as i64;
        other.gap_ms < self.gap_ms
            && (-tolerance_ms..=tolerance_ms.saturating_add_unsigned(self.gap_ms))
                .contains(&delay_ms)
            && other.last_start_ms >= self.stepped_at_ms.saturating_sub(self.gap_ms)
    }

    /// Returns the earliest of `records` in this one's gap, or else this one. An estimate replaces no better offset,
    /// unless it is lower by a step: the gap can contain a backward step, and the durations since then need the lower one.
    fn narrow_gap(self, records: &[Self]) -> Self {
        let contained = records.iter().filter(|record| self.contains_step(record));
        match contained.min_by_key(|record| (record.gap_ms, record.last_start_ms)) {
            Some(first)
                if first.is_estimated()
                    && self.origin.is_more_reliable_than(first.origin)
                    && self.offset_ms <= first.offset_ms.saturating_add(MAX_DRIFT_MS) =>
            {
                Self { offset_ms: self.offset_ms, origin: self.origin, ..*first }
            }
            first => *first.unwrap_or(&self),
        }
    }

    fn has_same_step(&self, other: &Self) -> bool {
        self.has_step_time(other.stepped_at_ms)
    }

    fn has_step_time(&self, stepped_at_ms: u64) -> bool {
        self.stepped_at_ms.abs_diff(stepped_at_ms) <= STEP_DURATION_MS
    }

    fn overrules_record(&self, other: &Self) -> bool {
        self.has_same_step(other) && self.origin.is_more_reliable_than(other.origin)
    }

    /// Only a node that has seen an earlier backward step knows the starts from before it.
    fn include_starts(&mut self, other: &Self) {
        self.first_start_ms = self.first_start_ms.min(other.first_start_ms);
        self.last_start_ms = self.last_start_ms.max(other.last_start_ms);
    }

    /// Keeps the starts of an overruled record of the same step. Its origin rates only its offset.
    fn include_exact_starts(&mut self, overruled: &Self) {
        if overruled.gap_ms == 0 && self.has_same_step(overruled) {
            self.include_starts(overruled);
        }
    }

    /// Returns a time that ends no duration earlier than this one or `other` does.
    fn merge_with(self, other: Self) -> Self {
        Self {
            stepped_at_ms: self.stepped_at_ms,
            gap_ms: 0,
            first_start_ms: self.first_start_ms.min(other.first_start_ms),
            last_start_ms: self.last_start_ms.max(other.last_start_ms),
            offset_ms: self.offset_ms.min(other.offset_ms),
            settled_at_us: self.settled_at_us.max(other.settled_at_us),
            origin: StepOrigin::Merged,
        }
    }
}

/// A closure would make the recursion of [`EarlierTimes::merge_records`] instantiate it without limit.
fn is_always_missed(_: &EarlierTime) -> bool {
    true
}

impl EarlierTimes {
    pub fn iter_times(&self) -> std::slice::Iter<'_, EarlierTime> {
        self.0.iter()
    }

    pub fn remove_settled_times(&mut self, now_us: u64) {
        self.0.retain(|time| now_us < time.settled_at_us);
    }

    pub fn has_step(&self, stepped_at_ms: u64) -> bool {
        self.0.iter().any(|time| time.has_step_time(stepped_at_ms))
    }

    /// Removes each record of a gap that a peer's `steps` lack, if `is_observed` holds for the monotonic time of the gap's start.
    pub fn remove_gap_records(
        &mut self,
        steps: &[UnsettledStep],
        is_observed: impl Fn(i64) -> bool,
    ) {
        // The monotonic time of an uncertain record can be too late.
        self.0.retain(|time| {
            time.gap_ms == 0
                || time.is_uncertain()
                || !is_observed(time.get_monotonic_ms().saturating_sub_unsigned(time.gap_ms))
                || steps.iter().any(|step| time.has_step_time(step.stepped_at_ms))
        });
    }

    /// Lets records that are more reliable than `origin` replace the known ones. Those remain valid as lower bounds.
    pub fn limit_reliability(&mut self, origin: StepOrigin) {
        self.0.iter_mut().for_each(|time| time.origin = time.origin.max(origin));
    }

    pub fn add_time(&mut self, time: EarlierTime) {
        match self.0.get_mut(MAX_EARLIER_TIME_COUNT - 1) {
            Some(last) => *last = last.merge_with(time),
            None => self.0.push(time),
        }
    }

    /// Takes all `records` of one peer or of the log. One that replaces no known record is added only if `is_missed` holds for it.
    pub fn merge_records(
        &mut self,
        mut records: Vec<EarlierTime>,
        is_missed: impl Fn(&EarlierTime) -> bool,
    ) {
        records.iter_mut().for_each(|record| *record = record.narrow_gap(&self.0));
        let narrowed =
            self.0.extract_if(.., |known| records.iter().any(|record| known.contains_step(record)));
        let narrowed = Vec::from_iter(narrowed.map(|known| known.narrow_gap(&records)));
        if !narrowed.is_empty() {
            self.merge_records(narrowed, is_always_missed);
        }
        records.retain(|record| {
            let overruling = self.0.iter_mut().find(|known| known.overrules_record(record));
            overruling.map(|known| known.include_exact_starts(record)).is_none()
        });
        let is_overruled =
            |known: &mut EarlierTime| records.iter().any(|record| record.overrules_record(known));
        let overruled_times = Vec::from_iter(self.0.extract_if(.., is_overruled));
        for mut record in records {
            let replaced = overruled_times.iter().find(|time| time.has_same_step(&record));
            overruled_times.iter().for_each(|time| record.include_exact_starts(time));
            // A peer's record is low by its delivery time, which must not add up over a rolling restart.
            if let Some(time) = replaced
                && (0..=MAX_ROUND_TRIP_MS)
                    .contains(&time.offset_ms.saturating_sub(record.offset_ms))
            {
                record.offset_ms = time.offset_ms;
            }
            let duplicate = self.0.iter_mut().find(|known| {
                known.has_same_step(&record)
                    && known.offset_ms.abs_diff(record.offset_ms) <= MAX_DRIFT_MS as u64
            });
            match duplicate {
                Some(known) => known.include_starts(&record),
                None if replaced.is_some() || is_missed(&record) => self.add_time(record),
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the observed record of a step at `stepped_at_ms`.
    fn create_record(stepped_at_ms: u64, offset_ms: i64) -> EarlierTime {
        EarlierTime {
            stepped_at_ms,
            gap_ms: 0,
            first_start_ms: 0,
            last_start_ms: stepped_at_ms + STEP_DURATION_MS,
            offset_ms,
            settled_at_us: u64::MAX,
            origin: StepOrigin::Observed,
        }
    }

    #[test]
    fn steps_beyond_the_limit_keep_an_uncertain_lower_bound() {
        let records = Vec::from_iter(
            (0..=MAX_EARLIER_TIME_COUNT as u64)
                .map(|index| create_record(index * 30_000, index as i64 * 20_000)),
        );
        let mut times = EarlierTimes::default();
        records.iter().for_each(|&record| times.add_time(record));
        times.merge_records(records[..MAX_EARLIER_TIME_COUNT].to_vec(), |_| false);
        let start_ms = records[MAX_EARLIER_TIME_COUNT].stepped_at_ms;
        let covering = times.iter_times().find(|time| time.covers_start(start_ms));
        assert!(covering.is_some_and(EarlierTime::is_uncertain), "{covering:?}");
    }

    /// The gap from 100 s to 130 s contains a backward step of 60 s, and a forward step at 120 s.
    #[test]
    fn narrowed_gap_still_covers_the_starts_before_it() {
        let mut times = EarlierTimes::default();
        times.add_time(EarlierTime {
            gap_ms: 30_000,
            origin: StepOrigin::Interrupted,
            ..create_record(130_000, 0)
        });
        times.merge_records(vec![create_record(60_000, -60_000)], |_| true);
        assert!(times.iter_times().any(|time| time.covers_start(99_000)), "{times:?}");
    }
}
