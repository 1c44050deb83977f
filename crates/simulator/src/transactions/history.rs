//! The check of a history with transactions.

use bytes::Bytes;
use epochkv_history_checker::{
    CheckOptions, TransactionEvent, TransactionMethod, TransactionStatus, check_history,
};
use epochkv_kv::Transaction;
use epochkv_node::{Request, Response};

use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// The steps of the search for a serial order. A history that needs more is checked by the constraints alone.
const STEP_LIMIT: usize = 3_000_000;

/// An attempt at a transaction, or a resolve of one.
pub(super) struct RecordedCall {
    transaction: Transaction,
    resolved_key: Option<Bytes>,
    response: Response,
    /// The times of the invocation and the completion.
    times_us: [u64; 2],
}

impl RecordedCall {
    pub(super) fn new(
        transaction: Transaction,
        request: &Request,
        response: &Response,
        times_us: [u64; 2],
    ) -> Self {
        let resolved_key = match request {
            Request::Write(command) => Some(command.key.clone()),
            _ => None,
        };
        Self { transaction, resolved_key, response: response.clone(), times_us }
    }

    fn create_event(&self) -> TransactionEvent<'_> {
        let (transaction, [invoked_us, completed_us]) = (&self.transaction, self.times_us);
        let event = TransactionEvent::from_transaction(transaction, invoked_us, completed_us);
        let event = if self.resolved_key.is_some() { event.into_resolve() } else { event };
        match (&self.response, &self.resolved_key) {
            (Response::Transaction(result), _) => event.with_result(result),
            (Response::Write(result), Some(key)) => event.with_resolved_result(key, result),
            (Response::Refused(_), _) => {
                TransactionEvent { status: TransactionStatus::Refused, ..event }
            }
            _ => event,
        }
    }
}

impl Simulation {
    /// Adds the calls of transactions to the history.
    pub(crate) fn record_transaction_events(&mut self) {
        for call in std::mem::take(&mut self.clients.transactions.calls) {
            self.clients.history.record_transaction(&call.create_event());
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
        let options = CheckOptions {
            step_limit: Some(STEP_LIMIT),
            transaction_method: TransactionMethod::Search,
            is_strict,
            ..CheckOptions::default()
        };
        let report = check_history(&self.clients.history, &options);
        let name = match (report.is_ok(), is_strict) {
            (true, true) => "sim_strict_order_found",
            (true, false) => "sim_serial_order_found",
            _ if report.is_undecided() => "sim_serial_order_undecided",
            _ => return Err(self.create_failure(FailureKind::History, report.to_string())),
        };
        self.counters.add_count(name, 1);
        Ok(())
    }
}
