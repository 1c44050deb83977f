//! The limits of transactions, the results of parts, and the promises about early votes.

use bytes::Bytes;
use epochkv_kv::*;

use super::{LogItem, create_add, create_attempt, create_put};

fn create_transaction<Key: Into<Bytes>>(
    request_id: &str,
    operations: impl IntoIterator<Item = (Key, Operation)>,
) -> Transaction {
    let operations = (operations.into_iter()).map(|(key, operation)| TransactionOperation {
        key: key.into(),
        operation,
        is_required: true,
    });
    Transaction {
        request_id: request_id.to_owned().into(),
        operations: operations.collect(),
        returns_values: false,
    }
}

fn apply_item(store: &mut Store, item: LogItem) -> CommandOutcome {
    store
        .apply_command(
            &item.encode_payload(b"a"),
            CommandTime::with_first_use(1000, 0),
            &mut DiscardingSink,
        )
        .unwrap()
}

/// Executes the part on the key `a` of a transaction on two keys.
fn apply_part(store: &mut Store, stamp: u64, operation: Operation) -> CommandOutcome {
    let transaction =
        create_transaction(&format!("id-{stamp}"), [("a", operation), ("b", create_add(1))]);
    apply_item(store, LogItem::Part(transaction.create_parts(create_attempt(stamp, 0)).remove(0)))
}

fn apply_operation(
    store: &mut Store,
    request_id: &'static str,
    operation: Operation,
) -> WriteResult {
    let command = Command { key: "a".into(), request_id: request_id.into(), operation };
    apply_item(store, LogItem::Command(command)).into_write_result().unwrap()
}

#[test]
fn transaction_beyond_a_limit_is_invalid() {
    let validate_transaction = |key_count: usize, key_size: usize, operation: Operation| {
        let operations =
            (0..key_count).map(|index| (vec![index as u8; key_size], operation.clone()));
        create_transaction("id", operations).validate_arguments().map_err(|error| error.to_string())
    };
    let value = Bytes::from(vec![0; MAX_VALUE_SIZE]);
    let large_put = Operation::Put { value, condition: Condition::Always, returns_previous: false };
    assert_eq!(validate_transaction(128, 128, create_add(1)), Ok(()));
    assert_eq!(validate_transaction(3, 1, large_put.clone()), Ok(()));
    for (key_count, key_size, operation, expected) in [
        (0, 1, Operation::Get, "operation_count 0 is outside 1 to 128"),
        (129, 1, Operation::Get, "operation_count 129 is outside 1 to 128"),
        (128, 129, Operation::Get, "total_key_size 16512 exceeds"),
        (4, 1, large_put, "transaction_size 4194310 exceeds"),
        (1, 0, Operation::Get, "index 0 is invalid: key_size 0"),
        (1, 1, Operation::Resolve, "index 0 cannot be combined"),
    ] {
        let error = validate_transaction(key_count, key_size, operation).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    assert_eq!(create_transaction("", [("a", Operation::Get)]).validate_arguments(), Ok(()));
    assert_eq!(
        create_transaction("", [("a", create_add(1))]).validate_arguments(),
        Err(InvalidCommand::RequestIdSize(0))
    );
}

#[test]
fn parts_behind_an_undecided_one_vote_while_the_bounds_decide() {
    use Vote::{No, Yes};
    let list_votes = |deltas: &[i64]| {
        let mut store = Store::new(0);
        apply_operation(&mut store, "initial", create_put(6, Condition::Always));
        (1..)
            .zip(deltas)
            .for_each(|(stamp, &delta)| _ = apply_part(&mut store, stamp, create_add(delta)));
        let queue = store.copy_queue(b"a");
        Vec::from_iter(
            evaluate_queue(&queue, |_| AttemptKnowledge::Undecided)
                .map(|evaluation| evaluation.vote),
        )
    };
    assert_eq!(
        list_votes(&[-2, -7, -2, -2, -2]),
        [Some(Yes), Some(No), Some(Yes), Some(Yes), None]
    );
    // The last add fails at both ends of the bounds, and succeeds between them.
    assert_eq!(list_votes(&[-6, 6, 6, -1]), [Some(Yes), Some(Yes), None, None]);
}

#[test]
fn addition_that_fails_at_both_ends_of_the_bounds_does_not_vote_early() {
    let mut store = Store::new(0);
    apply_operation(&mut store, "initial", create_put(6, Condition::Always));
    // The counter is then from 0 to 12, and the last addition succeeds only on 6.
    let narrow = Operation::Add { delta: 1, min: Some(7), max: Some(7), if_present: false };
    for (stamp, operation) in (1..).zip([create_add(-6), create_add(6), narrow]) {
        apply_part(&mut store, stamp, operation);
    }
    let queue = store.copy_queue(b"a");
    let votes = evaluate_queue(&queue, |_| AttemptKnowledge::Undecided).map(|item| item.vote);
    assert_eq!(Vec::from_iter(votes), [Some(Vote::Yes), Some(Vote::Yes), None]);
}

#[test]
fn part_raises_the_version_once_and_its_bounded_results_survive_a_restore() {
    let (mut store, value) = (Store::new(0), Bytes::from(vec![7; MAX_VALUE_SIZE]));
    apply_operation(
        &mut store,
        "initial",
        Operation::Put {
            value: value.clone(),
            condition: Condition::Always,
            returns_previous: false,
        },
    );
    let mut operations = vec![Operation::Get; 125];
    operations.extend([create_put(1, Condition::Always), create_add(2), Operation::Get]);
    let transaction =
        create_transaction("id", operations.into_iter().map(|operation| ("a", operation)));
    let part = LogItem::Part(transaction.create_parts(create_attempt(1, 0)).remove(0));
    let result = apply_item(&mut store, part.clone()).into_write_result().unwrap();
    let results = result.decode_operation_results().unwrap();
    assert!(
        results[..125]
            .iter()
            .all(|result| result.version == 1 && result.previous_value.as_ref() == Some(&value))
    );
    assert_eq!((results[126].counter, &results[127].previous_value), (Some(3), &Some("3".into())));
    assert_eq!((result.version, results[127].version, store.get(b"a").version), (2, 2, 2));
    assert!(store.get_memory_use().record_bytes < MAX_VALUE_SIZE as u64 + 2000);
    assert_eq!(store.find_key_timestamp(b"a"), None);

    let mut restored = Store::new(0);
    for command in store.iter_backup_items().map(BackupItem::into_command) {
        command.validate_arguments().unwrap();
        apply_item(&mut restored, LogItem::Command(command));
    }
    assert!(apply_operation(&mut restored, "id", Operation::Resolve) == result);
    assert!(apply_item(&mut restored, part) == CommandOutcome::Write(result));
}

#[test]
fn fence_survives_a_purge_and_a_plain_write() {
    let (mut store, key_timestamp) = (Store::new(0), create_attempt(5, 0));
    apply_item(
        &mut store,
        LogItem::Settle(Settle { fence: Some(key_timestamp), ..Settle::default() }),
    );
    store.purge_tombstones(1001, 1001);
    assert_eq!(store.get_memory_use().stored_bytes, 0);
    apply_operation(&mut store, "put", create_put(6, Condition::Always));
    assert_eq!(store.get_attempt_status(b"a", key_timestamp), AttemptStatus::Void);
    assert_eq!(
        apply_part(&mut store, 5, create_add(1)),
        CommandOutcome::Rejected { key_timestamp }
    );
    assert_eq!(
        apply_part(&mut store, 6, create_add(1)),
        CommandOutcome::Queued(create_attempt(6, 0).into())
    );
    assert_eq!(store.get_transaction_progress().admitted_timestamp, Some(create_attempt(6, 0)));
}

#[test]
fn read_of_an_absent_key_stores_no_data_and_rejects_lower_parts() {
    let (mut store, key_timestamp) = (Store::new(0), create_attempt(5, 0));
    let read = create_transaction("", [("a", Operation::Get), ("b", Operation::Get)]);
    apply_item(&mut store, LogItem::Part(read.create_parts(key_timestamp).remove(0)));
    assert_eq!(store.get_memory_use(), MemoryUse::default());
    assert_eq!(store.find_key_timestamp(b"b"), None);

    let load_export = |mut target: Store, source: &Store, since_s| {
        source.clone().into_chunks(since_s).for_each(|chunk| target.load_chunk(&chunk).unwrap());
        assert_eq!(target.compute_digest(), source.compute_digest());
        target
    };
    let (mut merged, mut written) = (store.clone(), store.clone());
    merged.merge_read_timestamps();
    assert_eq!(merged.get_read_timestamp_bytes(), 0);
    apply_operation(&mut written, "put", create_put(6, Condition::Always));
    for mut copy in [
        load_export(Store::new(0), &store, None),
        load_export(Store::new(0), &store, Some(1001)),
        load_export(store.clone(), &merged, Some(1001)),
        store.split_at_keys(&["a".into()]).remove(1),
        store,
        merged,
        written,
    ] {
        let rejection = CommandOutcome::Rejected { key_timestamp };
        assert_eq!(apply_part(&mut copy, 4, create_add(1)), rejection);
        assert!(matches!(apply_part(&mut copy, 6, create_add(1)), CommandOutcome::Queued(_)));
    }
}

#[test]
fn key_with_a_queue_refuses_a_restore_and_reports_no_queued_id_as_expired() {
    let mut store = Store::new(0);
    apply_part(&mut store, 1, create_add(1));
    let record = RestoredRecord::Key { value: Some("9".into()), version: 7 };
    assert_eq!(
        apply_operation(&mut store, "restore", Operation::Restore(record.into())).status,
        WriteStatus::Cancelled
    );
    let command = Command {
        key: "a".into(),
        request_id: format_request_id(1_000_000, 0),
        operation: create_add(2),
    };
    apply_item(&mut store, LogItem::Command(command.clone()));
    store.remove_expired_requests(2000);
    assert_eq!(store.find_result(&command, 2000), None);
}

#[test]
fn part_keeps_its_first_outcome() {
    let (mut store, attempt) = (Store::new(0), create_attempt(1, 0));
    apply_part(&mut store, 1, create_add(3));
    for (outcome, drains) in [(AttemptOutcome::Applied, false), (AttemptOutcome::Void, true)] {
        apply_item(
            &mut store,
            LogItem::Settle(Settle {
                outcomes: vec![(attempt, outcome)],
                drains,
                ..Settle::default()
            }),
        );
    }
    assert_eq!(store.get(b"a").value, Some("3".into()));
}

#[test]
fn purge_of_a_key_that_only_a_void_part_has_used_is_no_removal_of_request_ids() {
    let mut store = Store::default();
    apply_part(&mut store, 1, create_add(1));
    let outcomes = vec![(create_attempt(1, 0), AttemptOutcome::Void)];
    apply_item(&mut store, LogItem::Settle(Settle { outcomes, drains: true, ..Settle::default() }));
    store.purge_tombstones(2000, 2000);
    assert_eq!(store.find_key_timestamp(b"unused"), Some(create_attempt(1, 0)));
    assert!(!store.has_incomplete_trace());
}

#[test]
fn expired_id_is_found_beside_a_queue_unless_an_entry_has_it() {
    let mut store = Store::default();
    let create_command = |bits| {
        let request_id = format_request_id(1_000_000, bits);
        Command { key: "a".into(), request_id, operation: create_add(1) }
    };
    apply_item(&mut store, LogItem::Command(create_command(1)));
    apply_part(&mut store, 1, create_add(1));
    apply_item(&mut store, LogItem::Command(create_command(2)));
    let find_status = |bits| Some(store.find_result(&create_command(bits), 2_000)?.status);
    assert_eq!([1, 2].map(find_status), [Some(WriteStatus::IdExpired), None]);
}

/// Returns the result of a script's commit on the key `a` alone, which starts with `first`, and ends with `last`.
fn commit_script(
    store: &mut Store,
    request_id: &str,
    first: LifetimeOperation,
    last: Operation,
) -> WriteResult {
    let part =
        create_transaction(request_id, [("a", first.into()), ("a", last)]).create_only_part();
    apply_item(store, LogItem::Part(part)).into_write_result().unwrap()
}

#[test]
fn script_conflict_returns_the_state_and_stores_nothing() {
    let mut store = Store::new(0);
    apply_operation(&mut store, "put", create_put(5, Condition::Always));
    let item_count = store.iter_backup_items().count();
    let commit = |store: &mut Store, version| {
        let first = LifetimeOperation::ValidateRead { version, call_hash: 1, receipt: "".into() };
        commit_script(store, "id", first, create_add(1))
    };
    let results = commit(&mut store, 0).decode_operation_results().unwrap();
    assert_eq!(results[0].decode_conflicting_state(), Some(ReadResult::new(Some("5".into()), 1)));
    assert_eq!(store.iter_backup_items().count(), item_count);
    let result = commit(&mut store, 1);
    assert_eq!((result.status, result.version), (WriteStatus::Applied, 2));
    assert_eq!([0, 2].map(|version| commit(&mut store, version)), [result.clone(), result]);
}

#[test]
fn commit_of_version_6_gets_the_record_of_a_commit_of_version_5() {
    let mut store = Store::new(0);
    let receipt = Bytes::from_static(ReceiptKind::Chained.get_prefix());
    let first = LifetimeOperation::StoreReceipt { call_hash: 1, receipt };
    let conflict =
        commit_script(&mut store, "id", first, create_put(1, Condition::VersionEquals(7)));
    assert!(conflict.is_script_conflict());
    let first = LifetimeOperation::ValidateRead { version: 0, call_hash: 1, receipt: "".into() };
    assert_eq!(commit_script(&mut store, "id", first, create_add(1)), conflict);
}

#[test]
fn resolution_of_a_record_of_version_5_omits_the_reply() {
    for (receipt, last, expected_status) in [
        ("script\x02\x06secret", create_add(1), WriteStatus::Applied),
        ("script\x04\x18secret has had no effect", create_add(1), WriteStatus::Applied),
    ] {
        let first = LifetimeOperation::StoreReceipt { call_hash: 1, receipt: receipt.into() };
        let result =
            commit_script(&mut Store::new(0), "id", first, last).into_resolution().unwrap();
        let operations = result.decode_operation_results().unwrap();
        assert_eq!((result.status, operations.len()), (expected_status, 1), "{receipt}");
        assert_eq!(operations[0].previous_value, None);
    }
}

/// The script may have changed another key. It chooses its reply, also the text of an error.
#[test]
fn record_of_version_5_on_an_unchanged_key_is_not_resolved_as_applied() {
    for receipt in ["script\x02\x08sold out", "script", "script\x04\x18secret has had no effect"] {
        let first = LifetimeOperation::StoreReceipt { call_hash: 1, receipt: receipt.into() };
        let check = Operation::Check { condition: Condition::Always };
        let result = commit_script(&mut Store::new(0), "id", first, check).into_resolution();
        assert!(result.is_err(), "{receipt}: {result:?}");
    }
}

#[test]
fn retry_with_a_marked_lifetime_gets_the_record_of_version_5() {
    let operations = [("a", create_add(1)), ("a", LifetimeOperation::GetLifetime.into())];
    let (mut transaction, mut store) = (create_transaction("id", operations), Store::new(0));
    let outcome = apply_item(&mut store, LogItem::Part(transaction.create_only_part()));
    transaction.mark_lifetimes();
    assert_eq!(transaction.operations[1].operation, LifetimeOperation::GetMarkedLifetime.into());
    assert_eq!(apply_item(&mut store, LogItem::Part(transaction.create_only_part())), outcome);
}

/// So no reader of such a record can omit the lifetime and keep the value.
#[test]
fn record_of_version_5_is_the_same_for_a_lifetime_and_a_value() {
    let results = [LifetimeOperation::GetLifetime.into(), Operation::Get].map(|read| {
        let (value, condition) = (bytes::Bytes::from_static(b"\0"), epochkv_kv::Condition::Always);
        let put = Operation::Put { value, condition, returns_previous: false };
        let (transaction, mut store) =
            (create_transaction("id", [("a", put), ("a", read)]), Store::new(0));
        apply_item(&mut store, LogItem::Part(transaction.create_only_part()));
        apply_operation(&mut store, "id", Operation::Resolve)
    });
    assert!(results[0].is_part_result());
    assert_eq!(results[0], results[1]);
}

/// An expected failure: below cluster version 6, the record of a lifetime equals that of a value with the same bytes.
#[test]
#[should_panic(expected = "is_marked false")]
fn resolve_omits_the_encoded_lifetime_in_a_record_of_version_5() {
    for is_marked in [true, false] {
        let mut store = Store::new(0);
        let operations = [("a", create_add(1)), ("a", LifetimeOperation::GetLifetime.into())];
        let mut transaction = create_transaction("id", operations);
        if is_marked {
            transaction.mark_lifetimes();
        }
        apply_item(&mut store, LogItem::Part(transaction.create_only_part()));
        let resolution = apply_operation(&mut store, "id", Operation::Resolve).into_resolution();
        let results = resolution.unwrap().decode_operation_results().unwrap();
        assert_eq!(results[1].previous_value, None, "is_marked {is_marked}");
    }
}
