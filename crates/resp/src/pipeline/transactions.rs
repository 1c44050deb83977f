//! The part of a [`Pipeline`] that orders transactions.
//!
//! A transaction reserves each key whose queue it leads, and is submitted when it has all. Every queue is in the order of arrival,
//! so the oldest transaction always gets its keys.
//!
//! A transaction has no guard step. So if its outcome is unknown, the next other command on one of its keys resolves its own ID,
//! which cancels it on all keys.
//!
//! The reads that wait only for a read-only transaction share its request, which starts after all of them arrived.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochkv_kv::{
    MAX_READ_OPERATION_COUNT, MAX_TRANSACTION_BYTES, Transaction, TransactionResult,
    TransactionStatus,
};
use epochkv_node::{Refusal, Request, Response};

use super::super::task::Task;
use super::Pipeline;

#[derive(Debug)]
pub(super) struct TransactionState {
    /// The count of keys that it has not reserved. At 0 it is at the node.
    missing_key_count: usize,
    /// The ID of its request, if that can change a key.
    request_id: Option<Bytes>,
    /// The sequence number of each read that shares its request, and the index of that read's first operation.
    shared_reads: Vec<(u64, usize)>,
}

impl Pipeline {
    /// Notes that the command with `sequence` has reserved a further one of its `key_count` keys, and returns whether that was the last.
    pub(super) fn record_reservation(&mut self, sequence: u64, key_count: usize) -> bool {
        let state = self.transactions.entry(sequence).or_insert(TransactionState {
            missing_key_count: key_count,
            request_id: None,
            shared_reads: Vec::new(),
        });
        state.missing_key_count -= 1;
        state.missing_key_count == 0
    }

    /// Notes that the transaction with `sequence` has reserved a further key, and returns its request if that was the last.
    pub(super) fn create_transaction_request(
        &mut self,
        sequence: u64,
        task_key_count: usize,
        unix_ms: u64,
    ) -> Option<(u64, Request)> {
        if !self.record_reservation(sequence, task_key_count) {
            return None;
        }
        let Task::Transaction(task) = self.commands.get_task(sequence) else {
            panic!("command {sequence} is no transaction");
        };
        let mut transaction = task.create_transaction(unix_ms);
        if task.is_write {
            let request_id = Some(transaction.request_id.clone());
            self.transactions.entry(sequence).and_modify(|state| state.request_id = request_id);
        } else if task.is_plain_read() {
            let shared_reads = self.append_waiting_reads(sequence, &mut transaction);
            self.transactions.entry(sequence).and_modify(|state| state.shared_reads = shared_reads);
        }
        Some((sequence, Request::Transaction(transaction)))
    }

    /// Appends to `transaction`, which has `sequence`, the reads that wait for nothing else. Returns its `shared_reads`.
    fn append_waiting_reads(
        &mut self,
        sequence: u64,
        transaction: &mut Transaction,
    ) -> Vec<(u64, usize)> {
        let keys = self.commands.get_task(sequence).get_keys();
        let mut candidates: BTreeSet<u64> =
            keys.iter().filter_map(|key| self.key_queues[key].sequences.get(1).copied()).collect();
        let (mut shared_reads, mut members) = (Vec::new(), BTreeSet::from([sequence]));
        let (mut size, scan_sequence) = (transaction.get_size(), self.get_scan_sequence());
        while let Some(candidate) =
            candidates.pop_first().filter(|&candidate| candidate < scan_sequence)
            && self.max_shared_read_count.is_none_or(|max_count| shared_reads.len() < max_count)
        {
            let task = self.commands.get_task(candidate);
            let is_next = |key: &Bytes| {
                let queue = &self.key_queues[key];
                match members.contains(&queue.sequences[0]) {
                    true => queue.sequences[queue.get_submitted_count()] == candidate,
                    false => {
                        queue.sequences[0] == candidate
                            && !queue.is_resolving()
                            && self.unresolved_ids.find_resolution(key).is_none()
                    }
                }
            };
            let Some(operations) =
                task.create_read_operations().filter(|_| task.get_keys().iter().all(is_next))
            else {
                continue;
            };
            size += operations.iter().map(|item| item.key.len()).sum::<usize>();
            if transaction.operations.len() + operations.len() > MAX_READ_OPERATION_COUNT
                || size > MAX_TRANSACTION_BYTES
            {
                break;
            }
            for key in task.get_keys() {
                let queue =
                    self.key_queues.get_mut(key).expect("an unanswered command has a queue");
                let command_count = if queue.sequences[0] == candidate {
                    1
                } else {
                    queue.get_submitted_count() + 1
                };
                queue.record_submission(command_count);
                candidates.extend(queue.sequences.get(command_count));
            }
            self.transactions.remove(&candidate);
            members.insert(candidate);
            shared_reads.push((candidate, transaction.operations.len()));
            transaction.operations.extend(operations);
        }
        shared_reads
    }

    pub(super) fn is_transaction_submitted(&self, sequence: u64) -> bool {
        self.transactions.get(&sequence).is_some_and(|state| state.missing_key_count == 0)
    }

    /// Answers the submitted transaction with `sequence`. If it fails, the commands behind it are refused with `cause`.
    pub(super) fn handle_transaction_response(
        &mut self,
        sequence: u64,
        response: Response,
        max_size: usize,
        cause: &str,
    ) {
        let TransactionState { request_id, shared_reads, .. } =
            self.transactions.remove(&sequence).expect("the transaction is submitted");
        let members: Vec<_> = std::iter::once((sequence, 0)).chain(shared_reads).collect();
        let is_deferred = response == Response::Refused(Refusal::Overloaded);
        for &(member, _) in &members {
            let task = self.commands.get_task(member);
            for key in task.get_keys() {
                let queue = self.key_queues.get_mut(key).expect("a reserved key has a queue");
                queue.submission = None;
                if !(is_deferred && queue.sequences[0] == sequence) {
                    self.ready_keys.push_back(key.clone());
                }
                if let Some(request_id) = &request_id {
                    match &response {
                        Response::Unknown => {
                            self.unresolved_ids.insert_id(key, request_id, task.has_client_id())
                        }
                        // Any other status can come from the record on a key that the earlier request with this ID lacks.
                        Response::Transaction(TransactionResult {
                            status: TransactionStatus::Applied | TransactionStatus::Aborted,
                            ..
                        }) => {
                            self.unresolved_ids.remove_id(key);
                        }
                        _ => {}
                    }
                }
            }
        }
        match response {
            _ if is_deferred => self.deferred_sequences.push_back(sequence),
            // One of the reads is invalid, or their values are too large together.
            Response::Refused(Refusal::Invalid(_)) if members.len() > 1 => {
                self.max_shared_read_count = Some(members.len() / 2 - 1)
            }
            response => {
                self.max_shared_read_count =
                    self.max_shared_read_count.and_then(|count| (count + 1).checked_mul(2));
                self.answer_members(&members, response, max_size, cause);
            }
        }
    }

    /// Answers the commands of one request. Each of `members` is a sequence number and the index of its first operation.
    fn answer_members(
        &mut self,
        members: &[(u64, usize)],
        mut response: Response,
        max_size: usize,
        cause: &str,
    ) {
        let mut responses: Vec<_> = (members.iter().rev())
            .map(|&(_, index)| match &mut response {
                Response::Transaction(TransactionResult { status, operations }) => {
                    let operations = operations.split_off(index.min(operations.len()));
                    Response::Transaction(TransactionResult { status: *status, operations })
                }
                response => response.clone(),
            })
            .collect();
        let (mut has_failure, mut refused_sequences) = (false, Vec::new());
        for &(sequence, _) in members {
            let task = self.commands.get_task(sequence);
            let keys = task.get_keys().to_vec();
            let reply = task.format_reply(
                responses.pop().expect("each member has a response"),
                self.commands.time.as_ref(),
            );
            has_failure |= self.commands.set_reply(sequence, reply, max_size);
            for key in keys {
                let queue = self.key_queues.get_mut(&key).expect("a reserved key has a queue");
                queue.sequences.pop_front();
                refused_sequences.extend(queue.sequences.front().filter(|_| has_failure));
                if queue.sequences.is_empty() {
                    self.key_queues.remove(&key);
                }
            }
        }
        if has_failure {
            self.refuse_commands(refused_sequences, cause);
        }
    }
}
