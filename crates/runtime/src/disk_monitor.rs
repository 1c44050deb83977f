//! Watches the free space of the data directory's file system.

use std::path::PathBuf;

use epochkv_node::Node;
use epochkv_platform::machine;

const CHECK_INTERVAL_US: u64 = 500_000;

/// Reports a full disk early, so that the log and the snapshots still have room for deletes.
pub struct DiskMonitor {
    directory: PathBuf,
    min_free_bytes: u64,
    next_check_us: u64,
    is_full: bool,
}

impl DiskMonitor {
    pub fn new(directory: PathBuf, min_free_bytes: u64) -> Self {
        Self { directory, min_free_bytes, next_check_us: 0, is_full: false }
    }

    /// Tells `node` the free space, if a check is due.
    pub fn check_space(&mut self, now_us: u64, node: &mut Node) {
        if now_us < self.next_check_us {
            return;
        }
        self.next_check_us = now_us + CHECK_INTERVAL_US;
        let Ok(free_bytes) = machine::get_free_disk_bytes(&self.directory) else { return };
        node.record_free_disk_space(free_bytes);
        node.record_disk_headroom(free_bytes.saturating_sub(self.min_free_bytes));
        if let Some(is_full) = self.record_free_space(free_bytes) {
            node.set_disk_full(is_full);
        }
    }

    /// Returns whether the disk is full, if that has changed.
    fn record_free_space(&mut self, free_bytes: u64) -> Option<bool> {
        let min_free_disk_bytes = self.min_free_bytes;
        if !self.is_full && free_bytes < min_free_disk_bytes {
            tracing::warn!(free_bytes, min_free_disk_bytes, "the disk is full; refusing growth");
        } else if self.is_full && free_bytes / 11 >= min_free_disk_bytes / 10 {
            // The margin of 10% keeps each temporary file from changing the state.
            tracing::info!(free_bytes, min_free_disk_bytes, "the disk has free space again");
        } else {
            return None;
        }
        self.is_full = !self.is_full;
        Some(self.is_full)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_state_ends_only_above_the_margin() {
        let mut monitor = DiskMonitor::new(PathBuf::new(), 1_000);
        let changes =
            [1_000, 999, 500, 1_050, 1_100, 1_000].map(|size| monitor.record_free_space(size));
        assert_eq!(changes, [None, Some(true), None, None, Some(false), None]);
    }
}
