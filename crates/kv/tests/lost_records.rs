//! The replay of commands on the sound chunks of a damaged export.

use epochkv_kv::{Condition, LostRecords, Operation, RestoredRecord, Store, WriteStatus};
use epochkv_types::KeyInterval;
use proptest::prelude::*;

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
    let mut skipped_count = 0;
    for id in &ids {
        let status = execute_at(&mut remnant, id, id, INCREMENT, NOW_S + 1);
        skipped_count += u32::from(status == WriteStatus::IdExpired);
        assert_eq!(remnant.get(id.as_bytes()).value.unwrap(), "1", "{id}");
    }
    assert!((1..ID_COUNT / 2).contains(&skipped_count));
    for id in ["id", "id-99999", &create_id(NOW_S, 600)] {
        assert_eq!(execute_at(&mut remnant, "new", id, INCREMENT, NOW_S + 1), WriteStatus::Applied);
    }
}

#[test]
fn loss_of_keys_alone_skips_nothing_before_a_purge() {
    let mut store = create_store(&[]);
    for key in ["a", "b"] {
        let filler = create_put(vec![7; 200_000], Condition::Always);
        execute_at(&mut store, key, "permanent", filler, NOW_S);
    }
    let chunk_count = store.clone().into_chunks(None).count();
    let mut remnant = drop_chunk(&store, chunk_count - 2);
    assert!(!remnant.has_lost_records());
    assert_eq!(execute_at(&mut remnant, "new", "id", INCREMENT, NOW_S), WriteStatus::Applied);
    // A lost tombstone may have raised the version floor.
    remnant.purge_tombstones(NOW_S + 1, NOW_S + 1);
    assert_eq!(execute_at(&mut remnant, "new", "later", INCREMENT, NOW_S), WriteStatus::Applied);
    assert_eq!(execute_at(&mut remnant, "other", "id", INCREMENT, NOW_S), WriteStatus::IdExpired);
}

#[test]
fn id_of_a_fast_clock_is_skipped_if_its_first_retry_arrives_at_its_embedded_time() {
    let ids = [create_id(NOW_S, 86_400), create_id(NOW_S + 600, 86_400), "permanent".into()];
    let mut remnant = drop_chunk(&create_store(&ids), 0);
    for (id, operation, time_s) in [
        (&ids[0], INCREMENT, NOW_S),
        (&ids[1], INCREMENT, NOW_S + 600),
        (&ids[2], Operation::Resolve, NOW_S + 900),
    ] {
        assert_eq!(execute_at(&mut remnant, id, id, operation, time_s), WriteStatus::IdExpired);
        assert_eq!(remnant.get(id.as_bytes()).value.unwrap(), "1", "{id}");
    }
}

#[test]
fn merge_keeps_a_deletion_whose_tombstone_was_purged() {
    let earlier = create_store(&["deleted".into()]);
    let mut later = earlier.clone();
    execute_at(
        &mut later,
        "deleted",
        "id",
        Operation::Delete { condition: Condition::Always },
        NOW_S,
    );
    later.purge_tombstones(NOW_S + 1, NOW_S + 1);
    for stores in [[&earlier, &later], [&later, &earlier]] {
        assert_eq!(merge_stores(stores).get(b"deleted"), later.get(b"deleted"));
    }
}

#[test]
fn merge_keeps_a_key_from_a_later_image_over_a_write_that_the_replay_has_skipped() {
    let put_value = |store: &mut Store, value: &'static str| {
        execute_at(store, "slot", value, create_put(value, Condition::Always), NOW_S)
    };
    let mut intact = create_store(&[]);
    let mut remnant = drop_chunk(&intact, 0);
    assert_eq!(put_value(&mut intact, "first"), WriteStatus::Applied);
    assert_eq!(put_value(&mut remnant, "first"), WriteStatus::IdExpired);
    let mut donor = intact.clone();
    put_value(&mut donor, "later");
    donor.into_chunks(None).for_each(|chunk| remnant.load_chunk(&chunk).unwrap());
    for stores in [[&remnant, &intact], [&intact, &remnant]] {
        assert_eq!(merge_stores(stores).get(b"slot").value.unwrap(), "later");
    }
}

fn merge_stores(stores: [&Store; 2]) -> Store {
    Store::merge_states(stores.map(|store| (store, NOW_S)), &KeyInterval::default())
}

/// Returns the state after the `commands` on one key, each with its request ID.
fn execute_commands(commands: &[(&str, Operation)]) -> Store {
    let mut store = Store::create_first(NOW_S);
    for (id, operation) in commands {
        execute_at(&mut store, "key", id, operation.clone(), NOW_S);
    }
    store
}

fn list_statuses(store: &Store) -> Vec<(bytes::Bytes, WriteStatus)> {
    let find_status = |item: epochkv_kv::BackupItem| match item.record {
        RestoredRecord::Request { request_id, result, .. } => Some((request_id, result.status)),
        _ => None,
    };
    store.iter_backup_items().filter_map(find_status).collect()
}

#[test]
fn merge_of_two_orders_takes_the_results_of_the_state_that_supplies_the_key() {
    let later = execute_commands(&[("a", INCREMENT), ("a", Operation::Resolve), ("b", INCREMENT)]);
    let reordered = execute_commands(&[("a", Operation::Resolve), ("a", INCREMENT)]);
    for stores in [[&later, &reordered], [&reordered, &later]] {
        assert_eq!(list_statuses(&merge_stores(stores)), list_statuses(&later));
    }
}

#[test]
fn merge_has_no_applied_write_that_its_key_lacks() {
    let later = execute_commands(&[("a", INCREMENT), ("b", INCREMENT)]);
    let other = execute_commands(&[("c", INCREMENT)]);
    let expected = [list_statuses(&later), vec![("c".into(), WriteStatus::IdExpired)]].concat();
    for stores in [[&later, &other], [&other, &later]] {
        assert_eq!(list_statuses(&merge_stores(stores)), expected);
    }
}

/// The later state has applied the write, and lost its record.
#[test]
fn merge_does_not_deny_a_write_by_a_tentative_order() {
    let mut later = Store::create_first(NOW_S);
    let record = RestoredRecord::Key { value: Some("1".into()), version: 1 };
    execute_at(&mut later, "key", "restore", Operation::Restore(record.into()), NOW_S);
    let reordered = execute_commands(&[("a", Operation::Resolve), ("a", INCREMENT)]);
    for (is_tentative, status) in [(false, WriteStatus::Cancelled), (true, WriteStatus::IdExpired)]
    {
        let states = [(&reordered, NOW_S), (&later, 0)];
        let merged =
            Store::merge_tentative_states(states, [is_tentative, false], &KeyInterval::default());
        assert_eq!(list_statuses(&merged), [("a".into(), status)]);
    }
}

const KEYS: [&str; 3] = ["x", "y", "z"];

/// A command or a purge.
#[derive(Clone, Debug)]
struct Step {
    key_index: usize,
    /// It also selects the operation, so that a repeated number is a retry.
    id_number: u8,
}

impl Step {
    fn apply_to_store(&self, store: &mut Store) {
        let (value, version) = (self.id_number.to_string(), u64::from(self.id_number / 8));
        let operation = match self.id_number % 8 {
            0 | 1 => INCREMENT,
            2 => create_put(value, Condition::Always),
            3 => create_put(value, Condition::Absent),
            4 => create_put(value, Condition::VersionEquals(version)),
            5 => Operation::Delete { condition: Condition::Always },
            6 => Operation::Resolve,
            _ => return store.purge_tombstones(NOW_S + 1, NOW_S + 1),
        };
        // A resolve names the ID of a delete.
        let id_number = self.id_number - u8::from(operation == Operation::Resolve);
        execute_at(store, KEYS[self.key_index], &format!("id-{id_number:02}"), operation, NOW_S);
    }
}

/// Returns a store with these chunks: the fields, the keys `b` and `c`, `KEYS`, and three parts of the request records.
fn create_chunked_store() -> Store {
    let mut store = Store::create_first(NOW_S);
    for (key, id) in
        [("a", "id"), ("c", "id"), ("~", "id"), ("~", "id-12"), ("~", "id-25"), ("~", "id-99")]
    {
        let (value, condition) = (vec![7; 130_000].into(), Condition::Always);
        execute_at(
            &mut store,
            key,
            id,
            Operation::Put { value, condition, returns_previous: true },
            NOW_S,
        );
    }
    execute_at(&mut store, "b", "add", INCREMENT, NOW_S);
    execute_at(
        &mut store,
        "b",
        "delete",
        Operation::Delete { condition: Condition::Always },
        NOW_S,
    );
    store
}

fn list_results(store: &Store) -> Vec<epochkv_kv::BackupItem> {
    let items = store.iter_backup_items().filter(|item| item.key != "~");
    items
        .filter(|item| matches!(&item.record, RestoredRecord::Request { result, .. } if result.status != WriteStatus::IdExpired))
        .collect()
}

fn generate_steps() -> impl Strategy<Value = Vec<Step>> {
    let step =
        (0..KEYS.len(), 0..40_u8).prop_map(|(key_index, id_number)| Step { key_index, id_number });
    proptest::collection::vec(step, 0..30)
}

proptest! {
    #[test]
    fn replay_gives_only_real_states_and_a_merge_gives_the_later_one(
        snapshot_steps in generate_steps(),
        logged_steps in generate_steps(),
        lost_chunk: prop::sample::Index,
        intact_state: prop::sample::Index,
    ) {
        let mut store = create_chunked_store();
        let mut states = vec![store.clone()];
        let mut apply_steps = |steps: &[Step], store: &mut Store| {
            for step in steps {
                step.apply_to_store(store);
                states.push(store.clone());
            }
        };
        apply_steps(&snapshot_steps, &mut store);
        let chunk_count = store.clone().into_chunks(None).count();
        // A salvage takes no key of a lost chunk from the remnant.
        prop_assume!(lost_chunk.index(chunk_count) != chunk_count - 3);
        let mut remnant = drop_chunk(&store, lost_chunk.index(chunk_count));
        apply_steps(&logged_steps, &mut store);
        logged_steps.iter().for_each(|step| step.apply_to_store(&mut remnant));

        let intact = intact_state.get(&states);
        let merged = merge_stores([&remnant, intact]);
        for key in KEYS.map(str::as_bytes) {
            let index = states.iter().rposition(|state| state.get(key) == remnant.get(key));
            prop_assert!(index.is_some(), "the key never had the state {:?}", remnant.get(key));
            let latest = &states[index.unwrap().max(intact_state.index(states.len()))];
            prop_assert_eq!(merged.get(key).value, latest.get(key).value);
        }
        let sources = [list_results(&remnant), list_results(intact)].concat();
        let mut expected = list_results(&store);
        prop_assert!(sources.iter().all(|item| expected.contains(item)));
        expected.retain(|item| sources.contains(item));
        prop_assert_eq!(list_results(&merged), expected);
    }
}
