//! The queue of a key: the commands that wait for the outcome of a transaction.
//!
//! A queue starts with a part that votes. While it exists, every write, batch and resolve on its key joins it. Entries
//! leave it only at a logged [`Settle`](crate::Settle), so a key's state stays a function of that key's own commands.
//!
//! Evaluation is pure. A store drains with the logged outcomes alone. A replica's view and a snapshot evaluate a copy with
//! the votes that they know, and so find the same results earlier.

mod bounds;
mod evaluator;
mod view;
mod votes;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::payload::{PartView, PayloadView};
use crate::{Attempt, AttemptOutcome, CommandTime, ReadResult, WriteResult};
pub use evaluator::{EntryEvaluation, QueueEvaluator};
pub use view::{QueueView, ViewEntry, ViewPosition};
pub use votes::{AttemptKnowledge, AttemptStatus, Vote};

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
    Stored(StoredResult),
    Expired,
}

/// One request ID of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct QueuedId {
    /// The binary form, with a UUID in lower case.
    pub id: Bytes,
    pub time: CommandTime,
    pub state: IdState,
}

/// A command in the queue of its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueEntry {
    pub(crate) outcome: Option<AttemptOutcome>,
    /// One for each item of [`PayloadView::list_recorded_ids`].
    pub(crate) ids: Arc<[QueuedId]>,
    pub(crate) payload: Bytes,
}

/// What a replica needs to send the vote and the results of a part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartHeader {
    /// The attempt, which names the origin.
    pub attempt: Attempt,
    /// The keys of the other parts.
    pub other_keys: Vec<Bytes>,
    /// Whether the origin waits for the results of the operations.
    pub returns_values: bool,
    /// Whether the part has no vote and no outcome.
    pub is_read_part: bool,
}

impl PartHeader {
    pub(crate) fn from_part(part: &PartView) -> Option<Self> {
        Some(Self {
            attempt: part.attempt?,
            other_keys: part.other_keys.iter().copied().map(Bytes::copy_from_slice).collect(),
            returns_values: part.returns_values,
            is_read_part: part.id.is_none(),
        })
    }
}

impl QueueEntry {
    /// Returns the outcome that a `Settle` has given to this part.
    pub fn get_logged_outcome(&self) -> Option<AttemptOutcome> {
        self.outcome
    }

    /// Gives each fresh request ID the record that `find_result` returns for it.
    fn adopt_stored_results<'a>(
        &mut self,
        find_result: impl Fn(&[u8]) -> Option<&'a StoredResult>,
    ) {
        for index in 0..self.ids.len() {
            let QueuedId { id, state, .. } = &self.ids[index];
            if let Some(stored) = find_result(id).filter(|_| *state == IdState::Fresh) {
                Arc::make_mut(&mut self.ids)[index].state = IdState::Stored(stored.clone());
            }
        }
    }

    /// Returns the attempt, if this is a part that votes.
    pub(crate) fn find_voting_attempt(&self) -> Option<Attempt> {
        let PayloadView::Part(part) = PayloadView::decode(&self.payload)? else { return None };
        part.find_voting_attempt()
    }

    /// Returns the header, if this is a part with an attempt.
    pub fn find_part_header(&self) -> Option<PartHeader> {
        let PayloadView::Part(part) = PayloadView::decode(&self.payload)? else { return None };
        PartHeader::from_part(&part)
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

/// An entry that has left its queue.
#[derive(Clone, Debug)]
pub struct DrainedEntry {
    /// Its former position.
    pub number: EntryNumber,
    /// The entry.
    pub entry: QueueEntry,
    /// Its final evaluation.
    pub evaluation: EntryEvaluation,
}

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
    /// A part was at or below the key's timestamp. It has no effect, and votes void.
    Rejected {
        /// The part.
        header: PartHeader,
        /// The attempt that a retry must exceed.
        key_timestamp: Attempt,
    },
    /// These queued parts have got their outcomes.
    OutcomesLogged(Vec<(Attempt, AttemptOutcome)>),
    /// [`KeyQueue::drain_entries`] has removed these entries, with only the logged outcomes.
    Drained(Vec<DrainedEntry>),
    /// The retained outcomes of these attempts, which are in ascending order, have been removed if they existed.
    Forgotten(Vec<Attempt>),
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

impl KeyQueue {
    /// Gives `outcome` to the part of `attempt`. Returns whether that is queued, and had none.
    pub fn set_logged_outcome(&mut self, attempt: Attempt, outcome: AttemptOutcome) -> bool {
        let index = self.entries.binary_search_by_key(&attempt.into(), |&(number, _)| number);
        let entry = index.ok().map(|index| &mut self.entries[index].1);
        // A void that follows from `Unclear` may come after the true outcome.
        entry
            .filter(|entry| entry.outcome.is_none())
            .map(|entry| entry.outcome = Some(outcome))
            .is_some()
    }

    /// Removes the entries before the first voting part whose outcome is neither logged nor known, and applies them to
    /// `state`. The remaining entries get the results that those have stored under their request IDs.
    pub fn drain_entries(
        &mut self,
        get_knowledge: impl Fn(Attempt) -> AttemptKnowledge,
    ) -> Vec<DrainedEntry> {
        let logged_count = self.entries.iter().filter(|(_, entry)| entry.outcome.is_some()).count();
        let (mut evaluator, mut drained) =
            (QueueEvaluator::new(self.state.clone()), Vec::with_capacity(logged_count));
        for (number, entry) in &self.entries {
            let evaluation = evaluator.evaluate_entry(entry, &get_knowledge);
            if evaluation.state_after.is_none() || evaluation.awaits_outcome {
                break;
            }
            if drained.len() + 1 < self.entries.len() {
                evaluator.pass_entry(&evaluation);
            }
            drained.push(DrainedEntry { number: *number, entry: entry.clone(), evaluation });
        }
        let Some(last) = drained.last() else { return drained };
        self.state = last.evaluation.state_after.clone().expect("a drained entry has a state");
        self.entries.drain(..drained.len());
        for (_, entry) in &mut self.entries {
            // The request record of a drained entry can expire before the next drain.
            entry.adopt_stored_results(|id| evaluator.find_stored_result(id));
        }
        drained
    }
}
