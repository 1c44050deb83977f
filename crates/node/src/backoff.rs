//! Lengthens the timeouts and spaces the policy's switches while nodes are short of CPU time.
//!
//! Overload delays every answer. With fixed timeouts that causes retries, suspicions and recoveries, whose work sustains
//! the overload after its cause has ended. See `journal/bugs/overload/sustained-overload.md`.

/// Up to this processing delay, which admission holds under excess load, nothing changes.
const NORMAL_DELAY_US: u64 = 30_000;
/// The largest factor of a timeout.
pub(crate) const MAX_FACTOR: u64 = 8;
/// The time constant with which the delay is forgotten. The work that was put off must not all be due at once.
const DECAY_DURATION_US: u64 = 5_000_000;
/// The same for work that cannot wait for that. It bridges a few ticks with short cycles.
const SHORT_DECAY_DURATION_US: u64 = 500_000;
/// The time between two of a node's policy switches while most peers are overloaded, before it is scaled twice.
/// Switches can end the overload of a few nodes, such as one region's leaders, so that sets no limit.
const POLICY_INTERVAL_US: u64 = 2_000;
/// The time for which unused intervals accumulate.
const POLICY_BURST_US: u64 = 500_000;

/// Returns `duration_us`, times the factor by which `delay_us` exceeds [`NORMAL_DELAY_US`], up to [`MAX_FACTOR`].
pub(crate) fn scale_by_excess(duration_us: u64, delay_us: u64) -> u64 {
    let delay_us = delay_us.clamp(NORMAL_DELAY_US, MAX_FACTOR * NORMAL_DELAY_US);
    duration_us.saturating_mul(delay_us) / NORMAL_DELAY_US
}

#[derive(Debug, Default)]
pub(crate) struct Backoff {
    /// The decaying maximum of the delays of this node and its peers, without the slowest peer: a majority does without it.
    delay_us: u64,
    /// The same with [`SHORT_DECAY_DURATION_US`].
    current_delay_us: u64,
    /// Like `delay_us`, with the slowest peer.
    max_delay_us: u64,
    /// The same for the median of the peers.
    median_delay_us: u64,
    recorded_at_us: Option<u64>,
    previous_lateness_us: u64,
    /// The earliest time of the next improvement, and of the next escape.
    next_policy_switches_us: [u64; 2],
}

impl Backoff {
    /// Runs at each tick, whose period is `tick_us`, with the processing delays of this node and of the peers that it
    /// sends work.
    pub fn record_delays(
        &mut self,
        own_delay_ms: u16,
        mut peer_delays_ms: Vec<u16>,
        tick_us: u64,
        now_us: u64,
    ) {
        peer_delays_ms.sort_unstable();
        let elapsed_us = now_us - self.recorded_at_us.replace(now_us).unwrap_or(now_us);
        // A node that shares its CPU waits between its cycles, which the processing delay omits. One pause does not count.
        let lateness_us = elapsed_us.saturating_sub(tick_us);
        let wait_us =
            std::mem::replace(&mut self.previous_lateness_us, lateness_us).min(lateness_us);
        let own_delay_us = (1000 * u64::from(own_delay_ms)).max(wait_us);
        let get_peer_delay_us =
            |rank| 1000 * u64::from(*peer_delays_ms.iter().nth_back(rank).unwrap_or(&0));
        let majority_delay_us = get_peer_delay_us(1).max(own_delay_us);
        let median_delay_us = get_peer_delay_us(peer_delays_ms.len() / 2);
        for (held_us, delay_us, decay_us) in [
            (&mut self.max_delay_us, get_peer_delay_us(0).max(own_delay_us), DECAY_DURATION_US),
            (&mut self.delay_us, majority_delay_us, DECAY_DURATION_US),
            (&mut self.current_delay_us, majority_delay_us, SHORT_DECAY_DURATION_US),
            (&mut self.median_delay_us, median_delay_us, DECAY_DURATION_US),
        ] {
            let decayed_us = *held_us * decay_us / (decay_us + elapsed_us);
            *held_us = delay_us.clamp(decayed_us, MAX_FACTOR * NORMAL_DELAY_US);
        }
    }

    /// Returns `duration_us`, times the factor by which the delay exceeds [`NORMAL_DELAY_US`].
    pub fn scale_duration(&self, duration_us: u64) -> u64 {
        scale_by_excess(duration_us, self.delay_us)
    }

    /// Like [`Self::scale_duration`], but the factor ends about a second after the overload.
    pub fn scale_urgent_duration(&self, duration_us: u64) -> u64 {
        scale_by_excess(duration_us, self.current_delay_us)
    }

    /// Like [`Self::scale_duration`], for a time after which a peer counts as failed. One overloaded peer lengthens it
    /// too: its removal and return would cost two switches and a transfer for each of its ranges.
    pub fn scale_failure_timeout(&self, timeout_us: u64) -> u64 {
        scale_by_excess(timeout_us, self.max_delay_us)
    }

    /// Returns whether [`Self::scale_failure_timeout`] lengthens the timeouts.
    pub fn is_any_node_overloaded(&self) -> bool {
        self.max_delay_us > NORMAL_DELAY_US
    }

    /// Returns the recent maximum of the median of the peers' processing delays.
    pub fn get_common_delay_us(&self) -> u64 {
        self.median_delay_us
    }

    /// Returns `count`, divided twice by the factor of [`Self::scale_duration`], so that the work in flight shrinks
    /// faster than its timeouts grow.
    pub fn scale_limit(&self, count: usize) -> usize {
        let delay_us = self.delay_us.max(NORMAL_DELAY_US);
        (count as u64 * NORMAL_DELAY_US.pow(2) / delay_us.pow(2)) as usize
    }

    /// Returns whether a switch of the policy may start now, and records it. Escapes do not wait for improvements.
    pub fn admit_policy_switch(&mut self, is_escape: bool, now_us: u64) -> bool {
        if self.median_delay_us <= NORMAL_DELAY_US {
            return true;
        }
        let interval_us = scale_by_excess(
            scale_by_excess(POLICY_INTERVAL_US, self.median_delay_us),
            self.median_delay_us,
        );
        let next_us = &mut self.next_policy_switches_us[usize::from(is_escape)];
        let is_admitted = now_us >= *next_us;
        if is_admitted {
            *next_us = (*next_us).max(now_us.saturating_sub(POLICY_BURST_US)) + interval_us;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_US: u64 = 100_000;

    #[test]
    fn rate_of_policy_switches_falls_with_the_square_of_the_factor() {
        let admitted_counts = [30, 60, 240].map(|delay_ms| {
            let mut backoff = Backoff::default();
            backoff.record_delays(900, vec![900, delay_ms, 1], TICK_US, 0);
            (0..1_000).filter(|now_ms| backoff.admit_policy_switch(false, now_ms * 1000)).count()
        });
        assert_eq!(admitted_counts, [1_000, 125, 8]);
    }

    #[test]
    fn late_ticks_count_but_one_pause_does_not() {
        let mut backoff = Backoff::default();
        let durations_us = [100, 3_000, 3_100, 3_320, 3_540].map(|now_ms| {
            backoff.record_delays(0, Vec::new(), TICK_US, now_ms * 1000);
            backoff.scale_duration(100)
        });
        assert_eq!(durations_us, [100, 100, 100, 100, 400]);
    }

    #[test]
    fn factor_of_urgent_work_ends_soon_after_the_overload() {
        let mut backoff = Backoff::default();
        backoff.record_delays(900, Vec::new(), TICK_US, 0);
        assert_eq!(backoff.scale_urgent_duration(100), 800);
        (1..=12).for_each(|tick| backoff.record_delays(0, Vec::new(), TICK_US, tick * TICK_US));
        assert_eq!((backoff.scale_urgent_duration(100), backoff.scale_duration(100)), (100, 630));
    }

    #[test]
    fn factor_is_bounded_and_decays_and_one_slow_peer_raises_only_failure_timeouts() {
        let mut backoff = Backoff::default();
        backoff.record_delays(30, vec![900, 2, 1], TICK_US, 0);
        assert_eq!((backoff.scale_duration(100), backoff.scale_failure_timeout(100)), (100, 800));
        backoff.record_delays(1, vec![900, 90, 1], TICK_US, 0);
        assert_eq!((backoff.scale_duration(100), backoff.scale_limit(99)), (300, 11));
        backoff.record_delays(u16::MAX, Vec::new(), TICK_US, 0);
        let durations_us: Vec<_> = (1..=110)
            .map(|tick| {
                backoff.record_delays(0, Vec::new(), TICK_US, tick * TICK_US);
                backoff.scale_duration(100)
            })
            .collect();
        assert_eq!([durations_us[0], durations_us[49], durations_us[109]], [784, 297, 100]);
    }
}
