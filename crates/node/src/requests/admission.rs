//! Refuses invalid requests and overload before anything is proposed, and submits the rest to the local replica.

use epochkv_control::ClusterVersion;
use epochkv_kv::{Command, Operation};
use xxhash_rust::xxh3::xxh3_64;

use super::congestion::STALLED_AGE_US;
use super::{Caller, PendingRequest, RequestRouter};
use crate::context::NodeContext;
use crate::format::VersionedContent;
use crate::memory::Fullness;
use crate::range::Range;
use crate::state_machine::encode_write;
use crate::{Refusal, Request};

/// Entries stay until the slowest named member has executed them, which takes a few times as long as execution.
const RETAINED_ENTRIES_PER_BACKLOG: usize = 8;

/// One slow request keeps the slots of all later ones until its timeout.
const SLOTS_PER_PENDING_REQUEST: usize = 8;

impl RequestRouter {
    /// Checks a request that has just arrived.
    pub(super) fn check_admission(
        &self,
        request: &Request,
        caller: Caller,
        context: &NodeContext,
    ) -> Result<(), Refusal> {
        let validity = match request {
            Request::Write(command) => command.validate_arguments(),
            Request::Get(key) => epochkv_kv::validate_key(key),
            Request::Scan(_) | Request::Configure(_) | Request::Query(_) => Ok(()),
            Request::Copy(_) => Ok(()),
        };
        validity.map_err(|error| Refusal::Invalid(error.to_string()))?;
        if context.get_metadata().cluster_id.is_none() {
            return Err(Refusal::Uninitialized);
        }
        check_request_version(request, context.get_cluster_version())?;
        let settings = context.get_settings();
        let is_overloaded = self.get_count() >= settings.max_pending_requests
            || self.pending.get_bytes() >= settings.get_buffer_budget_bytes() / 2
            || self.pending.get_slot_count()
                >= SLOTS_PER_PENDING_REQUEST * settings.max_pending_requests;
        let is_exempt = caller == Caller::Internal
            || (request.has_priority() && self.get_count() < 2 * settings.max_pending_requests);
        if is_overloaded && !is_exempt { Err(Refusal::Overloaded) } else { Ok(()) }
    }

    /// Updates the congestion. Runs at each tick.
    pub(super) fn detect_congestion(&mut self, context: &NodeContext) {
        let now_us = context.get_time_us();
        let oldest = self.pending.iter().next();
        let age_us = oldest.map_or(0, |(_, pending)| now_us - pending.arrived_at_us);
        let delay_ms = context.links.get_max_processing_delay_ms(now_us);
        self.congestion.record_load(now_us, self.pending.get_count(), age_us, delay_ms);
    }

    /// Returns whether congestion forbids the next attempt at `pending`, whose key is in the replica `local`.
    pub(super) fn must_shed_request(
        &self,
        pending: &PendingRequest,
        local: Option<&Range>,
        now_us: u64,
    ) -> bool {
        if !self.congestion.is_active(now_us) || pending.request.is_administrative() {
            return false;
        }
        let is_stalled = |range: &Range| {
            !range.is_serving() || range.get_backlog_age_us(now_us) > STALLED_AGE_US / 2
        };
        now_us > pending.arrived_at_us + STALLED_AGE_US
            || pending.tried.len() > 1
            || local.is_some_and(is_stalled)
    }

    /// Starts an attempt of `pending` at the serving replica `range`.
    pub(super) fn submit_request(
        &mut self,
        range: &mut Range,
        request_number: u64,
        pending: &mut PendingRequest,
        context: &mut NodeContext,
    ) -> Result<(), Refusal> {
        if !self.charge_write(pending, range, context) {
            return Err(Refusal::Overloaded);
        }
        match &pending.request {
            Request::Write(command) => match self.check_write(range, command, context) {
                Ok(()) => {
                    let payload = encode_write(
                        command,
                        context
                            .get_wall_clock()
                            .get_command_time_s(context.get_wall_ms(), context.get_time_us()),
                        context.get_cluster_version(),
                    );
                    range.submit_payload(request_number, xxh3_64(&command.key), payload, context);
                }
                // Clients do not retry these refusals, so they would take a booking for failed whose earlier attempt
                // was applied. A linearizable read of the key finds that attempt's result.
                Err(refusal @ (Refusal::Full(_) | Refusal::Invalid(_))) => {
                    pending.deferred_refusal = Some(Box::new(refusal));
                    return start_read(range, request_number, Some(xxh3_64(&command.key)), context);
                }
                Err(refusal) => return Err(refusal),
            },
            Request::Configure(_) => self.configuration_entries.add_request(request_number),
            Request::Get(key) => start_read(range, request_number, Some(xxh3_64(key)), context)?,
            Request::Scan(_) | Request::Query(_) => {
                start_read(range, request_number, None, context)?
            }
            Request::Copy(_) => start_read(range, request_number, None, context)?,
        }
        pending.open_attempt_count += 1;
        Ok(())
    }

    /// Checks what can differ between the attempts of `command`.
    fn check_write(
        &self,
        range: &Range,
        command: &Command,
        context: &NodeContext,
    ) -> Result<(), Refusal> {
        let (agreed_ms, wall_ms) =
            (context.get_wall_clock().get_agreed_ms(context.get_time_us()), context.get_wall_ms());
        (command.validate_times(wall_ms.max(agreed_ms.unwrap_or(0))))
            .map_err(|error| Refusal::Invalid(error.to_string()))?;
        // Until enough clocks have reported, a command carries no time, so an ID of any age would execute. This node's
        // clock alone must not expire it either.
        let is_past = |expiry_s| u64::from(expiry_s) < wall_ms / 1000;
        if agreed_ms.is_none()
            && epochkv_kv::get_request_expiry_s(&command.request_id).is_some_and(is_past)
        {
            return Err(Refusal::Unavailable);
        }
        match command.operation {
            // It is how an operator empties a full cluster.
            Operation::RemoveRequestIds { .. } => Ok(()),
            _ => self.admit_write(range, command, context),
        }
    }

    fn admit_write(
        &self,
        range: &Range,
        command: &Command,
        context: &NodeContext,
    ) -> Result<(), Refusal> {
        let (log, settings) = (range.replica.get_log(), context.get_settings());
        if log.get_unexecuted_count() >= settings.max_range_backlog
            || log.get_entry_count() >= RETAINED_ENTRIES_PER_BACKLOG * settings.max_range_backlog
        {
            return Err(Refusal::Overloaded);
        }
        self.check_capacity(range, command, context)
    }

    /// Sets the charge of a write that `range` is about to propose. Returns whether the budget has room for it.
    fn charge_write(
        &self,
        pending: &mut PendingRequest,
        range: &Range,
        context: &NodeContext,
    ) -> bool {
        let Request::Write(command) = &pending.request else { return true };
        let budget = &self.pending.write_budget;
        // Most writes must not wait for the store, which may be lent to a task.
        let find_store = || range.data.durable.state.find_store();
        pending.charge =
            budget.compute_charge(command, find_store, context.get_capacity().is_any_exhausted());
        let log_bytes = range.replica.get_log().get_payload_bytes();
        // A write that a switch restarts had room before, and a refusal would leave its outcome unknown.
        pending.open_attempt_count > 0
            || budget.has_room(pending.charge, log_bytes, context.get_settings())
    }

    /// Refuses `command` if a member has no room for what it stores.
    fn check_capacity(
        &self,
        range: &Range,
        command: &Command,
        context: &NodeContext,
    ) -> Result<(), Refusal> {
        let Some(fullest @ (fullness, _)) = range.find_fullest_member(context) else {
            return Ok(());
        };
        let is_accepted = match fullness {
            Fullness::Available => true,
            Fullness::Full => !command.may_grow_data(),
            Fullness::Exhausted => range.data.durable.state.find_store().is_some_and(|store| {
                self.pending.write_budget.frees_memory(command, store, range.data.nodes.len())
            }),
        };
        let format_reason = || {
            context.get_capacity().format_reason(
                fullest,
                context.get_own_id(),
                context.get_settings(),
            )
        };
        if is_accepted { Ok(()) } else { Err(Refusal::Full(format_reason())) }
    }
}

fn start_read(
    range: &mut Range,
    request_number: u64,
    key_hash: Option<u64>,
    context: &mut NodeContext,
) -> Result<(), Refusal> {
    // Reads that have timed out stay in the replica until they are confirmed or the epoch ends.
    if range.replica.get_read_count() >= context.get_settings().max_pending_requests {
        return Err(Refusal::Overloaded);
    }
    range.start_read(request_number, key_hash, context);
    Ok(())
}

/// Refuses a request that some node of the cluster could not decode.
fn check_request_version(request: &Request, version: ClusterVersion) -> Result<(), Refusal> {
    let min_version = request.get_min_version();
    if min_version > version {
        return Err(Refusal::Invalid(format!(
            "the request needs cluster version {min_version}, and the cluster has version {version}; upgrade every node"
        )));
    }
    Ok(())
}
