//! The state of every key, from the data directories of stopped nodes and without a cluster.
//!
//! Replicas hold different tails of their epoch, so no single directory need have all acknowledged writes. A salvage
//! therefore takes two passes, and holds the states of one directory at a time:
//!
//! 1. [`DirectorySurvey`] keeps the logs of a directory's replicas. From all surveys, [`SalvagePlan`] closes the latest
//!    epoch of each key, and selects a replica that can execute that closing. Without an intact majority it
//!    selects every state that can add to a key, for a [`merge`].
//! 2. It reads each directory again, and executes the closings on the selected states. If any read returns something else
//!    than before, the new reading replaces the survey, and the second pass restarts with a new plan.
//!
//! A range without a [`SalvageDescription::defect`] has every acknowledged write, unless directories are older copies.

mod closing;
mod directory_view;
mod earlier_states;
mod histories;
mod logged_commits;
mod merge;
mod passes;
mod plan;
mod remnant;
mod survey;

use epochkv_storage::FileSystem;

pub use self::histories::{HistoryConflict, find_history_conflict};
pub(super) use self::logged_commits::LoggedCommits;
pub use self::passes::{SalvageStep, run_salvage};
pub use self::plan::SalvagePlan;
pub(super) use self::remnant::{Defect, find_key_bounds};
pub use self::remnant::{SalvageDescription, SalvagedRange};
pub use self::survey::DirectorySurvey;
pub(super) use self::survey::find_snapshot_writer;
use super::OpenError;

/// Takes both passes over `directories`, none of which is an older copy, and returns all ranges at once. Their intervals are disjoint.
pub fn salvage_directories<F: FileSystem>(
    directories: &[F],
    are_latest: bool,
) -> Result<Vec<SalvagedRange>, OpenError> {
    let mut ranges = Vec::new();
    let handle_step = |step: SalvageStep| {
        match step {
            SalvageStep::Surveyed(_) => {}
            SalvageStep::Planned(..) => ranges.clear(),
            SalvageStep::Read(_, new_ranges) => {
                ranges.extend(new_ranges.into_iter().map(|(_, range)| range))
            }
        }
        Ok(())
    };
    run_salvage(directories, are_latest, false, |_, error| error, handle_step)?;
    Ok(ranges)
}
