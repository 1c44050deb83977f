//! Collects the transaction messages of one flush by target.

use epochkv_consensus::NodeId;
use rustc_hash::FxHashMap;

use crate::encoding::encode_into;
use crate::format::{PartNotice, TransactionMessage};

/// The capacity with which a buffer starts. It saves the reallocations of a usual flush.
const INITIAL_BUFFER_BYTES: usize = 1_024;

#[derive(Debug, Default)]
pub(crate) struct TransactionBuffers {
    buffers: FxHashMap<NodeId, Vec<u8>>,
}

fn create_buffer() -> Vec<u8> {
    Vec::with_capacity(INITIAL_BUFFER_BYTES)
}

impl TransactionBuffers {
    pub fn push_message(&mut self, target: NodeId, message: &TransactionMessage) {
        encode_into(message, self.buffers.entry(target).or_insert_with(create_buffer));
    }

    pub fn push_notice(&mut self, targets: &[NodeId], notice: PartNotice) {
        let bytes = notice.encode();
        for &target in targets {
            self.buffers.entry(target).or_insert_with(create_buffer).extend_from_slice(&bytes);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.buffers.is_empty()
    }

    /// Removes the encoded messages for `target`.
    pub fn take_messages(&mut self, target: NodeId) -> Option<Vec<u8>> {
        self.buffers.remove(&target)
    }

    /// Removes the encoded messages for all targets.
    pub fn take_all_messages(&mut self) -> Vec<(NodeId, Vec<u8>)> {
        self.buffers.drain().collect()
    }
}
