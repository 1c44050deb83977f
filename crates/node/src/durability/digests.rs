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

/// Keeps at most one digest job at the worker, and the latest state of each range behind it. Small ranges share a job.
///
/// A verification compares only the latest digests, so the states in between are unnecessary.
#[derive(Debug, Default)]
pub(crate) struct DigestJobs {
    has_job: bool,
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
        if !self.has_job {
            self.start_next_job(context);
        }
    }

    /// Starts a job with the oldest waiting states, if there are any. The previous job must have ended.
    pub fn start_next_job(&mut self, context: &mut NodeContext) {
        let (mut states, mut total_bytes) = (Vec::new(), 0);
        while states.len() < MAX_JOB_RANGE_COUNT && total_bytes < JOB_BYTES {
            let Some(id) = self.queue.pop_front() else { break };
            let (number, state) = self.waiting_states.remove(&id).expect("a queued ID has a state");
            total_bytes += state.get_memory_use().stored_bytes;
            states.push((id, number, state));
        }
        self.has_job = !states.is_empty();
        if self.has_job {
            context.outbox.push_job(Job(JobKind::Digest(states)));
        }
    }
}
