//! The check of a history with transactions.

use bytes::Bytes;
use epochkv_history_checker::{
    Action, CheckOptions, Expiry, TransactionEvent, TransactionMethod, TransactionStatus,
    check_history,
};
use epochkv_kv::{Command, ExpiryCondition, LifetimeOperation, Operation, WriteStatus};
use epochkv_node::{Refusal, Request, Response};

use super::requests::has_steps;
use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// The steps of the search for a serial order. A history that needs more is checked by the constraints alone.
const STEP_LIMIT: usize = 3_000_000;

/// The time after its deadline by which a hold must have expired in a run without faults.
const MAX_EXPIRY_DELAY_US: u64 = 3_000_000;

/// An attempt at `subject`, or a resolve of it.
pub(super) struct RecordedCall {
    subject: Request,
    resolved_key: Option<Bytes>,
    response: Response,
    /// The times of the invocation and the completion.
    times_us: [u64; 2],
}

impl RecordedCall {
    pub(super) fn new(
        mut subject: Request,
        request: &Request,
        response: &Response,
        times_us: [u64; 2],
    ) -> Self {
        let resolved_key = request.find_written_key().filter(|_| !has_steps(request)).cloned();
        let mut response = response.clone();
        // A history has no deadlines to compare, so only the effect of such a condition is checked.
        if let Request::Write(Command { operation: Operation::Lifetime(operation), .. }) =
            &mut subject
            && let LifetimeOperation::SetExpiry { condition, .. } = &mut **operation
            && std::mem::replace(condition, ExpiryCondition::Always) != ExpiryCondition::Always
            && matches!(&response, Response::Write(result) if result.status == WriteStatus::ConditionFailed)
        {
            response = Response::Refused(Refusal::Unavailable);
        }
        Self { subject, resolved_key, response, times_us }
    }

    fn create_event(&self) -> TransactionEvent<'_> {
        let [invoked_us, completed_us] = self.times_us;
        let event = match &self.subject {
            Request::Transaction(transaction) => {
                TransactionEvent::from_transaction(transaction, invoked_us, completed_us)
            }
            Request::Hold(request, _) => {
                TransactionEvent::from_hold(request, invoked_us, completed_us)
            }
            Request::Write(command) => {
                TransactionEvent::from_command(command, invoked_us, completed_us)
            }
            request => unreachable!("{request:?} has no steps"),
        };
        let key = self.resolved_key.as_deref().unwrap_or(event.steps[0].key);
        let event = if self.resolved_key.is_some() { event.into_resolve() } else { event };
        match &self.response {
            Response::Transaction(result) => event.with_result(result),
            Response::Hold(result) => event.with_hold_result(result),
            Response::Write(result) => event.with_write_result(key, result),
            Response::Refused(_) => {
                TransactionEvent { status: TransactionStatus::Refused, ..event }
            }
            _ => event,
        }
    }
}

impl Simulation {
    /// Adds the calls of transactions to the history, with the durations that the run's clocks can guarantee.
    pub(crate) fn record_transaction_events(&mut self) {
        for call in std::mem::take(&mut self.clients.transactions.calls) {
            let mut event = call.create_event();
            for step in &mut event.steps {
                if let Action::CreateHold { ttl_us, .. }
                | Action::ExtendHold { ttl_us, .. }
                | Action::WithExpiry(_, Expiry::After(ttl_us)) = &mut step.action
                {
                    *ttl_us = self.get_min_lifetime_us(*ttl_us);
                }
            }
            self.clients.history.record_transaction(&event);
        }
    }

    /// Searches for one serial order of all operations, if there are transactions.
    pub(crate) fn check_serial_order(&mut self) -> Result<(), Failure> {
        if self.clients.history.iter_transactions().next().is_none() {
            return Ok(());
        }
        // A switch ends the promise of strictness.
        let is_strict =
            self.scenario.is_strictly_serializable && !self.monitor.has_switched_under_load;
        // While a minority is stopped, every majority can depend on a delayed link.
        let outage_us = (self.faults.minority_stop_us)
            .map(|stop_us| [stop_us, self.faults.delayed_until_us])
            .filter(|[start_us, end_us]| start_us < end_us);
        let options = CheckOptions {
            outage_us,
            step_limit: Some(STEP_LIMIT),
            transaction_method: TransactionMethod::Search,
            is_strict,
            max_expiry_delay_us: is_strict.then_some(MAX_EXPIRY_DELAY_US),
            ..CheckOptions::default()
        };
        let report = check_history(&self.clients.history, &options);
        let name = match (report.is_ok(), is_strict) {
            (true, true) => "sim_strict_order_found",
            (true, false) => "sim_serial_order_found",
            _ if report.is_undecided() => "sim_serial_order_undecided",
            _ => return Err(self.create_failure(FailureKind::History, report.to_string())),
        };
        self.trace_event(0, format_args!("{report}"));
        self.counters.add_count(name, 1);
        Ok(())
    }
}
