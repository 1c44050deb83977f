//! The expiry times whose request IDs a range has given up, as a function of a command's horizon.
//!
//! A record is deleted only when its expiry is in an interval, and an ID in an interval never executes. An interval's
//! end moves with the horizon, which measures elapsed time. So the times that the wall clocks skipped in a jump stay
//! outside, and IDs that expire at those times work after the clocks are corrected.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::request_id::NO_EXPIRY;

/// Above this count, the two nearest intervals are joined.
pub(super) const MAX_INTERVAL_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum End {
    Fixed(u32),
    /// The horizon plus this many seconds.
    Moving(i64),
}

/// The expiry times from `start_s` until before `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Interval {
    pub start_s: u32,
    end: End,
}

impl Interval {
    /// Returns an interval that ends at `end_s` for the horizon `horizon_s`, and grows with the horizon.
    pub fn create_moving(start_s: u32, end_s: u32, horizon_s: u32) -> Self {
        Self { start_s, end: End::Moving(i64::from(end_s) - i64::from(horizon_s)) }
    }

    pub fn create_fixed(start_s: u32, end_s: u32) -> Self {
        Self { start_s, end: End::Fixed(end_s) }
    }

    #[inline]
    pub fn get_end_s(&self, horizon_s: u32) -> u32 {
        match self.end {
            End::Fixed(end_s) => end_s,
            End::Moving(offset_s) => {
                offset_s.saturating_add(horizon_s.into()).clamp(0, NO_EXPIRY.into()) as u32
            }
        }
    }

    pub fn is_moving(&self) -> bool {
        matches!(self.end, End::Moving(_))
    }
}

/// The intervals, by start. They may overlap. They change only at a closing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ExpiredIntervals(SmallVec<[Interval; 1]>);

impl Default for ExpiredIntervals {
    /// Everything before the horizon, as in cluster version 1.
    fn default() -> Self {
        Self::new(Interval::create_moving(0, 0, 0))
    }
}

impl ExpiredIntervals {
    pub fn new(interval: Interval) -> Self {
        Self(smallvec![interval])
    }

    pub fn get_intervals(&self) -> &[Interval] {
        &self.0
    }

    #[inline]
    pub fn contains_expiry(&self, expiry_s: u32, horizon_s: u32) -> bool {
        self.0
            .iter()
            .any(|interval| (interval.start_s..interval.get_end_s(horizon_s)).contains(&expiry_s))
    }

    /// Returns the highest moving end. With right clocks it follows the Unix time.
    pub fn get_leading_end_s(&self, horizon_s: u32) -> u32 {
        let moving = self.0.iter().filter(|interval| interval.is_moving());
        moving.map(|interval| interval.get_end_s(horizon_s)).max().unwrap_or(0)
    }

    /// Fixes the ends after `now_s`, and lets the others move.
    pub fn stop_future_ends(&mut self, now_s: u32, horizon_s: u32) {
        for interval in &mut self.0 {
            let (start_s, end_s) = (interval.start_s, interval.get_end_s(horizon_s));
            *interval = match end_s > now_s {
                true => Interval::create_fixed(start_s, end_s),
                false => Interval::create_moving(start_s, end_s, horizon_s),
            };
        }
        self.0.retain(|interval| {
            interval.is_moving() || interval.start_s < interval.get_end_s(horizon_s)
        });
    }

    /// Adds `interval`. Every expiry that was contained at `horizon_s` stays contained.
    pub fn insert_interval(&mut self, interval: Interval, horizon_s: u32) {
        let index = self.0.partition_point(|other| other.start_s <= interval.start_s);
        self.0.insert(index, interval);
        loop {
            let get_gap_s = |index: usize| {
                self.0[index].start_s.saturating_sub(self.0[index - 1].get_end_s(horizon_s))
            };
            // Joining a moving end with a fixed one would stop it.
            let nearest = (1..self.0.len())
                .filter(|&index| self.0[index - 1].is_moving() == self.0[index].is_moving())
                .min_by_key(|&index| get_gap_s(index))
                .filter(|&index| get_gap_s(index) == 0 || self.0.len() > MAX_INTERVAL_COUNT);
            let Some(index) = nearest else { return };
            let upper = self.0.remove(index);
            let lower = &mut self.0[index - 1];
            if upper.get_end_s(horizon_s) > lower.get_end_s(horizon_s) {
                lower.end = upper.end;
            }
        }
    }
}
