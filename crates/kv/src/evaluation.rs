//! The effect of operations on the state of a key.

use bytes::Bytes;

use crate::key_state::KeyState;
use crate::lifetime::evaluate_lifetime_operation;
use crate::payload::{
    Addition, BatchView, Change, CommandView, ConditionView, OperationView, PartOperationView,
    PartView, create_view,
};
use crate::queue::StoredResult;
use crate::records::{KeyRecord, parse_counter};
use crate::{
    Lifetime, LifetimeOperation, MAX_VALUE_SIZE, Operation, ReadResult, WriteResult, WriteStatus,
};

/// Holds a new value that is not in the payload.
#[derive(Default)]
pub(crate) struct ValueBuffer {
    digits: itoa::Buffer,
    bytes: Vec<u8>,
}

/// Returns the result of `change` on `state`, and the new state if it changes the key. With `hides_hold`, only the
/// operations on holds see the legs of one.
#[inline]
pub(crate) fn evaluate_change<'a>(
    change: &Change<'a>,
    hides_hold: bool,
    mut state: KeyRecord,
    stamp_s: u32,
    buffer: &'a mut ValueBuffer,
) -> (WriteResult, Option<KeyRecord<'a>>) {
    if state.lifetime.is_hold()
        && hides_hold
        && !matches!(change, Change::Lifetime(operation) if operation.needs_hold_value())
    {
        state.value = state.get_visible_value();
    }
    let mut result = describe_state(WriteStatus::Applied, state);
    let mut lifetime = Lifetime::Unlimited;
    let value = match change {
        Change::Lifetime(operation) => {
            if let LifetimeOperation::ReturnUnits { amount } = **operation {
                return return_units(amount, state, stamp_s, buffer);
            }
            return evaluate_lifetime_operation(operation, state, stamp_s, &mut buffer.bytes);
        }
        Change::Guard => return (result, None),
        Change::Get => {
            result.previous_value = state.value.map(Bytes::copy_from_slice);
            return (result, None);
        }
        Change::Check(condition) => {
            result.status = check_condition(condition, state);
            return (result, None);
        }
        _ if state.lifetime.is_hold() => {
            return (describe_state(WriteStatus::KeyIsHold, state), None);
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
            lifetime = state.lifetime.find_deadline().map_or(lifetime, Lifetime::Expiring);
            result.counter.map(|counter| buffer.digits.format(counter).as_bytes())
        }
    };
    if result.status != WriteStatus::Applied {
        return (result, None);
    }
    result.version = state.version.saturating_add(1);
    let record = KeyRecord::new(stamp_s, result.version, value);
    (result, Some(KeyRecord { lifetime, ..record }))
}

#[inline(never)]
fn return_units<'a>(
    amount: u32,
    state: KeyRecord,
    stamp_s: u32,
    buffer: &'a mut ValueBuffer,
) -> (WriteResult, Option<KeyRecord<'a>>) {
    let addition = Addition { delta: amount.into(), min: None, max: None, if_present: true };
    let (result, record) = evaluate_change(&Change::Add(addition), true, state, stamp_s, buffer);
    let status =
        if result.status == WriteStatus::Overflow { result.status } else { WriteStatus::Applied };
    (WriteResult { status, ..result }, record)
}

impl Operation {
    /// Applies this [key operation](Self::is_key_operation) to a copy of a key's `state`, and returns the result that a
    /// replica would give.
    pub fn apply_to_state(&self, state: &mut ReadResult) -> WriteResult {
        let (mut payload, mut buffer) = (Vec::new(), ValueBuffer::default());
        let OperationView::Change(change) = create_view(self, &mut payload).operation else {
            panic!("{self:?} is no key operation");
        };
        let (result, record) = evaluate_change(&change, true, (&*state).into(), 0, &mut buffer);
        if let Some(record) = record {
            *state = record.into();
        }
        result
    }
}

/// Gives the result of each operation of `part` on `state` to `visit_result`. Returns their summary, whose status says
/// whether every required one has succeeded, and the state after all that have, if that differs from `state`.
#[inline]
pub(crate) fn evaluate_part(
    part: &PartView,
    state: &KeyState,
    mut visit_result: impl FnMut(WriteResult),
) -> (WriteResult, Option<KeyState>) {
    let mut summary = describe_state(WriteStatus::Applied, state.as_record());
    let (mut new_state, mut buffer) = (None::<KeyState>, ValueBuffer::default());
    for PartOperationView { change, is_required } in &part.operations {
        // Each operation starts from the version before the part, so that they raise it by 1 together.
        let current =
            KeyRecord { version: state.version, ..new_state.as_ref().unwrap_or(state).as_record() };
        let (mut result, record) =
            evaluate_change(change, part.hides_hold, current, 0, &mut buffer);
        // No record stores the result of a read part, and `hides_hold` implies cluster version 6.
        if current.lifetime.is_hold()
            && matches!(change, Change::Get)
            && part.id.is_none()
            && part.hides_hold
        {
            result.mark_hold();
        }
        if let Some(record) = record {
            new_state = Some(new_state.as_ref().unwrap_or(state).create_successor(record));
        }
        if *is_required && result.status != WriteStatus::Applied {
            summary.status = WriteStatus::ConditionFailed;
        }
        visit_result(WriteResult {
            version: new_state.as_ref().unwrap_or(state).version,
            ..result
        });
    }
    if summary.status == WriteStatus::Applied {
        summary.version = new_state.as_ref().unwrap_or(state).version;
    }
    (summary, new_state.filter(|new_state| new_state != state))
}

/// Turns the `summary` of a part on a key with `version` into that of an aborted attempt.
pub(crate) fn abort_summary(summary: &mut WriteResult, version: u64) {
    (summary.status, summary.version) = (WriteStatus::ConditionFailed, version);
}

/// Returns whether a batch whose results have `value_bytes` so far ends before the step `command`.
pub(crate) fn ends_batch_before(command: &CommandView, value_bytes: usize) -> bool {
    value_bytes >= MAX_VALUE_SIZE && command.operation.may_return_value()
}

/// Collects the results of the steps of `batch` by their index, until the batch ends or `find_result` gives `None`.
pub(crate) fn collect_batch_results(
    batch: &BatchView,
    step_count: usize,
    mut find_result: impl FnMut(usize) -> Option<WriteResult>,
) -> Option<Vec<WriteResult>> {
    let (mut results, mut value_bytes) = (Vec::with_capacity(step_count), 0);
    for (index, step) in batch.steps[..step_count].iter().enumerate() {
        if ends_batch_before(&step.command, value_bytes) {
            break;
        }
        let result = find_result(index)?;
        value_bytes += result.previous_value.as_ref().map_or(0, |value| value.len());
        let is_last = step.command.operation.ends_batch(result.status);
        results.push(result);
        if is_last {
            break;
        }
    }
    Some(results)
}

/// Returns the answer to a duplicate of the request that has `stored` its result. A resolve has no `fingerprint`.
pub(crate) fn answer_duplicate(
    stored: StoredResult,
    fingerprint: Option<u64>,
    state: KeyRecord,
) -> WriteResult {
    let is_match = stored.result.status == WriteStatus::Cancelled
        || fingerprint.is_none_or(|fingerprint| fingerprint == stored.fingerprint);
    match stored.result.status {
        WriteStatus::IdExpired => describe_state(WriteStatus::IdExpired, state),
        _ if is_match => stored.result,
        _ => describe_state(WriteStatus::IdMismatch, state),
    }
}

/// Returns the result of a command that leaves the key in `state`.
pub(crate) fn describe_state(status: WriteStatus, state: KeyRecord) -> WriteResult {
    let was_present = state.value.is_some();
    WriteResult { status, version: state.version, was_present, counter: None, previous_value: None }
}

pub(crate) fn check_condition(condition: &ConditionView, state: KeyRecord) -> WriteStatus {
    let holds = match *condition {
        ConditionView::Always => true,
        ConditionView::Absent => state.value.is_none(),
        ConditionView::Present => state.value.is_some(),
        ConditionView::ValueEquals(value) => state.value == Some(value),
        ConditionView::DigestEquals(digest) => {
            state.value.is_some_and(|value| digest.matches_value(value))
        }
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
