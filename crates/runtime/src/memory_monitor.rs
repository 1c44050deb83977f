//! Watches the resident memory of the process.

use epochkv_node::Node;
use epochkv_platform::machine;

const CHECK_INTERVAL_US: u64 = 500_000;
/// The limit of a control group can change while the process runs, and reading it takes several files.
const LIMIT_INTERVAL_US: u64 = 10_000_000;

/// Reports the resident memory, so that the node stops growing before the kernel ends it.
#[derive(Default)]
pub struct MemoryMonitor {
    limit_bytes: u64,
    next_check_us: u64,
    next_limit_us: u64,
}

impl MemoryMonitor {
    /// Tells `node` the resident memory and its limit, if a check is due.
    pub fn check_memory(&mut self, now_us: u64, node: &mut Node) {
        if now_us < self.next_check_us {
            return;
        }
        self.next_check_us = now_us + CHECK_INTERVAL_US;
        if now_us >= self.next_limit_us {
            self.next_limit_us = now_us + LIMIT_INTERVAL_US;
            self.limit_bytes = machine::read_memory_limit();
        }
        if let Some(resident_bytes) = machine::read_resident_bytes() {
            node.record_resident_memory(resident_bytes, self.limit_bytes);
        }
    }
}
