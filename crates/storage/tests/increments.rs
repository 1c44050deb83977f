//! Increments of snapshot files.

use epochkv_storage::{
    Caching, FileHandle, FileSystem, MemoryFileSystem, OsFileSystem, ReadFault, SnapshotHeader,
    Snapshots, StorageError,
};

const ID: u64 = 7;
const NAME: &str = "7.snapshot";

/// The position and the chunks of a file.
type Snapshot = (u64, Vec<Vec<u8>>);

fn create_header(position: u64) -> SnapshotHeader {
    SnapshotHeader { position, node: 1, boot: position, cluster_id: 2, cluster_version: 5 }
}

fn create_chunks(position: u64) -> Vec<Vec<u8>> {
    [300, 0, 3].map(|size| vec![position as u8; size]).into()
}

fn create_snapshot(last_position: u64) -> Snapshot {
    (last_position, (1..=last_position).flat_map(create_chunks).collect())
}

/// Writes a base at position 1, and an increment at each further position up to `last_position`.
fn write_snapshot(disk: &impl FileSystem, last_position: u64) {
    Snapshots::new(disk.clone()).write(create_header(1), [(ID, create_chunks(1))]).unwrap();
    (2..=last_position).for_each(|position| assert!(try_append(disk, position)));
}

fn try_append(disk: &impl FileSystem, position: u64) -> bool {
    let (mut snapshots, header) = (Snapshots::new(disk.clone()), create_header(position));
    (snapshots.find_append_point(ID, create_header(position - 1), header))
        .is_some_and(|point| snapshots.append(header, [(point, create_chunks(position))]).is_ok())
}

fn read_snapshot(disk: &impl FileSystem) -> Result<Snapshot, StorageError> {
    let (header, chunks) = Snapshots::new(disk.clone()).read(ID)?;
    assert_eq!(header, create_header(header.position));
    Ok((header.position, chunks.collect::<Result<_, _>>()?))
}

fn read_file(disk: &MemoryFileSystem) -> Vec<u8> {
    let file = disk.open_file(NAME, Caching::Buffered).unwrap();
    let mut content = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

fn create_disk_with_file(content: &[u8]) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    disk.create_file(NAME, Caching::Buffered).unwrap().write_at(0, content).unwrap();
    disk
}

#[test]
fn increments_follow_the_base_in_a_real_directory() {
    let directory = tempfile::tempdir().unwrap();
    let disk = OsFileSystem::open_unlocked(directory.path()).unwrap();
    write_snapshot(&disk, 3);
    assert_eq!(read_snapshot(&disk).unwrap(), create_snapshot(3));
    let (_, mut chunks) = Snapshots::new(disk).read(ID).unwrap();
    assert_eq!(chunks.get_increment_count(), 2);
    chunks.select_section(1);
    assert_eq!(chunks.collect::<Result<Vec<_>, _>>().unwrap(), create_chunks(2));
}

#[test]
fn crash_leaves_the_previous_state_or_the_whole_increment() {
    let mut outcome_counts = [0, 0];
    for seed in 0..6_000 {
        let disk = MemoryFileSystem::new();
        write_snapshot(&disk, 2);
        disk.fail_after(Some(seed % 20));
        let is_appended = try_append(&disk, 3);
        disk.lose_power(seed);
        let recovered = read_snapshot(&disk).unwrap();
        let is_new = recovered == create_snapshot(3);
        assert!(is_new || (recovered == create_snapshot(2) && !is_appended), "seed {seed}");
        outcome_counts[usize::from(is_appended)] += 1;
    }
    assert!(outcome_counts.iter().all(|&count| count > 0), "{outcome_counts:?}");
}

#[test]
fn damage_gives_an_error_or_a_whole_state_with_its_own_position() {
    let disk = MemoryFileSystem::new();
    write_snapshot(&disk, 4);
    let content = read_file(&disk);
    let mut positions = std::collections::BTreeSet::new();
    for offset in 0..content.len() {
        let mut flipped = content.clone();
        flipped[offset] ^= 1;
        for damaged in [&flipped[..], &content[..offset]] {
            match read_snapshot(&create_disk_with_file(damaged)) {
                Ok(snapshot) => {
                    assert_eq!(snapshot, create_snapshot(snapshot.0), "offset {offset}");
                    positions.insert(snapshot.0);
                }
                Err(error) => assert!(error.is_damage(), "offset {offset}: {error}"),
            }
        }
    }
    assert_eq!(Vec::from_iter(positions), [1, 2, 3, 4]);
}

#[test]
fn increment_is_lost_only_with_both_copies_of_its_trailer_and_hides_no_later_one() {
    let disk = MemoryFileSystem::new();
    write_snapshot(&disk, 2);
    let end_offset = read_file(&disk).len();
    assert!(try_append(&disk, 3));
    let damage_trailers = |distances: &[usize]| {
        let mut content = read_file(&disk);
        distances.iter().for_each(|distance| content[end_offset - distance] ^= 1);
        create_disk_with_file(&content)
    };
    let distances = [1, MemoryFileSystem::SECTOR_SIZE + 1];
    for distance in distances {
        assert_eq!(read_snapshot(&damage_trailers(&[distance])).unwrap(), create_snapshot(3));
    }
    let (header, chunks) = Snapshots::new(damage_trailers(&distances)).read(ID).unwrap();
    assert_eq!(header, create_header(3));
    let [first, last] = [1, 3].map(|position| create_chunks(position).into_iter().map(Some));
    assert_eq!(
        Vec::from_iter(chunks.map(Result::ok)),
        Vec::from_iter(first.chain([None]).chain(last))
    );
}

#[test]
fn one_failed_read_hides_no_increment() {
    let disk = MemoryFileSystem::new();
    write_snapshot(&disk, 3);
    // The first read is that of the header, and the next three are those of the trailers.
    for skipped_count in 1..=3 {
        for fault in [ReadFault::Error, ReadFault::WrongBit(100)] {
            disk.inject_read_fault(skipped_count, fault);
            assert_eq!(read_snapshot(&disk).unwrap(), create_snapshot(3));
            assert_eq!(disk.cancel_read_faults(), 0);
        }
    }
}

#[test]
fn value_in_an_interrupted_append_cannot_pose_as_a_trailer() {
    let disk = MemoryFileSystem::new();
    write_snapshot(&disk, 3);
    let content = read_file(&disk);
    for (byte_index, byte) in [(12, !content[content.len() - 64 + 12]), (8, 2)] {
        // The copy of the last trailer has another base salt, or another format version, and a valid checksum.
        let mut forged = content[content.len() - 64..].to_vec();
        forged[byte_index] = byte;
        forged[20] = 9;
        let checksum = crc32c::crc32c(&forged[..60]);
        forged[60..].copy_from_slice(&checksum.to_le_bytes());
        let disk = create_disk_with_file(&[&content[..], &forged].concat());
        assert_eq!(read_snapshot(&disk).unwrap(), create_snapshot(3));
    }
}

#[test]
fn only_the_expected_whole_file_of_the_same_writer_and_version_takes_an_increment() {
    let disk = MemoryFileSystem::new();
    write_snapshot(&disk, 2);
    let is_appendable = |disk: &MemoryFileSystem, expected, header| {
        Snapshots::new(disk.clone()).find_append_point(ID, expected, header).is_some()
    };
    let (last, next) = (create_header(2), create_header(3));
    assert!(is_appendable(&disk, last, next));
    assert!(!is_appendable(&disk, create_header(1), next));
    assert!(!is_appendable(&disk, SnapshotHeader { boot: 9, ..last }, next));
    assert!(!is_appendable(&disk, last, SnapshotHeader { cluster_version: 6, ..next }));
    assert!(!is_appendable(&disk, last, SnapshotHeader { cluster_id: 9, ..next }));
    let with_tail = create_disk_with_file(&[read_file(&disk), vec![1; 64]].concat());
    assert!(!is_appendable(&with_tail, last, next));

    let version_4 = SnapshotHeader { cluster_version: 4, ..last };
    Snapshots::new(disk.clone()).write(version_4, [(ID, create_chunks(1))]).unwrap();
    assert!(!is_appendable(&disk, version_4, version_4));
    assert!(!read_file(&disk).windows(8).any(|bytes| bytes == b"EPOCHINC"));
}
