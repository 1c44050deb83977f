//! The memory that the merge of a full export and its deltas takes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use epochkv_kv::*;

thread_local! {
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods pass their arguments to `System`.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as isize);
        PEAK_BYTES.set(PEAK_BYTES.get().max(ALLOCATED_BYTES.get()));
        // SAFETY: the caller's guarantees are those of `System`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as isize);
        // SAFETY: the caller's guarantees are those of `System`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const KEY_COUNT: usize = 30_000;
const DELTA_COUNT: u32 = 10;

#[test]
fn merge_allocates_nothing_for_each_record_of_the_deltas() {
    let (mut store, mut payload, mut delta_chunks) = (Store::new(0), Vec::new(), Vec::new());
    let base_chunks = Vec::from_iter(store.clone().into_chunks(None));
    for version in 1..=DELTA_COUNT {
        for index in 0..KEY_COUNT {
            let key = format!("{}{index:07}", "k".repeat(113)).into();
            let record = RestoredRecord::Key { value: Some("500".into()), version: version.into() };
            payload.clear();
            encode_command(&BackupItem { key, record }.into_command(), &mut payload);
            let time = CommandTime::new(version, None);
            store.apply_command(&payload, time, &mut DiscardingSink).unwrap();
        }
        delta_chunks.extend(store.clone().into_chunks(Some(version)));
    }

    PEAK_BYTES.set(ALLOCATED_BYTES.get());
    let merged =
        Store::from_export_and_deltas(base_chunks.into_iter().map(Ok), &delta_chunks, |error| {
            error
        });
    let transient_bytes = PEAK_BYTES.get() - ALLOCATED_BYTES.get();
    assert_eq!(merged.unwrap().compute_digest(), store.compute_digest());
    assert!(transient_bytes < 1 << 20, "transient_bytes {transient_bytes}");
}
