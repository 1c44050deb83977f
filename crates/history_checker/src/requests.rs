//! Merges the attempts of each request ID into at most one operation.
//!
//! The operation executed after the first attempt that was not refused had been invoked, and before any attempt
//! got an answer other than "refused" or "unknown".

use crate::{Event, Operation, Outcome, Status, Violation, ViolationKind, WriteResult};

/// The operations of one key.
#[derive(Debug, Default)]
pub(crate) struct Operations {
    /// Operations with a result that names a version.
    pub(crate) versioned: Vec<Event>,
    /// Scans that did not list the key.
    pub(crate) scanned_absent: Vec<Event>,
    /// Writes that may have executed before their `completed_us`. At most one per request ID did.
    pub(crate) unknown: Vec<Event>,
    /// For each result that only a resolve returned and whose ID had several operations, one event per operation.
    pub(crate) ambiguous: Vec<Vec<Event>>,
}

impl Operations {
    /// Replaces the content by the operations of `events`, which are sorted by request ID.
    pub(crate) fn collect<'a>(
        &mut self,
        events: impl Iterator<Item = &'a Event>,
        uncertainty_us: u64,
    ) -> Result<(), Violation> {
        self.versioned.clear();
        self.scanned_absent.clear();
        self.unknown.clear();
        self.ambiguous.clear();
        let mut attempts: Vec<&Event> = Vec::new();
        for event in events {
            match (event.operation, event.outcome) {
                (_, Outcome::Refused) | (Operation::Get, Outcome::Unknown) => {}
                (Operation::Get, Outcome::Read { .. } | Outcome::ScannedPresent { .. }) => {
                    self.versioned.push(*event)
                }
                (Operation::Get, Outcome::ScannedAbsent) => self.scanned_absent.push(*event),
                (operation, Outcome::Write(_) | Outcome::Unknown)
                    if operation != Operation::Get =>
                {
                    if attempts.last().is_some_and(|last| last.request_id != event.request_id) {
                        self.merge_attempts(&attempts, uncertainty_us)?;
                        attempts.clear();
                    }
                    attempts.push(event);
                }
                _ => {
                    let explanation = "the outcome has the wrong type for the operation";
                    return Err(Violation::new(ViolationKind::WrongResult, explanation, &[event]));
                }
            }
        }
        self.merge_attempts(&attempts, uncertainty_us)
    }

    fn merge_attempts(
        &mut self,
        attempts: &[&Event],
        uncertainty_us: u64,
    ) -> Result<(), Violation> {
        if let [attempt] = attempts
            && attempt.operation != Operation::Resolve
            && get_stored_result(attempt).is_some_and(|result| result.status != Status::Cancelled)
        {
            self.versioned.push(**attempt);
            return Ok(());
        }
        let result = find_common_result(attempts)?;
        if result.is_some_and(|result| result.status == Status::Cancelled) {
            return check_cancellation(attempts, uncertainty_us);
        }
        check_expiry(attempts, result)?;
        let candidates = find_candidates(attempts, result)?;
        match (result, candidates.as_slice()) {
            (None, _) => self.unknown.extend(candidates),
            (Some(_), [operation]) => self.versioned.push(*operation),
            (Some(_), _) => self.ambiguous.push(candidates),
        }
        Ok(())
    }
}

fn create_violation(explanation: &str, attempts: &[&Event]) -> Violation {
    Violation::new(ViolationKind::RequestId, explanation, attempts)
}

fn has_status(attempt: &Event, status: Status) -> bool {
    matches!(attempt.outcome, Outcome::Write(result) if result.status == status)
}

/// Returns the attempt's result if it is the one that the request ID's record holds.
fn get_stored_result(attempt: &Event) -> Option<WriteResult> {
    match attempt.outcome {
        Outcome::Write(result)
            if !matches!(result.status, Status::IdExpired | Status::IdMismatch) =>
        {
            Some(result)
        }
        _ => None,
    }
}

fn find_common_result(attempts: &[&Event]) -> Result<Option<WriteResult>, Violation> {
    let mut results = attempts.iter().filter_map(|attempt| get_stored_result(attempt));
    let Some(first) = results.next() else { return Ok(None) };
    if results.all(|result| {
        result == first || (result.status, first.status) == (Status::Cancelled, Status::Cancelled)
    }) {
        Ok(Some(first))
    } else {
        Err(create_violation("a duplicate did not get the original result", attempts))
    }
}

fn check_cancellation(attempts: &[&Event], uncertainty_us: u64) -> Result<(), Violation> {
    let resolves = attempts.iter().filter(|attempt| attempt.operation == Operation::Resolve);
    let resolved_us = resolves.map(|attempt| attempt.invoked_us).min().unwrap_or(u64::MAX);
    let is_early = |attempt: &&Event| {
        has_status(attempt, Status::Cancelled)
            && attempt.completed_us.saturating_add(uncertainty_us) < resolved_us
    };
    if attempts.iter().any(is_early) {
        return Err(create_violation(
            "the request ID was cancelled before any resolve was invoked",
            attempts,
        ));
    }
    Ok(())
}

/// An `IdExpired` result has the key's version at that answer, so a `result` with a higher version is from a later execution.
fn check_expiry(attempts: &[&Event], result: Option<WriteResult>) -> Result<(), Violation> {
    let Some(result) = result else { return Ok(()) };
    let precedes_result = |attempt: &&Event| match attempt.outcome {
        Outcome::Write(other) => {
            other.status == Status::IdExpired && other.version < result.version
        }
        _ => false,
    };
    if attempts.iter().any(precedes_result) {
        return Err(create_violation(
            "the request ID executed after it was answered as expired",
            attempts,
        ));
    }
    Ok(())
}

/// Returns one merged event for each operation that can be the one that executed.
fn find_candidates(
    attempts: &[&Event],
    result: Option<WriteResult>,
) -> Result<Vec<Event>, Violation> {
    let answered = attempts.iter().filter(|attempt| attempt.outcome != Outcome::Unknown);
    let completed_us = answered.map(|attempt| attempt.completed_us).min().unwrap_or(u64::MAX);
    let outcome = result.map_or(Outcome::Unknown, Outcome::Write);
    let writes = || attempts.iter().filter(|attempt| attempt.operation != Operation::Resolve);

    let mut candidates: Vec<Event> = Vec::new();
    // An event with `IdExpired` counts too: it may stand for several attempts, of which an earlier one executed.
    for attempt in writes() {
        match candidates.iter_mut().find(|candidate| candidate.operation == attempt.operation) {
            Some(candidate) => candidate.invoked_us = candidate.invoked_us.min(attempt.invoked_us),
            None => candidates.push(Event { outcome, completed_us, ..**attempt }),
        }
    }
    for attempt in writes() {
        if has_status(attempt, Status::IdMismatch) {
            candidates.retain(|candidate| candidate.operation != attempt.operation);
        } else if get_stored_result(attempt).is_some() {
            candidates.retain(|candidate| candidate.operation == attempt.operation);
        }
    }
    let has_mismatch = attempts.iter().any(|attempt| has_status(attempt, Status::IdMismatch));
    if candidates.is_empty() && (result.is_some() || has_mismatch) {
        return Err(create_violation(
            "no single operation with this request ID explains the answers",
            attempts,
        ));
    }
    Ok(candidates)
}
