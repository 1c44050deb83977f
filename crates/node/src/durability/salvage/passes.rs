//! Takes both passes of a salvage, and repeats them until the two readings of each directory agree.

use epochkv_storage::{FileSystem, StorageError};

use super::directory_view::ReadDigest;
use super::plan::{PendingMerges, SalvagePlan};
use super::survey::{DirectoryContent, read_directory};
use super::{DirectorySurvey, SalvagedRange};
use crate::durability::OpenError;

/// A directory is left out when this many of its readings have differed from the one before. One transient fault causes
/// up to two differences.
const MAX_DIFFERENCE_COUNT: u32 = 7;

/// A step of [`run_salvage`].
#[derive(Debug)]
pub enum SalvageStep<'a> {
    /// The first pass has read this count of directories.
    Surveyed(usize),
    /// A plan starts. The ranges of all earlier steps are void.
    Planned(&'a [DirectorySurvey], &'a SalvagePlan),
    /// The ranges that the directory at this index has finished, each with the index of the directory of its best source.
    Read(usize, Vec<(usize, SalvagedRange)>),
}

/// What the readings of one directory have returned.
#[derive(Default)]
struct Readings {
    last_digest: Option<u64>,
    difference_count: u32,
    /// Whether the last two readings agree.
    is_confirmed: bool,
}

impl Readings {
    fn is_abandoned(&self) -> bool {
        self.difference_count >= MAX_DIFFERENCE_COUNT
    }

    /// Reads `data`, or returns `None` if it is left out. An error counts only if two readings in a row have it.
    fn read_content<F: FileSystem>(
        &mut self,
        data: &F,
        keeps_undo_logs: bool,
    ) -> Result<Option<DirectoryContent>, OpenError> {
        let mut has_failed = false;
        while !self.is_abandoned() {
            let digest = ReadDigest::default();
            let content = read_directory(data, &digest, keeps_undo_logs);
            let previous_digest = self.last_digest.replace(digest.get_value());
            self.is_confirmed = previous_digest == self.last_digest;
            self.difference_count += u32::from(previous_digest.is_some() && !self.is_confirmed);
            match content {
                Err(OpenError::Storage(StorageError::ReadingsDiffer { .. })) => {
                    self.difference_count += u32::from(self.is_confirmed);
                    has_failed = true;
                }
                Err(error) if has_failed && self.is_confirmed => return Err(error),
                Err(_) => has_failed = true,
                Ok(_) if self.is_abandoned() => {}
                Ok(content) => {
                    self.is_confirmed &= !has_failed;
                    return Ok(Some(content));
                }
            }
        }
        Ok(None)
    }

    fn create_survey(&self, content: Option<DirectoryContent>) -> DirectorySurvey {
        let count = self.difference_count;
        let Some(content) = content else {
            return DirectorySurvey::from_damage(format!(
                "{count} of its readings differ, so it is left out; copy it to another disk, and salvage the copy"
            ));
        };
        let mut survey = DirectorySurvey::from_content(content);
        survey.damages.extend((count > 0).then(|| {
            format!("{count} of its readings differ, so it was read again until two agreed")
        }));
        survey
    }
}

/// Salvages `directories`, and passes each step to `handle_step`. The intervals of the last plan's ranges are disjoint,
/// and that plan depends only on what two readings in a row have returned. `convert_error` gets the index of a
/// directory that cannot be used. Unless `are_latest` states that no directory is an older copy, a complete range needs
/// the directories of all its members. With `keeps_undo_logs`, the stores have [undo logs](epochkv_kv::Store::start_undo_log).
pub fn run_salvage<F: FileSystem, E>(
    directories: &[F],
    are_latest: bool,
    keeps_undo_logs: bool,
    convert_error: impl Fn(usize, OpenError) -> E,
    mut handle_step: impl FnMut(SalvageStep) -> Result<(), E>,
) -> Result<(), E> {
    let (mut readings, mut surveys) = (Vec::new(), Vec::new());
    for (index, data) in directories.iter().enumerate() {
        let mut first = Readings::default();
        let content =
            first.read_content(data, false).map_err(|error| convert_error(index, error))?;
        surveys.push(first.create_survey(content));
        readings.push(first);
        handle_step(SalvageStep::Surveyed(surveys.len()))?;
    }
    'plan: loop {
        let plan = SalvagePlan::new(&surveys, are_latest);
        handle_step(SalvageStep::Planned(&surveys, &plan))?;
        let mut pending = PendingMerges::default();
        for (index, (data, readings)) in directories.iter().zip(&mut readings).enumerate() {
            let mut ranges = Vec::new();
            if !readings.is_abandoned() && (!readings.is_confirmed || plan.has_source_in(index)) {
                match readings
                    .read_content(data, keeps_undo_logs)
                    .map_err(|error| convert_error(index, error))?
                {
                    Some(content) if readings.is_confirmed => {
                        ranges = plan.read_ranges(index, &content, &mut pending);
                    }
                    content => {
                        surveys[index] = readings.create_survey(content);
                        continue 'plan;
                    }
                }
            }
            handle_step(SalvageStep::Read(index, ranges))?;
        }
        return Ok(());
    }
}
