//! Connects the owners of the worker's jobs to the node's tick and to the jobs' results.

use super::disk::{JobOutcome, JobResult};
use crate::Node;
use crate::network::PeerMessage;

impl Node {
    /// Runs at each tick. The replicas hold `data_bytes`.
    pub(crate) fn maintain_files(&mut self, data_bytes: u64) {
        self.checkpointer.handle_tick(data_bytes, &mut self.context);
        if self.set_aside_files.is_check_due(self.context.now_us) {
            let is_replaced = self.votes_in_assigned_ranges();
            self.set_aside_files.handle_check(is_replaced, &mut self.context);
        }
    }

    /// Returns whether the node votes in every range that the latest directory of its peers assigns to it. A removed
    /// replica does not count: its parts may be lost, and their split not yet recorded.
    fn votes_in_assigned_ranges(&self) -> bool {
        let (context, version) = (&self.context, self.context.directory.get_version());
        let is_voting = |id| self.ranges.find(id).is_some_and(|range| range.is_serving());
        self.get_status().is_ready
            && context
                .links
                .iter_peers()
                .all(|(_, peer)| peer.gossip.condition.directory_version <= version)
            && context
                .iter_assigned_routes(context.get_own_id())
                .all(|route| is_voting(route.range))
    }

    /// Takes the result of a job of an earlier batch.
    pub fn handle_job_result(&mut self, JobResult(outcome): JobResult) {
        let Self { checkpointer, ranges, context, .. } = self;
        match outcome {
            JobOutcome::Written(ids, result) => {
                checkpointer.handle_written_files(ids, result, ranges, context)
            }
            JobOutcome::Verified(verified) => {
                checkpointer.handle_verified_files(verified, ranges, context)
            }
            JobOutcome::SetAsideFilesRemoved(result) => {
                self.set_aside_files.handle_removal(result, context)
            }
            JobOutcome::Digest(id, digest) => {
                self.digest_jobs.finish_job(id, context);
                if let Some(range) = ranges.find_mut(id) {
                    range.data.volatile.digest = Some(digest);
                    range.broadcast_message(&PeerMessage::Digest { range: id, digest }, context);
                }
            }
        }
    }
}
