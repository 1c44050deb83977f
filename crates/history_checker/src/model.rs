//! The sequential specification of one key.

use crate::{Condition, Event, Operation, Outcome, Status, Value, WriteResult};

/// A key's value and version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct KeyState {
    pub(crate) value: Option<Value>,
    pub(crate) version: u64,
}

impl KeyState {
    /// Returns the outcome of `operation` in this state, and the next state.
    pub(crate) fn execute_operation(self, operation: Operation) -> (Outcome, Self) {
        let mut result = WriteResult {
            status: Status::Applied,
            version: self.version,
            was_present: self.value.is_some(),
            counter: None,
            previous_value: None,
        };
        let change = match operation {
            // `requests` replaces every resolve by the write that it resolved.
            Operation::Get | Operation::Resolve => {
                return (Outcome::Read { value: self.value, version: self.version }, self);
            }
            Operation::Put { value, condition, returns_previous } => {
                result.previous_value =
                    self.value.filter(|value| returns_previous && !matches!(value, Value::Hold(_)));
                self.check_write(condition).map(|()| Some(value))
            }
            Operation::Delete { condition } => self
                .check_write(condition)
                .and_then(|()| self.value.ok_or(Status::NotFound))
                .map(|_| None),
            Operation::Touch => self
                .check_write(Condition::Always)
                .and_then(|()| self.value.map(Some).ok_or(Status::NotFound)),
            Operation::Add { delta, min, max, if_present } => {
                self.get_counter(if_present).and_then(|current| {
                    let sum = add_within_bounds(current, delta, min, max);
                    result.counter =
                        if sum == Err(Status::OutOfBounds) { Some(current) } else { sum.ok() };
                    sum.map(|sum| Some(Value::Integer(sum)))
                })
            }
        };
        match change {
            Ok(value) => {
                result.version = self.version.wrapping_add(1);
                (Outcome::Write(result), Self { value, version: result.version })
            }
            Err(status) => (Outcome::Write(WriteResult { status, ..result }), self),
        }
    }

    /// Only a write that names a hold may replace it.
    fn check_write(self, condition: Condition) -> Result<(), Status> {
        match self.value {
            Some(hold @ Value::Hold(_)) if condition != Condition::ValueEquals(hold) => {
                Err(Status::KeyIsHold)
            }
            _ => self.check_condition(condition),
        }
    }

    pub(crate) fn check_condition(self, condition: Condition) -> Result<(), Status> {
        let holds = match condition {
            Condition::Always => true,
            Condition::Absent => self.value.is_none(),
            Condition::Present => self.value.is_some(),
            Condition::ValueEquals(value) => self.value == Some(value),
            Condition::VersionEquals(version) => self.version == version,
        };
        if holds { Ok(()) } else { Err(Status::ConditionFailed) }
    }

    fn get_counter(self, if_present: bool) -> Result<i64, Status> {
        match self.value {
            None if if_present => Err(Status::NotFound),
            None => Ok(0),
            Some(Value::Integer(current)) => Ok(current),
            Some(Value::Hash(_)) => Err(Status::NotAnInteger),
            Some(Value::Hold(_)) => Err(Status::KeyIsHold),
        }
    }
}

fn add_within_bounds(
    current: i64,
    delta: i64,
    min: Option<i64>,
    max: Option<i64>,
) -> Result<i64, Status> {
    let sum = i128::from(current) + i128::from(delta);
    if min.is_some_and(|min| sum < min.into()) || max.is_some_and(|max| sum > max.into()) {
        return Err(Status::OutOfBounds);
    }
    i64::try_from(sum).map_err(|_| Status::Overflow)
}

/// Returns whether the event reports a change of the key.
pub(crate) fn is_applied(event: &Event) -> bool {
    matches!(event.outcome, Outcome::Write(WriteResult { status: Status::Applied, .. }))
}

/// Returns the version that the key had when the event's operation started to execute.
pub(crate) fn get_observed_version(event: &Event) -> Option<u64> {
    match event.outcome {
        Outcome::Read { version, .. } | Outcome::ScannedPresent { version } => Some(version),
        Outcome::Write(result) => Some(result.version.saturating_sub(is_applied(event).into())),
        Outcome::ScannedAbsent | Outcome::Refused | Outcome::Unknown => None,
    }
}

/// Returns the value that the key had before the event, if the outcome determines it.
pub(crate) fn infer_observed_value(event: &Event) -> Option<Option<Value>> {
    let result = match event.outcome {
        Outcome::Read { value, .. } => return Some(value),
        Outcome::Write(result) => result,
        _ => return None,
    };
    if !result.was_present {
        return Some(None);
    }
    match event.operation {
        Operation::Add { delta, .. } => {
            let applied_delta = if is_applied(event) { delta } else { 0 };
            Some(Some(Value::Integer(result.counter?.wrapping_sub(applied_delta))))
        }
        Operation::Put { condition: Condition::ValueEquals(value), .. }
        | Operation::Delete { condition: Condition::ValueEquals(value) }
            if is_applied(event) =>
        {
            Some(Some(value))
        }
        _ => result.previous_value.map(Some),
    }
}
