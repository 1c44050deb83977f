//! `import`.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochkv_bulk_data::format::{Charset, Format};
use epochkv_bulk_data::{self as bulk_data, ImportOptions, ImportSource, UncertainRecordAction};
use serde_json::{json, to_value};
use tempfile::NamedTempFile;

use super::bulk::convert_error;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{format_count, note_output_error, print_outcome};
use crate::progress::Progress;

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
    /// Refuse the file unless it has this many records; a file that is cut at a line end looks complete otherwise
    #[arg(long, value_name = "COUNT")]
    expect_records: Option<u64>,
    /// Take a last CSV row without a line end as complete, rows with an empty value above the header as titles, and
    /// a blank field after the last column as a final delimiter
    #[arg(long)]
    accept_ambiguous_rows: bool,
    /// Write at most this many records per second, to leave capacity for other clients
    #[arg(long, value_name = "COUNT")]
    max_rate: Option<NonZeroU64>,
    /// write or skip the records that an interrupted run may have written, if that can no longer be determined [default: stop]
    #[arg(long, value_name = "ACTION")]
    uncertain_records: Option<UncertainRecordAction>,
    /// State that this cluster had that cluster_name during an interrupted import, and is not a copy
    #[arg(long, value_name = "NAME")]
    renamed_from: Option<String>,
    /// State that this cluster was restored from the one with this ID and replaces it, to resume an interrupted import
    #[arg(long, value_name = "CLUSTER_ID")]
    restored_from: Option<u64>,
}

fn parse_charset(name: &str) -> Result<&'static Charset, String> {
    Charset::for_label_no_replacement(name.as_bytes()).ok_or("unknown character set".into())
}

pub(super) async fn run_import(
    arguments: ImportArguments,
    connection: &ConnectionOptions,
) -> Result<()> {
    let ImportArguments {
        file,
        format,
        charset,
        overwrite,
        dry_run,
        max_rate,
        uncertain_records,
        ..
    } = arguments;
    let name = || format!("import of {}", file.display());
    let copy =
        copy_stream(&file).map_err(|e| ExitStatus::Usage.into_error(e)).with_context(name)?;
    let source = ImportSource {
        path: copy.as_ref().map_or(file.clone(), |(copy, _)| copy.path().to_owned()),
        checksum: copy.as_ref().map(|&(_, checksum)| checksum),
        format: format.or(Format::from_extension(&file)).unwrap_or(Format::Csv),
        charset,
        expected_record_count: arguments.expect_records,
        accepts_ambiguous_rows: arguments.accept_ambiguous_rows,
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
        former_cluster_name: arguments.renamed_from,
        restored_cluster_id: arguments.restored_from,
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
