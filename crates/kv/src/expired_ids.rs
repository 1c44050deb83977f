//! The request IDs that a cluster has given up, in the form in which a backup carries them to another one.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::request_id::{EncodedId, NO_EXPIRY};

/// Above this count, the two nearest intervals are joined.
const MAX_INTERVAL_COUNT: usize = 256;

/// The IDs with a lifetime whose records expiry may have deleted, so that a missing record does not prove that they
/// never executed. Its size is bounded, and it never excludes an ID that it has included. All times are Unix seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExpiredIdSet {
    /// The starts and the exclusive ends of intervals of expiries, ascending and disjoint.
    expiries: Vec<(u32, u32)>,
    /// The set also has each ID that was created before this time and expires before `expiry_before_s`.
    created_before_s: u32,
    expiry_before_s: u32,
}

impl ExpiredIdSet {
    /// Returns the set of all IDs with a lifetime that were created before `time_s`.
    pub fn from_creation_time(time_s: u32) -> Self {
        Self::new([], time_s, NO_EXPIRY)
    }

    pub(crate) fn new(
        expiries: impl IntoIterator<Item = Range<u32>>,
        created_before_s: u32,
        expiry_before_s: u32,
    ) -> Self {
        let expiries = expiries.into_iter().map(|times| (times.start, times.end)).collect();
        let mut set = Self::default();
        set.insert_set(&Self { expiries, created_before_s, expiry_before_s });
        set
    }

    /// Returns whether the set has an ID that expires at `time_s` or later.
    pub fn has_expiry_from(&self, time_s: u32) -> bool {
        self.expiry_before_s > time_s || self.expiries.iter().any(|&(_, end_s)| end_s > time_s)
    }

    /// Adds the IDs of `other`.
    pub fn insert_set(&mut self, other: &Self) {
        self.created_before_s = self.created_before_s.max(other.created_before_s);
        self.expiry_before_s = self.expiry_before_s.max(other.expiry_before_s);
        let expiries = &mut self.expiries;
        expiries.extend(other.expiries.iter().filter(|(start_s, end_s)| start_s < end_s));
        expiries.sort_unstable();
        join_intervals(expiries, 0);
        if expiries.len() > MAX_INTERVAL_COUNT {
            let mut gaps_s = Vec::from_iter(expiries.windows(2).map(|pair| pair[1].0 - pair[0].1));
            let excess_count = expiries.len() - MAX_INTERVAL_COUNT;
            join_intervals(expiries, *gaps_s.select_nth_unstable(excess_count - 1).1);
        }
    }

    pub(crate) fn contains_set(&self, other: &Self) -> bool {
        let mut union = self.clone();
        union.insert_set(other);
        union == *self
    }

    /// Returns whether the set has every ID that expires at `expiry_s`.
    #[inline]
    pub fn contains_expiry(&self, expiry_s: u32) -> bool {
        let index = self.expiries.partition_point(|&(_, end_s)| end_s <= expiry_s);
        self.expiries.get(index).is_some_and(|&(start_s, _)| start_s <= expiry_s)
    }

    #[inline]
    pub(crate) fn contains_id(&self, id: EncodedId) -> bool {
        self.contains_expiry(id.expiry_s)
            || (id.expiry_s < self.expiry_before_s && id.get_created_s() < self.created_before_s)
    }

    /// Iterates over the times that a new ID must avoid.
    pub(crate) fn iter_times(&self) -> impl Iterator<Item = Range<u32>> {
        let expiries = self.expiries.iter().map(|&(start_s, end_s)| start_s..end_s);
        expiries.chain(std::iter::once(0..self.created_before_s))
    }

    /// Returns the size of the intervals, in bytes.
    pub(crate) fn get_size(&self) -> usize {
        size_of_val(&self.expiries[..])
    }
}

/// Joins the sorted `intervals` that are at most `max_gap_s` apart.
fn join_intervals(intervals: &mut Vec<(u32, u32)>, max_gap_s: u32) {
    intervals.dedup_by(|upper, lower| {
        let is_joined = upper.0.saturating_sub(lower.1) <= max_gap_s;
        if is_joined {
            lower.1 = lower.1.max(upper.1);
        }
        is_joined
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_stays_bounded_and_keeps_every_interval() {
        let create_set =
            |index: u32| ExpiredIdSet::new(Some(index * index * 2..index * index * 2 + 1), 0, 0);
        let mut set = ExpiredIdSet::default();
        (0..1000).for_each(|index| set.insert_set(&create_set(index * 7 % 1000)));
        assert_eq!(set.expiries.len(), MAX_INTERVAL_COUNT);
        assert!((0..1000).all(|index| set.contains_set(&create_set(index))));
        assert!(!set.contains_set(&create_set(1000)));
    }
}
