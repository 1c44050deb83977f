//! Returns the stores of different moments to a state with whole transactions.
//!
//! The parts of a key ascend, so one pass over all attempts finds each key's *cutoff*: its first applied or undecided attempt
//! that lacks a part, has a failing part or follows the cutoff of another key. Each key keeps its history before its cutoff.
//! A void or aborted attempt has changed no key, so it is no cutoff. As in [`SalvagedQueues::resolve_queues`], one that lacks
//! both a logged outcome and a part is void.
//!
//! An undo log starts at its range's snapshot, so it may lack such an attempt. The part checksum then rejects the result.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_types::{KeyInterval, KeySet};

use super::evaluation::JointEvaluator;
use super::{QueueEffects, SalvagedQueues};
use crate::store::{KeyUndoLog, UndoLog};
use crate::{
    Attempt, AttemptOutcome, BackupItem, EncodedKeys, ReadResult, RestoredRecord, Store, Vote,
};

/// The total size of the undo logs that a salvage keeps. A further range counts as if its snapshot were its latest state.
const MAX_UNDO_BYTES: usize = 1 << 30;

/// The undo logs of disjoint intervals.
#[derive(Debug, Default)]
pub(super) struct UndoLogs {
    keys: BTreeMap<Bytes, KeyUndoLog>,
    /// The [`UndoLog::initial_timestamp`] of each interval, by its start.
    initial_timestamps: BTreeMap<Bytes, Option<Attempt>>,
    byte_count: usize,
    /// A store has none. It may be damaged or merged, and then its part checksum does not describe its records.
    is_incomplete: bool,
}

impl UndoLogs {
    pub fn add_store(&mut self, store: &Store, keys: &KeyInterval) {
        let mut timestamp = store.get_transaction_progress().drained_timestamp;
        let Some(UndoLog { initial_timestamp, keys: logs }) = store.copy_undo_log(keys) else {
            self.is_incomplete = true;
            return;
        };
        let byte_count = logs.values().map(KeyUndoLog::measure_size).sum::<usize>();
        if self.byte_count + byte_count <= MAX_UNDO_BYTES {
            self.byte_count += byte_count;
            self.keys.extend(logs);
            timestamp = initial_timestamp;
        }
        self.initial_timestamps.insert(keys.start.clone(), timestamp);
    }

    /// Returns whether `key` may have drained `attempt` before its undo log starts.
    fn may_precede_log(&self, key: &Bytes, attempt: Attempt) -> bool {
        let interval = self.initial_timestamps.range::<Bytes, _>(..=key).next_back();
        interval.is_some_and(|(_, &timestamp)| Some(attempt) <= timestamp)
    }
}

/// The result of [`SalvagedQueues::roll_back_transactions`].
#[derive(Debug)]
pub struct Rollback {
    /// The records that replace those of the stores.
    pub effects: QueueEffects,
    /// Each key whose latest commands are discarded, with the IDs of the request records that those have stored.
    pub reverted_keys: BTreeMap<Bytes, BTreeSet<Bytes>>,
}

impl Rollback {
    /// Returns whether `item`, which is from a store, is the request record of a discarded command.
    pub fn is_discarded_item(&self, BackupItem { key, record }: &BackupItem) -> bool {
        matches!(record, RestoredRecord::Request { request_id, .. }
            if self.reverted_keys.get(key).is_some_and(|ids| ids.contains(request_id)))
    }
}

/// A voting part in a queue or an undo log.
struct FoundPart<'a> {
    attempt: Attempt,
    key: &'a Bytes,
    other_keys: EncodedKeys<'a>,
    outcome: Option<AttemptOutcome>,
    /// It has drained as applied without effect, because its store lacks an earlier command of the key.
    has_failed: bool,
}

impl SalvagedQueues {
    /// Returns a prefix of each key's history such that every transaction is whole, or `None` if the part checksum does not
    /// prove that, or if a store has no [undo log](Store::start_undo_log). The stores must cover all keys, and be of cluster version 6.
    pub fn roll_back_transactions(&self) -> Option<Rollback> {
        if self.undo_logs.is_incomplete {
            return None;
        }
        let (cutoffs, logged_outcomes) = self.find_cutoffs();
        let mut remainder = Self {
            logged_outcomes,
            measured_ends: self.measured_ends.clone(),
            part_checksum: self.part_checksum,
            ..Self::default()
        };
        let mut reverted_keys = BTreeMap::new();
        for (key, queue) in &self.queues {
            let mut queue = queue.clone();
            let cutoff = cutoffs.get(key);
            let is_kept = |attempt| cutoff.is_none_or(|&cutoff| attempt < cutoff);
            let kept_count = queue.entries.partition_point(|(number, _)| is_kept(number.attempt));
            if kept_count < queue.entries.len() {
                queue.entries.truncate(kept_count);
                reverted_keys.insert(key.clone(), BTreeSet::new());
            }
            remainder.queues.push((key.clone(), queue));
        }
        let mut states: Vec<(&Bytes, &ReadResult)> = Vec::new();
        for (key, KeyUndoLog { parts, request_ids }) in &self.undo_logs.keys {
            let Some(&cutoff) = cutoffs.get(key) else { continue };
            let discarded = &parts[parts.partition_point(|(part, _)| part.attempt < cutoff)..];
            let Some((first, id_index)) = discarded.first() else { continue };
            states.push((key, &first.previous_state));
            reverted_keys.insert(key.clone(), request_ids[*id_index..].iter().cloned().collect());
            let applied =
                discarded.iter().filter(|(part, _)| part.outcome == AttemptOutcome::Applied);
            for (part, _) in applied {
                let term = EncodedKeys(&part.other_keys).compute_checksum_term(key, part.attempt);
                remainder.part_checksum = remainder.part_checksum.wrapping_sub(term);
            }
        }
        let resolved = remainder.resolve_queues(&KeySet::default());
        let mut effects = resolved.effects;
        states.into_iter().for_each(|(key, state)| effects.0.put_key_state(key, state));
        (!resolved.has_partial_transaction).then_some(Rollback { effects, reverted_keys })
    }

    /// Returns the parts in the order of their attempts, and then of their keys.
    fn list_parts(&self) -> Vec<FoundPart<'_>> {
        let mut parts = Vec::new();
        for (key, queue) in &self.queues {
            parts.extend(queue.entries.iter().filter_map(|(_, entry)| {
                let (attempt, other_keys) =
                    (entry.find_voting_attempt()?, entry.find_encoded_keys()?);
                Some(FoundPart {
                    attempt,
                    key,
                    other_keys,
                    outcome: entry.outcome,
                    has_failed: false,
                })
            }));
        }
        for (key, log) in &self.undo_logs.keys {
            parts.extend(log.parts.iter().map(|(part, _)| FoundPart {
                attempt: part.attempt,
                key,
                other_keys: EncodedKeys(&part.other_keys),
                outcome: Some(part.outcome),
                has_failed: part.outcome == AttemptOutcome::Applied && part.vote != Some(Vote::Yes),
            }));
        }
        parts.sort_unstable_by_key(|part| (part.attempt, part.key));
        parts
    }

    /// Returns the first discarded attempt of each key that has one, and the outcomes of the other attempts.
    fn find_cutoffs(&self) -> (BTreeMap<Bytes, Attempt>, BTreeMap<Attempt, AttemptOutcome>) {
        let (mut cutoffs, mut outcomes) = (BTreeMap::new(), BTreeMap::new());
        let (mut evaluator, queued_parts) = JointEvaluator::new(self.queues.iter().cloned());
        let mut queued_attempts =
            queued_parts.chunk_by(|first, second| first.attempt == second.attempt).peekable();
        for parts in self.list_parts().chunk_by(|first, second| first.attempt == second.attempt) {
            let FoundPart { attempt, key, other_keys, .. } = parts[0];
            let queued =
                queued_attempts.next_if(|parts| parts[0].attempt == attempt).unwrap_or_default();
            let mut keys = other_keys.copy_keys();
            keys.push(key.clone());
            let is_found = |key: &Bytes| parts.binary_search_by_key(&key, |part| part.key).is_ok();
            let outcome = (self.logged_outcomes.get(&attempt).copied())
                .or_else(|| parts.iter().find_map(|part| part.outcome))
                .or_else(|| (!keys.iter().all(is_found)).then_some(AttemptOutcome::Void))
                .or_else(|| evaluator.find_outcome(queued, false));
            let is_present =
                |key: &Bytes| is_found(key) || self.undo_logs.may_precede_log(key, attempt);
            let is_whole = keys.iter().all(|key| is_present(key) && !cutoffs.contains_key(key))
                && !parts.iter().any(|part| part.has_failed)
                && queued.iter().all(|part| evaluator.find_vote(part) == Some(Vote::Yes));
            match outcome.filter(|&outcome| is_whole || outcome != AttemptOutcome::Applied) {
                Some(outcome) => {
                    outcomes.insert(attempt, outcome);
                    evaluator.pass_attempt(queued, outcome);
                }
                // Every key has admitted the attempt, so the later parts of a key that lacks it follow a gap.
                None => keys.into_iter().for_each(|key| _ = cutoffs.entry(key).or_insert(attempt)),
            }
        }
        (cutoffs, outcomes)
    }
}
