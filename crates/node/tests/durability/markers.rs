//! Markers that another continuation of the log has written, and the position files that expose a rollback after a reboot.

use epochkv_consensus::BootId;
use epochkv_control::{ClusterVersion, NodeInfo};
use epochkv_node::{NodeConfig, PositionFiles, Time, open_node, open_node_with_position_files};
use epochkv_storage::{Caching, FileHandle, FileSystem, MemoryFileSystem};

use super::{CREATED_AT_MS, Process, create_node_info, create_put};

fn write_values(mut process: Process, write_count: u64) {
    (0..write_count).for_each(|number| drop(process.run_step([create_put(number)])));
}

#[test]
fn right_volume_is_not_rejected_after_an_older_copy_has_outgrown_it() {
    let data = MemoryFileSystem::new();
    let process = Process::initialize(&data, &MemoryFileSystem::new());
    let older_copy = data.create_deep_copy();
    let oldest_copy = data.create_deep_copy();
    write_values(process, 3);

    let marker = MemoryFileSystem::new();
    (2..20).for_each(|boot| write_values(Process::start(boot, &older_copy, &marker), 1));
    assert_eq!(Process::start(20, &oldest_copy, &marker).get_counter("boot_rolled_back"), 1);
    assert_eq!(Process::start(21, &data, &marker).get_counter("boot_unverified"), 1);
}

#[test]
fn right_volume_is_not_rejected_after_a_second_reboot_on_a_rejected_copy() {
    let data = MemoryFileSystem::new();
    let process = Process::initialize(&data, &MemoryFileSystem::new());
    let older_copy = data.create_deep_copy();
    write_values(process, 3);

    let marker = MemoryFileSystem::new();
    let mut process = Process::start(2, &older_copy, &marker);
    process.node.confirm_directory(BootId(2), true).unwrap();
    write_values(process, 1);
    (3..20).for_each(|boot| write_values(Process::start(boot, &older_copy, &marker), 1));

    let marker = MemoryFileSystem::new();
    write_values(Process::start(20, &older_copy, &marker), 1);
    assert_eq!(Process::start(21, &data, &marker).get_counter("boot_unverified"), 1);
}

#[test]
fn copy_of_the_cluster_does_not_reject_the_original() {
    for (cluster_name, peer_address, previous_name, expected_event) in [
        ("copy", "host:1", "other-path", "boot_unverified"),
        ("cluster", "host:9", "other-path", "boot_unverified"),
        ("cluster", "host:1", "other-path", "boot_rolled_back"),
        ("cluster", "host:9", "marker", "boot_rolled_back"),
    ] {
        let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
        Process::initialize(&data, &marker);
        let config = NodeConfig {
            cluster_name: cluster_name.into(),
            info: NodeInfo { peer_address: peer_address.into(), ..create_node_info() },
            seeds: Vec::new(),
            settings: Default::default(),
            supported_version: ClusterVersion::LATEST,
        };
        let now = Time { monotonic_us: 1, wall_ms: CREATED_AT_MS };
        let location = (marker.clone(), previous_name, "kernel");
        let (node, storage, worker) =
            open_node(config, BootId(2), data.create_deep_copy(), location, now).unwrap();
        write_values(Process { node, storage, worker, now }, 3);

        let event_count = Process::start(3, &data, &marker).get_counter(expected_event);
        assert_eq!(event_count, 1, "{cluster_name} at {peer_address} with {previous_name}");
    }
}

/// An expected failure: no peer and no operator has proved the rollback, so the copy looks like the right log.
#[test]
#[should_panic(expected = "the right volume is rejected")]
fn right_volume_is_not_rejected_after_a_second_reboot_on_an_undetected_copy() {
    let data = MemoryFileSystem::new();
    let process = Process::initialize(&data, &MemoryFileSystem::new());
    let older_copy = data.create_deep_copy();
    write_values(process, 3);

    let marker = MemoryFileSystem::new();
    (2..20).for_each(|boot| write_values(Process::start(boot, &older_copy, &marker), 1));
    let marker = MemoryFileSystem::new();
    write_values(Process::start(20, &older_copy, &marker), 1);
    let rollback_count = Process::start(21, &data, &marker).get_counter("boot_rolled_back");
    assert_eq!(rollback_count, 0, "the right volume is rejected");
}

/// Starts a node of `cluster_name` without a marker, as after a reboot.
fn start_named_process(
    cluster_name: &str,
    boot: u64,
    data: &MemoryFileSystem,
    state: &MemoryFileSystem,
) -> Process {
    let config = NodeConfig {
        cluster_name: cluster_name.into(),
        info: create_node_info(),
        seeds: Vec::new(),
        settings: Default::default(),
        supported_version: ClusterVersion::LATEST,
    };
    let now = Time { monotonic_us: 1, wall_ms: CREATED_AT_MS };
    let marker = (MemoryFileSystem::new(), "marker", "kernel");
    let directories = vec![(state.clone(), "state".into())];
    let files = PositionFiles { directories, name_prefix: "position-".into() };
    let (node, storage, worker) = open_node_with_position_files(
        config,
        BootId(boot),
        data.clone(),
        marker,
        files,
        now,
        |_| {},
    )
    .unwrap();
    Process { node, storage, worker, now }
}

fn start_process(boot: u64, data: &MemoryFileSystem, state: &MemoryFileSystem) -> Process {
    start_named_process("cluster", boot, data, state)
}

/// Returns the data directory, the state directory and the process of a new cluster.
fn create_cluster() -> (MemoryFileSystem, MemoryFileSystem, Process) {
    let (data, state) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let process = start_process(1, &data, &state).apply_genesis();
    (data, state, process)
}

fn write_batches(process: &mut Process) {
    (0..3).for_each(|number| drop(process.run_step([create_put(number)])));
}

/// Returns whether a start on a copy of `data` finds a rollback. Otherwise the copy must be unverified.
fn is_rolled_back(data: &MemoryFileSystem, state: &MemoryFileSystem) -> bool {
    let process = start_process(99, &data.create_deep_copy(), state);
    let rollback_count = process.get_counter("boot_rolled_back");
    assert_eq!(rollback_count + process.get_counter("boot_unverified"), 1);
    rollback_count == 1
}

#[test]
fn copy_from_before_the_last_update_is_rejected_after_a_power_loss() {
    let (data, state, mut process) = create_cluster();
    let older_copy = data.create_deep_copy();
    write_batches(&mut process);
    process.storage.get_position_recorder().update_files();
    data.lose_power(1);
    state.lose_power(1);
    assert!(is_rolled_back(&older_copy, &state));
    assert!(!is_rolled_back(&data, &state));
    assert!(!is_rolled_back(&older_copy, &MemoryFileSystem::new()));
}

#[test]
fn copy_from_before_a_reboot_is_rejected_after_the_first_sync() {
    let (data, state, _) = create_cluster();
    let older_copy = data.create_deep_copy();
    let mut process = start_process(2, &data, &state);
    process.storage.get_position_recorder().update_files();
    assert!(!is_rolled_back(&older_copy, &state));
    process.run_step([]);
    assert!(is_rolled_back(&older_copy, &state));
    assert!(!is_rolled_back(&data, &state));
}

#[test]
fn right_volume_is_not_rejected_after_reboots_on_other_directories() {
    let (data, state, mut process) = create_cluster();
    let rejected_copy = data.create_deep_copy();
    write_batches(&mut process);
    process.storage.get_position_recorder().update_files();
    let undetected_copy = data.create_deep_copy();
    write_batches(&mut process);
    let other_directories = [rejected_copy, undetected_copy, MemoryFileSystem::new()];
    for (boot, directory) in (2..60).zip(other_directories.iter().cycle()) {
        let mut process = start_process(boot, directory, &state);
        write_batches(&mut process);
        process.storage.get_position_recorder().update_files();
        assert!(!is_rolled_back(&data, &state), "boot {boot}");
    }
}

#[test]
fn copy_of_the_cluster_with_another_name_does_not_reject_the_original() {
    let (data, state, _) = create_cluster();
    write_batches(&mut start_named_process("copy", 2, &data.create_deep_copy(), &state));
    assert!(!is_rolled_back(&data, &state));
}

#[test]
fn failed_state_directory_does_not_stop_the_node() {
    let (data, state) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    state.fail_after(Some(0));
    write_batches(&mut start_process(1, &data, &state).apply_genesis());
    assert!(!is_rolled_back(&data, &state));
    state.fail_after(None);
    assert!(state.list_files().unwrap().is_empty());
}

/// The marker's volume moves from a machine that keeps running to one that loses power, and back.
#[test]
fn copy_is_not_trusted_on_the_machine_that_the_marker_has_left() {
    for (seed, has_stop_record) in (0..32).zip([false, true].into_iter().cycle()) {
        let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
        let process = Process::initialize(&data, &marker);
        let config = NodeConfig {
            cluster_name: "cluster".into(),
            supported_version: epochkv_control::ClusterVersion::LATEST,
            info: create_node_info(),
            seeds: Vec::new(),
            settings: Default::default(),
        };
        let now = process.now;
        if has_stop_record {
            process.storage.write_stop_record().unwrap();
        }
        // The volume is unmounted.
        for name in marker.list_files().unwrap() {
            marker.open_file(&name, Caching::Buffered).unwrap().sync_data().unwrap();
        }
        marker.sync_directory().unwrap();
        let older_copy = data.create_deep_copy();

        let location = (marker.clone(), "marker", "other-kernel");
        let (node, storage, worker) = open_node(config, BootId(2), data, location, now).unwrap();
        let mut process = Process { node, storage, worker, now };
        assert_eq!(process.get_counter("boot_trusted"), u64::from(has_stop_record));
        (1..=3).for_each(|number| drop(process.run_step([create_put(number)])));
        marker.lose_power(seed);

        let process = Process::start(3, &older_copy, &marker);
        assert_eq!(process.get_counter("boot_trusted"), 0, "seed {seed}");
    }
}
