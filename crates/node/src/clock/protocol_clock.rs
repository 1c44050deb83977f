//! The clock of timestamp order, and the estimates that keep it close to the peers' clocks.
//!
//! It is the monotonic clock plus an offset that only grows, towards the clock that is furthest ahead. The wall clock
//! plays no part, so its skew and jumps cost nothing.

use std::collections::VecDeque;

use epochkv_consensus::Timestamp;

/// How far a peer's clock may appear to be ahead without being followed. It absorbs the error of the estimate, which
/// would otherwise make the nodes overtake each other in turn.
const FOLLOW_MARGIN_US: i64 = 700;
const SAMPLE_INTERVAL_US: u64 = 150_000;
const SAMPLE_COUNT: usize = 15;

#[derive(Debug, Default)]
pub(crate) struct ProtocolClock {
    offset_us: u64,
    last_timestamp: Timestamp,
    /// The stamp of the first part that this node holds. The promise does not advance to it.
    reserved_stamp: Option<Timestamp>,
}

impl ProtocolClock {
    pub fn get_reading(&self, now_us: u64) -> Timestamp {
        self.last_timestamp.max(Timestamp(now_us + self.offset_us))
    }

    /// Returns a value below every later stamp. It never decreases.
    pub fn get_promise(&self, now_us: u64) -> Timestamp {
        self.limit_promise(Timestamp(now_us + self.offset_us))
    }

    fn limit_promise(&self, promise: Timestamp) -> Timestamp {
        let limit = self.reserved_stamp.map_or(u64::MAX, |stamp| stamp.0.saturating_sub(1));
        self.last_timestamp.max(promise.min(Timestamp(limit)))
    }

    /// Returns the stamp of a new command. It repeats while the promise stays below a reserved stamp.
    pub fn take_timestamp(&mut self, now_us: u64) -> Timestamp {
        self.last_timestamp = self.get_promise(now_us);
        let timestamp = self.last_timestamp + 1;
        self.last_timestamp = self.limit_promise(timestamp);
        timestamp
    }

    /// Keeps `stamp` available in place of the previously reserved one, unless the promise has reached it.
    pub fn set_reserved_stamp(&mut self, stamp: Option<Timestamp>, now_us: u64) {
        (self.last_timestamp, self.reserved_stamp) = (self.get_promise(now_us), stamp);
    }

    /// Advances to a peer's `promise`, and to about where that peer's clock is `transit_us` later.
    pub fn follow_peer(&mut self, now_us: u64, promise: Timestamp, transit_us: Option<i64>) {
        let target = promise.0.saturating_add(
            transit_us.map_or(0, |transit_us| (transit_us - FOLLOW_MARGIN_US).max(0) as u64),
        );
        self.offset_us = self.offset_us.max(target.saturating_sub(now_us));
    }
}

/// The recent medians of the round trip to a peer and of the difference between the two monotonic clocks.
///
/// A sample taken while the delay changes has a wrong difference but not an extreme round trip, so the median filters it
/// where the usual minimum round trip would not.
#[derive(Debug, Default)]
pub(crate) struct PathEstimate {
    samples: VecDeque<(u64, i64)>,
    next_sample_us: u64,
    pub round_trip_us: Option<u64>,
    /// The maximum of the same samples, or 0. Unlike the median, it rises with the first delayed frame.
    pub max_round_trip_us: u64,
    /// The peer's monotonic clock minus the local one.
    pub clock_difference_us: Option<i64>,
}

impl PathEstimate {
    pub fn record_sample(&mut self, now_us: u64, round_trip_us: u64, peer_sent_at_us: u64) {
        if now_us < self.next_sample_us {
            return;
        }
        self.next_sample_us = now_us + SAMPLE_INTERVAL_US;
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        let difference_us =
            peer_sent_at_us.wrapping_add(round_trip_us / 2).wrapping_sub(now_us) as i64;
        self.samples.push_back((round_trip_us, difference_us));
        self.round_trip_us = get_median(self.samples.iter().map(|sample| sample.0));
        self.max_round_trip_us = self.samples.iter().map(|sample| sample.0).fold(0, u64::max);
        self.clock_difference_us = get_median(self.samples.iter().map(|sample| sample.1))
            .filter(|_| self.samples.len() >= 3);
    }
}

/// Returns the lower median.
fn get_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn promise_stays_below_a_reserved_stamp_and_never_decreases() {
        let mut clock = ProtocolClock::default();
        clock.set_reserved_stamp(Some(Timestamp(1_002)), 1_000);
        let stamps = [(); 4].map(|_| clock.take_timestamp(1_000).0);
        assert_eq!(stamps, [1_001, 1_002, 1_002, 1_002]);
        clock.follow_peer(2_000, Timestamp(5_000), None);
        assert_eq!((clock.get_promise(2_000).0, clock.get_reading(2_000).0), (1_001, 5_000));
        clock.set_reserved_stamp(None, 2_000);
        clock.set_reserved_stamp(Some(Timestamp(4_000)), 2_000);
        assert_eq!((clock.get_promise(3_000).0, clock.take_timestamp(3_000).0), (5_000, 5_001));
    }
}
