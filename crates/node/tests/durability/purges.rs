//! A node that tombstones have filled.

use epochkv_control::ClusterVersion;
use epochkv_kv::RestoredRecord;
use epochkv_node::Refusal;

use super::*;

/// No request record and no later write makes the range propose a horizon.
#[test]
fn tombstones_of_the_current_horizon_are_purged_after_a_restart() {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let start_process = |boot| {
        let settings = Settings { max_data_bytes: 1 << 20, ..Default::default() };
        Process::try_start_with_settings(boot, &data, &marker, settings, ClusterVersion::LATEST)
            .unwrap()
    };
    let create_tombstone = |version: u64| {
        let operation = Operation::Restore(Box::new(RestoredRecord::Key { value: None, version }));
        let key = format!("{version:04000}").into();
        Request::Write(Command { key, request_id: "restore".into(), operation })
    };
    let mut process = start_process(1).apply_genesis();
    let is_full = (1..=400).any(|version| {
        let responses = process.run_step([create_tombstone(version)]).responses;
        responses
            .iter()
            .any(|(_, response)| matches!(response, Response::Refused(Refusal::Full { .. })))
    });
    assert!(is_full);
    assert_eq!(process.get_counter("tombstones_purged"), 0);
    drop(process);

    let mut process = start_process(2);
    for _ in 0..40_000_000 / STEP_US {
        process.run_step([]);
    }
    assert_eq!(process.get_counter("tombstones_purged"), 1);
}
