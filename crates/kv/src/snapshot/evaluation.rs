//! Evaluates the queues of many keys together.
//!
//! The parts of a key ascend, so the order of attempts is a serial order, and one pass decides them all. An attempt that is
//! not passed blocks the later entries of its keys.

use bytes::Bytes;

use crate::{
    Attempt, AttemptKnowledge, AttemptOutcome, KeyQueue, QueueEntry, QueueEvaluator, Store, Vote,
};

/// The position of a part that votes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueuedPart {
    pub attempt: Attempt,
    queue_index: usize,
    entry_index: usize,
}

struct QueueCursor {
    key: Bytes,
    entries: Vec<QueueEntry>,
    evaluator: QueueEvaluator,
    passed_count: usize,
}

/// Each argument `parts` has all queued parts of one attempt.
pub(super) struct JointEvaluator {
    cursors: Vec<QueueCursor>,
    effects: Store,
}

impl JointEvaluator {
    /// Also returns the parts that vote, in the order of their attempts. Each of `queues` starts with one.
    pub fn new(queues: impl IntoIterator<Item = (Bytes, KeyQueue)>) -> (Self, Vec<QueuedPart>) {
        let (mut cursors, mut parts) = (Vec::new(), Vec::new());
        for (queue_index, (key, queue)) in queues.into_iter().enumerate() {
            let entries = Vec::from_iter(queue.entries.into_iter().map(|(_, entry)| entry));
            parts.extend(entries.iter().enumerate().filter_map(|(entry_index, entry)| {
                Some(QueuedPart { attempt: entry.find_voting_attempt()?, queue_index, entry_index })
            }));
            let evaluator = QueueEvaluator::new(queue.state);
            cursors.push(QueueCursor { key, entries, evaluator, passed_count: 0 });
        }
        parts.sort_unstable();
        (Self { cursors, effects: Store::default() }, parts)
    }

    fn get_entry(&self, part: &QueuedPart) -> &QueueEntry {
        &self.cursors[part.queue_index].entries[part.entry_index]
    }

    pub fn get_key(&self, part: &QueuedPart) -> &Bytes {
        &self.cursors[part.queue_index].key
    }

    /// Returns whether an earlier attempt on the key of `part` was not passed.
    pub fn is_blocked(&self, part: &QueuedPart) -> bool {
        self.cursors[part.queue_index].passed_count != part.entry_index
    }

    /// Returns whether the entry after `part` is one without a vote, which [`Self::pass_attempt`] executes with it.
    pub fn has_follower(&self, part: &QueuedPart) -> bool {
        let next_entry = self.cursors[part.queue_index].entries.get(part.entry_index + 1);
        next_entry.is_some_and(|entry| entry.find_voting_attempt().is_none())
    }

    pub fn find_logged_outcome(&self, part: &QueuedPart) -> Option<AttemptOutcome> {
        self.get_entry(part).outcome
    }

    /// Returns what `part` would add to [`Store::get_part_checksum`] if it were applied.
    pub fn compute_checksum_term(&self, part: &QueuedPart) -> u64 {
        let other_keys = self.get_entry(part).find_encoded_keys().unwrap_or_default();
        other_keys.compute_checksum_term(self.get_key(part), part.attempt)
    }

    /// Returns the keys of the attempt whose part is in no queue.
    pub fn list_absent_keys(&self, parts: &[QueuedPart]) -> Vec<Bytes> {
        let header = self.get_entry(&parts[0]).find_part_header().expect("a part has a header");
        let mut keys = header.other_keys;
        keys.retain(|key| parts.iter().all(|part| self.get_key(part) != key));
        keys
    }

    /// Returns the vote of `part`, unless it is blocked.
    pub fn find_vote(&self, part: &QueuedPart) -> Option<Vote> {
        let evaluator = &self.cursors[part.queue_index].evaluator;
        (!self.is_blocked(part)).then(|| {
            evaluator.evaluate_entry(self.get_entry(part), &|_| AttemptKnowledge::Undecided).vote
        })?
    }

    /// Returns the outcome that a part has logged, or that the votes determine.
    pub fn find_outcome(
        &self,
        parts: &[QueuedPart],
        has_absent_part: bool,
    ) -> Option<AttemptOutcome> {
        parts.iter().find_map(|part| self.find_logged_outcome(part)).or_else(|| {
            let votes = parts
                .iter()
                .map(|part| self.find_vote(part))
                .chain(has_absent_part.then_some(None));
            AttemptKnowledge::from_votes(votes).find_outcome()
        })
    }

    /// Executes each of `parts` that is not blocked with `outcome`, and then its key's entries up to the next vote.
    pub fn pass_attempt(&mut self, parts: &[QueuedPart], outcome: AttemptOutcome) {
        for part in parts {
            if self.is_blocked(part) {
                continue;
            }
            let QueueCursor { key, entries, evaluator, passed_count } =
                &mut self.cursors[part.queue_index];
            let followers = entries[part.entry_index + 1..].iter();
            let followers = followers.take_while(|entry| entry.find_voting_attempt().is_none());
            for entry in std::iter::once(&entries[part.entry_index]).chain(followers) {
                let evaluation =
                    evaluator.evaluate_entry(entry, &|_| AttemptKnowledge::Decided(outcome));
                evaluator.pass_entry(&evaluation);
                self.effects.store_evaluation(
                    key,
                    entry,
                    &evaluation,
                    0,
                    &mut crate::DiscardingSink,
                );
                *passed_count += 1;
            }
        }
    }

    pub fn into_effects(self) -> Store {
        self.effects
    }
}
