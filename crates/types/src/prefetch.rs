//! Hints that let the cache misses of several operations overlap.

use std::ops::Range;

/// The size of the unit that the processor loads.
pub const CACHE_LINE_SIZE: usize = 64;

/// Starts to load the bytes at `offsets` from `value` into the cache. Any address is valid.
#[inline]
pub fn prefetch_bytes<T: ?Sized>(value: *const T, offsets: Range<usize>) {
    let start: *const u8 = value.cast();
    let mut line =
        start.wrapping_add(offsets.start).map_addr(|address| address & !(CACHE_LINE_SIZE - 1));
    while line < start.wrapping_add(offsets.end) {
        prefetch_address(line);
        line = line.wrapping_add(CACHE_LINE_SIZE);
    }
}

/// Starts to load all of `value` into the cache.
#[inline]
pub fn prefetch_whole<T>(value: &T) {
    prefetch_bytes(value, 0..size_of::<T>());
}

/// Starts to load the array element after `last` into the cache.
#[inline]
pub fn prefetch_next<T>(last: &T) {
    prefetch_bytes(last, size_of::<T>()..2 * size_of::<T>());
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
