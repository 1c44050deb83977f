//! Converts the durations of a request into deadlines, once, at the node that takes it.

use epochkv_kv::{Operation, TimeBounds};

use crate::context::NodeContext;
use crate::{Refusal, Request};

/// Completes each deadline in `request`. That is refused while the node does not know the cluster's time.
#[inline]
pub(crate) fn assign_deadlines(
    request: &mut Request,
    context: &NodeContext,
) -> Result<(), Refusal> {
    let assign_deadline = |operation: &mut Operation| {
        if let Some(expiry) = operation.find_timed_expiry_mut() {
            expiry.assign_time(get_time_bounds(context)?);
        }
        Ok(())
    };
    match request {
        Request::Write(command) => assign_deadline(&mut command.operation),
        Request::Batch(batch) => {
            batch.steps.iter_mut().map(|step| &mut step.operation).try_for_each(assign_deadline)
        }
        Request::Transaction(transaction) => {
            let operations = transaction.operations.iter_mut().map(|item| &mut item.operation);
            operations.into_iter().try_for_each(assign_deadline)
        }
        _ => Ok(()),
    }
}

fn get_time_bounds(context: &NodeContext) -> Result<TimeBounds, Refusal> {
    let bounds =
        context.get_wall_clock().find_time_bounds(context.get_wall_ms(), context.get_time_us());
    bounds.ok_or(match context.get_metadata().cluster_id {
        Some(_) => Refusal::Unavailable,
        None => Refusal::Uninitialized,
    })
}
