//! Takes each request to a replica that serves: the local one, or else the nearest one.
//!
//! A request may be tried several times, at one replica across a switch or at several. Its request ID makes that safe. A
//! stale route costs a redirect and never a wrong answer, because only the voter of the key's current epoch can answer.

use epochkv_consensus::{NodeId, ProtocolKind, RangeId, Release};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::{Caller, Location, PendingRequest};
use crate::context::NodeContext;
use crate::memory::WriteCharge;
use crate::network::PeerMessage;
use crate::range::Range;
use crate::{Node, Refusal, Request, Response};

/// How long a request waits for the local replica's switch, or for a silent node, before it tries another replica.
const ATTEMPT_TIMEOUT_US: u64 = 1_300_000;
/// Retrying every stalled request at each tick would keep an overloaded node from recovering.
const MAX_RETRIES_PER_TICK: usize = 4_096;
/// The most nodes to try without waiting for a tick in between.
const MAX_IMMEDIATE_ATTEMPTS: usize = 5;

/// Returns the key that selects the range, or `None` for the configuration log.
fn find_routing_key(request: &Request) -> Option<&[u8]> {
    match request {
        Request::Get(key) => Some(key),
        Request::Write(command) => Some(&command.key),
        Request::Scan(scan) => Some(&scan.start),
        Request::Configure(_) | Request::Query(_) | Request::Copy(_) => None,
    }
}

fn find_leader_node(range: &Range) -> Option<NodeId> {
    match range.get_epoch().protocol {
        ProtocolKind::MultiPaxos { leader } => Some(range.data.nodes[usize::from(leader)]),
        ProtocolKind::Dependency | ProtocolKind::Timestamp { .. } => None,
    }
}

impl PendingRequest {
    /// Sets the charge of a write that `range` is about to propose. Returns whether the budget has room for it.
    fn charge_write(&mut self, range: &Range, context: &NodeContext) -> bool {
        let Request::Write(command) = &self.request else { return true };
        self.charge = range.compute_write_charge(command, context);
        let log_bytes = range.replica.get_log().get_payload_bytes();
        // A write that a switch restarts had room before, and a refusal would leave its outcome unknown.
        self.open_attempt_count > 0
            || context.requests.get_write_budget().has_room(
                self.charge,
                log_bytes,
                &context.config.settings,
            )
    }

    /// Notes that a forwarded attempt, the latest or an earlier one, has ended without effect.
    ///
    /// No attempt is closed twice: a link delivers each `Forward` at most once, its receiver consumes the request with
    /// its one `Reply` or `Redirect`, and that goes only to the boot that owns the request number.
    fn close_refused_attempt(&mut self) {
        self.open_attempt_count =
            self.open_attempt_count.checked_sub(1).expect("a Forward has at most one answer");
    }
}

impl Node {
    /// Takes a request. Exactly one response with `call_id` follows, within the request timeout.
    pub fn handle_request(&mut self, call_id: u64, request: Request) {
        self.handle_client_request(0, call_id, request);
    }

    /// Like [`Self::handle_request`]. Each `client` gets its own share of the memory for responses.
    pub fn handle_client_request(&mut self, client: u32, call_id: u64, request: Request) {
        self.start_request(request, Caller::Client { client, call_id });
    }

    pub(crate) fn start_request(&mut self, request: Request, caller: Caller) {
        let (now_us, admission) =
            (self.context.now_us, self.context.check_admission(&request, caller));
        let pending = PendingRequest {
            charge: WriteCharge::from_size(if request.has_effect() {
                request.get_size()
            } else {
                0
            }),
            request,
            caller,
            location: Location::Queued,
            arrived_at_us: now_us,
            moved_at_us: now_us,
            open_attempt_count: 0,
            tried: SmallVec::new(),
            deferred_refusal: None,
        };
        match admission {
            Ok(()) => {
                let request_number = self.context.requests.take_request_number();
                self.route_request(request_number, pending);
            }
            Err(refusal) => self.refuse_request(pending, refusal),
        }
    }

    fn refuse_request(&mut self, pending: PendingRequest, refusal: Refusal) {
        self.context.answer_request(pending, Response::Refused(refusal), Release::Immediately);
    }

    fn find_local_range(&self, request: &Request) -> Option<RangeId> {
        if let Request::Copy(id) = *request {
            return Some(id);
        }
        find_routing_key(request)
            .map_or(Some(RangeId::CONFIGURATION), |key| self.ranges.find_id_by_key(key))
    }

    fn route_request(&mut self, request_number: u64, mut pending: PendingRequest) {
        let now_us = self.context.now_us;
        pending.moved_at_us = now_us;
        let range =
            self.find_local_range(&pending.request).and_then(|id| self.ranges.schedule_request(id));
        if self.context.must_shed_request(&pending, range.as_deref()) {
            return self.refuse_request(pending, Refusal::Overloaded);
        }
        let Some(range) = range else {
            return self.forward_request(request_number, pending);
        };
        let supervision = &range.data.supervision;
        let is_about_to_serve = range.replica.is_switching()
            && range.data.named_index.is_some()
            && !supervision.is_cut_off
            && now_us < pending.arrived_at_us + ATTEMPT_TIMEOUT_US;
        if range.is_serving()
            && (range.is_leader() || !matches!(pending.request, Request::Configure(_)))
        {
            if !pending.charge_write(range, &self.context) {
                return self.refuse_request(pending, Refusal::Overloaded);
            }
            if let Err(refusal) =
                range.submit_request(request_number, &mut pending, &mut self.context)
            {
                return self.refuse_request(pending, refusal);
            }
        } else if !is_about_to_serve {
            return self.forward_request(request_number, pending);
        }
        pending.location = Location::Local(range.data.id);
        self.store_request(request_number, pending);
    }

    fn forward_request(&mut self, request_number: u64, mut pending: PendingRequest) {
        if matches!(pending.request, Request::Copy(_)) {
            return self.refuse_request(pending, Refusal::Unavailable);
        }
        let local = self.find_local_range(&pending.request).and_then(|id| self.ranges.find(id));
        if let Caller::Peer { node, boot, request_number: peer_request_number } = pending.caller {
            let hint = local
                .filter(|range| range.data.id == RangeId::CONFIGURATION)
                .and_then(find_leader_node);
            let redirect = PeerMessage::Redirect {
                request_number: peer_request_number,
                may_have_effect: pending.open_attempt_count > 0,
                hint,
            };
            return self.context.reply_to_boot(node, boot, &redirect, Release::Immediately);
        }
        pending.location = Location::Queued;
        if let Some(node) = self.select_target(&pending, local) {
            self.context.links.monitor_peer(node, self.context.now_us);
            let forward =
                PeerMessage::Forward { request_number, request: Box::new(pending.request.clone()) };
            match pending.caller {
                // The node's own command can report an epoch whose closing it has not synced.
                Caller::Internal => self.context.links.send_message(node, &forward),
                _ => self.context.links.send_early_message(node, &forward),
            }
            pending.location = Location::Forwarded(node);
            pending.open_attempt_count += 1;
            pending.tried.push(node);
        } else {
            self.context.is_directory_stale = true;
        }
        self.store_request(request_number, pending);
    }

    /// Returns the nearest of the least often tried members that are not suspected.
    fn select_target(&self, pending: &PendingRequest, local: Option<&Range>) -> Option<NodeId> {
        let (context, key) = (&self.context, find_routing_key(&pending.request));
        let route = key.map_or_else(
            || context.directory.get_configuration_route(),
            |key| context.directory.find_route(key),
        );
        let local = local.filter(|range| {
            route.is_none_or(|route| route.number <= range.get_epoch().route_number)
        });
        let nodes = local
            .map(|range| range.data.nodes.as_slice())
            .or(route.map(|route| route.nodes.as_slice()))?;
        let leader = local
            .filter(|range| range.is_serving())
            .and_then(find_leader_node)
            .or(context.requests.configuration_leader);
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
        let get_cost = |&node: &NodeId| {
            let attempt_count = pending.tried.iter().filter(|&&tried| tried == node).count();
            (attempt_count, leader != Some(node), is_unnamed(node), context.get_distance(node))
        };
        let is_usable = |&node: &NodeId| {
            node != context.get_own_id()
                && !context.links.is_suspected(node)
                && !context.is_lost(node)
        };
        nodes.iter().copied().filter(is_usable).min_by_key(get_cost)
    }

    fn store_request(&mut self, request_number: u64, pending: PendingRequest) {
        if pending.location == Location::Queued {
            self.context.requests.queued.push_back(request_number);
        }
        self.context.requests.pending.insert(request_number, pending);
    }

    fn reroute_requests(&mut self, request_numbers: Vec<u64>) {
        for request_number in request_numbers {
            if let Some(pending) = self.context.requests.pending.remove(request_number) {
                self.route_request(request_number, pending);
            }
        }
    }

    fn reroute_requests_at(&mut self, is_selected: impl Fn(Location) -> bool) {
        let selected = self
            .context
            .requests
            .pending
            .iter()
            .filter(|(_, pending)| is_selected(pending.location));
        self.reroute_requests(selected.map(|(request_number, _)| request_number).collect());
    }

    /// Starts again the requests that waited at replicas whose epochs have ended.
    pub(crate) fn restart_requests(&mut self, ended_ranges: &FxHashSet<RangeId>) {
        if ended_ranges.contains(&RangeId::CONFIGURATION) {
            self.context.requests.configuration_batch.clear();
            self.context.requests.configuration_entries.clear();
        }
        self.reroute_requests_at(
            |location| matches!(location, Location::Local(id) if ended_ranges.contains(&id)),
        );
    }

    /// Starts again the requests that were forwarded to `node`, whose answers are lost.
    pub(crate) fn restart_forwarded_requests(&mut self, node: NodeId) {
        self.reroute_requests_at(|location| location == Location::Forwarded(node));
    }

    pub(crate) fn handle_reply(&mut self, sender: NodeId, request_number: u64, response: Response) {
        let Some(pending) = self.context.requests.pending.find_mut(request_number) else { return };
        if matches!(response, Response::Refused(_)) {
            pending.close_refused_attempt();
        }
        let is_result = !matches!(response, Response::Refused(_) | Response::Unknown);
        if is_result || pending.location == Location::Forwarded(sender) {
            self.context.finish_request(request_number, response, Release::Immediately);
        }
    }

    pub(crate) fn handle_redirect(
        &mut self,
        sender: NodeId,
        request_number: u64,
        may_have_effect: bool,
        hint: Option<NodeId>,
    ) {
        self.context.count_event("redirect");
        let Some(mut pending) = self.context.requests.pending.remove(request_number) else {
            return;
        };
        let route = self.context.directory.get_configuration_route();
        self.context.is_directory_stale |=
            !hint.zip(route).is_some_and(|(leader, route)| route.nodes.contains(&leader));
        self.context.requests.configuration_leader =
            hint.or(self.context.requests.configuration_leader);
        if !may_have_effect {
            pending.close_refused_attempt();
        }
        if pending.location == Location::Forwarded(sender) {
            if pending.tried.len() < MAX_IMMEDIATE_ATTEMPTS {
                return self.route_request(request_number, pending);
            }
            pending.location = Location::Queued;
        }
        self.store_request(request_number, pending);
    }

    /// Answers the requests that would pass their deadline before the next tick, and retries the stalled ones.
    pub(crate) fn expire_requests(&mut self, tick_us: u64) {
        self.context.detect_congestion();
        let (now_us, timeout_us) =
            (self.context.now_us, self.context.config.settings.request_timeout_ms * 1000);
        let requests = self.context.requests.pending.iter();
        let expired = requests
            .take_while(|(_, pending)| now_us + tick_us > pending.arrived_at_us + timeout_us);
        for request_number in expired.map(|(request_number, _)| request_number).collect::<Vec<_>>()
        {
            self.context.count_event("request_timeout");
            self.context.finish_request(
                request_number,
                Response::Refused(Refusal::Unavailable),
                Release::Immediately,
            );
        }
        let is_stalled = |pending: &PendingRequest| match pending.location {
            _ if now_us <= pending.moved_at_us + ATTEMPT_TIMEOUT_US => false,
            Location::Queued => false,
            Location::Local(id) => self.ranges.find(id).is_none_or(|range| !range.is_serving()),
            Location::Forwarded(_) => true,
        };
        let requests = &mut self.context.requests;
        requests.pending.release_slots();
        let old = requests
            .pending
            .iter()
            .take_while(|(_, pending)| now_us > pending.arrived_at_us + ATTEMPT_TIMEOUT_US);
        let stalled = old
            .filter(|(_, pending)| is_stalled(pending))
            .map(|(request_number, _)| request_number);
        let mut request_numbers: Vec<_> = stalled.take(MAX_RETRIES_PER_TICK).collect();
        requests.queued.retain(|&request_number| requests.pending.find(request_number).is_some());
        request_numbers
            .extend(requests.queued.drain(..requests.queued.len().min(MAX_RETRIES_PER_TICK)));
        self.reroute_requests(request_numbers);
    }
}
