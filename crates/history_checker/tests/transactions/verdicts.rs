//! Minimal histories on both sides of each promise.

use epochkv_history_checker::TransactionStatus::{
    self, Aborted, Applied, Cancelled, IdExpired, IdMismatch, Refused, Unknown,
};
use epochkv_history_checker::{
    Action, Call, CheckOptions, Condition, Event, Expiry, History, Operation, Outcome, Step,
    StepResult, TransactionEvent, Value, ViolationKind as Kind,
};

use super::check_with_both_methods;
use super::reference::{GET, create_add, create_put, create_step};

type Transaction = TransactionEvent<'static>;

const HOLD_ID: u64 = 7;

fn create_event(
    times_us: [u64; 2],
    status: TransactionStatus,
    steps: &[Step<'static>],
) -> Transaction {
    let [invoked_us, completed_us] = times_us;
    Transaction {
        call: Call::Execute,
        request_id: None,
        steps: steps.to_vec(),
        status,
        invoked_us,
        completed_us,
    }
}

fn create_write(key: &'static [u8], value: i64) -> Step<'static> {
    create_step(key, create_put(Value::Integer(value), Condition::Always))
}

fn create_read(key: &'static [u8], value: i64, version: u64) -> Step<'static> {
    let result = StepResult::Exact(Outcome::Read { value: Some(Value::Integer(value)), version });
    Step { result, ..create_step(key, GET) }
}

fn create_failure(key: &'static [u8], action: Action) -> Step<'static> {
    Step { result: StepResult::Failed, ..create_step(key, action) }
}

/// Takes `amount` from `x` and from `y`.
fn create_booking(times_us: [u64; 2], status: TransactionStatus, amount: i64) -> Transaction {
    create_event(times_us, status, &[b"x", b"y"].map(|key| create_step(key, create_add(-amount))))
}

/// Returns `events`, after `x` and `y` have got the value 10 at version 1.
fn create_history(events: &[Transaction]) -> History {
    let mut history = History::new();
    history.record_transaction(&create_event(
        [0, 1],
        Applied,
        &[create_write(b"x", 10), create_write(b"y", 10)],
    ));
    let outcome = Outcome::Read { value: Some(Value::Integer(10)), version: 1 };
    for key in [b"x", b"y"] {
        history.record(
            key,
            &Event {
                request_id: 0,
                operation: Operation::Get,
                outcome,
                invoked_us: 2,
                completed_us: 3,
            },
        );
    }
    events.iter().for_each(|event| history.record_transaction(event));
    history
}

#[track_caller]
fn assert_verdict_with(events: &[Transaction], options: CheckOptions, expected: Option<Kind>) {
    for report in check_with_both_methods(&create_history(events), options) {
        assert_eq!(report.violations.first().map(|violation| violation.kind), expected, "{report}");
    }
}

#[track_caller]
fn assert_verdict(events: &[Transaction], expected: Option<Kind>) {
    assert_verdict_with(events, CheckOptions::default(), expected);
}

#[test]
fn a_transaction_that_was_seen_on_one_key_is_visible_on_all() {
    let cases = [(30, 0, None), (31, 0, Some(Kind::Atomicity)), (31, 1, None)];
    for (status, (invoked_us, clock_uncertainty_us, expected)) in
        itertools::iproduct!([Applied, Unknown], cases)
    {
        let events = [
            create_booking([10, 100], status, 1),
            create_event([20, 30], Applied, &[create_read(b"x", 9, 2)]),
            create_event([invoked_us, 40], Applied, &[create_read(b"y", 10, 1)]),
        ];
        assert_verdict_with(
            &events,
            CheckOptions { clock_uncertainty_us, ..CheckOptions::default() },
            expected,
        );
    }
}

#[test]
fn a_read_of_several_keys_sees_whole_transactions() {
    for (second, expected) in
        [(create_read(b"y", 9, 2), None), (create_read(b"y", 10, 1), Some(Kind::Serializability))]
    {
        let read = create_event([20, 30], Applied, &[create_read(b"x", 9, 2), second]);
        assert_verdict(&[create_booking([10, 100], Applied, 1), read], expected);
    }
}

#[test]
fn a_version_condition_sees_the_version_before_the_transaction() {
    for (version, is_correct) in [(1, true), (2, false)] {
        let check = create_step(b"x", Action::Check(Condition::VersionEquals(version)));
        let steps = [create_write(b"x", 5), check, create_write(b"y", 5)];
        let history = create_history(&[create_event([10, 20], Applied, &steps)]);
        let [_, search] = check_with_both_methods(&history, CheckOptions::default());
        assert_eq!(search.is_ok(), is_correct, "{search}");
    }
}

#[test]
fn only_a_strict_search_orders_transactions_without_a_common_key() {
    for (is_strict, invoked_us, is_correct) in
        [(false, 31, true), (true, 30, true), (true, 31, false)]
    {
        let history = create_history(&[
            create_event([20, 30], Applied, &[create_write(b"x", 1)]),
            create_event([invoked_us, 40], Applied, &[create_write(b"y", 2)]),
            create_event([10, 50], Applied, &[create_read(b"x", 10, 1), create_read(b"y", 2, 2)]),
        ]);
        let options = CheckOptions { is_strict, ..CheckOptions::default() };
        let [_, search] = check_with_both_methods(&history, options);
        assert_eq!(search.is_ok(), is_correct, "{search}");
    }
}

#[test]
fn a_later_read_does_not_exclude_a_transaction_whose_id_has_expired() {
    let steps = [create_write(b"x", 5), create_step(b"y", GET)];
    let mut events = vec![
        Transaction { request_id: Some(1), ..create_event([10, 20], Unknown, &steps) },
        Transaction { request_id: Some(1), ..create_event([50, 60], IdExpired, &steps) },
        create_event([70, 80], Applied, &[create_read(b"y", 10, 1)]),
        create_event([90, 95], Applied, &[create_read(b"x", 5, 2)]),
    ];
    assert_verdict(&events, None);
    events.push(create_event([70, 80], Applied, &[create_read(b"x", 10, 1)]));
    let [_, search] = check_with_both_methods(&create_history(&events), CheckOptions::default());
    assert!(!search.is_ok());
}

#[test]
fn write_skew_and_a_double_create_are_found_without_versions() {
    let create_guarded = |checked, written| {
        create_event(
            [10, 20],
            Applied,
            &[create_step(checked, Action::Check(Condition::Absent)), create_write(written, 1)],
        )
    };
    assert_verdict(&[create_guarded(b"a", b"b"), create_guarded(b"b", b"c")], None);
    assert_verdict(
        &[create_guarded(b"a", b"b"), create_guarded(b"b", b"a")],
        Some(Kind::Serializability),
    );
    assert_verdict(
        &[create_guarded(b"a", b"a"), create_guarded(b"a", b"a")],
        Some(Kind::DuplicateVersion),
    );
}

#[test]
fn real_time_does_not_order_operations_without_a_common_key() {
    let events = [
        create_event([20, 30], Applied, &[create_write(b"x", 1)]),
        create_event([40, 50], Applied, &[create_write(b"y", 2)]),
        create_event([10, 60], Applied, &[create_read(b"x", 10, 1), create_read(b"y", 2, 2)]),
    ];
    assert_verdict(&events, None);
}

#[test]
fn concurrent_bookings_do_not_exceed_the_capacity() {
    for (amount, expected) in [(4, None), (5, Some(Kind::Oversold))] {
        assert_verdict(
            &[create_booking([10, 20], Applied, 6), create_booking([10, 20], Applied, amount)],
            expected,
        );
    }
}

#[test]
fn only_a_booking_that_may_have_applied_explains_sold_out() {
    let sold_out = create_event(
        [20, 30],
        Aborted,
        &[create_failure(b"x", create_add(-5)), create_write(b"a", 1)],
    );
    let aborted = create_event(
        [10, 40],
        Aborted,
        &[create_step(b"x", create_add(-6)), create_failure(b"y", create_add(-11))],
    );
    for (other, expected) in [
        (create_booking([30, 40], Applied, 6), None),
        (create_booking([10, 11], Unknown, 6), None),
        (create_booking([31, 40], Applied, 6), Some(Kind::FalseSoldOut)),
        (create_booking([10, 40], Applied, 5), Some(Kind::FalseSoldOut)),
        (aborted, Some(Kind::WrongResult)),
    ] {
        assert_verdict(&[sold_out.clone(), other], expected);
    }
}

#[test]
fn a_counter_equals_the_sum_of_its_adds() {
    for (value, expected) in
        [(7, None), (6, Some(Kind::Conservation)), (8, Some(Kind::Conservation))]
    {
        let read = create_event([30, 40], Applied, &[create_read(b"x", value, 3)]);
        assert_verdict(
            &[create_booking([10, 20], Applied, 1), create_booking([10, 20], Applied, 2), read],
            expected,
        );
    }
}

#[test]
fn transfers_keep_the_total_in_every_read() {
    let create_transfer = |amount: i64| {
        create_event(
            [10, 50],
            Applied,
            &[create_step(b"x", create_add(-amount)), create_step(b"y", create_add(amount))],
        )
    };
    for (value, expected) in [(11, None), (12, Some(Kind::Conservation))] {
        let before =
            create_event([5, 6], Applied, &[create_read(b"x", 10, 1), create_read(b"y", 10, 1)]);
        let during = create_event(
            [20, 30],
            Applied,
            &[create_read(b"x", 9, 2), create_read(b"y", value, 2)],
        );
        assert_verdict(&[before, create_transfer(1), create_transfer(2), during], expected);
    }
}

#[test]
fn the_status_agrees_with_the_results() {
    let failure = create_failure(b"x", create_add(-11));
    assert_verdict(
        &[create_event([10, 20], Applied, &[Step { is_required: false, ..failure }])],
        None,
    );
    assert_verdict(&[create_event([10, 20], Applied, &[failure])], Some(Kind::Atomicity));
    assert_verdict(
        &[create_event([10, 20], Aborted, &[create_read(b"x", 10, 1)])],
        Some(Kind::Atomicity),
    );
}

#[test]
fn a_request_id_has_one_outcome_and_at_most_one_effect() {
    let violation = Some(Kind::RequestId);
    for (first_status, call, status, amount, effect_count, expected) in [
        (Applied, Call::Execute, Applied, 1, 1, None),
        (Unknown, Call::Resolve, Applied, 1, 1, None),
        (Unknown, Call::Resolve, Cancelled, 1, 0, None),
        (Unknown, Call::Execute, IdExpired, 1, 1, None),
        (Applied, Call::Execute, IdMismatch, 2, 1, None),
        (Unknown, Call::Execute, Applied, 1, 2, Some(Kind::UnexplainedVersion)),
        (Unknown, Call::Resolve, Cancelled, 1, 1, Some(Kind::UnexplainedVersion)),
        (Refused, Call::Resolve, Applied, 1, 1, violation),
        (Applied, Call::Resolve, Cancelled, 1, 1, violation),
        (Unknown, Call::Execute, Cancelled, 1, 0, violation),
        (Applied, Call::Execute, Aborted, 1, 1, violation),
        (Applied, Call::Execute, Applied, 2, 1, violation),
    ] {
        let events = [
            Transaction { request_id: Some(1), ..create_booking([10, 20], first_status, 1) },
            Transaction { request_id: Some(1), call, ..create_booking([30, 40], status, amount) },
            create_booking([10, 40], Applied, 1),
            create_event(
                [50, 60],
                Applied,
                &[create_read(b"x", 9 - effect_count, 2 + effect_count as u64)],
            ),
        ];
        assert_verdict(&events, expected);
    }
}

/// Holds 2 units of `x`, until at least 110 us.
fn create_hold() -> Transaction {
    let hold = create_step(b"hold", Action::CreateHold { hold_id: HOLD_ID, ttl_us: 100 });
    create_event([10, 20], Applied, &[create_step(b"x", create_add(-2)), hold])
}

#[test]
fn a_hold_ends_exactly_once() {
    let create_ending = |action| create_event([30, 200], Applied, &[create_step(b"hold", action)]);
    let [confirmation, release] = [Action::ConfirmHold(HOLD_ID), Action::ReleaseHold(HOLD_ID)];
    let create_loser = |action| create_event([30, 40], Aborted, &[create_failure(b"hold", action)]);
    for (endings, value, version, expected) in [
        (vec![create_ending(confirmation), create_loser(release)], 8, 2, None),
        (vec![create_ending(release), create_loser(confirmation)], 10, 3, None),
        (vec![create_ending(confirmation), create_ending(release)], 10, 3, Some(Kind::Hold)),
        (vec![create_ending(Action::ConfirmHold(HOLD_ID + 1))], 8, 2, Some(Kind::Hold)),
        (vec![create_ending(confirmation)], 10, 3, Some(Kind::UnexplainedVersion)),
        (vec![create_ending(release)], 12, 4, Some(Kind::UnexplainedVersion)),
        (vec![create_ending(release)], 8, 2, Some(Kind::RealTimeOrder)),
        (vec![create_loser(confirmation)], 8, 2, Some(Kind::WrongResult)),
        (
            vec![create_event([30, 40], Applied, &[create_write(b"hold", 1)])],
            8,
            2,
            Some(Kind::WrongResult),
        ),
    ] {
        let read = create_event([300, 310], Applied, &[create_read(b"x", value, version)]);
        assert_verdict(&[endings, vec![create_hold(), read]].concat(), expected);
    }
}

#[test]
fn a_release_aborts_on_a_leg_only_if_its_counter_overflows() {
    let overflow = StepResult::LegOverflow(0);
    for (value, result, is_correct) in [
        (Value::Integer(i64::MAX - 1), overflow, true),
        (Value::Integer(i64::MAX - 2), overflow, false),
        (Value::Hash(1), overflow, false),
        (Value::Integer(i64::MAX), StepResult::LegOverflow(1), false),
        (Value::Integer(i64::MAX), StepResult::Succeeded, false),
    ] {
        let release = Step { result, ..create_step(b"hold", Action::ReleaseHold(HOLD_ID)) };
        let history = create_history(&[
            create_hold(),
            create_event(
                [30, 40],
                Applied,
                &[create_step(b"x", create_put(value, Condition::Always))],
            ),
            create_event([50, 60], Aborted, &[release]),
            create_event([70, 80], Applied, &[create_step(b"hold", Action::ConfirmHold(HOLD_ID))]),
        ]);
        let [constraints, search] = check_with_both_methods(&history, CheckOptions::default());
        assert_eq!(search.is_ok(), is_correct, "{value:?} {result:?}: {search}");
        assert!(constraints.is_ok() || !is_correct, "{constraints}");
    }
}

#[test]
fn an_extension_never_shortens_a_hold() {
    let extension = create_step(b"hold", Action::ExtendHold { hold_id: HOLD_ID, ttl_us: 10 });
    for (completed_us, is_correct) in [(109, false), (110, true)] {
        let history = create_history(&[
            create_hold(),
            create_event([30, 40], Applied, &[extension]),
            create_event([100, completed_us], Applied, &[create_read(b"x", 10, 3)]),
        ]);
        for report in check_with_both_methods(&history, CheckOptions::default()) {
            assert_eq!(report.is_ok(), is_correct, "{report}");
        }
    }
}

#[test]
fn a_key_expires_only_after_the_deadline_that_it_still_has() {
    let put = Operation::Put {
        value: Value::Integer(5),
        condition: Condition::Always,
        returns_previous: false,
    };
    let create_touch = |expiry| Action::WithExpiry(Operation::Touch, expiry);
    for (second_action, completed_us, is_correct) in [
        (create_add(1), 109, false),
        (create_add(1), 110, true),
        (Action::WithExpiry(put, Expiry::Keep), 110, true),
        (Action::Plain(put), 900, false),
        (create_touch(Expiry::Never), 900, false),
        (create_touch(Expiry::After(200)), 229, false),
        (create_touch(Expiry::After(200)), 230, true),
        (create_touch(Expiry::After(20)), 60, true),
    ] {
        let first_action = Action::WithExpiry(put, Expiry::After(100));
        let result = StepResult::Exact(Outcome::Read { value: None, version: 4 });
        let history = create_history(&[
            create_event([10, 20], Applied, &[create_step(b"x", first_action)]),
            create_event([30, 40], Applied, &[create_step(b"x", second_action)]),
            create_event([50, completed_us], Applied, &[Step { result, ..create_step(b"x", GET) }]),
        ]);
        let [constraints, search] = check_with_both_methods(&history, CheckOptions::default());
        assert_eq!(search.is_ok(), is_correct, "{second_action:?} {completed_us}: {search}");
        assert!(constraints.is_ok() || !is_correct, "{constraints}");
    }
}

#[test]
fn a_present_key_keeps_its_deadline() {
    let touch = create_step(b"x", Action::WithExpiry(Operation::Touch, Expiry::After(100)));
    for (result, is_correct) in [(StepResult::Succeeded, true), (StepResult::Failed, false)] {
        let check = Step { result, is_required: false, ..create_step(b"x", Action::CheckDeadline) };
        let history = create_history(&[
            create_event([10, 20], Applied, &[touch]),
            create_event([200, 210], Applied, &[create_read(b"x", 10, 2), check]),
        ]);
        let [_, search] = check_with_both_methods(&history, CheckOptions::default());
        assert_eq!(search.is_ok(), is_correct, "{search}");
    }
}

#[test]
fn a_hold_expires_between_its_last_deadline_and_the_permitted_delay() {
    let extension = create_step(b"hold", Action::ExtendHold { hold_id: HOLD_ID, ttl_us: 200 });
    let (held, returned) = (create_read(b"x", 8, 2), create_read(b"x", 10, 3));
    for (extension_status, time_us, read, expected) in [
        (Refused, 109, returned, Some(Kind::UnexplainedVersion)),
        (Refused, 110, returned, None),
        (Refused, 170, held, None),
        (Refused, 171, held, Some(Kind::RealTimeOrder)),
        (Applied, 229, returned, Some(Kind::UnexplainedVersion)),
        (Applied, 230, returned, None),
        (Unknown, 110, returned, None),
        (Unknown, 999, held, None),
    ] {
        let events = [
            create_hold(),
            create_event([30, 40], extension_status, &[extension]),
            create_event([time_us; 2], Applied, &[read]),
        ];
        assert_verdict_with(
            &events,
            CheckOptions { max_expiry_delay_us: Some(50), ..CheckOptions::default() },
            expected,
        );
    }
}

#[test]
fn an_outage_postpones_only_an_expiry_that_it_overlaps() {
    // The latest deadline is 120, so the permitted delay ends at 170.
    for (outage_us, latest_expiry_us) in
        [([0, 100], 170), ([0, 130], 180), ([169, 300], 350), ([170, 300], 170)]
    {
        let options = CheckOptions {
            max_expiry_delay_us: Some(50),
            outage_us: Some(outage_us),
            ..CheckOptions::default()
        };
        for (time_us, expected) in
            [(latest_expiry_us, None), (latest_expiry_us + 1, Some(Kind::RealTimeOrder))]
        {
            let read = create_event([time_us; 2], Applied, &[create_read(b"x", 8, 2)]);
            assert_verdict_with(&[create_hold(), read], options, expected);
        }
    }
}

#[test]
fn a_snapshot_has_whole_transactions_and_all_acknowledged_ones() {
    for (invoked_us, versions, expected) in [
        (20, [1, 1], None),
        (20, [2, 2], None),
        (20, [2, 1], Some(Kind::Snapshot)),
        (31, [1, 1], Some(Kind::RealTimeOrder)),
    ] {
        let mut events = vec![create_booking([10, 30], Applied, 1)];
        for (key, version) in [b"x", b"y"].into_iter().zip(versions) {
            let read = create_event(
                [invoked_us, 40],
                Applied,
                &[create_read(key, 11 - version as i64, version)],
            );
            events.push(Transaction { call: Call::Snapshot(1), ..read });
        }
        assert_verdict(&events, expected);
    }
}

/// The value is between those of the two candidates, but equals neither.
#[test]
fn only_the_search_decides_among_concurrent_adds() {
    let read = create_event([10, 20], Applied, &[create_read(b"x", 8, 2)]);
    let history = create_history(&[
        create_booking([10, 20], Applied, 1),
        create_booking([10, 20], Applied, 3),
        read,
    ]);
    let [constraints, search] = check_with_both_methods(&history, CheckOptions::default());
    let expected = "6 operations on 2 keys: no constraint is violated by 3 transactions, with 0 unknown outcomes and 0 unchecked results";
    assert_eq!(constraints.to_string(), expected);
    assert_eq!(search.violations[0].kind, Kind::Serializability);
    let [_, truncated] = check_with_both_methods(
        &history,
        CheckOptions { step_limit: Some(20), ..CheckOptions::default() },
    );
    assert!(truncated.is_undecided(), "{truncated}");
}

#[test]
fn a_file_with_transactions_round_trips_and_any_damage_is_an_error() {
    let history = create_history(&[create_hold()]);
    let mut file = Vec::new();
    history.write_to(&mut file).unwrap();
    let decoded = History::read_from(&file[..]).unwrap();
    itertools::assert_equal(decoded.iter_transactions(), history.iter_transactions());
    itertools::assert_equal(decoded.iter_events(), history.iter_events());
    for index in 0..file.len() {
        let mut damaged = file.clone();
        damaged[index] ^= 2;
        assert!(History::read_from(&file[..index]).is_err(), "truncated at {index}");
        assert!(History::read_from(&damaged[..]).is_err(), "damaged at {index}");
    }
}

#[test]
fn a_file_of_version_1_loads_and_is_written_unchanged() {
    let file = b"EKVHIST\n\x01\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\xe3\0\0\0\0\0\0\0\r\0\0\0\0\0\0\0\
        q\xe7\x128Ix\x15\x03\x03key\0\0\0\x01\x01\x05\x01\x0e\x02";
    let history = History::read_from(&file[..]).unwrap();
    let outcome = Outcome::Read { value: Some(Value::Hash(5)), version: 1 };
    let event =
        Event { request_id: 0, operation: Operation::Get, outcome, invoked_us: 7, completed_us: 9 };
    itertools::assert_equal(history.iter_events(), [(&b"key"[..], event)]);
    let mut written = Vec::new();
    history.write_to(&mut written).unwrap();
    assert_eq!(written, file);
}
