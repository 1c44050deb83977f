//! Decides which frames may travel as datagrams. Everything else is left to TCP and its congestion control.
//!
//! The datagrams' rate has a fixed cap, and a circuit breaker (RFC 8084) stops them when they congest the path.

use super::Carrier;
use super::packet::Acknowledgement;
use crate::runtime::transport::counters::PacketCounts;

/// A link is busy from this many frames or bytes in one interval. Heartbeats alone stay on TCP, whose acknowledgements
/// and retransmissions wake no thread. The bytes are TCP's initial window.
const BUSY_FRAME_COUNT: u32 = 16;
const BUSY_BYTES: usize = 14_000;
const BUSY_INTERVAL_US: u64 = 250_000;
/// The time for which a link stays busy after such an interval.
const BUSY_DURATION_US: u64 = 3_000_000;

/// The largest burst. It is at most a quarter of the receiver's socket buffer, which all its peers share.
const MAX_BURST_BYTES: i64 = 1 << 20;
/// The highest rate is one burst in this time.
const BURST_INTERVAL_US: i64 = 40_000;
/// A frame that would wait longer for that rate, or longer than half a round trip, is left to TCP. Without any wait a
/// single large value would be, and would take several round trips of TCP's slow start.
const MAX_QUEUE_DELAY_US: u64 = 120_000;

/// Frames of this size come from large values. As datagrams, a stream of them costs more CPU time and overflows the
/// receiver's buffer, so they get only a fraction of the rate. It is larger on a path with random loss, which slows TCP.
const LARGE_FRAME_BYTES: usize = 256 << 10;
const CLEAN_LARGE_FRAME_RATE_DIVISOR: i64 = 8;
const LOSSY_LARGE_FRAME_RATE_DIVISOR: i64 = 3;
/// The time for which all frames use TCP once the large ones exceed that rate, which keeps its window open.
const LARGE_FRAME_HOLD_US: u64 = 3_000_000;
/// A path has random loss if two acknowledgements within this time have reported newly rebuilt datagrams.
const RANDOM_LOSS_DURATION_US: u64 = 10_000_000;

/// On a shorter path TCP repairs a loss sooner than a repair datagram would.
const MIN_ROUND_TRIP_US: u64 = 8_000;

/// The time from a connection's first frame to its first probe, which must not overtake the `Hello`. That probe is sent
/// on an idle link too, so that sudden traffic leaves no backlog in TCP, behind which the datagrams would wait.
const FIRST_PROBE_DELAY_US: u64 = 50_000;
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

#[derive(Default)]
struct TokenBucket {
    token_bytes: i64,
    refilled_at_us: u64,
}

impl TokenBucket {
    /// Adds `burst_bytes` per [`BURST_INTERVAL_US`] up to `max_bytes`, and returns the tokens.
    fn refill_tokens(&mut self, burst_bytes: i64, max_bytes: i64, now_us: u64) -> i64 {
        let elapsed_us = now_us.saturating_sub(self.refilled_at_us).min(u32::MAX.into()) as i64;
        self.token_bytes =
            (self.token_bytes + burst_bytes * elapsed_us / BURST_INTERVAL_US).min(max_bytes);
        self.refilled_at_us = now_us;
        self.token_bytes
    }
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
    next_probe_us: Option<u64>,
    probe_interval_us: u64,
    backoff_us: u64,
    burst_bytes: i64,
    max_backlog_bytes: i64,
    /// The frames of both carriers drain it, so that a sustained high rate stays on TCP.
    admission: TokenBucket,
    large_frame_admission: TokenBucket,
    stream_until_us: u64,
    pacer: TokenBucket,
    recovered_count: u64,
    /// When the last two increases of `recovered_count` cease to indicate random loss, latest first.
    recovery_expiries_us: [u64; 2],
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
        if self.interval_frame_count >= BUSY_FRAME_COUNT || self.interval_bytes[0] >= BUSY_BYTES {
            self.busy_until_us = now_us + BUSY_DURATION_US;
        }
        let available_bytes =
            self.admission.refill_tokens(self.burst_bytes, self.max_backlog_bytes, now_us);
        self.admission.token_bytes = (available_bytes - size as i64).max(-self.max_backlog_bytes);
        if size >= LARGE_FRAME_BYTES {
            self.record_large_frame(size, now_us);
        }
        let is_within_rate = available_bytes > size as i64 && now_us >= self.stream_until_us;
        match is_within_rate && self.confirmed_at_us.is_some() && now_us < self.busy_until_us {
            true => Carrier::Datagrams,
            false => Carrier::Stream,
        }
    }

    fn record_large_frame(&mut self, size: usize, now_us: u64) {
        let rate_divisor = match now_us < self.recovery_expiries_us[1] {
            true => LOSSY_LARGE_FRAME_RATE_DIVISOR,
            false => CLEAN_LARGE_FRAME_RATE_DIVISOR,
        };
        let burst_bytes = self.burst_bytes / rate_divisor;
        // Twice the backlog, so that a few values in close succession are no stream.
        let max_bytes = 2 * self.max_backlog_bytes;
        let available_bytes =
            self.large_frame_admission.refill_tokens(burst_bytes, max_bytes, now_us);
        self.large_frame_admission.token_bytes = (available_bytes - size as i64).max(0);
        if available_bytes < size as i64 {
            self.stream_until_us = now_us + LARGE_FRAME_HOLD_US;
        }
    }

    /// Returns how many of `size` bytes may leave as datagrams now, and charges those.
    pub fn take_send_quota(&mut self, size: usize, now_us: u64) -> usize {
        let available_bytes = self.pacer.refill_tokens(self.burst_bytes, self.burst_bytes, now_us);
        let quota_bytes = available_bytes.min(size as i64);
        self.pacer.token_bytes -= quota_bytes;
        quota_bytes as usize
    }

    /// Returns whether datagram `number` must be a probe of the path, and records that it is.
    pub fn take_probe(&mut self, number: u64, now_us: u64) -> bool {
        let is_due = self.confirmed_at_us.is_none()
            && now_us >= *self.next_probe_us.get_or_insert(now_us + FIRST_PROBE_DELAY_US)
            && (self.first_probe_number.is_none() || now_us < self.busy_until_us);
        if is_due {
            self.first_probe_number.get_or_insert(number);
            self.probe_interval_us =
                (2 * self.probe_interval_us).clamp(MIN_PROBE_INTERVAL_US, MAX_PROBE_INTERVAL_US);
            self.next_probe_us = Some(now_us + self.probe_interval_us);
        }
        is_due
    }

    /// Records the state of the path. Returns the counts of the datagrams since the last such result.
    pub fn record_acknowledgement(
        &mut self,
        acknowledgement: &Acknowledgement,
        round_trip_us: u64,
        now_us: u64,
    ) -> PacketCounts {
        let Acknowledgement { number, received_count, buffer_bytes, .. } = *acknowledgement;
        self.burst_bytes = (i64::from(buffer_bytes) / 4).min(MAX_BURST_BYTES);
        let queue_delay_us = (round_trip_us / 2).min(MAX_QUEUE_DELAY_US) as i64;
        self.max_backlog_bytes =
            self.burst_bytes + self.burst_bytes * queue_delay_us / BURST_INTERVAL_US;
        if acknowledgement.recovered_count > self.recovered_count {
            self.recovered_count = acknowledgement.recovered_count;
            self.recovery_expiries_us =
                [now_us + RANDOM_LOSS_DURATION_US, self.recovery_expiries_us[0]];
        }
        if round_trip_us < MIN_ROUND_TRIP_US {
            self.confirmed_at_us = None;
            return PacketCounts::default();
        }
        let sample = LossSample { time_us: now_us, number, received_count };
        if self.confirmed_at_us.is_none() {
            if self.first_probe_number.is_some_and(|first| number >= first) {
                (self.confirmed_at_us, self.sample) = (Some(now_us), sample);
            }
            return PacketCounts::default();
        }
        let sent_count = number.saturating_sub(self.sample.number);
        if sent_count < MIN_SAMPLE_COUNT || now_us < self.sample.time_us + SAMPLE_DURATION_US {
            return PacketCounts::default();
        }
        let lost_count =
            sent_count.saturating_sub(received_count.saturating_sub(self.sample.received_count));
        let loss_rate = lost_count as f64 / sent_count as f64;
        self.sample = sample;
        self.loss_rate = loss_rate.max(self.loss_rate + LOSS_DECAY * (loss_rate - self.loss_rate));
        self.congested_count =
            if loss_rate > CONGESTED_LOSS_RATE { self.congested_count + 1 } else { 0 };
        PacketCounts { sent_count, lost_count }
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
        self.next_probe_us = Some(now_us);
        if needs_backoff {
            self.backoff_us = (2 * self.backoff_us).clamp(MIN_BACKOFF_US, MAX_BACKOFF_US);
            self.next_probe_us = Some(now_us + self.backoff_us);
        }
    }
}
