//! The injected fault of a slow disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// The shortest duration of each sync of a file system. It is 0 unless a fault is injected. Clones share the value.
#[derive(Clone, Debug, Default)]
pub struct SyncDelay(Arc<AtomicU64>);

impl SyncDelay {
    /// Sets the duration of the syncs that start from now on.
    pub fn set_duration_us(&self, duration_us: u64) {
        self.0.store(duration_us, Ordering::Relaxed);
    }

    /// Runs `sync`, and then waits for the rest of the duration.
    pub(super) fn run_sync<R>(&self, sync: impl FnOnce() -> R) -> R {
        let end = Instant::now() + Duration::from_micros(self.0.load(Ordering::Relaxed));
        let result = sync();
        std::thread::sleep(end.saturating_duration_since(Instant::now()));
        result
    }
}
