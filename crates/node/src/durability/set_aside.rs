//! Decides when the files that recovery has set aside may be removed.

use epochkv_consensus::Frontier;
use epochkv_storage::StorageError;

use crate::Job;
use crate::context::NodeContext;
use crate::job::{JobKind, RemnantExtent};
use crate::range::{Range, RangeTable};

/// The interval between two checks, each of which visits every route.
const CHECK_INTERVAL_US: u64 = 5_000_000;

/// The files that recovery has set aside. They may be the last copy of their data until peers have replaced it.
#[derive(Debug, Default)]
pub(crate) struct SetAsideFiles {
    /// `None` if there are no such files, or while they are being removed.
    next_check_us: Option<u64>,
    remnants: Vec<RemnantExtent>,
}

/// Returns whether all keys of `remnant` have a later state: in a replica in which this node votes, or in an epoch that
/// the directory names. The directory alone may be older than the remnant, if a move or a split is not yet recorded.
fn is_superseded(remnant: &RemnantExtent, ranges: &RangeTable, context: &NodeContext) -> bool {
    let is_voting = |id| ranges.find(id).is_some_and(Range::is_serving);
    let directory = context.get_directory();
    is_voting(remnant.range)
        || remnant.intervals.iter().all(|keys| {
            directory.find_unrouted_key(keys).is_none()
                && directory.iter_overlapping_routes(keys).all(|route| {
                    is_voting(route.range)
                        || remnant.epoch_number.is_some_and(|number| route.number > number)
                })
        })
}

impl SetAsideFiles {
    pub(super) fn new(has_files: bool, remnants: Vec<RemnantExtent>, now_us: u64) -> Self {
        Self { next_check_us: has_files.then_some(now_us + CHECK_INTERVAL_US), remnants }
    }

    fn schedule_check(&mut self, context: &NodeContext) {
        self.next_check_us = Some(context.get_time_us() + CHECK_INTERVAL_US);
    }

    pub fn has_files(&self) -> bool {
        self.next_check_us.is_some()
    }

    pub fn is_check_due(&self, now_us: u64) -> bool {
        self.next_check_us.is_some_and(|check_us| now_us >= check_us)
    }

    /// Removes the files if the node `votes_in_assigned_ranges`, and nothing else that it has lost or damaged still awaits
    /// its replacement.
    pub fn handle_check(
        &mut self,
        votes_in_assigned_ranges: bool,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) {
        if votes_in_assigned_ranges
            && !ranges.iter().any(|range| range.may_hold_last_copy(context.get_own_id()))
            && self.remnants.iter().all(|remnant| is_superseded(remnant, ranges, context))
        {
            *self = Self::default();
            context.outbox.push_job(Job(JobKind::RemoveSetAsideFiles));
        } else {
            self.schedule_check(context);
        }
    }

    /// Takes the `result` of saving the `remnant` of a replica whose log had `end`, after which an image may replace it.
    pub fn handle_saved_remnant(
        &mut self,
        (remnant, end): (RemnantExtent, Frontier),
        result: Result<(), StorageError>,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        if let Some(Range { data, .. }) = ranges.find_mut(remnant.range)
            && Some(data.epoch_number) == remnant.epoch_number
        {
            data.is_saving_remnant = false;
            data.remnant_end = if result.is_ok() { end } else { data.remnant_end };
        }
        match result {
            Ok(()) => {
                context.count_event("remnant_saved");
                self.remnants.push(remnant);
                self.schedule_check(context);
            }
            Err(error) => {
                let range = remnant.range.0;
                tracing::error!(range, %error, "cannot save a remnant; the replica is not replaced");
            }
        }
    }

    pub fn handle_removal(&mut self, result: Result<(), StorageError>, context: &mut NodeContext) {
        if result.is_err() {
            self.schedule_check(context);
        }
        match result {
            Ok(()) => context.count_event("set_aside_files_removed"),
            Err(error) => tracing::warn!(%error, "cannot remove the files that were set aside"),
        }
    }
}
