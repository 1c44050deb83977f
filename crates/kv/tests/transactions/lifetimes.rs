//! Deadlines and holds in one store. Each schedule runs twice: directly, and behind an undecided part.

use bytes::Bytes;
use epochkv_kv::LifetimeOperation::{
    ConfirmHold, DeleteIfPresent, Expire, ExtendHold, GetLifetime, SetExpiry,
};
use epochkv_kv::WriteStatus::*;
use epochkv_kv::*;

use super::create_attempt;
use crate::timed_commands::{INCREMENT, NOW_S, copy_store, count_records, execute_command};

const KEY: &str = "a";

fn assign_time(operation: impl Into<Operation>, now_ms: u64) -> Operation {
    let mut operation = operation.into();
    if let Some(expiry) = operation.find_timed_expiry_mut() {
        expiry.assign_time(TimeBounds { earliest_ms: now_ms, latest_ms: now_ms });
    }
    operation
}

fn create_put(expiry: Expiry) -> Operation {
    let (value, condition) = ("1".into(), Condition::Always);
    assign_time(LifetimeOperation::Put { value, condition, returns_previous: false, expiry }, 1000)
}

fn create_plain_put() -> Operation {
    Operation::Put { value: "1".into(), condition: Condition::Always, returns_previous: false }
}

fn set_expiry(expiry: Expiry, condition: ExpiryCondition) -> Operation {
    assign_time(SetExpiry { expiry, condition, returns_previous: false }, 1000)
}

fn create_legs() -> Vec<HoldLeg> {
    vec![HoldLeg { key: "leg".into(), amount: 2 }]
}

/// Returns the operation on the key of a hold that lasts until 1,500 ms.
fn create_hold(hold_id: &'static str) -> Operation {
    let transaction =
        Hold::create_taking_transaction(KEY.into(), hold_id.into(), create_legs(), 500);
    assign_time(transaction.operations[0].operation.clone(), 1000)
}

fn create_return(
    hold_id: &'static str,
    has_read_legs: bool,
    passed_ms: Option<u64>,
) -> Transaction {
    let hold = has_read_legs.then(|| Hold { hold_id: hold_id.into(), legs: create_legs() });
    Hold::create_returning_transaction(KEY.into(), "id".into(), hold_id.into(), hold, passed_ms)
}

fn return_hold(hold_id: &'static str, passed_ms: Option<u64>) -> Operation {
    create_return(hold_id, true, passed_ms).operations.remove(0).operation
}

fn confirm_hold(hold_id: &'static str) -> Operation {
    ConfirmHold { hold_id: hold_id.into() }.into()
}

fn extend_hold(hold_id: &'static str, ttl_ms: u64) -> Operation {
    assign_time(ExtendHold { hold_id: hold_id.into(), expiry: Expiry::from_ttl_ms(ttl_ms) }, 1000)
}

/// Asserts that each reported change of [`KEY`] raises this version.
struct VersionSink(u64);

impl epochkv_kv::ApplySink for VersionSink {
    fn push_change(&mut self, change: epochkv_kv::KeyChange) {
        assert!(
            change.key != KEY.as_bytes()
                || change.version > std::mem::replace(&mut self.0, change.version)
        );
    }

    fn push_queue_event(&mut self, _: &[u8], _: epochkv_kv::QueueEvent) {}
}

fn apply_payload(store: &mut Store, encode: impl FnOnce(&mut Vec<u8>)) -> CommandOutcome {
    let mut payload = Vec::new();
    encode(&mut payload);
    let mut sink = VersionSink(store.get(KEY.as_bytes()).version);
    store.apply_command(&payload, CommandTime::new(NOW_S, Some(NOW_S)), &mut sink).unwrap()
}

/// Queues a part with `operation` on [`KEY`].
fn queue_part(store: &mut Store, stamp: u64, operation: Operation) {
    let operations = [KEY, "z"].map(|key| TransactionOperation {
        key: key.into(),
        operation: operation.clone(),
        is_required: true,
    });
    let request_id = format!("part-{stamp}").into();
    let transaction =
        Transaction { request_id, operations: operations.into(), returns_values: false };
    apply_payload(store, |payload| {
        encode_part(&transaction.create_parts(create_attempt(stamp, 0))[0], payload)
    });
}

fn execute_operation(
    store: &mut Store,
    key: &str,
    request_id: &str,
    operation: Operation,
) -> WriteResult {
    execute_command(store, key, request_id, operation, NOW_S, Some(NOW_S))
}

fn list_deadlines(store: &Store) -> Vec<(u64, Bytes)> {
    store
        .iter_expiring_keys(&ExpiringKey::default())
        .map(|entry| (entry.deadline_ms, entry.key))
        .collect()
}

/// Checks that each operation on [`KEY`] gives its status and leaves its deadline. Returns the store.
#[track_caller]
fn check_schedule(steps: &[(Operation, WriteStatus, Option<u64>)]) -> Store {
    let (mut direct, mut queued, mut outcomes) = (Store::new(0), Store::new(0), Vec::new());
    queue_part(&mut queued, 1, INCREMENT);
    for (index, (operation, status, deadline_ms)) in steps.iter().cloned().enumerate() {
        let command =
            Command { key: KEY.into(), request_id: format!("id-{index}").into(), operation };
        assert_eq!(command.validate_arguments(), Ok(()));
        apply_payload(&mut queued, |payload| encode_command(&command, payload));
        outcomes.push(apply_payload(&mut direct, |payload| encode_command(&command, payload)));
        let result = outcomes[index].clone().into_write_result().unwrap();
        let deadline = direct.get(KEY.as_bytes()).lifetime.find_deadline();
        assert_eq!(
            (result.status, deadline.map(|deadline| deadline.unix_ms)),
            (status, deadline_ms),
            "step {index}"
        );
        assert_eq!(
            list_deadlines(&direct),
            Vec::from_iter(deadline_ms.map(|time_ms| (time_ms, KEY.into())))
        );
    }
    let queue = copy_store(&queued).copy_queue(KEY.as_bytes());
    let evaluations = evaluate_queue(&queue, |_| AttemptKnowledge::Decided(AttemptOutcome::Void));
    assert_eq!(Vec::from_iter(evaluations.filter_map(|evaluation| evaluation.outcome)), outcomes);
    let outcomes = vec![(create_attempt(1, 0), AttemptOutcome::Void)];
    // The fence rewrites the key record.
    for settle in [
        Settle { outcomes, drains: true, ..Settle::default() },
        Settle { fence: Some(create_attempt(2, 0)), ..Settle::default() },
    ] {
        apply_payload(&mut queued, |payload| encode_settle(KEY.as_bytes(), &settle, payload));
    }
    assert_eq!(queued.get(KEY.as_bytes()), direct.get(KEY.as_bytes()));
    assert_eq!(list_deadlines(&queued), list_deadlines(&direct));
    assert_eq!(count_records(&queued), count_records(&direct));
    direct
}

#[test]
fn correction_moves_only_its_deadline_and_keeps_the_version() {
    let correct_deadline = |early_ms, corrected_ms| {
        LifetimeOperation::CorrectDeadline { early_ms, corrected_ms }.into()
    };
    for creation in [create_put(Expiry::from_ttl_ms(500)), create_hold("h")] {
        let original = check_schedule(&[(creation.clone(), Applied, Some(1500))]);
        let store = check_schedule(&[
            (correct_deadline(1500, 9000), ConditionFailed, None),
            (creation, Applied, Some(1500)),
            (correct_deadline(1499, 9000), ConditionFailed, Some(1500)),
            (correct_deadline(1500, 9000), Applied, Some(9000)),
            (correct_deadline(1500, 9500), ConditionFailed, Some(9000)),
        ]);
        let [before, after] = [&original, &store].map(|store| {
            let state = store.get(KEY.as_bytes());
            (state.value, state.version, state.lifetime.is_hold(), count_records(store))
        });
        assert_eq!(after, before);
    }
}

#[test]
fn counter_keeps_its_deadline_and_a_put_removes_it() {
    check_schedule(&[
        (create_put(Expiry::from_ttl_ms(500)), Applied, Some(1500)),
        (INCREMENT, Applied, Some(1500)),
        (create_put(Expiry::Keep), Applied, Some(1500)),
        (create_plain_put(), Applied, None),
        (create_put(Expiry::Keep), Applied, None),
        (create_put(Expiry::from_unix_ms(1700)), Applied, Some(1700)),
        (DeleteIfPresent.into(), Applied, None),
        (DeleteIfPresent.into(), Applied, None),
        (INCREMENT, Applied, None),
        (create_put(Expiry::from_ttl_ms(1)), Applied, Some(1001)),
    ]);
}

#[test]
fn expiry_deletes_only_a_key_whose_deadline_has_passed() {
    let store = check_schedule(&[
        (create_put(Expiry::from_ttl_ms(500)), Applied, Some(1500)),
        (Expire { passed_ms: 1499 }.into(), ConditionFailed, Some(1500)),
        (Expire { passed_ms: 1501 }.into(), ConditionFailed, Some(1500)),
        (set_expiry(Expiry::Never, ExpiryCondition::HasDeadline), Applied, None),
        (Expire { passed_ms: 1500 }.into(), ConditionFailed, None),
        (set_expiry(Expiry::from_ttl_ms(600), ExpiryCondition::Always), Applied, Some(1600)),
        (INCREMENT, Applied, Some(1600)),
        (Expire { passed_ms: 1600 }.into(), Applied, None),
        (Expire { passed_ms: 1600 }.into(), ConditionFailed, None),
    ]);
    assert_eq!(store.get(KEY.as_bytes()), ReadResult::new(None, 5));
    assert_eq!(count_records(&store), 4, "an expiry stores no request record");
}

#[test]
fn conditions_on_deadlines_are_those_of_redis() {
    use ExpiryCondition::*;
    let set_ttl = |ttl_ms, condition| set_expiry(Expiry::from_ttl_ms(ttl_ms), condition);
    let store = check_schedule(&[
        (set_ttl(500, Always), NotFound, None),
        (create_plain_put(), Applied, None),
        (set_ttl(500, HasDeadline), ConditionFailed, None),
        (set_ttl(500, Later), ConditionFailed, None),
        (set_ttl(500, HasDeadlineAndEarlier), ConditionFailed, None),
        (set_ttl(500, Earlier), Applied, Some(1500)),
        (set_ttl(600, NoDeadline), ConditionFailed, Some(1500)),
        (set_ttl(500, Earlier), ConditionFailed, Some(1500)),
        (set_ttl(500, Later), ConditionFailed, Some(1500)),
        (set_ttl(600, Later), Applied, Some(1600)),
        (set_ttl(400, HasDeadlineAndEarlier), Applied, Some(1400)),
        (set_expiry(Expiry::from_unix_ms(1000), Always), Applied, None),
    ]);
    assert_eq!(store.get(KEY.as_bytes()).value, None);
}

#[test]
fn hold_refuses_every_other_write() {
    let writes = [
        create_plain_put(),
        INCREMENT,
        Operation::Delete { condition: Condition::Always },
        DeleteIfPresent.into(),
        create_put(Expiry::Keep),
        set_expiry(Expiry::Never, ExpiryCondition::Always),
        Expire { passed_ms: 2000 }.into(),
        create_hold("second"),
    ];
    let mut steps = vec![(create_hold("first"), Applied, Some(1500))];
    steps.extend(writes.map(|write| (write, KeyIsHold, Some(1500))));
    check_schedule(&steps);
    check_schedule(&[(INCREMENT, Applied, None), (create_hold("first"), ConditionFailed, None)]);
}

#[test]
fn hold_has_one_end_that_the_losers_learn() {
    let ends = [
        (confirm_hold("h"), HoldConfirmed),
        (return_hold("h", None), HoldReleased),
        (return_hold("h", Some(1500)), HoldExpired),
    ];
    for (winner, status) in ends.clone() {
        let mut steps = vec![(create_hold("h"), Applied, Some(1500)), (winner, Applied, None)];
        steps.extend(ends.clone().map(|(loser, _)| (loser, status, None)));
        steps.extend([
            (extend_hold("h", 900), status, None),
            (confirm_hold("other"), NotFound, None),
        ]);
        check_schedule(&steps);
    }
}

#[test]
fn late_request_leaves_a_newer_hold() {
    check_schedule(&[
        (create_hold("old"), Applied, Some(1500)),
        (return_hold("old", Some(1500)), Applied, None),
        (create_hold("new"), Applied, Some(1500)),
        (confirm_hold("old"), HoldMismatch, Some(1500)),
        (extend_hold("old", 900), HoldMismatch, Some(1500)),
        (return_hold("old", None), HoldMismatch, Some(1500)),
        // Its read has preceded the creation, so it would return no units.
        (create_return("new", false, None).operations.remove(0).operation, NotFound, Some(1500)),
    ]);
}

#[test]
fn extension_outlasts_a_delayed_expiry_and_never_shortens() {
    check_schedule(&[
        (create_hold("h"), Applied, Some(1500)),
        (extend_hold("h", 900), Applied, Some(1900)),
        (return_hold("h", Some(1500)), ConditionFailed, Some(1900)),
        (extend_hold("h", 100), Applied, Some(1901)),
        (return_hold("h", Some(1900)), ConditionFailed, Some(1901)),
        (return_hold("h", None), Applied, None),
    ]);
}

#[test]
fn retry_with_another_computed_deadline_is_a_duplicate() {
    for (expiry, other) in [
        (Expiry::from_ttl_ms(500), Expiry::from_ttl_ms(501)),
        (Expiry::from_unix_ms(1500), Expiry::from_unix_ms(1501)),
    ] {
        let mut store = Store::new(0);
        let first = execute_operation(&mut store, KEY, "id", create_put(expiry));
        assert_eq!(
            execute_operation(&mut store, KEY, "id", assign_time(create_put(expiry), 1200)),
            first
        );
        assert_eq!(execute_operation(&mut store, KEY, "id", create_put(other)).status, IdMismatch);
        let result = execute_operation(&mut store, KEY, "read", GetLifetime.into());
        let deadline = result.decode_lifetime().and_then(Lifetime::find_deadline).unwrap();
        assert_eq!([0, 1400, 1600].map(|now_ms| deadline.get_remaining_ms(now_ms)), [500, 100, 1]);
    }
}

#[test]
fn retry_of_a_release_needs_no_legs() {
    let get_fingerprint =
        |transaction: Transaction| transaction.create_parts(create_attempt(1, 0))[0].fingerprint;
    let release = get_fingerprint(create_return("h", true, None));
    assert_eq!(get_fingerprint(create_return("h", false, None)), release);
    assert_ne!(get_fingerprint(create_return("other", false, None)), release);
}

#[test]
fn addition_behind_an_undecided_expiry_has_no_early_vote() {
    let mut store = check_schedule(&[(create_put(Expiry::from_ttl_ms(500)), Applied, Some(1500))]);
    let reserve = Operation::Add { delta: -1, min: Some(0), max: None, if_present: true };
    queue_part(&mut store, 1, INCREMENT);
    let expiry = Command {
        key: KEY.into(),
        request_id: "id".into(),
        operation: Expire { passed_ms: 1500 }.into(),
    };
    apply_payload(&mut store, |payload| encode_command(&expiry, payload));
    queue_part(&mut store, 2, reserve);
    let queue = store.copy_queue(KEY.as_bytes());
    let find_vote = |knowledge| evaluate_queue(&queue, |_| knowledge).last().unwrap().vote;
    assert_eq!(find_vote(AttemptKnowledge::Undecided), None);
    assert_eq!(find_vote(AttemptKnowledge::Decided(AttemptOutcome::Aborted)), Some(Vote::No));
}

#[test]
fn unconditional_write_votes_early_unless_the_key_may_be_a_hold() {
    let find_last_vote = |mut store: Store, operations: [Operation; 2]| {
        (1..)
            .zip(operations)
            .for_each(|(stamp, operation)| queue_part(&mut store, stamp, operation));
        let queue = store.copy_queue(KEY.as_bytes());
        evaluate_queue(&queue, |_| AttemptKnowledge::Undecided).last().unwrap().vote
    };
    for write in [create_plain_put(), create_put(Expiry::from_ttl_ms(500)), DeleteIfPresent.into()]
    {
        let vote = find_last_vote(Store::new(0), [create_plain_put(), write.clone()]);
        assert_eq!(vote, Some(Vote::Yes), "{write:?}");
        let vote = find_last_vote(Store::new(0), [create_hold("hold"), write.clone()]);
        assert_eq!(vote, None, "{write:?} behind the creation of a hold");
        let mut store = Store::new(0);
        execute_operation(&mut store, KEY, "create", create_hold("hold"));
        let vote = find_last_vote(store, [return_hold("hold", None), write.clone()]);
        assert_eq!(vote, None, "{write:?} behind the release of a hold");
    }
    let conditional_put =
        Operation::Put { value: "1".into(), condition: Condition::Absent, returns_previous: false };
    for write in [conditional_put, Operation::Delete { condition: Condition::Always }] {
        assert_eq!(
            find_last_vote(Store::new(0), [create_plain_put(), write.clone()]),
            None,
            "{write:?}"
        );
    }
}

#[test]
fn index_follows_the_records_through_copies_deltas_and_splits() {
    let (mut store, mut follower) = (Store::new(0), Store::new(0));
    let keys = Vec::from_iter((0..1000).map(|index| format!("key-{index:04}")));
    for round in 0..4 {
        for (index, key) in (0..).zip(&keys) {
            let operation = match (index * 7 + round * index / 3) % 5 {
                0 => create_plain_put(),
                1 => DeleteIfPresent.into(),
                2 => continue,
                _ => create_put(Expiry::from_ttl_ms(1 + u64::from((index + round) * 37 % 101))),
            };
            execute_command(
                &mut store,
                key,
                &format!("id-{round}"),
                operation,
                NOW_S + round,
                None,
            );
        }
        store.purge_tombstones(NOW_S + round, NOW_S + round);
        let find_entry = |key: &String| {
            Some((
                store.get(key.as_bytes()).lifetime.find_deadline()?.unix_ms,
                Bytes::from(key.clone()),
            ))
        };
        let mut expected = Vec::from_iter(keys.iter().filter_map(find_entry));
        expected.sort();
        assert!(expected.len() > 100);
        store
            .clone()
            .into_chunks(Some(NOW_S + round))
            .for_each(|chunk| follower.load_chunk(&chunk).unwrap());
        for copy in [&store, &follower, &copy_store(&store)] {
            assert_eq!(list_deadlines(copy), expected);
            assert_eq!(copy.find_first_deadline_ms(), Some(expected[0].0));
            assert_eq!(
                (copy.compute_digest(), copy.get_memory_use()),
                (store.compute_digest(), store.get_memory_use())
            );
        }
        let split_key = expected[50].1.clone();
        let (lower, upper) =
            expected.into_iter().partition::<Vec<_>, _>(|(_, key)| *key < split_key);
        assert_eq!(
            Vec::from_iter(store.split_at_keys(&[split_key]).iter().map(list_deadlines)),
            [lower, upper]
        );
    }
}

#[test]
fn restored_hold_expires_only_after_the_restore() {
    let source = check_schedule(&[(create_hold("h"), Applied, Some(1500))]);
    let (mut store, mut encoded) = (Store::new(0), Vec::new());
    source.iter_backup_items().for_each(|item| item.encode_item(&mut encoded));
    for item in BackupItem::decode_items(&encoded).unwrap() {
        apply_payload(&mut store, |payload| encode_command(&item.into_command(), payload));
    }
    assert_eq!(store.get(KEY.as_bytes()), source.get(KEY.as_bytes()));
    let mut store = copy_store(&store).split_at_keys(&["b".into()]).remove(0);
    for (version, expected_ms) in [(0, None), (1, Some(1500))] {
        let resumption = Operation::Restore(RestoredRecord::ResumeExpiry(version).into());
        execute_operation(&mut store, KEY, "restore", resumption);
        assert_eq!(store.find_first_deadline_ms(), expected_ms);
    }
}

#[test]
fn time_or_hold_beyond_a_limit_is_invalid() {
    let validate_expiry = |expiry| {
        Command { key: KEY.into(), request_id: "id".into(), operation: create_put(expiry) }
            .validate_arguments()
    };
    for create_expiry in [Expiry::from_ttl_ms, Expiry::from_unix_ms] {
        assert_eq!(validate_expiry(create_expiry(MAX_EXPIRY_MS)), Ok(()));
        for time_ms in [MAX_EXPIRY_MS + 1, i64::MAX as u64, u64::MAX] {
            assert_eq!(
                validate_expiry(create_expiry(time_ms)),
                Err(InvalidCommand::ExpiryTime(time_ms))
            );
        }
    }
    for (key, amount, leg_count, ttl_ms, expected) in [
        ("leg", 1, 127, 1, Ok(())),
        ("leg", 1, 128, 1, Err(InvalidCommand::HoldLegCount(128))),
        ("leg", 1, 0, 1, Err(InvalidCommand::HoldLegCount(0))),
        ("leg", 1, 1, 0, Err(InvalidCommand::HoldDuration)),
        ("leg", 0, 1, 1, Err(InvalidCommand::HoldLeg { index: 0 })),
        (KEY, 1, 1, 1, Err(InvalidCommand::HoldLeg { index: 0 })),
    ] {
        let action = HoldAction::Create {
            legs: vec![HoldLeg { key: key.into(), amount }; leg_count],
            ttl_ms,
        };
        assert_eq!(
            HoldRequest { key: KEY.into(), request_id: "id".into(), action }.validate_arguments(),
            expected
        );
    }
}
