//! Merges the attempts and resolves of each request ID into at most one transaction, and checks that they agree.

use std::fmt;
use std::hash::{Hash, Hasher};

use itertools::Itertools;
use xxhash_rust::xxh3::Xxh3Default;

use super::{Call, Step, StepResult, TransactionEvent, TransactionStatus as Status};
use crate::{Violation, ViolationKind};

/// The completion time of a transaction without an answer.
pub(super) const NEVER: i64 = i64::MAX;

/// What all parts of a transaction share.
#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub(super) request_id: Option<u64>,
    /// `Applied`, `Aborted` or `Unknown`.
    pub(super) status: Status,
    pub(super) snapshot_id: Option<u32>,
    pub(super) invoked_us: i64,
    /// The first answer's time, plus the clock uncertainty.
    pub(super) completed_us: i64,
    /// The same for the answer that completed the exact results. A retry can return more than the first answer.
    pub(super) observed_us: i64,
}

/// A transaction that executed once, or may have. If that is unknown, its results are those that it has if it applies.
#[derive(Clone, Debug)]
pub(super) struct Request<'a> {
    pub(super) header: Header,
    pub(super) steps: Vec<Step<'a>>,
}

/// Converts a recorded time or duration.
pub(super) fn convert_time(time_us: u64) -> i64 {
    time_us.try_into().unwrap_or(NEVER)
}

impl Header {
    pub(super) fn new(
        request_id: Option<u64>,
        status: Status,
        invoked_us: i64,
        completed_us: i64,
    ) -> Self {
        let observed_us = completed_us;
        Self { request_id, status, snapshot_id: None, invoked_us, completed_us, observed_us }
    }

    /// Returns whether the transaction is known to have executed.
    pub(super) fn is_certain(&self) -> bool {
        self.status != Status::Unknown
    }
}

impl fmt::Display for Header {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.completed_us {
            NEVER => write!(formatter, "[{} us, never]", self.invoked_us)?,
            completed_us => write!(formatter, "[{} us, {completed_us} us]", self.invoked_us)?,
        }
        match (self.snapshot_id, self.request_id) {
            (Some(snapshot_id), _) => write!(formatter, " snapshot {snapshot_id}"),
            (None, Some(request_id)) => {
                write!(formatter, " request {request_id:x}, {:?}", self.status)
            }
            (None, None) => write!(formatter, " {:?}", self.status),
        }
    }
}

/// Returns the transactions of `events`, which include all events of their request IDs.
pub(super) fn merge_requests<'a>(
    mut events: Vec<TransactionEvent<'a>>,
    uncertainty_us: u64,
    violations: &mut Vec<Violation>,
) -> Vec<Request<'a>> {
    events.retain(|event| event.status != Status::Refused && !event.steps.is_empty());
    for event in &mut events {
        event.completed_us = match event.status {
            Status::Unknown => u64::MAX,
            _ => event.completed_us.saturating_add(uncertainty_us),
        };
    }
    events.sort_by_key(|event| (event.request_id, event.completed_us));
    let mut requests = Vec::with_capacity(events.len());
    for same_id in events.chunk_by_mut(|left, right| {
        left.request_id.is_some() && left.request_id == right.request_id
    }) {
        if let Err(violation) = merge_request_id(same_id, &mut requests) {
            violations.push(violation);
        }
    }
    requests
}

/// A request ID is scoped to a key, so transactions without a common key may share one.
fn merge_request_id<'a>(
    events: &mut [TransactionEvent<'a>],
    requests: &mut Vec<Request<'a>>,
) -> Result<(), Violation> {
    for index in 0..events.len() {
        let event = &events[index];
        let others = || {
            events[..index]
                .iter()
                .chain(&events[index + 1..])
                .filter(|other| has_common_key(event, other))
        };
        let is_resolve = |other: &TransactionEvent| {
            other.call == Call::Resolve && other.invoked_us <= event.completed_us
        };
        if event.status == Status::Cancelled && !is_resolve(event) && !others().any(is_resolve) {
            return Err(create_violation(
                "the request ID was cancelled before any resolve was invoked",
                events,
            ));
        }
        let mut conflicts =
            others().filter(|other| hash_operations(other) != hash_operations(event));
        match event.call {
            _ if !has_result(event) => {}
            // The result may be that of the other transaction.
            Call::Resolve if conflicts.next().is_some() => {
                (events[index].status, events[index].completed_us) = (Status::Unknown, u64::MAX);
            }
            Call::Execute
                if conflicts.any(|other| other.call == Call::Execute && has_result(other)) =>
            {
                return Err(create_violation(
                    "two transactions executed with one request ID on one key",
                    events,
                ));
            }
            _ => {}
        }
    }
    events.sort_by_key(hash_operations);
    for attempts in events.chunk_by(|left, right| hash_operations(left) == hash_operations(right)) {
        requests.extend(merge_attempts(attempts)?);
    }
    Ok(())
}

fn has_common_key(left: &TransactionEvent, right: &TransactionEvent) -> bool {
    left.steps.iter().any(|step| right.steps.iter().any(|other| other.key == step.key))
}

fn has_result(event: &TransactionEvent) -> bool {
    matches!(event.status, Status::Applied | Status::Aborted)
}

fn hash_operations(event: &TransactionEvent) -> u64 {
    let mut hasher = Xxh3Default::new();
    event.steps.iter().for_each(|step| (step.key, step.action, step.is_required).hash(&mut hasher));
    hasher.finish()
}

/// Merges events with equal operations, whose answers are in order of completion. Returns `None` if none can have executed.
fn merge_attempts<'a>(attempts: &[TransactionEvent<'a>]) -> Result<Option<Request<'a>>, Violation> {
    let statuses = attempts.iter().map(|attempt| attempt.status);
    let mut stored =
        statuses.filter(|status| !matches!(status, Status::Unknown | Status::IdExpired));
    if !attempts.iter().any(has_result) && stored.clone().next().is_some() {
        return Ok(None);
    }
    let status = stored.next().unwrap_or(Status::Unknown);
    if stored.any(|other| other != status) {
        return Err(create_violation("a duplicate did not get the original status", attempts));
    }
    let sent = attempts.iter().filter(|attempt| attempt.call != Call::Resolve);
    let completed_us = attempts.iter().map(|attempt| attempt.completed_us).fold(u64::MAX, u64::min);
    let invoked_us = match sent.map(|attempt| attempt.invoked_us).min() {
        Some(invoked_us) if invoked_us <= completed_us => invoked_us,
        _ if status == Status::Unknown => return Ok(None),
        _ => {
            return Err(create_violation(
                "a result precedes every attempt that was not refused",
                attempts,
            ));
        }
    };
    let first = &attempts[0];
    let mut header =
        Header::new(first.request_id, status, convert_time(invoked_us), convert_time(completed_us));
    if let Call::Snapshot(snapshot_id) = first.call {
        header.snapshot_id = Some(snapshot_id);
    }
    let mut steps = first
        .steps
        .iter()
        .map(|step| Step { result: StepResult::Unreported, ..*step })
        .collect_vec();
    for attempt in attempts.iter().filter(|attempt| has_result(attempt)) {
        for (step, &Step { result, .. }) in steps.iter_mut().zip(&attempt.steps) {
            let merged = merge_results(step.result, result).ok_or_else(|| {
                create_violation("a duplicate did not get the original result", attempts)
            })?;
            if merged != step.result {
                (step.result, header.observed_us) = (merged, convert_time(attempt.completed_us));
            }
        }
    }
    normalize_results(status, &mut steps).map_err(|explanation| Violation {
        kind: ViolationKind::Atomicity,
        ..create_violation(explanation, attempts)
    })?;
    Ok(Some(Request { header, steps }))
}

/// Returns the more detailed result, or `None` if the two differ.
fn merge_results(left: StepResult, right: StepResult) -> Option<StepResult> {
    match (left, right) {
        (result, StepResult::Unreported) | (StepResult::Unreported, result) => Some(result),
        (StepResult::Exact(_), StepResult::Exact(_))
        | (StepResult::LegOverflow(_), StepResult::LegOverflow(_)) => {
            (left == right).then_some(left)
        }
        (result @ StepResult::LegOverflow(_), other)
        | (other, result @ StepResult::LegOverflow(_)) => {
            (other.get_success() == Some(true)).then_some(result)
        }
        (_, result @ StepResult::Exact(_)) | (result, _) => {
            (left.get_success() == right.get_success()).then_some(result)
        }
    }
}

/// Checks `status` against the results, and adds the results that it implies.
fn normalize_results(status: Status, steps: &mut [Step]) -> Result<(), &'static str> {
    if status != Status::Aborted {
        for step in steps.iter_mut().filter(|step| step.is_required) {
            step.result = merge_results(step.result, StepResult::Succeeded)
                .ok_or("the transaction was applied, but a required operation failed")?;
        }
        return Ok(());
    }
    // `expand_holds` adds the failed operation of a leg that overflows.
    if !steps.iter().any(|step| step.result.is_leg_overflow())
        && steps.iter().all(|step| !step.is_required || step.result.get_success() == Some(true))
    {
        return Err("the transaction was aborted, but every required operation succeeded");
    }
    Ok(())
}

fn create_violation(explanation: &str, attempts: &[TransactionEvent]) -> Violation {
    let lines = attempts.iter().map(|attempt| {
        let (invoked_us, completed_us) =
            (convert_time(attempt.invoked_us), convert_time(attempt.completed_us));
        let header = Header::new(attempt.request_id, attempt.status, invoked_us, completed_us);
        format!("{header}: {:?} {}", attempt.call, attempt.steps.iter().format("; "))
    });
    Violation::from_lines(attempts[0].steps[0].key, ViolationKind::RequestId, explanation, lines)
}
