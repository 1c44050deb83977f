//! Bounds the digest jobs. Each holds copies of replicas, and delays the snapshots behind it.

use std::collections::VecDeque;

use epochkv_consensus::{EpochNumber, RangeId};
use rustc_hash::FxHashMap;

use super::verification::JOB_BYTES;
use crate::Job;
use crate::context::NodeContext;
use crate::job::JobKind;
use crate::range::Range;
use crate::state_machine::StateMachine;

/// The most ranges that share a job.
const MAX_JOB_RANGE_COUNT: usize = 256;

/// Keeps at most one round of digest jobs at the worker, and the latest state of each range behind it. Small ranges share a job.
///
/// A verification compares only the latest digests, so the states in between are unnecessary.
#[derive(Debug, Default)]
pub(crate) struct DigestJobs {
    /// The unfinished jobs of the current round.
    job_count: usize,
    waiting_states: FxHashMap<RangeId, (EpochNumber, StateMachine)>,
    /// The keys of `waiting_states`, oldest first.
    queue: VecDeque<RangeId>,
}

impl DigestJobs {
    /// Requests the digest of the current state of `range`.
    pub fn request_digest(&mut self, range: &Range, context: &mut NodeContext) {
        let state = (range.data.epoch_number, StateMachine::clone(&range.data.durable.state));
        match self.waiting_states.insert(range.data.id, state) {
            Some(_) => context.count_event("digest_superseded"),
            None => self.queue.push_back(range.data.id),
        }
        self.start_round().into_iter().for_each(|job| context.outbox.push_job(job));
    }

    /// Notes the end of a job, and starts the next round after the last one.
    pub fn finish_job(&mut self, context: &mut NodeContext) {
        self.job_count -= 1;
        self.start_round().into_iter().for_each(|job| context.outbox.push_job(job));
    }

    /// Returns the jobs for all waiting states, oldest first, or none while a round is running.
    ///
    /// The worker runs jobs in order, so jobs that started one at a time would each wait for a paced snapshot.
    fn start_round(&mut self) -> Vec<Job> {
        let mut jobs = Vec::new();
        while self.job_count == 0 && !self.queue.is_empty() {
            let (mut states, mut total_bytes) = (Vec::new(), 0);
            while states.len() < MAX_JOB_RANGE_COUNT && total_bytes < JOB_BYTES {
                let Some(id) = self.queue.pop_front() else { break };
                let (number, state) =
                    self.waiting_states.remove(&id).expect("a queued ID has a state");
                total_bytes += state.get_memory_use().stored_bytes;
                states.push((id, number, state));
            }
            jobs.push(Job(JobKind::Digest(states)));
        }
        self.job_count += jobs.len();
        jobs
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::Store;

    use super::*;
    use crate::state_machine::Contents;

    fn queue_states(jobs: &mut DigestJobs, range_count: usize) {
        for id in (0..range_count as u64).map(RangeId) {
            let state = StateMachine { contents: Contents::Keys(Store::default()), horizon_s: 0 };
            jobs.waiting_states.insert(id, (EpochNumber(1), state));
            jobs.queue.push_back(id);
        }
    }

    #[test]
    fn round_starts_all_waiting_states_once_the_previous_round_has_ended() {
        let mut jobs = DigestJobs::default();
        queue_states(&mut jobs, 2 * MAX_JOB_RANGE_COUNT + 1);
        assert_eq!(jobs.start_round().len(), 3);
        queue_states(&mut jobs, 1);
        assert!(jobs.start_round().is_empty());
        jobs.job_count = 0;
        assert_eq!(jobs.start_round().len(), 1);
    }
}
