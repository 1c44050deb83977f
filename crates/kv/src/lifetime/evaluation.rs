//! The effect of a [`LifetimeOperation`] on the state of a key.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::{Deadline, ExpiryCondition, Hold, HoldEnd, Lifetime, LifetimeOperation};
use crate::evaluation::{check_condition, describe_state};
use crate::records::KeyRecord;
use crate::{ReadResult, WriteResult, WriteStatus, normalize_request_id};

/// The value and the lifetime that an operation gives to its key.
type Content<'a> = (Option<&'a [u8]>, Lifetime);

/// Like [`evaluate_change`](crate::evaluation::evaluate_change). `buffer` holds the new value.
#[inline(never)]
pub(crate) fn evaluate_lifetime_operation<'a>(
    operation: &LifetimeOperation,
    state: KeyRecord,
    stamp_s: u32,
    buffer: &'a mut Vec<u8>,
) -> (WriteResult, Option<KeyRecord<'a>>) {
    let mut result = describe_state(WriteStatus::Applied, state);
    result.previous_value = match operation {
        LifetimeOperation::GetLifetime | LifetimeOperation::GetMarkedLifetime => {
            result.counter = (*operation == LifetimeOperation::GetMarkedLifetime).then_some(0);
            let bytes = postcard::to_extend(&state.lifetime, Vec::new());
            Some(bytes.expect("encoding to a Vec cannot fail").into())
        }
        LifetimeOperation::ValidateRead { version, .. } if *version != state.version => {
            let bytes = postcard::to_extend(&ReadResult::from(state), Vec::new());
            Some(bytes.expect("encoding to a Vec cannot fail").into())
        }
        LifetimeOperation::StoreReceipt { receipt, .. }
        | LifetimeOperation::ValidateRead { receipt, .. } => {
            result.was_present = false;
            Some(receipt.clone())
        }
        _ => state.value.filter(|_| operation.returns_value()).map(Bytes::copy_from_slice),
    };
    match compute_content(operation, state) {
        Err(status) => (WriteResult { status, ..result }, None),
        Ok(None) => (result, None),
        Ok(Some((value, lifetime))) => {
            if !matches!(operation, LifetimeOperation::CorrectDeadline { .. }) {
                result.version = state.version.saturating_add(1);
            }
            buffer.clear();
            buffer.extend_from_slice(value.unwrap_or_default());
            let record = KeyRecord::new(stamp_s, result.version, value.map(|_| &buffer[..]));
            (result, Some(KeyRecord { lifetime, ..record }))
        }
    }
}

/// Returns what `operation` writes over `state`, `None` for nothing, or the status of its failure.
fn compute_content<'a>(
    operation: &'a LifetimeOperation,
    state: KeyRecord<'a>,
) -> Result<Option<Content<'a>>, WriteStatus> {
    let current = state.lifetime.find_deadline();
    // An earlier deadline is another write's, whose duration may still run.
    let has_passed = |passed_ms| current.is_some_and(|deadline| deadline.unix_ms == passed_ms);
    Ok(Some(match operation {
        LifetimeOperation::GetLifetime
        | LifetimeOperation::GetMarkedLifetime
        | LifetimeOperation::StoreReceipt { .. } => return Ok(None),
        &LifetimeOperation::ValidateRead { version, .. } => {
            return require(version == state.version, WriteStatus::ConditionFailed).map(|()| None);
        }
        LifetimeOperation::OnCoveredHold { operation, allowed_keys } => {
            let is_covered = Hold::from_state(&state.into())
                .is_none_or(|(hold, _)| hold.has_only_legs_in(allowed_keys));
            require(is_covered, WriteStatus::HoldMismatch)?;
            return compute_content(operation, state);
        }
        LifetimeOperation::AfterClockSteps { operation, steps } => {
            let lifetime = match state.lifetime {
                Lifetime::Expiring(deadline) => Lifetime::Expiring(deadline.apply_steps(steps)),
                Lifetime::Hold(deadline) => Lifetime::Hold(deadline.apply_steps(steps)),
                lifetime => lifetime,
            };
            return compute_content(operation, KeyRecord { lifetime, ..state });
        }
        LifetimeOperation::ReturnUnits { .. } => unreachable!("evaluate_change handles a return"),
        LifetimeOperation::ConfirmHold { hold_id } => {
            check_hold_id(hold_id, state)?;
            end_hold(hold_id, HoldEnd::Confirmed)
        }
        LifetimeOperation::ExtendHold { hold_id, expiry } => {
            let current = check_hold_id(hold_id, state)?;
            let later = expiry.resolve_deadline(None).filter(|new| new.unix_ms > current.unix_ms);
            // The deadline always changes, because an expiry in flight has not waited for this duration.
            let next = Deadline { unix_ms: current.unix_ms + 1, ..current };
            (state.value, Lifetime::Hold(later.unwrap_or(next)))
        }
        LifetimeOperation::ReturnHold { hold_id, value_hash, passed_ms } => {
            check_hold_id(hold_id, state)?;
            // The hold was created after the read from which the transaction has its legs.
            require(*value_hash == state.value.map(xxh3_64), WriteStatus::NotFound)?;
            require(passed_ms.is_none_or(has_passed), WriteStatus::ConditionFailed)?;
            end_hold(hold_id, passed_ms.map_or(HoldEnd::Released, |_| HoldEnd::Expired))
        }
        &LifetimeOperation::CorrectDeadline { early_ms, corrected_ms } => {
            let early =
                current.filter(|_| has_passed(early_ms)).ok_or(WriteStatus::ConditionFailed)?;
            let create_lifetime =
                if state.lifetime.is_hold() { Lifetime::Hold } else { Lifetime::Expiring };
            (state.value, create_lifetime(Deadline { unix_ms: corrected_ms, ..early }))
        }
        _ if state.lifetime.is_hold() => return Err(WriteStatus::KeyIsHold),
        LifetimeOperation::DeleteIfPresent => {
            return Ok(state.value.map(|_| (None, Lifetime::Unlimited)));
        }
        LifetimeOperation::Put { value, condition, expiry, .. } => {
            let status = check_condition(&condition.into(), state);
            require(status == WriteStatus::Applied, status)?;
            set_deadline(value, expiry.resolve_deadline(current))
        }
        LifetimeOperation::SetExpiry { expiry, condition, .. } => {
            let value = state.value.ok_or(WriteStatus::NotFound)?;
            let new = expiry.resolve_deadline(current);
            require(condition.is_met(current, new), WriteStatus::ConditionFailed)?;
            set_deadline(value, new)
        }
        LifetimeOperation::CreateHold { value, expiry } => {
            let deadline = expiry.resolve_deadline(None).filter(|_| state.value.is_none());
            (Some(value), Lifetime::Hold(deadline.ok_or(WriteStatus::ConditionFailed)?))
        }
        &LifetimeOperation::Expire { passed_ms } => {
            require(has_passed(passed_ms), WriteStatus::ConditionFailed)?;
            (None, Lifetime::Unlimited)
        }
    }))
}

fn require(is_met: bool, failure: WriteStatus) -> Result<(), WriteStatus> {
    if is_met { Ok(()) } else { Err(failure) }
}

fn set_deadline(value: &[u8], deadline: Option<Deadline>) -> Content<'_> {
    match deadline {
        Some(Deadline { ttl_ms: 0, .. }) => (None, Lifetime::Unlimited),
        _ => (Some(value), deadline.map_or(Lifetime::Unlimited, Lifetime::Expiring)),
    }
}

/// Returns the hash that identifies the hold with `hold_id`.
pub fn hash_hold_id(hold_id: &[u8]) -> u64 {
    xxh3_64(&normalize_request_id(&Bytes::copy_from_slice(hold_id)))
}

fn end_hold(hold_id: &Bytes, end: HoldEnd) -> Content<'static> {
    (None, Lifetime::EndedHold { end, id_hash: hash_hold_id(hold_id) })
}

/// Returns the deadline, if `state` is the hold with `hold_id`.
fn check_hold_id(hold_id: &Bytes, state: KeyRecord) -> Result<Deadline, WriteStatus> {
    match (state.lifetime, state.value) {
        (Lifetime::Hold(deadline), Some(value))
            if Hold::find_encoded_id(value) == Some(&normalize_request_id(hold_id)) =>
        {
            Ok(deadline)
        }
        (Lifetime::EndedHold { end, id_hash }, _) if id_hash == hash_hold_id(hold_id) => {
            Err(end.into())
        }
        (_, Some(_)) => Err(WriteStatus::HoldMismatch),
        (_, None) => Err(WriteStatus::NotFound),
    }
}

impl ExpiryCondition {
    fn is_met(self, current: Option<Deadline>, new: Option<Deadline>) -> bool {
        let [current_ms, new_ms] =
            [current, new].map(|deadline| deadline.map_or(u64::MAX, |deadline| deadline.unix_ms));
        match self {
            Self::Always => true,
            Self::NoDeadline => current.is_none(),
            Self::HasDeadline => current.is_some(),
            Self::Later => new_ms > current_ms,
            Self::Earlier => new_ms < current_ms,
            Self::HasDeadlineAndEarlier => current.is_some() && new_ms < current_ms,
        }
    }
}
