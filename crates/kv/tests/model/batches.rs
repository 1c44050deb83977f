//! Batches against the same steps as single commands.

use bytes::Bytes;
use epochkv_kv::*;
use proptest::prelude::{ProptestConfig, proptest};
use rand::Rng;

use super::generator::Generator;
use super::{RecordingSink, apply, assert_equal_stores};

const HORIZON_S: u32 = 1000;

fn apply_batch(
    store: &mut Store,
    batch: &Batch,
    horizon_s: u32,
) -> (Vec<WriteResult>, RecordingSink) {
    batch.validate_arguments().unwrap();
    let (mut payload, mut sink) = (Vec::new(), RecordingSink::default());
    encode_batch(batch, 0, &mut payload);
    assert_eq!(get_encoded_key(&payload), batch.key);
    match store.apply_command(&payload, CommandTime::with_first_use(horizon_s, 0), &mut sink) {
        Ok(CommandOutcome::Batch(results)) => (results, sink),
        outcome => panic!("the batch has the outcome {outcome:?}"),
    }
}

fn create_batch(operations: impl IntoIterator<Item = Operation>) -> Batch {
    let steps = operations.into_iter().zip(0..).map(|(operation, index)| BatchStep {
        request_id: format_request_id(u64::from(HORIZON_S) * 1000, index),
        operation,
    });
    Batch { key: "key".into(), steps: steps.collect() }
}

fn create_put(value: impl Into<Bytes>, condition: Condition) -> Operation {
    Operation::Put { value: value.into(), condition, returns_previous: false }
}

fn list_statuses(store: &mut Store, batch: &Batch, horizon_s: u32) -> Vec<WriteStatus> {
    apply_batch(store, batch, horizon_s).0.iter().map(|result| result.status).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(24) })]

    #[test]
    fn batch_equals_its_steps_and_its_duplicate_changes_no_key(seed: u64) {
        let mut generator = Generator::new(seed);
        let (mut batched, mut single) = (Store::new(0), Store::new(0));
        for _ in 0..150 {
            let steps = (0..generator.rng.random_range(1..12)).map(|_| {
                let Command { request_id, operation, .. } = generator.create_command().0;
                BatchStep { request_id: normalize_request_id(&request_id), operation }
            });
            let batch = Batch { steps: steps.collect(), key: generator.create_key() };
            let (old_version, horizon_s) = (batched.get(&batch.key).version, generator.floor_s);
            let (results, sink) = apply_batch(&mut batched, &batch, horizon_s);
            for (result, command) in results.iter().zip(batch.iter_commands()) {
                assert_eq!(*result, apply(&mut single, &(command, horizon_s)));
            }
            let versions = sink.changes.iter().map(|&(_, _, version)| version);
            assert!(versions.eq(old_version + 1..=single.get(&batch.key).version));
            let later_s = horizon_s + generator.rng.random_range(0..90);
            assert_eq!(apply_batch(&mut batched.clone(), &batch, later_s).1.changes, []);
        }
        assert_equal_stores(&batched, &single);
    }
}

#[test]
fn duplicate_repeats_a_read_between_writes_and_a_final_read_stores_nothing() {
    let [first, second] = ["1", "2"].map(|value| create_put(value, Condition::Always));
    let batch = create_batch([first, Operation::Get, second, Operation::Get]);
    let mut store = Store::new(0);
    assert_eq!(store.find_batch_results(&batch, 0), None);
    let (results, _) = apply_batch(&mut store, &batch, HORIZON_S);
    let values = Vec::from_iter(results.iter().map(|result| result.previous_value.clone()));
    assert_eq!(values, [None, Some("1".into()), None, Some("2".into())]);
    assert_eq!(apply_batch(&mut store, &batch, HORIZON_S).0, results);
    assert_eq!(store.find_batch_results(&batch, 0).unwrap(), results[..3]);
    assert_eq!((batch.count_stored_values(), store.iter_backup_items().count()), (1, 1 + 3));
}

#[test]
fn resolve_of_the_first_step_cancels_the_batch() {
    let check = Operation::Check { condition: Condition::Always };
    for (first, record_count) in [(check, 2), (Operation::Guard, 1)] {
        let (batch, mut store) =
            (create_batch([first, create_put("1", Condition::Always)]), Store::new(0));
        assert_eq!(list_statuses(&mut store, &batch, HORIZON_S), [WriteStatus::Applied; 2]);
        assert_eq!(store.iter_backup_items().count(), 1 + record_count);
        assert_eq!(store.find_batch_results(&batch, 0).unwrap()[1].version, 1);

        let (mut resolves, mut store) = (create_batch(vec![Operation::Resolve; 2]), Store::new(0));
        resolves.steps[1].request_id = "other".into();
        assert_eq!(list_statuses(&mut store, &resolves, HORIZON_S), [WriteStatus::Cancelled; 2]);
        assert_eq!(list_statuses(&mut store, &batch, HORIZON_S), [WriteStatus::Cancelled]);
        assert_eq!(store.get(b"key").value, None);
    }
}

#[test]
fn stored_values_are_bounded_and_no_duplicate_executes_the_remaining_steps() {
    let pair = [Operation::Get, create_put("", Condition::Absent)];
    let operations = [create_put(vec![0; MAX_VALUE_SIZE - 1], Condition::Always)]
        .into_iter()
        .chain(pair.into_iter().cycle().take(100))
        .chain([create_put("last", Condition::Always)]);
    let (mut batch, mut store) = (create_batch(operations), Store::new(0));
    batch.steps[101].request_id = "permanent".into();
    assert_eq!(list_statuses(&mut store, &batch, HORIZON_S).len(), 5);
    assert!(store.get_memory_use().record_bytes < MAX_BATCH_RESULT_BYTES as u64 + 1000);
    assert_eq!(list_statuses(&mut store, &batch, HORIZON_S).len(), 5);
    assert_eq!(list_statuses(&mut store, &batch, HORIZON_S + 100), [WriteStatus::IdExpired]);
    assert_eq!(store.get(b"key").version, 1);
}

#[test]
fn permanent_time_dates_permanent_ids_and_expires_no_other_id() {
    let mut batch = create_batch(vec![create_put("1", Condition::Always); 2]);
    batch.steps[0].request_id = "permanent".into();
    let (mut batched, mut single, mut payload) = (Store::new(0), Store::new(0), Vec::new());
    encode_batch(&batch, HORIZON_S + 500, &mut payload);
    assert_eq!(find_encoded_expiry_s(&payload), Some(HORIZON_S + GENERATED_LIFETIME_S));
    let create_time = |origin_s| CommandTime::with_first_use(HORIZON_S, origin_s);
    batched.apply_command(&payload, create_time(HORIZON_S), &mut DiscardingSink).unwrap();
    for (command, origin_s) in batch.iter_commands().zip([HORIZON_S + 500, HORIZON_S]) {
        single
            .apply_command(&super::encode(&command), create_time(origin_s), &mut DiscardingSink)
            .unwrap();
    }
    assert_equal_stores(&batched, &single);
}

#[test]
fn batch_beyond_a_limit_is_invalid() {
    let validate_steps =
        |operation, step_count| create_batch(vec![operation; step_count]).validate_arguments();
    assert_eq!(validate_steps(Operation::Get, MAX_BATCH_STEP_COUNT), Ok(()));
    for step_count in [0, MAX_BATCH_STEP_COUNT + 1] {
        assert_eq!(
            validate_steps(Operation::Get, step_count),
            Err(InvalidCommand::BatchStepCount(step_count))
        );
    }
    let large = create_put(vec![0; MAX_VALUE_SIZE], Condition::Always);
    assert_eq!(validate_steps(large.clone(), 3), Ok(()));
    assert!(matches!(validate_steps(large, 4), Err(InvalidCommand::BatchSize(_))));
    let restore = Operation::Restore(Box::new(RestoredRecord::VersionFloor(1)));
    assert_eq!(validate_steps(restore, 1), Err(InvalidCommand::UnsupportedOperation { index: 0 }));
}
