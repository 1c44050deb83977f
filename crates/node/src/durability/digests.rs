//! Bounds the digest jobs. Each holds a copy of a replica, and delays the snapshots behind it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use epochkv_consensus::RangeId;

use crate::Job;
use crate::context::NodeContext;
use crate::job::JobKind;
use crate::range::Range;

/// Keeps at most one digest job per range at the worker, and the latest one behind it.
///
/// A verification compares only the latest digests, so the jobs in between are unnecessary.
#[derive(Debug, Default)]
pub(crate) struct DigestJobs {
    /// The ranges with a job at the worker, each with the job to start after it.
    next_jobs: BTreeMap<RangeId, Option<Job>>,
}

impl DigestJobs {
    /// Requests the digest of the current state of `range`.
    pub fn request_digest(&mut self, range: &Range, context: &mut NodeContext) {
        let (id, epoch_number) = (range.data.id, range.data.epoch_number);
        let state = Box::new(range.data.durable.state.clone());
        self.submit_job(id, Job(JobKind::Digest { range: id, epoch_number, state }), context);
    }

    /// Starts `job`, or makes it the next one of `range`.
    fn submit_job(&mut self, range: RangeId, job: Job, context: &mut NodeContext) {
        match self.next_jobs.entry(range) {
            Entry::Vacant(entry) => {
                entry.insert(None);
                context.outbox.push_job(job);
            }
            Entry::Occupied(mut entry) => {
                if entry.insert(Some(job)).is_some() {
                    context.count_event("digest_superseded");
                }
            }
        }
    }

    /// Notes the end of the job of `range`, and starts its next one.
    pub fn finish_job(&mut self, range: RangeId, context: &mut NodeContext) {
        if let Some(job) = self.next_jobs.remove(&range).flatten() {
            self.submit_job(range, job, context);
        }
    }
}
