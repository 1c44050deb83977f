//! A recovery from real files, which uses several threads.

use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::{Request, Response};
use epochkv_storage::OsFileSystem;

use super::Process;

const KEY_COUNT: u64 = 2_000;

fn format_key(index: u64) -> bytes::Bytes {
    format!("{index:04}").into()
}

/// Runs `requests` and the node's jobs for 3 s, and returns the responses in the order of the requests.
fn run_requests(process: &mut Process<OsFileSystem>, mut requests: Vec<Request>) -> Vec<Response> {
    let mut responses = Vec::new();
    for _ in 0..300 {
        let outputs = process.run_step(std::mem::take(&mut requests));
        responses.extend(outputs.responses);
        for job in outputs.jobs {
            process.node.handle_job_result(process.worker.run(job, drop));
        }
    }
    responses.sort_by_key(|&(call_id, _)| call_id);
    responses.into_iter().map(|(_, response)| response).collect()
}

#[test]
fn parallel_recovery_restores_every_key_across_checkpoints_and_splits() {
    let directory = tempfile::tempdir().unwrap();
    let [data, marker] =
        ["data", "marker"].map(|name| OsFileSystem::open(directory.path().join(name)).unwrap());
    let mut process = Process::initialize(&data, &marker);
    let reads = || (0..KEY_COUNT).map(|index| Request::Get(format_key(index))).collect();
    let mut checkpoint_count = 0;
    for round in 1..=12 {
        let create_write = |number: u64| {
            let value = format!("{round}-{number:0100}").into();
            Request::Write(Command {
                key: format_key(number % KEY_COUNT),
                request_id: format!("{round}-{number}").into(),
                operation: Operation::Put {
                    value,
                    condition: Condition::Always,
                    returns_previous: false,
                },
            })
        };
        run_requests(&mut process, (0..3 * KEY_COUNT).map(create_write).collect());
        let split = ConfigCommand::Split { keys: vec![format_key(150 * round)], reason: "".into() };
        run_requests(&mut process, vec![Request::Configure(split)]);
        if round % 3 == 0 {
            let expected = run_requests(&mut process, reads());
            let value_count = expected.iter().filter(|read| read.get_size() > 100).count();
            assert_eq!(value_count as u64, KEY_COUNT, "round {round}");
            checkpoint_count += process.get_counter("checkpoint");
            process = Process::start(round, &data, &marker);
            assert!(run_requests(&mut process, reads()) == expected, "round {round}");
        }
    }
    assert!(checkpoint_count > 0);
    assert!(process.node.get_status().replica_count > 10);
}
