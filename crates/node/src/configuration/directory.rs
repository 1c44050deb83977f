//! Spreads the directory from peer to peer. Their gossip shows which of them has a newer one.

use epochkv_consensus::{NodeId, RangeId};
use epochkv_control::{DirectoryDelta, NodeState};

use super::assignments::Assignments;
use super::find_local_state;
use super::relay::send_to_node;
use crate::context::NodeContext;
use crate::format::RelayedMessage;
use crate::range::RangeTable;

const FETCH_INTERVAL_US: u64 = 400_000;
/// The time between fetches from the configuration log's members, for a node whose peers have no path to them.
const POLL_INTERVAL_US: u64 = 5_000_000;
/// The time between those fetches for the node that makes them on behalf of its peers.
const GROUP_POLL_INTERVAL_US: u64 = 1_000_000;
/// A prime that spreads the polls of nodes with adjacent IDs, which may share a machine.
const POLL_OFFSET_STEP: usize = 7_919;

#[derive(Debug, Default)]
pub(super) struct DirectorySync {
    assignments: Assignments,
    next_assignment_check_us: u64,
    next_fetch_us: u64,
    next_poll_us: u64,
    next_group_poll_us: u64,
    poll_count: usize,
}

impl DirectorySync {
    /// Runs at each tick.
    pub fn handle_tick(
        &mut self,
        known_leader: Option<NodeId>,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.assignments.remove_settled(ranges, context);
        let version = context.get_directory().get_version();
        let state = find_local_state(ranges);
        if let Some(directory) = state
            .map(|state| state.get_directory())
            .filter(|directory| directory.get_version() > version)
        {
            let page = directory.get_delta_page(version, DirectoryDelta::PAGE_BYTES);
            return self.apply_delta(page, ranges, context);
        }
        if context.get_time_us() >= self.next_assignment_check_us {
            self.next_assignment_check_us = context.get_time_us() + POLL_INTERVAL_US;
            if !self.holds_assigned_ranges(ranges, context) || context.awaits_version_rise() {
                context.events.report_stale_directory();
            }
        }
        if context.get_time_us() >= self.next_fetch_us
            && let Some(node) = self.select_source(known_leader, ranges, context)
        {
            self.next_fetch_us = context.get_time_us() + FETCH_INTERVAL_US;
            send_to_node(node, RelayedMessage::FetchDirectory { since_version: version }, context);
        }
    }

    /// Returns whether this node has, or has deleted, a replica of every range that the directory assigns to it.
    pub fn holds_assigned_ranges(&self, ranges: &RangeTable, context: &NodeContext) -> bool {
        self.assignments.are_held(ranges, context)
    }

    /// See [`Assignments::count_missing`].
    pub fn count_missing_ranges(&self, ranges: &RangeTable, context: &NodeContext) -> usize {
        self.assignments.count_missing(ranges, context)
    }

    fn select_source(
        &mut self,
        known_leader: Option<NodeId>,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> Option<NodeId> {
        let version = context.get_directory().get_version();
        let newer = context.links.iter_range_peers().filter(|(_, peer)| {
            peer.is_reachable() && peer.get_condition().directory_version > version
        });
        if let Some(node) =
            newer.map(|(node, _)| node).min_by_key(|&node| context.get_distance(node))
        {
            return Some(node);
        }
        // The peers of a listed member of the configuration log rely on its directory, also if the log has left it.
        let lacks_listed_replica = find_local_state(ranges).is_none()
            && (context.get_directory().get_configuration_route())
                .is_some_and(|route| route.nodes.contains(&context.get_own_id()));
        // The peers of a replica that has moved away send no gossip to this node, whether or not it knows of the move.
        let needs_poll = !context.links.iter_range_peers().any(|(_, peer)| peer.is_reachable())
            || ranges.get_totals().possibly_obsolete_count > 0
            || lacks_listed_replica;
        let is_due = context.events.take_stale_directory_report()
            || (needs_poll && context.get_time_us() >= self.next_poll_us);
        if !is_due {
            return self.select_group_source(ranges, context);
        }
        self.next_poll_us =
            context.get_time_us() + if version == 0 { FETCH_INTERVAL_US } else { POLL_INTERVAL_US };
        self.poll_count += 1;
        if lacks_listed_replica {
            context.count_event("listed_member_polled");
        }
        self.select_polled_node(known_leader, ranges, context)
    }

    /// Copysets need not overlap, so gossip alone may never connect a node to the configuration log. Each group of
    /// connected nodes has one with a lower ID than all its peers, and that polls the log's nearest member.
    fn select_group_source(
        &mut self,
        ranges: &RangeTable,
        context: &NodeContext,
    ) -> Option<NodeId> {
        if context.get_time_us() < self.next_group_poll_us {
            return None;
        }
        self.next_group_poll_us = context.get_time_us() + GROUP_POLL_INTERVAL_US;
        let members = &context.get_directory().get_configuration_route()?.nodes;
        let peers = context.links.iter_range_peers().filter(|(_, peer)| peer.is_reachable());
        let is_closer = |node| node < context.get_own_id() || members.contains(&node);
        let closer_flags: Vec<bool> = peers.map(|(node, _)| is_closer(node)).collect();
        if closer_flags.is_empty()
            || closer_flags.contains(&true)
            || find_local_state(ranges).is_some()
        {
            return None;
        }
        let usable = members.iter().copied().filter(|&node| context.is_usable_peer(node));
        usable.min_by_key(|&node| context.get_distance(node))
    }

    /// Alternates between the known members of the configuration log and the seeds and neighbors, because the log may
    /// have left every member that this node knows.
    fn select_polled_node(
        &self,
        known_leader: Option<NodeId>,
        ranges: &RangeTable,
        context: &NodeContext,
    ) -> Option<NodeId> {
        let is_usable = |&node: &NodeId| context.is_usable_peer(node);
        let routed = context
            .get_directory()
            .get_configuration_route()
            .into_iter()
            .flat_map(|route| &route.nodes);
        let local =
            ranges.find(RangeId::CONFIGURATION).into_iter().flat_map(|range| &range.data.nodes);
        let members = local.chain(routed).copied().chain(known_leader);
        let mut sources: Vec<_> = members.filter(is_usable).collect();
        if sources.is_empty() || self.poll_count.is_multiple_of(2) {
            let listed = (context.get_directory().iter_nodes())
                .filter(|entry| entry.state != NodeState::Removed)
                .map(|entry| entry.info.id)
                .filter(|&node| context.get_overlay().permits_link(node));
            let others = context.get_config().seeds.iter().copied().chain(listed);
            sources = others.filter(is_usable).collect();
        }
        // Without the offset, all nodes of a large cluster would connect to one node at once.
        let index = self.poll_count / 2 + context.get_own_id().0 as usize * POLL_OFFSET_STEP;
        sources.get(index % sources.len().max(1)).copied()
    }

    /// Applies the answer to a fetch, and asks `sender` for the next page if the answer may be one of several.
    pub fn handle_page(
        &mut self,
        sender: NodeId,
        page: DirectoryDelta,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let (is_full, old_version) = (page.is_full_page(), context.get_directory().get_version());
        self.apply_delta(page, ranges, context);
        let since_version = context.get_directory().get_version();
        if is_full && since_version > old_version {
            self.next_fetch_us = context.get_time_us() + FETCH_INTERVAL_US;
            send_to_node(sender, RelayedMessage::FetchDirectory { since_version }, context);
        }
    }

    pub fn apply_delta(
        &mut self,
        delta: DirectoryDelta,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        if self.assignments.apply_delta(delta, ranges, context) {
            ranges.request_full_round();
        }
    }
}

/// Sends `node` the next changes after `since_version`, if there are any.
pub(super) fn send_directory_page(node: NodeId, since_version: u64, context: &mut NodeContext) {
    if context.get_directory().get_version() > since_version {
        let page = Box::new(
            context.get_directory().get_delta_page(since_version, DirectoryDelta::PAGE_BYTES),
        );
        send_to_node(node, RelayedMessage::Directory(page), context);
    }
}
