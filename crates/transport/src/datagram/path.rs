//! What the acknowledgements show about a path, and the rate at which datagrams may use it.

use super::packet::Acknowledgement;
use crate::counters::PacketCounts;

/// The highest rate is one burst in this time. The receiver sets the burst, from its share of its socket buffer.
const BURST_INTERVAL_US: u64 = 40_000;
/// The bytes in flight are at most those of the rate in the shortest round trip and this time. So a receiver that
/// stops reading stops its senders.
const WINDOW_SLACK_US: u64 = 100_000;
/// While the rate limits the link, it falls by this factor per round trip with a queue or with heavy loss, down to the
/// least share of the highest rate. Otherwise it regains that share per round trip.
const RATE_DECREASE_FACTOR: f64 = 0.7;
const MIN_RATE_SHARE: f64 = 0.0625;
/// A round trip that exceeds the shortest by this much has passed a queue.
const QUEUE_DELAY_US: u64 = 20_000;
const REPEATED_QUEUE_COUNT: u32 = 3;
/// The shortest round trip is that of the last one or two such periods.
const MIN_ROUND_TRIP_PERIOD_US: u64 = 10_000_000;

/// The least time and count of datagrams in one sample of the loss rate.
const SAMPLE_DURATION_US: u64 = 500_000;
const MIN_SAMPLE_COUNT: u64 = 32;
/// The weight of a sample that is below the smoothed loss rate. A higher one replaces it.
const LOSS_DECAY: f64 = 0.125;
/// A sample has heavy loss above this rate and count.
pub const HEAVY_LOSS_RATE: f64 = 0.08;
const HEAVY_LOSS_COUNT: u64 = 4;

/// The datagrams of one period.
#[derive(Clone, Copy, Debug)]
pub struct LossSample {
    pub counts: PacketCounts,
    pub loss_rate: f64,
    pub has_heavy_loss: bool,
    /// Whether most acknowledgements have passed a queue.
    pub has_queue: bool,
}

/// The start of a sample.
#[derive(Clone, Copy)]
struct Baseline {
    time_us: u64,
    number: u64,
    received_count: u64,
    /// The count of acknowledgements since then that have passed a queue, minus that of the others.
    queue_balance: i64,
}

pub struct PathState {
    round_trip_us: u64,
    /// The shortest round trip of the current period and of the previous one.
    min_round_trips_us: [u64; 2],
    period_start_us: u64,
    baseline: Option<Baseline>,
    loss_rate: f64,
    has_heavy_loss: bool,
    max_burst_bytes: u64,
    rate_share: f64,
    token_bytes: u64,
    refilled_at_us: u64,
    /// When the rate or the window last held bytes back.
    limited_at_us: u64,
    /// The time of the last change of the rate.
    adjusted_at_us: u64,
    /// The count of the latest consecutive acknowledgements that have passed a queue.
    queued_count: u32,
}

impl Default for PathState {
    fn default() -> Self {
        Self {
            round_trip_us: 0,
            min_round_trips_us: [u32::MAX.into(); 2],
            period_start_us: 0,
            baseline: None,
            loss_rate: 0.0,
            has_heavy_loss: false,
            max_burst_bytes: 0,
            rate_share: 1.0,
            token_bytes: 0,
            refilled_at_us: 0,
            limited_at_us: 0,
            adjusted_at_us: 0,
            queued_count: 0,
        }
    }
}

impl PathState {
    pub fn get_round_trip_us(&self) -> u64 {
        self.round_trip_us
    }

    fn get_min_round_trip_us(&self) -> u64 {
        self.min_round_trips_us[0].min(self.min_round_trips_us[1])
    }

    /// Returns the recent share of lost datagrams.
    pub fn get_loss_rate(&self) -> f64 {
        self.loss_rate
    }

    /// Returns the bytes that the current rate allows in `duration_us`.
    pub fn compute_rate_bytes(&self, duration_us: u64) -> u64 {
        (self.max_burst_bytes as f64 * self.rate_share) as u64 * duration_us / BURST_INTERVAL_US
    }

    /// Returns how many of `size` bytes may leave now beside `in_flight_bytes`, and charges those.
    pub fn take_send_quota(&mut self, size: u64, in_flight_bytes: u64, now_us: u64) -> u64 {
        let elapsed_us = now_us.saturating_sub(self.refilled_at_us).min(BURST_INTERVAL_US);
        self.token_bytes = (self.token_bytes + self.compute_rate_bytes(elapsed_us))
            .min(self.compute_rate_bytes(BURST_INTERVAL_US));
        self.refilled_at_us = now_us;
        let window_bytes = self.compute_rate_bytes(self.get_min_round_trip_us() + WINDOW_SLACK_US);
        let quota_bytes =
            size.min(self.token_bytes).min(window_bytes.saturating_sub(in_flight_bytes));
        self.token_bytes -= quota_bytes;
        if quota_bytes < size {
            self.limited_at_us = now_us;
        }
        quota_bytes
    }

    /// Forgets the losses and the rate, after a time without datagrams.
    pub fn reset_losses(&mut self) {
        (self.baseline, self.has_heavy_loss, self.rate_share) = (None, false, 1.0);
        self.loss_rate = self.loss_rate.min(HEAVY_LOSS_RATE / 2.0);
    }

    /// Returns the sample that `acknowledgement` completes.
    pub fn record_acknowledgement(
        &mut self,
        acknowledgement: &Acknowledgement,
        round_trip_us: u64,
        now_us: u64,
    ) -> Option<LossSample> {
        if now_us >= self.period_start_us + MIN_ROUND_TRIP_PERIOD_US {
            self.period_start_us = now_us;
            self.min_round_trips_us = [round_trip_us, self.min_round_trips_us[0]];
        }
        self.min_round_trips_us[0] = self.min_round_trips_us[0].min(round_trip_us);
        self.round_trip_us = round_trip_us;
        self.max_burst_bytes = acknowledgement.burst_bytes.into();
        self.queued_count = if self.has_queue() { self.queued_count.saturating_add(1) } else { 0 };
        self.adjust_rate(now_us);
        self.take_sample(acknowledgement, now_us)
    }

    fn adjust_rate(&mut self, now_us: u64) {
        if now_us < self.adjusted_at_us + self.round_trip_us.max(WINDOW_SLACK_US) {
            return;
        }
        let is_congested = self.has_heavy_loss || self.has_repeated_queue();
        let share = match is_congested && self.limited_at_us > self.adjusted_at_us {
            true => self.rate_share * RATE_DECREASE_FACTOR,
            false => self.rate_share + MIN_RATE_SHARE,
        };
        self.rate_share = share.clamp(MIN_RATE_SHARE, 1.0);
        self.adjusted_at_us = now_us;
    }

    /// Returns whether the latest acknowledgement has passed a queue.
    pub fn has_queue(&self) -> bool {
        self.round_trip_us > self.get_min_round_trip_us() + QUEUE_DELAY_US
    }

    /// Returns whether the last few acknowledgements have. One late cycle at either end delays fewer.
    pub fn has_repeated_queue(&self) -> bool {
        self.queued_count >= REPEATED_QUEUE_COUNT
    }

    fn take_sample(
        &mut self,
        acknowledgement: &Acknowledgement,
        now_us: u64,
    ) -> Option<LossSample> {
        let Acknowledgement { number, received_count, .. } = *acknowledgement;
        let current = Baseline { time_us: now_us, number, received_count, queue_balance: 0 };
        let queue_vote = if self.has_queue() { 1 } else { -1 };
        let baseline = self.baseline.get_or_insert(current);
        baseline.queue_balance += queue_vote;
        let sent_count = number.saturating_sub(baseline.number);
        if sent_count < MIN_SAMPLE_COUNT || now_us < baseline.time_us + SAMPLE_DURATION_US {
            return None;
        }
        let baseline = std::mem::replace(baseline, current);
        let lost_count =
            sent_count.saturating_sub(received_count.saturating_sub(baseline.received_count));
        let loss_rate = lost_count as f64 / sent_count as f64;
        self.loss_rate = loss_rate.max(self.loss_rate + LOSS_DECAY * (loss_rate - self.loss_rate));
        self.has_heavy_loss = loss_rate > HEAVY_LOSS_RATE && lost_count > HEAVY_LOSS_COUNT;
        Some(LossSample {
            counts: PacketCounts { sent_count, lost_count },
            loss_rate,
            has_heavy_loss: self.has_heavy_loss,
            has_queue: baseline.queue_balance > 0,
        })
    }
}
