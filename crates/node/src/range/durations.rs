//! Has a replica measure the durations of the deadlines that it appends.

use crate::context::NodeContext;

/// Starts to measure each duration in the encoded `command`, which this node appends to a log.
#[inline]
pub(super) fn measure_durations(command: &[u8], context: &mut NodeContext) {
    epochkv_kv::visit_encoded_durations(command, |deadline, extended_hold_id| {
        let (key, now_ms) = (epochkv_kv::get_encoded_key(command), context.get_time_us() / 1000);
        context.durations.start_measurement(key, extended_hold_id, deadline, now_ms);
    });
}
