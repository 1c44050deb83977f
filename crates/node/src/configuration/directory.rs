//! Spreads the directory and each node's condition by gossip between peers.

use epochkv_consensus::{Epoch, NodeId, RangeId};
use epochkv_control::{DirectoryDelta, NodeState, Route};

use super::assignments::Assignments;
use crate::context::NodeContext;
use crate::memory::Fullness;
use crate::network::{Gossip, NodeCondition, PeerMessage};
use crate::{ClusterVersion, MAX_FRAME_SIZE, Node};

const GOSSIP_INTERVAL_US: u64 = 1_000_000;
const FETCH_INTERVAL_US: u64 = 400_000;
/// The time between fetches from the configuration log's members, for a node whose peers have no path to them.
const POLL_INTERVAL_US: u64 = 5_000_000;
/// A prime that spreads the polls of nodes with adjacent IDs, which may share a machine.
const POLL_OFFSET_STEP: usize = 7_919;

#[derive(Debug, Default)]
pub(crate) struct DirectorySync {
    assignments: Assignments,
    next_assignment_check_us: u64,
    next_fetch_us: u64,
    next_poll_us: u64,
    poll_count: usize,
    next_gossip_us: u64,
    gossip: Gossip,
}

impl NodeContext {
    /// Iterates over the routes that include `node`, that of the configuration log too.
    pub fn iter_assigned_routes(&self, node: NodeId) -> impl Iterator<Item = &Route> {
        let routes = self.directory.iter_routes().chain(self.directory.get_configuration_route());
        routes.filter(move |route| route.nodes.contains(&node))
    }

    /// Returns whether the configuration log has recorded successors for all of `epoch`'s keys that make this node's
    /// replica of it unnecessary: other ranges, or this range without this node.
    pub fn is_recorded_elsewhere(&self, epoch: &Epoch) -> bool {
        let replaces = |route: &Route| match route.range == epoch.range {
            true => route.number >= epoch.route_number && !route.nodes.contains(&self.get_own_id()),
            false => route.number > epoch.number,
        };
        if epoch.range == RangeId::CONFIGURATION {
            return self.directory.get_configuration_route().is_some_and(replaces);
        }
        let mut routes = self.directory.iter_overlapping_routes(&epoch.interval);
        routes.all(replaces) && self.directory.find_unrouted_key(&epoch.interval).is_none()
    }

    /// Sends `node` the next changes after `since_version`, if there are any.
    pub fn send_directory_page(&mut self, node: NodeId, since_version: u64) {
        // A release of version 1 takes any directory for complete, so it gets pages only where a frame requires them.
        let has_pages = self.get_cluster_version() >= ClusterVersion::V2;
        let max_bytes = if has_pages { DirectoryDelta::PAGE_BYTES } else { MAX_FRAME_SIZE / 2 };
        if self.directory.get_version() > since_version {
            let page = Box::new(self.directory.get_delta_page(since_version, max_bytes));
            self.links.send_message(node, &PeerMessage::Directory(page));
        }
    }
}

impl Node {
    /// Runs at each tick.
    pub(crate) fn synchronize_directory(&mut self) {
        self.directory_sync.assignments.remove_settled(&self.ranges, &self.context);
        let version = self.context.directory.get_version();
        let state = self
            .ranges
            .find(RangeId::CONFIGURATION)
            .and_then(|range| range.data.durable.state.find_configuration());
        if let Some(directory) = state
            .map(|state| state.get_directory())
            .filter(|directory| directory.get_version() > version)
        {
            return self.apply_directory_delta(
                directory.get_delta_page(version, DirectoryDelta::PAGE_BYTES),
            );
        }
        if self.context.now_us >= self.directory_sync.next_assignment_check_us {
            self.directory_sync.next_assignment_check_us = self.context.now_us + POLL_INTERVAL_US;
            self.context.is_directory_stale |=
                !self.holds_assigned_ranges() || self.context.awaits_version_rise();
        }
        if self.context.now_us >= self.directory_sync.next_fetch_us
            && let Some(node) = self.select_directory_source()
        {
            self.directory_sync.next_fetch_us = self.context.now_us + FETCH_INTERVAL_US;
            self.context.links.monitor_peer(node, self.context.now_us);
            self.context
                .links
                .send_message(node, &PeerMessage::FetchDirectory { since_version: version });
        }
    }

    /// Returns whether this node has, or has deleted, a replica of every range that the directory assigns to it.
    pub(crate) fn holds_assigned_ranges(&self) -> bool {
        self.directory_sync.assignments.are_held(&self.ranges, &self.context)
    }

    fn select_directory_source(&mut self) -> Option<NodeId> {
        let (context, sync) = (&mut self.context, &mut self.directory_sync);
        let version = context.directory.get_version();
        let newer = context.links.iter_peers().filter(|(_, peer)| {
            peer.shares_range
                && peer.is_reachable()
                && peer.gossip.condition.directory_version > version
        });
        if let Some(node) =
            newer.map(|(node, _)| node).min_by_key(|&node| context.get_distance(node))
        {
            return Some(node);
        }
        // The peers of a replica that has moved away send no gossip to this node, whether or not it knows of the move.
        let needs_poll =
            !context.links.iter_peers().any(|(_, peer)| peer.shares_range && peer.is_reachable())
                || self.ranges.get_totals().possibly_obsolete_count > 0;
        let is_due = std::mem::take(&mut context.is_directory_stale)
            || (needs_poll && context.now_us >= sync.next_poll_us);
        if !is_due {
            return None;
        }
        sync.next_poll_us =
            context.now_us + if version == 0 { FETCH_INTERVAL_US } else { POLL_INTERVAL_US };
        sync.poll_count += 1;
        let poll_count = sync.poll_count;
        self.select_polled_node(poll_count)
    }

    /// Alternates between the known members of the configuration log and all other known nodes, because the log may
    /// have left every member that this node knows.
    fn select_polled_node(&self, poll_count: usize) -> Option<NodeId> {
        let context = &self.context;
        let is_usable = |&node: &NodeId| {
            node != context.get_own_id()
                && !context.links.is_suspected(node)
                && !context.is_lost(node)
        };
        let routed =
            context.directory.get_configuration_route().into_iter().flat_map(|route| &route.nodes);
        let local = self
            .ranges
            .find(RangeId::CONFIGURATION)
            .into_iter()
            .flat_map(|range| &range.data.nodes);
        let members = local.chain(routed).copied().chain(context.requests.configuration_leader);
        let mut sources: Vec<_> = members.filter(is_usable).collect();
        if sources.is_empty() || poll_count.is_multiple_of(2) {
            let listed =
                context.directory.iter_nodes().filter(|entry| entry.state != NodeState::Removed);
            let others =
                context.config.seeds.iter().copied().chain(listed.map(|entry| entry.info.id));
            sources = others.filter(is_usable).collect();
        }
        // Without the offset, all nodes of a large cluster would connect to one node at once.
        let index = poll_count / 2 + context.get_own_id().0 as usize * POLL_OFFSET_STEP;
        sources.get(index % sources.len().max(1)).copied()
    }

    /// Applies the answer to a fetch, and asks `sender` for the next page if the answer may be one of several.
    pub(crate) fn handle_directory_page(&mut self, sender: NodeId, page: DirectoryDelta) {
        let (is_full, old_version) = (page.is_full_page(), self.context.directory.get_version());
        self.apply_directory_delta(page);
        let since_version = self.context.directory.get_version();
        if is_full && since_version > old_version {
            self.directory_sync.next_fetch_us = self.context.now_us + FETCH_INTERVAL_US;
            self.context.links.send_message(sender, &PeerMessage::FetchDirectory { since_version });
        }
    }

    pub(crate) fn apply_directory_delta(&mut self, delta: DirectoryDelta) {
        let context = &mut self.context;
        self.directory_sync.assignments.apply_delta(delta, &self.ranges, context);
        let (known, directory) = (&context.metadata.directory, &context.directory);
        let changed =
            directory.iter_nodes().filter(|entry| known.get_node(entry.info.id) != Some(entry));
        let addresses: Vec<_> =
            changed.map(|entry| (entry.info.id, entry.info.peer_address.clone())).collect();
        if !addresses.is_empty()
            || known.get_configuration_route() != directory.get_configuration_route()
        {
            context.outputs.addresses.extend(addresses);
            context.metadata.directory = context.directory.without_key_routes();
            context.log_metadata();
            self.wake_ranges();
        }
    }

    /// Runs at each tick: tells the peers about this node if something has changed, or a second has passed.
    pub(crate) fn send_gossip(&mut self) {
        let (context, sync) = (&mut self.context, &mut self.directory_sync);
        let peers = || context.links.iter_peers().filter(|(_, peer)| peer.shares_range);
        let condition = NodeCondition {
            suspected: peers()
                .filter(|(_, peer)| peer.is_suspected)
                .map(|(node, _)| node)
                .collect(),
            directory_version: context.directory.get_version(),
            is_full: context.capacity.get_fullness() != Fullness::Available,
            is_leaving: context.is_leaving,
        };
        if condition == sync.gossip.condition && context.now_us < sync.next_gossip_us {
            return;
        }
        sync.next_gossip_us = context.now_us + GOSSIP_INTERVAL_US;
        let round_trips_us = peers()
            .filter_map(|(node, peer)| Some((node, peer.get_round_trip_us()? as u32)))
            .collect();
        sync.gossip = Gossip { condition, round_trips_us, wall_ms: context.wall_ms };
        let receivers: Vec<_> =
            peers().filter(|(_, peer)| !peer.is_suspected).map(|(node, _)| node).collect();
        let message = PeerMessage::Gossip(Box::new(sync.gossip.clone()));
        receivers.into_iter().for_each(|node| context.links.send_message(node, &message));
    }

    pub(crate) fn handle_gossip(&mut self, sender: NodeId, gossip: Gossip) {
        let wall_offset_ms =
            (gossip.wall_ms as i64).wrapping_sub((self.context.now_us / 1000) as i64);
        let peer = self.context.links.get_peer_mut(sender);
        let (old, new) = (&peer.gossip.condition, &gossip.condition);
        let has_changed = old.suspected != new.suspected || old.is_leaving != new.is_leaving;
        (peer.gossip, peer.wall_offset_ms) = (gossip, Some(wall_offset_ms));
        if has_changed {
            self.wake_ranges();
        }
    }

    /// Runs at each tick: chooses the nearest node on another host as the second clock of lease reads.
    pub(crate) fn select_second_clock(&mut self) {
        let context = &mut self.context;
        if context.links.second_clock.handle_tick(context.now_us) {
            let (own, previous) = (&context.config.info, context.links.second_clock.get_node());
            let is_independent = |state, host: &str| state == NodeState::Active && host != own.host;
            let entries = context
                .directory
                .iter_nodes()
                .filter(|entry| is_independent(entry.state, &entry.info.host));
            let nodes = entries
                .map(|entry| entry.info.id)
                .filter(|&node| node != own.id && !context.links.is_suspected(node))
                .filter(|&node| !context.links.second_clock.is_excluded(node, context.now_us));
            // The order of IDs from the previous choice on spreads the probes, and passes over a node that is silent.
            let first_id = previous.unwrap_or(own.id).0 + 1;
            let get_cost = |&node: &NodeId| {
                let (is_remote, round_trip_us) = context.get_distance(node);
                (
                    Some(node) == previous,
                    is_remote,
                    if is_remote { round_trip_us } else { 0 },
                    node.0.wrapping_sub(first_id),
                )
            };
            let nearest = nodes.min_by_key(get_cost);
            context.links.second_clock.set_node(nearest);
        }
    }
}
