//! Syncs the write-ahead log on a thread of its own, so that a slow disk delays this node's votes and nothing else.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use epochkv_node::{Batch, Storage, SyncedBatch};
use epochkv_platform::clock::get_monotonic_us;
use epochkv_storage::OsFileSystem;

use super::NodeHandle;
use crate::ServerError;

/// The count of syncs over which their duration is averaged.
const MEAN_SYNC_COUNT: u64 = 8;

/// The core loop's end of the log thread.
pub struct LogWriter {
    batches: Sender<Batch>,
    synced_batches: Receiver<(SyncedBatch, u64)>,
    is_syncing: bool,
    mean_sync_us: u64,
}

impl LogWriter {
    /// Returns the writer, and the function that the log thread must run.
    ///
    /// If that fails, the process must exit: after a failed sync, the kernel may report success for pages that it has dropped.
    pub fn new(
        mut storage: Storage<OsFileSystem>,
        handle: NodeHandle,
    ) -> (Self, impl FnOnce() -> Result<(), ServerError>) {
        let (batches, batch_receiver) = mpsc::channel();
        let (synced_sender, synced_batches) = mpsc::channel();
        let sync_batches = move || {
            for batch in batch_receiver {
                let start_us = get_monotonic_us();
                let synced = storage.persist_batch(batch)?;
                let duration_us = get_monotonic_us() - start_us;
                handle.get_request_metrics().record_sync(duration_us);
                // The core thread reports its own end.
                let _ = synced_sender.send((synced, duration_us));
                handle.notify_event();
            }
            Ok(())
        };
        (Self { batches, synced_batches, is_syncing: false, mean_sync_us: 0 }, sync_batches)
    }

    /// Starts the sync of `batch`. The log thread reports its own failure.
    pub fn start_sync(&mut self, batch: Batch) {
        self.is_syncing = true;
        let _ = self.batches.send(batch);
    }

    pub fn is_syncing(&self) -> bool {
        self.is_syncing
    }

    /// Returns the moving average of the duration of a sync.
    pub fn get_mean_sync_us(&self) -> u64 {
        self.mean_sync_us
    }

    /// Returns the batch of the running sync if that ends within `timeout`.
    pub fn wait_for_sync(&mut self, timeout: Duration) -> Option<SyncedBatch> {
        let (batch, duration_us) = self.synced_batches.recv_timeout(timeout).ok()?;
        self.is_syncing = false;
        self.mean_sync_us =
            (self.mean_sync_us * (MEAN_SYNC_COUNT - 1) + duration_us) / MEAN_SYNC_COUNT;
        Some(batch)
    }
}
