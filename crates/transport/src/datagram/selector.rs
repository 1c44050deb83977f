//! Decides which carriers a link uses.
//!
//! Every change passes through [`Carriers::Both`], which is as fast as the better carrier. Datagrams prove themselves by
//! a time without heavy loss, and TCP by keeping up with them. Only a circuit breaker (RFC 8084) needs no proof.

use super::path::{LossSample, PathState};
use super::stream_loss::StreamLoss;

/// A link is busy from this many frames or bytes in one interval. Heartbeats alone stay on TCP, whose acknowledgements
/// and retransmissions wake no thread. The bytes are TCP's initial window.
const BUSY_FRAME_COUNT: u32 = 16;
const BUSY_BYTES: u64 = 14_000;
const INTERVAL_US: u64 = 250_000;
/// The time for which a link stays busy after such an interval, and overloaded after one near the datagrams' rate.
const HOLD_DURATION_US: u64 = 3_000_000;
/// A link is overloaded if the frames of an interval, or the unsent ones, need this time at that rate.
const OVERLOAD_DURATION_US: u64 = INTERVAL_US * 3 / 4;

/// On a shorter path TCP repairs a loss sooner than a repair datagram would, unless its loss is persistent.
const MIN_ROUND_TRIP_US: u64 = 8_000;

/// The time from a connection's first frame to its first probe, which must not overtake the `Hello`. That probe is sent
/// on an idle link too, so that sudden traffic leaves no backlog in TCP, behind which the datagrams would wait.
const FIRST_PROBE_DELAY_US: u64 = 50_000;
/// The pause after the first unanswered probe. It doubles with each further one.
const MIN_PROBE_INTERVAL_US: u64 = 250_000;
const MAX_PROBE_INTERVAL_US: u64 = 2_000_000;

/// The least time beyond the round trip for which a carrier is on trial. After a fallback, the backoff extends that of
/// the datagrams, since a policer may pass a burst.
const MIN_TRIAL_US: u64 = 500_000;
const MAX_TRIAL_EXTENSION_US: u64 = 4_000_000;
/// Datagrams are given up after this many consecutive samples with heavy loss, if TCP keeps up or they congest the path.
const FAILED_SAMPLE_COUNT: u32 = 2;
/// Heavy loss is congestion if the path has a queue, or from this rate.
const CONGESTED_LOSS_RATE: f64 = 0.5;
/// The time on TCP after a fallback. It doubles each time, until the datagrams have lasted for the maximum.
const MIN_BACKOFF_US: u64 = 1_000_000;
const MIN_CONGESTION_BACKOFF_US: u64 = 4_000_000;
const MAX_BACKOFF_US: u64 = 64_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Carriers {
    #[default]
    Stream,
    Both,
    Datagrams,
}

/// Why a link gives up datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FallbackCause {
    #[error("the datagrams are unanswered")]
    Silence,
    #[error("the path drops datagrams, but not TCP segments")]
    Loss,
    #[error("the path is congested")]
    Congestion,
}

/// What an acknowledgement shows about TCP.
#[derive(Clone, Copy)]
pub struct StreamProgress {
    /// Its bytes arrive later than datagrams of the same time.
    pub is_late: bool,
    /// The datagrams have delivered nothing beyond its bytes.
    pub is_leading: bool,
}

#[derive(Default)]
pub struct CarrierSelector {
    carriers: Carriers,
    interval_start_us: u64,
    interval_frame_count: u32,
    /// The size of the frames in this interval and in the previous one.
    interval_bytes: [u64; 2],
    busy_until_us: u64,
    overloaded_until_us: u64,
    stream_loss: StreamLoss,
    /// Whether only persistent loss is a reason for datagrams.
    prefers_stream: bool,
    /// The time since which the path is known to carry datagrams.
    confirmed_at_us: Option<u64>,
    /// The number of the first probe since the last fallback.
    first_probe_number: Option<u64>,
    next_probe_us: Option<u64>,
    probe_interval_us: u64,
    backoff_us: u64,
    /// The ends of both carriers' trials.
    datagram_trial_end_us: u64,
    stream_trial_end_us: u64,
    /// The counts of the latest consecutive samples with heavy loss, and with congestion.
    lossy_count: u32,
    congested_count: u32,
    /// The cause of the last fallback, until the datagrams pass a trial.
    fallback_cause: Option<FallbackCause>,
}

impl CarrierSelector {
    pub fn get_carriers(&self) -> Carriers {
        self.carriers
    }

    pub fn get_fallback_cause(&self) -> Option<FallbackCause> {
        self.fallback_cause
    }

    /// Records a frame of `size` bytes, which follows `unsent_bytes` that wait for the datagrams' rate.
    pub fn record_frame(&mut self, size: u64, unsent_bytes: u64, path: &PathState, now_us: u64) {
        if now_us >= self.interval_start_us + INTERVAL_US {
            (self.interval_start_us, self.interval_frame_count) = (now_us, 0);
            self.interval_bytes = [0, self.interval_bytes[0]];
        }
        // This frame does not count, so that a sudden burst starts the datagrams while TCP's window is still small.
        if self.confirmed_at_us.is_some()
            && self.interval_bytes[0].max(unsent_bytes)
                > path.compute_rate_bytes(OVERLOAD_DURATION_US)
        {
            self.overloaded_until_us = now_us + HOLD_DURATION_US;
        }
        self.interval_bytes[0] += size;
        self.interval_frame_count += 1;
        if self.interval_frame_count >= BUSY_FRAME_COUNT || self.interval_bytes[0] >= BUSY_BYTES {
            self.busy_until_us = now_us + HOLD_DURATION_US;
        }
        // Under persistent loss TCP is slower than datagrams at any rate, so an overloaded link uses both.
        let needs_both = self.confirmed_at_us.is_some() && self.has_persistent_loss(now_us);
        match (self.carriers, self.prefers_datagrams(now_us)) {
            (Carriers::Stream, is_preferred) if is_preferred || needs_both => {
                self.start_trial(path, now_us);
                self.datagram_trial_end_us += self.backoff_us.min(MAX_TRIAL_EXTENSION_US);
            }
            (Carriers::Datagrams, false) => self.start_trial(path, now_us),
            _ => {}
        }
    }

    pub fn set_stream_loss(&mut self, loss: StreamLoss) {
        self.stream_loss = loss;
    }

    pub fn set_stream_preference(&mut self, prefers_stream: bool) {
        self.prefers_stream = prefers_stream;
    }

    pub fn has_persistent_loss(&self, now_us: u64) -> bool {
        self.stream_loss.is_persistent(now_us)
    }

    pub fn is_stream_lossy(&self, now_us: u64) -> bool {
        self.stream_loss.is_heavy(now_us)
    }

    /// Returns false for a link that sends datagrams only because TCP is lossy. It is too light to congest a path, and its
    /// small samples reach [`CONGESTED_LOSS_RATE`] by chance. Also for one whose loss is independent of a queue, up to that
    /// rate: TCP could not carry its frames, and a node that is short of CPU time shows a queue too.
    pub fn may_fall_back(&self, path: &PathState, now_us: u64) -> bool {
        (now_us < self.busy_until_us || !self.is_stream_lossy(now_us))
            && (!self.stream_loss.is_independent(now_us)
                || path.get_loss_rate() >= CONGESTED_LOSS_RATE)
    }

    fn needs_datagrams(&self, now_us: u64) -> bool {
        now_us < self.busy_until_us || self.is_stream_lossy(now_us)
    }

    fn prefers_datagrams(&self, now_us: u64) -> bool {
        self.confirmed_at_us.is_some()
            && self.needs_datagrams(now_us)
            && now_us >= self.overloaded_until_us
    }

    /// Selects both carriers, until one has proved itself.
    pub fn start_trial(&mut self, path: &PathState, now_us: u64) {
        let end_us = now_us + path.get_round_trip_us() + MIN_TRIAL_US;
        self.datagram_trial_end_us = self.datagram_trial_end_us.max(end_us);
        if std::mem::replace(&mut self.carriers, Carriers::Both) != Carriers::Both {
            self.stream_trial_end_us = end_us;
        }
    }

    /// Returns whether datagram `number` must be a probe of the path, and records that it is.
    pub fn take_probe(&mut self, number: u64, now_us: u64) -> bool {
        let is_due = self.confirmed_at_us.is_none()
            && now_us >= *self.next_probe_us.get_or_insert(now_us + FIRST_PROBE_DELAY_US)
            && (self.first_probe_number.is_none() || self.needs_datagrams(now_us));
        if is_due {
            self.first_probe_number.get_or_insert(number);
            self.probe_interval_us =
                (2 * self.probe_interval_us).clamp(MIN_PROBE_INTERVAL_US, MAX_PROBE_INTERVAL_US);
            self.next_probe_us = Some(now_us + self.probe_interval_us);
        }
        is_due
    }

    /// Records the answer to datagram `number`.
    pub fn record_answer(&mut self, number: u64, path: &PathState, now_us: u64) {
        let prefers_stream = self.prefers_stream || path.get_round_trip_us() < MIN_ROUND_TRIP_US;
        if (prefers_stream && !self.has_persistent_loss(now_us))
            || path.compute_rate_bytes(INTERVAL_US) == 0
        {
            (self.confirmed_at_us, self.fallback_cause) = (None, None);
        } else if self.first_probe_number.is_some_and(|first| number >= first)
            && !(self.was_congested() && path.has_queue() && self.may_fall_back(path, now_us))
        {
            self.confirmed_at_us.get_or_insert(now_us);
        }
    }

    /// A trial doubles the traffic, so a path that was congested gets one only without a queue, and only a short one.
    fn was_congested(&self) -> bool {
        self.fallback_cause == Some(FallbackCause::Congestion)
    }

    /// Ends a trial or starts one, by an acknowledgement of a link that sends datagrams. Returns the cause of a fallback.
    pub fn assess_carriers(
        &mut self,
        sample: Option<LossSample>,
        stream: StreamProgress,
        path: &PathState,
        now_us: u64,
    ) -> Option<FallbackCause> {
        // Under overload both carriers are late, and the datagrams are useless once TCP is ahead.
        if stream.is_late && !(stream.is_leading && now_us < self.overloaded_until_us) {
            self.stream_trial_end_us = now_us + path.get_round_trip_us() + MIN_TRIAL_US;
        }
        match sample {
            Some(LossSample { has_heavy_loss: true, has_queue, loss_rate, .. }) => {
                let is_congested = has_queue || loss_rate >= CONGESTED_LOSS_RATE;
                self.lossy_count += 1;
                self.congested_count = if is_congested { self.congested_count + 1 } else { 0 };
                self.start_trial(path, now_us);
            }
            Some(_) => {
                (self.lossy_count, self.congested_count) = (0, 0);
                if self.prefers_datagrams(now_us) && now_us >= self.datagram_trial_end_us {
                    (self.carriers, self.fallback_cause) = (Carriers::Datagrams, None);
                }
            }
            None => {}
        }
        // Lossy TCP keeps up for the time of a trial by chance.
        let is_stream_proven = self.carriers == Carriers::Both
            && now_us >= self.stream_trial_end_us
            && !self.is_stream_lossy(now_us);
        if self.congested_count >= FAILED_SAMPLE_COUNT
            || (self.was_congested() && path.has_repeated_queue())
        {
            return Some(FallbackCause::Congestion);
        } else if is_stream_proven && self.lossy_count >= FAILED_SAMPLE_COUNT {
            return Some(FallbackCause::Loss);
        } else if is_stream_proven && !self.prefers_datagrams(now_us) {
            self.select_stream();
        }
        None
    }

    /// Returns the size of the frames that the link has recently sent in `duration_us`.
    pub fn estimate_bytes(&self, duration_us: u64) -> usize {
        (self.interval_bytes[0].max(self.interval_bytes[1]) * duration_us / INTERVAL_US) as usize
    }

    pub fn select_stream(&mut self) {
        (self.carriers, self.lossy_count, self.congested_count) = (Carriers::Stream, 0, 0);
    }

    /// Selects TCP until a new probe is answered, which is sent only after a pause.
    pub fn record_fallback(&mut self, cause: FallbackCause, now_us: u64) {
        let has_lasted =
            self.confirmed_at_us.take().is_some_and(|at_us| now_us >= at_us + MAX_BACKOFF_US);
        if has_lasted && self.fallback_cause.is_none() {
            self.backoff_us = 0;
        }
        self.select_stream();
        (self.first_probe_number, self.probe_interval_us) = (None, 0);
        let min_backoff_us = if cause == FallbackCause::Congestion {
            MIN_CONGESTION_BACKOFF_US
        } else {
            MIN_BACKOFF_US
        };
        self.backoff_us = (2 * self.backoff_us).clamp(min_backoff_us, MAX_BACKOFF_US);
        (self.next_probe_us, self.fallback_cause) = (Some(now_us + self.backoff_us), Some(cause));
    }
}
