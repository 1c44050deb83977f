//! Property tests of the store against a reference, and of its copies against each other.

mod batches;
mod generator;
mod reference;

use bytes::Bytes;
use epochkv_kv::{
    ApplySink, Command, CommandTime, Condition, DiscardingSink, KeyChange, Operation, QueueEvent,
    RestoredRecord, Scan, ScanEntry, Store, WriteResult, WriteStatus, encode_command,
    format_request_id, get_encoded_key,
};
use generator::Generator;
use proptest::prelude::{ProptestConfig, proptest};
use rand::Rng;
use reference::Reference;

#[derive(Default)]
pub struct RecordingSink {
    pub changes: Vec<(Vec<u8>, Option<Vec<u8>>, u64)>,
    pub queue_events: Vec<QueueEvent>,
}

impl ApplySink for RecordingSink {
    fn push_change(&mut self, change: KeyChange) {
        self.changes.push((change.key.to_vec(), change.value.map(<[u8]>::to_vec), change.version))
    }

    fn push_queue_event(&mut self, _: &[u8], event: QueueEvent) {
        self.queue_events.push(event);
    }
}

fn encode(command: &Command) -> Vec<u8> {
    let mut payload = Vec::new();
    encode_command(command, &mut payload);
    assert_eq!(get_encoded_key(&payload), command.key);
    payload
}

fn apply(store: &mut Store, (command, horizon_s): &(Command, u32)) -> WriteResult {
    let (before, mut sink) = (store.get(&command.key), RecordingSink::default());
    let outcome =
        store.apply_command(&encode(command), CommandTime::new(*horizon_s, None), &mut sink);
    let changes = sink.changes;
    let after = store.get(&command.key);
    let state = (command.key.to_vec(), after.value.as_deref().map(<[u8]>::to_vec), after.version);
    // A restored tombstone can have the version that the absent key had.
    if after != before
        || matches!(command.operation, epochkv_kv::Operation::Restore(_)) && !changes.is_empty()
    {
        assert_eq!(changes, [state]);
    } else {
        assert_eq!(changes, []);
    }
    outcome.unwrap().into_write_result().unwrap()
}

/// Applies `count` commands, with occasional expiry and purges.
fn advance_store(store: &mut Store, generator: &mut Generator, count: usize) {
    for _ in 0..count {
        apply(store, &generator.create_command());
        match generator.rng.random_range(0..300) {
            0 => store.purge_tombstones(
                generator.floor_s + 5 - generator.rng.random_range(0..40),
                generator.floor_s,
            ),
            1..5 => store.remove_expired_requests(generator.floor_s),
            _ => {}
        }
    }
}

fn scan_all(store: &Store, mut scan: Scan) -> Vec<ScanEntry> {
    let mut entries = Vec::new();
    loop {
        let page = store.scan(&scan);
        assert!(page.entries.len() <= scan.limit as usize);
        entries.extend(page.entries);
        let Some(next_start) = page.next_start else { return entries };
        assert!(next_start > scan.start);
        scan.start = next_start;
    }
}

fn load_chunks(store: &mut Store, source: &Store, since_s: Option<u32>) {
    for chunk in source.clone().into_chunks(since_s) {
        store.load_chunk(&chunk).unwrap();
    }
}

fn assert_equal_stores(left: &Store, right: &Store) {
    assert_eq!(left.compute_digest_with_requests(0), right.compute_digest_with_requests(0));
    assert_eq!(left.get_stats(), right.get_stats());
    assert!(left.iter_backup_items().eq(right.iter_backup_items()));
}

fn assert_matches_reference(store: &Store, reference: &Reference, generator: &mut Generator) {
    let mut expected = reference.list_entries();
    let scan = Scan { start: Bytes::new(), end: None, limit: 1000, omits_values: false };
    assert!(scan_all(store, scan) == expected);
    let (start, end) = (generator.create_key(), generator.create_key());
    expected.retain(|entry| (&start..&end).contains(&&entry.key));
    expected.iter_mut().for_each(|entry| entry.value.clear());
    assert!(
        scan_all(store, Scan { start, end: Some(end), limit: 7, omits_values: true }) == expected
    );
    let (stats, expected) = (store.get_stats(), reference.compute_stats());
    assert_eq!(
        (stats.key_count, stats.tombstone_bytes),
        (expected.key_count, expected.tombstone_bytes)
    );
    assert!(stats.data_bytes >= expected.data_bytes);
    // A split counts every entry anew.
    assert_eq!(store.get_memory_use(), store.split_at_keys(&[])[0].get_memory_use());
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(24) })]

    #[test]
    fn results_match_the_reference_and_snapshots_stay_unchanged(seed: u64) {
        let mut generator = Generator::new(seed);
        let (mut store, mut reference) = (Store::new(0), Reference::default());
        for _ in 0..8 {
            let (snapshot, digest) = (store.clone(), store.compute_digest_with_requests(0));
            for _ in 0..1500 {
                let command = generator.create_command();
                assert_eq!(apply(&mut store, &command), reference.apply(&command.0, command.1));
                let key = generator.create_key();
                assert_eq!(store.get(&key), reference.get(&key));
                if generator.rng.random_bool(0.01) {
                    store.remove_expired_requests(generator.floor_s);
                }
            }
            let before_s = generator.floor_s + 5 - generator.rng.random_range(0..100);
            store.purge_tombstones(before_s, generator.floor_s);
            reference.purge_tombstones(before_s);
            assert_matches_reference(&store, &reference, &mut generator);
            assert_eq!(snapshot.compute_digest_with_requests(0), digest);
        }
    }

    #[test]
    fn the_digest_ignores_the_order_across_keys_and_the_time_of_expiry(seed: u64) {
        let mut generator = Generator::new(seed);
        let (mut left, mut right) = (Store::new(0), Store::new(0));
        let mut commands = Vec::new();
        for _ in 0..4000 {
            let command = generator.create_command();
            commands.push((apply(&mut left, &command), command));
            left.remove_expired_requests(generator.floor_s);
        }
        commands.sort_by(|(_, first), (_, second)| second.0.key.cmp(&first.0.key));
        for (expected, command) in &commands {
            assert_eq!(apply(&mut right, command), *expected);
        }
        assert_eq!(left.compute_digest(), right.compute_digest());
        right.remove_expired_requests(generator.floor_s);
        assert_equal_stores(&left, &right);
        let value = Bytes::from_static(b"changed");
        let put = Operation::Put { value, condition: Condition::Always, returns_previous: false };
        let request_id = format_request_id(u64::from(generator.floor_s) * 1000, 0);
        let command = Command { key: generator.create_key(), request_id, operation: put };
        apply(&mut right, &(command, generator.floor_s));
        assert_ne!(left.compute_digest(), right.compute_digest());
    }

    #[test]
    fn full_and_delta_exports_reproduce_the_store(seed: u64) {
        let mut generator = Generator::new(seed);
        let (mut store, mut follower) = (Store::new(3), Store::new(3));
        let mut delta_count = 0;
        let (mut base_chunks, mut delta_chunks) = (Vec::from_iter(store.clone().into_chunks(None)), Vec::new());
        for count in [0, 3000, 50, 500, 200, 2000, 1, 300] {
            let since_s = generator.floor_s;
            advance_store(&mut store, &mut generator, count);
            if store.can_export_since(since_s) {
                delta_count += 1;
                load_chunks(&mut follower, &store, Some(since_s));
                delta_chunks.extend(store.clone().into_chunks(Some(since_s)));
            } else {
                follower = Store::new(0);
                load_chunks(&mut follower, &store, None);
                (base_chunks, delta_chunks) = (store.clone().into_chunks(None).collect(), Vec::new());
            }
            let merged = Store::from_export_and_deltas(base_chunks.iter().cloned().map(Ok), &delta_chunks, |error| error);
            assert_equal_stores(&merged.unwrap(), &store);
            assert_equal_stores(&follower, &store);
            assert_eq!(follower.can_export_since(since_s), store.can_export_since(since_s));
            std::mem::swap(&mut store, &mut follower);
        }
        assert!(delta_count > 0);
    }

    #[test]
    fn split_parts_behave_like_the_whole(seed: u64) {
        let mut generator = Generator::new(seed);
        let mut whole = Store::new(0);
        advance_store(&mut whole, &mut generator, 4000);
        let median_key = whole.find_median_key().filter(|_| seed.is_multiple_of(2));
        let mut split_keys: Vec<_> = (0..=seed % 5).map(|_| generator.create_key()).chain(median_key).collect();
        split_keys.sort_unstable();
        split_keys.dedup();
        let find_part = |key: &[u8]| split_keys.iter().filter(|split_key| split_key[..] <= *key).count();
        let mut parts = whole.split_at_keys(&split_keys);
        for _ in 0..1000 {
            let command = generator.create_command();
            let part = &mut parts[find_part(&command.0.key)];
            assert_eq!(apply(part, &command), apply(&mut whole, &command));
        }
        for (index, part) in parts.iter().enumerate() {
            assert!(part.iter_backup_items().all(|item| find_part(&item.key) == index));
        }
        let data_bytes: u64 = parts.iter().map(|part| part.get_stats().data_bytes).sum();
        assert_eq!(data_bytes, whole.get_stats().data_bytes);
        let mut merged = parts.remove(0);
        parts.iter().for_each(|part| load_chunks(&mut merged, part, None));
        assert_equal_stores(&merged, &whole);
    }

    #[test]
    fn a_restore_keeps_versions_and_results_and_is_idempotent(seed: u64) {
        let mut generator = Generator::new(seed);
        let mut original = Store::new(0);
        advance_store(&mut original, &mut generator, 2000);
        let mut restored = Store::new(original.get_version_floor());
        for expected in [WriteStatus::Applied, WriteStatus::ConditionFailed] {
            for item in original.iter_backup_items() {
                let command = item.into_command();
                command.validate_arguments().unwrap();
                assert_eq!(apply(&mut restored, &(command, 0)).status, expected);
            }
        }
        assert!(restored.iter_backup_items().eq(original.iter_backup_items()));
        assert!(restored.iter_backup_items().any(|item| matches!(item.record, RestoredRecord::Request { .. })));
        for _ in 0..500 {
            let command = generator.create_command();
            assert_eq!(apply(&mut restored, &command), apply(&mut original, &command));
        }
    }

    #[test]
    fn mutated_payloads_and_chunks_leave_a_usable_store(seed: u64) {
        let mut generator = Generator::new(seed);
        for _ in 0..400 {
            let mut source = Store::new(0);
            advance_store(&mut source, &mut generator, 4);
            let chunk = source.clone().into_chunks(None).next().unwrap();
            let restore = source.iter_backup_items().last().map(|item| item.into_command());
            let command = generator.create_command().0;
            let mut store = Store::new(0);
            for mut bytes in [chunk, encode(restore.as_ref().unwrap_or(&command)), encode(&command)] {
                let index = generator.rng.random_range(0..bytes.len().min(150));
                bytes[index] = generator.rng.random();
                if generator.rng.random_bool(0.2) {
                    bytes.truncate(index);
                }
                assert!(get_encoded_key(&bytes).len() <= bytes.len());
                let _ = store.apply_command(&bytes, CommandTime::new(0, None), &mut DiscardingSink);
                let _ = store.load_chunk(&bytes);
            }
            store.purge_tombstones(u32::MAX, u32::MAX);
            let mut copy = Store::new(0);
            load_chunks(&mut copy, &store, None);
            assert_equal_stores(&copy, &store);
        }
    }
}
