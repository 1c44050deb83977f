//! The times at which some range has given up request IDs, so that new IDs can avoid them.
//!
//! They are normally in the past. Clocks that were ahead for long and are stepped back leave them in the future, where the
//! IDs of a right clock would expire.

use std::ops::Range;

/// The times that the expiry of a generated ID can reach: its lifetime, and the age of a client's reading of the time.
const LOOKAHEAD_S: u32 = 90;
/// Above this count, the earliest interval is forgotten.
const MAX_INTERVAL_COUNT: usize = 32;
/// The time between two messages of the future intervals to the neighbors in the overlay.
const FLOOD_INTERVAL_US: u64 = 1_000_000;

/// The union of the expired intervals that this node has seen, in Unix seconds. They are ascending and disjoint.
#[derive(Debug, Default)]
pub(crate) struct ExpiredTimes {
    intervals: Vec<Range<u32>>,
    next_flood_us: u64,
}

impl ExpiredTimes {
    pub fn get_intervals(&self) -> &[Range<u32>] {
        &self.intervals
    }

    pub fn insert_interval(&mut self, mut interval: Range<u32>) {
        if interval.is_empty() {
            return;
        }
        let first_index = self.intervals.partition_point(|known| known.end < interval.start);
        let end_index = self.intervals.partition_point(|known| known.start <= interval.end);
        for known in self.intervals.drain(first_index..end_index) {
            interval = interval.start.min(known.start)..interval.end.max(known.end);
        }
        self.intervals.insert(first_index, interval);
        if self.intervals.len() > MAX_INTERVAL_COUNT {
            self.intervals.remove(0);
        }
    }

    /// Returns whether [`FLOOD_INTERVAL_US`] has passed, and then starts it again.
    pub fn restart_flood_timer(&mut self, now_us: u64) -> bool {
        let is_due = now_us >= self.next_flood_us;
        if is_due {
            self.next_flood_us = now_us + FLOOD_INTERVAL_US;
        }
        is_due
    }

    /// Iterates over the intervals that an ID of the time `now_s` must skip. It gets the end of the last as its time.
    pub fn iter_obstacles(&self, now_s: u32) -> impl Iterator<Item = Range<u32>> {
        let later = self.intervals.iter().filter(move |interval| interval.end > now_s);
        later.scan(now_s, |time_s, interval| {
            let is_reached = interval.start <= time_s.saturating_add(LOOKAHEAD_S);
            *time_s = interval.end;
            is_reached.then(|| interval.clone())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_ids_skip_exactly_the_intervals_that_they_would_reach() {
        let mut times = ExpiredTimes::default();
        for interval in [5_000..6_000, 0..900, 1_350..1_400, 800..1_300, 1_390..1_450, 9..9] {
            times.insert_interval(interval);
        }
        let find_time_s = |now_s| times.iter_obstacles(now_s).last().map(|interval| interval.end);
        let expected = [Some(1_450), None, None, Some(6_000), None];
        assert_eq!([1_000, 1_450, 4_900, 4_950, 6_000].map(find_time_s), expected);
    }
}
