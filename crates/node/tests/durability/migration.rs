//! Directories of cluster version 3. `recorded_files.rs` has those that the earlier releases really wrote.

use epochkv_consensus::{BootId, DiskTrust};
use epochkv_control::ClusterVersion;
use epochkv_storage::{Caching, FileSystem, Log, MemoryFileSystem, read_log};

use super::{CREATED_AT_MS, Process, create_put};

/// Returns a directory of version 3 whose last frame has a write, and writes its `marker`.
pub fn create_version_3_directory(marker: &MemoryFileSystem) -> MemoryFileSystem {
    /// The start of a metadata record of the first boot: the variant, the version, the node ID and the log ID.
    const METADATA_PREFIX: [u8; 4] = [1, 4, 1, 1];
    let (source, data) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process = Process::start_at(ClusterVersion::V4, 1, &source, marker);
    process = process.apply_genesis_at(ClusterVersion::V3);
    process.run_step([create_put(1)]);
    let mut log = Log::open(data.clone()).unwrap().0;
    for (position, mut batch) in read_log(&source).unwrap().map(Result::unwrap) {
        while let Some(index) = batch.windows(4).position(|bytes| bytes == METADATA_PREFIX) {
            batch[index + 1] = 3;
        }
        log.append(position, &batch).unwrap();
        log.sync().unwrap();
    }
    data
}

fn sync_first_batch(process: &mut Process) {
    process.storage.persist_batch(process.node.flush().batch.unwrap()).unwrap();
}

#[test]
fn directory_with_a_matching_marker_stays_trusted() {
    let marker = MemoryFileSystem::new();
    let process = Process::start(2, &create_version_3_directory(&marker), &marker);
    assert_eq!(process.node.get_cluster_version(), ClusterVersion::V4);
    assert_eq!(process.get_counter("boot_trusted"), 1);
    assert_eq!(process.get_counter("log_frame_dropped"), 0);
}

#[test]
fn side_files_stay_until_the_migrated_metadata_is_synced() {
    let names = ["dropped-frame-0000000000000009", "boot-start-0000000000000009-1"];
    let marker = MemoryFileSystem::new();
    let data = create_version_3_directory(&marker);
    names.iter().for_each(|name| drop(data.create_file(name, Caching::Buffered).unwrap()));
    // Boot 2 ends before its first batch.
    for (boot, expected_count) in [(2, 2), (3, 2), (4, 0), (5, 0)] {
        let mut process = Process::start(boot, &data, &marker);
        assert_eq!(process.get_counter("log_frame_dropped"), 1, "boot {boot}");
        let files = data.list_files().unwrap();
        let count = files.iter().filter(|name| names.contains(&name.as_str())).count();
        assert_eq!(count, expected_count, "boot {boot}");
        if boot > 2 {
            sync_first_batch(&mut process);
        }
    }
}

#[test]
fn log_without_a_marker_counts_as_having_dropped_a_frame_after_a_restart_too() {
    let data = create_version_3_directory(&MemoryFileSystem::new());
    let marker = MemoryFileSystem::new();
    sync_first_batch(&mut Process::start(2, &data, &marker));
    let mut process = Process::start(3, &data, &marker);
    process.node.confirm_directory(BootId(3), false).unwrap();
    assert_eq!(process.node.get_replica_statuses()[0].trust, DiskTrust::Unverified);
}

#[test]
fn migrated_node_lacks_the_earlier_clock_jumps() {
    let marker = MemoryFileSystem::new();
    let mut process = Process::start(2, &create_version_3_directory(&marker), &marker);
    process.now.wall_ms += 3_600_000;
    for _ in 0..1_000 {
        process.run_step([]);
    }
    let status = process.node.get_status();
    assert_eq!(status.cluster_version, ClusterVersion::LATEST);
    let since_s = status.clock_jumps_since_s;
    assert!(since_s >= Some((CREATED_AT_MS / 1000) as u32 + 3_600), "{since_s:?}");
}

#[test]
fn frame_below_version_4_is_refused_unless_its_sender_has_no_cluster() {
    let mut process = Process::initialize(&MemoryFileSystem::new(), &MemoryFileSystem::new());
    // A clock probe of node 2, after the version and the optional cluster ID.
    let mut handle_probe =
        |prefix: &[u8]| process.node.handle_frame(&[prefix, &[2, 1, 5, 5]].concat());
    for version in 1..=3 {
        let error = handle_probe(&[version, 1, 1]).unwrap_err().to_string();
        assert!(
            error.contains(&format!("version {version}, and this node supports 4 to 6")),
            "{error}"
        );
    }
    handle_probe(&[4, 1, 1]).unwrap();
    handle_probe(&[1, 0]).unwrap();
}
