//! The queues of a stopped cluster. No further part is admitted there, so an attempt that lacks one is void.
//! In stores from different moments it may have been applied, so the keys whose results depend on it are reported.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_types::{KeyInterval, KeySet};

use super::QueueEffects;
use super::evaluation::{JointEvaluator, QueuedPart};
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
    /// The other keys on which an entry is evaluated after an attempt that counts as void only because it lacks a part, and the
    /// keys of that attempt. Their results are exact if the stores are from one moment. Otherwise a client may have got others.
    pub ambiguous_keys: BTreeSet<Bytes>,
    /// Whether a transaction of cluster version 6 is applied on only some of its keys, however long ago it has settled.
    /// Without incomplete keys, that shows stores from different moments.
    pub has_partial_transaction: bool,
}

/// Finds [`ResolvedQueues::ambiguous_keys`].
#[derive(Default)]
struct AmbiguityTracker {
    /// The keys of each attempt that lacks a part and an outcome, and that may have been applied.
    assumed_void_attempts: Vec<Vec<Bytes>>,
    /// The keys whose state would differ if those attempts were applied.
    affected_keys: BTreeSet<Bytes>,
    /// The keys on which an entry was evaluated in such a state.
    ambiguous_keys: BTreeSet<Bytes>,
}

impl AmbiguityTracker {
    /// Adds the next attempt, before `evaluator` passes its `parts`. `keys` also has those of the absent parts.
    fn add_attempt(
        &mut self,
        evaluator: &JointEvaluator,
        parts: &[QueuedPart],
        keys: &[Bytes],
        logged_outcome: Option<AttemptOutcome>,
    ) {
        let is_assumed_void = logged_outcome.is_none() && keys.len() > parts.len();
        let is_affected = |part| self.affected_keys.contains(evaluator.get_key(part));
        // An exact negative vote excludes that the attempt was applied.
        let may_be_applied = parts
            .iter()
            .all(|part| is_affected(part) || evaluator.find_vote(part) == Some(Vote::Yes));
        let is_outcome_affected = logged_outcome.is_none() && parts.iter().any(is_affected);
        if may_be_applied && (is_assumed_void || is_outcome_affected) {
            self.affected_keys.extend(parts.iter().map(|part| evaluator.get_key(part).clone()));
            self.assumed_void_attempts.extend(is_assumed_void.then(|| keys.to_vec()));
        }
        let has_result = !is_assumed_void && logged_outcome != Some(AttemptOutcome::Void);
        for part in parts.iter().filter(|part| has_result || evaluator.has_follower(part)) {
            self.ambiguous_keys.extend(self.affected_keys.get(evaluator.get_key(part)).cloned());
        }
    }

    fn into_ambiguous_keys(self) -> BTreeSet<Bytes> {
        let attempts = self.assumed_void_attempts.into_iter();
        let attempts =
            attempts.filter(|keys| keys.iter().any(|key| self.ambiguous_keys.contains(key)));
        attempts.flatten().chain(self.ambiguous_keys.iter().cloned()).collect()
    }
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
        let (mut has_failed_part, mut ambiguity) = (false, AmbiguityTracker::default());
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
            ambiguity.add_attempt(&evaluator, parts, &keys, logged_outcome);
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
        let mut ambiguous_keys = &ambiguity.into_ambiguous_keys() - &dependent_keys;
        ambiguous_keys.retain(|key| !incomplete_keys.contains(key));
        ResolvedQueues {
            effects: QueueEffects(evaluator.into_effects(), self.measured_ends),
            dependent_keys,
            ambiguous_keys,
            has_partial_transaction: checksum != 0 || has_failed_part,
        }
    }
}
