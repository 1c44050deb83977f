//! The clients of transactions. A run has them if [`Scenario::transactions`](crate::Scenario::transactions) is not empty.
//!
//! They retry through other nodes, resolve through any key, and follow an answer by reads of the other keys. `completion` finally
//! fetches every stored result, whose versions make the search for a serial order nearly linear.

mod completion;
mod history;
mod workload;

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_kv::{
    Command, Operation, OperationResult, Transaction, TransactionResult, TransactionStatus,
    WriteStatus, is_permanent_id,
};
use epochkv_node::{Refusal, Request, Response};

use self::history::RecordedCall;
pub(crate) use self::workload::TransactionKeys;
pub use self::workload::TransactionKind;
use self::workload::{REMOVAL_LEG, create_read};
use crate::clients::ClientEvent;
use crate::simulation::{Event, Simulation};

/// The search is exponential in the count of transactions whose results may be lost.
const MAX_UNCERTAIN_COUNT: usize = 6;

/// The first transaction with a request ID, and what the clients know about it.
struct SentTransaction {
    transaction: Transaction,
    /// The status that its keys store.
    status: Option<TransactionStatus>,
    /// Whether no retry can reveal anything further.
    is_complete: bool,
}

#[derive(Default)]
pub(crate) struct Transactions {
    /// By request ID.
    sent: BTreeMap<Bytes, SentTransaction>,
    calls: Vec<RecordedCall>,
}

/// Returns whether an operator may remove a request record of `transaction`.
pub(crate) fn is_removable(transaction: &Transaction) -> bool {
    transaction.operations.iter().any(|item| item.key == REMOVAL_LEG)
}

/// Returns whether all keys of `transaction` keep its result until the end of the run.
fn is_permanent(transaction: &Transaction) -> bool {
    is_permanent_id(&transaction.request_id) && !is_removable(transaction)
}

/// Checks that `result` has the detail that `transaction` asks for.
fn check_result_form(transaction: &Transaction, result: &TransactionResult) -> Result<(), String> {
    let has_executed =
        matches!(result.status, TransactionStatus::Applied | TransactionStatus::Aborted);
    let mut pairs = transaction.operations.iter().zip(&result.operations);
    let is_valid = result.operations.len()
        == if has_executed { transaction.operations.len() } else { 0 }
        && pairs.all(|(item, result)| match result {
            OperationResult::Exact(_) => true,
            _ if item.key == REMOVAL_LEG => true,
            _ if !is_permanent_id(&transaction.request_id) && !transaction.is_read_only() => true,
            OperationResult::Status(_) => !transaction.has_exact_results(),
            OperationResult::Unreported => !transaction.has_exact_results() && !item.is_required,
        });
    is_valid.then_some(()).ok_or_else(|| format!("{result:?} does not answer {transaction:?}"))
}

impl Transactions {
    /// Returns the transaction that `request` executes or resolves.
    pub fn find_transaction<'a>(&'a self, request: &'a Request) -> Option<&'a Transaction> {
        match request {
            Request::Transaction(transaction) => Some(transaction),
            Request::Write(command) => Some(&self.sent.get(&command.request_id)?.transaction),
            _ => None,
        }
    }

    /// Notes that `request` is sent. Returns whether it repeats a transaction whose result is stored.
    pub fn record_request(&mut self, request: &Request) -> bool {
        let Request::Transaction(transaction) = request else { return false };
        if transaction.is_read_only() {
            return false;
        }
        let sent = self.sent.entry(transaction.request_id.clone()).or_insert_with(|| {
            SentTransaction { transaction: transaction.clone(), status: None, is_complete: false }
        });
        sent.status.is_some()
            && sent.transaction.operations == transaction.operations
            && is_permanent(transaction)
    }

    /// Adds the `response` to a request for which [`Self::find_transaction`] gives a transaction.
    pub fn record_response(
        &mut self,
        request: &Request,
        response: &Response,
        times_us: [u64; 2],
    ) -> Result<(), String> {
        let transaction = self.find_transaction(request).expect("the caller has found it").clone();
        let (status, is_complete) = match (request, response) {
            (_, Response::Refused(_) | Response::Unknown) => (None, false),
            (Request::Transaction(_), Response::Transaction(result)) => {
                check_result_form(&transaction, result)?;
                let mut results = result.operations.iter();
                (Some(result.status), results.all(|result| result.find_exact().is_some()))
            }
            (Request::Write(_), Response::Write(result)) => (
                Some(TransactionStatus::from_part_status(result.status)),
                result.status == WriteStatus::Cancelled,
            ),
            _ => return Err(format!("{response:?} does not answer {request:?}")),
        };
        if let Some(sent) = self.sent.get_mut(&transaction.request_id)
            && sent.transaction.operations == transaction.operations
            && status.is_some_and(|status| status != TransactionStatus::IdExpired)
        {
            (sent.status, sent.is_complete) = (status, sent.is_complete || is_complete);
        }
        self.calls.push(RecordedCall::new(transaction, request, response, times_us));
        Ok(())
    }

    /// Returns the transactions that have executed, and whose results stay.
    fn list_permanent_results(&self) -> Vec<&Transaction> {
        let executed = self.sent.values().filter(|sent| {
            matches!(sent.status, Some(TransactionStatus::Applied | TransactionStatus::Aborted))
        });
        executed.map(|sent| &sent.transaction).filter(|sent| is_permanent(sent)).collect()
    }

    fn count_uncertain(&self) -> usize {
        let incomplete = self.sent.values().filter(|sent| !sent.is_complete);
        incomplete.filter(|sent| !is_permanent(&sent.transaction)).count()
    }

    /// Returns whether every retry of `request` may get `refusal`.
    pub fn is_final_refusal(&self, request: &Request, refusal: &Refusal) -> bool {
        matches!(refusal, Refusal::Invalid(_))
            && self.find_transaction(request).is_some_and(is_removable)
    }
}

impl Simulation {
    /// Gives the legs their first capacity.
    pub(crate) fn start_transactions(&mut self) {
        if !self.scenario.transactions.is_empty() {
            let restock = self.draw_transaction(TransactionKind::Restock, 0, false);
            self.send_to_any_node(Request::Transaction(restock));
        }
    }

    /// Returns a new transaction of one of the scenario's kinds, and sometimes schedules a concurrent retry.
    pub(crate) fn draw_transaction_request(&mut self, wall_ms: u64) -> Request {
        let may_expire = self.clients.transactions.count_uncertain() < MAX_UNCERTAIN_COUNT;
        let kind = match self.random.choose_item(&self.scenario.transactions) {
            TransactionKind::RemovableBooking if !may_expire => TransactionKind::Booking,
            kind => kind,
        };
        let transaction = self.draw_transaction(kind, wall_ms, may_expire);
        if self.random.draw_bool(0.15) {
            self.schedule_transaction_retry(&transaction, 1_000_000);
        }
        Request::Transaction(transaction)
    }

    /// Retries a transaction, and reads keys that its answer has changed or may have.
    pub(crate) fn react_to_transaction(&mut self, transaction: &Transaction, response: &Response) {
        let has_result = matches!(response, Response::Transaction(_) | Response::Write(_));
        let is_complete = (self.clients.transactions.sent.get(&transaction.request_id))
            .is_none_or(|sent| sent.is_complete);
        let (retry_probability, max_delay_us) = match (has_result, is_permanent(transaction)) {
            (false, _) => (0.5, 2_000_000),
            // The exact results must be fetched before the ID expires.
            (true, false) if !is_complete => (0.7, 500_000),
            (true, false) => (0.4, 8_000_000),
            (true, true) => (0.1, 8_000_000),
        };
        if self.random.draw_bool(retry_probability) {
            self.schedule_transaction_retry(transaction, max_delay_us);
        }
        if has_result && self.random.draw_bool(0.5) {
            let keys = Vec::from_iter(transaction.operations.iter().map(|item| &item.key));
            let read = match self.random.draw_bool(0.3) {
                true => Request::Transaction(create_read(keys)),
                false => Request::Get(self.random.choose_item(&keys).clone()),
            };
            self.queue.schedule_event(1, Event::Client(ClientEvent::Send(read)));
        }
    }

    /// Sometimes follows a read by one of another key, which must show the transactions that the first has.
    pub(crate) fn react_to_read(&mut self) {
        if !self.scenario.transactions.is_empty() && self.random.draw_bool(0.2) {
            let leg = self.random.choose_item(&self.clients.workload.transaction_keys.legs);
            self.queue.schedule_event(1, Event::Client(ClientEvent::Send(Request::Get(leg))));
        }
    }

    fn schedule_transaction_retry(&mut self, transaction: &Transaction, max_delay_us: u64) {
        if transaction.is_read_only() {
            return;
        }
        // A resolve concerns the first transaction with its ID.
        let first = self.clients.transactions.sent.get(&transaction.request_id);
        let is_first =
            first.is_none_or(|first| first.transaction.operations == transaction.operations);
        let request = match is_first && self.random.draw_bool(0.3) {
            true => self.draw_resolve(transaction),
            false => {
                let returns_values = self.random.draw_bool(0.7);
                Request::Transaction(Transaction { returns_values, ..transaction.clone() })
            }
        };
        self.schedule_request(request, max_delay_us);
    }

    /// Returns a resolve of `transaction` through any of its keys.
    fn draw_resolve(&mut self, transaction: &Transaction) -> Request {
        let key = self.random.choose_item(&transaction.operations).key;
        let request_id = transaction.request_id.clone();
        Request::Write(Command { key, request_id, operation: Operation::Resolve })
    }
}
