//! The answer to a write whose request ID was generated with a time that the key's range does not share.

use epochkv_kv::{GENERATED_LIFETIME_S, WriteStatus, find_embedded_time, get_request_expiry_s};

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
    fn find_expiry_s(&self) -> Option<u32> {
        let Request::Write(command) = &self.request else { return None };
        get_request_expiry_s(&command.request_id)
    }

    /// Like [`Self::find_expiry_s`], also for an ID that was generated from a clock beyond 2106.
    fn find_unbounded_expiry_s(&self) -> Option<u64> {
        let Request::Write(command) = &self.request else { return None };
        self.find_expiry_s().map(u64::from).or_else(|| {
            let (unix_ms, _) = find_embedded_time(&command.request_id)?;
            Some(unix_ms / 1000 + u64::from(GENERATED_LIFETIME_S))
                .filter(|&expiry_s| expiry_s >= u32::MAX.into())
        })
    }

    /// Returns whether the time of the request's ID is invalid by this node's present time.
    fn has_invalid_time(&self, context: &NodeContext) -> bool {
        let Request::Write(command) = &self.request else { return false };
        command.validate_arguments().is_ok()
            && command.validate_times(context.get_wall_ms()).is_err()
    }

    /// Returns whether the request's ID may have been generated from this machine's clock, which may be wrong, or from a
    /// time of the cluster that has since been corrected. If the ID `is_expired`, the node's present time is wrong too.
    fn may_have_local_time(&self, is_expired: bool, context: &NodeContext) -> bool {
        let Caller::Client { .. } = self.caller else { return false };
        let Some(expiry_s) = self.find_unbounded_expiry_s() else { return false };
        let own_offset_ms =
            (context.get_wall_ms() as i64).wrapping_sub((context.get_time_us() / 1000) as i64);
        // The clock may have been stepped while the request waited.
        let arrival_offset_ms =
            (self.arrived_at_wall_ms as i64).wrapping_sub((self.arrived_at_us / 1000) as i64);
        let submitted_at_us = self.arrived_at_us.saturating_sub(MAX_SUBMISSION_DELAY_US);
        let clock = context.get_wall_clock();
        let local_offsets_ms = (!clock.had_cluster_time(submitted_at_us))
            .then_some([arrival_offset_ms, own_offset_ms]);
        // The announced time is constant at the end of a future expired interval, so an ID just before that end would be
        // refused on every retry, although new IDs avoid its time.
        let is_avoided = (clock.iter_future_expired_times(context.get_time_us()))
            .any(|times| expiry_s < u64::from(times.end) + u64::from(GENERATED_LIFETIME_S));
        (clock.iter_outdated_offsets_ms(submitted_at_us, own_offset_ms))
            .chain(local_offsets_ms.into_iter().flatten())
            .chain(clock.announced_offset_ms.filter(|_| is_expired && !is_avoided))
            .map(|offset_ms| (self.arrived_at_us / 1000).saturating_add_signed(offset_ms) / 1000)
            .any(|arrived_at_s| {
                let expected_expiry_s = arrived_at_s + u64::from(GENERATED_LIFETIME_S);
                expected_expiry_s.abs_diff(expiry_s) <= MAX_ID_AGE_S
            })
    }

    /// Replaces `IdExpired` by "unknown" if another attempt may have executed. The caller counts all of this node's attempts
    /// as one, and [`Self::replace_clock_error`] would report that one as refused.
    pub(super) fn replace_uncertain_expiry(&self, response: Response) -> Response {
        // The read for a deferred refusal can find the ID expired too, and is no open attempt.
        let answering_attempt_count = u32::from(self.deferred_refusal.is_none());
        let is_uncertain = self.open_attempt_count > answering_attempt_count
            && is_expired(&response)
            && (matches!(self.caller, Caller::Peer { .. }) || self.find_expiry_s().is_some());
        if is_uncertain { Response::Unknown } else { response }
    }

    /// Replaces a final `response` that only this node's time has caused by a refusal, which clients retry.
    pub(super) fn replace_clock_error(
        &mut self,
        response: Response,
        context: &mut NodeContext,
    ) -> Response {
        let is_expired = is_expired(&response);
        let is_future = matches!(response, Response::Refused(Refusal::Invalid(_)))
            && (!self.tried.is_empty() || self.has_invalid_time(context));
        if !(is_expired || is_future) || !self.may_have_local_time(is_expired, context) {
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
    fn caller_gets_an_unknown_outcome_if_only_a_later_attempt_found_the_id_expired() {
        let peer = Caller::Peer {
            node: NodeId(2),
            boot: BootId::default(),
            request_number: 1,
            path: None,
            first_use_s: 0,
        };
        let client = Caller::Client { client: 1, call_id: 1 };
        let callers = [(peer, "id".into()), (client, epochkv_kv::format_request_id(1_000, 1))];
        let attempts = [(1, false, false), (2, false, true), (0, true, false), (1, true, true)];
        let cases = callers.iter().flat_map(|caller| attempts.map(|attempts| (caller, attempts)));
        for ((caller, request_id), (open_attempt_count, is_deferred, is_unknown)) in cases {
            let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
            let command = Command { key: "key".into(), request_id: request_id.clone(), operation };
            let pending = PendingRequest {
                request: Request::Write(command),
                caller: *caller,
                location: Location::Queued,
                charge: WriteCharge::from_size(0),
                arrived_at_us: 0,
                arrived_at_wall_ms: 0,
                moved_at_us: 0,
                first_use_s: None,
                open_attempt_count,
                tried: Default::default(),
                deferred_refusal: is_deferred.then(|| Box::new(Refusal::Full(String::new()))),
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
