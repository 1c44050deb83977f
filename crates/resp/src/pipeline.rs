//! Orders the commands of one connection. It does no I/O.
//!
//! - A key has at most one request at the node, because the node does not order concurrent requests.
//! - Consecutive reads that wait for one key share a request. It starts after all of them arrived,
//!   so each is linearizable.
//! - A scan waits for all earlier commands, and no later command is admitted until it is answered.
//! - A command is refused behind one on its key that has no result; see [`FailedKeys`].
//! - A command waits until no earlier write with a generated ID can execute on its key; see [`UnresolvedIds`].
//! - Replies leave in the order of the commands.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use epochkv_kv::{Command, Operation};
use epochkv_node::{Request, Response};
use epochkv_runtime::{CONNECTION_ALLOWANCE, REQUEST_OVERHEAD};

use super::cursors::CursorTable;
use super::failed_keys::FailedKeys;
use super::reply::{Reply, Version};
use super::task::Task;
use super::unresolved_ids::UnresolvedIds;

/// The size that is reserved for an unanswered read before the connection has read any value.
const INITIAL_VALUE_ESTIMATE: usize = 256 << 10;
/// The least size that is reserved for an unanswered read.
pub const MIN_VALUE_ESTIMATE: usize = 8 << 10;
/// The size that is charged for the reply of each unanswered command. It covers an error, which cannot be refused.
pub const PRECHARGED_REPLY_SIZE: usize = 256;
/// The longest resolution of an unknown write after which the waiting commands still run. Their own request timeout
/// follows it, and together they must stay below the 5 s without a reply after which redis-py sends a pipeline again.
const MAX_RESOLUTION_MS: u64 = 800;
/// The most unused capacity of [`Pipeline::entries`], which [`Pipeline::get_size`] does not count.
const MAX_SPARE_ENTRY_COUNT: usize = 32_768;
const BEHIND_FAILURE: &str = "TRYAGAIN not executed: an earlier command on this key has no result";
const DRAIN_TIMED_OUT: &str =
    "TRYAGAIN not executed: an earlier command of this connection has no result";

#[derive(Debug)]
enum State {
    Unanswered(Task),
    Answered(Reply),
}

#[derive(Debug)]
struct Entry {
    /// The version when the command arrived; a later `HELLO` does not change its reply.
    version: Version,
    state: State,
}

/// The unanswered commands on one key.
#[derive(Debug, Default)]
struct KeyQueue {
    /// Sequence numbers, ascending.
    entries: VecDeque<u64>,
    /// The count of leading entries that the request at the node answers; 0 for the resolution of an earlier write.
    submitted_count: usize,
    /// The ID of that request, if it is a write and the client gave it none.
    generated_id: Option<Bytes>,
    /// The `unix_ms` at which that request was taken.
    submitted_at_ms: u64,
}

/// The commands whose replies have not been encoded.
#[derive(Debug, Default)]
pub struct Pipeline {
    entries: VecDeque<Entry>,
    /// The sequence number of `entries[0]`. A request's tag is the number of its first command.
    first_sequence: u64,
    key_queues: HashMap<Bytes, KeyQueue>,
    /// The keys that have commands and no request at the node.
    ready_keys: Vec<Bytes>,
    /// The sequence number of the unanswered scan, and whether it is at the node.
    scan: Option<(u64, bool)>,
    /// The memory that `entries` holds.
    size: usize,
    /// The count of `entries` with a reply that is not retryable.
    completed_count: usize,
    /// The count of `entries` without a reply.
    unanswered_count: usize,
    /// The count of unanswered commands whose response can carry a value.
    expected_value_count: usize,
    /// A decaying maximum of the recent replies' sizes.
    value_estimate: Option<usize>,
    failed_keys: FailedKeys,
    /// The errors from this sequence number on wait for [`Self::release_failures`] or [`Self::send_errors`].
    held_sequence: u64,
    /// Whether [`Self::send_errors`] has run since the last release.
    has_sent_errors: bool,
    /// Whether a command was refused at its admission since the last release.
    has_refused_command: bool,
    /// Whether all commands are refused until the admitted ones are answered; see [`Self::release_failures`].
    is_draining: bool,
    unresolved_ids: UnresolvedIds,
    /// The tags of the requests at the node whose commands [`Self::fail_unanswered_commands`] has answered.
    abandoned_tags: HashSet<u64>,
}

impl State {
    fn is_completed(&self) -> bool {
        matches!(self, Self::Answered(reply) if !reply.is_retryable())
    }

    fn get_size(&self) -> usize {
        size_of::<Entry>()
            + match self {
                Self::Unanswered(task) => task.get_size(),
                Self::Answered(reply) => reply.get_size(),
            }
    }
}

impl Pipeline {
    /// Appends a command that already has its reply.
    pub fn push_reply(&mut self, reply: Reply, version: Version) {
        self.push_entry(Entry { version, state: State::Answered(reply) });
    }

    /// Appends a command that was refused before its end had arrived. Its key is one of `arguments`, or unknown without any.
    pub fn push_discarded(&mut self, arguments: &[Bytes], reply: Reply, version: Version) {
        let sequence = self.first_sequence + self.entries.len() as u64;
        if arguments.is_empty() {
            self.failed_keys.record_failure(None, sequence);
        }
        arguments.iter().for_each(|key| self.failed_keys.record_failure(Some(key), sequence));
        self.push_reply(reply, version);
    }

    /// Appends a command that needs the node. The pipeline must not have a scan.
    pub fn push_task(&mut self, task: Task, version: Version) {
        assert!(!self.has_scan(), "command admitted behind scan {:?}", self.scan);
        let sequence = self.first_sequence + self.entries.len() as u64;
        let key = task.get_key().map(|key| &key[..]);
        if self.is_draining || self.failed_keys.contains_key(key) {
            self.failed_keys.record_failure(key, sequence);
            self.has_refused_command = true;
            let reply = Reply::from_error(BEHIND_FAILURE).qualify_refusal(task.is_under_once());
            return self.push_reply(reply, version);
        }
        if let Some(key) = task.get_key() {
            let queue = self.key_queues.entry(key.clone()).or_default();
            if queue.entries.is_empty() {
                self.ready_keys.push(key.clone());
            }
            queue.entries.push_back(sequence);
        } else {
            self.scan = Some((sequence, false));
        }
        self.unanswered_count += 1;
        self.expected_value_count += usize::from(task.returns_value());
        self.push_entry(Entry { version, state: State::Unanswered(task) });
    }

    /// Returns the tagged requests that may go to the node now. Generated request IDs get the time `unix_ms`.
    pub fn take_requests(&mut self, unix_ms: u64) -> Vec<(u64, Request)> {
        let mut requests = Vec::with_capacity(self.ready_keys.len());
        for key in std::mem::take(&mut self.ready_keys) {
            let entries = &self.key_queues[&key].entries;
            let is_read = |&&sequence: &&u64| matches!(self.get_task(sequence), Task::Read { .. });
            let (tag, task) = (entries[0], self.get_task(entries[0]));
            let (request, submitted_count) = match self.unresolved_ids.find_id(&key).cloned() {
                Some(request_id) => {
                    let operation = Operation::Resolve;
                    (Request::Write(Command { key: key.clone(), request_id, operation }), 0)
                }
                None => (
                    task.create_request(unix_ms),
                    entries.iter().take_while(is_read).count().max(1),
                ),
            };
            let generated_id = match (task, &request) {
                (Task::Write { request_id: None, .. }, Request::Write(command)) => {
                    Some(command.request_id.clone())
                }
                _ => None,
            };
            let queue = self.key_queues.entry(key).or_default();
            (queue.submitted_count, queue.generated_id) = (submitted_count, generated_id);
            queue.submitted_at_ms = unix_ms;
            requests.push((tag, request));
        }
        if let Some((sequence, false)) = self.scan
            && self.key_queues.is_empty()
        {
            self.scan = Some((sequence, true));
            requests.push((sequence, self.get_task(sequence).create_request(unix_ms)));
        }
        requests
    }

    /// Handles the response to the request with `tag`. `unix_ms` is from the clock of [`Self::take_requests`].
    ///
    /// A reply above [`PRECHARGED_REPLY_SIZE`] that would take the pipeline above `max_size` is replaced by an error.
    pub fn handle_response(
        &mut self,
        tag: u64,
        response: Response,
        cursors: &CursorTable,
        max_size: usize,
        unix_ms: u64,
    ) {
        if self.abandoned_tags.remove(&tag) {
            return;
        }
        let Some(key) = self.get_task(tag).get_key().cloned() else {
            self.scan = None;
            self.answer_task(tag, response, cursors, max_size);
            return;
        };
        let mut queue = self.key_queues.remove(&key).expect("a key task has a queue");
        let mut has_failed = false;
        match (queue.submitted_count, &response, queue.generated_id.take()) {
            (0, Response::Write(_), _) => {
                self.unresolved_ids.remove_id(&key);
                has_failed = unix_ms.saturating_sub(queue.submitted_at_ms) > MAX_RESOLUTION_MS;
            }
            (0, ..) => has_failed = true,
            (_, Response::Unknown, Some(request_id)) => {
                self.unresolved_ids.insert_id(&key, request_id)
            }
            _ => {}
        }
        let responses = std::iter::repeat_n(response, queue.submitted_count);
        for (sequence, response) in queue.entries.drain(..queue.submitted_count).zip(responses) {
            has_failed |= self.answer_task(sequence, response, cursors, max_size);
        }
        if has_failed {
            // Running these now would put them before the retry of the failed command.
            for sequence in queue.entries {
                self.set_reply(sequence, Reply::from_error(BEHIND_FAILURE));
            }
        } else if !queue.entries.is_empty() {
            self.ready_keys.push(key.clone());
            self.key_queues.insert(key, queue);
        }
        if let Some((sequence, _)) = self.scan.take_if(|_| has_failed) {
            self.set_reply(sequence, Reply::from_error(BEHIND_FAILURE));
        }
    }

    /// Returns whether [`Self::release_failures`] would let an error leave, or release the key of one that has left.
    pub fn has_releasable_failure(&self) -> bool {
        match self.is_draining {
            true => !self.has_unanswered_commands(),
            false => self.has_sent_errors || self.has_held_error(),
        }
    }

    /// Lets the errors leave that no unanswered command precedes, and admits commands on their keys again.
    ///
    /// A key's errors leave together, or a new command would precede the repetition of its last one. If one of them is behind
    /// an unanswered command, the pipeline drains instead: on a shared connection, a busy key would always have such a one.
    pub fn release_failures(&mut self) {
        let end_sequence = self.get_answered_end();
        self.is_draining = self.has_unanswered_commands()
            && (self.is_draining || self.failed_keys.has_failures_around(end_sequence));
        if self.is_draining {
            return;
        }
        self.held_sequence = end_sequence;
        self.failed_keys.release_before(end_sequence);
        (self.has_sent_errors, self.has_refused_command) = (false, false);
    }

    /// Lets the errors leave that no unanswered command precedes. Their keys stay refused.
    pub fn send_errors(&mut self) {
        self.held_sequence = self.get_answered_end();
        self.has_sent_errors = true;
    }

    /// Refuses all commands until [`Self::release_failures`] finds none unanswered.
    pub fn start_drain(&mut self) {
        self.is_draining = true;
    }

    /// Returns whether a command was refused at its admission, or [`Self::send_errors`] would send only some of a key's errors.
    pub fn has_repeated_failure(&self) -> bool {
        self.has_refused_command
            || (self.has_held_error()
                && self.failed_keys.has_failures_around(self.get_answered_end()))
    }

    /// Answers the commands that a drain waits for: a write that is at the node with `UNKNOWN`, all others with `TRYAGAIN`.
    /// Returns whether there were any.
    pub fn fail_unanswered_commands(&mut self, cursors: &CursorTable) -> bool {
        let has_commands = !self.key_queues.is_empty();
        let ready_keys: HashSet<_> = self.ready_keys.drain(..).collect();
        for (key, mut queue) in std::mem::take(&mut self.key_queues) {
            if !ready_keys.contains(&key) {
                let tag = queue.entries[0];
                self.abandoned_tags.insert(tag);
                if queue.submitted_count > 0 && !matches!(self.get_task(tag), Task::Read { .. }) {
                    if let Some(request_id) = queue.generated_id {
                        self.unresolved_ids.insert_id(&key, request_id);
                    }
                    self.answer_task(tag, Response::Unknown, cursors, usize::MAX);
                    queue.entries.pop_front();
                }
            }
            for sequence in queue.entries {
                self.set_reply(sequence, Reply::from_error(DRAIN_TIMED_OUT));
            }
        }
        has_commands
    }

    /// Returns whether the pipeline refuses all commands.
    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Returns the sequence number of the oldest command whose reply has not been encoded.
    pub fn find_oldest_sequence(&self) -> Option<u64> {
        (!self.entries.is_empty()).then_some(self.first_sequence)
    }

    /// Forgets the unknown writes that can no longer execute.
    pub fn remove_expired_ids(&mut self, now: Instant) {
        self.unresolved_ids.remove_expired_ids(now);
    }

    /// Encodes the leading replies until `output` has `max_output_size` bytes. It stops at a held error.
    pub fn encode_replies(&mut self, output: &mut BytesMut, max_output_size: usize) {
        while output.len() < max_output_size
            && !self.has_held_error()
            && let Some(Entry { version, state: state @ State::Answered(reply) }) =
                self.entries.front()
        {
            reply.encode(*version, output);
            self.size -= state.get_size();
            self.completed_count -= usize::from(state.is_completed());
            self.entries.pop_front();
            self.first_sequence += 1;
        }
        if self.entries.capacity() - self.entries.len() > MAX_SPARE_ENTRY_COUNT {
            self.entries.shrink_to(self.entries.len() + MAX_SPARE_ENTRY_COUNT / 2);
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(CONNECTION_ALLOWANCE / size_of::<Entry>());
            self.key_queues.shrink_to(CONNECTION_ALLOWANCE / size_of::<Entry>());
            self.abandoned_tags.shrink_to(CONNECTION_ALLOWANCE / size_of::<Entry>());
        }
    }

    /// Returns the count of commands whose replies have not been encoded.
    pub fn get_command_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the count of commands that are unanswered, or whose retryable error has not been encoded.
    ///
    /// Other replies are excluded. Behind a slow key, their count would stop the input until a client
    /// such as redis-py times out and sends its pipeline again. Errors count, because [`FailedKeys`] holds a limited number of keys.
    pub fn get_incomplete_count(&self) -> usize {
        self.entries.len() - self.completed_count
    }

    /// Returns the memory that the commands and replies hold.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Returns the memory that the requests at the node take beside their commands, and that of the failed ones.
    /// A request's part covers one reply of [`PRECHARGED_REPLY_SIZE`], and each further unanswered command adds one.
    pub fn get_request_overhead(&self) -> usize {
        (self.key_queues.len() + self.abandoned_tags.len()) * REQUEST_OVERHEAD / 2
            + (self.unanswered_count - self.key_queues.len()) * PRECHARGED_REPLY_SIZE
            + self.failed_keys.get_size()
            + self.unresolved_ids.get_size()
    }

    /// Returns the expected size of the values that have been requested and have not arrived.
    pub fn get_reserved_size(&self) -> usize {
        self.expected_value_count * self.value_estimate.unwrap_or(INITIAL_VALUE_ESTIMATE)
    }

    /// Returns the count of commands that the response to the request with `tag` answers.
    pub fn get_reply_count(&self, tag: u64) -> usize {
        if self.abandoned_tags.contains(&tag) {
            return 0;
        }
        self.get_task(tag).get_key().map_or(1, |key| self.key_queues[key].submitted_count)
    }

    /// Returns the scan that is at the node.
    pub fn find_submitted_scan(&self) -> Option<&epochkv_kv::Scan> {
        let Some((sequence, true)) = self.scan else { return None };
        let Task::Scan { scan, .. } = self.get_task(sequence) else { return None };
        Some(scan)
    }

    /// Returns whether a scan is unanswered.
    pub fn has_scan(&self) -> bool {
        self.scan.is_some()
    }

    /// Returns whether a response of the node is outstanding, if only to be discarded.
    pub fn needs_response(&self) -> bool {
        self.has_unanswered_commands() || !self.abandoned_tags.is_empty()
    }

    /// Returns whether any command is unanswered.
    pub fn has_unanswered_commands(&self) -> bool {
        self.has_scan() || !self.key_queues.is_empty()
    }

    /// Returns whether the next reply is an error that may not leave yet.
    pub fn has_held_error(&self) -> bool {
        let next = self.entries.front().map(|entry| &entry.state);
        self.first_sequence >= self.held_sequence
            && matches!(next, Some(State::Answered(reply)) if reply.is_retryable())
    }

    /// Returns the sequence number of the first unanswered command, or else that of the next command.
    fn get_answered_end(&self) -> u64 {
        let answered =
            self.entries.iter().take_while(|entry| matches!(entry.state, State::Answered(_)));
        self.first_sequence + answered.count() as u64
    }

    fn push_entry(&mut self, entry: Entry) {
        self.size += entry.state.get_size();
        self.completed_count += usize::from(entry.state.is_completed());
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(self.entries.len().min(MAX_SPARE_ENTRY_COUNT / 2));
        }
        self.entries.push_back(entry);
    }

    fn get_task(&self, sequence: u64) -> &Task {
        match &self.entries[(sequence - self.first_sequence) as usize].state {
            State::Unanswered(task) => task,
            State::Answered(_) => panic!("command {sequence} is already answered"),
        }
    }

    /// Returns whether the client is expected to send the command again.
    fn answer_task(
        &mut self,
        sequence: u64,
        response: Response,
        cursors: &CursorTable,
        max_size: usize,
    ) -> bool {
        let task = self.get_task(sequence);
        let is_write = matches!(task, Task::Write { .. });
        let mut reply = task.format_reply(response, cursors);
        let size = reply.get_size();
        if task.returns_value() {
            let decayed = self.value_estimate.map_or(0, |estimate| estimate - estimate / 16);
            self.value_estimate = Some(size.max(decayed).max(MIN_VALUE_ESTIMATE));
        }
        if size > PRECHARGED_REPLY_SIZE && self.size + size > max_size {
            // A write has had its effect, so it must not be reported as refused.
            let code = if is_write { "UNKNOWN" } else { "TRYAGAIN" };
            reply = Reply::from_error(format_args!(
                "{code} a reply of {size} bytes was discarded: clients have too many unread replies"
            ));
        }
        let is_retryable = reply.is_retryable();
        self.set_reply(sequence, reply);
        is_retryable
    }

    fn set_reply(&mut self, sequence: u64, reply: Reply) {
        let reply = reply.qualify_refusal(self.get_task(sequence).is_under_once());
        if reply.is_retryable() {
            let key = self.get_task(sequence).get_key().cloned();
            self.failed_keys.record_failure(key.as_deref(), sequence);
        }
        self.unanswered_count -= 1;
        self.expected_value_count -= usize::from(self.get_task(sequence).returns_value());
        let state = &mut self.entries[(sequence - self.first_sequence) as usize].state;
        self.size -= state.get_size();
        *state = State::Answered(reply);
        self.size += state.get_size();
        self.completed_count += usize::from(state.is_completed());
    }
}

#[cfg(test)]
mod tests;
