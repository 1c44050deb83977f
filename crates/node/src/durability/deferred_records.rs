//! Collects the consensus records of a replay by range, and applies them to different replicas in parallel.

use std::collections::BTreeMap;

use epochkv_consensus::{EpochLog, LogPosition, RangeId, Record};
use epochkv_kv::{ACCESS_GROUP_SIZE, Access, DiscardingSink, prefetch_accesses};

use super::parallel::map_in_parallel;
use crate::range::{Range, RangeTable};
use crate::state_machine::find_command;

/// Fewer records are not worth a thread, or a walk over all replicas.
const MIN_RECORDS_PER_THREAD: usize = 2_048;

/// A record with its log position.
type PositionedRecord = (LogPosition, Record);

/// The records that were read and not applied. Each belongs to the current epoch of an existing replica.
#[derive(Default)]
pub(super) struct DeferredRecords(BTreeMap<RangeId, Vec<PositionedRecord>>);

impl DeferredRecords {
    pub fn push_record(&mut self, id: RangeId, position: LogPosition, record: Record) {
        self.0.entry(id).or_default().push((position, record));
    }

    /// Applies the records of range `id`. Returns the position of the first that cannot follow its replica's log.
    pub fn apply_to_range(&mut self, id: RangeId, ranges: &mut RangeTable) -> Option<LogPosition> {
        let records = self.0.remove(&id)?;
        apply_records(ranges.find_mut(id).expect("a deferred record has a replica"), records)
    }

    /// Like [`Self::apply_to_range`], for all ranges.
    pub fn apply_to_all(
        &mut self,
        ranges: &mut RangeTable,
        max_thread_count: usize,
    ) -> BTreeMap<RangeId, LogPosition> {
        let thread_count = self.0.values().map(Vec::len).sum::<usize>() / MIN_RECORDS_PER_THREAD;
        if thread_count <= 1 {
            let ids: Vec<_> = self.0.keys().copied().collect();
            let apply = |id| Some((id, self.apply_to_range(id, ranges)?));
            return ids.into_iter().filter_map(apply).collect();
        }
        let mut work: Vec<_> = (ranges.iter_mut())
            .filter_map(|range| Some((self.0.remove(&range.data.id)?, range)))
            .collect();
        assert!(self.0.is_empty(), "ranges {:?} have records and no replica", self.0.keys());
        work.sort_by_key(|(records, _)| std::cmp::Reverse(records.len()));
        let rejections =
            map_in_parallel(work, thread_count.min(max_thread_count), |(records, range)| {
                Some((range.data.id, apply_records(range, records)?))
            });
        rejections.into_iter().flatten().collect()
    }
}

/// Applies `records` up to the first that cannot follow the log of `range`, and returns the position of that one.
fn apply_records(range: &mut Range, records: Vec<PositionedRecord>) -> Option<LogPosition> {
    let mut records = records.into_iter();
    while records.len() > 0 {
        let group_size = records.len().min(2 * ACCESS_GROUP_SIZE);
        prefetch_commands(range, &records.as_slice()[..group_size]);
        for (position, record) in records.by_ref().take(group_size) {
            if !is_applicable(range.replica.get_log(), &record) {
                return Some(position);
            }
            range.replay_record(record, &mut DiscardingSink);
        }
    }
    None
}

/// Prefetches the keys of the commands that `records` append. Their executions follow a few records later.
fn prefetch_commands(range: &Range, records: &[PositionedRecord]) {
    let Some(store) = range.data.durable.state.find_store() else { return };
    prefetch_accesses(records.iter().filter_map(|(_, record)| match record {
        Record::Append(_, entry) => Some((store, Access::Apply(find_command(&entry.instance)?))),
        _ => None,
    }));
}

/// Returns whether `record` can follow the content of `log`.
fn is_applicable(log: &EpochLog, record: &Record) -> bool {
    match record {
        Record::Append(id, _) => log.is_next(*id) || log.get_end().covers(*id),
        Record::Decide(id, _) => log.find_entry(*id).is_some(),
        Record::Execute(id) => log.find_entry(*id).is_some_and(|entry| !entry.is_executed),
        Record::Collect { prefix, .. } => {
            log.get_executed().covers_all(prefix) && prefix.covers_all(&log.get_header().collected)
        }
        Record::Promise(_) | Record::Accept(..) => true,
    }
}
