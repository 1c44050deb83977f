//! A flat copy of an [`IntervalMap`](epochkv_control::IntervalMap), whose search reads a third of the cache lines and
//! compares only integers.

use std::cell::{Cell, OnceCell};

use epochkv_consensus::KeyInterval;
use epochkv_types::prefetch::prefetch_bytes;

/// The first 24 bytes of a key, padded with zeros. A lower head implies a lower key.
type Head = [u64; 3];

fn get_head(key: &[u8]) -> Head {
    let mut bytes = [0; size_of::<Head>()];
    let size = key.len().min(bytes.len());
    bytes[..size].copy_from_slice(&key[..size]);
    std::array::from_fn(|index| u64::from_be_bytes(bytes.as_chunks().0[index]))
}

/// Returns how many of the ascending `heads` are below `head`. The comparison has no branch, which would be unpredictable.
#[inline]
fn count_lower_heads(heads: &[Head], head: Head) -> usize {
    let get_start = |head: &Head| u128::from(head[0]) << 64 | u128::from(head[1]);
    let start = get_start(&head);
    heads.partition_point(|other| {
        (get_start(other) < start) | ((get_start(other) == start) & (other[2] < head[2]))
    })
}

#[inline]
fn prefetch_slice<Item>(items: &[Item]) {
    prefetch_bytes(items, 0..size_of_val(items));
}

/// The count of boundaries that the last step of a search loads together.
const BLOCK_SIZE: usize = 8;

#[derive(Debug)]
struct Boundaries<Value> {
    /// The ascending heads at which the value changes.
    heads: Vec<Head>,
    /// For each head, the value of the keys above it.
    values: Vec<Option<Value>>,
    /// The first of every [`BLOCK_SIZE`] heads. These are few enough to stay in the cache.
    block_heads: Vec<Head>,
}

/// Its owner replaces it with the default at each change of the map.
#[derive(Debug)]
pub(crate) struct FlatIntervals<Value> {
    boundaries: OnceCell<Boundaries<Value>>,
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
        let Boundaries { heads, values, block_heads } =
            self.boundaries.get_or_init(|| list_boundaries(iter_intervals()));
        let head = get_head(key);
        let start = count_lower_heads(block_heads, head).saturating_sub(1) * BLOCK_SIZE;
        let block = start..heads.len().min(start + BLOCK_SIZE);
        prefetch_slice(&heads[block.clone()]);
        prefetch_slice(&values[block.clone()]);
        let index = start + count_lower_heads(&heads[block], head);
        (heads.get(index) != Some(&head)).then(|| values[index.checked_sub(1)?].as_ref())
    }

    pub fn is_built(&self) -> bool {
        self.boundaries.get().is_some()
    }
}

fn list_boundaries<'a, Value>(
    intervals: impl Iterator<Item = (&'a KeyInterval, Value)>,
) -> Boundaries<Value> {
    let mut boundaries = Vec::new();
    for (interval, value) in intervals {
        let end = interval.end.as_ref().map(|end| (end, None));
        for (key, value) in [(&interval.start, Some(value))].into_iter().chain(end) {
            let head = get_head(key);
            boundaries.pop_if(|(last, _)| *last == head);
            boundaries.push((head, value));
        }
    }
    let (heads, values): (Vec<_>, _) = boundaries.into_iter().unzip();
    Boundaries { block_heads: heads.iter().copied().step_by(BLOCK_SIZE).collect(), heads, values }
}
