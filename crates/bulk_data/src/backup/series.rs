//! A series: the backups that a timer takes. It has one directory per chain, which has one directory per backup.
//!
//! Each name is a sequence number and a time, such as `000012-20270131T120000Z`. Only the numbers give the order, so a
//! step of the clocks cannot hide a backup.

use std::num::NonZeroUsize;
use std::time::Duration;

use epochkv_client::AdminClient;

use super::chain::{Link, check_file_sizes};
use super::create::{BackupSource, CreatedBackup};
use super::location::BackupLocation;
use super::manifest::{MANIFEST_FILE_NAME, Manifest};
use super::output_directory::{
    ABANDONED_EXTENSION, CLAIM_FILE_NAME, finish_removal, probe_writer, remove_abandoned_backup,
};
use super::range_file::FILE_EXTENSION;
use super::target::format_time;
use crate::{Error, ProgressReporter, Result};

/// For this time after its start, a run counts as running if no lock shows its state, as in S3.
const MAX_UNLOCKED_RUN_DURATION_MS: u64 = 24 * 60 * 60 * 1000;

/// When a series starts a chain, and removes one.
#[derive(Clone, Copy, Debug)]
pub struct SeriesOptions {
    /// The age of a full backup from which on the next backup is a full one too.
    pub full_interval: Duration,
    /// The count of finished chains that stay when a new one has started. `None` keeps all.
    pub kept_chain_count: Option<NonZeroUsize>,
    /// The operator states that the cluster replaces the source of the latest backup, or has been renamed since.
    pub takes_over: bool,
}

/// The directory of a chain or a backup.
struct NumberedDirectory {
    number: u64,
    created_at_ms: u64,
    location: BackupLocation,
}

fn format_name(number: u64, unix_ms: u64) -> String {
    format!("{number:06}-{}", format_time(unix_ms).to_string().replace(['-', ':'], ""))
}

/// Returns the number and the Unix time of a result of [`format_name`].
fn parse_name(name: &str) -> Option<(u64, u64)> {
    let (number, time) = name.split_once('-')?;
    let [year, month, day, minute, second] =
        [0..4, 4..6, 6..11, 11..13, 13..time.len()].map(|range| time.get(range));
    let text = format!("{}-{}-{}:{}:{}", year?, month?, day?, minute?, second?);
    let elapsed = humantime::parse_rfc3339(&text).ok()?.duration_since(std::time::UNIX_EPOCH);
    Some((number.parse().ok()?, elapsed.ok()?.as_millis().try_into().ok()?))
}

/// Returns the numbered subdirectories of `location`, from the latest on.
async fn list_numbered_directories(location: &BackupLocation) -> Result<Vec<NumberedDirectory>> {
    let parse_directory = |name: String| {
        let (number, created_at_ms) = parse_name(&name)?;
        Some(NumberedDirectory { number, created_at_ms, location: location.join_name(&name) })
    };
    let names = location.list_directories().await?;
    let mut directories = Vec::from_iter(names.into_iter().filter_map(parse_directory));
    directories.sort_by_key(|entry| std::cmp::Reverse((entry.number, entry.created_at_ms)));
    Ok(directories)
}

fn get_next_number(directories: &[NumberedDirectory]) -> u64 {
    directories.first().map_or(0, |latest| latest.number).saturating_add(1)
}

/// Returns the location that follows `directories`, the result of [`list_numbered_directories`] for `parent`.
fn locate_next_directory(
    parent: &BackupLocation,
    directories: &[NumberedDirectory],
    now_ms: u64,
) -> BackupLocation {
    parent.join_name(&format_name(get_next_number(directories), now_ms))
}

/// Returns the latest backup of the series, chain directory or backup at `location` that had finished at `before_ms`, or
/// else its earliest one. It skips unfinished backups.
pub(super) async fn find_latest_backup(
    location: &BackupLocation,
    before_ms: Option<u64>,
) -> Result<Option<Link>> {
    if let Some(manifest) = Manifest::find(location).await? {
        return Ok(Some(Link { location: location.clone(), manifest }));
    }
    let is_in_time = |time_ms| before_ms.is_none_or(|before_ms| time_ms <= before_ms);
    let mut directories = list_numbered_directories(location).await?;
    if directories.iter().any(|directory| is_in_time(directory.created_at_ms)) {
        directories.retain(|directory| is_in_time(directory.created_at_ms));
    } else {
        directories.drain(..directories.len().saturating_sub(1));
    }
    let mut earliest = None;
    for directory in directories {
        match Box::pin(find_latest_backup(&directory.location, before_ms)).await? {
            Some(link) if is_in_time(link.manifest.finished_at_ms) => return Ok(Some(link)),
            link => earliest = link.or(earliest),
        }
    }
    Ok(earliest)
}

/// Checks with one listing that `chain` has as many backups and bytes as `last` depends on. Reading a day's manifests
/// one after another would take longer than the interval between two backups.
///
/// Overlapping runs leave increments on which `last` does not depend. Those could make up for missing files, so only the
/// manifests decide about such a chain.
async fn check_chain_size(chain: &BackupLocation, last: &Link) -> Result<()> {
    let sizes = chain.list_files().await?;
    let (mut link_count, mut byte_count) = (0, 0);
    for (path, size) in &sizes {
        let Some((directory, name)) = path.split_once('/') else { continue };
        link_count += u64::from(name == MANIFEST_FILE_NAME);
        if name.ends_with(FILE_EXTENSION)
            && sizes.contains_key(&format!("{directory}/{MANIFEST_FILE_NAME}"))
        {
            byte_count += size;
        }
    }
    let expected = last.manifest.measure_chain();
    if link_count < expected.link_count || byte_count < expected.byte_count {
        return Err(chain.create_error(format!(
            "files are missing or truncated: link_count is {link_count} and byte_count is {byte_count}, expected {} and {}",
            expected.link_count, expected.byte_count
        )));
    }
    if link_count > expected.link_count {
        check_file_sizes(&Link::load(last.location.clone()).await?.load_chain().await?).await?;
    }
    Ok(())
}

/// Returns the location of the next increment in `chain` and its base, or `None` if the chain has no finished backup.
async fn plan_increment(
    source: &BackupSource,
    chain: &BackupLocation,
) -> Result<Option<(BackupLocation, Link)>> {
    let Some(base) = find_latest_backup(chain, None).await? else { return Ok(None) };
    check_chain_size(chain, &base).await?;
    source.check_base(&base).await?;
    let directories = list_numbered_directories(chain).await?;
    Ok(Some((locate_next_directory(chain, &directories, source.started_at_ms), base)))
}

/// Refuses a `source` that has not written the latest readable backup of `chains`. A restore takes the latest backup, so a
/// copy of the cluster or an empty replacement would hide the original's data.
async fn check_latest_source(source: &BackupSource, chains: &[NumberedDirectory]) -> Result<()> {
    for chain in chains {
        for backup in list_numbered_directories(&chain.location).await? {
            let manifest = match Manifest::find(&backup.location).await {
                Ok(Some(manifest)) => manifest,
                Ok(None) | Err(Error::InvalidBackup { .. }) => continue,
                Err(error) => return Err(error),
            };
            return source.describe_other_cluster(&manifest).map_or(Ok(()), |cause| {
                Err(Error::Precondition(format!(
                    "this cluster cannot continue the series after {}: {cause}; use another destination, or pass --take-over once if this cluster has replaced that one or was renamed",
                    backup.location
                )))
            });
        }
    }
    Ok(())
}

/// Removes the files of the runs that were killed since the latest finished backup, which could otherwise fill the volume.
/// In S3 nothing shows that a run has ended, so only [`remove_old_chains`] removes its objects.
async fn remove_abandoned_backups(series: &BackupLocation, now_ms: u64) -> Result<()> {
    for chain in list_numbered_directories(series).await? {
        let BackupLocation::Directory(chain_directory) = &chain.location else { break };
        let mut has_removed_backup = false;
        for name in chain.location.list_directories().await? {
            let path = chain_directory.join(name);
            if path.extension().is_some_and(|extension| extension == ABANDONED_EXTENSION) {
                has_removed_backup |= finish_removal(&path)?;
            }
        }
        for backup in list_numbered_directories(&chain.location).await? {
            let BackupLocation::Directory(directory) = &backup.location else { break };
            if directory.join(MANIFEST_FILE_NAME).try_exists()? {
                return Ok(());
            }
            // This run could get the name of one from the same second, whose writer may run on another machine.
            if backup.created_at_ms / 1000 != now_ms / 1000 {
                has_removed_backup |= remove_abandoned_backup(directory)?;
            }
        }
        if has_removed_backup {
            // It fails unless the chain is empty.
            _ = fs_err::remove_dir(chain_directory);
        }
    }
    Ok(())
}

/// Adds a backup to `series`: an increment of its latest backup, or a full one if that is due or cannot be a base.
pub async fn extend_series(
    admin: &AdminClient,
    series: &BackupLocation,
    options: SeriesOptions,
    progress: &dyn ProgressReporter,
) -> Result<CreatedBackup> {
    if Manifest::find(series).await?.is_some() {
        return Err(series.create_error("this is one backup, and not a series"));
    }
    loop {
        if let Some(created) = add_backup(admin, series, options, progress).await? {
            return Ok(created);
        }
    }
}

/// Returns the `result` of a backup into chain `chain_number` of `series`, or `None` if a concurrent run may have made it fail.
/// A run that finishes a later chain can remove this one, and cannot see a writer that has not yet claimed its directory.
async fn accept_concurrent_removal(
    result: Result<CreatedBackup>,
    (series, chain_number): (&BackupLocation, u64),
    progress: &dyn ProgressReporter,
) -> Result<Option<CreatedBackup>> {
    let Err(error @ (Error::Io(_) | Error::InvalidBackup { .. })) = &result else {
        return result.map(Some);
    };
    if let Ok(latest_chains) = list_numbered_directories(series).await
        && let Some(latest) = latest_chains.first()
        && latest.number > chain_number
        && let Ok(Some(_)) = find_latest_backup(&latest.location, None).await
    {
        progress.report_notice(&format!("repeating the backup after a concurrent run: {error}"));
        return Ok(None);
    }
    result.map(Some)
}

/// Makes one attempt of [`extend_series`]. See [`accept_concurrent_removal`] for `None`.
async fn add_backup(
    admin: &AdminClient,
    series: &BackupLocation,
    options: SeriesOptions,
    progress: &dyn ProgressReporter,
) -> Result<Option<CreatedBackup>> {
    let source = BackupSource::connect(admin).await?;
    let now_ms = source.started_at_ms;
    remove_abandoned_backups(series, now_ms).await?;
    let chains = list_numbered_directories(series).await?;
    if !options.takes_over {
        check_latest_source(&source, &chains).await?;
    }
    let is_recent = |chain: &&NumberedDirectory| {
        Duration::from_millis(now_ms.abs_diff(chain.created_at_ms)) < options.full_interval
    };
    if let Some(chain) = chains.first().filter(is_recent) {
        match plan_increment(&source, &chain.location).await {
            Ok(Some((location, base))) => {
                let result = source.write_backup(&location, Some(&base), progress).await;
                return accept_concurrent_removal(result, (series, chain.number), progress).await;
            }
            Ok(None) => {}
            Err(error @ (Error::InvalidBackup { .. } | Error::UnusableBase { .. })) => {
                progress.report_notice(&format!("starting a new chain: {error}"));
            }
            Err(error) => return Err(error),
        }
    }
    let location =
        locate_next_directory(&locate_next_directory(series, &chains, now_ms), &[], now_ms);
    // An earlier run may have ended before its removal, and the volume may have room for only one further chain.
    remove_old_chains(&chains, &source, options, RemovalTime::BeforeFullBackup).await?;
    let result = source.write_backup(&location, None, progress).await;
    let created =
        accept_concurrent_removal(result, (series, get_next_number(&chains)), progress).await?;
    if created.is_some() {
        remove_old_chains(&chains, &source, options, RemovalTime::AfterFullBackup).await?;
    }
    Ok(created)
}

/// Returns whether a concurrent run may be writing a backup in `chain`.
async fn has_running_backup(chain: &BackupLocation, now_ms: u64) -> Result<bool> {
    Ok(chain.list_files().await?.keys().any(|path| {
        let Some((name, CLAIM_FILE_NAME)) = path.split_once('/') else { return false };
        let is_running = match chain {
            BackupLocation::Directory(directory) => probe_writer(&directory.join(name)),
            BackupLocation::S3(_) => None,
        };
        is_running.unwrap_or_else(|| {
            parse_name(name).is_some_and(|(_, created_at_ms)| {
                now_ms.abs_diff(created_at_ms) < MAX_UNLOCKED_RUN_DURATION_MS
            })
        })
    }))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RemovalTime {
    /// Chains without a finished backup stay, because nothing replaces them yet.
    BeforeFullBackup,
    /// The new chain is one of the kept ones.
    AfterFullBackup,
}

/// Removes the `chains` of `source` that precede the latest `kept_chain_count` whole ones, unless they are recent: a run
/// of early full backups must not displace the history. The chains of another cluster stay,
/// because an empty replacement of a lost cluster would otherwise remove the only copy of its data.
async fn remove_old_chains(
    chains: &[NumberedDirectory],
    source: &BackupSource,
    options: SeriesOptions,
    time: RemovalTime,
) -> Result<()> {
    let Some(kept_chain_count) = options.kept_chain_count else { return Ok(()) };
    let oldest_kept_ms = (options.full_interval.as_millis() * (kept_chain_count.get() as u128 - 1))
        .try_into()
        .map_or(0, |duration_ms| source.started_at_ms.saturating_sub(duration_ms));
    let mut kept_count = kept_chain_count.get() - usize::from(time == RemovalTime::AfterFullBackup);
    for chain in chains {
        let last = match find_latest_backup(&chain.location, None).await {
            Err(Error::InvalidBackup { .. }) => continue,
            last => last?,
        };
        match &last {
            Some(link) if source.describe_other_cluster(&link.manifest).is_some() => {}
            // A chain with missing files stays, because its earlier backups may be whole, but replaces no other.
            Some(link) if kept_count > 0 => match check_chain_size(&chain.location, link).await {
                Ok(()) => kept_count -= 1,
                Err(Error::InvalidBackup { .. }) => {}
                Err(error) => return Err(error),
            },
            None if time == RemovalTime::BeforeFullBackup => {}
            _ if chain.created_at_ms > oldest_kept_ms => {}
            _ if has_running_backup(&chain.location, source.started_at_ms).await? => {}
            _ => chain.location.remove_directory().await?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_round_trip_and_other_names_are_ignored() {
        assert_eq!(format_name(12, 1_801_396_800_999), "000012-20270131T120000Z");
        assert_eq!(parse_name("000012-20270131T120000Z"), Some((12, 1_801_396_800_000)));
        for name in ["monday", "1-2", "2027-01-31", "000012-20270131T120000Z.old", "1-ääääääääää"]
        {
            assert_eq!(parse_name(name), None, "{name}");
        }
    }
}
