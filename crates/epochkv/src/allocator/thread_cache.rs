//! Reuses the small blocks that a thread has freed last, which are still in the processor's cache.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page, so even a short-lived allocation is a cache
//! miss. See `journal/cost-of-a-booking.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use epochkv_types::prefetch::prefetch_bytes;
use mimalloc::MiMalloc;

/// The sizes of the cached blocks. mimalloc rounds to the same ones, so the classes waste no further memory.
const BLOCK_SIZES: [usize; 24] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024,
    1280, 1536, 1792, 2048,
];
const MAX_BLOCK_SIZE: usize = BLOCK_SIZES[BLOCK_SIZES.len() - 1];
const BLOCK_ALIGNMENT: usize = 16;
/// The most blocks of one size that a thread keeps. All sizes together then take at most 816 KiB.
const MAX_BLOCK_COUNT: usize = 64;

/// For each size in units of [`BLOCK_ALIGNMENT`], the index of the smallest sufficient item of [`BLOCK_SIZES`].
const SIZE_CLASSES: [u8; MAX_BLOCK_SIZE / BLOCK_ALIGNMENT + 1] = {
    let (mut classes, mut unit_count, mut class) = ([0; _], 0, 0);
    while unit_count <= MAX_BLOCK_SIZE / BLOCK_ALIGNMENT {
        class += (unit_count * BLOCK_ALIGNMENT > BLOCK_SIZES[class]) as usize;
        classes[unit_count] = class as u8;
        unit_count += 1;
    }
    classes
};

/// A stack of free blocks of one size. Each block starts with the address of the next one.
struct FreeList {
    first: Cell<*mut u8>,
    block_count: Cell<usize>,
}

impl FreeList {
    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        self.block_count.set(self.block_count.get().checked_sub(1)?);
        let block = self.first.get();
        // SAFETY: the list was not empty, so it owns `block`, and `push_block` has written the address.
        let next = unsafe { block.cast::<*mut u8>().read() };
        self.first.set(next);
        prefetch_bytes(next, 0..1);
        Some(block)
    }

    /// Takes `block` unless the list is full, and returns whether it has.
    ///
    /// # Safety
    ///
    /// `block` must be an unused block of mimalloc with the layout of the list's class.
    #[inline]
    unsafe fn push_block(&self, block: *mut u8) -> bool {
        let has_capacity = self.block_count.get() < MAX_BLOCK_COUNT;
        if has_capacity {
            // SAFETY: every block has the size and the alignment of an address.
            unsafe { block.cast::<*mut u8>().write(self.first.replace(block)) };
            self.block_count.set(self.block_count.get() + 1);
        }
        has_capacity
    }
}

struct ThreadCache([FreeList; BLOCK_SIZES.len()]);

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (class, list) in self.0.iter().enumerate() {
            while let Some(block) = list.pop_block() {
                // SAFETY: the list has owned the block, which has the layout of its class.
                unsafe { MiMalloc.dealloc(block, get_block_layout(class)) }
            }
        }
    }
}

thread_local! {
    /// The standard library does not use the global allocator for it. After its destructor, the thread uses mimalloc directly.
    static CACHE: ThreadCache = const {
        ThreadCache([const { FreeList { first: Cell::new(ptr::null_mut()), block_count: Cell::new(0) } }; _])
    };
}

/// Returns the index in [`BLOCK_SIZES`] of the blocks for `layout`, if those are cached.
#[inline]
fn find_size_class(layout: Layout) -> Option<usize> {
    let class = SIZE_CLASSES.get(layout.size().div_ceil(BLOCK_ALIGNMENT))?;
    (layout.align() <= BLOCK_ALIGNMENT).then_some(usize::from(*class))
}

#[inline]
fn get_block_layout(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(BLOCK_SIZES[class], BLOCK_ALIGNMENT) }
}

/// mimalloc behind a bounded cache for each thread.
pub struct CachingAllocator;

// SAFETY: every block comes from mimalloc, with the layout of its class if the requested one has a class. So any block of
// a class fits every layout of that class. A free list owns its blocks, and only its thread uses it.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = find_size_class(layout);
        let cached =
            class.and_then(|class| CACHE.try_with(|cache| cache.0[class].pop_block()).ok()?);
        // SAFETY: the size is at least that of `layout`, which is not 0.
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, get_block_layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe { MiMalloc.alloc_zeroed(find_size_class(layout).map_or(layout, get_block_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = find_size_class(layout);
        // SAFETY: the caller gives up `block`, which was allocated for `layout`.
        unsafe {
            let push_block =
                |class: usize| CACHE.try_with(|cache| cache.0[class].push_block(block));
            if class.map(push_block) != Some(Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, get_block_layout));
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment, and that `block` was allocated for
        // `layout`. Two allocated blocks do not overlap.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_size_class(layout), find_size_class(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_smallest_sufficient_class() {
        for size in 1..=2 * MAX_BLOCK_SIZE {
            let layout = Layout::from_size_align(size, 8).unwrap();
            let expected = BLOCK_SIZES.iter().position(|&block_size| block_size >= size);
            assert_eq!(find_size_class(layout), expected, "size {size}");
        }
        assert_eq!(find_size_class(Layout::from_size_align(64, 64).unwrap()), None);
    }

    #[test]
    fn last_freed_block_is_reused_first_and_the_cache_is_bounded() {
        let blocks = Vec::from_iter((0..2 * MAX_BLOCK_COUNT).map(|_| Box::new([1_u8; 600])));
        let last_cached = blocks[MAX_BLOCK_COUNT - 1].as_ptr();
        drop(blocks);
        let class = find_size_class(Layout::new::<[u8; 600]>()).unwrap();
        assert_eq!(CACHE.with(|cache| cache.0[class].block_count.get()), MAX_BLOCK_COUNT);
        assert_eq!(std::hint::black_box(Box::new([2_u8; 630])).as_ptr(), last_cached);
    }

    #[test]
    fn contents_survive_reallocations_and_the_end_of_their_thread() {
        let create_buffer = |size: usize| {
            let mut buffer = vec![0; size / 3];
            for new_size in [size / 2, 2 * size, size] {
                let old_size = buffer.len();
                buffer.reserve_exact(new_size.saturating_sub(old_size));
                buffer.extend((old_size..new_size).map(|index| index as u8));
                buffer.truncate(new_size);
                buffer.shrink_to_fit();
            }
            buffer
        };
        let create_buffers = move || Vec::from_iter((0..2 * MAX_BLOCK_SIZE).map(create_buffer));
        for _ in 0..3 {
            for (size, buffer) in
                std::thread::spawn(create_buffers).join().unwrap().iter().enumerate()
            {
                let expected =
                    (0..size).map(|index| if index < size / 3 { 0 } else { index as u8 });
                assert!(buffer.iter().copied().eq(expected), "size {size}");
            }
        }
    }
}
