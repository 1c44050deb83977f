//! Finds the periods in which a key is a counter: its value starts known, and only adds change it.

use std::ops::Range;

use super::access::Access;
use crate::Operation;
use crate::transactions::requests::NEVER;
use crate::transactions::summary::convert_to_counter;

pub(super) struct Segment {
    /// The indexes of the accesses that were invoked in the period.
    pub(super) indexes: Range<usize>,
    pub(super) initial_value: i128,
    pub(super) is_initially_present: bool,
    /// Known only for a present key.
    pub(super) initial_version: Option<i64>,
    /// The invocation of the next write that is no add.
    end_us: i64,
}

impl Segment {
    /// Returns whether an access in `indexes` precedes the end of the period.
    pub(super) fn contains(&self, access: &Access) -> bool {
        self.end_us == NEVER || access.end_us < self.end_us
    }
}

/// Returns the segments of `accesses`, whose `start_us` must still ascend. Marks the accesses that the checks of counters cover,
/// and the adds that cannot fail.
pub(super) fn mark_segments(
    accesses: &mut [Access],
    has_unknown_initial_state: bool,
) -> Vec<Segment> {
    let mut segments =
        Vec::from_iter(find_segment(accesses, 0, None).filter(|_| !has_unknown_initial_state));
    let mut last_write_end_us = -1;
    let mut later_writes =
        accesses.iter().enumerate().filter(|(_, access)| access.is_write()).peekable();
    for (index, anchor) in accesses.iter().enumerate() {
        later_writes.next_if(|&(write_index, _)| write_index == index);
        // No write is concurrent with an anchor, so its value holds until the next one.
        if segments.last().is_none_or(|segment| segment.indexes.end <= index)
            && anchor.is_certain()
            && last_write_end_us < anchor.start_us
            && later_writes.peek().is_some_and(|(_, write)| {
                anchor.end_us < write.start_us && write.find_delta().is_some()
            })
        {
            let start = accesses.partition_point(|access| access.start_us <= anchor.end_us);
            segments.extend(find_segment(accesses, start, Some(anchor)));
        }
        if anchor.is_write() {
            last_write_end_us = last_write_end_us.max(anchor.end_us);
        }
    }
    segments.retain(|segment| !may_overflow(accesses, segment));
    for segment in &segments {
        for access in
            accesses[segment.indexes.clone()].iter_mut().filter(|access| segment.contains(access))
        {
            let operations = || access.part.steps.iter().map(|step| step.action.to_operation());
            let is_unbounded = operations().all(|operation| {
                matches!(operation, Operation::Get | Operation::Add { min: None, max: None, .. })
            });
            access.summary.is_effect_certain |=
                access.is_write() && segment.is_initially_present && is_unbounded;
            access.is_checked = (access.summary.value_before.is_some()
                && access.summary.version_before.is_some())
                || operations().all(|operation| matches!(operation, Operation::Add { .. }));
        }
    }
    segments
}

/// Returns the segment from index `start`, after `anchor` or else the absent initial state, if it has an add.
fn find_segment(accesses: &[Access], start: usize, anchor: Option<&Access>) -> Option<Segment> {
    let value = anchor.map_or(Some(None), |anchor| anchor.summary.find_value_after())?;
    let initial_value = convert_to_counter(value)?.into();
    let count = accesses[start..]
        .iter()
        .take_while(|access| !access.is_write() || access.find_delta().is_some())
        .count();
    let position = anchor.and_then(Access::find_position).filter(|_| value.is_some());
    accesses[start..start + count].iter().any(Access::is_write).then(|| Segment {
        indexes: start..start + count,
        initial_value,
        is_initially_present: value.is_some(),
        initial_version: position.map(|position| (position + 1) / 2),
        end_us: accesses.get(start + count).map_or(NEVER, |write| write.start_us),
    })
}

/// An overflow is one more cause of a failure, which the checks of counters do not model.
fn may_overflow(accesses: &[Access], segment: &Segment) -> bool {
    let steps = accesses[segment.indexes.clone()].iter().flat_map(|access| &access.part.steps);
    let magnitudes = steps.map(|step| match step.action.to_operation() {
        Operation::Add { delta, .. } => i128::from(delta).abs(),
        _ => 0,
    });
    segment.initial_value.abs() + magnitudes.sum::<i128>() > i64::MAX.into()
}
