//! Selects the sources of each key, and reads the selected states.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use epochkv_consensus::{Epoch, EpochNumber, KeyInterval, RangeId};

use super::closing::{ClosedEpoch, close_epoch, count_instances};
use super::merge::SurveyedEpochs;
use super::remnant::History;
use super::survey::DirectoryContent;
use super::{DirectorySurvey, SalvageDescription, SalvagedRange};

#[derive(Debug)]
enum SourceKind {
    Epoch(Box<ClosedEpoch>),
    Remnant { index: usize },
}

/// A state of some keys in one directory.
#[derive(Debug)]
struct Source {
    kind: SourceKind,
    directory_index: usize,
    /// `None` without a log.
    epoch: Option<Epoch>,
    /// If the state does not show it, the highest number that its directory knows.
    epoch_number: EpochNumber,
    rank: Rank,
    intervals: Vec<KeyInterval>,
    /// The indexes of the selections that include it.
    selection_indexes: Vec<usize>,
}

/// Orders the sources of a key, with the most complete one last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// See [`super::remnant::History::may_repeat_writes`].
    is_exact: bool,
    epoch_number: EpochNumber,
    command_count: u64,
}

/// An interval, and the sources whose states are merged for it.
#[derive(Debug)]
struct Selection {
    keys: KeyInterval,
    /// In ascending rank.
    source_indexes: Vec<usize>,
}

/// The merges that wait for a further directory, by the index of their selection, each with its count of merged sources.
pub(super) type PendingMerges = BTreeMap<usize, (SalvagedRange, usize)>;

/// The sources of each key of a salvage.
#[derive(Debug)]
pub struct SalvagePlan {
    sources: Vec<Source>,
    selections: Vec<Selection>,
    epochs: SurveyedEpochs,
    missing_keys: Vec<KeyInterval>,
}

impl Source {
    fn from_remnant(surveys: &[DirectorySurvey], directory_index: usize, index: usize) -> Self {
        let survey = &surveys[directory_index];
        let SalvagedRange { description, history, .. } = &survey.remnants[index];
        let (epoch_number, command_count) = (description.epoch_number, description.command_count);
        Self {
            kind: SourceKind::Remnant { index },
            directory_index,
            epoch: history.logs.first().map(|log| log.get_epoch().clone()),
            epoch_number: (description.get_extent().epoch_number)
                .or_else(|| survey.find_latest_epoch_number(&description.intervals))
                .unwrap_or(EpochNumber(u64::MAX)),
            rank: Rank { is_exact: !history.may_repeat_writes, epoch_number, command_count },
            intervals: description.intervals.clone(),
            selection_indexes: Vec::new(),
        }
    }

    fn from_epoch(closed: ClosedEpoch) -> Self {
        let epoch = closed.log.get_epoch().clone();
        let (epoch_number, command_count) =
            match (&closed.defect, closed.closing.successors.first()) {
                (Some(_), _) => (epoch.number, count_instances(closed.closing.end)),
                (None, None) => (epoch.number, u64::MAX),
                // The successors have committed nothing, so only a complete state of them is better.
                (None, Some(successor)) => (successor.number, u64::MAX - 1),
            };
        Self {
            directory_index: closed.directory_index,
            kind: SourceKind::Epoch(Box::new(closed)),
            epoch_number: epoch.number,
            rank: Rank { is_exact: true, epoch_number, command_count },
            intervals: vec![epoch.interval.clone()],
            epoch: Some(epoch),
            selection_indexes: Vec::new(),
        }
    }

    fn find_closed_epoch(&self) -> Option<&ClosedEpoch> {
        match &self.kind {
            SourceKind::Epoch(closed) => Some(closed),
            SourceKind::Remnant { .. } => None,
        }
    }

    /// Returns the state before the unexecuted commands, from the `content` of its directory.
    fn read_range(
        &self,
        DirectoryContent { replayed, .. }: &DirectoryContent,
    ) -> Option<SalvagedRange> {
        match &self.kind {
            SourceKind::Remnant { index } => replayed.remnants.get(*index).cloned(),
            SourceKind::Epoch(closed) => {
                let replica = replayed.node.ranges.find(closed.log.get_epoch().range)?;
                let defect = closed.defect.clone().or(closed.unconfirmed_reason.clone());
                SalvagedRange::from_state(
                    &replica.data.durable.state,
                    vec![closed.log.clone()],
                    defect,
                )
            }
        }
    }
}

fn list_sources(surveys: &[DirectorySurvey], are_latest: bool) -> Vec<Source> {
    let mut sources = Vec::new();
    let mut epochs: BTreeMap<(RangeId, EpochNumber), Vec<_>> = BTreeMap::new();
    for (directory_index, survey) in surveys.iter().enumerate() {
        let indexes = 0..survey.remnants.len();
        sources.extend(indexes.map(|index| Source::from_remnant(surveys, directory_index, index)));
        for replica in &survey.replicas {
            let epoch = replica.log.get_epoch();
            epochs.entry((epoch.range, epoch.number)).or_default().push((directory_index, replica));
        }
    }
    let closed_epochs = epochs.values().map(|replicas| close_epoch(replicas, surveys, are_latest));
    sources.extend(closed_epochs.map(Source::from_epoch));
    // The sort is stable, so of equal ranks the last source names the defect.
    sources.sort_by_key(|source| source.rank);
    sources
}

/// Divides the key space at every bound of `sources`. Maps each part's start to the indexes of the sources that hold it.
fn index_holders(sources: &[Source]) -> BTreeMap<Bytes, Vec<usize>> {
    let bounds = iter_bounds(sources.iter().flat_map(|source| &source.intervals));
    let mut holders =
        BTreeMap::from_iter(bounds.chain([Bytes::new()]).map(|key| (key, Vec::new())));
    for (index, source) in sources.iter().enumerate() {
        for KeyInterval { start, end } in &source.intervals {
            let bounds = (Included(start), end.as_ref().map_or(Unbounded, Excluded));
            holders.range_mut::<Bytes, _>(bounds).for_each(|(_, indexes)| indexes.push(index));
        }
    }
    holders
}

fn iter_bounds<'a>(
    intervals: impl Iterator<Item = &'a KeyInterval>,
) -> impl Iterator<Item = Bytes> {
    intervals.flat_map(|keys| keys.end.iter().chain([&keys.start])).cloned()
}

/// Keeps those of the `indexes`, the holders of one interval in ascending rank, that can add to its state.
fn retain_contributors(indexes: &mut Vec<usize>, sources: &[Source]) {
    let Some(best_index) = indexes.pop() else { return };
    let best = &sources[best_index];
    let holders = || indexes.iter().map(|&index| &sources[index]).chain([best]);
    let intact = holders().filter(|source| source.find_closed_epoch().is_some());
    let intact_number = intact.map(|source| source.epoch_number).max();
    let latest_number =
        holders().filter(|source| source.rank.is_exact).map(|source| source.epoch_number).max();
    let is_complete = best.find_closed_epoch().is_some_and(|closed| closed.defect.is_none());
    indexes.retain(|&index| {
        let Source { epoch, epoch_number, rank, .. } = &sources[index];
        let may_diverge = match (epoch, &best.epoch) {
            // The quarantined holder of a closing that the others chose again has another epoch with the same number.
            (Some(own), Some(best)) => own.number == best.number && own != best,
            (Some(_), None) => false,
            // The salvaged file of an earlier release has executed commands that may not have committed.
            (None, _) => rank.command_count > 0 && Some(*epoch_number) < latest_number,
        };
        // An intact state includes all earlier epochs.
        !is_complete && rank.is_exact && !may_diverge && Some(*epoch_number) >= intact_number
    });
    indexes.push(best_index);
}

impl SalvagePlan {
    /// Plans the salvage of the directories of `surveys`, which belong to one cluster. With `are_latest`, none of them is
    /// an older copy.
    pub(super) fn new(surveys: &[DirectorySurvey], are_latest: bool) -> Self {
        let mut sources = list_sources(surveys, are_latest);
        let mut epochs = SurveyedEpochs::new(surveys);
        for ClosedEpoch { log, closing, .. } in sources.iter().filter_map(Source::find_closed_epoch)
        {
            if !closing.successors.is_empty() {
                epochs.add_closing(
                    log.get_epoch().range,
                    log.get_epoch().number,
                    closing.clone().into(),
                );
            }
        }
        let mut parts = Vec::from_iter(index_holders(&sources));
        parts.iter_mut().for_each(|(_, indexes)| retain_contributors(indexes, &sources));
        parts.dedup_by(|upper, lower| upper.1 == lower.1);
        let (mut selections, mut missing_keys) = (Vec::new(), Vec::new());
        let mut parts = parts.into_iter().peekable();
        while let Some((start, source_indexes)) = parts.next() {
            let keys = KeyInterval { start, end: parts.peek().map(|(end, _)| end.clone()) };
            source_indexes
                .iter()
                .for_each(|&index| sources[index].selection_indexes.push(selections.len()));
            match source_indexes.is_empty() {
                true => missing_keys.push(keys),
                false => selections.push(Selection { keys, source_indexes }),
            }
        }
        Self { sources, selections, epochs, missing_keys }
    }

    /// Returns the keys that no directory holds, in key order.
    pub fn get_missing_keys(&self) -> &[KeyInterval] {
        &self.missing_keys
    }

    fn iter_sources_in(&self, directory_index: usize) -> impl Iterator<Item = (usize, &Source)> {
        self.sources.iter().enumerate().filter(move |(_, source)| {
            source.directory_index == directory_index && !source.selection_indexes.is_empty()
        })
    }

    /// Returns whether any range comes from the directory at `directory_index`.
    pub(super) fn has_source_in(&self, directory_index: usize) -> bool {
        self.iter_sources_in(directory_index).next().is_some()
    }

    /// Adds the sources in the directory at `directory_index`, whose survey must be of the same `content`, to `pending`.
    /// Returns the ranges that this finishes, each with the index of the directory of its best source.
    pub(super) fn read_ranges(
        &self,
        directory_index: usize,
        content: &DirectoryContent,
        pending: &mut PendingMerges,
    ) -> Vec<(usize, SalvagedRange)> {
        let mut ranges = Vec::new();
        for (source_index, source) in self.iter_sources_in(directory_index) {
            let range = source.read_range(content).expect("equal readings have equal ranges");
            for (index, mut part) in self.compute_parts(source, &range) {
                let source_indexes = &self.selections[index].source_indexes;
                let (best_index, mut merged_count) = (source_indexes[source_indexes.len() - 1], 1);
                if let Some((mut earlier, earlier_count)) = pending.remove(&index) {
                    // The result keeps the range ID and the defect of the best source.
                    if source_index != best_index {
                        std::mem::swap(&mut part, &mut earlier);
                    }
                    part.merge_range(&earlier);
                    merged_count += earlier_count;
                }
                match merged_count == source_indexes.len() {
                    true => ranges.push((self.sources[best_index].directory_index, part)),
                    false => _ = pending.insert(index, (part, merged_count)),
                }
            }
        }
        ranges
    }

    /// Returns the state that `range`, which is that of `source`, contributes to each selection, with the selection's index.
    fn compute_parts(&self, source: &Source, range: &SalvagedRange) -> Vec<(usize, SalvagedRange)> {
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for &index in &source.selection_indexes {
            let source_indexes = &self.selections[index].source_indexes;
            let is_superseded = source_indexes
                .iter()
                .any(|&index| self.sources[index].epoch_number > source.epoch_number);
            groups.entry((source_indexes.len() > 1, is_superseded)).or_default().push(index);
        }
        let mut parts = Vec::new();
        for ((is_merged, is_superseded), indexes) in groups {
            let mut range = range.clone();
            match source.find_closed_epoch().filter(|_| !is_merged) {
                Some(closed) => range.execute_closing(closed.log.clone(), Some(&closed.closing)),
                None => self.epochs.execute_tail(&mut range, is_superseded),
            }
            let intervals = indexes.iter().map(|&index| &self.selections[index].keys);
            let mut bounds = BTreeSet::from_iter(iter_bounds(intervals));
            for bound in iter_bounds(source.epoch.iter().map(|epoch| &epoch.interval)) {
                bounds.remove(&bound);
            }
            let bounds = Vec::from_iter(bounds);
            let stores = if bounds.is_empty() {
                vec![range.store]
            } else {
                // The part checksum covers all keys of the store.
                range.store.discard_undo_log();
                range.store.split_at_keys(&bounds)
            };
            for index in indexes {
                let keys = &self.selections[index].keys;
                let store = stores[bounds.partition_point(|bound| *bound <= keys.start)].clone();
                let description = SalvageDescription {
                    intervals: vec![keys.clone()],
                    ..range.description.clone()
                };
                let history =
                    History { is_tentative: range.history.is_tentative, ..History::default() };
                parts.push((index, SalvagedRange { description, store, history }));
            }
        }
        parts
    }
}
