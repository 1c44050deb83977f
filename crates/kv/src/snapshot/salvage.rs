//! The queues of a stopped cluster. No further part is admitted there, so an attempt that lacks one is void.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_types::{KeyInterval, KeySet};

use super::QueueEffects;
use super::evaluation::JointEvaluator;
use crate::{Attempt, AttemptOutcome, KeyQueue, MeasuredEnds, RetainedOutcome, Store};

/// The queues and the retained outcomes of the salvaged ranges.
#[derive(Debug, Default)]
pub struct SalvagedQueues {
    queues: Vec<(Bytes, KeyQueue)>,
    retained: BTreeMap<Attempt, (Bytes, RetainedOutcome)>,
    /// The ends of the durations that the directories have measured.
    pub measured_ends: MeasuredEnds,
}

impl SalvagedQueues {
    /// Adds what `store` has for `keys`. The intervals of all calls are disjoint.
    pub fn add_store(&mut self, store: &Store, keys: &KeyInterval) {
        self.queues.extend(store.copy_queues(keys).queues);
        for key in store.list_unsettled_keys().into_iter().filter(|key| keys.contains(key)) {
            let outcomes = store.list_retained_outcomes(&key).into_iter();
            self.retained
                .extend(outcomes.map(|(attempt, retained)| (attempt, (key.clone(), retained))));
        }
    }

    /// Evaluates all entries. It also returns the keys outside `incomplete_keys` that share an unsettled transaction with
    /// one inside, or whose votes depend on such a key. These may hold a part of a transaction without the rest.
    pub fn resolve_queues(self, incomplete_keys: &KeySet) -> (QueueEffects, BTreeSet<Bytes>) {
        let mut dependent_keys = BTreeSet::new();
        let (mut evaluator, parts) = JointEvaluator::new(self.queues);
        for parts in parts.chunk_by(|first, second| first.attempt == second.attempt) {
            let mut keys = evaluator.list_absent_keys(parts);
            let logged_outcome = (self.retained.get(&parts[0].attempt))
                .map(|(_, retained)| retained.outcome)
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
            evaluator.pass_attempt(parts, outcome.unwrap_or(AttemptOutcome::Void));
        }
        for (key, RetainedOutcome { other_keys: mut keys, .. }) in self.retained.into_values() {
            keys.push(key);
            if keys.iter().any(|key| incomplete_keys.contains(key)) {
                dependent_keys.extend(keys);
            }
        }
        dependent_keys.retain(|key| !incomplete_keys.contains(key));
        (QueueEffects(evaluator.into_effects(), self.measured_ends), dependent_keys)
    }
}
