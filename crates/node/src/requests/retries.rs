//! The periodic work on the requests that have no answer yet: timeouts, and retries with the capacity that is left.

use epochkv_consensus::Release;
use epochkv_kv::Reservation;

use super::routing::{get_attempt_timeout_us, range_lacks_majority};
use super::{Caller, Location, PendingRequest, RequestRouter};
use crate::context::NodeContext;
use crate::range::RangeTable;
use crate::{Refusal, Response};

/// Refusing a request costs far less than a retry, but all of them at once would still make a long cycle.
const MAX_REFUSALS_PER_TICK: usize = 16_384;
/// The part of the request timeout for which an ordered client waits for a range without a majority: by default 2.5 s. Its
/// writes to other ranges have executed meanwhile, and go-redis before 9.22 sends them all again after 3 s.
const OUTAGE_TIMEOUT_PERMILLE: u64 = 625;

impl RequestRouter {
    /// Runs at each tick, whose period is `tick_us`.
    pub fn handle_tick(
        &mut self,
        tick_us: u64,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let now_us = context.get_time_us();
        let delays_ms = context.links.iter_processing_delays_ms(now_us).collect();
        self.admission.handle_tick(delays_ms, self.get_load(), now_us);

        self.expire_requests(tick_us, ranges, context);
        self.refuse_old_requests(ranges, context);
        self.pending.release_slots();
        self.pending.shrink_capacity();
        let timeout_us = context.get_settings().request_timeout_ms * 1000;
        self.part_requirements.remove_old_rejections(now_us.saturating_sub(timeout_us));
        self.queued.retain(|&request_number| self.pending.find(request_number).is_some());
        self.retry_requests(tick_us, ranges, context);
    }

    /// Makes the next tick propose a request again, whose command has had no effect because it needs `required_bytes`.
    ///
    /// That attempt stays open: unless its execution is synced, a closing may still order it differently.
    pub(super) fn raise_reservation(&mut self, request_number: u64, required_bytes: usize) {
        if let Some(pending) = self.pending.find_mut(request_number)
            && matches!(pending.location, Location::Local(_))
            && pending.reservation.get_bytes() < required_bytes
        {
            pending.reservation = Reservation::from_size(required_bytes);
            pending.location = Location::Queued;
            self.queued.push_back(request_number);
        }
    }

    /// Answers the requests that would pass their deadline before the next tick.
    fn expire_requests(&mut self, tick_us: u64, ranges: &RangeTable, context: &mut NodeContext) {
        let timeout_us = context.get_settings().request_timeout_ms * 1000;
        let outage_timeout_us = timeout_us / 1000 * OUTAGE_TIMEOUT_PERMILLE;
        let old = self.iter_old_requests(|age_us| age_us + tick_us > outage_timeout_us, context);
        let old = old.filter(|(_, pending)| {
            context.get_time_us() + tick_us > pending.arrived_at_us + timeout_us
                || (matches!(pending.caller, Caller::Client { is_ordered: true, .. })
                    && range_lacks_majority(&pending.request, ranges, context))
        });
        for request_number in old.map(|(request_number, _)| request_number).collect::<Vec<_>>() {
            context.count_event("request_timeout");
            let response = Response::Refused(Refusal::Unavailable);
            self.finish_request(request_number, response, Release::Immediately, context);
        }
    }

    fn refuse_old_requests(&mut self, ranges: &RangeTable, context: &mut NodeContext) {
        let (load, settings) = (self.get_load(), context.get_settings());
        let is_old = |age_us| self.admission.is_too_old_to_retry(age_us, load, settings);
        let old = self.iter_old_requests(is_old, context);
        let waiting = old.filter(|&(request_number, pending)| {
            !pending.request.is_administrative()
                && (pending.location == Location::Queued
                    || is_stalled(request_number, pending, ranges, context))
        });
        let request_numbers = waiting.map(|(request_number, _)| request_number);
        for request_number in request_numbers.take(MAX_REFUSALS_PER_TICK).collect::<Vec<_>>() {
            context.count_event("retry_refused");
            let response = Response::Refused(Refusal::Overloaded);
            self.finish_request(request_number, response, Release::Immediately, context);
        }
    }

    fn retry_requests(&mut self, tick_us: u64, ranges: &mut RangeTable, context: &mut NodeContext) {
        let max_count = self.admission.get_retry_count(self.get_load());
        let timeout_us = get_attempt_timeout_us(context);
        let old = self.iter_old_requests(|age_us| age_us > timeout_us, context);
        let stalled = old.filter(|&(request_number, pending)| {
            is_stalled(request_number, pending, ranges, context)
        });
        let mut request_numbers: Vec<_> =
            stalled.map(|(request_number, _)| request_number).take(max_count).collect();
        // Under overload a redirected request waits for more than the next tick.
        let delay_us = context.backoff.scale_duration(tick_us) - tick_us;
        let is_due = |&&request_number: &&u64| {
            let pending = self.pending.find(request_number);
            pending.is_none_or(|pending| pending.moved_at_us + delay_us <= context.get_time_us())
        };
        let due_count = self.queued.iter().take(max_count).take_while(is_due).count();
        request_numbers.extend(self.queued.drain(..due_count));
        self.reroute_requests(request_numbers, ranges, context);
    }

    /// Iterates over the requests, oldest first, while their age satisfies `is_old`.
    fn iter_old_requests(
        &self,
        is_old: impl Fn(u64) -> bool,
        context: &NodeContext,
    ) -> impl Iterator<Item = (u64, &PendingRequest)> {
        let now_us = context.get_time_us();
        self.pending.iter().take_while(move |(_, pending)| is_old(now_us - pending.arrived_at_us))
    }
}

/// Returns whether the latest attempt at `pending` has timed out at a replica that may never answer.
fn is_stalled(
    request_number: u64,
    pending: &PendingRequest,
    ranges: &RangeTable,
    context: &NodeContext,
) -> bool {
    match pending.location {
        _ if context.get_time_us() <= pending.moved_at_us + get_attempt_timeout_us(context) => {
            false
        }
        Location::Queued | Location::Origin => false,
        Location::Local(id) => ranges.find(id).is_none_or(|range| {
            !range.is_serving() && !range.is_switching_for_copy(request_number)
        }),
        // A relay that gave up would drop the late answer, which the origin still takes.
        Location::Forwarded(_) => !matches!(pending.caller, Caller::Peer { .. }),
    }
}
