//! Salvages copies of the data directories during the faults, as if all nodes had stopped at that moment.
//!
//! Every range that the salvage calls complete must have the writes that were acknowledged until then. Without a lost
//! disk, all directories together must give only complete ranges. Both also hold if one read fails or returns a wrong bit, and the
//! first if a sector becomes unreadable during the salvage, unless that leaves a range with a majority only through an older copy.
//! A range may need `--latest-directories` with all directories only to decide between two conflicting writes, and the salvage must say so.
//! An incomplete range may be merged from several states, and must still show one history per key.

use std::collections::BTreeSet;

use epochkv_consensus::{KeyInterval, KeySet, RangeId};
use epochkv_kv::{BackupItem, ResolvedQueues, RestoredRecord, SalvagedQueues, Store, WriteStatus};
use epochkv_node::{SalvagedRange, salvage_directories};
use epochkv_storage::{MemoryFileSystem, ReadFault};

use crate::batches::Batches;
use crate::random::Random;
use crate::simulation::Simulation;
use crate::{Failure, FailureKind, FaultKind};

/// The probability of a salvage at each observation of the cluster.
const SALVAGE_PROBABILITY: f64 = 0.02;
/// The probability that one read of a salvage is faulty.
const READ_FAULT_PROBABILITY: f64 = 0.5;
/// The part of a defect that only `--latest-directories` removes, even with all directories.
const UNDECIDED_CONFLICT: &str = "conflicting writes committed; pass --latest-directories";

/// Checks that each applied write to `keys` in `store` has a version of its own, which its key has reached.
fn check_single_history(
    batches: &Batches,
    keys: &KeyInterval,
    store: &Store,
) -> Result<(), String> {
    let mut versions = BTreeSet::new();
    for BackupItem { key, record } in
        store.iter_backup_items().filter(|item| keys.contains(&item.key))
    {
        if let RestoredRecord::Request { request_id, result, .. } = &record
            && !batches.is_read_step(request_id)
            && result.status == WriteStatus::Applied
            // A part can be applied without a change.
            && !result.is_part_result()
            && (result.version > store.get(&key).version
                || !versions.insert((key.clone(), result.version)))
        {
            return Err(format!(
                "key {key:?} has {:?}, which lacks the write of {record:?}",
                store.get(&key)
            ));
        }
    }
    Ok(())
}

impl Simulation {
    /// Sometimes salvages all directories, or a random part of them. It takes nothing from the run's random numbers.
    pub(crate) fn draw_salvage(&mut self) -> Result<(), Failure> {
        let mut random = Random::new(self.scenario.seed ^ self.get_time_us().rotate_left(32));
        if !random.draw_bool(SALVAGE_PROBABILITY) {
            return Ok(());
        }
        let mut indexes = self.list_machines(|_| true);
        // An undetected rollback in a bare majority of the directories is beyond what a salvage can know.
        if !self.faults.has_untrusted_disks && random.draw_bool(0.5) {
            indexes.retain(|_| random.draw_bool(0.7));
        }
        self.check_salvage(&indexes)
    }

    /// Salvages the directories of the machines at `indexes`, and sometimes again with one faulty read.
    pub(crate) fn check_salvage(&mut self, indexes: &[usize]) -> Result<(), Failure> {
        let copy_directory = |&index: &usize| self.machines[index].disk.data.create_deep_copy();
        let copy_directories = || Vec::from_iter(indexes.iter().map(copy_directory));
        // An operator who restores two holders cannot state that no directory is an older copy.
        let are_latest = !self.scenario.faults.contains(&FaultKind::HolderRollbacks);
        if !are_latest && !self.has_lost_data() {
            self.salvage_copies(indexes, &copy_directories(), true, None)?;
        }
        let directories = copy_directories();
        let ranges = self.salvage_copies(indexes, &directories, are_latest, None)?;
        for SalvagedRange { description, .. } in ranges {
            let is_complete = description.defect.is_none();
            let name = if is_complete { "sim_salvage_complete" } else { "sim_salvage_incomplete" };
            self.counters.add_count(name, 1);
        }
        let mut random = Random::new(!self.scenario.seed ^ self.get_time_us().rotate_left(32));
        let read_counts = (indexes.iter().zip(&directories))
            .map(|(index, data)| (index, data, data.get_read_count()));
        let candidates = Vec::from_iter(read_counts.filter(|&(.., read_count)| read_count > 0));
        if let Some((faulty_index, data, read_count)) = random.find_item(&candidates)
            && random.draw_bool(READ_FAULT_PROBABILITY)
        {
            let wrong_bit = ReadFault::WrongBit(random.draw_bits());
            let fault = random.choose_item(&[ReadFault::Error, wrong_bit]);
            data.inject_read_fault(random.draw_uniform(0..=read_count - 1), fault);
            self.salvage_copies(indexes, &directories, are_latest, None)?;
            data.inject_read_fault(random.draw_uniform(0..=read_count - 1), ReadFault::BadSector);
            self.salvage_copies(indexes, &directories, are_latest, Some(*faulty_index))?;
            self.counters.add_count("sim_salvage_read_fault", 1);
        }
        Ok(())
    }

    fn has_lost_data(&self) -> bool {
        self.machines.iter().any(|machine| machine.last_damage.is_some())
    }

    /// Salvages `directories`, the copies of those of the machines at `indexes`, and checks the result.
    fn salvage_copies(
        &self,
        indexes: &[usize],
        directories: &[MemoryFileSystem],
        are_latest: bool,
        bad_sector_index: Option<usize>,
    ) -> Result<Vec<SalvagedRange>, Failure> {
        let ranges = salvage_directories(directories, are_latest).map_err(|error| {
            self.create_failure(FailureKind::NodeError, format!("cannot salvage: {error}"))
        })?;
        let has_bad_sector = bad_sector_index.is_some();
        // A salvage cannot detect an older copy, so it needs a majority besides that and the directory with the bad sector.
        let readable = Vec::from_iter(
            indexes.iter().copied().filter(|&index| Some(index) != bad_sector_index),
        );
        let is_exempt = |range| {
            let epoch = self.monitor.find_epoch(range);
            has_bad_sector && epoch.is_some_and(|epoch| self.needs_older_copy(epoch, &readable))
        };
        let is_whole =
            indexes.len() == self.machines.len() && !self.has_lost_data() && !has_bad_sector;
        self.check_salvaged_ranges(&ranges, is_whole, are_latest, is_exempt).map_err(
            |message| {
                let message = format!("the salvage of the machines {indexes:?}: {message}");
                self.create_failure(FailureKind::History, message)
            },
        )?;
        Ok(ranges)
    }

    fn check_salvaged_ranges(
        &self,
        ranges: &[SalvagedRange],
        is_whole: bool,
        are_latest: bool,
        is_exempt: impl Fn(RangeId) -> bool,
    ) -> Result<(), String> {
        let (mut queues, mut complete_keys) = (SalvagedQueues::default(), KeySet::default());
        let mut intervals = Vec::new();
        for SalvagedRange { description, store, .. } in ranges {
            match &description.defect {
                Some(defect)
                    if is_whole && (are_latest || !defect.contains(UNDECIDED_CONFLICT)) =>
                {
                    return Err(format!("it is incomplete: {defect}"));
                }
                Some(_) => {
                    check_single_history(&self.clients.batches, &description.intervals[0], store)?
                }
                None if is_exempt(description.range) => {}
                None => {
                    complete_keys = complete_keys
                        .compute_union(&description.intervals.iter().cloned().collect())
                }
            }
            description.intervals.iter().for_each(|keys| queues.add_store(store, keys));
            intervals.extend(&description.intervals);
        }
        let incomplete_keys =
            KeySet::from(&KeyInterval::default()).compute_difference(&complete_keys);
        // The directories are from one moment, so the ambiguous keys must be exact too.
        let ResolvedQueues { effects, dependent_keys, has_partial_transaction, .. } =
            queues.resolve_queues(&incomplete_keys);
        if has_partial_transaction && incomplete_keys.is_empty() {
            return Err(
                "every range is complete, and the checksum shows a partial transaction".into()
            );
        }
        if incomplete_keys.is_empty() && !dependent_keys.is_empty() {
            return Err(format!("every range is complete, and {dependent_keys:?} are dependent"));
        }
        let dependent_keys = dependent_keys.iter().map(|key| KeyInterval::from_key(key)).collect();
        let (exact_keys, mut items) =
            (complete_keys.compute_difference(&dependent_keys), Vec::new());
        for SalvagedRange { description, store, .. } in ranges {
            let keys =
                exact_keys.compute_intersection(&description.intervals.iter().cloned().collect());
            let mut store = store.clone();
            description.intervals.iter().for_each(|keys| store.apply_queue_effects(&effects, keys));
            self.backups.check_request_records(description.range, &keys, &store, u64::MAX)?;
            items.extend(store.iter_backup_items().filter(|item| keys.contains(&item.key)));
        }
        self.backups.check_whole_transactions(&items, &exact_keys)?;
        let mut keys = self.clients.workload.keys.iter();
        match keys.find(|key| !intervals.iter().any(|interval| interval.contains(key))) {
            Some(key) if is_whole => Err(format!("no range has {key:?}")),
            _ => Ok(()),
        }
    }
}
