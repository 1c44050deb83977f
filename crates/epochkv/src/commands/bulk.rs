//! `import`, `export`, `backup` and `restore`.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochkv_bulk_data::format::{Charset, Format};
use epochkv_bulk_data::{
    self as bulk_data, BackupSummary, Error, ImportOptions, ImportSource, UncertainRecordAction,
};
use indicatif::BinaryBytes;
use serde_json::{json, to_value};
use tempfile::NamedTempFile;

use crate::byte_arguments::IntervalArguments;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{escape_control_characters, format_count, note_output_error, print_outcome};
use crate::output_file::{is_redirected_stdout, resolve_links};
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

/// The arguments of `import`.
#[derive(Debug, clap::Args)]
pub struct ImportArguments {
    /// A file with a key and a value column or field, or - for standard input
    file: PathBuf,
    /// csv or jsonl [default: from the file's extension, else csv]
    #[arg(long)]
    format: Option<Format>,
    /// The file's character set, for example windows-1252 [default: UTF-8, or its byte order mark]
    #[arg(long, value_name = "NAME", value_parser = parse_charset)]
    charset: Option<&'static Charset>,
    /// Replace the values of existing keys, live counters included
    #[arg(long)]
    overwrite: bool,
    /// Only check the file; needs no cluster
    #[arg(long)]
    dry_run: bool,
    /// Write at most this many records per second, to leave capacity for other clients
    #[arg(long, value_name = "COUNT")]
    max_rate: Option<NonZeroU64>,
    /// write or skip the records that an interrupted run may have written, if that can no longer be determined [default: stop]
    #[arg(long, value_name = "ACTION")]
    uncertain_records: Option<UncertainRecordAction>,
}

/// The arguments of `export`.
#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    /// The file to create or replace once the export is complete [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// csv or jsonl [default: from the file's extension, else jsonl with --json, else csv]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    interval: IntervalArguments,
}

fn parse_charset(name: &str) -> Result<&'static Charset, String> {
    Charset::for_label_no_replacement(name.as_bytes()).ok_or("unknown character set".into())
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

async fn run_import(arguments: ImportArguments, connection: &ConnectionOptions) -> Result<()> {
    let ImportArguments { file, format, charset, overwrite, dry_run, max_rate, uncertain_records } =
        arguments;
    let name = || format!("import of {}", file.display());
    let copy =
        copy_stream(&file).map_err(|e| ExitStatus::Usage.into_error(e)).with_context(name)?;
    let source = ImportSource {
        path: copy.as_ref().map_or(file.clone(), |(copy, _)| copy.path().to_owned()),
        checksum: copy.as_ref().map(|&(_, checksum)| checksum),
        format: format.or(Format::from_extension(&file)).unwrap_or(Format::Csv),
        charset,
    };
    if dry_run {
        let outcome = bulk_data::check_import(&source, &Progress::start());
        let record_count = outcome.map_err(convert_error).with_context(name)?;
        let text = format!("{} checked, none written", format_count(record_count, "record"));
        return Ok(print_outcome(connection.json, json!({"record_count": record_count}), text)?);
    }
    let checkpoint_path = copy.is_none().then(|| file.with_added_extension("progress"));
    let options = ImportOptions {
        overwrites: overwrite,
        max_rate,
        checkpoint_path,
        state_directory: epochkv_platform::machine::create_state_directory().ok(),
        uncertain_record_action: uncertain_records,
    };
    let admin = connection.connect_admin().await?;
    let outcome = bulk_data::import_records(&admin, &source, &options, &Progress::start()).await;
    let summary = outcome.map_err(convert_error).with_context(name)?;
    let mut text = format!("imported {}", format_count(summary.written_count, "record"));
    if summary.existing_count > 0 {
        let keys = format_count(summary.existing_count, "existing key");
        text += &format!("; kept the values of {keys} (--overwrite replaces them)");
    }
    note_output_error(print_outcome(connection.json, to_value(summary)?, text));
    Ok(())
}

/// Copies standard input or a pipe to a temporary file, because an import reads its input twice.
/// Returns the file with its checksum.
fn copy_stream(path: &Path) -> io::Result<Option<(NamedTempFile, u128)>> {
    let input: Box<dyn io::Read> = match path {
        path if path == "-" => Box::new(io::stdin()),
        path if path.metadata()?.is_file() => return Ok(None),
        path => Box::new(File::open(path)?),
    };
    let mut copy = NamedTempFile::new()?;
    let checksum = bulk_data::copy_with_checksum(input, &mut copy)?;
    Ok(Some((copy, checksum)))
}

async fn run_export(arguments: ExportArguments, connection: &ConnectionOptions) -> Result<()> {
    let (interval, admin) =
        (arguments.interval.decode_interval()?, connection.connect_admin().await?);
    let path = arguments.output.filter(|path| path != "-");
    let default_format = if connection.json { Format::JsonLines } else { Format::Csv };
    let format = arguments.format.or(path.as_deref().and_then(Format::from_extension));
    let export_records = async |mut output: &mut dyn Write| {
        let (format, progress) = (format.unwrap_or(default_format), Progress::start());
        let export = bulk_data::export_records(&admin, &interval, format, &mut output, &progress);
        export.await.map_err(convert_error)
    };
    let Some(path) = path.filter(|path| !is_redirected_stdout(path)) else {
        return match io::stdout().is_terminal() {
            true => export_records(&mut EscapingStdout::default()).await.map(drop),
            false => export_records(&mut io::stdout()).await.map(drop),
        };
    };
    let describe_failure = || format!("cannot write {}", path.display());
    let record_count = if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        export_records(&mut File::create(&path).with_context(describe_failure)?).await?
    } else {
        let target = resolve_links(&path).with_context(describe_failure)?;
        let directory = target.parent().unwrap_or(Path::new("/"));
        let directory_file = File::open(directory).with_context(describe_failure)?;
        let mut file = NamedTempFile::new_in(directory).with_context(describe_failure)?;
        let record_count = export_records(&mut file).await?;
        file.as_file().sync_all().with_context(describe_failure)?;
        file.persist(&target).with_context(describe_failure)?;
        directory_file.sync_all().map_err(|error| {
            let path = path.display();
            ExitStatus::Unknown.into_error(format!("{path} has the export, but a power loss may undo that: cannot sync its directory: {error}"))
        })?;
        record_count
    };
    let text = format!("exported {} to {}", format_count(record_count, "record"), path.display());
    note_output_error(print_outcome(connection.json, json!({"record_count": record_count}), text));
    Ok(())
}

/// Writes whole lines to standard output, with their unprintable characters escaped.
#[derive(Default)]
struct EscapingStdout {
    partial_line: Vec<u8>,
}

impl Write for EscapingStdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.partial_line.extend_from_slice(bytes);
        let size = self.partial_line.iter().rposition(|&byte| byte == b'\n').map_or(0, |i| i + 1);
        let text = escape_control_characters(&String::from_utf8_lossy(&self.partial_line[..size]));
        self.partial_line.drain(..size);
        io::stdout().write_all(text.as_bytes()).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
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
