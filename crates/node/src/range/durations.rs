//! Has a replica measure the durations of the deadlines that it appends.

use crate::clock::durations::CurrentTime;
use crate::context::NodeContext;

/// Starts to measure each duration in the encoded `command`, which this node appends to a log.
#[inline]
pub(super) fn measure_durations(command: &[u8], context: &mut NodeContext) {
    epochkv_kv::visit_encoded_durations(command, |deadline, extended_hold_id| {
        if let Some(now) = find_current_time(context) {
            let key = epochkv_kv::get_encoded_key(command);
            context.durations.start_measurement(key, extended_hold_id, deadline, now);
        }
    });
}

pub(crate) fn find_current_time(context: &NodeContext) -> Option<CurrentTime> {
    let now_us = context.get_time_us();
    let agreed_ms = context.get_wall_clock().get_agreed_ms(now_us)?;
    Some(CurrentTime { monotonic_ms: now_us / 1000, agreed_ms })
}
