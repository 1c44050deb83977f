//! The answer to a write whose request ID a frontend generated before the node knew the cluster's time, or its correction.

use epochkv_kv::{GENERATED_LIFETIME_S, WriteStatus, get_request_expiry_s};

use super::{Caller, PendingRequest};
use crate::context::NodeContext;
use crate::{Refusal, Request, Response};

/// How long after a frontend has read the time its request can reach the node.
const MAX_SUBMISSION_DELAY_US: u64 = 1_000_000;
/// How far the time of such an ID can be from its clock's time at the request's arrival.
const MAX_ID_AGE_S: u64 = 2;

fn is_expired(response: &Response) -> bool {
    matches!(response, Response::Write(result) if result.status == WriteStatus::IdExpired)
}

impl PendingRequest {
    /// Returns whether the request's ID may have been generated from this machine's clock, which may be wrong, or from a
    /// time of the cluster that has since been corrected.
    fn may_have_local_time(&self, context: &NodeContext) -> bool {
        let (Request::Write(command), Caller::Client { .. }) = (&self.request, self.caller) else {
            return false;
        };
        let Some(expiry_s) = get_request_expiry_s(&command.request_id) else { return false };
        let own_offset_ms =
            (context.get_wall_ms() as i64).wrapping_sub((context.get_time_us() / 1000) as i64);
        let submitted_at_us = self.arrived_at_us.saturating_sub(MAX_SUBMISSION_DELAY_US);
        let clock = context.get_wall_clock();
        (clock.iter_outdated_offsets_ms(submitted_at_us, own_offset_ms))
            .chain((!clock.had_cluster_time(submitted_at_us)).then_some(own_offset_ms))
            .map(|offset_ms| (self.arrived_at_us / 1000).saturating_add_signed(offset_ms) / 1000)
            .any(|arrived_at_s| {
                let expected_expiry_s = arrived_at_s + u64::from(GENERATED_LIFETIME_S);
                expected_expiry_s.abs_diff(expiry_s.into()) <= MAX_ID_AGE_S
            })
    }

    /// Replaces `IdExpired` by "unknown" if an earlier attempt for a peer may have executed. The peer counts all of this node's
    /// attempts as one, and [`Self::replace_clock_error`] would report that one as refused.
    pub(super) fn replace_uncertain_expiry(&self, response: Response) -> Response {
        let is_uncertain =
            matches!(self.caller, Caller::Peer { .. }) && self.open_attempt_count > 1;
        if is_uncertain && is_expired(&response) { Response::Unknown } else { response }
    }

    /// Replaces a final `response` that only this node's time has caused by a refusal, which clients retry.
    pub(super) fn replace_clock_error(
        &mut self,
        response: Response,
        context: &mut NodeContext,
    ) -> Response {
        let is_expired = is_expired(&response);
        let is_future =
            matches!(response, Response::Refused(Refusal::Invalid(_))) && !self.tried.is_empty();
        if !(is_expired || is_future) || !self.may_have_local_time(context) {
            return response;
        }
        context.count_event("local_time_refused");
        // The attempt that found the ID expired has not changed the key.
        self.open_attempt_count = self.open_attempt_count.saturating_sub(is_expired.into());
        Response::Refused(Refusal::Unavailable)
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::{BootId, NodeId};
    use epochkv_kv::{Command, Operation, WriteResult};

    use super::super::{Location, WriteCharge};
    use super::*;

    #[test]
    fn peer_gets_an_unknown_outcome_if_only_a_later_attempt_found_the_id_expired() {
        for (open_attempt_count, is_unknown) in [(1, false), (2, true)] {
            let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
            let command = Command { key: "key".into(), request_id: "id".into(), operation };
            let pending = PendingRequest {
                request: Request::Write(command),
                caller: Caller::Peer {
                    node: NodeId(2),
                    boot: BootId::default(),
                    request_number: 1,
                    path: None,
                    first_use_s: 0,
                },
                location: Location::Queued,
                charge: WriteCharge::from_size(0),
                arrived_at_us: 0,
                moved_at_us: 0,
                first_use_s: None,
                open_attempt_count,
                tried: Default::default(),
                deferred_refusal: None,
            };
            let result = WriteResult {
                status: WriteStatus::IdExpired,
                version: 1,
                was_present: true,
                counter: None,
                previous_value: None,
            };
            let response = pending.replace_uncertain_expiry(Response::Write(result));
            assert_eq!(matches!(response, Response::Unknown), is_unknown, "{response:?}");
        }
    }
}
