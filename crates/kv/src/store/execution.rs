//! The execution of one command.

use bytes::Bytes;

use super::Store;
use super::id_removal::is_removable;
use super::request_table::RequestSlot;
use super::retention::RemovalByAge;
use crate::codec::{Reader, Scratch};
use crate::packed_map::Position;
use crate::payload::{Addition, Change, CommandView, ConditionView, OperationView};
use crate::records::{KeyRecord, RequestRecord, parse_counter};
use crate::request_id::{EncodedId, NO_EXPIRY};
use crate::{Command, DecodeError, WriteResult, WriteStatus, encode_command};

/// A record has a separate first use if its horizon is further ahead of the command's time.
const MAX_HORIZON_LEAD_S: u32 = 60;

/// The state of a key after a command has changed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyChange<'a> {
    /// The key.
    pub key: &'a [u8],
    /// The new value, or `None` after a deletion.
    pub value: Option<&'a [u8]>,
    /// The new version.
    pub version: u64,
}

type ChangeHandler<'a> = &'a mut dyn FnMut(KeyChange);

impl Store {
    /// Executes a payload from [`encode_command`](crate::encode_command), at most once per ID.
    ///
    /// `horizon_s` is the time that the proposer assigned; it need not rise from command to
    /// command. An ID that has expired at it gives `IdExpired` whether or not its record still
    /// exists. A payload that this release cannot decode changes nothing and is an error. The caller
    /// must then stop, because a replica of a later release may execute it.
    pub fn apply(&mut self, payload: &[u8], horizon_s: u32) -> Result<WriteResult, DecodeError> {
        self.apply_at(payload, horizon_s, None)
    }

    /// Like [`Self::apply`]. Since cluster version 2 a command has its origin's Unix time `time_s`: an ID that expires
    /// before it gives `IdExpired` too, and a UUID is one ID in any letter case.
    pub fn apply_at(
        &mut self,
        payload: &[u8],
        horizon_s: u32,
        time_s: Option<u32>,
    ) -> Result<WriteResult, DecodeError> {
        self.apply_with_changes(payload, horizon_s, time_s, &mut |_| {})
    }

    /// Like [`Self::apply_at`], and calls `handle_change` if the command changes its key. A duplicate changes nothing.
    pub fn apply_with_changes(
        &mut self,
        payload: &[u8],
        horizon_s: u32,
        time_s: Option<u32>,
        handle_change: ChangeHandler,
    ) -> Result<WriteResult, DecodeError> {
        let command = CommandView::decode(payload).ok_or(DecodeError::Malformed("command"))?;
        Ok(self.execute_command(command, horizon_s, time_s, handle_change))
    }

    /// Like [`Self::apply_with_changes`], since cluster version 4. If wrong clocks have left `horizon_s` far ahead of
    /// `time_s`, a record keeps `time_s` too, from which a removal counts its age.
    pub fn apply_with_first_use(
        &mut self,
        payload: &[u8],
        horizon_s: u32,
        time_s: u32,
        handle_change: ChangeHandler,
    ) -> Result<WriteResult, DecodeError> {
        let mut command = CommandView::decode(payload).ok_or(DecodeError::Malformed("command"))?;
        command.keeps_first_use =
            time_s > 0 && horizon_s.saturating_sub(time_s) > MAX_HORIZON_LEAD_S;
        Ok(self.execute_command(command, horizon_s, Some(time_s), handle_change))
    }

    fn execute_command(
        &mut self,
        command: CommandView,
        horizon_s: u32,
        time_s: Option<u32>,
        handle_change: ChangeHandler,
    ) -> WriteResult {
        let position = self.keys.get_map().find_position(command.key);
        match &command.operation {
            OperationView::Change(change) => self.execute_once(
                &command,
                Some(change),
                position,
                horizon_s,
                time_s,
                handle_change,
            ),
            OperationView::Resolve => {
                self.execute_once(&command, None, position, horizon_s, time_s, handle_change)
            }
            &OperationView::RestoreKey { value, version } => {
                let record = KeyRecord { stamp_s: horizon_s, version, value };
                self.restore_key(position, command.key, record, handle_change)
            }
            OperationView::RestoreRequest { id, record } => {
                let status = self.restore_request(*id, &command, record, horizon_s, time_s);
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
        let command = CommandView::decode(&payload)?;
        let fingerprint = match command.operation {
            OperationView::Change(_) => Some(command.compute_fingerprint()),
            OperationView::Resolve => None,
            _ => return None,
        };
        let state = self.keys.get_state(self.keys.get_map().find_position(command.key));
        let slot = self.requests.find_slot_in_any_case(command.id, command.key);
        let (id, record) = (slot.get_id(), self.requests.get_record(&slot));
        let is_expired = match record {
            Some(_) => id.expiry_s < time_s,
            None => {
                self.requests.removal.must_expire(id, command.key, false)
                    || self.fingerprints.contains_id(command.id, command.key)
            }
        };
        if is_expired || self.requests.is_given_up(id) {
            return Some(describe_state(WriteStatus::IdExpired, state));
        }
        Some(answer_duplicate(&record?, fingerprint, state))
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
        horizon_s: u32,
        time_s: Option<u32>,
        handle_change: ChangeHandler,
    ) -> WriteResult {
        let slot = match time_s {
            Some(_) => self.requests.find_slot_in_any_case(command.id, command.key),
            None => self.requests.find_slot(command.id, command.key),
        };
        let (id, time_s) = (slot.get_id(), time_s.unwrap_or(0));
        let is_given_up = self.requests.retention.has_given_up(id, horizon_s);
        if is_given_up {
            self.requests.retention.record_rejection(time_s, horizon_s);
        }
        let is_expired = is_given_up || id.expiry_s < time_s;
        let fingerprint = command.compute_fingerprint();
        if let Some(record) = self.requests.get_record(&slot) {
            let state = self.keys.get_state(position);
            return match is_expired {
                true => describe_state(WriteStatus::IdExpired, state),
                false => answer_duplicate(&record, change.map(|_| fingerprint), state),
            };
        }
        let is_removed = self.requests.removal.must_expire(id, command.key, change.is_none())
            || self.fingerprints.contains_id(command.id, command.key)
            || self.skip_replayed_command(id, command.key, change.is_some() && !is_expired);
        let state = self.keys.get_state(position);
        // An expired ID gets a record too: a slower attempt with a lower horizon or time must not execute.
        let result = match change {
            _ if is_expired || is_removed => describe_state(WriteStatus::IdExpired, state),
            None => describe_state(WriteStatus::Cancelled, state),
            Some(change) => {
                self.execute_change(command.key, change, position, horizon_s, handle_change)
            }
        };
        self.store_result(&slot, fingerprint, &result, horizon_s, time_s, command.keeps_first_use);
        result
    }

    fn store_result(
        &mut self,
        slot: &RequestSlot,
        fingerprint: u64,
        result: &WriteResult,
        horizon_s: u32,
        time_s: u32,
        keeps_first_use: bool,
    ) {
        // An idle range's horizon is old, so a removal by age would take a young record. A later stamp only puts the
        // record into more deltas.
        let stamp_s =
            if slot.get_id().expiry_s == NO_EXPIRY { horizon_s.max(time_s) } else { horizon_s };
        let stamp_s =
            self.requests.removal.apply_stamp_floor(slot.get_id(), result.status, stamp_s);
        let mut record = Scratch::new();
        let first_use_s = (keeps_first_use && is_removable(slot.get_id(), || result.status))
            .then(|| time_s.max(self.get_stamp_floor_s()));
        RequestRecord::write(stamp_s, first_use_s, fingerprint, result, &mut record);
        self.requests.insert(slot, &record);
    }

    fn execute_change(
        &mut self,
        key: &[u8],
        change: &Change,
        position: Position,
        stamp_s: u32,
        handle_change: ChangeHandler,
    ) -> WriteResult {
        let state = self.keys.get_state(position);
        let mut result = describe_state(WriteStatus::Applied, state);
        let mut digits = itoa::Buffer::new();
        let value = match change {
            Change::Put { value, condition, returns_previous } => {
                if *returns_previous {
                    result.previous_value = state.value.map(Bytes::copy_from_slice);
                }
                result.status = check_condition(condition, state);
                Some(*value)
            }
            Change::Delete { condition } => {
                result.status = match check_condition(condition, state) {
                    WriteStatus::Applied if state.value.is_none() => WriteStatus::NotFound,
                    status => status,
                };
                None
            }
            Change::Add(addition) => {
                (result.status, result.counter) = compute_sum(addition, state.value);
                result.counter.map(|counter| digits.format(counter).as_bytes())
            }
        };
        if result.status == WriteStatus::Applied {
            result.version = state.version.saturating_add(1);
            self.keys.put(position, key, KeyRecord { stamp_s, version: result.version, value });
            handle_change(KeyChange { key, value, version: result.version });
        }
        result
    }

    fn restore_key(
        &mut self,
        position: Position,
        key: &[u8],
        record: KeyRecord,
        handle_change: ChangeHandler,
    ) -> WriteResult {
        if let Some(old) = self.keys.get_record(position)
            && old.version >= record.version
        {
            return describe_state(WriteStatus::ConditionFailed, old);
        }
        let result = describe_state(WriteStatus::Applied, self.keys.get_state(position));
        self.keys.put(position, key, record);
        handle_change(KeyChange { key, value: record.value, version: record.version });
        WriteResult { version: record.version, ..result }
    }

    fn restore_request(
        &mut self,
        id: EncodedId,
        command: &CommandView,
        record: &RequestRecord,
        horizon_s: u32,
        time_s: Option<u32>,
    ) -> WriteStatus {
        let slot = self.requests.find_slot(id, command.key);
        // Replicas differ in which expired records they still hold; the status must not.
        if !self.requests.retention.has_given_up(id, horizon_s)
            && self.requests.get_record(&slot).is_some()
        {
            return WriteStatus::ConditionFailed;
        }
        self.store_result(
            &slot,
            record.fingerprint,
            &record.to_result(),
            horizon_s,
            time_s.unwrap_or(0),
            command.keeps_first_use,
        );
        WriteStatus::Applied
    }
}

/// Returns the answer to a duplicate of the request `record`. A resolve has no `fingerprint`.
fn answer_duplicate(
    record: &RequestRecord,
    fingerprint: Option<u64>,
    state: KeyRecord,
) -> WriteResult {
    let is_match = record.status == WriteStatus::Cancelled
        || fingerprint.is_none_or(|fingerprint| fingerprint == record.fingerprint);
    match record.status {
        WriteStatus::IdExpired => describe_state(WriteStatus::IdExpired, state),
        _ if is_match => record.to_result(),
        _ => describe_state(WriteStatus::IdMismatch, state),
    }
}

/// Returns the result of a command that leaves the key in `state`.
fn describe_state(status: WriteStatus, state: KeyRecord) -> WriteResult {
    let was_present = state.value.is_some();
    WriteResult { status, version: state.version, was_present, counter: None, previous_value: None }
}

fn check_condition(condition: &ConditionView, state: KeyRecord) -> WriteStatus {
    let holds = match *condition {
        ConditionView::Always => true,
        ConditionView::Absent => state.value.is_none(),
        ConditionView::Present => state.value.is_some(),
        ConditionView::ValueEquals(value) => state.value == Some(value),
        ConditionView::VersionEquals(version) => state.version == version,
    };
    if holds { WriteStatus::Applied } else { WriteStatus::ConditionFailed }
}

/// Returns the status and the `counter` field of the result of `addition` on `value`.
fn compute_sum(addition: &Addition, value: Option<&[u8]>) -> (WriteStatus, Option<i64>) {
    let current = match value.map(parse_counter) {
        Some(Some(current)) => current,
        Some(None) => return (WriteStatus::NotAnInteger, None),
        None if addition.if_present => return (WriteStatus::NotFound, None),
        None => 0,
    };
    let sum = i128::from(current) + i128::from(addition.delta);
    if addition.min.is_some_and(|min| sum < min.into())
        || addition.max.is_some_and(|max| sum > max.into())
    {
        return (WriteStatus::OutOfBounds, Some(current));
    }
    match i64::try_from(sum) {
        Ok(sum) => (WriteStatus::Applied, Some(sum)),
        Err(_) => (WriteStatus::Overflow, None),
    }
}
