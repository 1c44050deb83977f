//! The input that a node takes while a batch is being synced.

use std::time::Duration;

use epochkv_storage::MemoryFileSystem;

use super::{Process, create_put};

#[test]
fn node_stops_its_input_after_one_second_of_a_sync_and_not_of_a_batch() {
    let mut process = Process::initialize(&MemoryFileSystem::new(), &MemoryFileSystem::new());
    (0..100).for_each(|_| drop(process.run_step([])));
    process.node.handle_request(1, create_put(1));
    let _unsynced_batch = process.node.flush().batch.expect("the write has a log record");
    process.now.monotonic_us += 1_500_000;
    process.node.set_time(process.now);
    for (sync_age_ms, expected) in [(999, false), (1_000, true)] {
        process.node.set_max_sync_age(Duration::from_millis(sync_age_ms));
        assert_eq!(process.node.must_wait_for_sync(), expected, "sync_age_ms {sync_age_ms}");
    }
}
