//! The task that owns a client's requests and streams: it routes, batches, retries and hedges.
//!
//! A request has at most one outstanding attempt per connection, so a tag and a connection identify an attempt.
//! The first result wins: all attempts at a write have one request ID and so one result, and every
//! attempt at a read starts after the caller's invocation.

mod connection;
mod directory;
mod overload_period;
mod pending;
mod retry_budget;
mod router;
mod send_window;
mod silence_monitor;
#[cfg(test)]
mod tests;
mod transaction_hedges;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use epochkv_api::{Directory, DirectoryDelta, KeyInterval};
use prost::Message;
use tokio::sync::{mpsc, oneshot};

pub(crate) use self::pending::Recipient;
use self::{
    connection::{BatchLimits, ConnectionIndex},
    directory::refresh_directory,
    overload_period::OverloadPeriod,
    pending::{MAX_PENDING_COUNT, Pending, PendingTable},
    retry_budget::RetryBudget,
    router::Router,
    transaction_hedges::TransactionHedges,
};
use crate::{
    AdminClient, ClientOptions, CompletionSink, Error, Refusal, RefusalReason, Reply, Request,
    Submission,
    proto::{self, RequestBatch, ResponseBatch, decode_json, response::Outcome},
    request_clock::RequestClock,
    transport::Connector,
};

const EVENT_CAPACITY: usize = 1024;
/// From each of these counts of unfinished requests, batches wait for one more [`ClientOptions::linger`].
/// So many are in flight only when each takes far longer than that.
const LINGER_THRESHOLDS: [usize; 2] = [256, 8_192];
/// The time after which a congested stream is tried again.
const CONGESTION_DELAY: Duration = Duration::from_millis(2);
/// The count of attempts at a request that do not wait for a backoff.
const IMMEDIATE_ATTEMPT_COUNT: u32 = 3;
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A resolve continues without retry budget, at this interval, because its request ID expires.
const RESOLVE_BACKOFF: Duration = Duration::from_secs(2);
/// A request waits for a congested stream for at most `hedge_delay` divided by this.
const QUEUE_DELAYS_PER_HEDGE_DELAY: u32 = 4;
/// A larger write is not hedged past a node that answers: it waits there for its turn, and a copy would take another.
const MAX_HEDGED_WRITE_SIZE: usize = 16 << 10;
/// The first attempt at a write waits one more `hedge_delay` for each such size, which a slow link needs to send it.
const WRITE_SIZE_PER_HEDGE_DELAY: usize = 256 << 10;
/// Overload that has lasted for less than the timeout divided by this is a burst.
const BURSTS_PER_TIMEOUT: u32 = 4;

/// New requests.
pub(crate) enum Input {
    /// With the part of the timeout that has already elapsed.
    Single(Request, Recipient, Duration),
    Bulk(Vec<Submission>, CompletionSink),
    /// Asks for at most that many starts of ranges in the interval.
    RangeStarts(KeyInterval, usize, oneshot::Sender<Vec<Bytes>>),
    /// Asks for the addresses that a watch tries.
    WatchAddresses(oneshot::Sender<Vec<String>>),
}

/// A message from one of the dispatcher's own tasks.
enum Event {
    /// With the time that the opening took.
    Opened(ConnectionIndex, mpsc::Sender<RequestBatch>, Duration),
    Responses(ConnectionIndex, ResponseBatch),
    /// The node of a silent stream does not answer a health check, or says that it is isolated.
    CheckFailed(ConnectionIndex),
    Closed(ConnectionIndex, Error),
    Directory(DirectoryDelta),
    /// The node list now has the address of the node that it comes from.
    EndpointListed,
}

pub(crate) struct Dispatcher {
    connector: Connector,
    router: Router,
    limits: BatchLimits,
    pending: PendingTable,
    retry_budget: RetryBudget,
    transaction_hedges: TransactionHedges,
    overload_period: OverloadPeriod,
    in_flight_count: Arc<AtomicUsize>,
    event_sender: mpsc::Sender<Event>,
    events: mpsc::Receiver<Event>,
    now: Instant,
    flushed_at: Instant,
    /// Whether a connection may have queued requests that it can send.
    needs_flush: bool,
    is_congested: bool,
}

impl Dispatcher {
    pub(crate) async fn connect(
        options: ClientOptions,
        in_flight_count: Arc<AtomicUsize>,
    ) -> Result<Self, Error> {
        if options.max_in_flight > MAX_PENDING_COUNT {
            let message =
                format!("max_in_flight {} exceeds {MAX_PENDING_COUNT}", options.max_in_flight);
            return Err(Refusal::invalid(message).into());
        }
        options.check_endpoints()?;
        let connector = Connector::new(options)?;
        let mut admin = AdminClient::from_connector(connector.clone());
        let answer = admin.get_directory_delta(0).await?;
        let mut directory = Directory::default();
        directory.apply_delta(decode_json(&answer.delta)?);
        if answer.is_time_outdated && !answer.is_address_unlisted {
            admin = directory::find_time_source(&connector, &directory).await.unwrap_or(admin);
        }
        // The first endpoint may be restarting. The region of the one that answered would then stay for good.
        let first_endpoint = connector.options.endpoints.first();
        let first_node =
            directory.iter_nodes().find(|node| Some(&node.info.grpc_address) == first_endpoint);
        let default_region = first_node.map_or(answer.region, |node| node.info.region.clone());
        let region = connector.options.region.clone().unwrap_or(default_region);
        crate::admin::validate_region(&region, &directory)?;
        let limits = BatchLimits::new(
            answer.max_batch_requests,
            answer.max_message_bytes,
            answer.max_requests_per_connection,
        );
        let router = Router::new(
            &connector.options.endpoints,
            region,
            directory.clone(),
            !answer.is_address_unlisted,
        );
        let dispatcher =
            Self::new(connector.clone().require_identity(), router, limits, in_flight_count);
        tokio::spawn(refresh_directory(
            admin,
            connector,
            directory,
            !answer.is_address_unlisted,
            dispatcher.event_sender.clone(),
        ));
        Ok(dispatcher)
    }

    fn new(
        connector: Connector,
        router: Router,
        limits: BatchLimits,
        in_flight_count: Arc<AtomicUsize>,
    ) -> Self {
        let (event_sender, events) = mpsc::channel(EVENT_CAPACITY);
        let now = Instant::now();
        Self {
            connector,
            router,
            limits,
            pending: PendingTable::new(now),
            retry_budget: RetryBudget::default(),
            transaction_hedges: TransactionHedges::default(),
            overload_period: OverloadPeriod::default(),
            in_flight_count,
            event_sender,
            events,
            now,
            flushed_at: now,
            needs_flush: false,
            is_congested: false,
        }
    }

    pub(crate) fn get_connector(&self) -> Connector {
        self.connector.clone()
    }

    pub(crate) fn get_clock(&self) -> RequestClock {
        self.connector.clock.clone()
    }

    /// Runs until every `Client` is dropped and every request has finished.
    pub(crate) async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Input>) {
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let (mut new_inputs, mut new_events) = (Vec::new(), Vec::new());
        let mut has_clients = true;
        while has_clients || self.pending.len() > 0 {
            let due_at =
                self.get_flush_time().into_iter().chain(self.pending.get_next_due_time()).min();
            if let Some(due_at) =
                due_at.map(Into::into).filter(|&due_at| due_at != timer.deadline())
            {
                timer.as_mut().reset(due_at);
            }
            tokio::select! {
                input_count = inputs.recv_many(&mut new_inputs, EVENT_CAPACITY), if has_clients => {
                    has_clients = input_count > 0;
                }
                _ = self.events.recv_many(&mut new_events, EVENT_CAPACITY) => {}
                () = &mut timer, if due_at.is_some() => {}
            }
            self.now = Instant::now();
            new_events.drain(..).for_each(|event| self.handle_event(event));
            new_inputs.drain(..).for_each(|input| self.handle_input(input));
            self.run_timers();
        }
    }

    fn run_timers(&mut self) {
        for tag in self.pending.take_due(self.now) {
            self.handle_timer(tag);
        }
        if self.get_flush_time().is_some_and(|flush_at| flush_at <= self.now) {
            self.flush();
        }
    }

    fn handle_input(&mut self, input: Input) {
        let deadline = self.now + self.connector.options.timeout;
        match input {
            Input::Single(request, recipient, elapsed) => {
                let deadline = deadline - elapsed.min(self.connector.options.timeout);
                let tag = self.pending.insert(Pending::new(request, recipient, deadline));
                self.start_attempt(tag);
            }
            Input::WatchAddresses(sender) => drop(sender.send(self.router.list_watch_addresses())),
            Input::RangeStarts(interval, max_count, sender) => {
                let _ = sender
                    .send(self.router.get_directory().list_range_starts(&interval, max_count));
            }
            Input::Bulk(submissions, sink) => {
                let unix_ms = self.connector.clock.get_time_ms();
                for Submission { tag, mut request, uses_another_node } in submissions {
                    request.assign_request_id(unix_ms);
                    let recipient = Recipient::Sink(tag, sink.clone());
                    let mut pending = Pending::new(request, recipient, deadline);
                    pending.uses_another_node = uses_another_node;
                    let tag = self.pending.insert(pending);
                    self.start_attempt(tag);
                }
            }
        }
    }

    fn start_attempt(&mut self, tag: u64) {
        let index = self.choose_connection(tag);
        self.queue_attempt(tag, index);
    }

    fn choose_connection(&mut self, tag: u64) -> Option<ConnectionIndex> {
        let pending = self.pending.get_mut(tag)?;
        self.router.choose_connection(
            self.now,
            pending.get_key(),
            &pending.attempts,
            pending.uses_another_node,
        )
    }

    /// Queues the request on the connection `index`, if there is one, and sets its timer for the next hedge.
    fn queue_attempt(&mut self, tag: u64, index: Option<ConnectionIndex>) {
        let Some(pending) = self.pending.get_mut(tag) else { return };
        let request = proto::Request { tag, operation: Some(pending.request.clone().into()) };
        let request_size = request.encoded_len();
        let max_size = self.limits.max_request_size;
        if request_size > max_size {
            // It would end the stream, with every other request on it.
            let message =
                format!("request_size {request_size} exceeds max_request_size {max_size}");
            return self.finish(tag, Err(Refusal::invalid(message)));
        }
        let mut shedding_index = None;
        if let Some(index) = index {
            pending.record_attempt(index, self.now);
            let connection = &mut self.router.connections[index];
            match connection.admit_request(pending.request.find_request_id().is_none()) {
                true => connection.queue.push_back(request),
                false => shedding_index = Some(index),
            }
        }
        self.needs_flush = true;
        // Later hedges wait longer, so that a stalled range does not multiply the load.
        let hedge_count = pending.iter_outstanding_connections().count().saturating_sub(1).max(1);
        let upload_count =
            if pending.attempt_count == 1 { request_size / WRITE_SIZE_PER_HEDGE_DELAY } else { 0 };
        let delay = self.connector.options.hedge_delay * (hedge_count + upload_count) as u32;
        self.pending.set_timer(tag, self.now + delay);
        if let Some(index) = index.filter(|_| request_size > MAX_HEDGED_WRITE_SIZE) {
            let uploads_until = &mut self.router.connections[index].uploads_until;
            *uploads_until = (*uploads_until).max(Some(self.now + delay));
        }
        // The refusal of a hedge sets no timer, so it follows the one above.
        if let Some(index) = shedding_index {
            self.refuse_congested_attempt(index, tag);
        }
    }

    fn handle_timer(&mut self, tag: u64) {
        let Some(pending) = self.pending.get_mut(tag) else { return };
        let ClientOptions { timeout, hedge_delay, .. } = *self.connector.options;
        for index in pending.iter_outstanding_connections() {
            self.router.connections[index].suspect_if_silent(self.now, hedge_delay.min(timeout));
        }
        pending.update_deadline(timeout);
        if self.now < pending.deadline {
            // A node that answers other requests is slow, not failed, and a hedge adds to its cluster's load.
            let is_slow = pending
                .iter_outstanding_connections()
                .any(|index| !self.router.connections[index].is_suspected());
            // A copy of a large transfer would share the link with it.
            let is_large = match &pending.request {
                Request::Write(command) if command.get_size() > MAX_HEDGED_WRITE_SIZE => true,
                Request::Transaction(transaction)
                    if transaction.get_size() > MAX_HEDGED_WRITE_SIZE =>
                {
                    true
                }
                Request::Scan(_) => true,
                _ => pending.iter_outstanding_connections().any(|index| {
                    self.router.connections[index].is_receiving_slowly(self.now, hedge_delay)
                }),
            };
            let is_hedge = pending.iter_outstanding_connections().next().is_some();
            let is_transaction = pending.has_several_keys();
            let index = self.choose_connection(tag);
            if is_hedge
                && (index.is_none() || (is_slow && is_large) || !self.take_hedge(is_transaction))
            {
                // The hedges of a failover return their cost within a round trip.
                let delay =
                    if is_slow { hedge_delay } else { hedge_delay / QUEUE_DELAYS_PER_HEDGE_DELAY };
                return self.pending.set_timer(tag, self.now + delay);
            }
            return self.queue_attempt(tag, index);
        }
        let refusal = match pending.last_refusal.take() {
            Some(refusal) => *refusal,
            None => Refusal::new(RefusalReason::Unavailable, "no node answered"),
        };
        let message = format!("no result within timeout {timeout:?}: {}", refusal.message);
        self.finish(tag, Err(Refusal { message, ..refusal }));
    }

    /// Suspects the node `index`, whose check has failed, and hedges the requests that wait only for it.
    ///
    /// These hedges have their own budget, since that of retries is smaller than the requests of a failed region. A request
    /// gets only one, and only to a node with capacity. The others keep their timers.
    fn hedge_outstanding_requests(&mut self, index: ConnectionIndex) {
        if self.router.connections[index].has_large_transfer(self.now) {
            return;
        }
        self.router.connections[index].mark_suspected(self.now);
        for tag in self.pending.list_outstanding(index) {
            if self.pending.get_mut(tag).is_some_and(|pending| pending.attempt_count == 1)
                && let Some(next) = self.choose_connection(tag)
                && !self.router.connections[next].is_suspected()
                && self.router.connections[next].has_capacity(self.now)
                && (!self.connector.options.sheds_load || self.retry_budget.take_failover())
            {
                self.queue_attempt(tag, Some(next));
            }
        }
    }

    /// Like [`Self::take_retry`], for a hedge. `is_transaction` if its request has several keys.
    fn take_hedge(&mut self, is_transaction: bool) -> bool {
        if !is_transaction {
            return self.take_retry();
        }
        let is_allowed = self.transaction_hedges.permits_hedge(self.now) && self.take_retry();
        if is_allowed {
            self.transaction_hedges.record_hedge();
        }
        is_allowed
    }

    /// Returns whether one more attempt may add to an overload.
    fn take_retry(&mut self) -> bool {
        !self.connector.options.sheds_load || self.retry_budget.take_retry()
    }

    /// Records that a connection is full, and returns whether that has lasted long enough to refuse the requests that wait.
    fn record_overload(&mut self) -> bool {
        let ClientOptions { timeout, sheds_load, .. } = *self.connector.options;
        self.overload_period.record_overload(self.now) >= timeout / BURSTS_PER_TIMEOUT && sheds_load
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Opened(index, sender, duration) => {
                self.router.connections[index].handle_opened(sender, duration);
                self.needs_flush = true;
            }
            Event::Responses(index, batch) => {
                self.needs_flush |= self.is_congested;
                for response in batch.responses {
                    self.handle_response(index, response);
                }
            }
            Event::CheckFailed(index) => self.hedge_outstanding_requests(index),
            Event::Closed(index, error) => self.handle_closed(index, error),
            Event::EndpointListed => {
                self.router.uses_listed_addresses = true;
                self.router.update_directory(|_| {});
            }
            Event::Directory(delta) => {
                self.router.update_directory(|directory| directory.apply_delta(delta));
            }
        }
    }

    fn handle_response(&mut self, index: ConnectionIndex, response: proto::Response) {
        let tag = response.tag;
        self.router.connections[index].record_response(self.now);
        if let Some(Outcome::Refused(refusal)) = &response.outcome
            && refusal.is_node_saturated
        {
            self.router.connections[index].record_saturation(self.now);
        }
        let reply = match Reply::try_from(response) {
            Ok(reply) => reply,
            Err(error) if error.get_refusal_reason() == Some(RefusalReason::Unavailable) => {
                return self.handle_unavailable(index, tag, error);
            }
            Err(error @ Error::Unknown { .. }) => {
                self.router.connections[index].replace_unavailable_stream(self.now);
                return self.handle_paid_failure(index, tag, error);
            }
            Err(error) => return self.handle_failure(index, tag, error),
        };
        self.router.connections[index].record_result(self.now);
        self.retry_budget.record_result();
        let Some(pending) = self.pending.get_mut(tag) else { return };
        let first = pending.iter_outstanding_connections().next();
        if first.is_some_and(|first| self.router.connections[first].is_suspected()) {
            self.retry_budget.refund_retry();
        }
        if first.is_some_and(|first| first != index) && pending.has_several_keys() {
            self.transaction_hedges.record_win(self.now);
        }
        match pending.request.matches_reply(&reply) {
            true => self.finish(tag, Ok(reply)),
            false => {
                self.handle_failure(index, tag, Error::unknown("the reply has the wrong type"))
            }
        }
    }

    /// Handles a node's answer that it reaches no majority. If no other node has results either, a retry costs budget.
    /// Otherwise a cluster would return from an outage to all the requests of the last `timeout`.
    fn handle_unavailable(&mut self, index: ConnectionIndex, tag: u64, error: Error) {
        let ClientOptions { timeout, hedge_delay, .. } = *self.connector.options;
        self.router.connections[index].suspect_if_silent(self.now, hedge_delay.min(timeout));
        self.router.connections[index].replace_unavailable_stream(self.now);
        let is_futile = self.router.connections[index].is_suspected()
            && (self.choose_connection(tag))
                .is_none_or(|next| self.router.connections[next].is_suspected());
        match is_futile {
            true => self.handle_paid_failure(index, tag, error),
            false => self.handle_failure(index, tag, error),
        }
    }

    /// Handles a failure whose retry costs budget. Without budget the request ends, unless another attempt is outstanding.
    fn handle_paid_failure(&mut self, index: ConnectionIndex, tag: u64, error: Error) {
        let is_last_attempt = self.pending.get_mut(tag).is_some_and(|pending| {
            !pending.request.is_resolve() && pending.iter_outstanding_connections().eq([index])
        });
        if !is_last_attempt || self.take_retry() {
            return self.handle_failure(index, tag, error);
        }
        self.pending.get_mut(tag).expect("it has an attempt").record_failure(index, error);
        self.finish_with_last_refusal(tag);
    }

    /// Fails the connection's attempts: as refused if they never left the client, otherwise as unknown.
    fn handle_closed(&mut self, index: ConnectionIndex, error: Error) {
        let connection = &mut self.router.connections[index];
        let sent_tags =
            if connection.is_open() { self.pending.list_outstanding(index) } else { Vec::new() };
        let mut unsent_tags: Vec<u64> =
            connection.handle_closed(self.now).iter().map(|request| request.tag).collect();
        unsent_tags.sort_unstable();
        let refusal = error.into_refusal();
        for tag in sent_tags.into_iter().filter(|tag| unsent_tags.binary_search(tag).is_err()) {
            self.handle_failure(index, tag, Error::unknown(&refusal.message));
        }
        for tag in unsent_tags {
            self.handle_failure(index, tag, refusal.clone().into());
        }
    }

    fn handle_failure(&mut self, index: ConnectionIndex, tag: u64, error: Error) {
        let Some(pending) = self.pending.get_mut(tag) else { return };
        let (reason, is_retryable) = (error.get_refusal_reason(), error.is_retryable());
        pending.record_failure(index, error);
        if !is_retryable {
            return self.finish_with_last_refusal(tag);
        }
        let is_overloaded = reason == Some(RefusalReason::Overloaded);
        if is_overloaded {
            // The route was right. A detour would only add load.
            pending.attempts.retain(|attempt| attempt.connection != index);
        } else if matches!(reason, Some(RefusalReason::Uninitialized | RefusalReason::ShuttingDown))
        {
            self.router.connections[index].mark_suspected(self.now);
        }
        if pending.iter_outstanding_connections().next().is_some() {
            return;
        }
        if !is_overloaded && pending.attempt_count < IMMEDIATE_ATTEMPT_COUNT {
            return self.start_attempt(tag);
        }
        let (is_resolve, attempt_count) = (pending.request.is_resolve(), pending.attempt_count);
        let key = pending.get_key().clone();
        let mut backoff = MAX_BACKOFF.min(MIN_BACKOFF * (1 << attempt_count.min(8)));
        if is_overloaded && !self.take_retry() {
            if !is_resolve {
                return self.finish_with_last_refusal(tag);
            }
            backoff = RESOLVE_BACKOFF;
        } else if is_overloaded
            && attempt_count < IMMEDIATE_ATTEMPT_COUNT
            && !self.router.connections[index].has_capacity(self.now)
            && let Some(detour) = self.router.choose_detour(self.now, &key)
        {
            // Another replica's spare capacity needs no backoff.
            return self.queue_attempt(tag, Some(detour));
        }
        self.pending.set_timer(tag, self.now + backoff.mul_f32(rand::random_range(0.5..1.0)));
    }

    fn finish_with_last_refusal(&mut self, tag: u64) {
        if let Some(refusal) =
            self.pending.get_mut(tag).and_then(|pending| pending.last_refusal.take())
        {
            self.finish(tag, Err(*refusal));
        }
    }

    fn finish(&mut self, tag: u64, outcome: Result<Reply, Refusal>) {
        if let Some(pending) = self.pending.remove(tag) {
            self.in_flight_count.fetch_sub(1, Ordering::Relaxed);
            pending.finish(self.now, outcome);
        }
    }

    fn get_flush_time(&self) -> Option<Instant> {
        if !self.needs_flush {
            return self.is_congested.then(|| self.flushed_at + CONGESTION_DELAY);
        }
        let linger_count = LINGER_THRESHOLDS.partition_point(|&count| count <= self.pending.len());
        Some(self.flushed_at + self.connector.options.linger * linger_count as u32)
    }

    fn flush(&mut self) {
        (self.flushed_at, self.needs_flush, self.is_congested) = (self.now, false, false);
        for index in 0..self.router.connections.len() {
            let connection = &mut self.router.connections[index];
            connection.is_congested = !connection.flush(
                index,
                self.limits,
                &self.connector,
                &self.event_sender,
                self.now,
            );
            connection.is_shedding = false;
            if connection.is_congested {
                self.is_congested = true;
                self.trim_queue(index);
            }
        }
    }

    /// Removes the finished requests from the front of a congested connection's queue, and refuses those that have waited
    /// too long. Otherwise the node would only ever get requests that are about to time out.
    fn trim_queue(&mut self, index: ConnectionIndex) {
        let max_delay = self.connector.options.hedge_delay / QUEUE_DELAYS_PER_HEDGE_DELAY;
        // The requests of a silent node are hedged instead.
        let may_refuse = self.record_overload()
            && !self.router.connections[index].is_silent(self.now, max_delay / 2);
        self.router.connections[index].is_shedding = may_refuse;
        while let Some(tag) =
            self.router.connections[index].queue.front().map(|request| request.tag)
        {
            let is_waiting =
                |pending: &mut Pending| !may_refuse || self.now < pending.attempted_at + max_delay;
            if self.pending.get_mut(tag).is_some_and(is_waiting) {
                return;
            }
            self.router.connections[index].queue.pop_front();
            self.refuse_congested_attempt(index, tag);
        }
    }

    fn refuse_congested_attempt(&mut self, index: ConnectionIndex, tag: u64) {
        let message = "the connection has as many requests in flight as its node accepts";
        self.handle_failure(index, tag, Refusal::new(RefusalReason::Overloaded, message).into());
    }
}
