//! Loads the paths of many lookups into the cache, level by level.
//!
//! One lookup is a chain of dependent cache misses. Taking one step for each of many lookups in turn lets those misses
//! overlap, so that the lookups themselves then run from the cache.

pub(super) use epochkv_types::prefetch::{CACHE_LINE_SIZE, prefetch_bytes};
use smallvec::SmallVec;

use super::index::Index;
use super::{PackedMap, Page};

/// The processor streams the rest of a larger value by itself.
const MAX_VALUE_PREFETCH_SIZE: usize = 6 * CACHE_LINE_SIZE;

/// The most lookups whose steps overlap. Most commands need only one, and those paths fit in the first-level cache together.
pub(crate) const PREFETCH_GROUP_SIZE: usize = 64;

/// The size of the two counts that precede the value of an `Arc`.
pub(super) const REFERENCE_COUNTS_SIZE: usize = 2 * size_of::<usize>();

type Steps<T> = SmallVec<[T; PREFETCH_GROUP_SIZE]>;

/// Starts to load `value` into the cache, without reading it.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(value, 0..size_of_val(value).min(MAX_VALUE_PREFETCH_SIZE));
}

pub(crate) fn prefetch_paths(lookups: &[(&PackedMap, &[u8])]) {
    let mut roots = Steps::new();
    for &(map, key) in lookups {
        let Some(root) = map.root.as_deref() else { continue };
        root.prefetch_header();
        roots.push((root, key));
    }
    let branches = descend_level(&roots, |branch| branch.prefetch_header());
    let branches = Steps::from_iter(branches.iter().map(|&(branch, key)| (&**branch, key)));
    let pages = descend_level(&branches, Page::prefetch_header);
    pages.iter().for_each(|(page, _)| page.prefetch_slots());
    pages.iter().for_each(|(page, key)| page.prefetch_entry(key));
}

/// Finds the child for each key in indexes whose headers are being loaded, and calls `prefetch_child` with it.
fn descend_level<'a, T>(
    indexes: &[(&'a Index<T>, &'a [u8])],
    prefetch_child: impl Fn(&T),
) -> Steps<(&'a T, &'a [u8])> {
    indexes.iter().for_each(|(index, key)| index.prefetch_group(key));
    let mut children = Steps::new();
    for &(index, key) in indexes {
        let child = &index.children[index.find_child(key)];
        prefetch_child(child);
        children.push((child, key));
    }
    children
}
