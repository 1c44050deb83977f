//! Records an answer: in the history, as a latency sample, and as the last value that its region saw.

use epochkv_client::{Completion, Error, Reply, Request};
use epochkv_history_checker::{self as checker, Event, Outcome, TransactionEvent};
use epochkv_kv::{Operation, TransactionStatus, WriteStatus};

use super::session::{Duplication, KeyIndex, Measurement, Pending, Session};
use crate::latency::PhaseSamples;

/// Returns whether the latency of `request` counts as that of a write.
pub(super) fn is_write(request: &Request) -> bool {
    match request {
        Request::Transaction(transaction) => !transaction.is_read_only(),
        _ => matches!(request, Request::Write(_) | Request::Hold(_)),
    }
}

impl Session {
    pub(super) fn record_event(&mut self, pending: &Pending, completion: &Completion) {
        if !self.context.is_checkable {
            return;
        }
        let invoked_us = self.context.convert_to_unix_us(pending.created_at);
        let completed_us = self.context.convert_to_unix_us(completion.completed_at);
        let outcome = match &completion.outcome {
            Ok(Reply::Get(result)) => result.into(),
            Ok(Reply::Write(result)) => result.into(),
            Err(Error::Refused(_)) => Outcome::Refused,
            _ => Outcome::Unknown,
        };
        let event = match &pending.request {
            Request::Get(key) => {
                return self
                    .history
                    .record(key, &Event::from_get(outcome, invoked_us, completed_us));
            }
            Request::Write(command) => {
                let event = Event::from_command(command, outcome, invoked_us, completed_us);
                return self.history.record(&command.key, &event);
            }
            Request::Transaction(transaction) => {
                TransactionEvent::from_transaction(transaction, invoked_us, completed_us)
            }
            Request::Hold(request) => {
                TransactionEvent::from_hold(request, invoked_us, completed_us)
            }
            request => unreachable!("no workload has the request {request:?}"),
        };
        self.history.record_transaction(&match &completion.outcome {
            Ok(Reply::Transaction(result)) => event.with_result(result),
            Ok(Reply::Hold(result)) => event.with_hold_result(result),
            Err(Error::Refused(_)) => {
                TransactionEvent { status: checker::TransactionStatus::Refused, ..event }
            }
            _ => event,
        });
    }

    pub(super) fn record_seen_value(&self, pending: &Pending, completion: &Completion) {
        let Some(KeyIndex { keyset_index, index }) = pending.key_index else { return };
        let value = match (&pending.request, &completion.outcome) {
            (_, Ok(Reply::Get(result))) => result.value.as_deref(),
            (Request::Write(command), Ok(Reply::Write(result))) => {
                match (&command.operation, result.status) {
                    (Operation::Put { value, .. }, WriteStatus::Applied) => Some(&value[..]),
                    (Operation::Delete { .. }, WriteStatus::Applied | WriteStatus::NotFound) => {
                        None
                    }
                    (_, WriteStatus::ConditionFailed) if !result.was_present => None,
                    _ => return,
                }
            }
            _ => return,
        };
        self.context.keys[keyset_index].set_last_seen(self.slot.region_index, index, value);
    }
}

pub(super) fn record_sample(
    samples: &mut [PhaseSamples],
    measurement: Measurement,
    request: &Request,
    completion: &Completion,
) {
    let phase = &mut samples[measurement.phase_index];
    phase.unfinished_counts[measurement.second] -= 1;
    let stream = &mut phase.streams[measurement.stream_index];
    let status = completion.outcome.as_ref().ok().map(|reply| match reply {
        Reply::Write(result) => TransactionStatus::from_part_status(result.status),
        Reply::Hold(result) => TransactionStatus::from_part_status(result.status),
        Reply::Transaction(result) => result.status,
        _ => TransactionStatus::Applied,
    });
    let has_result =
        matches!(status, Some(TransactionStatus::Applied | TransactionStatus::Aborted));
    stream.rejected_count += u64::from(status == Some(TransactionStatus::Aborted));
    stream.duplicate_count +=
        u64::from(status.is_some() && measurement.duplication != Duplication::Never);
    let latency = completion.completed_at.saturating_duration_since(measurement.scheduled_at);
    stream.record_latency(is_write(request), measurement.second, has_result.then_some(latency));
}
