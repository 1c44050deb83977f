//! The injected fault of a slow disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// The time that a file system adds to each sync. It is 0 unless a fault is injected. Clones share the value.
///
/// A file waits before the first write that the sync covers. A process that is killed meanwhile then loses those
/// bytes, as a machine that loses power does. After the write, the kernel would keep them.
#[derive(Clone, Debug, Default)]
pub struct SyncDelay(Arc<AtomicU64>);

impl SyncDelay {
    /// Sets the duration of the syncs that start from now on.
    pub fn set_duration_us(&self, duration_us: u64) {
        self.0.store(duration_us, Ordering::Relaxed);
    }

    /// Sleeps for the duration.
    pub(super) fn wait_for_disk(&self) {
        let duration_us = self.0.load(Ordering::Relaxed);
        if duration_us > 0 {
            std::thread::sleep(Duration::from_micros(duration_us));
        }
    }
}
