//! Orders the commands of one connection. It does no I/O.
//!
//! A connection's commands on a key take effect in the order sent, or never:
//!
//! - Each key has one request at a time; see [`KeyQueue`].
//! - A request without a result is resolved before the key's next one; see [`UnresolvedIds`].
//! - A scan waits for all earlier commands, and all later commands wait for it.
//!
//! Each command is answered within the request timeout of its arrival. When one fails, so do the queued commands on its key,
//! and the queued scans. Replies leave in the order of the commands.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use epochkv_node::{Refusal, Request, Response};
use epochkv_runtime::{CONNECTION_ALLOWANCE, REQUEST_OVERHEAD};

use super::command_queue::{CommandQueue, PRECHARGED_REPLY_SIZE};
use super::cursors::CursorTable;
use super::key_queue::{KeyQueue, RequestOptions};
use super::reply::{Reply, Version};
use super::task::{Task, format_cause};
use super::unresolved_ids::{UnresolvedIds, is_resolved};

/// The time that a command waits beyond the request timeout. The node's own timeout then precedes the connection's, and
/// only the node can tell that a write had no effect.
const RESPONSE_MARGIN: Duration = Duration::from_millis(100);
const BEHIND_FAILURE: &str = "an earlier command on this key has failed";
const TIMED_OUT: &str = "the command was not answered within request_timeout_ms";

/// The commands whose replies have not been encoded.
#[derive(Debug, Default)]
pub struct Pipeline {
    /// A request's tag is the sequence number of its first command.
    commands: CommandQueue,
    request_timeout: Duration,
    key_queues: HashMap<Bytes, KeyQueue>,
    /// The keys that may be able to submit a request.
    ready_keys: Vec<Bytes>,
    /// The sequence numbers of the unanswered scans.
    scans: VecDeque<u64>,
    /// Whether the first of `scans` is at the node.
    is_scan_submitted: bool,
    unresolved_ids: UnresolvedIds,
    /// The tags of the requests at the node whose commands have timed out.
    abandoned_tags: HashSet<u64>,
    /// See [`Self::take_has_failure`].
    has_failure: bool,
}

impl Pipeline {
    pub fn new(request_timeout: Duration) -> Self {
        Self { request_timeout, ..Self::default() }
    }

    pub fn get_commands(&self) -> &CommandQueue {
        &self.commands
    }

    /// Appends a command that already has its reply.
    pub fn push_reply(&mut self, reply: Reply, version: Version) {
        self.commands.push_reply(reply, version);
    }

    /// Appends a command that needs the node, and has arrived at `now`.
    pub fn push_task(&mut self, task: Task, version: Version, now: Instant) {
        let key = task.get_key().cloned();
        let deadline = now + self.request_timeout + RESPONSE_MARGIN;
        let sequence = self.commands.push_task(task, version, deadline);
        let Some(key) = key else { return self.scans.push_back(sequence) };
        let queue = self.key_queues.entry(key).or_insert_with_key(|key| {
            self.ready_keys.push(key.clone());
            KeyQueue::default()
        });
        queue.sequences.push_back(sequence);
    }

    /// Returns the tagged requests that may go to the node at `now`.
    pub fn take_requests(&mut self, options: RequestOptions, now: Instant) -> Vec<(u64, Request)> {
        let mut requests = Vec::with_capacity(self.ready_keys.len());
        let scan_sequence = self.get_scan_sequence();
        for key in std::mem::take(&mut self.ready_keys) {
            let Some(queue) = self.key_queues.get_mut(&key) else { continue };
            let tag = queue.sequences[0];
            if queue.submission.is_some() || tag > scan_sequence {
                continue;
            }
            let request = match self.unresolved_ids.find_resolution(&key) {
                Some(resolution) => queue.create_resolution(resolution, &self.commands),
                None => queue.create_request(&key, &self.commands, scan_sequence, options),
            };
            requests.push((tag, request));
        }
        let oldest_sequence = self.commands.find_oldest_task().map(|(sequence, _)| sequence);
        if oldest_sequence == Some(scan_sequence) && !self.is_scan_submitted {
            self.is_scan_submitted = true;
            let request = self.commands.get_task(scan_sequence).create_request(options.unix_ms);
            requests.push((scan_sequence, request));
        }
        requests.extend(self.unresolved_ids.take_round(now));
        requests
    }

    /// Handles the response to the request with `tag`. `max_size` is that of [`CommandQueue::set_reply`].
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
        let Some(task) = self.commands.find_task(tag) else {
            self.abandoned_tags.remove(&tag);
            return;
        };
        let reply = match (task, response) {
            (Task::Scan { filter, .. }, Response::Scan(page)) => filter.format_reply(page, cursors),
            (Task::Scan { .. }, response) => task.format_reply(response),
            (_, response) => return self.handle_key_response(tag, response, max_size),
        };
        self.finish_scan(reply, max_size);
    }

    fn handle_key_response(&mut self, tag: u64, response: Response, max_size: usize) {
        let (key, mut queue) = self.remove_queue(tag).expect("the command has a key");
        let submission = queue.submission.take().expect("a response follows a request");
        let cause = match &response {
            Response::Refused(refusal) => Some(format_cause(refusal)),
            _ => None,
        };
        if let (Response::Unknown, Some(request_id)) = (&response, &submission.cancellation_id) {
            self.unresolved_ids.insert_id(key.clone(), request_id.clone());
        }
        if matches!(response, Response::Write(_)) {
            self.unresolved_ids.remove_id(&key);
        }
        let has_failed = match submission.command_count {
            0 if is_resolved(&response) => {
                self.unresolved_ids.remove_id(&key);
                false
            }
            0 => true,
            _ => queue.handle_response(&submission, response, &mut self.commands, max_size),
        };
        if has_failed {
            self.refuse_commands(queue, cause.as_deref().unwrap_or(BEHIND_FAILURE));
        } else if !queue.sequences.is_empty() {
            self.ready_keys.push(key.clone());
            self.key_queues.insert(key, queue);
        }
    }

    /// Fails the commands whose deadline is not after `now`.
    pub fn expire_commands(&mut self, now: Instant) {
        while let Some((sequence, deadline)) = self.commands.find_oldest_task()
            && deadline <= now
        {
            let Some((key, mut queue)) = self.remove_queue(sequence) else {
                if self.is_scan_submitted {
                    self.abandoned_tags.insert(sequence);
                }
                self.finish_scan(Reply::from_refusal(false, TIMED_OUT), usize::MAX);
                continue;
            };
            if let Some(submission) = queue.submission.take() {
                self.abandoned_tags.insert(sequence);
                queue.handle_response(&submission, Response::Unknown, &mut self.commands, 0);
                if let Some(request_id) = submission.cancellation_id {
                    self.unresolved_ids.insert_id(key, request_id);
                }
            }
            self.refuse_commands(queue, TIMED_OUT);
        }
    }

    /// Handles the requests with `tags`, which have reached their deadline before the node admitted them.
    pub fn refuse_requests(&mut self, tags: Vec<u64>, cursors: &CursorTable) {
        for tag in tags {
            self.handle_response(tag, Response::Refused(Refusal::Saturated), cursors, usize::MAX);
        }
    }

    /// Removes the queue of the command with `sequence`, unless that is a scan.
    fn remove_queue(&mut self, sequence: u64) -> Option<(Bytes, KeyQueue)> {
        let key = self.commands.get_task(sequence).get_key()?;
        Some(self.key_queues.remove_entry(key).expect("an unanswered command has a queue"))
    }

    /// Refuses the commands of `queue`, none of which is at the node, and the scans that wait for them.
    fn refuse_commands(&mut self, queue: KeyQueue, cause: &str) {
        self.has_failure |= self.commands.get_count() > 1;
        for sequence in queue.sequences {
            let reply = Reply::from_refusal(self.commands.get_task(sequence).is_write(), cause);
            self.commands.set_reply(sequence, reply, usize::MAX);
        }
        while !self.scans.is_empty() {
            self.finish_scan(Reply::from_refusal(false, cause), usize::MAX);
        }
    }

    /// Answers the first scan, and lets the commands up to the next one run.
    fn finish_scan(&mut self, reply: Reply, max_size: usize) {
        let sequence = self.scans.pop_front().expect("a scan is unanswered");
        self.is_scan_submitted = false;
        self.commands.set_reply(sequence, reply, max_size);
        let tasks = (sequence + 1..self.get_scan_sequence())
            .filter_map(|sequence| self.commands.find_task(sequence));
        self.ready_keys.extend(tasks.filter_map(Task::get_key).cloned());
    }

    /// Returns the sequence number of the first unanswered scan, or else that of the next command.
    fn get_scan_sequence(&self) -> u64 {
        self.scans.front().copied().unwrap_or(self.commands.get_end_sequence())
    }

    /// Returns when [`Self::expire_commands`] or [`Self::take_requests`] has work without a further event.
    pub fn find_deadline(&self, now: Instant) -> Option<Instant> {
        let deadline = self.commands.find_oldest_task().map(|(_, deadline)| deadline);
        deadline.into_iter().chain(self.unresolved_ids.find_round_time(now)).min()
    }

    /// Returns whether a command has failed beside other commands since the last call.
    pub fn take_has_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_failure)
    }

    /// Encodes the leading replies until `output` has `max_output_size` bytes.
    pub fn encode_replies(&mut self, output: &mut BytesMut, max_output_size: usize) {
        self.commands.encode_replies(output, max_output_size);
        if self.commands.get_count() == 0 {
            let capacity = CONNECTION_ALLOWANCE / 2 / size_of::<KeyQueue>();
            self.key_queues.shrink_to(capacity);
            self.abandoned_tags.shrink_to(capacity);
            self.scans.shrink_to(capacity);
        }
    }

    /// Returns the memory that the requests at the node take beside their commands, and that of the unresolved IDs.
    /// A request's part covers one reply of [`PRECHARGED_REPLY_SIZE`], and each further unanswered command adds one.
    pub fn get_request_overhead(&self) -> usize {
        (self.key_queues.len() + self.abandoned_tags.len()) * REQUEST_OVERHEAD / 2
            + (self.commands.get_unanswered_count() - self.key_queues.len()) * PRECHARGED_REPLY_SIZE
            + self.unresolved_ids.get_size()
    }

    /// Returns the size of the values in the replies to `response`, which answers the request with `tag`.
    pub fn compute_reply_size(&self, tag: u64, response: &Response) -> usize {
        let copy_count = match (self.commands.find_task(tag), response) {
            (None, _) => 0,
            (Some(Task::Read { key, .. }), Response::Get(_)) => {
                let submission = self.key_queues[key].submission.as_ref();
                submission.map_or(0, |submission| submission.command_count)
            }
            _ => 1,
        };
        copy_count * response.get_size()
    }

    /// Returns the scan that is at the node with `tag`, and its deadline.
    pub fn find_scan(&self, tag: u64) -> Option<(epochkv_kv::Scan, Instant)> {
        let Task::Scan { scan, .. } = self.commands.find_task(tag)? else { return None };
        Some((scan.clone(), self.commands.find_oldest_task()?.1))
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

#[cfg(test)]
mod order_tests;
#[cfg(test)]
mod tests;
