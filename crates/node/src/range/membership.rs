//! Which members the next epoch should name.

use std::cmp::Reverse;

use epochkv_consensus::{BootId, Epoch, MAX_MEMBERS, MemberIndex, MemberSet, NodeId};
use epochkv_control::RoundTrips;

use super::RangeData;
use crate::context::NodeContext;

/// How long after opening an epoch a named member may take to say that it has opened it too.
pub(super) const OPENING_GRACE_US: u64 = 2_000_000;
/// A member that has been silent for this long is the likelier one to blame for a broken link.
const SILENCE_HINT_US: u64 = 450_000;
/// The assumed round trip between nodes that have not measured theirs.
const DEFAULT_ROUND_TRIP_US: u32 = 100_000;

impl RangeData {
    /// Returns the boot of `node` that a successor could name.
    pub fn find_boot(node: NodeId, context: &NodeContext) -> Option<BootId> {
        if node == context.get_own_id() {
            return (!context.is_leaving()).then_some(context.get_boot());
        }
        let peer = context
            .links
            .find_peer(node)
            .filter(|peer| !peer.is_suspected() && !peer.get_condition().is_leaving)?;
        peer.get_boot().filter(|_| !context.is_lost(node))
    }

    /// Returns whether each of `nodes` that is no member has caught up, and could be named.
    pub(super) fn has_ready_learners(&self, nodes: &[NodeId], context: &NodeContext) -> bool {
        nodes.iter().filter(|node| !self.nodes.contains(node)).all(|&node| {
            self.supervision.ready_learners.contains(&node)
                && Self::find_boot(node, context).is_some()
        })
    }

    /// Returns the members whose named boot is the one that is running, as far as this node knows.
    pub(super) fn get_running_members(&self, epoch: &Epoch, context: &NodeContext) -> MemberSet {
        let is_running = |&index: &MemberIndex| {
            let member = epoch.get_member(index);
            let is_unheard = member.node != context.get_own_id()
                && context
                    .links
                    .find_peer(member.node)
                    .is_none_or(|peer| peer.get_boot().is_none() && !peer.is_suspected());
            is_unheard || Self::find_boot(member.node, context) == member.boot
        };
        epoch.get_named_members().iter().filter(is_running).collect()
    }

    /// Returns the largest set of members that hold the epoch and all reach each other.
    ///
    /// Among equal sets it keeps the members that are already named, so that a single broken link does not make its two
    /// ends replace each other in turn.
    pub(super) fn select_members(
        &self,
        epoch: &Epoch,
        reporters: MemberSet,
        context: &NodeContext,
    ) -> MemberSet {
        let running = self.get_running_members(epoch, context);
        let is_opening = context.get_time_us() < self.supervision.opened_at_us + OPENING_GRACE_US;
        let mut candidates = if is_opening { running } else { MemberSet::default() };
        let mut silent = MemberSet::default();
        let mut suspects = [MemberSet::default(); MAX_MEMBERS];
        for (index, &node) in (0..).zip(&self.nodes) {
            let is_holder = node == context.get_own_id()
                || self.supervision.holders.contains(index)
                || reporters.contains(index);
            if is_holder && Self::find_boot(node, context).is_some() {
                candidates.insert(index);
            }
            if let Some(peer) = context.links.find_peer(node) {
                suspects[usize::from(index)] = peer
                    .get_condition()
                    .suspected
                    .iter()
                    .filter_map(|&node| epoch.find_member(node))
                    .collect();
                if peer.get_silence_us(context.get_time_us()) > SILENCE_HINT_US {
                    silent.insert(index);
                }
            }
        }
        let is_clique = |set: &MemberSet| {
            set.iter().all(|index| suspects[usize::from(index)].intersect(*set).is_empty())
        };
        if is_clique(&candidates) {
            return candidates;
        }
        let subsets = (0..=candidates.0).map(MemberSet).filter(|set| candidates.contains_all(*set));
        let get_sort_key = |set: &MemberSet| {
            (set.len(), Reverse(set.intersect(silent).len()), set.intersect(running).len())
        };
        subsets.filter(is_clique).max_by_key(get_sort_key).unwrap_or_default()
    }

    /// Returns the round trips between the members, and whether all those between `members` were measured.
    pub(super) fn get_round_trips(
        &self,
        members: MemberSet,
        context: &NodeContext,
    ) -> (RoundTrips, bool) {
        let (mut round_trips, mut is_measured) = (RoundTrips::default(), true);
        for (first, &source) in self.nodes.iter().enumerate() {
            for (second, &target) in self.nodes.iter().enumerate().take(first) {
                let round_trip_us = context.links.find_round_trip_us(source, target);
                is_measured &= round_trip_us.is_some()
                    || !members.contains_all(MemberSet(1 << first | 1 << second));
                round_trips[first][second] = round_trip_us.unwrap_or(DEFAULT_ROUND_TRIP_US);
                round_trips[second][first] = round_trips[first][second];
            }
        }
        (round_trips, is_measured)
    }
}
