//! Runs random commands of one connection against a store whose requests are refused, delayed, duplicated and lost.

use epochkv_kv::{
    ApplySink, CommandOutcome, CommandTime, KeyChange, Store, encode_batch, encode_command,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::super::reads::ReadCommand;
use super::super::writes::WriteCommand;
use super::*;

const COMMAND_COUNT: usize = 60;
const KEYS: [&str; 2] = ["a", "b"];
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

/// The key of each applied write, and its value: the index of its command.
#[derive(Default)]
struct AppliedWrites(Vec<(Vec<u8>, usize)>);

impl ApplySink for AppliedWrites {
    fn push_queue_event(&mut self, _: &[u8], _: epochkv_kv::QueueEvent) {}

    fn push_change(&mut self, change: KeyChange) {
        let index = str::from_utf8(change.value.unwrap()).unwrap().parse().unwrap();
        self.0.push((change.key.to_vec(), index));
    }
}

fn execute_request(store: &mut Store, request: &Request, writes: &mut AppliedWrites) -> Response {
    let mut payload = Vec::new();
    match request {
        Request::Get(key) => return Response::Get(store.get(key)),
        Request::Write(command) => encode_command(command, &mut payload),
        Request::Batch(batch) => encode_batch(batch, 1, &mut payload),
        _ => panic!("unexpected {request:?}"),
    }
    match store.apply_command(&payload, CommandTime::new(0, Some(1)), writes).unwrap() {
        CommandOutcome::Write(result) => Response::Write(result),
        CommandOutcome::Batch(results) => Response::Batch(results),
        outcome => panic!("unexpected {outcome:?}"),
    }
}

/// Returns the count of writes that were applied although their reply was an error.
fn run_schedule(seed: u64, supports_batches: bool) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut pipeline, cursors) = (Pipeline::new(REQUEST_TIMEOUT), CursorTable::new());
    let (mut store, mut writes) = (Store::new(0), AppliedWrites::default());
    let (mut now, mut commands) = (Instant::now(), Vec::new());
    let (mut unanswered_requests, mut late_requests) = (Vec::new(), Vec::new());
    while commands.len() < COMMAND_COUNT || pipeline.needs_response() || !late_requests.is_empty() {
        match random.random_range(0..12) {
            0..5 if commands.len() < COMMAND_COUNT => {
                let key = Bytes::from(KEYS[random.random_range(0..KEYS.len())]);
                let (value, is_write) =
                    (Bytes::from(commands.len().to_string()), random.random_bool(0.7));
                commands.push((key.clone(), is_write));
                let request_id = random.random_bool(0.5).then(|| value.clone());
                let (operation, format) = WriteCommand::Set.parse(&[value]).unwrap();
                let task = match is_write {
                    true => Task::Write { key, request_id, operation, format },
                    false => Task::Read { key, command: ReadCommand::Get },
                };
                pipeline.push_task(task, Version::Resp2, now);
            }
            5..9 if !unanswered_requests.is_empty() => {
                let index = random.random_range(0..unanswered_requests.len());
                let (tag, request) = unanswered_requests.swap_remove(index);
                let response = match random.random_range(0..8) {
                    0 => Response::Refused(Refusal::Overloaded),
                    1 => Response::Refused(Refusal::Full("full".into())),
                    2 => Response::Unknown,
                    _ => execute_request(&mut store, &request, &mut writes),
                };
                if !matches!(response, Response::Refused(_)) {
                    late_requests.push(request);
                }
                pipeline.handle_response(tag, response, &cursors, usize::MAX);
            }
            9 if !late_requests.is_empty() => {
                let request =
                    late_requests.swap_remove(random.random_range(0..late_requests.len()));
                execute_request(&mut store, &request, &mut writes);
            }
            10 => {
                now += REQUEST_TIMEOUT * 2 / 3;
                pipeline.expire_commands(now);
            }
            _ => {}
        }
        let options = RequestOptions { unix_ms: 1_000, supports_batches };
        unanswered_requests.extend(pipeline.take_requests(options, now));
    }
    assert_eq!(pipeline.get_commands().get_reserved_size(), 0);
    let mut output = BytesMut::new();
    pipeline.encode_replies(&mut output, usize::MAX);
    let lines = str::from_utf8(&output).unwrap().lines();
    let replies: Vec<_> = lines.filter(|&line| line == "$-1" || !line.starts_with('$')).collect();
    assert_eq!(replies.len(), COMMAND_COUNT);

    let mut late_count = 0;
    for (index, ((key, is_write), reply)) in commands.iter().zip(replies).enumerate() {
        let case = format!("seed {seed}, command {index}, reply {reply}");
        let applied: Vec<_> =
            writes.0.iter().filter(|write| write.0 == *key).map(|write| write.1).collect();
        assert!(applied.is_sorted_by(|left, right| left < right), "{case}: order {applied:?}");
        let is_applied = applied.contains(&index);
        if !is_write {
            let previous = applied.iter().rfind(|&&other| other < index);
            let expected = previous.map_or("$-1".to_owned(), usize::to_string);
            assert!(reply == expected || reply.starts_with("-UNAVAILABLE"), "{case}: {applied:?}");
        } else if reply.contains("This one was refused") {
            assert!(!is_applied, "{case}");
        } else if reply.starts_with("-UNKNOWN") {
            late_count += usize::from(is_applied);
        } else {
            assert!(reply == "+OK" && is_applied, "{case}");
        }
    }
    late_count
}

#[test]
fn commands_on_a_key_take_effect_in_the_order_sent_or_never() {
    for supports_batches in [true, false] {
        let late_count: usize = (0..500).map(|seed| run_schedule(seed, supports_batches)).sum();
        assert!(late_count > 100, "late_count {late_count}");
    }
}
