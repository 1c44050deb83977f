//! The execution of parts, of `Settle`, and of every command on a key that has a queue.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Store;
use super::execution::IdCheck;
use crate::codec::Reader;
use crate::payload::{PartView, PayloadView};
use crate::queue::{IdState, QueuedId};
use crate::records::KeyRecord;
use crate::request_id::EncodedId;
use crate::{
    ApplySink, Attempt, AttemptKnowledge, AttemptOutcome, CommandOutcome, CommandTime,
    DrainedEntry, EntryEvaluation, EntryNumber, KeyChange, KeyQueue, PartHeader, QueueEntry,
    QueueEvaluator, QueueEvent, ReadResult, RetainedOutcome, Settle,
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
    /// Admits `part`, or returns its rejection. The parts of a key are in ascending order, so no two wait for each other.
    fn admit_part(
        &mut self,
        part: &PartView,
        horizon_s: u32,
        sink: &mut dyn ApplySink,
    ) -> Option<CommandOutcome> {
        let attempt = part.attempt?;
        if let Err(key_timestamp) = self.keys.raise_timestamp(part.key, attempt, horizon_s) {
            let header = PartHeader::from_part(part).expect("the part has an attempt");
            sink.push_queue_event(part.key, QueueEvent::Rejected { header, key_timestamp });
            return Some(CommandOutcome::Rejected { key_timestamp });
        }
        self.progress.admitted_timestamp = self.progress.admitted_timestamp.max(Some(attempt));
        None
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
            ids: self.check_queued_ids(payload, time),
            payload: Bytes::copy_from_slice(bytes),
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

    fn check_queued_ids(&mut self, payload: &PayloadView, time: CommandTime) -> Arc<[QueuedId]> {
        let key = payload.get_key();
        let check_id = |(index, (id, is_resolve))| {
            let time = match payload {
                PayloadView::Batch(batch) => batch.get_step_time(index, time),
                _ => time,
            };
            let slot = self.requests.find_slot_in_any_case(id, key);
            let state = match self.check_request_id(&slot, id, key, is_resolve, time) {
                IdCheck::Fresh => IdState::Fresh,
                IdCheck::Stored => IdState::Stored(self.get_stored_result(&slot)),
                IdCheck::Expired => IdState::Expired,
            };
            QueuedId { id: id.copy_in_lowercase(), time, state }
        };
        payload.list_recorded_ids().into_iter().enumerate().map(check_id).collect()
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
        self.store_state(key, evaluation.changes.last(), horizon_s);
        self.store_records(key, entry, evaluation, horizon_s, sink);
    }

    fn store_state(&mut self, key: &[u8], state: Option<&ReadResult>, horizon_s: u32) {
        if let Some(state) = state {
            let record = KeyRecord { stamp_s: horizon_s, ..state.into() };
            self.keys.put(self.keys.get_map().find_position(key), key, record);
        }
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
        for state in &evaluation.changes {
            sink.push_change(KeyChange {
                key,
                value: state.value.as_deref(),
                version: state.version,
            });
        }
        for (index, stored) in evaluation.iter_records() {
            let QueuedId { id, time, .. } = &entry.ids[index];
            let id = EncodedId::read(&mut Reader(id)).expect("a queued request ID is valid");
            let time = CommandTime { horizon_s: horizon_s.max(time.horizon_s), ..*time };
            let slot = self.requests.find_slot_in_any_case(id, key);
            self.store_result(&slot, stored.fingerprint, &stored.result, time);
        }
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
            _ = self.keys.raise_timestamp(key, fence, horizon_s);
        }
        let mut forgotten = settle.forgotten.clone();
        forgotten.sort_unstable();
        let is_forgotten = |attempt| forgotten.binary_search(&attempt).is_ok();
        if !forgotten.is_empty() {
            self.retained.update_values(key, |retained| {
                retained.retain(|(number, _)| !is_forgotten(number.attempt))
            });
        }
        let drained = self.update_queue(key, settle, sink);
        if !drained.is_empty() {
            self.store_drained_entries(key, &drained, horizon_s, sink);
            for DrainedEntry { number, entry, .. } in &drained {
                // The key that logs an outcome last needs no second `Settle` to forget it.
                if let Some(outcome) =
                    entry.outcome.filter(|&outcome| outcome != AttemptOutcome::Void)
                    && !is_forgotten(number.attempt)
                    && let Some(PartHeader { other_keys, .. }) = entry.find_part_header()
                {
                    self.retained.put_value(key, *number, RetainedOutcome { outcome, other_keys });
                }
            }
            sink.push_queue_event(key, QueueEvent::Drained(drained));
        }
        if !forgotten.is_empty() {
            sink.push_queue_event(key, QueueEvent::Forgotten(forgotten));
        }
    }

    /// Logs the outcomes of `settle` in the queue of `key`. Returns the entries that it then drains.
    fn update_queue(
        &mut self,
        key: &[u8],
        settle: &Settle,
        sink: &mut dyn ApplySink,
    ) -> Vec<DrainedEntry> {
        if settle.outcomes.is_empty() && !settle.drains {
            return Vec::new();
        }
        let state = self.get(key);
        let update = |entries: &mut Vec<_>| {
            let mut queue = KeyQueue { state, entries: std::mem::take(entries) };
            let mut logged = settle.outcomes.clone();
            logged.retain(|&(attempt, outcome)| queue.set_logged_outcome(attempt, outcome));
            if !logged.is_empty() {
                sink.push_queue_event(key, QueueEvent::OutcomesLogged(logged));
            }
            let drained = if settle.drains {
                queue.drain_entries(|_| AttemptKnowledge::Undecided)
            } else {
                Vec::new()
            };
            *entries = queue.entries;
            drained
        };
        self.queues.update_values(key, update).unwrap_or_default()
    }

    fn store_drained_entries(
        &mut self,
        key: &[u8],
        drained: &[DrainedEntry],
        horizon_s: u32,
        sink: &mut dyn ApplySink,
    ) {
        let last_change =
            drained.iter().rev().find_map(|drained| drained.evaluation.changes.last());
        self.store_state(key, last_change, horizon_s);
        for DrainedEntry { number, entry, evaluation } in drained {
            self.store_records(key, entry, evaluation, horizon_s, sink);
            if entry.outcome.is_some() {
                self.progress.drained_timestamp =
                    self.progress.drained_timestamp.max(Some(number.attempt));
                self.progress.drained_count += 1;
            }
        }
    }
}
