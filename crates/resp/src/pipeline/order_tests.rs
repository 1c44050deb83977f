//! Runs random commands of one connection against a store whose requests are refused, delayed, duplicated and lost.

use epochkv_kv::{
    ApplySink, Command, CommandOutcome, CommandTime, KeyChange, Operation, OperationResult, Store,
    Transaction, TransactionResult, TransactionStatus, WriteResult, WriteStatus, encode_batch,
    encode_command,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use redis_protocol::resp2::decode::decode;
use redis_protocol::resp2::types::OwnedFrame;

use super::super::several_keys::KeysCommand;
use super::*;

const COMMAND_COUNT: usize = 60;
const KEYS: [&str; 3] = ["a", "b", "c"];
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

/// The key of each applied write, with its value: the index of its command. And the IDs that a resolve has cancelled.
#[derive(Default)]
struct AppliedWrites(Vec<(Vec<u8>, usize)>, HashSet<Bytes>);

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
        Request::Transaction(transaction) => {
            return execute_transaction(store, transaction, writes);
        }
        _ => panic!("unexpected {request:?}"),
    }
    match store.apply_command(&payload, CommandTime::new(0, Some(1)), writes).unwrap() {
        CommandOutcome::Write(result) => {
            if let (Request::Write(command), WriteStatus::Cancelled) = (request, result.status) {
                writes.1.insert(command.request_id.clone());
            }
            Response::Write(result)
        }
        CommandOutcome::Batch(results) => Response::Batch(results),
        outcome => panic!("unexpected {outcome:?}"),
    }
}

/// Executes the operations as commands, with no other between them.
fn execute_transaction(
    store: &mut Store,
    transaction: &Transaction,
    writes: &mut AppliedWrites,
) -> Response {
    if writes.1.contains(&transaction.request_id) {
        return Response::Transaction(TransactionResult {
            status: TransactionStatus::Cancelled,
            operations: Vec::new(),
        });
    }
    let operations = transaction.operations.iter().cloned().map(|item| {
        OperationResult::Exact(match item.operation {
            Operation::Get => {
                let state = store.get(&item.key);
                let (version, was_present) = (state.version, state.value.is_some());
                WriteResult {
                    status: WriteStatus::Applied,
                    version,
                    was_present,
                    counter: None,
                    previous_value: state.value,
                }
            }
            operation => {
                let command = Command {
                    key: item.key,
                    request_id: transaction.request_id.clone(),
                    operation,
                };
                execute_request(store, &Request::Write(command), writes).get_write_results()[0]
                    .clone()
            }
        })
    });
    Response::Transaction(TransactionResult {
        status: TransactionStatus::Applied,
        operations: operations.collect(),
    })
}

/// Returns the reply at the start of `output` for the key at `key_index` as text, and the size of the whole reply.
fn decode_reply(output: &[u8], key_index: usize) -> (String, usize) {
    let (frame, size) = decode(output).unwrap().expect("each command has a reply");
    let text = match if let OwnedFrame::Array(items) = &frame { &items[key_index] } else { &frame }
    {
        OwnedFrame::Null => "$-1".to_owned(),
        OwnedFrame::Error(message) => format!("-{message}"),
        OwnedFrame::SimpleString(text) => format!("+{}", text.escape_ascii()),
        OwnedFrame::BulkString(value) => value.escape_ascii().to_string(),
        frame => panic!("unexpected {frame:?}"),
    };
    (text, size)
}

/// Returns the count of writes that were applied although their reply was an error.
fn run_schedule(seed: u64, supports_batches: bool, transaction_fraction: f64) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut pipeline, cursors) = (Pipeline::new(REQUEST_TIMEOUT, usize::MAX), CursorTable::new());
    let (mut store, mut writes) = (Store::new(0), AppliedWrites::default());
    let (mut now, mut commands) = (Instant::now(), Vec::new());
    let (mut unanswered_requests, mut late_requests) = (Vec::new(), Vec::new());
    while commands.len() < COMMAND_COUNT || pipeline.needs_response() || !late_requests.is_empty() {
        match random.random_range(0..12) {
            0..5 if commands.len() < COMMAND_COUNT => {
                let key_count = if random.random_bool(transaction_fraction) {
                    random.random_range(2..=3)
                } else {
                    1
                };
                // Few keys make long queues.
                let candidates = if transaction_fraction > 0.0 { &KEYS[..] } else { &KEYS[..2] };
                let keys: Vec<_> = candidates
                    .choose_multiple(&mut random, key_count)
                    .map(|&key| Bytes::from(key))
                    .collect();
                let (value, is_write) = (
                    Bytes::from(commands.len().to_string()),
                    random.random_bool(0.7 - transaction_fraction / 2.0),
                );
                let request_id = random.random_bool(0.5).then(|| value.clone());
                let command = match is_write {
                    true => KeysCommand::Set.parse(
                        "mset",
                        &Vec::from_iter(keys.iter().flat_map(|key| [key.clone(), value.clone()])),
                    ),
                    false => KeysCommand::Get.parse("mget", &keys),
                };
                let task = command.unwrap().into_task(request_id);
                commands.push((keys, is_write));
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
        // Several events can precede the next requests, as after one read from the socket.
        if transaction_fraction > 0.0 && random.random_bool(0.7) {
            continue;
        }
        let options = RequestOptions { unix_ms: 1_000, supports_batches };
        unanswered_requests.extend(pipeline.take_requests(options, now));
    }
    assert_eq!(pipeline.get_commands().get_reserved_size(), 0);
    assert!(
        pipeline.request_count == 0
            && pipeline.key_queues.is_empty()
            && pipeline.transactions.is_empty()
    );
    let mut output = BytesMut::new();
    pipeline.encode_replies(&mut output, usize::MAX);
    let mut replies = Vec::new();
    for (index, (keys, is_write)) in commands.iter().enumerate() {
        let key_replies = keys
            .iter()
            .enumerate()
            .map(|(key_index, key)| (index, key, is_write, decode_reply(&output, key_index).0));
        replies.extend(key_replies);
        _ = output.split_to(decode_reply(&output, 0).1);
    }
    assert!(output.is_empty());

    let mut late_count = 0;
    for (index, key, is_write, reply) in replies {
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
    for (supports_batches, transaction_fraction) in
        [(true, 0.0), (false, 0.0), (true, 0.3), (true, 0.8)]
    {
        let late_count: usize =
            (0..500).map(|seed| run_schedule(seed, supports_batches, transaction_fraction)).sum();
        assert!(late_count > 100, "late_count {late_count}");
    }
}
