//! Runs the steps of a client's request on a hold.
//!
//! Each request is one read, write or transaction, except for a release: that reads the legs, and then returns them in a
//! transaction. The transaction runs also if the read finds no hold, because a retry must get the original result.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_consensus::{KeySet, Release};
use epochkv_kv::{
    Command, Expiry, Hold, HoldAction, HoldRequest, HoldResult, Lifetime, LifetimeOperation,
    ReadResult, TransactionResult, TransactionStatus, WriteStatus,
};

use super::assign_deadlines;
use crate::context::NodeContext;
use crate::requests::{Caller, InternalResponse};
use crate::transactions::NodeParts;
use crate::{ClusterVersion, Refusal, Request, Response};

#[derive(Debug)]
struct PendingHold {
    call_id: u64,
    arrived_at_us: u64,
    /// The key, the request ID and the hold ID of a release, until it has read the hold.
    unread_release: Option<[Bytes; 3]>,
    /// The keys that the legs of the hold must be among.
    allowed_keys: Option<Box<KeySet>>,
}

#[derive(Debug, Default)]
pub(crate) struct HoldRequests {
    /// By token, and so in the order of arrival.
    pending: BTreeMap<u64, PendingHold>,
    last_token: u64,
}

impl HoldRequests {
    pub fn get_count(&self) -> usize {
        self.pending.len()
    }

    /// Starts `request`, which is a [`Request::Hold`]. It gets exactly one response with `call_id`.
    pub fn start_request(&mut self, call_id: u64, request: Request, parts: &mut NodeParts) {
        let Request::Hold(request, allowed_keys) = request else {
            panic!("{request:?} is no request on a hold")
        };
        match create_first_step(*request, allowed_keys.as_deref(), parts.context) {
            Ok((step, unread_release)) => {
                self.last_token += 1;
                let arrived_at_us = parts.context.get_time_us();
                self.pending.insert(
                    self.last_token,
                    PendingHold { call_id, arrived_at_us, unread_release, allowed_keys },
                );
                start_step(self.last_token, step, parts);
            }
            Err(refusal) => parts.context.outbox.push_response(
                call_id,
                Response::Refused(refusal),
                Release::Immediately,
            ),
        }
    }

    pub(super) fn handle_response(&mut self, step: InternalResponse, parts: &mut NodeParts) {
        let InternalResponse { token, mut response, release } = step;
        let Some(pending) = self.pending.get_mut(&token) else { return };
        // A release applies only to the hold that it has read, so no other legs can replace those that are checked here.
        if let (Some(allowed_keys), Response::Get(state)) = (&pending.allowed_keys, &response)
            && let Some((hold, _)) = Hold::from_state(state)
            && !hold.has_only_legs_in(allowed_keys)
        {
            response = Response::Refused(Refusal::LegNotAllowed);
        }
        let (Some([key, request_id, hold_id]), Response::Get(state)) =
            (pending.unread_release.take(), &response)
        else {
            parts.context.outbox.push_response(
                pending.call_id,
                convert_response(response),
                release,
            );
            self.pending.remove(&token);
            return;
        };
        let hold = Hold::from_state(state).map(|(hold, _)| hold);
        let mut transaction =
            Hold::create_returning_transaction(key, request_id, hold_id, hold, None);
        if parts.context.get_cluster_version() >= ClusterVersion::V6 {
            Hold::require_returns(&mut transaction);
        }
        start_step(token, Request::Transaction(transaction), parts);
    }

    /// Answers the releases that would pass the request timeout before the next tick. The router times each step alone.
    pub fn handle_tick(&mut self, tick_us: u64, context: &mut NodeContext) {
        let timeout_us = context.get_settings().request_timeout_ms * 1000;
        while let Some(entry) = self.pending.first_entry()
            && context.get_time_us() + tick_us > entry.get().arrived_at_us + timeout_us
        {
            context.outbox.push_response(
                entry.remove().call_id,
                Response::Unknown,
                Release::Immediately,
            );
        }
    }
}

fn start_step(token: u64, step: Request, parts: &mut NodeParts) {
    parts.requests.start_request(step, Caller::Component { token }, parts.ranges, parts.context);
}

/// Returns the first step of `request`, and [`PendingHold::unread_release`].
fn create_first_step(
    request: HoldRequest,
    allowed_keys: Option<&KeySet>,
    context: &NodeContext,
) -> Result<(Request, Option<[Bytes; 3]>), Refusal> {
    request.validate_arguments().map_err(|error| Refusal::Invalid(error.to_string()))?;
    let HoldRequest { key, request_id, action } = request;
    let mut step = match action {
        HoldAction::Show => Request::Get(key),
        HoldAction::Release { hold_id } => {
            return Ok((Request::QuorumGet(key.clone()), Some([key, request_id, hold_id])));
        }
        HoldAction::Create { legs, ttl_ms } => {
            Request::Transaction(Hold::create_taking_transaction(key, request_id, legs, ttl_ms))
        }
        HoldAction::Confirm { hold_id } => {
            let operation = LifetimeOperation::ConfirmHold { hold_id }.into();
            Request::Write(Command { key, request_id, operation })
        }
        HoldAction::Extend { hold_id, ttl_ms } => {
            let operation =
                LifetimeOperation::ExtendHold { hold_id, expiry: Expiry::from_ttl_ms(ttl_ms) }
                    .into();
            Request::Write(Command { key, request_id, operation })
        }
    };
    if let (Request::Write(command), Some(allowed_keys)) = (&mut step, allowed_keys)
        && context.get_cluster_version() >= ClusterVersion::V6
    {
        command.operation.restrict_legs(allowed_keys);
    }
    assign_deadlines(&mut step, context)?;
    Ok((step, None))
}

/// Converts the `response` to the last step of a request.
fn convert_response(response: Response) -> Response {
    Response::Hold(Box::new(match response {
        Response::Get(state) => describe_hold(&state),
        Response::Write(result) => result.status.into(),
        Response::Transaction(result) => convert_transaction_result(&result),
        response => return response,
    }))
}

fn describe_hold(state: &ReadResult) -> HoldResult {
    let hold = Hold::from_state(state);
    let status = match (state.lifetime, &state.value) {
        _ if hold.is_some() => WriteStatus::Applied,
        (Lifetime::EndedHold { end, .. }, _) => end.into(),
        (_, Some(_)) => WriteStatus::HoldMismatch,
        (_, None) => WriteStatus::NotFound,
    };
    HoldResult { hold, ..status.into() }
}

/// The first operation of the transaction is on the hold, and the others are on its legs.
fn convert_transaction_result(result: &TransactionResult) -> HoldResult {
    match result.status {
        TransactionStatus::Applied => WriteStatus::Applied.into(),
        TransactionStatus::Cancelled => WriteStatus::Cancelled.into(),
        TransactionStatus::IdExpired => WriteStatus::IdExpired.into(),
        TransactionStatus::IdMismatch => WriteStatus::IdMismatch.into(),
        TransactionStatus::Aborted => {
            // A retry lacks the failure if an operator has removed the request record of its key.
            let (index, status) =
                result.iter_failures().next().unwrap_or((0, WriteStatus::IdExpired));
            HoldResult { failed_leg_index: (index as u32).checked_sub(1), ..status.into() }
        }
    }
}
