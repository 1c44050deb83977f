//! The queues of a stopped cluster. No further part is admitted there, so an attempt that lacks one is void.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_types::{KeyInterval, KeySet};

use super::QueueEffects;
use super::evaluation::JointEvaluator;
use super::rollback::UndoLogs;
use crate::{Attempt, AttemptOutcome, KeyQueue, MeasuredEnds, RetainedOutcome, Store, Vote};

/// The queues and the retained outcomes of the salvaged ranges.
#[derive(Debug, Default)]
pub struct SalvagedQueues {
    pub(super) queues: Vec<(Bytes, KeyQueue)>,
    pub(super) retained: BTreeMap<Attempt, (Bytes, RetainedOutcome)>,
    /// The ends of the durations that the directories have measured.
    pub measured_ends: MeasuredEnds,
    pub(super) part_checksum: u64,
    /// The outcomes that count although no queued part has logged them.
    pub(super) logged_outcomes: BTreeMap<Attempt, AttemptOutcome>,
    pub(super) undo_logs: UndoLogs,
}

/// The result of [`SalvagedQueues::resolve_queues`].
#[derive(Debug)]
pub struct ResolvedQueues {
    /// The records that the entries write.
    pub effects: QueueEffects,
    /// The keys that are not incomplete, but share an unsettled transaction with such a key, or whose votes depend on one.
    /// They may hold a part of a transaction without the rest.
    pub dependent_keys: BTreeSet<Bytes>,
    /// Whether a transaction of cluster version 6 is applied on only some of its keys, however long ago it has settled.
    /// Without incomplete keys, that shows stores from different moments.
    pub has_partial_transaction: bool,
}

impl SalvagedQueues {
    /// Adds what `store` has for `keys`. The stores and the intervals of all calls are disjoint.
    pub fn add_store(&mut self, store: &Store, keys: &KeyInterval) {
        self.part_checksum = self.part_checksum.wrapping_add(store.get_part_checksum());
        self.queues.extend(store.copy_queues(keys).queues);
        for key in store.list_unsettled_keys().into_iter().filter(|key| keys.contains(key)) {
            for (attempt, retained) in store.list_retained_outcomes(&key) {
                self.logged_outcomes.insert(attempt, retained.outcome);
                self.retained.insert(attempt, (key.clone(), retained));
            }
        }
        self.undo_logs.add_store(store, keys);
    }

    /// Evaluates all entries. The stores may lack writes to `incomplete_keys`.
    pub fn resolve_queues(self, incomplete_keys: &KeySet) -> ResolvedQueues {
        let (mut dependent_keys, mut checksum) = (BTreeSet::new(), self.part_checksum);
        let mut has_failed_part = false;
        let (mut evaluator, parts) = JointEvaluator::new(self.queues);
        for parts in parts.chunk_by(|first, second| first.attempt == second.attempt) {
            let mut keys = evaluator.list_absent_keys(parts);
            let logged_outcome = (self.logged_outcomes.get(&parts[0].attempt).copied())
                .or_else(|| parts.iter().find_map(|part| evaluator.find_logged_outcome(part)));
            let outcome =
                logged_outcome.or_else(|| evaluator.find_outcome(parts, !keys.is_empty()));
            keys.extend(parts.iter().map(|part| evaluator.get_key(part).clone()));
            let is_dependent = logged_outcome != Some(AttemptOutcome::Void)
                && keys.iter().any(|key| {
                    incomplete_keys.contains(key)
                        || (logged_outcome.is_none() && dependent_keys.contains(key))
                });
            if is_dependent {
                dependent_keys.extend(keys);
            }
            if outcome == Some(AttemptOutcome::Applied) {
                let terms = parts.iter().map(|part| evaluator.compute_checksum_term(part));
                checksum = terms.fold(checksum, u64::wrapping_add);
                // The part then has no effect: it has needed an earlier attempt, which the stores show as void.
                has_failed_part |=
                    parts.iter().any(|part| evaluator.find_vote(part) != Some(Vote::Yes));
            }
            evaluator.pass_attempt(parts, outcome.unwrap_or(AttemptOutcome::Void));
        }
        for (key, RetainedOutcome { other_keys: mut keys, .. }) in self.retained.into_values() {
            keys.push(key);
            if keys.iter().any(|key| incomplete_keys.contains(key)) {
                dependent_keys.extend(keys);
            }
        }
        dependent_keys.retain(|key| !incomplete_keys.contains(key));
        ResolvedQueues {
            effects: QueueEffects(evaluator.into_effects(), self.measured_ends),
            dependent_keys,
            has_partial_transaction: checksum != 0 || has_failed_part,
        }
    }
}
