//! Checkpoints that append to snapshot files: what they write, and what a start makes of it.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_control::{ClusterVersion, ConfigCommand};
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::{Job, Request, Response, Settings, salvage_directories};
use epochkv_storage::{Caching, FileHandle, FileSystem, MemoryFileSystem, Snapshots};

use super::Process;
use crate::last_copies::Cluster;

const KEY_COUNT: u64 = 400;
const VALUE_SIZE: usize = 1_000;
/// The distances from the end of a file to a byte in each copy of its last trailer.
const TRAILER_DISTANCES: [u64; 2] = [10, MemoryFileSystem::SECTOR_SIZE as u64 + 10];
const DATA_BYTES: u64 = KEY_COUNT * VALUE_SIZE as u64;
const MAX_LOG_BYTES: u64 = 30_000;
/// The snapshot file of the only key range.
const NAME: &str = "1.snapshot";

/// A node whose range 1 has a snapshot file without increments, and the values that it must hold.
struct Fixture {
    data: MemoryFileSystem,
    marker: MemoryFileSystem,
    process: Process,
    version: ClusterVersion,
    settings: Settings,
    boot: u64,
    write_count: u64,
    expected_values: BTreeMap<Bytes, Option<Bytes>>,
}

impl Fixture {
    fn new() -> Self {
        Self::with_version(ClusterVersion::LATEST)
    }

    fn with_version(version: ClusterVersion) -> Self {
        let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
        let process = Process::start_at(version, 1, &data, &marker).apply_genesis_at(version);
        let expected_values = BTreeMap::new();
        let mut fixture = Self {
            data,
            marker,
            process,
            version,
            settings: Settings { max_log_bytes: MAX_LOG_BYTES, ..Default::default() },
            boot: 1,
            write_count: 0,
            expected_values,
        };
        let puts = Vec::from_iter((0..KEY_COUNT).map(|index| fixture.create_write(index, false)));
        fixture.run_step(puts);
        fixture.run_idle_seconds(1);
        fixture.restart();
        // The horizon floor of the first file has not passed these writes, so the second checkpoint replaces it.
        (0..2).for_each(|_| fixture.write_until_checkpoint());
        assert_eq!(fixture.count_increments(), 0);
        fixture
    }

    fn restart(&mut self) {
        self.boot += 1;
        let (data, marker, now) = (&self.data, &self.marker, self.process.now);
        let settings = self.settings.clone();
        self.process =
            Process::try_start_with_settings(self.boot, data, marker, settings, self.version)
                .unwrap();
        self.process.now = now;
    }

    fn create_write(&mut self, key_index: u64, is_delete: bool) -> Request {
        self.write_count += 1;
        let key = Bytes::from(format!("key-{key_index:04}"));
        let value = Bytes::from(format!("{:-<VALUE_SIZE$}", format!("value-{}", self.write_count)));
        self.expected_values.insert(key.clone(), (!is_delete).then(|| value.clone()));
        let condition = Condition::Always;
        let operation = match is_delete {
            true => Operation::Delete { condition },
            false => Operation::Put { value, condition, returns_previous: false },
        };
        Request::Write(Command { key, request_id: self.write_count.to_string().into(), operation })
    }

    /// Returns a write that is a delete in one of ten cases.
    fn create_next_write(&mut self) -> Request {
        self.create_write(self.write_count * 7 % KEY_COUNT, self.write_count % 10 == 3)
    }

    fn run_job(&mut self, job: Job) {
        let result = self.process.worker.run(job, drop);
        self.process.node.handle_job_result(result);
    }

    fn run_step(&mut self, requests: impl IntoIterator<Item = Request>) -> Vec<(u64, Response)> {
        let outputs = self.process.run_step(requests);
        outputs.jobs.into_iter().for_each(|job| self.run_job(job));
        let is_refusal = |(_, response): &(_, Response)| matches!(response, Response::Refused(_));
        assert!(!outputs.responses.iter().any(is_refusal));
        outputs.responses
    }

    fn run_idle_seconds(&mut self, duration_s: u64) {
        (0..duration_s * 100).for_each(|_| drop(self.run_step([])));
    }

    /// Writes once per second until a checkpoint has ended, so that the horizon follows the writes.
    fn write_until_checkpoint(&mut self) {
        let checkpoint_count = self.process.get_counter("checkpoint");
        for _ in 0..100 {
            let write = self.create_next_write();
            self.run_step([write]);
            self.run_idle_seconds(1);
            if self.process.get_counter("checkpoint") > checkpoint_count {
                return;
            }
        }
        panic!("no checkpoint has ended after 100 writes");
    }

    fn write_increments(&mut self, increment_count: usize) {
        (0..increment_count).for_each(|_| self.write_until_checkpoint());
        assert_eq!(self.count_increments(), increment_count);
    }

    fn count_increments(&self) -> usize {
        Snapshots::new(self.data.clone()).read(1).unwrap().1.get_increment_count()
    }

    fn get_file_size(&self) -> u64 {
        self.data.open_file(NAME, Caching::Buffered).unwrap().get_size().unwrap()
    }

    fn damage_file(&self, offset: u64) {
        let mut file = self.data.open_file(NAME, Caching::Buffered).unwrap();
        file.write_at(offset, b"damage").unwrap();
        file.sync_data().unwrap();
    }

    /// Restarts, and compares every key with `expected_values`.
    fn check_restart(&mut self) {
        self.restart();
        assert_eq!(self.process.get_counter("replica_lost"), 0);
        self.run_idle_seconds(1);
        let mut responses =
            self.run_step(Vec::from_iter(self.expected_values.keys().cloned().map(Request::Get)));
        (0..10).for_each(|_| responses.extend(self.run_step([])));
        responses.sort_by_key(|&(call_id, _)| call_id);
        assert_eq!(responses.len(), self.expected_values.len());
        for ((_, response), (key, expected)) in responses.iter().zip(&self.expected_values) {
            let is_equal = matches!(response, Response::Get(result) if result.value == *expected);
            assert!(is_equal, "key {key:?}, boot {}", self.boot);
        }
    }

    /// Returns the count of the keys whose salvaged value is not the last one, and of those without a value.
    fn count_salvage_differences(&self) -> (usize, usize) {
        let ranges = salvage_directories(std::slice::from_ref(&self.data), false).unwrap();
        assert!(ranges.iter().all(|range| range.description.defect.is_some()));
        let (mut outdated_count, mut missing_count) = (0, 0);
        for (key, expected) in &self.expected_values {
            let range = ranges
                .iter()
                .find(|range| range.description.intervals.iter().any(|keys| keys.contains(key)));
            match range.map(|range| range.store.get(key).value) {
                Some(value) => outdated_count += usize::from(value != *expected),
                None => missing_count += 1,
            }
        }
        (outdated_count, missing_count)
    }
}

#[test]
fn checkpoints_write_a_multiple_of_the_changes_and_keep_the_file_bounded() {
    let mut fixture = Fixture::new();
    let (first_write_count, mut written_bytes) = (fixture.write_count, 0);
    let mut replacement_count = 0;
    for _ in 0..30 {
        let previous_size = fixture.get_file_size();
        fixture.write_until_checkpoint();
        let is_replaced = fixture.count_increments() == 0;
        replacement_count += u64::from(is_replaced);
        written_bytes += fixture.get_file_size() - if is_replaced { 0 } else { previous_size };
        let data_bytes = fixture.process.node.get_replica_statuses()[1].data_bytes;
        assert!(fixture.get_file_size() <= data_bytes * 7 / 4 + MAX_LOG_BYTES);
    }
    let client_bytes = (fixture.write_count - first_write_count) * VALUE_SIZE as u64;
    assert!(replacement_count > 0);
    assert!(written_bytes < 6 * client_bytes, "{written_bytes} bytes for {client_bytes}");
    // A replacement at each checkpoint would write 30 times `DATA_BYTES`.
    assert!(written_bytes < 15 * DATA_BYTES, "{written_bytes} bytes");
    fixture.check_restart();
}

#[test]
fn increments_continue_across_restarts_and_epochs() {
    let mut fixture = Fixture::new();
    fixture.write_increments(1);
    fixture.check_restart();
    fixture.run_step([Request::Configure(ConfigCommand::Verify)]);
    fixture.write_until_checkpoint();
    assert!(fixture.process.get_counter("epoch_closed") > 0);
    assert_eq!(fixture.count_increments(), 2);
    fixture.check_restart();
}

#[test]
fn start_takes_each_key_from_its_last_increment() {
    let mut fixture = Fixture::new();
    for increment_count in 1..=3 {
        // The new key follows those of the base.
        let writes = [0, KEY_COUNT].map(|index| fixture.create_write(index, false));
        fixture.run_step(writes);
        fixture.write_until_checkpoint();
        assert_eq!(fixture.count_increments(), increment_count);
    }
    fixture.check_restart();
}

#[test]
fn cluster_version_4_gets_no_increment() {
    let mut fixture = Fixture::with_version(ClusterVersion::V4);
    fixture.write_until_checkpoint();
    assert_eq!(fixture.count_increments(), 0);
    fixture.version = ClusterVersion::LATEST;
    fixture.check_restart();
    fixture.run_idle_seconds(15);
    assert_eq!(fixture.process.node.get_cluster_version(), ClusterVersion::LATEST);
    // The file of version 4 is replaced first.
    fixture.write_until_checkpoint();
    fixture.write_increments(1);
    fixture.check_restart();
}

#[test]
fn split_parts_get_their_own_files() {
    let mut fixture = Fixture::new();
    fixture.write_increments(1);
    let split = ConfigCommand::Split { keys: vec!["key-0200".into()], reason: "test".into() };
    fixture.run_step([Request::Configure(split)]);
    (0..2).for_each(|_| fixture.write_until_checkpoint());
    assert_eq!(fixture.process.node.get_status().replica_count, 3);
    assert!(fixture.get_file_size() < 1_000);
    fixture.check_restart();
}

/// A delta lacks the tombstones that were purged since the file's state, so their keys would return.
#[test]
fn purge_of_tombstones_that_the_file_lacks_replaces_the_file() {
    let mut fixture = Fixture::new();
    fixture.settings.max_tombstone_percent = 0;
    fixture.settings.compaction_interval_ms = 300_000;
    fixture.check_restart();
    fixture.write_increments(1);
    let checkpoint_count = fixture.process.get_counter("checkpoint");
    let deletes = Vec::from_iter((1..6).map(|index| fixture.create_write(index, true)));
    fixture.run_step(deletes);
    // A compaction purges the tombstones that are 600 s behind the horizon, which advances only after a write.
    for _ in 0..4 {
        fixture.run_idle_seconds(350);
        let write = fixture.create_write(KEY_COUNT - 1, false);
        fixture.run_step([write]);
    }
    assert_eq!(fixture.process.get_counter("checkpoint"), checkpoint_count);
    fixture.write_until_checkpoint();
    fixture.check_restart();
    assert_eq!(fixture.count_increments(), 0);
}

#[test]
fn disk_without_spare_space_loses_its_increments() {
    let mut fixture = Fixture::new();
    fixture.write_increments(1);
    fixture.process.node.record_disk_headroom(MAX_LOG_BYTES);
    // The range has no write that would make a checkpoint visit it.
    fixture.process.node.set_disk_full(true);
    fixture.run_idle_seconds(2);
    assert_eq!(fixture.count_increments(), 0);
    fixture.process.node.set_disk_full(false);
    fixture.run_idle_seconds(1);
    fixture.write_until_checkpoint();
    assert_eq!(fixture.count_increments(), 0);
    fixture.process.node.record_disk_headroom(10 * MAX_LOG_BYTES);
    fixture.write_increments(1);
    fixture.check_restart();
}

#[test]
fn running_node_replaces_a_file_with_a_damaged_base_or_increment() {
    for distances_from_end in [&TRAILER_DISTANCES[..], &[5_000], &[DATA_BYTES / 2]] {
        let mut fixture = Fixture::new();
        fixture.write_increments(1);
        for distance in distances_from_end {
            fixture.damage_file(fixture.get_file_size() - distance);
        }
        fixture.run_idle_seconds(12);
        assert_eq!(fixture.process.get_counter("damaged_snapshot_found"), 1);
        assert_eq!(fixture.count_increments(), 0);
        fixture.check_restart();
    }
}

#[test]
fn start_discards_a_replica_whose_required_increment_is_damaged() {
    let mut fixture = Fixture::new();
    fixture.write_increments(2);
    fixture.damage_file(fixture.get_file_size() - 5_000);
    let (outdated_count, missing_count) = fixture.count_salvage_differences();
    assert!((1..40).contains(&outdated_count), "{outdated_count} outdated keys");
    assert_eq!(missing_count, 0);
    fixture.restart();
    assert_eq!(fixture.process.get_counter("replica_lost"), 1);
}

#[test]
fn start_discards_a_replica_whose_required_increment_has_lost_both_trailers() {
    let mut fixture = Fixture::new();
    fixture.write_increments(2);
    for distance in TRAILER_DISTANCES {
        fixture.damage_file(fixture.get_file_size() - distance);
    }
    assert_eq!(fixture.count_salvage_differences().1, 0, "missing keys");
    fixture.restart();
    assert_eq!(fixture.process.get_counter("replica_lost"), 1);
}

#[test]
fn one_damaged_copy_of_a_trailer_costs_nothing() {
    let mut fixture = Fixture::new();
    for increment_count in 1..=2 {
        fixture.write_until_checkpoint();
        assert_eq!(fixture.count_increments(), increment_count);
    }
    fixture.damage_file(fixture.get_file_size() - 10);
    fixture.check_restart();
    fixture.write_until_checkpoint();
    assert_eq!(fixture.count_increments(), 0);
    fixture.check_restart();
}

/// The first of three increments loses its header, its records or both of its trailers.
#[test]
fn salvage_loses_only_the_writes_of_a_damaged_chunk_of_an_increment() {
    let sector_size = MemoryFileSystem::SECTOR_SIZE as u64;
    for damage_index in 0..3 {
        let mut fixture = Fixture::new();
        let (start_offset, base_values) =
            (fixture.get_file_size(), fixture.expected_values.clone());
        fixture.write_increments(1);
        let (end_offset, first_values) = (fixture.get_file_size(), fixture.expected_values.clone());
        (0..2).for_each(|_| fixture.write_until_checkpoint());
        assert_eq!(fixture.count_increments(), 3);
        let offsets: [&[u64]; 3] = [
            &[start_offset + 14],
            &[end_offset - 5_000],
            &[end_offset - 10, end_offset - sector_size - 10],
        ];
        offsets[damage_index].iter().for_each(|&offset| fixture.damage_file(offset));
        let ranges = salvage_directories(std::slice::from_ref(&fixture.data), false).unwrap();
        assert!(ranges.len() == 1 && ranges[0].description.defect.is_some());
        assert_eq!(ranges[0].description.intervals, [Default::default()]);
        let mut later_count = 0;
        for (key, expected) in &fixture.expected_values {
            let value = ranges[0].store.get(key).value;
            later_count += usize::from(*expected != first_values[key]);
            let may_be_outdated = damage_index > 0 && *expected == first_values[key];
            let is_outdated = may_be_outdated && value == base_values[key];
            assert!(value == *expected || is_outdated, "key {key:?}, damage_index {damage_index}");
        }
        assert!(later_count > 40, "{later_count} keys in the later increments");
    }
}

/// A write that is replayed on the earlier value would get a version under which the key has had another value.
#[test]
fn salvage_replays_no_write_on_a_key_that_a_lost_chunk_may_have_changed() {
    let mut fixture = Fixture::new();
    fixture.settings.max_log_bytes = 5 * DATA_BYTES;
    fixture.check_restart();
    let mut indexes = (0..12 * KEY_COUNT).cycle();
    let mut write_keys = |fixture: &mut Fixture, count| {
        let writes = Vec::from_iter(
            indexes.by_ref().take(count).map(|index| fixture.create_write(index, false)),
        );
        fixture.run_step(writes);
        fixture.run_idle_seconds(25);
    };
    // The range grows until an increment can have many chunks, and the last of these checkpoints replaces the file.
    (0..3).for_each(|_| write_keys(&mut fixture, 4 * KEY_COUNT as usize));
    fixture.settings.max_log_bytes = MAX_LOG_BYTES;
    fixture.check_restart();
    fixture.write_until_checkpoint();
    let start_offset = fixture.get_file_size();
    write_keys(&mut fixture, 2 * KEY_COUNT as usize);
    let (key, end_offset) = (Bytes::from("key-0400"), fixture.get_file_size());
    let lost_value = fixture.expected_values[&key].clone().unwrap();
    let writes = [KEY_COUNT, 3 * KEY_COUNT].map(|index| fixture.create_write(index, false));
    fixture.run_step(writes);
    fixture.run_idle_seconds(1);
    let salvage_store =
        |data| salvage_directories(std::slice::from_ref(data), false).unwrap().remove(0).store;
    let intact = salvage_store(&fixture.data);

    let mut increment = vec![0; (end_offset - start_offset) as usize];
    fixture
        .data
        .open_file(NAME, Caching::Buffered)
        .unwrap()
        .read_at(start_offset, &mut increment)
        .unwrap();
    let offset = increment.windows(VALUE_SIZE).position(|bytes| bytes == lost_value).unwrap();
    fixture.damage_file(start_offset + offset as u64);
    let damaged = salvage_store(&fixture.data);
    assert_eq!(damaged.get(&key).version + 2, intact.get(&key).version);
    assert_eq!(damaged.get(b"key-1200"), intact.get(b"key-1200"));
}

/// The file of a rolled-back directory may hold writes of another history, which no delta would remove.
#[test]
fn full_image_makes_the_next_checkpoint_replace_the_file() {
    let mut cluster = Cluster::start(3, 3, 100_000);
    let run_checkpoint = |cluster: &mut Cluster| {
        let checkpoint_count = cluster.get_counter(2, "checkpoint");
        while cluster.get_counter(2, "checkpoint") == checkpoint_count {
            cluster.put_value("small", &[1; 5_000]);
            cluster.run_for(1);
        }
    };
    let count_increments = |cluster: &Cluster, index: usize| {
        let snapshots = Snapshots::new(cluster.machines[index].data.clone());
        snapshots.read(1).unwrap().1.get_increment_count()
    };
    cluster.put_value("large", &[2; 900_000]);
    (0..4).for_each(|_| run_checkpoint(&mut cluster));
    let older_copy = cluster.machines[2].data.create_deep_copy();
    cluster.put_value("small", b"");
    cluster.machines[2].data = older_copy;
    assert!(count_increments(&cluster, 2) > 0);
    // Only the logged image exceeds this limit.
    cluster.settings.max_log_bytes = 800_000;
    cluster.start_node(2);
    cluster.run_for(10);
    assert_eq!(cluster.get_counter(2, "quarantined_replica_replaced"), 2);
    assert_ne!(cluster.get_counter(2, "checkpoint"), 0);
    assert_eq!(cluster.get_counter(2, "snapshot_increment"), 0);
}

#[test]
fn salvage_applies_the_increments_to_the_sound_chunks_of_a_damaged_base() {
    let mut fixture = Fixture::new();
    fixture.write_increments(2);
    fixture.damage_file(DATA_BYTES / 2);
    let (outdated_count, missing_count) = fixture.count_salvage_differences();
    assert_eq!(outdated_count, 0);
    assert!((1..150).contains(&missing_count), "{missing_count} missing keys");
}

/// The first boot is killed at each operation of an append. The second one ends a checkpoint that needs no new file, and
/// then the power fails.
#[test]
fn increment_that_a_killed_process_has_not_synced_survives_a_later_power_loss() {
    let mut is_appended = false;
    for operation_count in 0..100 {
        let mut fixture = Fixture::new();
        // The verification has a job of its own, which is over before the checkpoint starts.
        fixture.run_idle_seconds(7);
        let writes = Vec::from_iter((0..40).map(|_| fixture.create_next_write()));
        let mut jobs = fixture.process.run_step(writes).jobs;
        while jobs.is_empty() {
            jobs = fixture.process.run_step([]).jobs;
        }
        fixture.data.fail_after(Some(operation_count));
        jobs.into_iter().for_each(|job| fixture.run_job(job));
        fixture.data.fail_after(None);
        is_appended = fixture.process.get_counter("snapshot_increment") == 1;
        fixture.restart();
        fixture.run_idle_seconds(2);
        assert_eq!(fixture.process.get_counter("checkpoint"), 1);
        fixture.data.lose_power(operation_count);
        fixture.check_restart();
        if is_appended {
            break;
        }
    }
    assert!(is_appended);
}
