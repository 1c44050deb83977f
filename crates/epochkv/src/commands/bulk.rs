//! `import`, `export`, `backup` and `restore`.

use anyhow::{Context, Result};
use epochkv_bulk_data::{BackupSummary, Error};
use indicatif::BinaryBytes;

use super::export::{ExportArguments, run_export};
use super::import::{ImportArguments, run_import};
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::format_count;

/// The threads for the clients and their connections. One thread limits an import to about 500,000 records/s.
const THREAD_COUNT: usize = 4;

/// A command that moves many records.
#[derive(Debug, clap::Subcommand)]
pub enum BulkCommand {
    /// Load a CSV or JSON Lines file; keys that exist keep their values
    Import(ImportArguments),
    /// Write keys and values as CSV or JSON Lines, in key order
    Export(ExportArguments),
    /// Copy every key and request record of a live cluster, or only the changes, to a directory or S3
    ///
    /// It calls the replicas at their advertised gRPC addresses, those of --region first, and fails after --timeout
    /// without progress.
    Backup(super::backup::BackupArguments),
    /// Load a backup into a new, empty cluster of any size
    ///
    /// The exit status is 2 for a missing or damaged file, and 3 if the target or the backup is refused; nothing is
    /// written then. It is 4 if a client's write has taken the place of a record of the backup.
    Restore(super::restore::RestoreArguments),
    /// Write a backup from the data directories of stopped nodes, also damaged ones; needs no cluster
    ///
    /// The exit status is 1 if the backup was written but may lack acknowledged writes. It is 3 for directories of
    /// different clusters or histories, of a running node or without any range, and if the backup cannot be written.
    Salvage(super::salvage::SalvageArguments),
}

/// Runs one bulk command.
pub fn run_bulk_command(
    command: BulkCommand,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(THREAD_COUNT)
        .enable_all()
        .build();
    runtime
        .context("cannot start the asynchronous runtime")?
        .block_on(execute_command(command, connection))
}

async fn execute_command(
    command: BulkCommand,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    match command {
        BulkCommand::Import(arguments) => run_import(arguments, connection).await?,
        BulkCommand::Export(arguments) => run_export(arguments, connection).await?,
        BulkCommand::Salvage(arguments) => {
            return super::salvage::run_salvage(arguments, connection.json);
        }
        BulkCommand::Backup(arguments) => super::backup::run_backup(arguments, connection).await?,
        BulkCommand::Restore(arguments) => {
            super::restore::run_restore(arguments, connection).await?
        }
    }
    Ok(ExitStatus::Success)
}

pub(super) fn describe_backup(summary: &BackupSummary) -> String {
    format!(
        "{} and {} of cluster {} ({})",
        format_count(summary.key_count, "key"),
        format_count(summary.request_count, "request record"),
        summary.cluster_id,
        BinaryBytes(summary.byte_count)
    )
}

pub(super) fn convert_error(error: Error) -> anyhow::Error {
    match error {
        Error::Format(_) | Error::InvalidBackup { .. } => ExitStatus::Usage.into_error(error),
        Error::Precondition(_) | Error::UnusableBase { .. } => {
            ExitStatus::Refused.into_error(error)
        }
        Error::Incomplete(_) => ExitStatus::Unknown.into_error(error),
        Error::Client(error) => error.into(),
        Error::Output(error) => anyhow::Error::from(error).context("cannot write the export"),
        Error::Io(_) => error.into(),
    }
}
