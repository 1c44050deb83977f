//! The outputs of a node, and the batches of its log with the outputs that wait for their sync.

use epochkv_consensus::{LogPosition, NodeId};
use epochkv_storage::SpareSpace;

use crate::{Job, OutgoingFrame, Response};

/// What a flush gives its caller. All of it may be acted on at once.
#[derive(Debug, Default)]
pub struct Outputs {
    /// Frames to send, in order.
    pub frames: Vec<OutgoingFrame>,
    /// Responses to give, by call ID.
    pub responses: Vec<(u64, Response)>,
    /// Jobs to start, in order.
    pub jobs: Vec<Job>,
    /// Tasks that other threads may run. The next flush, or [`crate::Node::finish_executions`], answers their requests.
    pub tasks: Vec<crate::ExecutionTask>,
    /// Peer addresses that are new or have changed.
    pub addresses: Vec<(NodeId, String)>,
    /// The next records for [`crate::Storage::persist_batch`]. The node gives no further batch until this one is synced.
    pub batch: Option<Batch>,
}

/// Log records, with the outputs that depend on them. Only a [`SyncedBatch`] releases those.
#[derive(Debug, Default)]
pub struct Batch {
    /// The position of `log` in the write-ahead log.
    pub(crate) log_position: LogPosition,
    pub(crate) log: Vec<u8>,
    /// After the sync, the batches below this position are no longer needed.
    pub(crate) truncation: Option<LogPosition>,
    /// From the sync on, the log keeps this spare space.
    pub(crate) spare_space: Option<SpareSpace>,
    pub(crate) frames: Vec<OutgoingFrame>,
    pub(crate) responses: Vec<(u64, Response)>,
    pub(crate) jobs: Vec<Job>,
}

impl Batch {
    /// Returns the encoded records.
    pub fn get_records(&self) -> &[u8] {
        &self.log
    }
}

/// A [`Batch`] that is durable, for [`crate::Node::finish_sync`].
#[derive(Debug)]
pub struct SyncedBatch(pub(crate) Batch);

impl Outputs {
    /// Adds what waited for `batch`.
    pub(crate) fn release_batch(&mut self, SyncedBatch(mut batch): SyncedBatch) {
        self.frames.append(&mut batch.frames);
        self.responses.append(&mut batch.responses);
        self.jobs.append(&mut batch.jobs);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.responses.is_empty() && self.jobs.is_empty()
    }
}
