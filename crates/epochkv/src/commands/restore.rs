//! `restore`: loads a backup into a new cluster.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use epochkv_bulk_data::{BackupGaps, RestoreOptions, check_backup, restore_backup};
use serde_json::{Value, to_value};

use super::bulk::{convert_error, describe_backup};
use super::salvage::{create_intervals_json, format_interval_lines, print_lines};
use crate::connection::ConnectionOptions;
use crate::output::note_output_error;
use crate::path_arguments::create_directory_parser;
use crate::progress::Progress;

const FENCE_NOTICE: &str = "The restored cluster refuses writes with unknown permanent request IDs on the fenced keys, \
    until `epochkv request-id reopen`.";

/// The arguments of `restore`.
#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    /// The directory of the backup
    #[arg(value_name = "DIR", value_parser = create_directory_parser())]
    directory: PathBuf,
    /// Only check the backup's files, and list what it may lack; needs no cluster
    #[arg(long)]
    dry_run: bool,
    /// Required if the backup may lack request records: a UTC time between the source's last write and now, such as 2027-01-31T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_unix_ms)]
    expire_ids_before: Option<u64>,
    /// Restore a salvage that may lack acknowledged writes
    #[arg(long)]
    accept_data_loss: bool,
}

fn parse_unix_ms(text: &str) -> Result<u64> {
    Ok(humantime::parse_rfc3339(text)?.duration_since(UNIX_EPOCH)?.as_millis().try_into()?)
}

/// Restores or checks the backup.
pub async fn run_restore(
    arguments: RestoreArguments,
    connection: &ConnectionOptions,
) -> Result<()> {
    let RestoreArguments { directory, dry_run, expire_ids_before, accept_data_loss } = arguments;
    let options = RestoreOptions {
        expire_ids_before_ms: expire_ids_before,
        accepts_data_loss: accept_data_loss,
    };
    let gaps = BackupGaps::read_manifest(&directory).map_err(convert_error)?;
    if dry_run {
        let summary = check_backup(&directory, &Progress::start()).map_err(convert_error)?;
        let mut lines = vec![format!("the backup is intact: {}", describe_backup(&summary))];
        lines.extend(options.check_gaps(&gaps).err().map(|refusal| refusal.to_string()));
        return Ok(print_report(to_value(summary)?, lines, &gaps, connection.json)?);
    }
    let admin = connection.connect_admin().await?;
    let outcome = restore_backup(&admin, &directory, options, &Progress::start()).await;
    let summary = outcome.map_err(convert_error)?;
    let (content, floor) = (describe_backup(&summary.backup), summary.version_floor);
    let lines = vec![format!("restored {content}; versions continue above {floor}")];
    note_output_error(print_report(to_value(summary)?, lines, &gaps, connection.json));
    Ok(())
}

/// Prints `document` or `lines`, followed by `gaps`.
fn print_report(
    mut document: Value,
    mut lines: Vec<String>,
    gaps: &BackupGaps,
    is_json: bool,
) -> std::io::Result<()> {
    let fenced_keys = Vec::from_iter(gaps.fenced_keys.iter_intervals());
    document["needs_cutoff"] = gaps.needs_cutoff.into();
    for (label, intervals) in [("incomplete", &gaps.incomplete_keys), ("fenced", &fenced_keys)] {
        document[format!("{label}_keys")] = create_intervals_json(intervals);
        lines.extend(format_interval_lines(label, intervals));
    }
    lines.extend((!fenced_keys.is_empty()).then(|| FENCE_NOTICE.into()));
    print_lines(is_json, &document, &lines)
}
