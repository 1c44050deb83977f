//! Field-by-field conversions from the store's types, for recorders.

mod transactions;

use epochkv_kv as kv;

use crate::{Condition, Event, Operation, Outcome, Status, Value, WriteResult, hash_request_id};

fn convert_hold_id(hold_id: &[u8]) -> u64 {
    hash_request_id(&kv::normalize_request_id(&hold_id.to_vec().into()))
}

fn convert_read_value(result: &kv::ReadResult) -> Option<Value> {
    match result
        .value
        .as_deref()
        .filter(|_| result.lifetime.is_hold())
        .and_then(kv::Hold::find_encoded_id)
    {
        Some(hold_id) => Some(Value::Hold(convert_hold_id(hold_id))),
        None => result.value.as_deref().map(Value::from_bytes),
    }
}

impl Event {
    /// Returns the event of a get.
    pub fn from_get(outcome: Outcome, invoked_us: u64, completed_us: u64) -> Self {
        Self { request_id: 0, operation: Operation::Get, outcome, invoked_us, completed_us }
    }

    /// Returns the event of a write or a resolve.
    pub fn from_command(
        command: &kv::Command,
        outcome: Outcome,
        invoked_us: u64,
        completed_us: u64,
    ) -> Self {
        let (request_id, operation) =
            (hash_request_id(&command.request_id), (&command.operation).into());
        Self { request_id, operation, outcome, invoked_us, completed_us }
    }
}

impl Outcome {
    /// Returns the outcome of one entry of a scan page.
    pub fn from_scan_entry(entry: &kv::ScanEntry, omits_values: bool) -> Self {
        if omits_values {
            Self::ScannedPresent { version: entry.version }
        } else {
            Self::Read { value: Some(Value::from_bytes(&entry.value)), version: entry.version }
        }
    }
}

impl From<&kv::Condition> for Condition {
    fn from(condition: &kv::Condition) -> Self {
        match condition {
            kv::Condition::Always => Self::Always,
            kv::Condition::Absent => Self::Absent,
            kv::Condition::Present => Self::Present,
            kv::Condition::ValueEquals(value) => Self::ValueEquals(Value::from_bytes(value)),
            kv::Condition::VersionEquals(version) => Self::VersionEquals(*version),
        }
    }
}

impl From<&kv::Operation> for Operation {
    /// # Panics
    ///
    /// On an operation that only a restore uses: it is outside the checked data model.
    fn from(operation: &kv::Operation) -> Self {
        match *operation {
            kv::Operation::Put { ref value, ref condition, returns_previous } => Self::Put {
                value: Value::from_bytes(value),
                condition: condition.into(),
                returns_previous,
            },
            kv::Operation::Delete { ref condition } => Self::Delete { condition: condition.into() },
            kv::Operation::Add { delta, min, max, if_present } => {
                Self::Add { delta, min, max, if_present }
            }
            kv::Operation::Resolve => Self::Resolve,
            kv::Operation::Restore(..)
            | kv::Operation::RemoveRequestIds { .. }
            | kv::Operation::Removal(_)
            | kv::Operation::Get
            | kv::Operation::Check { .. }
            | kv::Operation::Lifetime(_)
            | kv::Operation::Guard => {
                panic!("a history cannot hold the operation {operation:?}")
            }
        }
    }
}

impl From<kv::WriteStatus> for Status {
    fn from(status: kv::WriteStatus) -> Self {
        match status {
            kv::WriteStatus::Applied => Self::Applied,
            kv::WriteStatus::ConditionFailed => Self::ConditionFailed,
            kv::WriteStatus::NotFound => Self::NotFound,
            kv::WriteStatus::OutOfBounds => Self::OutOfBounds,
            kv::WriteStatus::NotAnInteger => Self::NotAnInteger,
            kv::WriteStatus::Overflow => Self::Overflow,
            kv::WriteStatus::Cancelled => Self::Cancelled,
            kv::WriteStatus::IdExpired => Self::IdExpired,
            kv::WriteStatus::IdMismatch => Self::IdMismatch,
            kv::WriteStatus::KeyIsHold => Self::KeyIsHold,
            kv::WriteStatus::HoldMismatch
            | kv::WriteStatus::HoldConfirmed
            | kv::WriteStatus::HoldReleased
            | kv::WriteStatus::HoldExpired => Self::ConditionFailed,
        }
    }
}

impl From<&kv::WriteResult> for Outcome {
    fn from(result: &kv::WriteResult) -> Self {
        Self::Write(WriteResult {
            status: result.status.into(),
            version: result.version,
            was_present: result.was_present,
            counter: result.counter,
            previous_value: result.previous_value.as_deref().map(Value::from_bytes),
        })
    }
}

impl From<&kv::ReadResult> for Outcome {
    fn from(result: &kv::ReadResult) -> Self {
        Self::Read { value: convert_read_value(result), version: result.version }
    }
}
