//! Watches of a key or a prefix. `docs/internals/watches.md` has the design.
//!
//! The node that a client calls is the watch's *gateway*. It subscribes to one replica of each range, its *source*. Nothing
//! here is durable, and one rule recovers from every failure: subscribe again from the position that the client was given.
//!
//! | File | Job |
//! |---|---|
//! | `gateway` | Keeps each watch's positions and queue, selects the sources, and answers polls |
//! | `source` | Confirms subscriptions, scans what they lack, and then sends each change |
//! | `cursor`, `segments` | The positions of a watch's keys, and their encoding |
//! | `session_channel` | The order, the receipts and the retransmissions of a session's messages |
//! | `transport` | The messages between gateways and sources |

mod api;
mod cursor;
mod gateway;
mod segments;
mod session_channel;
mod source;
mod transport;

use epochkv_api::WatchStatus;
use epochkv_consensus::RangeId;

pub use self::api::{
    WATCH_HEARTBEAT_INTERVAL, WatchCommand, WatchError, WatchRequest, WatchResult, WatchUpdate,
};
use self::gateway::Gateway;
use self::source::Source;
use self::transport::Transport;
use crate::context::NodeContext;
use crate::format::{WatchContent, WatchMessage};
use crate::range::RangeTable;
use crate::requests::RequestRouter;
use crate::transactions::NodeParts;

/// The volatile state of watches on this node.
#[derive(Debug, Default)]
pub(crate) struct Watches {
    gateway: Gateway,
    source: Source,
    transport: Transport,
}

impl Watches {
    pub fn handle_command(&mut self, id: u64, command: WatchCommand, context: &mut NodeContext) {
        self.gateway.handle_command(id, command, context);
    }

    pub fn take_results(&mut self) -> Vec<(u64, WatchResult)> {
        self.gateway.take_results()
    }

    /// Takes a message for this node, or passes it on.
    pub fn handle_message(&mut self, message: WatchMessage, context: &mut NodeContext) {
        self.transport.route_message(message, context);
    }

    fn is_idle(&self, context: &NodeContext) -> bool {
        self.gateway.is_idle()
            && self.source.is_idle()
            && !self.transport.has_messages()
            && !context.events.get_state_events().has_watched_changes()
    }

    /// Returns the monotonic time by which the node must flush. The periodic work needs only its ticks.
    pub fn get_next_deadline_us(&self, requests: &RequestRouter, context: &NodeContext) -> u64 {
        if requests.has_watch_responses() || self.transport.has_messages() {
            return 0;
        }
        self.gateway.get_next_deadline_us().min(self.source.get_next_deadline_us(context))
    }

    /// Does the work that reads state machines. It runs at each flush, after the tasks and ahead of the polls, when the
    /// changes of every executed command have been reported.
    pub fn advance(&mut self, parts: &mut NodeParts) {
        if self.is_idle(parts.context) {
            return;
        }
        parts.context.events.assert_executed();
        self.source.forward_changes(parts.ranges, parts.context);
        self.handle_messages(parts);
        for response in parts.requests.take_watch_responses() {
            self.source.handle_read(response, parts.ranges, parts.context);
        }
        self.source.start_reads(parts);
        self.source.advance_scans(parts.ranges, parts.context);
        self.source.report_progress(&mut self.transport, parts.ranges, parts.context);
    }

    /// Sends the items and answers the polls. It runs at each flush, after the polls and before the batch closes.
    pub fn send_outputs(&mut self, parts: &mut NodeParts) {
        if self.is_idle(parts.context) {
            return;
        }
        self.source.forward_changes(parts.ranges, parts.context);
        self.source.send_items(&mut self.transport, parts.context);
        self.handle_messages(parts);
        self.gateway.answer_polls(&mut self.transport, parts.context);
        // An acknowledgement to this node needs no further flush.
        self.handle_messages(parts);
    }

    fn handle_messages(&mut self, parts: &mut NodeParts) {
        while let Some((sender, content)) = self.transport.take_message() {
            match content {
                WatchContent::Commands { session, sequence, received_bytes, commands } => {
                    let (session, counts) = ((sender, session), (sequence, received_bytes));
                    let (has_commands, transport) = (!commands.is_empty(), &mut self.transport);
                    if self.source.accept_message(session, counts, has_commands, transport, parts) {
                        for (feed, command) in commands {
                            self.source.handle_command(
                                (sender, feed),
                                command,
                                parts.ranges,
                                parts.context,
                            );
                        }
                    }
                }
                WatchContent::Items { session, sequence, items } => {
                    self.gateway.handle_items((sender, session), sequence, items, parts.context)
                }
                WatchContent::CommandsReceipt(session, receipt) => {
                    let transport = &mut self.transport;
                    self.gateway.handle_receipt(
                        (sender, session),
                        receipt,
                        transport,
                        parts.context,
                    )
                }
                WatchContent::ItemsReceipt(session, receipt) => self.source.handle_receipt(
                    (sender, session),
                    receipt,
                    &mut self.transport,
                    parts,
                ),
                WatchContent::Reset(session) => {
                    self.gateway.handle_reset(sender, session, parts.context)
                }
                WatchContent::RequestHorizons(ids) => {
                    for id in ids {
                        if let Some(range) = parts.ranges.find_mut(id) {
                            range.request_horizon();
                            parts.ranges.request_visit(id);
                        }
                    }
                }
            }
        }
    }

    /// Continues the subscriptions of the watched range `id` at the `parts` that its split has just opened.
    pub fn handle_split(
        &mut self,
        id: RangeId,
        parts: &[RangeId],
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.source.forward_changes(ranges, context);
        self.source.divide_subscriptions(id, parts, ranges, context);
    }

    pub fn get_status(&self) -> WatchStatus {
        WatchStatus {
            watch_count: self.gateway.get_watch_count() as u64,
            subscription_count: self.source.get_subscription_count() as u64,
            buffered_bytes: self.gateway.get_buffered_bytes() as u64
                + self.source.get_buffered_bytes(),
        }
    }
}
