//! Carries the messages of watches through the overlay. A message without a usable next hop is dropped.

use std::collections::VecDeque;

use epochkv_consensus::NodeId;

use crate::Channel;
use crate::context::NodeContext;
use crate::encoding::encode_into;
use crate::format::{PeerMessage, RelayPath, VersionedContent, WatchContent, WatchMessage};

#[derive(Debug, Default)]
pub(super) struct Transport {
    /// The messages for this node, each with its sender.
    inbox: VecDeque<(NodeId, WatchContent)>,
}

impl Transport {
    /// Sends `content` along `path`, whose target may be this node. It must rest on no unsynced record.
    pub fn send_content(
        &mut self,
        path: RelayPath,
        content: WatchContent,
        context: &mut NodeContext,
    ) {
        self.route_message(WatchMessage { sender: context.get_own_id(), path, content }, context);
    }

    /// Keeps `message` if it is for this node, and otherwise sends it over the next link of its path.
    pub fn route_message(&mut self, mut message: WatchMessage, context: &mut NodeContext) {
        if message.path.target == context.get_own_id() {
            return self.inbox.push_back((message.sender, message.content));
        }
        let Some(node) = context.advance_relay_path(&mut message.path) else {
            return context.count_event("watch_message_dropped");
        };
        // Changes must not delay votes.
        let has_items = matches!(message.content, WatchContent::Items { .. });
        let channel = if has_items { Channel::Bulk } else { Channel::Control };
        let message: PeerMessage = PeerMessage::Watch(Box::new(message));
        // A relay may learn of a new cluster version later than the ends of the session.
        if message.get_min_version() > context.get_cluster_version() {
            return context.count_event("watch_message_dropped");
        }
        encode_into(&message, context.links.get_body(node, channel, None));
    }

    pub fn has_messages(&self) -> bool {
        !self.inbox.is_empty()
    }

    pub fn take_message(&mut self) -> Option<(NodeId, WatchContent)> {
        self.inbox.pop_front()
    }
}

/// Returns the limit of the items that wait at this node for clients, and of those that it has in transit to gateways.
pub(super) fn get_buffer_limit_bytes(context: &NodeContext) -> usize {
    let settings = context.get_settings();
    settings.max_watch_buffer_bytes.min((settings.max_data_bytes / 32).max(16 << 20) as usize)
}
