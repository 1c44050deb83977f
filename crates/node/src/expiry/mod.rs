//! Key expiry and holds. `docs/internals/expiry.md` has the design.
//!
//! Nothing here is durable or needed for safety: each command checks its condition at its log position.
//!
//! | File | Job |
//! |---|---|
//! | `deadlines` | Converts the durations of a request into deadlines |
//! | `holds` | Runs the steps of a client's request on a hold |
//! | `timer` | Ends the keys and holds whose deadlines have passed |

mod deadlines;
mod holds;
mod timer;

pub(crate) use self::deadlines::assign_deadlines;
use self::holds::HoldRequests;
use self::timer::ExpiryTimer;
use crate::context::NodeContext;
use crate::transactions::{NodeParts, Views};

/// Units return only at multiples of this on the protocol clock. A return to a sold-out leg makes the votes of the next
/// bookings wait for its outcome, so scattered returns would serialize them.
const RETURN_INTERVAL_US: u64 = 250_000;
/// The flag of the timer's tokens among those of [`Caller::Component`](crate::requests::Caller::Component).
const TIMER_TOKEN_FLAG: u64 = 1 << 63;

/// The volatile state of expiry and holds on this node.
#[derive(Debug, Default)]
pub(crate) struct Expiry {
    pub holds: HoldRequests,
    timer: ExpiryTimer,
}

/// Returns the monotonic time of the next multiple of [`RETURN_INTERVAL_US`].
fn get_next_return_us(context: &NodeContext) -> u64 {
    let now_us = context.get_time_us();
    now_us + RETURN_INTERVAL_US - context.links.get_promise(now_us).0 % RETURN_INTERVAL_US
}

impl Expiry {
    /// Starts the requests that are due. It runs at each flush, ahead of the polls.
    pub fn start_due_requests(&mut self, views: &Views, parts: &mut NodeParts) {
        self.handle_responses(parts);
        self.holds.start_due_releases(parts);
        self.timer.start_due_expiries(views, parts);
    }

    /// Takes the answers to the requests that were started here.
    pub fn handle_responses(&mut self, parts: &mut NodeParts) {
        for response in parts.requests.take_component_responses() {
            match response.token & TIMER_TOKEN_FLAG {
                0 => self.holds.handle_response(response, parts),
                _ => self.timer.handle_response(response, parts.context),
            }
        }
    }

    /// Returns the monotonic time by which [`Self::start_due_requests`] must run.
    pub fn get_next_deadline_us(&self) -> u64 {
        self.holds.get_next_deadline_us().min(self.timer.get_next_deadline_us())
    }
}
