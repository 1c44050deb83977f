//! The injected fault of a slow disk, and the start of the latest sync.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// The time that a file system adds to each sync. It is 0 unless a fault is injected. Clones share the value.
///
/// A file waits before the first write that the sync covers. A process that is killed meanwhile then loses those
/// bytes, as a machine that loses power does. After the write, the kernel would keep them.
#[derive(Clone, Debug, Default)]
pub struct SyncDelay {
    duration_us: Arc<AtomicU64>,
    last_started_at: Arc<Mutex<Option<Instant>>>,
}

impl SyncDelay {
    /// Sets the duration of the syncs that start from now on.
    pub fn set_duration_us(&self, duration_us: u64) {
        self.duration_us.store(duration_us, Ordering::Relaxed);
    }

    /// Returns the time since the latest sync began, with its delay.
    pub fn get_last_sync_age(&self) -> Duration {
        let started_at = *self.last_started_at.lock().expect("no holder of the lock panics");
        started_at.map_or(Duration::MAX, |started_at| started_at.elapsed())
    }

    /// Starts a sync, and sleeps for the duration.
    pub(super) fn wait_for_disk(&self) {
        *self.last_started_at.lock().expect("no holder of the lock panics") = Some(Instant::now());
        let duration_us = self.duration_us.load(Ordering::Relaxed);
        if duration_us > 0 {
            std::thread::sleep(Duration::from_micros(duration_us));
        }
    }
}
