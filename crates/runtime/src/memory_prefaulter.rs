//! Takes the page faults of a growing heap off a busy core thread.
//!
//! On a virtual machine the first use of a huge page can take milliseconds. While the core thread is busy, another thread
//! therefore keeps the memory resident that the allocator will use next. See `journal/several-cores.md`.

use std::sync::mpsc::{self, SyncSender};

use rustix::mm::{Advice, madvise};

/// The time between two refills.
const REFILL_INTERVAL_US: u64 = 50_000;
/// The allocator divides its memory into chunks of 32 MiB, and takes the lowest free one. A block of this size takes one.
const BLOCK_BYTES: usize = 31 << 20;
/// One system call populates this much, because it delays every change of the address space meanwhile.
const STEP_BYTES: usize = 2 << 20;
/// A multiple of every supported size of a page.
const ALIGNMENT: usize = 64 << 10;

/// The core thread's end of the `prefaulter` thread.
pub struct MemoryPrefaulter {
    block_count: usize,
    /// `None` while there is no thread.
    refills: Option<SyncSender<()>>,
    next_refill_us: u64,
}

impl MemoryPrefaulter {
    /// Creates a prefaulter that keeps at most `max_bytes` of free memory resident.
    pub fn new(max_bytes: usize) -> Self {
        Self { block_count: max_bytes / BLOCK_BYTES, refills: None, next_refill_us: 0 }
    }

    /// Starts a refill if one is due, or ends the thread unless `is_enabled`.
    pub fn record_cycle(&mut self, is_enabled: bool, now_us: u64) {
        if !is_enabled || self.block_count == 0 {
            self.refills = None;
        } else if now_us >= self.next_refill_us {
            self.next_refill_us = now_us + REFILL_INTERVAL_US;
            let _ = self.refills.get_or_insert_with(|| start_thread(self.block_count)).try_send(());
        }
    }
}

fn start_thread(block_count: usize) -> SyncSender<()> {
    let (sender, refills) = mpsc::sync_channel(1);
    let run_refills = move || {
        // Linux before 5.14 refuses the advice. The faults then stay with the threads that use the memory.
        if let Err(error) = refills.into_iter().try_for_each(|()| populate_free_memory(block_count))
        {
            tracing::debug!(%error, "cannot populate free memory");
        }
    };
    if let Err(error) = std::thread::Builder::new().name("prefaulter".to_owned()).spawn(run_refills)
    {
        tracing::warn!(%error, "cannot start the prefaulter thread");
    }
    sender
}

fn populate_free_memory(block_count: usize) -> rustix::io::Result<()> {
    // The blocks only show the addresses. They are freed first, or the other threads would allocate beyond them.
    let blocks: Vec<Vec<u8>> = (0..block_count).map(|_| Vec::with_capacity(BLOCK_BYTES)).collect();
    let starts: Vec<_> =
        blocks.iter().map(|block| block.as_ptr().addr().next_multiple_of(ALIGNMENT)).collect();
    drop(blocks);
    starts.into_iter().try_for_each(|start| populate_pages(start, BLOCK_BYTES - ALIGNMENT))
}

/// Makes `total_size` bytes from the aligned address `start` resident.
#[allow(unsafe_code)]
fn populate_pages(start: usize, total_size: usize) -> rustix::io::Result<()> {
    for offset in (0..total_size).step_by(STEP_BYTES) {
        let (address, size) =
            (std::ptr::without_provenance_mut(start + offset), STEP_BYTES.min(total_size - offset));
        // SAFETY: this advice changes no byte and no mapping, whoever owns the memory now. It fails if that is unmapped.
        unsafe { madvise(address, size, Advice::LinuxPopulateWrite)? };
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn populating_changes_no_byte_of_memory_that_is_in_use() {
        let mut buffer = vec![0_u8; 3 * STEP_BYTES];
        buffer[STEP_BYTES..2 * STEP_BYTES].fill(7);
        let start = buffer.as_ptr().addr().next_multiple_of(ALIGNMENT);
        let result = populate_pages(start, buffer.len() - ALIGNMENT);
        assert!(matches!(result, Ok(()) | Err(rustix::io::Errno::INVAL)), "{result:?}");
        assert!(
            buffer
                .iter()
                .enumerate()
                .all(|(index, &byte)| byte == 7 * u8::from(index / STEP_BYTES == 1))
        );
    }
}
