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
//! | `timer` | Ends the keys and holds whose deadlines have passed |

mod confirmations;
mod deadlines;
mod holds;
mod pacing;
mod timer;

use self::deadlines::WaitingRequests;
pub(crate) use self::deadlines::{ClientRequest, assign_deadlines};
use self::holds::HoldRequests;
use self::timer::ExpiryTimer;
use crate::transactions::{NodeParts, Views};

/// The flag of the timer's tokens among those of [`Caller::Component`](crate::requests::Caller::Component).
const TIMER_TOKEN_FLAG: u64 = 1 << 63;

/// The volatile state of expiry and holds on this node.
#[derive(Debug, Default)]
pub(crate) struct Expiry {
    pub waiting: WaitingRequests,
    pub holds: HoldRequests,
    pub timer: ExpiryTimer,
}

impl Expiry {
    /// Starts the requests that are due. It runs at each flush, ahead of the polls.
    pub fn start_due_requests(&mut self, views: &Views, parts: &mut NodeParts) {
        self.handle_responses(parts);
        self.timer.start_due_expiries(views, parts);
    }

    /// Takes the answers to the requests that were started here.
    pub fn handle_responses(&mut self, parts: &mut NodeParts) {
        // The next step of a release can be refused at once.
        while let responses = parts.requests.take_component_responses()
            && !responses.is_empty()
        {
            for response in responses {
                match response.token & TIMER_TOKEN_FLAG {
                    0 => self.holds.handle_response(response, parts),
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
