//! The size of the write-ahead log while the writes are faster than the checkpoints.

use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation, Transaction, TransactionOperation};
use epochkv_node::{Request, Response};
use epochkv_storage::{Caching, FileHandle, FileSystem, MemoryFileSystem};

use crate::last_copies::Cluster;

const MAX_LOG_BYTES: u64 = 8 << 20;
const MAX_SEGMENT_BYTES: u64 = 2 * MAX_LOG_BYTES + (32 << 20);
const RANGE_COUNT: u64 = 8;
/// One value per step is 25 MB/s.
const VALUE_SIZE: usize = 250_000;

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(3, 3, MAX_LOG_BYTES);
    let keys = (1..RANGE_COUNT).map(|index| index.to_string().into()).collect();
    cluster.run_request(Request::Configure(ConfigCommand::Split { keys, reason: "test".into() }));
    cluster.run_for(5);
    cluster
}

fn measure_segments(data: &MemoryFileSystem) -> u64 {
    let names = data.list_files().unwrap().into_iter().filter(|name| name.ends_with(".segment"));
    names.map(|name| data.open_file(&name, Caching::Buffered).unwrap().get_size().unwrap()).sum()
}

/// Sends a put to the first node in each of `step_count` steps, and checks the logs. Returns the count of applied puts.
fn run_load(cluster: &mut Cluster, step_count: u64) -> usize {
    let run_step = |index: u64| {
        let (value, condition) = (vec![7; VALUE_SIZE].into(), Condition::Always);
        let operation = Operation::Put { value, condition, returns_previous: false };
        let key = format!("{}/{}", index % RANGE_COUNT, index / RANGE_COUNT % 5).into();
        let call_id = cluster.now_us;
        let command = Command { key, request_id: call_id.to_string().into(), operation };
        cluster.get_node(0).handle_request(call_id, Request::Write(command));
        let responses = cluster.run_step();
        for (node_index, machine) in cluster.machines.iter().enumerate() {
            let size = measure_segments(&machine.data);
            assert!(
                size <= MAX_SEGMENT_BYTES,
                "node_index {node_index} has {size} bytes in step {index}"
            );
        }
        responses.iter().filter(|(_, response)| matches!(response, Response::Write(_))).count()
    };
    (0..step_count).map(run_step).sum()
}

#[test]
fn writes_slow_down_to_the_rate_of_the_checkpoints() {
    let mut cluster = start_cluster();
    cluster.machines.iter_mut().for_each(|machine| machine.job_step_count = 40);
    run_load(&mut cluster, 500);
    assert!(run_load(&mut cluster, 500) > 25);
    for index in 0..3 {
        assert_ne!(cluster.get_counter(index, "log_backlog_limits_writes"), 0);
        assert_eq!(cluster.get_counter(index, "node_slow"), 0);
    }
}

#[test]
fn reads_of_several_keys_succeed_while_a_backlog_limits_the_writes() {
    let mut cluster = start_cluster();
    cluster.machines.iter_mut().for_each(|machine| machine.job_step_count = 1_000);
    run_load(&mut cluster, 200);
    assert!((0..20).any(|_| run_load(&mut cluster, 20) == 0), "the writes are not limited");
    let operations = ["0/0", "1/0"].map(|key| TransactionOperation {
        key: key.into(),
        operation: Operation::Check { condition: Condition::Always },
        is_required: false,
    });
    let read =
        Transaction { request_id: "".into(), operations: operations.into(), returns_values: false };
    let response = cluster.run_request(Request::Transaction(read));
    assert!(matches!(response, Response::Transaction(_)), "{response:?}");
}

#[test]
fn ranges_continue_without_the_only_node_whose_checkpoints_are_slow() {
    let mut cluster = start_cluster();
    cluster.machines[2].job_step_count = 300;
    run_load(&mut cluster, 400);
    assert_eq!(cluster.get_counter(2, "node_slow"), 1);
    assert!(run_load(&mut cluster, 100) > 90);
}

/// Exchanges the snapshot workers of the nodes at `indexes` with those of `other`.
fn exchange_workers(cluster: &mut Cluster, other: &mut Cluster, indexes: &[usize]) {
    for &index in indexes {
        let [own, spare] = [&mut *cluster, &mut *other]
            .map(|cluster| &mut cluster.machines[index].process.as_mut().unwrap().2);
        std::mem::swap(own, spare);
    }
}

#[test]
fn log_stays_within_its_bound_while_snapshots_cannot_be_written() {
    for (indexes, expected_counts) in [(&[2][..], 91..=100), (&[0, 1, 2], 0..=0)] {
        let (mut cluster, mut failing) = (start_cluster(), Cluster::start(3, 3, MAX_LOG_BYTES));
        failing.machines.iter().for_each(|machine| machine.data.fail_after(Some(0)));
        exchange_workers(&mut cluster, &mut failing, indexes);
        run_load(&mut cluster, 500);
        assert_ne!(cluster.get_counter(2, "snapshot_failed"), 0);
        let applied_count = run_load(&mut cluster, 100);
        assert!(expected_counts.contains(&applied_count), "{indexes:?}: {applied_count}");

        exchange_workers(&mut cluster, &mut failing, indexes);
        cluster.run_for(10);
        assert!(run_load(&mut cluster, 100) > 90);
    }
}

/// Starts a cluster whose third node is rebuilding, and already votes in some ranges.
fn start_slow_rebuild() -> Cluster {
    let mut cluster = start_cluster();
    run_load(&mut cluster, 40);
    // Each range has 1.25 MB, so the rebuild lasts beyond the load.
    cluster.settings.transfer_bytes_per_s = 250_000;
    (0..3).for_each(|index| _ = cluster.start_node(index));
    cluster.run_for(10);
    cluster.machines[2] = Default::default();
    cluster.start_node(2);
    cluster.run_for(15);
    cluster
}

#[test]
fn excessive_backlog_makes_no_node_slow_while_a_snapshot_arrives() {
    let mut cluster = start_slow_rebuild();
    cluster.machines[2].job_step_count = 300;
    run_load(&mut cluster, 400);
    assert_ne!(cluster.get_counter(2, "log_backlog_limits_writes"), 0);
    assert_eq!(cluster.get_counter(2, "node_slow"), 0);
}

/// A checkpoint cannot truncate the logged parts of an arriving snapshot.
#[test]
fn slowly_arriving_snapshot_limits_no_writes_and_makes_no_node_slow() {
    let mut cluster = start_slow_rebuild();
    let applied_count = run_load(&mut cluster, 400);
    assert!(applied_count > 360, "applied_count {applied_count}");
    assert_ne!(cluster.get_counter(2, "snapshot_blocked_checkpoint"), 0);
    assert_eq!(cluster.get_counter(2, "node_slow"), 0);

    // The snapshots that were logged at their end must be replayed.
    cluster.run_for(90);
    assert!(cluster.get_node(2).get_status().is_ready);
    cluster.start_node(2);
    cluster.run_for(20);
    assert!(cluster.get_node(2).get_status().is_ready);
    assert_eq!(cluster.get_counter(2, "replica_lost"), 0);
}
