//! The commits and closings that a directory records, also for replicas whose state it has lost.
//!
//! Such a replica cannot contribute its commands to a salvage. Its records still prove that a majority of intact
//! directories without those commits includes an older copy.

use std::collections::BTreeMap;

use epochkv_consensus::{
    Closing, Entry, Epoch, EpochLog, EpochNumber, Frontier, InstanceId, RangeId, Record, Status,
};

#[derive(Clone, Copy, Debug, Default)]
struct EpochCommits {
    /// The highest committed index of each lane.
    last_indexes: Frontier,
    is_closed: bool,
}

/// What the records of one directory prove about each epoch.
#[derive(Debug, Default)]
pub(crate) struct LoggedCommits(BTreeMap<(RangeId, EpochNumber), EpochCommits>);

fn is_committed(entry: &Entry) -> bool {
    entry.is_executed || matches!(entry.status, Status::Committed(_))
}

impl LoggedCommits {
    /// Adds the commits that `record`, of epoch `number` of `range`, shows.
    pub fn add_record(&mut self, range: RangeId, number: EpochNumber, record: &Record) {
        let mut committed = Frontier::default();
        match record {
            Record::Append(id, entry) if is_committed(entry) => committed[id.lane] = id.index,
            Record::Decide(id, Status::Committed(_)) | Record::Execute(id) => {
                committed[id.lane] = id.index
            }
            Record::Collect { prefix, .. } => committed = *prefix,
            _ => return,
        }
        self.add_commits(range, number, committed);
    }

    /// Adds the commits that `log` shows.
    pub fn add_log(&mut self, log: &EpochLog) {
        let mut committed = log.get_header().collected;
        for (id, _) in log.iter_entries().filter(|(_, entry)| is_committed(entry)) {
            committed[id.lane] = committed[id.lane].max(id.index);
        }
        self.add_commits(log.get_epoch().range, log.get_epoch().number, committed);
    }

    /// Notes that a closing of epoch `number` of `range` was chosen.
    pub fn add_closing(&mut self, range: RangeId, number: EpochNumber) {
        self.0.entry((range, number)).or_default().is_closed = true;
    }

    /// Adds everything that `other` shows.
    pub fn add_all(&mut self, other: Self) {
        for ((range, number), EpochCommits { last_indexes, is_closed }) in other.0 {
            self.add_commits(range, number, last_indexes);
            if is_closed {
                self.add_closing(range, number);
            }
        }
    }

    fn add_commits(&mut self, range: RangeId, number: EpochNumber, committed: Frontier) {
        let last_indexes = &mut self.0.entry((range, number)).or_default().last_indexes;
        *last_indexes = last_indexes.join(committed);
    }

    /// Returns whether the range has advanced beyond `closing`, which a salvage has selected for `epoch`. A closing without
    /// successors is one that no reporting member has accepted.
    pub fn is_beyond_closing(&self, epoch: &Epoch, closing: &Closing) -> bool {
        let own = self.0.get(&(epoch.range, epoch.number)).copied().unwrap_or_default();
        let lacks_commit = epoch.get_all_members().iter().any(|lane| {
            let index = own.last_indexes[lane];
            index > 0 && !closing.contains(InstanceId { lane, index })
        });
        let successor_ranges = closing.successors.iter().map(|successor| successor.range);
        let has_later_commit = successor_ranges.chain([epoch.range]).any(|range| {
            let mut epochs = self.0.range((range, epoch.number)..=(range, EpochNumber(u64::MAX)));
            epochs.any(|(&(_, number), commits)| {
                number > epoch.number && commits.last_indexes != Frontier::default()
            })
        });
        lacks_commit || has_later_commit || (own.is_closed && closing.successors.is_empty())
    }
}
