//! Loads the paths of many lookups into the cache, level by level.
//!
//! One lookup is a chain of dependent cache misses. Taking one step for each of many lookups in turn lets those misses
//! overlap, so that the lookups themselves then run from the cache.

pub(super) use epochkv_types::prefetch::{CACHE_LINE_SIZE, prefetch_bytes};
use smallvec::SmallVec;

use super::PackedMap;

/// The processor streams the rest of a larger value by itself.
const MAX_VALUE_PREFETCH_SIZE: usize = 6 * CACHE_LINE_SIZE;

/// The lookups whose steps overlap. Their paths fit in the first-level cache together.
pub(crate) const PREFETCH_GROUP_SIZE: usize = 32;

type Steps<T> = SmallVec<[T; PREFETCH_GROUP_SIZE]>;

/// Starts to load `value` into the cache, without reading it.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(value, 0..size_of_val(value).min(MAX_VALUE_PREFETCH_SIZE));
}

pub(crate) fn prefetch_paths<'a>(lookups: impl Iterator<Item = (&'a PackedMap, &'a [u8])>) {
    let roots = lookups.filter_map(|(map, key)| Some((map.root.as_deref()?, key)));
    let roots: Steps<_> = roots
        .inspect(|(root, _)| root.prefetch_search_data(8))
        .inspect(|(root, _)| prefetch_bytes(&root.children, 0..CACHE_LINE_SIZE))
        .collect();
    let branches =
        roots.into_iter().map(|(root, key)| (&*root.children[root.find_child(key)], key));
    let branches: Steps<_> = branches
        .inspect(|(branch, _)| branch.prefetch_search_data(super::INLINE_CHILD_COUNT))
        .collect();
    let pages =
        branches.into_iter().map(|(branch, key)| (&branch.children[branch.find_child(key)], key));
    let pages: Steps<_> = pages.inspect(|(page, _)| prefetch_value(*page)).collect();
    pages.iter().for_each(|(page, _)| page.prefetch_start());
    pages.iter().for_each(|(page, _)| page.prefetch_heads());
    pages.iter().for_each(|(page, key)| page.prefetch_entry(key));
}
