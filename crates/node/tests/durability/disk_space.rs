//! The space that a data directory takes, after its keys were deleted.

use epochkv_kv::{Command, Condition, Operation, Transaction, TransactionOperation, WriteStatus};
use epochkv_node::{Refusal, Request, Response};
use epochkv_storage::{MemoryFileSystem, OsFileSystem};
use tempfile::TempDir;

use super::{CREATED_AT_MS, Process};

const MIB: u64 = 1 << 20;
const KEY_COUNT: u64 = 60;

impl Process<OsFileSystem> {
    /// Takes `step_count` steps, and runs their jobs. Only the first step has `requests`.
    fn run_with_jobs(&mut self, mut requests: Vec<Request>, step_count: u64) {
        for _ in 0..step_count {
            for job in self.run_step(requests.drain(..)).jobs {
                self.node.handle_job_result(self.worker.run(job, drop));
            }
        }
    }

    fn write_keys(&mut self, round: u64, operation: &Operation) {
        for index in 0..KEY_COUNT {
            let (key, request_id) =
                (format!("key-{index}").into(), format!("round-{round}").into());
            let command = Command { key, request_id, operation: operation.clone() };
            self.run_with_jobs(vec![Request::Write(command)], 3);
        }
    }
}

fn start_process(boot: u64, directory: &TempDir) -> Process<OsFileSystem> {
    let [data, marker] =
        ["data", "marker"].map(|name| OsFileSystem::open(directory.path().join(name)).unwrap());
    Process::try_start_with_log_limit(boot, &data, &marker, 512 * MIB).unwrap()
}

fn get_size_mib(directory: &TempDir) -> u64 {
    let files = directory.path().join("data").read_dir().unwrap();
    files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() / MIB
}

/// Returns a node that has overwritten 60 MiB of values beyond a checkpoint, and then deleted them.
fn write_and_delete_keys(data: &TempDir, is_disk_full: bool) -> Process<OsFileSystem> {
    let mut process = start_process(1, data).apply_genesis();
    let (value, condition) = (vec![7; MIB as usize].into(), Condition::Always);
    let put = Operation::Put { value, condition, returns_previous: false };
    (0..3).for_each(|round| process.write_keys(round, &put));
    assert_eq!(process.get_counter("checkpoint"), 1);
    assert!(get_size_mib(data) > 170, "size_mib {}", get_size_mib(data));
    process.node.set_disk_full(is_disk_full);
    process.run_with_jobs(Vec::new(), 100);
    process.write_keys(3, &Operation::Delete { condition: Condition::Always });
    assert!(process.node.get_status().data_bytes < MIB);
    process
}

#[test]
fn idle_node_with_a_full_disk_releases_the_space_of_deleted_keys() {
    let data = TempDir::new().unwrap();
    write_and_delete_keys(&data, true).run_with_jobs(Vec::new(), 100);
    assert!(get_size_mib(&data) < 90, "size_mib {}", get_size_mib(&data));
}

#[test]
fn node_releases_the_space_of_deleted_keys_when_it_starts_with_a_full_disk() {
    let data = TempDir::new().unwrap();
    drop(write_and_delete_keys(&data, false));
    let mut process = start_process(2, &data);
    process.node.set_disk_full(true);
    process.run_with_jobs(Vec::new(), 200);
    assert!(get_size_mib(&data) < 90, "size_mib {}", get_size_mib(&data));
}

/// No checkpoint ends, because no job runs.
#[test]
fn log_allocates_no_large_file_after_a_start_with_a_full_disk() {
    let data = TempDir::new().unwrap();
    let mut process = start_process(1, &data).apply_genesis();
    process.run_with_jobs(Vec::new(), 20);
    // One frame extends a segment to 12 MiB, and leaves no unused file.
    process.run_step((0..12).map(|index| {
        let (value, condition) = (vec![7; MIB as usize].into(), Condition::Always);
        let operation = Operation::Put { value, condition, returns_previous: false };
        let key = format!("key-{index}").into();
        Request::Write(Command { key, request_id: "put".into(), operation })
    }));
    drop(process);
    let initial_size_mib = get_size_mib(&data);
    let mut process = start_process(2, &data);
    process.node.record_free_disk_space(24 * MIB);
    process.node.set_disk_full(true);
    let mut write_count = 0;
    for index in 0..400 {
        let (key, request_id) = (format!("absent-{index}").into(), "delete".into());
        let operation = Operation::Delete { condition: Condition::Always };
        let outputs = process.run_step([Request::Write(Command { key, request_id, operation })]);
        let responses = outputs.responses.iter();
        write_count +=
            responses.filter(|(_, response)| matches!(response, Response::Write(_))).count();
    }
    assert!(write_count >= 80, "write_count {write_count}");
    // An eighth of the free space and the log is 4.5 MiB.
    let added_size_mib = get_size_mib(&data) - initial_size_mib;
    assert!(added_size_mib <= 6, "added_size_mib {added_size_mib}");
}

/// Each delete of an absent key stores a request record of 4 kB.
#[test]
fn deletes_do_not_take_the_space_that_the_log_of_a_full_disk_needs() {
    const DISK_BYTES: u64 = 60 * MIB;
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process = Process::initialize(&data, &marker);
    data.set_capacity(DISK_BYTES);
    process.node.set_disk_full(true);
    let mut responses = Vec::new();
    for step in 0..600 {
        process.node.record_free_disk_space(DISK_BYTES - data.get_used_size());
        let deletes = (0..25).map(|index| {
            let key = format!("{step}/{index}/{}", "k".repeat(4_000)).into();
            let operation = Operation::Delete { condition: Condition::Always };
            Request::Write(Command { key, request_id: "delete".into(), operation })
        });
        // It panics if the log has no space.
        let outputs = process.run_step(deletes);
        for job in outputs.jobs {
            process.node.handle_job_result(process.worker.run(job, drop));
        }
        responses.extend(outputs.responses.into_iter().map(|(_, response)| response));
    }
    let results = responses.iter().filter(|response| matches!(response, Response::Write(_)));
    assert!(results.count() > 1_000);
    assert!(matches!(responses.last(), Some(Response::Refused(Refusal::Full(_)))));
    assert_eq!(process.get_counter("snapshot_failed"), 0);
}

/// Sends 120 MB of reads of two keys, which the log stores, to a node with 24 MiB free and `value_count` values of 1 MiB.
/// Returns the responses.
fn read_on_full_disk(runs_jobs: bool, value_count: u64) -> Vec<Response> {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process =
        Process::try_start_with_log_limit(1, &data, &marker, 512 * MIB).unwrap().apply_genesis();
    for index in 0..value_count {
        let (value, condition) = (vec![7; MIB as usize].into(), Condition::Always);
        let operation = Operation::Put { value, condition, returns_previous: false };
        let command =
            Command { key: format!("key-{index}").into(), request_id: "put".into(), operation };
        process.run_step([Request::Write(command)]);
        (0..3).for_each(|_| _ = process.run_step([]));
    }
    let disk_bytes = (24 + value_count) * MIB;
    data.set_capacity(disk_bytes);
    process.node.set_disk_full(true);
    let condition = Condition::ValueEquals(vec![7; 100_000].into());
    let operations = ["a", "b"].map(|key| TransactionOperation {
        key: key.into(),
        operation: Operation::Check { condition: condition.clone() },
        is_required: false,
    });
    let read =
        Transaction { request_id: "".into(), operations: operations.into(), returns_values: false };
    let mut responses = Vec::new();
    for _ in 0..600 {
        process.node.record_free_disk_space(disk_bytes.saturating_sub(data.get_used_size()));
        // It panics if the log has no space.
        let outputs = process.run_step([Request::Transaction(read.clone())]);
        for job in outputs.jobs.into_iter().filter(|_| runs_jobs) {
            process.node.handle_job_result(process.worker.run(job, drop));
        }
        responses.extend(outputs.responses.into_iter().map(|(_, response)| response));
    }
    responses
}

#[test]
fn checkpoints_keep_the_reads_in_the_log_within_the_free_space() {
    let responses = read_on_full_disk(true, 0);
    let results = responses.iter().filter(|response| matches!(response, Response::Transaction(_)));
    assert!(results.count() > 500, "last response {:?}", responses.last());
}

#[test]
fn reads_of_several_keys_are_refused_while_the_checkpoint_of_a_full_disk_is_behind() {
    let responses = read_on_full_disk(false, 0);
    assert!(responses.iter().any(|response| matches!(response, Response::Transaction(_))));
    assert!(matches!(responses.last(), Some(Response::Refused(_))), "{:?}", responses.last());
}

#[test]
fn reads_of_several_keys_are_refused_while_a_full_disk_has_no_room_for_a_snapshot() {
    let responses = read_on_full_disk(true, 40);
    assert!(matches!(responses.last(), Some(Response::Refused(_))), "{:?}", responses.last());
}

/// Deletes 5,000 values of 5 kB on a full disk with `free_mib`. Their snapshot has 45 MB, and the deletes log 20 MB of keys.
fn delete_large_keys_on_full_disk(free_mib: u64) {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process =
        Process::try_start_with_log_limit(1, &data, &marker, 512 * MIB).unwrap().apply_genesis();
    let create_writes = |step: u64, request_id: &'static str, operation: &Operation| {
        Vec::from_iter((0..10).map(|index| {
            let key = format!("{step}/{index}/{}", "k".repeat(4_000)).into();
            Request::Write(Command {
                key,
                request_id: request_id.into(),
                operation: operation.clone(),
            })
        }))
    };
    let (value, condition) = (vec![7; 5_000].into(), Condition::Always);
    let put = Operation::Put { value, condition, returns_previous: false };
    (0..500).for_each(|step| _ = process.run_step(create_writes(step, "put", &put)));
    let disk_bytes = data.get_used_size() + free_mib * MIB;
    data.set_capacity(disk_bytes);
    process.node.set_disk_full(true);
    let (delete, mut delete_count) = (Operation::Delete { condition: Condition::Always }, 0);
    for step in 0..500 {
        process.node.record_free_disk_space(disk_bytes - data.get_used_size());
        // It panics if the log has no space.
        let outputs = process.run_step(create_writes(step, "delete", &delete));
        for job in outputs.jobs {
            process.node.handle_job_result(process.worker.run(job, drop));
        }
        let responses = outputs.responses.iter();
        delete_count +=
            responses.filter(|(_, response)| matches!(response, Response::Write(_))).count();
    }
    assert!(delete_count > 500, "delete_count {delete_count}");
}

#[test]
fn deletes_leave_space_for_the_log_of_a_full_disk_with_room_for_a_snapshot() {
    delete_large_keys_on_full_disk(200);
}

/// An expected failure: no delete is refused for the size of the log, since only deletes can make the snapshot fit.
#[test]
#[should_panic(expected = ".segment\", error: Kind(StorageFull)")]
fn deletes_leave_space_for_the_log_of_a_full_disk_without_room_for_a_snapshot() {
    delete_large_keys_on_full_disk(10);
}

/// The deletes are far below the size of the log at which a checkpoint starts.
#[test]
fn node_with_a_full_disk_releases_the_space_of_a_few_deleted_keys() {
    let data = TempDir::new().unwrap();
    let mut process = start_process(1, &data).apply_genesis();
    let (value, condition) = (vec![7; MIB as usize / 6].into(), Condition::Always);
    process.write_keys(0, &Operation::Put { value, condition, returns_previous: false });
    process.node.set_disk_full(true);
    process.run_with_jobs(Vec::new(), 100);
    let initial_size_mib = get_size_mib(&data);
    process.write_keys(1, &Operation::Delete { condition: Condition::Always });
    process.run_with_jobs(Vec::new(), 1_200);
    assert!(
        get_size_mib(&data) + 9 <= initial_size_mib,
        "size_mib {} of {initial_size_mib}",
        get_size_mib(&data)
    );
}

#[test]
fn full_node_accepts_an_add_only_to_an_existing_counter_and_with_an_id_that_expires() {
    let data = TempDir::new().unwrap();
    let mut process = start_process(1, &data).apply_genesis();
    let create_id = |number: u32| {
        let (high, low) = (CREATED_AT_MS >> 16, CREATED_AT_MS & 0xffff);
        format!("{high:08x}-{low:04x}-7000-8000-{number:012}/60")
    };
    let is_accepted = |process: &mut Process<_>, key: &'static str, request_id: String| {
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let command = Command { key: key.into(), request_id: request_id.into(), operation };
        let mut requests = vec![Request::Write(command)];
        match (0..500).find_map(|_| process.run_step(requests.drain(..)).responses.pop()) {
            Some((_, Response::Write(result))) if result.status == WriteStatus::Applied => true,
            Some((_, Response::Refused(Refusal::Full(_)))) => false,
            response => panic!("unexpected response {response:?}"),
        }
    };
    assert!(is_accepted(&mut process, "counter", create_id(1)));
    process.node.set_disk_full(true);
    process.run_step([]);
    assert!(is_accepted(&mut process, "counter", create_id(2)));
    assert!(!is_accepted(&mut process, "absent", create_id(3)));
    assert!(!is_accepted(&mut process, "counter", "permanent".into()));
}
