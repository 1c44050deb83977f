//! Takes snapshots of the simulation's logs, with each read at a random step, and compares them with the whole history.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_kv::*;
use epochkv_types::KeyInterval;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::replica::{KeyLog, Replica};
use super::simulation::Coverage;
use super::{LogItem, is_script_part};

type Logs = BTreeMap<Bytes, KeyLog>;

fn create_interval(key: &[u8]) -> KeyInterval {
    KeyInterval::from_prefix(key)
}

struct FinishedSnapshot {
    /// By key, the highest log index whose result was known at the start.
    answered_indexes: BTreeMap<Bytes, usize>,
    stores: BTreeMap<Bytes, Store>,
}

/// A sequence of snapshots, each of a random interval.
struct SnapshotReader {
    keys: Vec<Bytes>,
    resolver: SnapshotResolver,
    answered_indexes: BTreeMap<Bytes, usize>,
    summaries: BTreeMap<Bytes, QueueSummary>,
    copies: BTreeMap<Bytes, Store>,
}

pub struct Snapshots {
    rng: SmallRng,
    /// Each has executed its whole log when it is read.
    replicas: BTreeMap<Bytes, Replica>,
    readers: [Option<SnapshotReader>; 8],
    finished: Vec<FinishedSnapshot>,
}

/// Returns the log indexes of the parts of each attempt, by key.
fn list_parts(logs: &Logs) -> BTreeMap<Attempt, BTreeMap<&Bytes, (usize, &Part)>> {
    let mut attempts = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (key, log) in logs {
        for (index, entry) in log.entries.iter().enumerate() {
            if let LogItem::Part(part @ Part { attempt: Some(attempt), .. }) = &entry.item
                && log.votes.get(&index).is_some_and(|&vote| vote != Vote::Void)
            {
                attempts.entry(*attempt).or_default().insert(key, (index, part));
            }
        }
    }
    // A script's conflict leaves nothing that a snapshot could split.
    attempts.retain(|_, parts| {
        !parts.values().any(|(_, part)| is_script_part(part))
            || parts.iter().all(|(&key, (index, _))| logs[key].votes[index] == Vote::Yes)
    });
    attempts.retain(|_, parts| {
        parts.values().all(|(_, part)| part.other_keys.copy_keys().len() + 1 == parts.len())
    });
    attempts
}

impl SnapshotReader {
    fn start(logs: &Logs, skipped_key_count: usize) -> Self {
        let keys = Vec::from_iter(logs.keys().skip(skipped_key_count).cloned());
        let find_last_index = |key: &Bytes| logs[key].outcomes.keys().next_back().copied();
        let mut answered_indexes = BTreeMap::from_iter(
            keys.iter().map(|key| (key.clone(), find_last_index(key).unwrap_or(0))),
        );
        // An origin answers once it has all votes.
        for (key, (index, _)) in list_parts(logs).into_values().flatten() {
            answered_indexes.entry(key.clone()).and_modify(|last| *last = index.max(*last));
        }
        let resolver = SnapshotResolver::new(KeyInterval { start: keys[0].clone(), end: None });
        Self {
            keys,
            resolver,
            answered_indexes,
            summaries: BTreeMap::new(),
            copies: BTreeMap::new(),
        }
    }

    fn read_store(&mut self, key: &Bytes, store: &Store) {
        if self.summaries.len() < self.keys.len() {
            (self.summaries.entry(key.clone()))
                .or_insert_with(|| store.summarize_queues(&create_interval(key)));
        } else {
            self.copies.entry(key.clone()).or_insert_with(|| store.clone());
        }
    }

    fn finish_round(&mut self, coverage: &mut Coverage) -> Option<FinishedSnapshot> {
        let summaries = std::mem::take(&mut self.summaries).into_iter();
        let mut stores = std::mem::take(&mut self.copies);
        let copies = stores
            .iter()
            .map(|(key, store)| (create_interval(key), store.copy_queues(&create_interval(key))));
        let summaries = summaries.map(|(key, summary)| (create_interval(&key), summary));
        let result = self.resolver.resolve_round(summaries.collect(), copies.collect());
        let name = match &result {
            Ok(effects) if effects.iter_backup_items().next().is_some() => "snapshot with queues",
            Ok(_) => "snapshot without queues",
            Err(RoundFailure::Drained(_)) => "round with a drain",
            Err(RoundFailure::Undecided(_)) => "undecided round",
        };
        *coverage.entry(name.into()).or_default() += 1;
        let effects = result.ok()?;
        stores
            .iter_mut()
            .for_each(|(key, store)| store.apply_queue_effects(&effects, &create_interval(key)));
        Some(FinishedSnapshot { answered_indexes: self.answered_indexes.clone(), stores })
    }
}

impl Snapshots {
    pub fn new(seed: u64) -> Self {
        let (replicas, readers, finished) = Default::default();
        Self { rng: SmallRng::seed_from_u64(!seed), replicas, readers, finished }
    }

    /// Lets each reader take some reads. The later readers are slower.
    pub fn run_step(&mut self, logs: &mut Logs, coverage: &mut Coverage) {
        for (reader_index, slot) in self.readers.iter_mut().enumerate() {
            let reader =
                slot.get_or_insert_with(|| SnapshotReader::start(logs, reader_index % 4 / 3));
            let key = reader.keys[self.rng.random_range(0..reader.keys.len())].clone();
            if !self.rng.random_ratio(1, 1 + (reader_index * reader_index / 4) as u32) {
                continue;
            }
            let create_replica = || Replica::new(key.clone(), Store::new(0), 0);
            let replica = self.replicas.entry(key.clone()).or_insert_with(create_replica);
            let log = logs.get_mut(&key).unwrap();
            while replica.position < log.entries.len() {
                replica.execute_next_item(log);
            }
            reader.read_store(&key, &replica.store);
            if reader.copies.len() == reader.keys.len()
                && let Some(snapshot) = reader.finish_round(coverage)
            {
                self.finished.push(snapshot);
                *slot = None;
            }
        }
    }

    /// Checks the snapshots against `logs`, whose queues have drained.
    pub fn check_snapshots(&self, logs: &Logs) {
        let attempts = list_parts(logs);
        for FinishedSnapshot { answered_indexes, stores } in &self.finished {
            let mut bounds = BTreeMap::from_iter(
                answered_indexes.iter().map(|(key, &index)| (key, index..usize::MAX)),
            );
            let records = BTreeMap::from_iter(
                stores.values().flat_map(Store::iter_backup_items).filter_map(|item| {
                    let RestoredRecord::Request { request_id, result, .. } = item.record else {
                        return None;
                    };
                    Some((
                        (item.key, request_id.to_ascii_lowercase()),
                        CommandOutcome::Write(result),
                    ))
                }),
            );
            for parts in attempts.values() {
                let mut inclusions = BTreeSet::new();
                for (&key, &(index, part)) in
                    parts.iter().filter(|(key, _)| stores.contains_key(**key))
                {
                    let record = records.get(&(key.clone(), part.request_id.to_ascii_lowercase()));
                    assert!(
                        record.is_none() || record == logs[key].outcomes.get(&index),
                        "{part:?} has {record:?}"
                    );
                    let bounds = bounds.get_mut(key).unwrap();
                    match record {
                        Some(_) => bounds.start = bounds.start.max(index),
                        None => bounds.end = bounds.end.min(index),
                    }
                    inclusions.insert(record.is_some());
                }
                assert!(inclusions.len() <= 1, "a snapshot splits {parts:?}");
            }
            for (key, bounds) in bounds {
                let state = stores[key].get(key);
                let mut states =
                    logs[key].states.iter().filter(|(index, _)| bounds.contains(index));
                assert!(
                    states.any(|(_, other)| *other == state),
                    "{key:?} never had {state:?} at the indexes {bounds:?}"
                );
            }
        }
    }
}
