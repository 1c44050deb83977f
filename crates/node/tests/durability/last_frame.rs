//! A last frame that may have been damaged after its sync.

use epochkv_consensus::{BootId, DiskTrust};
use epochkv_storage::{Caching, FileHandle, FileSystem, MemoryFileSystem, read_log};

use super::migration::create_version_3_directory;
use super::{Process, create_put};

/// Returns a directory whose last frame has a write. With `is_damaged`, the last bit of that frame is inverted.
fn create_directory(is_damaged: bool) -> MemoryFileSystem {
    let data = MemoryFileSystem::new();
    Process::initialize(&data, &MemoryFileSystem::new()).run_step([create_put(1)]);
    damage_last_frame(data, is_damaged)
}

/// Like [`create_directory`], at cluster version 3.
fn create_old_directory(is_damaged: bool) -> MemoryFileSystem {
    damage_last_frame(create_version_3_directory(&MemoryFileSystem::new()), is_damaged)
}

fn damage_last_frame(data: MemoryFileSystem, is_damaged: bool) -> MemoryFileSystem {
    let (_, batch) = read_log(&data).unwrap().last().unwrap().unwrap();
    for name in data.list_files().unwrap() {
        let mut file = data.open_file(&name, Caching::Buffered).unwrap();
        let mut content = vec![0; file.get_size().unwrap() as usize];
        file.read_at(0, &mut content).unwrap();
        let start = content.windows(batch.len()).position(|window| window == batch);
        if let Some(offset) = start.filter(|_| is_damaged).map(|start| start + batch.len() - 1) {
            file.write_at(offset as u64, &[content[offset] ^ 1]).unwrap();
            file.sync_data().unwrap();
        }
    }
    data
}

/// Makes `data` a directory of an earlier release, in which a damaged last frame looks torn.
fn remove_synced_position(data: MemoryFileSystem) -> MemoryFileSystem {
    data.remove_file("synced-position").unwrap();
    data
}

#[track_caller]
fn assert_trust(process: &mut Process, expected: DiskTrust) {
    let statuses = process.node.get_replica_statuses();
    assert_eq!(Vec::from_iter(statuses.iter().map(|status| status.trust)), [expected; 2]);
}

#[test]
fn confirmation_trusts_a_complete_log() {
    let mut process = Process::start(2, &create_directory(false), &MemoryFileSystem::new());
    process.node.confirm_directory(BootId(2), false).unwrap();
    assert_trust(&mut process, DiskTrust::Trusted);
    assert_eq!(process.get_counter("log_frame_dropped"), 0);
}

/// The write's frame is invalid, and the power has failed before its position was recorded.
#[test]
fn torn_frame_beyond_the_synced_position_does_not_count_as_dropped() {
    let data = create_directory(true);
    let mut file = data.open_file("synced-position", Caching::Buffered).unwrap();
    let mut content = [0; 2 * MemoryFileSystem::SECTOR_SIZE];
    file.read_at(0, &mut content).unwrap();
    let slots = content.chunks(MemoryFileSystem::SECTOR_SIZE);
    let get_position = |slot: &&[u8]| u64::from_le_bytes(slot[12..20].try_into().unwrap());
    file.write_at(0, &slots.min_by_key(get_position).unwrap().repeat(2)).unwrap();
    file.sync_data().unwrap();

    let mut process = Process::start(2, &data, &MemoryFileSystem::new());
    assert_eq!(process.get_counter("log_frame_dropped"), 0);
    process.node.confirm_directory(BootId(2), false).unwrap();
    assert_trust(&mut process, DiskTrust::Trusted);
}

/// The first start creates `synced-position`, and ends before its first batch.
#[test]
fn new_synced_position_does_not_show_an_earlier_invalid_frame_as_torn() {
    let data = remove_synced_position(create_directory(true));
    for boot in [2, 3] {
        let process = Process::start(boot, &data, &MemoryFileSystem::new());
        assert_eq!(process.get_counter("log_frame_dropped"), 1, "boot {boot}");
    }
}

/// The first start overwrites the frame.
#[test]
fn confirmation_does_not_trust_a_log_that_has_dropped_a_frame_even_after_a_restart() {
    check_confirmation_after_restart(create_directory(true));
}

#[test]
fn restart_keeps_a_dropped_frame_of_a_migrated_log() {
    check_confirmation_after_restart(create_old_directory(true));
}

fn check_confirmation_after_restart(data: MemoryFileSystem) {
    let data = remove_synced_position(data);
    let marker = MemoryFileSystem::new();
    let mut process = Process::start(2, &data, &marker);
    process.storage.persist_batch(process.node.flush().batch.unwrap()).unwrap();
    assert!(!read_log(&data).unwrap().get_outline().has_invalid_last_frame());

    let mut process = Process::start(3, &data, &marker);
    assert_eq!(process.get_counter("log_frame_dropped"), 1);
    process.node.confirm_directory(BootId(3), false).unwrap();
    assert_trust(&mut process, DiskTrust::Unverified);
    process.node.accept_dropped_frame(BootId(3)).unwrap();
    process.node.confirm_directory(BootId(3), false).unwrap();
    assert_trust(&mut process, DiskTrust::Trusted);
}

/// Cuts the segment of `data` at the start of its last frame.
fn cut_last_frame(data: &MemoryFileSystem) {
    let (_, batch) = read_log(data).unwrap().last().unwrap().unwrap();
    let file = data.open_file("0.segment", Caching::Buffered).unwrap();
    let mut content = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    let offset = content.windows(batch.len()).position(|window| window == batch).unwrap();
    content.truncate(offset - offset % MemoryFileSystem::SECTOR_SIZE);
    data.remove_file("0.segment").unwrap();
    let mut file = data.create_file("0.segment", Caching::Buffered).unwrap();
    file.write_at(0, &content).unwrap();
    file.sync_data().unwrap();
}

#[track_caller]
fn assert_damaged_log(data: &MemoryFileSystem) {
    let mut process = Process::start(2, data, &MemoryFileSystem::new());
    assert_eq!(process.get_counter("damaged_log_found"), 1);
    assert_trust(&mut process, DiskTrust::Unusable);
    assert!(!epochkv_storage::list_set_aside_files(data).unwrap().is_empty());
}

#[test]
fn start_treats_a_truncated_segment_as_damage() {
    let data = remove_synced_position(create_directory(false));
    cut_last_frame(&data);
    assert_damaged_log(&data);
}

/// This is also what remains if a cut removes the record of the upgrade to version 4.
#[test]
fn start_treats_a_truncated_segment_as_damage_below_cluster_version_4() {
    let data = create_old_directory(false);
    cut_last_frame(&data);
    assert_damaged_log(&data);
}

#[test]
fn confirmation_does_not_trust_a_segment_of_an_earlier_release_that_may_be_truncated() {
    let data = remove_synced_position(create_old_directory(false));
    cut_last_frame(&data);
    let mut process = Process::start(2, &data, &MemoryFileSystem::new());
    process.node.confirm_directory(BootId(2), false).unwrap();
    assert_trust(&mut process, DiskTrust::Unverified);
}

#[test]
fn only_replica_does_not_serve_without_a_damaged_frame_of_several_sectors() {
    let mut process = Process::start(2, &create_directory(true), &MemoryFileSystem::new());
    (0..500).for_each(|_| drop(process.run_step([])));
    let voting_count = process.node.get_status().voting_replica_count;
    assert_eq!(voting_count, 0, "the range serves without the synced write");
}

/// Writes the `synced-position` of a longer log, which an earlier release leaves in place when it replaces that log.
fn write_stale_synced_position(data: &MemoryFileSystem) {
    let longer = MemoryFileSystem::new();
    let mut log = epochkv_storage::Log::open(longer.clone()).unwrap().0;
    log.append(1_000, &[7]).unwrap();
    log.sync().unwrap();
    let mut content = [0; 2 * MemoryFileSystem::SECTOR_SIZE];
    let source = longer.open_file("synced-position", Caching::Buffered).unwrap();
    source.read_at(0, &mut content).unwrap();
    let mut file = data.open_file("synced-position", Caching::Buffered).unwrap();
    file.write_at(0, &content).unwrap();
    file.sync_data().unwrap();
}

#[test]
fn stale_synced_position_is_ignored_only_with_a_matching_marker() {
    let marker = MemoryFileSystem::new();
    let data = create_version_3_directory(&marker);
    let truncated = data.create_deep_copy();
    cut_last_frame(&truncated);
    [&data, &truncated].into_iter().for_each(write_stale_synced_position);

    assert_damaged_log(&data.create_deep_copy());
    let process = Process::start(2, &truncated, &marker.create_deep_copy());
    assert_eq!(process.get_counter("damaged_log_found"), 1);
    assert_trust(&mut Process::start(2, &data, &marker), DiskTrust::Trusted);
}

/// Returns directories of an earlier release that lack the synced frame of a write.
fn create_directories_without_last_frame() -> [MemoryFileSystem; 2] {
    let [damaged, truncated] =
        [true, false].map(|is_damaged| remove_synced_position(create_old_directory(is_damaged)));
    cut_last_frame(&truncated);
    [damaged, truncated]
}

fn count_voting_replicas_after_steps(process: &mut Process) -> usize {
    (0..500).for_each(|_| drop(process.run_step([])));
    process.node.get_status().voting_replica_count as usize
}

#[test]
fn only_replica_of_an_earlier_release_serves_once_its_dropped_frame_is_accepted() {
    for data in create_directories_without_last_frame() {
        let marker = MemoryFileSystem::new();
        assert_eq!(count_voting_replicas_after_steps(&mut Process::start(2, &data, &marker)), 0);
        let mut process = Process::start(3, &data, &marker);
        process.node.confirm_directory(BootId(3), false).unwrap();
        assert_eq!(count_voting_replicas_after_steps(&mut process), 0);
        process.node.accept_dropped_frame(BootId(3)).unwrap();
        process.node.confirm_directory(BootId(3), false).unwrap();
        assert_eq!(count_voting_replicas_after_steps(&mut process), 2);
        let mut process = Process::start(4, &data, &MemoryFileSystem::new());
        assert_eq!(count_voting_replicas_after_steps(&mut process), 2);
    }
}

#[test]
fn salvage_reports_that_the_only_replica_of_an_earlier_release_may_lack_a_frame() {
    let find_defect = |data: MemoryFileSystem| {
        epochkv_node::salvage_directories(&[data], true).unwrap().remove(0).description.defect
    };
    // An erased frame leaves the bytes of an intact log.
    let erased = replace_last_frame(&[0; 4096]);
    for data in create_directories_without_last_frame().into_iter().chain([erased]) {
        assert!(find_defect(data).unwrap().contains("may have lost its end"));
    }
    assert_eq!(find_defect(create_directory(false)), None);
}

/// The directory equals that of an earlier release which has never written the frame.
#[test]
fn only_replica_of_an_earlier_release_does_not_serve_without_an_erased_frame() {
    let data = remove_synced_position(create_old_directory(false));
    cut_last_frame(&data);
    let mut file = data.open_file("0.segment", Caching::Buffered).unwrap();
    file.write_at(file.get_size().unwrap(), &[0; 4096]).unwrap();
    file.sync_data().unwrap();
    let mut process = Process::start(2, &data, &MemoryFileSystem::new());
    let voting_count = count_voting_replicas_after_steps(&mut process);
    assert_eq!(voting_count, 0, "the range serves without the synced write");
}

/// An expected failure. The cut gives the bytes of an intact log that has never had the write, and that ends at its last
/// frame, as an earlier release's log does after large writes.
#[test]
#[should_panic(expected = "the intact log stays unverified")]
fn confirmation_trusts_an_intact_log_of_an_earlier_release_that_ends_at_its_last_frame() {
    let data = remove_synced_position(create_old_directory(false));
    cut_last_frame(&data);
    let mut process = Process::start(2, &data, &MemoryFileSystem::new());
    process.node.confirm_directory(BootId(2), false).unwrap();
    let trust = process.node.get_replica_statuses()[0].trust;
    assert_ne!(trust, DiskTrust::Unverified, "the intact log stays unverified");
}

/// An expected failure: without a marker, a stale `synced-position` looks like the loss of synced batches.
#[test]
#[should_panic(expected = "the intact log counts as damaged")]
fn stale_synced_position_is_ignored_after_a_reboot() {
    let data = create_old_directory(false);
    write_stale_synced_position(&data);
    let process = Process::start(2, &data, &MemoryFileSystem::new());
    assert_eq!(process.get_counter("damaged_log_found"), 0, "the intact log counts as damaged");
}

/// Returns a directory of an earlier release that has `bytes` in place of the synced frame of a write.
fn replace_last_frame(bytes: &[u8]) -> MemoryFileSystem {
    let data = remove_synced_position(create_old_directory(false));
    cut_last_frame(&data);
    let mut file = data.open_file("0.segment", Caching::Buffered).unwrap();
    file.write_at(file.get_size().unwrap(), bytes).unwrap();
    file.sync_data().unwrap();
    data
}

/// The directory equals that of an earlier release whose log ends in a reused segment.
#[test]
fn only_replica_of_an_earlier_release_does_not_serve_without_an_overwritten_frame() {
    let data = replace_last_frame(&[0x5a; 4096]);
    let mut process = Process::start(2, &data, &MemoryFileSystem::new());
    let voting_count = count_voting_replicas_after_steps(&mut process);
    assert_eq!(voting_count, 0, "the range serves without the synced write");
}

/// An expected failure. These are the bytes of an intact log that has never had the write, and that ends at a value with
/// many zero bytes from the segment's previous use.
#[test]
#[should_panic(expected = "the intact log stalls its range")]
fn only_replica_of_an_earlier_release_serves_with_stale_zeros_after_its_last_frame() {
    let data = replace_last_frame(&[[0; 2048], [0x5a; 2048]].concat());
    let mut process = Process::start(2, &data, &MemoryFileSystem::new());
    let voting_count = count_voting_replicas_after_steps(&mut process);
    assert_eq!(voting_count, 2, "the intact log stalls its range");
}
