//! The clients of transactions, holds and deadlines. A run has them if [`Scenario::transactions`](crate::Scenario::transactions)
//! is not empty.
//!
//! They retry through other nodes, resolve through any key, and follow an answer by reads of the other keys. `completion` finally
//! fetches every stored result, whose versions make the search for a serial order nearly linear.

mod completion;
mod history;
mod lifetimes;
mod requests;
mod workload;

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_kv::{Command, Operation, Transaction, TransactionStatus};
use epochkv_node::{Refusal, Request, Response};

use self::history::RecordedCall;
use self::lifetimes::HoldEndings;
use self::requests::{
    check_result_form, create_resolve, create_retry, has_steps, is_permanent, is_retry, list_keys,
};
pub(crate) use self::requests::{find_request_id, is_removable};
pub(crate) use self::workload::TransactionKeys;
pub use self::workload::TransactionKind;
use crate::clients::ClientEvent;
use crate::simulation::{Event, Simulation};

/// The search is exponential in the count of transactions whose results may be lost.
const MAX_UNCERTAIN_COUNT: usize = 6;

/// The first request with a request ID, and what the clients know about it.
struct SentRequest {
    request: Request,
    /// The status that its keys store.
    status: Option<TransactionStatus>,
    /// Whether no retry can reveal anything further.
    is_complete: bool,
}

impl SentRequest {
    fn has_executed(&self) -> bool {
        matches!(self.status, Some(TransactionStatus::Applied | TransactionStatus::Aborted))
    }
}

#[derive(Default)]
pub(crate) struct Transactions {
    /// By request ID.
    sent: BTreeMap<Bytes, SentRequest>,
    calls: Vec<RecordedCall>,
    hold_endings: HoldEndings,
    /// The size of the largest value that a single-key put has sent to each key.
    put_sizes: BTreeMap<Bytes, usize>,
}

/// Returns what `response` says about the request ID of a write, a transaction or a hold.
pub(crate) fn find_status(response: &Response) -> Option<TransactionStatus> {
    match response {
        Response::Transaction(result) => Some(result.status),
        Response::Hold(result) => Some(TransactionStatus::from_part_status(result.status)),
        Response::Write(result) => Some(TransactionStatus::from_part_status(result.status)),
        _ => None,
    }
}

impl Transactions {
    /// Returns the request of this module that `request` is, or resolves.
    pub fn find_subject<'a>(&'a self, request: &'a Request) -> Option<&'a Request> {
        match has_steps(request) {
            true => Some(request),
            false => self.find_sent(request).map(|sent| &sent.request),
        }
    }

    fn find_sent(&self, request: &Request) -> Option<&SentRequest> {
        self.sent.get(find_request_id(request)?)
    }

    /// Notes that `request` is sent. Returns whether it repeats a request whose result is stored.
    pub fn record_request(&mut self, request: &Request) -> bool {
        if let Request::Write(Command { key, operation: Operation::Put { value, .. }, .. }) =
            request
        {
            let size = self.put_sizes.entry(key.clone()).or_default();
            *size = value.len().max(*size);
        }
        let Some(request_id) = find_request_id(request).filter(|_| has_steps(request)) else {
            return false;
        };
        let sent = self.sent.entry(request_id.clone()).or_insert_with(|| SentRequest {
            request: request.clone(),
            status: None,
            is_complete: false,
        });
        sent.has_executed() && is_retry(&sent.request, request) && is_permanent(request)
    }

    /// Adds the `response` to a request for which [`Self::find_subject`] gives one.
    pub fn record_response(
        &mut self,
        request: &Request,
        response: &Response,
        times_us: [u64; 2],
    ) -> Result<(), String> {
        let subject = self.find_subject(request).expect("the caller has found it").clone();
        let status = find_status(response);
        let is_complete = match (request, response) {
            (_, Response::Refused(_) | Response::Unknown) => false,
            (Request::Transaction(transaction), Response::Transaction(result)) => {
                check_result_form(transaction, result, &self.put_sizes)?;
                result.operations.iter().all(|result| result.find_exact().is_some())
            }
            (Request::Hold(..), Response::Hold(_)) | (Request::Write(_), Response::Write(_)) => {
                status == Some(TransactionStatus::Cancelled) || list_keys(&subject).len() == 1
            }
            _ => return Err(format!("{response:?} does not answer {request:?}")),
        };
        if let Some(sent) = find_request_id(&subject).and_then(|id| self.sent.get_mut(id))
            && is_retry(&sent.request, &subject)
            && status.is_some_and(|status| status != TransactionStatus::IdExpired)
        {
            (sent.status, sent.is_complete) = (status, sent.is_complete || is_complete);
        }
        self.calls.push(RecordedCall::new(subject, request, response, times_us));
        self.hold_endings.record_response(request, response)
    }

    /// Returns the transactions that have executed, and whose results stay.
    fn list_permanent_results(&self) -> Vec<&Transaction> {
        let executed = self.sent.values().filter(|sent| sent.has_executed());
        let transactions = executed.filter_map(|sent| match &sent.request {
            Request::Transaction(transaction) if is_permanent(&sent.request) => Some(transaction),
            _ => None,
        });
        transactions.collect()
    }

    fn count_uncertain(&self) -> usize {
        self.sent.values().filter(|sent| !sent.is_complete && !is_permanent(&sent.request)).count()
    }

    /// Returns whether every retry of `request` may get `refusal`.
    pub fn is_final_refusal(&self, request: &Request, refusal: &Refusal) -> bool {
        matches!(refusal, Refusal::Invalid(_))
            && self.find_subject(request).is_some_and(is_removable)
    }
}

impl Simulation {
    /// Gives the legs their first capacity.
    pub(crate) fn start_transactions(&mut self) {
        if !self.scenario.transactions.is_empty() {
            let restock = self.draw_transaction(TransactionKind::Restock, 0, false);
            self.send_to_any_node(restock);
        }
    }

    /// Returns a new request of one of the scenario's kinds, and sometimes schedules a concurrent retry.
    pub(crate) fn draw_transaction_request(&mut self, wall_ms: u64) -> Request {
        let may_expire = self.clients.transactions.count_uncertain() < MAX_UNCERTAIN_COUNT;
        let kind = match self.random.choose_item(&self.scenario.transactions) {
            TransactionKind::RemovableBooking if !may_expire => TransactionKind::Booking,
            kind => kind,
        };
        let request = self.draw_transaction(kind, wall_ms, may_expire);
        if self.random.draw_bool(0.15) {
            self.schedule_transaction_retry(&request, 1_000_000);
        }
        request
    }

    /// Retries `request`, and reads keys that it has changed or may have.
    pub(crate) fn react_to_transaction(&mut self, request: &Request, response: &Response) {
        let has_result = find_status(response).is_some();
        let sent = self.clients.transactions.find_sent(request);
        let (retry_probability, max_delay_us) = match (has_result, is_permanent(request)) {
            (false, _) => (0.5, 2_000_000),
            // The exact results must be fetched before the ID expires.
            (true, false) if sent.is_some_and(|sent| !sent.is_complete) => (0.7, 500_000),
            (true, false) => (0.4, 8_000_000),
            (true, true) => (0.1, 8_000_000),
        };
        if self.random.draw_bool(retry_probability) {
            self.schedule_transaction_retry(request, max_delay_us);
        }
        if has_result && self.random.draw_bool(0.5) {
            let keys = list_keys(request);
            let read = match self.random.draw_bool(0.3) {
                true => self.clients.workload.transaction_keys.create_read(keys),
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

    fn schedule_transaction_retry(&mut self, request: &Request, max_delay_us: u64) {
        if find_request_id(request).is_none() {
            return;
        }
        // A resolve concerns the first request with its ID.
        let first = self.clients.transactions.find_sent(request);
        let is_first = first.is_none_or(|first| is_retry(&first.request, request));
        let retry = match is_first && self.random.draw_bool(0.3) {
            true => self.draw_resolve(request),
            false => create_retry(request, self.random.draw_bool(0.7)),
        };
        self.schedule_request(retry, max_delay_us);
    }

    /// Returns a resolve of `request` through any of its keys.
    fn draw_resolve(&mut self, request: &Request) -> Request {
        Request::Write(create_resolve(request, self.random.choose_item(&list_keys(request))))
    }
}
