//! A replica frees the memory of a burst of reads.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use epochkv_consensus::*;

use crate::interactions::host;

thread_local! {
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods pass their arguments to `System`.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as isize);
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

#[test]
fn answered_reads_leave_no_allocation() {
    const READ_COUNT: usize = 16_384;
    let members = [Member { node: NodeId(1), boot: Some(BootId(1)) }].into_iter().collect();
    let epoch = Epoch::create_initial(RangeId(1), members, ProtocolKind::MultiPaxos { leader: 0 });
    let mut replica = Replica::new(EpochLog::new(epoch, 0), Some(0), DiskTrust::Trusted, 0);
    let mut host = host::ScriptHost::default();
    replica.start_voting(&mut host);
    host.sync_records();
    replica.poll(&mut host);
    host.events = Vec::new();

    let idle_bytes = ALLOCATED_BYTES.get();
    for may_use_clocks in [false, true] {
        (0..READ_COUNT as u64).for_each(|number| {
            replica.start_read(number, Some(number), 0, may_use_clocks, &mut host)
        });
        replica.poll(&mut host);
        assert_eq!(std::mem::take(&mut host.events).len(), READ_COUNT);
        let retained_bytes = ALLOCATED_BYTES.get() - idle_bytes;
        assert!(retained_bytes < 8 << 10, "retained_bytes {retained_bytes}");
    }
}
