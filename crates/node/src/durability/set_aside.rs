//! Decides when the files that recovery has set aside may be removed.

use epochkv_storage::StorageError;

use crate::Job;
use crate::context::NodeContext;
use crate::job::JobKind;

/// The interval between two checks, each of which visits every route.
const CHECK_INTERVAL_US: u64 = 5_000_000;

/// The files that recovery has set aside. They may be the last copy of their data until peers have replaced it.
#[derive(Debug, Default)]
pub(crate) struct SetAsideFiles {
    /// `None` if there are no such files, or while they are being removed.
    next_check_us: Option<u64>,
}

impl SetAsideFiles {
    pub(super) fn new(has_files: bool, now_us: u64) -> Self {
        Self { next_check_us: has_files.then_some(now_us + CHECK_INTERVAL_US) }
    }

    pub fn has_files(&self) -> bool {
        self.next_check_us.is_some()
    }

    pub fn is_check_due(&self, now_us: u64) -> bool {
        self.next_check_us.is_some_and(|check_us| now_us >= check_us)
    }

    /// Removes the files if their data `is_replaced`.
    pub fn handle_check(&mut self, is_replaced: bool, context: &mut NodeContext) {
        *self = Self::new(!is_replaced, context.get_time_us());
        if is_replaced {
            context.outbox.push_job(Job(JobKind::RemoveSetAsideFiles));
        }
    }

    pub fn handle_removal(&mut self, result: Result<(), StorageError>, context: &mut NodeContext) {
        *self = Self::new(result.is_err(), context.get_time_us());
        match result {
            Ok(()) => context.count_event("set_aside_files_removed"),
            Err(error) => tracing::warn!(%error, "cannot remove the files that were set aside"),
        }
    }
}
