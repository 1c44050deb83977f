//! The rollback of stores from different moments, against a serial execution.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_kv::*;
use epochkv_types::{KeyInterval, KeySet};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::Index;

use super::{LogItem, create_add, create_attempt};

const KEY_COUNT: u8 = 4;

/// Adds a delta to each of some keys. One key makes it a plain write.
#[derive(Clone, Debug)]
struct Request {
    deltas: BTreeMap<u8, i64>,
    /// The keys that settle their queued parts after it.
    settling_keys: Vec<u8>,
}

/// A serial execution of requests, whose IDs are their indexes.
#[derive(Default)]
struct History {
    /// The commands of each key, each with the index of its request unless it is a `Settle`.
    logs: [Vec<(LogItem, Option<usize>)>; KEY_COUNT as usize],
    are_applied: Vec<bool>,
}

fn create_history(requests: &[Request]) -> History {
    let (mut history, mut values) = (History::default(), [0; KEY_COUNT as usize]);
    let mut unsettled = vec![Vec::new(); KEY_COUNT as usize];
    for (index, Request { deltas, settling_keys }) in requests.iter().enumerate() {
        let is_applied =
            deltas.iter().all(|(&key, delta)| (0..=12).contains(&(values[key as usize] + delta)));
        if is_applied {
            deltas.iter().for_each(|(&key, delta)| values[key as usize] += delta);
        }
        history.are_applied.push(is_applied);
        let request_id = Bytes::from(index.to_string());
        let operations = Vec::from_iter(deltas.iter().map(|(&key, &delta)| TransactionOperation {
            key: vec![key].into(),
            operation: create_add(delta),
            is_required: true,
        }));
        if let [TransactionOperation { key, operation, .. }] = &operations[..] {
            let command = Command { key: key.clone(), request_id, operation: operation.clone() };
            history.logs[key[0] as usize].push((LogItem::Command(command), Some(index)));
        } else {
            let attempt = create_attempt(index as u64 + 1, 0);
            let outcome =
                if is_applied { AttemptOutcome::Applied } else { AttemptOutcome::Aborted };
            let transaction = Transaction { request_id, operations, returns_values: false };
            for part in transaction.create_parts_with_checksum(attempt) {
                unsettled[part.key[0] as usize].push((attempt, outcome));
                history.logs[part.key[0] as usize].push((LogItem::Part(part), Some(index)));
            }
        }
        for &key in settling_keys {
            let outcomes = std::mem::take(&mut unsettled[key as usize]);
            let forgotten = outcomes.iter().map(|&(attempt, _)| attempt).collect();
            let settle = Settle { outcomes, forgotten, drains: true, fence: None };
            history.logs[key as usize].push((LogItem::Settle(settle), None));
        }
    }
    history
}

/// Returns a store with the first `end` commands of `key`, and an undo log from `start` on.
fn replay_log(history: &History, key: u8, (start, end): (usize, usize)) -> Store {
    let (mut store, log) = (Store::new(0), &history.logs[key as usize]);
    let apply_commands = |store: &mut Store, commands: &[(LogItem, _)]| {
        for (item, _) in commands {
            let time = CommandTime::with_first_use(1000, 1000);
            store.apply_command(&item.encode_payload(&[key]), time, &mut DiscardingSink).unwrap();
        }
    };
    apply_commands(&mut store, &log[..start]);
    store.start_undo_log();
    apply_commands(&mut store, &log[start..end]);
    store
}

/// Returns the records and the queues of one store per key, which [`replay_log`] creates from its `bounds`.
fn replay_prefixes(
    history: &History,
    bounds: &[(usize, usize)],
) -> (Vec<BackupItem>, SalvagedQueues) {
    let (mut items, mut queues) = (Vec::new(), SalvagedQueues::default());
    for (key, &bounds) in (0..).zip(bounds) {
        // The first part inherits the checksum, and the second the undo log of the key.
        let parts = replay_log(history, key, bounds).split_at_keys(&[vec![key].into()]);
        queues.add_store(&parts[0], &KeyInterval::from_key(&[KEY_COUNT + key]));
        queues.add_store(&parts[1], &KeyInterval::from_key(&[key]));
        items.extend(parts[1].iter_backup_items());
    }
    (items, queues)
}

/// Returns the value of each key, and for each request and key with a record, whether the request is applied.
fn read_result(
    mut items: Vec<BackupItem>,
    effects: &QueueEffects,
) -> (Vec<i64>, BTreeMap<(usize, u8), bool>) {
    items.extend(effects.iter_backup_items());
    let (mut values, mut records) = (vec![0; KEY_COUNT as usize], BTreeMap::new());
    for BackupItem { key, record } in merge_items(items) {
        match record {
            RestoredRecord::Key { value: Some(value), .. } => {
                values[key[0] as usize] = parse_counter(&value).unwrap()
            }
            RestoredRecord::Request { request_id, result, .. } => {
                let index = parse_counter(&request_id).unwrap() as usize;
                records.insert((index, key[0]), result.status == WriteStatus::Applied);
            }
            _ => {}
        }
    }
    (values, records)
}

/// Returns whether the request at `index` is a transaction that `key` has not settled, and whose part on another key is outside
/// that key's `bounds`. A salvage may void it, and keep the later requests.
fn may_be_void(history: &History, bounds: &[(usize, usize)], key: u8, index: usize) -> bool {
    let find_position =
        |key: usize| history.logs[key].iter().position(|item| item.1 == Some(index));
    let key = key as usize;
    let later_items = &history.logs[key][find_position(key).unwrap()..bounds[key].1];
    !later_items.iter().any(|(item, _)| matches!(item, LogItem::Settle(_)))
        && bounds.iter().enumerate().any(|(other_key, &(start, end))| {
            other_key != key
                && find_position(other_key)
                    .is_some_and(|position| !(start..end).contains(&position))
        })
}

/// Returns the indexes of the requests that follow a possibly void attempt on one of its keys, directly or through other
/// requests. A salvage evaluates them without that attempt, so their statuses can differ from those in `history`.
fn find_dependents_of_void_attempts(
    requests: &[Request],
    history: &History,
    bounds: &[(usize, usize)],
) -> BTreeSet<usize> {
    let (mut dependent_indexes, mut affected_keys) = (BTreeSet::new(), BTreeSet::<u8>::new());
    for (index, Request { deltas, .. }) in requests.iter().enumerate() {
        let is_dependent = deltas.keys().any(|key| affected_keys.contains(key));
        let is_void = deltas.keys().any(|&key| {
            let prefix = &history.logs[key as usize][..bounds[key as usize].1];
            prefix.iter().any(|item| item.1 == Some(index))
                && may_be_void(history, bounds, key, index)
        });
        if is_dependent {
            dependent_indexes.insert(index);
        }
        if is_dependent || is_void {
            affected_keys.extend(deltas.keys());
        }
    }
    dependent_indexes
}

fn generate_requests() -> impl Strategy<Value = Vec<Request>> {
    let request = (btree_map(0..KEY_COUNT, -3..6i64, 1..4), vec(0..KEY_COUNT, 0..3));
    vec(request.prop_map(|(deltas, settling_keys)| Request { deltas, settling_keys }), 1..20)
}

proptest! {
    /// With `has_checkpoints`, the undo logs lack their first commands, and the rollback may fail.
    #[test]
    fn rollback_gives_prefixes_with_whole_transactions_and_names_each_shortened_key(
        requests in generate_requests(),
        indexes in vec(any::<(Index, Index)>(), KEY_COUNT as usize),
        has_checkpoints: bool,
    ) {
        let history = create_history(&requests);
        let bounds = Vec::from_iter(indexes.iter().zip(&history.logs).map(|((start, end), log)| {
            let end = end.index(log.len() + 1);
            (if has_checkpoints { start.index(end + 1) } else { 0 }, end)
        }));
        let (mut items, queues) = replay_prefixes(&history, &bounds);
        let Some(rollback) = queues.roll_back_transactions() else {
            prop_assert!(has_checkpoints);
            return Ok(());
        };
        items.retain(|item| !rollback.is_discarded_item(item));
        let (values, records) = read_result(items, &rollback.effects);
        let dependent_indexes = find_dependents_of_void_attempts(&requests, &history, &bounds);
        for (key, &(_, end)) in (0..).zip(&bounds) {
            let indexes = history.logs[key as usize][..end].iter().filter_map(|&(_, index)| index);
            let is_kept = |index| records.contains_key(&(index, key));
            let required = indexes.clone().filter(|&index| is_kept(index) || !may_be_void(&history, &bounds, key, index));
            let are_kept = Vec::from_iter(required.map(is_kept));
            prop_assert!(are_kept.is_sorted_by_key(|is_kept| !is_kept), "key {key}: {are_kept:?}");
            if rollback.reverted_keys.contains_key(&[key][..]) {
                prop_assert!(indexes.clone().next_back().is_some_and(|index| !is_kept(index)));
            } else {
                prop_assert!(!are_kept.contains(&false), "key {key} is shortened, and not named");
            }
            let mut value = 0;
            for index in indexes.filter(|&index| is_kept(index)) {
                let is_applied = records[&(index, key)];
                prop_assert!(dependent_indexes.contains(&index) || is_applied == history.are_applied[index]);
                if is_applied {
                    let is_whole = requests[index].deltas.keys().all(|&key| records.get(&(index, key)) == Some(&true));
                    prop_assert!(is_whole, "request {index} is partial");
                    value += requests[index].deltas[&key];
                    prop_assert!((0..=12).contains(&value));
                }
            }
            prop_assert_eq!(values[key as usize], value);
        }
    }
}

fn create_request(deltas: [(u8, i64); 2], settling_keys: &[u8]) -> Request {
    Request { deltas: deltas.into(), settling_keys: settling_keys.into() }
}

/// Key 1 is from before the second transaction. The third one is on keys 2 and 3, which do not depend on it.
/// The undo log of key 0 starts at `log_start`.
fn check_rollback_of_second_transaction(log_start: usize) {
    let history = create_history(&[
        create_request([(0, 1), (1, 1)], &[0, 1]),
        create_request([(0, 2), (1, 2)], &[0]),
        create_request([(2, 4), (3, 4)], &[2]),
    ]);
    let (items, queues) = replay_prefixes(&history, &[(log_start, 4), (2, 2), (0, 2), (0, 1)]);
    let rollback = queues.roll_back_transactions().expect("the rollback has failed");
    assert_eq!(read_result(items, &rollback.effects).0, [1, 1, 4, 4]);
}

#[test]
fn rollback_keeps_independent_transactions() {
    check_rollback_of_second_transaction(2);
}

/// An expected failure: the snapshot of key 0 has the partial transaction.
#[test]
#[should_panic(expected = "the rollback has failed")]
fn rollback_finds_a_whole_state_after_a_checkpoint() {
    check_rollback_of_second_transaction(4);
}

/// Key 1 lacks an attempt that adds `delta` to it and to key 0, and that `settling_keys` settle. A plain write to key 0 follows.
/// Key 3 lacks an unrelated transaction, which key 2 has applied.
fn check_write_after_attempt_without_effect(delta: i64, settling_keys: &[u8]) {
    let history = create_history(&[
        create_request([(0, delta), (1, delta)], settling_keys),
        Request { deltas: [(0, 2)].into(), settling_keys: Vec::new() },
        create_request([(2, 4), (3, 4)], &[2]),
    ]);
    let bounds = [(0, history.logs[0].len()), (0, 0), (0, 2), (0, 0)];
    let (items, queues) = replay_prefixes(&history, &bounds);
    let rollback = queues.roll_back_transactions().unwrap();
    assert_eq!(read_result(items, &rollback.effects).0, [2, 0, 0, 0]);
    assert_eq!(Vec::from_iter(rollback.reverted_keys.keys().map(|key| key[0])), [2]);
}

#[test]
fn rollback_keeps_writes_after_an_attempt_that_lacks_a_part_and_an_outcome() {
    check_write_after_attempt_without_effect(5, &[]);
}

#[test]
fn rollback_keeps_writes_after_an_aborted_attempt_that_lacks_a_part() {
    check_write_after_attempt_without_effect(-5, &[0]);
}

/// Resolves the queues without a rollback. Key 0 has applied a transaction, and key 1 has its first `command_count` commands.
fn check_transaction_without_rollback(command_count: usize) {
    let history = create_history(&[create_request([(0, 1), (1, 1)], &[0, 1])]);
    let (items, queues) = replay_prefixes(&history, &[(0, 2), (0, command_count)]);
    let (values, _) = read_result(items, &queues.resolve_queues(&KeySet::default()).effects);
    assert_eq!(values[0], values[1], "the transaction is partial");
}

#[test]
fn default_salvage_of_one_moment_has_whole_transactions() {
    check_transaction_without_rollback(2);
}

/// An expected failure: by default, a salvage reverts no key.
#[test]
#[should_panic(expected = "the transaction is partial")]
fn default_salvage_of_different_moments_has_whole_transactions() {
    check_transaction_without_rollback(0);
}

/// A transfer to key 1 takes the only unit of key 0, so one to key 2 aborts. No key has settled either, and key 1 has its first
/// `command_count` commands. Returns the values and the ambiguous keys.
fn salvage_aborted_transfer(command_count: usize) -> (Vec<i64>, Vec<u8>) {
    let history = create_history(&[
        Request { deltas: [(0, 1)].into(), settling_keys: Vec::new() },
        create_request([(0, -1), (1, 1)], &[]),
        create_request([(0, -1), (2, 1)], &[]),
    ]);
    let (items, queues) = replay_prefixes(&history, &[(0, 3), (0, command_count), (0, 1)]);
    let resolved = queues.resolve_queues(&KeySet::default());
    let (values, _) = read_result(items, &resolved.effects);
    (values, resolved.ambiguous_keys.iter().map(|key| key[0]).collect())
}

#[test]
fn salvage_of_one_moment_applies_no_aborted_transaction() {
    assert_eq!(salvage_aborted_transfer(1), (vec![0, 1, 0, 0], vec![]));
}

/// The first transfer counts as void, so the second one gets its unit, as it would if key 1 had never admitted its part.
#[test]
fn salvage_of_different_moments_reports_the_keys_of_an_aborted_transaction() {
    assert_eq!(salvage_aborted_transfer(0), (vec![0, 0, 1, 0], vec![0, 1, 2]));
}

/// The merged store has the part of key 1, and neither its checksum nor its timestamp. Reverting key 0 would give a checksum of 0.
#[test]
fn merged_store_prevents_a_rollback() {
    let history = create_history(&[create_request([(0, 1), (1, 1)], &[0, 1])]);
    let [first, second] = [0, 1].map(|key| replay_log(&history, key, (0, 2)));
    let (mut queues, keys) = (SalvagedQueues::default(), KeyInterval::from_key(&[1]));
    queues.add_store(&first, &KeyInterval::from_key(&[0]));
    queues.add_store(&Store::merge_states([(&second, 1000); 2], &keys), &keys);
    assert!(queues.roll_back_transactions().is_none());
}

/// Key 1 lacks the deposit to key 0, which is therefore void. Key 2 retains the outcome of a withdrawal that needs the deposit.
#[test]
fn applied_part_that_needs_a_voided_attempt_is_a_partial_transaction() {
    let mut history = create_history(&[
        create_request([(0, 5), (1, 5)], &[]),
        create_request([(0, -3), (2, 3)], &[2]),
    ]);
    let (LogItem::Settle(settle), _) = &mut history.logs[2][1] else { panic!("expected a Settle") };
    settle.forgotten.clear();
    let (items, queues) = replay_prefixes(&history, &[(0, 2), (0, 0), (0, 2), (0, 0)]);
    let rollback = queues.roll_back_transactions().unwrap();
    assert_eq!(read_result(items, &rollback.effects).0, [0; 4]);
    assert!(queues.resolve_queues(&KeySet::default()).has_partial_transaction);
}
