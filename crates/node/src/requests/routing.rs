//! Takes each request to a replica that serves: the local one, or else the nearest one.
//!
//! A request may be tried several times, at one replica across a switch or at several. Its request ID makes that safe. A
//! stale route costs a redirect and never a wrong answer, because only the voter of the key's current epoch can answer.
//!
//! A replica without a link is reached through relays of the overlay. Each relay holds the request as one of its own, so
//! an outcome that is unknown on any link is unknown at the origin too.

use epochkv_consensus::{MAX_MEMBERS, NodeId, ProtocolKind, RangeId, Release};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::configuration_entries::ConfigurationEntries;
use super::first_use::find_first_use_s;
use super::responses::reply_to_boot;
use super::submission::{find_carried_result, has_command_time};
use super::{Caller, Location, PendingRequest, RequestRouter, VersionCheck};
use crate::admission::Admission;
use crate::context::NodeContext;
use crate::format::{PeerMessage, RelayPath};
use crate::memory::WriteCharge;
use crate::overlay::MAX_HOP_COUNT;
use crate::range::{Range, RangeTable};
use crate::{ClusterVersion, Refusal, Request, Response};

/// How long a request waits for the local replica's switch, or for a silent node, before it tries another replica.
const ATTEMPT_TIMEOUT_US: u64 = 1_300_000;

pub(crate) fn get_attempt_timeout_us(context: &NodeContext) -> u64 {
    context.backoff.scale_duration(ATTEMPT_TIMEOUT_US)
}

/// Returns the key that selects the range, or `None` for the configuration log.
pub(super) fn find_routing_key(request: &Request) -> Option<&[u8]> {
    match request {
        Request::Get(key) | Request::QuorumGet(key) => Some(key),
        Request::Write(command) => Some(&command.key),
        Request::Batch(batch) => Some(&batch.key),
        Request::Hold(hold, _) => Some(&hold.key),
        Request::Transaction(transaction) => Some(&transaction.operations[0].key),
        Request::FindResult(query) => Some(&query.resolve.key),
        Request::Scan(scan) => Some(&scan.start),
        Request::Configure(_) | Request::Query(_) | Request::Copy(_) => None,
    }
}

fn find_local_range(request: &Request, ranges: &RangeTable) -> Option<RangeId> {
    if let Request::Copy(copy) = request {
        return Some(copy.range);
    }
    find_routing_key(request).map_or(Some(RangeId::CONFIGURATION), |key| ranges.find_id_by_key(key))
}

fn find_leader_node(range: &Range) -> Option<NodeId> {
    match range.get_epoch().protocol {
        ProtocolKind::MultiPaxos { leader } => Some(range.data.nodes[usize::from(leader)]),
        ProtocolKind::Dependency | ProtocolKind::Timestamp { .. } => None,
    }
}

/// Returns the nodes of the range of `request`, and its `local` replica unless the directory knows a later epoch.
fn find_members<'a>(
    request: &Request,
    local: Option<&'a Range>,
    context: &'a NodeContext,
) -> Option<(&'a [NodeId], Option<&'a Range>)> {
    let route = find_routing_key(request).map_or_else(
        || context.get_directory().get_configuration_route(),
        |key| context.find_route(key),
    );
    let local = local
        .filter(|range| route.is_none_or(|route| route.number <= range.get_epoch().route_number));
    let nodes = local.map(|range| range.data.nodes.as_slice());
    Some((nodes.or(route.map(|route| route.nodes.as_slice()))?, local))
}

/// Starts a search for the route of `pending` once it has tried every known member, or has waited for an attempt's timeout.
fn report_unrouted_request(pending: &PendingRequest, context: &mut NodeContext) {
    let Some(key) = find_routing_key(&pending.request) else { return };
    let route = context.find_route(key);
    let has_waited =
        context.get_time_us() > pending.arrived_at_us + get_attempt_timeout_us(context);
    if has_waited || route.is_some_and(|route| pending.tried.len() >= route.nodes.len()) {
        let position = context.get_route_position(key);
        context.events.report_unrouted_key(position, key);
    }
}

pub(super) fn lacks_majority(members: &[NodeId], context: &NodeContext) -> bool {
    2 * members.iter().filter(|&&node| context.links.is_suspected(node)).count() >= members.len()
}

/// Returns whether this node suspects at least half of the members of the range of `request`.
pub(super) fn range_lacks_majority(
    request: &Request,
    ranges: &RangeTable,
    context: &NodeContext,
) -> bool {
    let local = find_local_range(request, ranges).and_then(|id| ranges.find(id));
    find_members(request, local, context).is_some_and(|(nodes, _)| lacks_majority(nodes, context))
}

/// Returns for how long this node has reached no majority of `members`.
fn get_majority_outage_us(members: &[NodeId], context: &NodeContext) -> u64 {
    let get_outage_us = |&node: &NodeId| {
        context.links.find_peer(node).map_or(0, |peer| peer.get_outage_us(context.get_time_us()))
    };
    let mut outages_us: SmallVec<[u64; MAX_MEMBERS]> = members.iter().map(get_outage_us).collect();
    outages_us.sort_unstable();
    outages_us[members.len() / 2]
}

/// Returns the node to which a relay passes a request, unless the path ends here or its next node has failed.
fn select_relay_hop(path: RelayPath, context: &NodeContext) -> Option<NodeId> {
    if path.remaining_hop_count == 0 || !context.is_usable_peer(path.target) {
        return None;
    }
    let node = context.select_hop_or_detour(&path)?;
    (!context.links.is_unresponsive(node)).then_some(node)
}

impl PendingRequest {
    /// Notes that a forwarded attempt, the latest or an earlier one, has ended without effect.
    ///
    /// No attempt is closed twice: a link delivers each `Forward` at most once, its receiver consumes the request with
    /// its one `Reply`, `Redirect` or `RejectFirstUse`, and that goes only to the boot that owns the request number.
    pub(super) fn close_refused_attempt(&mut self) {
        self.open_attempt_count =
            self.open_attempt_count.checked_sub(1).expect("a Forward has at most one answer");
    }
}

impl RequestRouter {
    pub fn start_request(
        &mut self,
        request: Request,
        caller: Caller,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.admit_request(request, None, caller, ranges, context);
    }

    /// Starts the read of a version check. `caller` gets a refusal, which is final only if the read confirms the version.
    pub fn start_version_check(
        &mut self,
        VersionCheck { read, min_version }: VersionCheck,
        caller: Caller,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.admit_request(read, Some(min_version), caller, ranges, context);
    }

    fn admit_request(
        &mut self,
        request: Request,
        checked_version: Option<ClusterVersion>,
        caller: Caller,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        // The slots of answered requests would count as load.
        self.pending.release_slots();
        let (now_us, admission) =
            (context.get_time_us(), self.check_admission(&request, caller, context));
        let pending = PendingRequest {
            charge: WriteCharge::from_size(if request.has_effect() {
                request.get_size()
            } else {
                0
            }),
            reservation: epochkv_kv::Reservation::EMPTY,
            first_use_s: find_first_use_s(&request, caller, context),
            request,
            caller,
            location: Location::Queued,
            arrived_at_us: now_us,
            arrived_at_wall_ms: context.get_wall_ms(),
            moved_at_us: now_us,
            open_attempt_count: 0,
            tried: SmallVec::new(),
            deferred_refusal: None,
            checked_version,
            hold_id_case: super::HoldIdCase::Original,
        };
        match admission {
            Ok(()) => {
                let request_number = self.pending.take_request_number();
                match &pending.request {
                    Request::Transaction(transaction) if !transaction.has_one_key() => {
                        self.queue_transaction(request_number, pending)
                    }
                    _ => self.route_request(request_number, pending, ranges, context),
                }
            }
            Err(refusal) => self.refuse_request(pending, refusal, context),
        }
    }

    pub(super) fn refuse_request(
        &mut self,
        pending: PendingRequest,
        refusal: Refusal,
        context: &mut NodeContext,
    ) {
        self.answer_request(pending, Response::Refused(refusal), Release::Immediately, context);
    }

    pub(super) fn route_request(
        &mut self,
        request_number: u64,
        mut pending: PendingRequest,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let now_us = context.get_time_us();
        pending.moved_at_us = now_us;
        let range =
            find_local_range(&pending.request, ranges).and_then(|id| ranges.schedule_request(id));
        let Some(range) = range else {
            return self.forward_request(request_number, pending, ranges, context);
        };

        if let Some(response) = find_carried_result(range, &pending, context) {
            context.count_event("answered_from_record");
            return self.answer_request(pending, response, Release::AfterSync, context);
        }
        let is_forwarded = matches!(pending.caller, Caller::Peer { .. });
        let is_about_to_serve = (range.is_about_to_serve()
            || (is_forwarded && range.is_about_to_join()))
            && now_us < pending.arrived_at_us + get_attempt_timeout_us(context);
        if range.is_serving()
            && has_command_time(&pending.request, context)
            && !(matches!(
                pending.request,
                Request::Get(_) | Request::QuorumGet(_) | Request::Scan(_)
            ) && range.awaits_proposer_backlog(context))
            && (range.is_leader() || !matches!(pending.request, Request::Configure(_)))
        {
            if pending.may_have_lost_record(range) {
                let floor_s = range.data.stamp_floor_s;
                return self.renew_first_use(request_number, pending, floor_s, ranges, context);
            }
            if range.needs_removal_trace(&pending.request) {
                // The coordinator of an idle range would not propose it before its next sweep.
                range.trace_version_2_removal(context);
                context.count_event("request_before_removal_trace");
                return self.refuse_request(pending, Refusal::Unavailable, context);
            }
            if let Err(refusal) = self.submit_request(range, request_number, &mut pending, context)
            {
                return self.refuse_request(pending, refusal, context);
            }
        } else if is_about_to_serve {
            if !range.needs_removal_trace(&pending.request) {
                self.submit_to_next_leader(range, request_number, &mut pending, context);
            }
        } else {
            return self.forward_request(request_number, pending, ranges, context);
        }
        pending.location = Location::Local(range.data.id);
        self.store_request(request_number, pending);
    }

    fn forward_request(
        &mut self,
        request_number: u64,
        mut pending: PendingRequest,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) {
        if matches!(pending.request, Request::Copy(_)) {
            return self.refuse_request(pending, Refusal::Unavailable, context);
        }
        let local = find_local_range(&pending.request, ranges).and_then(|id| ranges.find(id));
        if let Caller::Peer { node, boot, request_number: peer_request_number, path, .. } =
            pending.caller
        {
            let path = path.filter(|_| pending.tried.is_empty());
            if let Some(hop) = path.and_then(|path| Some((select_relay_hop(path, context)?, path)))
            {
                self.send_request(request_number, &mut pending, hop, context);
                return self.store_request(request_number, pending);
            }
            let is_relayed_command =
                !pending.tried.is_empty() && matches!(pending.request, Request::Configure(_));
            let hint = local
                .filter(|range| range.data.id == RangeId::CONFIGURATION)
                .and_then(find_leader_node)
                .or(self.configuration_leader.filter(|_| is_relayed_command));
            let redirect = PeerMessage::Redirect {
                request_number: peer_request_number,
                may_have_effect: pending.open_attempt_count > 0,
                hint,
            };
            return reply_to_boot(node, boot, &redirect, Release::Immediately, &mut context.links);
        }
        pending.location = Location::Queued;
        report_unrouted_request(&pending, context);
        let members = find_members(&pending.request, local, context);
        if let Some(hop) =
            members.and_then(|members| self.select_first_hop(&pending, members, context))
        {
            self.send_request(request_number, &mut pending, hop, context);
        } else {
            let outage_us = members.map_or(0, |(nodes, _)| get_majority_outage_us(nodes, context));
            context.events.report_stale_directory();
            if !Admission::may_wait_for_route(&pending.request, outage_us, self.queued.len()) {
                context.count_event("refused_without_majority");
                return self.refuse_request(pending, Refusal::Unavailable, context);
            }
        }
        self.store_request(request_number, pending);
    }

    /// Starts an attempt of `pending` by sending it to `node`, the next one on `path`.
    fn send_request(
        &mut self,
        request_number: u64,
        pending: &mut PendingRequest,
        (node, path): (NodeId, RelayPath),
        context: &mut NodeContext,
    ) {
        context.links.monitor_peer(node, context.get_time_us());
        if context.get_region(node) == context.get_config().info.region {
            context.links.request_local_echo(node, context.get_time_us());
        }
        let request = Box::new(match &pending.request {
            Request::QuorumGet(key)
                if context.get_cluster_version() < crate::ClusterVersion::V6 =>
            {
                Request::Get(key.clone())
            }
            request => request.clone(),
        });
        let remaining_path = (node != path.target).then(|| {
            context.count_event("request_relayed");
            RelayPath { remaining_hop_count: path.remaining_hop_count - 1, ..path }
        });
        let message = match (pending.first_use_s, remaining_path) {
            (Some(first_use_s), path) => {
                PeerMessage::ForwardWithFirstUse { request_number, path, first_use_s, request }
            }
            (None, Some(path)) => PeerMessage::RelayRequest { request_number, path, request },
            (None, None) => PeerMessage::Forward { request_number, request },
        };
        match pending.caller {
            // The node's own command can report an epoch whose closing it has not synced.
            Caller::Internal => context.links.send_message(node, &message),
            _ => context.links.send_early_message(node, &message),
        }
        self.admission.record_dependency(node);
        self.redirecting_peers.record_forward(node, context.get_time_us());
        pending.location = Location::Forwarded(node);
        pending.open_attempt_count += 1;
        pending.tried.push(path.target);
    }

    /// Returns the path to the nearest of the least often tried members that may serve, and its first node. A slow member
    /// comes after the others.
    fn select_first_hop(
        &self,
        pending: &PendingRequest,
        (nodes, local): (&[NodeId], Option<&Range>),
        context: &NodeContext,
    ) -> Option<(NodeId, RelayPath)> {
        let leader = local
            .filter(|range| range.is_serving())
            .and_then(find_leader_node)
            .or(self.configuration_leader);
        let leader = leader.filter(|_| matches!(pending.request, Request::Configure(_)));
        let is_unnamed = |node| {
            local.is_some_and(|range| {
                range
                    .get_epoch()
                    .members
                    .iter()
                    .any(|member| member.node == node && member.boot.is_none())
            })
        };
        let count_attempts = |node| pending.tried.iter().filter(|&&tried| tried == node).count();
        let get_preference = |node| {
            (
                leader != Some(node),
                is_unnamed(node),
                self.admission.is_slow_peer(node),
                context.get_distance(node),
            )
        };
        let lacks_majority = !pending.request.is_administrative() && lacks_majority(nodes, context);
        let may_serve = |&node: &NodeId| {
            context.is_usable_peer(node)
                && (!lacks_majority
                    || self.redirecting_peers.accepts_request(node, context.get_time_us()))
        };
        let find_hop = |target| {
            let rotation = count_attempts(target);
            let shortest = context.select_next_hop(target, rotation);
            let path =
                RelayPath { target, remaining_hop_count: MAX_HOP_COUNT, rotation: rotation as u8 };
            let node = shortest.or_else(|| context.select_hop_or_detour(&path))?;
            let is_unresponsive = context.links.is_unresponsive(target);
            let cost = (is_unresponsive, rotation, shortest.is_none(), get_preference(target));
            Some((cost, (node, path)))
        };
        let hops = nodes.iter().copied().filter(may_serve).filter_map(find_hop);
        hops.min_by_key(|&(cost, _)| cost).map(|(_, hop)| hop)
    }

    pub(super) fn store_request(&mut self, request_number: u64, pending: PendingRequest) {
        if pending.location == Location::Queued {
            self.queued.push_back(request_number);
        }
        self.pending.insert(request_number, pending);
    }

    pub(super) fn reroute_requests(
        &mut self,
        request_numbers: Vec<u64>,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        for request_number in request_numbers {
            if let Some(pending) = self.pending.remove(request_number) {
                self.route_request(request_number, pending, ranges, context);
            }
        }
    }

    fn reroute_requests_at(
        &mut self,
        is_selected: impl Fn(Location) -> bool,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let selected = self.pending.iter().filter(|(_, pending)| is_selected(pending.location));
        self.reroute_requests(
            selected.map(|(request_number, _)| request_number).collect(),
            ranges,
            context,
        );
    }

    /// Starts again the requests that waited at replicas whose epochs have ended.
    pub fn restart_requests(
        &mut self,
        ended_ranges: &FxHashSet<RangeId>,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        if ended_ranges.contains(&RangeId::CONFIGURATION) {
            self.configuration_entries = ConfigurationEntries::default();
        }
        self.reroute_requests_at(
            |location| matches!(location, Location::Local(id) if ended_ranges.contains(&id)),
            ranges,
            context,
        );
    }

    /// Starts again the requests that were forwarded to `node`, whose answers are lost.
    pub fn restart_forwarded_requests(
        &mut self,
        node: NodeId,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.reroute_requests_at(|location| location == Location::Forwarded(node), ranges, context);
    }

    pub fn handle_reply(
        &mut self,
        sender: NodeId,
        request_number: u64,
        response: Response,
        context: &mut NodeContext,
    ) {
        let Some(pending) = self.pending.find_mut(request_number) else { return };
        if matches!(response, Response::Refused(_)) {
            pending.close_refused_attempt();
        }
        let is_result = !matches!(response, Response::Refused(_) | Response::Unknown);
        if is_result {
            self.redirecting_peers.record_reply(sender);
        }
        if is_result || pending.location == Location::Forwarded(sender) {
            self.finish_request(request_number, response, Release::Immediately, context);
        }
    }

    pub fn handle_redirect(
        &mut self,
        sender: NodeId,
        request_number: u64,
        may_have_effect: bool,
        hint: Option<NodeId>,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        context.count_event("redirect");
        self.redirecting_peers.record_redirect(sender);
        let Some(mut pending) = self.pending.remove(request_number) else {
            return;
        };
        let route = context.get_directory().get_configuration_route();
        if !hint.zip(route).is_some_and(|(leader, route)| route.nodes.contains(&leader)) {
            context.events.report_stale_directory();
        }
        self.configuration_leader = hint.or(self.configuration_leader);
        if !may_have_effect {
            pending.close_refused_attempt();
        }
        if pending.location == Location::Forwarded(sender) {
            if pending.tried.len() < self.admission.get_max_immediate_attempts() {
                return self.route_request(request_number, pending, ranges, context);
            }
            pending.location = Location::Queued;
        }
        self.store_request(request_number, pending);
    }
}
