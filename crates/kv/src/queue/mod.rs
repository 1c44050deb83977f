//! The queue of a key: the commands that wait for the outcome of a transaction.
//!
//! A queue starts with a part that votes. While it exists, every write, batch and resolve on its key joins it. Entries
//! leave it only at a logged [`Settle`](crate::Settle), so a key's state stays a function of that key's own commands.
//!
//! Evaluation is pure. A store drains with the logged outcomes alone. A replica's view and a snapshot evaluate a copy with
//! the votes that they know, and so find the same results earlier.

mod bounds;
mod evaluator;
mod id_positions;
mod sizes;
mod view;
mod votes;

use std::cmp::Ordering;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

use crate::key_state::KeyState;
use crate::payload::{PartView, PayloadView};
use crate::{
    Attempt, AttemptOutcome, CommandTime, EncodedKeys, KeyHash, ReadResult, WriteResult,
    prefetch_value,
};
pub use evaluator::{EntryEvaluation, QueueEvaluator};
pub(crate) use sizes::EntrySizes;
pub use view::{QueueView, ViewEntry, ViewPosition};
pub use votes::{AttemptKnowledge, AttemptStatus, Vote};

/// The count of entries between the one that a drain evaluates and the one that it prefetches.
pub(crate) const PREFETCH_DISTANCE: usize = 3;

/// A key of a hash table. Comparing a short one reads no further cache line.
pub type InlineKey = SmallVec<[u8; 40]>;

/// The position of an entry among all that its key ever queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryNumber {
    /// The attempt of the entry, or else of the last part before it.
    pub attempt: Attempt,
    /// The distance from that part.
    pub offset: u32,
}

impl From<Attempt> for EntryNumber {
    fn from(attempt: Attempt) -> Self {
        Self { attempt, offset: 0 }
    }
}

/// The content of a request record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredResult {
    pub fingerprint: u64,
    pub result: WriteResult,
}

/// What the store said about a request ID at an entry's log position. At the drain, replicas would differ in which
/// expired records they still hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum IdState {
    Fresh,
    Stored(Box<StoredResult>),
    Expired,
}

/// An encoded request ID. A generated one needs no allocation.
pub(crate) type IdBytes = SmallVec<[u8; 24]>;

/// One request ID of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct QueuedId {
    /// The binary form, with a UUID in lower case.
    pub id: IdBytes,
    pub time: CommandTime,
    pub state: IdState,
}

/// A command in the queue of its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedEntry")]
pub struct QueueEntry {
    pub(crate) outcome: Option<AttemptOutcome>,
    /// One for each item of [`PayloadView::list_recorded_ids`].
    pub(crate) ids: SmallVec<[QueuedId; 1]>,
    /// It is the entry's only allocation, which the store and the view share.
    #[serde(serialize_with = "serialize_payload")]
    pub(crate) payload: Arc<[u8]>,
    #[serde(skip)]
    pub(crate) sizes: EntrySizes,
}

/// The serialized fields of a [`QueueEntry`].
#[derive(Deserialize)]
struct EncodedEntry {
    outcome: Option<AttemptOutcome>,
    ids: SmallVec<[QueuedId; 1]>,
    payload: Bytes,
}

impl From<EncodedEntry> for QueueEntry {
    fn from(EncodedEntry { outcome, ids, payload }: EncodedEntry) -> Self {
        let sizes =
            PayloadView::decode(&payload).map(|view| EntrySizes::from_payload(&view, &payload));
        Self { outcome, ids, payload: payload[..].into(), sizes: sizes.unwrap_or_default() }
    }
}

fn serialize_payload<S: Serializer>(payload: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(payload)
}

/// What a replica needs to send the vote and the results of a part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartHeader<Keys = Vec<Bytes>> {
    /// The attempt, which names the origin.
    pub attempt: Attempt,
    /// The keys of the other parts.
    pub other_keys: Keys,
    /// Whether the origin waits for the results of the operations.
    pub returns_values: bool,
    /// Whether the part has no vote and no outcome.
    pub is_read_part: bool,
}

impl<'a> PartHeader<EncodedKeys<'a>> {
    pub(crate) fn from_part(part: &PartView<'a>) -> Option<Self> {
        Some(Self {
            attempt: part.attempt?,
            other_keys: part.other_keys,
            returns_values: part.returns_values,
            is_read_part: part.id.is_none(),
        })
    }

    pub(crate) fn copy_keys(self) -> PartHeader {
        let Self { attempt, other_keys, returns_values, is_read_part } = self;
        let other_keys = other_keys.copy_keys();
        PartHeader { attempt, other_keys, returns_values, is_read_part }
    }
}

impl QueueEntry {
    /// Returns the outcome that a `Settle` has given to this part.
    pub fn get_logged_outcome(&self) -> Option<AttemptOutcome> {
        self.outcome
    }

    /// Starts to load the command into the cache.
    #[inline]
    pub fn prefetch_payload(&self) {
        prefetch_value(&*self.payload);
    }

    /// Gives each fresh request ID the record that `find_result` returns for it.
    fn adopt_stored_results<'a>(
        &mut self,
        find_result: impl Fn(&[u8]) -> Option<&'a StoredResult>,
    ) {
        for QueuedId { id, state, .. } in &mut self.ids {
            if let Some(stored) = find_result(id).filter(|_| *state == IdState::Fresh) {
                *state = IdState::Stored(Box::new(stored.clone()));
            }
        }
    }

    fn iter_id_hashes(&self) -> impl Iterator<Item = KeyHash> {
        self.ids.iter().map(|queued| KeyHash::from_key(&queued.id[..]))
    }

    /// Returns the attempt, if this is a part that votes.
    pub(crate) fn find_voting_attempt(&self) -> Option<Attempt> {
        PartView::decode_queued_header(&self.payload)?.0.find_voting_attempt()
    }

    /// Returns the part, if it votes and the store had no record of its request ID.
    #[inline]
    fn find_fresh_part(&self) -> Option<PartView<'_>> {
        let [QueuedId { state: IdState::Fresh, .. }] = self.ids[..] else { return None };
        let (header, operations) = PartView::decode_queued_header(&self.payload)?;
        header.attempt.and_then(|_| header.read_operations(operations))
    }

    /// Returns the keys of the other parts, if this is a part.
    pub(crate) fn find_encoded_keys(&self) -> Option<EncodedKeys<'_>> {
        Some(PartView::decode_queued_header(&self.payload)?.0.other_keys)
    }

    /// Returns the header, if this is a part with an attempt.
    pub fn find_part_header(&self) -> Option<PartHeader> {
        self.borrow_part_header().map(PartHeader::copy_keys)
    }

    /// Like [`Self::find_part_header`], without a copy of the keys.
    pub fn borrow_part_header(&self) -> Option<PartHeader<EncodedKeys<'_>>> {
        PartHeader::from_part(&PartView::decode_queued_header(&self.payload)?.0)
    }
}

/// The outcome of a drained part, which its key keeps until no other key can ask for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetainedOutcome {
    /// `Applied` or `Aborted`.
    pub outcome: AttemptOutcome,
    /// The keys of the other parts.
    pub other_keys: Vec<Bytes>,
}

/// The entries that have left the front of a queue.
#[derive(Clone, Debug)]
pub struct DrainedEntries {
    /// For each, its vote and the key's version after it. A view must have found the same.
    pub summaries: SmallVec<[(Option<Vote>, u64); 1]>,
    /// The state of the key after the last one.
    pub state: ReadResult,
}

/// Attempts, each with its outcome.
pub type AttemptOutcomes = SmallVec<[(Attempt, AttemptOutcome); 1]>;

/// A change of a key's queue. The events of a key are enough to maintain a copy of its [`KeyQueue`].
#[derive(Clone, Debug)]
pub enum QueueEvent {
    /// A command has joined the queue.
    Joined {
        /// Its position, which is the last.
        number: EntryNumber,
        /// The command.
        entry: QueueEntry,
        /// The state of the key, if the queue was empty.
        initial_state: Option<ReadResult>,
    },
    /// A part was at or below the key's timestamp, or has reserved too little. It has no effect, and votes void.
    Rejected {
        /// The part.
        header: PartHeader,
        /// The attempt that a retry must exceed.
        key_timestamp: Attempt,
        /// The size that a retry must reserve, if the part has reserved less.
        required_bytes: Option<usize>,
    },
    /// These queued parts have got their outcomes.
    OutcomesLogged(AttemptOutcomes),
    /// [`KeyQueue::drain_entries`] has removed these entries.
    Drained(DrainedEntries),
    /// The retained outcomes of these attempts, which are in ascending order, have been removed if they existed.
    Forgotten(SmallVec<[Attempt; 1]>),
    /// A read part has found no queue, and has executed at once.
    ReadExecuted(Attempt, WriteResult),
}

/// A copy of the queue of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyQueue {
    /// The state of the key before the first entry.
    pub state: ReadResult,
    /// The entries, in ascending order.
    pub entries: Vec<(EntryNumber, QueueEntry)>,
}

/// Evaluates each entry of `queue`, in order, with what `get_knowledge` returns for its attempt.
pub fn evaluate_queue(
    queue: &KeyQueue,
    get_knowledge: impl Fn(Attempt) -> AttemptKnowledge,
) -> impl Iterator<Item = EntryEvaluation> {
    let mut evaluator = QueueEvaluator::new(queue.state.clone());
    queue.entries.iter().map(move |(_, entry)| {
        let evaluation = evaluator.evaluate_entry(entry, &get_knowledge);
        evaluator.pass_entry(&evaluation);
        evaluation
    })
}

/// Returns the index of the part of `attempt` among `count` entries. It tries `likely_index` first, which reads the least memory.
fn find_part_index(
    attempt: Attempt,
    likely_index: usize,
    count: usize,
    get_number: impl Fn(usize) -> EntryNumber,
) -> Option<usize> {
    let (number, mut indexes, mut index) = (EntryNumber::from(attempt), 0..count, likely_index);
    while !indexes.is_empty() {
        if !indexes.contains(&index) {
            index = indexes.start.midpoint(indexes.end);
        }
        match get_number(index).cmp(&number) {
            Ordering::Less => indexes.start = index + 1,
            Ordering::Equal => return Some(index),
            Ordering::Greater => indexes.end = index,
        }
    }
    None
}

/// Receives the entries of a drain.
pub(crate) trait DrainVisitor {
    fn visit_evaluation(
        &mut self,
        number: EntryNumber,
        entry: &QueueEntry,
        evaluation: &EntryEvaluation,
    );

    /// Applies a voting part with its outcome to `state`, and returns its vote. Its request ID is fresh, and no other entry
    /// has it. After `None`, the entry goes to [`Self::visit_evaluation`], which takes several allocations.
    fn execute_fresh_part(
        &mut self,
        _number: EntryNumber,
        _entry: &QueueEntry,
        _part: (&PartView, AttemptOutcome),
        _state: &mut KeyState,
    ) -> Option<Vote> {
        None
    }
}

impl<Visit: FnMut(EntryNumber, &QueueEntry, &EntryEvaluation)> DrainVisitor for Visit {
    fn visit_evaluation(
        &mut self,
        number: EntryNumber,
        entry: &QueueEntry,
        evaluation: &EntryEvaluation,
    ) {
        self(number, entry, evaluation);
    }
}

impl KeyQueue {
    /// Gives `outcomes` to the queued parts that have none, and returns those that it has used.
    pub fn set_logged_outcomes(
        &mut self,
        outcomes: &[(Attempt, AttemptOutcome)],
    ) -> AttemptOutcomes {
        let (mut logged, mut next_index) = (SmallVec::new(), 0);
        for &(attempt, outcome) in outcomes {
            let get_number = |index: usize| self.entries[index].0;
            let Some(index) = find_part_index(attempt, next_index, self.entries.len(), get_number)
            else {
                continue;
            };
            let entry = &mut self.entries[index].1;
            // A void that follows from `Unclear` may come after the true outcome.
            if entry.outcome.is_none() {
                entry.outcome = Some(outcome);
                logged.push((attempt, outcome));
            }
            next_index = index + 1;
        }
        logged
    }

    /// Removes the entries before the first voting part without a logged outcome, applies them to `state`, and gives each
    /// to `visit`. The remaining entries get the results that those have stored under their request IDs.
    pub fn drain_entries(
        &mut self,
        visit: impl FnMut(EntryNumber, &QueueEntry, &EntryEvaluation),
    ) -> DrainedEntries {
        let drained = self.drain_into(&mut { visit });
        self.state = drained.state.clone();
        drained
    }

    /// Like [`Self::drain_entries`], but it moves `state` to the result. The first clone of a value would allocate.
    pub(crate) fn drain_into(&mut self, visitor: &mut impl DrainVisitor) -> DrainedEntries {
        let state = std::mem::replace(&mut self.state, ReadResult::new(None, 0));
        let (mut state, mut summaries) = (KeyState::from(state), SmallVec::new());
        let mut evaluator = QueueEvaluator::from_position(None, None);
        let shared_hashes = self.find_shared_id_hashes();
        let shares_id = |entry: &QueueEntry| {
            !shared_hashes.is_empty()
                && entry.iter_id_hashes().any(|hash| shared_hashes.contains(&hash))
        };
        for (index, (number, entry)) in self.entries.iter().enumerate() {
            if let Some((_, later)) = self.entries.get(index + PREFETCH_DISTANCE) {
                later.prefetch_payload();
            }
            let is_shared = shares_id(entry);
            if !is_shared && let Some(part) = entry.find_fresh_part() {
                let Some(outcome) = entry.outcome else { break };
                if let Some(vote) =
                    visitor.execute_fresh_part(*number, entry, (&part, outcome), &mut state)
                {
                    summaries.push((Some(vote), state.version));
                    continue;
                }
            }
            evaluator.resume_at(Some(state.clone().into()), None);
            let evaluation = evaluator.evaluate_entry(entry, &|_| AttemptKnowledge::Undecided);
            let Some(state_after) =
                evaluation.state_after.as_ref().filter(|_| !evaluation.awaits_outcome)
            else {
                break;
            };
            state = state_after.into();
            summaries.push((evaluation.vote, state.version));
            visitor.visit_evaluation(*number, entry, &evaluation);
            if is_shared {
                evaluator.record_id_uses(&evaluation);
            }
        }
        self.entries.drain(..summaries.len());
        for (_, entry) in self.entries.iter_mut().filter(|(_, entry)| shares_id(entry)) {
            // The request record of a drained entry can expire before the next drain.
            entry.adopt_stored_results(|id| evaluator.find_stored_result(id));
        }
        DrainedEntries { summaries, state: state.into() }
    }

    /// Returns the hashes of the request IDs that occur more than once. Only their uses can affect another entry.
    fn find_shared_id_hashes(&self) -> FxHashSet<KeyHash> {
        if self.entries.len() < 2 {
            return FxHashSet::default();
        }
        let mut seen = FxHashSet::with_capacity_and_hasher(self.entries.len(), Default::default());
        let hashes = self.entries.iter().flat_map(|(_, entry)| entry.iter_id_hashes());
        hashes.filter(|&hash| !seen.insert(hash)).collect()
    }
}
