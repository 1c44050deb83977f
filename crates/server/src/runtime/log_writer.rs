//! Syncs the write-ahead log on a thread of its own, so that a slow disk delays this node's votes and nothing else.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use epochkv_node::{Batch, Storage, SyncedBatch};
use epochkv_storage::OsFileSystem;

use super::NodeHandle;
use super::clock::get_monotonic_us;
use crate::ServerError;

/// The core loop's end of the log thread.
pub struct LogWriter {
    batches: Sender<Batch>,
    synced_batches: Receiver<SyncedBatch>,
    is_syncing: bool,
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
                handle.get_request_metrics().record_sync(get_monotonic_us() - start_us);
                // The core thread reports its own end.
                let _ = synced_sender.send(synced);
                handle.notify_event();
            }
            Ok(())
        };
        (Self { batches, synced_batches, is_syncing: false }, sync_batches)
    }

    /// Starts the sync of `batch`. The log thread reports its own failure.
    pub fn start_sync(&mut self, batch: Batch) {
        self.is_syncing = true;
        let _ = self.batches.send(batch);
    }

    pub fn is_syncing(&self) -> bool {
        self.is_syncing
    }

    /// Returns the batch of the running sync if that ends within `timeout`.
    pub fn wait_for_sync(&mut self, timeout: Duration) -> Option<SyncedBatch> {
        let batch = self.synced_batches.recv_timeout(timeout).ok()?;
        self.is_syncing = false;
        Some(batch)
    }
}
