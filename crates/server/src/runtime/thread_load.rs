//! Decides from a thread's CPU time whether it should give work to other threads.
//!
//! Each hand-off costs a wake-up, which a node with little load would pay without any gain. See `journal/several-cores.md`.

use super::clock::get_thread_cpu_us;

/// The time between two readings of the CPU time.
const WINDOW_US: u64 = 50_000;
/// The share of a window from which a thread is busy, and the share below which it is idle. Giving work away must not
/// take a thread from the first to the second.
const BUSY_PERCENT: u64 = 45;
const IDLE_PERCENT: u64 = 15;
/// The time for which a busy thread must be idle to take its work back.
const IDLE_DURATION_US: u64 = 2_000_000;

/// The load of one thread.
#[derive(Default)]
pub struct ThreadLoad {
    /// The least mean CPU time of a busy thread's steps. A client that waits for each answer causes short steps, and
    /// hand-offs would only delay it.
    min_step_us: u64,
    window_start_us: u64,
    window_start_cpu_us: u64,
    step_count: u64,
    busy_until_us: u64,
}

impl ThreadLoad {
    pub fn new(min_step_us: u64) -> Self {
        Self { min_step_us, ..Self::default() }
    }

    /// Counts a step of the calling thread, and returns whether that thread is busy.
    pub fn record_step(&mut self, now_us: u64) -> bool {
        self.record_step_with(now_us, get_thread_cpu_us)
    }

    fn record_step_with(&mut self, now_us: u64, get_cpu_us: impl FnOnce() -> u64) -> bool {
        self.step_count += 1;
        let elapsed_us = now_us - self.window_start_us;
        if elapsed_us >= WINDOW_US {
            let cpu_us = get_cpu_us();
            let used_us = cpu_us - self.window_start_cpu_us;
            let percent = if now_us < self.busy_until_us { IDLE_PERCENT } else { BUSY_PERCENT };
            if 100 * used_us >= percent * elapsed_us
                && used_us >= self.min_step_us * self.step_count
            {
                self.busy_until_us = now_us + IDLE_DURATION_US;
            }
            (self.window_start_us, self.window_start_cpu_us, self.step_count) = (now_us, cpu_us, 0);
        }
        now_us < self.busy_until_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs phases of 3 s, each with a step interval and a step's CPU time, and returns whether each ends busy.
    fn run_phases<const N: usize>(phases: [(u64, u64); N]) -> [bool; N] {
        let (mut load, mut now_us, mut cpu_us) = (ThreadLoad::new(200), 0, 0);
        phases.map(|(interval_us, step_us)| {
            let run_step = |_| {
                (now_us, cpu_us) = (now_us + interval_us, cpu_us + step_us);
                load.record_step_with(now_us, || cpu_us)
            };
            (0..3_000_000 / interval_us).map(run_step).fold(false, |_, is_busy| is_busy)
        })
    }

    #[test]
    fn thread_is_busy_from_a_high_share_until_a_low_one() {
        let phases = [(3_000, 1_000), (3_000, 1_500), (3_000, 600), (3_000, 300), (3_000, 1_000)];
        assert_eq!(run_phases(phases), [false, true, true, false, false]);
    }

    #[test]
    fn short_steps_never_make_a_thread_busy() {
        assert_eq!(run_phases([(100, 100), (3_000, 3_000), (100, 100)]), [false, true, false]);
    }
}
