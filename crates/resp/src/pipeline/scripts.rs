//! The part of a [`Pipeline`] that orders scripts.
//!
//! A script reserves its keys like a [transaction](super::transactions). It then becomes a [`Job`], together with the scripts
//! that directly follow it on the same keys. Those that the job's outcome does not answer have had no effect, and stay queued.

use std::sync::Arc;

use epochkv_node::{Refusal, Response};

use super::super::reply::Reply;
use super::super::scripts::{Job, Outcome, ScriptCall};
use super::super::task::Task;
use super::{BEHIND_FAILURE, Pipeline, TIMED_OUT, find_failure_cause};

/// The most scripts in one job.
const MAX_CALL_COUNT: usize = 1024;

/// A job that the scheduler has, or is about to get.
#[derive(Debug)]
pub(super) struct ScriptSubmission(Arc<Job>);

impl Drop for ScriptSubmission {
    fn drop(&mut self) {
        self.0.withdraw();
    }
}

impl Pipeline {
    /// Notes that `call`, which has `sequence`, has reserved a further key, and creates its job if that was the last.
    pub(super) fn reserve_script_key(&mut self, sequence: u64, call: Arc<ScriptCall>) {
        let keys = call.get_queue_keys();
        if !self.record_reservation(sequence, keys.len()) {
            return;
        }
        self.transactions.remove(&sequence);
        let scan_sequence = self.get_scan_sequence();
        let sequences = self.key_queues[&keys[0]].sequences.iter().enumerate();
        let followers = sequences.take(MAX_CALL_COUNT).skip(1).map_while(|(index, &other)| {
            let Task::Script(follower) = self.commands.get_task(other) else { return None };
            let is_next = |key| self.key_queues[key].sequences.get(index) == Some(&other);
            (other < scan_sequence && call.can_share_commit(follower) && keys.iter().all(is_next))
                .then(|| follower.clone())
        });
        let job = Arc::new(Job::new(std::iter::once(call.clone()).chain(followers).collect()));
        self.script_submissions.insert(sequence, ScriptSubmission(job.clone()));
        self.ready_jobs.push((sequence, job));
    }

    /// Returns the tagged jobs that [`Self::take_requests`] has created. Each needs a call of [`Self::handle_job_outcome`].
    pub fn take_jobs(&mut self) -> Vec<(u64, Arc<Job>)> {
        self.request_count += self.ready_jobs.len();
        std::mem::take(&mut self.ready_jobs)
    }

    /// Handles the `outcome` of the job with `tag`. `max_size` is that of [`Self::handle_response`].
    pub fn handle_job_outcome(&mut self, tag: u64, outcome: Outcome, max_size: usize) {
        if self.script_submissions.contains_key(&tag) {
            self.finish_job(tag, outcome, max_size, BEHIND_FAILURE);
            self.refuse_stranded_commands();
        }
    }

    /// Fails the job whose first script has `sequence`, and has reached its deadline.
    pub(super) fn expire_job(&mut self, sequence: u64) {
        self.finish_job(sequence, Outcome::Unfinished, 0, TIMED_OUT);
    }

    fn finish_job(&mut self, sequence: u64, outcome: Outcome, max_size: usize, cause: &str) {
        let submission = self.script_submissions.remove(&sequence).expect("the job is submitted");
        let job = &submission.0;
        let keys = job.calls[0].get_queue_keys();
        self.request_count -= 1;
        for key in keys {
            self.key_queues.get_mut(key).expect("a reserved key has a queue").submission = None;
        }
        // A job can have both read-only and writing calls, whose errors differ.
        let repeat_response = |response: Response| {
            let tasks = job.calls.iter().cloned().map(Task::Script);
            tasks.map(|task| task.format_reply(response.clone(), None)).collect()
        };
        let mut cause = cause.to_owned();
        let replies: Vec<Reply> = match (outcome, job.withdraw()) {
            (Outcome::Replies(replies), _) => {
                self.success_count += 1;
                // A key can only have the unresolved ID that this job has retried. A mismatch can come from another key.
                if replies[0].find_error_message().is_none() {
                    keys.iter().for_each(|key| self.unresolved_ids.remove_id(key));
                }
                replies
            }
            (Outcome::Refused(Refusal::Overloaded | Refusal::Saturated), _) => {
                return self.deferred_sequences.push_back(sequence);
            }
            (Outcome::Refused(refusal), _) => {
                let response = Response::Refused(refusal);
                cause = find_failure_cause(&response).unwrap_or(cause);
                repeat_response(response)
            }
            (Outcome::Unfinished, Some(commit_id)) => {
                let client_id = job.calls[0].request_id.as_ref();
                for key in keys {
                    self.unresolved_ids.insert_id(
                        key,
                        client_id.unwrap_or(&commit_id),
                        client_id.is_some(),
                    );
                }
                repeat_response(Response::Unknown)
            }
            (Outcome::Unfinished, None) => return self.refuse_commands(vec![sequence], &cause),
        };
        let (reply_count, mut has_failure) = (replies.len(), false);
        for (&member, reply) in self.key_queues[&keys[0]].sequences.iter().zip(replies) {
            has_failure |= self.commands.set_reply(member, reply, max_size);
        }
        let mut next_sequences = Vec::new();
        for key in keys {
            let queue = self.key_queues.get_mut(key).expect("a reserved key has a queue");
            queue.sequences.drain(..reply_count);
            match queue.sequences.front() {
                Some(&next) => {
                    next_sequences.push(next);
                    self.ready_keys.push_back(key.clone());
                }
                None => _ = self.key_queues.remove(key),
            }
        }
        if has_failure {
            self.refuse_commands(next_sequences, &cause);
        }
    }
}
