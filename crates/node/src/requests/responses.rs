//! Gives each request its one answer, within the memory for responses.

use epochkv_consensus::{BootId, NodeId, Release};
use epochkv_kv::{Operation, WriteStatus};

use super::version_check::convert_read_response;
use super::{Caller, InternalResponse, PendingRequest, RequestRouter};
use crate::context::NodeContext;
use crate::format::PeerMessage;
use crate::memory::Recipient;
use crate::network::Links;
use crate::state_machine::Outcome;
use crate::{Channel, Refusal, Request, Response, SMALL_PAYLOAD_BYTES};

impl RequestRouter {
    /// Answers the request `request_number` and returns its latency, unless it has been answered.
    pub fn finish_request(
        &mut self,
        request_number: u64,
        response: Response,
        release: Release,
        context: &mut NodeContext,
    ) -> Option<u64> {
        let pending = self.pending.remove(request_number)?;
        let latency_us = context.get_time_us() - pending.arrived_at_us;
        self.answer_request(pending, response, release, context);
        Some(latency_us)
    }

    /// Answers the requests of a command that this boot submitted. Returns the latency of a write that was still waiting.
    pub fn finish_command(
        &mut self,
        request_number: u64,
        outcome: Outcome,
        release: Release,
        context: &mut NodeContext,
    ) -> Option<u64> {
        let response = match outcome {
            Outcome::Write(result) => Response::Write(result),
            Outcome::Batch(results) => Response::Batch(results),
            Outcome::Configuration(results) => {
                self.finish_configuration_entry(request_number, results, context);
                return None;
            }
            Outcome::Unreserved(required_bytes) => {
                context.count_event("reservation_exceeded");
                self.raise_reservation(request_number, required_bytes);
                return None;
            }
            Outcome::Absent => return None,
        };
        self.finish_request(request_number, response, release, context)
    }

    /// Gives `response` to the caller. A refusal becomes "unknown" if an earlier attempt may have taken effect.
    pub(super) fn answer_request(
        &mut self,
        mut pending: PendingRequest,
        response: Response,
        release: Release,
        context: &mut NodeContext,
    ) {
        let response = match pending.checked_version {
            Some(min_version) => convert_read_response(response, min_version, context),
            None => pending.convert_part_result(response),
        };
        if pending.advance_hold_id_case(&response) {
            return self.resubmit_request(pending, context);
        }
        let response =
            pending.replace_clock_error(pending.replace_uncertain_expiry(response), context);
        let is_uncertain = pending.open_attempt_count > 0 && pending.request.has_effect();
        let response = if (is_uncertain && matches!(response, Response::Refused(_)))
            || has_cancelled_guard(&pending.request, &response)
        {
            Response::Unknown
        } else {
            response
        };
        let response = match self.limit_response(pending.caller, response, context) {
            Response::Unknown if !pending.request.has_effect() => {
                Response::Refused(Refusal::Overloaded)
            }
            response => response,
        };
        match pending.caller {
            Caller::Client { call_id, .. } => {
                context.outbox.push_response(call_id, response, release)
            }
            Caller::Peer { node, boot, request_number, .. } => {
                reply_to_boot(
                    node,
                    boot,
                    &PeerMessage::Reply { request_number, response: Box::new(response) },
                    release,
                    &mut context.links,
                );
            }
            Caller::Lookup { token } => {
                self.lookup_responses.push(InternalResponse { token, response, release })
            }
            Caller::Component { token } => {
                self.component_responses.push(InternalResponse { token, response, release })
            }
            Caller::Watch { token } => {
                self.watch_responses.push(InternalResponse { token, response, release })
            }
            Caller::Internal => {
                if let Request::Configure(command) = pending.request {
                    self.finished_commands
                        .push((command, matches!(response, Response::Configure(_))));
                } else {
                    self.query_response = Some(response);
                }
            }
        }
    }

    pub fn has_watch_responses(&self) -> bool {
        !self.watch_responses.is_empty()
    }

    /// Returns the answers for [`Caller::Watch`].
    pub fn take_watch_responses(&mut self) -> Vec<InternalResponse> {
        std::mem::take(&mut self.watch_responses)
    }

    /// Returns whether the caller of the request `request_number` may get a large response now.
    pub fn has_response_room(&self, request_number: u64, context: &NodeContext) -> bool {
        let recipient =
            self.pending.find(request_number).and_then(|pending| pending.caller.get_recipient());
        recipient.is_none_or(|recipient| self.has_room_for(recipient, context))
    }

    /// A reply stays in its link until the peer acknowledges it, so a peer's room also depends on the links.
    pub(super) fn has_room_for(&self, recipient: Recipient, context: &NodeContext) -> bool {
        match recipient {
            Recipient::Peer(node) if !has_link_room(node, context) => false,
            _ => self.response_budget.has_room(recipient, context.get_settings()),
        }
    }

    /// Returns `response`, or its replacement if it is large and its caller has no room.
    fn limit_response(
        &mut self,
        caller: Caller,
        response: Response,
        context: &mut NodeContext,
    ) -> Response {
        let size = response.get_size();
        let is_copy = match (&response, caller) {
            (Response::Get(_), Caller::Client { .. }) => size <= epochkv_kv::MAX_COPIED_VALUE_SIZE,
            _ => true,
        };
        let Some(recipient) =
            caller.get_recipient().filter(|_| is_copy && size > SMALL_PAYLOAD_BYTES)
        else {
            return response;
        };
        if !self.has_room_for(recipient, context) {
            context.count_event("response_discarded");
            return response.into_discarded();
        }
        self.response_budget.record_response(recipient, size);
        response
    }
}

/// Returns whether the links have room for a large message to `node`.
pub(super) fn has_link_room(node: NodeId, context: &NodeContext) -> bool {
    let peers =
        context.links.iter_peers().filter(|&(other, peer)| other == node || !peer.is_suspected());
    let weighted_sizes = peers.map(|(other, peer)| {
        peer.get_buffered_bytes(Channel::Control) * (1 + usize::from(other == node))
    });
    weighted_sizes.sum::<usize>() <= context.get_settings().get_buffer_budget_bytes()
}

/// A guard keeps no record of an earlier attempt, so its cancellation does not show that the batch had no effect.
fn has_cancelled_guard(request: &Request, response: &Response) -> bool {
    let (Request::Batch(batch), [result]) = (request, response.get_write_results()) else {
        return false;
    };
    batch.steps[0].operation == Operation::Guard && result.status == WriteStatus::Cancelled
}

/// Sends `message` unless `node` has restarted since `boot`. Its new boot reuses the request numbers, and would take the
/// answer for that of another request.
pub(super) fn reply_to_boot(
    node: NodeId,
    boot: BootId,
    message: &PeerMessage,
    release: Release,
    links: &mut Links,
) {
    if links.find_peer(node).is_some_and(|peer| peer.get_boot() == Some(boot)) {
        match release {
            Release::Immediately => links.send_early_message(node, message),
            Release::AfterSync => links.send_message(node, message),
        }
    }
}
