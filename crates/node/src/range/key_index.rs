//! Finds the local replica of a key, once per request.

use epochkv_consensus::{KeyInterval, RangeId};
use epochkv_control::IntervalMap;

use crate::flat_intervals::FlatIntervals;

/// An [`IntervalMap`] with a flat copy.
#[derive(Debug, Default)]
pub(super) struct KeyIndex {
    map: IntervalMap<RangeId>,
    flat_copy: FlatIntervals<RangeId>,
}

impl KeyIndex {
    pub fn insert(&mut self, interval: &KeyInterval, number: u64, id: RangeId) {
        self.get_map_mut().insert(interval, number, id);
    }

    pub fn remove_value(&mut self, interval: &KeyInterval, id: &RangeId) {
        self.get_map_mut().remove_value(interval, id);
    }

    fn get_map_mut(&mut self) -> &mut IntervalMap<RangeId> {
        self.flat_copy = FlatIntervals::default();
        &mut self.map
    }

    /// Returns the range of `key`. `range_count` is about the count of intervals.
    pub fn find(&self, key: &[u8], range_count: usize) -> Option<RangeId> {
        let iter_intervals = || self.map.iter().map(|(interval, &id)| (interval, id));
        let id = self.flat_copy.find(key, range_count, iter_intervals);
        id.unwrap_or_else(|| self.map.find(key)).copied()
    }

    /// Iterates in key order over the ranges that have a key in `interval`.
    pub fn iter_overlapping<'a>(
        &'a self,
        interval: &KeyInterval,
    ) -> impl Iterator<Item = RangeId> + use<'a> {
        self.map.iter_overlapping(interval).map(|(_, &id)| id)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Keys that differ before, across and after the end of a head.
    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        let prefix_size = prop_oneof![Just(0), Just(22), Just(30)];
        (prefix_size, vec(0..3_u8, 0..4))
            .prop_map(|(size, suffix)| [vec![1; size], suffix].concat())
    }

    proptest! {
        #[test]
        fn flat_copy_agrees_with_the_map_after_each_change(
            changes in vec((generate_key(), proptest::option::of(generate_key()), 1..5_u64, any::<bool>()), 1..12),
            keys in vec(generate_key(), 30),
        ) {
            let mut index = KeyIndex::default();
            for (number, (start, end, id, is_removal)) in (0..).zip(changes) {
                let interval = KeyInterval { start: start.into(), end: end.map(Into::into) };
                match is_removal {
                    true => index.remove_value(&interval, &RangeId(id)),
                    false => index.insert(&interval, number, RangeId(id)),
                }
                for key in &keys {
                    prop_assert_eq!(index.find(key, 2), index.map.find(key).copied());
                }
                prop_assert!(index.flat_copy.is_built());
            }
        }
    }
}
