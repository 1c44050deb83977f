//! Reads that fail or return a wrong bit once, during a start.

use epochkv_consensus::DiskTrust;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::{OpenError, Request, Response};
use epochkv_storage::{
    Caching, FileHandle, FileSystem, Log, MemoryFileSystem, ReadFault, read_log,
};

use super::{Process, create_put};

const WRITE_COUNT: u64 = 40;

/// Returns the data and the marker of a killed node that has snapshots, and later writes in several segments.
fn create_directories() -> (MemoryFileSystem, MemoryFileSystem) {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process =
        Process::try_start_with_log_limit(1, &data, &marker, 2_000).unwrap().apply_genesis();
    while process.get_counter("checkpoint") == 0 {
        for job in process.run_step([create_put(process.now.monotonic_us)]).jobs {
            let result = process.worker.run(job, drop);
            process.node.handle_job_result(result);
        }
    }
    (1..=WRITE_COUNT).for_each(|number| drop(process.run_step([create_put(number)])));
    let names = data.list_files().unwrap();
    assert!(names.iter().filter(|name| name.ends_with(".segment")).count() > 1, "{names:?}");
    (data, marker)
}

/// Checks that the start has found everything, and that the node returns the last write.
fn check_process(mut process: Process, case: &str) {
    assert_eq!(process.get_counter("boot_trusted"), 1, "{case}");
    assert_eq!(process.get_counter("damaged_snapshot_found"), 0, "{case}");
    let mut responses = process.run_step([Request::Get("key".into())]).responses;
    while responses.is_empty() {
        responses = process.run_step([]).responses;
    }
    let expected = Some(WRITE_COUNT.to_string().into());
    let response = &responses[0].1;
    assert!(
        matches!(response, Response::Get(got) if got.value == expected),
        "{case}: {response:?}"
    );
}

#[test]
fn one_faulty_read_stops_the_start_or_has_no_effect() {
    let (original_data, original_marker) = create_directories();
    let data = original_data.create_deep_copy();
    Process::start(2, &data, &original_marker.create_deep_copy());
    let mut stop_count = 0;
    for index in 0..data.get_read_count() {
        for fault in [ReadFault::Error, ReadFault::WrongBit(0)] {
            let case = format!("{fault:?} in read {index}");
            let (data, marker) =
                (original_data.create_deep_copy(), original_marker.create_deep_copy());
            data.inject_read_fault(index, fault);
            match Process::try_start(2, &data, &marker) {
                Ok(process) => check_process(process, &case),
                Err(OpenError::Storage(_)) => stop_count += 1,
                Err(error) => panic!("{case}: {error}"),
            }
            check_process(Process::start(3, &data, &marker), &case);
        }
    }
    assert!(stop_count > 0);
}

/// A process that is killed between a frame and its position leaves a valid frame that one faulty read makes look torn.
#[test]
fn faulty_read_of_an_unrecorded_last_frame_leaves_no_gap_in_the_log() {
    let (original_data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process = Process::initialize(&original_data, &marker);
    let original_marker = marker.create_deep_copy();
    let mut position_file = original_data.open_file("synced-position", Caching::Buffered).unwrap();
    let mut positions = [0; 2 * MemoryFileSystem::SECTOR_SIZE];
    position_file.read_at(0, &mut positions).unwrap();
    // A small frame lies within one atomic write, so an error in it would count as damage.
    let operation = Operation::Put {
        value: vec![7; 2_000].into(),
        condition: Condition::Always,
        returns_previous: false,
    };
    process.run_step([Request::Write(Command {
        key: "key".into(),
        request_id: "id".into(),
        operation,
    })]);
    position_file.write_at(0, &positions).unwrap();
    position_file.sync_data().unwrap();

    let data = original_data.create_deep_copy();
    Process::start(2, &data, &original_marker.create_deep_copy());
    let mut stop_count = 0;
    for index in 0..data.get_read_count() {
        let (data, marker) = (original_data.create_deep_copy(), original_marker.create_deep_copy());
        data.inject_read_fault(index, ReadFault::WrongBit(0));
        match Process::try_start(2, &data, &marker) {
            Ok(mut process) => drop(process.run_step([create_put(1)])),
            Err(_) => stop_count += 1,
        }
        let positions = Vec::from_iter(read_log(&data).unwrap().map(|batch| batch.unwrap().0));
        assert!(
            positions.is_sorted_by(|left, right| left + 1 == *right),
            "read {index}: {positions:?}"
        );
    }
    assert!(stop_count > 0);
}

#[test]
fn gap_in_the_positions_of_the_log_is_damage() {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process = Process::initialize(&data, &marker);
    (1..=3).for_each(|number| drop(process.run_step([create_put(number)])));
    let skipped_position = process.node.get_synced_position().0 - 1;
    let copy = MemoryFileSystem::new();
    let (mut log, _) = Log::open(copy.clone()).unwrap();
    for (position, batch) in read_log(&data).unwrap().map(Result::unwrap) {
        if position != skipped_position {
            log.append(position, &batch).unwrap();
        }
    }
    log.sync().unwrap();

    let process = Process::start(2, &copy, &marker);
    assert_eq!(process.get_counter("damaged_log_found"), 1);
    let statuses = process.node.get_replica_statuses();
    assert!(statuses.iter().all(|status| status.trust == DiskTrust::Unusable));
}
