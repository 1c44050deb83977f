//! Decides when a checkpoint is worth its writes, which bounds the size of the data directory and the time of a restart.

use epochkv_consensus::NodeId;
use epochkv_kv::MemoryUse;

/// A smaller log is not worth a checkpoint, however little data the node holds.
pub(super) const MIN_LIMIT_BYTES: u64 = 32 << 20;
/// On a full disk, deletes that free less than the log's limit cause a checkpoint at this interval, from this size on.
const RECLAIM_INTERVAL_US: u64 = 10_000_000;
const MIN_RECLAIMED_BYTES: u64 = 256 << 10;

/// Compares what a checkpoint would free with a limit that follows the data.
#[derive(Debug, Default)]
pub(super) struct CheckpointTrigger {
    limit_bytes: u64,
    stored_bytes: u64,
    /// The most that the replicas have held since the last checkpoint started. Their files may be that large.
    peak_stored_bytes: u64,
    is_disk_full: bool,
    is_requested: bool,
    next_reclaim_us: u64,
}

impl CheckpointTrigger {
    /// Takes the `memory` of the replicas and the state of the disk.
    pub fn record_state(&mut self, memory: MemoryUse, is_disk_full: bool, max_log_bytes: u64) {
        // Replaying the log then costs as much as loading the data twice.
        let limit_bytes = if is_disk_full { 0 } else { 2 * memory.stored_bytes };
        self.limit_bytes = limit_bytes.max(MIN_LIMIT_BYTES).min(max_log_bytes);
        self.stored_bytes = memory.stored_bytes;
        self.peak_stored_bytes = self.peak_stored_bytes.max(memory.stored_bytes);
        // The log may have unused files, and the snapshots may hold keys that were deleted before the start.
        self.is_requested |= is_disk_full && !self.is_disk_full;
        self.is_disk_full = is_disk_full;
    }

    /// Makes a checkpoint due, whatever it would free.
    pub fn request_checkpoint(&mut self) {
        self.is_requested = true;
    }

    /// Returns the size that the log of `node` reaches before a checkpoint.
    pub fn get_limit_bytes(&self, node: NodeId) -> u64 {
        // Nodes that share a disk fill their logs at the same rate, so each takes a different limit.
        (self.limit_bytes - self.limit_bytes / 32 * u64::from(node.0 % 16)).max(1)
    }

    /// Returns whether `node`, whose log has `log_bytes`, must start a checkpoint now. The obsolete bytes of
    /// its snapshot files exceed their limit by `excess_bytes`, which is normal up to the increments of one checkpoint.
    pub fn take_due_checkpoint(
        &mut self,
        log_bytes: u64,
        excess_bytes: u64,
        node: NodeId,
        now_us: u64,
    ) -> bool {
        let deleted_bytes = (self.peak_stored_bytes - self.stored_bytes).max(excess_bytes / 4);
        let is_due = std::mem::take(&mut self.is_requested)
            || log_bytes.max(deleted_bytes) > self.get_limit_bytes(node)
            || (self.is_disk_full
                && deleted_bytes >= MIN_RECLAIMED_BYTES
                && now_us >= self.next_reclaim_us);
        if is_due {
            self.next_reclaim_us = now_us + RECLAIM_INTERVAL_US;
            self.peak_stored_bytes = self.stored_bytes;
        }
        is_due
    }
}
