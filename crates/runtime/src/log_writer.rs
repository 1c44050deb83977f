//! Syncs the write-ahead log on a thread of its own, so that a slow disk delays this node's votes and nothing else.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use epochkv_node::{Batch, Storage, SyncedBatch};
use epochkv_platform::clock::get_monotonic_us;
use epochkv_storage::{OsFileSystem, StorageError};

use super::NodeHandle;
use crate::ServerError;

/// The count of syncs over which their duration is averaged.
const MEAN_SYNC_COUNT: u64 = 8;

/// The log thread's storage. It is absent after a failed sync and after the stop record, and no batch is synced then.
#[derive(Clone)]
pub struct SharedStorage(Arc<Mutex<Option<Storage<OsFileSystem>>>>);

impl SharedStorage {
    pub fn new(storage: Storage<OsFileSystem>) -> Self {
        Self(Arc::new(Mutex::new(Some(storage))))
    }

    /// Returns `None` if the storage is absent.
    fn persist_batch(&self, batch: Batch) -> Result<Option<SyncedBatch>, StorageError> {
        let Ok(mut storage) = self.0.lock() else { return Ok(None) };
        let result = storage.as_mut().map(|storage| storage.persist_batch(batch)).transpose();
        result.inspect_err(|_| *storage = None)
    }

    /// Waits for the running sync, ends the log, and writes the marker's stop record.
    pub fn write_stop_record(&self) {
        let storage = self.0.lock().ok().and_then(|mut storage| storage.take());
        match storage.map(Storage::write_stop_record) {
            Some(Ok(())) => tracing::info!("the marker now counts after a reboot"),
            Some(Err(error)) => {
                tracing::warn!(%error, "the marker's stop record cannot be written, so a reboot makes the node unverified")
            }
            None => {}
        }
    }
}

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
        storage: SharedStorage,
        handle: NodeHandle,
    ) -> (Self, impl FnOnce() -> Result<(), ServerError>) {
        let (batches, batch_receiver) = mpsc::channel();
        let (synced_sender, synced_batches) = mpsc::channel();
        let sync_batches = move || {
            for batch in batch_receiver {
                let start_us = get_monotonic_us();
                let Some(synced) = storage.persist_batch(batch)? else { break };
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
