//! Has a node measure the durations of the deadlines that its replicas append or copy, and logs the measurements.

use std::ops::Bound;

use epochkv_consensus::KeyInterval;

use crate::clock::durations::ComparisonTime;
use crate::context::NodeContext;
use crate::format::{LogRecord, MeasurementEnd, MeasurementId};

/// The most measurements in one item of a copy. With the largest keys, that is 256 KiB.
const MAX_ITEM_MEASUREMENT_COUNT: usize = 64;

/// Returns the monotonic time, and the Unix time unless the clocks disagree.
fn get_times_ms(context: &NodeContext) -> (u64, Option<u64>) {
    let (clock, wall_ms, now_us) =
        (context.get_wall_clock(), context.get_wall_ms(), context.get_time_us());
    let unix_ms =
        clock.find_time_bounds(wall_ms, now_us).and(clock.find_undelayed_ms(wall_ms, now_us));
    (now_us / 1000, unix_ms)
}

/// Starts to measure each duration in the encoded `command`. The caller logs the command next, which starts the sync.
#[inline]
pub(super) fn measure_durations(command: &[u8], context: &mut NodeContext) {
    epochkv_kv::visit_encoded_durations(command, |deadline, extended_hold_id| {
        let (key, times_ms) = (epochkv_kv::get_encoded_key(command), get_times_ms(context));
        if let Some(record) =
            context.durations.start_measurement(key, extended_hold_id, deadline, times_ms)
        {
            context.log.append_record_by(&LogRecord::Measurement(record), u64::MAX);
        }
    });
}

/// Drops the measurements that have become unnecessary.
pub(crate) fn compare_measurements(context: &mut NodeContext) {
    if context.durations.is_comparison_due(context.get_time_us() / 1000)
        && let (monotonic_ms, Some(unix_ms)) = get_times_ms(context)
        && let Some(passed_ms) = context.get_wall_clock().get_trusted_ms(context.get_time_us())
    {
        let read_since_ms = context.get_wall_clock().read_since_us / 1000;
        for record in context.durations.compare_measurements(ComparisonTime {
            monotonic_ms,
            unix_ms,
            read_since_ms,
        }) {
            context.log.append_record(&LogRecord::Measurement(record));
        }
        context.durations.remove_finished_measurements(passed_ms);
    }
}

/// Logs all measurements again, because a checkpoint truncates the log.
pub(crate) fn log_measurements(context: &mut NodeContext) {
    for record in context.durations.iter_records(context.get_time_us() / 1000) {
        context.log.append_record(&LogRecord::Measurement(record));
    }
}

/// Adds the `measurements` of a donor. They are logged before its snapshot is installed.
pub(crate) fn import_measurements(
    measurements: Vec<(MeasurementId, MeasurementEnd)>,
    context: &mut NodeContext,
) {
    let times_ms = get_times_ms(context);
    for (id, end) in measurements {
        if let Some(record) = context.durations.add_measurement(id, end, times_ms) {
            context.log.append_record(&LogRecord::Measurement(record));
        }
    }
}

/// A donor's position among the measurements of a range that it copies.
pub(crate) struct MeasurementExport {
    start: Bound<MeasurementId>,
    interval: KeyInterval,
}

impl MeasurementExport {
    pub fn new(interval: KeyInterval) -> Self {
        let first_id = MeasurementId { key: interval.start.clone(), ..MeasurementId::default() };
        Self { start: Bound::Included(first_id), interval }
    }

    /// Returns the next measurements, or `None` at the end.
    pub fn take_item(
        &mut self,
        context: &NodeContext,
    ) -> Option<Vec<(MeasurementId, MeasurementEnd)>> {
        let ends = context.durations.iter_ends(self.start.as_ref(), context.get_time_us() / 1000);
        let ends = ends.take_while(|(id, _)| self.interval.contains(&id.key));
        let item = Vec::from_iter(
            ends.take(MAX_ITEM_MEASUREMENT_COUNT).map(|(id, end)| (id.clone(), end)),
        );
        self.start = Bound::Excluded(item.last()?.0.clone());
        Some(item)
    }
}
