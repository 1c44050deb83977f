//! Rejects the reports of chronyd that may not account for a step of the wall clock.
//!
//! chronyd fits a line to up to 64 measurements of each source, and takes the first ones after a step for outliers. So a new
//! report proves nothing. Its bound holds again once it uses no measurement from before the step.

use epochkv_node::ReadFallback;

use super::WallOffset;
use super::protocol::{SourceHistory, Tracking};

#[derive(Debug)]
pub(super) struct StepDetector {
    offset: WallOffset,
    /// The monotonic time at which `offset` was first measured. A step before it is invisible to this process.
    started_at_us: u64,
    /// The monotonic time after which a measurement is certainly later than each step.
    stepped_at_us: Option<u64>,
    /// Whether the sources of the previous report had measurements from before a step.
    had_step: bool,
    /// The reference time of the last report that may rest on such measurements.
    stepped_reference_time: Option<[u32; 3]>,
}

impl StepDetector {
    pub fn new(offset: WallOffset, started_at_us: u64) -> Self {
        Self {
            offset,
            started_at_us,
            stepped_at_us: None,
            had_step: false,
            stepped_reference_time: None,
        }
    }

    /// Notes `offset`, which was measured before the monotonic time `now_us`.
    pub fn record_offset(&mut self, offset: WallOffset, now_us: u64) {
        let previous = std::mem::replace(&mut self.offset, offset);
        if previous.max_us < offset.min_us || offset.max_us < previous.min_us {
            // A step back makes the earlier measurements seem younger by its size.
            let backward_us = u64::try_from(previous.max_us - offset.min_us).unwrap_or(0);
            self.stepped_at_us = Some(self.stepped_at_us.unwrap_or(0).max(now_us) + backward_us);
        }
    }

    /// Returns the error of `tracking`. It and `sources` were requested after `requested_at_us`, and arrived before the last
    /// [`Self::record_offset`].
    pub fn check_report(
        &mut self,
        tracking: Tracking,
        sources: &[SourceHistory],
        requested_at_us: u64,
    ) -> Result<u64, ReadFallback> {
        let error_us = tracking.error_us.ok_or(ReadFallback::Unsynchronized)?;
        let may_precede = |age_us: u64, time_us: u64| requested_at_us < time_us + age_us;
        // This also finds a step from before the start of this process. chronyd measures against its own time, so its outstanding
        // correction explains no part of a measurement.
        if sources.iter().any(|source| source.min_error_us > tracking.estimate_error_us) {
            self.stepped_at_us = self.stepped_at_us.max(Some(requested_at_us));
        }
        let has_step = sources.iter().any(|source| {
            self.stepped_at_us.is_some_and(|time_us| may_precede(source.oldest_age_us, time_us))
        });
        // chronyd can drop measurements without an update of its estimate, so the first report after that is rejected too.
        if std::mem::replace(&mut self.had_step, has_step) || has_step {
            self.stepped_reference_time = Some(tracking.reference_time);
        }
        if self.stepped_reference_time == Some(tracking.reference_time) {
            return Err(ReadFallback::ClockStep);
        }
        let is_unmeasured = sources.is_empty()
            || sources.iter().any(|source| may_precede(source.newest_age_us, self.started_at_us));
        if is_unmeasured { Err(ReadFallback::Unsynchronized) } else { Ok(error_us) }
    }
}

#[cfg(test)]
mod tests {
    use ReadFallback::{ClockStep, Unsynchronized};

    use super::*;

    const SECOND_US: u64 = 1_000_000;
    const ERROR_US: u64 = 7;
    const ESTIMATE_ERROR_US: u64 = 1;

    fn create_offset(min_us: i64) -> WallOffset {
        WallOffset { min_us, max_us: min_us + 2 }
    }

    fn create_source(newest_age_s: u64, oldest_age_s: u64) -> SourceHistory {
        let [newest_age_us, oldest_age_us] = [newest_age_s, oldest_age_s].map(|s| s * SECOND_US);
        SourceHistory { newest_age_us, oldest_age_us, min_error_us: 0 }
    }

    /// Checks a report of an update at `time_s`, at which the wall clock's offset is `offset_us`.
    fn check_update(
        detector: &mut StepDetector,
        (time_s, offset_us): (u64, i64),
        sources: &[SourceHistory],
    ) -> Result<u64, ReadFallback> {
        detector.record_offset(create_offset(offset_us), time_s * SECOND_US);
        detector.check_report(create_tracking(time_s), sources, time_s * SECOND_US)
    }

    fn create_tracking(reference_time_s: u64) -> Tracking {
        Tracking {
            reference_time: [0, reference_time_s as u32, 0],
            error_us: Some(ERROR_US),
            estimate_error_us: ESTIMATE_ERROR_US,
        }
    }

    #[test]
    fn estimate_from_before_the_drop_of_earlier_measurements_stays_rejected() {
        let (mut detector, sources) =
            (StepDetector::new(create_offset(0), 0), [create_source(1, 10)]);
        assert_eq!(check_update(&mut detector, (100, 50), &sources), Err(ClockStep));
        assert_eq!(check_update(&mut detector, (120, 50), &sources), Err(ClockStep));
        let repeated = detector.check_report(create_tracking(120), &sources, 125 * SECOND_US);
        assert_eq!(repeated, Err(ClockStep));
        assert_eq!(check_update(&mut detector, (130, 50), &sources), Ok(ERROR_US));
    }

    #[test]
    fn measurement_within_the_outstanding_correction_counts_as_a_step() {
        let mut detector = StepDetector::new(create_offset(0), 100 * SECOND_US);
        let outlier = SourceHistory { min_error_us: ERROR_US - 1, ..create_source(1, 60) };
        assert_eq!(check_update(&mut detector, (110, 0), &[outlier]), Err(ClockStep));
        // The later measurements agree with an estimate that still uses those from before the step.
        let results = [120, 130, 180, 190]
            .map(|time_s| check_update(&mut detector, (time_s, 0), &[create_source(1, 60)]));
        assert_eq!(results, [Err(ClockStep), Err(ClockStep), Err(ClockStep), Ok(ERROR_US)]);
    }

    #[test]
    fn step_invalidates_the_bound_while_a_used_measurement_precedes_it() {
        let mut detector = StepDetector::new(create_offset(0), 0);
        let reports = [
            (99, 2, 60),
            (100, 50, 60),
            (110, 50, 60),
            (120, 50, 10),
            (130, 50, 20),
            (140, 50, 90),
        ];
        let results = reports.map(|(time_s, offset_us, oldest_age_s)| {
            let sources = [create_source(1, 1), create_source(1, oldest_age_s)];
            check_update(&mut detector, (time_s, offset_us), &sources)
        });
        let [valid, stepped] = [Ok(ERROR_US), Err(ClockStep)];
        assert_eq!(results, [valid, stepped, stepped, stepped, valid, stepped]);
    }

    #[test]
    fn step_back_does_not_hide_the_age_of_earlier_measurements() {
        let mut detector = StepDetector::new(create_offset(0), 0);
        // The oldest measurement is from 99 s.
        for time_s in 100..120 {
            let source = create_source(1, (time_s - 99_u64).saturating_sub(5).max(1));
            assert_eq!(
                check_update(&mut detector, (time_s, -5_000_000), &[source]),
                Err(ClockStep)
            );
        }
    }

    #[test]
    fn step_before_the_start_is_found_by_the_next_measurement() {
        let mut detector = StepDetector::new(create_offset(0), 100 * SECOND_US);
        let outlier = SourceHistory { min_error_us: 30_000, ..create_source(1, 60) };
        assert_eq!(
            check_update(&mut detector, (101, 0), &[create_source(5, 60)]),
            Err(Unsynchronized)
        );
        assert_eq!(check_update(&mut detector, (102, 0), &[]), Err(Unsynchronized));
        assert_eq!(check_update(&mut detector, (110, 0), &[outlier]), Err(ClockStep));
    }
}
