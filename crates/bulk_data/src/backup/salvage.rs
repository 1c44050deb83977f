//! Writes a backup from the data directories of stopped nodes, without a cluster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use epochkv_api::{ClusterVersion, KeyInterval, KeySet};
use epochkv_client::get_unix_ms;
use epochkv_kv::{
    BackupItem, MeasuredEnds, RemovedIdSet, ResolvedQueues, Rollback, SalvagedQueues, merge_items,
};
use epochkv_node::{DirectorySurvey, SalvageDescription, SalvageStep, SalvagedRange, run_salvage};
use epochkv_storage::OsFileSystem;

use super::BackupSummary;
use super::manifest::{Manifest, RangeEntry};
use super::output_directory::DirectoryClaim;
use super::queue_effects::distribute_effects;
use super::range_file::{RangeWriter, read_items, remove_file};
use super::salvage_sources::{SalvagedCluster, identify_cluster};
use crate::{Error, ProgressReporter, Result};

/// The count of records that are encoded in one piece.
const WRITE_ITEM_COUNT: usize = 1024;

const UNFINISHED_RESTORE_DEFECT: &str = "a restore had not finished in this range";
const PARTIAL_TRANSACTION_DEFECT: &str = "a transaction is applied on only some of its keys, as in directories from different moments, like snapshots of running nodes";
const ROLLBACK_DEFECT: &str = "a range lacks transactions that another one has applied, as in directories from different moments";
const UNCHECKED_TRANSACTIONS_DEFECT: &str = "below cluster version 6, directories from different moments can hold parts of transactions unnoticed; pass --latest-directories if none is an older copy";

/// What the operator states about the data directories.
#[derive(Clone, Debug, Default)]
pub struct SalvageOptions {
    /// None of them is an older copy.
    pub are_latest: bool,
    /// The `cluster_name` before a rename, and that of the directories that store none. A directory with any further name is
    /// that of a copy.
    pub former_cluster_name: Option<String>,
    /// Reverts the keys of partial transactions, so that every transaction in the backup is whole. It is off by default, because
    /// those keys lose all their later acknowledged writes, also in intact ranges. Turn it on if an invariant across keys matters
    /// more than those writes, as for disk snapshots that are seconds apart. See `journal/salvage-rollback.md`.
    pub rolls_back_partial_transactions: bool,
}

/// Where the keys of one interval of a salvaged backup come from.
#[derive(Clone, Debug)]
pub struct SalvagedInterval {
    /// The keys.
    pub keys: KeyInterval,
    /// The data directory with the latest state. Others may have added commands, keys and request records.
    pub data_directory: PathBuf,
    /// The result.
    pub description: SalvageDescription,
}

/// The content of a salvaged backup.
#[derive(Clone, Debug)]
pub struct SalvageReport {
    /// The backup's totals. Its cluster ID is 0 if no directory has it.
    pub backup: BackupSummary,
    /// The source of each interval, in key order.
    pub intervals: Vec<SalvagedInterval>,
    /// The keys that no directory holds, in key order.
    pub missing_keys: Vec<KeyInterval>,
    /// The other keys that share unsettled transactions with incomplete or missing ones, or depend on such a key.
    pub dependent_keys: BTreeSet<Bytes>,
    /// The other keys whose results are exact only if the directories are from one moment. Empty with [`SalvageOptions::are_latest`].
    pub ambiguous_keys: BTreeSet<Bytes>,
    /// `None` unless a rollback has made all transactions whole. These keys then lack their latest writes in the directories.
    pub reverted_keys: Option<BTreeSet<Bytes>>,
    /// The backup has a partial transaction on unknown keys, so every key is incomplete.
    pub has_partial_transaction: bool,
    /// Each damage that was found, with its data directory.
    pub damages: Vec<(PathBuf, String)>,
}

impl SalvageReport {
    /// Returns whether the backup has every acknowledged write.
    pub fn is_complete(&self) -> bool {
        self.has_all_ranges() && self.ambiguous_keys.is_empty()
    }

    /// Returns whether no interval is missing or incomplete.
    pub fn has_all_ranges(&self) -> bool {
        self.missing_keys.is_empty()
            && self.intervals.iter().all(|interval| interval.description.defect.is_none())
    }
}

fn create_directory_error(path: &Path, error: impl ToString) -> Error {
    Error::InvalidBackup { path: path.into(), message: error.to_string() }
}

/// Opens the directory at `path`. No node can start on it until the result is dropped.
fn open_directory(path: &Path) -> Result<OsFileSystem> {
    OsFileSystem::open_read_only(path).map_err(|error| match error {
        epochkv_storage::StorageError::Locked(_) => {
            Error::Precondition(format!("{error}; stop its node, or use `backup`"))
        }
        error => create_directory_error(path, error),
    })
}

fn list_damages(paths: &[PathBuf], surveys: &[DirectorySurvey]) -> Vec<(PathBuf, String)> {
    let directories = paths.iter().zip(surveys);
    directories
        .flat_map(|(path, survey)| survey.damages.iter().map(|text| (path.clone(), text.clone())))
        .collect()
}

/// The result of both passes over the data directories.
struct SalvagedFiles {
    cluster: SalvagedCluster,
    damages: Vec<(PathBuf, String)>,
    missing_keys: Vec<KeyInterval>,
    /// The range files, which lack the effects of the `queues`.
    entries: Vec<RangeEntry>,
    /// One for each of the `entries`, in key order.
    intervals: Vec<SalvagedInterval>,
    queues: SalvagedQueues,
    lacks_part_checksum: bool,
    has_transactions: bool,
}

/// Writes the ranges of `directories`, which are at the paths `data_directories`, to `output_directory`.
fn write_range_files(
    (data_directories, directories): (&[PathBuf], &[OsFileSystem]),
    options: &SalvageOptions,
    keeps_undo_logs: bool,
    output_directory: &Path,
    progress: &dyn ProgressReporter,
) -> Result<SalvagedFiles> {
    let directory_count = directories.len() as u64;
    let (mut cluster, mut damages, mut missing_keys) =
        (SalvagedCluster::default(), Vec::new(), Vec::new());
    let (mut lacks_part_checksum, mut has_transactions) = (false, false);
    let (mut files, mut queues) = (Vec::new(), SalvagedQueues::default());
    let convert_error =
        |index: usize, error| create_directory_error(&data_directories[index], error);
    run_salvage(directories, options.are_latest, keeps_undo_logs, convert_error, |step| {
        match step {
            SalvageStep::Surveyed(count) => {
                progress.report_progress("reading directories", count as u64, directory_count);
            }
            SalvageStep::Planned(surveys, plan) => {
                files.drain(..).try_for_each(|(entry, _)| remove_file(output_directory, &entry))?;
                queues = SalvagedQueues::default();
                // Any one directory may be that of a suspended machine, whose measurements end early.
                surveys
                    .iter()
                    .for_each(|survey| queues.measured_ends.insert_ends(&survey.measured_ends));
                cluster = identify_cluster(
                    data_directories,
                    surveys,
                    options.former_cluster_name.as_deref(),
                )?;
                let mut versions = surveys.iter().filter_map(DirectorySurvey::find_cluster_version);
                lacks_part_checksum = versions.any(|version| version < ClusterVersion::V6);
                damages = list_damages(data_directories, surveys);
                missing_keys = plan.get_missing_keys().to_vec();
            }
            SalvageStep::Read(index, ranges) => {
                for (source_index, mut range) in ranges {
                    has_transactions |= range.store.get_transaction_progress().drained_count > 0;
                    if range.store.is_expiry_paused() {
                        range.description.defect.get_or_insert(UNFINISHED_RESTORE_DEFECT.into());
                    }
                    for keys in &range.description.intervals {
                        queues.add_store(&range.store, keys);
                        let file_number = files.len() as u64 + 1;
                        let entry = write_range_file(
                            &range,
                            keys,
                            &queues.measured_ends,
                            output_directory,
                            file_number,
                        )?;
                        let interval = SalvagedInterval {
                            keys: keys.clone(),
                            data_directory: data_directories[source_index].clone(),
                            description: range.description.clone(),
                        };
                        files.push((entry, interval));
                    }
                }
                let action = "writing the ranges of directories";
                progress.report_progress(action, index as u64 + 1, directory_count);
            }
        }
        Ok(())
    })?;
    if files.is_empty() {
        let causes: String = damages.iter().map(|(_, text)| format!("; {text}")).collect();
        return Err(Error::Precondition(format!(
            "the data directories hold no readable key range{causes}"
        )));
    }
    files.sort_by(|(_, left), (_, right)| left.keys.start.cmp(&right.keys.start));
    let (entries, intervals) = files.into_iter().unzip();
    Ok(SalvagedFiles {
        cluster,
        damages,
        missing_keys,
        entries,
        intervals,
        queues,
        lacks_part_checksum,
        has_transactions,
    })
}

impl SalvagedFiles {
    /// Evaluates the queues. If transactions may be partial on any key, the result has that defect, and every key is incomplete.
    fn resolve_queues(
        &mut self,
        may_mix_moments: bool,
    ) -> (ResolvedQueues, KeySet, Option<&'static str>) {
        let defective =
            self.intervals.iter().filter(|interval| interval.description.defect.is_some());
        let incomplete_keys = KeySet::from_iter(
            defective.map(|interval| &interval.keys).chain(&self.missing_keys).cloned(),
        );
        let mut resolved = std::mem::take(&mut self.queues).resolve_queues(&incomplete_keys);
        // One range has no two moments.
        let may_mix_moments = may_mix_moments && self.intervals.len() > 1;
        if !may_mix_moments {
            resolved.ambiguous_keys.clear();
        }
        let defect = resolved
            .has_partial_transaction
            .then_some(PARTIAL_TRANSACTION_DEFECT)
            .or((self.lacks_part_checksum && self.has_transactions && may_mix_moments)
                .then_some(UNCHECKED_TRANSACTIONS_DEFECT));
        // Nothing shows which range is the older one. An incomplete range is the proven cause only if there are no two moments.
        match defect.filter(|_| may_mix_moments || incomplete_keys.is_empty()) {
            None => (resolved, incomplete_keys, None),
            defect => (resolved, KeySet::from(&KeyInterval::default()), defect),
        }
    }

    /// Returns whether the part checksum can verify a rollback.
    fn can_verify_rollback(&self) -> bool {
        self.missing_keys.is_empty() && !self.lacks_part_checksum
    }
}

/// Writes the latest state of each key in `data_directories` as a backup to `output_directory`, which must be empty
/// or absent. The data directories are only read. With [`SalvageOptions::rolls_back_partial_transactions`], an earlier state
/// that is proven whole replaces one with partial transactions.
pub fn salvage_backup(
    data_directories: &[PathBuf],
    options: &SalvageOptions,
    output_directory: &Path,
    progress: &dyn ProgressReporter,
) -> Result<SalvageReport> {
    let _claim = DirectoryClaim::create(output_directory)?;
    let directories = data_directories.iter().map(|path| open_directory(path));
    let directories = directories.collect::<Result<Vec<_>>>()?;
    let write_files = |keeps_undo_logs| {
        write_range_files(
            (data_directories, &directories),
            options,
            keeps_undo_logs,
            output_directory,
            progress,
        )
    };
    let may_mix_moments = !options.are_latest && directories.len() > 1;
    let (mut files, mut rollback) = (write_files(false)?, None);
    let (mut resolved, mut incomplete_keys, mut defect) = files.resolve_queues(may_mix_moments);
    if defect == Some(PARTIAL_TRANSACTION_DEFECT)
        && files.can_verify_rollback()
        && options.rolls_back_partial_transactions
    {
        // Undo logs take memory, so only a salvage that needs them records them.
        files.entries.iter().try_for_each(|entry| remove_file(output_directory, entry))?;
        files = write_files(true)?;
        rollback = files.queues.roll_back_transactions();
        (resolved, incomplete_keys, defect) = files.resolve_queues(may_mix_moments);
        // A failing disk can give other states at the second time.
        rollback = rollback
            .filter(|_| defect == Some(PARTIAL_TRANSACTION_DEFECT) && files.can_verify_rollback());
    }
    let SalvagedFiles { cluster, damages, missing_keys, entries, mut intervals, .. } = files;
    let ResolvedQueues { mut effects, mut dependent_keys, ambiguous_keys, .. } = resolved;
    let mut reverted_keys = None;
    if let Some(rollback) = &mut rollback {
        (effects, defect) = (std::mem::take(&mut rollback.effects), Some(ROLLBACK_DEFECT));
        reverted_keys = Some(rollback.reverted_keys.keys().cloned().collect());
        dependent_keys.clear();
    }
    for interval in &mut intervals {
        interval.description.defect =
            interval.description.defect.take().or(defect.map(String::from));
    }
    let effects = distribute_effects(
        &effects,
        &Vec::from_iter(intervals.iter().map(|interval| &interval.keys)),
    );
    let entries = entries.into_iter().zip(effects);
    let entries = entries
        .map(|(entry, effects)| add_effects(output_directory, entry, effects, rollback.as_ref()));
    let mut entries = entries.collect::<Result<Vec<_>>>()?;
    // Missing keys have no entry of their own, and a restore adopts the IDs of all entries in every range.
    missing_keys.iter().for_each(|keys| add_lost_requests(&mut entries[0], keys));
    let listed_intervals =
        dependent_keys.union(&ambiguous_keys).map(|key| KeyInterval::from_key(key));
    let incomplete_keys = incomplete_keys.compute_union(&listed_intervals.collect());
    let manifest = create_manifest(cluster, entries, &intervals, &incomplete_keys);
    manifest.save(output_directory)?;
    let backup = manifest.get_summary();
    Ok(SalvageReport {
        backup,
        intervals,
        missing_keys,
        dependent_keys,
        ambiguous_keys,
        reverted_keys,
        has_partial_transaction: defect == Some(PARTIAL_TRANSACTION_DEFECT),
        damages,
    })
}

/// Replaces the file of `entry` by one that also has the `effects` of its queues. A range whose request records `rollback`
/// discards has an effect on their key.
fn add_effects(
    directory: &Path,
    entry: RangeEntry,
    effects: Vec<BackupItem>,
    rollback: Option<&Rollback>,
) -> Result<RangeEntry> {
    if effects.is_empty() {
        return Ok(entry);
    }
    let mut items = read_items(directory, &entry)?;
    items.retain(|item| !rollback.is_some_and(|rollback| rollback.is_discarded_item(item)));
    items.extend(effects);
    let header = RangeEntry { key_count: 0, request_count: 0, byte_count: 0, ..entry };
    let mut writer = RangeWriter::create(directory, header)?;
    writer.write_items(merge_items(items).into_iter())?;
    writer.finish_file()
}

fn create_manifest(
    cluster: SalvagedCluster,
    ranges: Vec<RangeEntry>,
    intervals: &[SalvagedInterval],
    incomplete_keys: &KeySet,
) -> Manifest {
    // A restore raises the versions by the time since `started_at_ms`, in which lost writes may have used some.
    let horizons_s = intervals.iter().map(|interval| interval.description.horizon_s);
    let oldest_s = horizons_s.filter(|&horizon_s| horizon_s > 0).min();
    let finished_at_ms = get_unix_ms();
    let started_at_ms = oldest_s.map_or(finished_at_ms, |horizon_s| u64::from(horizon_s) * 1000);
    let incomplete_keys = incomplete_keys.iter_intervals().collect();
    Manifest {
        cluster_id: cluster.id,
        cluster_name: cluster.name,
        started_at_ms,
        finished_at_ms,
        ranges,
        incomplete_keys,
        ..Manifest::default()
    }
}

/// Records in `entry` that any request record of `keys` may be lost, so that a restore fences them.
fn add_lost_requests(entry: &mut RangeEntry, keys: &KeyInterval) {
    entry.may_lack_requests = true;
    entry.expired_ids.get_or_insert_default();
    entry.removed_ids.insert_set(&RemovedIdSet::from_interval(keys.clone(), 0));
    entry.reopened_keys = entry.reopened_keys.compute_difference(&keys.into());
}

fn write_range_file(
    SalvagedRange { description, store, .. }: &SalvagedRange,
    keys: &KeyInterval,
    measured_ends: &MeasuredEnds,
    directory: &Path,
    file_number: u64,
) -> Result<RangeEntry> {
    let mut entry = RangeEntry {
        file_number,
        range_id: description.range.0,
        epoch_number: description.epoch_number,
        max_version: store.get_version_floor(),
        removed_ids: store.export_removed_ids(keys),
        reopened_keys: store.export_reopened_keys(keys),
        expired_ids: store.find_expired_ids(description.horizon_s),
        ..RangeEntry::default()
    };
    if description.horizon_s == 0 || entry.expired_ids.is_none() {
        add_lost_requests(&mut entry, keys);
    }
    let mut writer = RangeWriter::create(directory, entry)?;
    let items = store.iter_backup_items().filter(|item| keys.contains(&item.key));
    let mut items = items.map(|item| measured_ends.correct_item(item)).peekable();
    while items.peek().is_some() {
        writer.write_items(items.by_ref().take(WRITE_ITEM_COUNT))?;
    }
    writer.finish_file()
}
