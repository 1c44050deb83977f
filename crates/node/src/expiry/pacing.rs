//! Limits the expiries of holds in flight, so that they take the CPU time that the clients leave.
//!
//! An expiry costs as much as a booking, and no client waits for it. So its limit yields at a far lower processing delay than
//! admission's. The longer the holds are overdue, the less it yields, until it competes like a client.

use std::collections::{BTreeMap, VecDeque};

use epochkv_consensus::RangeId;
use epochkv_kv::ExpiringKey;

const INITIAL_LIMIT: f64 = 128.0;
const MIN_LIMIT: f64 = 32.0;
/// The processing delay at which the limit is constant. It does not add noticeably to a booking's latency.
const TARGET_DELAY_MS: f64 = 8.0;
/// From this time after their deadline, the holds raise that target by [`TARGET_INCREASE_MS_PER_S`].
const GRACE_PERIOD_MS: u64 = 3_000;
const TARGET_INCREASE_MS_PER_S: f64 = 2.0;
/// The most that one finished expiry adds to the limit, and subtracts from it.
const MAX_INCREASE: f64 = 2.0;
const MAX_DECREASE: f64 = 0.75;
/// The fewest runs of the timer over which the limit is started. Holds that start together make one long cycle.
const RUNS_PER_LIMIT: usize = 25;
/// After this time an expiry counts as finished. One that waits for a stalled range must not keep the others from starting.
const MAX_DURATION_US: u64 = 1_500_000;

#[derive(Debug)]
pub(super) struct HoldPacing {
    /// The selected holds that wait for room.
    waiting: VecDeque<(RangeId, ExpiringKey)>,
    /// The holds in flight, each with the monotonic time of its start.
    in_flight: BTreeMap<ExpiringKey, u64>,
    /// The expiries that have finished since the limit was adapted.
    finished_count: usize,
    limit: f64,
}

impl Default for HoldPacing {
    fn default() -> Self {
        let (waiting, in_flight) = Default::default();
        Self { waiting, in_flight, finished_count: 0, limit: INITIAL_LIMIT }
    }
}

impl HoldPacing {
    pub fn get_waiting_count(&self) -> usize {
        self.waiting.len()
    }

    pub fn add_hold(&mut self, range: RangeId, entry: ExpiringKey) {
        self.waiting.push_back((range, entry));
    }

    /// Records the end of `entry`, if it is in flight. Only one that `has_run` shows what the cluster can take.
    pub fn finish_hold(&mut self, entry: &ExpiringKey, has_run: bool) {
        self.finished_count += usize::from(self.in_flight.remove(entry).is_some() && has_run);
    }

    /// Returns up to `max_count` holds that may start at the Unix time `passed_ms` and the processing delay `delay_ms`.
    pub fn take_holds(
        &mut self,
        max_count: usize,
        delay_ms: u16,
        passed_ms: u64,
        now_us: u64,
    ) -> Vec<(RangeId, ExpiringKey)> {
        let mut finished_count = std::mem::take(&mut self.finished_count);
        let Some((_, first)) = self.waiting.front() else { return Vec::new() };
        let previous_count = self.in_flight.len();
        self.in_flight.retain(|_, started_at_us| now_us < *started_at_us + MAX_DURATION_US);
        finished_count += previous_count - self.in_flight.len();
        let late_ms = passed_ms.saturating_sub(first.deadline_ms + GRACE_PERIOD_MS);
        let target_ms = TARGET_DELAY_MS + TARGET_INCREASE_MS_PER_S * late_ms as f64 / 1e3;
        let change = (MAX_INCREASE * (1.0 - f64::from(delay_ms) / target_ms)).max(-MAX_DECREASE);
        self.limit = (self.limit + change * finished_count as f64).max(MIN_LIMIT);
        let limit = self.limit as usize;
        let room = limit.saturating_sub(self.in_flight.len()).min(limit.div_ceil(RUNS_PER_LIMIT));
        let holds =
            Vec::from_iter(self.waiting.drain(..room.min(max_count).min(self.waiting.len())));
        self.in_flight.extend(holds.iter().map(|(_, entry)| (entry.clone(), now_us)));
        holds
    }
}
