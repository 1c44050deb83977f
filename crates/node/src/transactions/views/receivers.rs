//! Decides to which nodes one replica sends its votes. All members compute the same votes, so each node needs them from
//! only one: a member in its own region, or else the two nearest ones and one that depends on no estimate of distance.

use epochkv_consensus::{MAX_MEMBERS, NodeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::context::NodeContext;
use crate::range::{Range, RangeTable};
use crate::transactions::NodeParts;

/// The count of nearest members that send to a region without one.
const REMOTE_SENDER_COUNT: usize = 2;
/// How long a decision is kept. Round trips and regions become known after the first one.
const DECISION_LIFETIME_US: u64 = 1_000_000;

pub(super) type NodeList = SmallVec<[NodeId; 10]>;

/// The named members of a range that this node does not suspect.
pub(super) type Senders = SmallVec<[NodeId; MAX_MEMBERS]>;

/// Whether this node sends to each target. Ranges with the same senders share that, so it stays in the cache.
#[derive(Debug, Default)]
pub(super) struct Receivers {
    decisions: FxHashMap<Senders, FxHashMap<NodeId, bool>>,
    decided_at_us: u64,
    /// They have stopped voting, and so have no views. Votes would only take their scarce CPU time. One that a majority
    /// still needs asks for those that it lacks.
    slow_peers: NodeList,
}

pub(super) fn list_senders(range: &Range, context: &NodeContext) -> Senders {
    let named = range.data.named_members.iter().map(|index| range.data.nodes[usize::from(index)]);
    named.filter(|&node| !context.links.is_suspected(node)).collect()
}

/// Returns the latest known members of the range of `key`.
pub(super) fn find_members<'a>(
    key: &[u8],
    ranges: &'a RangeTable,
    context: &'a NodeContext,
) -> &'a [NodeId] {
    let route = context.find_key_route(key);
    // Only a local replica can be ahead of the directory.
    let may_be_outdated = route.is_none_or(|route| {
        route.nodes.contains(&context.get_own_id())
            && ranges
                .find(route.range)
                .is_none_or(|range| range.get_epoch().route_number != route.number)
    });
    let local = may_be_outdated.then(|| ranges.find(ranges.find_id_by_key(key)?)).flatten();
    match (local, route) {
        (Some(range), Some(route)) if route.number > range.get_epoch().route_number => route.nodes,
        (Some(range), _) => &range.data.nodes,
        (None, route) => route.map_or(&[], |route| route.nodes),
    }
}

impl Receivers {
    pub fn handle_tick(&mut self, context: &NodeContext) {
        let slow_peers =
            context.links.iter_peers().filter(|(_, peer)| peer.get_assessment().is_slow);
        self.slow_peers = slow_peers.map(|(node, _)| node).collect();
        let now_us = context.get_time_us();
        if now_us > self.decided_at_us + DECISION_LIFETIME_US {
            (self.decisions, self.decided_at_us) = (FxHashMap::default(), now_us);
        }
    }

    /// Returns a test of whether this node, as one of `senders`, sends to a target.
    fn create_filter(
        &mut self,
        senders: &Senders,
        context: &NodeContext,
    ) -> impl FnMut(NodeId) -> bool {
        let decisions = self.decisions.entry(Senders::from_slice(senders)).or_default();
        move |target| {
            *decisions.entry(target).or_insert_with(|| is_sender(senders, target, context))
        }
    }

    /// Returns whether this node, as one of `senders`, sends to `target`.
    pub fn contains(&mut self, senders: &Senders, target: NodeId, context: &NodeContext) -> bool {
        self.create_filter(senders, context)(target)
    }

    /// Returns a function that adds the members of a key's range to `targets`, if this node sends to them as one of `senders`.
    pub fn create_collector<'a>(
        &'a mut self,
        senders: &'a Senders,
        targets: &'a mut NodeList,
        NodeParts { ranges, context, .. }: &'a NodeParts,
    ) -> impl FnMut(&[u8]) {
        let slow_peers = NodeList::from_slice(&self.slow_peers);
        let mut is_receiver = self.create_filter(senders, context);
        move |key| {
            for &node in find_members(key, ranges, context) {
                if is_receiver(node) && !targets.contains(&node) && !slow_peers.contains(&node) {
                    targets.push(node);
                }
            }
        }
    }
}

/// Returns whether this node is among those of `senders` that send to `target`.
fn is_sender(senders: &[NodeId], target: NodeId, context: &NodeContext) -> bool {
    let (own_id, region) = (context.get_own_id(), context.get_region(target));
    if target == own_id || senders.contains(&target) {
        return target == own_id;
    }
    let is_in_region = |node: &NodeId| context.get_region(*node) == region;
    let local_senders = NodeList::from_iter(senders.iter().copied().filter(is_in_region));
    if let Some(index) = (target.0 as usize).checked_rem(local_senders.len()) {
        return local_senders[index] == own_id;
    }
    // The members' estimates can disagree so that each takes others for the nearest.
    if (target.0 as usize).checked_rem(senders.len()).is_some_and(|index| senders[index] == own_id)
    {
        return true;
    }
    let get_rank = |sender: NodeId| {
        let neighbors = context.links.iter_peers().map(|(node, _)| node).filter(is_in_region);
        let mut nodes = [target].into_iter().chain(neighbors);
        (
            nodes
                .find_map(|node| context.links.find_round_trip_us(sender, node))
                .unwrap_or(u32::MAX),
            sender,
        )
    };
    let own_rank = get_rank(own_id);
    senders.iter().filter(|&&sender| get_rank(sender) < own_rank).count() < REMOTE_SENDER_COUNT
}
