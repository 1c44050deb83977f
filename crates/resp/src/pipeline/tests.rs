use epochkv_kv::{ReadResult, ScanPage, WriteResult, WriteStatus};
use epochkv_node::Refusal;

use super::super::reads::ReadCommand;
use super::super::scan::parse_scan;
use super::super::writes::WriteCommand;
use super::*;

const APPLIED: Response = Response::Write(WriteResult {
    status: WriteStatus::Applied,
    version: 1,
    was_present: false,
    counter: None,
    previous_value: None,
});

/// Builds a pipeline from words such as `set:a`, `get:a` and `scan:0`.
fn create_pipeline(commands: &str) -> Pipeline {
    let mut pipeline = Pipeline::default();
    for (name, key) in commands.split(' ').map(|word| word.split_once(':').unwrap()) {
        let key = Bytes::copy_from_slice(key.as_bytes());
        let task = match name {
            "get" => Task::Read { key, command: ReadCommand::Get },
            "set" => {
                let (operation, format) = WriteCommand::Set.parse(&["value".into()]).unwrap();
                Task::Write { key, request_id: None, operation, format }
            }
            _ => {
                let (scan, filter) = parse_scan(&[key], &CursorTable::new()).unwrap();
                Task::Scan { scan, filter }
            }
        };
        pipeline.push_task(task, Version::Resp2);
    }
    pipeline
}

fn create_read_response(value: impl Into<Bytes>) -> Response {
    Response::Get(ReadResult { value: Some(value.into()), version: 1 })
}

fn take_tags(pipeline: &mut Pipeline) -> Vec<u64> {
    pipeline.take_requests(0).into_iter().map(|(tag, _)| tag).collect()
}

/// Delivers a response, and returns the replies that it releases.
fn deliver_response(pipeline: &mut Pipeline, tag: u64, response: Response) -> String {
    pipeline.handle_response(tag, response, &CursorTable::new(), 100_000, 0);
    let mut output = BytesMut::new();
    pipeline.send_errors();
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
    assert_eq!((pipeline.get_size(), pipeline.get_reserved_size()), (0, 0));
}

#[test]
fn read_shares_only_a_request_that_starts_after_its_arrival() {
    let mut pipeline = create_pipeline("get:a get:a");
    assert_eq!(take_tags(&mut pipeline), [0]);
    pipeline.push_task(Task::Read { key: "a".into(), command: ReadCommand::Get }, Version::Resp2);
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
    assert!(!pipeline.has_unanswered_commands());
}

#[test]
fn refuses_commands_behind_one_without_a_result() {
    let cases =
        [(Response::Unknown, "-UNKNOWN"), (Response::Refused(Refusal::Overloaded), "-TRYAGAIN")];
    for (response, expected_code) in cases {
        let mut pipeline = create_pipeline("set:a set:a get:a");
        take_tags(&mut pipeline);
        let replies = deliver_response(&mut pipeline, 0, response);
        let codes: Vec<_> = replies.lines().filter_map(|line| line.split(' ').next()).collect();
        assert_eq!(codes, [expected_code, "-TRYAGAIN", "-TRYAGAIN"]);
        assert!(take_tags(&mut pipeline).is_empty());
    }
}

#[test]
fn discards_a_value_above_the_memory_limit() {
    let mut pipeline = create_pipeline("get:a get:a");
    take_tags(&mut pipeline);
    let replies = deliver_response(&mut pipeline, 0, create_read_response("v".repeat(60_000)));
    assert!(replies.starts_with("$60000\r\n"));
    assert!(replies.lines().last().unwrap().starts_with("-TRYAGAIN"));
}

fn push_write(pipeline: &mut Pipeline, key: &'static str) {
    let (operation, format) = WriteCommand::Set.parse(&["value".into()]).unwrap();
    let task = Task::Write { key: key.into(), request_id: None, operation, format };
    pipeline.push_task(task, Version::Resp2);
}

#[test]
fn key_stays_refused_until_its_error_is_released() {
    let mut pipeline = create_pipeline("set:a");
    take_tags(&mut pipeline);
    deliver_response(&mut pipeline, 0, Response::Refused(Refusal::Overloaded));
    push_write(&mut pipeline, "a");
    push_write(&mut pipeline, "b");
    assert_eq!(take_tags(&mut pipeline), [2]);
    pipeline.release_failures();
    push_write(&mut pipeline, "a");
    assert_eq!(take_tags(&mut pipeline), [3]);
}

#[test]
fn error_behind_an_unanswered_command_is_not_released() {
    let mut pipeline = create_pipeline("set:a set:b");
    take_tags(&mut pipeline);
    deliver_response(&mut pipeline, 1, Response::Refused(Refusal::Overloaded));
    pipeline.release_failures();
    push_write(&mut pipeline, "b");
    assert!(take_tags(&mut pipeline).is_empty());
}

#[test]
fn write_does_not_run_behind_a_discarded_value() {
    let mut pipeline = create_pipeline("get:a set:a scan:0");
    take_tags(&mut pipeline);
    let replies = deliver_response(&mut pipeline, 0, create_read_response("v".repeat(200_000)));
    assert_eq!(replies.matches("-TRYAGAIN").count(), 3, "{replies}");
    assert!(take_tags(&mut pipeline).is_empty());
}

#[test]
fn generated_id_of_an_unknown_write_is_resolved_before_the_next_command() {
    let take_command = |pipeline: &mut Pipeline| match pipeline.take_requests(0).pop() {
        Some((_, Request::Write(command))) => command,
        request => panic!("{request:?} is no write"),
    };
    let mut pipeline = create_pipeline("set:a");
    let expected = Command { operation: Operation::Resolve, ..take_command(&mut pipeline) };
    deliver_response(&mut pipeline, 0, Response::Unknown);
    for (tag, response, expected_reply) in
        [(1, Response::Unknown, BEHIND_FAILURE), (2, APPLIED, "")]
    {
        pipeline.release_failures();
        push_write(&mut pipeline, "a");
        assert_eq!(take_command(&mut pipeline), expected);
        let replies = deliver_response(&mut pipeline, tag, response);
        assert_eq!(replies.trim_start_matches('-').trim_end(), expected_reply);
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
        pipeline.release_failures();
        let task = Task::Read { key: "a".into(), command: ReadCommand::Get };
        pipeline.push_task(task, Version::Resp2);
        while let Some((tag, request)) = pipeline.take_requests(0).pop() {
            let response = match request {
                Request::Write(_) => Response::Refused(Refusal::Full("exhausted".into())),
                _ => create_read_response("a"),
            };
            replies = deliver_response(&mut pipeline, tag, response);
        }
    }
    assert_eq!(replies, "$1\r\na\r\n", "the key stays refused");
}

#[test]
fn command_is_refused_after_a_slow_resolution_and_its_repetition_runs() {
    let mut pipeline = create_pipeline("set:a");
    take_tags(&mut pipeline);
    deliver_response(&mut pipeline, 0, Response::Unknown);
    pipeline.release_failures();
    push_write(&mut pipeline, "a");
    take_tags(&mut pipeline);
    pipeline.handle_response(1, APPLIED, &CursorTable::new(), 100_000, MAX_RESOLUTION_MS + 1);
    assert!(!pipeline.has_unanswered_commands());
    pipeline.release_failures();
    push_write(&mut pipeline, "a");
    take_tags(&mut pipeline);
    assert_eq!(
        deliver_response(&mut pipeline, 2, APPLIED),
        format!("-{BEHIND_FAILURE}\r\n+OK\r\n")
    );
}

#[test]
fn refusal_behind_an_unanswered_command_drains_the_pipeline_before_its_key_is_released() {
    let mut pipeline = create_pipeline("set:a set:b");
    take_tags(&mut pipeline);
    deliver_response(&mut pipeline, 0, Response::Refused(Refusal::Overloaded));
    push_write(&mut pipeline, "a");
    pipeline.release_failures();
    push_write(&mut pipeline, "c");
    push_write(&mut pipeline, "a");
    assert!(take_tags(&mut pipeline).is_empty());
    assert_eq!(deliver_response(&mut pipeline, 1, APPLIED).matches("-TRYAGAIN").count(), 3);
    pipeline.release_failures();
    push_write(&mut pipeline, "a");
    assert_eq!(take_tags(&mut pipeline), [5]);
}

#[test]
fn many_unknown_writes_stop_no_later_one() {
    let commands: Vec<_> = (0..40_000).map(|index| format!("set:{index}")).collect();
    let mut pipeline = create_pipeline(&commands.join(" "));
    for tag in take_tags(&mut pipeline) {
        deliver_response(&mut pipeline, tag, Response::Unknown);
    }
    pipeline.release_failures();
    push_write(&mut pipeline, "a");
    assert_eq!(take_tags(&mut pipeline), [40_000]);
}

#[test]
fn unused_capacity_stays_bounded_while_replies_accumulate_and_leave() {
    let mut pipeline = Pipeline::default();
    let assert_capacity = |pipeline: &Pipeline| {
        let spare_count = pipeline.entries.capacity() - pipeline.entries.len();
        assert!(spare_count <= MAX_SPARE_ENTRY_COUNT, "spare_count {spare_count}");
    };
    for _ in 0..5 * MAX_SPARE_ENTRY_COUNT {
        pipeline.push_reply(Reply::OK, Version::Resp2);
        assert_capacity(&pipeline);
    }
    while pipeline.get_command_count() > 0 {
        pipeline.encode_replies(&mut BytesMut::new(), 1_000);
        assert_capacity(&pipeline);
    }
}

#[test]
fn incomplete_count_includes_only_unanswered_commands_and_retryable_errors() {
    let mut pipeline = create_pipeline("set:a set:b set:c set:c");
    pipeline.push_reply(Reply::OK, Version::Resp2);
    assert_eq!(take_tags(&mut pipeline), [0, 1, 2]);
    assert_eq!(pipeline.get_incomplete_count(), 4);
    for (tag, response, expected_count) in
        [(1, APPLIED, 3), (2, Response::Unknown, 3), (0, APPLIED, 0)]
    {
        deliver_response(&mut pipeline, tag, response);
        assert_eq!(pipeline.get_incomplete_count(), expected_count, "tag {tag}");
    }
}
