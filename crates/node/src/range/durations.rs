//! Has a node measure the durations of the deadlines that its replicas append or copy, and logs the measurements.

use std::ops::Bound;

use epochkv_consensus::KeyInterval;
use epochkv_kv::{Deadline, ExpiringKey, MeasuredEnds};

use crate::clock::durations::{
    ComparisonTime, SettlingStep, StartTime, get_latest_start_ms, get_step_length_ms,
};
use crate::context::NodeContext;
use crate::format::{LogRecord, MeasurementEnd, MeasurementId};

/// The most measurements in one item of a copy. With the largest keys, that is 256 KiB.
const MAX_ITEM_MEASUREMENT_COUNT: usize = 64;

/// Returns the monotonic time, and the Unix time unless the clocks disagree.
fn get_times_ms(context: &NodeContext) -> (u64, Option<u64>) {
    let (clock, now_us) = (&context.deadline_clock, context.get_time_us());
    (now_us / 1000, clock.find_time_bounds(now_us).and(clock.find_present_ms(now_us)))
}

/// Returns the Unix time by the best readings that the node has.
fn estimate_unix_ms(context: &NodeContext) -> u64 {
    context.deadline_clock.find_present_ms(context.get_time_us()).unwrap_or(context.get_wall_ms())
}

fn list_settling_steps(context: &NodeContext) -> Vec<SettlingStep> {
    let (clock, now_us) = (&context.deadline_clock, context.get_time_us());
    let steps = clock.list_steps().into_iter().filter_map(|step| {
        let records = clock.list_unsettled_steps(now_us).into_iter();
        let records = records.filter(|record| record.last_start_ms == step.last_start_ms);
        Some(SettlingStep { step, settling_ms: records.map(|record| record.settling_ms).min()? })
    });
    steps.collect()
}

/// Returns the end of a duration that runs for `remaining_ms`, in the time of `deadline`, unless the clocks disagree.
pub(crate) fn find_end_ms(
    deadline: Deadline,
    remaining_ms: u64,
    context: &NodeContext,
) -> Option<u64> {
    let steps = list_settling_steps(context);
    let step_ms = get_step_length_ms(&steps, deadline.get_start_ms(), remaining_ms);
    Some(get_times_ms(context).1?.saturating_add(remaining_ms).saturating_sub(step_ms))
}

/// Returns the time at which a new measurement of `remaining_ms` starts, in the time of a deadline that starts at `start_ms`.
fn get_start_time(start_ms: u64, remaining_ms: u64, context: &mut NodeContext) -> StartTime {
    context.deadline_clock.request_time(context.get_time_us());
    let (monotonic_ms, unix_ms) = get_times_ms(context);
    let step_ms = get_step_length_ms(&list_settling_steps(context), start_ms, remaining_ms);
    StartTime {
        monotonic_ms,
        unix_ms: estimate_unix_ms(context).saturating_sub(step_ms),
        is_agreed: unix_ms.is_some(),
    }
}

/// Starts to measure each duration in the encoded `command`. The caller logs the command next, which starts the sync.
#[inline]
pub(super) fn measure_durations(command: &[u8], context: &mut NodeContext) {
    epochkv_kv::visit_encoded_durations(command, |duration| {
        let (key, deadline) = (epochkv_kv::get_encoded_key(command), duration.deadline);
        let time = get_start_time(deadline.get_start_ms(), deadline.ttl_ms, context);
        for record in context.durations.start_measurement(key, duration, time) {
            context.log.append_record_by(&LogRecord::Measurement(record), u64::MAX);
        }
    });
}

/// Replaces the measurements of `entry` by `end_ms`, the Unix time by which those of a majority have ended.
pub(crate) fn confirm_measurements(
    entry: &ExpiringKey,
    hold_id: Option<&[u8]>,
    end_ms: u64,
    context: &mut NodeContext,
) {
    for record in context.durations.confirm_measurements(entry, hold_id, end_ms) {
        context.log.append_record(&LogRecord::Measurement(record));
    }
}

/// Returns the ends of the durations on the keys of `interval` that outlast their deadlines.
pub(crate) fn export_measured_ends(interval: &KeyInterval, context: &NodeContext) -> MeasuredEnds {
    let times_ms = (context.get_time_us() / 1000, estimate_unix_ms(context));
    context.durations.export_ends(interval, Some(times_ms))
}

/// Drops the measurements that have become unnecessary.
pub(crate) fn compare_measurements(context: &mut NodeContext) {
    if !context.durations.is_comparison_due(context.get_time_us() / 1000) {
        return;
    }
    context.deadline_clock.request_time(context.get_time_us());
    if let (monotonic_ms, Some(unix_ms)) = get_times_ms(context)
        && let Some(passed_ms) = context.deadline_clock.find_settled_ms(context.get_time_us())
    {
        let read_since_ms = context.deadline_clock.get_confirmation_time_us() / 1000;
        let time = ComparisonTime { monotonic_ms, unix_ms, read_since_ms };
        let steps = list_settling_steps(context);
        for record in context.durations.compare_measurements(time, &steps) {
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
    for (id, end) in measurements {
        let remaining_ms = match end {
            MeasurementEnd::AfterMs(remaining_ms) => remaining_ms,
            MeasurementEnd::AtUnixMs(_) => 0,
        };
        let time = get_start_time(get_latest_start_ms(&id, remaining_ms), remaining_ms, context);
        for record in context.durations.add_measurement(id, end, time) {
            context.log.append_record(&LogRecord::Measurement(record));
        }
    }
}

/// A donor's position among the measurements of a range that it copies.
pub(crate) struct MeasurementExport {
    start: Bound<MeasurementId>,
    interval: KeyInterval,
    has_sent_summaries: bool,
}

impl MeasurementExport {
    pub fn new(interval: KeyInterval) -> Self {
        let first_id = MeasurementId { key: interval.start.clone(), ..MeasurementId::default() };
        Self { start: Bound::Included(first_id), interval, has_sent_summaries: false }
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
        let Some((last_id, _)) = item.last() else {
            // They come last, because they may have replaced a measurement since the first item.
            let summaries = Vec::from_iter(context.durations.iter_summary_ends());
            let is_sent = std::mem::replace(&mut self.has_sent_summaries, true);
            return (!is_sent && !summaries.is_empty()).then_some(summaries);
        };
        self.start = Bound::Excluded(last_id.clone());
        Some(item)
    }
}
