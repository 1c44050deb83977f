//! Transactions across ranges. `docs/internals/transaction-settlement.md` has the protocol.
//!
//! | File | Job |
//! |---|---|
//! | `transport` | Batched, lossy delivery to any node |

mod transport;

use epochkv_consensus::NodeId;

use crate::context::NodeContext;
use crate::encoding::decode_next;
use crate::format::{TransactionBatch, TransactionMessage};
use crate::range::RangeTable;
use crate::requests::RequestRouter;

/// The parts of the node that transactions use.
#[allow(dead_code, reason = "the origin and the views will use them")]
pub(crate) struct NodeParts<'a> {
    pub ranges: &'a mut RangeTable,
    pub requests: &'a mut RequestRouter,
    pub context: &'a mut NodeContext,
}

/// The volatile state of transactions on this node.
#[derive(Debug, Default)]
pub(crate) struct Transactions {}

impl Transactions {
    /// Handles the messages of `batch`, or relays it.
    pub fn handle_batch(
        &mut self,
        batch: TransactionBatch,
        parts: &mut NodeParts,
    ) -> postcard::Result<()> {
        if batch.path.target != parts.context.get_own_id() {
            transport::forward_batch(batch, parts.context);
            return Ok(());
        }
        self.handle_messages(batch.source, &batch.messages, parts)
    }

    fn handle_messages(
        &mut self,
        source: NodeId,
        mut messages: &[u8],
        parts: &mut NodeParts,
    ) -> postcard::Result<()> {
        while !messages.is_empty() {
            self.handle_message(source, decode_next(&mut messages)?, parts);
        }
        Ok(())
    }

    fn handle_message(&mut self, _source: NodeId, message: TransactionMessage, _: &mut NodeParts) {
        match message {
            TransactionMessage::Report(_) => {}
            TransactionMessage::Vote { .. }
            | TransactionMessage::Inquiry { .. }
            | TransactionMessage::Status { .. } => {}
        }
    }

    /// Runs at each tick, ahead of the polls.
    pub fn handle_tick(&mut self, _: &mut NodeParts) {}

    /// Runs at each flush, after its executions. It handles this node's messages to itself, and sends the others.
    pub fn advance(&mut self, parts: &mut NodeParts) {
        let own_id = parts.context.get_own_id();
        while let Some(messages) = parts.context.transaction_buffers.take_messages(own_id) {
            self.handle_messages(own_id, &messages, parts).expect("own messages are valid");
        }
        transport::send_batches(parts.context);
    }

    /// Returns the monotonic time by which the next flush is needed.
    pub fn get_next_deadline_us(&self, context: &NodeContext) -> u64 {
        if context.transaction_buffers.is_empty() { u64::MAX } else { 0 }
    }
}
