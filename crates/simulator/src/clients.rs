//! The clients: attempts, retries, and the history of what they saw.
//!
//! Requests and responses travel without delay, which gives the checker the tightest real-time order.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_history_checker::{self as checker, CheckOptions, History, Outcome};
use epochkv_kv::{
    Batch, Command, Operation, Scan, ScanPage, TransactionStatus, WriteStatus, get_request_expiry_s,
};
use epochkv_node::{Refusal, Request, Response};

use crate::batches::{Batches, split_batch};
use crate::faults::REMOVAL_KEY;
use crate::process::Input;
use crate::simulation::{Event, Simulation};
use crate::transactions::{Transactions, find_request_id, find_status, is_removable};
use crate::workload::Workload;
use crate::{Failure, FailureKind, Scenario};

/// The outcome of an expired write stays unknown, and the checker's search is exponential in the count of those.
const MAX_UNCERTAIN_ID_COUNT: usize = 16;
/// The checker's step limits. An undecided history is searched again with the next one.
const STEP_LIMITS: [usize; 3] = [0, 20_000_000, 2_000_000_000];

#[derive(Debug)]
pub(crate) enum ClientEvent {
    /// Sends a new operation, and schedules the next one.
    Arrival,
    /// Sends a new operation.
    Operation,
    /// Sends this request through any node.
    Send(Request),
    /// Reads a key through the machine with this index.
    Read(usize),
}

/// A request that a process has not answered.
#[derive(Debug)]
struct Attempt {
    request: Request,
    machine_index: usize,
    invoked_us: u64,
    /// Whether the request is a write whose ID had a result before.
    is_duplicate: bool,
}

pub(crate) struct Clients {
    pub workload: Workload,
    pub batches: Batches,
    pub transactions: Transactions,
    pub history: History,
    is_running: bool,
    call_count: u64,
    attempts: BTreeMap<u64, Attempt>,
    /// By request ID, the writes without a result.
    pub unsettled_writes: BTreeMap<Bytes, Command>,
    /// The expiring request IDs whose outcome no attempt has revealed.
    uncertain_ids: BTreeSet<Bytes>,
    /// The writes with a result.
    pub settled_writes: Vec<Command>,
    /// The request IDs with a result.
    settled_ids: BTreeSet<Bytes>,
    /// The call IDs whose response is kept for the caller.
    awaited_responses: BTreeMap<u64, Option<Response>>,
    /// By call ID.
    pub scripted_requests: BTreeMap<u64, (crate::ScriptedRequest, Option<Response>)>,
}

impl Clients {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            workload: Workload::new(scenario),
            transactions: Transactions::default(),
            batches: Batches::default(),
            history: History::new(),
            is_running: false,
            call_count: 0,
            attempts: BTreeMap::new(),
            unsettled_writes: BTreeMap::new(),
            uncertain_ids: BTreeSet::new(),
            settled_writes: Vec::new(),
            settled_ids: BTreeSet::new(),
            awaited_responses: BTreeMap::new(),
            scripted_requests: BTreeMap::new(),
        }
    }

    /// Keeps the response to `call_id` for [`Self::take_response`].
    pub fn await_response(&mut self, call_id: u64) {
        self.awaited_responses.insert(call_id, None);
    }

    pub fn take_response(&mut self, call_id: u64) -> Option<Response> {
        self.awaited_responses.get_mut(&call_id)?.take()
    }

    /// Returns an error that names an unanswered request, if there is one.
    pub fn check_all_answered(&self) -> Result<(), String> {
        self.attempts
            .values()
            .next()
            .map_or(Ok(()), |attempt| Err(format!("{attempt:?} has no response")))
    }

    /// Returns `attempt` with its `response`, or for a batch each step with its part.
    fn split_attempt(&self, attempt: &Attempt, response: &Response) -> Vec<(Attempt, Response)> {
        let Request::Batch(batch) = &attempt.request else {
            return vec![(
                Attempt { request: attempt.request.clone(), ..*attempt },
                response.clone(),
            )];
        };
        let create_attempt = |(request, response)| {
            let invoked_us = match request {
                Request::Get(_) => self.batches.get_first_invocation_us(batch),
                _ => attempt.invoked_us,
            };
            (Attempt { request, invoked_us, ..*attempt }, response)
        };
        split_batch(batch, response).into_iter().map(create_attempt).collect()
    }

    fn record_new_write(&mut self, command: &Command) {
        self.unsettled_writes.insert(command.request_id.clone(), command.clone());
        if get_request_expiry_s(&command.request_id).is_some() {
            self.uncertain_ids.insert(command.request_id.clone());
        }
    }

    fn record_attempt(&mut self, attempt: &Attempt, outcome: Outcome, now_us: u64) {
        match &attempt.request {
            Request::Write(Command { operation: Operation::Restore(_), .. }) => {}
            Request::Get(key) if key == REMOVAL_KEY => {}
            Request::Get(key) | Request::QuorumGet(key) => self
                .history
                .record(key, &checker::Event::from_get(outcome, attempt.invoked_us, now_us)),
            Request::Write(Command {
                operation: Operation::RemoveRequestIds { .. } | Operation::Removal(_),
                ..
            }) => {}
            Request::Write(command) if command.key == REMOVAL_KEY => {}
            Request::Write(command) => {
                let event =
                    checker::Event::from_command(command, outcome, attempt.invoked_us, now_us);
                self.history.record(&command.key, &event);
            }
            Request::Batch(_) => {
                for (attempt, _) in self.split_attempt(attempt, &Response::Unknown) {
                    self.record_attempt(&attempt, outcome, now_us);
                }
            }
            Request::Transaction(_)
            | Request::Hold(..)
            | Request::FindResult(_)
            | Request::Scan(_)
            | Request::Configure(_)
            | Request::Query(_)
            | Request::Copy(_) => {}
        }
    }

    fn record_page(
        &mut self,
        scan: &Scan,
        page: &ScanPage,
        invoked_us: u64,
        now_us: u64,
    ) -> Result<(), String> {
        let end = page.next_start.as_ref().or(scan.end.as_ref());
        let is_covered = |key: &Bytes| *key >= scan.start && end.is_none_or(|end| key < end);
        let is_valid = page.entries.len() <= scan.limit as usize
            && page.entries.is_sorted_by(|left, right| left.key < right.key)
            && page.entries.iter().all(|entry| is_covered(&entry.key))
            && page.next_start.as_ref().is_none_or(|next_start| *next_start > scan.start);
        if !is_valid {
            return Err(format!("{page:?} is no page of {scan:?}"));
        }
        let listed = page.entries.iter().filter(|entry| entry.key != REMOVAL_KEY).map(|entry| {
            let is_hold_key = self.workload.transaction_keys.is_hold_key(&entry.key);
            (&entry.key[..], Outcome::from_scan_entry(entry, scan.omits_values || is_hold_key))
        });
        let covered_keys =
            self.workload.iter_all_keys().filter(|key| is_covered(key)).map(|key| &key[..]);
        self.history.record_scan(listed, covered_keys, invoked_us, now_us);
        Ok(())
    }

    /// Adds a response to the history. The error says why it cannot answer the attempt.
    fn record_response(
        &mut self,
        attempt: &Attempt,
        response: &Response,
        now_us: u64,
    ) -> Result<(), String> {
        match (&attempt.request, response) {
            (_, Response::Refused(Refusal::Full(_) | Refusal::Invalid(_)))
                if attempt.is_duplicate =>
            {
                return Err(format!("{attempt:?} had a result, and now gets {response:?}"));
            }
            (request, _) if self.transactions.find_subject(request).is_some() => self
                .transactions
                .record_response(request, response, [attempt.invoked_us, now_us])?,
            (_, Response::Refused(_)) => self.record_attempt(attempt, Outcome::Refused, now_us),
            (_, Response::Unknown) => self.record_attempt(attempt, Outcome::Unknown, now_us),
            (Request::Get(key) | Request::QuorumGet(key), Response::Get(result)) => {
                self.record_attempt(attempt, result.into(), now_us);
                if let Some(key_index) = self.workload.find_key_index(key) {
                    self.workload.last_reads[key_index] = result.clone();
                }
            }
            (Request::Write(command), Response::Write(result)) => {
                self.record_attempt(attempt, result.into(), now_us);
                // An expired ID has no stored result, so a later attempt may be refused.
                if result.status == WriteStatus::IdExpired {
                    return Ok(());
                }
                self.uncertain_ids.remove(&command.request_id);
                if let Some(command) = self.unsettled_writes.remove(&command.request_id) {
                    self.settled_ids.insert(command.request_id.clone());
                    self.settled_writes.push(command);
                }
            }
            (Request::Scan(scan), Response::Scan(page)) => {
                self.record_page(scan, page, attempt.invoked_us, now_us)?
            }
            (Request::Copy(_), Response::Copy(copy)) => {
                // The state of a key with a queue lacks commands that may have been answered.
                let is_read = |key: &&Bytes| {
                    copy.epoch.interval.contains(key) && copy.store.find_queue_end(key).is_none()
                };
                for key in self.workload.iter_all_keys().filter(is_read) {
                    let outcome = (&copy.store.get(key)).into();
                    self.history.record(
                        key,
                        &checker::Event::from_get(outcome, attempt.invoked_us, now_us),
                    );
                }
            }
            (Request::Configure(_), Response::Configure(_))
            | (Request::Query(_), Response::Query(_)) => {}
            _ => return Err(format!("{response:?} does not answer {attempt:?}")),
        }
        Ok(())
    }
}

impl Simulation {
    pub fn start_load(&mut self) {
        self.clients.is_running = true;
        self.start_transactions();
        self.queue.schedule_event(0, Event::Client(ClientEvent::Arrival));
    }

    pub fn stop_load(&mut self) {
        self.clients.is_running = false;
    }

    /// Sends up to `max_count` further operations within `window_us`.
    pub fn schedule_burst(&mut self, max_count: u64, window_us: u64) {
        for _ in 0..self.random.draw_log_uniform(2..=max_count) {
            let delay_us = self.random.draw_uniform(0..=window_us);
            self.queue.schedule_event(delay_us, Event::Client(ClientEvent::Operation));
        }
    }

    /// Reads a key through the machine at `index` after `delay_us`.
    pub fn schedule_read(&mut self, index: usize, delay_us: u64) {
        self.queue.schedule_event(delay_us, Event::Client(ClientEvent::Read(index)));
    }

    pub fn handle_client_event(&mut self, event: ClientEvent) {
        if !self.clients.is_running {
            return;
        }
        match event {
            ClientEvent::Arrival => {
                let delay_us =
                    self.random.draw_uniform(1..=2 * self.scenario.operation_interval_us);
                self.queue.schedule_event(delay_us, Event::Client(ClientEvent::Arrival));
                self.send_new_operation();
            }
            ClientEvent::Operation => self.send_new_operation(),
            ClientEvent::Send(request) => self.send_to_any_node(request),
            ClientEvent::Read(index) if self.machines[index].process.is_some() => {
                let workload = &self.clients.workload;
                let key = workload.keys[workload.draw_key_index(&mut self.random)].clone();
                self.send_request(index, Request::Get(key));
            }
            ClientEvent::Read(_) => {}
        }
    }

    fn send_new_operation(&mut self) {
        // Some clients run on the nodes' machines.
        let index = self.clients.call_count as usize % (2 * self.machines.len());
        let wall_ms = self.get_client_wall_ms(index);
        let transaction_probability = self.scenario.transaction_probability;
        if transaction_probability > 0.0 && self.random.draw_bool(transaction_probability) {
            let request = self.draw_transaction_request(wall_ms);
            return self.send_to_any_node(request);
        }
        let may_expire = self.clients.uncertain_ids.len() < MAX_UNCERTAIN_ID_COUNT;
        let mut request = self.clients.workload.draw_request(
            &self.scenario,
            wall_ms,
            may_expire,
            &mut self.random,
        );
        self.redirect_request(&mut request);
        if let Request::Write(command) = &request
            && self.scenario.batch_probability > 0.0
            && !self.clients.workload.transaction_keys.is_hold_key(&command.key)
            && self.random.draw_bool(self.scenario.batch_probability)
        {
            let batch = self.draw_batch(command.clone(), wall_ms, may_expire);
            let writes = batch
                .iter_commands()
                .filter(|command| !matches!(command.operation, Operation::Get | Operation::Guard));
            writes.for_each(|command| self.clients.record_new_write(&command));
            if self.random.draw_bool(0.3) {
                self.schedule_batch_retry(&batch, 1_000_000);
            }
            return self.send_to_any_node(Request::Batch(batch));
        }
        if let Request::Write(command) = &request {
            self.clients.record_new_write(command);
            // A client whose own timeout is short retries while the first attempt is in flight.
            if self.random.draw_bool(0.1) {
                self.schedule_retry(command, 1_000_000);
            }
        }
        self.send_to_any_node(request);
    }

    /// Returns the correct Unix time.
    pub fn get_wall_ms(&self) -> u64 {
        self.machines[0].clock.start_wall_ms + self.get_time_us() / 1000
    }

    /// Returns the Unix time of a client that shares the jumps of the machine at `index`, if there is one.
    pub fn get_client_wall_ms(&self, index: usize) -> u64 {
        let has_jumped = self.faults.wrong_clocks.contains(&index);
        let offset_ms = if has_jumped { self.machines[index].clock.wall_offset_ms } else { 0 };
        self.get_wall_ms().saturating_add_signed(offset_ms)
    }

    /// Sends `request` to a random running process, whatever its role.
    pub fn send_to_any_node(&mut self, request: Request) {
        let running = self.list_machines(|machine| machine.process.is_some());
        if let Some(index) = self.random.find_item(&running) {
            self.send_request(index, request);
        }
    }

    /// Sends `request` to the running process at `machine_index`, and returns its call ID.
    pub fn send_request(&mut self, machine_index: usize, mut request: Request) -> u64 {
        self.clients.call_count += 1;
        let call_id = self.clients.call_count;
        self.trace_event(machine_index, format_args!("request {call_id}: {request:?}"));
        let is_duplicate = self.clients.transactions.record_request(&request)
            || matches!(&request, Request::Write(command) if self.clients.settled_ids.contains(&command.request_id));
        let invoked_us = self.get_time_us();
        self.backups.record_request(&request, invoked_us);
        let attempt = Attempt { request: request.clone(), machine_index, invoked_us, is_duplicate };
        // The history keeps the lower-case ID, so a second execution in upper case is a violation.
        let request_id = match &mut request {
            Request::Write(command) => Some(&mut command.request_id),
            Request::Transaction(transaction) => Some(&mut transaction.request_id),
            Request::Hold(hold, _) => Some(&mut hold.request_id),
            _ => None,
        };
        if let Some(request_id) = request_id
            && get_request_expiry_s(request_id).is_some()
            && call_id.is_multiple_of(5)
        {
            *request_id = request_id.to_ascii_uppercase().into();
        }
        self.clients.attempts.insert(call_id, attempt);
        self.push_input(machine_index, Input::Request(call_id, request));
        call_id
    }

    pub fn handle_response(
        &mut self,
        machine_index: usize,
        call_id: u64,
        response: Response,
    ) -> Result<(), Failure> {
        self.trace_event(machine_index, format_args!("response {call_id}: {response:?}"));
        let now_us = self.get_time_us();
        let Some(attempt) = self.clients.attempts.remove(&call_id) else {
            return Err(self.create_failure(
                FailureKind::Response,
                format!("token {call_id} got the second response {response:?}"),
            ));
        };
        for (attempt, response) in self.clients.split_attempt(&attempt, &response) {
            self.clients
                .record_response(&attempt, &response, now_us)
                .and_then(|()| self.check_expiry(&attempt.request, &response))
                .map_err(|message| self.create_failure(FailureKind::Response, message))?;
            self.backups
                .check_response(&attempt.request, &response, attempt.invoked_us, now_us)
                .map_err(|message| self.create_failure(FailureKind::History, message))?;
        }
        (self.clients.batches.record_response(&attempt.request, &response))
            .map_err(|message| self.create_failure(FailureKind::History, message))?;
        self.counters.add_count(get_counter_name(&attempt.request, &response), 1);
        if let Some((scripted, result)) = self.clients.scripted_requests.get_mut(&call_id)
            && !matches!(response, Response::Refused(_) | Response::Unknown)
        {
            scripted.latency_us = Some(now_us - attempt.invoked_us);
            *result = Some(response.clone());
        }
        match self.clients.awaited_responses.get_mut(&call_id) {
            Some(slot) => *slot = Some(response),
            None => self.schedule_reaction(attempt.request, &response),
        }
        Ok(())
    }

    /// Checks that a request ID is remembered for as long as the interface promises.
    fn check_expiry(&self, request: &Request, response: &Response) -> Result<(), String> {
        let is_expired = find_status(response) == Some(TransactionStatus::IdExpired);
        let Some(request_id) = find_request_id(request).filter(|_| is_expired) else {
            return Ok(());
        };
        let latest_ms = self.get_wall_ms() + self.scenario.max_skew_ms;
        // Expiry follows a majority of the clocks.
        if self.faults.wrong_clocks.len() > self.get_minority_size() {
            return Ok(());
        }
        let may_have_expired = get_request_expiry_s(request_id)
            .is_some_and(|expiry_s| u64::from(expiry_s) * 1000 <= latest_ms);
        let may_be_removed = request.find_written_key().is_some_and(|key| key == REMOVAL_KEY)
            || self.clients.transactions.find_subject(request).is_some_and(is_removable);
        if !may_have_expired && !may_be_removed {
            return Err(format!(
                "the request ID of {request:?} expired early, before {latest_ms} ms"
            ));
        }
        Ok(())
    }

    /// Ends the attempts of a process that has stopped, as a closed connection does.
    pub fn abandon_attempts(&mut self, machine_index: usize) -> Result<(), Failure> {
        let attempts = self
            .clients
            .attempts
            .iter()
            .filter(|(_, attempt)| attempt.machine_index == machine_index);
        let call_ids: Vec<_> = attempts.map(|(&call_id, _)| call_id).collect();
        call_ids
            .into_iter()
            .try_for_each(|call_id| self.handle_response(machine_index, call_id, Response::Unknown))
    }

    /// Follows a result by a read elsewhere, which exposes a stale replica, and retries writes.
    fn schedule_reaction(&mut self, request: Request, response: &Response) {
        if let Some(subject) = self.clients.transactions.find_subject(&request).cloned() {
            return self.react_to_transaction(&subject, response);
        }
        let (key, read_probability) = match (request, response) {
            (Request::Get(key), Response::Get(_)) => {
                self.react_to_read();
                (key, 0.3)
            }
            (Request::Write(command), Response::Write(_)) => {
                if self.random.draw_bool(0.1) {
                    self.schedule_retry(&command, 8_000_000);
                }
                (command.key, 0.6)
            }
            (Request::Write(command), _) if self.random.draw_bool(0.5) => {
                return self.schedule_retry(&command, 2_000_000);
            }
            (Request::Batch(batch), _) => {
                if self.random.draw_bool(0.3) {
                    self.schedule_batch_retry(&batch, 4_000_000);
                }
                (batch.key, 0.6)
            }
            _ => return,
        };
        if self.random.draw_bool(read_probability) && self.scenario.has_follow_up_reads {
            self.queue.schedule_event(1, Event::Client(ClientEvent::Send(Request::Get(key))));
        }
    }

    fn schedule_retry(&mut self, command: &Command, max_delay_us: u64) {
        let operation = if self.random.draw_bool(0.25) {
            Operation::Resolve
        } else {
            command.operation.clone()
        };
        let request = Request::Write(Command { operation, ..command.clone() });
        self.schedule_request(request, max_delay_us);
    }

    /// Repeats `batch`, or resolves the ID of its first step.
    fn schedule_batch_retry(&mut self, batch: &Batch, max_delay_us: u64) {
        let request = match batch.iter_commands().next().filter(|_| self.random.draw_bool(0.5)) {
            Some(command) => Request::Write(Command { operation: Operation::Resolve, ..command }),
            None => Request::Batch(batch.clone()),
        };
        self.schedule_request(request, max_delay_us);
    }

    pub fn schedule_request(&mut self, request: Request, max_delay_us: u64) {
        let delay_us = self.random.draw_log_uniform(max_delay_us / 500..=max_delay_us);
        self.queue.schedule_event(delay_us, Event::Client(ClientEvent::Send(request)));
    }

    /// Checks linearizability, durability and at-most-once on everything that the clients saw.
    pub fn check_history(&mut self) -> Result<(), Failure> {
        let now_us = self.get_time_us();
        for attempt in std::mem::take(&mut self.clients.attempts).values() {
            (self.clients.record_response(attempt, &Response::Unknown, now_us))
                .map_err(|message| self.create_failure(FailureKind::Response, message))?;
        }
        self.record_transaction_events();
        (self.clients.batches.check_order())
            .map_err(|message| self.create_failure(FailureKind::History, message))?;
        let (report, undecided_count) = search_history(&self.clients.history);
        self.counters.add_count("sim_history_undecided", undecided_count);
        if !report.is_ok() {
            return Err(self.create_failure(FailureKind::History, report.to_string()));
        }
        self.check_serial_order()
    }
}

/// Checks `history` with each of the [`STEP_LIMITS`] until it is decided. Also returns the count of undecided searches.
fn search_history(history: &History) -> (checker::CheckReport, u64) {
    let (mut report, mut undecided_count) = (checker::CheckReport::default(), 0);
    for step_limit in STEP_LIMITS {
        let options = CheckOptions { step_limit: Some(step_limit), ..CheckOptions::default() };
        report = checker::check_history(history, &options);
        if !report.is_undecided() {
            break;
        }
        undecided_count += 1;
    }
    (report, undecided_count)
}

fn get_counter_name(request: &Request, response: &Response) -> &'static str {
    let is_removal =
        matches!(request, Request::Write(Command { operation: Operation::Removal(_), .. }));
    match response {
        Response::Get(_) => "sim_response_get",
        Response::Scan(_) => "sim_response_scan",
        Response::Batch(_) => "sim_response_batch",
        Response::Hold(_) => "sim_response_hold",
        Response::Transaction(_) => "sim_response_transaction",
        Response::Copy(_) => "sim_response_copy",
        Response::Write(result) => match result.status {
            WriteStatus::Applied if is_removal => "sim_response_removal_applied",
            WriteStatus::Applied => "sim_response_write_applied",
            WriteStatus::Cancelled => "sim_response_write_cancelled",
            WriteStatus::IdExpired => "sim_response_write_expired",
            _ => "sim_response_write_unchanged",
        },
        Response::Configure(_) | Response::Query(_) => "sim_response_configuration",
        Response::Refused(Refusal::Overloaded) => "sim_response_overloaded",
        Response::Refused(Refusal::Saturated) => "sim_response_saturated",
        Response::Refused(Refusal::Full(_)) => "sim_response_full",
        Response::Refused(_) => "sim_response_refused",
        Response::Unknown => "sim_response_unknown",
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::ReadResult;

    use super::*;

    /// Five of ten unknown adds of even numbers explain a counter of 30, and none an odd one.
    #[test]
    fn undecided_search_is_repeated_until_it_has_the_right_verdict() {
        for (counter, is_linearizable) in [("30", true), ("31", false)] {
            let mut history = History::new();
            for index in 1..=10 {
                let operation =
                    Operation::Add { delta: 2 * index, min: None, max: None, if_present: false };
                let command =
                    Command { key: "key".into(), request_id: index.to_string().into(), operation };
                history.record(
                    b"key",
                    &checker::Event::from_command(&command, Outcome::Unknown, 1, 2),
                );
            }
            let result = ReadResult::new(Some(counter.into()), 5);
            history.record(b"key", &checker::Event::from_get((&result).into(), 3, 4));
            let (report, undecided_count) = search_history(&history);
            assert_eq!((report.is_ok(), undecided_count), (is_linearizable, 1), "{report}");
        }
    }
}
