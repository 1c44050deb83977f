//! A flat copy of an [`IntervalMap`](epochkv_control::IntervalMap), whose search reads a third of the cache lines and
//! compares only integers.

use std::cell::{Cell, OnceCell};

use epochkv_consensus::KeyInterval;

/// The first 24 bytes of a key, padded with zeros. A lower head implies a lower key.
type Head = [u64; 3];

fn get_head(key: &[u8]) -> Head {
    let mut bytes = [0; size_of::<Head>()];
    let size = key.len().min(bytes.len());
    bytes[..size].copy_from_slice(&key[..size]);
    std::array::from_fn(|index| u64::from_be_bytes(bytes.as_chunks().0[index]))
}

/// Its owner replaces it with the default at each change of the map.
#[derive(Debug)]
pub(crate) struct FlatIntervals<Value> {
    /// The ascending heads at which the value changes, and for each the value of the keys above it.
    boundaries: OnceCell<(Vec<Head>, Vec<Option<Value>>)>,
    /// The searches of the map since its last change. The copy waits for as many as it costs, so changes stay cheap.
    search_count: Cell<usize>,
}

impl<Value> Default for FlatIntervals<Value> {
    fn default() -> Self {
        Self { boundaries: OnceCell::new(), search_count: Cell::new(0) }
    }
}

impl<Value> FlatIntervals<Value> {
    /// Returns what the map has for `key`, or `None` if the caller must search the map. `iter_intervals` gives the map's
    /// content in key order, and `interval_count` is about its length.
    #[inline]
    pub fn find<'a, Intervals: Iterator<Item = (&'a KeyInterval, Value)>>(
        &self,
        key: &[u8],
        interval_count: usize,
        iter_intervals: impl FnOnce() -> Intervals,
    ) -> Option<Option<&Value>> {
        if !self.is_built()
            && self.search_count.replace(self.search_count.get() + 1) < interval_count
        {
            return None;
        }
        let (heads, values) = self.boundaries.get_or_init(|| list_boundaries(iter_intervals()));
        let head = get_head(key);
        let index = heads.partition_point(|other| *other < head);
        (heads.get(index) != Some(&head)).then(|| values[index.checked_sub(1)?].as_ref())
    }

    pub fn is_built(&self) -> bool {
        self.boundaries.get().is_some()
    }
}

fn list_boundaries<'a, Value>(
    intervals: impl Iterator<Item = (&'a KeyInterval, Value)>,
) -> (Vec<Head>, Vec<Option<Value>>) {
    let mut boundaries = Vec::new();
    for (interval, value) in intervals {
        let end = interval.end.as_ref().map(|end| (end, None));
        for (key, value) in [(&interval.start, Some(value))].into_iter().chain(end) {
            let head = get_head(key);
            boundaries.pop_if(|(last, _)| *last == head);
            boundaries.push((head, value));
        }
    }
    boundaries.into_iter().unzip()
}
