//! Loads a CSV or JSON Lines file: one pass checks all of it, and a second writes it.

mod blocks;
mod checkpoint;
mod input_path;
mod lock;
mod near_counters;
mod restarts;
mod restored_cluster;
mod source;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Instant;

use epochkv_client::AdminClient;
use serde::Serialize;

use self::blocks::BlockWriter;
pub use self::blocks::UncertainRecordAction;
use self::checkpoint::{Checkpoint, ImportIdentity};
use self::restored_cluster::find_inherited_import;
use self::source::CheckedFile;
pub use self::source::{ImportSource, check_import};
use crate::load::{LoadClients, connect_bulk_client, split_ranges};
use crate::{Error, ProgressReporter, Result};

/// How to write the records.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// Whether a record replaces an existing value.
    pub overwrites: bool,
    /// The highest count of records per second.
    pub max_rate: Option<NonZeroU64>,
    /// The file that lets an interrupted import skip the records that it has written. It is ignored if the source is a
    /// file descriptor's path.
    pub checkpoint_path: Option<PathBuf>,
    /// The directory for that file if `checkpoint_path` is `None`, is not writable, or belongs to another import.
    pub state_directory: Option<PathBuf>,
    /// `None` stops the import at such a record.
    pub uncertain_record_action: Option<UncertainRecordAction>,
    /// The `cluster_name` that this cluster had before a rename. A checkpoint with any other name is that of a copy.
    pub former_cluster_name: Option<String>,
    /// The ID of the cluster that this one was restored from, and replaces. Its checkpoint is then this import's.
    pub restored_cluster_id: Option<u64>,
}

/// What an import did with the file's records.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ImportSummary {
    /// The records in the file.
    pub record_count: u64,
    /// The records that this run stored, or repeated with an interrupted run's request ID.
    pub written_count: u64,
    /// The records whose key already had a value, which was kept.
    pub existing_count: u64,
    /// The records that an interrupted run had finished.
    pub resumed_count: u64,
    /// The duration of the writes, without the check and the splits.
    pub write_duration_s: f64,
}

impl ImportSummary {
    fn get_finished_count(&self) -> u64 {
        self.resumed_count + self.written_count + self.existing_count
    }
}

/// Writes the records of `source`, unless one of them is invalid.
pub async fn import_records(
    admin: &AdminClient,
    source: &ImportSource,
    options: &ImportOptions,
    progress: &dyn ProgressReporter,
) -> Result<ImportSummary> {
    let CheckedFile { record_hashes, content_hash, sample } = source.check_records(progress)?;
    let mut identity = ImportIdentity {
        cluster_id: admin.get_cluster_id().await?,
        content_hash: format!("{content_hash:032x}"),
        overwrites: options.overwrites,
    };
    let client = connect_bulk_client(admin).await?;
    let cluster_name = admin.get_options().cluster_name.clone();
    let read_first_key = || {
        let first = source.read_checked_records(record_hashes.clone())?.next().transpose()?;
        Ok(first.map(|record| record.key))
    };
    let mut options = options.clone();
    let inherited = find_inherited_import(&client, &options, &identity, read_first_key).await?;
    let is_inherited = inherited.is_some();
    if let Some(inherited) = inherited {
        (identity.cluster_id, options.former_cluster_name) =
            (inherited.cluster_id, inherited.cluster_name);
    }
    let options = &options;
    let mut checkpoint = Checkpoint::open(&source.path, options, identity, cluster_name)?;
    checkpoint.keep_files_of_other_clusters(&client).await?;
    let position = checkpoint.load_position(&client).await?;
    let is_resumed = position.is_some();
    let position = position.unwrap_or_default();
    let record_count = record_hashes.len() as u64;
    let resumed_count = position.finished_count + position.finished_indexes.len() as u64;
    if let Some(path) = checkpoint.find_path().filter(|_| is_resumed) {
        let path = path.display();
        progress.report_notice(&format!(
            "resuming after {resumed_count} finished records, from {path}"
        ));
    }
    split_ranges(admin, sample, progress).await;
    let mut records = source.read_checked_records(record_hashes)?;
    records
        .by_ref()
        .take(position.finished_count as usize)
        .try_for_each(|record| record.map(drop))?;
    let mut writer = BlockWriter {
        load_clients: LoadClients::connect_for_import(admin).await?,
        admin,
        client,
        options,
        progress,
        checkpoint,
        summary: ImportSummary { record_count, resumed_count, ..Default::default() },
        may_have_effect: is_resumed,
        is_inherited,
    };
    if is_resumed {
        writer.checkpoint.remove_superseded_files();
    }
    let started_at = Instant::now();
    let outcome = match writer.write_blocks(records, position).await {
        Err(error @ Error::Incomplete(_)) => return Err(error),
        Err(error) if writer.may_have_effect => return Err(Error::Incomplete(Box::new(error))),
        outcome => outcome,
    };
    if let Err(error) = writer.checkpoint.remove_file() {
        progress.report_notice(&format!("{error}; delete it before importing the file again"));
    }
    if !writer.may_have_effect {
        writer.checkpoint.restore_superseded_files()?;
    }
    outcome?;
    Ok(ImportSummary { write_duration_s: started_at.elapsed().as_secs_f64(), ..writer.summary })
}
