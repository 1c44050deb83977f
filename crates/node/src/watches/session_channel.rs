//! One end of a session. It numbers the messages, accepts them only in order, and retransmits the lost ones.
//!
//! A message is lost when its next hop is suspected, when a link is reset, or when a relay fails. None of these is a failure
//! of the replica, so none may end the session, whose watches would then skip versions.

use std::collections::VecDeque;

use epochkv_consensus::NodeId;

use crate::ClusterVersion;
use crate::context::NodeContext;
use crate::format::{RelayPath, SessionReceipt};

/// The longest time between two messages of a session in each direction, and between two receipts.
const KEEPALIVE_INTERVAL_US: u64 = 500_000;

/// What the receiver does with a message.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Delivery {
    Accept,
    /// It is a duplicate, or it will be retransmitted after an earlier one.
    Discard,
    /// An earlier message is lost, and the cluster version has no retransmissions.
    EndSession,
}

/// A message that the other end has not acknowledged.
#[derive(Debug)]
struct SentMessage<T> {
    sequence: u64,
    entries: Vec<T>,
    size: usize,
}

/// `T` is an entry of the messages that this end sends.
#[derive(Debug)]
pub(super) struct SessionChannel<T> {
    pub path: RelayPath,
    sent_count: u64,
    sent_at_us: u64,
    acknowledged_count: u64,
    unacknowledged: VecDeque<SentMessage<T>>,
    unacknowledged_bytes: usize,
    /// `sent_count` at the last retransmission. A gap before an earlier message is being repaired already.
    retransmitted_count: u64,
    receipt: SessionReceipt,
    next_receipt_us: u64,
    advanced_at_us: u64,
    /// The time since any message or receipt arrived, without this node's own pauses.
    silence_us: u64,
    /// The same since a message was accepted.
    stall_us: u64,
}

impl<T: Clone> SessionChannel<T> {
    pub fn new(peer: NodeId, context: &NodeContext) -> Self {
        let now_us = context.get_time_us();
        Self {
            path: context.create_relay_path(peer),
            sent_count: 0,
            sent_at_us: now_us,
            acknowledged_count: 0,
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            retransmitted_count: 0,
            receipt: SessionReceipt { accepted_count: 0, seen_count: 0 },
            next_receipt_us: now_us + KEEPALIVE_INTERVAL_US,
            advanced_at_us: now_us,
            silence_us: 0,
            stall_us: 0,
        }
    }

    /// Returns false below cluster version 6, and within one node, which loses no message.
    fn uses_receipts(&self, context: &NodeContext) -> bool {
        context.get_cluster_version() >= ClusterVersion::V6
            && self.path.target != context.get_own_id()
    }

    pub fn get_unacknowledged_bytes(&self) -> usize {
        self.unacknowledged_bytes
    }

    pub fn get_silence_us(&self) -> u64 {
        self.silence_us
    }

    pub fn get_stall_us(&self) -> u64 {
        self.stall_us
    }

    /// Runs at each flush. A longer interval between two flushes is a pause of this node, and no silence of the other.
    pub fn advance_time(&mut self, now_us: u64) {
        let elapsed_us = now_us - std::mem::replace(&mut self.advanced_at_us, now_us);
        self.silence_us += elapsed_us.min(KEEPALIVE_INTERVAL_US);
        self.stall_us += elapsed_us.min(KEEPALIVE_INTERVAL_US);
    }

    /// Returns whether a message must be sent even without entries. It also reveals the loss of the previous one.
    pub fn needs_keepalive(&self, now_us: u64) -> bool {
        now_us >= self.sent_at_us + KEEPALIVE_INTERVAL_US
    }

    /// Returns the sequence number of a new message with `entries` of `size` bytes, and keeps them until their receipt.
    pub fn record_message(&mut self, entries: &[T], size: usize, context: &NodeContext) -> u64 {
        let sequence = self.sent_count;
        (self.sent_count, self.sent_at_us) = (sequence + 1, context.get_time_us());
        if self.uses_receipts(context) {
            self.unacknowledged.push_back(SentMessage { sequence, entries: entries.into(), size });
            self.unacknowledged_bytes += size;
        }
        sequence
    }

    /// Notes the arrival of the message `sequence`. One that `has_entries`, or that follows a gap, gets a receipt at once.
    pub fn receive_message(
        &mut self,
        sequence: u64,
        has_entries: bool,
        context: &NodeContext,
    ) -> Delivery {
        let is_next = sequence == self.receipt.accepted_count;
        self.silence_us = 0;
        self.receipt.seen_count = self.receipt.seen_count.max(sequence + 1);
        if has_entries || !is_next {
            self.next_receipt_us = 0;
        }
        if is_next {
            (self.receipt.accepted_count, self.stall_us) = (sequence + 1, 0);
            Delivery::Accept
        } else if self.uses_receipts(context) {
            Delivery::Discard
        } else {
            Delivery::EndSession
        }
    }

    /// Returns the receipt to send, if one is due.
    pub fn take_receipt(&mut self, context: &NodeContext) -> Option<SessionReceipt> {
        let now_us = context.get_time_us();
        (now_us >= self.next_receipt_us && self.uses_receipts(context)).then(|| {
            self.next_receipt_us = now_us + KEEPALIVE_INTERVAL_US;
            self.receipt
        })
    }

    /// Returns the messages to retransmit, each with its sequence number. Returns `None` if the lost one was sent before
    /// cluster version 6, which ends the session.
    pub fn handle_receipt(
        &mut self,
        SessionReceipt { accepted_count, seen_count }: SessionReceipt,
        context: &mut NodeContext,
    ) -> Option<Vec<(u64, Vec<T>)>> {
        self.silence_us = 0;
        let is_accepted = |message: &mut SentMessage<T>| message.sequence < accepted_count;
        while let Some(message) = self.unacknowledged.pop_front_if(is_accepted) {
            self.unacknowledged_bytes -= message.size;
        }
        // A receipt that another one has passed on its way reports a gap that is closed.
        let is_outdated = accepted_count < self.acknowledged_count;
        self.acknowledged_count = self.acknowledged_count.max(accepted_count);
        if is_outdated || seen_count <= accepted_count.max(self.retransmitted_count) {
            return Some(Vec::new());
        }
        self.unacknowledged.front().filter(|first| first.sequence == accepted_count)?;
        self.retransmitted_count = self.sent_count;
        context.count_event("watch_messages_retransmitted");
        let messages = self.unacknowledged.iter();
        Some(messages.map(|message| (message.sequence, message.entries.clone())).collect())
    }
}
