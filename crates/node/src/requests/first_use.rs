//! Keeps a node's own attempts at one write from executing on both sides of a removal of its permanent request ID.
//!
//! Every attempt carries the request's `first_use_s`, and its record gets at least that stamp. A removal deletes only stamps
//! below the stamp floor, only at a closing, and a proposal executes before its epoch's closing or never. So an attempt
//! is safe if its `first_use_s` has reached the proposer's stamp floor, whatever the clocks say. Any other attempt without a
//! record is rejected, and its origin starts again with the floor as `first_use_s`, unless an attempt may have executed.

use epochkv_consensus::{NodeId, Release};
use epochkv_kv::{Command, Operation, is_permanent_id};

use super::responses::reply_to_boot;
use super::{Caller, Location, PendingRequest, RequestRouter};
use crate::context::NodeContext;
use crate::format::PeerMessage;
use crate::range::{Range, RangeTable};
use crate::{Refusal, Request};

/// Returns the `first_use_s` of a request that has just arrived, if it changes a key with a permanent ID.
pub(super) fn find_first_use_s(
    request: &Request,
    caller: Caller,
    context: &NodeContext,
) -> Option<u32> {
    let is_permanent_change = |command: &Command| {
        matches!(
            command.operation,
            Operation::Put { .. }
                | Operation::Delete { .. }
                | Operation::Add { .. }
                | Operation::Lifetime(_)
        ) && is_permanent_id(&command.request_id)
    };
    request.has_command(is_permanent_change).then(|| match caller {
        Caller::Peer { first_use_s, .. } => first_use_s,
        _ => context.get_wall_clock().get_latest_time_s(context.get_time_us()).unwrap_or(0),
    })
}

impl PendingRequest {
    /// Returns whether a removal in `range`, up to its next closing, can select the record of an earlier attempt.
    pub(super) fn is_below_stamp_floor(&self, range: &Range) -> bool {
        self.first_use_s.is_some_and(|first_use_s| first_use_s < range.data.stamp_floor_s)
    }

    /// Returns whether `range` has the record of a permanent ID of the request, which its next closing may remove. A record
    /// that is still to come gets at least the stamp floor, so that closing keeps it.
    pub(super) fn has_removable_record(&self, range: &Range) -> bool {
        range.data.stamp_floor_s > 0
            && range.data.durable.state.find_store().is_none_or(|store| {
                self.request.has_command(|command| {
                    is_permanent_id(&command.request_id) && store.find_result(command, 0).is_some()
                })
            })
    }

    /// Returns whether `range` may have executed an earlier attempt and removed its record.
    pub(super) fn may_have_lost_record(&self, range: &Range) -> bool {
        self.is_below_stamp_floor(range)
            && self
                .request
                .has_command(|command| may_have_lost_record(self.first_use_s, command, range))
    }
}

/// Like [`PendingRequest::may_have_lost_record`], for one `command` of a request with `first_use_s`.
pub(super) fn may_have_lost_record(
    first_use_s: Option<u32>,
    command: &Command,
    range: &Range,
) -> bool {
    first_use_s.is_some_and(|first_use_s| first_use_s < range.data.stamp_floor_s)
        && is_permanent_id(&command.request_id)
        && range.data.durable.state.find_store().is_some_and(|store| {
            store.has_removed_permanent_ids(&command.key) && store.find_result(command, 0).is_none()
        })
}

impl RequestRouter {
    /// Continues `pending`, whose latest attempt was rejected by a range with `stamp_floor_s`.
    pub(super) fn renew_first_use(
        &mut self,
        request_number: u64,
        mut pending: PendingRequest,
        stamp_floor_s: u32,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        context.count_event("attempt_before_id_removal");
        match pending.caller {
            // The caller gets "unknown".
            _ if pending.open_attempt_count > 0 => {
                self.refuse_request(pending, Refusal::Unavailable, context)
            }
            Caller::Peer { node, boot, request_number, .. } => {
                let message = PeerMessage::RejectFirstUse { request_number, stamp_floor_s };
                reply_to_boot(node, boot, &message, Release::Immediately, &mut context.links);
            }
            Caller::Client { .. }
            | Caller::Internal
            | Caller::Lookup { .. }
            | Caller::Component { .. }
            | Caller::Watch { .. } => {
                pending.first_use_s = pending.first_use_s.max(Some(stamp_floor_s));
                pending.tried.pop();
                self.route_request(request_number, pending, ranges, context);
            }
        }
    }

    pub fn handle_first_use_rejection(
        &mut self,
        sender: NodeId,
        request_number: u64,
        stamp_floor_s: u32,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let Some(pending) = self.pending.find_mut(request_number) else { return };
        pending.close_refused_attempt();
        if pending.location == Location::Forwarded(sender)
            && let Some(pending) = self.pending.remove(request_number)
        {
            self.renew_first_use(request_number, pending, stamp_floor_s, ranges, context);
        }
    }
}
