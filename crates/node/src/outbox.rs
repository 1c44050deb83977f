//! Collects the outputs of the node's parts until the end of the flush, or until the sync that they depend on.

use epochkv_consensus::{LogPosition, NodeId, Release};

use crate::clock::duration_writes::DurationWrites;
use crate::{Batch, ExecutionTask, Job, OutgoingFrame, Outputs, Response, SyncedBatch};

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    /// The outputs that wait for the sync of the open batch.
    batch: Batch,
    /// The outputs that wait for no sync.
    outputs: Outputs,
    pub duration_writes: DurationWrites,
}

impl Outbox {
    pub fn push_response(&mut self, call_id: u64, response: Response, release: Release) {
        let Some(mut response) = self.duration_writes.filter_response(call_id, response, release)
        else {
            return;
        };
        if let Response::Get(state) = &mut response {
            state.hide_hold_value();
        }
        match release {
            Release::Immediately => self.outputs.responses.push((call_id, response)),
            Release::AfterSync => self.batch.responses.push((call_id, response)),
        }
    }

    /// Sends `frame` after the sync of the open batch.
    pub fn push_frame(&mut self, frame: OutgoingFrame) {
        self.batch.frames.push(frame);
    }

    /// Sends `frame` with the next flush.
    pub fn push_early_frame(&mut self, frame: OutgoingFrame) {
        self.outputs.frames.push(frame);
    }

    /// Starts `job` after the sync of the open batch.
    pub fn push_job(&mut self, job: Job) {
        self.batch.jobs.push(job);
    }

    pub fn push_task(&mut self, task: ExecutionTask) {
        self.outputs.tasks.push(task);
    }

    /// Takes the responses that wait for no sync.
    pub fn take_responses(&mut self) -> Vec<(u64, Response)> {
        std::mem::take(&mut self.outputs.responses)
    }

    pub fn push_addresses(&mut self, addresses: impl IntoIterator<Item = (NodeId, String)>) {
        self.outputs.addresses.extend(addresses);
    }

    /// Drops the batches below `position` after the sync of the open batch.
    pub fn truncate_log(
        &mut self,
        position: LogPosition,
        spare_space: epochkv_storage::SpareSpace,
    ) {
        self.batch.truncation = Some(position);
        self.set_spare_space(spare_space);
    }

    /// Limits the log's unused files from the sync of the open batch on, if that has a record.
    pub fn set_spare_space(&mut self, spare_space: epochkv_storage::SpareSpace) {
        self.batch.spare_space = Some(spare_space);
    }

    /// Ends the open batch, whose records are `log`.
    pub fn close_batch(&mut self, log: Vec<u8>, log_position: LogPosition) -> Batch {
        // A truncation without a record would never reach the disk, and one beyond the batch would drop its checkpoint
        // record.
        if let Some(target) = self.batch.truncation {
            assert!(!log.is_empty(), "the truncation before {target} has no checkpoint record");
            assert!(target <= log_position, "batch {log_position} truncates before {target}");
        }
        Batch { log, log_position, ..std::mem::take(&mut self.batch) }
    }

    /// Gives `batch` to the runtime, which syncs it.
    pub fn push_batch(&mut self, batch: Batch) {
        self.outputs.batch = Some(batch);
    }

    pub fn take_batch(&mut self) -> Option<Batch> {
        self.outputs.batch.take()
    }

    /// Lets the outputs of `batch` leave.
    pub fn release_batch(&mut self, batch: SyncedBatch) {
        self.outputs.release_batch(batch);
    }

    /// Returns whether an output waits for the sync of the open batch.
    pub fn awaits_next_sync(&self) -> bool {
        let Batch { frames, responses, jobs, .. } = &self.batch;
        !(frames.is_empty() && responses.is_empty() && jobs.is_empty())
    }

    pub fn has_outputs(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub fn take_outputs(&mut self) -> Outputs {
        std::mem::take(&mut self.outputs)
    }
}
