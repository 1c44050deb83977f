//! Atomic visibility: what one key shows about a transaction holds on all keys that it changed.

use super::access::Access;
use super::prefix::{Prefixes, Suffixes};
use crate::transactions::requests::{Header, NEVER};
use crate::{Violation, ViolationKind};

/// What the keys have shown about one transaction. The times hold on the condition that it has applied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Visibility {
    pub(super) has_executed: bool,
    /// The latest invocation of the transaction, or of an operation that precedes one of its changes.
    hidden_until_us: i64,
    /// The earliest exact result that follows one of its changes.
    seen_us: i64,
}

impl Visibility {
    pub(super) fn new(header: &Header) -> Self {
        Self {
            has_executed: header.is_certain(),
            hidden_until_us: header.invoked_us,
            seen_us: NEVER,
        }
    }

    pub(super) fn merge(self, other: Self) -> Self {
        Self {
            has_executed: self.has_executed || other.has_executed,
            hidden_until_us: self.hidden_until_us.max(other.hidden_until_us),
            seen_us: self.seen_us.min(other.seen_us),
        }
    }
}

/// Returns the `observed_us` and `min_position` of each exact result.
fn iter_observations(accesses: &[Access]) -> impl Iterator<Item = (i64, i64)> {
    let observers =
        accesses.iter().filter(|access| access.is_certain() && access.summary.is_observer);
    observers.map(|access| (access.part.header.observed_us, access.min_position))
}

/// Narrows the bounds of each write by what all keys of its transaction have shown.
pub(super) fn apply_visibility(
    accesses: &mut [Access],
    visibilities: &[Visibility],
) -> Result<(), Violation> {
    let observations = Prefixes::new(iter_observations(accesses), i64::max);
    for access in accesses {
        let Some(index) = access.find_changing_transaction() else { continue };
        let Visibility { has_executed, hidden_until_us, seen_us } = visibilities[index as usize];
        if has_executed && seen_us < hidden_until_us {
            let explanation = format!(
                "the transaction was seen by {seen_us} us, but an operation that was invoked at {hidden_until_us} us missed it"
            );
            return Err(access.create_violation(ViolationKind::Atomicity, &explanation));
        }
        access.end_us = access.end_us.min(seen_us);
        if let Some(position) = observations.fold_below(hidden_until_us) {
            access.min_position = access.min_position.max((position + 1) | 1);
        }
    }
    Ok(())
}

/// Appends what this key adds to `visibilities`.
pub(super) fn derive_visibility(
    accesses: &[Access],
    visibilities: &[Visibility],
    updates: &mut Vec<(u32, Visibility)>,
) {
    let observations = Suffixes::new(
        iter_observations(accesses).map(|(time_us, position)| (position, time_us)),
        i64::min,
    );
    for access in accesses {
        let Some(index) = access.find_changing_transaction() else { continue };
        let header = &access.part.header;
        let own_result_us = access.summary.is_observer.then_some(header.observed_us);
        let seen_us = observations.fold_above(access.max_position).into_iter().chain(own_result_us);
        // After the completion, real time gives the same order on every key.
        let seen_us =
            seen_us.filter(|&seen_us| seen_us < header.completed_us).fold(NEVER, i64::min);
        let hidden_until_us = if access.is_possible() { access.start_us } else { NEVER };
        let known = visibilities[index as usize];
        let merged =
            known.merge(Visibility { has_executed: access.has_executed, hidden_until_us, seen_us });
        updates.extend((merged != known).then_some((index, merged)));
    }
}
