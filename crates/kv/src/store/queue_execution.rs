//! The execution of parts, of `Settle`, and of every command on a key that has a queue.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::entry_table::StoredOutcome;
use super::execution::IdCheck;
use super::undo_log::DrainedPart;
use super::{MAX_COPIED_VALUE_SIZE, Store};
use crate::EncodedKeys;
use crate::codec::Reader;
use crate::evaluation::{abort_summary, evaluate_part};
use crate::key_state::KeyState;
use crate::packed_map::Position;
use crate::payload::{PartView, PayloadView, find_reservation};
use crate::queue::{DrainVisitor, EntrySizes, IdState, QueuedId};
use crate::records::KeyRecord;
use crate::request_id::EncodedId;
use crate::transaction::PartResultWriter;
use crate::{
    ApplySink, Attempt, AttemptKnowledge, AttemptOutcome, CommandOutcome, CommandTime,
    DrainedEntries, EntryEvaluation, EntryNumber, KeyChange, KeyQueue, PartHeader, QueueEntry,
    QueueEvaluator, QueueEvent, ReadResult, Settle, Vote, WriteResult, WriteStatus,
};

/// Maxima and a count over all keys of a range. No command reads them, so the order across keys does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionProgress {
    /// The highest attempt of an admitted part.
    pub admitted_timestamp: Option<Attempt>,
    /// The highest attempt of a drained part that has voted.
    pub drained_timestamp: Option<Attempt>,
    /// The count of those parts. Each part of a split starts with the count of the whole.
    pub drained_count: u64,
}

impl Store {
    /// Returns the timestamp of `key`, whose record is or belongs at `position`.
    pub(super) fn find_timestamp(&self, position: Position, key: &[u8]) -> Option<Attempt> {
        let floor = self.keys.purge_state.timestamp_floor;
        (self.keys.find_stored_timestamp(position))
            .or_else(|| self.read_timestamps.find_timestamp(key).max(floor))
    }

    /// Raises the timestamp of `key` to `attempt`, or returns the one that is not below it. A read creates no record for that.
    fn raise_timestamp(
        &mut self,
        key: &[u8],
        attempt: Attempt,
        is_read: bool,
        horizon_s: u32,
    ) -> Result<(), Attempt> {
        let position = self.keys.get_map().find_position(key);
        let timestamp = self.find_timestamp(position, key);
        if let Some(timestamp) = timestamp.filter(|&timestamp| timestamp >= attempt) {
            return Err(timestamp);
        }
        if is_read && self.keys.get_record(position).is_none() {
            self.read_timestamps.put_timestamp(key, attempt);
        } else {
            self.keys.set_timestamp(position, key, attempt, horizon_s);
        }
        Ok(())
    }

    /// Admits `part`, or returns its rejection. The parts of a key are in ascending order, so no two wait for each other.
    fn admit_part(
        &mut self,
        part: &PartView,
        horizon_s: u32,
        sink: &mut dyn ApplySink,
    ) -> Option<CommandOutcome> {
        let attempt = part.attempt?;
        if let Err(key_timestamp) =
            self.raise_timestamp(part.key, attempt, part.id.is_none(), horizon_s)
        {
            return Some(reject_part(part, key_timestamp, None, sink));
        }
        self.progress.admitted_timestamp = self.progress.admitted_timestamp.max(Some(attempt));
        None
    }

    /// Rejects `part`, which has an attempt, as if a fence at that attempt had preceded it.
    pub(super) fn reject_unreserved_part(
        &mut self,
        part: &PartView,
        required_bytes: usize,
        horizon_s: u32,
        sink: &mut dyn ApplySink,
    ) -> CommandOutcome {
        let attempt = part.attempt.expect("the part has an attempt");
        let higher = self.raise_timestamp(part.key, attempt, part.id.is_none(), horizon_s).err();
        reject_part(part, higher.unwrap_or(attempt), Some(required_bytes), sink)
    }

    /// Executes a part, or a payload whose key has a queue. `bytes` is its encoding.
    pub(super) fn enqueue_payload(
        &mut self,
        payload: &PayloadView,
        bytes: &[u8],
        time: CommandTime,
        sink: &mut dyn ApplySink,
    ) -> CommandOutcome {
        let (key, mut attempt, mut has_vote) = (payload.get_key(), None, false);
        if let PayloadView::Part(part) = payload {
            if let Some(rejection) = self.admit_part(part, time.horizon_s, sink) {
                return rejection;
            }
            (attempt, has_vote) = (part.attempt, part.find_voting_attempt().is_some());
        }
        let entry = QueueEntry {
            outcome: None,
            ids: self.check_queued_ids(payload, bytes, time),
            payload: bytes.into(),
            sizes: EntrySizes::from_payload(payload, bytes),
        };
        let last_number = self.queues.find_last_number(key);
        let next_number = last_number.map(|last| EntryNumber { offset: last.offset + 1, ..last });
        let number = attempt.map(EntryNumber::from).or(next_number);
        let Some(number) = number.filter(|_| has_vote || last_number.is_some()) else {
            let evaluation = QueueEvaluator::new(self.get(key))
                .evaluate_entry(&entry, &|_| AttemptKnowledge::Undecided);
            self.store_evaluation(key, &entry, &evaluation, time.horizon_s, sink);
            let outcome =
                evaluation.outcome.expect("a first entry without a vote waits for nothing");
            if let (Some(attempt), CommandOutcome::Write(result)) = (attempt, &outcome) {
                sink.push_queue_event(key, QueueEvent::ReadExecuted(attempt, result.clone()));
            }
            return outcome;
        };
        self.queues.put_value(key, number, entry.clone());
        let initial_state = last_number.is_none().then(|| self.get(key));
        sink.push_queue_event(key, QueueEvent::Joined { number, entry, initial_state });
        CommandOutcome::Queued(number)
    }

    fn check_queued_ids(
        &mut self,
        payload: &PayloadView,
        bytes: &[u8],
        time: CommandTime,
    ) -> SmallVec<[QueuedId; 1]> {
        let key = payload.get_key();
        // Below cluster version 6, whose payloads have no reservation, an entry keeps every stored result.
        let reachable_id_count = match payload {
            PayloadView::Batch(_)
                if self.requests.has_large_records() && find_reservation(bytes).is_some() =>
            {
                self.measure_stored_results(payload, time).reachable_id_count
            }
            _ => usize::MAX,
        };
        let mut ids = SmallVec::new();
        for (index, &(id, is_resolve)) in payload.list_recorded_ids().iter().enumerate() {
            let time = payload.get_id_time(index, time);
            let slot = self.requests.find_slot_in_any_case(id, key);
            let state = match self.check_request_id(&slot, id, key, is_resolve, time) {
                IdCheck::Fresh => IdState::Fresh,
                // No evaluation reads this state, and no reservation covers the result.
                IdCheck::Stored if index >= reachable_id_count => IdState::Expired,
                IdCheck::Stored => IdState::Stored(self.get_stored_result(&slot).into()),
                IdCheck::Expired => IdState::Expired,
            };
            ids.push(QueuedId { id: id.copy_in_lowercase(), time, state });
        }
        ids
    }

    /// Writes the key record and the request records of `entry`. A delta since `horizon_s` has them all.
    pub(crate) fn store_evaluation(
        &mut self,
        key: &[u8],
        entry: &QueueEntry,
        evaluation: &EntryEvaluation,
        horizon_s: u32,
        sink: &mut dyn ApplySink,
    ) {
        if let Some(state) = evaluation.changes.last() {
            self.store_state(self.keys.get_map().find_position(key), key, state, horizon_s);
        }
        self.store_records(key, entry, evaluation, horizon_s, sink);
    }

    fn store_state(&mut self, position: Position, key: &[u8], state: &ReadResult, horizon_s: u32) {
        self.keys.put(position, key, KeyRecord { stamp_s: horizon_s, ..state.into() });
    }

    /// Reports the changes of `entry`, and writes its request records.
    fn store_records(
        &mut self,
        key: &[u8],
        entry: &QueueEntry,
        evaluation: &EntryEvaluation,
        horizon_s: u32,
        sink: &mut dyn ApplySink,
    ) {
        for state in evaluation.changes.iter().filter(|_| !evaluation.keeps_version) {
            sink.push_change(KeyChange {
                key,
                value: KeyRecord::from(state).get_visible_value(),
                version: state.version,
            });
        }
        for (index, stored) in evaluation.iter_records() {
            let result = stored.result.borrow_value();
            self.store_queued_result(key, &entry.ids[index], stored.fingerprint, result, horizon_s);
        }
    }

    fn store_queued_result(
        &mut self,
        key: &[u8],
        QueuedId { id, time, .. }: &QueuedId,
        fingerprint: u64,
        result: (&WriteResult, Option<&[u8]>),
        horizon_s: u32,
    ) {
        let id = EncodedId::read(&mut Reader(id)).expect("a queued request ID is valid");
        let time = CommandTime { horizon_s: horizon_s.max(time.horizon_s), ..*time };
        let slot = self.requests.find_slot_in_any_case(id, key);
        self.store_result(&slot, fingerprint, result, time);
    }

    pub(super) fn execute_settle(
        &mut self,
        key: &[u8],
        settle: &Settle,
        horizon_s: u32,
        sink: &mut dyn ApplySink,
    ) {
        if let Some(fence) = settle.fence {
            // A higher timestamp fences the attempt too.
            _ = self.raise_timestamp(key, fence, false, horizon_s);
        }
        let mut forgotten = SmallVec::from_slice(&settle.forgotten);
        forgotten.sort_unstable();
        if !forgotten.is_empty() {
            self.retained.update_values(key, |retained| {
                retained.retain(|(number, _)| forgotten.binary_search(&number.attempt).is_err())
            });
        }
        if !settle.outcomes.is_empty() || settle.drains {
            // A drain changes the other tables while it reads the queue.
            let mut queues = std::mem::take(&mut self.queues);
            queues.update_values(key, |entries| {
                let position = self.keys.get_map().find_position(key);
                let mut queue = KeyQueue {
                    state: self.get_by_position(position),
                    entries: std::mem::take(entries),
                };
                let logged = queue.set_logged_outcomes(&settle.outcomes);
                if !logged.is_empty() {
                    sink.push_queue_event(key, QueueEvent::OutcomesLogged(logged));
                }
                if settle.drains {
                    self.drain_queue((position, key), &mut queue, &forgotten, horizon_s, sink);
                }
                *entries = queue.entries;
            });
            self.queues = queues;
        }
        if !forgotten.is_empty() {
            sink.push_queue_event(key, QueueEvent::Forgotten(forgotten));
        }
    }

    /// Drains the `queue` of `key`. It retains no outcome of the `forgotten` attempts, which are in ascending order, so the
    /// key that logs an outcome last needs no second `Settle`.
    fn drain_queue(
        &mut self,
        (position, key): (Position, &[u8]),
        queue: &mut KeyQueue,
        forgotten: &[Attempt],
        horizon_s: u32,
        sink: &mut dyn ApplySink,
    ) {
        let mut drain =
            StoreDrain { store: self, key, forgotten, horizon_s, sink, has_changed: false };
        let mut drained = match drain.store.undo_log {
            None => queue.drain_into(&mut drain),
            Some(_) => drain.drain_with_undo_log(queue),
        };
        // The drain has written no key record, so `position` is still valid.
        if drain.has_changed {
            self.store_state(position, key, &drained.state, horizon_s);
        }
        // The event waits for a sync, and the view then keeps its value.
        if drained.state.value.as_ref().is_some_and(|value| value.len() > MAX_COPIED_VALUE_SIZE) {
            drained.state.value = self.get(key).value;
        }
        if !drained.summaries.is_empty() {
            sink.push_queue_event(key, QueueEvent::Drained(drained));
        }
    }
}

fn reject_part(
    part: &PartView,
    key_timestamp: Attempt,
    required_bytes: Option<usize>,
    sink: &mut dyn ApplySink,
) -> CommandOutcome {
    let header = PartHeader::from_part(part).expect("the part has an attempt").copy_keys();
    sink.push_queue_event(part.key, QueueEvent::Rejected { header, key_timestamp, required_bytes });
    CommandOutcome::Rejected { key_timestamp }
}

/// Writes the request records and the retained outcomes of a drain.
struct StoreDrain<'a> {
    store: &'a mut Store,
    key: &'a [u8],
    forgotten: &'a [Attempt],
    horizon_s: u32,
    sink: &'a mut dyn ApplySink,
    has_changed: bool,
}

impl StoreDrain<'_> {
    #[cold]
    fn drain_with_undo_log(&mut self, queue: &mut KeyQueue) -> DrainedEntries {
        let mut state = queue.state.clone();
        queue.drain_entries(|number, entry, evaluation| {
            let next_state = evaluation.state_after.clone().expect("a drained entry has a state");
            let previous_state = std::mem::replace(&mut state, next_state);
            if let Some((log, outcome)) = self.store.undo_log.as_mut().zip(entry.outcome) {
                let other_keys = entry.find_encoded_keys().unwrap_or_default().0.into();
                let (attempt, vote) = (number.attempt, evaluation.vote);
                log.push_part(
                    self.key,
                    DrainedPart { attempt, outcome, vote, other_keys, previous_state },
                );
            }
            self.visit_evaluation(number, entry, evaluation);
        })
    }

    fn finish_part(
        &mut self,
        number: EntryNumber,
        outcome: AttemptOutcome,
        other_keys: EncodedKeys,
    ) {
        let Store { progress, retained, part_checksum, .. } = self.store;
        if outcome == AttemptOutcome::Applied {
            *part_checksum = part_checksum
                .wrapping_add(other_keys.compute_checksum_term(self.key, number.attempt));
        }
        progress.drained_timestamp = progress.drained_timestamp.max(Some(number.attempt));
        progress.drained_count += 1;
        if outcome != AttemptOutcome::Void && self.forgotten.binary_search(&number.attempt).is_err()
        {
            retained.put_value(self.key, number, StoredOutcome::new(outcome, other_keys));
        }
    }
}

impl DrainVisitor for StoreDrain<'_> {
    fn visit_evaluation(
        &mut self,
        number: EntryNumber,
        entry: &QueueEntry,
        evaluation: &EntryEvaluation,
    ) {
        self.has_changed |= !evaluation.changes.is_empty();
        self.store.store_records(self.key, entry, evaluation, self.horizon_s, self.sink);
        if let Some(outcome) = entry.outcome {
            self.finish_part(number, outcome, entry.find_encoded_keys().unwrap_or_default());
        }
    }

    fn execute_fresh_part(
        &mut self,
        number: EntryNumber,
        entry: &QueueEntry,
        (part, outcome): (&PartView, AttemptOutcome),
        state: &mut KeyState,
    ) -> Option<Vote> {
        let mut writer = PartResultWriter::default();
        let (mut summary, new_state) =
            evaluate_part(part, state, |result| writer.push_result(result));
        let vote = if summary.status == WriteStatus::Applied { Vote::Yes } else { Vote::No };
        if (vote, outcome) != (Vote::Yes, AttemptOutcome::Applied) {
            abort_summary(&mut summary, state.version);
        } else if let Some(new_state) = new_state {
            (*state, self.has_changed) = (new_state, true);
            let (value, version) = (state.as_record().get_visible_value(), state.version);
            self.sink.push_change(KeyChange { key: self.key, value, version });
        }
        if outcome != AttemptOutcome::Void
            && (summary.status == WriteStatus::Applied || part.records_abort())
        {
            let (summary, results) = writer.borrow_result(summary);
            let result = (&summary, Some(results));
            self.store.store_queued_result(
                self.key,
                &entry.ids[0],
                part.fingerprint,
                result,
                self.horizon_s,
            );
        }
        self.finish_part(number, outcome, part.other_keys);
        Some(vote)
    }
}
