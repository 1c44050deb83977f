//! Scripted histories that the checker must accept or reject.

use epochkv_history_checker::{
    CheckOptions, Condition, Event, History, HistoryFileError, Operation, Outcome, Status, Value,
    ViolationKind, WriteResult, check_history,
};

fn create_put(value: i64) -> Operation {
    Operation::Put {
        value: Value::Integer(value),
        condition: Condition::Always,
        returns_previous: false,
    }
}

fn create_add(delta: i64) -> Operation {
    Operation::Add { delta, min: Some(0), max: None, if_present: true }
}

fn create_result(status: Status, version: u64, was_present: bool, counter: Option<i64>) -> Outcome {
    Outcome::Write(WriteResult { status, version, was_present, counter, previous_value: None })
}

fn create_added(version: u64, counter: i64) -> Outcome {
    create_result(Status::Applied, version, true, Some(counter))
}

fn create_status(status: Status) -> Outcome {
    create_result(status, 0, false, None)
}

fn create_write(
    time_us: [u64; 2],
    request_id: u64,
    operation: Operation,
    outcome: Outcome,
) -> Event {
    Event { request_id, operation, outcome, invoked_us: time_us[0], completed_us: time_us[1] }
}

fn create_get(time_us: [u64; 2], value: Option<i64>, version: u64) -> Event {
    create_write(
        time_us,
        0,
        Operation::Get,
        Outcome::Read { value: value.map(Value::Integer), version },
    )
}

fn create_history(events: &[Event]) -> History {
    let mut history = History::new();
    events.iter().for_each(|event| history.record(b"key", event));
    history
}

fn check_with_options(events: &[Event], options: CheckOptions) -> Option<ViolationKind> {
    check_history(&create_history(events), &options)
        .violations
        .first()
        .map(|violation| violation.kind)
}

/// Checks `events` after a put of 10 that created version 1 by time 1.
fn check_counter(events: &[Event]) -> Option<ViolationKind> {
    let load =
        create_write([0, 1], 1000, create_put(10), create_result(Status::Applied, 1, false, None));
    check_with_options(&[&[load], events].concat(), CheckOptions::default())
}

#[test]
fn accepts_a_concurrent_old_read_and_rejects_a_stale_read() {
    let add = create_write([10, 20], 1, create_add(-1), create_added(2, 9));
    assert_eq!(check_counter(&[add, create_get([20, 30], Some(10), 1)]), None);
    assert_eq!(
        check_counter(&[add, create_get([21, 30], Some(10), 1)]),
        Some(ViolationKind::RealTimeOrder)
    );
}

#[test]
fn rejects_reads_that_go_back_during_a_write() {
    let add = create_write([10, 90], 1, create_add(-1), create_added(2, 9));
    let events = [add, create_get([20, 30], Some(9), 2), create_get([40, 50], Some(10), 1)];
    assert_eq!(check_counter(&events), Some(ViolationKind::RealTimeOrder));
}

#[test]
fn rejects_a_lost_write() {
    let first = create_write([10, 20], 1, create_add(-1), create_added(2, 9));
    let second = create_write([30, 40], 2, create_add(-2), create_added(2, 8));
    assert_eq!(check_counter(&[first, second]), Some(ViolationKind::DuplicateVersion));
    assert_eq!(
        check_counter(&[first, create_get([30, 40], None, 7)]),
        Some(ViolationKind::UnexplainedVersion)
    );
}

#[test]
fn rejects_a_double_apply() {
    let first = create_write([10, 20], 1, create_add(-1), create_added(2, 9));
    let duplicate = create_write([30, 40], 1, create_add(-1), create_added(2, 9));
    let applied_again = Event { outcome: create_added(3, 8), ..duplicate };
    let unanswered = Event { outcome: Outcome::Unknown, ..duplicate };
    let final_read = create_get([50, 60], Some(8), 3);
    assert_eq!(check_counter(&[first, duplicate]), None);
    assert_eq!(check_counter(&[first, applied_again]), Some(ViolationKind::RequestId));
    assert_eq!(
        check_counter(&[first, unanswered, final_read]),
        Some(ViolationKind::UnexplainedVersion)
    );
    assert_eq!(
        check_counter(&[unanswered, unanswered, final_read]),
        Some(ViolationKind::UnexplainedVersion)
    );
}

#[test]
fn rejects_wrong_results() {
    let sold_out = create_result(Status::OutOfBounds, 1, true, Some(10));
    assert_eq!(check_counter(&[create_write([10, 20], 1, create_add(-11), sold_out)]), None);
    for event in [
        create_write([10, 20], 1, create_add(-10), sold_out),
        create_write([10, 20], 1, create_add(-11), create_added(2, -1)),
        create_write([10, 20], 1, create_add(-1), create_added(2, 8)),
        create_write([10, 20], 1, create_put(3), create_result(Status::Applied, 2, false, None)),
        create_get([10, 20], Some(11), 1),
    ] {
        assert_eq!(check_counter(&[event]), Some(ViolationKind::WrongResult), "{event}");
    }
}

#[test]
fn an_unknown_write_is_optional_and_a_refused_one_has_no_effect() {
    let unknown = create_write([10, 20], 1, create_add(-1), Outcome::Unknown);
    let (before, after) = (create_get([30, 40], Some(10), 1), create_get([50, 60], Some(9), 2));
    assert_eq!(check_counter(&[unknown, before]), None);
    assert_eq!(check_counter(&[unknown, before, after]), None);
    let refused = Event { outcome: Outcome::Refused, ..unknown };
    assert_eq!(check_counter(&[refused, after]), Some(ViolationKind::UnexplainedVersion));
}

#[test]
fn a_resolve_returns_the_result_or_cancels() {
    let unknown = create_write([10, 20], 1, create_add(-1), Outcome::Unknown);
    let resolved = create_write([30, 40], 1, Operation::Resolve, create_added(2, 9));
    let cancelled = Event { outcome: create_status(Status::Cancelled), ..resolved };
    let (before, after) = (create_get([50, 60], Some(10), 1), create_get([50, 60], Some(9), 2));
    assert_eq!(check_counter(&[unknown, resolved, after]), None);
    assert_eq!(check_counter(&[unknown, cancelled, before]), None);
    assert_eq!(check_counter(&[unknown, resolved, before]), Some(ViolationKind::RealTimeOrder));
    assert_eq!(
        check_counter(&[unknown, cancelled, after]),
        Some(ViolationKind::UnexplainedVersion)
    );
    assert_eq!(check_counter(&[resolved]), Some(ViolationKind::RequestId));
    let cancelled_without_resolve = Event { outcome: cancelled.outcome, ..unknown };
    assert_eq!(check_counter(&[cancelled_without_resolve]), Some(ViolationKind::RequestId));
}

#[test]
fn an_expired_write_executed_earlier_or_never() {
    let unknown = create_write([10, 20], 1, create_add(-1), Outcome::Unknown);
    let expired = create_write([30, 40], 1, create_add(-1), create_status(Status::IdExpired));
    let (before, after) = (create_get([50, 60], Some(10), 1), create_get([70, 80], Some(9), 2));
    assert_eq!(check_counter(&[unknown, expired, before]), None);
    assert_eq!(check_counter(&[unknown, expired, after]), None);
    assert_eq!(
        check_counter(&[unknown, expired, before, after]),
        Some(ViolationKind::UnexplainedVersion)
    );
}

#[test]
fn a_result_from_after_an_expired_answer_is_a_violation_without_any_read() {
    let retry = create_write([30, 40], 1, create_add(-1), create_added(2, 9));
    let Outcome::Write(result) = create_status(Status::IdExpired) else { unreachable!() };
    let verdicts = [1, 2].map(|version| {
        let outcome = Outcome::Write(WriteResult { version, ..result });
        check_counter(&[create_write([10, 20], 1, create_add(-1), outcome), retry])
    });
    assert_eq!(verdicts, [Some(ViolationKind::RequestId), None]);
}

#[test]
fn a_reused_request_id_needs_a_mismatch() {
    let first = create_write([10, 20], 1, create_add(-1), create_added(2, 9));
    let mismatch = create_write([30, 40], 1, create_add(-2), create_status(Status::IdMismatch));
    assert_eq!(check_counter(&[first, mismatch]), None);
    assert_eq!(check_counter(&[mismatch]), Some(ViolationKind::RequestId));
    assert_eq!(
        check_counter(&[first, Event { outcome: first.outcome, ..mismatch }]),
        Some(ViolationKind::RequestId)
    );

    let [first, second] =
        [first, mismatch].map(|event| Event { outcome: Outcome::Unknown, ..event });
    let resolve = |counter| create_write([50, 60], 1, Operation::Resolve, create_added(2, counter));
    assert_eq!(check_counter(&[first, second, resolve(8)]), None);
    assert_eq!(check_counter(&[first, second, resolve(7)]), Some(ViolationKind::WrongResult));
    let both_applied = create_get([50, 60], Some(7), 3);
    assert_eq!(
        check_counter(&[first, second, both_applied]),
        Some(ViolationKind::UnexplainedVersion)
    );
}

#[test]
fn only_an_absent_key_version_rises_without_a_write() {
    let delete = Operation::Delete { condition: Condition::Always };
    let delete = create_write([10, 20], 1, delete, create_result(Status::Applied, 2, true, None));
    let risen = create_get([30, 40], None, 90);
    assert_eq!(check_counter(&[delete, risen]), None);
    assert_eq!(
        check_counter(&[delete, risen, create_get([50, 60], None, 2)]),
        Some(ViolationKind::RealTimeOrder)
    );
    assert_eq!(
        check_counter(&[create_get([30, 40], Some(10), 90)]),
        Some(ViolationKind::UnexplainedVersion)
    );
}

#[test]
fn a_scan_must_list_a_present_key() {
    for (listed, is_ok) in [(Some(Outcome::ScannedPresent { version: 1 }), true), (None, false)] {
        let load =
            create_write([0, 1], 1, create_put(10), create_result(Status::Applied, 1, false, None));
        let mut history = create_history(&[load]);
        history.record_scan(
            listed.map(|outcome| (&b"key"[..], outcome)),
            [&b"key"[..], b"other"],
            10,
            20,
        );
        assert_eq!(check_history(&history, &CheckOptions::default()).is_ok(), is_ok);
    }
}

#[test]
fn clock_uncertainty_makes_close_events_concurrent() {
    let put =
        create_write([0, 100], 1, create_put(1), create_result(Status::Applied, 1, false, None));
    let events = [put, create_get([150, 160], None, 0)];
    let check = |clock_uncertainty_us| {
        check_with_options(
            &events,
            CheckOptions { clock_uncertainty_us, ..CheckOptions::default() },
        )
    };
    assert_eq!(check(50), None);
    assert_eq!(check(49), Some(ViolationKind::RealTimeOrder));
}

#[test]
fn an_unknown_initial_state_is_inferred_once() {
    let options = CheckOptions { has_unknown_initial_state: true, ..CheckOptions::default() };
    let add = create_write([10, 20], 1, create_add(-1), create_added(41, 9));
    assert_eq!(
        check_with_options(&[add], CheckOptions::default()),
        Some(ViolationKind::WrongResult)
    );
    assert_eq!(check_with_options(&[add, create_get([0, 5], Some(10), 40)], options), None);
    assert_eq!(
        check_with_options(&[add, create_get([0, 5], Some(11), 40)], options),
        Some(ViolationKind::WrongResult)
    );
}

#[test]
fn an_exhausted_search_is_a_failure() {
    // No 20 of these even amounts have an odd sum, and the search cannot know that.
    let mut events: Vec<_> = (1..=40)
        .map(|index| create_write([10, 20], index, create_add(2 * index as i64), Outcome::Unknown))
        .collect();
    events.push(create_get([30, 40], Some(801), 21));
    assert_eq!(check_counter(&events), Some(ViolationKind::Undecided));
}

#[test]
fn a_higher_step_limit_decides_an_exhausted_search() {
    let mut events: Vec<_> = (1..=10)
        .map(|index| create_write([10, 20], index, create_add(2 * index as i64), Outcome::Unknown))
        .collect();
    events.push(create_write(
        [0, 1],
        1000,
        create_put(10),
        create_result(Status::Applied, 1, false, None),
    ));
    events.push(create_get([30, 40], Some(61), 6));
    let check = |step_limit| {
        check_with_options(&events, CheckOptions { step_limit, ..CheckOptions::default() })
    };
    assert_eq!(check(Some(100)), Some(ViolationKind::Undecided));
    assert!(check(None).is_some_and(|kind| kind != ViolationKind::Undecided));
}

#[test]
fn the_step_limit_bounds_a_search_over_many_unknown_writes() {
    let create_unknown =
        |index| create_write([10, 20], index, create_add(2 * index as i64), Outcome::Unknown);
    let mut events: Vec<_> = (1..=50_000).map(create_unknown).collect();
    events.push(create_get([30, 40], Some(801), 40_000));
    assert_eq!(
        check_with_options(&events, CheckOptions::default()),
        Some(ViolationKind::Undecided)
    );
}

#[test]
fn finds_one_stale_read_among_5000_concurrent_writers() {
    let create_event = |index: u64| {
        create_write(
            [index, index + 5000],
            index,
            create_add(1),
            create_added(index, index as i64 + 9),
        )
    };
    let mut events: Vec<_> =
        (2..200_000).map(create_event).filter(|event| event.request_id != 1000).collect();
    events.push(Event { request_id: 1, ..create_event(1000) });
    assert_eq!(check_counter(&events), None);
    events.push(create_get([105_002, 105_003], Some(100_009), 100_000));
    assert_eq!(check_counter(&events), Some(ViolationKind::RealTimeOrder));
}

#[test]
fn the_report_shows_the_key_and_the_events() {
    let put =
        create_write([10, 20], 0xab, create_put(5), create_result(Status::Applied, 1, false, None));
    let report = check_history(
        &create_history(&[put, create_get([25, 30], None, 0)]),
        &CheckOptions::default(),
    );
    let expected = "2 operations on 1 keys: violations on 1 keys
  key \"key\": RealTimeOrder: the second operation is ordered before the first, but was invoked 5 us after the first completed
    [10 us, 20 us] put 5 (request ab) -> Applied at version 1, was absent
    [25 us, 30 us] get -> absent at version 0";
    assert_eq!(report.to_string(), expected);
}

#[test]
fn a_file_round_trips_and_any_damage_is_an_error() {
    let events =
        [create_get([7, 9], Some(1), 1), create_write([3, 4], 5, create_add(2), Outcome::Refused)];
    let mut history = create_history(&events[..1]);
    history.merge(create_history(&events[1..]));
    let mut file = Vec::new();
    history.write_to(&mut file).unwrap();
    let mut decoded: Vec<_> =
        History::read_from(&file[..]).unwrap().iter_events().map(|(_, event)| event).collect();
    decoded.sort_by_key(|event| event.request_id);
    assert_eq!(decoded, events);

    assert!(matches!(History::read_from(&b"text"[..]), Err(HistoryFileError::NotAHistory)));
    for index in 0..file.len() {
        assert!(History::read_from(&file[..index]).is_err(), "truncated at {index}");
        let mut damaged = file.clone();
        damaged[index] ^= 2;
        assert!(History::read_from(&damaged[..]).is_err(), "damaged at {index}");
    }
}
