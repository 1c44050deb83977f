//! Writes a backup from the data directories of stopped nodes, without a cluster.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use epochkv_api::{IntervalMap, KeyInterval};
use epochkv_client::get_unix_ms;
use epochkv_node::{SalvageDescription, SalvagedDirectory, SalvagedRange, salvage_directory};
use epochkv_storage::OsFileSystem;

use super::BackupSummary;
use super::create::create_empty_directory;
use super::manifest::{Manifest, RangeEntry};
use super::range_file::RangeWriter;
use crate::{Error, ProgressReporter, Result};

/// The count of records that are encoded in one piece.
const WRITE_ITEM_COUNT: usize = 1024;

/// Where the keys of one interval of a salvaged backup come from.
#[derive(Clone, Debug)]
pub struct SalvagedInterval {
    /// The keys.
    pub keys: KeyInterval,
    /// The data directory with their newest state.
    pub data_directory: PathBuf,
    /// That state.
    pub description: SalvageDescription,
}

/// The content of a salvaged backup. It may lack any write that the given directories did not hold.
#[derive(Clone, Debug)]
pub struct SalvageReport {
    /// The backup's totals. Its cluster ID is 0 if no directory has it.
    pub backup: BackupSummary,
    /// The source of each interval, in key order.
    pub intervals: Vec<SalvagedInterval>,
    /// The keys that no directory holds, in key order.
    pub missing_keys: Vec<KeyInterval>,
    /// Each damage that was found, with its data directory.
    pub damages: Vec<(PathBuf, String)>,
}

struct Candidate<'a> {
    data_directory: &'a Path,
    range: SalvagedRange,
}

/// The newest state of each key; `None` where there is none.
type NewestStates<'a> = IntervalMap<Option<Rc<Candidate<'a>>>>;

/// Returns a number above 0 that is higher for a later state of a key, and among equal states for an intact one.
fn compute_rank(description: &SalvageDescription) -> u64 {
    const MAX_COMMAND_COUNT: u64 = (1 << 35) - 1;
    let SalvageDescription { epoch_number, command_count, defect, .. } = description;
    (epoch_number.0 + 1) << 36
        | command_count.min(&MAX_COMMAND_COUNT) << 1
        | u64::from(defect.is_none())
}

fn read_directory(path: &Path) -> Result<SalvagedDirectory> {
    let create_error = |message: String| Error::InvalidBackup { path: path.into(), message };
    let data = OsFileSystem::open_read_only(path).map_err(|error| match error {
        epochkv_storage::StorageError::Locked(_) => {
            Error::Precondition(format!("{error}; stop its node, or use `backup`"))
        }
        error => create_error(error.to_string()),
    })?;
    salvage_directory(&data).map_err(|error| create_error(error.to_string()))
}

/// Writes the newest state of each key in `data_directories` as a backup to `output_directory`, which must be empty
/// or absent. The data directories are only read.
pub fn salvage_backup(
    data_directories: &[PathBuf],
    output_directory: &Path,
    progress: &dyn ProgressReporter,
) -> Result<SalvageReport> {
    create_empty_directory(output_directory)?;
    let (mut newest, mut clusters) = (NewestStates::default(), BTreeMap::new());
    newest.insert(&KeyInterval::default(), 0, None);
    let mut damages = Vec::new();
    for (data_directory, read_count) in data_directories.iter().zip(1..) {
        let directory = read_directory(data_directory)?;
        clusters.extend(directory.cluster_id.map(|id| (id, data_directory.display())));
        if clusters.len() > 1 {
            let names: Vec<_> =
                clusters.iter().map(|(id, path)| format!("{path} to cluster {id}")).collect();
            return Err(Error::Precondition(format!(
                "the data directories belong to different clusters: {}",
                names.join(", ")
            )));
        }
        damages.extend(directory.damages.into_iter().map(|text| (data_directory.clone(), text)));
        // A state is freed once later ones have replaced all of its keys.
        for range in directory.ranges {
            let candidate = Rc::new(Candidate { data_directory, range });
            let description = &candidate.range.description;
            for keys in &description.intervals {
                newest.insert(keys, compute_rank(description), Some(candidate.clone()));
            }
        }
        progress.report_progress("reading directories", read_count, data_directories.len() as u64);
    }
    if newest.iter().all(|(_, candidate)| candidate.is_none()) {
        let causes: String = damages.iter().map(|(_, text)| format!("; {text}")).collect();
        return Err(Error::Precondition(format!(
            "the data directories hold no readable key range{causes}"
        )));
    }
    let cluster_id = clusters.into_keys().next().unwrap_or(0);
    Ok(SalvageReport { damages, ..write_backup(&newest, cluster_id, output_directory, progress)? })
}

fn write_backup(
    newest: &NewestStates,
    cluster_id: u64,
    directory: &Path,
    progress: &dyn ProgressReporter,
) -> Result<SalvageReport> {
    let (mut entries, mut intervals, mut missing_keys) = (Vec::new(), Vec::new(), Vec::new());
    let total_count = newest.iter().count() as u64;
    for ((keys, candidate), file_number) in newest.iter().zip(1..) {
        let Some(Candidate { data_directory, range }) = candidate.as_deref() else {
            missing_keys.push(keys.clone());
            continue;
        };
        entries.push(write_range_file(range, keys, directory, file_number)?);
        let (data_directory, description) = (data_directory.into(), range.description.clone());
        intervals.push(SalvagedInterval { keys: keys.clone(), data_directory, description });
        progress.report_progress("writing ranges", file_number, total_count);
    }
    // A restore raises the versions by the time since `started_at_ms`, in which lost writes may have used some.
    let horizons_s = intervals.iter().map(|interval| interval.description.horizon_s);
    let oldest_s = horizons_s.filter(|&horizon_s| horizon_s > 0).min();
    let finished_at_ms = get_unix_ms();
    let started_at_ms = oldest_s.map_or(finished_at_ms, |horizon_s| u64::from(horizon_s) * 1000);
    let manifest = Manifest { cluster_id, started_at_ms, finished_at_ms, ranges: entries };
    manifest.save(directory)?;
    Ok(SalvageReport {
        backup: manifest.get_summary(),
        intervals,
        missing_keys,
        damages: Vec::new(),
    })
}

fn write_range_file(
    SalvagedRange { description, store }: &SalvagedRange,
    keys: &KeyInterval,
    directory: &Path,
    file_number: u64,
) -> Result<RangeEntry> {
    let entry = RangeEntry {
        file_number,
        range_id: description.range.0,
        epoch_number: description.epoch_number,
        max_version: store.get_version_floor(),
        ..RangeEntry::default()
    };
    let mut writer = RangeWriter::create(directory, entry)?;
    let mut items = store.iter_backup_items().filter(|item| keys.contains(&item.key)).peekable();
    while items.peek().is_some() {
        writer.write_items(items.by_ref().take(WRITE_ITEM_COUNT))?;
    }
    writer.finish_file()
}
