//! The effect of one operation on the state of a key.

use bytes::Bytes;

use crate::payload::{Addition, Change, ConditionView};
use crate::records::{KeyRecord, parse_counter};
use crate::{WriteResult, WriteStatus};

/// Returns the result of `change` on `state`, and the new state if it changes the key. `digits` holds a new counter value.
#[inline]
pub(crate) fn evaluate_change<'a>(
    change: &Change<'a>,
    state: KeyRecord,
    stamp_s: u32,
    digits: &'a mut itoa::Buffer,
) -> (WriteResult, Option<KeyRecord<'a>>) {
    let mut result = describe_state(WriteStatus::Applied, state);
    let value = match change {
        Change::Guard => return (result, None),
        Change::Get => {
            result.previous_value = state.value.map(Bytes::copy_from_slice);
            return (result, None);
        }
        Change::Check(condition) => {
            result.status = check_condition(condition, state);
            return (result, None);
        }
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
    if result.status != WriteStatus::Applied {
        return (result, None);
    }
    result.version = state.version.saturating_add(1);
    let record = KeyRecord { stamp_s, version: result.version, value };
    (result, Some(record))
}

/// Returns the result of a command that leaves the key in `state`.
pub(crate) fn describe_state(status: WriteStatus, state: KeyRecord) -> WriteResult {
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
