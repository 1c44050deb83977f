//! Collects the transaction messages of one flush by target.

use epochkv_consensus::NodeId;
use rustc_hash::FxHashMap;

use crate::encoding::encode_into;
use crate::format::TransactionMessage;

#[derive(Debug, Default)]
pub(crate) struct TransactionBuffers(FxHashMap<NodeId, Vec<u8>>);

impl TransactionBuffers {
    pub fn push_message(&mut self, target: NodeId, message: &TransactionMessage) {
        encode_into(message, self.0.entry(target).or_default());
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the encoded messages for `target`.
    pub fn take_messages(&mut self, target: NodeId) -> Option<Vec<u8>> {
        self.0.remove(&target)
    }

    /// Removes the encoded messages for all targets.
    pub fn take_all_messages(&mut self) -> Vec<(NodeId, Vec<u8>)> {
        self.0.drain().collect()
    }
}
