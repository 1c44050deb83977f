//! Spaces the core thread's cycles, so that their fixed costs are shared by many requests.
//!
//! A cycle costs one `fdatasync` and one `write` per peer, and each frame wakes a peer into a cycle
//! of its own. The options and the measurements are in `journal/cycle-pacing.md`.

/// A cycle is charged this multiple of its duration, up to the flush interval. Cheap cycles, such
/// as those of a single client's reads, can therefore repeat much faster than the flush interval.
const CHARGE_FACTOR: u64 = 16;

/// A long cycle is charged at least this multiple of its duration, up to two flush intervals. Its
/// node is short of processor time or waits for a busy disk, and fewer cycles relieve both.
const LONG_CYCLE_CHARGE_FACTOR: u64 = 3;

/// The credit that an idle node accumulates, in flush intervals.
const BURST_INTERVALS: u64 = 4;

/// A token bucket of time.
pub struct Pacer {
    flush_interval_us: u64,
    next_cycle_us: u64,
}

impl Pacer {
    /// Creates a pacer that delays no input by more than twice `flush_interval_us`.
    pub fn new(flush_interval_us: u64) -> Self {
        Self { flush_interval_us, next_cycle_us: 0 }
    }

    /// Restores the credit of an idle node, for when a pause would only delay the one waiting client.
    pub fn restore_credit(&mut self) {
        self.next_cycle_us = 0;
    }

    /// Charges the cycle from `start_us` to `end_us`, and returns the pause before the next one.
    ///
    /// A cycle that `starts_sync` is charged a whole interval, because most of its cost is on the log thread.
    pub fn record_cycle(&mut self, start_us: u64, end_us: u64, starts_sync: bool) -> u64 {
        let duration_us = end_us - start_us;
        let sync_charge_us = if starts_sync { self.flush_interval_us } else { 0 };
        let charge_us = (duration_us * CHARGE_FACTOR + sync_charge_us)
            .min(self.flush_interval_us)
            .max((duration_us * LONG_CYCLE_CHARGE_FACTOR).min(2 * self.flush_interval_us));
        let full_credit_us = start_us.saturating_sub(BURST_INTERVALS * self.flush_interval_us);
        // A backlog of requests skips pauses. As a debt, they would add up to one long pause after it.
        self.next_cycle_us = self.next_cycle_us.clamp(full_credit_us, start_us) + charge_us;
        self.next_cycle_us.saturating_sub(end_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 100 cycles of `duration_us` as fast as the pacer allows, and returns the pauses.
    fn collect_pauses(pacer: &mut Pacer, mut now_us: u64, duration_us: u64) -> Vec<u64> {
        let run_cycle = |_| {
            let pause_us = pacer.record_cycle(now_us, now_us + duration_us, false);
            now_us += duration_us + pause_us;
            pause_us
        };
        (0..100).map(run_cycle).collect()
    }

    #[test]
    fn busy_node_runs_one_cycle_per_interval_after_a_burst() {
        let mut pacer = Pacer::new(2_000);
        for start_us in [1_000_000, 2_000_000] {
            let pauses = collect_pauses(&mut pacer, start_us, 300);
            assert_eq!(pauses[..4], [0; 4]);
            assert_eq!(pauses[10..], [1_700; 90]);
        }
    }

    #[test]
    fn restored_credit_allows_another_burst() {
        let mut pacer = Pacer::new(2_000);
        assert_eq!(collect_pauses(&mut pacer, 1_000_000, 300)[99], 1_700);
        pacer.restore_credit();
        let pauses = collect_pauses(&mut pacer, 1_192_000, 300);
        assert_eq!(pauses[..4], [0; 4]);
        assert_eq!(pauses[10..], [1_700; 90]);
    }

    #[test]
    fn skipped_pauses_do_not_lengthen_a_later_one() {
        let mut pacer = Pacer::new(2_000);
        let starts_us = (1_000_000..2_000_000).step_by(1_000);
        let pauses =
            starts_us.map(|start_us| pacer.record_cycle(start_us, start_us + 1_000, false));
        assert_eq!(pauses.max(), Some(2_000));
    }

    #[test]
    fn cheap_cycles_repeat_faster_than_the_interval() {
        assert_eq!(collect_pauses(&mut Pacer::new(2_000), 1_000_000, 10)[99], 150);
    }

    #[test]
    fn cheap_cycles_with_a_sync_use_up_the_credit() {
        let mut pacer = Pacer::new(2_000);
        let pauses = [(); 6].map(|()| pacer.record_cycle(1_000_000, 1_000_010, true));
        assert_eq!(pauses, [0, 0, 0, 0, 1_990, 1_990]);
    }

    #[test]
    fn long_cycles_extend_the_interval_to_at_most_twice_its_length() {
        assert_eq!(collect_pauses(&mut Pacer::new(2_000), 1_000_000, 1_000)[99], 2_000);
        assert_eq!(collect_pauses(&mut Pacer::new(2_000), 1_000_000, 2_500)[99], 1_500);
        assert_eq!(collect_pauses(&mut Pacer::new(2_000), 1_000_000, 4_500), [0; 100]);
    }
}
