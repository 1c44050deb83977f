//! One replica of one key, with its view. Every replica acts as a coordinator, as stale coordinators can.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use bytes::Bytes;
use epochkv_kv::*;

use super::LogItem;
use crate::model::RecordingSink;

/// An item with its horizon. No later item has a horizon below `floor_s`.
#[derive(Clone, Debug)]
pub struct LogEntry {
    pub item: LogItem,
    pub horizon_s: u32,
    pub floor_s: u32,
}

/// The log of a key, and what any replica has ever reported about each index of it.
#[derive(Default)]
pub struct KeyLog {
    pub entries: Vec<LogEntry>,
    pub votes: BTreeMap<usize, Vote>,
    pub outcomes: BTreeMap<usize, CommandOutcome>,
    pub states: BTreeMap<usize, ReadResult>,
    pub early_vote_count: u64,
    digests: BTreeMap<usize, u128>,
    indexes: BTreeMap<EntryNumber, usize>,
}

#[track_caller]
fn record_fact<K: Ord + Copy + Debug, V: Clone + Debug + PartialEq>(
    facts: &mut BTreeMap<K, V>,
    index: K,
    value: Option<V>,
) {
    if let Some(value) = value {
        assert_eq!(
            *facts.entry(index).or_insert_with(|| value.clone()),
            value,
            "two reports about {index:?} differ"
        );
    }
}

impl KeyLog {
    fn record_evaluation(&mut self, number: EntryNumber, evaluation: &EntryEvaluation) {
        let index = self.indexes[&number];
        record_fact(&mut self.votes, index, evaluation.vote);
        record_fact(&mut self.outcomes, index, evaluation.outcome.clone());
        record_fact(&mut self.states, index, evaluation.state_after.clone());
        self.early_vote_count +=
            u64::from(evaluation.vote == Some(Vote::Yes) && evaluation.tentative_result.is_none());
    }
}

/// What a replica has heard about one attempt.
#[derive(Default)]
pub struct AttemptView {
    /// Empty until the replica has seen its own part.
    pub other_keys: Vec<Bytes>,
    pub votes: BTreeMap<Bytes, Vote>,
    pub outcome: Option<AttemptOutcome>,
    pub is_unclear: bool,
    /// The keys that no longer need this key's outcome.
    pub settled_keys: BTreeSet<Bytes>,
}

pub struct Replica {
    pub key: Bytes,
    pub store: Store,
    pub position: usize,
    pub attempts: BTreeMap<Attempt, AttemptView>,
    /// The attempts whose own vote is not sent yet.
    pub new_votes: Vec<Attempt>,
    /// It is maintained from the queue events alone.
    pub queue: KeyQueue,
    /// The incremental view of `queue`.
    view: QueueView<()>,
}

impl Replica {
    /// Starts without volatile state, as after a restart or a catch-up.
    pub fn new(key: Bytes, store: Store, position: usize) -> Self {
        let queue = store.copy_queue(&key);
        let mut view = QueueView::new(queue.state.clone());
        for (number, entry) in queue.entries.clone() {
            view.push_entry(number, entry, ());
        }
        Self { key, store, position, attempts: BTreeMap::new(), new_votes: Vec::new(), queue, view }
    }

    pub fn get_knowledge(&self, attempt: Attempt) -> AttemptKnowledge {
        let Some(view) = self.attempts.get(&attempt) else { return AttemptKnowledge::Undecided };
        let votes =
            view.other_keys.iter().chain([&self.key]).map(|key| view.votes.get(key).copied());
        view.outcome.map_or_else(|| AttemptKnowledge::from_votes(votes), AttemptKnowledge::Decided)
    }

    pub fn execute_next_item(&mut self, log: &mut KeyLog) {
        let (index, mut sink) = (self.position, RecordingSink::default());
        let LogEntry { item, horizon_s, floor_s } = log.entries[index].clone();
        let (time, before) = (CommandTime::with_first_use(horizon_s, 0), self.store.get(&self.key));
        let timestamp = self.store.find_key_timestamp(&self.key);
        if let LogItem::Purge = item {
            self.purge_tombstones(time, floor_s);
        } else {
            match self
                .store
                .apply_command(&item.encode_payload(&self.key), time, &mut sink)
                .unwrap()
            {
                CommandOutcome::Queued(number) => {
                    record_fact(&mut log.indexes, number, Some(index))
                }
                CommandOutcome::Rejected { .. } => {
                    record_fact(&mut log.votes, index, Some(Vote::Void))
                }
                CommandOutcome::Settled => {}
                outcome => record_fact(&mut log.outcomes, index, Some(outcome)),
            }
            let versions = sink.changes.iter().map(|&(_, _, version)| version);
            assert!(versions.eq(before.version + 1..=self.store.get(&self.key).version));
        }
        assert!(self.store.find_key_timestamp(&self.key) >= timestamp);
        sink.queue_events.into_iter().for_each(|event| self.handle_event(event, log));
        if self.queue.entries.is_empty() {
            self.queue.state = self.store.get(&self.key);
        }
        assert_eq!(self.queue, self.store.copy_queue(&self.key));
        record_fact(
            &mut log.states,
            index,
            self.queue.entries.is_empty().then(|| self.store.get(&self.key)),
        );
        record_fact(
            &mut log.digests,
            index,
            Some(self.store.compute_digest_with_requests(floor_s)),
        );
        self.position += 1;
    }

    /// The tombstone of another key raises the version floor, and so the version of this key if it has no record.
    fn purge_tombstones(&mut self, time: CommandTime, floor_s: u32) {
        let record =
            RestoredRecord::Key { value: None, version: self.store.get_version_floor() + 1000 };
        let item = LogItem::Command(BackupItem { key: "other".into(), record }.into_command());
        self.store
            .apply_command(&item.encode_payload(b"other"), time, &mut DiscardingSink)
            .unwrap();
        self.store.merge_read_timestamps();
        self.store.purge_tombstones(floor_s - self.position as u32 % 8, floor_s);
    }

    fn handle_event(&mut self, event: QueueEvent, log: &mut KeyLog) {
        match event {
            QueueEvent::Joined { number, entry, initial_state } => {
                if let Some(state) = initial_state {
                    self.view = QueueView::new(state.clone());
                    self.queue.state = state;
                }
                self.view.push_entry(number, entry.clone(), ());
                self.queue.entries.push((number, entry));
            }
            QueueEvent::Rejected { header, .. } => self.record_own_vote(header, Vote::Void),
            QueueEvent::OutcomesLogged(outcomes) => {
                assert_eq!(self.queue.set_logged_outcomes(&outcomes), outcomes);
                for (attempt, outcome) in outcomes {
                    self.view
                        .set_logged_outcome(self.view.find_position(attempt, 0).unwrap(), outcome);
                    self.attempts.entry(attempt).or_default().outcome = Some(outcome);
                }
            }
            QueueEvent::Drained(drained) => {
                let expected = self.queue.drain_entries(|number, _, evaluation| {
                    log.record_evaluation(number, evaluation)
                });
                assert_eq!(drained.summaries, expected.summaries);
                self.evaluate_view(log);
                self.view.pop_entries(drained, drop);
            }
            QueueEvent::Forgotten(_) | QueueEvent::ReadExecuted(..) => {}
        }
    }

    fn evaluate_view(&mut self, log: &mut KeyLog) {
        while let Some((position, evaluation)) = self.view.evaluate_next_entry() {
            let entry = self.view.get_entry(position);
            record_fact(&mut log.votes, log.indexes[&entry.number], entry.vote);
            if let Some(evaluation) = evaluation {
                log.record_evaluation(entry.number, &evaluation);
            }
        }
    }

    fn record_own_vote(&mut self, header: PartHeader, vote: Vote) {
        let view = self.attempts.entry(header.attempt).or_default();
        view.other_keys = header.other_keys;
        if view.votes.insert(self.key.clone(), vote).is_none() {
            self.new_votes.push(header.attempt);
        }
    }

    /// Evaluates the queue from its start, and incrementally. The latter must find the same states, and at least the same votes.
    pub fn update_view(&mut self, log: &mut KeyLog) {
        let evaluations =
            Vec::from_iter(evaluate_queue(&self.queue, |attempt| self.get_knowledge(attempt)));
        for position in self.view.get_positions() {
            let attempt = self.view.get_entry(position).number.attempt;
            self.view.set_knowledge(position, self.get_knowledge(attempt));
        }
        self.view.add_repetition_budget(2 * evaluations.len());
        self.evaluate_view(log);
        for (position, expected) in self.view.get_positions().zip(&evaluations) {
            let actual = self.view.get_entry(position);
            log.record_evaluation(actual.number, &self.view.compute_evaluation(position));
            assert_eq!(self.view.find_state_after(position), expected.state_after);
            if expected.awaits_outcome && expected.vote.is_some() {
                assert_eq!(actual.vote, expected.vote);
            }
        }
        for (index, evaluation) in evaluations.iter().enumerate() {
            let (number, entry) = &self.queue.entries[index];
            log.record_evaluation(*number, evaluation);
            if let Some(vote) = evaluation.vote {
                self.record_own_vote(entry.find_part_header().unwrap(), vote);
            }
        }
    }
}
