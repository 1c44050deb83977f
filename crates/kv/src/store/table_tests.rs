//! One property test for every table that `Store::list_tables` returns.

use bytes::Bytes;
use epochkv_types::{BootId, NodeId, Timestamp};
use proptest::prelude::{ProptestConfig, proptest};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::TABLE_COUNT;
use crate::*;

fn create_key(rng: &mut SmallRng) -> Bytes {
    format!("key-{}", rng.random_range(0..200)).into()
}

/// Executes commands that write to every table, with the horizon `horizon_s`.
fn advance_store(store: &mut Store, horizon_s: u32, rng: &mut SmallRng) {
    for counter in 0..600 {
        let attempt = Attempt {
            stamp: Timestamp(horizon_s.into()),
            origin_node: NodeId(1),
            boot: BootId(1),
            counter,
        };
        let value = Bytes::from(vec![0; rng.random_range(0..1500)]);
        let operation =
            Operation::Put { value, condition: Condition::Always, returns_previous: false };
        let operations = [(); 2].map(|()| TransactionOperation {
            key: create_key(rng),
            operation: operation.clone(),
            is_required: true,
        });
        let request_id = rng.random::<u64>().to_string().into();
        let part = Transaction { request_id, operations: operations.into(), returns_values: false }
            .create_parts(attempt)
            .remove(0);
        let queue = store.copy_queue(&part.key);
        let mut payload = Vec::new();
        match rng.random_range(0..5) {
            0 => {
                let record = RestoredRecord::Fingerprints(vec![rng.random()]);
                encode_command(&BackupItem { key: part.key, record }.into_command(), &mut payload);
            }
            1 => {
                let outcomes = queue
                    .entries
                    .iter()
                    .take(2)
                    .map(|(number, _)| (number.attempt, AttemptOutcome::Applied));
                let forgotten =
                    store.list_retained_outcomes(&part.key).into_iter().map(|(attempt, _)| attempt);
                let settle = Settle {
                    outcomes: outcomes.collect(),
                    fence: None,
                    drains: true,
                    forgotten: forgotten.collect(),
                };
                encode_settle(&part.key, &settle, &mut payload);
            }
            _ => encode_part(&part, &mut payload),
        }
        store
            .apply_command(&payload, CommandTime::with_first_use(horizon_s, 0), &mut DiscardingSink)
            .unwrap();
        // A damaged payload executes or is an error, but never panics.
        let index = rng.random_range(0..payload.len().min(100));
        payload[index] = rng.random();
        _ = store.clone().apply_command(
            &payload,
            CommandTime::with_first_use(horizon_s, 0),
            &mut DiscardingSink,
        );
    }
}

/// Returns the command key, table key and value of each entry of the table at `index`.
fn list_entries(store: &Store, index: usize) -> Vec<(Bytes, Vec<u8>, Vec<u8>)> {
    let table = store.list_tables()[index];
    (table.export_map().iter_entries())
        .map(|entry| {
            (table.copy_command_key(entry), entry.copy_key().to_vec(), entry.value.to_vec())
        })
        .collect()
}

fn load_export(mut target: Store, source: &Store, since_s: Option<u32>) -> Store {
    source.clone().into_chunks(since_s).for_each(|chunk| target.load_chunk(&chunk).unwrap());
    target
}

fn check_table(index: usize, rng: &mut SmallRng) {
    let mut store = Store::new(0);
    advance_store(&mut store, 1000, rng);
    let (older, older_entries) = (store.clone(), list_entries(&store, index));
    advance_store(&mut store, 1001, rng);
    let entries = list_entries(&store, index);
    assert!(entries != older_entries, "no command writes to table {index}");
    assert!(list_entries(&older, index) == older_entries, "a clone of table {index} has changed");

    for copy in
        [load_export(Store::new(0), &store, None), load_export(older.clone(), &store, Some(1001))]
    {
        assert!(list_entries(&copy, index) == entries, "an export differs in table {index}");
        assert_eq!(
            (copy.compute_digest(), copy.get_memory_use()),
            (store.compute_digest(), store.get_memory_use())
        );
    }

    let mut split_keys = [create_key(rng), store.find_median_key().unwrap()];
    split_keys.sort();
    for (part_index, part) in store.split_at_keys(&split_keys).iter().enumerate() {
        let expected = entries
            .iter()
            .filter(|(key, ..)| split_keys.partition_point(|start| start <= key) == part_index);
        assert!(expected.eq(&list_entries(part, index)), "a split differs in table {index}");
        assert_eq!(part.encode_transaction_fields(), store.encode_transaction_fields());
    }

    let (mut changed, map) = (older.clone(), store.list_tables()[index].export_map());
    map.iter_entries().for_each(|entry| changed.list_tables_mut()[index].load_entries(&[entry]));
    assert_ne!(changed.compute_digest(), older.compute_digest(), "the digest omits table {index}");
    assert_ne!(
        changed.get_memory_use(),
        older.get_memory_use(),
        "the memory use omits table {index}"
    );
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(8) })]

    #[test]
    fn clones_exports_splits_digests_and_memory_use_cover_every_table(seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        // The last table has no command keys. `tests/transactions/examples.rs` covers it.
        (0..TABLE_COUNT - 1).for_each(|index| check_table(index, &mut rng));
    }
}
