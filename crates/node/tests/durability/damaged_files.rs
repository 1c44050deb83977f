//! Which replicas a damaged file costs, and what a crash during the recovery leaves.

use epochkv_consensus::DiskTrust;
use epochkv_control::{ClusterVersion, ConfigCommand};
use epochkv_kv::{Command, Condition, Deadline, Expiry, LifetimeOperation, Operation};
use epochkv_node::{Request, salvage_directories};
use epochkv_storage::{
    Caching, FileHandle, FileSystem, MemoryFileSystem, ReadFault, SnapshotHeader, Snapshots,
};

use super::{Process, create_put};

/// A node with the ranges 2 and 3, which are split at `m` and have snapshots.
struct Fixture {
    data: MemoryFileSystem,
    marker: MemoryFileSystem,
    process: Process,
}

impl Fixture {
    fn new() -> Self {
        let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
        let mut fixture = Self { process: Process::initialize(&data, &marker), data, marker };
        fixture.split_range("m");
        fixture.write_until(|fixture| fixture.process.get_counter("checkpoint") == 1);
        fixture
    }

    fn split_range(&mut self, key: &'static str) {
        let expected_count = self.process.node.get_status().replica_count + 1;
        let split = ConfigCommand::Split { keys: vec![key.into()], reason: "test".into() };
        self.process.run_step([Request::Configure(split)]);
        (0..200).for_each(|_| self.run_step([]));
        assert_eq!(self.process.node.get_status().replica_count, expected_count);
    }

    /// Runs one step of the process, and the jobs that it starts.
    fn run_step(&mut self, requests: impl IntoIterator<Item = Request>) {
        for job in self.process.run_step(requests).jobs {
            let result = self.process.worker.run(job, drop);
            self.process.node.handle_job_result(result);
        }
    }

    /// Writes large values to range 3 and runs the jobs, until `is_done`.
    fn write_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..1000 {
            self.run_step([create_large_put(self.process.now.monotonic_us)]);
            if is_done(self) {
                return;
            }
        }
        panic!("the condition is false after 1000 writes");
    }

    /// Restarts twice, and checks that only the first start reports losses, and that the others stay trusted.
    fn check_losses(&self, expected_lost_count: u64, expected_ranges: &[u64]) {
        for (boot, lost_count) in [(2, expected_lost_count), (3, 0)] {
            let mut process = Process::start(boot, &self.data, &self.marker);
            let statuses = process.node.get_replica_statuses();
            let ranges: Vec<_> = statuses.iter().map(|status| status.epoch.range.0).collect();
            assert_eq!(ranges, expected_ranges);
            assert!(statuses.iter().all(|status| status.trust == DiskTrust::Trusted));
            assert_eq!(process.get_counter("replica_lost"), lost_count, "boot {boot}");
            process.run_step([]);
        }
    }
}

fn create_large_put(number: u64) -> Request {
    let (value, condition) = (vec![7; 50_000].into(), Condition::Always);
    let operation = Operation::Put { value, condition, returns_previous: false };
    Request::Write(Command { key: "z".into(), request_id: number.to_string().into(), operation })
}

fn read_header(data: &MemoryFileSystem, id: u64) -> SnapshotHeader {
    Snapshots::new(data.clone()).read(id).unwrap().0
}

fn overwrite_bytes(data: &MemoryFileSystem, name: &str, offset: u64) {
    let mut file = data.open_file(name, Caching::Buffered).unwrap();
    file.write_at(offset, b"damage").unwrap();
    file.sync_data().unwrap();
}

#[test]
fn parts_of_a_split_are_lost_with_the_snapshot_of_their_parent() {
    for is_removed in [false, true] {
        let mut fixture = Fixture::new();
        fixture.split_range("x");
        let size = fixture.data.open_file("3.snapshot", Caching::Buffered).unwrap().get_size();
        match is_removed {
            true => fixture.data.remove_file("3.snapshot").unwrap(),
            false => overwrite_bytes(&fixture.data, "3.snapshot", size.unwrap() - 10_000),
        }
        fixture.check_losses(2, &[0, 2]);
    }
}

/// A crash in the recovery leaves the damaged file set aside, and the next start must find the same replicas.
#[test]
fn damaged_snapshot_costs_no_replica_whose_full_image_is_in_the_log() {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    // With this limit a checkpoint ends within the first segment, which it therefore cannot remove.
    let process = Process::try_start_with_log_limit(1, &data, &marker, 20_000).unwrap();
    let mut fixture = Fixture { data, marker, process: process.apply_genesis() };
    fixture.run_step([create_large_put(1)]);
    (0..200).for_each(|_| fixture.run_step([]));
    assert_eq!(fixture.process.get_counter("checkpoint"), 1);
    overwrite_bytes(&fixture.data, "1.snapshot", 40_000);
    let read_value = |data| {
        salvage_directories(std::slice::from_ref(data), true).unwrap()[0].store.get(b"z").value
    };
    fixture.check_losses(0, &[0, 1]);
    assert!(!fixture.data.list_files().unwrap().contains(&"1.snapshot".to_owned()));
    assert_eq!(read_value(&fixture.data), Some(vec![7; 50_000].into()));
}

/// The part has no log record, and no checkpoint record lists its file yet.
#[test]
fn part_without_its_file_is_lost_once_the_parent_has_none() {
    let mut fixture = Fixture::new();
    let position = read_header(&fixture.data, 2).position;
    fixture.split_range("c");
    fixture.write_until(|fixture| read_header(&fixture.data, 2).position > position);
    assert_eq!(fixture.process.get_counter("checkpoint"), 1);
    fixture.data.remove_file("4.snapshot").unwrap();
    fixture.check_losses(1, &[0, 3, 5]);
}

/// A crash interrupts a checkpoint after the file of the first parent. The parents between it and the parts have none.
#[test]
fn nested_splits_lose_no_replica_when_only_the_first_parent_has_its_file() {
    let mut fixture = Fixture::new();
    let position = read_header(&fixture.data, 2).position;
    ["c", "d", "e"].into_iter().for_each(|key| fixture.split_range(key));
    fixture.write_until(|fixture| read_header(&fixture.data, 2).position > position);
    assert_eq!(fixture.process.get_counter("checkpoint"), 1);
    for name in ["5.snapshot", "7.snapshot"] {
        fixture.data.remove_file(name).unwrap();
    }
    fixture.check_losses(0, &[0, 3, 4, 6, 8, 9]);
}

#[test]
fn snapshot_of_another_node_cluster_or_boot_is_not_used() {
    let changes: [fn(SnapshotHeader, u64) -> SnapshotHeader; 3] = [
        |header, _| SnapshotHeader { node: 2, ..header },
        |header, position| SnapshotHeader { cluster_id: 2, position: position + 100, ..header },
        |header, position| SnapshotHeader { boot: 99, position, ..header },
    ];
    for change_header in changes {
        let mut fixture = Fixture::new();
        (0..10).for_each(|number| drop(fixture.process.run_step([create_put(number)])));
        fixture.process.run_step([]);
        let position = fixture.process.node.get_synced_position();
        let mut snapshots = Snapshots::new(fixture.data.clone());
        let (header, chunks) = snapshots.read(2).unwrap();
        let header = change_header(header, position.0);
        snapshots.write(header, [(2, chunks.map(Result::unwrap).collect::<Vec<_>>())]).unwrap();
        fixture.check_losses(1, &[0, 3]);
    }
}

#[test]
fn crash_while_a_damaged_log_is_replaced_keeps_the_sound_writes_and_trusts_nothing() {
    let (original, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process = Process::initialize(&original, &marker);
    (1..=40).for_each(|number| drop(process.run_step([create_put(number)])));
    let read_value = |data: &MemoryFileSystem| {
        let ranges = salvage_directories(std::slice::from_ref(data), true).unwrap();
        ranges[0].store.get(b"key").value.expect("a write precedes the damage")
    };
    let final_value = read_value(&original);
    overwrite_bytes(&original, "0.segment", 3000);
    overwrite_bytes(&original, "0.segment", 3064);
    let expected = read_value(&original);
    assert_ne!(expected, final_value);
    for seed in 0..300 {
        let (data, marker) = (original.create_deep_copy(), marker.create_deep_copy());
        data.fail_after(Some(seed % 30));
        drop(Process::try_start(2, &data, &marker));
        data.lose_power(seed);
        for boot in [3, 4] {
            let mut process = Process::start(boot, &data, &marker);
            let statuses = process.node.get_replica_statuses();
            assert_eq!(statuses.len(), 2, "seed {seed}");
            assert!(
                statuses.iter().all(|status| status.trust == DiskTrust::Unusable),
                "seed {seed}"
            );
            process.run_step([]);
        }
        assert_eq!(read_value(&data), expected, "seed {seed}");
    }
}

/// The checkpoint of a full disk logs the replayed measurements of durations again, which need cluster version 5.
#[test]
fn node_that_has_lost_its_metadata_takes_the_version_of_its_other_records() {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process = Process::start_at(ClusterVersion::V5, 1, &data, &marker)
        .apply_genesis_at(ClusterVersion::V5);
    (0..300).for_each(|_| drop(process.run_step([])));
    for number in 0..40 {
        let deadline = Deadline { unix_ms: process.now.wall_ms + 600_000, ttl_ms: 600_000 };
        let operation = Operation::from(LifetimeOperation::Put {
            value: vec![7; 50_000].into(),
            condition: Condition::Always,
            returns_previous: false,
            expiry: Expiry::Relative(deadline),
        });
        // A permanent ID would log the metadata again.
        let request_id = epochkv_kv::format_request_id(process.now.wall_ms, number);
        let key = format!("key-{number}").into();
        process.run_step([Request::Write(Command { key, request_id, operation })]);
    }
    data.remove_file("0.segment").unwrap();

    let mut fixture = Fixture { process: Process::start(2, &data, &marker), data, marker };
    fixture.process.node.set_disk_full(true);
    (0..200).for_each(|_| fixture.run_step([]));
    assert_ne!(fixture.process.get_counter("checkpoint"), 0);
    assert_eq!(fixture.process.node.get_status().cluster_version, ClusterVersion::V5);
}

/// Otherwise the node would join any cluster, and its epochs would supersede that cluster's.
#[test]
fn node_that_has_lost_its_log_keeps_its_cluster_and_version() {
    let fixture = Fixture::new();
    for name in fixture.data.list_files().unwrap().iter().filter(|name| name.ends_with(".segment"))
    {
        fixture.data.remove_file(name).unwrap();
    }
    let status = Process::start(2, &fixture.data, &fixture.marker).node.get_status();
    assert_eq!((status.cluster_id, status.cluster_version), (Some(1), ClusterVersion::LATEST));
}

/// The log knows the writer's boot, but a rollback has ended that boot before the file's position.
#[test]
fn snapshot_from_another_continuation_of_the_log_is_not_used() {
    let mut fixture = Fixture::new();
    let (data, marker) = (fixture.data.create_deep_copy(), fixture.marker.create_deep_copy());
    let position = read_header(&data, 3).position;
    fixture.write_until(|fixture| read_header(&fixture.data, 3).position > position);
    let (header, chunks) = Snapshots::new(fixture.data.clone()).read(3).unwrap();

    let mut process = Process::start(7, &data, &marker);
    while process.node.get_synced_position().0 <= header.position {
        process.run_step([create_put(process.now.monotonic_us)]);
    }
    let chunks: Vec<_> = chunks.map(Result::unwrap).collect();
    Snapshots::new(data.clone()).write(header, [(3, chunks)]).unwrap();
    Fixture { data, marker, process }.check_losses(1, &[0, 2]);
}

fn replace_header(data: &MemoryFileSystem, id: u64, header: SnapshotHeader) {
    let mut snapshots = Snapshots::new(data.clone());
    let chunks: Vec<_> = snapshots.read(id).unwrap().1.map(Result::unwrap).collect();
    snapshots.write(header, [(id, chunks)]).unwrap();
}

/// The log no longer has the batch at the file's position, so only the checkpoint can name its boot.
#[test]
fn snapshot_of_another_boot_at_the_position_of_the_checkpoint_is_not_used() {
    let mut fixture = Fixture::new();
    fixture.write_until(|fixture| fixture.process.get_counter("checkpoint") == 2);
    (1..=2).for_each(|number| fixture.run_step([create_large_put(number)]));
    replace_header(&fixture.data, 2, SnapshotHeader { boot: 99, ..read_header(&fixture.data, 2) });
    fixture.check_losses(1, &[0, 3]);
}

/// The file is from a continuation of boot 1, which the metadata lists.
#[test]
fn snapshot_of_another_listed_boot_is_not_used() {
    let (data, marker, version) =
        (MemoryFileSystem::new(), MemoryFileSystem::new(), ClusterVersion::V4);
    Process::start_at(version, 1, &data, &marker).apply_genesis_at(version);
    let mut fixture =
        Fixture { process: Process::start_at(version, 2, &data, &marker), data, marker };
    fixture.write_until(|fixture| fixture.process.get_counter("checkpoint") == 2);
    (1..=2).for_each(|number| fixture.run_step([create_large_put(number)]));
    let count_losses = |data: &MemoryFileSystem| {
        Process::start_at(version, 3, data, &MemoryFileSystem::new()).get_counter("replica_lost")
    };
    assert_eq!(count_losses(&fixture.data.create_deep_copy()), 0);
    replace_header(&fixture.data, 1, SnapshotHeader { boot: 1, ..read_header(&fixture.data, 1) });
    assert_eq!(count_losses(&fixture.data), 1);
}

#[test]
fn version_1_snapshot_that_the_checkpoint_does_not_list_is_not_trusted() {
    let fixture = Fixture::new();
    let position = fixture.process.node.get_synced_position().0;
    replace_header(&fixture.data, 2, SnapshotHeader { position, ..Default::default() });
    let statuses = Process::start(2, &fixture.data, &fixture.marker).node.get_replica_statuses();
    assert_eq!(statuses.len(), 3);
    assert!(statuses.iter().all(|status| status.trust == DiskTrust::Unverified), "{statuses:?}");
}

impl Fixture {
    /// Splits off four ranges, each of which gets a value of 1 MiB.
    fn with_large_ranges() -> Self {
        let mut fixture = Self::new();
        ["b", "c", "d"].into_iter().for_each(|key| fixture.split_range(key));
        for key in ["a", "b", "c", "d"] {
            fixture.run_step([create_sized_put(key, 1, 1 << 20)]);
        }
        (0..200).for_each(|_| fixture.run_step([]));
        fixture
    }
}

fn create_sized_put(key: &str, number: u64, value_size: usize) -> Request {
    let (value, condition) = (vec![7; value_size].into(), Condition::Always);
    let operation = Operation::Put { value, condition, returns_previous: false };
    let (key, request_id) = (key.to_owned().into(), number.to_string().into());
    Request::Write(Command { key, request_id, operation })
}

#[test]
fn start_with_a_damaged_log_needs_no_room_for_a_second_copy_of_all_snapshots() {
    let mut fixture = Fixture::with_large_ranges();
    assert_eq!(fixture.process.get_counter("checkpoint"), 2);
    for (number, key) in (0..).zip(["a0", "b0", "c0", "d0"]) {
        fixture.process.run_step([create_sized_put(key, number, 1)]);
    }
    // This marker of the first release makes the log damaged after its last batch.
    fixture.data.create_file("erasure-in-progress", Caching::Buffered).unwrap();
    fixture.data.set_capacity(fixture.data.get_used_size() + (3 << 20));
    let process = Process::start(2, &fixture.data, &fixture.marker);
    assert_eq!(process.get_counter("damaged_log_found"), 1);
}

#[test]
fn start_with_a_damaged_log_names_the_lack_of_disk_space_and_succeeds_with_more() {
    let mut fixture = Fixture::with_large_ranges();
    fixture.process.run_step([create_sized_put("a0", 0, 1)]);
    fixture.data.create_file("erasure-in-progress", Caching::Buffered).unwrap();
    fixture.data.set_capacity(fixture.data.get_used_size() + (1 << 20));
    let error = Process::try_start(2, &fixture.data, &fixture.marker).err().unwrap();
    assert!(error.to_string().contains("no room to save the readable records"), "{error}");
    fixture.data.set_capacity(u64::MAX);
    let process = Process::start(3, &fixture.data, &fixture.marker);
    assert_eq!(process.get_counter("damaged_log_found"), 1);
}

/// Returns a node with 12 ranges of 2 MiB that have split since their snapshots. Its disk has room for one such range
/// beside the `log_bytes` that the log may gain, and so far less than a second copy.
fn split_all_ranges(log_bytes: u64) -> Fixture {
    let mut fixture = Fixture::new();
    // docs/internals/storage.md: data_bytes + 3 × max_log_bytes + 2 × the largest range.
    fixture.data.set_capacity((24 + 3 * 4 + 2 * 2) << 20);
    let list_keys = |suffix| (0..12).map(move |index| format!("a{index:02}{suffix}"));
    let split_ranges = |fixture: &mut Fixture, suffix| {
        let expected_count = fixture.process.node.get_status().replica_count + 12;
        let keys = list_keys(suffix).map(Into::into).collect();
        fixture
            .run_step([Request::Configure(ConfigCommand::Split { keys, reason: "test".into() })]);
        (0..300).for_each(|_| fixture.run_step([]));
        assert_eq!(fixture.process.node.get_status().replica_count, expected_count);
    };
    split_ranges(&mut fixture, "");
    for key in list_keys("/a").chain(list_keys("/z")) {
        fixture.run_step([create_sized_put(&key, 1, 1 << 20)]);
        (0..30).for_each(|_| fixture.run_step([]));
    }
    for _ in 0..2 {
        let checkpoint_count = fixture.process.get_counter("checkpoint");
        fixture.write_until(|fixture| fixture.process.get_counter("checkpoint") > checkpoint_count);
    }
    let checkpoint_count = fixture.process.get_counter("checkpoint");
    split_ranges(&mut fixture, "/m");
    assert_eq!(fixture.process.get_counter("checkpoint"), checkpoint_count);
    assert_eq!(fixture.process.get_counter("snapshot_failed"), 0);
    let capacity = fixture.data.get_used_size() + (2 << 20) + 100_000 + log_bytes;
    assert!(capacity <= 40 << 20, "capacity {capacity} exceeds the documented size");
    fixture.data.set_capacity(capacity);
    fixture
}

fn count_keys(data: &MemoryFileSystem) -> usize {
    let ranges = salvage_directories(std::slice::from_ref(data), true).unwrap();
    let keys = (0..12).flat_map(|index| ["a", "z"].map(|name| format!("a{index:02}/{name}")));
    keys.filter(|key| ranges.iter().any(|range| range.store.get(key.as_bytes()).value.is_some()))
        .count()
}

#[test]
fn checkpoint_after_splits_and_a_damaged_log_need_room_for_only_one_range() {
    let mut fixture = split_all_ranges(4 << 20);
    let checkpoint_count = fixture.process.get_counter("checkpoint");
    fixture.write_until(|fixture| {
        assert_eq!(fixture.process.get_counter("snapshot_failed"), 0);
        fixture.process.get_counter("checkpoint") > checkpoint_count
    });
    fixture.data.create_file("erasure-in-progress", Caching::Buffered).unwrap();
    let process = Process::start(2, &fixture.data, &fixture.marker);
    assert_eq!(process.get_counter("damaged_log_found"), 1);
    assert_eq!(count_keys(&fixture.data), 24);
}

#[test]
fn start_with_a_damaged_log_after_splits_needs_room_for_only_one_range() {
    let fixture = split_all_ranges(0);
    fixture.data.create_file("erasure-in-progress", Caching::Buffered).unwrap();
    let process = Process::start(2, &fixture.data, &fixture.marker);
    assert_eq!(process.get_counter("damaged_log_found"), 1);
    assert_eq!(count_keys(&fixture.data), 24);
}

/// A parent must keep its file until all of its parts have theirs, also if a part splits during the checkpoint.
#[test]
fn crash_after_any_job_of_a_checkpoint_with_splits_loses_no_replica() {
    let mut fixture = Fixture::new();
    ["b", "c", "x"].into_iter().for_each(|key| fixture.split_range(key));
    let mut has_split = false;
    while fixture.process.get_counter("checkpoint") == 1 {
        let key = if has_split { "y" } else { "a" };
        let put = create_sized_put(key, fixture.process.now.monotonic_us, 1 << 20);
        let needs_write = fixture.process.node.get_status().data_bytes < 2 << 20 || !has_split;
        for job in fixture.process.run_step(needs_write.then_some(put)).jobs {
            let file_count = fixture.data.list_files().unwrap().len();
            let result = fixture.process.worker.run(job, drop);
            if !has_split && fixture.data.list_files().unwrap().len() > file_count {
                fixture.split_range("d");
                has_split = true;
            }
            fixture.process.node.handle_job_result(result);
            let (data, marker) =
                (fixture.data.create_deep_copy(), fixture.marker.create_deep_copy());
            assert_eq!(Process::start(2, &data, &marker).get_counter("replica_lost"), 0);
        }
    }
    assert!(has_split);
}

/// The checkpoint needs four jobs, and every third job fails.
#[test]
fn checkpoint_ends_although_snapshot_errors_recur() {
    let mut fixture = Fixture::with_large_ranges();
    let (checkpoint_count, mut job_count) = (fixture.process.get_counter("checkpoint"), 0);
    for step in 0..6_000 {
        let put = (step < 4).then(|| create_sized_put(["a", "b", "c", "d"][step], 0, 1 << 20));
        for job in fixture.process.run_step(put).jobs {
            job_count += 1;
            fixture.data.fail_after((job_count % 3 == 0).then_some(0));
            fixture.process.node.handle_job_result(fixture.process.worker.run(job, drop));
            fixture.data.fail_after(None);
        }
    }
    assert_ne!(fixture.process.get_counter("snapshot_failed"), 0);
    assert!(fixture.process.get_counter("checkpoint") > checkpoint_count);
    fixture.check_losses(0, &[0, 3, 4, 6, 8, 9]);
}

#[test]
fn unused_segments_give_their_space_to_a_snapshot_on_a_full_disk() {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let process = Process::try_start_with_log_limit(1, &data, &marker, 512 << 20).unwrap();
    let mut fixture = Fixture { data, marker, process: process.apply_genesis() };
    let mut number = 0;
    // The log keeps twice the 45 MB of data as spare space.
    while fixture.process.get_counter("checkpoint") == 0 {
        number += 1;
        fixture.run_step([create_sized_put(&(number % 450).to_string(), number, 100_000)]);
        fixture.run_step([]);
        assert!(number < 2_000, "no checkpoint after {number} writes");
    }
    fixture.run_step([create_put(0)]);
    fixture.data.set_capacity(fixture.data.get_used_size() + (1 << 20));
    fixture.process.node.set_disk_full(true);
    (0..1_000).for_each(|_| fixture.run_step([]));
    assert_ne!(fixture.process.get_counter("snapshot_failed"), 0);
    assert_eq!(fixture.process.get_counter("checkpoint"), 2);
}

/// Returns the value of the only key, and whether the salvage calls it complete.
fn salvage_value(data: &MemoryFileSystem) -> (Option<bytes::Bytes>, bool) {
    let ranges = salvage_directories(std::slice::from_ref(data), true).unwrap();
    let [range] = &ranges[..] else { panic!("range_count {}, expected 1", ranges.len()) };
    (range.store.get(b"key").value, range.description.defect.is_none())
}

fn create_directory(put_count: u64) -> MemoryFileSystem {
    let data = MemoryFileSystem::new();
    let mut process = Process::initialize(&data, &MemoryFileSystem::new());
    (1..=put_count).for_each(|number| drop(process.run_step([create_put(number)])));
    data.create_deep_copy()
}

#[test]
fn no_single_faulty_read_changes_a_salvage() {
    let data = create_directory(10);
    let expected = (Some("10".into()), true);
    assert_eq!(salvage_value(&data), expected);
    for index in 0..data.get_read_count() {
        for fault in [ReadFault::Error, ReadFault::WrongBit(77)] {
            data.inject_read_fault(index, fault);
            assert_eq!(salvage_value(&data), expected, "{fault:?} in read {index}");
            assert_eq!(data.cancel_read_faults(), 0);
        }
    }
}

#[test]
fn directory_whose_readings_never_agree_is_left_out() {
    let data = create_directory(10);
    (0..10_000).for_each(|index| data.inject_read_fault(index, ReadFault::WrongBit(index)));
    assert!(salvage_directories(&[data], true).unwrap().is_empty());
}

fn salvage_key(data: &MemoryFileSystem, key: &[u8]) -> Option<bytes::Bytes> {
    let ranges = salvage_directories(std::slice::from_ref(data), true).unwrap();
    let mut holders = ranges
        .iter()
        .filter(|range| range.description.intervals.iter().any(|keys| keys.contains(key)));
    holders.next()?.store.get(key).value
}

/// The start finds damage that is gone afterwards, as after a failure of the disk's controller.
#[test]
fn salvage_reads_intact_files_that_a_start_has_set_aside() {
    let mut fixture = Fixture::new();
    fixture.run_step([create_put(40)]);
    fixture.run_step([]);
    for (data, name, offset) in
        [(fixture.data, "2.snapshot", 20), (create_directory(40), "0.segment", 3008)]
    {
        let mut original = [0; 6];
        data.open_file(name, Caching::Buffered).unwrap().read_at(offset, &mut original).unwrap();
        overwrite_bytes(&data, name, offset);
        Process::start(2, &data, &MemoryFileSystem::new()).run_step([]);
        let mut file =
            data.open_file(&format!("{name}.damaged-{:016x}", 2), Caching::Buffered).unwrap();
        assert_ne!(salvage_key(&data, b"key"), Some("40".into()), "{name}");
        file.write_at(offset, &original).unwrap();
        assert_eq!(salvage_key(&data, b"key"), Some("40".into()), "{name}");
    }
}

#[test]
fn salvage_takes_nothing_from_a_snapshot_of_another_cluster() {
    let fixture = Fixture::new();
    assert!(salvage_key(&fixture.data, b"z").is_some());
    let mut snapshots = Snapshots::new(fixture.data.clone());
    let (header, chunks) = snapshots.read(3).unwrap();
    let header = SnapshotHeader { cluster_id: 2, ..header };
    snapshots.write(header, [(3, chunks.map(Result::unwrap).collect::<Vec<_>>())]).unwrap();
    assert_eq!(salvage_key(&fixture.data, b"z"), None);
    Process::start(2, &fixture.data, &fixture.marker).run_step([]);
    assert_eq!(salvage_key(&fixture.data, b"z"), None);
}

#[test]
fn salvage_continues_after_a_file_that_cannot_be_opened() {
    let intact = Fixture::new().data;
    for name in intact.list_files().unwrap() {
        let damaged = intact.create_deep_copy();
        damaged.damage_inode(&name);
        let ranges = salvage_directories(&[damaged, intact.clone()], true).unwrap();
        let defects = Vec::from_iter(ranges.into_iter().map(|range| range.description.defect));
        assert_eq!(defects, [None, None], "{name}");
    }
}

/// An expected failure: the first chunk has the epoch, without which the log's later commands cannot be applied.
#[test]
#[should_panic(expected = "the salvage is incomplete")]
fn salvage_is_complete_without_the_first_chunk_of_a_snapshot() {
    const FIRST_CHUNK_OFFSET: u64 = 64 + 12;
    let fixture = Fixture::new();
    overwrite_bytes(&fixture.data, "3.snapshot", FIRST_CHUNK_OFFSET);
    let ranges = salvage_directories(&[fixture.data], true).unwrap();
    let range = ranges.iter().find(|range| range.store.get(b"z").value.is_some()).unwrap();
    assert_eq!(range.description.defect, None, "the salvage is incomplete");
}

/// Writes a salvaged file of range 2 as an earlier release does, in which a retry has applied `key` twice.
fn write_earlier_remnant(data: &MemoryFileSystem, cluster_version: u8, horizon_s: u32) {
    let mut range = salvage_directories(&[create_directory(2)], true).unwrap().remove(0);
    range.description.range.0 = 2;
    range.description.epoch_number.0 = 99;
    range.description.intervals[0].end = Some("m".into());
    range.description.horizon_s = horizon_s;
    let description = postcard::to_extend(&range.description, Vec::new()).unwrap();
    let chunks = std::iter::once(description).chain(range.store.into_chunks(None));
    let header = SnapshotHeader { cluster_version, ..Default::default() };
    Snapshots::for_salvaged(data.clone()).write(header, [(2, chunks)]).unwrap();
}

/// Release 0.2.0 writes version 0 and records no loss of request records. Release 0.3.0 records one as horizon 0.
#[test]
fn remnant_of_an_earlier_release_that_may_repeat_a_write_replaces_no_exact_state() {
    for (cluster_version, horizon_s, expected) in [(0, 100, "1"), (4, 0, "1"), (4, 100, "2")] {
        let (data, only_file) = (create_directory(1), MemoryFileSystem::new());
        write_earlier_remnant(&data, cluster_version, horizon_s);
        assert_eq!(
            salvage_key(&data, b"key").unwrap(),
            expected,
            "cluster_version {cluster_version}"
        );
        write_earlier_remnant(&only_file, cluster_version, horizon_s);
        assert_eq!(salvage_key(&only_file, b"key").unwrap(), "2");
    }
}

/// A segment of another log can have the expected positions, so that one image consists of the parts of two.
#[test]
fn undecodable_image_with_valid_checksums_is_log_damage() {
    let (original, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    drop(Process::initialize(&original, &marker));
    let data = MemoryFileSystem::new();
    let (mut log, _) = epochkv_storage::Log::open(data.clone()).unwrap();
    let mut is_changed = false;
    for batch in epochkv_storage::read_log(&original).unwrap() {
        let (position, mut batch) = batch.unwrap();
        // The address is in the metadata, and then in the image of the configuration range.
        if !is_changed && let Some(index) = batch.windows(6).rposition(|bytes| bytes == b"host:2") {
            (batch[index], is_changed) = (0xff, true);
        }
        log.append(position, &batch).unwrap();
    }
    log.sync().unwrap();
    drop(log);

    for (boot, lost_count) in [(2, 1), (3, 0)] {
        let mut process = Process::start(boot, &data, &marker);
        let statuses = process.node.get_replica_statuses();
        let replicas = statuses.iter().map(|status| (status.epoch.range.0, status.trust));
        assert_eq!(Vec::from_iter(replicas), [(1, DiskTrust::Unusable)], "boot {boot}");
        assert_eq!(process.get_counter("replica_lost"), lost_count, "boot {boot}");
        process.run_step([]);
    }
}
