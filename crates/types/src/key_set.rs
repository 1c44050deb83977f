//! A set of keys that consists of intervals.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::KeyInterval;

/// A union of key intervals, as their ascending bounds: a start, an exclusive end, the next start, and so on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySet(Vec<Bytes>);

impl KeySet {
    /// Returns whether the set has no key.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the set has `key`.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.0.partition_point(|bound| bound[..] <= *key) % 2 == 1
    }

    /// Returns whether the set has every key of `interval`.
    pub fn contains_interval(&self, interval: &KeyInterval) -> bool {
        let index = self.0.partition_point(|bound| *bound <= interval.start);
        let reaches_end = self.0.get(index).is_none_or(|end| !interval.ends_after(end));
        !interval.ends_after(&interval.start) || (index % 2 == 1 && reaches_end)
    }

    /// Returns `bound` if it is a key of the set, and otherwise the end of the preceding interval, or the empty key.
    /// Each key of the set is on the same side of the result as of `bound`.
    pub fn round_bound_down(&self, bound: &Bytes) -> Bytes {
        match self.0.partition_point(|own_bound| own_bound <= bound) {
            0 => Bytes::new(),
            index if index % 2 == 0 => self.0[index - 1].clone(),
            _ => bound.clone(),
        }
    }

    /// Returns the size of the bounds, in bytes.
    pub fn get_size(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }

    /// Iterates over the maximal intervals, in key order.
    pub fn iter_intervals(&self) -> impl Iterator<Item = KeyInterval> {
        (self.0.chunks(2))
            .map(|bounds| KeyInterval { start: bounds[0].clone(), end: bounds.get(1).cloned() })
    }

    /// Returns the keys that this set or `other` has.
    pub fn compute_union(&self, other: &Self) -> Self {
        self.combine_sets(other, |is_own, is_other| is_own || is_other)
    }

    /// Returns the keys that both this set and `other` have.
    pub fn compute_intersection(&self, other: &Self) -> Self {
        self.combine_sets(other, |is_own, is_other| is_own && is_other)
    }

    /// Returns the keys of this set that `other` lacks.
    pub fn compute_difference(&self, other: &Self) -> Self {
        self.combine_sets(other, |is_own, is_other| is_own && !is_other)
    }

    fn combine_sets(&self, other: &Self, is_included: fn(bool, bool) -> bool) -> Self {
        let mut bounds = [&self.0[..], &other.0].concat();
        bounds.sort();
        let mut is_inside = false;
        bounds.retain(|bound| {
            let is_bound = is_included(self.contains(bound), other.contains(bound)) != is_inside;
            is_inside ^= is_bound;
            is_bound
        });
        Self(bounds)
    }
}

impl From<&KeyInterval> for KeySet {
    fn from(keys: &KeyInterval) -> Self {
        Self::from_iter([keys.clone()])
    }
}

impl FromIterator<KeyInterval> for KeySet {
    fn from_iter<T: IntoIterator<Item = KeyInterval>>(intervals: T) -> Self {
        let mut intervals = Vec::from_iter(intervals);
        intervals.retain(|keys| keys.ends_after(&keys.start));
        intervals.sort();
        intervals.dedup_by(|upper, lower| {
            let is_joined = lower.end.as_ref().is_none_or(|end| upper.start <= *end);
            if is_joined && lower.end.as_ref().is_some_and(|end| upper.ends_after(end)) {
                lower.end = upper.end.take();
            }
            is_joined
        });
        Self(
            intervals.into_iter().flat_map(|keys| [Some(keys.start), keys.end]).flatten().collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY_COUNT: u8 = 5;

    /// Returns the set of the one-byte keys whose bits are set in `mask`. The last interval has no end.
    fn create_set(mask: u8) -> KeySet {
        let create_interval = |key: u8| KeyInterval {
            start: vec![key].into(),
            end: (key + 1 < KEY_COUNT).then(|| vec![key + 1].into()),
        };
        (0..KEY_COUNT).rev().filter(|key| mask >> key & 1 == 1).map(create_interval).collect()
    }

    #[test]
    fn operations_match_those_on_bit_masks() {
        for left_mask in 0..1 << KEY_COUNT {
            let left = create_set(left_mask);
            assert!((0..KEY_COUNT).all(|key| left.contains(&[key]) == (left_mask >> key & 1 == 1)));
            for right_mask in 0..1 << KEY_COUNT {
                let (right, union) = (create_set(right_mask), create_set(left_mask | right_mask));
                assert_eq!(left.compute_union(&right), union);
                assert_eq!(
                    KeySet::from_iter(left.iter_intervals().chain(right.iter_intervals())),
                    union
                );
                assert_eq!(left.compute_intersection(&right), create_set(left_mask & right_mask));
                assert_eq!(left.compute_difference(&right), create_set(left_mask & !right_mask));
            }
        }
    }
}
