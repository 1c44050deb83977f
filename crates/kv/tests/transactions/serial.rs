//! Executes the logs of all keys on one machine, with each attempt as one atomic step, and without queues or votes.
//!
//! It shares no execution logic with the store. That the replicas have reported only what it computes shows atomicity,
//! serializability, and at most one execution per request ID.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_kv::WriteStatus::{
    Applied, Cancelled, ConditionFailed, IdExpired, IdMismatch, NotFound, OutOfBounds,
};
use epochkv_kv::*;

use super::replica::KeyLog;
use super::simulation::Coverage;
use super::{LogItem, is_script_part};

/// The status and the version of a result.
type Summary = (WriteStatus, u64);

struct SerialKey<'a> {
    log: &'a KeyLog,
    /// The log index of each admitted part.
    admitted: BTreeMap<Attempt, usize>,
    index: usize,
    version: u64,
    value: Option<i64>,
    /// By request ID, with the fingerprint of a transaction, or 0.
    records: BTreeMap<Vec<u8>, (u64, Summary)>,
}

/// Returns the status of `operation`, and whether it has changed `value`.
fn run_operation(
    operation: &Operation,
    version: u64,
    value: &mut Option<i64>,
) -> (WriteStatus, bool) {
    *value = match operation {
        Operation::Resolve => return (Cancelled, false),
        Operation::Check { condition } if *condition != Condition::VersionEquals(version) => {
            return (ConditionFailed, false);
        }
        Operation::Lifetime(operation) if matches!(**operation, LifetimeOperation::ValidateRead { version: read_version, .. } if read_version != version) =>
        {
            return (ConditionFailed, false);
        }
        Operation::Put { condition: Condition::Absent, .. } if value.is_some() => {
            return (ConditionFailed, false);
        }
        Operation::Put { value, .. } => parse_counter(value),
        Operation::Delete { .. } if value.is_none() => return (NotFound, false),
        Operation::Delete { .. } => None,
        Operation::Add { delta, .. } => match value.unwrap_or(0) + delta {
            sum @ 0..=12 => Some(sum),
            _ => return (OutOfBounds, false),
        },
        _ => return (Applied, false),
    };
    (Applied, true)
}

impl<'a> SerialKey<'a> {
    fn new(log: &'a KeyLog) -> Self {
        let (mut admitted, mut timestamp) = (BTreeMap::new(), None);
        for (index, entry) in log.entries.iter().enumerate() {
            match &entry.item {
                LogItem::Settle(settle) => timestamp = timestamp.max(settle.fence),
                LogItem::Part(part) if part.attempt > timestamp => {
                    timestamp = part.attempt;
                    admitted.insert(part.attempt.unwrap(), index);
                }
                _ => {}
            }
        }
        Self { log, admitted, index: 0, version: 0, value: None, records: BTreeMap::new() }
    }

    /// Returns the answer to `request_id`, unless it is fresh. A resolve has no `fingerprint`.
    fn find_answer(&mut self, request_id: &[u8], fingerprint: Option<u64>) -> Option<Summary> {
        let horizon_s = self.log.entries[self.index].horizon_s;
        if get_request_expiry_s(request_id).is_some_and(|expiry_s| expiry_s < horizon_s) {
            self.records.entry(request_id.to_ascii_lowercase()).or_insert((0, (IdExpired, 0)));
            return Some((IdExpired, self.version));
        }
        Some(match *self.records.get(&request_id.to_ascii_lowercase())? {
            (_, (IdExpired, _)) => (IdExpired, self.version),
            (stored, summary)
                if summary.0 == Cancelled || fingerprint.is_none_or(|sent| sent == stored) =>
            {
                summary
            }
            _ => (IdMismatch, self.version),
        })
    }

    fn run_step(&mut self, request_id: &[u8], operation: &Operation) -> Summary {
        self.find_answer(request_id, (*operation != Operation::Resolve).then_some(0))
            .unwrap_or_else(|| {
                let (status, has_changed) = run_operation(operation, self.version, &mut self.value);
                self.version += u64::from(has_changed);
                if *operation != Operation::Guard {
                    self.records
                        .insert(request_id.to_ascii_lowercase(), (0, (status, self.version)));
                }
                (status, self.version)
            })
    }

    /// Its last step is a read, which has no record.
    fn run_batch(&mut self, batch: &Batch) -> Vec<Summary> {
        let mut summaries = Vec::new();
        for step in batch.steps.split_last().unwrap().1 {
            summaries.push(self.run_step(&step.request_id, &step.operation));
            if let Some((IdExpired, _)) = summaries.last() {
                return summaries;
            }
        }
        summaries.push((Applied, self.version));
        summaries
    }

    /// Compares the reports about the current item with `expected` and with the state, and moves to the next item.
    fn finish_item(&mut self, expected: &[Summary]) {
        let results = match self.log.outcomes.get(&self.index) {
            Some(CommandOutcome::Write(result)) => std::slice::from_ref(result),
            Some(CommandOutcome::Batch(results)) => results,
            _ => &[],
        };
        let entry = &self.log.entries[self.index];
        assert_eq!(
            Vec::from_iter(results.iter().map(|result| (result.status, result.version))),
            expected,
            "{entry:?}"
        );
        if let Some(state) = self.log.states.get(&self.index) {
            assert_eq!(
                (state.version, state.value.as_deref().and_then(parse_counter)),
                (self.version, self.value),
                "{entry:?}"
            );
        }
        self.index += 1;
    }

    fn get_part(&self) -> &'a Part {
        let LogItem::Part(part) = &self.log.entries[self.index].item else {
            panic!("item {} is no part", self.index)
        };
        part
    }

    /// Returns the vote of the current part, and the version and value if it is applied.
    fn try_part(&mut self) -> (Vote, u64, Option<i64>) {
        let (part, mut vote, mut version, mut value) =
            (self.get_part(), Vote::Yes, self.version, self.value);
        for item in &part.operations {
            let (status, has_changed) = run_operation(&item.operation, self.version, &mut value);
            version = version.max(self.version + u64::from(has_changed));
            if item.is_required && status != Applied {
                vote = Vote::No;
            }
        }
        (self.find_answer(&part.request_id, None).map_or(vote, |_| Vote::Void), version, value)
    }

    fn finish_part(&mut self, outcome: AttemptOutcome, coverage: &mut Coverage) {
        let (part, (vote, version, value)) = (self.get_part(), self.try_part());
        assert!(
            self.log.votes.get(&self.index).is_none_or(|&reported| reported == vote),
            "{part:?} must vote {vote:?}"
        );
        if part.request_id.is_empty() {
            return self.finish_item(&[(Applied, self.version)]);
        }
        if let Some(summary) = self.find_answer(&part.request_id, Some(part.fingerprint)) {
            *coverage.entry(format!("duplicate {:?}", summary.0)).or_default() += 1;
            return self.finish_item(&[summary]);
        }
        *coverage.entry(format!("attempt {outcome:?}")).or_default() += 1;
        let status = match outcome {
            AttemptOutcome::Void => return self.finish_item(&[]),
            AttemptOutcome::Aborted if is_script_part(part) => {
                *coverage.entry("script conflict".into()).or_default() += 1;
                return self.finish_item(&[(ConditionFailed, self.version)]);
            }
            AttemptOutcome::Aborted => ConditionFailed,
            AttemptOutcome::Applied => {
                (self.version, self.value) = (version, value);
                Applied
            }
        };
        self.records.insert(
            part.request_id.to_ascii_lowercase(),
            (part.fingerprint, (status, self.version)),
        );
        self.finish_item(&[(status, self.version)]);
    }
}

/// Runs the attempt of `part`, unless another key has not reached it.
fn run_attempt(keys: &mut BTreeMap<&Bytes, SerialKey>, part: &Part, coverage: &mut Coverage) {
    let find_index = |key| keys[key].admitted.get(&part.attempt?).copied();
    let other_keys = part.other_keys.copy_keys();
    if other_keys.iter().any(|key| find_index(key).is_none()) {
        return keys.get_mut(&part.key).unwrap().finish_part(AttemptOutcome::Void, coverage);
    }
    if other_keys.iter().all(|key| find_index(key) == Some(keys[key].index)) {
        let all_keys = other_keys.iter().chain([&part.key]);
        let votes =
            Vec::from_iter(all_keys.clone().map(|key| keys.get_mut(key).unwrap().try_part().0));
        let outcome = match (votes.contains(&Vote::Void), votes.contains(&Vote::No)) {
            (true, _) => AttemptOutcome::Void,
            (false, true) => AttemptOutcome::Aborted,
            (false, false) => AttemptOutcome::Applied,
        };
        all_keys.for_each(|key| keys.get_mut(key).unwrap().finish_part(outcome, coverage));
    }
}

pub fn check_serial_execution(logs: &BTreeMap<Bytes, KeyLog>, coverage: &mut Coverage) {
    let mut keys = BTreeMap::from_iter(logs.iter().map(|(name, log)| (name, SerialKey::new(log))));
    // Each round finishes at least one item, unless attempts wait for each other.
    for _ in logs.values().flat_map(|log| &log.entries) {
        for (name, log) in logs {
            let key = keys.get_mut(name).unwrap();
            match log.entries.get(key.index).map(|entry| &entry.item) {
                None => {}
                Some(LogItem::Settle(_)) => key.finish_item(&[]),
                Some(LogItem::Purge) => {
                    if let Some(state) = log.states.get(&key.index).filter(|_| key.value.is_none())
                    {
                        key.version = key.version.max(state.version);
                    }
                    key.finish_item(&[]);
                }
                Some(LogItem::Command(command)) => {
                    let summary = key.run_step(&command.request_id, &command.operation);
                    key.finish_item(&[summary]);
                }
                Some(LogItem::Batch(batch)) => {
                    let summaries = key.run_batch(batch);
                    key.finish_item(&summaries);
                }
                Some(LogItem::Part(part))
                    if part.attempt.is_some_and(|attempt| !key.admitted.contains_key(&attempt)) =>
                {
                    assert_eq!(
                        log.votes.get(&key.index),
                        Some(&Vote::Void),
                        "{part:?} must be rejected"
                    );
                    *coverage.entry("rejected part".into()).or_default() += 1;
                    key.finish_item(&[]);
                }
                Some(LogItem::Part(part)) => run_attempt(&mut keys, part, coverage),
            }
        }
    }
    assert!(
        keys.values().all(|key| key.index == key.log.entries.len()),
        "the attempts have no serial order"
    );
}
