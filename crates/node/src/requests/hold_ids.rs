//! The retry of a request whose first attempt had the UUID of a hold's ID in another letter case.
//!
//! A fingerprint has that ID as it was given, and the records of earlier releases must keep matching. So a request that gets
//! `IdMismatch` is submitted again in lower case, and then in upper case. Each submission is a retry that the client could
//! have sent itself: it has the same request ID and the same meaning, so it takes effect at most once.

use epochkv_kv::{TransactionStatus, WriteStatus};

use super::{Caller, Location, PendingRequest, RequestRouter};
use crate::context::NodeContext;
use crate::{Request, Response};

/// The letter case of the hold IDs in a request's latest submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HoldIdCase {
    Original,
    Lower,
    Upper,
}

fn is_mismatch(response: &Response) -> bool {
    match response {
        Response::Write(result) => result.status == WriteStatus::IdMismatch,
        Response::Transaction(result) => result.status == TransactionStatus::IdMismatch,
        _ => false,
    }
}

/// Converts the hold IDs of `request`, and returns whether any has changed.
fn convert_hold_ids(request: &mut Request, is_uppercase: bool) -> bool {
    match request {
        Request::Write(command) => command.operation.convert_hold_id_case(is_uppercase),
        Request::Transaction(transaction) => {
            let mut has_changed = false;
            for item in &mut transaction.operations {
                has_changed |= item.operation.convert_hold_id_case(is_uppercase);
            }
            has_changed
        }
        _ => false,
    }
}

impl PendingRequest {
    /// Converts the hold IDs to the next letter case if `response` is a mismatch. Returns whether that has changed the request.
    pub(super) fn advance_hold_id_case(&mut self, response: &Response) -> bool {
        if !is_mismatch(response)
            || !matches!(self.caller, Caller::Client { .. } | Caller::Component { .. })
        {
            return false;
        }
        loop {
            self.hold_id_case = match self.hold_id_case {
                HoldIdCase::Original => HoldIdCase::Lower,
                HoldIdCase::Lower => HoldIdCase::Upper,
                HoldIdCase::Upper => return false,
            };
            if convert_hold_ids(&mut self.request, self.hold_id_case == HoldIdCase::Upper) {
                return true;
            }
        }
    }
}

impl RequestRouter {
    /// Queues `pending` like a new request. No earlier attempt can execute, because a key has another record of its ID.
    pub(super) fn resubmit_request(&mut self, pending: PendingRequest, context: &NodeContext) {
        let now_us = context.get_time_us();
        let pending = PendingRequest {
            location: Location::Queued,
            arrived_at_us: now_us,
            arrived_at_wall_ms: context.get_wall_ms(),
            moved_at_us: now_us,
            open_attempt_count: 0,
            tried: Default::default(),
            deferred_refusal: None,
            ..pending
        };
        let request_number = self.pending.take_request_number();
        match &pending.request {
            Request::Transaction(transaction) if !transaction.has_one_key() => {
                self.queue_transaction(request_number, pending)
            }
            _ => self.store_request(request_number, pending),
        }
    }
}
