//! The answer to a write whose request ID a frontend generated before the node knew the cluster's time, or its correction.

use epochkv_kv::{GENERATED_LIFETIME_S, WriteStatus, get_request_expiry_s};

use super::{Caller, PendingRequest};
use crate::context::NodeContext;
use crate::{Refusal, Request, Response};

/// How long after a frontend has read the time its request can reach the node.
const MAX_SUBMISSION_DELAY_US: u64 = 1_000_000;
/// How far the time of such an ID can be from its clock's time at the request's arrival.
const MAX_ID_AGE_S: u64 = 2;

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

    /// Replaces a final `response` that only this node's time has caused by a refusal, which clients retry.
    pub(super) fn replace_clock_error(
        &mut self,
        response: Response,
        context: &mut NodeContext,
    ) -> Response {
        let is_expired =
            matches!(&response, Response::Write(result) if result.status == WriteStatus::IdExpired);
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
