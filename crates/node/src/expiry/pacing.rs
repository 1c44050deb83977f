//! Limits the expiries of holds in flight, so that they take the CPU time that the clients leave.
//!
//! An expiry costs as much as a booking, and no client waits for it. So its limit yields at a far lower processing delay than
//! admission's. The longer the holds are overdue, the less it yields, until it competes like a client.
//!
//! While clients keep creating holds and abandoning them, the expiries do not yield: their backlog would grow without a
//! bound, and sell the counters out. Admission then limits the new holds instead.

use std::collections::{BTreeMap, VecDeque};

use epochkv_consensus::RangeId;
use epochkv_kv::ExpiringKey;

/// Also the initial limit. The delay shows the work of an expiry only a second after its start.
const MIN_LIMIT: f64 = 32.0;
/// The processing delay at which the limit is constant. It does not add noticeably to a booking's latency.
const TARGET_DELAY_MS: f64 = 8.0;
/// From this time after their deadline, the holds raise that target by [`TARGET_INCREASE_MS_PER_S`].
const GRACE_PERIOD_MS: u64 = 3_000;
const TARGET_INCREASE_MS_PER_S: f64 = 2.0;
/// The most that one finished expiry adds to the limit, and subtracts from it.
const MAX_INCREASE: f64 = 2.0;
const MAX_DECREASE: f64 = 0.75;
/// The shortest time over which the limit is started. Holds that start together make one long cycle.
const SPREAD_DURATION_US: u64 = 250_000;
/// The shortest time between two runs of the timer.
pub(super) const MIN_RUN_INTERVAL_US: u64 = 10_000;
/// The longest time between two runs that the second one makes up for.
const MAX_RUN_INTERVAL_US: u64 = 100_000;
/// The interval in which due holds are counted. It exceeds the duration of an expiry, so that count in flight keeps up.
const COUNT_INTERVAL_US: u64 = 750_000;
/// The expiries in flight that keep up with one client's request in flight. Each first needs a round of confirmations.
const EXPIRIES_PER_HOLD_REQUEST: usize = 4;
/// After this time an expiry counts as finished. One that waits for a stalled range must not keep the others from starting.
const MAX_DURATION_US: u64 = 1_500_000;

/// What the expiries share the node with.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClientLoad {
    /// The processing delay of the nodes that execute transactions.
    pub delay_ms: u16,
    /// The unanswered requests on holds.
    pub hold_request_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct HoldPacing {
    /// The selected holds that wait for room.
    waiting: VecDeque<(RangeId, ExpiringKey)>,
    /// The holds in flight, each with the monotonic time of its start.
    in_flight: BTreeMap<ExpiringKey, u64>,
    /// The expiries that have finished since the limit was adapted.
    finished_count: usize,
    limit: f64,
    /// The last run left holds waiting. Otherwise their expiries do not show that the cluster could take more.
    is_limiting: bool,
    /// The holds that were added in the current interval, and in the two before it.
    due_counts: [usize; 3],
    counted_since_us: u64,
    /// When a hold last waited at a run.
    last_run_us: Option<u64>,
}

impl HoldPacing {
    pub fn get_waiting_count(&self) -> usize {
        self.waiting.len()
    }

    pub fn add_hold(&mut self, range: RangeId, entry: ExpiringKey) {
        self.waiting.push_back((range, entry));
        self.due_counts[0] += 1;
    }

    /// Records the end of `entry`, if it is in flight. Only one that `has_run` shows what the cluster can take.
    pub fn finish_hold(&mut self, entry: &ExpiringKey, has_run: bool) {
        self.finished_count += usize::from(self.in_flight.remove(entry).is_some() && has_run);
    }

    /// Returns the limit that keeps up with the abandoned holds of a continuing rush. A single burst does not count.
    fn update_required_limit(&mut self, load: ClientLoad, now_us: u64) -> usize {
        if now_us >= self.counted_since_us + COUNT_INTERVAL_US {
            let [current, previous, _] = self.due_counts;
            (self.due_counts, self.counted_since_us) = ([0, current, previous], now_us);
        }
        let due_count = self.due_counts[1].min(self.due_counts[2]);
        due_count.min(EXPIRIES_PER_HOLD_REQUEST * load.hold_request_count)
    }

    /// Returns up to `max_count` holds that may start at the Unix time `passed_ms`.
    pub fn take_holds(
        &mut self,
        max_count: usize,
        load: ClientLoad,
        passed_ms: u64,
        now_us: u64,
    ) -> Vec<(RangeId, ExpiringKey)> {
        let mut finished_count = std::mem::take(&mut self.finished_count);
        let required_limit = self.update_required_limit(load, now_us);
        let last_run_us = self.last_run_us.take();
        let Some((_, first)) = self.waiting.front() else { return Vec::new() };
        self.last_run_us = Some(now_us);
        let previous_count = self.in_flight.len();
        self.in_flight.retain(|_, started_at_us| now_us < *started_at_us + MAX_DURATION_US);
        finished_count += previous_count - self.in_flight.len();
        let late_ms = passed_ms.saturating_sub(first.deadline_ms + GRACE_PERIOD_MS);
        let target_ms = TARGET_DELAY_MS + TARGET_INCREASE_MS_PER_S * late_ms as f64 / 1e3;
        let headroom = 1.0 - f64::from(load.delay_ms) / target_ms;
        // The delay stays low until the node is nearly saturated, so a small one already slows the growth.
        let max_change = if self.is_limiting { MAX_INCREASE } else { 0.0 };
        let change = (MAX_INCREASE * headroom * headroom.abs()).clamp(-MAX_DECREASE, max_change);
        self.limit = (self.limit + change * finished_count as f64).max(MIN_LIMIT);
        let limit = required_limit.max(self.limit as usize);
        let interval_us = last_run_us.map_or(0, |last_us| now_us - last_us);
        let share = limit as u64 * interval_us.clamp(MIN_RUN_INTERVAL_US, MAX_RUN_INTERVAL_US);
        let room = (limit.saturating_sub(self.in_flight.len()))
            .min(share.div_ceil(SPREAD_DURATION_US) as usize);
        let holds =
            Vec::from_iter(self.waiting.drain(..room.min(max_count).min(self.waiting.len())));
        self.in_flight.extend(holds.iter().map(|(_, entry)| (entry.clone(), now_us)));
        self.is_limiting = !self.waiting.is_empty();
        holds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXPIRY_DURATION_US: u64 = 500_000;

    /// Returns the holds that wait on slow machines at `end_us`, if 500 fall due per second during `due_duration_us`.
    fn count_waiting_holds(
        hold_request_count: usize,
        [due_duration_us, end_us]: [u64; 2],
        run_interval_us: u64,
    ) -> usize {
        let (mut pacing, mut running) = (HoldPacing::default(), VecDeque::new());
        let load = ClientLoad { delay_ms: 50, hold_request_count };
        for now_us in (0..end_us).step_by(run_interval_us as usize) {
            for due_us in (now_us..due_duration_us.min(now_us + run_interval_us)).step_by(2_000) {
                let key = due_us.to_string().into();
                pacing.add_hold(RangeId(1), ExpiringKey { deadline_ms: due_us / 1000, key });
            }
            while let Some((_, entry)) = running.pop_front_if(|(at_us, _)| *at_us <= now_us) {
                pacing.finish_hold(&entry, true);
            }
            let holds = pacing.take_holds(usize::MAX, load, now_us / 1000, now_us);
            running.extend(holds.into_iter().map(|hold| (now_us + EXPIRY_DURATION_US, hold.1)));
        }
        pacing.get_waiting_count()
    }

    #[test]
    fn expiries_keep_up_with_a_rush_of_abandoned_holds_on_slow_machines() {
        for run_interval_us in [10_000, 100_000] {
            assert_eq!(count_waiting_holds(125, [6_000_000; 2], run_interval_us), 0);
        }
    }

    #[test]
    fn single_expiries_do_not_raise_the_limit_for_a_later_burst() {
        let count_started_holds = |single_count: u64| {
            let (mut pacing, load) =
                (HoldPacing::default(), ClientLoad { delay_ms: 0, hold_request_count: 0 });
            let mut run_expiries = |now_ms: u64, due_count: u64| {
                for index in 0..due_count {
                    let key = index.to_string().into();
                    pacing.add_hold(RangeId(1), ExpiringKey { deadline_ms: now_ms, key });
                }
                let holds = pacing.take_holds(usize::MAX, load, now_ms, now_ms * 1000);
                holds.iter().for_each(|(_, entry)| pacing.finish_hold(entry, true));
                holds.len()
            };
            (0..single_count).for_each(|index| assert_eq!(run_expiries(index * 1000, 1), 1));
            run_expiries(single_count * 1000, 100_000)
        };
        assert_eq!(count_started_holds(50_000), count_started_holds(1));
    }

    #[test]
    fn expiries_yield_after_a_burst_or_without_new_holds() {
        assert!(count_waiting_holds(0, [6_000_000; 2], 10_000) > 2_500);
        assert!(count_waiting_holds(125, [750_000, 3_000_000], 10_000) > 150);
    }
}
