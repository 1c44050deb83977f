//! Refuses invalid requests and overload before anything is proposed, and submits the rest to the local replica.

use bytes::Bytes;
use epochkv_consensus::{MemberIndex, Proposal};
use epochkv_kv::{Command, Operation};
use xxhash_rust::xxh3::xxh3_64;

use super::congestion::STALLED_AGE_US;
use super::{Caller, PendingRequest};
use crate::context::NodeContext;
use crate::range::{Range, encode_write};
use crate::{ReadMode, Refusal, Request};

/// Entries stay until the slowest named member has executed them, which takes a few times as long as execution.
const RETAINED_ENTRIES_PER_BACKLOG: usize = 8;

/// One slow request keeps the slots of all later ones until its timeout.
const SLOTS_PER_PENDING_REQUEST: usize = 8;

impl NodeContext {
    /// Checks a request that has just arrived.
    pub(super) fn check_admission(&self, request: &Request, caller: Caller) -> Result<(), Refusal> {
        let validity = match request {
            Request::Write(command) => command.validate_arguments(),
            Request::Get(key) => epochkv_kv::validate_key(key),
            Request::Scan(_) | Request::Configure(_) | Request::Query(_) => Ok(()),
            Request::Copy(_) => Ok(()),
        };
        validity.map_err(|error| Refusal::Invalid(error.to_string()))?;
        if self.metadata.cluster_id.is_none() {
            return Err(Refusal::Uninitialized);
        }
        self.check_request_version(request)?;
        let settings = &self.config.settings;
        let is_overloaded = self.requests.get_count() >= settings.max_pending_requests
            || self.requests.pending.get_bytes() >= settings.get_buffer_budget_bytes() / 2
            || self.requests.pending.get_slot_count()
                >= SLOTS_PER_PENDING_REQUEST * settings.max_pending_requests;
        let is_exempt = caller == Caller::Internal
            || (request.has_priority()
                && self.requests.get_count() < 2 * settings.max_pending_requests);
        if is_overloaded && !is_exempt { Err(Refusal::Overloaded) } else { Ok(()) }
    }

    /// Updates the congestion. Runs at each tick.
    pub(super) fn detect_congestion(&mut self) {
        let (now_us, requests) = (self.now_us, &mut self.requests);
        let oldest = requests.pending.iter().next();
        let age_us = oldest.map_or(0, |(_, pending)| now_us - pending.arrived_at_us);
        let delay_ms = self.links.get_max_processing_delay_ms(now_us);
        requests.congestion.record_load(now_us, requests.pending.get_count(), age_us, delay_ms);
    }

    /// Returns whether congestion forbids the next attempt at `pending`, whose key is in the replica `local`.
    pub(super) fn must_shed_request(
        &self,
        pending: &PendingRequest,
        local: Option<&Range>,
    ) -> bool {
        if !self.requests.congestion.is_active(self.now_us) || pending.request.is_administrative() {
            return false;
        }
        let is_stalled = |range: &Range| {
            !range.is_serving() || range.get_backlog_age_us(self.now_us) > STALLED_AGE_US / 2
        };
        self.now_us > pending.arrived_at_us + STALLED_AGE_US
            || pending.tried.len() > 1
            || local.is_some_and(is_stalled)
    }
}

impl Range {
    /// Starts an attempt of `pending` at this serving replica.
    pub(super) fn submit_request(
        &mut self,
        request_number: u64,
        pending: &mut PendingRequest,
        context: &mut NodeContext,
    ) -> Result<(), Refusal> {
        match &pending.request {
            Request::Write(command) => match self.check_write(command, context) {
                Ok(()) => {
                    let payload = encode_write(
                        command,
                        context.get_command_time_s(),
                        context.get_cluster_version(),
                    );
                    self.submit_payload(request_number, xxh3_64(&command.key), payload, context);
                }
                // Clients do not retry these refusals, so they would take a booking for failed whose earlier attempt
                // was applied. A linearizable read of the key finds that attempt's result.
                Err(refusal @ (Refusal::Full(_) | Refusal::Invalid(_))) => {
                    pending.deferred_refusal = Some(Box::new(refusal));
                    return self.start_read(request_number, Some(xxh3_64(&command.key)), context);
                }
                Err(refusal) => return Err(refusal),
            },
            Request::Configure(_) => context.requests.configuration_batch.push(request_number),
            Request::Get(key) => self.start_read(request_number, Some(xxh3_64(key)), context)?,
            Request::Scan(_) | Request::Query(_) => {
                self.start_read(request_number, None, context)?
            }
            Request::Copy(_) => self.start_read(request_number, None, context)?,
        }
        pending.open_attempt_count += 1;
        Ok(())
    }

    /// Checks what can differ between the attempts of `command`.
    fn check_write(&self, command: &Command, context: &NodeContext) -> Result<(), Refusal> {
        let agreed_ms = context.wall_clock.get_agreed_ms(context.now_us).unwrap_or(0);
        (command.validate_times(context.wall_ms.max(agreed_ms)))
            .map_err(|error| Refusal::Invalid(error.to_string()))?;
        match command.operation {
            // It is how an operator empties a full cluster.
            Operation::RemoveRequestIds { .. } => Ok(()),
            _ => self.admit_write(command, context),
        }
    }

    /// Orders a payload of the range's state machine. The replica must be voting.
    pub fn submit_payload(
        &mut self,
        request_number: u64,
        key_hash: u64,
        payload: Bytes,
        context: &mut NodeContext,
    ) {
        let origin = self.data.named_index.expect("a voter is named");
        let proposer = self
            .data
            .supervision
            .proposer
            .unwrap_or_else(|| self.find_nearest_proposer(origin, context));
        self.data.supervision.proposer = Some(proposer);
        self.run(context, |replica, host| {
            replica.submit_command(
                Proposal { key_hash, origin, request_number, payload },
                proposer,
                host,
            )
        });
    }

    fn find_nearest_proposer(&self, origin: MemberIndex, context: &NodeContext) -> MemberIndex {
        let get_distance = |&member: &MemberIndex| {
            (member != origin, context.get_distance(self.data.nodes[usize::from(member)]))
        };
        self.get_proposers().iter().min_by_key(get_distance).expect("an epoch has a proposer")
    }

    fn admit_write(&self, command: &Command, context: &NodeContext) -> Result<(), Refusal> {
        let (log, settings) = (self.replica.get_log(), &context.config.settings);
        if log.get_unexecuted_count() >= settings.max_range_backlog
            || log.get_entry_count() >= RETAINED_ENTRIES_PER_BACKLOG * settings.max_range_backlog
        {
            return Err(Refusal::Overloaded);
        }
        self.check_capacity(command, context)
    }

    fn start_read(
        &mut self,
        request_number: u64,
        key_hash: Option<u64>,
        context: &mut NodeContext,
    ) -> Result<(), Refusal> {
        // Reads that have timed out stay in the replica until they are confirmed or the epoch ends.
        if self.replica.get_read_count() >= context.config.settings.max_pending_requests {
            return Err(Refusal::Overloaded);
        }
        if context.config.settings.reads == ReadMode::Lease && self.is_leader() {
            context.links.second_clock.request_probe(context.now_us);
        }
        self.has_new_reads = true;
        self.run(context, |replica, host| replica.start_read(request_number, key_hash, host));
        Ok(())
    }
}
