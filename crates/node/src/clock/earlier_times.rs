//! The times from before the unsettled forward steps of most clocks, with one record for each step.
//!
//! A node gets records from its own readings, from its log and from its peers, in any order. Of two records of one step, the
//! one with the more reliable [`StepOrigin`] counts. If neither is more reliable and they differ, both count, so no duration
//! ends early. A record from after a gap in the readings is first narrowed to the earliest known step within that gap.
//! Otherwise a record never changes that of another step, except at [`MAX_EARLIER_TIME_COUNT`].

use crate::format::StepOrigin;

/// The clocks have jumped if their offset from the monotonic clock changes by more than this.
pub(super) const MAX_DRIFT_MS: i64 = 15_000;
/// No network on Earth has a longer round trip, so a reading with one has waited.
pub(super) const MAX_ROUND_TRIP_MS: i64 = 500;
/// The time within which every node has seen a step of the clocks.
pub(super) const STEP_DURATION_MS: u64 = 5_000;
const MAX_EARLIER_TIME_COUNT: usize = 8;

/// The time from before a forward step of most clocks, which may be wrong. The durations that have started at it keep it.
#[derive(Clone, Copy, Debug)]
pub(super) struct EarlierTime {
    /// See [`crate::format::UnsettledStep::stepped_at_ms`].
    pub stepped_at_ms: u64,
    /// See [`crate::format::UnsettledStep::gap_ms`].
    pub gap_ms: u64,
    /// See [`epochkv_kv::ClockStep::last_start_ms`].
    pub last_start_ms: u64,
    pub offset_ms: i64,
    /// The monotonic time at which the step has settled.
    pub settled_at_us: u64,
    pub origin: StepOrigin,
}

#[derive(Debug, Default)]
pub(super) struct EarlierTimes(Vec<EarlierTime>);

impl StepOrigin {
    /// Returns this origin for a clock that is ahead by `offset_ms`.
    pub(super) fn add_offset(self, offset_ms: i64) -> Self {
        match self {
            Self::Estimated { at_ms } => Self::Estimated { at_ms: at_ms.saturating_add(offset_ms) },
            origin => origin,
        }
    }

    /// Returns this origin, or [`Self::Interrupted`] if `is_interrupted` holds and that is less reliable.
    pub(super) fn add_interruption(self, is_interrupted: bool) -> Self {
        if is_interrupted { self.max(Self::Interrupted) } else { self }
    }

    fn is_more_reliable_than(self, other: Self) -> bool {
        match (self, other) {
            // The older estimate has followed the changes of the clocks between the two.
            (Self::Estimated { at_ms }, Self::Estimated { at_ms: other_ms }) => {
                at_ms.saturating_add_unsigned(STEP_DURATION_MS) < other_ms
            }
            _ => self < other,
        }
    }
}

impl EarlierTime {
    /// Returns the monotonic time of `stepped_at_ms`.
    pub fn get_monotonic_ms(&self) -> i64 {
        (self.stepped_at_ms as i64).wrapping_sub(self.offset_ms)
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

    /// Returns the earliest of `records` in this one's gap, or else this one. An estimate replaces no better offset.
    fn narrow_gap(self, records: &[Self]) -> Self {
        let contained = records.iter().filter(|record| self.contains_step(record));
        match contained.min_by_key(|record| (record.gap_ms, record.last_start_ms)) {
            Some(first)
                if first.is_estimated() && self.origin.is_more_reliable_than(first.origin) =>
            {
                Self { offset_ms: self.offset_ms, origin: self.origin, ..*first }
            }
            first => *first.unwrap_or(&self),
        }
    }

    fn has_same_step(&self, other: &Self) -> bool {
        self.stepped_at_ms.abs_diff(other.stepped_at_ms) <= STEP_DURATION_MS
    }

    fn overrules_record(&self, other: &Self) -> bool {
        self.has_same_step(other) && self.origin.is_more_reliable_than(other.origin)
    }

    /// Returns a time that ends no duration earlier than this one or `other` does.
    fn merge_with(self, other: Self) -> Self {
        Self {
            stepped_at_ms: self.stepped_at_ms,
            gap_ms: 0,
            last_start_ms: self.last_start_ms.max(other.last_start_ms),
            offset_ms: self.offset_ms.min(other.offset_ms),
            settled_at_us: self.settled_at_us.max(other.settled_at_us),
            // No record of a single step may replace both.
            origin: StepOrigin::Observed,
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

    /// Lets the records of uninterrupted peers replace the known ones. Those remain valid as lower bounds.
    pub fn mark_interrupted(&mut self) {
        self.0.iter_mut().for_each(|time| time.origin = time.origin.add_interruption(true));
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
        records.retain(|record| !self.0.iter().any(|known| known.overrules_record(record)));
        let is_overruled =
            |known: &mut EarlierTime| records.iter().any(|record| record.overrules_record(known));
        let overruled_times = Vec::from_iter(self.0.extract_if(.., is_overruled));
        for mut record in records {
            let replaced = overruled_times.iter().find(|time| time.has_same_step(&record));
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
                // Only a node that has seen an earlier backward step knows the starts from before it.
                Some(known) => known.last_start_ms = known.last_start_ms.max(record.last_start_ms),
                None if replaced.is_some() || is_missed(&record) => self.add_time(record),
                None => {}
            }
        }
    }
}
