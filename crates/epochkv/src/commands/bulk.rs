//! `import`, `export`, `backup` and `restore`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use epochkv_bulk_data::{self as bulk_data, BackupSummary, Error};
use indicatif::BinaryBytes;
use serde_json::to_value;

use super::export::{ExportArguments, run_export};
use super::import::{ImportArguments, run_import};
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{format_count, note_output_error, print_outcome};
use crate::path_arguments::create_directory_parser;
use crate::progress::Progress;

/// The threads for the clients and their connections. One thread limits an import to about 500,000 records/s.
const THREAD_COUNT: usize = 4;

/// A command that moves many records.
#[derive(Debug, clap::Subcommand)]
pub enum BulkCommand {
    /// Load a CSV or JSON Lines file; keys that exist keep their values
    Import(ImportArguments),
    /// Write keys and values as CSV or JSON Lines, in key order
    Export(ExportArguments),
    /// Copy every key and request record of a live cluster to a directory
    Backup {
        /// An empty or new directory
        #[arg(value_name = "DIR", value_parser = create_directory_parser())]
        directory: PathBuf,
    },
    /// Load a backup into a new, empty cluster of any size
    Restore(super::restore::RestoreArguments),
    /// Write a backup from the data directories of stopped nodes, also damaged ones; needs no cluster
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
        BulkCommand::Backup { directory } => {
            let admin = connection.connect_admin().await?;
            let outcome = bulk_data::create_backup(&admin, &directory, &Progress::start()).await;
            let summary = outcome.map_err(convert_error)?;
            let text = format!("backed up {}", describe_backup(&summary));
            note_output_error(print_outcome(connection.json, to_value(summary)?, text));
        }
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
        Error::Precondition(_) => ExitStatus::Refused.into_error(error),
        Error::Incomplete(_) => ExitStatus::Unknown.into_error(error),
        Error::Client(error) => error.into(),
        Error::Output(error) => anyhow::Error::from(error).context("cannot write the export"),
        Error::Io(_) => error.into(),
    }
}
