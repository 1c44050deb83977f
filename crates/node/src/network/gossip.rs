//! What nodes that share a range tell each other about themselves, about once a second and on each change.

use epochkv_consensus::NodeId;

use super::Links;
use crate::format::{Gossip, NodeCondition, PeerMessage};

const GOSSIP_INTERVAL_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct GossipSchedule {
    sent_condition: NodeCondition,
    next_gossip_us: u64,
}

impl Links {
    /// Tells the peers about this node if `condition` has changed, or a second has passed. It fills in the suspected nodes.
    pub fn send_gossip(&mut self, mut condition: NodeCondition, wall_ms: u64, now_us: u64) {
        let peers = || self.iter_range_peers();
        condition.suspected =
            peers().filter(|(_, peer)| peer.has_timed_out).map(|(node, _)| node).collect();
        if condition == self.gossip.sent_condition && now_us < self.gossip.next_gossip_us {
            return;
        }
        let round_trips_us = peers()
            .filter_map(|(node, peer)| Some((node, peer.get_round_trip_us()? as u32)))
            .collect();
        let receivers: Vec<_> =
            peers().filter(|(_, peer)| !peer.is_suspected).map(|(node, _)| node).collect();
        self.gossip = GossipSchedule {
            sent_condition: condition.clone(),
            next_gossip_us: now_us + GOSSIP_INTERVAL_US,
        };
        let message = PeerMessage::Gossip(Box::new(Gossip { condition, round_trips_us, wall_ms }));
        receivers.into_iter().for_each(|node| self.send_message(node, &message));
    }

    /// Stores the `gossip` of `sender`. Returns whether it may change the members that an epoch should name.
    pub fn handle_gossip(&mut self, sender: NodeId, gossip: Gossip, now_us: u64) -> bool {
        let wall_offset_ms = (gossip.wall_ms as i64).wrapping_sub((now_us / 1000) as i64);
        let peer = self.get_peer_mut(sender);
        let (old, new) = (&peer.gossip.condition, &gossip.condition);
        let has_changed = old.suspected != new.suspected || old.is_leaving != new.is_leaving;
        (peer.gossip, peer.wall_offset_ms) = (gossip, Some(wall_offset_ms));
        has_changed
    }
}
