//! Adds the deletes with which the store expires keys.
//!
//! Each deadline gets one delete without an answer. It is invoked at that time, and requires that the key still has that deadline.

use super::requests::{Header, NEVER, Request, convert_time};
use super::{Action, Expiry, Step, StepResult, TransactionStatus};

/// Makes the deadlines of `requests` absolute, and appends their expiries.
pub(super) fn expand_expiries(requests: &mut Vec<Request>) {
    let mut expiries = Vec::new();
    for Request { header, steps } in requests.iter_mut() {
        for step in steps.iter_mut().filter(|step| step.result.get_success() != Some(false)) {
            let Action::WithExpiry(_, expiry) = &mut step.action else { continue };
            if let Expiry::After(ttl_us) = *expiry {
                *expiry = Expiry::At(ttl_us.saturating_add_signed(header.invoked_us));
            }
            let Expiry::At(deadline_us) = *expiry else { continue };
            let (action, result) = (Action::Expire(deadline_us), StepResult::Succeeded);
            let invoked_us = convert_time(deadline_us).max(header.invoked_us);
            expiries.push(Request {
                header: Header::new(None, TransactionStatus::Unknown, invoked_us, NEVER),
                steps: vec![Step { key: step.key, action, is_required: true, result }],
            });
        }
    }
    requests.append(&mut expiries);
}
