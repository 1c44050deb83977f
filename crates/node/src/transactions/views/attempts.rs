//! What this node has heard about each attempt, for all its views together.
//!
//! A view holds an attempt until the outcome is known, and a coordinator's view until it is forgotten. Votes arrive within
//! milliseconds, so most states reuse memory that is still in the cache.

use epochkv_kv::{Attempt, AttemptKnowledge, AttemptOutcome, KeyHash, SlabMap, ViewPosition, Vote};
use smallvec::SmallVec;

use super::ViewId;

/// How long the votes of an attempt stay while no view has a part of it.
const UNUSED_LIFETIME_US: u64 = 2_000_000;
const SWEEP_INTERVAL_US: u64 = 1_000_000;
/// The most states that are prefetched together.
pub(super) const STATE_GROUP_SIZE: usize = 64;

/// A set of the parts of one attempt, by index.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PartSet(u128);

const _: () = assert!(epochkv_kv::MAX_TRANSACTION_OPERATION_COUNT <= u128::BITS as usize);

impl PartSet {
    /// It ignores an `index` that no part has.
    pub fn insert(&mut self, index: u8) {
        self.0 |= 1u128.checked_shl(index.into()).unwrap_or(0);
    }

    pub fn contains(self, index: u8) -> bool {
        self.0.checked_shr(index.into()).is_some_and(|bits| bits & 1 == 1)
    }

    /// Iterates over the indexes below `part_count` that it lacks, except `own_index`.
    pub fn iter_missing(self, part_count: u8, own_index: u8) -> impl Iterator<Item = u8> {
        (0..part_count).filter(move |&index| index != own_index && !self.contains(index))
    }
}

/// A view with a part of an attempt.
#[derive(Clone, Copy, Debug)]
pub(super) struct Holder {
    pub view: ViewId,
    /// The position of the part, until the view knows the outcome.
    pub position: Option<ViewPosition>,
    pub is_coordinator: bool,
}

impl Holder {
    pub fn coordinates_undecided_part(&self) -> bool {
        self.is_coordinator && self.position.is_some()
    }
}

#[derive(Debug, Default)]
pub(super) struct AttemptState {
    /// The parts that have voted yes or no.
    pub voted_parts: PartSet,
    failed_parts: PartSet,
    /// The parts whose keys can no longer ask for the outcome.
    pub settled_parts: PartSet,
    /// 0 until a view has had a part.
    part_count: u8,
    /// From a void vote, or from the log of any key.
    outcome: Option<AttemptOutcome>,
    /// A key has answered that the attempt is void or forgotten.
    pub is_unclear: bool,
    pub holders: SmallVec<[Holder; 1]>,
    /// When a view of this node first had a part.
    pub executed_at_us: u64,
    /// The start of [`UNUSED_LIFETIME_US`].
    used_at_us: u64,
    pub next_inquiry_us: u64,
    /// The time of the last round of inquiries, or 0.
    pub inquired_at_us: u64,
    /// The rounds of inquiries so far.
    pub inquiry_count: u32,
}

impl AttemptState {
    pub fn record_vote(&mut self, part_index: u8, vote: Vote) {
        let earlier_vote = (self.voted_parts.contains(part_index))
            .then(|| if self.failed_parts.contains(part_index) { Vote::No } else { Vote::Yes });
        debug_assert_eq!(earlier_vote.unwrap_or(vote), vote, "part {part_index} has two votes");
        match vote {
            Vote::Void => return self.record_outcome(AttemptOutcome::Void),
            Vote::No => self.failed_parts.insert(part_index),
            Vote::Yes => {}
        }
        self.voted_parts.insert(part_index);
    }

    pub fn record_outcome(&mut self, outcome: AttemptOutcome) {
        debug_assert_eq!(
            self.get_knowledge().find_outcome().unwrap_or(outcome),
            outcome,
            "there are two outcomes"
        );
        self.outcome = Some(outcome);
    }

    /// Notes that the key of the part `part_index` has logged `outcome`.
    pub fn record_logged_outcome(&mut self, part_index: u8, outcome: AttemptOutcome) {
        self.record_outcome(outcome);
        self.settled_parts.insert(part_index);
    }

    pub fn get_knowledge(&self) -> AttemptKnowledge {
        let find_vote = |index| match self.failed_parts.contains(index) {
            true => Some(Vote::No),
            false => self.voted_parts.contains(index).then_some(Vote::Yes),
        };
        match self.outcome {
            Some(outcome) => AttemptKnowledge::Decided(outcome),
            None if self.part_count == 0 => AttemptKnowledge::Undecided,
            None => AttemptKnowledge::from_votes((0..self.part_count).map(find_vote)),
        }
    }

    /// Returns whether more may be known than a holder knows.
    pub fn has_news(&self) -> bool {
        let is_informative = self.outcome.is_some()
            || self.failed_parts.0 != 0
            || self.voted_parts.0.trailing_ones() >= self.part_count.into();
        is_informative && self.holders.iter().any(|holder| holder.position.is_some())
    }

    /// Notes that `holder` has one of `part_count` parts.
    pub fn add_holder(&mut self, holder: Holder, part_count: u8, now_us: u64) {
        if std::mem::replace(&mut self.part_count, part_count) == 0 {
            self.executed_at_us = now_us;
        }
        self.holders.push(holder);
    }
}

#[derive(Debug, Default)]
pub(super) struct AttemptTable {
    states: SlabMap<Attempt, AttemptState>,
    next_sweep_us: u64,
}

impl AttemptTable {
    pub fn get_count(&self) -> usize {
        self.states.get_count()
    }

    /// Loads the states of the first [`STATE_GROUP_SIZE`] `attempts` into the cache, with their cache misses overlapping.
    pub fn prefetch_states(&self, attempts: impl Iterator<Item = Attempt>) {
        let mut hashes = SmallVec::<[_; STATE_GROUP_SIZE]>::new();
        for attempt in attempts.take(STATE_GROUP_SIZE) {
            let hash = KeyHash::from_key(&attempt);
            self.states.prefetch_slot(hash);
            hashes.push(hash);
        }
        hashes.iter().for_each(|&hash| _ = self.states.prefetch_entry(hash));
    }

    pub fn find(&self, attempt: Attempt) -> Option<&AttemptState> {
        self.states.get(&attempt)
    }

    pub fn find_mut(&mut self, attempt: Attempt) -> Option<&mut AttemptState> {
        self.states.get_mut(&attempt)
    }

    /// Returns the state of `attempt`, of which a view has a part.
    pub fn get_mut(&mut self, attempt: Attempt) -> &mut AttemptState {
        self.find_mut(attempt).expect("an attempt stays while a view holds it")
    }

    pub fn get_or_insert(&mut self, attempt: Attempt, now_us: u64) -> &mut AttemptState {
        self.states.get_or_insert_with(&attempt, || {
            (attempt, AttemptState { used_at_us: now_us, ..Default::default() })
        })
    }

    /// Notes that all holders of `attempt` know its `outcome`.
    pub fn finish_voting(&mut self, attempt: Attempt, outcome: AttemptOutcome) {
        self.states.update_or_remove(&attempt, |state| {
            let had_holders = !state.holders.is_empty();
            state.holders.retain(|holder| holder.is_coordinator);
            state.holders.iter_mut().for_each(|holder| holder.position = None);
            // A void attempt is decided without the votes of this node's other parts, which may be yet to execute.
            !had_holders || !state.holders.is_empty() || outcome == AttemptOutcome::Void
        });
    }

    /// Notes that `view` has finished its part of `attempt`.
    pub fn remove_holder(&mut self, attempt: Attempt, view: ViewId) {
        self.states.update_or_remove(&attempt, |state| {
            state.holders.retain(|holder| holder.view != view);
            !state.holders.is_empty()
        });
    }

    /// Notes that `view` has ended with its epoch. The votes, or the `outcome` that it knew, stay for the view of the next one.
    pub fn keep_for_successor(
        &mut self,
        attempt: Attempt,
        outcome: Option<AttemptOutcome>,
        view: ViewId,
        now_us: u64,
    ) {
        let state = self.get_or_insert(attempt, now_us);
        state.holders.retain(|holder| holder.view != view);
        state.used_at_us = now_us;
        // Another holder must learn an outcome through `Views::update_attempt`.
        if state.holders.is_empty() {
            state.outcome = state.outcome.or(outcome);
        }
    }

    /// Runs at each tick.
    pub fn remove_unused(&mut self, now_us: u64) {
        if now_us < self.next_sweep_us {
            return;
        }
        self.next_sweep_us = now_us + SWEEP_INTERVAL_US;
        self.states.retain(|state| {
            !state.holders.is_empty() || now_us < state.used_at_us + UNUSED_LIFETIME_US
        });
    }
}
