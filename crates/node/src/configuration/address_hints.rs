//! Spreads new peer addresses through the seeds until the node list has them.
//!
//! The configuration log cannot record an address while its own members have moved and dial each other's old ones.

use std::collections::BTreeMap;

use epochkv_consensus::NodeId;

use crate::context::NodeContext;
use crate::format::{Envelope, PeerMessage, RelayPath, RelayedMessage};

const ANNOUNCEMENT_INTERVAL_US: u64 = 1_000_000;
/// The time for which a seed passes on an address that is no longer announced.
const HINT_LIFETIME_US: u64 = 5_000_000;

#[derive(Debug, Default)]
pub(super) struct AddressHints {
    next_announcement_us: u64,
    /// What the moved nodes have announced to this one, with the time of its expiry.
    hints: BTreeMap<NodeId, (String, u64)>,
}

impl AddressHints {
    /// Runs at each tick of a node that has moved, and is not yet listed with its new address.
    pub fn announce_address(&mut self, context: &mut NodeContext) {
        let now_us = context.get_time_us();
        if now_us < self.next_announcement_us {
            return;
        }
        self.next_announcement_us = now_us + ANNOUNCEMENT_INTERVAL_US;
        for seed in context.get_config().seeds.clone() {
            let address = context.get_config().info.peer_address.clone();
            send_over_link(seed, RelayedMessage::AnnounceAddress(address), context);
        }
    }

    /// Remembers the `address` of `node`, and answers with all announced ones.
    pub fn handle_announcement(
        &mut self,
        node: NodeId,
        address: String,
        context: &mut NodeContext,
    ) {
        let now_us = context.get_time_us();
        self.hints.retain(|_, (_, expiry_us)| now_us < *expiry_us);
        self.hints.insert(node, (address, now_us + HINT_LIFETIME_US));
        let hints = self.hints.iter().map(|(&node, (address, _))| (node, address.clone()));
        send_over_link(node, RelayedMessage::AddressHints(hints.collect()), context);
    }
}

/// Gives the transport a seed's `hints`. This node's own ID keeps the listed address, which it probes.
pub(super) fn apply_hints(hints: Vec<(NodeId, String)>, context: &mut NodeContext) {
    let own_id = context.get_own_id();
    context.outbox.push_addresses(hints.into_iter().filter(|(node, _)| *node != own_id));
}

/// Sends `message` without a relay, whose address may be outdated too.
fn send_over_link(target: NodeId, message: RelayedMessage, context: &mut NodeContext) {
    if !context.is_lost(target) {
        let path = RelayPath { target, remaining_hop_count: 0, rotation: 0 };
        let envelope = Envelope { source: context.get_own_id(), path, message };
        context.links.monitor_peer(target, context.get_time_us());
        context.links.send_message(target, &PeerMessage::Relay(Box::new(envelope)));
    }
}
