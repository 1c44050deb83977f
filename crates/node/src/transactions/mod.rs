//! Transactions across ranges. `docs/internals/transaction-settlement.md` has the protocol.
//!
//! | File | Job |
//! |---|---|
//! | `views` | The votes, the answers and the settlement of the queues at voting replicas |
//! | `snapshots` | The pause of draining |
//! | `transport` | Batched, lossy delivery to any node |

mod snapshots;
mod transport;
mod views;

use epochkv_consensus::NodeId;

use self::views::Views;
use crate::context::NodeContext;
use crate::encoding::decode_next;
use crate::format::{TransactionBatch, TransactionMessage};
use crate::range::RangeTable;
use crate::requests::RequestRouter;

/// The parts of the node that transactions use.
pub(crate) struct NodeParts<'a> {
    pub ranges: &'a mut RangeTable,
    pub requests: &'a mut RequestRouter,
    pub context: &'a mut NodeContext,
}

/// The volatile state of transactions on this node.
#[derive(Debug, Default)]
pub(crate) struct Transactions {
    views: Views,
    pub drain_pause: snapshots::DrainPause,
}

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

    fn handle_message(
        &mut self,
        source: NodeId,
        message: TransactionMessage,
        parts: &mut NodeParts,
    ) {
        match message {
            TransactionMessage::Report(_) => {}
            TransactionMessage::Vote { attempt, part_index, vote } => {
                self.views.handle_vote(attempt, part_index, vote, parts.context.get_time_us())
            }
            TransactionMessage::Logged { attempt, part_index, outcome } => {
                self.views.handle_logged_outcome(attempt, part_index, outcome)
            }
            TransactionMessage::Inquiry { attempt, part_index, key } => {
                self.views.handle_inquiry(source, (attempt, part_index), key, parts)
            }
            TransactionMessage::Status { attempt, part_index, key, status } => {
                self.views.handle_status(source, (attempt, part_index), (key, status), parts)
            }
            TransactionMessage::Fence { attempt, key } => self.views.handle_fence(attempt, key),
        }
    }

    /// Runs at each tick, ahead of the polls.
    pub fn handle_tick(&mut self, parts: &mut NodeParts) {
        self.views.handle_tick(!self.drain_pause.is_active(parts.context.get_time_us()), parts);
    }

    /// Runs at each flush, after its executions. It handles this node's messages to itself, and sends the others.
    pub fn advance(&mut self, parts: &mut NodeParts) {
        let own_id = parts.context.get_own_id();
        self.views.advance(parts);
        while let Some(messages) = parts.context.transaction_buffers.take_messages(own_id) {
            self.handle_messages(own_id, &messages, parts).expect("own messages are valid");
            self.views.advance(parts);
        }
        transport::send_batches(parts.context);
    }

    /// Returns the monotonic time by which the next flush is needed.
    pub fn get_next_deadline_us(&self, context: &NodeContext) -> u64 {
        let has_work = !context.transaction_buffers.is_empty() || self.views.needs_flush(context);
        if has_work { 0 } else { u64::MAX }
    }

    /// Returns the count of each kind of item that an idle node does not have.
    pub fn count_items(&self) -> Vec<(&'static str, usize)> {
        self.views.count_items().into()
    }
}
