//! The arrivals of one node's heartbeats, from which the timeouts for that node follow.

use epochkv_consensus::BootId;

/// The gaps of a bulk load or a catch-up must not delay the detection of a failure long afterwards.
const SHORT_WINDOW_US: u64 = 4_000_000;
/// The gaps that have caused a false suspicion, and those of the network, tend to recur.
const LONG_WINDOW_US: u64 = 30_000_000;

/// The largest sample of the current and the previous window.
#[derive(Clone, Copy, Debug, Default)]
struct RecentMaximum<const WINDOW_US: u64> {
    window: u64,
    current: u64,
    previous: u64,
}

impl<const WINDOW_US: u64> RecentMaximum<WINDOW_US> {
    fn record_sample(&mut self, sample: u64, now_us: u64) {
        let window = now_us / WINDOW_US;
        if window != self.window {
            let previous = if window == self.window + 1 { self.current } else { 0 };
            *self = Self { window, current: 0, previous };
        }
        self.current = self.current.max(sample);
    }

    fn get_value(&self) -> u64 {
        self.current.max(self.previous)
    }
}

/// The heartbeats of one boot.
#[derive(Debug)]
pub(super) struct Arrivals {
    boot: BootId,
    /// The latest heartbeat's time on the sender's clock.
    sent_at_us: u64,
    arrived_at_us: u64,
    /// `arrived_at_us`, or the arrival of a later frame, plus the time since then for which this node did not run.
    silent_since_us: u64,
    /// Whether the current silence has led to a report or a suspicion.
    is_flagged: bool,
    gaps_us: RecentMaximum<SHORT_WINDOW_US>,
    flagged_gaps_us: RecentMaximum<LONG_WINDOW_US>,
    network_gaps_us: RecentMaximum<LONG_WINDOW_US>,
}

impl Arrivals {
    pub fn new(boot: BootId, sent_at_us: u64, now_us: u64) -> Self {
        let (is_flagged, gaps_us, flagged_gaps_us, network_gaps_us) = Default::default();
        let (arrived_at_us, silent_since_us) = (now_us, now_us);
        Self {
            boot,
            sent_at_us,
            arrived_at_us,
            silent_since_us,
            is_flagged,
            gaps_us,
            flagged_gaps_us,
            network_gaps_us,
        }
    }

    pub fn get_boot(&self) -> BootId {
        self.boot
    }

    pub fn get_sent_at_us(&self) -> u64 {
        self.sent_at_us
    }

    pub fn get_silent_since_us(&self) -> u64 {
        self.silent_since_us
    }

    pub fn is_flagged(&self) -> bool {
        self.is_flagged
    }

    /// Notes that the current silence has led to a report or a suspicion.
    pub fn flag_silence(&mut self) {
        self.is_flagged = true;
    }

    /// Returns the longest recent time between two arrivals, whatever its cause.
    pub fn get_max_gap_us(&self) -> u64 {
        self.gaps_us.get_value().max(self.flagged_gaps_us.get_value())
    }

    /// Returns the longest recent gap that neither node caused, such as one before a retransmission.
    pub fn get_max_network_gap_us(&self) -> u64 {
        self.network_gaps_us.get_value()
    }

    /// Records a heartbeat. A gap above `max_gap_us` was an outage, and says nothing about the next gap.
    pub fn record_heartbeat(&mut self, sent_at_us: u64, now_us: u64, max_gap_us: u64) {
        let Some(interval_us) = sent_at_us.checked_sub(self.sent_at_us) else { return };
        let gap_us = now_us - self.arrived_at_us;
        let network_gap_us = (now_us - self.silent_since_us).saturating_sub(interval_us);
        let is_regular = gap_us <= max_gap_us;
        self.gaps_us.record_sample(if is_regular { gap_us } else { 0 }, now_us);
        let was_false_flag = std::mem::take(&mut self.is_flagged) && is_regular;
        self.flagged_gaps_us.record_sample(if was_false_flag { gap_us } else { 0 }, now_us);
        self.network_gaps_us.record_sample(if is_regular { network_gap_us } else { 0 }, now_us);
        (self.sent_at_us, self.arrived_at_us, self.silent_since_us) = (sent_at_us, now_us, now_us);
    }

    /// Notes that the sender's frames arrive, although its heartbeat is behind them.
    pub fn end_silence(&mut self, now_us: u64) {
        self.silent_since_us = now_us;
    }

    /// Discounts `duration_us` before `now_us`, for which this node did not run.
    pub fn discount_own_pause(&mut self, duration_us: u64, now_us: u64) {
        self.silent_since_us = now_us.min(self.silent_since_us + duration_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_GAP_US: u64 = 1_000;

    #[test]
    fn gap_of_the_sender_is_no_network_gap_and_an_outage_is_neither() {
        let mut arrivals = Arrivals::new(BootId(1), 0, 0);
        arrivals.record_heartbeat(500, 500, MAX_GAP_US);
        arrivals.record_heartbeat(510, 810, MAX_GAP_US);
        arrivals.record_heartbeat(520, 5_000, MAX_GAP_US);
        assert_eq!((arrivals.get_max_gap_us(), arrivals.get_max_network_gap_us()), (500, 300));
    }

    #[test]
    fn gap_of_a_false_suspicion_is_remembered_longer_than_others() {
        let mut arrivals = Arrivals::new(BootId(1), 0, 0);
        arrivals.flag_silence();
        arrivals.record_heartbeat(300, 300, MAX_GAP_US);
        let gaps_us =
            [800, SHORT_WINDOW_US, 2 * SHORT_WINDOW_US, 2 * LONG_WINDOW_US].map(|now_us| {
                arrivals.record_heartbeat(now_us, now_us, MAX_GAP_US);
                arrivals.get_max_gap_us()
            });
        assert_eq!(gaps_us, [500, 500, 300, 0]);
    }
}
