//! The execution of one command.

use bytes::Bytes;

use super::Store;
use super::id_removal::is_removable;
use super::request_table::RequestSlot;
use super::retention::RemovalByAge;
use crate::codec::{Reader, Scratch};
use crate::evaluation::{ValueBuffer, answer_duplicate, describe_state, evaluate_change};
use crate::packed_map::Position;
use crate::payload::{Change, CommandView, OperationView, PayloadView};
use crate::queue::StoredResult;
use crate::records::{KeyRecord, RequestRecord};
use crate::request_id::{EncodedId, NO_EXPIRY};
use crate::{
    ApplySink, Command, CommandOutcome, CommandTime, DecodeError, KeyChange, WriteResult,
    WriteStatus, encode_command,
};

/// What a store says about a request ID at a log position.
pub(super) enum IdCheck {
    Fresh,
    Stored,
    Expired,
}

impl Store {
    /// Executes a logged `payload`, at most once per request ID, and gives the changes of its key to `sink`.
    ///
    /// A payload that this release cannot decode changes nothing and is an error. The caller must then stop, because a
    /// replica of a later release may execute it.
    #[inline]
    pub fn apply_command(
        &mut self,
        payload: &[u8],
        time: CommandTime,
        sink: &mut impl ApplySink,
    ) -> Result<CommandOutcome, DecodeError> {
        self.execute_payload(payload, time, sink)
    }

    /// It is not generic, so that execution is compiled once, in this crate.
    fn execute_payload(
        &mut self,
        payload: &[u8],
        time: CommandTime,
        sink: &mut dyn ApplySink,
    ) -> Result<CommandOutcome, DecodeError> {
        let decoded = PayloadView::decode(payload);
        let view = decoded.as_ref().ok_or(DecodeError::Malformed("command"))?;
        if let Some(refusal) = self.check_reservation(view, payload, time, sink) {
            return Ok(refusal);
        }
        Ok(match view {
            PayloadView::Settle(key, settle) => {
                self.execute_settle(key, settle, time.horizon_s, sink);
                CommandOutcome::Settled
            }
            PayloadView::Command(command)
                if self.find_queue_end(command.key).is_none() || !view.joins_queue() =>
            {
                CommandOutcome::Write(self.execute_command(command, time, sink))
            }
            PayloadView::Batch(batch) if self.find_queue_end(view.get_key()).is_none() => {
                CommandOutcome::Batch(self.execute_batch(batch, time, sink))
            }
            _ => self.enqueue_payload(view, payload, time, sink),
        })
    }

    pub(super) fn execute_command(
        &mut self,
        command: &CommandView,
        time: CommandTime,
        sink: &mut dyn ApplySink,
    ) -> WriteResult {
        let CommandTime { horizon_s, origin_s: time_s, .. } = time;
        let position = self.keys.get_map().find_position(command.key);
        match &command.operation {
            OperationView::Change(change) if command.operation.is_timer_command() => {
                self.execute_change(command, change, position, horizon_s, sink)
            }
            OperationView::Change(change) => {
                self.execute_once(command, Some(change), position, time, sink)
            }
            OperationView::Resolve => self.execute_once(command, None, position, time, sink),
            OperationView::RestoreKey { .. }
            | OperationView::RestoreKeyWithLifetime(_)
            | OperationView::RestoreRequest { .. }
                if self.find_queue_end(command.key).is_some() =>
            {
                // `ConditionFailed` would say that the record is there.
                describe_state(WriteStatus::Cancelled, self.keys.get_state(position))
            }
            &OperationView::RestoreKey { value, version } => {
                let record = KeyRecord::new(horizon_s, version, value);
                self.restore_key(position, command.key, record, sink)
            }
            OperationView::RestoreKeyWithLifetime(state) => {
                if state.lifetime.find_deadline().is_some() {
                    let restored = &mut self.restore_progress.restored_version;
                    *restored = state.version.max(*restored);
                }
                let record = KeyRecord { stamp_s: horizon_s, ..(&**state).into() };
                self.restore_key(position, command.key, record, sink)
            }
            &OperationView::StartRestore(version) => {
                let restored = &mut self.restore_progress.restored_version;
                *restored = version.max(*restored);
                describe_state(WriteStatus::Applied, self.keys.get_state(position))
            }
            &OperationView::ResumeExpiry(version) => {
                let resumed = &mut self.restore_progress.resumed_version;
                *resumed = version.max(*resumed);
                describe_state(WriteStatus::Applied, self.keys.get_state(position))
            }
            OperationView::RestoreRequest { id, record } => {
                let status = self.restore_request(*id, command.key, record, time);
                describe_state(status, self.keys.get_state(position))
            }
            &OperationView::RestoreFingerprints(fingerprints) => {
                let stamp_s = horizon_s.max(time_s.unwrap_or(0)).max(self.get_stamp_floor_s());
                self.fingerprints.insert_fingerprints(command.key, fingerprints.to_vec(), stamp_s);
                describe_state(WriteStatus::Applied, self.keys.get_state(position))
            }
            &OperationView::RestoreVersionFloor(version) => {
                let requested = &mut self.keys.purge_state.requested_version_floor;
                *requested = version.max(*requested);
                describe_state(WriteStatus::Applied, self.keys.get_state(position))
            }
            &OperationView::RestoreExpiryFloor(floor_s) => {
                let status = match self.requests.retention.request_floor(floor_s, horizon_s) {
                    true => WriteStatus::Applied,
                    false => WriteStatus::ConditionFailed,
                };
                describe_state(status, self.keys.get_state(position))
            }
            &OperationView::RemoveRequestIds { end, min_age_s } => {
                self.requests.retention.request_removal(RemovalByAge {
                    start: Bytes::copy_from_slice(command.key),
                    end: end.map(Bytes::copy_from_slice),
                    before_s: match min_age_s {
                        0 => u32::MAX,
                        _ => time_s.unwrap_or(0).saturating_sub(min_age_s),
                    },
                    cursor: Bytes::new(),
                });
                describe_state(WriteStatus::Applied, self.keys.get_state(position))
            }
            OperationView::Removal(step) => {
                let status = self.requests.removal.request_step(step);
                describe_state(status, self.keys.get_state(position))
            }
        }
    }

    /// Returns what a duplicate of `command` with the Unix time `time_s` gets, or `None` if its ID may still execute. It
    /// changes nothing, so it answers only what lasts without a new record, unless [`Self::has_provisional_expiry`] holds.
    pub fn find_result(&self, command: &Command, time_s: u32) -> Option<WriteResult> {
        let mut payload = Vec::new();
        encode_command(command, &mut payload);
        let PayloadView::Command(command) = PayloadView::decode(&payload)? else { return None };
        self.find_stored_result(&command, time_s)
    }

    /// Like [`Self::find_result`], for the part with `fingerprint` whose key and request ID `resolve` has.
    pub fn find_part_result(
        &self,
        resolve: &Command,
        fingerprint: u64,
        time_s: u32,
    ) -> Option<WriteResult> {
        let mut bytes = Scratch::new();
        EncodedId::write(&resolve.request_id, &mut bytes);
        let id = EncodedId::read(&mut Reader(&bytes))?;
        self.find_duplicate_result(&resolve.key, id, Some(fingerprint), time_s)
    }

    pub(super) fn find_stored_result(
        &self,
        command: &CommandView,
        time_s: u32,
    ) -> Option<WriteResult> {
        let fingerprint = match command.operation {
            OperationView::Change(_) => Some(command.compute_fingerprint()),
            OperationView::Resolve => None,
            _ => return None,
        };
        self.find_duplicate_result(command.key, command.id, fingerprint, time_s)
    }

    fn find_duplicate_result(
        &self,
        key: &[u8],
        sent_id: EncodedId,
        fingerprint: Option<u64>,
        time_s: u32,
    ) -> Option<WriteResult> {
        let state = self.keys.find_state(key);
        let slot = self.requests.find_slot_in_any_case(sent_id, key);
        let (id, record) = (slot.get_id(), self.requests.get_record(&slot));
        let is_expired = match record {
            Some(_) => id.expiry_s < time_s,
            None => {
                self.requests.removal.must_expire(id, key, false)
                    || self.fingerprints.contains_id(sent_id, key)
            }
        };
        if is_expired || self.requests.is_given_up(id) {
            // An entry that joined the queue with this ID still executes.
            return (!self.has_queued_id(key, &sent_id.copy_in_lowercase()))
                .then(|| describe_state(WriteStatus::IdExpired, state));
        }
        Some(answer_duplicate(self.requests.find_stored_result(&slot)?, fingerprint, state))
    }

    /// Returns whether the ID of `command` is expired only by state that can be deleted: a fingerprint, or a horizon that
    /// is about to be reopened. Only the command's execution at the Unix time `time_s` makes that answer final.
    pub fn has_provisional_expiry(&self, command: &Command, time_s: u32) -> bool {
        let mut bytes = Scratch::new();
        EncodedId::write(&command.request_id, &mut bytes);
        let Some(id) = EncodedId::read(&mut Reader(&bytes)) else { return false };
        let slot = self.requests.find_slot_in_any_case(id, &command.key);
        self.requests.get_record(&slot).is_none()
            && (self.fingerprints.contains_id(id, &command.key)
                || (self.requests.is_given_up(slot.get_id()) && self.may_reopen(time_s)))
    }

    /// Returns the stored result of the command's ID, or else executes `change` (`None` for a
    /// resolve) and stores its result.
    fn execute_once(
        &mut self,
        command: &CommandView,
        change: Option<&Change>,
        position: Position,
        time: CommandTime,
        sink: &mut dyn ApplySink,
    ) -> WriteResult {
        let CommandTime { horizon_s, origin_s: time_s, .. } = time;
        let slot = match time_s {
            Some(_) => self.requests.find_slot_in_any_case(command.id, command.key),
            None => self.requests.find_slot(command.id, command.key),
        };
        let check = self.check_request_id(&slot, command.id, command.key, change.is_none(), time);
        let fingerprint = command.compute_fingerprint();
        let describe_key = |status| describe_state(status, self.keys.get_state(position));
        let result = match (check, change) {
            (IdCheck::Stored, _) => {
                let (stored, state) =
                    (self.get_stored_result(&slot), self.keys.get_state(position));
                return answer_duplicate(stored, change.map(|_| fingerprint), state);
            }
            // An expired ID gets a record too: a slower attempt with a lower horizon or time must not execute.
            (IdCheck::Expired, _) => describe_key(WriteStatus::IdExpired),
            (IdCheck::Fresh, None) => describe_key(WriteStatus::Cancelled),
            (IdCheck::Fresh, Some(Change::Guard)) => return describe_key(WriteStatus::Applied),
            (IdCheck::Fresh, Some(change)) => {
                self.execute_change(command, change, position, horizon_s, sink)
            }
        };
        self.store_result(&slot, fingerprint, result.borrow_value(), time);
        result
    }

    /// Decides about `sent_id` on `key`, whose record is or belongs in `slot`.
    #[inline(always)]
    pub(super) fn check_request_id(
        &mut self,
        slot: &RequestSlot,
        sent_id: EncodedId,
        key: &[u8],
        is_resolve: bool,
        time: CommandTime,
    ) -> IdCheck {
        let (id, time_s) = (slot.get_id(), time.origin_s.unwrap_or(0));
        let is_given_up = self.requests.retention.has_given_up(id, time.horizon_s);
        if is_given_up {
            self.requests.retention.record_rejection(time_s, time.horizon_s);
        }
        let is_expired = is_given_up || id.expiry_s < time_s;
        if self.requests.get_record(slot).is_some() {
            return if is_expired { IdCheck::Expired } else { IdCheck::Stored };
        }
        let is_removed = self.requests.removal.must_expire(id, key, is_resolve)
            || self.fingerprints.contains_id(sent_id, key)
            || self.skip_replayed_command(id, key, !is_resolve && !is_expired);
        if is_expired || is_removed { IdCheck::Expired } else { IdCheck::Fresh }
    }

    /// Returns whether a command with `time` finds `id` expired although it has a record; see [`Self::check_request_id`].
    pub(super) fn is_id_expired(&self, id: EncodedId, time: CommandTime) -> bool {
        self.requests.retention.has_given_up(id, time.horizon_s)
            || id.expiry_s < time.origin_s.unwrap_or(0)
    }

    pub(super) fn get_stored_result(&self, slot: &RequestSlot) -> StoredResult {
        self.requests.find_stored_result(slot).expect("the slot has a record")
    }

    pub(super) fn store_result(
        &mut self,
        slot: &RequestSlot,
        fingerprint: u64,
        (result, previous_value): (&WriteResult, Option<&[u8]>),
        CommandTime { horizon_s, origin_s, keeps_first_use }: CommandTime,
    ) {
        let time_s = origin_s.unwrap_or(0);
        // An idle range's horizon is old, so a removal by age would take a young record. A later stamp only puts the
        // record into more deltas.
        let stamp_s =
            if slot.get_id().expiry_s == NO_EXPIRY { horizon_s.max(time_s) } else { horizon_s };
        let stamp_s =
            self.requests.removal.apply_stamp_floor(slot.get_id(), result.status, stamp_s);
        let mut record = Scratch::new();
        let first_use_s = (keeps_first_use && is_removable(slot.get_id(), || result.status))
            .then(|| time_s.max(self.get_stamp_floor_s()));
        RequestRecord::write(
            stamp_s,
            first_use_s,
            fingerprint,
            (result, previous_value),
            &mut record,
        );
        if let Some(log) = &mut self.undo_log
            && self.requests.get_record(slot).is_none()
        {
            log.push_request(slot);
        }
        self.requests.insert(slot, &record);
    }

    fn execute_change(
        &mut self,
        &CommandView { key, hides_hold, .. }: &CommandView,
        change: &Change,
        position: Position,
        stamp_s: u32,
        sink: &mut dyn ApplySink,
    ) -> WriteResult {
        let mut buffer = ValueBuffer::default();
        let state = self.keys.get_state(position);
        let old_version = state.version;
        let (result, record) = evaluate_change(change, hides_hold, state, stamp_s, &mut buffer);
        if let Some(record) = record {
            self.keys.put(position, key, record);
            if record.version != old_version {
                sink.push_change(KeyChange {
                    key,
                    value: record.get_visible_value(),
                    version: record.version,
                });
            }
        }
        result
    }

    fn restore_key(
        &mut self,
        position: Position,
        key: &[u8],
        record: KeyRecord,
        sink: &mut dyn ApplySink,
    ) -> WriteResult {
        if let Some(old) = self.keys.get_record(position)
            && old.version >= record.version
        {
            return describe_state(WriteStatus::ConditionFailed, old);
        }
        let result = describe_state(WriteStatus::Applied, self.keys.get_state(position));
        self.keys.put(position, key, record);
        sink.push_change(KeyChange {
            key,
            value: record.get_visible_value(),
            version: record.version,
        });
        WriteResult { version: record.version, ..result }
    }

    fn restore_request(
        &mut self,
        id: EncodedId,
        key: &[u8],
        record: &RequestRecord,
        time: CommandTime,
    ) -> WriteStatus {
        let slot = self.requests.find_slot(id, key);
        // Replicas differ in which expired records they still hold; the status must not.
        if !self.requests.retention.has_given_up(id, time.horizon_s)
            && self.requests.get_record(&slot).is_some()
        {
            return WriteStatus::ConditionFailed;
        }
        self.store_result(&slot, record.fingerprint, record.to_result().borrow_value(), time);
        WriteStatus::Applied
    }
}
