//! The answer to a write whose request ID was generated with a time that the key's range does not share.

use epochkv_kv::{
    GENERATED_LIFETIME_S, TransactionStatus, WriteStatus, find_embedded_time, get_request_expiry_s,
};

use super::{Caller, PendingRequest};
use crate::context::NodeContext;
use crate::{Refusal, Request, Response};

/// How long after a frontend has read the time its request can reach the node.
const MAX_SUBMISSION_DELAY_US: u64 = 1_000_000;
/// How far the time of such an ID can be from its clock's time at the request's arrival.
const MAX_ID_AGE_S: u64 = 2;
/// An ID that is further ahead is invalid, which clients would not retry.
const MAX_ID_LEAD_MS: u64 = 3_600_000;

fn is_expired(response: &Response) -> bool {
    match response {
        Response::Transaction(result) => result.status == TransactionStatus::IdExpired,
        _ => (response.get_write_results().last())
            .is_some_and(|result| result.status == WriteStatus::IdExpired),
    }
}

/// Returns the Unix time of the ID of a client's `request`, if a frontend may have taken it from this machine's clock
/// because the node lacked the cluster's time.
#[inline]
pub(crate) fn find_local_id_time_ms(request: &Request, context: &NodeContext) -> Option<u64> {
    let submitted_at_us = context.get_time_us().saturating_sub(MAX_SUBMISSION_DELAY_US);
    if context.get_wall_clock().had_cluster_time(submitted_at_us) {
        return None;
    }
    let request_id = match request {
        Request::Hold(hold, _) => &hold.request_id,
        Request::Batch(batch) => &batch.steps.last()?.request_id,
        request => request.find_request_id()?,
    };
    let (time_ms, _) = find_embedded_time(request_id)?;
    let is_generated = get_request_expiry_s(request_id).map(u64::from)
        == Some(time_ms / 1000 + u64::from(GENERATED_LIFETIME_S));
    let is_local = time_ms.abs_diff(context.get_wall_ms()) <= MAX_ID_AGE_S * 1000;
    (is_generated && is_local && context.get_metadata().cluster_id.is_some()).then_some(time_ms)
}

/// Returns whether a new ID of `time_ms` is valid by the other clocks, with half of its lifetime left, or `None` while that is unknown.
pub(crate) fn check_local_id_time(time_ms: u64, context: &NodeContext) -> Option<bool> {
    let now_us = context.get_time_us();
    let max_age_ms = u64::from(GENERATED_LIFETIME_S) * 1000 / 2;
    let usable_ms = time_ms.saturating_sub(MAX_ID_LEAD_MS)..=time_ms + max_age_ms;
    let is_usable = |other_ms: u64| usable_ms.contains(&other_ms);
    if let Some(cluster_ms) = context.get_wall_clock().get_request_id_time_ms(now_us) {
        return Some(is_usable(cluster_ms));
    }
    // Stopped nodes can leave this one without the cluster's time, although the key's range has a majority.
    let offsets_ms =
        context.links.iter_peers().filter_map(|(_, peer)| peer.find_wall_offset_ms(now_us));
    is_usable((now_us / 1000).saturating_add_signed(offsets_ms.max()?)).then_some(true)
}

impl PendingRequest {
    fn find_expiry_s(&self) -> Option<u32> {
        get_request_expiry_s(self.request.find_request_id()?)
    }

    /// Like [`Self::find_expiry_s`], also for an ID that was generated from a clock beyond 2106.
    fn find_unbounded_expiry_s(&self) -> Option<u64> {
        self.find_expiry_s().map(u64::from).or_else(|| {
            let (unix_ms, _) = find_embedded_time(self.request.find_request_id()?)?;
            Some(unix_ms / 1000 + u64::from(GENERATED_LIFETIME_S))
                .filter(|&expiry_s| expiry_s >= u32::MAX.into())
        })
    }

    /// Returns whether the time of the request's ID is invalid by this node's present time.
    fn has_invalid_time(&self, context: &NodeContext) -> bool {
        let validity = match &self.request {
            Request::Write(command) => command.validate_arguments(),
            Request::Transaction(transaction) => transaction.validate_for_node(),
            _ => return false,
        };
        validity.is_ok()
            && self
                .request
                .has_command(|command| command.validate_times(context.get_wall_ms()).is_err())
    }

    /// Returns whether the time of the request's ID precedes the end of a future expired interval that the announced time
    /// has already skipped. `announced_offset_ms` reflects a new interval only from the next tick on.
    fn has_avoided_time(&self, context: &NodeContext) -> bool {
        let id_time = self.request.find_request_id().and_then(|id| find_embedded_time(id));
        let Some((id_time_ms, _)) = id_time else { return false };
        let (clock, now_us) = (context.get_wall_clock(), context.get_time_us());
        let Some(offset_ms) = clock.announced_offset_ms else { return false };
        let announced_ms = (now_us / 1000).saturating_add_signed(offset_ms);
        (clock.iter_future_expired_times(now_us))
            .map(|times| u64::from(times.end) * 1000)
            .any(|end_ms| id_time_ms < end_ms && end_ms <= announced_ms)
    }

    /// Returns whether the request's ID may have been generated from this machine's clock, which may be wrong, or from a
    /// time of the cluster that has since been corrected. If the ID `is_expired`, the node's present time is wrong too.
    fn may_have_local_time(&self, is_expired: bool, context: &NodeContext) -> bool {
        let (Caller::Client { .. } | Caller::Component { .. }) = self.caller else { return false };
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
        let is_avoided = self.has_avoided_time(context);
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
            && (matches!(self.caller, Caller::Peer { .. })
                || matches!(self.request, Request::Batch(_))
                || self.find_expiry_s().is_some());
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
    use epochkv_consensus::{BootId, DiskTrust, NodeId};
    use epochkv_control::{ClusterVersion, NodeInfo};
    use epochkv_kv::{Command, Operation, WriteResult};

    use super::super::{HoldIdCase, Location, WriteCharge};
    use super::*;
    use crate::format::Metadata;
    use crate::log_buffer::LogBuffer;
    use crate::{NodeConfig, Time};

    const START_S: u32 = 1_800_000_000;
    /// The end of the future expired interval.
    const END_S: u32 = START_S + 300;

    /// Returns the context of a node without peers, after its first tick at `START_S`.
    fn create_context() -> NodeContext {
        let metadata = Metadata {
            format_version: Default::default(),
            node: NodeId(1),
            log_id: 0,
            cluster_id: None,
            trust: DiskTrust::Trusted,
            boots: Vec::new(),
            lost_nodes: Default::default(),
            directory: Default::default(),
            extension: Default::default(),
        };
        let (region, host, peer_address, grpc_address) = Default::default();
        let config = NodeConfig {
            cluster_name: String::new(),
            info: NodeInfo { id: metadata.node, region, host, peer_address, grpc_address },
            seeds: Vec::new(),
            settings: Default::default(),
            supported_version: ClusterVersion::LATEST,
        };
        let now = Time { monotonic_us: 1_000_000, wall_ms: u64::from(START_S) * 1000 };
        let mut context = NodeContext::new(config, BootId(1), now, metadata, LogBuffer::new(4096));
        context.update_wall_clock(true);
        context
    }

    fn advance_clocks(context: &mut NodeContext, elapsed_ms: u64) {
        context.advance_time(elapsed_ms * 1000, context.get_wall_ms() + elapsed_ms);
    }

    fn run_ticks(context: &mut NodeContext, tick_count: u32) {
        for _ in 0..tick_count {
            advance_clocks(context, 100);
            context.update_wall_clock(true);
        }
    }

    /// Returns a client's write that arrives at the time of `context`, with an ID of `time_s` and `lifetime_s`.
    fn create_write(context: &NodeContext, time_s: u32, lifetime_s: u32) -> PendingRequest {
        let request_id =
            epochkv_kv::format_request_id_with_lifetime(u64::from(time_s) * 1000, 1, lifetime_s);
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        PendingRequest {
            request: Request::Write(Command { key: "key".into(), request_id, operation }),
            caller: Caller::Client { client: 1, call_id: 1, is_ordered: false },
            location: Location::Queued,
            charge: WriteCharge::from_size(0),
            reservation: epochkv_kv::Reservation::EMPTY,
            arrived_at_us: context.get_time_us(),
            arrived_at_wall_ms: context.get_wall_ms(),
            moved_at_us: 0,
            first_use_s: None,
            open_attempt_count: 1,
            tried: Default::default(),
            deferred_refusal: None,
            checked_version: None,
            hold_id_case: HoldIdCase::Original,
        }
    }

    #[test]
    fn generated_id_is_refused_before_a_tick_announces_the_end_of_its_expired_interval() {
        let mut context = create_context();
        run_ticks(&mut context, 20);
        let pending = create_write(&context, START_S + 2, GENERATED_LIFETIME_S);
        advance_clocks(&mut context, 10);
        context.record_expired_times(START_S + 50..END_S);
        assert!(pending.may_have_local_time(true, &context), "before the tick");
        run_ticks(&mut context, 1);
        assert!(pending.may_have_local_time(true, &context), "after the tick");
    }

    #[test]
    fn id_from_before_the_announced_end_of_an_interval_is_expired_with_any_lifetime() {
        let mut context = create_context();
        context.record_expired_times(START_S..END_S);
        run_ticks(&mut context, 20);
        let earlier_ids = (357..365).map(|lifetime_s| (START_S, lifetime_s));
        for (time_s, lifetime_s) in earlier_ids.chain([(END_S - 1, 60), (END_S, 60)]) {
            let pending = create_write(&context, time_s, lifetime_s);
            for tick_count in 0..3 {
                assert_eq!(
                    pending.may_have_local_time(true, &context),
                    time_s == END_S,
                    "time_s {time_s}, lifetime_s {lifetime_s}, tick_count {tick_count}"
                );
                run_ticks(&mut context, 1);
            }
        }
    }

    #[test]
    fn caller_gets_an_unknown_outcome_if_only_a_later_attempt_found_the_id_expired() {
        let peer = Caller::Peer {
            node: NodeId(2),
            boot: BootId::default(),
            request_number: 1,
            path: None,
            first_use_s: 0,
        };
        let client = Caller::Client { client: 1, call_id: 1, is_ordered: false };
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
                reservation: epochkv_kv::Reservation::EMPTY,
                arrived_at_us: 0,
                arrived_at_wall_ms: 0,
                moved_at_us: 0,
                first_use_s: None,
                open_attempt_count,
                tried: Default::default(),
                deferred_refusal: is_deferred.then(|| Box::new(Refusal::Full(String::new()))),
                checked_version: None,
                hold_id_case: HoldIdCase::Original,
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
