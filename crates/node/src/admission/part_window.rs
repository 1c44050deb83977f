//! The limit on an origin's parts in flight at one proposer, and the pace at which they leave.
//!
//! Short of a lasting overload, only results change the limit. A stall has none, so the parts resume at the limit that they
//! had before it, and one report of a long cycle cannot close the window tick after tick. See `journal/transaction-stalls.md`.

/// The processing delay under overload. Pauses of a shared machine often exceed the target of single-key requests, whose
/// window has a far higher minimum.
const TARGET_DELAY_MS: u16 = 45;
/// From this delay on, a backlog is served at the capacity.
const MIN_BUSY_DELAY_MS: u16 = 10;
/// The share of a past delay that remains after a tick.
const RECENT_DELAY_PERCENT: u16 = 85;

/// The sum of the lowest limits of an origin. Other processes can cause a delay that no limit removes.
const MIN_TOTAL_LIMIT: f64 = 512.0;
/// Above this delay, that minimum falls with the square of the delay. The parts of all origins must still finish in time.
const MAX_HARMLESS_DELAY_MS: f64 = 100.0;
/// An idle window has at least this limit, however many the origin has.
const MIN_INITIAL_LIMIT: f64 = 128.0;

/// What a result adds to the limit at no delay. A limit changes by its results' sum per round trip.
const INCREASE: f64 = 0.12;
/// What it adds besides, if no recent delay was high and the result is prompt. That is the slow start.
const SLOW_START_INCREASE: f64 = 0.6;
/// A result is prompt within this multiple of the normal latency. Those that a stall has held say nothing about capacity.
const PROMPT_LATENCY_FACTOR: f64 = 1.5;
/// What a result subtracts for a delay of twice the target, and at most.
const DECREASE: f64 = 0.25;
const MAX_DECREASE: f64 = 0.5;
/// The limit decays towards this multiple of the parts in flight, and towards the second one above the target.
const HEADROOM_FACTOR: f64 = 2.0;
const OVERLOAD_HEADROOM_FACTOR: f64 = 1.2;
/// The share of the limit that remains after a tick of that decay.
const DECAY_FACTOR: f64 = 0.9;
/// The share of the recent results that counts after a tick. Their sum so covers about 400 ms.
const RESULT_DECAY_FACTOR: f64 = 0.75;
/// With a lower share of the limit as recent results, the parts are stalled. A recovery has long cycles too.
const MIN_RESULT_SHARE: f64 = 0.25;

/// A delay above the target that lasts this long is overload even without results. The cycles of a recovery end sooner.
const LASTING_OVERLOAD_US: u64 = 2_000_000;
/// A transaction that has had its turn at one window may fill its others up to this multiple of their limits.
const OVERDRAFT_FACTOR: f64 = 1.5;

/// A window admits its limit in no less than this share of the latency. Parts that leave together make one long cycle at
/// the proposer, in which the next ones miss their stamps.
const PACING_SHARE: f64 = 0.85;
/// How far a window may fall behind its pace. Between these bounds it is the time since the origin's previous flush.
const MIN_PACING_CREDIT_US: u64 = 15_000;
const MAX_PACING_CREDIT_US: u64 = 100_000;
/// The count of parts over which the lead is averaged.
const LEAD_SAMPLE_COUNT: f64 = 32.0;

/// Returns the share of [`TARGET_DELAY_MS`] that `delay_ms` leaves. It is negative under overload.
fn compute_headroom(delay_ms: u16) -> f64 {
    1.0 - f64::from(delay_ms) / f64::from(TARGET_DELAY_MS)
}

/// What the windows of one origin have in common.
#[derive(Clone, Copy, Debug)]
pub(super) struct WindowContext {
    pub window_count: usize,
    /// The normal time from a stamp to the result.
    pub latency_us: u64,
    /// The time between the last two flushes.
    pub flush_interval_us: u64,
}

impl WindowContext {
    fn get_base_limit(self) -> f64 {
        MIN_TOTAL_LIMIT / self.window_count.max(1) as f64
    }

    fn get_initial_limit(self) -> f64 {
        self.get_base_limit().max(MIN_INITIAL_LIMIT)
    }
}

#[derive(Debug, Default)]
pub(super) struct PartWindow {
    /// For the parts whose stamps have passed.
    limit: f64,
    part_count: usize,
    /// The parts that wait for their stamps, as a share of the others. They cause no work yet, and a long cycle lengthens
    /// the lead for seconds.
    lead_share: f64,
    /// The most parts in flight since the last tick, without that share.
    peak_count: f64,
    /// The monotonic time from which the pace permits a further transaction.
    paced_until_us: u64,
    delay_ms: u16,
    /// The decaying maximum of `delay_ms`, up to twice the target.
    recent_delay_ms: u16,
    /// The decaying count of the parts with a result.
    recent_result_count: f64,
    has_result_in_tick: bool,
    /// Since when `recent_delay_ms` has been above the target.
    overloaded_since_us: Option<u64>,
    has_lasting_overload: bool,
}

impl PartWindow {
    pub fn new(context: WindowContext) -> Self {
        Self { limit: context.get_initial_limit(), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.part_count == 0
    }

    fn count_due_parts(&self) -> f64 {
        self.part_count as f64 / (1.0 + self.lead_share)
    }

    /// Returns the monotonic time from which it has room, unless parts finish earlier.
    pub fn get_open_time_us(&self) -> u64 {
        if self.count_due_parts() < self.limit { self.paced_until_us } else { u64::MAX }
    }

    /// Returns the parts in flight as a share of the limit.
    pub fn get_utilization(&self) -> f64 {
        self.count_due_parts() / self.limit
    }

    pub fn permits_overdraft(&self) -> bool {
        self.get_utilization() < OVERDRAFT_FACTOR
    }

    /// Returns whether the proposer or the origin has recently had long cycles.
    pub fn is_busy(&self) -> bool {
        self.recent_delay_ms >= MIN_BUSY_DELAY_MS
    }

    /// Returns whether a lack of CPU time limits the results, and not a stall or the slow start.
    pub fn is_at_capacity(&self) -> bool {
        self.has_lasting_overload
            || (self.is_busy() && self.recent_result_count >= MIN_RESULT_SHARE * self.limit)
    }

    pub fn add_part(&mut self, lead_us: u32, context: WindowContext, now_us: u64) {
        self.part_count += 1;
        let lead_share = (f64::from(lead_us) / context.latency_us.max(1) as f64).min(1.0);
        self.lead_share += (lead_share - self.lead_share) / LEAD_SAMPLE_COUNT;
        self.peak_count = self.peak_count.max(self.count_due_parts());
        let credit_us = context.flush_interval_us.clamp(MIN_PACING_CREDIT_US, MAX_PACING_CREDIT_US);
        let interval_us = (context.latency_us as f64 * PACING_SHARE / self.limit) as u64;
        self.paced_until_us =
            self.paced_until_us.max(now_us.saturating_sub(credit_us)) + interval_us;
    }

    pub fn remove_part(&mut self) {
        self.part_count -= 1;
    }

    pub fn record_delay(&mut self, delay_ms: u16) {
        self.delay_ms = delay_ms;
        self.recent_delay_ms = self.recent_delay_ms.max(delay_ms.min(2 * TARGET_DELAY_MS));
    }

    /// Slows the slow start at once. The proposer reports a long cycle only some ticks later.
    pub fn record_late_part(&mut self, lateness_us: u32) {
        let lateness_ms = (lateness_us / 1000).min(TARGET_DELAY_MS.into()) as u16;
        self.recent_delay_ms = self.recent_delay_ms.max(lateness_ms);
    }

    /// Records a part whose attempt has had its result `latency_us` after its stamp.
    pub fn record_result(&mut self, latency_us: u64, context: WindowContext) {
        self.recent_result_count += 1.0;
        self.has_result_in_tick = true;
        let headroom = compute_headroom(self.delay_ms);
        if headroom < 0.0 {
            let min_limit = self.get_min_limit(context).min(self.limit);
            self.limit = (self.limit + (DECREASE * headroom).max(-MAX_DECREASE)).max(min_limit);
        } else if self.limit < HEADROOM_FACTOR * self.peak_count {
            self.limit += INCREASE * headroom;
            if latency_us as f64 <= PROMPT_LATENCY_FACTOR * context.latency_us as f64 {
                let recent_headroom = compute_headroom(self.recent_delay_ms).max(0.0);
                self.limit += SLOW_START_INCREASE * recent_headroom.powi(2);
            }
        }
    }

    fn get_min_limit(&self, context: WindowContext) -> f64 {
        let factor = (MAX_HARMLESS_DELAY_MS / f64::from(self.delay_ms)).min(1.0).powi(2);
        (context.get_base_limit() * factor).max(1.0)
    }

    pub fn handle_tick(&mut self, context: WindowContext, now_us: u64) {
        self.overloaded_since_us = (self.recent_delay_ms > TARGET_DELAY_MS)
            .then(|| self.overloaded_since_us.unwrap_or(now_us));
        self.has_lasting_overload =
            self.overloaded_since_us.is_some_and(|at_us| now_us >= at_us + LASTING_OVERLOAD_US);
        // Parts that time out have no result, and as many others would follow them.
        if self.has_lasting_overload && self.recent_result_count < MIN_RESULT_SHARE * self.limit {
            self.limit = self.get_min_limit(context).clamp(self.limit * DECAY_FACTOR, self.limit);
        }
        if std::mem::take(&mut self.has_result_in_tick) {
            let used_limit = match self.delay_ms > TARGET_DELAY_MS {
                true => {
                    (self.peak_count * OVERLOAD_HEADROOM_FACTOR).max(self.get_min_limit(context))
                }
                false => (self.peak_count * HEADROOM_FACTOR).max(context.get_initial_limit()),
            };
            self.limit = used_limit.clamp(self.limit * DECAY_FACTOR, self.limit);
        }
        if self.recent_delay_ms < TARGET_DELAY_MS {
            self.limit = self.limit.max(context.get_base_limit());
        }
        self.peak_count = self.count_due_parts();
        self.recent_delay_ms = self.recent_delay_ms * RECENT_DELAY_PERCENT / 100;
        self.recent_result_count *= RESULT_DECAY_FACTOR;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATENCY_US: u64 = 200_000;
    const CONTEXT: WindowContext =
        WindowContext { window_count: 1, latency_us: LATENCY_US, flush_interval_us: 0 };

    /// Fills `window`, lets all parts have their results after `latency_us`, and returns their count.
    fn run_round_trip(window: &mut PartWindow, delay_ms: u16, latency_us: u64) -> usize {
        window.record_delay(delay_ms);
        let mut count = 0;
        while window.get_open_time_us() < u64::MAX {
            window.add_part(0, CONTEXT, 0);
            count += 1;
        }
        for _ in 0..count {
            window.remove_part();
            window.record_result(latency_us, CONTEXT);
        }
        window.handle_tick(CONTEXT, 0);
        count
    }

    #[test]
    fn rush_on_an_idle_proposer_grows_with_its_results() {
        let mut window = PartWindow::new(CONTEXT);
        let counts = [0; 3].map(|delay_ms| run_round_trip(&mut window, delay_ms, LATENCY_US));
        assert_eq!(counts, [512, 881, 1_515]);
    }

    #[test]
    fn stall_with_a_long_cycle_keeps_the_limit_and_its_results_start_no_rush() {
        let mut window = PartWindow { limit: 4_000.0, ..PartWindow::default() };
        for delay_ms in [[300; 10], [0; 10], [0; 10]].concat() {
            window.record_delay(delay_ms);
            window.handle_tick(CONTEXT, 0);
        }
        assert!(!window.is_at_capacity());
        let counts = [0; 2].map(|delay_ms| run_round_trip(&mut window, delay_ms, 3_000_000));
        assert_eq!(counts, [4_000, 4_480]);
    }

    #[test]
    fn lasting_delay_halves_the_limit_per_round_trip_down_to_the_minimum() {
        let mut window = PartWindow { limit: 1_600.0, ..PartWindow::default() };
        let counts = [200; 6].map(|delay_ms| run_round_trip(&mut window, delay_ms, LATENCY_US));
        assert_eq!(counts, [1_600, 800, 400, 200, 128, 128]);
    }

    #[test]
    fn lasting_delay_without_results_is_overload_and_lowers_the_limit() {
        let mut window = PartWindow { limit: 1_600.0, ..PartWindow::default() };
        let states = [0..15, 15..60].map(|ticks| {
            for tick in ticks {
                window.record_delay(200);
                window.handle_tick(CONTEXT, tick * 100_000);
            }
            (window.is_at_capacity(), window.limit as usize)
        });
        assert_eq!(states, [(false, 1_600), (true, 128)]);
    }

    #[test]
    fn backlog_leaves_at_the_pace_of_the_limit() {
        let (mut window, now_us, mut count) = (PartWindow::new(CONTEXT), 1_000_000, 0);
        while window.get_open_time_us() <= now_us {
            window.add_part(0, CONTEXT, now_us);
            count += 1;
        }
        assert!((40..50).contains(&count), "count {count}");
    }
}
