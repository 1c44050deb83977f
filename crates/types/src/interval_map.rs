//! A map from disjoint key intervals to values, in which the higher number wins an overlap.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::KeyInterval;

/// The first key of a segment. A usual one lies inside its tree node, so a search follows no pointer per comparison.
type StartKey = SmallVec<[u8; 32]>;

/// Maps each key to the value with the highest number among the inserted intervals that contain the key.
///
/// The result does not depend on the order of insertions with different numbers, so routes and epochs may
/// arrive late or twice. A value whose interval is partly overwritten is cloned into the remaining segments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntervalMap<T> {
    segments: BTreeMap<StartKey, Segment<T>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Segment<T> {
    interval: KeyInterval,
    number: u64,
    value: T,
}

impl<T> Default for IntervalMap<T> {
    fn default() -> Self {
        Self { segments: BTreeMap::new() }
    }
}

impl<T: Clone> IntervalMap<T> {
    /// Maps the keys of `interval` to `value`, except those that have a higher number than `number`.
    pub fn insert(&mut self, interval: &KeyInterval, number: u64, value: T) {
        if !interval.ends_after(&interval.start) {
            return;
        }
        let starts: Vec<Bytes> =
            self.iter_segments(interval).map(|segment| segment.interval.start.clone()).collect();
        // The first key of `interval` that is not yet decided; `None` when all are.
        let mut cursor = Some(interval.start.clone());
        for start in starts {
            let segment = &self.segments[&*start];
            if segment.number <= number {
                self.subtract_interval(&start, interval);
            } else if let Some(gap_start) =
                std::mem::replace(&mut cursor, segment.interval.end.clone())
            {
                self.insert_segment(gap_start, Some(start), number, &value);
            }
        }
        if let Some(start) = cursor {
            self.insert_segment(start, interval.end.clone(), number, &value);
        }
    }

    /// Returns the value of `key`.
    pub fn find(&self, key: &[u8]) -> Option<&T> {
        self.find_segment(key).map(|segment| &segment.value)
    }

    /// Removes the segments that overlap `interval` and have `value`.
    pub fn remove_value(&mut self, interval: &KeyInterval, value: &T)
    where
        T: PartialEq,
    {
        let selected = self.iter_segments(interval).filter(|segment| segment.value == *value);
        for start in selected.map(|segment| segment.interval.start.clone()).collect::<Vec<_>>() {
            self.segments.remove(&*start);
        }
    }

    /// Returns the count of segments.
    pub(crate) fn get_segment_count(&self) -> usize {
        self.segments.len()
    }

    /// Iterates over all segments in key order.
    pub fn iter(&self) -> impl Iterator<Item = (&KeyInterval, &T)> {
        self.segments.values().map(|segment| (&segment.interval, &segment.value))
    }

    /// Iterates in key order over the segments that have a key in `interval`.
    pub fn iter_overlapping<'a>(
        &'a self,
        interval: &KeyInterval,
    ) -> impl Iterator<Item = (&'a KeyInterval, &'a T)> + use<'a, T> {
        self.iter_segments(interval).map(|segment| (&segment.interval, &segment.value))
    }

    /// Calls `update` on each segment that overlaps `interval` or is next to one that does.
    pub(crate) fn update_surrounding(
        &mut self,
        interval: &KeyInterval,
        mut update: impl FnMut(&KeyInterval, &mut T),
    ) {
        let previous =
            self.segments.range::<[u8], _>((Unbounded, Excluded(&*interval.start))).next_back();
        let start = previous.map_or(&*interval.start, |(start, _)| start);
        let start = StartKey::from_slice(start);
        for (start, segment) in self.segments.range_mut(start..) {
            update(&segment.interval, &mut segment.value);
            if !interval.ends_after(start) {
                break;
            }
        }
    }

    fn find_segment(&self, key: &[u8]) -> Option<&Segment<T>> {
        let (_, segment) =
            self.segments.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        segment.interval.ends_after(key).then_some(segment)
    }

    fn iter_segments<'a>(
        &'a self,
        interval: &KeyInterval,
    ) -> impl Iterator<Item = &'a Segment<T>> + use<'a, T> {
        let interval = interval.clone();
        let first =
            self.find_segment(&interval.start).filter(|_| interval.ends_after(&interval.start));
        let following = self
            .segments
            .range::<[u8], _>((Excluded(&*interval.start), Unbounded))
            .take_while(move |(start, _)| interval.ends_after(start));
        first.into_iter().chain(following.map(|(_, segment)| segment))
    }

    /// Removes the keys of `interval` from the overlapping segment that begins at `start`.
    fn subtract_interval(&mut self, start: &Bytes, interval: &KeyInterval) {
        let Some(old) = self.segments.remove(&**start) else { return };
        self.insert_segment(start.clone(), Some(interval.start.clone()), old.number, &old.value);
        if let Some(end) = &interval.end {
            self.insert_segment(end.clone(), old.interval.end, old.number, &old.value);
        }
    }

    /// Adds a segment unless it has no key.
    fn insert_segment(&mut self, start: Bytes, end: Option<Bytes>, number: u64, value: &T) {
        let interval = KeyInterval { start: start.clone(), end };
        if interval.ends_after(&start) {
            self.segments.insert(
                StartKey::from_slice(&start),
                Segment { interval, number, value: value.clone() },
            );
        }
    }
}

/// A pair of the map's encoding.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredSegment<T>(StartKey, Segment<T>);

impl<T: Clone> IntervalMap<T> {
    /// Returns a copy of the first segment, or of the one after `previous_start`, and advances that.
    pub(crate) fn copy_next_segment(
        &self,
        previous_start: &mut Option<Bytes>,
    ) -> Option<StoredSegment<T>> {
        let lower = previous_start.as_deref().map_or(Unbounded, Excluded);
        let (start, segment) = self.segments.range::<[u8], _>((lower, Unbounded)).next()?;
        *previous_start = Some(segment.interval.start.clone());
        Some(StoredSegment(start.clone(), segment.clone()))
    }

    pub(crate) fn load_segment(&mut self, StoredSegment(start, segment): StoredSegment<T>) {
        self.segments.insert(start, segment);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const KEY_COUNT: u8 = 12;

    fn make_interval(start: u8, end: u8) -> KeyInterval {
        KeyInterval { start: vec![start].into(), end: (end < KEY_COUNT).then(|| vec![end].into()) }
    }

    proptest! {
        #[test]
        fn matches_an_array_of_keys(
            insertions in prop::collection::vec((0..KEY_COUNT, 0..=KEY_COUNT, 0..4u64), 0..12),
            (query_start, query_end) in (0..KEY_COUNT, 0..=KEY_COUNT),
        ) {
            let mut map = IntervalMap::default();
            let mut expected = [None::<(u64, usize)>; KEY_COUNT as usize];
            for (value, &(start, end, number)) in insertions.iter().enumerate() {
                map.insert(&make_interval(start, end), number, value);
                for key in start..end {
                    let slot = &mut expected[usize::from(key)];
                    *slot = (*slot).max(Some((number, value)));
                }
            }
            let query = make_interval(query_start, query_end);
            for key in 0..KEY_COUNT {
                let value = expected[usize::from(key)].map(|(_, value)| value);
                prop_assert_eq!(map.find(&[key]).copied(), value);
                let segment_count = map.iter().filter(|(keys, _)| keys.contains(&[key])).count();
                prop_assert_eq!(segment_count, usize::from(value.is_some()));
            }
            let overlapping = map.iter().filter(|(keys, _)| {
                (query_start..query_end).any(|key| keys.contains(&[key]))
            });
            prop_assert!(map.iter_overlapping(&query).eq(overlapping));
        }
    }

    #[test]
    fn remove_value_removes_every_segment_of_the_value() {
        let mut map = IntervalMap::default();
        map.insert(&KeyInterval::default(), 1, "parent");
        map.insert(&make_interval(3, 5), 2, "part");
        map.remove_value(&KeyInterval::default(), &"parent");
        assert_eq!([2, 3, 5].map(|key| map.find(&[key])), [None, Some(&"part"), None]);
    }
}
