//! Checks that each hold ends at most once, and adds the operations that the store performs for it.
//!
//! A release gets the adds that return the units. An expiry is one more release, without an answer, which is invoked at the
//! earliest permitted deadline. So the other checks see an early expiry, or a second return, as a change without a write.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::requests::{Header, NEVER, Request, convert_time};
use super::{Action, Step, StepResult, TransactionStatus};
use crate::CheckOptions;
use crate::{Operation, Violation, ViolationKind};

/// The indexes of the requests on one hold.
#[derive(Default)]
struct Hold {
    creations: Vec<usize>,
    /// The creations and extensions, each with its `ttl_us`.
    deadlines: Vec<(usize, i64)>,
    /// The confirmations and releases.
    endings: Vec<usize>,
    /// The releases that aborted by an overflow, each with the index of its leg.
    overflows: Vec<(usize, usize)>,
}

/// Returns whether `request` may have changed a hold or a deadline, or is a release that lacks its failed leg.
pub(super) fn changes_lifetime(request: &Request) -> bool {
    if request.steps.iter().any(|step| step.result.is_leg_overflow()) {
        return true;
    }
    request.header.status != TransactionStatus::Aborted
        && request.steps.iter().any(|step| {
            !matches!(step.action, Action::Plain(_) | Action::Check(_) | Action::CheckDeadline)
        })
}

/// Completes `requests`, which are all that satisfy [`changes_lifetime`].
pub(super) fn expand_holds(
    requests: &mut Vec<Request>,
    options: &CheckOptions,
    violations: &mut Vec<Violation>,
) {
    for ((key, hold_id), hold) in index_holds(requests) {
        let endings = hold.endings.iter().map(|&index| requests[index].header);
        let applied = endings.filter(Header::is_certain).collect_vec();
        if applied.len() > hold.creations.len().min(1) {
            let explanation = format!(
                "hold {hold_id:x} has {} applied confirmations and releases, and {} possible creations",
                applied.len(),
                hold.creations.len()
            );
            violations.push(Violation::from_lines(
                key,
                ViolationKind::Hold,
                &explanation,
                &applied,
            ));
        }
        let mut returns = Vec::new();
        for &index in &hold.creations {
            let steps = list_returns(&requests[index]);
            if hold.creations.len() == 1 {
                returns = steps;
            } else {
                // Several transactions had this ID, and which one executed is unknown. The units of each may return.
                let header = Header::new(
                    None,
                    TransactionStatus::Unknown,
                    requests[index].header.invoked_us,
                    NEVER,
                );
                requests.push(Request { header, steps });
            }
        }
        let release = Step {
            key,
            action: Action::ReleaseHold(hold_id),
            is_required: true,
            result: StepResult::Succeeded,
        };
        for &index in &hold.endings {
            let steps = &mut requests[index].steps;
            if let Some(position) =
                steps.iter().position(|step| (step.key, step.action) == (key, release.action))
            {
                steps.splice(position..position, returns.iter().copied());
            }
        }
        for &(index, leg_index) in &hold.overflows {
            if leg_index < returns.len() {
                requests[index].steps.extend(list_overflow_steps(&returns, leg_index));
            } else if hold.creations.len() <= 1 {
                let leg_count = returns.len();
                let explanation = format!(
                    "a release of hold {hold_id:x} failed on leg_index {leg_index}, but leg_count is {leg_count}"
                );
                let headers = [requests[index].header];
                violations.push(Violation::from_lines(
                    key,
                    ViolationKind::Hold,
                    &explanation,
                    headers,
                ));
            }
        }
        if applied.is_empty() && !hold.creations.is_empty() {
            returns.push(release);
            let header = create_expiry_header(&hold, requests, options);
            requests.push(Request { header, steps: returns });
        }
    }
}

fn index_holds<'a>(requests: &[Request<'a>]) -> BTreeMap<(&'a [u8], u64), Hold> {
    let mut holds: BTreeMap<_, Hold> = BTreeMap::new();
    for (index, request) in requests.iter().enumerate() {
        for step in request.steps.iter().filter(|step| step.result.get_success() != Some(false)) {
            match step.action {
                Action::CreateHold { hold_id, ttl_us } | Action::ExtendHold { hold_id, ttl_us } => {
                    let hold = holds.entry((step.key, hold_id)).or_default();
                    hold.deadlines.push((index, convert_time(ttl_us)));
                    hold.creations
                        .extend(matches!(step.action, Action::CreateHold { .. }).then_some(index));
                }
                Action::ConfirmHold(hold_id) | Action::ReleaseHold(hold_id) => {
                    let hold = holds.entry((step.key, hold_id)).or_default();
                    match step.result {
                        StepResult::LegOverflow(leg_index) => {
                            hold.overflows.push((index, leg_index as usize))
                        }
                        _ => hold.endings.push(index),
                    }
                }
                _ => {}
            }
        }
    }
    holds
}

fn list_returns<'a>(creation: &Request<'a>) -> Vec<Step<'a>> {
    let create_return = |step: &Step<'a>| match step.action {
        Action::Plain(Operation::Add { delta: delta @ ..0, .. }) => {
            let add = Operation::Add {
                delta: delta.saturating_neg(),
                min: None,
                max: None,
                if_present: true,
            };
            Some(Step {
                key: step.key,
                action: Action::Plain(add),
                is_required: false,
                result: StepResult::Unreported,
            })
        }
        _ => None,
    };
    creation.steps.iter().filter_map(create_return).collect()
}

/// Returns the operations on the legs of a release in which `returns[leg_index]` overflows. A successful add of 0 precedes
/// that one, so that an absent key or a value that is no counter does not explain its failure.
fn list_overflow_steps<'a>(returns: &[Step<'a>], leg_index: usize) -> Vec<Step<'a>> {
    let failure = Step { is_required: true, result: StepResult::Failed, ..returns[leg_index] };
    let add_zero = Operation::Add { delta: 0, min: None, max: None, if_present: true };
    let counter_check =
        Step { action: Action::Plain(add_zero), result: StepResult::Succeeded, ..failure };
    [&returns[..leg_index], &[counter_check, failure]].concat()
}

fn create_expiry_header(hold: &Hold, requests: &[Request], options: &CheckOptions) -> Header {
    let deadlines =
        || hold.deadlines.iter().map(|&(index, ttl_us)| (requests[index].header, ttl_us));
    let get_earliest_us =
        |(header, ttl_us): (Header, i64)| header.invoked_us.saturating_add(ttl_us);
    // An extension never shortens a hold.
    let certain = deadlines().filter(|(header, _)| header.is_certain());
    let earliest_us = (certain.map(get_earliest_us).max())
        .unwrap_or_else(|| deadlines().map(get_earliest_us).fold(NEVER, i64::min));
    let latest_us = deadlines()
        .map(|(header, ttl_us)| header.completed_us.saturating_add(ttl_us))
        .fold(0, i64::max);
    let must_expire = hold.endings.is_empty() && deadlines().all(|(header, _)| header.is_certain());
    match options.max_expiry_delay_us.filter(|_| must_expire).map(convert_time) {
        Some(delay_us) => {
            let due_us = match options.outage_us.map(|times_us| times_us.map(convert_time)) {
                Some([start_us, end_us]) if start_us < latest_us.saturating_add(delay_us) => {
                    latest_us.max(end_us)
                }
                _ => latest_us,
            };
            Header::new(
                None,
                TransactionStatus::Applied,
                earliest_us,
                due_us.saturating_add(delay_us),
            )
        }
        None => Header::new(None, TransactionStatus::Unknown, earliest_us, NEVER),
    }
}
