//! A segment of another log, or of another continuation of the same log, with equal sequence numbers, offsets and positions.

use std::ops::Range;

use epochkv_storage::{Caching, FileHandle, FileSystem, Log, MemoryFileSystem, read_log};

const SECTOR_SIZE: usize = MemoryFileSystem::SECTOR_SIZE;
const SYNCED_POSITION_NAME: &str = "synced-position";

/// Opens the log of `disk`, and syncs one batch of `byte` at each of `positions`.
fn write_batches(disk: &MemoryFileSystem, positions: Range<u64>, byte: u8) {
    let mut log = Log::open(disk.clone()).unwrap().0;
    for position in positions {
        log.append(position, &[byte; 400]).and_then(|()| log.sync()).unwrap();
    }
}

fn read_file(disk: &MemoryFileSystem, name: &str) -> Vec<u8> {
    let file = disk.open_file(name, Caching::Buffered).unwrap();
    let mut content = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

fn write_file(disk: &MemoryFileSystem, name: &str, content: &[u8]) {
    let mut file = disk.open_file(name, Caching::Buffered).unwrap();
    file.write_at(0, content).and_then(|()| file.sync_data()).unwrap();
}

fn list_segment_names(disk: &MemoryFileSystem) -> Vec<String> {
    let names = disk.list_files().unwrap().into_iter();
    names.filter(|name| read_file(disk, name).starts_with(b"EPOCHLOG")).collect()
}

fn has_damage(disk: &MemoryFileSystem) -> bool {
    read_log(disk).unwrap().any(|batch| batch.is_err_and(|error| error.is_damage()))
}

/// Gives the files of `disk` the bytes that release 0.4.0 writes: 0 for each digest, and unchanged other fields.
fn erase_digests(disk: &MemoryFileSystem) {
    let segment_fields = list_segment_names(disk).into_iter().map(|name| (name, 0, 5));
    let slot_fields = [0, SECTOR_SIZE].map(|offset| (SYNCED_POSITION_NAME.into(), offset, 1));
    for (name, offset, field_index) in segment_fields.chain(slot_fields) {
        let mut content = read_file(disk, &name);
        let (header, checksum) = content[offset..offset + 64].split_at_mut(60);
        header[12 + 8 * field_index..].fill(0);
        checksum.copy_from_slice(&crc32c::crc32c(header).to_le_bytes());
        write_file(disk, &name, &content);
    }
}

/// Requires damage after the replacement of any one segment of `own` by its different copy in `other`. Returns their count.
#[track_caller]
fn assert_each_replacement_is_damage(own: &MemoryFileSystem, other: &MemoryFileSystem) -> usize {
    assert!(!has_damage(own) && !has_damage(other));
    let mut names = list_segment_names(own);
    names.retain(|name| {
        read_file(own, name)[SECTOR_SIZE..] != read_file(other, name)[SECTOR_SIZE..]
    });
    for name in &names {
        let mixed = own.create_deep_copy();
        write_file(&mixed, name, &read_file(other, name));
        assert!(has_damage(&mixed), "{name} passes as a part of the log");
    }
    names.len()
}

#[test]
fn segment_from_before_an_erasure_is_damage() {
    for (end_position, segment_count) in [(4, 1), (30, 3)] {
        for is_from_earlier_release in [false, true] {
            let [erased, own] = [1, 2].map(|byte| {
                let disk = MemoryFileSystem::new();
                write_batches(&disk, 1..end_position, byte);
                disk
            });
            if is_from_earlier_release {
                erase_digests(&erased);
            }
            assert_eq!(assert_each_replacement_is_damage(&own, &erased), segment_count);
        }
    }
}

/// The segment in which the two continuations diverge has the same header, and so the same salt, in both.
#[test]
fn segment_from_before_a_rollback_is_damage() {
    for (end_position, segment_count) in [(14, 1), (30, 2)] {
        let discarded = MemoryFileSystem::new();
        write_batches(&discarded, 1..12, 0);
        let own = discarded.create_deep_copy();
        write_batches(&discarded, 12..end_position, 1);
        write_batches(&own, 12..end_position, 2);
        assert_eq!(assert_each_replacement_is_damage(&own, &discarded), segment_count);
    }
}

#[test]
fn log_of_an_earlier_release_is_intact_and_gets_digests_with_its_next_batch() {
    for first_position in 2..30 {
        let discarded = MemoryFileSystem::new();
        write_batches(&discarded, 1..first_position, 0);
        erase_digests(&discarded);
        let own = discarded.create_deep_copy();
        write_batches(&discarded, first_position..first_position + 1, 1);
        write_batches(&own, first_position..first_position + 1, 2);
        assert_eq!(assert_each_replacement_is_damage(&own, &discarded), 1);
    }
}

/// An interrupted write of `synced-position` leaves an earlier position, whose digest differs from that of the log's end.
#[test]
fn earlier_synced_position_of_the_same_log_is_no_damage() {
    let disk = MemoryFileSystem::new();
    let mut earlier_contents = Vec::new();
    for position in 1..30 {
        write_batches(&disk, position..position + 1, 0);
        earlier_contents.push(read_file(&disk, SYNCED_POSITION_NAME));
        for content in &earlier_contents {
            let copy = disk.create_deep_copy();
            write_file(&copy, SYNCED_POSITION_NAME, content);
            assert!(!has_damage(&copy), "position {position}");
        }
    }
}
