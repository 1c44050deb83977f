//! Key expiry and holds. `docs/internals/expiry.md` has the design.
//!
//! Nothing here is durable or needed for safety: each command checks its condition at its log position.
//!
//! | File | Job |
//! |---|---|
//! | `confirmations` | Asks the members of a range when the duration of a key ends |
//! | `deadlines` | Converts the durations of a request into deadlines, and lets it wait for the time |
//! | `holds` | Runs the steps of a client's request on a hold |
//! | `pacing` | Limits the expiries of holds in flight |
//! | `resumed_writes` | Corrects the deadlines that a resumed machine has set, before it answers those writes |
//! | `timer` | Ends the keys and holds whose deadlines have passed |

mod confirmations;
mod deadlines;
mod holds;
mod pacing;
mod resumed_writes;
mod timer;

use bytes::Bytes;
use epochkv_consensus::NodeId;
use epochkv_kv::format_request_id;
use xxhash_rust::xxh3::xxh3_128;

use self::confirmations::answer_query;
use self::deadlines::WaitingRequests;
pub(crate) use self::deadlines::{ClientRequest, assign_deadlines, register_durations};
use self::holds::HoldRequests;
use self::resumed_writes::ResumedWrites;
use self::timer::ExpiryTimer;
use crate::context::NodeContext;
use crate::format::{DurationMessage, PeerMessage};
use crate::transactions::{NodeParts, Views};

/// The flag of the timer's tokens among those of [`Caller::Component`](crate::requests::Caller::Component).
const TIMER_TOKEN_FLAG: u64 = 1 << 63;
/// The same for the tokens of [`ResumedWrites`], which its queries have too.
const RESUMED_TOKEN_FLAG: u64 = 1 << 62;

/// Returns the ID of the write that this boot starts with `token`.
fn create_request_id(id_time_ms: u64, token: u64, context: &NodeContext) -> Bytes {
    let identity = [context.get_own_id().0.into(), context.get_boot().0, token];
    format_request_id(id_time_ms, xxh3_128(identity.map(u64::to_le_bytes).as_flattened()))
}

/// The volatile state of expiry and holds on this node.
#[derive(Debug, Default)]
pub(crate) struct Expiry {
    pub waiting: WaitingRequests,
    pub holds: HoldRequests,
    pub resumed_writes: ResumedWrites,
    pub timer: ExpiryTimer,
}

impl Expiry {
    /// Starts the requests that are due. It runs at each flush, ahead of the polls.
    pub fn start_due_requests(&mut self, views: &Views, parts: &mut NodeParts) {
        self.handle_responses(parts);
        self.resumed_writes.advance_checks(views, parts);
        self.timer.start_due_expiries(self.holds.get_count(), views, parts);
    }

    /// Returns the count of the clients' requests that are in flight here, and not in the router.
    pub fn count_requests(&self, context: &NodeContext) -> usize {
        let withheld_count = context.outbox.duration_writes.withheld.len();
        self.holds.get_count()
            + self.waiting.get_count()
            + self.resumed_writes.get_count()
            + withheld_count
    }

    pub fn handle_message(
        &mut self,
        sender: NodeId,
        message: DurationMessage,
        views: &Views,
        parts: &mut NodeParts,
    ) {
        let NodeParts { ranges, context, .. } = parts;
        match message {
            DurationMessage::Queries { boot, queries } => {
                let answers = queries.iter().filter_map(|query| {
                    Some((query.token, answer_query(query, views, ranges, context)?))
                });
                let message = DurationMessage::Answers { boot, remaining_ms: answers.collect() };
                context.links.send_message(sender, &PeerMessage::Durations(message));
            }
            DurationMessage::Answers { boot, remaining_ms } if boot == context.get_boot() => {
                let now_us = context.get_time_us();
                for (token, remaining_ms) in remaining_ms {
                    match token & RESUMED_TOKEN_FLAG {
                        0 => self.timer.confirmations.record_answer(
                            token,
                            sender,
                            remaining_ms,
                            now_us,
                        ),
                        _ => self.resumed_writes.record_answer(token, sender, remaining_ms, now_us),
                    }
                }
            }
            DurationMessage::Answers { .. } => {}
        }
    }

    /// Takes the answers to the requests that were started here.
    pub fn handle_responses(&mut self, parts: &mut NodeParts) {
        // The next step of a release can be refused at once.
        while let responses = parts.requests.take_component_responses()
            && !responses.is_empty()
        {
            for response in responses {
                match response.token & (TIMER_TOKEN_FLAG | RESUMED_TOKEN_FLAG) {
                    0 => self.holds.handle_response(response, parts),
                    RESUMED_TOKEN_FLAG => {
                        self.resumed_writes.handle_response(response, parts.context)
                    }
                    _ => self.timer.handle_response(response, parts.context),
                }
            }
        }
    }

    /// Returns the monotonic time by which [`Self::start_due_requests`] must run.
    pub fn get_next_deadline_us(&self) -> u64 {
        self.timer.get_next_deadline_us()
    }
}
