//! A command that would copy more than its proposer has reserved has no effect.

use bytes::Bytes;
use epochkv_kv::*;

use super::{LogItem, create_add, create_attempt};

const LARGE_SIZE: usize = 1 << 16;
const UNRESERVED: CommandOutcome = CommandOutcome::Unreserved { required_bytes: LARGE_SIZE };

fn create_put(size: usize, returns_previous: bool) -> Operation {
    Operation::Put {
        value: vec![b'v'; size].into(),
        condition: Condition::Always,
        returns_previous,
    }
}

fn create_command(request_id: impl Into<Bytes>, operation: Operation) -> LogItem {
    LogItem::Command(Command { key: "a".into(), request_id: request_id.into(), operation })
}

/// Returns the part on the key `a` of a transaction that also writes `b`.
fn create_part(stamp: u64, request_id: &'static str, operation: Operation) -> LogItem {
    let operations = [("a", operation), ("b", create_add(1))].map(|(key, operation)| {
        TransactionOperation { key: key.into(), operation, is_required: true }
    });
    let (request_id, operations) = (request_id.into(), operations.into());
    let transaction = Transaction { request_id, operations, returns_values: false };
    LogItem::Part(transaction.create_parts(create_attempt(stamp, 0)).remove(0))
}

fn apply_payload(store: &mut Store, payload: &[u8], horizon_s: u32) -> CommandOutcome {
    let time = CommandTime::with_first_use(horizon_s, 0);
    store.apply_command(payload, time, &mut DiscardingSink).unwrap()
}

fn encode_reserving(item: &LogItem, reserved_bytes: usize) -> Vec<u8> {
    let mut payload = item.encode_payload(b"a");
    insert_reservation(Reservation::from_size(reserved_bytes), 0, &mut payload);
    payload
}

fn apply_item(store: &mut Store, item: &LogItem, reserved_bytes: usize) -> CommandOutcome {
    apply_payload(store, &encode_reserving(item, reserved_bytes), 1000)
}

fn drain_part(store: &mut Store, stamp: u64) {
    let outcomes = vec![(create_attempt(stamp, 0), AttemptOutcome::Applied)];
    let settle = LogItem::Settle(Settle { outcomes, drains: true, ..Settle::default() });
    apply_payload(store, &settle.encode_payload(b"a"), 1000);
}

fn create_large_store() -> Store {
    let mut store = Store::new(0);
    apply_item(&mut store, &create_command("put", create_put(LARGE_SIZE, false)), 0);
    store
}

#[test]
fn swap_of_an_unreserved_value_leaves_nothing_and_its_retry_executes() {
    let (mut store, swap) = (create_large_store(), create_command("swap", create_put(1, true)));
    let digest = store.compute_digest();
    assert_eq!(apply_item(&mut store, &swap, LARGE_SIZE / 2), UNRESERVED);
    assert_eq!(store.compute_digest(), digest);

    // A payload of cluster version 5 has no limit, and the reservation is no part of the fingerprint.
    let mut earlier = store.clone();
    let expected = apply_payload(&mut earlier, &swap.encode_payload(b"a"), 1000);
    assert!(matches!(&expected, CommandOutcome::Write(result) if result.version == 2));
    assert!(apply_item(&mut store, &swap, LARGE_SIZE) == expected);
    assert!(apply_item(&mut earlier, &swap, 0) == expected);
}

#[test]
fn batch_reserves_the_value_for_each_step_that_stores_it() {
    let operations = [Operation::Get, Operation::Get, create_put(1, false), Operation::Get];
    let steps = (0..).zip(operations).map(|(index, operation)| BatchStep {
        request_id: format!("step-{index}").into(),
        operation,
    });
    let batch = LogItem::Batch(Batch { key: "a".into(), steps: steps.collect() });
    let (mut store, required_bytes) = (create_large_store(), 2 * LARGE_SIZE);
    assert_eq!(
        apply_item(&mut store, &batch, LARGE_SIZE),
        CommandOutcome::Unreserved { required_bytes }
    );
    let outcome = apply_item(&mut store.clone(), &batch, required_bytes);
    assert!(matches!(outcome, CommandOutcome::Batch(_)));

    // In a queue its retries need no more, and each resolve of one step needs as much.
    apply_item(&mut store, &create_part(1, "other", create_add(1)), 0);
    for _ in 0..3 {
        assert!(matches!(
            apply_item(&mut store, &batch, required_bytes),
            CommandOutcome::Queued(_)
        ));
    }
    let resolve = BatchStep { request_id: "step-0".into(), operation: Operation::Resolve };
    let resolves = LogItem::Batch(Batch { key: "a".into(), steps: vec![resolve; 3] });
    assert_eq!(store.compute_required_bytes(&resolves.encode_payload(b"a")), 3 * required_bytes);
}

#[test]
fn part_behind_an_undrained_value_is_void_unless_it_has_reserved_that() {
    let mut store = Store::new(0);
    apply_item(&mut store, &create_part(1, "put", create_put(LARGE_SIZE, false)), 0);
    // A replica that has loaded the queue must refuse the same parts.
    let mut loaded = Store::new(0);
    store.clone().into_chunks(None).for_each(|chunk| loaded.load_chunk(&chunk).unwrap());
    for mut store in [store, loaded] {
        let (read, attempt) = (create_part(2, "read", Operation::Get), create_attempt(2, 0));
        assert_eq!(store.compute_required_bytes(&read.encode_payload(b"a")), LARGE_SIZE);
        let rejection = CommandOutcome::Rejected { key_timestamp: attempt };
        assert_eq!(apply_item(&mut store, &read, 0), rejection);
        assert_eq!(store.get_attempt_status(b"a", attempt), AttemptStatus::Void);

        let unsettled_bytes = store.get_unsettled_bytes();
        let outcome = apply_item(&mut store, &create_part(3, "read", Operation::Get), LARGE_SIZE);
        assert_eq!(outcome, CommandOutcome::Queued(create_attempt(3, 0).into()));
        assert!(store.get_unsettled_bytes() > unsettled_bytes + LARGE_SIZE as u64);
    }
}

#[test]
fn queued_duplicate_reserves_the_result_before_and_after_its_drain() {
    let (mut store, resolve) = (create_large_store(), create_command("swap", Operation::Resolve));
    apply_item(&mut store, &create_part(1, "swap", create_put(1, true)), LARGE_SIZE);
    apply_item(&mut store, &create_part(2, "other", create_put(1, false)), 0);
    assert_eq!(apply_item(&mut store, &resolve, 0), UNRESERVED);

    drain_part(&mut store, 1);
    for duplicate in [&resolve, &create_command("swap", create_add(1))] {
        let outcome = apply_item(&mut store, duplicate, 0);
        assert!(
            matches!(outcome, CommandOutcome::Unreserved { required_bytes } if required_bytes > LARGE_SIZE)
        );
    }
    let outcome = apply_item(&mut store, &create_command("fresh", create_put(1, true)), 0);
    assert!(matches!(outcome, CommandOutcome::Queued(_)));

    // Without a queue, the duplicates share the bytes of the record.
    drain_part(&mut store, 2);
    let values = [0, 0].map(|reserved_bytes| {
        let outcome = apply_item(&mut store, &resolve, reserved_bytes);
        outcome.into_write_result().unwrap().previous_value.unwrap()
    });
    assert_eq!(values[0].as_ptr(), values[1].as_ptr());
}

#[test]
fn expired_record_needs_no_reservation_whether_or_not_the_replica_has_removed_it() {
    const EXPIRED_S: u32 = 100_000;
    let (mut store, request_id) = (create_large_store(), format_request_id(1_000_000, 0));
    apply_item(&mut store, &create_command(request_id.clone(), create_put(1, true)), LARGE_SIZE);
    apply_item(&mut store, &create_part(1, "other", create_put(1, false)), 0);
    let resolve = create_command(request_id, Operation::Resolve);
    assert_eq!(apply_item(&mut store, &resolve, 0), UNRESERVED);

    let mut cleaned = store.clone();
    cleaned.remove_expired_requests(EXPIRED_S);
    for mut store in [store, cleaned] {
        let outcome = apply_payload(&mut store, &encode_reserving(&resolve, 0), EXPIRED_S);
        assert!(matches!(outcome, CommandOutcome::Queued(_)), "{outcome:?}");
    }
}

#[test]
fn queued_change_of_a_deadline_shares_the_value() {
    let mut store = create_large_store();
    apply_item(&mut store, &create_part(1, "check", Operation::Get), LARGE_SIZE);
    let expiry = Expiry::Absolute(Deadline { unix_ms: 5_000_000, ttl_ms: 1000 });
    let (condition, returns_previous) = (ExpiryCondition::Always, false);
    let operation =
        Operation::from(LifetimeOperation::SetExpiry { expiry, condition, returns_previous });
    apply_item(&mut store, &create_command("command", operation.clone()), 0);
    apply_item(&mut store, &create_part(2, "part", operation), 0);
    let queue = store.copy_queue(b"a");
    let states = evaluate_queue(&queue, |_| AttemptKnowledge::Decided(AttemptOutcome::Applied))
        .map(|evaluation| evaluation.state_after.unwrap());
    let address = queue.state.value.as_ref().unwrap().as_ptr();
    assert_eq!(
        Vec::from_iter(states.map(|state| (state.version, state.value.unwrap().as_ptr()))),
        [(1, address), (2, address), (3, address)]
    );
}

#[test]
fn resolved_transaction_omits_values_above_the_result_limit() {
    let resolve_gets = |get_count: usize| {
        let operations = vec![Operation::Get; get_count].into_iter().chain([create_put(1, false)]);
        let operations = operations.map(|operation| TransactionOperation {
            key: "a".into(),
            operation,
            is_required: true,
        });
        let (request_id, operations) = ("id".into(), operations.collect());
        let part = Transaction { request_id, operations, returns_values: true }.create_only_part();
        let mut store = Store::new(0);
        apply_item(&mut store, &create_command("put", create_put(MAX_VALUE_SIZE, false)), 0);
        let outcome = apply_item(&mut store, &LogItem::Part(part), MAX_VALUE_SIZE);
        let result = TransactionResult::from_resolved_part(&outcome.into_write_result().unwrap());
        result.map(|result| (result.status, result.operations.len(), result.get_size()))
    };
    assert_eq!(
        resolve_gets(8),
        Some((TransactionStatus::Applied, 9, MAX_TRANSACTION_RESULT_BYTES))
    );
    assert_eq!(resolve_gets(9), Some((TransactionStatus::Applied, 10, 0)));
}

#[test]
fn queued_batch_reserves_only_the_stored_results_before_its_end() {
    let (mut store, mut steps) = (Store::new(0), Vec::new());
    apply_item(&mut store, &create_command("put", create_put(MAX_VALUE_SIZE / 2, false)), 0);
    for index in 0..40 {
        let request_id = bytes::Bytes::from(format!("swap-{index}"));
        let operation = create_put(MAX_VALUE_SIZE / 2, true);
        let swap = Command { key: "a".into(), request_id: request_id.clone(), operation };
        apply_item(&mut store, &LogItem::Command(swap), MAX_VALUE_SIZE);
        steps.push(BatchStep { request_id, operation: Operation::Resolve });
    }
    let batch = LogItem::Batch(Batch { key: "a".into(), steps });
    let outcome = apply_item(&mut store.clone(), &batch, 0);
    assert!(matches!(outcome, CommandOutcome::Batch(results) if results.len() == 2));

    apply_item(&mut store, &create_part(1, "other", create_add(1)), 0);
    assert_eq!(store.compute_required_bytes(&batch.encode_payload(b"a")), MAX_VALUE_SIZE);
    let mut earlier = store.clone();
    assert!(matches!(apply_item(&mut store, &batch, MAX_VALUE_SIZE), CommandOutcome::Queued(_)));
    assert!(store.get_unsettled_bytes() < 3 * MAX_VALUE_SIZE as u64);

    // The entry of cluster version 5 has every result, and the same effect.
    apply_payload(&mut earlier, &batch.encode_payload(b"a"), 1000);
    assert!(earlier.get_unsettled_bytes() > 20 * MAX_VALUE_SIZE as u64);
    let [actual, expected] = [store, earlier].map(|mut store| {
        drain_part(&mut store, 1);
        store.compute_digest()
    });
    assert_eq!(actual, expected);
}
