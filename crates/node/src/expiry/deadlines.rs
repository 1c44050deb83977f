//! Converts the durations of a request into deadlines, once, at the node that takes it.
//!
//! A request waits while the node lacks the time. The replicas repair a deadline from the old time of a suspended machine,
//! but cannot repair a reply. So a request whose answer depends on the time also waits for readings from after its arrival.
//!
//! A write whose ID has the time of a starting machine waits here too. If that ID had expired, an unknown outcome could
//! never be resolved, so the write is refused before its first attempt.

use std::collections::VecDeque;

use bytes::Bytes;
use epochkv_consensus::Release;
use epochkv_kv::{Expiry, HoldAction, HoldRequest, LifetimeOperation, Operation, TimeBounds};

use crate::clock::duration_writes::DurationKeys;
use crate::context::NodeContext;
use crate::requests::{check_local_id_time, find_local_id_time_ms};
use crate::{ClusterVersion, Refusal, Request, Response};

const MAX_WAIT_US: u64 = 1_500_000;
const MAX_WAITING_BYTES: usize = 16 << 20;
/// The memory of a waiting request besides its keys and values.
const WAITING_REQUEST_BYTES: usize = 512;

/// A request of a client, as [`Node::handle_client_request`](crate::Node::handle_client_request) gets it.
#[derive(Debug)]
pub(crate) struct ClientRequest {
    pub client: u32,
    pub is_ordered: bool,
    pub call_id: u64,
    pub request: Request,
}

#[derive(Debug)]
struct WaitingRequest {
    call: ClientRequest,
    arrived_at_us: u64,
    /// Whether the answer depends on the time, or `None` if the request has no deadline.
    needs_new_readings: Option<bool>,
    /// See [`find_local_id_time_ms`].
    local_id_time_ms: Option<u64>,
}

/// The requests that wait for the time of deadlines, in the order of their arrival.
#[derive(Debug, Default)]
pub(crate) struct WaitingRequests {
    requests: VecDeque<WaitingRequest>,
    memory_bytes: usize,
}

/// Calls `visit` for each operation of `request` and its key, unless that is a request on a hold.
#[inline]
fn visit_operations(request: &mut Request, mut visit: impl FnMut(&Bytes, &mut Operation)) {
    match request {
        Request::Write(command) => visit(&command.key, &mut command.operation),
        Request::Batch(batch) => {
            batch.steps.iter_mut().for_each(|step| visit(&batch.key, &mut step.operation))
        }
        Request::Transaction(transaction) => {
            transaction.operations.iter_mut().for_each(|item| visit(&item.key, &mut item.operation))
        }
        _ => {}
    }
}

fn has_duration(hold: &HoldRequest) -> bool {
    matches!(hold.action, HoldAction::Create { .. } | HoldAction::Extend { .. })
}

/// Notes the keys to which `request` gives a duration, for [a check](super::resumed_writes) of its response.
#[inline]
pub(crate) fn register_durations(call_id: u64, request: &mut Request, context: &mut NodeContext) {
    let mut keys = DurationKeys::new();
    match request {
        Request::Hold(hold, _) => keys.extend(has_duration(hold).then(|| hold.key.clone())),
        _ => visit_operations(request, |key, operation| {
            if let Some(Expiry::Relative(_)) = operation.find_timed_expiry_mut() {
                keys.push(key.clone());
            }
        }),
    }
    // The check needs probes. An earlier version has only gossip, which would take over a second.
    if !keys.is_empty() && context.get_cluster_version() >= ClusterVersion::V6 {
        let now_us = context.get_time_us();
        context.outbox.duration_writes.add_write(call_id, keys, now_us);
    }
}

/// Returns whether the answer to `request` depends on the time, or `None` if `request` needs no time.
#[inline]
fn find_time_dependence(request: &mut Request, context: &NodeContext) -> Option<bool> {
    match request {
        Request::Hold(hold, _) => has_duration(hold).then_some(false),
        // A backup gets the measurements as Unix times.
        Request::Copy(_) => context.durations.has_uncompared_measurements().then_some(true),
        _ => {
            let mut dependence = None;
            visit_operations(request, |_, operation| {
                if operation.find_timed_expiry_mut().is_some() {
                    dependence = dependence.max(Some(operation.compares_duration()));
                } else if dependence.is_some()
                    && operation.find_lifetime_operation().is_some_and(LifetimeOperation::is_read)
                {
                    // The result can have the new deadline, and no correction changes a result.
                    dependence = Some(true);
                }
            });
            dependence
        }
    }
}

/// Completes each deadline in `request`. That is refused while the node does not know the time. So is the comparison
/// of a duration with a deadline while a step of the clocks is uncertain, or has not settled below cluster version 6.
#[inline]
pub(crate) fn assign_deadlines(
    request: &mut Request,
    context: &NodeContext,
) -> Result<(), Refusal> {
    let (mut result, mut is_supported) = (Ok(()), true);
    visit_operations(request, |_, operation| {
        if let Some(expiry) = operation.find_timed_expiry_mut() {
            result = get_time_bounds(context).map(|bounds| expiry.assign_time(bounds));
            let steps = context.deadline_clock.list_steps();
            // The extension of a hold needs only an upper bound of its deadline.
            if operation.compares_duration() && steps.iter().any(|step| step.is_uncertain) {
                is_supported = false;
            }
            if operation.apply_clock_steps(&steps)
                && context.get_cluster_version() < ClusterVersion::V6
            {
                is_supported = false;
            }
        }
    });
    if is_supported { result } else { Err(Refusal::Unavailable) }
}

fn get_time_bounds(context: &NodeContext) -> Result<TimeBounds, Refusal> {
    let bounds = context.deadline_clock.find_time_bounds(context.get_time_us());
    bounds.ok_or(match context.get_metadata().cluster_id {
        Some(_) => Refusal::Unavailable,
        None => Refusal::Uninitialized,
    })
}

impl WaitingRequest {
    fn get_memory_bytes(&self) -> usize {
        WAITING_REQUEST_BYTES + self.call.request.get_size()
    }

    /// Returns whether the request starts or is refused, or `None` while it waits.
    fn decide_start(&self, context: &mut NodeContext) -> Option<bool> {
        let waited_us = context.get_time_us() - self.arrived_at_us;
        match self
            .local_id_time_ms
            .map_or(Some(true), |time_ms| check_local_id_time(time_ms, context))
        {
            Some(true) => {}
            Some(false) => {
                context.count_event("local_time_refused");
                return Some(false);
            }
            None => {
                return (waited_us >= context.get_settings().request_timeout_ms * 1000)
                    .then_some(false);
            }
        }
        let has_time = self.needs_new_readings.is_none_or(|needs_new_readings| {
            (!needs_new_readings || context.deadline_clock.is_confirmed_since(self.arrived_at_us))
                && get_time_bounds(context) != Err(Refusal::Unavailable)
        });
        // Clocks that disagree must not prevent a backup.
        (has_time || waited_us >= MAX_WAIT_US)
            .then_some(has_time || matches!(self.call.request, Request::Copy(_)))
    }
}

impl WaitingRequests {
    pub fn get_count(&self) -> usize {
        self.requests.len()
    }

    /// Returns `call` if it can start. Otherwise it is refused, or [`Self::take_ready_requests`] returns it later.
    #[inline]
    pub fn admit_request(
        &mut self,
        mut call: ClientRequest,
        context: &mut NodeContext,
    ) -> Option<ClientRequest> {
        let depends_on_time = find_time_dependence(&mut call.request, context);
        let local_id_time_ms = find_local_id_time_ms(&call.request, context);
        if depends_on_time.is_none() && local_id_time_ms.is_none() {
            return Some(call);
        }
        let arrived_at_us = context.get_time_us();
        if depends_on_time.is_some() {
            context.deadline_clock.request_time(arrived_at_us);
        }
        // An earlier version has no probes, and gossip would take over a second.
        let supports_probes = context.get_cluster_version() >= ClusterVersion::V6;
        let needs_new_readings =
            depends_on_time.map(|depends_on_time| depends_on_time && supports_probes);
        let waiting = WaitingRequest { call, arrived_at_us, needs_new_readings, local_id_time_ms };
        let refusal = match waiting.decide_start(context) {
            Some(true) => return Some(waiting.call),
            Some(false) => Some(Refusal::Unavailable),
            None => (self.memory_bytes >= MAX_WAITING_BYTES).then_some(Refusal::Overloaded),
        };
        if let Some(refusal) = refusal {
            refuse_request(&waiting.call, refusal, context);
            return None;
        }
        context.count_event("request_awaits_time");
        context.deadline_clock.request_readings();
        self.memory_bytes += waiting.get_memory_bytes();
        self.requests.push_back(waiting);
        None
    }

    /// Runs at each flush. Returns the requests that can start, and refuses those that have waited for too long.
    pub fn take_ready_requests(&mut self, context: &mut NodeContext) -> Vec<ClientRequest> {
        let mut ready = Vec::new();
        while let Some(starts) =
            self.requests.front().and_then(|waiting| waiting.decide_start(context))
            && let Some(waiting) = self.requests.pop_front()
        {
            self.memory_bytes -= waiting.get_memory_bytes();
            match starts {
                true => ready.push(waiting.call),
                false => refuse_request(&waiting.call, Refusal::Unavailable, context),
            }
        }
        ready
    }
}

fn refuse_request(call: &ClientRequest, refusal: Refusal, context: &mut NodeContext) {
    context.outbox.push_response(call.call_id, Response::Refused(refusal), Release::Immediately);
}
