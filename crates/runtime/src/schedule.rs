//! Spaces the steps of the core loop, so that their fixed costs are shared by many requests.
//!
//! A cycle costs a wake-up, a sync and a frame per peer. An idle node starts one for each input, and a busy one runs them
//! on a grid, whose interval grows with the load. The options and the measurements are in `journal/cycle-pacing.md`,
//! `journal/one-wake-up.md` and `journal/interval-by-load.md`.

use std::ops::Range;

/// A step is charged this multiple of its duration, up to its interval. Cheap steps, such as those of a single client's
/// reads, can therefore repeat much faster than the interval.
const CHARGE_FACTOR: u64 = 16;
/// The credit that an idle node accumulates, in intervals.
const BURST_INTERVALS: u64 = 4;
/// The most passes for lease reads in one flush interval of a busy node.
const PASSES_PER_INTERVAL: u64 = 8;
/// The share of the flush interval for which frames wait for their cycle's sync. The wait delays a proposal and its votes
/// by one sync each, and saves the votes one interval. So it gains nothing beyond a half.
const MAX_HOLD_PERCENT: u64 = 50;
/// The fewest intervals in a round trip to the farthest peer. The pauses thus add about a tenth to a write's latency.
const INTERVALS_PER_ROUND_TRIP: u64 = 16;
/// The interval of a node whose peers are all near. It is about the duration of a sync.
const MIN_INTERVAL_US: u64 = 1_000;
/// The longest round trip to a near peer. A measured one includes the pauses of both nodes.
const MAX_NEAR_ROUND_TRIP_US: u64 = 4 * MIN_INTERVAL_US;
/// The interval of a lightly loaded node whose peers are far, unless half of the flush interval is longer. A longer one
/// would delay its writes, and save CPU time of which it has enough.
const BASE_INTERVAL_US: u64 = 6_000;
/// The interval grows to each of these multiples of a cycle's mean processing time, but only up to its percentage of the
/// flush interval. Each further millisecond saves less CPU time and costs the same latency, so it needs a higher load.
const GROWTH_FACTORS_AND_PERCENTS: [(u64, u64); 2] = [(8, 75), (4, 100)];
/// The count of cycles over which the processing time is averaged.
const MEAN_CYCLE_COUNT: u64 = 16;

/// A token bucket of time.
#[derive(Default)]
struct Pacer {
    interval_us: u64,
    next_step_us: u64,
}

impl Pacer {
    /// Charges the step that has run during `step_us`, at least `min_charge_us`.
    fn record_step(&mut self, step_us: Range<u64>, min_charge_us: u64) {
        let duration_us = step_us.end - step_us.start;
        let charge_us = (duration_us * CHARGE_FACTOR).min(self.interval_us).max(min_charge_us);
        let full_credit_us = step_us.start.saturating_sub(BURST_INTERVALS * self.interval_us);
        // A backlog of requests skips pauses. As a debt, they would add up to one long pause after it.
        self.next_step_us =
            self.next_step_us.clamp(full_credit_us, step_us.start) + charge_us.max(duration_us);
    }
}

/// The times of the next cycle, of the next pass for lease reads, and of the held frames.
pub struct Schedule {
    flush_interval_us: u64,
    /// The round trip to the farthest peer.
    round_trip_us: u64,
    /// The moving average of the duration of a cycle and its passes.
    mean_processing_us: u64,
    cycles: Pacer,
    passes: Pacer,
    next_cycle_us: u64,
    /// Whether a pass has given the node input since the last cycle.
    has_pass: bool,
    /// See [`Self::record_sequential_read`].
    is_cycle_free: bool,
    /// The start of the last cycle that has started a sync.
    last_sync_us: u64,
    frame_deadline_us: Option<u64>,
}

impl Schedule {
    /// Creates the schedule of a node that delays no input by more than `flush_interval_us`.
    pub fn new(flush_interval_us: u64) -> Self {
        let mut schedule = Self {
            flush_interval_us,
            round_trip_us: u64::MAX,
            mean_processing_us: 0,
            cycles: Pacer::default(),
            passes: Pacer::default(),
            next_cycle_us: 0,
            has_pass: false,
            is_cycle_free: false,
            last_sync_us: 0,
            frame_deadline_us: None,
        };
        schedule.update_intervals();
        schedule
    }

    /// Shortens the interval for a node whose farthest peer has a `round_trip_us` that the pauses would dominate.
    pub fn set_round_trip(&mut self, round_trip_us: u64) {
        self.round_trip_us = round_trip_us;
        self.update_intervals();
    }

    /// Lengthens the interval of a node whose cycles, with their passes, take a long `processing_us`. That includes the
    /// waits for a CPU, so a node that is short of CPU time also pays the fixed costs less often.
    pub fn record_processing_time(&mut self, processing_us: u64) {
        // One pause of the process must not lengthen the intervals after it for long.
        let sample_us = processing_us.min(self.flush_interval_us);
        self.mean_processing_us =
            (self.mean_processing_us * (MEAN_CYCLE_COUNT - 1) + sample_us) / MEAN_CYCLE_COUNT;
        self.update_intervals();
    }

    fn update_intervals(&mut self) {
        let max_interval_us = (self.round_trip_us / INTERVALS_PER_ROUND_TRIP)
            .max(MIN_INTERVAL_US)
            .min(self.flush_interval_us);
        let base_interval_us = BASE_INTERVAL_US.max(self.flush_interval_us / 2);
        let grown_intervals_us = GROWTH_FACTORS_AND_PERCENTS.map(|(factor, percent)| {
            (self.mean_processing_us * factor).min(self.flush_interval_us * percent / 100)
        });
        self.cycles.interval_us =
            grown_intervals_us.into_iter().fold(base_interval_us, u64::max).min(max_interval_us);
        self.passes.interval_us = self.cycles.interval_us / PASSES_PER_INTERVAL;
    }

    pub fn is_cycle_due(&self, now_us: u64) -> bool {
        now_us >= self.next_cycle_us
    }

    /// Returns whether a cycle with a sync that starts at `now_us` uses up the credit.
    fn is_busy(&self, now_us: u64) -> bool {
        now_us < self.cycles.next_step_us.max(self.next_cycle_us) + self.cycles.interval_us
    }

    /// Returns the end of the pause.
    pub fn get_next_step_us(&self, serves_lease_reads: bool) -> u64 {
        match serves_lease_reads {
            true => self.next_cycle_us.min(self.passes.next_step_us),
            false => self.next_cycle_us,
        }
    }

    /// Returns the time of the next cycle without further input, for a node that must flush by `flush_deadline_us`.
    pub fn get_deadline_us(&self, flush_deadline_us: u64) -> u64 {
        self.next_cycle_us.max(if self.has_pass { 0 } else { flush_deadline_us })
    }

    /// Charges a cycle. The next one starts at once if the queue `has_backlog`, and otherwise at least `min_interval_us`
    /// after this one.
    pub fn record_cycle(
        &mut self,
        cycle_us: Range<u64>,
        starts_sync: bool,
        min_interval_us: u64,
        has_backlog: bool,
    ) {
        let earliest_us = cycle_us.start + min_interval_us;
        if starts_sync {
            self.last_sync_us = cycle_us.start;
        }
        if !std::mem::take(&mut self.is_cycle_free) {
            // Most of a sync's cost is on the log thread.
            self.cycles.record_step(
                cycle_us.clone(),
                if starts_sync { self.cycles.interval_us } else { 0 },
            );
        }
        self.passes.record_step(cycle_us, 0);
        self.next_cycle_us =
            if has_backlog { 0 } else { self.cycles.next_step_us.max(earliest_us) };
        self.has_pass = false;
    }

    /// Charges a pass.
    pub fn record_pass(&mut self, start_us: u64, end_us: u64, has_backlog: bool) {
        self.passes.record_step(start_us..end_us, 0);
        self.has_pass = true;
        if has_backlog {
            self.next_cycle_us = 0;
        }
    }

    /// Restores the credit of an idle node, for when a pause would only delay the one waiting client.
    pub fn restore_credit(&mut self) {
        (self.cycles.next_step_us, self.next_cycle_us) = (0, 0);
    }

    /// Notes that the cycle from `start_us` only echoes, or serves one sequential reader. Between near nodes it is not
    /// charged, because the pause would be most of a read's latency. Under a steady write load the pause collects more.
    pub fn record_sequential_read(&mut self, start_us: u64) {
        self.is_cycle_free = self.round_trip_us <= MAX_NEAR_ROUND_TRIP_US
            && start_us >= self.last_sync_us + BURST_INTERVALS * self.cycles.interval_us;
    }

    /// Decides whether the frames of the cycle from `start_us` wait for its sync, which starts at `now_us`. They do on a
    /// busy node, unless `mean_sync_us` shows that the sync would be late.
    pub fn hold_frames(&mut self, start_us: u64, now_us: u64, mean_sync_us: u64) -> bool {
        let max_hold_us = self.cycles.interval_us * MAX_HOLD_PERCENT / 100;
        let holds_frames = self.is_busy(start_us) && mean_sync_us < max_hold_us;
        self.frame_deadline_us = holds_frames.then_some(now_us + max_hold_us);
        holds_frames
    }

    /// Returns the time at which the held frames leave without the votes, or `None` if there are none.
    pub fn get_frame_deadline_us(&self) -> Option<u64> {
        self.frame_deadline_us
    }

    /// Ends the hold, and returns whether there was one.
    pub fn release_frames(&mut self) -> bool {
        self.frame_deadline_us.take().is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_US: u64 = 2_000;

    /// Runs 100 cycles of `duration_us` from `now_us`, each as early as `schedule` allows, and returns the pauses.
    fn collect_pauses(
        schedule: &mut Schedule,
        mut now_us: u64,
        duration_us: u64,
        starts_sync: bool,
    ) -> Vec<u64> {
        let run_cycle = |_| {
            schedule.record_cycle(now_us..now_us + duration_us, starts_sync, 0, false);
            let pause_us = schedule.get_next_step_us(false).saturating_sub(now_us + duration_us);
            now_us += duration_us + pause_us;
            pause_us
        };
        (0..100).map(run_cycle).collect()
    }

    #[test]
    fn busy_node_runs_one_cycle_per_interval_after_a_burst() {
        let mut schedule = Schedule::new(INTERVAL_US);
        for (start_us, duration_us, starts_sync) in
            [(1_000_000, 300, false), (2_000_000, 10, true), (3_000_000, 300, true)]
        {
            assert!(!schedule.is_busy(start_us));
            let pauses = collect_pauses(&mut schedule, start_us, duration_us, starts_sync);
            assert_eq!(pauses[..4], [0; 4]);
            assert_eq!(pauses[10..], [INTERVAL_US - duration_us; 90]);
            assert!(schedule.is_busy(schedule.get_next_step_us(false) + 100));
        }
    }

    #[test]
    fn interval_follows_the_round_trip_within_its_bounds() {
        let find_interval_us = |flush_interval_us, round_trip_us| {
            let mut schedule = Schedule::new(flush_interval_us);
            schedule.set_round_trip(round_trip_us);
            collect_pauses(&mut schedule, 1_000_000, 300, true)[99] + 300
        };
        let intervals_us = [200, 48_000, 236_000, u64::MAX].map(|us| find_interval_us(6_000, us));
        assert_eq!(intervals_us, [1_000, 3_000, 6_000, 6_000]);
        assert_eq!(find_interval_us(500, 200), 500);
    }

    /// Returns the interval of `schedule` after cycles with each of `processing_times_us`.
    fn find_interval_after_us(mut schedule: Schedule, processing_times_us: &[u64]) -> u64 {
        processing_times_us.iter().for_each(|&time_us| schedule.record_processing_time(time_us));
        collect_pauses(&mut schedule, 1_000_000, 300, true)[99] + 300
    }

    #[test]
    fn interval_follows_the_load_within_its_bounds() {
        let find_interval_ms = |flush_interval_us, round_trip_us, processing_us| {
            let mut schedule = Schedule::new(flush_interval_us);
            schedule.set_round_trip(round_trip_us);
            find_interval_after_us(schedule, &[processing_us; 200]).div_ceil(1_000)
        };
        let intervals_ms = [0, 500, 1_000, 1_500, 2_200, 2_700, 9_000]
            .map(|us| find_interval_ms(12_000, 338_000, us));
        assert_eq!(intervals_ms, [6, 6, 8, 9, 9, 11, 12]);
        let intervals_ms = [200, 48_000, 160_000].map(|us| find_interval_ms(12_000, us, 9_000));
        assert_eq!(intervals_ms, [1, 3, 10]);
        let intervals_ms = [2_000, 8_000, 20_000].map(|us| find_interval_ms(us, 338_000, 0));
        assert_eq!(intervals_ms, [2, 6, 10]);
    }

    #[test]
    fn interval_returns_to_its_base_after_a_load_or_a_pause() {
        let find_interval_us =
            |parts: &[&[u64]]| find_interval_after_us(Schedule::new(12_000), &parts.concat());
        assert_eq!(find_interval_us(&[&[9_000; 100], &[500; 100]]), BASE_INTERVAL_US);
        // A pause reaches only the first stage of the growth, and only for the cycles that the mean covers.
        for cycle_count in 0..=MEAN_CYCLE_COUNT as usize {
            let interval_us =
                find_interval_us(&[&[500; 100], &[3_000_000], &vec![500; cycle_count]]);
            let is_recent = cycle_count < MEAN_CYCLE_COUNT as usize;
            let max_interval_us = if is_recent { 9_000 } else { BASE_INTERVAL_US };
            assert!(interval_us <= max_interval_us, "{interval_us} at cycle_count {cycle_count}");
        }
    }

    #[test]
    fn sequential_read_has_no_pause_only_between_near_nodes_without_writes() {
        let is_next_cycle_due = |round_trip_us, has_writes| {
            let mut schedule = Schedule::new(INTERVAL_US);
            schedule.set_round_trip(round_trip_us);
            collect_pauses(&mut schedule, 1_000_000, 300, has_writes);
            let start_us = schedule.get_next_step_us(false);
            schedule.record_sequential_read(start_us);
            schedule.record_cycle(start_us..start_us + 100, false, 0, false);
            let is_due = schedule.is_cycle_due(start_us + 100);
            assert_ne!(
                collect_pauses(&mut schedule, start_us + 100, 10, true)[0],
                0,
                "the node has regained its credit"
            );
            is_due
        };
        assert_eq!(
            [200, 2_000, 20_000, u64::MAX].map(|us| is_next_cycle_due(us, false)),
            [true, true, false, false]
        );
        assert!(!is_next_cycle_due(200, true));
    }

    #[test]
    fn late_start_does_not_shift_the_grid() {
        let mut schedule = Schedule::new(INTERVAL_US);
        collect_pauses(&mut schedule, 1_000_000, 300, true);
        let due_us = schedule.get_next_step_us(false);
        schedule.record_cycle(due_us + 700..due_us + 1_000, true, 0, false);
        assert_eq!(schedule.get_next_step_us(false), due_us + INTERVAL_US);
    }

    #[test]
    fn restored_credit_allows_another_burst() {
        let mut schedule = Schedule::new(INTERVAL_US);
        assert_eq!(collect_pauses(&mut schedule, 1_000_000, 300, true)[99], 1_700);
        schedule.restore_credit();
        assert!(schedule.is_cycle_due(1_191_000) && !schedule.is_busy(1_191_000));
        let pauses = collect_pauses(&mut schedule, 1_191_000, 300, true);
        assert_eq!(pauses[..4], [0; 4]);
        assert_eq!(pauses[10..], [1_700; 90]);
    }

    #[test]
    fn pauses_that_a_backlog_skips_do_not_lengthen_a_later_one() {
        let mut schedule = Schedule::new(INTERVAL_US);
        for start_us in (1_000_000..2_000_000).step_by(1_000) {
            schedule.record_cycle(start_us..start_us + 1_000, true, 0, true);
            assert!(schedule.is_cycle_due(start_us + 1_000));
        }
        assert_eq!(collect_pauses(&mut schedule, 2_000_000, 1_000, true), [1_000; 100]);
    }

    #[test]
    fn cheap_cycles_repeat_faster_than_the_interval() {
        assert_eq!(collect_pauses(&mut Schedule::new(INTERVAL_US), 1_000_000, 10, false)[99], 150);
    }

    #[test]
    fn cycles_above_the_interval_have_no_pause_and_earn_no_credit() {
        let mut schedule = Schedule::new(INTERVAL_US);
        collect_pauses(&mut schedule, 1_000_000, 300, true);
        let start_us = schedule.get_next_step_us(false);
        assert_eq!(collect_pauses(&mut schedule, start_us, 4_500, true), [0; 100]);
        assert!(schedule.is_busy(start_us + 100 * 4_500));
    }

    #[test]
    fn frames_wait_only_on_a_busy_node_with_a_fast_disk() {
        let mut schedule = Schedule::new(INTERVAL_US);
        assert!(!schedule.hold_frames(1_000_000, 1_000_100, 900));
        collect_pauses(&mut schedule, 1_000_000, 300, true);
        let start_us = schedule.get_next_step_us(false);
        assert!(!schedule.hold_frames(start_us, start_us + 100, 1_100));
        assert_eq!(schedule.get_frame_deadline_us(), None);
        assert!(schedule.hold_frames(start_us, start_us + 100, 900));
        assert_eq!(schedule.get_frame_deadline_us(), Some(start_us + 1_100));
        assert_eq!([(); 2].map(|()| schedule.release_frames()), [true, false]);
    }

    #[test]
    fn passes_have_their_own_interval_and_make_the_next_cycle_due() {
        let mut schedule = Schedule::new(INTERVAL_US);
        collect_pauses(&mut schedule, 1_000_000, 300, true);
        let cycle_us = schedule.get_next_step_us(false);
        assert_eq!(schedule.get_deadline_us(u64::MAX), u64::MAX);
        let mut now_us = cycle_us - 1_700;
        for _ in 0..6 {
            schedule.record_pass(now_us, now_us + 20, false);
            now_us = schedule.get_next_step_us(true).max(now_us + 20);
        }
        schedule.record_pass(now_us, now_us + 20, false);
        assert_eq!(schedule.get_next_step_us(true), now_us + INTERVAL_US / PASSES_PER_INTERVAL);
        assert_eq!(schedule.get_deadline_us(u64::MAX), cycle_us);
    }
}
