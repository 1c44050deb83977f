//! Refuses invalid requests and overload before anything is proposed, and submits the rest to the local replica.

use epochkv_kv::{
    Command, Operation, Part, RemovalStep, Reservation, RestoredRecord, WriteStatus,
    get_request_expiry_s, is_permanent_id,
};
use xxhash_rust::xxh3::xxh3_64;

use super::transactions::refuse_if_exhausted;
use super::version_check::check_min_version;
use super::{Caller, Location, PendingRequest, RequestRouter};
use crate::admission::Admission;
use crate::context::NodeContext;
use crate::format::VersionedContent;
use crate::memory::{Fullness, WriteBudget, estimate_reservation};
use crate::range::Range;
use crate::state_machine::{encode_batch, encode_part, encode_write, encode_write_with_digest};
use crate::{Refusal, Request, Response};

const FENCED_KEY_MESSAGE: &str = "records of permanent request IDs on this key may be lost, so an earlier write with this \
    request_id may have been applied; an operator accepts such IDs again with `epochkv request-id reopen --prefix PREFIX`";

impl RequestRouter {
    /// Checks a request that has just arrived.
    pub(super) fn check_admission(
        &self,
        request: &Request,
        caller: Caller,
        context: &NodeContext,
    ) -> Result<(), Refusal> {
        if matches!(request, Request::Hold(..)) {
            return Err(Refusal::Invalid("a request on a hold cannot be forwarded".into()));
        }
        validate_request(request)?;
        if context.get_metadata().cluster_id.is_none() {
            return Err(Refusal::Uninitialized);
        }
        check_request_version(request, context)?;
        let (is_forwarded, settings) =
            (matches!(caller, Caller::Peer { .. }), context.get_settings());
        if let (Some(key), Caller::Client { .. }) = (request.find_written_key(), caller)
            && !self.pending.write_budget.has_room_without_majority(request.get_size(), settings)
            && context
                .find_route(key)
                .is_some_and(|route| super::routing::lacks_majority(&route.nodes, context))
        {
            return Err(Refusal::Unavailable);
        }
        let is_admitted = caller == Caller::Internal
            || self.admission.admits_request(request, is_forwarded, self.get_load(), settings);
        if is_admitted { Ok(()) } else { Err(Refusal::Overloaded) }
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
        let arrived_at_us = pending.arrived_at_us;
        // Every other read decides a write, a refusal or a backup, which must be right with any clocks.
        let may_use_clocks = matches!(pending.request, Request::Get(_) | Request::Scan(_))
            && pending.checked_version.is_none();
        let read = |range, key_hash, context| {
            start_read(range, request_number, key_hash, arrived_at_us, may_use_clocks, context)
        };
        match &pending.request {
            Request::Write(command) => match self.check_write(range, command, context) {
                Ok(()) => self.propose_request(range, request_number, pending, context),
                // Clients do not retry these refusals, so they would take a booking for failed whose earlier attempt
                // was applied. A linearizable read of the key finds that attempt's result.
                Err(refusal @ (Refusal::Full(_) | Refusal::Invalid(_))) => {
                    pending.deferred_refusal = Some(Box::new(refusal));
                    return read(range, Some(xxh3_64(&command.key)), context);
                }
                Err(refusal) => return Err(refusal),
            },
            Request::Batch(_) => {
                self.check_writes(range, &pending.request, context)?;
                self.propose_request(range, request_number, pending, context);
            }
            Request::Transaction(transaction) => {
                let part = transaction.create_only_part();
                match self.check_part(range, &part, context) {
                    Ok(()) => self.propose_request(range, request_number, pending, context),
                    Err(refusal @ (Refusal::Full(_) | Refusal::Invalid(_)))
                        if !part.is_read_part() =>
                    {
                        pending.deferred_refusal = Some(Box::new(refusal));
                        return read(range, Some(xxh3_64(&part.key)), context);
                    }
                    Err(refusal) => return Err(refusal),
                }
            }
            Request::FindResult(query) => read(range, Some(xxh3_64(&query.resolve.key)), context)?,
            Request::Hold(..) => {
                unreachable!("the router admits only the steps of a request on a hold")
            }
            Request::Configure(_) => self.configuration_entries.add_request(request_number),
            Request::Get(key) | Request::QuorumGet(key) => {
                range.check_stall(key)?;
                read(range, Some(xxh3_64(key)), context)?
            }
            Request::Scan(_) | Request::Query(_) => read(range, None, context)?,
            Request::Copy(copy) => {
                // The read must also cover the writes that were acknowledged before those that have executed here.
                let now_us = context.get_time_us();
                start_read(range, request_number, None, now_us, may_use_clocks, context)?;
                if copy.is_point {
                    range.start_point_copy(request_number);
                }
            }
        }
        pending.open_attempt_count += 1;
        Ok(())
    }

    fn propose_request(
        &mut self,
        range: &mut Range,
        request_number: u64,
        pending: &PendingRequest,
        context: &mut NodeContext,
    ) {
        let (key_hash, payload) = encode_payload(pending, context);
        range.submit_payload(request_number, key_hash, payload, context);
        let proposer = range.data.supervision.proposer;
        if let Some(node) = proposer.map(|index| range.data.nodes[usize::from(index)]) {
            self.admission.record_dependency(node);
        }
    }

    /// Sends a write that waits for a cutover to the next leader, so that it travels while the closing is being chosen.
    /// It is submitted again after the closing, which decides about any refusal.
    pub(super) fn submit_to_next_leader(
        &self,
        range: &Range,
        request_number: u64,
        pending: &mut PendingRequest,
        context: &mut NodeContext,
    ) {
        let is_restore = |command: &Command| matches!(command.operation, Operation::Restore(_));
        if range.find_next_leader(context).is_some()
            && self.charge_write(pending, range, context)
            && pending.request.find_written_key().is_some()
            // The closing may raise the version floor, against which a restored key must be checked.
            && !pending.request.has_command(is_restore)
            && !pending.is_below_stamp_floor(range)
            && !pending.has_removable_record(range)
            && has_command_time(&pending.request, context)
            && self.check_writes(range, &pending.request, context).is_ok()
        {
            let (key_hash, payload) = encode_payload(pending, context);
            range.submit_to_next_leader(request_number, key_hash, payload, context);
            pending.open_attempt_count += 1;
        }
    }

    /// Like [`Self::check_write`], for a write, a batch or a transaction on one key.
    fn check_writes(
        &self,
        range: &Range,
        request: &Request,
        context: &NodeContext,
    ) -> Result<(), Refusal> {
        match request {
            Request::Batch(_) => refuse_if_exhausted(range, context)?,
            Request::Transaction(transaction) => {
                return self.check_part(range, &transaction.create_only_part(), context);
            }
            _ => {}
        }
        request.check_commands(|command| self.check_write(range, command, context))
    }

    /// Checks what can differ between the attempts of `command`.
    pub(super) fn check_write(
        &self,
        range: &Range,
        command: &Command,
        context: &NodeContext,
    ) -> Result<(), Refusal> {
        let (agreed_ms, wall_ms) =
            (context.get_wall_clock().get_agreed_ms(context.get_time_us()), context.get_wall_ms());
        let id_time_ms = context.get_wall_clock().get_request_id_time_ms(context.get_time_us());
        (command.validate_times(wall_ms.max(id_time_ms.unwrap_or(0))))
            .map_err(|error| Refusal::Invalid(error.to_string()))?;
        // While too few clocks report, a command carries no time, so an ID of any age would execute. This node's
        // clock alone must not expire it either.
        let is_past = |expiry_s| u64::from(expiry_s) < wall_ms / 1000;
        if agreed_ms.is_none()
            && epochkv_kv::get_request_expiry_s(&command.request_id).is_some_and(is_past)
        {
            return Err(Refusal::Unavailable);
        }
        if let Operation::Restore(record) = &command.operation
            && let RestoredRecord::Key { version, .. }
            | RestoredRecord::KeyWithLifetime(epochkv_kv::ReadResult { version, .. }) = **record
            && version < range.data.version_floor
        {
            // A late duplicate would bring back a key whose tombstone has been purged since.
            let floor = range.data.version_floor;
            return Err(Refusal::Invalid(format!(
                "restored version {version} is below version_floor {floor}"
            )));
        }
        if range.data.has_fenced_keys
            && let Some(store) = range.data.durable.state.find_store()
            && store.is_fenced(command)
        {
            // Below version 5 no operator can reopen the key. The libraries repeat this refusal until one has, or at a
            // node of the release that has caused the fence and has accepted such writes ever since.
            let is_transient = context.get_cluster_version() < crate::ClusterVersion::V5
                && store.find_result(command, 0).is_none();
            return Err(match is_transient {
                true => Refusal::Unavailable,
                false => Refusal::Invalid(FENCED_KEY_MESSAGE.into()),
            });
        }
        match command.operation {
            // It is how an operator empties a full cluster.
            Operation::Removal(_) => Ok(()),
            _ => self.admit_write(range, command, context),
        }
    }

    fn admit_write(
        &self,
        range: &Range,
        command: &Command,
        context: &NodeContext,
    ) -> Result<(), Refusal> {
        if !Admission::admits_write(range.replica.get_log(), context.get_settings())
            || range.has_voter_with_log_backlog(context)
        {
            return Err(Refusal::Overloaded);
        }
        range.check_queue(&command.key)?;
        self.check_capacity(range, command, context)
    }

    /// Sets the charge and the reservation of a write that `range` is about to propose, if there is room. Returns whether there is.
    fn charge_write(
        &self,
        pending: &mut PendingRequest,
        range: &Range,
        context: &NodeContext,
    ) -> bool {
        let budget = &self.pending.write_budget;
        let estimate =
            estimate_reservation(&pending.request, || range.data.durable.state.find_store());
        let reservation = estimate.max(pending.reservation);
        let charge = match &pending.request {
            Request::Write(command) => budget.compute_charge(
                command,
                reservation,
                context.get_capacity().is_any_exhausted(),
            ),
            Request::Batch(batch) => budget.compute_batch_charge(batch, reservation),
            Request::Transaction(transaction) => {
                WriteBudget::compute_part_charge(&transaction.create_only_part(), reservation)
            }
            _ => return true,
        };
        // A write that a switch restarts had room before, and a refusal would leave its outcome unknown.
        let had_room = pending.open_attempt_count > 0
            && (reservation == Reservation::EMPTY
                || charge.get_large_bytes() <= pending.charge.get_large_bytes());
        let log_bytes = range.replica.get_log().get_payload_bytes();
        let lacks_queue_room = || {
            let key = pending.request.find_written_key();
            key.is_some_and(|key| range.has_queue(key) && range.has_full_queues())
        };
        let has_room = had_room
            || (budget.has_room(charge, log_bytes, context.get_settings())
                && (reservation == Reservation::EMPTY || !lacks_queue_room()));
        if has_room {
            (pending.charge, pending.reservation) = (charge, reservation);
        }
        has_room
    }

    /// Refuses `command` if a member has no room for what it stores.
    fn check_capacity(
        &self,
        range: &Range,
        command: &Command,
        context: &NodeContext,
    ) -> Result<(), Refusal> {
        let Some(fullest @ (fullness, _)) = range.find_fullest_voter(context) else {
            return Ok(());
        };
        let is_accepted = match fullness {
            Fullness::Available => true,
            // It frees memory, and the expiry of a plain key stores no record.
            _ if command.operation.is_expiry() => true,
            Fullness::Full => !command.may_grow_data(|| {
                let store = range.data.durable.state.find_store();
                store.is_some_and(|store| store.get(&command.key).value.is_some())
            }),
            Fullness::Exhausted => range.data.durable.state.find_store().is_some_and(|store| {
                self.pending.write_budget.frees_memory(command, store, range.data.nodes.len())
            }),
        };
        // A delete with a removed ID frees nothing, and its permanent record would stay in the reserve.
        let is_removed_delete = || {
            let time_s = (context.get_wall_clock())
                .get_command_time_s(context.get_wall_ms(), context.get_time_us());
            matches!(command.operation, Operation::Delete { .. })
                && (range.data.durable.state.find_store())
                    .is_some_and(|store| store.has_provisional_expiry(command, time_s))
        };
        let format_reason = || {
            context.get_capacity().format_reason(
                fullest,
                context.get_own_id(),
                context.get_settings(),
            )
        };
        if is_accepted && !is_removed_delete() {
            Ok(())
        } else {
            Err(Refusal::Full(format_reason()))
        }
    }
}

/// Returns the stored result of a write that has waited at `range` for a switch. Its closing may have carried an attempt
/// through a failed replica, and a duplicate would take another round only to find that result.
pub(super) fn find_carried_result(
    range: &Range,
    pending: &PendingRequest,
    context: &NodeContext,
) -> Option<Response> {
    if !matches!(pending.location, Location::Local(_)) || !range.is_serving() {
        return None;
    }
    let state = &range.data.durable.state;
    let time_s =
        context.get_wall_clock().get_command_time_s(context.get_wall_ms(), context.get_time_us());
    let response = match &pending.request {
        Request::Write(command) => {
            Response::Write(state.find_store()?.find_result(command, time_s)?)
        }
        Request::Batch(batch) => {
            Response::Batch(state.find_store()?.find_batch_results(batch, time_s)?)
        }
        _ => return None,
    };
    // These two are not stored: they describe the key's present state, which this replica may not have.
    let status = response.get_write_results().last()?.status;
    (!matches!(status, WriteStatus::IdExpired | WriteStatus::IdMismatch)).then_some(response)
}

/// Returns whether this node knows enough clocks to propose `request`. Otherwise another replica must, or this one later.
pub(super) fn has_command_time(request: &Request, context: &NodeContext) -> bool {
    !request.has_command(|command| !has_time_for(command, context))
}

pub(super) fn has_time_for(command: &Command, context: &NodeContext) -> bool {
    let (clock, now_us) = (context.get_wall_clock(), context.get_time_us());
    // Only a confirmed time may refuse a command as being in the future, because clients do not retry that refusal.
    if let Some(times_ms) = clock.find_unconfirmed_times_ms(context.get_wall_ms(), now_us)
        && command.validate_times(times_ms.start).is_err()
        && command.validate_times(times_ms.end).is_ok()
    {
        return false;
    }
    let disputed_times = clock.find_disputed_times(context.get_wall_ms(), now_us);
    disputed_times.is_some_and(|times| {
        get_request_expiry_s(&command.request_id).is_none_or(|expiry_s| !times.contains(&expiry_s))
    })
}

/// Returns the Unix seconds of a command whose ID has a lifetime, and of any command of a request that `has_permanent_id`.
///
/// A command's time expires an ID with a lifetime, so it must not be ahead. It is the start of a permanent ID's age, so
/// there it must not be behind.
fn compute_command_times(
    has_permanent_id: bool,
    first_use_s: Option<u32>,
    context: &mut NodeContext,
) -> (u32, u32) {
    if has_permanent_id {
        context.record_stamp();
    }
    let (clock, now_us) = (context.get_wall_clock(), context.get_time_us());
    let time_s = clock.get_command_time_s(context.get_wall_ms(), now_us);
    let permanent_time_s = match clock.get_latest_time_s(now_us) {
        Some(latest_time_s) if has_permanent_id => latest_time_s,
        _ => time_s,
    };
    (time_s, permanent_time_s.max(first_use_s.unwrap_or(0)))
}

/// Returns `reservation`, if every node can decode it.
fn filter_reservation(reservation: Reservation, context: &NodeContext) -> Option<Reservation> {
    (context.get_cluster_version() >= crate::ClusterVersion::V6).then_some(reservation)
}

/// Returns the key hash and the payload of a part.
pub(super) fn encode_part_payload(
    part: &Part,
    first_use_s: Option<u32>,
    reservation: Reservation,
    context: &mut NodeContext,
) -> (u64, bytes::Bytes) {
    let has_permanent_id = !part.is_read_part() && is_permanent_id(&part.request_id);
    let (_, time_s) = compute_command_times(has_permanent_id, first_use_s, context);
    (xxh3_64(&part.key), encode_part(part, time_s, filter_reservation(reservation, context)))
}

/// Returns the key hash and the payload of a write, a batch or a transaction on one key.
fn encode_payload(pending: &PendingRequest, context: &mut NodeContext) -> (u64, bytes::Bytes) {
    if let Request::Transaction(transaction) = &pending.request {
        return encode_part_payload(
            &transaction.create_only_part(),
            pending.first_use_s,
            pending.reservation,
            context,
        );
    }
    let has_permanent_id =
        pending.request.has_command(|command| is_permanent_id(&command.request_id));
    let (time_s, permanent_time_s) =
        compute_command_times(has_permanent_id, pending.first_use_s, context);
    let reservation = filter_reservation(pending.reservation, context);
    match &pending.request {
        Request::Write(command) if context.get_cluster_version() >= crate::ClusterVersion::V5 => (
            xxh3_64(&command.key),
            encode_write_with_digest(command, permanent_time_s, reservation),
        ),
        Request::Write(command) => (xxh3_64(&command.key), encode_write(command, permanent_time_s)),
        Request::Batch(batch) => {
            (xxh3_64(&batch.key), encode_batch(batch, time_s, permanent_time_s, reservation))
        }
        request => panic!("{request:?} has no payload"),
    }
}

fn start_read(
    range: &mut Range,
    request_number: u64,
    key_hash: Option<u64>,
    arrived_at_us: u64,
    may_use_clocks: bool,
    context: &mut NodeContext,
) -> Result<(), Refusal> {
    if !Admission::admits_read(range.replica.get_read_count(), context.get_settings()) {
        return Err(Refusal::Overloaded);
    }
    range.start_read(request_number, key_hash, arrived_at_us, may_use_clocks, context);
    Ok(())
}

/// Checks the arguments of `request`, which no state of the node affects.
pub(super) fn validate_request(request: &Request) -> Result<(), Refusal> {
    let validity = match request {
        Request::Write(command) => command.validate_arguments(),
        Request::Batch(batch) => batch.validate_arguments(),
        Request::Transaction(transaction) => transaction.validate_for_node(),
        Request::Hold(hold, _) => hold.validate_arguments(),
        Request::FindResult(query) => query.resolve.validate_arguments(),
        Request::Get(key) | Request::QuorumGet(key) => epochkv_kv::validate_key(key),
        Request::Scan(_) | Request::Configure(_) | Request::Query(_) => Ok(()),
        Request::Copy(_) => Ok(()),
    };
    validity.map_err(|error| Refusal::Invalid(error.to_string()))
}

/// Refuses a request that some node of the cluster could not decode, or that a later version has replaced.
fn check_request_version(request: &Request, context: &NodeContext) -> Result<(), Refusal> {
    check_min_version(request.get_min_version(), context)?;
    if let Request::Write(Command { operation: Operation::Removal(step), .. }) = request
        && matches!(**step, RemovalStep::RemoveRecords(_))
    {
        return Err(Refusal::Invalid(
            "this removal could remove cancelled or young request IDs; upgrade the command line"
                .into(),
        ));
    }
    Ok(())
}
