use epochkv_kv::{
    MAX_BATCH_STEP_COUNT, MAX_VALUE_SIZE, ReadResult, ScanPage, TransactionResult,
    TransactionStatus, WriteResult, WriteStatus,
};

use super::super::reads::ReadCommand;
use super::super::scan::parse_scan;
use super::super::several_keys::KeysCommand;
use super::super::writes::WriteCommand;
use super::*;

const APPLIED: Response = Response::Write(WriteResult {
    status: WriteStatus::Applied,
    version: 1,
    was_present: false,
    counter: None,
    previous_value: None,
});

/// Appends commands such as `set:a`, `once:a`, `get:a`, `mset:a,b` and `scan:0`.
fn push_commands(pipeline: &mut Pipeline, commands: &str) {
    for (name, key) in commands.split_whitespace().map(|word| word.split_once(':').unwrap()) {
        let key = Bytes::copy_from_slice(key.as_bytes());
        let task = match name {
            "get" => Task::Read { key, command: ReadCommand::Get },
            "mset" | "once-mset" | "mget" => {
                let keys = key.split(|&byte| byte == b',').map(Bytes::copy_from_slice);
                let command = match name {
                    "mget" => KeysCommand::Get.parse("mget", &Vec::from_iter(keys)),
                    _ => KeysCommand::Set
                        .parse("mset", &Vec::from_iter(keys.flat_map(|key| [key, "v".into()]))),
                };
                command.unwrap().into_task((name == "once-mset").then(|| "id".into()))
            }
            "scan" => {
                let (scan, filter) = parse_scan(&[key], &CursorTable::new(), None).unwrap();
                Task::Scan { scan, filter }
            }
            _ => {
                let value = vec![b'v'; if name == "large" { MAX_VALUE_SIZE } else { 5 }];
                let (operation, format) = WriteCommand::Set.parse("set", &[value.into()]).unwrap();
                Task::Write {
                    key,
                    request_id: (name == "once").then(|| "id".into()),
                    operation,
                    format,
                }
            }
        };
        pipeline.push_task(task, Version::Resp2, Instant::now());
    }
}

fn create_pipeline(commands: &str) -> Pipeline {
    let mut pipeline = Pipeline::new(Duration::ZERO, usize::MAX);
    push_commands(&mut pipeline, commands);
    pipeline
}

fn take_requests(pipeline: &mut Pipeline) -> Vec<(u64, Request)> {
    pipeline.take_requests(RequestOptions { unix_ms: 0, supports_batches: true }, Instant::now())
}

/// Returns the tag of the only request, and its count of steps if it is a valid batch.
fn take_step_count(pipeline: &mut Pipeline) -> (u64, Option<usize>) {
    match &take_requests(pipeline)[..] {
        [(tag, Request::Batch(batch))] => {
            assert_eq!(batch.validate_arguments(), Ok(()));
            (*tag, Some(batch.steps.len()))
        }
        [(tag, _)] => (*tag, None),
        requests => panic!("{} requests", requests.len()),
    }
}

fn create_batch_response(statuses: &[WriteStatus]) -> Response {
    let create_result = |&status| WriteResult { status, ..APPLIED.get_write_results()[0].clone() };
    Response::Batch(statuses.iter().map(create_result).collect())
}

fn create_read_response(value: impl Into<Bytes>) -> Response {
    Response::Get(ReadResult::new(Some(value.into()), 1))
}

fn take_tags(pipeline: &mut Pipeline) -> Vec<u64> {
    take_requests(pipeline).into_iter().map(|(tag, _)| tag).collect()
}

/// Delivers a response, and returns the replies that it releases.
fn deliver_response(pipeline: &mut Pipeline, tag: u64, response: Response) -> String {
    pipeline.handle_response(tag, response, &CursorTable::new(), 100_000);
    let mut output = BytesMut::new();
    pipeline.encode_replies(&mut output, usize::MAX);
    String::from_utf8(output.to_vec()).unwrap()
}

#[test]
fn runs_keys_concurrently_and_replies_in_order() {
    let mut pipeline = create_pipeline("set:a get:a get:b");
    assert_eq!(take_tags(&mut pipeline), [0, 2]);
    assert_eq!(deliver_response(&mut pipeline, 2, create_read_response("b")), "");
    assert!(take_tags(&mut pipeline).is_empty());
    assert_eq!(deliver_response(&mut pipeline, 0, APPLIED), "+OK\r\n");
    assert_eq!(take_tags(&mut pipeline), [1]);
    let replies = deliver_response(&mut pipeline, 1, create_read_response("a"));
    assert_eq!(replies, "$1\r\na\r\n$1\r\nb\r\n");
    assert_eq!((pipeline.commands.get_size(), pipeline.commands.get_reserved_size()), (0, 0));
}

#[test]
fn read_shares_only_a_request_that_starts_after_its_arrival() {
    let mut pipeline = create_pipeline("get:a get:a");
    assert_eq!(take_tags(&mut pipeline), [0]);
    push_commands(&mut pipeline, "get:a");
    let replies = deliver_response(&mut pipeline, 0, create_read_response("a"));
    assert_eq!(replies, "$1\r\na\r\n".repeat(2));
    assert_eq!(take_tags(&mut pipeline), [2]);
}

#[test]
fn reads_do_not_share_a_request_across_a_write() {
    let mut pipeline = create_pipeline("get:a set:a get:a");
    assert_eq!(take_tags(&mut pipeline), [0]);
    assert_eq!(deliver_response(&mut pipeline, 0, create_read_response("a")), "$1\r\na\r\n");
    assert_eq!(take_tags(&mut pipeline), [1]);
}

#[test]
fn scan_waits_for_earlier_commands() {
    let mut pipeline = create_pipeline("set:a scan:0");
    assert_eq!(take_tags(&mut pipeline), [0]);
    deliver_response(&mut pipeline, 0, APPLIED);
    assert_eq!(take_tags(&mut pipeline), [1]);
    let page = Response::Scan(ScanPage { entries: Vec::new(), next_start: None });
    assert_eq!(deliver_response(&mut pipeline, 1, page), "*2\r\n$1\r\n0\r\n*0\r\n");
    assert!(!pipeline.needs_response());
}

#[test]
fn refuses_commands_behind_one_without_a_result() {
    let refusals = [Refusal::Overloaded, Refusal::Full("full".into())];
    for response in refusals.map(Response::Refused).into_iter().chain([Response::Unknown]) {
        let mut pipeline = create_pipeline("set:a");
        take_tags(&mut pipeline);
        push_commands(&mut pipeline, "set:a get:a scan:0 once:a set:b");
        let refused_count = 2 + usize::from(response != Response::Unknown);
        let replies = deliver_response(&mut pipeline, 0, response);
        let codes: Vec<_> = replies.lines().filter_map(|line| line.split(' ').next()).collect();
        assert_eq!(codes, ["-UNKNOWN", "-UNKNOWN", "-UNAVAILABLE", "-UNAVAILABLE", "-UNKNOWN"]);
        assert_eq!(replies.matches("This one was refused").count(), refused_count);
        assert_eq!(take_tags(&mut pipeline), [5]);
    }
}

#[test]
fn discards_a_value_above_the_memory_limit() {
    let mut pipeline = create_pipeline("get:a get:a");
    take_tags(&mut pipeline);
    let replies = deliver_response(&mut pipeline, 0, create_read_response("v".repeat(60_000)));
    assert!(replies.starts_with("$60000\r\n"));
    assert!(replies.lines().last().unwrap().starts_with("-UNAVAILABLE"));
}

#[test]
fn write_does_not_run_behind_a_discarded_value() {
    let mut pipeline = create_pipeline("get:a set:a scan:0");
    take_tags(&mut pipeline);
    let replies = deliver_response(&mut pipeline, 0, create_read_response("v".repeat(200_000)));
    assert_eq!(replies.matches("-UNAVAILABLE").count(), 2, "{replies}");
    assert_eq!(replies.matches("This one was refused").count(), 1, "{replies}");
    assert!(take_tags(&mut pipeline).is_empty());
}

#[test]
fn generated_id_of_an_unknown_write_is_resolved_before_the_next_command() {
    let take_command = |pipeline: &mut Pipeline| match take_requests(pipeline).pop() {
        Some((_, Request::Write(command))) => command,
        request => panic!("{request:?} is no write"),
    };
    let mut pipeline = create_pipeline("set:a");
    let expected = Command { operation: Operation::Resolve, ..take_command(&mut pipeline) };
    deliver_response(&mut pipeline, 0, Response::Unknown);
    for (tag, response, expected_cause) in
        [(1, Response::Unknown, Some(BEHIND_FAILURE)), (2, APPLIED, None)]
    {
        push_commands(&mut pipeline, "set:a");
        assert_eq!(take_command(&mut pipeline), expected);
        let replies = deliver_response(&mut pipeline, tag, response);
        assert_eq!(replies.trim_end().split("This one was refused: ").nth(1), expected_cause);
    }
    assert!(matches!(take_command(&mut pipeline).operation, Operation::Put { .. }));
    assert_eq!(deliver_response(&mut pipeline, 2, APPLIED), "+OK\r\n");
}

/// A known issue: a replica that has exhausted its memory or disk refuses `Resolve`, although it serves reads.
/// The responses model that node. A fix must make it accept `Resolve`, because an earlier read is no proof of the outcome.
#[test]
#[should_panic(expected = "the key stays refused")]
fn key_is_readable_after_an_unknown_write_while_a_replica_is_exhausted() {
    let mut pipeline = create_pipeline("set:a");
    take_tags(&mut pipeline);
    deliver_response(&mut pipeline, 0, Response::Unknown);
    let mut replies = String::new();
    for _ in 0..3 {
        push_commands(&mut pipeline, "get:a");
        while let Some((tag, request)) = take_requests(&mut pipeline).pop() {
            let response = match request {
                Request::Write(_) => Response::Refused(Refusal::Full("exhausted".into())),
                _ => create_read_response("a"),
            };
            replies = deliver_response(&mut pipeline, tag, response);
        }
    }
    assert_eq!(replies, "$1\r\na\r\n", "the key stays refused");
}

/// The range of the keys that start with 1 stays unavailable.
#[test]
fn many_unknown_writes_stop_no_later_one_and_are_resolved_in_the_background() {
    let commands: Vec<_> = (0..40_000).map(|index| format!("set:{index}")).collect();
    let mut pipeline = create_pipeline(&commands.join(" "));
    for tag in take_tags(&mut pipeline) {
        deliver_response(&mut pipeline, tag, Response::Unknown);
    }
    push_commands(&mut pipeline, "set:a");
    let (start, options) = (Instant::now(), RequestOptions { unix_ms: 0, supports_batches: true });
    let mut resolved_keys = HashSet::new();
    for elapsed_s in 0..160 {
        let requests = pipeline.take_requests(options, start + Duration::from_secs(elapsed_s));
        assert_eq!(requests[0].0 == 40_000, elapsed_s == 0);
        for (tag, request) in requests.into_iter().skip(usize::from(elapsed_s == 0)) {
            let Request::Write(Command { key, operation: Operation::Resolve, .. }) = request else {
                panic!("{request:?} is no resolution");
            };
            let is_available = !key.starts_with(b"1");
            deliver_response(
                &mut pipeline,
                tag,
                if is_available { APPLIED } else { Response::Unknown },
            );
            assert!(!is_available || resolved_keys.insert(key));
        }
    }
    assert_eq!(resolved_keys.len(), 40_000 - 11_111);
    assert!(pipeline.unresolved_ids.find_resolution(&"1".into()).is_some());
    assert!(pipeline.unresolved_ids.find_resolution(&"2".into()).is_none());
}

#[test]
fn commands_behind_a_scan_wait_for_it() {
    let mut pipeline = create_pipeline("set:a scan:0 set:a set:a set:b scan:0 set:b");
    let page = Response::Scan(ScanPage { entries: Vec::new(), next_start: None });
    let batch_response = create_batch_response(&[WriteStatus::Applied; 2]);
    let rounds: [&[(u64, Response)]; 5] = [
        &[(0, APPLIED)],
        &[(1, page.clone())],
        &[(2, batch_response), (4, APPLIED)],
        &[(5, page)],
        &[(6, APPLIED)],
    ];
    for round in rounds {
        assert!(take_tags(&mut pipeline).iter().eq(round.iter().map(|(tag, _)| tag)), "{round:?}");
        for (tag, response) in round {
            assert_ne!(deliver_response(&mut pipeline, *tag, response.clone()), "");
        }
    }
}

#[test]
fn batches_are_bounded_in_count_and_bytes() {
    let mut pipeline = create_pipeline(&"once:a ".repeat(MAX_BATCH_STEP_COUNT + 1));
    assert_eq!(take_step_count(&mut pipeline), (0, Some(MAX_BATCH_STEP_COUNT)));
    assert_eq!(take_step_count(&mut create_pipeline(&"large:a ".repeat(8))), (0, Some(3)));
}

#[test]
fn steps_without_a_result_are_submitted_again() {
    let mut pipeline = create_pipeline("set:a set:a get:a set:a set:a");
    assert_eq!(take_step_count(&mut pipeline), (0, Some(5)));
    let response = create_batch_response(&[WriteStatus::Applied; 2]);
    assert_eq!(deliver_response(&mut pipeline, 0, response), "+OK\r\n+OK\r\n");
    assert_eq!(take_step_count(&mut pipeline), (2, Some(3)));
}

/// A write by itself gets the stored result of its ID from a full range, and a batch does not.
#[test]
fn refusal_that_one_step_can_cause_splits_the_batch() {
    let mut pipeline = create_pipeline("once:a set:a set:a");
    let refusal = Response::Refused(Refusal::Invalid("future ID".into()));
    for (step_count, expected_replies) in
        [(Some(4), ""), (Some(2), ""), (None, "-ERR future ID\r\n")]
    {
        assert_eq!(take_step_count(&mut pipeline), (0, step_count));
        assert_eq!(deliver_response(&mut pipeline, 0, refusal.clone()), expected_replies);
    }
    assert_eq!(take_step_count(&mut pipeline), (1, Some(2)));
}

#[test]
fn write_under_once_executes_although_the_id_of_its_guard_has_expired() {
    let mut pipeline = create_pipeline("once:a");
    assert_eq!(take_step_count(&mut pipeline), (0, Some(2)));
    let response = create_batch_response(&[WriteStatus::IdExpired]);
    assert_eq!(deliver_response(&mut pipeline, 0, response), "");
    assert_eq!(take_step_count(&mut pipeline), (0, None));
    assert_eq!(deliver_response(&mut pipeline, 0, APPLIED), "+OK\r\n");
}

#[test]
fn unguarded_write_under_once_is_cancelled_only_by_another_command() {
    for (next_command, is_cancelled) in [("once:a", false), ("set:a", true)] {
        let mut pipeline = create_pipeline("once:a");
        pipeline
            .take_requests(RequestOptions { unix_ms: 0, supports_batches: false }, Instant::now());
        deliver_response(&mut pipeline, 0, Response::Unknown);
        push_commands(&mut pipeline, next_command);
        let Some((tag, Request::Write(command))) = take_requests(&mut pipeline).pop() else {
            panic!("the request must be a write");
        };
        assert_eq!(command.request_id, "id");
        assert_eq!(command.operation == Operation::Resolve, is_cancelled);
        assert_eq!(deliver_response(&mut pipeline, tag, APPLIED).is_empty(), is_cancelled);
        assert_eq!(pipeline.unresolved_ids.get_size(), 0);
    }
}

fn create_transaction_response() -> Response {
    let operations = vec![epochkv_kv::OperationResult::Status(WriteStatus::Applied); 2];
    Response::Transaction(TransactionResult { status: TransactionStatus::Applied, operations })
}

#[test]
fn consecutive_scans_run_concurrently() {
    let mut pipeline = create_pipeline("scan:0 scan:0 scan:0 set:a scan:0");
    assert_eq!(take_tags(&mut pipeline), [0, 1, 2]);
    for tag in [1, 0, 2] {
        assert!(take_tags(&mut pipeline).is_empty());
        deliver_response(
            &mut pipeline,
            tag,
            Response::Scan(ScanPage { entries: Vec::new(), next_start: None }),
        );
    }
    assert_eq!(take_tags(&mut pipeline), [3]);
}

#[test]
fn overload_defers_commands_while_other_requests_succeed() {
    let mut pipeline = create_pipeline("set:a set:b set:c mset:d,e set:f");
    assert_eq!(take_tags(&mut pipeline), [0, 1, 2, 3, 4]);
    let refusal = Response::Refused(Refusal::Overloaded);
    for tag in 1..5 {
        deliver_response(&mut pipeline, tag, refusal.clone());
    }
    assert!(take_tags(&mut pipeline).is_empty());
    assert_eq!(deliver_response(&mut pipeline, 0, APPLIED), "+OK\r\n");
    assert_eq!(take_tags(&mut pipeline), [2, 1]);
    assert_eq!(deliver_response(&mut pipeline, 2, refusal.clone()), "");
    assert_eq!(deliver_response(&mut pipeline, 1, APPLIED), "+OK\r\n");
    assert_eq!(take_tags(&mut pipeline), [4, 3]);
    assert_eq!(deliver_response(&mut pipeline, 3, refusal.clone()), "");
    let replies = deliver_response(&mut pipeline, 4, refusal);
    assert_eq!(replies.matches("refused: too many requests").count(), 3, "{replies}");
    assert!(!pipeline.needs_response());
}

#[test]
fn transaction_waits_for_its_keys_and_no_other() {
    let mut pipeline = create_pipeline("set:a set:b mset:a,b get:b set:c");
    assert_eq!(take_tags(&mut pipeline), [0, 1, 4]);
    deliver_response(&mut pipeline, 1, APPLIED);
    assert!(take_tags(&mut pipeline).is_empty());
    deliver_response(&mut pipeline, 0, APPLIED);
    assert_eq!(take_tags(&mut pipeline), [2]);
    assert_eq!(deliver_response(&mut pipeline, 2, create_transaction_response()), "+OK\r\n");
    assert_eq!(take_tags(&mut pipeline), [3]);
}

#[test]
fn failure_reaches_the_later_commands_on_all_keys_of_a_transaction() {
    let mut pipeline = create_pipeline("set:a set:b mset:a,b mget:b,c set:c set:d");
    assert_eq!(take_tags(&mut pipeline), [0, 1, 5]);
    deliver_response(&mut pipeline, 5, APPLIED);
    deliver_response(&mut pipeline, 0, Response::Unknown);
    let replies = deliver_response(&mut pipeline, 1, APPLIED);
    let codes: Vec<_> = replies.lines().filter_map(|line| line.split(' ').next()).collect();
    assert_eq!(codes, ["+OK", "-UNKNOWN", "-UNAVAILABLE", "-UNKNOWN", "+OK"]);
    assert!(take_tags(&mut pipeline).is_empty());
    assert!(pipeline.key_queues.is_empty() && pipeline.transactions.is_empty());
}

#[test]
fn unknown_transaction_is_resolved_on_its_keys_unless_it_is_retried() {
    for (next_command, is_resolved) in [("once-mset:a,b", false), ("mset:a,b", true)] {
        let mut pipeline = create_pipeline("once-mset:a,b");
        take_tags(&mut pipeline);
        assert!(deliver_response(&mut pipeline, 0, Response::Unknown).contains("same request ID"));
        push_commands(&mut pipeline, next_command);
        if is_resolved {
            let requests = take_requests(&mut pipeline);
            assert_eq!(requests.len(), 2);
            for ((tag, request), key) in requests.into_iter().zip(["a", "b"]) {
                let expected = Command {
                    key: key.into(),
                    request_id: "id".into(),
                    operation: Operation::Resolve,
                };
                assert_eq!(request, Request::Write(expected));
                assert!(take_tags(&mut pipeline).is_empty());
                deliver_response(&mut pipeline, tag, APPLIED);
            }
        }
        assert!(matches!(take_requests(&mut pipeline)[..], [(1, Request::Transaction(_))]));
        assert_eq!(deliver_response(&mut pipeline, 1, create_transaction_response()), "+OK\r\n");
        assert_eq!(pipeline.unresolved_ids.get_size(), 0);
    }
}

/// An expected failure: only a single write has a guard, which keeps its ID usable. The previous test is the control.
#[test]
#[should_panic(expected = "the ID is cancelled")]
fn read_after_an_unknown_transaction_under_once_keeps_its_id_usable() {
    let mut pipeline = create_pipeline("once-mset:a,b");
    take_tags(&mut pipeline);
    deliver_response(&mut pipeline, 0, Response::Unknown);
    push_commands(&mut pipeline, "get:a");
    let requests = take_requests(&mut pipeline);
    assert!(!requests.is_empty());
    for (_, request) in requests {
        let is_cancellation = matches!(&request, Request::Write(command)
            if command.request_id == "id" && command.operation == Operation::Resolve);
        assert!(!is_cancellation, "the ID is cancelled: {request:?}");
    }
}

#[test]
fn many_unknown_transactions_under_once_are_not_cancelled_before_their_retries() {
    let commands: String =
        (0..2_000).map(|index| format!("once-mset:a{index},b{index} ")).collect();
    let mut pipeline = create_pipeline(&commands);
    for tag in take_tags(&mut pipeline) {
        deliver_response(&mut pipeline, tag, Response::Unknown);
    }
    assert_eq!(take_requests(&mut pipeline), []);
    push_commands(&mut pipeline, &commands);
    for (tag, request) in take_requests(&mut pipeline) {
        assert!(matches!(request, Request::Transaction(_)), "{request:?}");
        deliver_response(&mut pipeline, tag, create_transaction_response());
    }
    assert_eq!(pipeline.unresolved_ids.get_size(), 0);
}

/// Answers the only request, a read-only transaction, with each key as its value. Returns its keys, and the replies.
fn answer_shared_reads(pipeline: &mut Pipeline) -> (String, String) {
    let [(tag, Request::Transaction(transaction))] = &take_requests(pipeline)[..] else {
        panic!("the only request must be a transaction");
    };
    let keys = transaction.operations.iter().map(|item| item.key.clone());
    let create_result = |key| WriteResult {
        was_present: true,
        previous_value: Some(key),
        ..APPLIED.get_write_results()[0].clone()
    };
    let operations =
        keys.clone().map(create_result).map(epochkv_kv::OperationResult::Exact).collect();
    let response =
        Response::Transaction(TransactionResult { status: TransactionStatus::Applied, operations });
    let replies = deliver_response(pipeline, *tag, response);
    (
        String::from_utf8(keys.flatten().collect()).unwrap(),
        replies.replace("$1\r\n", "").replace("\r\n", " "),
    )
}

#[test]
fn reads_share_the_request_of_a_read_only_transaction_up_to_a_write() {
    let mut pipeline = create_pipeline("mget:a,b mget:a,c get:c set:b mget:a,b");
    assert_eq!(answer_shared_reads(&mut pipeline), ("abacc".into(), "*2 a b *2 a c c ".into()));
    assert_eq!(take_tags(&mut pipeline), [3]);
    deliver_response(&mut pipeline, 3, APPLIED);
    assert_eq!(answer_shared_reads(&mut pipeline).0, "ab");
}

#[test]
fn reads_that_are_invalid_together_are_submitted_apart() {
    let mut pipeline = create_pipeline("mget:a,b mget:a,c mget:a,d");
    assert_eq!(take_tags(&mut pipeline), [0]);
    assert_eq!(
        deliver_response(&mut pipeline, 0, Response::Refused(Refusal::Invalid("size".into()))),
        ""
    );
    assert_eq!(answer_shared_reads(&mut pipeline).0, "ab");
    assert_eq!(answer_shared_reads(&mut pipeline).0, "acad");
}

#[test]
fn read_behind_an_unknown_write_shares_no_request_before_its_resolution() {
    let mut pipeline = create_pipeline("set:c");
    take_tags(&mut pipeline);
    deliver_response(&mut pipeline, 0, Response::Unknown);
    push_commands(&mut pipeline, "mget:a,b mget:a,c");
    let [(1, Request::Transaction(read)), (_, Request::Write(resolution))] =
        &take_requests(&mut pipeline)[..]
    else {
        panic!("the requests must be the first read and a resolution");
    };
    assert_eq!((read.operations.len(), &resolution.operation), (2, &Operation::Resolve));
}
