//! Selects the source of each key, and reads the selected states.

use std::collections::BTreeMap;

use epochkv_consensus::{EpochNumber, KeyInterval, RangeId};
use epochkv_control::IntervalMap;

use super::closing::{ClosedEpoch, close_epoch, count_instances};
use super::survey::DirectoryContent;
use super::{DirectorySurvey, SalvagedRange};

#[derive(Debug)]
enum Source {
    Epoch(Box<ClosedEpoch>),
    Remnant { directory_index: usize, remnant_index: usize },
}

impl Source {
    fn get_directory_index(&self) -> usize {
        match self {
            Self::Epoch(epoch) => epoch.directory_index,
            Self::Remnant { directory_index, .. } => *directory_index,
        }
    }
}

/// The source of each key of a salvage.
#[derive(Debug)]
pub struct SalvagePlan {
    /// Each selected source with its keys.
    sources: Vec<(Source, Vec<KeyInterval>)>,
    missing_keys: Vec<KeyInterval>,
}

const COMMAND_COUNT_BITS: u32 = 36;
const MAX_COMMAND_COUNT: u64 = (1 << COMMAND_COUNT_BITS) - 1;

/// Returns a number above 0 that is higher for a later state of a key.
fn compute_rank(epoch_number: EpochNumber, command_count: u64) -> u64 {
    (epoch_number.0 + 1) << COMMAND_COUNT_BITS | command_count.min(MAX_COMMAND_COUNT)
}

impl SalvagePlan {
    /// Plans the salvage of the directories of `surveys`, which belong to one cluster.
    pub(super) fn new(surveys: &[DirectorySurvey]) -> Self {
        let (mut sources, mut selected) = (Vec::new(), IntervalMap::default());
        selected.insert(&KeyInterval::default(), 0, None);
        let mut epochs: BTreeMap<(RangeId, EpochNumber), Vec<_>> = BTreeMap::new();
        for (directory_index, survey) in surveys.iter().enumerate() {
            for (remnant_index, remnant) in survey.remnants.iter().enumerate() {
                let rank = compute_rank(remnant.epoch_number, remnant.command_count);
                remnant
                    .intervals
                    .iter()
                    .for_each(|keys| selected.insert(keys, rank, Some(sources.len())));
                sources.push((Source::Remnant { directory_index, remnant_index }, Vec::new()));
            }
            for replica in &survey.replicas {
                let epoch = replica.log.get_epoch();
                let replicas = epochs.entry((epoch.range, epoch.number)).or_default();
                replicas.push((directory_index, replica));
            }
        }
        for ((_, number), replicas) in epochs {
            let closed = close_epoch(&replicas, surveys);
            let rank = match (&closed.defect, closed.closing.successors.first()) {
                (Some(_), _) => compute_rank(number, count_instances(closed.closing.end)),
                (None, None) => compute_rank(number, MAX_COMMAND_COUNT),
                // The successors have committed nothing, so only a complete state of them is better.
                (None, Some(successor)) => compute_rank(successor.number, MAX_COMMAND_COUNT - 1),
            };
            let keys = &closed.log.get_epoch().interval;
            selected.insert(keys, rank, Some(sources.len()));
            sources.push((Source::Epoch(Box::new(closed)), Vec::new()));
        }
        let mut missing_keys = Vec::new();
        for (keys, index) in selected.iter() {
            index.map_or(&mut missing_keys, |index| &mut sources[index].1).push(keys.clone());
        }
        sources.retain(|(_, intervals)| !intervals.is_empty());
        Self { sources, missing_keys }
    }

    /// Returns the keys that no directory holds, in key order.
    pub fn get_missing_keys(&self) -> &[KeyInterval] {
        &self.missing_keys
    }

    /// Returns whether any range comes from the directory at `directory_index`.
    pub(super) fn has_source_in(&self, directory_index: usize) -> bool {
        self.sources.iter().any(|(source, _)| source.get_directory_index() == directory_index)
    }

    /// Returns the ranges that come from the directory at `directory_index`. Its survey must be of the same `content`.
    pub(super) fn read_ranges(
        &self,
        directory_index: usize,
        DirectoryContent { replayed, .. }: &DirectoryContent,
    ) -> Vec<SalvagedRange> {
        let is_selected =
            |(source, _): &&(Source, _)| source.get_directory_index() == directory_index;
        let read_range = |(source, intervals): &(Source, Vec<KeyInterval>)| {
            let mut range = match source {
                Source::Remnant { remnant_index, .. } => {
                    replayed.remnants.get(*remnant_index).cloned()
                }
                Source::Epoch(closed) => {
                    let range = replayed.node.ranges.find(closed.log.get_epoch().range)?;
                    let (log, defect) = (closed.log.clone(), closed.defect.clone());
                    SalvagedRange::from_closing(
                        &range.data.durable.state,
                        log,
                        &closed.closing,
                        defect,
                    )
                }
            }?;
            range.description.intervals = intervals.clone();
            Some(range)
        };
        let ranges = self.sources.iter().filter(is_selected).map(read_range);
        ranges.map(|range| range.expect("equal readings have equal ranges")).collect()
    }
}
