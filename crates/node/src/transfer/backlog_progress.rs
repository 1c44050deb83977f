//! Detects a bulk channel whose backlog does not end by itself, because the records of its streams exceed its rate.

/// The longest time without progress during which a follower waits for the channel.
const PROGRESS_TIMEOUT_US: u64 = 3_000_000;
/// The decrease of the lag that counts as progress. It exceeds the interval of the probes.
const MIN_LAG_DECREASE_US: u64 = 500_000;

/// What one arrival on a bulk channel has delivered, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DeliveredBytes {
    /// The parts of a requested snapshot, of which there is a finite amount.
    pub snapshot_bytes: u64,
    pub other_bytes: u64,
}

/// The state of a channel since its last progress: its lag has decreased, or snapshots were over half of its bytes.
#[derive(Debug, Default)]
pub(super) struct BacklogProgress {
    progressed_at_us: u64,
    initial_lag_us: u64,
    delivered: DeliveredBytes,
}

impl BacklogProgress {
    pub fn new(now_us: u64, lag_us: u64) -> Self {
        Self { progressed_at_us: now_us, initial_lag_us: lag_us, ..Self::default() }
    }

    /// Records an arrival at `now_us`, after which the channel is `lag_us` behind.
    pub fn record_arrival(&mut self, delivered: DeliveredBytes, lag_us: u64, now_us: u64) {
        self.delivered.snapshot_bytes += delivered.snapshot_bytes;
        self.delivered.other_bytes += delivered.other_bytes;
        if self.delivered.snapshot_bytes > self.delivered.other_bytes
            || lag_us + MIN_LAG_DECREASE_US <= self.initial_lag_us
        {
            *self = Self::new(now_us, lag_us);
        }
    }

    /// Returns whether the last progress precedes `time_us` by more than [`PROGRESS_TIMEOUT_US`].
    pub fn has_timed_out(&self, time_us: u64) -> bool {
        time_us > self.progressed_at_us + PROGRESS_TIMEOUT_US
    }
}
