//! What nodes that share a range tell each other about themselves, about once a second and on each change.
//!
//! A node without replicas exchanges it with the members of the configuration log instead, to learn their clocks.

use std::collections::BTreeMap;

use epochkv_consensus::NodeId;

use super::{AwaitedSync, Links, Peer};
use crate::clock::deadline_clock::Reading;
use crate::format::{Gossip, NodeCondition, PeerMessage};

const GOSSIP_INTERVAL_US: u64 = 1_000_000;
/// A peer's older reading of its wall clock does not count.
const MAX_READING_AGE_MS: i64 = 4_000;
/// After a longer silence, a peer's gossip may have waited in the link or in this node's socket.
const MAX_GOSSIP_GAP_MS: i64 = 2_000;
/// A reading that puts a peer's clock further back than this looks like one that has waited.
const MAX_READING_DELAY_MS: i64 = 1_000;
/// The same for a first reading, which is compared with the own clock. The rise from a smaller delay is no jump of the clocks.
const MAX_FIRST_READING_DELAY_MS: i64 = 10_000;
/// The time within which new gossip follows the gossip that has waited.
pub(super) const BACKLOG_DURATION_US: u64 = 2_500_000;
/// The highest difference between two values of [`RemoteOffset::offset_ms`] that confirm each other.
const MAX_REMOTE_OFFSET_ERROR_MS: u64 = 500;

/// A peer's wall clock minus its own monotonic clock. No pause of this node changes it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RemoteOffset {
    pub offset_ms: i64,
    /// Whether an earlier frame gave the same offset. That of retransmitted gossip is too low.
    pub is_confirmed: bool,
    /// The peer's monotonic time in the frame.
    sent_at_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct GossipSchedule {
    sent_condition: NodeCondition,
    next_gossip_us: u64,
    /// The peers that this node asks for their clocks, while it has no replica or no time.
    clock_sources: Vec<NodeId>,
    /// The peers that get gossip at the next tick, because some writes wait for the clocks.
    early_receivers: Vec<NodeId>,
    /// When the first of the readings arrived that are ignored because they may have waited, by peer.
    backlog_starts_us: BTreeMap<NodeId, u64>,
    /// This node's wall clock minus its monotonic clock, at the last tick.
    own_offset_ms: i64,
    /// The oldest is first.
    unsent: Vec<UnsentGossip>,
}

/// Gossip waits for a sync like other messages, but is encoded only when it leaves.
#[derive(Debug)]
struct UnsentGossip {
    gossip: Gossip,
    receivers: Vec<NodeId>,
    sync: Option<AwaitedSync>,
}

impl GossipSchedule {
    pub fn awaits_next_sync(&self) -> bool {
        self.unsent.iter().any(|unsent| unsent.sync == Some(AwaitedSync::Next))
    }

    /// Makes the gossip that waits for `previous` wait for `next`.
    pub fn advance_sync(&mut self, previous: AwaitedSync, next: Option<AwaitedSync>) {
        let waiting = self.unsent.iter_mut().filter(|unsent| unsent.sync == Some(previous));
        waiting.for_each(|unsent| unsent.sync = next);
    }
}

impl Peer {
    /// Returns the peer's wall clock minus the local monotonic clock, if its reading is recent.
    pub fn find_wall_offset_ms(&self, now_us: u64) -> Option<i64> {
        let offset_ms = self.wall_offset_ms?;
        let received_at_ms = (self.gossip.wall_ms as i64).wrapping_sub(offset_ms);
        ((now_us / 1000) as i64 - received_at_ms <= MAX_READING_AGE_MS).then_some(offset_ms)
    }

    /// Returns the peer's latest gossip as a reading, if it is recent. Its delivery counts as the longest round trip.
    pub fn find_gossip_reading(&self, now_us: u64) -> Option<Reading> {
        let offset_ms = self.find_wall_offset_ms(now_us)?;
        let delay_ms =
            self.get_round_trip_us().and(Some(self.get_max_round_trip_us()))?.div_ceil(1000) as i64;
        Some(Reading {
            boot: self.get_boot()?,
            requested_at_us: self.read_since_us,
            received_at_us: (self.gossip.wall_ms as i64).wrapping_sub(offset_ms) as u64 * 1000,
            wall_offsets_ms: offset_ms..=offset_ms.saturating_add(delay_ms),
            max_monotonic_offset_ms: self.find_monotonic_offset_ms()? + delay_ms,
        })
    }

    pub fn find_remote_offset(&self) -> Option<RemoteOffset> {
        self.remote_offset
    }

    /// Compares the `wall_ms` of the peer's gossip with the time of its latest heartbeat.
    fn record_remote_offset(&mut self, wall_ms: u64) {
        let Some((sent_at_us, _)) = self.received else { return };
        let offset_ms = (wall_ms as i64).wrapping_sub((sent_at_us / 1000) as i64);
        let previous = (self.remote_offset).filter(|previous| {
            previous.offset_ms.abs_diff(offset_ms) <= MAX_REMOTE_OFFSET_ERROR_MS
        });
        if previous
            .is_none_or(|previous| sent_at_us >= previous.sent_at_us + GOSSIP_INTERVAL_US * 3 / 4)
        {
            let is_confirmed = previous.is_some();
            self.remote_offset = Some(RemoteOffset { offset_ms, is_confirmed, sent_at_us });
        }
    }

    /// Returns the peer's monotonic clock minus the local one. It is too low by the delay of the latest heartbeat.
    pub fn find_monotonic_offset_ms(&self) -> Option<i64> {
        let (sent_at_us, received_at_us) = self.received?;
        Some((sent_at_us / 1000) as i64 - (received_at_us / 1000) as i64)
    }

    /// Returns whether the peer has no replica or no time yet. It then reports no round trip.
    fn is_asking_for_time(&self, now_us: u64) -> bool {
        self.gossip.round_trips_us.is_empty() && self.find_wall_offset_ms(now_us).is_some()
    }
}

impl Links {
    /// Sets the peers that this node asks for their wall clocks.
    pub fn set_clock_sources(&mut self, mut nodes: Vec<NodeId>, now_us: u64) {
        nodes.retain(|&node| node != self.own_id);
        nodes.sort_unstable();
        nodes.dedup();
        nodes.iter().for_each(|&node| self.monitor_peer(node, now_us));
        let GossipSchedule { clock_sources, early_receivers, .. } = &mut self.gossip;
        early_receivers.extend(nodes.iter().filter(|node| !clock_sources.contains(node)));
        *clock_sources = nodes;
    }

    /// Iterates over the peers whose wall clocks count.
    pub fn iter_clock_peers(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        let sources = &self.gossip.clock_sources;
        self.iter_peers().filter(|(node, peer)| peer.shares_range || sources.contains(node))
    }

    /// Tells the peers about this node if `condition` has changed, or a second has passed. It fills in the suspected nodes,
    /// and returns the receivers.
    pub fn send_gossip(
        &mut self,
        mut condition: NodeCondition,
        wall_ms: u64,
        now_us: u64,
    ) -> Vec<NodeId> {
        self.gossip.own_offset_ms = (wall_ms as i64).wrapping_sub((now_us / 1000) as i64);
        let mut receivers = std::mem::take(&mut self.gossip.early_receivers);
        let peers = || self.iter_range_peers();
        condition.suspected =
            peers().filter(|(_, peer)| peer.has_timed_out).map(|(node, _)| node).collect();
        let is_due =
            condition != self.gossip.sent_condition || now_us >= self.gossip.next_gossip_us;
        if !is_due && receivers.is_empty() {
            return receivers;
        }
        let round_trips_us = peers()
            .filter(|_| self.gossip.clock_sources.is_empty())
            .filter_map(|(node, peer)| Some((node, peer.get_round_trip_us()? as u32)))
            .collect();
        let is_receiver = |(node, peer): &(NodeId, &Peer)| {
            !peer.is_suspected
                && (peer.shares_range
                    || self.gossip.clock_sources.contains(node)
                    || peer.is_asking_for_time(now_us))
        };
        if is_due {
            receivers = self.iter_peers().filter(is_receiver).map(|(node, _)| node).collect();
            self.gossip.sent_condition = condition.clone();
            self.gossip.next_gossip_us = now_us + GOSSIP_INTERVAL_US;
        }
        if !receivers.is_empty() {
            let gossip = Gossip { condition, round_trips_us, wall_ms };
            let sync = self.is_pipelined.then_some(AwaitedSync::Next);
            self.gossip.unsent.push(UnsentGossip { gossip, receivers: receivers.clone(), sync });
        }
        receivers
    }

    /// Encodes the gossip whose sync has ended, with the present `wall_ms`. A receiver dates that reading by its arrival,
    /// so one from before the sync would make this node's clock look slow.
    pub fn send_released_gossip(&mut self, wall_ms: u64) {
        let unsent = self.gossip.unsent.extract_if(.., |unsent| unsent.sync.is_none());
        for UnsentGossip { gossip, receivers, .. } in unsent.collect::<Vec<_>>() {
            let message = PeerMessage::Gossip(Box::new(Gossip { wall_ms, ..gossip }));
            receivers.into_iter().for_each(|node| self.send_early_message(node, &message));
        }
    }

    /// Returns the time and the offset of the previous reading of `sender`, if a new one with `offset_ms` may have waited
    /// during a partition or a pause. It would make the peer's clock look slow by that time.
    fn find_reading_before_backlog(
        &mut self,
        sender: NodeId,
        offset_ms: i64,
        now_us: u64,
    ) -> Option<(u64, Option<i64>)> {
        let start_us = self.gossip.backlog_starts_us.remove(&sender).unwrap_or(now_us);
        let peer = self.find_peer(sender)?;
        let (wall_ms, previous_ms) = (peer.gossip.wall_ms, peer.wall_offset_ms);
        let silence_ms = match previous_ms {
            Some(previous_ms) => {
                (now_us / 1000) as i64 - (wall_ms as i64).wrapping_sub(previous_ms)
            }
            // The peer may have queued its first readings long before this node started.
            None => i64::MAX,
        };
        let min_delay_ms =
            if previous_ms.is_some() { MAX_READING_DELAY_MS } else { MAX_FIRST_READING_DELAY_MS };
        // No reading has waited for longer than the silence, so a larger difference is a step of the clock.
        let delay_ms = previous_ms.unwrap_or(self.gossip.own_offset_ms).saturating_sub(offset_ms);
        let may_have_waited = silence_ms > MAX_GOSSIP_GAP_MS
            && (min_delay_ms + 1..=silence_ms).contains(&delay_ms)
            && now_us < start_us + BACKLOG_DURATION_US;
        may_have_waited.then(|| {
            self.gossip.backlog_starts_us.insert(sender, start_us);
            (wall_ms, previous_ms)
        })
    }

    /// Stores the `gossip` of `sender`. Returns whether it may change the members that an epoch should name.
    pub fn handle_gossip(&mut self, sender: NodeId, mut gossip: Gossip, now_us: u64) -> bool {
        let offset_ms = (gossip.wall_ms as i64).wrapping_sub((now_us / 1000) as i64);
        let mut wall_offset_ms = Some(offset_ms);
        if let Some(previous) = self.find_reading_before_backlog(sender, offset_ms, now_us) {
            (gossip.wall_ms, wall_offset_ms) = previous;
        }
        let peer = self.get_peer_mut(sender);
        let (old, new) = (&peer.gossip.condition, &gossip.condition);
        let has_changed = old.suspected != new.suspected
            || old.is_leaving != new.is_leaving
            || old.is_full != new.is_full;
        let was_asking = peer.is_asking_for_time(now_us);
        if wall_offset_ms == Some(offset_ms) {
            peer.record_remote_offset(gossip.wall_ms);
            peer.read_since_us = peer.link_state.echo_us;
        }
        (peer.gossip, peer.wall_offset_ms) = (gossip, wall_offset_ms);
        if !was_asking && peer.is_asking_for_time(now_us) {
            self.gossip.early_receivers.push(sender);
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::BootId;

    use super::*;

    const OFFSET_MS: i64 = 1_800_000_000_000;

    /// Delivers gossip that was sent at `sent_ms` at `now_ms`, and returns the error of the peer's offset.
    fn deliver_gossip(links: &mut Links, sent_ms: u64, now_ms: u64) -> Option<i64> {
        let wall_ms = sent_ms.saturating_add_signed(OFFSET_MS);
        links.handle_gossip(NodeId(2), Gossip { wall_ms, ..Gossip::default() }, now_ms * 1000);
        Some(links.find_peer(NodeId(2))?.find_wall_offset_ms(now_ms * 1000)? - OFFSET_MS)
    }

    #[test]
    fn only_a_long_and_isolated_pause_starts_a_wait_for_the_backlog() {
        let mut links = Links::new(NodeId(1), BootId(1), &Default::default());
        links.monitor_peer(NodeId(2), 0);
        for (duration_s, now_s, expected) in
            [(2, 3, false), (3, 7, true), (3, 10, false), (3, 14, false), (3, 20, true)]
        {
            let now_us = now_s * 1_000_000;
            links.discount_own_pause(duration_s * 1_000_000, now_us);
            let results = [now_us, now_us + BACKLOG_DURATION_US]
                .map(|time_us| links.awaits_backlog_of_own_pause(NodeId(2), 0, time_us));
            assert_eq!(results, [expected, false], "now_s {now_s}");
        }
    }

    #[test]
    fn reading_that_waited_does_not_count_and_a_clock_that_stays_behind_does() {
        let mut links = Links::new(NodeId(1), BootId(1), &Default::default());
        links.monitor_peer(NodeId(2), 0);
        let deliveries = [
            ((1_000, 1_000), Some(0)),
            ((2_000, 70_000), None),
            ((3_000, 70_010), None),
            ((70_500, 70_500), Some(0)),
            ((71_000, 101_000), None),
            ((74_000, 104_000), Some(-30_000)),
            // The clock was stepped back during the silence.
            ((10_000, 110_000), Some(-100_000)),
        ];
        for ((sent_ms, now_ms), expected) in deliveries {
            assert_eq!(deliver_gossip(&mut links, sent_ms, now_ms), expected, "now_ms {now_ms}");
        }
    }
}
