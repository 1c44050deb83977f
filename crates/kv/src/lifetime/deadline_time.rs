//! The time with which replies and scripts compare a stored deadline.

use serde::{Deserialize, Serialize};

use super::{Deadline, TimeBounds};

/// A forward step of most clocks that has not settled. The durations that have started before it keep the earlier time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClockStep {
    /// The earliest start of those durations, as a Unix time. It is 0 unless the step reverts a backward one.
    pub first_start_ms: u64,
    /// The latest start of those durations, as a Unix time.
    pub last_start_ms: u64,
    /// The present time minus the earlier time.
    pub length_ms: u64,
    /// Whether `length_ms` is only an upper bound. That suffices for the timer, but not for a reply.
    pub is_uncertain: bool,
}

/// What a node knows about the time of deadlines at one instant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeadlineTime {
    /// See [`TimeBounds::latest_ms`].
    pub start_ms: u64,
    /// See [`TimeBounds::earliest_ms`]. It is `None` while the node sets no deadline.
    pub passed_ms: Option<u64>,
    /// The steps that have not settled.
    pub steps: Vec<ClockStep>,
}

impl ClockStep {
    fn covers_deadline(&self, deadline: Deadline) -> bool {
        (self.first_start_ms..=self.last_start_ms).contains(&deadline.get_start_ms())
    }
}

impl Deadline {
    /// Returns the Unix time at which the duration has started.
    pub fn get_start_ms(self) -> u64 {
        self.unix_ms.saturating_sub(self.ttl_ms)
    }

    /// Converts this deadline to the time after `steps`. The result starts after them, so that none applies twice.
    pub fn apply_steps(self, steps: &[ClockStep]) -> Self {
        let later_steps = steps.iter().filter(|step| step.covers_deadline(self));
        let Some(length_ms) = later_steps.clone().map(|step| step.length_ms).max() else {
            return self;
        };
        let unix_ms = self.unix_ms.saturating_add(length_ms);
        let ttls_ms =
            later_steps.map(|step| unix_ms.saturating_sub(step.last_start_ms).saturating_sub(1));
        Self { unix_ms, ttl_ms: ttls_ms.fold(self.ttl_ms, u64::min) }
    }
}

impl DeadlineTime {
    /// Returns the times from which a new deadline is computed.
    pub fn find_bounds(&self) -> Option<TimeBounds> {
        Some(TimeBounds { earliest_ms: self.passed_ms?, latest_ms: self.start_ms })
    }

    /// Returns [`Deadline::get_remaining_ms`] by the time at which `deadline` expires, unless an uncertain step decides it.
    pub fn find_remaining_ms(&self, deadline: Deadline) -> Option<u64> {
        let later_steps = self.steps.iter().filter(|step| step.covers_deadline(deadline));
        let longest_step = later_steps.max_by_key(|step| (step.length_ms, !step.is_uncertain));
        if longest_step.is_some_and(|step| step.is_uncertain) {
            return None;
        }
        // After a partial revert, the start that `apply_steps` gives can be in the future, so it must not limit the result.
        let unix_ms = deadline.apply_steps(&self.steps).unix_ms;
        Some(Deadline { unix_ms, ..deadline }.get_remaining_ms(self.start_ms))
    }

    /// Returns the time `elapsed_ms` later.
    pub fn add_elapsed_time(self, elapsed_ms: u64) -> Self {
        let passed_ms = self.passed_ms.map(|passed_ms| passed_ms.saturating_add(elapsed_ms));
        Self { start_ms: self.start_ms.saturating_add(elapsed_ms), passed_ms, steps: self.steps }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_applies_once_to_a_duration_that_is_older_than_its_length() {
        let steps =
            [ClockStep { last_start_ms: 500_000, length_ms: 20_000, ..ClockStep::default() }];
        let converted = Deadline { unix_ms: 900_000, ttl_ms: 800_000 }.apply_steps(&steps);
        assert_eq!(converted.get_remaining_ms(520_000), 400_000);
        assert_eq!(converted.apply_steps(&steps), converted);
    }
}
