//! The pause of draining during a snapshot's round. No result depends on it: a round checks that nothing has drained.
//!
//! Queues grow during a pause, and any client that may read can request one. So each pause is short, and a gap follows it.
//! Only an administrator's pause starts before the drains that the previous one has deferred are done.

use std::collections::BTreeSet;
use std::ops::Range;

/// The longest pause. It ends the pause of a client that has died.
const MAX_PAUSE_US: u64 = 8_000_000;
/// The shortest time between two pauses, in which the longest deferred drains resume.
const MIN_GAP_US: u64 = 1_000_000;
/// The drains that a pause has deferred are spread over this multiple of its duration. At once they would stall requests.
const RESUMPTION_FACTOR: u64 = 2;
/// The longest time from the end of a pause to its last drain, so that repeated pauses starve no key.
const MAX_RESUMPTION_US: u64 = 5 * MAX_PAUSE_US;
/// The most snapshots that a pause waits for, apart from administrators'.
const MAX_SNAPSHOT_COUNT: usize = 1024;

/// When this node's coordinators propose no drain.
#[derive(Debug, Default)]
pub(crate) struct DrainPause {
    /// The monotonic times of the latest pause, which may not have started yet.
    interval_us: Option<Range<u64>>,
    /// The earlier pauses that may still defer a drain. The oldest is the first.
    ended_us: Vec<Range<u64>>,
    /// The last earlier pause, which determines the gap.
    previous_us: Option<Range<u64>>,
    /// The snapshots that have requested it, and not yet released it.
    snapshot_ids: BTreeSet<u64>,
}

impl DrainPause {
    /// Returns whether a drain that has been due since `due_us` may be proposed. Pauses that follow each other resume
    /// together, at the rate of a single one. Each starts with its earliest drains, which are those of the busiest keys.
    pub fn allows_drain(&self, due_us: u64, now_us: u64) -> bool {
        let pauses = self.ended_us.iter().chain(&self.interval_us);
        let pauses = pauses.filter(|pause| pause.start <= now_us);
        let Some(latest) = pauses.clone().next_back() else { return true };
        let total_us: u64 = pauses.clone().map(|pause| pause.end - pause.start).sum();
        let has_resumed = |own: &Range<u64>| {
            let offset_us = total_us * (due_us - own.start) / (own.end - own.start);
            now_us >= (latest.end + RESUMPTION_FACTOR * offset_us).min(own.end + MAX_RESUMPTION_US)
        };
        now_us >= latest.end
            && pauses.clone().find(|pause| pause.contains(&due_us)).is_none_or(has_resumed)
    }

    fn has_started(&self, now_us: u64) -> bool {
        self.interval_us.as_ref().is_some_and(|interval| interval.start <= now_us)
    }

    /// Joins the latest pause, or else schedules one. Returns the time until it starts.
    pub fn request_pause(&mut self, snapshot_id: u64, is_admin: bool, now_us: u64) -> u64 {
        if let Some(ended) = self.interval_us.take_if(|interval| interval.end <= now_us) {
            self.ended_us.push(ended.clone());
            let is_deferring = |pause: &&Range<u64>| {
                !pause.is_empty() && !self.allows_drain(pause.end - 1, now_us)
            };
            self.ended_us = self.ended_us.iter().filter(is_deferring).cloned().collect();
            self.previous_us = Some(ended);
            self.snapshot_ids.clear();
        }
        let start_us = match &self.interval_us {
            Some(interval) if !is_admin || self.has_started(now_us) => interval.start,
            _ => {
                let get_gap_end_us = |ended: &Range<u64>| {
                    let factor = if is_admin { 0 } else { RESUMPTION_FACTOR + 1 };
                    ended.end + MIN_GAP_US.max(factor * (ended.end - ended.start))
                };
                let start_us = self.previous_us.as_ref().map_or(0, get_gap_end_us).max(now_us);
                self.interval_us = Some(start_us..start_us + MAX_PAUSE_US);
                start_us
            }
        };
        if is_admin || self.snapshot_ids.len() < MAX_SNAPSHOT_COUNT {
            self.snapshot_ids.insert(snapshot_id);
        }
        start_us.saturating_sub(now_us)
    }

    /// Ends the pause, unless another snapshot needs it.
    pub fn release_pause(&mut self, snapshot_id: u64, now_us: u64) {
        if self.snapshot_ids.remove(&snapshot_id)
            && self.snapshot_ids.is_empty()
            && let Some(interval) = self.interval_us.take()
        {
            self.interval_us = match interval.start <= now_us {
                true => Some(interval.start..interval.end.min(now_us)),
                false => None,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    #[test]
    fn pause_ends_when_its_last_snapshot_releases_it() {
        let mut pause = DrainPause::default();
        assert_eq!([1, 2].map(|snapshot_id| pause.request_pause(snapshot_id, true, 10)), [0, 0]);
        pause.release_pause(1, 20);
        assert!(!pause.allows_drain(20, 20));
        pause.release_pause(2, 30);
        assert!(pause.allows_drain(30, 30));
    }

    #[test]
    fn deferred_drains_resume_in_their_order_and_later_ones_at_once() {
        let mut pause = DrainPause::default();
        pause.request_pause(1, true, 100);
        pause.release_pause(1, 200);
        let find_drain_time =
            |due_us| (due_us..).find(|&now_us| pause.allows_drain(due_us, now_us)).unwrap();
        let step_us = 50 * RESUMPTION_FACTOR;
        assert_eq!([100, 150, 210].map(find_drain_time), [200, 200 + step_us, 210]);
    }

    #[test]
    fn further_pause_releases_no_deferred_drain_early_and_starves_none() {
        let count_drains = |pause: &DrainPause, now_s| {
            (0..8).filter(|due_s| pause.allows_drain(due_s * SECOND_US, now_s * SECOND_US)).count()
        };
        let mut pause = DrainPause::default();
        pause.request_pause(1, true, 0);
        assert_eq!(pause.request_pause(1, true, 8 * SECOND_US), SECOND_US);
        assert_eq!([8, 10].map(|now_s| count_drains(&pause, now_s)), [1, 0]);
        pause.release_pause(1, 13 * SECOND_US);
        assert_eq!([13, 16, 33, 34].map(|now_s| count_drains(&pause, now_s)), [1, 2, 7, 8]);
        (13..=49).for_each(|now_s| _ = pause.request_pause(now_s, true, now_s * SECOND_US));
        assert_eq!(count_drains(&pause, 49), 8);
    }

    #[test]
    fn repeated_requests_leave_gaps_for_draining() {
        let mut pause = DrainPause::default();
        let inactive_times_s = (0..20).filter(|&time_s| {
            pause.request_pause(time_s, true, time_s * 1_000_000);
            pause.allows_drain(time_s * 1_000_000, time_s * 1_000_000)
        });
        assert_eq!(Vec::from_iter(inactive_times_s), [8, 17]);
    }

    #[test]
    fn pause_for_another_role_follows_the_deferred_drains_of_the_previous_one() {
        let mut pause = DrainPause::default();
        pause.request_pause(1, false, 0);
        assert_eq!(pause.request_pause(2, false, 8 * SECOND_US), 24 * SECOND_US);
        let find_drain_time_s = |due_s: u64| {
            (8..).find(|now_s| pause.allows_drain(due_s * SECOND_US, now_s * SECOND_US)).unwrap()
        };
        assert_eq!([0, 4, 7].map(find_drain_time_s), [8, 16, 22]);
        // A release before the start does not shorten the gap.
        pause.release_pause(2, 9 * SECOND_US);
        assert_eq!(pause.request_pause(3, false, 10 * SECOND_US), 22 * SECOND_US);
        assert_eq!(pause.request_pause(4, true, 10 * SECOND_US), 0);
    }
}
