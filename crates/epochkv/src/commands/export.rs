//! `export`.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochkv_bulk_data as bulk_data;
use epochkv_bulk_data::format::Format;
use epochkv_bulk_data::{Backup, BackupLocation, BackupSelection, ProgressReporter};
use serde_json::json;
use tempfile::NamedTempFile;

use super::bulk::convert_error;
use super::restore::{describe_origin, parse_unix_ms};
use crate::byte_arguments::IntervalArguments;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{escape_control_characters, format_count, note_output_error, print_outcome};
use crate::output_file::{copy_access_rights, is_redirected_stdout, resolve_links};
use crate::path_arguments::create_location_parser;
use crate::progress::Progress;

/// The arguments of `export`.
#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    /// The file to create or replace once the export is complete [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// csv or jsonl [default: from the file's extension, else jsonl with --json, else csv]
    #[arg(long)]
    format: Option<Format>,
    /// Scan instead of taking a snapshot: needs only one reachable node, but can split transactions, and shows no deadlines
    #[arg(long)]
    no_snapshot: bool,
    /// Read this backup with its bases, or the latest one of this series, instead of a cluster
    #[arg(long, value_name = "SOURCE", value_parser = create_location_parser())]
    #[arg(conflicts_with = "no_snapshot")]
    from_backup: Option<BackupLocation>,
    /// With --from-backup: use the latest backup that had finished at this UTC time, such as 2027-01-31T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_unix_ms, requires = "from_backup")]
    before: Option<u64>,
    #[command(flatten)]
    interval: IntervalArguments,
}

enum RecordSource {
    Cluster(epochkv_client::AdminClient),
    Backup(Backup),
}

async fn open_backup(location: &BackupLocation, selection: BackupSelection) -> Result<Backup> {
    let progress = Progress::start();
    let backup = Backup::open(location, &selection, &progress).await.map_err(convert_error)?;
    if backup.get_origin().location != location.to_string() {
        progress.report_notice(&describe_origin(&backup));
    }
    Ok(backup)
}

pub(super) async fn run_export(
    arguments: ExportArguments,
    connection: &ConnectionOptions,
) -> Result<()> {
    let interval = arguments.interval.decode_interval()?;
    let source = match &arguments.from_backup {
        Some(location) => {
            let (before_ms, keys) = (arguments.before, interval.clone());
            let selection = BackupSelection { before_ms, keys, omits_requests: true };
            RecordSource::Backup(open_backup(location, selection).await?)
        }
        None => RecordSource::Cluster(connection.connect_admin().await?),
    };
    let path = arguments.output.filter(|path| path != "-");
    let default_format = if connection.json { Format::JsonLines } else { Format::Csv };
    let format = arguments.format.or(path.as_deref().and_then(Format::from_extension));
    let options = bulk_data::ExportOptions {
        interval,
        format: format.unwrap_or(default_format),
        omits_snapshot: arguments.no_snapshot,
    };
    let export_records = async |mut output: &mut dyn Write| {
        let progress = Progress::start();
        let outcome = match &source {
            RecordSource::Cluster(admin) => {
                bulk_data::export_records(admin, &options, &mut output, &progress).await
            }
            RecordSource::Backup(backup) => {
                bulk_data::export_backup(backup, &options, &mut output, &progress)
            }
        };
        outcome.map_err(convert_error)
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
        copy_access_rights(&target, file.as_file()).with_context(describe_failure)?;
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
