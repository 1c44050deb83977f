//! The unfinished requests, with their attempts and timers.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use bytes::Bytes;
use slab::Slab;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::connection::ConnectionIndex;
use crate::scan::ScanProgress;
use crate::{Completion, CompletionSink, Error, Refusal, Reply, Request};

/// The low bits of a tag hold the request's index. The others hold a sequence number, so that the
/// late answer to a finished request never matches the next request at that index.
const INDEX_BITS: u32 = 24;
/// The largest count of unfinished requests.
pub(super) const MAX_PENDING_COUNT: usize = 1 << INDEX_BITS;
/// The granularity of the timers.
const TICK: Duration = Duration::from_millis(10);

/// Who gets a request's outcome.
pub(crate) enum Recipient {
    Future(oneshot::Sender<Result<Reply, Error>>),
    /// One of the concurrent pages of a scan.
    Page(oneshot::Sender<Result<Reply, Error>>, ScanProgress),
    Sink(u64, CompletionSink),
}

/// One sending of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Attempt {
    pub(super) connection: ConnectionIndex,
    pub(super) is_outstanding: bool,
}

impl Attempt {
    /// Creates an outstanding attempt.
    pub(super) fn new(connection: ConnectionIndex) -> Self {
        Self { connection, is_outstanding: true }
    }
}

/// An unfinished request.
pub(super) struct Pending {
    pub(super) request: Request,
    pub(super) deadline: Instant,
    pub(super) uses_another_node: bool,
    /// The latest attempt on each connection.
    pub(super) attempts: SmallVec<[Attempt; 1]>,
    pub(super) attempt_count: u32,
    /// When the latest attempt was queued.
    pub(super) attempted_at: Instant,
    pub(super) last_refusal: Option<Box<Refusal>>,
    /// Whether a finished attempt may have had an effect.
    has_unknown_attempt: bool,
    recipient: Recipient,
    tag: u64,
    due_tick: u64,
}

impl Pending {
    pub(super) fn new(request: Request, recipient: Recipient, deadline: Instant) -> Self {
        Self {
            request,
            deadline,
            uses_another_node: false,
            attempts: SmallVec::new(),
            attempt_count: 0,
            attempted_at: deadline,
            last_refusal: None,
            has_unknown_attempt: false,
            recipient,
            tag: 0,
            due_tick: 0,
        }
    }

    /// Returns the key that determines the route.
    pub(super) fn get_key(&self) -> &Bytes {
        self.request.get_key((self.tag >> INDEX_BITS) as usize)
    }

    /// Returns whether the node runs the request as a transaction on several keys.
    pub(super) fn has_several_keys(&self) -> bool {
        match &self.request {
            Request::Transaction(transaction) => {
                transaction.operations.windows(2).any(|pair| pair[0].key != pair[1].key)
            }
            request => matches!(request, Request::Hold(_)),
        }
    }

    pub(super) fn iter_outstanding_connections(&self) -> impl Iterator<Item = ConnectionIndex> {
        self.attempts
            .iter()
            .filter(|attempt| attempt.is_outstanding)
            .map(|attempt| attempt.connection)
    }

    pub(super) fn record_attempt(&mut self, connection: ConnectionIndex, now: Instant) {
        self.attempted_at = now;
        self.attempts.retain(|attempt| attempt.connection != connection);
        self.attempts.push(Attempt::new(connection));
        self.attempt_count += 1;
    }

    pub(super) fn record_failure(&mut self, connection: ConnectionIndex, error: Error) {
        for attempt in self.attempts.iter_mut().filter(|attempt| attempt.connection == connection) {
            attempt.is_outstanding = false;
        }
        self.has_unknown_attempt |= matches!(error, Error::Unknown { .. });
        self.last_refusal = Some(Box::new(error.into_refusal()));
    }

    /// Restarts the `timeout` of a page at the latest page of its scan, behind which it may have waited on a slow link.
    pub(super) fn update_deadline(&mut self, timeout: Duration) {
        if let Recipient::Page(_, progress) = &self.recipient
            && let Some(page_at) = progress.get_page_time()
        {
            self.deadline = self.deadline.max(page_at + timeout);
        }
    }

    /// Delivers the outcome. A refusal becomes unknown if any attempt may have had an effect.
    pub(super) fn finish(self, now: Instant, outcome: Result<Reply, Refusal>) {
        let outcome = outcome.map_err(|refusal| match self.request.find_request_id() {
            Some(request_id)
                if self.has_unknown_attempt
                    || self.iter_outstanding_connections().next().is_some() =>
            {
                Error::Unknown { request_id: request_id.clone(), message: refusal.message }
            }
            _ => refusal.into(),
        });
        // A recipient that has stopped listening needs no outcome.
        match self.recipient {
            Recipient::Future(sender) => drop(sender.send(outcome)),
            Recipient::Page(sender, progress) => {
                if outcome.is_ok() {
                    progress.record_page(now);
                }
                drop(sender.send(outcome));
            }
            Recipient::Sink(tag, sink) => {
                let attempt_count = self.attempt_count;
                drop(sink.send(Completion { tag, outcome, attempt_count, completed_at: now }));
            }
        }
    }
}

/// The unfinished requests by tag. Each has one timer.
pub(super) struct PendingTable {
    requests: Slab<Pending>,
    last_sequence: u64,
    started_at: Instant,
    /// Tags by tick. An entry counts only while it equals its request's `due_tick`.
    timers: BTreeMap<u64, Vec<u64>>,
}

impl PendingTable {
    pub(super) fn new(now: Instant) -> Self {
        Self { requests: Slab::new(), last_sequence: 0, started_at: now, timers: BTreeMap::new() }
    }

    pub(super) fn len(&self) -> usize {
        self.requests.len()
    }

    /// Returns the request's tag, which is never 0.
    pub(super) fn insert(&mut self, pending: Pending) -> u64 {
        self.last_sequence = self.last_sequence % (u64::MAX >> INDEX_BITS) + 1;
        let tag = self.last_sequence << INDEX_BITS | self.requests.vacant_key() as u64;
        self.requests.insert(Pending { tag, ..pending });
        tag
    }

    pub(super) fn get_mut(&mut self, tag: u64) -> Option<&mut Pending> {
        self.requests.get_mut(get_index(tag)).filter(|pending| pending.tag == tag)
    }

    pub(super) fn remove(&mut self, tag: u64) -> Option<Pending> {
        self.get_mut(tag)?;
        Some(self.requests.remove(get_index(tag)))
    }

    /// Returns the tags of the requests that wait for an answer on `connection`.
    pub(super) fn list_outstanding(&self, connection: ConnectionIndex) -> Vec<u64> {
        let requests = self.requests.iter().map(|(_, pending)| pending);
        let outstanding =
            requests.filter(|pending| pending.attempts.contains(&Attempt::new(connection)));
        outstanding.map(|pending| pending.tag).collect()
    }

    /// Moves the request's timer to `due_at`, or to its deadline if that is earlier.
    pub(super) fn set_timer(&mut self, tag: u64, due_at: Instant) {
        let pending = &mut self.requests[get_index(tag)];
        pending.due_tick = get_tick(self.started_at, due_at.min(pending.deadline)) + 1;
        self.timers.entry(pending.due_tick).or_default().push(tag);
    }

    pub(super) fn get_next_due_time(&self) -> Option<Instant> {
        let (&tick, _) = self.timers.first_key_value()?;
        Some(self.started_at + Duration::from_millis(tick * TICK.as_millis() as u64))
    }

    /// Returns the tags whose timers have expired.
    pub(super) fn take_due(&mut self, now: Instant) -> Vec<u64> {
        let (current_tick, mut due_tags) = (get_tick(self.started_at, now), Vec::new());
        while let Some(entry) =
            self.timers.first_entry().filter(|first| *first.key() <= current_tick)
        {
            let (tick, tags) = entry.remove_entry();
            for tag in tags {
                if let Some(pending) = self.get_mut(tag).filter(|pending| pending.due_tick == tick)
                {
                    pending.due_tick = 0;
                    due_tags.push(tag);
                }
            }
        }
        due_tags
    }
}

fn get_index(tag: u64) -> usize {
    tag as usize % MAX_PENDING_COUNT
}

fn get_tick(started_at: Instant, instant: Instant) -> u64 {
    instant.saturating_duration_since(started_at).as_millis() as u64 / TICK.as_millis() as u64
}
