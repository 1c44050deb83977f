//! The time since which a directory holds every jump of the clocks.

use epochkv_control::ClusterVersion;
use epochkv_storage::MemoryFileSystem;

use super::{CREATED_AT_MS, Process};

#[test]
fn upgraded_node_lacks_the_clock_jumps_before_the_rise() {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    Process::start_at(ClusterVersion::V3, 1, &data, &marker).apply_genesis_at(ClusterVersion::V3);
    let mut process = Process::start(2, &data, &marker);
    for _ in 0..1_000 {
        process.run_step([]);
    }
    let status = process.node.get_status();
    assert_eq!(status.cluster_version, ClusterVersion::LATEST);
    let since_s = status.clock_jumps_since_s;
    assert!(since_s >= Some((CREATED_AT_MS / 1000) as u32), "{since_s:?}");
}
