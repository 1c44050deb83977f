//! The removal of request records by an operator, and the answers afterwards.

use epochkv_kv::WriteStatus::{Applied, Cancelled, ConditionFailed, IdExpired};
use epochkv_kv::{
    Command, CommandTime, DiscardingSink, ExpiryChange, IdExemptions, IdSelection, Operation,
    RemovalStep, Store, WriteStatus, encode_command,
};
use epochkv_types::KeyInterval;

use crate::timed_commands::*;

fn select_prefix(prefix: &str, cutoff_s: u32) -> IdSelection {
    let keys = KeyInterval::from_prefix(prefix.as_bytes());
    IdSelection { keys, stamped_before_s: cutoff_s, created_before_s: cutoff_s }
}

fn execute_step(store: &mut Store, step: RemovalStep) -> WriteStatus {
    let operation = Operation::Removal(Box::new(step));
    execute_command(store, "a", "removal", operation, NOW_S, Some(NOW_S)).status
}

/// Makes both steps, and the first closing of the second.
fn remove_ids(store: &mut Store, selection: &IdSelection) {
    execute_step(store, RemovalStep::RaiseStampFloor(selection.stamped_before_s));
    close_epoch(store, NOW_S);
    assert_eq!(execute_step(store, RemovalStep::RemoveRecords(selection.clone())), Applied);
    close_epoch(store, NOW_S);
}

fn resolve_id(store: &mut Store, key: &str, request_id: &str) -> WriteStatus {
    execute_command(store, key, request_id, Operation::Resolve, NOW_S, Some(NOW_S)).status
}

#[test]
fn removal_takes_bounded_steps_and_removes_what_it_has_measured() {
    let mut store = Store::create_first(NOW_S);
    for index in 0..250_000 {
        let time_s = NOW_S + if index % 5 == 0 { 2000 } else { 0 };
        let (key, id) = (["a", "b", "b/1", "c"][index % 4], format!("id-{index}"));
        execute_command(&mut store, key, &id, Operation::Resolve, NOW_S, Some(time_s));
    }
    let (selection, initial) =
        (select_prefix("b", NOW_S + 1500), store.get_permanent_request_stats());
    let stats = store.measure_selection(&selection, IdExemptions::default());
    assert_eq!((stats.record_count, stats.max_stamp_s), (100_000, NOW_S));

    remove_ids(&mut store, &selection);
    assert!(store.is_removing_requests());
    let mut copy = copy_store(&store);
    assert_eq!(copy.compute_digest(), store.compute_digest());
    close_epoch(&mut copy, NOW_S);
    let remaining = copy.get_permanent_request_stats();
    assert_eq!((remaining.record_count, copy.is_removing_requests()), (150_000, false));
    assert_eq!(remaining.record_bytes, initial.record_bytes - stats.record_bytes);
    assert!(!copy.can_export_since(NOW_S));
}

#[test]
fn duplicate_removal_keeps_every_later_id_whatever_its_time() {
    let (mut store, selection) = (Store::create_first(NOW_S), select_prefix("", NOW_S + YEAR_S));
    assert_eq!(
        execute_step(&mut store, RemovalStep::RemoveRecords(selection.clone())),
        ConditionFailed
    );
    remove_ids(&mut store, &selection);
    let ids = ["booking".to_owned(), create_id(NOW_S, YEAR_S)];
    let results = ids.each_ref().map(|id| increment_counter(&mut store, id, NOW_S, Some(0)));
    remove_ids(&mut store, &selection);
    assert_eq!(ids.map(|id| increment_counter(&mut store, &id, NOW_S, Some(0))), results);
}

#[test]
fn resolve_denies_no_write_whose_record_may_have_been_removed() {
    let mut store = Store::create_first(NOW_S);
    increment_counter(&mut store, "booking", NOW_S, Some(NOW_S));
    remove_ids(&mut store, &select_prefix("other", NOW_S + 1));
    remove_ids(&mut store, &select_prefix("count", NOW_S + 1));
    let mut target = Store::create_first(NOW_S);
    let adoption = RemovalStep::AdoptRemovedIds(store.get_removed_ids().clone());
    assert_eq!(execute_step(&mut target, adoption.clone()), ConditionFailed);
    close_epoch(&mut target, NOW_S);
    assert_eq!(execute_step(&mut target, adoption), Applied);

    let part = store.split_at_keys(&["counter".into()]).remove(1);
    for mut store in [copy_store(&store), part, target] {
        assert_eq!(resolve_id(&mut store, "counter", "booking"), IdExpired);
        assert_eq!(increment_counter(&mut store, "booking", NOW_S, Some(NOW_S)).status, IdExpired);
        assert_eq!(increment_counter(&mut store, "new", NOW_S, Some(NOW_S)).status, Applied);
        assert_eq!(resolve_id(&mut store, "counter", "new"), Applied);
        assert_eq!(resolve_id(&mut store, "counter", &create_id(NOW_S, YEAR_S)), Cancelled);
        assert_eq!(resolve_id(&mut store, "other", "unused"), Cancelled);
    }
}

#[test]
fn removed_id_with_a_long_lifetime_never_executes_again() {
    let mut store = Store::create_first(NOW_S);
    let kept = [create_id(NOW_S, 60), create_id(NOW_S, 3600), create_id(NOW_S + 50, YEAR_S)];
    let removed = [create_id(NOW_S, YEAR_S), create_id(NOW_S - YEAR_S, 3600)];
    let execute_id = |store: &mut Store, id: &str| increment_counter(store, id, NOW_S, Some(NOW_S));
    let results = kept.each_ref().map(|id| execute_id(&mut store, id));
    assert_eq!(
        removed.each_ref().map(|id| execute_id(&mut store, id).status),
        [Applied, IdExpired]
    );

    remove_ids(&mut store, &select_prefix("", NOW_S + 45));
    assert_eq!(count_records(&store), kept.len());
    assert_eq!(kept.map(|id| execute_id(&mut store, &id)), results);
    assert_eq!(removed.map(|id| execute_id(&mut store, &id).status), [IdExpired; 2]);
    assert_eq!(execute_id(&mut store, &create_id(NOW_S + 1, YEAR_S)).status, Applied);
    assert_eq!(resolve_id(&mut store, "counter", "unused"), Cancelled);
}

#[test]
fn many_removals_take_bounded_space_and_forget_no_removed_id() {
    let mut store = Store::create_first(NOW_S);
    let keys: Vec<_> = (0..500).map(|index| format!("{:03}/", index * 7 % 500)).collect();
    for (key, cutoff_s) in keys.iter().zip(NOW_S + 1..) {
        resolve_id(&mut store, key, "booking");
        remove_ids(&mut store, &select_prefix(key, cutoff_s));
    }
    assert_eq!(count_records(&store), 0);
    assert!(store.clone().into_chunks(None).flatten().count() < 1_500);
    assert!(keys.iter().all(|key| resolve_id(&mut store, key, "booking") == IdExpired));
}

/// Makes both steps with `exemptions`, and returns a copy that has made the closing of the second.
fn remove_unless_exempt(mut store: Store, cutoff_s: u32, exemptions: IdExemptions) -> Store {
    let (selection, initial_count) = (select_prefix("", cutoff_s), count_records(&store) as u64);
    let selected_count = store.measure_selection(&selection, exemptions).record_count;
    execute_step(&mut store, RemovalStep::RaiseStampFloor(cutoff_s));
    close_epoch(&mut store, NOW_S);
    execute_step(&mut store, RemovalStep::RemoveUnlessExempt(selection, exemptions));
    let mut copy = copy_store(&store);
    assert_eq!(copy.compute_digest(), store.compute_digest());
    close_epoch(&mut copy, NOW_S);
    assert_eq!(count_records(&copy) as u64, initial_count - selected_count);
    copy
}

#[test]
fn cancelled_or_expired_permanent_id_never_executes_after_a_removal() {
    let exemptions = IdExemptions { keeps_cancellations: true, ..IdExemptions::default() };
    let mut store = Store::create_first(NOW_S);
    increment_counter(&mut store, "removed", NOW_S, Some(NOW_S));
    assert_eq!(resolve_id(&mut store, "counter", "cancelled"), Cancelled);
    store = remove_unless_exempt(store, NOW_S + 1, exemptions);
    assert_eq!(resolve_id(&mut store, "counter", "removed"), IdExpired);
    store = remove_unless_exempt(store, NOW_S + 2, exemptions);
    let statuses = ["cancelled", "removed"]
        .map(|id| increment_counter(&mut store, id, NOW_S, Some(NOW_S)).status);
    assert_eq!(statuses, [Cancelled, IdExpired]);
}

/// After a downtime, the horizon is behind the removal's time.
#[test]
fn removal_keeps_ids_of_uncertain_age_and_those_that_expire_within_an_hour() {
    let time_s = NOW_S + 10_000;
    let mut store = Store::create_first(NOW_S);
    let kept = ["uncertain".to_owned(), create_id(NOW_S, 13_500)];
    let results =
        kept.each_ref().map(|id| increment_counter(&mut store, id, NOW_S, Some(NOW_S + 5)));
    for id in ["old".to_owned(), create_id(NOW_S, 13_700)] {
        increment_counter(&mut store, &id, NOW_S, Some(NOW_S));
    }
    let exemptions = IdExemptions {
        keeps_cancellations: false,
        permanent_from_s: Some(NOW_S + 5),
        time_s: Some(time_s),
    };
    store = remove_unless_exempt(store, time_s, exemptions);
    assert_eq!(count_records(&store), kept.len());
    assert_eq!(kept.map(|id| increment_counter(&mut store, &id, NOW_S, Some(time_s))), results);
}

fn find_status(store: &Store, id: &str, operation: Operation, time_s: u32) -> Option<WriteStatus> {
    let command = Command { key: "counter".into(), request_id: id.to_owned().into(), operation };
    store.find_result(&command, time_s).map(|result| result.status)
}

/// A full node answers from a read, which stores no record.
#[test]
fn read_calls_no_id_expired_that_can_still_execute() {
    let mut store = Store::create_first(NOW_S);
    increment_counter(&mut store, "removed", NOW_S, Some(NOW_S));
    remove_ids(&mut store, &select_prefix("", NOW_S + 1));
    assert_eq!(find_status(&store, "delayed", Operation::Resolve, NOW_S), None);
    assert_eq!(find_status(&store, &create_id(NOW_S, 60), INCREMENT, NOW_S + 61), None);
    assert_eq!(increment_counter(&mut store, "delayed", NOW_S, Some(NOW_S)).status, Applied);
}

#[test]
fn read_gives_no_result_after_the_lifetime() {
    let (mut store, id) = (Store::create_first(NOW_S), create_id(NOW_S, 60));
    increment_counter(&mut store, &id, NOW_S, Some(NOW_S));
    let statuses = [60, 61].map(|age_s| find_status(&store, &id, INCREMENT, NOW_S + age_s));
    assert_eq!(statuses, [Some(Applied), Some(IdExpired)]);
}

/// The expiry precedes the first expired interval, and the retry has the time of a slow clock.
#[test]
fn short_lived_id_that_was_answered_as_expired_never_executes_after_a_removal() {
    let exemptions = IdExemptions { keeps_cancellations: true, ..IdExemptions::default() };
    let (mut store, id) = (Store::create_first(NOW_S), create_id(NOW_S - 10, 1));
    assert_eq!(increment_counter(&mut store, &id, NOW_S, Some(NOW_S)).status, IdExpired);
    store = remove_unless_exempt(store, NOW_S + 1, exemptions);
    assert_eq!(increment_counter(&mut store, &id, NOW_S, Some(NOW_S - 70)).status, IdExpired);
}

/// Makes both steps, and every closing of the second on a copy.
fn replace_with_fingerprints(store: &mut Store, prefix: &str, cutoff_s: u32) {
    execute_step(store, RemovalStep::RaiseStampFloor(cutoff_s));
    close_epoch(store, NOW_S);
    let selection = select_prefix(prefix, cutoff_s);
    execute_step(store, RemovalStep::ReplaceWithFingerprints(selection, IdExemptions::default()));
    while store.is_removing_requests() {
        *store = copy_store(store);
        close_epoch(store, NOW_S);
    }
}

fn increment_key(store: &mut Store, key: &str, request_id: &str) -> WriteStatus {
    execute_command(store, key, request_id, INCREMENT, NOW_S, Some(NOW_S)).status
}

/// Every second ID is on one key, which needs many blocks. The others have a key each.
fn iter_bookings(indexes: std::ops::Range<u32>) -> impl Iterator<Item = (String, String)> {
    indexes.map(|index| {
        let key = if index % 2 == 0 { "counter".to_owned() } else { format!("key/{index}") };
        (key, format!("booking-{index}"))
    })
}

fn assert_statuses(store: &mut Store, indexes: std::ops::Range<u32>, expected: WriteStatus) {
    for (key, id) in iter_bookings(indexes) {
        assert_eq!(increment_key(store, &key, &id), expected, "{key} {id}");
    }
}

#[test]
fn removed_permanent_id_never_executes_in_a_copy_a_part_or_a_restored_store() {
    let mut store = Store::create_first(NOW_S);
    for (indexes, cutoff_s) in [(0..10_000, NOW_S + 1), (10_000..13_000, NOW_S + 2)] {
        assert_statuses(&mut store, indexes, Applied);
        replace_with_fingerprints(&mut store, "", cutoff_s);
    }
    assert_eq!(count_records(&store), 0);
    assert_eq!(find_status(&store, "booking-0", INCREMENT, NOW_S), Some(IdExpired));

    // The delta replaces blocks of the first half of the restore.
    let mut items: Vec<_> = store.iter_backup_items().collect();
    items.reverse();
    let (mut restored, mut follower) = (Store::create_first(NOW_S), Store::default());
    for (first_index, horizon_s) in [(0, NOW_S), (1, NOW_S + 10)] {
        follower = copy_store(&restored);
        for item in items.iter().skip(first_index).step_by(2) {
            let mut payload = Vec::new();
            encode_command(&item.clone().into_command(), &mut payload);
            assert_eq!(
                restored
                    .apply_command(
                        &payload,
                        CommandTime::new(horizon_s, Some(NOW_S)),
                        &mut DiscardingSink
                    )
                    .unwrap()
                    .into_write_result()
                    .unwrap()
                    .status,
                Applied
            );
        }
    }
    let delta = restored.clone().into_chunks(Some(NOW_S + 10));
    delta.for_each(|chunk| follower.load_chunk(&chunk).unwrap());
    assert_eq!(follower.compute_digest(), restored.compute_digest());

    let mut parts = store.split_at_keys(&["key/5".into()]);
    let part_bytes: u64 = parts.iter().map(|part| part.get_stats().data_bytes).sum();
    assert_eq!(part_bytes, store.get_stats().data_bytes);
    for (key, id) in iter_bookings(0..13_000) {
        assert_eq!(increment_key(&mut parts[usize::from(*key >= *"key/5")], &key, &id), IdExpired);
    }
    for mut store in [copy_store(&store), restored] {
        assert_eq!(resolve_id(&mut store, "counter", "booking-2"), IdExpired);
        assert_eq!(resolve_id(&mut store, "counter", "unused"), Cancelled);
        assert_statuses(&mut store, 0..13_000, IdExpired);
        assert_statuses(&mut store, 13_000..14_000, Applied);
        assert_eq!(increment_key(&mut store, "counter", "booking-1"), Applied);
    }
}

#[test]
fn removed_uuid_never_executes_in_any_letter_case() {
    let (mut store, id) = (Store::create_first(NOW_S), "6f9619ff-8b86-4d01-b42d-00cf4fc964ff");
    let spellings = [id.replace("6f", "6F"), id.to_uppercase(), id.to_owned()];
    // Cluster version 1 stores the ID as it was sent.
    increment_counter(&mut store, &spellings[0], NOW_S, None);
    replace_with_fingerprints(&mut store, "", NOW_S + 1);
    assert_eq!(
        spellings.map(|id| increment_key(&mut store.clone(), "counter", &id)),
        [IdExpired; 3]
    );
}

#[test]
fn fingerprints_count_as_data_until_a_removal_drops_them() {
    let (mut store, id_count) = (Store::create_first(NOW_S), 210_000);
    for index in 0..id_count {
        increment_key(&mut store, "counter", &format!("booking-{index}"));
    }
    replace_with_fingerprints(&mut store, "", NOW_S + 1);
    for size in [store.get_stats().data_bytes, store.get_memory_use().stored_bytes] {
        assert!((8 * id_count..9 * id_count).contains(&size), "size {size}");
    }

    // The ID is later than the cutoff, so its fingerprint stays.
    increment_key(&mut store, "later", "booking");
    replace_with_fingerprints(&mut store, "", NOW_S + 2);
    store = remove_unless_exempt(store, NOW_S + 1, IdExemptions::default());
    assert!(store.get_stats().data_bytes < 100);
    assert_eq!(resolve_id(&mut store, "counter", "booking-0"), IdExpired);
    assert_eq!(increment_key(&mut store, "later", "booking"), IdExpired);
}

#[test]
fn removals_of_permanent_ids_under_many_prefixes_expire_no_unused_id() {
    let mut store = Store::create_first(NOW_S);
    for index in 0..100 {
        let prefix = format!("{index:03}/");
        increment_key(&mut store, &prefix, "booking");
        replace_with_fingerprints(&mut store, &prefix, NOW_S + 1 + index);
    }
    assert_eq!(count_records(&store), 0);
    for index in 0..100 {
        assert_eq!(resolve_id(&mut store, &format!("{index:03}x"), "booking"), Cancelled);
    }
}

/// Returns a store and its horizon, which is a year ahead of the expiry time.
fn create_store_with_future_horizon() -> (Store, u32) {
    let horizon_s = NOW_S + YEAR_S;
    let mut store = Store::create_first(horizon_s);
    let change = ExpiryChange::Realign { now_s: NOW_S, start_s: NOW_S, unreached_s: None };
    store.request_expiry_change(Some(change), horizon_s);
    close_epoch(&mut store, horizon_s);
    (store, horizon_s)
}

#[test]
fn age_counts_from_the_first_use_and_from_the_horizon_whichever_is_later() {
    let (mut store, horizon_s) = create_store_with_future_horizon();
    let increment_at = |store: &mut Store, id: &str, elapsed_s: u32, time_s: u32| {
        let command = Command {
            key: "counter".into(),
            request_id: id.to_owned().into(),
            operation: INCREMENT,
        };
        let mut payload = Vec::new();
        encode_command(&command, &mut payload);
        store
            .apply_command(
                &payload,
                CommandTime::with_first_use(horizon_s + elapsed_s, time_s),
                &mut DiscardingSink,
            )
            .unwrap()
            .into_write_result()
            .unwrap()
            .status
    };
    let long_lived = create_id(NOW_S, 86_400);
    let writes = [
        ("old", 0, NOW_S),
        (&long_lived, 0, NOW_S),
        ("idle-range", 0, NOW_S + 100),
        ("slow-clocks", 100, NOW_S),
    ];
    for (id, elapsed_s, time_s) in writes {
        increment_at(&mut store, id, elapsed_s, time_s);
    }
    let selection = select_prefix("", NOW_S + 50);
    let [exemptions, after_slow_clocks] = [NOW_S + 100, horizon_s + 100]
        .map(|time_s| IdExemptions { time_s: Some(time_s), ..IdExemptions::default() });
    assert_eq!(store.measure_selection(&selection, exemptions).record_count, 2);
    assert_eq!(store.measure_selection(&selection, after_slow_clocks).record_count, 0);
    execute_step(&mut store, RemovalStep::RaiseStampFloor(NOW_S + 50));
    close_epoch(&mut store, horizon_s);
    increment_at(&mut store, "after-the-floor", 0, NOW_S);
    execute_step(&mut store, RemovalStep::ReplaceWithFingerprints(selection, exemptions));
    store = copy_store(&store);
    close_epoch(&mut store, horizon_s);
    assert_eq!(count_records(&store), 3);
    let statuses = writes.map(|(id, ..)| increment_at(&mut store, id, 100, NOW_S + 100));
    assert_eq!(statuses, [IdExpired, IdExpired, Applied, Applied]);
}

fn list_fenced_keys(store: &Store, request_id: &str, operation: Operation) -> Vec<&'static str> {
    let is_fenced = |key: &&'static str| {
        let (key, request_id) = ((*key).into(), request_id.to_owned().into());
        store.is_fenced(&Command { key, request_id, operation: operation.clone() })
    };
    ["a/1", "a/2", "b"].into_iter().filter(is_fenced).collect()
}

#[test]
fn removal_without_fingerprints_fences_its_keys_until_they_are_reopened() {
    let mut store = Store::create_first(NOW_S);
    assert_eq!(increment_key(&mut store, "a/1", "booking"), Applied);
    remove_ids(&mut store, &select_prefix("a/", NOW_S + 1));
    assert_eq!(list_fenced_keys(&store, "booking", INCREMENT), ["a/1", "a/2"]);
    assert!(list_fenced_keys(&store, &create_id(NOW_S, 60), INCREMENT).is_empty());
    assert!(list_fenced_keys(&store, "booking", Operation::Resolve).is_empty());

    let keys = KeyInterval::from_prefix(b"a/1");
    execute_step(&mut store, RemovalStep::ReopenPermanentIds((&keys).into()));
    store = copy_store(&store);
    assert!(store.has_fenced_keys(&keys), "before the closing");
    close_epoch(&mut store, NOW_S);
    store = copy_store(&store);
    assert!(!store.has_fenced_keys(&keys));
    assert_eq!(list_fenced_keys(&store, "booking", INCREMENT), ["a/2"]);
    assert_eq!(resolve_id(&mut store, "a/1", "booking"), IdExpired);

    remove_ids(&mut store, &select_prefix("a/", NOW_S + 2));
    assert_eq!(list_fenced_keys(&store, "booking", INCREMENT), ["a/1", "a/2"]);
}

/// An expected failure: above 64 intervals, the trace of the removals joins neighbors.
#[test]
#[should_panic(expected = "an unused ID outside the prefixes has expired")]
fn removals_of_long_lived_ids_under_many_prefixes_expire_no_unused_id() {
    let (mut store, request_id) = (Store::create_first(NOW_S), create_id(NOW_S - 1, YEAR_S));
    for index in 0..65 {
        let prefix = format!("{index:03}/");
        assert_eq!(increment_key(&mut store, &prefix, &request_id), Applied);
        replace_with_fingerprints(&mut store, &prefix, NOW_S + 1 + index);
    }
    for index in 0..65 {
        let status = increment_key(&mut store, &format!("{index:03}x"), &request_id);
        assert_ne!(status, IdExpired, "an unused ID outside the prefixes has expired");
    }
}

/// An expected failure: a command from below cluster version 4 has no time of its first use.
#[test]
#[should_panic(expected = "the removal misses the old ID")]
fn removal_selects_an_id_without_a_first_use_while_the_horizon_is_a_year_ahead() {
    let (mut store, horizon_s) = create_store_with_future_horizon();
    assert_eq!(increment_counter(&mut store, "old", horizon_s, Some(NOW_S)).status, Applied);
    let exemptions = IdExemptions { time_s: Some(NOW_S + 100), ..IdExemptions::default() };
    let stats = store.measure_selection(&select_prefix("", NOW_S + 50), exemptions);
    assert_eq!(stats.record_count, 1, "the removal misses the old ID");
}

#[test]
fn delta_ends_a_pending_step_that_has_had_no_effect() {
    let mut store = Store::create_first(NOW_S);
    execute_step(&mut store, RemovalStep::ReopenPermanentIds((&KeyInterval::default()).into()));
    let mut older_copy = copy_store(&store);
    assert!(older_copy.is_removing_requests());
    close_epoch(&mut store, NOW_S);
    for chunk in store.clone().into_chunks(Some(NOW_S)) {
        older_copy.load_chunk(&chunk).unwrap();
    }
    assert!(!older_copy.is_removing_requests());
    assert_eq!(
        older_copy.compute_digest_with_requests(NOW_S),
        store.compute_digest_with_requests(NOW_S)
    );
}
