//! Examples of queues that are evaluated together, merged, or lost.

use bytes::Bytes;
use epochkv_kv::*;
use epochkv_types::KeyInterval;

use super::{LogItem, create_add, create_attempt};

fn apply_item(store: &mut Store, key: &[u8], item: LogItem) {
    let time = CommandTime::with_first_use(1000, 1000);
    store.apply_command(&item.encode_payload(key), time, &mut DiscardingSink).unwrap();
}

/// Creates the parts of an attempt.
type PartFactory = fn(&Transaction, Attempt) -> Vec<Part>;

/// The parts of cluster version 5, and those of version 6, which count in the checksum.
const PART_FACTORIES: [PartFactory; 2] =
    [Transaction::create_parts, Transaction::create_parts_with_checksum];

/// Executes the parts on `admitted_keys` of a transaction that adds 1 to each of `keys`. Each key is one letter.
fn admit_parts(
    create_parts: PartFactory,
    store: &mut Store,
    stamp: u64,
    keys: &str,
    admitted_keys: &str,
) {
    let create_operation = |key| TransactionOperation {
        key: vec![key].into(),
        operation: create_add(1),
        is_required: true,
    };
    let (request_id, operations) =
        (stamp.to_string().into(), keys.bytes().map(create_operation).collect());
    let transaction = Transaction { request_id, operations, returns_values: false };
    for part in create_parts(&transaction, create_attempt(stamp, 0)) {
        if admitted_keys.as_bytes().contains(&part.key[0]) {
            apply_item(store, &part.key.clone(), LogItem::Part(part));
        }
    }
}

fn settle_part(store: &mut Store, key: &str, stamp: u64, outcome: AttemptOutcome, drains: bool) {
    let outcomes = vec![(create_attempt(stamp, 0), outcome)];
    apply_item(
        store,
        key.as_bytes(),
        LogItem::Settle(Settle { outcomes, drains, ..Default::default() }),
    );
}

fn add_plainly(store: &mut Store, key: &'static str) {
    let command = Command { key: key.into(), request_id: "plain".into(), operation: create_add(5) };
    apply_item(store, key.as_bytes(), LogItem::Command(command));
}

/// Returns the counters of `keys` after a salvage in which key `x` is incomplete, and the dependent keys.
fn salvage_store(mut store: Store, keys: &str) -> (Vec<i64>, Vec<Bytes>) {
    let (mut queues, all_keys) = (SalvagedQueues::default(), KeyInterval::default());
    queues.add_store(&store, &all_keys);
    let ResolvedQueues { effects, dependent_keys, .. } =
        queues.resolve_queues(&(&KeyInterval::from_key(b"x")).into());
    store.apply_queue_effects(&effects, &all_keys);
    let get_counter =
        |key| store.get(&[key]).value.map_or(0, |value| parse_counter(&value).unwrap());
    (keys.bytes().map(get_counter).collect(), dependent_keys.into_iter().collect())
}

#[test]
fn salvage_applies_whole_attempts_and_voids_those_with_a_missing_part() {
    for create_parts in PART_FACTORIES {
        let mut store = Store::new(0);
        admit_parts(create_parts, &mut store, 1, "ab", "ab");
        settle_part(&mut store, "b", 1, AttemptOutcome::Applied, true);
        admit_parts(create_parts, &mut store, 2, "ab", "a");
        admit_parts(create_parts, &mut store, 3, "ac", "ac");
        add_plainly(&mut store, "c");
        assert_eq!(salvage_store(store, "abc"), (vec![2, 1, 6], vec![]));
    }
}

#[test]
fn salvage_reports_the_keys_that_depend_on_an_incomplete_range() {
    for create_parts in PART_FACTORIES {
        let mut store = Store::new(0);
        admit_parts(create_parts, &mut store, 1, "af", "af");
        admit_parts(create_parts, &mut store, 2, "ax", "a");
        admit_parts(create_parts, &mut store, 3, "ab", "ab");
        admit_parts(create_parts, &mut store, 4, "cx", "c");
        settle_part(&mut store, "c", 4, AttemptOutcome::Applied, true);
        admit_parts(create_parts, &mut store, 5, "dx", "d");
        settle_part(&mut store, "d", 5, AttemptOutcome::Void, false);
        assert_eq!(salvage_store(store, "").1, ["a", "b", "c"]);
    }
}

/// Returns the concatenated ambiguous keys of `store`.
fn list_ambiguous_keys(store: &Store) -> String {
    let mut queues = SalvagedQueues::default();
    queues.add_store(store, &KeyInterval::default());
    let keys = queues.resolve_queues(&Default::default()).ambiguous_keys;
    keys.iter().map(|key| char::from(key[0])).collect()
}

#[test]
fn salvage_reports_the_keys_whose_results_depend_on_an_attempt_with_a_missing_part() {
    for create_parts in PART_FACTORIES {
        let mut store = Store::new(0);
        admit_parts(create_parts, &mut store, 1, "af", "af");
        admit_parts(create_parts, &mut store, 2, "ab", "a");
        admit_parts(create_parts, &mut store, 3, "ag", "a");
        assert_eq!(list_ambiguous_keys(&store), "", "no result follows the void attempts");
        admit_parts(create_parts, &mut store, 4, "ac", "ac");
        admit_parts(create_parts, &mut store, 5, "cd", "cd");
        admit_parts(create_parts, &mut store, 6, "de", "de");
        settle_part(&mut store, "e", 6, AttemptOutcome::Applied, false);
        assert_eq!(list_ambiguous_keys(&store), "abcdg");
        settle_part(&mut store, "a", 2, AttemptOutcome::Void, false);
        settle_part(&mut store, "a", 3, AttemptOutcome::Void, false);
        assert_eq!(list_ambiguous_keys(&store), "", "the outcomes are logged");
    }
}

/// A counter of 15 fails the `max` of the part, so the attempt was not applied at any moment.
#[test]
fn plain_write_is_ambiguous_only_after_an_attempt_that_may_have_been_applied() {
    for (value, expected_keys) in [(0, "ab"), (15, "")] {
        let mut store = Store::new(0);
        let operation = super::create_put(value, Condition::Always);
        let command = Command { key: "a".into(), request_id: "initial".into(), operation };
        apply_item(&mut store, b"a", LogItem::Command(command));
        admit_parts(Transaction::create_parts_with_checksum, &mut store, 1, "ab", "a");
        add_plainly(&mut store, "a");
        assert_eq!(list_ambiguous_keys(&store), expected_keys);
    }
}

/// Each key has its own store. One that has settled has also forgotten the outcome, so only its checksum shows the attempt.
#[test]
fn salvage_finds_each_partial_transaction_of_stores_from_different_moments() {
    let create_states = |key: &str| {
        let mut queued = Store::new(0);
        admit_parts(Transaction::create_parts_with_checksum, &mut queued, 1, "abc", key);
        let (mut settled, attempt) = (queued.clone(), create_attempt(1, 0));
        let (outcomes, forgotten) = (vec![(attempt, AttemptOutcome::Applied)], vec![attempt]);
        let mut logged = queued.clone();
        apply_item(
            &mut logged,
            key.as_bytes(),
            LogItem::Settle(Settle { outcomes: outcomes.clone(), ..Default::default() }),
        );
        apply_item(
            &mut settled,
            key.as_bytes(),
            LogItem::Settle(Settle { outcomes, forgotten, drains: true, fence: None }),
        );
        [Store::new(0), logged, settled]
    };
    let states = ["a", "b", "c"].map(|key| (key, create_states(key)));
    for indexes in (0..27).map(|number| [number % 3, number / 3 % 3, number / 9]) {
        let mut queues = SalvagedQueues::default();
        for ((key, stores), index) in states.iter().zip(indexes) {
            let mut copy = Store::new(0);
            stores[index]
                .clone()
                .into_chunks(None)
                .for_each(|chunk| copy.load_chunk(&chunk).unwrap());
            let parts = copy.split_at_keys(&["0".into()]);
            queues.add_store(&parts[0], &KeyInterval::from_key(b"-"));
            queues.add_store(&parts[1], &KeyInterval::from_key(key.as_bytes()));
        }
        let is_partial = indexes.contains(&0) && indexes != [0; 3];
        assert_eq!(
            queues.resolve_queues(&Default::default()).has_partial_transaction,
            is_partial,
            "{indexes:?}"
        );
    }
}

#[test]
fn merge_takes_the_queue_of_the_later_state() {
    for create_parts in PART_FACTORIES {
        let changes: [&dyn Fn(&mut Store); 6] = [
            &|store| admit_parts(create_parts, store, 1, "ab", "a"),
            &|store| settle_part(store, "a", 1, AttemptOutcome::Void, true),
            &|store| admit_parts(create_parts, store, 2, "ab", "a"),
            &|store| add_plainly(store, "a"),
            &|store| settle_part(store, "a", 2, AttemptOutcome::Applied, false),
            &|store| settle_part(store, "a", 2, AttemptOutcome::Applied, true),
        ];
        let mut states = vec![Store::new(0)];
        for change in changes {
            let mut later = states.last().unwrap().clone();
            change(&mut later);
            for pair in states.iter().flat_map(|earlier| [[earlier, &later], [&later, earlier]]) {
                let merged =
                    Store::merge_states(pair.map(|store| (store, 1000)), &KeyInterval::default());
                assert_eq!(merged.copy_queue(b"a"), later.copy_queue(b"a"));
                assert_eq!(merged.list_retained_outcomes(b"a"), later.list_retained_outcomes(b"a"));
            }
            states.push(later);
        }
    }
}

/// The write would otherwise precede the lost part, and give a state that the key never had.
#[test]
fn replay_stops_a_key_whose_queue_may_be_in_a_lost_chunk() {
    for create_parts in PART_FACTORIES {
        let mut store = Store::new(0);
        let last_command = Command {
            key: "z".into(),
            request_id: "the last request ID".into(),
            operation: create_add(1),
        };
        apply_item(&mut store, b"z", LogItem::Command(last_command));
        admit_parts(create_parts, &mut store, 1, "ab", "a");
        let (mut damaged, mut lost) = (store.clone(), LostRecords::default());
        lost.add_sound_chunk(&store, true);
        lost.add_lost_chunk();
        damaged.set_lost_records(lost);
        add_plainly(&mut damaged, "a");
        add_plainly(&mut damaged, "c");
        assert_eq!(salvage_store(damaged.clone(), "ac").0, [0, 5]);
        let merged =
            Store::merge_states([(&damaged, 1000), (&store, 1000)], &KeyInterval::default());
        assert_eq!(merged.copy_queue(b"a"), store.copy_queue(b"a"));
    }
}

/// Key `b` drains the attempt and forgets it between the summaries of `a` and `b`, so neither shows its outcome.
#[test]
fn snapshot_does_not_omit_an_attempt_that_another_key_has_forgotten() {
    for create_parts in PART_FACTORIES {
        let intervals = [b"a", b"b"].map(|key| KeyInterval::from_key(key));
        let (mut store, mut resolver) =
            (Store::new(0), SnapshotResolver::new(KeyInterval::default()));
        let mut summaries = vec![(intervals[0].clone(), store.summarize_queues(&intervals[0]))];
        let mut other = store.clone();
        admit_parts(create_parts, &mut store, 1, "ab", "a");
        admit_parts(create_parts, &mut other, 1, "ab", "b");
        settle_part(&mut store, "a", 1, AttemptOutcome::Applied, false);
        settle_part(&mut other, "b", 1, AttemptOutcome::Applied, true);
        let forgotten = vec![create_attempt(1, 0)];
        apply_item(&mut other, b"b", LogItem::Settle(Settle { forgotten, ..Default::default() }));
        summaries.push((intervals[1].clone(), other.summarize_queues(&intervals[1])));
        let copies = intervals
            .into_iter()
            .zip([store, other])
            .map(|(keys, store)| (keys.clone(), store.copy_queues(&keys)));
        let failure = resolver.resolve_round(summaries, copies.collect()).unwrap_err();
        assert_eq!(failure, RoundFailure::Undecided("a".into()));
    }
}
