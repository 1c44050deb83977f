//! Replays a backup into an empty cluster. Every key gets the first version above the new floor.

use epochkv_api::{ClusterVersion, format_count};
use epochkv_client::{AdminClient, Command, ReadResult, WriteResult, WriteStatus};
use epochkv_kv::{BackupItem, RestoredRecord, get_request_expiry_s, normalize_request_id};
use rayon::prelude::*;
use serde::Serialize;

use super::create::connect_all_nodes;
use super::reader::Backup;
use super::target::{Target, check_cluster_version};
use super::verification::{create_conflict_error, verify_restore};
use super::{BackupGaps, BackupSummary};
use crate::load::{KeySample, LoadClients, LoadObserver, split_ranges, write_commands};
use crate::{Error, MAX_DECODED_RANGE_COUNT, ProgressReporter, Result};

/// The operator's decisions about the [`BackupGaps`] of a backup, and about the target.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// A Unix time after the creation of every ID that the source has executed. Earlier IDs without a record expire.
    pub expire_ids_before_ms: Option<u64>,
    /// Whether a backup with incomplete keys is restored.
    pub accepts_data_loss: bool,
    /// Whether the target may be below cluster version 6, where nothing marks an unfinished restore.
    pub accepts_earlier_version: bool,
}

impl RestoreOptions {
    /// Refuses a backup whose `gaps` need an option that is absent. The error names every such option.
    pub fn check_gaps(&self, gaps: &BackupGaps) -> Result<()> {
        let mut causes = Vec::new();
        if !gaps.incomplete_keys.is_empty() && !self.accepts_data_loss {
            causes.push(format!(
                "the backup may lack acknowledged writes in {} that `restore --dry-run` lists, so transactions with those keys can be partial: salvage again with more directories, or pass --accept-data-loss",
                format_count(gaps.incomplete_keys.len(), "key interval")
            ));
        }
        // Any clock may be wrong: an early cutoff lets an ID execute again, and one in the future expires new IDs.
        if gaps.needs_cutoff && self.expire_ids_before_ms.is_none() {
            causes.push(
                "the backup may lack request records: pass --expire-ids-before with a UTC time between the source's last write and now".into(),
            );
        }
        if causes.is_empty() { Ok(()) } else { Err(Error::Precondition(causes.join("; "))) }
    }
}

/// What a restore has written.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RestoreSummary {
    /// The backup's content.
    #[serde(flatten)]
    pub backup: BackupSummary,
    /// The version of absent keys. Every restored key has the next one.
    pub version_floor: u64,
}

/// Checks every file of `backup`, without a cluster.
pub fn check_backup(backup: &Backup, progress: &dyn ProgressReporter) -> Result<BackupSummary> {
    visit_items(backup, progress, |_| Ok(()))?;
    Ok(backup.get_summary())
}

pub(super) fn visit_items(
    backup: &Backup,
    progress: &dyn ProgressReporter,
    mut visit: impl FnMut(&BackupItem) -> Result<()>,
) -> Result<()> {
    let (mut checked_count, file_count) = (0, backup.get_file_count());
    for indexes in Vec::from_iter(0..file_count).chunks(MAX_DECODED_RANGE_COUNT) {
        let files: Vec<_> = indexes.par_iter().map(|&index| backup.read_items(index)).collect();
        for items in files {
            let items = items?;
            items.iter().try_for_each(&mut visit)?;
            rayon::spawn(|| drop(items));
            checked_count += 1;
            progress.report_progress("checking files", checked_count, file_count as u64);
        }
    }
    Ok(())
}

/// Writes the keys and request records of `backup` to an empty cluster.
pub async fn restore_backup(
    admin: &AdminClient,
    backup: &Backup,
    options: RestoreOptions,
    progress: &dyn ProgressReporter,
) -> Result<RestoreSummary> {
    let manifest = &backup.manifest;
    options.check_gaps(&manifest.get_gaps())?;
    // A damaged backup is reported before a wrong target.
    let connection = async { connect_all_nodes(admin, admin.get_cluster_id().await?).await }.await;
    let admin = &connection.as_ref().unwrap_or(admin).clone();
    let target = match connection {
        Ok(_) => Target::open(admin, manifest, options.expire_ids_before_ms, progress).await,
        Err(error) => Err(error),
    };
    let horizon_ms = target.as_ref().map_or(0, |target| target.horizon_ms);
    let (mut sample, mut total_count) = (KeySample::default(), 0);
    let (mut fingerprint_item_count, mut has_uppercase_uuids) = (0, false);
    let (mut has_lifetimes, mut has_part_results) = (false, false);
    visit_items(backup, progress, |item| {
        if !is_expired(item, horizon_ms) {
            total_count += 1;
            sample.add_backup_item(item);
        }
        match &item.record {
            RestoredRecord::Request { request_id, result, .. } => {
                has_uppercase_uuids |= normalize_request_id(request_id) != request_id;
                has_part_results |= result.is_part_result();
            }
            RestoredRecord::KeyWithLifetime(_) => has_lifetimes = true,
            RestoredRecord::Fingerprints(_) => fingerprint_item_count += 1,
            _ => {}
        }
        target.as_ref().map_or(Ok(()), |target| target.check_item(item))
    })?;
    let mut target = target?;
    if has_lifetimes || has_part_results {
        check_cluster_version(&admin.survey_cluster().await?, ClusterVersion::V5)?;
    }
    let is_marked = target.start_restore(options.accepts_earlier_version).await?;
    let version_floor = target.prepare_ranges(manifest).await?;
    split_ranges(admin, sample, progress).await;
    let mut observer = RestoreObserver {
        total_count,
        earlier_count: 0,
        version_floor,
        has_conflict: has_uppercase_uuids,
        progress,
    };
    let select_commands = |selects_fingerprints| {
        read_commands(backup.clone(), version_floor, move |item| {
            is_fingerprint_item(item) == selects_fingerprints && !is_expired(item, horizon_ms)
        })
    };
    let clients = LoadClients::connect_for_restore(admin).await?;
    // A fingerprint replaces no record, so nothing would show a retry that has executed between its key and it.
    let has_fingerprints = fingerprint_item_count > 0;
    if has_fingerprints {
        write_commands(&clients, select_commands(true), None, &mut observer).await?;
        observer.earlier_count = fingerprint_item_count;
    }
    let result = async {
        target.check_concurrent_requests(backup, has_fingerprints).await?;
        write_commands(&clients, select_commands(false), None, &mut observer).await
    };
    result.await.map_err(|error| match error {
        Error::Incomplete(_) => error,
        _ if has_fingerprints => Error::Incomplete(Box::new(error)),
        _ => error,
    })?;
    if observer.has_conflict {
        let result = verify_restore(admin, &target, backup, version_floor, progress);
        result.await.map_err(|error| Error::Incomplete(Box::new(error)))?;
    }
    if is_marked || has_lifetimes {
        let result = target.resume_expiry(version_floor + 1).await;
        result.map_err(|error| Error::Incomplete(Box::new(error)))?;
    }
    Ok(RestoreSummary { backup: manifest.get_summary(), version_floor })
}

/// Iterates over the commands of the items of `backup` for which `is_selected` holds.
fn read_commands(
    backup: Backup,
    version_floor: u64,
    is_selected: impl Fn(&BackupItem) -> bool + Copy,
) -> impl Iterator<Item = Result<Command>> {
    (0..backup.get_file_count()).flat_map(move |index| {
        let (items, error) = match backup.read_items(index) {
            Ok(items) => (items, None),
            Err(error) => (Vec::new(), Some(Err(error))),
        };
        let items = items.into_iter().filter(is_selected);
        items.map(move |item| Ok(renumber_item(item, version_floor).into_command())).chain(error)
    })
}

fn is_fingerprint_item(item: &BackupItem) -> bool {
    matches!(item.record, RestoredRecord::Fingerprints(_))
}

/// Returns whether `item` is a request record that no range needs once it has passed `horizon_ms`.
fn is_expired(item: &BackupItem, horizon_ms: u64) -> bool {
    let RestoredRecord::Request { request_id, .. } = &item.record else { return false };
    get_request_expiry_s(request_id).is_some_and(|expiry_s| u64::from(expiry_s) < horizon_ms / 1000)
}

/// A request record keeps its original result, with the source's version.
pub(super) fn renumber_item(mut item: BackupItem, version_floor: u64) -> BackupItem {
    if let RestoredRecord::Key { version, .. }
    | RestoredRecord::KeyWithLifetime(ReadResult { version, .. }) = &mut item.record
    {
        *version = version_floor + 1;
    }
    item
}

struct RestoreObserver<'a> {
    total_count: u64,
    /// The count of commands that an earlier load has written.
    earlier_count: u64,
    version_floor: u64,
    /// Whether a record has met another one, which may be its own duplicate. It starts as true if the backup has a UUID
    /// in upper case, whose record does not meet a client's record in lower case.
    has_conflict: bool,
    progress: &'a dyn ProgressReporter,
}

impl LoadObserver for RestoreObserver<'_> {
    /// A repeated attempt gives `ConditionFailed` at the restored version, but so does another client's first write to the
    /// key. Any higher version means that the record lost against such a write.
    fn record_result(
        &mut self,
        _: &[u8],
        WriteResult { status, version, .. }: WriteResult,
    ) -> Result<()> {
        if status == WriteStatus::Applied {
            return Ok(());
        }
        if status != WriteStatus::ConditionFailed {
            return Err(create_conflict_error("a key is in use by a transaction".into()));
        }
        self.has_conflict = true;
        if version > self.version_floor + 1 {
            return Err(create_conflict_error(format!("a key already has version {version}")));
        }
        Ok(())
    }

    fn record_progress(&mut self, written_count: u64) {
        let written_count = self.earlier_count + written_count;
        self.progress.report_progress("restoring records", written_count, self.total_count);
    }
}
