//! The log under crashes, damage and a full disk.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use epochkv_storage::{
    Caching, FileHandle, FileSystem, Log, MemoryFileSystem, OsFileSystem, SpareSpace, StorageError,
    SyncDelay, read_log, set_aside_log,
};
use fastrand::Rng;

const SYNCED_POSITION_NAME: &str = "synced-position";

type Batches = BTreeMap<u64, Vec<u8>>;

fn recover_log<F: FileSystem>(file_system: &F) -> Result<(Log<F>, u64, Batches), StorageError> {
    let (log, recovered) = Log::open(file_system.clone())?;
    let batches: Vec<_> = recovered.batches.collect::<Result<_, _>>()?;
    assert!(batches.is_sorted_by(|left, right| left.0 < right.0));
    Ok((log, recovered.last_position, batches.into_iter().collect()))
}

fn create_batch(rng: &mut Rng) -> Vec<u8> {
    let size = if rng.u8(..40) == 0 { rng.usize(..20_000) } else { rng.usize(..400) };
    let mut batch = vec![0; size];
    rng.fill(&mut batch);
    batch
}

fn write_batches<F: FileSystem>(log: &mut Log<F>, positions: std::ops::Range<u64>) -> Batches {
    let mut rng = Rng::with_seed(positions.start);
    let batches: Batches = positions.map(|position| (position, create_batch(&mut rng))).collect();
    for (&position, batch) in &batches {
        log.append(position, batch).unwrap();
        log.sync().unwrap();
    }
    batches
}

/// What a caller of the log knows.
#[derive(Default)]
struct Model {
    batches: Batches,
    synced_position: u64,
    truncation_position: u64,
}

impl Model {
    /// Recovers and checks the log, and then uses it until the file system fails.
    fn run_boot(&mut self, disk: &MemoryFileSystem, rng: &mut Rng) -> Result<(), StorageError> {
        let (mut log, mut position, recovered) = recover_log(disk)?;
        let appended_position = self.batches.keys().last().copied().unwrap_or(0);
        assert!([self.synced_position, appended_position].contains(&position));
        self.batches.split_off(&(position + 1));
        self.synced_position = position;
        let first = recovered.keys().next().map_or(u64::MAX, |&first| first);
        assert!(recovered.iter().eq(self.batches.range(first.min(self.truncation_position)..)));
        loop {
            for _ in 0..rng.usize(1..3) {
                position += rng.u64(1..3);
                self.batches.insert(position, create_batch(rng));
                log.append(position, &self.batches[&position])?;
            }
            log.sync()?;
            self.synced_position = position;
            if rng.u8(..15) == 0 {
                self.truncation_position = rng.u64(self.truncation_position..=position + 1);
                log.truncate_before(self.truncation_position);
            }
        }
    }
}

#[test]
fn synced_batches_survive_repeated_crashes_at_any_operation() {
    for seed in 0..1500 {
        let mut rng = Rng::with_seed(seed);
        let disk = MemoryFileSystem::new();
        let mut model = Model::default();
        for _ in 0..12 {
            let limit = if rng.bool() { 10 } else { 150 };
            disk.fail_after(Some(rng.u64(..limit)));
            let error = model.run_boot(&disk, &mut rng).unwrap_err();
            assert!(matches!(error, StorageError::Io { .. }), "seed {seed}: {error}");
            if rng.u8(..3) > 0 {
                disk.lose_power(rng.u64(..));
            }
        }
    }
}

#[test]
fn a_segment_is_not_reused_before_its_truncation_is_durable() {
    for seed in 0..3000 {
        let disk = MemoryFileSystem::new();
        let (mut log, ..) = recover_log(&disk).unwrap();
        disk.fail_after(Some(seed % 50));
        // Each batch fills a segment, so every truncation is directly followed by a rotation.
        let mut position = 1;
        while log.append(position, &[7; 9000]).and_then(|()| log.sync()).is_ok() {
            log.truncate_before(position);
            position += 1;
        }
        disk.lose_power(seed);
        let (.., batches) =
            recover_log(&disk).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert!(position == 1 || batches.contains_key(&(position - 1)), "seed {seed}");
    }
}

#[test]
fn corruption_is_reported_unless_the_log_is_complete() {
    let original = MemoryFileSystem::new();
    let expected = write_batches(&mut recover_log(&original).unwrap().0, 1..60);
    let mut damage_count = 0;
    for seed in 0..3000 {
        let disk = original.create_deep_copy();
        disk.corrupt(seed).unwrap();
        match recover_log(&disk) {
            Ok((_, last_position, batches)) => {
                assert!(last_position == 59 && batches == expected, "seed {seed}");
            }
            Err(error) => {
                assert!(error.is_damage(), "seed {seed}: {error}");
                damage_count += 1;
            }
        }
    }
    assert!(damage_count > 2000, "damage_count {damage_count}");
}

fn write_zeros(disk: &MemoryFileSystem, name: &str, offset: u64, size: usize) {
    disk.open_file(name, Caching::Buffered).unwrap().write_at(offset, &vec![0; size]).unwrap();
}

/// Each frame has 3 sectors of 64 bytes, so the last one starts at offset 256.
#[test]
fn synced_last_frame_that_is_erased_in_part_or_whole_is_damage() {
    for (offset, size) in [(256, 32), (256, 192), (320, 64), (64, 384)] {
        let disk = MemoryFileSystem::new();
        let mut log = recover_log(&disk).unwrap().0;
        for position in 1..=2 {
            log.append(position, &[7; 144]).unwrap();
            log.sync().unwrap();
        }
        write_zeros(&disk, "0.segment", offset, size);
        assert!(recover_log(&disk).is_err_and(|error| error.is_damage()), "offset {offset}");
        assert!(read_log(&disk).unwrap().last().unwrap().is_err(), "offset {offset}");
    }
}

#[test]
fn crash_never_lowers_the_synced_position() {
    for seed in 0..500 {
        let disk = MemoryFileSystem::new();
        let mut log = recover_log(&disk).unwrap().0;
        log.append(1, &[7; 144]).unwrap();
        log.sync().unwrap();
        disk.fail_after(Some(seed % 16));
        _ = log.append(2, &[7; 144]).and_then(|()| log.sync());
        _ = Log::open(disk.clone());
        disk.lose_power(seed);
        write_zeros(&disk, "0.segment", 64, 384);
        assert!(recover_log(&disk).is_err_and(|error| error.is_damage()), "seed {seed}");
    }
}

/// Otherwise a single replica would need an operator after two power losses.
#[test]
fn power_loss_during_the_opening_keeps_the_evidence_of_a_torn_frame() {
    let mut torn_count = 0;
    for seed in 0..2_000 {
        let disk = MemoryFileSystem::new();
        let mut log = recover_log(&disk).unwrap().0;
        write_batches(&mut log, 1..2);
        disk.fail_after(Some(seed % 4));
        _ = log.append(2, &[7; 144]).and_then(|()| log.sync());
        disk.lose_power(seed);
        disk.fail_after(Some(seed / 4 % 16));
        _ = Log::open(disk.clone());
        disk.lose_power(!seed);
        let reader = read_log(&disk).unwrap();
        torn_count += u32::from(reader.get_outline().has_invalid_last_frame());
        assert!(!reader.get_outline().may_lack_synced_frame(), "seed {seed}");
    }
    assert!(torn_count > 0);
}

#[test]
fn opening_records_the_position_of_an_earlier_release_and_resets_that_of_a_removed_log() {
    let disk = MemoryFileSystem::new();
    write_batches(&mut recover_log(&disk).unwrap().0, 1..2);
    disk.remove_file(SYNCED_POSITION_NAME).unwrap();
    assert_eq!(recover_log(&disk).unwrap().1, 1);
    write_zeros(&disk, "0.segment", 64, 32);
    assert!(recover_log(&disk).is_err_and(|error| error.is_damage()));
    for name in disk.list_files().unwrap().iter().filter(|name| name.ends_with(".segment")) {
        disk.remove_file(name).unwrap();
    }
    assert_eq!(recover_log(&disk).unwrap().1, 0);
}

/// Each frame has 3 sectors of 64 bytes, so the last one starts at offset 448. An earlier release leaves the synced position
/// absent or, after a downgrade, outdated.
#[test]
fn zeroed_header_before_a_payload_is_reported_without_a_current_synced_position() {
    for (size, is_downgrade) in [(32, false), (64, false), (128, false), (64, true)] {
        let disk = MemoryFileSystem::new();
        let mut log = recover_log(&disk).unwrap().0;
        let mut slots = [0; 2 * MemoryFileSystem::SECTOR_SIZE];
        let open_slots = || disk.open_file(SYNCED_POSITION_NAME, Caching::Buffered).unwrap();
        open_slots().read_at(0, &mut slots).unwrap();
        for position in 1..4 {
            log.append(position, &[7; 144]).and_then(|()| log.sync()).unwrap();
        }
        match is_downgrade {
            true => open_slots().write_at(0, &slots).unwrap(),
            false => disk.remove_file(SYNCED_POSITION_NAME).unwrap(),
        }
        let may_lack_frame = || read_log(&disk).unwrap().get_outline().may_lack_synced_frame();
        assert!(!may_lack_frame());
        write_zeros(&disk, "0.segment", 448, size);
        assert!(may_lack_frame(), "size {size}");
        let mut log = recover_log(&disk).unwrap().0;
        assert!(may_lack_frame(), "the opening has removed the evidence");
        log.append(3, &[7]).and_then(|()| log.sync()).unwrap();
        assert!(!may_lack_frame());
    }
}

/// Otherwise a single replica with a reused segment could need an operator after a power loss.
#[test]
fn stale_bytes_after_zeros_are_no_frame_after_a_power_loss_of_this_release() {
    for seed in 0..500 {
        let disk = MemoryFileSystem::new();
        let mut log = recover_log(&disk).unwrap().0;
        let mut file = disk.open_file("0.segment", Caching::Buffered).unwrap();
        file.write_at(file.get_size().unwrap() - 1, &[7]).and_then(|()| file.sync_data()).unwrap();
        log.append(1, &[7]).and_then(|()| log.sync()).unwrap();
        disk.fail_after(Some(seed % 5));
        _ = log.append(2, &[7]).and_then(|()| log.sync());
        disk.lose_power(seed);
        assert!(!read_log(&disk).unwrap().get_outline().may_lack_synced_frame(), "seed {seed}");
    }
}

/// A frame has 48 bytes besides its batch, and a sector 64. Only a frame of several sectors can be torn. The log has no
/// synced position, like that of an earlier release.
#[test]
fn every_wrong_bit_in_the_last_frame_is_reported() {
    for batch_size in [16, 100] {
        let original = MemoryFileSystem::new();
        let mut log = recover_log(&original).unwrap().0;
        log.append(1, &vec![7; batch_size]).unwrap();
        log.sync().unwrap();
        original.remove_file(SYNCED_POSITION_NAME).unwrap();
        assert!(!read_log(&original).unwrap().get_outline().has_invalid_last_frame());
        for bit in 0..(48 + batch_size) * 8 {
            let (disk, offset) = (original.create_deep_copy(), 64 + bit as u64 / 8);
            let name = disk.list_files().unwrap().remove(0);
            let (mut file, mut byte) = (disk.open_file(&name, Caching::Buffered).unwrap(), [0]);
            file.read_at(offset, &mut byte).unwrap();
            file.write_at(offset, &[byte[0] ^ 1 << (bit % 8)]).unwrap();
            file.sync_data().unwrap();
            let mut batches = read_log(&disk).unwrap();
            let may_be_torn = batch_size > 16 && bit >= 32 * 8;
            assert_eq!(batches.get_outline().has_invalid_last_frame(), may_be_torn, "bit {bit}");
            let is_damage = batches.next().is_some_and(|batch| batch.unwrap_err().is_damage());
            assert_eq!(is_damage, !may_be_torn, "bit {bit}");
        }
    }
}

#[test]
fn a_missing_or_headerless_segment_is_damage() {
    let original = MemoryFileSystem::new();
    let expected = write_batches(&mut recover_log(&original).unwrap().0, 1..100);
    let mut segment_count = 0;
    for name in original.list_files().unwrap() {
        let mut magic = [0; 8];
        original.open_file(&name, Caching::Buffered).unwrap().read_at(0, &mut magic).unwrap();
        if magic != *b"EPOCHLOG" {
            continue;
        }
        segment_count += 1;
        let (missing, headerless) = (original.create_deep_copy(), original.create_deep_copy());
        missing.remove_file(&name).unwrap();
        headerless.open_file(&name, Caching::Buffered).unwrap().write_at(0, &[0; 64]).unwrap();
        // A salvage still gets every batch, and then the damage.
        let mut batches: Vec<_> = read_log(&headerless).unwrap().collect();
        assert!(batches.pop().unwrap().is_err_and(|error| error.is_damage()), "{name}");
        assert!(batches.into_iter().map(Result::unwrap).eq(expected.clone()), "{name}");
        for disk in [missing, headerless] {
            assert!(recover_log(&disk).is_err_and(|error| error.is_damage()), "{name}");
        }
    }
    assert!(segment_count >= 3);
}

#[test]
fn a_segment_of_another_log_with_the_same_sequence_is_damage() {
    let [own, other] = [1_001, 1].map(|first_position| {
        let disk = MemoryFileSystem::new();
        let mut log = recover_log(&disk).unwrap().0;
        for position in first_position..first_position + 100 {
            log.append(position, &[7; 400]).unwrap();
            log.sync().unwrap();
        }
        disk
    });
    let source = other.open_file("0.segment", Caching::Buffered).unwrap();
    let mut content = vec![0; source.get_size().unwrap() as usize];
    source.read_at(0, &mut content).unwrap();
    own.open_file("0.segment", Caching::Buffered).unwrap().write_at(0, &content).unwrap();
    assert!(recover_log(&own).is_err_and(|error| error.is_damage()));
}

#[test]
fn another_format_version_is_not_damage() {
    let disk = MemoryFileSystem::new();
    recover_log(&disk).unwrap();
    let mut file = disk.open_file("0.segment", Caching::Buffered).unwrap();
    let mut header = [0; 60];
    file.read_at(0, &mut header).unwrap();
    header[8] = 2;
    file.write_at(0, &header).unwrap();
    file.write_at(60, &crc32c::crc32c(&header).to_le_bytes()).unwrap();
    assert!(matches!(recover_log(&disk), Err(StorageError::UnsupportedVersion { version: 2, .. })));
}

#[test]
fn truncation_bounds_disk_use_and_keeps_a_full_disk_writable() {
    let disk = MemoryFileSystem::new();
    let (mut log, ..) = recover_log(&disk).unwrap();
    for position in 1..20_000 {
        if position == 2000 {
            disk.set_capacity(disk.get_used_size());
        }
        log.append(position, &[7; 200]).unwrap();
        log.sync().unwrap();
        log.truncate_before(position.saturating_sub(50));
    }
    assert!(disk.get_used_size() < 100_000, "used_size {}", disk.get_used_size());
}

#[test]
fn log_of_a_full_disk_releases_the_files_of_a_burst() {
    const SPARE_BYTES: u64 = 20_000;
    let disk = MemoryFileSystem::new();
    let (mut log, ..) = recover_log(&disk).unwrap();
    log.set_spare_space(SpareSpace { size: SPARE_BYTES, is_urgent: true });
    for position in 1..=3_001 {
        if position == 3_001 {
            log.truncate_before(position);
        }
        log.append(position, &[7; 200]).unwrap();
        log.sync().unwrap();
    }
    assert!(disk.get_used_size() < 4 * SPARE_BYTES, "used_size {}", disk.get_used_size());
}

/// The log can prepare a file before it has received its spare space.
#[test]
fn log_of_a_full_disk_releases_an_oversized_new_file() {
    const SPARE_BYTES: u64 = 4_096;
    let disk = MemoryFileSystem::new();
    let (mut log, ..) = recover_log(&disk).unwrap();
    let mut position = 0;
    let mut write_batch = |log: &mut Log<MemoryFileSystem>| {
        position += 1;
        log.append(position, &[7; 200]).unwrap();
        log.sync().unwrap();
    };
    let get_spare_bytes = |log: &Log<_>| disk.get_used_size().saturating_sub(log.get_size());
    while get_spare_bytes(&log) < 10 * SPARE_BYTES {
        write_batch(&mut log);
    }
    log.set_spare_space(SpareSpace { size: SPARE_BYTES, is_urgent: true });
    for _ in 0..500 {
        write_batch(&mut log);
        let spare_bytes = get_spare_bytes(&log);
        assert!(spare_bytes <= 2 * SPARE_BYTES, "spare_bytes {spare_bytes}");
    }
    assert_eq!(recover_log(&disk).unwrap().2.len() as u64, position);
}

/// The disk becomes full at each phase of the current and the next file. The log is then truncated at each sync.
#[test]
fn log_of_a_full_disk_does_not_grow_to_earlier_file_sizes() {
    const SPARE_BYTES: u64 = 20_000;
    for (batch_size, batch_count) in [(200, 3_000), (20_000, 60)] {
        for full_position in (batch_count / 2..batch_count).step_by(batch_count as usize / 30) {
            let disk = MemoryFileSystem::new();
            let (mut log, ..) = recover_log(&disk).unwrap();
            for position in 1..full_position {
                log.append(position, &vec![7; batch_size]).unwrap();
                log.sync().unwrap();
            }
            let mut min_used_size = u64::MAX;
            log.set_spare_space(SpareSpace { size: SPARE_BYTES, is_urgent: true });
            for position in full_position..full_position + 1_000 {
                log.truncate_before(position);
                log.append(position, &[7; 200]).unwrap();
                log.sync().unwrap();
                let used_size = disk.get_used_size();
                min_used_size = min_used_size.min(used_size);
                let added_size = used_size - min_used_size;
                assert!(added_size < 4 * SPARE_BYTES, "added_size {added_size} at {position}");
            }
        }
    }
}

#[test]
fn a_full_disk_fails_the_sync_and_loses_nothing() {
    let disk = MemoryFileSystem::new();
    disk.set_capacity(10_000);
    let (mut log, ..) = recover_log(&disk).unwrap();
    let mut synced_position = 0;
    let error = loop {
        log.append(synced_position + 1, &[7; 200]).unwrap();
        match log.sync() {
            Ok(()) => synced_position += 1,
            Err(error) => break error,
        }
    };
    assert!(error.is_disk_full(), "{error}");
    assert!(matches!(log.sync(), Err(StorageError::Poisoned)));
    disk.set_capacity(u64::MAX);
    assert_eq!(recover_log(&disk).unwrap().2.len() as u64, synced_position);
}

#[test]
fn a_position_that_does_not_increase_is_rejected() {
    let disk = MemoryFileSystem::new();
    write_batches(&mut recover_log(&disk).unwrap().0, 5..6);
    let error = recover_log(&disk).unwrap().0.append(5, b"batch").unwrap_err();
    assert_eq!(error.to_string(), "log position 5 does not exceed last_position 5");
}

#[test]
fn reading_a_damaged_log_returns_every_sound_batch_and_reports_each_gap() {
    let original = MemoryFileSystem::new();
    let expected = write_batches(&mut recover_log(&original).unwrap().0, 1..60);
    let mut single_loss_count = 0;
    for seed in 0..3000 {
        let disk = original.create_deep_copy();
        disk.corrupt(seed).unwrap();
        let (mut next_position, mut follows_damage, mut is_damaged) = (1, false, false);
        let mut batch_count = 0;
        for batch in read_log(&disk).unwrap() {
            if let Ok((position, batch)) = &batch {
                assert!(*position == next_position || follows_damage, "seed {seed}");
                assert!(*batch == expected[position], "seed {seed}");
                (next_position, batch_count) = (position + 1, batch_count + 1);
            }
            follows_damage = batch.is_err_and(|error| error.is_damage());
            is_damaged |= follows_damage;
        }
        assert_eq!(is_damaged, recover_log(&disk).is_err(), "seed {seed}");
        single_loss_count += u32::from(batch_count == expected.len() - 1);
    }
    assert!(single_loss_count > 2000, "single_loss_count {single_loss_count}");
}

#[test]
fn an_interrupted_erasure_is_damage_until_the_log_is_set_aside() {
    let disk = MemoryFileSystem::new();
    write_batches(&mut recover_log(&disk).unwrap().0, 1..60);
    disk.create_file("erasure-in-progress", Caching::Buffered).unwrap();
    assert!(recover_log(&disk).is_err_and(|error| error.is_damage()));
    let used_size = disk.get_used_size();
    set_aside_log(&disk, 1).unwrap();
    assert_eq!(disk.get_used_size(), used_size);
    assert!(recover_log(&disk).unwrap().2.is_empty());
}

#[test]
fn a_real_directory_holds_small_and_large_batches_and_is_locked() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nested/data");
    let file_system = OsFileSystem::open(&path).unwrap();
    assert!(matches!(OsFileSystem::open(&path), Err(StorageError::Locked(_))));
    let (mut log, ..) = recover_log(&file_system).unwrap();
    let mut expected = write_batches(&mut log, 1..150);
    expected.insert(150, (0..5_000_001u32).map(|index| (index % 251) as u8).collect());
    log.append(150, &expected[&150]).unwrap();
    log.sync().unwrap();
    expected.extend(write_batches(&mut log, 151..160));
    drop((log, file_system));
    let (_, last_position, batches) = recover_log(&OsFileSystem::open(&path).unwrap()).unwrap();
    assert_eq!(last_position, 159);
    assert!(batches == expected);
}

#[test]
fn slow_disk_has_no_byte_of_a_batch_until_its_delay_has_passed() {
    const DELAY: Duration = Duration::from_millis(500);
    let (directory, delay) = (tempfile::tempdir().unwrap(), SyncDelay::default());
    let disk = OsFileSystem::open(&directory).unwrap().with_sync_delay(delay.clone());
    let (mut log, ..) = recover_log(&disk).unwrap();
    delay.set_duration_us(DELAY.as_micros() as u64);
    log.append(1, b"batch").unwrap();
    let started_at = Instant::now();
    let writer = std::thread::spawn(move || log.sync().unwrap());
    // This is what the next process would find after a kill.
    while !read_log(&disk).unwrap().any(|batch| batch.is_ok()) {
        std::thread::sleep(Duration::from_millis(5));
    }
    assert!(started_at.elapsed() >= DELAY, "the batch is there after {:?}", started_at.elapsed());
    writer.join().unwrap();
}

#[test]
fn only_a_cut_lets_the_newest_segment_end_at_its_frames() {
    let is_truncated =
        |disk: &MemoryFileSystem| read_log(disk).unwrap().get_outline().is_truncated();
    for seed in 0..1000 {
        let (disk, mut rng) = (MemoryFileSystem::new(), Rng::with_seed(seed));
        disk.set_capacity(rng.u64(4096..200_000));
        disk.fail_after(Some(rng.u64(..300)));
        Model::default().run_boot(&disk, &mut rng).unwrap_err();
        assert!(!is_truncated(&disk), "seed {seed}");
        disk.lose_power(seed);
        assert!(!is_truncated(&disk), "seed {seed}");
    }
}
