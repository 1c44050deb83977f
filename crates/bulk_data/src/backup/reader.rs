//! Reads a backup as a full one, wherever it is and whatever bases it has.

use std::path::PathBuf;
use std::sync::Arc;

use epochkv_api::KeyInterval;
use epochkv_kv::BackupItem;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::chain::{Link, check_file_sizes};
use super::chain_merge::merge_chain;
use super::location::BackupLocation;
use super::manifest::Manifest;
use super::range_file::{fetch_file, read_items};
use super::series::find_latest_backup;
use super::target::format_time;
use super::{BackupGaps, BackupSummary};
use crate::temporary_copy::{ChunkLocation, ChunkSpool};
use crate::{MAX_DECODED_RANGE_COUNT, ProgressReporter, Result};

/// What to read of a backup, a chain or a series. The default is everything of the latest backup.
#[derive(Clone, Debug, Default)]
pub struct BackupSelection {
    /// Read the latest backup that had finished at this Unix time.
    pub before_ms: Option<u64>,
    /// The records of other keys may be omitted.
    pub keys: KeyInterval,
    /// Whether request records and fingerprints may be omitted.
    pub omits_requests: bool,
}

/// Which backup a [`BackupSelection`] has selected.
#[derive(Clone, Debug, Serialize)]
pub struct BackupOrigin {
    /// The directory or URL of the chain's last backup.
    pub location: String,
    /// The `cluster_name` of its source, unless that was below cluster version 6.
    pub cluster_name: Option<String>,
    /// The count of backups in the chain, with the full one.
    pub link_count: usize,
    /// The backup has every write that was acknowledged before this Unix time.
    pub started_at_ms: u64,
}

/// The records of a backup with those of its bases.
#[derive(Clone)]
pub struct Backup {
    origin: BackupOrigin,
    pub(super) manifest: Arc<Manifest>,
    files: Arc<RangeFiles>,
}

enum RangeFiles {
    Directory(PathBuf),
    /// A temporary file with one chunk for each entry of the manifest.
    Spool(ChunkSpool, Vec<ChunkLocation>),
}

/// Returns the selected chain at `location`.
async fn load_selected_chain(
    location: &BackupLocation,
    before_ms: Option<u64>,
) -> Result<Vec<Link>> {
    let last = match find_latest_backup(location, before_ms).await? {
        Some(link) => link,
        None => Link::load(location.clone()).await?,
    };
    let mut links = last.load_chain().await?;
    while let Some(before_ms) = before_ms
        && let Some(link) = links.pop_if(|link| link.manifest.finished_at_ms > before_ms)
    {
        if links.is_empty() {
            return Err(location.create_error(format!(
                "no backup had finished before {}; {} finished at {}",
                format_time(before_ms),
                link.location,
                format_time(link.manifest.finished_at_ms)
            )));
        }
    }
    Ok(links)
}

impl Backup {
    /// Opens the backup or series at `location`. A chain, or a backup in S3, is read and checked completely, and kept in
    /// temporary files.
    pub async fn open(
        location: &BackupLocation,
        selection: &BackupSelection,
        progress: &dyn ProgressReporter,
    ) -> Result<Self> {
        let mut links = load_selected_chain(location, selection.before_ms).await?;
        let last = &links[links.len() - 1];
        let origin = BackupOrigin {
            location: last.location.to_string(),
            cluster_name: last.manifest.cluster_name.clone(),
            link_count: links.len(),
            started_at_ms: last.manifest.started_at_ms,
        };
        if links.len() > 1 {
            check_file_sizes(&links).await?;
            let spool = ChunkSpool::new(crate::temporary_copy::create_temporary_file()?);
            let (manifest, chunks) = merge_chain(&links, selection, &spool, progress).await?;
            let files = RangeFiles::Spool(spool, chunks).into();
            return Ok(Self { origin, manifest: manifest.into(), files });
        }
        let Link { location, mut manifest } = links.remove(0);
        manifest.ranges.retain(|entry| entry.may_have_keys(&selection.keys));
        let files = match location {
            BackupLocation::Directory(directory) => RangeFiles::Directory(directory),
            BackupLocation::S3(_) => download_files(&location, &manifest, progress).await?,
        };
        Ok(Self { origin, manifest: manifest.into(), files: files.into() })
    }

    /// Returns which backup this is.
    pub fn get_origin(&self) -> &BackupOrigin {
        &self.origin
    }

    /// Returns what the backup may lack.
    pub fn get_gaps(&self) -> BackupGaps {
        self.manifest.get_gaps()
    }

    /// Returns the totals of the backup's records.
    pub fn get_summary(&self) -> BackupSummary {
        self.manifest.get_summary()
    }

    /// Returns the count of range files, which are in key order.
    pub(crate) fn get_file_count(&self) -> usize {
        self.manifest.ranges.len()
    }

    /// Returns the items of the file at `index`. Its key records come first, in key order.
    pub(crate) fn read_items(&self, index: usize) -> Result<Vec<BackupItem>> {
        match &*self.files {
            RangeFiles::Directory(directory) => read_items(directory, &self.manifest.ranges[index]),
            RangeFiles::Spool(spool, chunks) => Ok(spool.read_items(&chunks[index])?),
        }
    }
}

async fn download_files(
    location: &BackupLocation,
    manifest: &Manifest,
    progress: &dyn ProgressReporter,
) -> Result<RangeFiles> {
    let (spool, mut chunks) =
        (ChunkSpool::new(crate::temporary_copy::create_temporary_file()?), Vec::new());
    let downloads = stream::iter(&manifest.ranges).map(|entry| fetch_file(location, entry));
    let mut contents = downloads.buffered(MAX_DECODED_RANGE_COUNT);
    while let Some(content) = contents.try_next().await? {
        chunks.push(spool.append_chunk(&content)?);
        let (done_count, total_count) = (chunks.len() as u64, manifest.ranges.len() as u64);
        progress.report_progress("downloading files", done_count, total_count);
    }
    Ok(RangeFiles::Spool(spool, chunks))
}
