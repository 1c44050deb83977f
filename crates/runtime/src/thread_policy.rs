//! Decides from the process's CPU time whether the core loop gets its own thread, and which work it gives to others.
//!
//! Each hand-off costs a wake-up, which a node with little load would pay without any gain. See `journal/several-cores.md`.

use std::num::NonZeroU32;

use epochkv_node::Parallelism;

/// The time between two readings of the CPU time.
const WINDOW_US: u64 = 100_000;
/// The share of a window from which the node is busy, and the share below which it is idle.
const BUSY_PERCENT: u64 = 55;
const IDLE_PERCENT: u64 = 40;
/// The time for which the node must be idle to return to one thread.
const IDLE_DURATION_US: u64 = 2_000_000;
/// The least mean CPU time of a busy node's cycles. A client that waits for each answer causes short cycles, and
/// hand-offs would only delay it.
const MIN_CYCLE_US: u64 = 250;

/// The count of executions that is worth a thread's wake-up.
const MIN_TASK_SIZE: usize = 128;
/// Executions take less than the rest of a cycle, which they overlap, so further threads would gain nothing.
const MAX_EXECUTOR_COUNT: usize = 4;
/// With fewer cores, the transport thread would take its time from the executors and the frontends.
const MIN_TRANSPORT_CORE_COUNT: usize = 3;
/// With fewer cores, the page faults would only move between threads that share a core.
const MIN_PREFAULTER_CORE_COUNT: usize = 4;
/// The prefaulter needs a sync in every window of this time. Without writes the heap does not grow.
const MIN_WRITE_DURATION_US: u64 = 500_000;

/// The threads that work for the core thread. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadPlan {
    pub has_transport_thread: bool,
    pub has_prefaulter: bool,
    /// Each task has an executor thread.
    pub parallelism: Parallelism,
}

/// Measures the node's load, and chooses the [`ThreadPlan`].
#[derive(Default)]
pub struct ThreadPolicy {
    core_count: usize,
    toggle_ms: Option<NonZeroU32>,
    window_start_us: u64,
    window_start_cpu_us: u64,
    cycle_count: u64,
    busy_until_us: u64,
    /// The first and the last cycle of the latest series with a sync in every window.
    first_sync_us: u64,
    last_sync_us: u64,
}

impl ThreadPolicy {
    /// Creates the policy of a node with `core_count` cores. `toggle_ms` is `runtime.thread_toggle_ms`.
    pub fn new(core_count: usize, toggle_ms: Option<NonZeroU32>) -> Self {
        Self { core_count, toggle_ms, ..Self::default() }
    }

    /// Returns the plan of the cycle that starts at `now_us`. `get_cpu_us` reads the process's CPU time.
    pub fn plan_cycle(&mut self, now_us: u64, get_cpu_us: impl FnOnce() -> u64) -> ThreadPlan {
        // The plan follows the earlier cycles, so that the loop has its own thread before it starts others.
        let is_busy = self.is_busy(now_us);
        self.record_cycle(now_us, get_cpu_us);
        if !is_busy {
            return ThreadPlan::default();
        }
        let (core_count, min_task_size) = match self.toggle_ms {
            Some(_) => (usize::MAX, 1),
            None => (self.core_count, MIN_TASK_SIZE),
        };
        let max_task_count = (core_count / 2).min(MAX_EXECUTOR_COUNT);
        let has_writes = now_us <= self.last_sync_us + WINDOW_US
            && self.last_sync_us >= self.first_sync_us + MIN_WRITE_DURATION_US;
        ThreadPlan {
            has_transport_thread: core_count >= MIN_TRANSPORT_CORE_COUNT,
            has_prefaulter: core_count >= MIN_PREFAULTER_CORE_COUNT && has_writes,
            parallelism: Parallelism { max_task_count, min_task_size },
        }
    }

    pub fn is_busy(&self, now_us: u64) -> bool {
        match self.toggle_ms {
            Some(toggle_ms) => (now_us / 1_000 / u64::from(toggle_ms.get())).is_multiple_of(2),
            None => now_us < self.busy_until_us,
        }
    }

    /// Makes the node count as busy for as long as after a busy window.
    pub fn set_busy(&mut self, now_us: u64) {
        self.busy_until_us = now_us + IDLE_DURATION_US;
    }

    /// Notes that a sync is running at `now_us`, the end of a cycle.
    pub fn record_sync(&mut self, now_us: u64) {
        if now_us > self.last_sync_us + WINDOW_US {
            self.first_sync_us = now_us;
        }
        self.last_sync_us = now_us;
    }

    fn record_cycle(&mut self, now_us: u64, get_cpu_us: impl FnOnce() -> u64) {
        self.cycle_count += 1;
        let elapsed_us = now_us - self.window_start_us;
        if elapsed_us >= WINDOW_US {
            let cpu_us = get_cpu_us();
            let used_us = cpu_us - self.window_start_cpu_us;
            let percent = if now_us < self.busy_until_us { IDLE_PERCENT } else { BUSY_PERCENT };
            if 100 * used_us >= percent * elapsed_us && used_us >= MIN_CYCLE_US * self.cycle_count {
                self.set_busy(now_us);
            }
            (self.window_start_us, self.window_start_cpu_us, self.cycle_count) =
                (now_us, cpu_us, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs phases of 3 s, each with the interval and the CPU time of its cycles. Returns the most transport and
    /// executor threads at each end.
    fn count_threads<const N: usize>(core_count: usize, phases: [(u64, u64); N]) -> [usize; N] {
        let (mut policy, mut now_us, mut cpu_us) = (ThreadPolicy::new(core_count, None), 0, 0);
        phases.map(|(interval_us, cycle_us)| {
            let mut plan = ThreadPlan::default();
            for _ in 0..3_000_000 / interval_us {
                (now_us, cpu_us) = (now_us + interval_us, cpu_us + cycle_us);
                plan = policy.plan_cycle(now_us, || cpu_us);
            }
            plan.parallelism.max_task_count + usize::from(plan.has_transport_thread)
        })
    }

    #[test]
    fn threads_run_from_a_high_load_until_a_low_one() {
        let phases =
            [(3_000, 1_500), (3_000, 1_800), (3_000, 1_300), (3_000, 1_000), (3_000, 1_500)];
        assert_eq!(count_threads(8, phases), [0, 5, 5, 0, 0]);
    }

    #[test]
    fn prefaulter_runs_only_during_sustained_writes() {
        let (mut policy, mut now_us) = (ThreadPolicy::new(8, None), 0);
        let results = [200, 1, 200].map(|cycles_per_sync| {
            let run_cycle = |index: u64| {
                now_us += 5_000;
                if index.is_multiple_of(cycles_per_sync) {
                    policy.record_sync(now_us);
                }
                policy.plan_cycle(now_us, || now_us).has_prefaulter
            };
            (0..600).map(run_cycle).skip(200).filter(|&has_prefaulter| has_prefaulter).count()
        });
        assert_eq!(results, [0, 400, 0]);
    }

    #[test]
    fn short_cycles_start_no_thread() {
        assert_eq!(count_threads(8, [(100, 100), (3_000, 3_000), (100, 100)]), [0, 5, 0]);
    }

    #[test]
    fn thread_count_follows_the_core_count() {
        let counts =
            [1, 2, 4, 8, 64].map(|core_count| count_threads(core_count, [(3_000, 3_000)])[0]);
        assert_eq!(counts, [0, 1, 3, 5, 5]);
    }
}
