//! Returns freed memory to the operating system during a burst of large writes.
//!
//! The allocator keeps freed memory for 1 s, so at a high byte rate it keeps several times what the node uses. A shorter
//! delay would cost page faults at every rate. Small writes reuse the same memory at any rate, so they do not count. See
//! `journal/process-fault-findings.md` and `journal/several-cores.md`.

use epochkv_node::SMALL_PAYLOAD_BYTES;
use tokio::runtime::Handle;

/// Memory is purged each time that this volume passes through the node within [`WINDOW_US`].
const PURGE_BYTES: usize = 8 << 20;
const WINDOW_US: u64 = 250_000;

/// Counts the bytes of large requests and log records, and purges after each burst.
pub struct MemoryPurger {
    /// Runs the purges, so that their system calls do not lengthen the core thread's cycles.
    runtime: Handle,
    window_start_us: u64,
    window_bytes: usize,
    purged_at_us: Option<u64>,
    /// The node's total at the last cycle.
    large_record_bytes: u64,
}

impl MemoryPurger {
    pub fn new(runtime: Handle) -> Self {
        Self {
            runtime,
            window_start_us: 0,
            window_bytes: 0,
            purged_at_us: None,
            large_record_bytes: 0,
        }
    }

    /// Counts a cycle's requests, and what the node's total `large_record_bytes` has gained. Returns whether that started
    /// a purge.
    pub fn record_cycle(
        &mut self,
        request_sizes: impl Iterator<Item = usize>,
        large_record_bytes: u64,
        now_us: u64,
    ) -> bool {
        let record_bytes = large_record_bytes
            - std::mem::replace(&mut self.large_record_bytes, large_record_bytes);
        let request_bytes: usize = request_sizes.filter(|&size| size > SMALL_PAYLOAD_BYTES).sum();
        self.record_bytes(request_bytes + record_bytes as usize, now_us)
    }

    /// Returns whether a burst may still be going on.
    pub fn has_recent_purge(&self, now_us: u64) -> bool {
        self.purged_at_us.is_some_and(|at_us| now_us < at_us + 8 * WINDOW_US)
    }

    /// Counts `byte_count`, and returns whether that started a purge.
    fn record_bytes(&mut self, byte_count: usize, now_us: u64) -> bool {
        if now_us >= self.window_start_us + WINDOW_US || self.window_bytes >= PURGE_BYTES {
            (self.window_start_us, self.window_bytes) = (now_us, 0);
        }
        self.window_bytes += byte_count;
        let is_due = self.window_bytes >= PURGE_BYTES;
        if is_due {
            self.purged_at_us = Some(now_us);
            self.runtime.spawn(async { purge_memory() });
        }
        is_due
    }
}

#[allow(unsafe_code)]
fn purge_memory() {
    // SAFETY: `mi_collect` takes no pointer, is thread-safe, and releases only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_purges(interval_us: u64) -> usize {
        let mut purger = MemoryPurger::new(Handle::current());
        (0..100).filter(|index| purger.record_bytes(PURGE_BYTES / 4, index * interval_us)).count()
    }

    #[tokio::test]
    async fn only_large_requests_and_new_large_records_count() {
        let mut purger = MemoryPurger::new(Handle::current());
        let small_sizes = std::iter::repeat_n(SMALL_PAYLOAD_BYTES, PURGE_BYTES / 100);
        assert!(!purger.record_cycle(small_sizes, 0, 1));
        assert!(!purger.has_recent_purge(1));
        assert!(purger.record_cycle([PURGE_BYTES].into_iter(), 0, 2));
        assert!(purger.has_recent_purge(2) && !purger.has_recent_purge(10 * WINDOW_US));
        let results =
            [3, 4].map(|now_us| purger.record_cycle([].into_iter(), PURGE_BYTES as u64, now_us));
        assert_eq!(results, [true, false]);
    }

    #[tokio::test]
    async fn purges_follow_the_volume_only_at_a_high_rate() {
        assert_eq!(count_purges(WINDOW_US / 100), 25);
        assert_eq!(count_purges(WINDOW_US / 5), 25);
        assert_eq!(count_purges(WINDOW_US / 2), 0);
    }
}
