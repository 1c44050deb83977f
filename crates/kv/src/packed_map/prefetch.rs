//! Loads the paths of many lookups into the cache, level by level.
//!
//! One lookup is a chain of dependent cache misses. Taking one step for each of many lookups in turn lets those misses
//! overlap, so that the lookups themselves then run from the cache.

use std::ops::Range;

use smallvec::SmallVec;

use super::index::Index;
use super::{PackedMap, Page};

pub(super) const CACHE_LINE_SIZE: usize = 64;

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

/// Starts to load the bytes at `offsets` from `value`'s first byte.
#[inline]
pub(super) fn prefetch_bytes<T: ?Sized>(value: *const T, offsets: Range<usize>) {
    let start: *const u8 = value.cast();
    let mut line =
        start.wrapping_add(offsets.start).map_addr(|address| address & !(CACHE_LINE_SIZE - 1));
    while line < start.wrapping_add(offsets.end) {
        prefetch_address(line);
        line = line.wrapping_add(CACHE_LINE_SIZE);
    }
}

#[inline]
#[allow(unsafe_code)]
fn prefetch_address(_address: *const u8) {
    // SAFETY: a prefetch is a hint. It reads nothing, and does not fault at any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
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
