//! A value for each key of an interval, stored as runs.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use epochkv_consensus::KeyInterval;

/// Adjacent runs have different values.
#[derive(Debug)]
pub(super) struct SegmentMap<T> {
    keys: KeyInterval,
    values_by_start: BTreeMap<Bytes, T>,
}

/// Returns the keys that are in both intervals, unless there are none.
pub(super) fn intersect_intervals(
    first: &KeyInterval,
    second: &KeyInterval,
) -> Option<KeyInterval> {
    let start = (&first.start).max(&second.start).clone();
    let end = first.end.iter().chain(&second.end).min().cloned();
    Some(KeyInterval { start, end }).filter(|keys| keys.ends_after(&keys.start))
}

/// Returns the keys of `keys` from `start` on, unless there are none. `None` is after all keys.
pub(super) fn find_remainder(keys: &KeyInterval, start: Option<Bytes>) -> Option<KeyInterval> {
    intersect_intervals(keys, &KeyInterval { start: start?, end: None })
}

impl<T: Clone + PartialEq> SegmentMap<T> {
    pub fn new(keys: KeyInterval, value: T) -> Self {
        Self { values_by_start: BTreeMap::from([(keys.start.clone(), value)]), keys }
    }

    pub fn get_segment_count(&self) -> usize {
        self.values_by_start.len()
    }

    /// Iterates over the first key and the value of each run, in key order.
    pub fn iter_starts(&self) -> impl Iterator<Item = (&Bytes, &T)> + Clone {
        self.values_by_start.iter()
    }

    /// Returns the runs whose values are selected.
    pub fn list_segments(&self, is_selected: impl Fn(&T) -> bool) -> Vec<(KeyInterval, T)> {
        let ends = self.values_by_start.keys().skip(1).map(Some).chain([self.keys.end.as_ref()]);
        let selected = self.iter_starts().zip(ends).filter(|((_, value), _)| is_selected(value));
        Vec::from_iter(selected.map(|((start, value), end)| {
            (KeyInterval { start: start.clone(), end: end.cloned() }, value.clone())
        }))
    }

    /// Calls `update` for the values of `keys`.
    pub fn update_keys(&mut self, keys: &KeyInterval, mut update: impl FnMut(&mut T)) {
        let Some(KeyInterval { start, end }) = intersect_intervals(keys, &self.keys) else {
            return;
        };
        let end = end.filter(|end| self.keys.ends_after(end));
        for boundary in std::iter::once(&start).chain(&end) {
            let value = self.get_value_before(Included(boundary)).expect("a run has the key");
            self.values_by_start.insert(boundary.clone(), value.clone());
        }
        let mut previous = self.get_value_before(Excluded(&start)).cloned();
        let mut redundant_starts = Vec::new();
        let bounds = (Included(&start), end.as_ref().map_or(Unbounded, Included));
        for (start, value) in self.values_by_start.range_mut::<Bytes, _>(bounds) {
            if end.as_ref() != Some(start) {
                update(value);
            }
            if previous.replace(value.clone()).as_ref() == Some(value) {
                redundant_starts.push(start.clone());
            }
        }
        redundant_starts.iter().for_each(|start| _ = self.values_by_start.remove(start));
    }

    /// Calls `update` for all values.
    pub fn update_all(&mut self, update: impl FnMut(&mut T)) {
        self.update_keys(&self.keys.clone(), update);
    }

    fn get_value_before(&self, end: std::ops::Bound<&Bytes>) -> Option<&T> {
        self.values_by_start.range::<Bytes, _>((Unbounded, end)).next_back().map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn runs_equal_a_value_per_key(updates: Vec<(u8, Option<u8>, bool)>) {
            let create_key = |byte: u8| Bytes::from(vec![byte % 12]);
            let all_keys = KeyInterval { start: create_key(2), end: Some(create_key(10)) };
            let (mut map, mut expected) = (SegmentMap::new(all_keys, false), [false; 12]);
            for (start, end, value) in updates {
                let keys = KeyInterval { start: create_key(start), end: end.map(create_key) };
                map.update_keys(&keys, |stored| *stored = value);
                for key in (2..10).filter(|&key| keys.contains(&[key])) {
                    expected[usize::from(key)] = value;
                }
                let selected = map.list_segments(|&value| value);
                let is_selected = |key| selected.iter().any(|(keys, _)| keys.contains(&[key as u8]));
                prop_assert_eq!(std::array::from_fn(is_selected), expected);
                prop_assert_eq!(map.get_segment_count(), expected[2..10].chunk_by(bool::eq).count());
            }
        }
    }
}
