//! The switch: sealing an epoch and agreeing on its closing.

mod answers;
mod closing;
mod dependency_rule;
mod handover;
mod switch;

pub use closing::{Closing, Report, ReportEntry};
pub(crate) use handover::Handover;
pub use handover::{HandoverMessage, HandoverPlan};
pub use switch::Ballot;
pub(crate) use switch::{Switch, SwitchContext};
