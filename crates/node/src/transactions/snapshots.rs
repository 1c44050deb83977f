//! The pause of draining during a snapshot's round. No result depends on it: a round checks that nothing has drained.
//!
//! Queues grow during a pause, and any client that may read can request one. So each pause is short, and a gap follows it.
//! Only an administrator can extend a pause, or start one before the drains that the previous one has deferred are done.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::format::PauseAction;

/// The longest time for which a pause outlasts its start or its last extension. It ends the pause of a client that has died.
const MAX_PAUSE_US: u64 = 8_000_000;
/// The shortest time between two pauses, in which every key gets a `Settle` that drains.
const MIN_GAP_US: u64 = 1_000_000;
/// The drains that a pause has deferred are spread over this multiple of its duration, unless that would defer the last
/// of them by over [`MAX_PAUSE_US`]. At once they would stall requests.
const RESUMPTION_FACTOR: u64 = 2;
/// The most snapshots that a pause waits for, apart from administrators'.
const MAX_SNAPSHOT_COUNT: usize = 1024;

/// Returns when the drain that `pause` has deferred since `due_us` resumes. Watch events wait for it, so it is deferred by
/// at most [`MAX_PAUSE_US`], or by the duration of an extended pause.
fn compute_resumption_time_us(pause: &Range<u64>, due_us: u64) -> u64 {
    let duration_us = pause.end - pause.start;
    let spread_us = (RESUMPTION_FACTOR * duration_us).min(MAX_PAUSE_US).max(duration_us);
    let offset_us =
        u128::from(due_us - pause.start) * u128::from(spread_us) / u128::from(duration_us);
    pause.end + offset_us as u64
}

/// When this node's coordinators propose no drain.
#[derive(Debug, Default)]
pub(crate) struct DrainPause {
    /// The monotonic times of the latest pause, which may not have started yet.
    interval_us: Option<Range<u64>>,
    /// The pause before that one.
    previous_us: Option<Range<u64>>,
    /// Whether an administrator has scheduled the latest pause.
    is_for_admin: bool,
    /// The snapshots that have requested it, and not yet released it.
    snapshot_ids: BTreeSet<u64>,
}

impl DrainPause {
    /// Returns whether a drain that has been due since `due_us` may be proposed. Only the latest pause defers one, so
    /// repeated pauses starve no key.
    pub fn allows_drain(&self, due_us: u64, now_us: u64) -> bool {
        let is_latest = self.is_for_admin || self.has_started(now_us);
        let pause = if is_latest { &self.interval_us } else { &self.previous_us };
        pause.as_ref().is_none_or(|pause| match pause.contains(&due_us) {
            true => now_us >= compute_resumption_time_us(pause, due_us),
            false => !pause.contains(&now_us),
        })
    }

    fn has_started(&self, now_us: u64) -> bool {
        self.interval_us.as_ref().is_some_and(|interval| interval.start <= now_us)
    }

    /// Returns the time until the pause of a [`PauseAction::Request`] starts, and otherwise 0.
    pub fn apply_action(
        &mut self,
        snapshot_id: u64,
        action: PauseAction,
        is_admin: bool,
        now_us: u64,
    ) -> u64 {
        match action {
            PauseAction::Request => return self.request_pause(snapshot_id, is_admin, now_us),
            PauseAction::Extend if is_admin => self.extend_pause(snapshot_id, now_us),
            PauseAction::Extend => {}
            PauseAction::Release => self.release_pause(snapshot_id, now_us),
        }
        0
    }

    fn request_pause(&mut self, snapshot_id: u64, is_admin: bool, now_us: u64) -> u64 {
        if let Some(ended) = self.interval_us.take_if(|interval| interval.end <= now_us) {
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
                self.is_for_admin = is_admin;
                start_us
            }
        };
        if is_admin || self.snapshot_ids.len() < MAX_SNAPSHOT_COUNT {
            self.snapshot_ids.insert(snapshot_id);
        }
        start_us.saturating_sub(now_us)
    }

    fn extend_pause(&mut self, snapshot_id: u64, now_us: u64) {
        if self.snapshot_ids.contains(&snapshot_id)
            && let Some(interval) =
                self.interval_us.as_mut().filter(|interval| interval.contains(&now_us))
        {
            interval.end = now_us + MAX_PAUSE_US;
        }
    }

    fn release_pause(&mut self, snapshot_id: u64, now_us: u64) {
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
    fn no_drain_is_deferred_for_longer_than_the_timeout_of_a_pause() {
        // The timeout precedes the last release, as if the client had died.
        for release_s in [1, 4, 6, 60] {
            let mut pause = DrainPause::default();
            pause.request_pause(1, true, 0);
            pause.release_pause(1, release_s * SECOND_US);
            for due_us in (0..MAX_PAUSE_US).step_by(100_000) {
                assert!(
                    pause.allows_drain(due_us, due_us + MAX_PAUSE_US),
                    "release_s {release_s}, due_us {due_us}"
                );
            }
        }
    }

    /// An expected failure: the manual's 8 s for a watch event include the second until its drain is due.
    #[test]
    #[should_panic(expected = "the watch event is over 8 s late")]
    fn pause_of_a_killed_backup_delays_no_watch_event_by_over_8_s() {
        let mut pause = DrainPause::default();
        let (committed_at_us, due_us) = (0, SECOND_US);
        pause.request_pause(1, true, due_us);
        let deadline_us = committed_at_us + 8 * SECOND_US;
        assert!(pause.allows_drain(due_us, deadline_us), "the watch event is over 8 s late");
    }

    /// Returns a pause that its client has extended each second of a round of 15 s, and the end of that round.
    fn extend_pause_during_a_long_round(is_admin: bool) -> (DrainPause, u64) {
        let mut pause = DrainPause::default();
        pause.request_pause(1, is_admin, 0);
        for time_s in 1..15 {
            pause.apply_action(1, PauseAction::Extend, is_admin, time_s * SECOND_US);
        }
        (pause, 15 * SECOND_US)
    }

    /// An expected failure: only an administrator extends a pause, so a reader's export fails with tens of thousands of ranges.
    #[test]
    #[should_panic(expected = "a drain fails the round; is_admin false")]
    fn pause_outlasts_a_long_round() {
        for is_admin in [true, false] {
            let (pause, end_us) = extend_pause_during_a_long_round(is_admin);
            assert!(!pause.allows_drain(0, end_us), "a drain fails the round; is_admin {is_admin}");
        }
    }

    /// An expected failure: a watch event waits for the whole extended pause.
    #[test]
    #[should_panic(expected = "the watch event is 15 s late; is_admin true")]
    fn long_round_delays_no_watch_event_until_its_end() {
        for is_admin in [false, true] {
            let (pause, end_us) = extend_pause_during_a_long_round(is_admin);
            assert!(
                pause.allows_drain(0, end_us),
                "the watch event is 15 s late; is_admin {is_admin}"
            );
        }
    }

    #[test]
    fn only_an_administrator_extends_a_pause_and_only_its_own_running_one() {
        let find_end_s = |snapshot_id, is_admin, extension_s: u64| {
            let mut pause = DrainPause::default();
            pause.request_pause(1, is_admin, 0);
            pause.apply_action(snapshot_id, PauseAction::Extend, is_admin, extension_s * SECOND_US);
            (0..).find(|now_s| pause.allows_drain(0, now_s * SECOND_US)).unwrap()
        };
        assert_eq!(find_end_s(1, true, 7), 15);
        assert_eq!(
            [find_end_s(1, false, 7), find_end_s(2, true, 7), find_end_s(1, true, 8)],
            [8; 3]
        );
    }

    #[test]
    fn repeated_pauses_postpone_no_earlier_drain() {
        let mut pause = DrainPause::default();
        for start_s in (0..40).step_by(3) {
            assert_eq!(pause.request_pause(start_s, true, start_s * SECOND_US), 0);
            let end_us = (start_s + 2) * SECOND_US;
            pause.release_pause(start_s, end_us);
            // Without a further pause, each of these drains would have resumed by `end_us`.
            for due_s in (1..start_s).step_by(3) {
                assert!(pause.allows_drain(due_s * SECOND_US, end_us), "due_s {due_s}");
            }
        }
    }

    /// An expected failure: only the latest pause defers drains.
    #[test]
    #[should_panic(expected = "the drain has resumed early")]
    fn further_pause_releases_no_deferred_drain_early() {
        let mut pause = DrainPause::default();
        pause.request_pause(1, true, 0);
        assert!(!pause.allows_drain(7 * SECOND_US, 8 * SECOND_US));
        pause.request_pause(1, true, 8 * SECOND_US);
        assert!(!pause.allows_drain(7 * SECOND_US, 8 * SECOND_US), "the drain has resumed early");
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
        assert_eq!([0, 4, 7].map(find_drain_time_s), [8, 12, 15]);
        // A release before the start does not shorten the gap.
        pause.release_pause(2, 9 * SECOND_US);
        assert_eq!(pause.request_pause(3, false, 10 * SECOND_US), 22 * SECOND_US);
        assert_eq!(pause.request_pause(4, true, 10 * SECOND_US), 0);
    }
}
