//! Markers that another continuation of the log has written.

use epochkv_consensus::BootId;
use epochkv_control::{ClusterVersion, NodeInfo};
use epochkv_node::{NodeConfig, Time, open_node};
use epochkv_storage::MemoryFileSystem;

use crate::{CREATED_AT_MS, Process, create_node_info, create_put};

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
