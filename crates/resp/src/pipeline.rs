//! Orders the commands of one connection. It does no I/O.
//!
//! A connection's commands on a key take effect in the order sent, or never:
//!
//! - Each key has one request at a time; see [`KeyQueue`].
//! - A transaction is in the queue of each of its keys, and is submitted when it leads them all; see [`transactions`].
//! - So is a script; see [`scripts`].
//! - A request without a result is resolved before the key's next one; see [`UnresolvedIds`].
//! - A scan waits for all earlier commands on keys, and all later ones wait for it.
//!
//! Each command is answered within the request timeout of its arrival. When one fails, so do the later commands on its keys,
//! and the queued scans. Replies leave in the order of the commands.

mod scripts;
mod transactions;

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use epochkv_kv::{Command, DeadlineTime, Operation};
use epochkv_node::{Refusal, Request, Response};
use epochkv_runtime::{CONNECTION_ALLOWANCE, REQUEST_OVERHEAD};

use self::scripts::ScriptSubmission;
use self::transactions::TransactionState;
use super::command_queue::{CommandQueue, PRECHARGED_REPLY_SIZE};
use super::cursors::CursorTable;
use super::key_queue::{KeyQueue, RequestOptions};
use super::reply::{Reply, Version};
use super::resend_guard::FailureTextBudget;
use super::scripts::Job;
use super::task::{Task, format_cause};
use super::unresolved_ids::{UnresolvedIds, create_resolution, is_resolved};

/// The time that a command waits beyond the request timeout. The node's own timeout then precedes the connection's, and
/// only the node can tell that a write had no effect.
const RESPONSE_MARGIN: Duration = Duration::from_millis(100);
/// The bits of a tag that hold a sequence number.
const SEQUENCE_BITS: u32 = 48;
const BEHIND_FAILURE: &str = "an earlier command on this key has failed";
const TIMED_OUT: &str = "the command was not answered within request_timeout_ms";

/// The commands whose replies have not been encoded.
#[derive(Debug, Default)]
pub struct Pipeline {
    /// A request's tag is the sequence number of its first command; see also [`create_tag`].
    commands: CommandQueue,
    request_timeout: Duration,
    max_request_count: usize,
    /// The count of requests without a response, apart from background resolutions.
    request_count: usize,
    key_queues: HashMap<Bytes, KeyQueue, foldhash::fast::RandomState>,
    /// The keys that may be able to submit a request.
    ready_keys: VecDeque<Bytes>,
    /// The transactions that lead the queue of at least one key, by their sequence numbers.
    transactions: HashMap<u64, TransactionState>,
    /// The scripts that have all their keys, by the sequence number of each job's first.
    script_submissions: HashMap<u64, ScriptSubmission>,
    /// See [`Self::take_jobs`].
    ready_jobs: Vec<(u64, Arc<Job>)>,
    /// The most reads that share the request of a transaction. It halves when they are invalid together, and doubles after a result.
    max_shared_read_count: Option<usize>,
    /// The commands whose request was refused for overload. A long pipeline causes that by itself, so they are submitted again as
    /// its other requests succeed. They fail when no other request is left.
    deferred_sequences: VecDeque<u64>,
    /// The count of requests that have succeeded since the last [`Self::take_requests`].
    success_count: usize,
    /// The sequence numbers of the unanswered scans.
    scans: VecDeque<u64>,
    /// The count of leading `scans` that are at the node.
    submitted_scan_count: usize,
    unresolved_ids: UnresolvedIds,
    /// The tags of the requests at the node whose commands have failed.
    abandoned_tags: HashSet<u64>,
    /// How much earlier than their deadlines the commands fail: nonzero from a write without a request ID until all replies have left.
    /// go-redis before 9.22 resends a pipeline after 3 s, which is below the default request timeout, and would apply that write again.
    deadline_advance: Duration,
    /// The largest count of commands at a failure since [`Self::take_has_failure`], or 0 without one.
    command_count_at_failure: usize,
}

/// Returns the tag of a request for the key at `key_index` of the command with `sequence`. The keys of a transaction can each
/// need a resolution.
fn create_tag(sequence: u64, key_index: usize) -> u64 {
    sequence | (key_index as u64) << SEQUENCE_BITS
}

/// Returns the arguments of [`create_tag`].
fn split_tag(tag: u64) -> (u64, usize) {
    (tag % (1 << SEQUENCE_BITS), (tag >> SEQUENCE_BITS) as usize)
}

impl Pipeline {
    pub fn new(request_timeout: Duration, max_request_count: usize) -> Self {
        Self { request_timeout, max_request_count, ..Self::default() }
    }

    pub fn get_commands(&self) -> &CommandQueue {
        &self.commands
    }

    /// Sets the time from which the following replies count the remaining time of a key.
    pub fn set_deadline_time(&mut self, time: Option<DeadlineTime>) {
        self.commands.time = time;
    }

    /// Appends a command that already has its reply.
    pub fn push_reply(&mut self, reply: Reply, version: Version) {
        self.commands.push_reply(reply, version);
    }

    /// Like [`Self::push_task`], for a command that has been unread since `arrival_time`.
    pub fn push_delayed_task(
        &mut self,
        task: Task,
        version: Version,
        arrival_time: Instant,
        now: Instant,
    ) {
        if self.compute_deadline(arrival_time) <= now + self.deadline_advance {
            self.push_reply(Reply::from_refusal(task.is_write(), TIMED_OUT), version);
        } else {
            self.push_task(task, version, arrival_time);
        }
    }

    /// Applies the shorter timeout of a pipeline with a write without a request ID.
    pub fn advance_deadlines(&mut self) {
        self.deadline_advance = self.request_timeout / 3;
    }

    /// Starts or renews the [`FailureTextBudget`] at `now`.
    pub fn limit_failure_texts(&mut self, now: Instant) {
        self.commands
            .text_budget
            .get_or_insert_with(|| FailureTextBudget::new(now))
            .advance_time(now);
    }

    /// Lets all unanswered commands count as having arrived by `arrival_time`.
    pub fn limit_arrival_times(&mut self, arrival_time: Instant) {
        self.commands.limit_deadlines(self.compute_deadline(arrival_time));
    }

    fn compute_deadline(&self, arrival_time: Instant) -> Instant {
        arrival_time + self.request_timeout + RESPONSE_MARGIN
    }

    /// Appends a command that needs the node, and has arrived at `now`.
    pub fn push_task(&mut self, task: Task, version: Version, now: Instant) {
        let deadline = self.compute_deadline(now);
        if task.is_write() && !task.has_client_id() {
            self.advance_deadlines();
        }
        let sequence = self.commands.push_task(task, version, deadline);
        let keys = self.commands.get_task(sequence).get_keys();
        if keys.is_empty() {
            self.scans.push_back(sequence);
        }
        for key in keys {
            let queue = self.key_queues.entry(key.clone()).or_insert_with(|| {
                self.ready_keys.push_back(key.clone());
                KeyQueue::default()
            });
            queue.sequences.push_back(sequence);
        }
    }

    /// Returns the tagged requests that may go to the node at `now`.
    pub fn take_requests(&mut self, options: RequestOptions, now: Instant) -> Vec<(u64, Request)> {
        self.resume_deferred_commands();
        let max_count = self.max_request_count - self.request_count;
        let mut requests = Vec::with_capacity(self.ready_keys.len().min(max_count));
        while requests.len() + self.ready_jobs.len() < max_count
            && let Some(key) = self.ready_keys.pop_front()
        {
            requests.extend(self.create_key_request(&key, options));
        }
        while requests.len() + self.ready_jobs.len() < max_count
            && let Some(sequence) = self.find_ready_scan()
        {
            self.submitted_scan_count += 1;
            let request = self.commands.get_task(sequence).create_request(options.unix_ms);
            requests.push((sequence, request));
        }
        self.request_count += requests.len();
        requests.extend(self.unresolved_ids.take_round(now));
        requests
    }

    /// Resumes two deferred commands for each success, so that their rate doubles with each round trip.
    fn resume_deferred_commands(&mut self) {
        let deferred = std::iter::from_fn(|| self.deferred_sequences.pop_front());
        let tasks = deferred.filter_map(|sequence| self.commands.find_task(sequence));
        for task in tasks.take(2 * std::mem::take(&mut self.success_count)) {
            task.get_keys().iter().for_each(|key| self.ready_keys.push_front(key.clone()));
        }
    }

    fn create_key_request(
        &mut self,
        key: &Bytes,
        options: RequestOptions,
    ) -> Option<(u64, Request)> {
        let scan_sequence = self.get_scan_sequence();
        let queue = self.key_queues.get_mut(key)?;
        let sequence = queue.sequences[0];
        if queue.submission.is_some() || sequence > scan_sequence {
            return None;
        }
        let task = self.commands.get_task(sequence);
        let resolution = self.unresolved_ids.find_resolution(key);
        // The result of a retry ends the uncertainty about its ID, as that of a resolution does.
        let is_retry =
            task.find_client_id().is_some_and(|id| self.unresolved_ids.is_retry(key, id));
        if let Some(resolution) = resolution.filter(|_| !is_retry) {
            let key_index = task.get_keys().partition_point(|other| other < key);
            queue.record_submission(0);
            return Some((create_tag(sequence, key_index), Request::Write(resolution)));
        }
        let request = match task {
            Task::Transaction(_) => {
                queue.record_submission(1);
                return self.create_transaction_request(
                    sequence,
                    task.get_keys().len(),
                    options.unix_ms,
                );
            }
            Task::Script(call) => {
                queue.record_submission(1);
                let call = call.clone();
                self.reserve_script_key(sequence, call);
                return None;
            }
            _ if is_retry => {
                queue.record_submission(1);
                task.create_request(options.unix_ms)
            }
            _ => queue.create_request(key, &self.commands, scan_sequence, options),
        };
        Some((sequence, request))
    }

    /// Returns the first scan that is not at the node, if only scans precede it.
    fn find_ready_scan(&self) -> Option<u64> {
        let sequence = *self.scans.get(self.submitted_scan_count)?;
        let mut earlier_sequences = match self.submitted_scan_count {
            0 => self.commands.find_oldest_task()?.0..sequence,
            count => self.scans[count - 1] + 1..sequence,
        };
        earlier_sequences.all(|other| self.commands.find_task(other).is_none()).then_some(sequence)
    }

    /// Handles the response to the request with `tag`. `max_size` is that of [`CommandQueue::set_reply`].
    /// That to a [resolve](Self::find_resolve) must be no [conflict](crate::scripts::is_conflict).
    pub fn handle_response(
        &mut self,
        tag: u64,
        response: Response,
        cursors: &CursorTable,
        max_size: usize,
    ) {
        if self.unresolved_ids.handle_response(tag, &response) {
            return;
        }
        self.request_count -= 1;
        self.success_count +=
            usize::from(!matches!(response, Response::Refused(_) | Response::Unknown));
        let (sequence, key_index) = split_tag(tag);
        match (self.commands.find_task(sequence), response) {
            (None, _) => _ = self.abandoned_tags.remove(&tag),
            (Some(Task::Scan { filter, .. }), Response::Scan(page)) => {
                self.finish_scan(sequence, filter.format_reply(page, cursors), max_size);
            }
            (Some(task @ Task::Scan { .. }), response) => {
                self.finish_scan(
                    sequence,
                    task.format_reply(response, self.commands.time.as_ref()),
                    max_size,
                );
            }
            (Some(_), response) => {
                self.handle_key_response(sequence, key_index, response, max_size)
            }
        }
        self.refuse_stranded_commands();
    }

    /// Refuses the deferred commands if no success is left that could resume them.
    fn refuse_stranded_commands(&mut self) {
        if self.request_count == 0 && self.success_count == 0 {
            while let Some(sequence) = self.deferred_sequences.pop_front() {
                if self.commands.find_task(sequence).is_some() {
                    self.refuse_commands(vec![sequence], &format_cause(&Refusal::Overloaded));
                }
            }
        }
    }

    fn handle_key_response(
        &mut self,
        sequence: u64,
        key_index: usize,
        response: Response,
        max_size: usize,
    ) {
        if self.is_transaction_submitted(sequence) {
            let cause = find_failure_cause(&response);
            return self.handle_transaction_response(
                sequence,
                response,
                max_size,
                cause.as_deref().unwrap_or(BEHIND_FAILURE),
            );
        }
        let key = self.commands.get_task(sequence).get_keys()[key_index].clone();
        let Entry::Occupied(mut entry) = self.key_queues.entry(key) else {
            panic!("the unanswered command {sequence} has no queue");
        };
        let submission = entry.get_mut().submission.take().expect("a response follows a request");
        match (&response, &submission.cancellation_id) {
            (Response::Refused(Refusal::Overloaded), _) => {
                return self.deferred_sequences.push_back(sequence);
            }
            (Response::Unknown, Some(request_id)) => {
                self.unresolved_ids.insert_id(entry.key(), request_id, submission.has_client_id)
            }
            (Response::Write(_), _) => self.unresolved_ids.remove_id(entry.key()),
            _ => {}
        }
        let cause = find_failure_cause(&response);
        let has_failed = match submission.command_count {
            0 if is_resolved(&response) => {
                self.unresolved_ids.remove_id(entry.key());
                false
            }
            0 => true,
            _ => {
                entry.get_mut().handle_response(&submission, response, &mut self.commands, max_size)
            }
        };
        if has_failed {
            let sequences = entry.remove().sequences.into();
            self.refuse_commands(sequences, cause.as_deref().unwrap_or(BEHIND_FAILURE));
        } else if entry.get().sequences.is_empty() {
            entry.remove();
        } else {
            self.ready_keys.push_back(entry.key().clone());
        }
    }

    /// Fails the commands whose deadline is not after `now`.
    pub fn expire_commands(&mut self, now: Instant) {
        while let Some((sequence, deadline)) = self.commands.find_oldest_task()
            && deadline <= now + self.deadline_advance
        {
            match self.commands.get_task(sequence) {
                Task::Scan { .. } => {
                    if self.submitted_scan_count > 0 {
                        self.abandoned_tags.insert(sequence);
                    }
                    self.finish_scan(sequence, Reply::from_refusal(false, TIMED_OUT), usize::MAX);
                }
                Task::Transaction(_) if self.is_transaction_submitted(sequence) => {
                    self.abandoned_tags.insert(sequence);
                    self.handle_transaction_response(sequence, Response::Unknown, 0, TIMED_OUT);
                }
                Task::Script(_) if self.script_submissions.contains_key(&sequence) => {
                    self.expire_job(sequence)
                }
                Task::Transaction(_) | Task::Script(_) => {
                    self.refuse_commands(vec![sequence], TIMED_OUT)
                }
                Task::Read { key, .. } | Task::Write { key, .. } => {
                    let (key, mut queue) = self
                        .key_queues
                        .remove_entry(key)
                        .expect("an unanswered command has a queue");
                    if let Some(submission) = queue.submission.take() {
                        self.abandoned_tags.insert(sequence);
                        queue.handle_response(
                            &submission,
                            Response::Unknown,
                            &mut self.commands,
                            0,
                        );
                        if let Some(request_id) = submission.cancellation_id {
                            self.unresolved_ids.insert_id(
                                &key,
                                &request_id,
                                submission.has_client_id,
                            );
                        }
                    }
                    self.refuse_commands(queue.sequences.into(), TIMED_OUT);
                }
            }
        }
    }

    /// Returns the sequence number before which all unanswered commands fail at `now`.
    pub fn get_expired_end(&self, now: Instant) -> u64 {
        self.commands.get_expired_end(now + self.deadline_advance)
    }

    /// Handles the requests with `tags`, which have reached their deadline before the node admitted them.
    pub fn refuse_requests(&mut self, tags: Vec<u64>, cursors: &CursorTable) {
        for tag in tags {
            self.handle_response(tag, Response::Refused(Refusal::Saturated), cursors, usize::MAX);
        }
    }

    /// Refuses the commands with `sequences`, none of which is at the node, the later commands on their keys, and the scans.
    fn refuse_commands(&mut self, mut sequences: Vec<u64>, cause: &str) {
        self.command_count_at_failure =
            self.command_count_at_failure.max(self.commands.get_count());
        while let Some(sequence) = sequences.pop() {
            let Some(task) = self.commands.find_task(sequence) else { continue };
            for (key_index, key) in task.get_keys().iter().enumerate() {
                let Some(queue) = self.key_queues.get_mut(key) else { continue };
                let earlier_count = queue.sequences.partition_point(|&other| other < sequence);
                sequences.extend(queue.sequences.drain(earlier_count..));
                if earlier_count == 0 {
                    if queue.is_resolving() {
                        self.abandoned_tags.insert(create_tag(sequence, key_index));
                    }
                    self.key_queues.remove(key);
                }
            }
            self.transactions.remove(&sequence);
            self.commands.set_reply(
                sequence,
                Reply::from_refusal(task.is_write(), cause),
                usize::MAX,
            );
        }
        while let Some(&sequence) = self.scans.front() {
            self.finish_scan(sequence, Reply::from_refusal(false, cause), usize::MAX);
        }
    }

    /// Answers the scan with `sequence`. If it is the first, the commands up to the next one can run.
    fn finish_scan(&mut self, sequence: u64, reply: Reply, max_size: usize) {
        let index = self.scans.binary_search(&sequence).expect("the scan is unanswered");
        self.scans.remove(index);
        self.submitted_scan_count = self.submitted_scan_count.saturating_sub(1);
        self.commands.set_reply(sequence, reply, max_size);
        let tasks = (sequence + 1..self.get_scan_sequence())
            .filter_map(|sequence| self.commands.find_task(sequence));
        self.ready_keys.extend(tasks.flat_map(Task::get_keys).cloned());
    }

    /// Returns the sequence number of the first unanswered scan, or else that of the next command.
    fn get_scan_sequence(&self) -> u64 {
        self.scans.front().copied().unwrap_or(self.commands.get_end_sequence())
    }

    /// Returns whether a further command would wait for a scan, and so adds no request.
    pub fn has_scan(&self) -> bool {
        !self.scans.is_empty()
    }

    /// Returns when [`Self::expire_commands`] or [`Self::take_requests`] has work without a further event.
    pub fn find_deadline(&self, now: Instant) -> Option<Instant> {
        let deadline =
            self.commands.find_oldest_task().map(|(_, deadline)| deadline - self.deadline_advance);
        deadline.into_iter().chain(self.unresolved_ids.find_round_time(now)).min()
    }

    /// Returns whether a command has failed beside other commands since the last call. With `has_unadmitted_command`, one of
    /// them is still in the connection's input.
    pub fn take_has_failure(&mut self, has_unadmitted_command: bool) -> bool {
        std::mem::take(&mut self.command_count_at_failure) + usize::from(has_unadmitted_command) > 1
    }

    /// Encodes the leading replies until `output` has `max_output_size` bytes.
    pub fn encode_replies(&mut self, output: &mut BytesMut, max_output_size: usize) {
        self.commands.encode_replies(output, max_output_size);
        if self.commands.get_count() == 0 {
            let capacity = CONNECTION_ALLOWANCE / 2 / size_of::<KeyQueue>();
            (self.deferred_sequences, self.deadline_advance) = Default::default();
            self.key_queues.shrink_to(capacity);
            self.ready_keys.shrink_to(capacity);
            self.transactions.shrink_to(capacity);
            self.script_submissions.shrink_to(capacity);
            self.abandoned_tags.shrink_to(capacity);
            self.scans.shrink_to(capacity);
        }
    }

    /// Returns the memory that the requests at the node take beside their commands, and that of the unresolved IDs.
    /// A request's part covers one reply of [`PRECHARGED_REPLY_SIZE`], and each further unanswered command adds one.
    pub fn get_request_overhead(&self) -> usize {
        (self.key_queues.len() + self.abandoned_tags.len()) * REQUEST_OVERHEAD / 2
            + self.commands.get_unanswered_count().saturating_sub(self.key_queues.len())
                * PRECHARGED_REPLY_SIZE
            + self.unresolved_ids.get_size()
    }

    /// Returns the memory of the unresolved IDs that the client has chosen. Only its commands release that.
    pub fn get_client_id_size(&self) -> usize {
        self.unresolved_ids.get_client_size()
    }

    /// Returns the size of the values in the replies to `response`, which answers the request with `tag`.
    pub fn compute_reply_size(&self, tag: u64, response: &Response) -> usize {
        let copy_count = match (self.commands.find_task(tag), response) {
            (None, _) => 0,
            (Some(Task::Read { key, .. }), Response::Get(_)) => {
                self.key_queues[key].get_submitted_count()
            }
            _ => 1,
        };
        copy_count * response.get_size()
    }

    /// Returns the resolve that is at the node with `tag`, if a command waits for it.
    pub fn find_resolve(&self, tag: u64) -> Option<Command> {
        let (sequence, key_index) = split_tag(tag);
        let task = self.commands.find_task(sequence)?;
        let key = task.get_keys().get(key_index)?;
        match task {
            _ if self.key_queues.get(key)?.is_resolving() => {
                self.unresolved_ids.find_resolution(key)
            }
            Task::Write { request_id: Some(request_id), operation: Operation::Resolve, .. } => {
                Some(create_resolution(key, request_id))
            }
            _ => None,
        }
    }

    /// Returns the scan that is at the node with `tag`, and the earliest deadline.
    pub fn find_scan(&self, tag: u64) -> Option<(epochkv_kv::Scan, Instant)> {
        let Task::Scan { scan, .. } = self.commands.find_task(tag)? else { return None };
        Some((scan.clone(), self.commands.find_oldest_task()?.1 - self.deadline_advance))
    }

    /// Returns whether the response to a command is outstanding, if only to be discarded.
    pub fn needs_response(&self) -> bool {
        self.commands.get_unanswered_count() > 0 || !self.abandoned_tags.is_empty()
    }

    /// Returns whether a resolution is outstanding that no command waits for.
    pub fn has_background_request(&self) -> bool {
        self.unresolved_ids.has_round()
    }
}

/// Returns the cause for the commands behind a request that has failed with `response`, if that is a refusal.
fn find_failure_cause(response: &Response) -> Option<String> {
    match response {
        Response::Refused(refusal) => Some(format_cause(refusal)),
        _ => None,
    }
}

#[cfg(test)]
mod order_tests;
#[cfg(test)]
mod script_tests;
#[cfg(test)]
mod tests;
