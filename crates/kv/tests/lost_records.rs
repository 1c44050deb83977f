//! The replay of commands on the sound chunks of a damaged export.

use epochkv_kv::{CommandPosition, Condition, LostRecords, Operation, Store, WriteStatus};

use crate::timed_commands::*;

const ID_COUNT: u32 = 20_000;

fn create_put(value: impl Into<bytes::Bytes>, condition: Condition) -> Operation {
    Operation::Put { value: value.into(), condition, returns_previous: false }
}

fn execute_at(
    store: &mut Store,
    key: &str,
    id: &str,
    operation: Operation,
    time_s: u32,
) -> WriteStatus {
    execute_command(store, key, id, operation, NOW_S, Some(time_s)).status
}

/// Returns a store whose first chunk has only keys, in which each of `ids` has incremented the key of the same name.
fn create_store(ids: &[String]) -> Store {
    let mut store = Store::create_first(NOW_S);
    let filler = create_put(vec![7; 200_000], Condition::Always);
    execute_at(&mut store, "~", &create_id(NOW_S, 60), filler, NOW_S);
    for id in ids {
        assert_eq!(execute_at(&mut store, id, id, INCREMENT, NOW_S), WriteStatus::Applied);
    }
    store
}

/// Loads the chunks of `store`, without the one that `reverse_index` chunks follow.
fn drop_chunk(store: &Store, reverse_index: usize) -> Store {
    let (mut remnant, mut lost) = (Store::new(0), LostRecords::default());
    let chunks = Vec::from_iter(store.clone().into_chunks(None));
    for (index, chunk) in chunks.iter().enumerate() {
        if chunks.len() - 1 - index == reverse_index {
            lost.add_lost_chunk();
            continue;
        }
        let mut content = Store::new(0);
        content.load_chunk(chunk).unwrap();
        lost.add_sound_chunk(&content, Store::is_first_chunk(chunk));
        remnant.load_chunk(chunk).unwrap();
    }
    remnant.set_lost_records(lost);
    remnant
}

#[test]
fn duplicates_are_skipped_and_ids_outside_the_lost_chunk_execute() {
    let ids = Vec::from_iter((0..ID_COUNT).map(|index| format!("id-{index:05}")));
    let mut remnant = drop_chunk(&create_store(&ids), 1).split_at_keys(&["!".into()]).remove(1);
    for id in &ids {
        execute_at(&mut remnant, id, id, INCREMENT, NOW_S + 1);
        assert_eq!(remnant.get(id.as_bytes()).value.unwrap(), "1", "{id}");
    }
    assert!((1..u64::from(ID_COUNT) / 2).contains(&remnant.get_skipped_write_count()));
    for id in ["id", "id-99999", &create_id(NOW_S, 600)] {
        assert_eq!(execute_at(&mut remnant, "new", id, INCREMENT, NOW_S + 1), WriteStatus::Applied);
    }
}

#[test]
fn loss_of_keys_alone_skips_nothing() {
    let mut store = create_store(&[]);
    for key in ["a", "b"] {
        let filler = create_put(vec![7; 200_000], Condition::Always);
        execute_at(&mut store, key, "permanent", filler, NOW_S);
    }
    let chunk_count = store.clone().into_chunks(None).count();
    assert!(!drop_chunk(&store, chunk_count - 2).has_lost_records());
}

#[test]
fn id_executes_in_a_lost_chunk_only_if_it_is_later_than_the_snapshot() {
    let ids = [create_id(NOW_S, 86_400), create_id(NOW_S + 600, 86_400), "permanent".into()];
    let mut remnant = drop_chunk(&create_store(&ids), 0);
    assert_eq!(
        execute_at(&mut remnant, &ids[0], &ids[0], INCREMENT, NOW_S),
        WriteStatus::IdExpired
    );
    let time_s = NOW_S + 900;
    assert_eq!(
        execute_at(&mut remnant, &ids[1], &ids[1], INCREMENT, time_s),
        WriteStatus::IdExpired
    );
    let status = execute_at(&mut remnant, &ids[2], &ids[2], Operation::Resolve, time_s);
    assert_eq!(status, WriteStatus::IdExpired);
    let new_id = create_id(time_s, 60);
    assert_eq!(execute_at(&mut remnant, "new", &new_id, INCREMENT, time_s), WriteStatus::Applied);
}

#[test]
fn only_unconditional_writes_follow_a_skipped_write() {
    let mut remnant = drop_chunk(&create_store(&[]), 0);
    execute_at(&mut remnant, "lock", "permanent", create_put("first", Condition::Absent), NOW_S);
    for (time_s, condition, expected) in [
        (NOW_S + 10, Condition::Absent, None),
        (NOW_S + 11, Condition::Always, Some("later".into())),
    ] {
        let (id, put) = (create_id(time_s, 60), create_put("later", condition));
        assert_eq!(execute_at(&mut remnant, "lock", &id, put, time_s), WriteStatus::IdExpired);
        assert_eq!(remnant.get(b"lock").value, expected);
    }
}

#[test]
fn skipped_writes_are_copied_unless_a_later_write_has_replaced_them() {
    let mut intact = create_store(&[]);
    let mut remnant = drop_chunk(&intact, 0);
    for store in [&mut intact, &mut remnant] {
        for key in ["skipped", "replaced", "deleted"] {
            for id in ["first", "second"] {
                execute_at(store, key, id, INCREMENT, NOW_S);
            }
        }
    }
    execute_at(&mut intact, "uncommitted", "first", INCREMENT, NOW_S);
    let (id, condition) = (create_id(NOW_S + 10, 60), Condition::Always);
    execute_at(&mut remnant, "replaced", &id, create_put("later", condition.clone()), NOW_S + 10);
    execute_at(&mut remnant, "deleted", &id, Operation::Delete { condition }, NOW_S + 10);
    for mut store in [copy_store(&remnant), remnant] {
        store.copy_skipped_writes(&intact, |_| true);
        let values = ["skipped", "replaced", "deleted", "uncommitted"]
            .map(|key| store.get(key.as_bytes()).value);
        assert_eq!(values, [Some("2".into()), Some("later".into()), None, None]);
    }
}

#[test]
fn higher_version_that_is_not_the_result_of_a_skipped_write_is_not_copied() {
    let mut intact = create_store(&[]);
    let mut remnant = drop_chunk(&intact, 0);
    let put_value = |store: &mut Store, key, id: &str, value: &'static str| {
        execute_at(store, key, id, create_put(value, Condition::Always), NOW_S + 10)
    };
    execute_at(&mut remnant, "timer", &create_id(NOW_S, 60), INCREMENT, NOW_S);
    put_value(&mut intact, "overwritten", "skipped", "skipped");
    for key in ["unseen", "overwritten"] {
        put_value(&mut remnant, key, &create_id(NOW_S + 10, 60), "confirmed");
        assert_eq!(put_value(&mut remnant, key, "skipped", "skipped"), WriteStatus::IdExpired);
        for id in ["first", "second", "third"] {
            put_value(&mut intact, key, id, "uncommitted");
        }
        remnant.copy_skipped_writes(&intact, |_| true);
        assert_eq!(remnant.get(key.as_bytes()).value.unwrap(), "confirmed", "{key}");
    }
}

/// Executes a put of `value` on `key` as the command at `index` of the log.
fn replay_put(store: &mut Store, index: u32, key: &str, id: &str, value: &'static str) {
    store.set_replay_position(CommandPosition { epoch_number: 1, lane: 0, index });
    execute_at(store, key, id, create_put(value, Condition::Always), NOW_S + 10);
}

#[test]
fn prefix_is_copied_only_if_it_has_the_last_executed_write_despite_a_lost_version_floor() {
    let mut intact = Store::new(100);
    let filler = create_put(vec![7; 200_000], Condition::Always);
    execute_at(&mut intact, "a", &create_id(NOW_S, 60), filler, NOW_S);
    let mut remnant = drop_chunk(&intact, intact.clone().into_chunks(None).count() - 1);
    execute_at(&mut remnant, "timer", &create_id(NOW_S, 60), INCREMENT, NOW_S);
    let writes = [
        (1, create_id(NOW_S, 60), "replaced", "executed"),
        (2, create_id(NOW_S + 10, 60), "executed", "executed"),
        (3, create_id(NOW_S + 1, 60), "skipped", "skipped"),
        (4, create_id(NOW_S + 2, 60), "last", "last"),
    ];
    for (index, id, value, _) in &writes {
        replay_put(&mut remnant, *index, "slot", id, value);
    }
    assert_eq!(remnant.get_skipped_write_count(), 3);
    for (index, id, value, expected) in writes {
        replay_put(&mut intact, index, "slot", &id, value);
        let mut store = remnant.clone();
        store.copy_skipped_writes_by_position(
            &intact,
            |_| true,
            |position| position.index <= index,
        );
        assert_eq!(store.get(b"slot").value.unwrap(), expected, "index {index}");
        let mut saved = copy_store(&remnant);
        saved.copy_skipped_writes(&intact, |_| true);
        assert_ne!(saved.get(b"slot").value.unwrap(), "replaced", "index {index}");
    }
}

/// Executes a delete of `key` as the command at `index` of the log.
fn replay_delete(store: &mut Store, index: u32, key: &str, id: &str) {
    store.set_replay_position(CommandPosition { epoch_number: 1, lane: 0, index });
    execute_at(store, key, id, Operation::Delete { condition: Condition::Always }, NOW_S + 10);
}

#[test]
fn skipped_delete_is_copied_and_a_later_executed_delete_is_not_undone() {
    let mut intact = create_store(&["present".into(), "skipped".into()]);
    let mut remnant = drop_chunk(&intact, 0);
    for store in [&mut intact, &mut remnant] {
        execute_at(store, "timer", &create_id(NOW_S, 60), INCREMENT, NOW_S);
        replay_put(store, 1, "present", "first", "skipped");
        replay_put(store, 2, "absent", "first", "skipped");
        replay_delete(store, 3, "skipped", "first");
    }
    replay_delete(&mut remnant, 4, "present", &create_id(NOW_S + 10, 60));
    // This delete finds no value, so it writes no tombstone.
    replay_delete(&mut remnant, 5, "absent", &create_id(NOW_S + 10, 60));
    assert_eq!(remnant.get(b"skipped").value.unwrap(), "1");
    remnant.copy_skipped_writes_by_position(&intact, |_| true, |position| position.index <= 3);
    for key in ["present", "absent", "skipped"] {
        assert_eq!(remnant.get(key.as_bytes()).value, None, "key {key}");
    }
}

#[test]
fn key_from_a_later_image_is_not_replaced_by_a_skipped_write() {
    let mut intact = create_store(&[]);
    let mut remnant = drop_chunk(&intact, 0);
    for store in [&mut intact, &mut remnant] {
        replay_put(store, 1, "slot", "first", "skipped");
    }
    let mut donor = intact.clone();
    replay_put(&mut donor, 2, "slot", "second", "later");
    donor.into_chunks(None).for_each(|chunk| remnant.load_chunk(&chunk).unwrap());
    remnant.copy_skipped_writes_by_position(&intact, |_| true, |_| true);
    assert_eq!(remnant.get(b"slot").value.unwrap(), "later");
}

#[test]
fn version_condition_is_skipped_if_it_depends_on_a_lost_version_floor() {
    let mut store = Store::new(100);
    let filler = create_put(vec![7; 200_000], Condition::Always);
    execute_at(&mut store, "a", &create_id(NOW_S, 60), filler, NOW_S);
    let mut remnant = drop_chunk(&store, store.clone().into_chunks(None).count() - 1);
    execute_at(&mut remnant, "timer", &create_id(NOW_S, 60), INCREMENT, NOW_S);
    for (time_s, value, condition) in [
        (NOW_S + 10, "free", Condition::Absent),
        (NOW_S + 11, "rejected", Condition::VersionEquals(1)),
    ] {
        let (id, put) = (create_id(time_s, 60), create_put(value, condition));
        assert_eq!(execute_at(&mut remnant, "slot", &id, put, time_s), WriteStatus::IdExpired);
        assert_eq!(remnant.get(b"slot").value.unwrap(), "free");
    }
}

/// An expected failure: this retry equals the first attempt of a new ID from a right clock.
#[test]
#[should_panic(expected = "the retry is applied")]
fn id_of_a_fast_clock_is_skipped_if_its_first_retry_arrives_at_its_embedded_time() {
    let ids = [create_id(NOW_S, 86_400), create_id(NOW_S + 600, 86_400)];
    let mut remnant = drop_chunk(&create_store(&ids), 0);
    execute_at(&mut remnant, &ids[0], &ids[0], INCREMENT, NOW_S);
    let status = execute_at(&mut remnant, &ids[1], &ids[1], INCREMENT, NOW_S + 600);
    assert_eq!(status, WriteStatus::IdExpired, "the retry is applied");
}

/// An expected failure: a saved remnant has no command positions, and its version counts the failed write.
#[test]
#[should_panic(expected = "the skipped write is lost")]
fn skipped_write_is_copied_into_a_saved_remnant_after_a_skipped_write_that_had_failed() {
    let mut intact = create_store(&[]);
    let mut remnant = drop_chunk(&intact, 0);
    for store in [&mut intact, &mut remnant] {
        execute_at(store, "slot", "first", create_put("failed", Condition::Present), NOW_S);
        replay_put(store, 2, "slot", &create_id(NOW_S + 10, 60), "executed");
        replay_put(store, 3, "slot", "second", "skipped");
    }
    let mut saved = copy_store(&remnant);
    saved.copy_skipped_writes(&intact, |_| true);
    assert_eq!(saved.get(b"slot").value.unwrap(), "skipped", "the skipped write is lost");
}
