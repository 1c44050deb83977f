//! The requests in flight at this node. Each one gets exactly one answer, at the latest at its deadline.

mod configuration_entries;
mod first_use;
mod generated_ids;
mod hold_ids;
mod pending;
mod redirecting_peers;
mod responses;
mod retries;
mod routing;
mod submission;
mod transactions;
mod version_check;

use std::collections::VecDeque;

use epochkv_consensus::{BootId, NodeId, RangeId};
use epochkv_control::ConfigCommand;
use epochkv_kv::Reservation;
use smallvec::SmallVec;

use self::configuration_entries::ConfigurationEntries;
pub(crate) use self::generated_ids::{check_local_id_time, find_local_id_time_ms};
use self::hold_ids::HoldIdCase;
use self::pending::PendingTable;
use self::redirecting_peers::RedirectingPeers;
pub(crate) use self::routing::get_attempt_timeout_us;
pub(crate) use self::transactions::{InternalResponse, limit_result, refuse_large_result};
pub(crate) use self::version_check::VersionCheck;
use crate::admission::{Admission, Cycle, Intake, PendingLoad};
use crate::context::NodeContext;
use crate::format::RelayPath;
use crate::memory::{PartRequirements, Recipient, ResponseBudget, WriteCharge};
use crate::{Request, Response};

/// Who waits for the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Caller {
    Client {
        client: u32,
        call_id: u64,
        /// Whether the client gets its responses in the order of its requests.
        is_ordered: bool,
    },
    /// A node that forwarded the request. It is forwarded again only along `path`, and only once: its origin makes the retries.
    Peer {
        node: NodeId,
        boot: BootId,
        request_number: u64,
        path: Option<RelayPath>,
        /// See [`first_use`]; 0 if the message has none.
        first_use_s: u32,
    },
    /// This node's own use of the configuration log.
    Internal,
    /// The origin of a transaction, for a [`Request::FindResult`].
    Lookup { token: u64 },
    /// Another part of this node. It is admitted like a client.
    Component { token: u64 },
    /// The source of a watch, for the read that confirms its replica.
    Watch { token: u64 },
}

impl Caller {
    fn get_recipient(self) -> Option<Recipient> {
        match self {
            Self::Client { client, .. } => Some(Recipient::Client(client)),
            Self::Peer { node, .. } => Some(Recipient::Peer(node)),
            Self::Internal | Self::Lookup { .. } | Self::Component { .. } | Self::Watch { .. } => {
                None
            }
        }
    }
}

/// Where a request is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Location {
    /// It is routed again at the next tick.
    Queued,
    /// It was submitted to the local replica, or waits for that replica's switch.
    Local(RangeId),
    /// It was sent to this replica, or to this relay.
    Forwarded(NodeId),
    /// It is a transaction on several keys, whose attempts the origin runs.
    Origin,
}

#[derive(Debug)]
struct PendingRequest {
    request: Request,
    caller: Caller,
    location: Location,
    charge: WriteCharge,
    /// That of the latest attempt, or what an attempt has lacked. It never falls.
    reservation: Reservation,
    arrived_at_us: u64,
    /// This machine's wall clock at `arrived_at_us`.
    arrived_at_wall_ms: u64,
    moved_at_us: u64,
    /// For a change with a permanent request ID: the lowest stamp of its record; see [`first_use`].
    first_use_s: Option<u32>,
    /// The attempts that may have taken effect.
    open_attempt_count: u32,
    /// The replicas that were tried, in order.
    tried: SmallVec<[NodeId; 4]>,
    /// The answer to a write that must not execute, unless a read finds the result of its request ID.
    deferred_refusal: Option<Box<crate::Refusal>>,
    /// Set if `request` is the read of a [`VersionCheck`]: the cluster version that the client's request needs.
    checked_version: Option<crate::ClusterVersion>,
    hold_id_case: HoldIdCase,
}

/// Admits the requests of a node, takes each to a replica that serves, and answers it.
#[derive(Debug, Default)]
pub(crate) struct RequestRouter {
    pending: PendingTable,
    admission: Admission,
    redirecting_peers: RedirectingPeers,
    response_budget: ResponseBudget,
    part_requirements: PartRequirements,
    /// The requests in [`Location::Queued`].
    queued: VecDeque<u64>,
    configuration_entries: ConfigurationEntries,
    /// The last known leader of the configuration log.
    configuration_leader: Option<NodeId>,
    /// The node's own commands that have ended, and whether they executed.
    finished_commands: Vec<(ConfigCommand, bool)>,
    /// The response to the node's own query. At most one is in flight.
    query_response: Option<Response>,
    /// The requests in [`Location::Origin`] that the origin has not taken yet.
    new_transactions: Vec<u64>,
    /// The count of those that the origin has taken, and not admitted.
    waiting_transaction_count: usize,
    /// The median processing delay that the origin's proposers report.
    proposer_delay_ms: u16,
    lookup_responses: Vec<InternalResponse>,
    component_responses: Vec<InternalResponse>,
    watch_responses: Vec<InternalResponse>,
}

impl RequestRouter {
    pub fn get_count(&self) -> usize {
        self.pending.get_count()
    }

    /// Returns the size of the requests' keys and values.
    pub fn get_bytes(&self) -> usize {
        self.pending.get_bytes()
    }

    fn get_load(&self) -> PendingLoad {
        PendingLoad {
            count: self.pending.get_count(),
            in_flight_count: (self.pending.get_count())
                .saturating_sub(self.queued.len() + self.waiting_transaction_count),
            bytes: self.pending.get_bytes(),
            slot_count: self.pending.get_slot_count(),
        }
    }

    pub fn get_intake(&self, context: &NodeContext) -> Intake {
        let room_bytes = self.pending.write_budget.get_room_bytes(context.get_settings());
        self.admission.get_intake(self.get_load(), room_bytes, context.get_time_us())
    }

    pub fn record_cycle(&mut self, cycle: Cycle, context: &mut NodeContext) {
        self.admission.record_cycle(cycle, self.get_load(), context.get_time_us());
        context.links.set_processing_delay(self.admission.get_own_delay_ms());
    }

    pub fn add_processor_time(&mut self, duration_us: u64) {
        self.admission.add_processor_time(duration_us);
    }

    pub fn find_configuration_leader(&self) -> Option<NodeId> {
        self.configuration_leader
    }

    /// Returns the node's own commands that have ended since the last call, and whether each has executed.
    pub fn take_finished_commands(&mut self) -> Vec<(ConfigCommand, bool)> {
        std::mem::take(&mut self.finished_commands)
    }

    pub fn take_query_response(&mut self) -> Option<Response> {
        self.query_response.take()
    }

    /// Renews the budgets for the next flush. `log_bytes` is what the logs of all replicas retain.
    pub fn start_flush(&mut self, log_bytes: usize) {
        self.pending.write_budget.set_log_bytes(log_bytes);
        self.response_budget.reset();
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
            Location::Queued | Location::Forwarded(_) | Location::Origin => None,
        })
    }

    pub fn find_deferred_refusal(&self, request_number: u64) -> Option<&crate::Refusal> {
        self.pending.find(request_number)?.deferred_refusal.as_deref()
    }

    pub fn prefetch_request(&self, request_number: u64) {
        self.pending.prefetch_slot(request_number);
    }
}
