//! Detects a connection that holds received bytes and delivers no frame, whatever the cause. Its sender replaces it.

/// A connection is stalled if it completes no frame in this time, and receives fewer than [`MIN_PROGRESS_BYTES`].
pub const STALL_TIMEOUT_US: u64 = 5_000_000;
/// More than the heartbeats of that time, and less than any link on which a large frame can arrive.
const MIN_PROGRESS_BYTES: usize = 32 << 10;

/// The progress of one receiver.
#[derive(Default)]
pub struct StallDetector {
    /// A time since which no frame has been completed, and the pending bytes at that time.
    sample: Option<(u64, usize)>,
}

impl StallDetector {
    pub fn record_frame(&mut self) {
        self.sample = None;
    }

    /// Samples the received bytes that are in no delivered frame, and returns whether the receiver is stalled.
    pub fn detect_stall(&mut self, pending_bytes: usize, now_us: u64) -> bool {
        self.sample
            .take_if(|sample| pending_bytes == 0 || pending_bytes >= sample.1 + MIN_PROGRESS_BYTES);
        now_us >= self.sample.get_or_insert((now_us, pending_bytes)).0 + STALL_TIMEOUT_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_link_and_slow_large_frame_are_not_stalled() {
        for (bytes_per_s, expected) in [(0, false), (500, true), (20_000, false)] {
            let mut detector = StallDetector::default();
            let mut detect_stall = |time_s: usize| {
                detector.detect_stall(time_s * bytes_per_s, time_s as u64 * 1_000_000)
            };
            assert_eq!((1..60).any(&mut detect_stall), expected, "bytes_per_s {bytes_per_s}");
        }
    }
}
