//! Spreads new peer addresses through the seeds until the node list has them.
//!
//! The configuration log cannot record an address while its own members have moved and dial each other's old ones.
//! From cluster version 6, each node that has hints exchanges them with its seeds, so the members need no seed in common.

use std::collections::BTreeMap;

use epochkv_consensus::NodeId;

use crate::ClusterVersion;
use crate::context::NodeContext;
use crate::format::{Envelope, PeerMessage, RelayPath, RelayedMessage};

const ANNOUNCEMENT_INTERVAL_US: u64 = 1_000_000;
/// The time for which a seed passes on an address that is no longer announced.
const HINT_LIFETIME_US: u64 = 5_000_000;
/// The lifetime of a hint that is exchanged. A hop uses up to two announcement intervals of it, so it crosses 15 or more.
const EXCHANGED_HINT_LIFETIME_US: u64 = 32_000_000;

#[derive(Debug, Default)]
pub(super) struct AddressHints {
    next_announcement_us: u64,
    /// The announced address of each moved node, with the time of its expiry.
    hints: BTreeMap<NodeId, (String, u64)>,
}

impl AddressHints {
    /// Runs at each tick. A node that `has_moved` is not yet listed with its new address.
    pub fn handle_tick(&mut self, has_moved: bool, context: &mut NodeContext) {
        let now_us = context.get_time_us();
        if now_us < self.next_announcement_us || !has_moved && self.hints.is_empty() {
            return;
        }
        self.next_announcement_us = now_us + ANNOUNCEMENT_INTERVAL_US;
        self.remove_expired_hints(now_us);
        let address = context.get_config().info.peer_address.clone();
        let can_exchange = context.get_cluster_version() >= ClusterVersion::V6;
        if can_exchange && has_moved {
            let hint = (address.clone(), now_us + EXCHANGED_HINT_LIFETIME_US);
            self.hints.insert(context.get_own_id(), hint);
        }
        for seed in context.get_config().seeds.clone() {
            if can_exchange {
                self.send_hints(seed, false, context);
            } else if has_moved {
                send_over_link(seed, RelayedMessage::AnnounceAddress(address.clone()), context);
            }
        }
    }

    /// Keeps and applies those `hints` of `source` that are later than the known ones.
    pub fn handle_exchange(
        &mut self,
        source: NodeId,
        hints: Vec<(NodeId, String, u32)>,
        is_answer: bool,
        context: &mut NodeContext,
    ) {
        let (now_us, mut later_hints) = (context.get_time_us(), Vec::new());
        self.remove_expired_hints(now_us);
        for (node, address, lifetime_ms) in hints {
            // Without a deduction for its time in transit, a hint would gain that time at each hop.
            let lifetime_us = u64::from(lifetime_ms) * 1000;
            let expiry_us = now_us + lifetime_us.saturating_sub(ANNOUNCEMENT_INTERVAL_US);
            if expiry_us > self.hints.get(&node).map_or(now_us, |&(_, known_us)| known_us) {
                self.hints.insert(node, (address.clone(), expiry_us));
                later_hints.push((node, address));
            }
        }
        apply_hints(later_hints, context);
        if !is_answer {
            self.send_hints(source, true, context);
        }
    }

    fn send_hints(&self, target: NodeId, is_answer: bool, context: &mut NodeContext) {
        let now_us = context.get_time_us();
        let hints = Vec::from_iter(self.hints.iter().map(|(&node, (address, expiry_us))| {
            (node, address.clone(), ((expiry_us - now_us) / 1000) as u32)
        }));
        if !hints.is_empty() {
            send_over_link(target, RelayedMessage::ExchangeAddresses { hints, is_answer }, context);
        }
    }

    fn remove_expired_hints(&mut self, now_us: u64) {
        self.hints.retain(|_, (_, expiry_us)| now_us < *expiry_us);
    }

    /// Remembers the `address` of `node`, and answers with all announced ones.
    pub fn handle_announcement(
        &mut self,
        node: NodeId,
        address: String,
        context: &mut NodeContext,
    ) {
        let now_us = context.get_time_us();
        self.remove_expired_hints(now_us);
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
