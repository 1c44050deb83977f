//! The switch: sealing an epoch and agreeing on its closing.

mod answers;
mod closing;
mod cutover;
mod dependency_rule;
mod offline;
mod switch;

pub use closing::{Closing, Report, ReportEntry};
pub(crate) use cutover::Cutover;
pub use cutover::{CutoverMessage, CutoverPlan};
pub use switch::Ballot;
pub(crate) use switch::{Switch, SwitchContext};
