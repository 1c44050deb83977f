//! Detects heavy loss on a link's TCP connections. Their retransmissions then exceed the failure timeout, even for
//! heartbeats alone.

use super::path::HEAVY_LOSS_RATE;
use crate::counters::PacketCounts;

/// The loss is heavy from this many retransmissions in two consecutive samples. Heartbeats give five segments per sample.
const MIN_LOST_COUNT: u64 = 2;
/// The time for which TCP then counts as lossy. In its exponential backoff it gives few further samples.
const HOLD_DURATION_US: u64 = 30_000_000;
/// The loss is persistent from this many heavy samples with new segments in one hold. An outage gives fewer, because it
/// soon stops the new segments.
const PERSISTENT_SAMPLE_COUNT: u32 = 4;
/// The delivered segments per sample, about 145 kB/s at an MTU of 1,500, from which TCP carries a state transfer despite its loss.
const MIN_TRANSFER_SEGMENT_COUNT: u64 = 100;

#[derive(Clone, Copy, Debug, Default)]
pub struct StreamLoss {
    previous_counts: PacketCounts,
    heavy_until_us: u64,
    heavy_sample_count: u32,
    /// The count of consecutive such samples without a queue of datagrams. It stays at [`PERSISTENT_SAMPLE_COUNT`] for the hold.
    independent_sample_count: u32,
}

impl StreamLoss {
    /// Records the segments of about the last second, and the retransmitted ones among them.
    pub fn record_sample(&mut self, counts: PacketCounts, has_datagram_queue: bool, now_us: u64) {
        let mut sum = std::mem::replace(&mut self.previous_counts, counts);
        sum += counts;
        if !self.is_heavy(now_us) {
            (self.heavy_sample_count, self.independent_sample_count) = (0, 0);
        }
        let is_heavy = sum.lost_count >= MIN_LOST_COUNT
            && sum.lost_count as f64 > HEAVY_LOSS_RATE * sum.sent_count as f64;
        if is_heavy {
            self.heavy_until_us = now_us + HOLD_DURATION_US;
        }
        let delivers_under_loss = is_heavy && counts.sent_count > counts.lost_count;
        self.heavy_sample_count += u32::from(delivers_under_loss);
        if self.independent_sample_count < PERSISTENT_SAMPLE_COUNT {
            self.independent_sample_count = match is_heavy && !has_datagram_queue {
                true => self.independent_sample_count + u32::from(delivers_under_loss),
                false => 0,
            };
        }
    }

    /// Records a sample of a state transfer that uses only TCP. A transfer takes the whole rate of its path, so a rate
    /// policer drops many of its segments. Datagrams would be no faster there, so a sample with a high rate clears a loss that
    /// is not persistent yet.
    pub fn record_transfer_sample(&mut self, counts: PacketCounts, now_us: u64) {
        let has_high_rate = counts.sent_count >= counts.lost_count + MIN_TRANSFER_SEGMENT_COUNT;
        match has_high_rate && !self.is_persistent(now_us) {
            true => *self = Self::default(),
            false => self.record_sample(counts, false, now_us),
        }
    }

    /// Returns whether the loss has persisted on TCP alone or without a queue, so that no queue of the link's
    /// datagrams causes it.
    pub fn is_independent(&self, now_us: u64) -> bool {
        self.is_persistent(now_us) && self.independent_sample_count >= PERSISTENT_SAMPLE_COUNT
    }

    pub fn is_heavy(&self, now_us: u64) -> bool {
        now_us < self.heavy_until_us
    }

    /// Returns whether TCP delivers under heavy loss. It then waits for its retransmission timeout of at least 200 ms every
    /// few segments, and carries at most about 100 kB/s on any path.
    pub fn is_persistent(&self, now_us: u64) -> bool {
        self.is_heavy(now_us) && self.heavy_sample_count >= PERSISTENT_SAMPLE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_is_persistent_unless_it_is_an_outage() {
        let outage = [(100, 0), (6, 2), (1, 1), (1, 1), (1, 1), (5, 0), (5, 0)];
        for (samples, expected) in [(outage, false), ([(10, 2); 7], true)] {
            let mut loss = StreamLoss::default();
            for (time_s, (sent_count, lost_count)) in (1..).zip(samples) {
                loss.record_sample(
                    PacketCounts { sent_count, lost_count },
                    false,
                    time_s * 1_000_000,
                );
            }
            assert_eq!((loss.is_heavy(8_000_000), loss.is_persistent(8_000_000)), (true, expected));
        }
    }

    #[test]
    fn loss_of_a_state_transfer_is_persistent_only_at_a_low_rate() {
        for (sent_count, lost_count, expected) in [(850, 150, false), (90, 20, true)] {
            let mut loss = StreamLoss::default();
            for time_s in 1..8 {
                let counts = PacketCounts { sent_count, lost_count };
                loss.record_transfer_sample(counts, time_s * 1_000_000);
            }
            assert_eq!(loss.is_persistent(8_000_000), expected, "sent_count {sent_count}");
        }
    }

    #[test]
    fn loss_that_recurs_with_each_trial_of_the_datagrams_is_not_independent() {
        let mut loss = StreamLoss::default();
        for time_s in 1..60 {
            let counts =
                PacketCounts { sent_count: 100, lost_count: if time_s % 6 < 2 { 40 } else { 0 } };
            loss.record_sample(counts, time_s % 6 == 0, time_s * 1_000_000);
            assert!(!loss.is_independent(time_s * 1_000_000), "time_s {time_s}");
        }
    }
}
