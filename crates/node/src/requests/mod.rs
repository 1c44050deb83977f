//! The requests in flight at this node. Each one gets exactly one answer, at the latest at its deadline.

mod admission;
mod congestion;
mod pending;
mod routing;

use std::collections::{BTreeMap, VecDeque};

use epochkv_consensus::{BootId, NodeId, RangeId, Release};
use epochkv_control::{ConfigCommand, ConfigResult};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::congestion::Congestion;
use self::pending::PendingTable;
use crate::context::NodeContext;
use crate::memory::{Recipient, ResponseBudget, SMALL_PAYLOAD_BYTES, WriteBudget, WriteCharge};
use crate::network::PeerMessage;
use crate::{Channel, Request, Response};

/// The time between two reports of the same unreachable node.
const UNREACHABLE_REPORT_INTERVAL_US: u64 = 30_000_000;
/// The most commands of the node's own that wait to be submitted. Their sources repeat the ones that are dropped.
const MAX_INTERNAL_COMMANDS: usize = 10_000;

/// Who waits for the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Caller {
    Client {
        client: u32,
        call_id: u64,
    },
    /// A node that forwarded the request. It is not forwarded again.
    Peer {
        node: NodeId,
        boot: BootId,
        request_number: u64,
    },
    /// This node's own use of the configuration log.
    Internal,
}

impl Caller {
    fn get_recipient(self) -> Option<Recipient> {
        match self {
            Self::Client { client, .. } => Some(Recipient::Client(client)),
            Self::Peer { node, .. } => Some(Recipient::Peer(node)),
            Self::Internal => None,
        }
    }
}

/// Where a request is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Location {
    /// It is routed again at the next tick.
    Queued,
    /// It was submitted to the local replica, or waits for that replica's switch.
    Local(RangeId),
    Forwarded(NodeId),
}

#[derive(Debug)]
pub(crate) struct PendingRequest {
    pub request: Request,
    pub caller: Caller,
    pub location: Location,
    charge: WriteCharge,
    pub arrived_at_us: u64,
    pub moved_at_us: u64,
    /// The attempts that may have taken effect.
    pub open_attempt_count: u32,
    /// The nodes that were tried, in order.
    pub tried: SmallVec<[NodeId; 4]>,
    /// The answer to a write that must not execute, unless a read finds the result of its request ID.
    deferred_refusal: Option<Box<crate::Refusal>>,
}

#[derive(Debug, Default)]
pub(crate) struct Requests {
    pending: PendingTable,
    congestion: Congestion,
    response_budget: ResponseBudget,
    /// The requests in [`Location::Queued`].
    queued: VecDeque<u64>,
    /// The configuration commands that wait for the next log entry, if this node leads the configuration log.
    pub configuration_batch: Vec<u64>,
    /// The request numbers of each proposed configuration entry, by the entry's request number.
    pub configuration_entries: FxHashMap<u64, Vec<u64>>,
    /// The last known leader of the configuration log.
    pub configuration_leader: Option<NodeId>,
    /// The node's own commands that have not been submitted yet.
    pub internal_commands: Vec<ConfigCommand>,
    /// The node's own commands that have ended, and whether they executed.
    pub finished_commands: Vec<(ConfigCommand, bool)>,
    unreachable_reported_at_us: BTreeMap<NodeId, u64>,
}

impl Requests {
    pub fn get_count(&self) -> usize {
        self.pending.get_count()
    }

    /// Returns the size of the requests' keys and values.
    pub fn get_bytes(&self) -> usize {
        self.pending.get_bytes()
    }

    pub fn get_write_budget(&self) -> &WriteBudget {
        &self.pending.write_budget
    }

    /// Renews the budgets for the next flush. `log_bytes` is what the logs of all replicas retain.
    pub fn start_flush(&mut self, log_bytes: usize) {
        self.pending.write_budget.set_log_bytes(log_bytes);
        self.response_budget.reset();
    }

    /// Returns a number that this boot never uses again.
    pub fn take_request_number(&mut self) -> u64 {
        self.pending.take_request_number()
    }

    pub fn find_request(&self, request_number: u64) -> Option<&Request> {
        self.pending.find(request_number).map(|pending| &pending.request)
    }

    /// Iterates over the local replicas at which the requests that arrived before `arrived_before_us` wait.
    pub fn iter_waiting_ranges(&self, arrived_before_us: u64) -> impl Iterator<Item = RangeId> {
        let requests = self.pending.iter().map(|(_, pending)| pending);
        let old = requests.take_while(move |pending| pending.arrived_at_us < arrived_before_us);
        old.filter_map(|pending| match pending.location {
            Location::Local(id) => Some(id),
            Location::Queued | Location::Forwarded(_) => None,
        })
    }

    pub fn find_deferred_refusal(&self, request_number: u64) -> Option<&crate::Refusal> {
        self.pending.find(request_number)?.deferred_refusal.as_deref()
    }

    pub fn prefetch_request(&self, request_number: u64) {
        self.pending.prefetch_slot(request_number);
    }

    pub fn queue_internal(&mut self, command: ConfigCommand) {
        if self.internal_commands.len() < MAX_INTERNAL_COMMANDS {
            self.internal_commands.push(command);
        }
    }

    pub fn report_unreachable(&mut self, range: RangeId, node: NodeId, now_us: u64) {
        if self
            .unreachable_reported_at_us
            .get(&node)
            .is_none_or(|&at_us| now_us > at_us + UNREACHABLE_REPORT_INTERVAL_US)
        {
            self.unreachable_reported_at_us.insert(node, now_us);
            self.queue_internal(ConfigCommand::ReportUnreachable { range, node });
        }
    }
}

impl NodeContext {
    /// Answers the request `request_number` and returns its latency, unless it has been answered.
    pub fn finish_request(
        &mut self,
        request_number: u64,
        response: Response,
        release: Release,
    ) -> Option<u64> {
        let pending = self.requests.pending.remove(request_number)?;
        let latency_us = self.now_us - pending.arrived_at_us;
        self.answer_request(pending, response, release);
        Some(latency_us)
    }

    pub fn finish_configuration_entry(
        &mut self,
        entry_request_number: u64,
        results: Vec<ConfigResult>,
    ) {
        let request_numbers =
            self.requests.configuration_entries.remove(&entry_request_number).unwrap_or_default();
        for (request_number, result) in request_numbers.into_iter().zip(results) {
            self.finish_request(request_number, Response::Configure(result), Release::AfterSync);
        }
    }

    /// Gives `response` to the caller. A refusal becomes "unknown" if an earlier attempt may have taken effect.
    fn answer_request(&mut self, pending: PendingRequest, response: Response, release: Release) {
        let is_uncertain = pending.open_attempt_count > 0 && pending.request.has_effect();
        let response = if is_uncertain && matches!(response, Response::Refused(_)) {
            Response::Unknown
        } else {
            response
        };
        let response = self.limit_response(pending.caller, response);
        match pending.caller {
            Caller::Client { call_id, .. } if release == Release::Immediately => {
                self.outputs.responses.push((call_id, response))
            }
            Caller::Client { call_id, .. } => self.batch.responses.push((call_id, response)),
            Caller::Peer { node, boot, request_number } => {
                self.reply_to_boot(
                    node,
                    boot,
                    &PeerMessage::Reply { request_number, response: Box::new(response) },
                    release,
                );
            }
            Caller::Internal => {
                if let Request::Configure(command) = pending.request {
                    self.requests
                        .finished_commands
                        .push((command, matches!(response, Response::Configure(_))));
                }
            }
        }
    }

    /// Returns whether the caller of the request `request_number` may get a large response now.
    pub fn has_response_room(&self, request_number: u64) -> bool {
        let recipient = self
            .requests
            .pending
            .find(request_number)
            .and_then(|pending| pending.caller.get_recipient());
        recipient.is_none_or(|recipient| self.has_room_for(recipient))
    }

    /// A reply stays in its link until the peer acknowledges it, so a peer's room also depends on the links.
    fn has_room_for(&self, recipient: Recipient) -> bool {
        let has_link_room = |node| {
            let peers = self
                .links
                .iter_peers()
                .filter(|&(other, peer)| other == node || !peer.is_suspected);
            let weighted_sizes = peers.map(|(other, peer)| {
                peer.get_buffered_bytes(Channel::Control) * (1 + usize::from(other == node))
            });
            weighted_sizes.sum::<usize>() <= self.config.settings.get_buffer_budget_bytes()
        };
        match recipient {
            Recipient::Peer(node) if !has_link_room(node) => false,
            _ => self.requests.response_budget.has_room(recipient, &self.config.settings),
        }
    }

    /// Returns `response`, or its replacement if it is large and its caller has no room.
    fn limit_response(&mut self, caller: Caller, response: Response) -> Response {
        let size = response.get_size();
        let is_copy = match (&response, caller) {
            (Response::Get(_), Caller::Client { .. }) => size <= epochkv_kv::MAX_COPIED_VALUE_SIZE,
            _ => true,
        };
        let Some(recipient) =
            caller.get_recipient().filter(|_| is_copy && size > SMALL_PAYLOAD_BYTES)
        else {
            return response;
        };
        if !self.has_room_for(recipient) {
            self.count_event("response_discarded");
            return response.into_discarded();
        }
        self.requests.response_budget.record_response(recipient, size);
        response
    }

    /// Sends `message` unless the node has restarted, and so reuses its request numbers.
    fn reply_to_boot(
        &mut self,
        node: NodeId,
        boot: BootId,
        message: &PeerMessage,
        release: Release,
    ) {
        if self.links.find_peer(node).is_some_and(|peer| peer.get_boot() == Some(boot)) {
            match release {
                Release::Immediately => self.links.send_early_message(node, message),
                Release::AfterSync => self.links.send_message(node, message),
            }
        }
    }
}
