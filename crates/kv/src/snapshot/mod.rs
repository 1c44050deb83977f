//! Snapshots: copies of all ranges that together hold whole transactions. Nothing here performs I/O.
//!
//! A *round* reads a [`QueueSummary`] of every range, and only then a [`QueueCopy`] of every range, each linearizably. If no
//! range has drained a part between its two reads, then whatever any copy has drained was admitted on all its keys before
//! the first copy started. [`SnapshotResolver`] then adds the longest prefixes of the queues that split no transaction.
//!
//! The result is a prefix of each key's history, with every write that was acknowledged before the first round. No clock is
//! involved. A pause of draining only makes a round likely to succeed.

mod evaluation;
mod rollback;
mod salvage;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;

use bytes::Bytes;
use epochkv_types::KeyInterval;
use serde::{Deserialize, Serialize};

use self::evaluation::{JointEvaluator, QueuedPart};
pub use self::rollback::Rollback;
pub use self::salvage::{ResolvedQueues, SalvagedQueues};
use crate::{
    Attempt, AttemptOutcome, BackupItem, KeyQueue, MeasuredEnds, Store, TransactionProgress,
};

/// What one read of a snapshot asks of a range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotQuery {
    /// The keys of interest.
    pub keys: KeyInterval,
    /// `None` asks for a [`QueueSummary`] alone. Otherwise the answer has a [`QueueCopy`] and these records.
    pub records: Option<RecordSelection>,
}

/// The records of a copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordSelection {
    /// Only those that an earlier copy with this [`QueueCopy::next_since_s`] may lack.
    pub since_s: Option<u32>,
    /// No request records and no fingerprints.
    pub omits_requests: bool,
}

/// The first read of a range in a round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueueSummary {
    /// See [`TransactionProgress::drained_count`].
    pub drained_count: u64,
    /// Each attempt with a queued part that votes or with a retained outcome, and its outcome if that is logged.
    pub attempts: BTreeMap<Attempt, Option<AttemptOutcome>>,
}

/// What the second read of a range in a round has beside its records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueueCopy {
    /// The range's drains so far.
    pub progress: TransactionProgress,
    /// The queues, by key.
    pub queues: Vec<(Bytes, KeyQueue)>,
    /// Each later change of a record has at least this stamp.
    pub next_since_s: u32,
    /// The ends of the durations on the keys of `queues`.
    #[serde(deserialize_with = "MeasuredEnds::decode_if_present")]
    pub measured_ends: MeasuredEnds,
}

impl QueueCopy {
    /// Iterates over consecutive parts of the postcard encoding. Each has at most one key's state or one entry.
    pub fn iter_encoded_parts(&self) -> impl Iterator<Item = Vec<u8>> + '_ {
        fn encode_part(part: &impl Serialize) -> Vec<u8> {
            postcard::to_extend(part, Vec::new()).expect("encoding to a Vec cannot fail")
        }
        let Self { progress, queues, next_since_s, measured_ends } = self;
        // Postcard concatenates the fields of a structure, and precedes a sequence by its length.
        let queue_parts = queues.iter().flat_map(|(key, KeyQueue { state, entries })| {
            once(encode_part(&(key, state, entries.len()))).chain(entries.iter().map(encode_part))
        });
        once(encode_part(&(progress, queues.len())))
            .chain(queue_parts)
            .chain(once(encode_part(&(next_since_s, measured_ends))))
    }
}

/// The key records and request records that the evaluated entries of queues write. They replace those of the copies.
#[derive(Clone, Debug, Default)]
pub struct QueueEffects(pub(crate) Store, pub(crate) MeasuredEnds);

impl QueueEffects {
    /// Iterates over the records.
    pub fn iter_backup_items(&self) -> impl Iterator<Item = BackupItem> + '_ {
        self.0.iter_backup_items().map(|item| self.1.correct_item(item))
    }
}

/// Why the copies of a round are no snapshot. A later round can succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RoundFailure {
    /// The range of this key has drained a part between its two reads.
    #[error("the range of key {0:?} has settled transactions during the round")]
    Drained(Bytes),
    /// This key has a part that the snapshot may need, and that the copies do not decide.
    #[error("a transaction on key {0:?} is undecided")]
    Undecided(Bytes),
}

/// Decides the rounds of one snapshot.
#[derive(Debug)]
pub struct SnapshotResolver {
    keys: KeyInterval,
    /// The attempts of the first round's summaries. A write that was acknowledged earlier is one, follows only these in
    /// its queue, or has drained.
    initial_attempts: Option<BTreeSet<Attempt>>,
}

impl SnapshotResolver {
    /// Starts a snapshot of `keys`. A transaction that also has other keys counts once its outcome is logged.
    pub fn new(keys: KeyInterval) -> Self {
        Self { keys, initial_attempts: None }
    }

    /// Returns what the records of `copies` lack to be a snapshot. The intervals of each list ascend and cover the keys,
    /// and every read of `summaries` has ended before any of `copies` started.
    pub fn resolve_round(
        &mut self,
        summaries: Vec<(KeyInterval, QueueSummary)>,
        copies: Vec<(KeyInterval, QueueCopy)>,
    ) -> Result<QueueEffects, RoundFailure> {
        let attempts = summaries.iter().flat_map(|(_, summary)| &summary.attempts);
        self.initial_attempts
            .get_or_insert_with(|| attempts.clone().map(|(&attempt, _)| attempt).collect());
        check_drained_counts(&summaries, &copies)?;
        let round = Round {
            resolver: self,
            outcomes: attempts
                .filter_map(|(&attempt, &outcome)| Some((attempt, outcome?)))
                .collect(),
            drained_timestamp: copies
                .iter()
                .filter_map(|(_, copy)| copy.progress.drained_timestamp)
                .max(),
        };
        let mut measured_ends = MeasuredEnds::default();
        copies.iter().for_each(|(_, copy)| measured_ends.insert_ends(&copy.measured_ends));
        let (mut evaluator, parts) =
            JointEvaluator::new(copies.into_iter().flat_map(|(_, copy)| copy.queues));
        for parts in parts.chunk_by(|first, second| first.attempt == second.attempt) {
            if let Some(outcome) = round.decide_attempt(&evaluator, parts)? {
                evaluator.pass_attempt(parts, outcome);
            }
        }
        Ok(QueueEffects(evaluator.into_effects(), measured_ends))
    }
}

/// Each part of a split starts with the count of the whole, so the intervals of the two reads may differ.
fn check_drained_counts(
    summaries: &[(KeyInterval, QueueSummary)],
    copies: &[(KeyInterval, QueueCopy)],
) -> Result<(), RoundFailure> {
    for (keys, copy) in copies {
        let first_index = summaries.partition_point(|(other, _)| !other.ends_after(&keys.start));
        let mut overlapping =
            summaries[first_index..].iter().take_while(|(other, _)| other.overlaps(keys));
        if overlapping.any(|(_, summary)| summary.drained_count != copy.progress.drained_count) {
            return Err(RoundFailure::Drained(keys.start.clone()));
        }
    }
    Ok(())
}

struct Round<'a> {
    resolver: &'a SnapshotResolver,
    /// The outcomes of the summaries. Unless one is void, each copy has admitted its part.
    outcomes: BTreeMap<Attempt, AttemptOutcome>,
    /// The highest attempt that any copy has drained.
    drained_timestamp: Option<Attempt>,
}

impl Round<'_> {
    /// Returns the outcome with which the snapshot has the attempt of `parts`, or `None` to omit it.
    fn decide_attempt(
        &self,
        evaluator: &JointEvaluator,
        parts: &[QueuedPart],
    ) -> Result<Option<AttemptOutcome>, RoundFailure> {
        let (attempt, absent_keys) = (parts[0].attempt, evaluator.list_absent_keys(parts));
        let earlier_outcome = self.outcomes.get(&attempt).copied();
        let outcome =
            earlier_outcome.or_else(|| evaluator.find_outcome(parts, !absent_keys.is_empty()));
        // A part is absent because it has drained, or because its copy precedes its admission.
        let has_absent_part = absent_keys.iter().any(|key| self.resolver.keys.contains(key));
        let is_whole = (earlier_outcome.is_some() || !has_absent_part)
            && !parts.iter().any(|part| evaluator.is_blocked(part));
        if outcome == Some(AttemptOutcome::Void) || (outcome.is_some() && is_whole) {
            return Ok(outcome);
        }
        // A summary has the outcome of a drained part, unless its key has forgotten that, after all others had logged it.
        let may_be_forgotten = Some(attempt) <= self.drained_timestamp
            && parts.iter().all(|part| evaluator.find_logged_outcome(part).is_some());
        let may_have_drained = has_absent_part && (earlier_outcome.is_some() || may_be_forgotten);
        let is_initial = self.resolver.initial_attempts.iter().any(|set| set.contains(&attempt));
        if may_have_drained || is_initial {
            return Err(RoundFailure::Undecided(evaluator.get_key(&parts[0]).clone()));
        }
        Ok(None)
    }
}
