//! Snapshot files and the marker.

use epochkv_storage::{
    Caching, FileHandle, FileSystem, MarkedPosition, Marker, MemoryFileSystem, OsFileSystem,
    SnapshotHeader, Snapshots, StorageError,
};

type Snapshot = (u64, Vec<Vec<u8>>);

fn create_snapshot(position: u64, chunk_size: usize) -> Snapshot {
    let sizes = [chunk_size, 0, 3, chunk_size / 3];
    (position, sizes.map(|size| vec![position as u8; size]).into())
}

fn write_snapshot(
    disk: &impl FileSystem,
    id: u64,
    snapshot: &Snapshot,
) -> Result<(), StorageError> {
    let header = SnapshotHeader { position: snapshot.0, ..Default::default() };
    Snapshots::new(disk.clone()).write(header, [(id, snapshot.1.clone())])
}

fn read_snapshot(disk: &impl FileSystem, id: u64) -> Result<Snapshot, StorageError> {
    let (header, chunks) = Snapshots::new(disk.clone()).read(id)?;
    Ok((header.position, chunks.collect::<Result<_, _>>()?))
}

#[test]
fn a_crash_leaves_the_old_or_the_new_snapshot() {
    let (old, new) = (create_snapshot(1, 500), create_snapshot(2, 40_000));
    let survives_until = |operation_count| {
        let disk = MemoryFileSystem::new();
        write_snapshot(&disk, 7, &old).unwrap();
        disk.fail_after(Some(operation_count));
        write_snapshot(&disk, 7, &new).is_ok()
    };
    // Every operation of the write is a crash point, and so is its end.
    let crash_point_count = (0..).find(|&count| survives_until(count)).unwrap() + 1;
    let mut outcome_counts = [0, 0];
    for seed in 0..200 * crash_point_count {
        let disk = MemoryFileSystem::new();
        write_snapshot(&disk, 7, &old).unwrap();
        disk.fail_after(Some(seed % crash_point_count));
        let is_written = write_snapshot(&disk, 7, &new).is_ok();
        disk.lose_power(seed);
        let recovered = read_snapshot(&disk, 7).unwrap();
        assert!(recovered == new || (recovered == old && !is_written), "seed {seed}");
        Snapshots::new(disk.clone()).remove_temporary_files().unwrap();
        assert_eq!(disk.list_files().unwrap(), ["7.snapshot"], "seed {seed}");
        outcome_counts[usize::from(recovered == new)] += 1;
        write_snapshot(&disk, 8, &old).unwrap();
        assert!(read_snapshot(&disk, 7).unwrap() == recovered, "seed {seed}");
        assert!(read_snapshot(&disk, 8).unwrap() == old, "seed {seed}");
    }
    assert!(outcome_counts.iter().all(|&count| count > 100), "{outcome_counts:?}");
}

#[test]
fn a_full_disk_keeps_the_old_snapshot_and_frees_the_partial_file() {
    let disk = MemoryFileSystem::new();
    let old = create_snapshot(1, 500);
    write_snapshot(&disk, 7, &old).unwrap();
    let used_size = disk.get_used_size();
    disk.set_capacity(30_000);
    assert!(write_snapshot(&disk, 7, &create_snapshot(2, 40_000)).unwrap_err().is_disk_full());
    assert_eq!(read_snapshot(&disk, 7).unwrap(), old);
    assert_eq!(disk.get_used_size(), used_size);
}

#[test]
fn every_flipped_bit_is_damage() {
    let original = MemoryFileSystem::new();
    write_snapshot(&original, 7, &create_snapshot(1, 60)).unwrap();
    for seed in 0..3000 {
        let disk = original.create_deep_copy();
        disk.corrupt(seed).unwrap();
        assert!(read_snapshot(&disk, 7).unwrap_err().is_damage(), "seed {seed}");
    }
}

#[test]
fn a_truncated_or_misnamed_snapshot_is_damage() {
    let disk = MemoryFileSystem::new();
    write_snapshot(&disk, 7, &create_snapshot(1, 60)).unwrap();
    let mut content = [0; 64 + 5 * 12 + 83];
    disk.open_file("7.snapshot", Caching::Buffered).unwrap().read_at(0, &mut content).unwrap();
    for size in 0..=content.len() {
        let copy = MemoryFileSystem::new();
        let mut file = copy.create_file("7.snapshot", Caching::Buffered).unwrap();
        file.write_at(0, &content[..size]).unwrap();
        let is_damaged = read_snapshot(&copy, 7).is_err_and(|error| error.is_damage());
        assert_eq!(is_damaged, size < content.len());
    }
    disk.rename_file("7.snapshot", "8.snapshot").unwrap();
    assert!(read_snapshot(&disk, 8).unwrap_err().is_damage());
}

#[test]
fn a_real_directory_lists_reads_verifies_and_sets_aside_snapshots() {
    let directory = tempfile::tempdir().unwrap();
    let disk = OsFileSystem::open(directory.path()).unwrap();
    let snapshot = create_snapshot(9, 2_500_001);
    for id in [10, 2, u64::MAX] {
        write_snapshot(&disk, id, &snapshot).unwrap();
    }
    let snapshots = Snapshots::new(disk.clone());
    assert_eq!(snapshots.list().unwrap(), [2, 10, u64::MAX]);
    assert!(read_snapshot(&disk, 10).unwrap() == snapshot);
    let header = SnapshotHeader { position: 9, ..Default::default() };
    assert!(snapshots.verify(10, header).unwrap() > 2_500_001);
    assert!(
        snapshots.verify(10, SnapshotHeader { position: 8, ..header }).unwrap_err().is_damage()
    );
    epochkv_storage::set_aside_snapshots(&disk, &[10], 0xab).unwrap();
    assert_eq!(snapshots.list().unwrap(), [2, u64::MAX]);
    let names = epochkv_storage::list_set_aside_files(&disk).unwrap();
    assert_eq!(names, ["10.snapshot.damaged-00000000000000ab"]);
    epochkv_storage::remove_set_aside_files(&disk).unwrap();
    assert_eq!(disk.list_files().unwrap().len(), 2);
}

#[test]
fn the_chunks_after_a_damaged_one_are_read() {
    // The checksum and the content of the first record.
    for offset in [64 + 8, 64 + 12] {
        let (disk, snapshot) = (MemoryFileSystem::new(), create_snapshot(1, 60));
        write_snapshot(&disk, 7, &snapshot).unwrap();
        let mut file = disk.open_file("7.snapshot", Caching::Buffered).unwrap();
        file.write_at(offset, &[0xff; 4]).unwrap();
        let (_, mut chunks) = Snapshots::new(disk).read(7).unwrap();
        assert!(chunks.next().unwrap().unwrap_err().is_damage());
        assert_eq!(chunks.map(Result::unwrap).collect::<Vec<_>>(), snapshot.1[1..]);
    }
}

#[test]
fn a_marker_counts_only_in_its_kernel_boot() {
    let disk = MemoryFileSystem::new();
    let mut marker = Marker::create(&disk, "node-1", "boot-a").unwrap();
    assert_eq!(Marker::read(&disk, "node-1", "boot-a"), None);
    let expected = MarkedPosition { log_id: 7, position: 42, fork_position: 5, writer_hashes: 9 };
    marker.write(MarkedPosition { position: 41, ..expected }).unwrap();
    marker.write(expected).unwrap();
    let read_position = |name, boot_id| Marker::read(&disk, name, boot_id);
    assert_eq!(read_position("node-1", "boot-b"), None);
    assert_eq!(read_position("node-2", "boot-a"), None);
    assert_eq!(read_position("node-1", "boot-a"), Some(expected));
    disk.corrupt(1).unwrap();
    assert_eq!(read_position("node-1", "boot-a"), None);
}

#[test]
fn stop_record_counts_under_another_kernel_until_it_is_erased() {
    let marked = MarkedPosition { log_id: 7, position: 42, ..Default::default() };
    // The operation count places a crash of the first reopening process before each of its file operations.
    for (seed, operation_count) in (0..64).zip((0..7).cycle()) {
        let disk = MemoryFileSystem::new();
        let mut marker = Marker::create(&disk, "node-1", "boot-a").unwrap();
        marker.write(marked).unwrap();
        marker.write_stop_record(marked).unwrap();
        disk.sync_directory().unwrap();
        disk.lose_power(seed);
        assert_eq!(Marker::read(&disk, "node-1", "boot-b"), Some(marked), "seed {seed}");

        let erase_records = || Marker::create(&disk, "node-1", "boot-b")?.erase_foreign_records();
        disk.fail_after(Some(operation_count));
        drop(erase_records());
        disk.fail_after(None);
        erase_records().unwrap();
        disk.lose_power(seed);
        assert_eq!(Marker::read(&disk, "node-1", "boot-c"), None, "seed {seed}");
    }
}
