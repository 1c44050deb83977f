//! A copy of one key's queue that is evaluated incrementally, as entries join and knowledge grows.
//!
//! Each entry keeps its latest evaluation. The next one needs only that of its predecessor, and those of the earlier
//! entries with one of its request IDs, so a step takes constant time and a drain repeats no work.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::bounds::find_early_vote;
use super::{
    AttemptKnowledge, DrainedEntry, EntryEvaluation, EntryNumber, QueueEntry, QueueEvaluator, Vote,
};
use crate::payload::PayloadView;
use crate::{Attempt, AttemptOutcome, ReadResult};

/// The evaluations beyond the cursor that each new entry or fact permits to repeat. It keeps the total cost linear.
const REPETITIONS_PER_INPUT: usize = 4;

/// The count of entries that have joined a view before one.
pub type ViewPosition = usize;

/// One entry of a [`QueueView`].
#[derive(Debug)]
pub struct ViewEntry<Data> {
    /// Its number in the store.
    pub number: EntryNumber,
    /// The entry.
    pub entry: QueueEntry,
    /// The latest evaluation. Whatever it reports is final.
    pub evaluation: EntryEvaluation,
    /// What is known about the attempt, if this is a part that votes.
    pub knowledge: AttemptKnowledge,
    /// The state that the view's owner keeps per entry.
    pub data: Data,
    /// Whether another entry of the view has had one of its request IDs.
    shares_id: bool,
}

/// A queue with the evaluations of its entries. It must get every [`QueueEvent`](super::QueueEvent) of its key, in order.
#[derive(Debug)]
pub struct QueueView<Data> {
    /// The state of the key before the first entry.
    state: ReadResult,
    entries: VecDeque<ViewEntry<Data>>,
    start: ViewPosition,
    /// The first entry after which the state is unknown.
    cursor: ViewPosition,
    /// Whether the entry at the cursor may have a new evaluation.
    is_cursor_stale: bool,
    /// The first entry without an evaluation.
    evaluated_end: ViewPosition,
    /// The position after the last part that could not vote at its latest evaluation.
    unvoted_end: ViewPosition,
    /// Whether the bounds beyond the cursor may have narrowed since the latest pass over them began.
    are_bounds_stale: bool,
    /// The next entry of that pass, until it ends.
    pass_position: Option<ViewPosition>,
    repetition_budget: usize,
    /// The entries with a request ID of a drained one. The store decides about that ID now, so they may use it differently.
    outdated_positions: BTreeSet<ViewPosition>,
    /// The positions of the entries with each hash of a request ID, in ascending order.
    id_positions: FxHashMap<u64, SmallVec<[ViewPosition; 2]>>,
}

impl<Data> QueueView<Data> {
    /// Returns an empty view of a key that has `state`.
    pub fn new(state: ReadResult) -> Self {
        Self {
            state,
            entries: VecDeque::with_capacity(1),
            start: 0,
            cursor: 0,
            is_cursor_stale: false,
            evaluated_end: 0,
            unvoted_end: 0,
            are_bounds_stale: false,
            pass_position: None,
            repetition_budget: 0,
            outdated_positions: BTreeSet::new(),
            id_positions: FxHashMap::default(),
        }
    }

    /// Returns the positions of all entries.
    pub fn get_positions(&self) -> std::ops::Range<ViewPosition> {
        self.start..self.start + self.entries.len()
    }

    /// Returns the position of the first entry after which the state of the key is unknown.
    pub fn get_cursor(&self) -> ViewPosition {
        self.cursor
    }

    /// Returns the state of the key before the cursor.
    pub fn get_cursor_state(&self) -> &ReadResult {
        let last = self.cursor.checked_sub(self.start + 1).map(|index| &self.entries[index]);
        last.and_then(|entry| entry.evaluation.state_after.as_ref()).unwrap_or(&self.state)
    }

    /// Returns the deadline at the cursor, unless the key has it before the first entry too.
    pub fn find_undrained_deadline(&self) -> Option<crate::Deadline> {
        let lifetime = self.get_cursor_state().lifetime;
        lifetime.find_deadline().filter(|_| lifetime != self.state.lifetime)
    }

    /// Returns the entry at `position`, which must be in the view.
    pub fn get_entry(&self, position: ViewPosition) -> &ViewEntry<Data> {
        &self.entries[position - self.start]
    }

    /// Returns the owner's data of the entry at `position`, which must be in the view.
    pub fn get_data_mut(&mut self, position: ViewPosition) -> &mut Data {
        &mut self.get_entry_mut(position).data
    }

    fn get_entry_mut(&mut self, position: ViewPosition) -> &mut ViewEntry<Data> {
        &mut self.entries[position - self.start]
    }

    /// Returns the position of the part of `attempt`.
    pub fn find_position(&self, attempt: Attempt) -> Option<ViewPosition> {
        let index = self.entries.binary_search_by_key(&attempt.into(), |entry| entry.number);
        Some(self.start + index.ok()?)
    }

    /// Appends an entry, and returns its position.
    pub fn push_entry(
        &mut self,
        number: EntryNumber,
        entry: QueueEntry,
        data: Data,
    ) -> ViewPosition {
        let (position, mut shares_id) = (self.get_positions().end, false);
        for queued in entry.ids.iter() {
            let positions = self.id_positions.entry(xxh3_64(&queued.id)).or_default();
            match positions.last() {
                Some(&last) if last == position => continue,
                Some(&last) => {
                    (shares_id, self.entries[last - self.start].shares_id) = (true, true);
                }
                None => {}
            }
            positions.push(position);
        }
        let knowledge = entry.outcome.map(AttemptKnowledge::Decided).unwrap_or_default();
        let evaluation = EntryEvaluation::default();
        self.entries.push_back(ViewEntry { number, entry, evaluation, knowledge, data, shares_id });
        self.is_cursor_stale |= position == self.cursor;
        self.add_repetition_budget(REPETITIONS_PER_INPUT);
        position
    }

    /// Takes the present `knowledge` about the part at `position`. Returns whether that is new.
    pub fn set_knowledge(&mut self, position: ViewPosition, knowledge: AttemptKnowledge) -> bool {
        let entry = self.get_entry_mut(position);
        if knowledge == entry.knowledge || entry.knowledge.find_outcome().is_some() {
            return false;
        }
        entry.knowledge = knowledge;
        // An entry behind the cursor decides whether the request ID of a later one is fresh.
        self.is_cursor_stale |= position <= self.cursor;
        self.are_bounds_stale = true;
        self.add_repetition_budget(REPETITIONS_PER_INPUT);
        true
    }

    /// Repeats one item of a [`QueueEvent::OutcomesLogged`](super::QueueEvent::OutcomesLogged).
    ///
    /// # Panics
    ///
    /// If the votes have given another outcome.
    pub fn set_logged_outcome(&mut self, position: ViewPosition, outcome: AttemptOutcome) {
        self.set_knowledge(position, AttemptKnowledge::Decided(outcome));
        let ViewEntry { number, entry, knowledge, .. } = self.get_entry_mut(position);
        assert_eq!(knowledge.find_outcome(), Some(outcome), "{number:?} logs another outcome");
        entry.outcome = Some(outcome);
    }

    /// Permits `count` more repeated evaluations beyond the cursor.
    pub fn add_repetition_budget(&mut self, count: usize) {
        self.repetition_budget =
            (self.repetition_budget + count).min(REPETITIONS_PER_INPUT * self.entries.len());
    }

    /// Evaluates one entry about which more may be known, and returns its position. Returns `None` once the view is current.
    pub fn evaluate_next_entry(&mut self) -> Option<ViewPosition> {
        let position = self.select_next_entry()?;
        let evaluation = self.compute_evaluation(position);
        if position == self.cursor {
            self.is_cursor_stale = evaluation.state_after.is_some();
            self.cursor += usize::from(self.is_cursor_stale);
            self.are_bounds_stale |= position < self.evaluated_end;
        }
        if evaluation.awaits_outcome && evaluation.vote.is_none() {
            self.unvoted_end = self.unvoted_end.max(position + 1);
        }
        self.evaluated_end = self.evaluated_end.max(position + 1);
        self.get_entry_mut(position).evaluation = evaluation;
        Some(position)
    }

    fn select_next_entry(&mut self) -> Option<ViewPosition> {
        if let Some(position) = self.outdated_positions.pop_first() {
            return Some(position);
        }
        let end = self.get_positions().end;
        if self.is_cursor_stale && self.cursor < end {
            return Some(self.cursor);
        }
        if self.evaluated_end < end {
            return Some(self.evaluated_end);
        }
        let first = self.cursor + 1;
        self.pass_position =
            self.pass_position.map(|next| next.max(first)).filter(|&next| next < end);
        if self.pass_position.is_none() && self.are_bounds_stale && first < self.unvoted_end {
            // The pass finds the parts that still cannot vote.
            (self.pass_position, self.unvoted_end, self.are_bounds_stale) = (Some(first), 0, false);
        }
        let position = self.pass_position?;
        self.repetition_budget = self.repetition_budget.checked_sub(1)?;
        self.pass_position = Some(position + 1);
        Some(position)
    }

    /// Returns the other entries that may have a request ID of `entry`, in ascending order.
    fn list_id_positions(&self, entry: &QueueEntry) -> Vec<ViewPosition> {
        let lists = entry.ids.iter().filter_map(|id| self.id_positions.get(&xxh3_64(&id.id)));
        let mut positions: Vec<_> = lists.flatten().copied().collect();
        positions.sort_unstable();
        positions.dedup();
        positions
    }

    /// Returns the evaluator before the entry at `position`, without the request IDs of earlier entries.
    fn create_evaluator(&self, position: ViewPosition) -> QueueEvaluator {
        match position == self.start {
            true => QueueEvaluator::new(self.state.clone()),
            false => QueueEvaluator::resume_after(&self.get_entry(position - 1).evaluation),
        }
    }

    fn compute_evaluation(&self, position: ViewPosition) -> EntryEvaluation {
        let ViewEntry { entry, knowledge, shares_id, .. } = self.get_entry(position);
        let mut evaluator = self.create_evaluator(position);
        if !shares_id {
            return evaluator.evaluate_entry(entry, &|_| *knowledge);
        }
        for earlier in self.list_id_positions(entry).into_iter().filter(|&other| other < position) {
            evaluator.record_id_uses(&self.get_entry(earlier).evaluation);
        }
        evaluator.evaluate_entry(entry, &|attempt| {
            self.get_entry(self.find_position(attempt).expect("the part is in the view")).knowledge
        })
    }

    /// Returns the index of the operation for which the part at `position` votes no beyond the cursor.
    pub fn find_failed_operation(&self, position: ViewPosition) -> Option<usize> {
        let payload = PayloadView::decode(&self.get_entry(position).entry.payload)?;
        let PayloadView::Part(part) = payload else { return None };
        let bounds = self.create_evaluator(position).get_bounds();
        (0..part.operations.len())
            .find(|&last| find_early_vote(&part.operations[..=last], bounds) == Some(Vote::No))
    }

    /// Removes the first entry, which the store has `drained`. The view must be current.
    ///
    /// # Panics
    ///
    /// If the view has reported anything else about that entry.
    pub fn pop_entry(&mut self, drained: &DrainedEntry) -> ViewEntry<Data> {
        let (DrainedEntry { number, evaluation: expected, .. }, position) = (drained, self.start);
        let entry = self.entries.pop_front().expect("the view has each drained entry");
        let actual = &entry.evaluation;
        assert!(
            entry.number == *number
                && (actual.vote, &actual.state_after) == (expected.vote, &expected.state_after)
                && (actual.outcome == expected.outcome || actual.awaits_outcome),
            "the view of {:?} has {actual:?}, and the drain of {number:?} has {expected:?}",
            entry.number
        );
        self.state = expected.state_after.clone().expect("a drained entry has a state");
        self.start += 1;
        for queued in entry.entry.ids.iter() {
            let hash = xxh3_64(&queued.id);
            if let Some(mut positions) = self.id_positions.remove(&hash) {
                positions.retain(|other| *other != position);
                self.id_positions.extend((!positions.is_empty()).then_some((hash, positions)));
            }
        }
        if entry.shares_id {
            self.store_results(drained);
            self.outdated_positions.remove(&position);
            self.outdated_positions.extend(self.list_id_positions(&entry.entry));
            (self.is_cursor_stale, self.are_bounds_stale) = (true, true);
        }
        entry
    }

    /// Gives the results of `drained` to the later entries with its request IDs, as the store does.
    fn store_results(&mut self, drained: &DrainedEntry) {
        for (index, stored) in drained.evaluation.iter_records() {
            let id = &drained.entry.ids[index].id;
            for &position in self.id_positions.get(&xxh3_64(id)).into_iter().flatten() {
                let entry = &mut self.entries[position - self.start].entry;
                entry.adopt_stored_results(|other| (other == id).then_some(stored));
            }
        }
    }
}
