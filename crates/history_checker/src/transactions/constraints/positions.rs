//! Per-key linearizability: versions and real time agree, and each version has exactly one write.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::access::Access;
use super::prefix::{Prefixes, Suffixes};
use crate::transactions::summary::Effect;
use crate::{Value, Violation, ViolationKind};

/// A version whose value is known.
#[derive(Clone, Copy)]
pub(super) struct Checkpoint {
    pub(super) version: i64,
    pub(super) value: Option<Value>,
    /// The index of an access that shows it.
    pub(super) access_index: usize,
}

/// Narrows the positions by real time, and then the times by the positions.
pub(super) fn narrow_bounds(accesses: &mut [Access]) -> Result<(), Violation> {
    let certain = || accesses.iter().filter(|access| access.is_certain());
    let earlier =
        Prefixes::new(certain().map(|access| (access.end_us, access.min_position)), i64::max);
    let later =
        Suffixes::new(certain().map(|access| (access.start_us, access.max_position)), i64::min);
    let occupied = list_occupied_runs(accesses);
    let find_run = |position| {
        let index = occupied.partition_point(|&(_, last)| last < position);
        occupied.get(index).filter(|&&(first, _)| first <= position)
    };
    for access in accesses.iter_mut() {
        let is_movable_write = access.is_write() && access.find_position().is_none();
        let offset = i64::from(access.is_write());
        if let Some(position) = earlier.fold_below(access.start_us) {
            access.min_position = access.min_position.max(((position + 1) & !1) + offset);
        }
        if let Some(position) = later.fold_above(access.end_us) {
            access.max_position = access.max_position.min((position & !1) - offset);
        }
        if is_movable_write {
            access.min_position =
                find_run(access.min_position).map_or(access.min_position, |run| run.1 + 2);
            access.max_position =
                find_run(access.max_position).map_or(access.max_position, |run| run.0 - 2);
        }
    }
    check_bounds(accesses)?;
    let certain = || accesses.iter().filter(|access| access.is_certain());
    let starts =
        Prefixes::new(certain().map(|access| (access.max_position, access.start_us)), i64::max);
    let ends =
        Suffixes::new(certain().map(|access| (access.min_position, access.end_us)), i64::min);
    for access in accesses.iter_mut() {
        access.start_us =
            starts.fold_below(access.min_position).into_iter().fold(access.start_us, i64::max);
        access.end_us =
            ends.fold_above(access.max_position).into_iter().fold(access.end_us, i64::min);
    }
    check_bounds(accesses)
}

fn check_bounds(accesses: &[Access]) -> Result<(), Violation> {
    let explanation = "the versions that earlier and later operations saw leave none for this one: a stale read, or a lost write";
    let access = accesses.iter().find(|access| access.is_certain() && !access.is_possible());
    access.map_or(Ok(()), |access| {
        Err(access.create_violation(ViolationKind::RealTimeOrder, explanation))
    })
}

/// Returns the first and last position of each run of consecutive writes whose positions are known.
fn list_occupied_runs(accesses: &[Access]) -> Vec<(i64, i64)> {
    let positions =
        accesses.iter().filter(|access| access.is_write()).filter_map(Access::find_position);
    let runs = positions.sorted_unstable().map(|position| (position, position));
    runs.coalesce(
        |left, right| {
            if right.0 <= left.1 + 2 { Ok((left.0, right.1)) } else { Err((left, right)) }
        },
    )
    .collect()
}

/// Returns the known values in version order, from the accesses that satisfy `is_included`.
pub(super) fn list_checkpoints(
    accesses: &[Access],
    is_included: impl Fn(&Access) -> bool,
) -> Result<Vec<Checkpoint>, Violation> {
    let mut checkpoints = FxHashMap::default();
    for (access_index, access) in
        accesses.iter().enumerate().filter(|(_, access)| is_included(access))
    {
        let Some(position) = access.find_position() else { continue };
        for (version, value) in [
            (position / 2, access.summary.value_before),
            ((position + 1) / 2, access.summary.find_value_after()),
        ] {
            let Some(value) = value else { continue };
            let first =
                checkpoints.entry(version).or_insert(Checkpoint { version, value, access_index });
            if first.value != value {
                let parts = [accesses[first.access_index].part, access.part];
                let explanation = format!("version {version} has two values");
                return Err(Violation::from_lines(
                    access.part.get_key(),
                    ViolationKind::WrongResult,
                    &explanation,
                    parts,
                ));
            }
        }
    }
    Ok(checkpoints.into_values().sorted_unstable_by_key(|checkpoint| checkpoint.version).collect())
}

/// Assigns writes to ascending positions, earliest deadline first, which finds an assignment whenever one exists.
struct Scheduler {
    /// The `min_position`, `max_position` and index of each write that is not available yet, in descending order.
    waiting: Vec<(i64, i64, usize)>,
    available: BinaryHeap<Reverse<(i64, usize)>>,
}

impl Scheduler {
    fn new<'a>(accesses: &[Access<'a>], is_included: impl Fn(&Access<'a>) -> bool) -> Self {
        let writes = accesses
            .iter()
            .enumerate()
            .filter(|(_, access)| access.is_write() && is_included(access));
        let mut waiting = writes
            .map(|(index, write)| (write.min_position, write.max_position, index))
            .collect_vec();
        waiting.sort_unstable_by_key(|&write| Reverse(write));
        Self { waiting, available: BinaryHeap::new() }
    }

    /// Removes the most urgent write whose `min_position` is at most `position`. Returns its `max_position` and index.
    fn take_write(&mut self, position: i64) -> Option<(i64, usize)> {
        while let Some((_, max_position, index)) = self.waiting.pop_if(|write| write.0 <= position)
        {
            self.available.push(Reverse((max_position, index)));
        }
        self.available.pop().map(|write| write.0)
    }
}

/// Checks that every certain write can have a version of its own.
pub(super) fn check_lost_writes(accesses: &[Access]) -> Result<(), Violation> {
    let (mut scheduler, mut position) = (Scheduler::new(accesses, Access::is_certain), 1);
    loop {
        position = match (scheduler.take_write(position), scheduler.waiting.last()) {
            (Some((max_position, index)), _) if max_position < position => {
                let explanation = format!(
                    "more writes were applied than there are versions up to {}: this one or a concurrent one was lost",
                    (max_position + 1) / 2
                );
                return Err(
                    accesses[index].create_violation(ViolationKind::DuplicateVersion, &explanation)
                );
            }
            (Some(_), _) => position + 2,
            (None, Some(next)) => next.0,
            (None, None) => return Ok(()),
        };
    }
}

/// Returns the pairs of consecutive checkpoints between which the key was never absent, so that each version has a write.
fn list_dense_gaps(accesses: &[Access]) -> Result<Vec<(Checkpoint, Checkpoint)>, Violation> {
    let deletes = accesses.iter().filter(|access| {
        access.is_possible() && matches!(access.summary.effect, Effect::Set(None) | Effect::Other)
    });
    let deletes =
        Prefixes::new(deletes.map(|access| (access.min_position, access.max_position)), i64::max);
    // A delete that creates `last.version` leaves the version no room to rise.
    let is_dense = |(first, last): &(Checkpoint, Checkpoint)| {
        first.value.is_some() && deletes.fold_below(2 * last.version - 1) < Some(2 * first.version)
    };
    Ok(list_checkpoints(accesses, |_| true)?.into_iter().tuple_windows().filter(is_dense).collect())
}

/// Checks that every version of a dense gap can have a write of its own.
pub(super) fn check_unexplained_versions(accesses: &[Access]) -> Result<(), Violation> {
    let mut scheduler = Scheduler::new(accesses, Access::is_possible);
    for (first, last) in list_dense_gaps(accesses)? {
        for position in (2 * first.version + 1..2 * last.version).step_by(2) {
            if !std::iter::from_fn(|| scheduler.take_write(position))
                .any(|write| write.0 >= position)
            {
                let explanation = format!(
                    "the version rose from {} to {}, and too few writes explain it",
                    first.version, last.version
                );
                return Err(accesses[last.access_index]
                    .create_violation(ViolationKind::UnexplainedVersion, &explanation));
            }
        }
    }
    Ok(())
}

/// Where adjacent dense gaps have exactly as many candidate writes as versions, confines all of those writes to them.
pub(super) fn assign_needed_writes(accesses: &mut [Access]) -> Result<(), Violation> {
    let mut scheduler = Scheduler::new(accesses, Access::is_possible);
    let mut candidates = BinaryHeap::new();
    let mut versions = 0..0;
    for (first, last) in list_dense_gaps(accesses)? {
        let is_continued = first.version == versions.end && !candidates.is_empty();
        versions = if is_continued { versions.start } else { first.version }..last.version;
        candidates
            .extend(std::iter::from_fn(|| scheduler.take_write(2 * versions.end)).map(Reverse));
        while candidates.peek().is_some_and(|&Reverse((position, _))| position < 2 * versions.start)
        {
            candidates.pop();
        }
        if candidates.len() as i64 == versions.end - versions.start {
            for Reverse((_, index)) in candidates.drain() {
                let write = &mut accesses[index];
                (write.has_executed, write.summary.is_effect_certain) = (true, true);
                write.min_position = write.min_position.max(2 * versions.start + 1);
                write.max_position = write.max_position.min(2 * versions.end - 1);
            }
        }
    }
    Ok(())
}
