//! Finds the local replica of a key, once per request.

use std::cell::{Cell, OnceCell};

use epochkv_consensus::{KeyInterval, RangeId};
use epochkv_control::IntervalMap;

/// The first 24 bytes of a key, padded with zeros. A lower head implies a lower key.
type Head = [u64; 3];

fn get_head(key: &[u8]) -> Head {
    let mut bytes = [0; size_of::<Head>()];
    let size = key.len().min(bytes.len());
    bytes[..size].copy_from_slice(&key[..size]);
    std::array::from_fn(|index| u64::from_be_bytes(bytes.as_chunks().0[index]))
}

/// An [`IntervalMap`] with a flat copy, whose search reads a third of the cache lines and compares only integers.
#[derive(Debug, Default)]
pub(super) struct KeyIndex {
    map: IntervalMap<RangeId>,
    /// The ascending heads at which the range changes, each with the range of the keys above it. The configuration log,
    /// which has no keys, stands for no range.
    boundaries: OnceCell<Vec<(Head, RangeId)>>,
    /// The searches of `map` since its last change. The copy waits for as many as it costs, so changes stay cheap.
    search_count: Cell<usize>,
}

impl KeyIndex {
    pub fn insert(&mut self, interval: &KeyInterval, number: u64, id: RangeId) {
        self.get_map_mut().insert(interval, number, id);
    }

    pub fn remove_value(&mut self, interval: &KeyInterval, id: &RangeId) {
        self.get_map_mut().remove_value(interval, id);
    }

    fn get_map_mut(&mut self) -> &mut IntervalMap<RangeId> {
        (self.boundaries, self.search_count) = Default::default();
        &mut self.map
    }

    /// Returns the range of `key`. `range_count` is about the count of intervals.
    pub fn find(&self, key: &[u8], range_count: usize) -> Option<RangeId> {
        if self.boundaries.get().is_none()
            && self.search_count.replace(self.search_count.get() + 1) < range_count
        {
            return self.map.find(key).copied();
        }
        let (boundaries, head) =
            (self.boundaries.get_or_init(|| self.list_boundaries()), get_head(key));
        let index = boundaries.partition_point(|(other, _)| *other < head);
        if boundaries.get(index).is_some_and(|(other, _)| *other == head) {
            return self.map.find(key).copied();
        }
        Some(boundaries[index.checked_sub(1)?].1).filter(|&id| id != RangeId::CONFIGURATION)
    }

    /// Iterates in key order over the ranges that have a key in `interval`.
    pub fn iter_overlapping<'a>(
        &'a self,
        interval: &KeyInterval,
    ) -> impl Iterator<Item = RangeId> + use<'a> {
        self.map.iter_overlapping(interval).map(|(_, &id)| id)
    }

    fn list_boundaries(&self) -> Vec<(Head, RangeId)> {
        let mut boundaries = Vec::<(Head, RangeId)>::new();
        for (interval, &id) in self.map.iter() {
            let end = interval.end.as_ref().map(|end| (end, RangeId::CONFIGURATION));
            for (key, id) in [(&interval.start, id)].into_iter().chain(end) {
                let head = get_head(key);
                boundaries.pop_if(|(last, _)| *last == head);
                boundaries.push((head, id));
            }
        }
        boundaries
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
                prop_assert!(index.boundaries.get().is_some());
            }
        }
    }
}
