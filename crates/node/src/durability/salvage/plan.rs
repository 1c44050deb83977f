//! Selects the source of each key, and reads the selected states.

use std::collections::{BTreeMap, BTreeSet};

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

/// A source with the keys that a salvage takes from it.
#[derive(Debug)]
struct Selection {
    source: Source,
    /// Whether it is a remnant whose replay may have skipped writes.
    may_lack_writes: bool,
    intervals: Vec<KeyInterval>,
    /// The keys for which it supplies the writes that the selected remnant has skipped.
    fallback_intervals: Vec<KeyInterval>,
}

/// The ranges that are retained until every directory is read.
#[derive(Default)]
pub(super) struct PendingRanges {
    /// The selected remnants that may have skipped writes, each with the index of its directory.
    remnants: Vec<(usize, SalvagedRange)>,
    fallbacks: Vec<SalvagedRange>,
}

impl PendingRanges {
    /// Returns the remnants with the skipped writes that the fallbacks have.
    pub fn merge_fallbacks(mut self) -> Vec<(usize, SalvagedRange)> {
        // The plan selects at most one fallback for each key, so no insertion replaces another.
        let mut fallback_indexes = IntervalMap::default();
        for (index, fallback) in self.fallbacks.iter().enumerate() {
            for keys in &fallback.description.intervals {
                fallback_indexes.insert(keys, 0, index);
            }
        }
        for (_, remnant) in &mut self.remnants {
            let intervals = remnant.description.intervals.iter();
            let overlaps = intervals.flat_map(|keys| fallback_indexes.iter_overlapping(keys));
            for index in BTreeSet::from_iter(overlaps.map(|(_, &index)| index)) {
                remnant.copy_skipped_writes(&self.fallbacks[index]);
            }
        }
        self.remnants
    }
}

/// The source of each key of a salvage.
#[derive(Debug)]
pub struct SalvagePlan {
    sources: Vec<Selection>,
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
        let mut fallbacks = IntervalMap::default();
        let mut add_source = |source, may_lack_writes: bool, rank, intervals: &[KeyInterval]| {
            for keys in intervals {
                selected.insert(keys, rank, Some(sources.len()));
                if !may_lack_writes {
                    fallbacks.insert(keys, rank, sources.len());
                }
            }
            let (intervals, fallback_intervals) = Default::default();
            sources.push(Selection { source, may_lack_writes, intervals, fallback_intervals });
        };
        let mut epochs: BTreeMap<(RangeId, EpochNumber), Vec<_>> = BTreeMap::new();
        for (directory_index, survey) in surveys.iter().enumerate() {
            for (remnant_index, remnant) in survey.remnants.iter().enumerate() {
                let rank = compute_rank(remnant.epoch_number, remnant.command_count);
                let source = Source::Remnant { directory_index, remnant_index };
                add_source(source, remnant.horizon_s == 0, rank, &remnant.intervals);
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
            let keys = closed.log.get_epoch().interval.clone();
            add_source(Source::Epoch(Box::new(closed)), false, rank, &[keys]);
        }
        let mut missing_keys = Vec::new();
        for (keys, index) in selected.iter() {
            index
                .map_or(&mut missing_keys, |index| &mut sources[index].intervals)
                .push(keys.clone());
        }
        for (keys, &fallback_index) in fallbacks.iter() {
            let mut indexes = selected.iter_overlapping(keys).filter_map(|(_, index)| *index);
            if indexes.any(|index| sources[index].may_lack_writes) {
                sources[fallback_index].fallback_intervals.push(keys.clone());
            }
        }
        sources
            .retain(|source| !source.intervals.is_empty() || !source.fallback_intervals.is_empty());
        Self { sources, missing_keys }
    }

    /// Returns the keys that no directory holds, in key order.
    pub fn get_missing_keys(&self) -> &[KeyInterval] {
        &self.missing_keys
    }

    /// Returns whether any range comes from the directory at `directory_index`.
    pub(super) fn has_source_in(&self, directory_index: usize) -> bool {
        self.sources
            .iter()
            .any(|selection| selection.source.get_directory_index() == directory_index)
    }

    /// Returns the ranges that come from the directory at `directory_index`. Its survey must be of the same `content`.
    /// Those that take part in a merge are added to `pending` instead.
    pub(super) fn read_ranges(
        &self,
        directory_index: usize,
        DirectoryContent { replayed, .. }: &DirectoryContent,
        pending: &mut PendingRanges,
    ) -> Vec<SalvagedRange> {
        let is_selected =
            |selection: &&Selection| selection.source.get_directory_index() == directory_index;
        let read_range = |source: &Source, intervals: &[KeyInterval]| {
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
            range.description.intervals = intervals.to_vec();
            Some(range)
        };
        let has_fallbacks = self.sources.iter().any(|source| !source.fallback_intervals.is_empty());
        let mut ranges = Vec::new();
        for selection in self.sources.iter().filter(is_selected) {
            let read_intervals = |intervals: &[KeyInterval]| {
                (!intervals.is_empty()).then(|| {
                    read_range(&selection.source, intervals)
                        .expect("equal readings have equal ranges")
                })
            };
            pending.fallbacks.extend(read_intervals(&selection.fallback_intervals));
            match read_intervals(&selection.intervals) {
                Some(range) if selection.may_lack_writes && has_fallbacks => {
                    pending.remnants.push((directory_index, range))
                }
                range => ranges.extend(range),
            }
        }
        ranges
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::{Closing, Epoch, EpochLog, Member, NodeId, ProtocolKind};
    use epochkv_kv::{
        Command, CommandPosition, Condition, LostRecords, Operation, Store, encode_command,
    };

    use super::*;
    use crate::state_machine::{Contents, StateMachine};

    const KEYS: [&str; 5] = ["a", "b", "c", "d", "e"];

    /// Returns a range of epoch 2 with `intervals`, whose `store` has replayed a put of each of `KEYS` in epoch 1.
    fn create_range(mut store: Store, intervals: &[(&'static str, &'static str)]) -> SalvagedRange {
        for (index, key) in (1..).zip(KEYS) {
            let (value, condition) = ("1".into(), Condition::Always);
            let operation = Operation::Put { value, condition, returns_previous: false };
            let command = Command { key: key.into(), request_id: "id".into(), operation };
            let mut payload = Vec::new();
            encode_command(&command, &mut payload);
            store.set_replay_position(CommandPosition { epoch_number: 1, lane: 0, index });
            store.apply_at(&payload, 0, None).unwrap();
        }
        let members = [Member { node: NodeId(1), boot: None }].into();
        let mut epoch =
            Epoch::create_initial(RangeId(1), members, ProtocolKind::MultiPaxos { leader: 0 });
        epoch.number = EpochNumber(2);
        let log = EpochLog::new(epoch, 0);
        let closing = Closing::from_all_instances(&log, &[]);
        let state = StateMachine { contents: Contents::Keys(store), horizon_s: 0 };
        let mut range = SalvagedRange::from_closing(&state, log, &closing, None).unwrap();
        range.description.intervals = (intervals.iter())
            .map(|&(start, end)| KeyInterval { start: start.into(), end: Some(end.into()) })
            .collect();
        range
    }

    /// The key `c` is outside the remnant's intervals, so only a merge with the disjoint fallback copies it.
    #[test]
    fn remnant_is_merged_only_with_overlapping_fallbacks() {
        let (mut store, mut lost) = (Store::new(0), LostRecords::default());
        lost.add_lost_chunk();
        store.set_lost_records(lost);
        let remnant = create_range(store, &[("a", "c"), ("d", "f")]);
        assert_eq!(remnant.store.get_skipped_write_count(), 5);
        let intervals: [&[_]; 4] =
            [&[("d", "e")], &[("", "b"), ("e", "z")], &[("b", "c")], &[("c", "d")]];
        let fallbacks = intervals.map(|intervals| create_range(Store::new(0), intervals)).into();
        let merged = PendingRanges { remnants: vec![(0, remnant)], fallbacks }.merge_fallbacks();
        let is_copied = KEYS.map(|key| merged[0].1.store.get(key.as_bytes()).value.is_some());
        assert_eq!(is_copied, [true, true, false, true, true]);
    }
}
