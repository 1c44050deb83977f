//! The execution of one command.

use bytes::Bytes;

use super::Store;
use super::request_table::RequestSlot;
use crate::codec::Scratch;
use crate::packed_map::Position;
use crate::payload::{Addition, Change, CommandView, ConditionView, OperationView};
use crate::records::{KeyRecord, RequestRecord, parse_counter};
use crate::request_id::EncodedId;
use crate::{DecodeError, WriteResult, WriteStatus};

impl Store {
    /// Executes a payload from [`encode_command`](crate::encode_command), at most once per ID.
    ///
    /// `horizon_s` is the Unix time that the proposer assigned; it need not rise from command to
    /// command. An ID that expires before it gives `IdExpired` whether or not its record still
    /// exists. A payload that this release cannot decode changes nothing and is an error. The caller
    /// must then stop, because a replica of a later release may execute it.
    pub fn apply(&mut self, payload: &[u8], horizon_s: u32) -> Result<WriteResult, DecodeError> {
        let command = CommandView::decode(payload).ok_or(DecodeError::Malformed("command"))?;
        Ok(self.execute_command(command, horizon_s))
    }

    fn execute_command(&mut self, command: CommandView, horizon_s: u32) -> WriteResult {
        let position = self.keys.get_map().find_position(command.key);
        match &command.operation {
            OperationView::Change(change) => {
                self.execute_once(&command, Some(change), position, horizon_s)
            }
            OperationView::Resolve => self.execute_once(&command, None, position, horizon_s),
            &OperationView::RestoreKey { value, version } => {
                let record = KeyRecord { stamp_s: horizon_s, version, value };
                self.restore_key(position, command.key, record)
            }
            OperationView::RestoreRequest { id, record } => {
                let status = self.restore_request(*id, command.key, record, horizon_s);
                describe_state(status, self.keys.get_state(position))
            }
            &OperationView::RestoreVersionFloor(version) => {
                let requested = &mut self.keys.purge_state.requested_version_floor;
                *requested = version.max(*requested);
                describe_state(WriteStatus::Applied, self.keys.get_state(position))
            }
        }
    }

    /// Returns the stored result of the command's ID, or else executes `change` (`None` for a
    /// resolve) and stores its result.
    fn execute_once(
        &mut self,
        command: &CommandView,
        change: Option<&Change>,
        position: Position,
        horizon_s: u32,
    ) -> WriteResult {
        let state = self.keys.get_state(position);
        let slot = self.requests.find_slot(command.id, command.key);
        let fingerprint = command.compute_fingerprint();
        let is_expired = command.id.expiry_s < horizon_s;
        if let Some(record) = self.requests.get_record(&slot) {
            let is_match = change.is_none()
                || record.status == WriteStatus::Cancelled
                || record.fingerprint == fingerprint;
            return if is_expired || record.status == WriteStatus::IdExpired {
                describe_state(WriteStatus::IdExpired, state)
            } else if is_match {
                record.to_result()
            } else {
                describe_state(WriteStatus::IdMismatch, state)
            };
        }
        // An expired ID gets a record too: a slower attempt with a lower horizon must not execute.
        let result = match change {
            _ if is_expired => describe_state(WriteStatus::IdExpired, state),
            None => describe_state(WriteStatus::Cancelled, state),
            Some(change) => self.execute_change(command.key, change, position, horizon_s),
        };
        self.store_result(&slot, fingerprint, &result, horizon_s);
        result
    }

    fn store_result(
        &mut self,
        slot: &RequestSlot,
        fingerprint: u64,
        result: &WriteResult,
        stamp_s: u32,
    ) {
        let mut record = Scratch::new();
        RequestRecord::write(stamp_s, fingerprint, result, &mut record);
        self.requests.insert(slot, &record);
    }

    fn execute_change(
        &mut self,
        key: &[u8],
        change: &Change,
        position: Position,
        stamp_s: u32,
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
        }
        result
    }

    fn restore_key(&mut self, position: Position, key: &[u8], record: KeyRecord) -> WriteResult {
        if let Some(old) = self.keys.get_record(position)
            && old.version >= record.version
        {
            return describe_state(WriteStatus::ConditionFailed, old);
        }
        let result = describe_state(WriteStatus::Applied, self.keys.get_state(position));
        self.keys.put(position, key, record);
        WriteResult { version: record.version, ..result }
    }

    fn restore_request(
        &mut self,
        id: EncodedId,
        key: &[u8],
        record: &RequestRecord,
        horizon_s: u32,
    ) -> WriteStatus {
        let slot = self.requests.find_slot(id, key);
        // Replicas differ in which expired records they still hold; the status must not.
        if id.expiry_s >= horizon_s && self.requests.get_record(&slot).is_some() {
            return WriteStatus::ConditionFailed;
        }
        self.store_result(&slot, record.fingerprint, &record.to_result(), horizon_s);
        WriteStatus::Applied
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
