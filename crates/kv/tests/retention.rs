//! Which request records a store keeps: after clock jumps, with records of cluster version 1, and after a removal of
//! cluster version 2.

use epochkv_kv::WriteStatus::{Applied, ConditionFailed, IdExpired};
use epochkv_kv::{Command, ExpiryChange, Operation, RestoredRecord, Store};

use crate::timed_commands::*;

#[test]
fn version_1_horizon_a_year_ahead_is_reopened_only_for_new_ids() {
    let (mut store, horizon_s) = (Store::new(0), NOW_S + YEAR_S);
    let (booking, wrong) = (create_id(NOW_S, 3600), create_id(horizon_s - 200, 60));
    assert_eq!(increment_counter(&mut store, &booking, NOW_S, None).status, Applied);
    assert_eq!(increment_counter(&mut store, &wrong, horizon_s - 200, None).status, Applied);
    store.remove_expired_requests(horizon_s);
    assert_eq!(count_records(&store), 0);

    assert!(store.must_reopen(NOW_S + 100, horizon_s));
    store.request_expiry_change(Some(ExpiryChange::Reopen { now_s: NOW_S + 100 }), horizon_s);
    let rejected = create_id(NOW_S + 105, 60);
    assert_eq!(
        increment_counter(&mut store, &rejected, horizon_s, Some(NOW_S + 105)).status,
        IdExpired
    );
    close_epoch(&mut store, horizon_s);

    let mut store = copy_store(&store);
    for request_id in [&booking, &wrong, &rejected] {
        assert_eq!(
            increment_counter(&mut store, request_id, horizon_s, Some(NOW_S + 110)).status,
            IdExpired
        );
    }
    let new = create_id(NOW_S + 110, 60);
    for _ in 0..2 {
        assert_eq!(
            increment_counter(&mut store, &new, horizon_s, Some(NOW_S + 110)).counter,
            Some(3)
        );
    }
    store.remove_expired_requests(horizon_s + 71);
    assert_eq!(count_records(&store), 0);
}

/// A node whose clock is ahead has reported an ID as expired, so the reopening gives up all IDs until that time.
#[test]
fn expired_times_include_the_ids_that_a_reopening_gives_up() {
    let (mut store, horizon_s, wrong_s) = (Store::new(0), NOW_S + YEAR_S, NOW_S + 300);
    increment_counter(&mut store, &create_id(wrong_s, 60), horizon_s, Some(wrong_s));
    store.request_expiry_change(Some(ExpiryChange::Reopen { now_s: NOW_S }), horizon_s);
    close_epoch(&mut store, horizon_s);

    let current = store.iter_expired_times(horizon_s).filter(|times| times.start <= NOW_S);
    let first_usable_s = current.map(|times| times.end).max().unwrap();
    for (created_s, expected) in [(first_usable_s - 1, IdExpired), (first_usable_s, Applied)] {
        let result =
            increment_counter(&mut store, &create_id(created_s, 60), horizon_s, Some(NOW_S));
        assert_eq!(result.status, expected, "created_s {created_s}");
    }
}

/// A full node answers from a read, which a reopening does not take into account.
#[test]
fn expiry_is_provisional_until_the_reopening() {
    let (mut store, horizon_s, time_s) = (Store::new(0), NOW_S + YEAR_S, NOW_S + 5);
    let [earlier, later] = [NOW_S - 5, time_s].map(|created_s| Command {
        key: "counter".into(),
        request_id: create_id(created_s, 60).into(),
        operation: INCREMENT,
    });
    store.remove_expired_requests(horizon_s);
    assert!(store.has_provisional_expiry(&later, time_s));
    store.request_expiry_change(Some(ExpiryChange::Reopen { now_s: NOW_S }), horizon_s);
    assert_eq!(store.find_result(&later, time_s).unwrap().status, IdExpired);
    assert!(store.has_provisional_expiry(&later, time_s));
    close_epoch(&mut store, horizon_s);
    assert_eq!(store.find_result(&later, time_s), None);
    assert_eq!(store.find_result(&earlier, time_s).unwrap().status, IdExpired);
    assert!(!store.has_provisional_expiry(&earlier, time_s));
}

#[test]
fn confirmed_horizon_is_never_reopened() {
    let mut store = Store::new(0);
    store.request_expiry_change(None, NOW_S);
    assert!(!store.must_reopen(NOW_S - YEAR_S, NOW_S));
    store.request_expiry_change(Some(ExpiryChange::Reopen { now_s: NOW_S - YEAR_S }), NOW_S);
    assert!(!store.has_expiry_changes());
}

#[test]
fn realignment_deletes_no_record_of_the_skipped_time() {
    let (mut store, later_s) = (Store::create_first(NOW_S), NOW_S + YEAR_S);
    for index in 0..5000 {
        let (key, offset_s) = (format!("key-{index}"), index % 50);
        for (time_s, lifetime_s) in [(NOW_S, 3600), (later_s, 60), (later_s, 3600)] {
            execute_command(
                &mut store,
                &key,
                &create_id(time_s + offset_s, lifetime_s),
                INCREMENT,
                NOW_S,
                Some(time_s),
            );
        }
    }
    let change = ExpiryChange::Realign { now_s: later_s + 85, start_s: later_s, unreached_s: None };
    store.request_expiry_change(Some(change), NOW_S);
    close_epoch(&mut store, NOW_S);
    assert_eq!(count_records(&store), 12_500);
    store.remove_expired_requests(NOW_S + 25);
    assert_eq!(count_records(&store), 10_000);
    let copy = copy_store(&store);
    assert_eq!(copy.get_memory_use(), store.get_memory_use());
    assert_eq!(copy.compute_digest_with_requests(NOW_S), store.compute_digest_with_requests(NOW_S));

    let mut retry = |request_id: String| {
        execute_command(&mut store, "key-0", &request_id, INCREMENT, NOW_S + 25, Some(NOW_S + 25))
    };
    assert_eq!(retry(create_id(NOW_S, 3600)).counter, Some(1));
    assert_eq!(retry(create_id(later_s, 60)).status, IdExpired);
    assert_eq!(retry(create_id(NOW_S + 25, 60)).counter, Some(4));
}

#[test]
fn no_count_of_realignments_lets_a_deleted_id_execute() {
    let (mut store, mut request_ids) = (Store::create_first(NOW_S), Vec::new());
    for index in 0..40 {
        let (time_s, horizon_s) = (NOW_S + (index * 17 % 40 + 1) * 86_400, NOW_S + index);
        let request_id = create_id(time_s, 60);
        increment_counter(&mut store, &request_id, horizon_s, Some(time_s));
        request_ids.push(request_id);
        let change =
            ExpiryChange::Realign { now_s: time_s + 61, start_s: time_s, unreached_s: None };
        store.request_expiry_change(Some(change), horizon_s);
        close_epoch(&mut store, horizon_s);
        assert_eq!(count_records(&store), 0);
        for request_id in &request_ids {
            assert_eq!(
                increment_counter(&mut store, request_id, horizon_s, Some(0)).status,
                IdExpired
            );
        }
    }
}

#[test]
fn expiry_floor_of_a_restore_holds_with_clocks_that_are_behind() {
    let mut store = Store::create_first(NOW_S);
    let operation = Operation::Restore(Box::new(RestoredRecord::ExpiryFloor(NOW_S - 100)));
    for expected in [ConditionFailed, Applied] {
        assert_eq!(
            execute_command(&mut store, "key", "restore", operation.clone(), NOW_S, Some(NOW_S))
                .status,
            expected
        );
        close_epoch(&mut store, NOW_S);
    }
    let time_s = NOW_S - 200;
    assert_eq!(
        increment_counter(&mut store, &create_id(time_s, 60), NOW_S, Some(time_s)).status,
        IdExpired
    );
}

#[test]
fn records_of_version_1_are_found_in_any_letter_case() {
    for lowercase in [create_id(NOW_S, 60), "f81d4fae-7dec-41d0-a765-00a0c91e6bf6".to_owned()] {
        let (uppercase, mixed) = (
            lowercase.to_uppercase(),
            lowercase[..35].to_uppercase().replacen('A', "a", 1) + &lowercase[35..],
        );
        let cases = [&lowercase, &uppercase, &mixed];
        for (stored, retries) in
            [(&lowercase, &cases[..]), (&uppercase, &cases), (&mixed, &cases[2..])]
        {
            let mut store = Store::new(0);
            let result = increment_counter(&mut store, stored, NOW_S, None);
            let split = store.split_at_keys(&["z".into()]).remove(0);
            for mut store in [copy_store(&store), split, store] {
                for retry in retries {
                    assert_eq!(
                        increment_counter(&mut store, retry, NOW_S, Some(NOW_S)),
                        result,
                        "{stored} {retry}"
                    );
                }
            }
        }
    }
}

#[test]
fn removal_takes_bounded_steps_and_keeps_younger_records_and_other_keys() {
    let mut store = Store::create_first(NOW_S);
    for index in 0..250_000 {
        // The horizon is old, as in an idle range.
        let time_s = NOW_S + if index % 5 == 0 { 2000 } else { 0 };
        execute_command(
            &mut store,
            ["a", "b", "b/1", "c"][index % 4],
            &format!("id-{index}"),
            Operation::Resolve,
            NOW_S,
            Some(time_s),
        );
    }
    let removal = Operation::RemoveRequestIds { end: Some("c".into()), min_age_s: 1000 };
    execute_command(&mut store, "b", "removal", removal, NOW_S, Some(NOW_S + 2500));
    assert_eq!(store.get_permanent_request_stats().record_count, 250_000);
    for is_unfinished in [true, false] {
        close_epoch(&mut store, NOW_S);
        assert_eq!(store.is_removing_requests(), is_unfinished);
        let copy = copy_store(&store);
        assert_eq!(copy.get_permanent_request_stats(), store.get_permanent_request_stats());
        assert_eq!(copy.get_memory_use(), store.get_memory_use());
        store = copy;
    }
    assert_eq!(count_records(&store), 150_000);
    assert!(!store.can_export_since(NOW_S));
}

#[test]
fn removal_frees_long_lifetimes_and_ids_that_arrived_expired_but_no_short_lifetime() {
    let mut store = Store::create_first(NOW_S);
    let kept = [create_id(NOW_S, 60), create_id(NOW_S, 3600), create_id(NOW_S + 50, YEAR_S)];
    let removed = [create_id(NOW_S, YEAR_S), create_id(NOW_S - YEAR_S, 3600)];
    let results = kept.each_ref().map(|id| increment_counter(&mut store, id, NOW_S, Some(NOW_S)));
    let statuses = removed.map(|id| increment_counter(&mut store, &id, NOW_S, Some(NOW_S)).status);
    assert_eq!((statuses, count_records(&store)), ([Applied, IdExpired], 5));

    let removal = Operation::RemoveRequestIds { end: None, min_age_s: 10 };
    execute_command(&mut store, "a", "removal", removal, NOW_S, Some(NOW_S + 55));
    close_epoch(&mut store, NOW_S);
    assert_eq!(count_records(&store), kept.len());
    assert_eq!(kept.map(|id| increment_counter(&mut store, &id, NOW_S, Some(NOW_S + 55))), results);
}

#[test]
fn removal_step_does_not_depend_on_the_expired_records_that_a_replica_still_holds() {
    let mut store = Store::create_first(NOW_S);
    increment_counter(&mut store, &create_id(NOW_S, 60), NOW_S, Some(NOW_S));
    for index in 0..200_000 {
        execute_command(
            &mut store,
            "b",
            &format!("id-{index}"),
            Operation::Resolve,
            NOW_S,
            Some(NOW_S),
        );
    }
    let removal = Operation::RemoveRequestIds { end: None, min_age_s: 0 };
    execute_command(&mut store, "a", "removal", removal, NOW_S, Some(NOW_S));
    store.advance_request_removal(NOW_S + 100);
    assert_eq!((count_records(&store), store.is_removing_requests()), (0, false));
}

#[test]
fn jump_of_the_horizon_before_a_realignment_expires_no_id_early() {
    let mut store = Store::create_first(NOW_S - YEAR_S);
    let change = ExpiryChange::Realign { now_s: NOW_S, start_s: NOW_S, unreached_s: None };
    store.request_expiry_change(Some(change), NOW_S - YEAR_S);
    close_epoch(&mut store, NOW_S);
    let request_id = create_id(NOW_S, 60);
    assert_eq!(increment_counter(&mut store, &request_id, NOW_S, Some(NOW_S)).status, Applied);
    assert_eq!(store.get_expiry_time_s(NOW_S), NOW_S);
}

/// The later write hides that the key was written at the time of the booking.
#[test]
fn reopening_keeps_every_time_of_the_fast_clocks_expired() {
    let (mut store, used_from_s) = (Store::new(0), NOW_S + YEAR_S);
    let (booking, horizon_s) = (create_id(used_from_s, 60), used_from_s + 1_000);
    increment_counter(&mut store, &booking, used_from_s, None);
    increment_counter(&mut store, "later", horizon_s, None);
    store.remove_expired_requests(horizon_s);
    let change = ExpiryChange::ReopenBefore { now_s: NOW_S, used_from_s };
    store.request_expiry_change(Some(change), horizon_s);
    close_epoch(&mut store, horizon_s);
    let statuses = [booking, create_id(NOW_S + 10, 60)]
        .map(|id| increment_counter(&mut store, &id, horizon_s, Some(NOW_S + 10)).status);
    assert_eq!(statuses, [IdExpired, Applied]);
}

#[test]
fn abandoned_times_lose_their_records_and_stay_expired() {
    let (mut store, start_s) = (Store::create_first(NOW_S), NOW_S + YEAR_S);
    let ids = [create_id(start_s, 60), create_id(NOW_S, 60), create_id(NOW_S, 2 * YEAR_S)];
    let execute_ids = |store: &mut Store| {
        ids.each_ref().map(|id| increment_counter(store, id, NOW_S, Some(NOW_S)).counter)
    };
    assert_eq!(execute_ids(&mut store), [Some(1), Some(2), Some(3)]);
    let end_s = start_s + 100;
    assert!(store.can_abandon(start_s..end_s));
    store.request_expiry_change(Some(ExpiryChange::Abandon { start_s, end_s }), NOW_S);
    close_epoch(&mut store, NOW_S);
    assert_eq!(execute_ids(&mut store), [None, Some(2), Some(3)]);
    assert_eq!((count_records(&store), store.can_abandon(start_s..end_s)), (2, false));
}
