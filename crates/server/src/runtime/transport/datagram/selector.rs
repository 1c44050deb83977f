//! Decides which frames may travel as datagrams. Everything else is left to TCP and its congestion control.
//!
//! The datagrams' rate has a fixed cap, and a circuit breaker (RFC 8084) stops them when they congest the path.

use super::Carrier;

/// A link is busy from this many frames in one interval. Heartbeats alone stay on TCP, whose acknowledgements and
/// retransmissions wake no thread.
const BUSY_FRAME_COUNT: u32 = 16;
const BUSY_INTERVAL_US: u64 = 250_000;
/// The time for which a link stays busy after such an interval.
const BUSY_DURATION_US: u64 = 3_000_000;

/// The largest burst. It is at most a quarter of the receiver's socket buffer, which all its peers share.
const MAX_BURST_BYTES: i64 = 1 << 20;
/// The highest rate is one burst in this time.
const BURST_INTERVAL_US: i64 = 40_000;

/// The pause after the first unanswered probe. It doubles with each further one.
const MIN_PROBE_INTERVAL_US: u64 = 250_000;
const MAX_PROBE_INTERVAL_US: u64 = 2_000_000;

/// The least time and count of datagrams in one sample of the loss rate.
const SAMPLE_DURATION_US: u64 = 500_000;
const MIN_SAMPLE_COUNT: u64 = 32;
/// The weight of a sample that is below the smoothed loss rate. A higher one replaces it.
const LOSS_DECAY: f64 = 0.125;
/// The breaker trips after this many consecutive samples above this loss rate. One full socket buffer does not trip it.
const CONGESTED_SAMPLE_COUNT: u32 = 3;
const CONGESTED_LOSS_RATE: f64 = 0.12;
/// The time on TCP after the breaker trips. It doubles each time, until the datagrams have lasted for the maximum.
const MIN_BACKOFF_US: u64 = 1_000_000;
const MAX_BACKOFF_US: u64 = 64_000_000;

/// The receiver's counts at one time.
#[derive(Clone, Copy, Default)]
struct LossSample {
    time_us: u64,
    number: u64,
    received_count: u64,
}

/// The state of one link's path.
#[derive(Default)]
pub struct CarrierSelector {
    interval_start_us: u64,
    interval_frame_count: u32,
    /// The size of the frames in this interval and in the previous one.
    interval_bytes: [usize; 2],
    busy_until_us: u64,
    /// The time since which the path is known to carry datagrams.
    confirmed_at_us: Option<u64>,
    /// The number of the first probe since the last fallback.
    first_probe_number: Option<u64>,
    next_probe_us: u64,
    probe_interval_us: u64,
    backoff_us: u64,
    burst_bytes: i64,
    /// A token bucket that the frames of both carriers drain, so that a sustained high rate stays on TCP.
    token_bytes: i64,
    refilled_at_us: u64,
    sample: LossSample,
    loss_rate: f64,
    congested_count: u32,
}

impl CarrierSelector {
    /// Records a frame of `size` bytes, and returns its carrier.
    pub fn select_carrier(&mut self, size: usize, now_us: u64) -> Carrier {
        if now_us >= self.interval_start_us + BUSY_INTERVAL_US {
            (self.interval_start_us, self.interval_frame_count) = (now_us, 0);
            self.interval_bytes = [0, self.interval_bytes[0]];
        }
        self.interval_bytes[0] += size;
        self.interval_frame_count += 1;
        if self.interval_frame_count >= BUSY_FRAME_COUNT {
            self.busy_until_us = now_us + BUSY_DURATION_US;
        }
        let is_within_rate = self.take_tokens(size, now_us);
        match is_within_rate && self.confirmed_at_us.is_some() && now_us < self.busy_until_us {
            true => Carrier::Datagrams,
            false => Carrier::Stream,
        }
    }

    /// Charges `size` bytes, and returns whether they are within the rate.
    pub fn take_tokens(&mut self, size: usize, now_us: u64) -> bool {
        let elapsed_us =
            now_us.saturating_sub(self.refilled_at_us).min(2 * BURST_INTERVAL_US as u64);
        let refill_bytes = self.burst_bytes * elapsed_us as i64 / BURST_INTERVAL_US;
        let available_bytes = (self.token_bytes + refill_bytes).min(self.burst_bytes);
        self.token_bytes = (available_bytes - size as i64).max(-self.burst_bytes);
        self.refilled_at_us = now_us;
        available_bytes >= size as i64
    }

    /// Returns whether datagram `number` must be a probe of the path, and records that it is.
    pub fn take_probe(&mut self, number: u64, now_us: u64) -> bool {
        let is_due = self.confirmed_at_us.is_none()
            && (self.next_probe_us..self.busy_until_us).contains(&now_us);
        if is_due {
            self.first_probe_number.get_or_insert(number);
            self.probe_interval_us =
                (2 * self.probe_interval_us).clamp(MIN_PROBE_INTERVAL_US, MAX_PROBE_INTERVAL_US);
            self.next_probe_us = now_us + self.probe_interval_us;
        }
        is_due
    }

    /// Records that the receiver has `received_count` datagrams up to `number`. Returns the count of newly lost ones.
    pub fn record_counts(
        &mut self,
        number: u64,
        received_count: u64,
        buffer_bytes: u32,
        now_us: u64,
    ) -> u64 {
        self.burst_bytes = (i64::from(buffer_bytes) / 4).min(MAX_BURST_BYTES);
        let sample = LossSample { time_us: now_us, number, received_count };
        if self.confirmed_at_us.is_none() {
            if self.first_probe_number.is_some_and(|first| number >= first) {
                (self.confirmed_at_us, self.sample) = (Some(now_us), sample);
                self.token_bytes = self.burst_bytes;
            }
            return 0;
        }
        let sent_count = number.saturating_sub(self.sample.number);
        if sent_count < MIN_SAMPLE_COUNT || now_us < self.sample.time_us + SAMPLE_DURATION_US {
            return 0;
        }
        let lost_count =
            sent_count.saturating_sub(received_count.saturating_sub(self.sample.received_count));
        let loss_rate = lost_count as f64 / sent_count as f64;
        self.sample = sample;
        self.loss_rate = loss_rate.max(self.loss_rate + LOSS_DECAY * (loss_rate - self.loss_rate));
        self.congested_count =
            if loss_rate > CONGESTED_LOSS_RATE { self.congested_count + 1 } else { 0 };
        lost_count
    }

    /// Returns the size of the frames that the link has recently sent in `duration_us`.
    pub fn estimate_bytes(&self, duration_us: u64) -> usize {
        self.interval_bytes[0].max(self.interval_bytes[1]) * duration_us as usize
            / BUSY_INTERVAL_US as usize
    }

    /// Returns the recent share of lost datagrams.
    pub fn get_loss_rate(&self) -> f64 {
        self.loss_rate
    }

    pub fn is_congested(&self) -> bool {
        self.congested_count >= CONGESTED_SAMPLE_COUNT
    }

    /// Selects TCP until a new probe is answered. If `needs_backoff`, that probe is sent only after a pause.
    pub fn record_fallback(&mut self, needs_backoff: bool, now_us: u64) {
        if self.confirmed_at_us.take().is_some_and(|at_us| now_us >= at_us + MAX_BACKOFF_US) {
            self.backoff_us = 0;
        }
        (self.first_probe_number, self.probe_interval_us, self.congested_count) = (None, 0, 0);
        self.next_probe_us = now_us;
        if needs_backoff {
            self.backoff_us = (2 * self.backoff_us).clamp(MIN_BACKOFF_US, MAX_BACKOFF_US);
            self.next_probe_us += self.backoff_us;
        }
    }
}
