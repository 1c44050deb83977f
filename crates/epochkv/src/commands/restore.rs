//! `restore`: loads a backup into a new cluster.

use std::time::UNIX_EPOCH;

use anyhow::Result;
use epochkv_bulk_data::{
    Backup, BackupLocation, BackupSelection, RestoreOptions, check_backup, restore_backup,
};
use serde_json::{Value, to_value};

use super::bulk::{convert_error, describe_backup};
use super::salvage::{create_intervals_json, format_interval_lines, print_lines};
use crate::connection::ConnectionOptions;
use crate::output::{format_count, format_time, note_output_error};
use crate::path_arguments::create_location_parser;
use crate::progress::Progress;

const FENCE_NOTICE: &str = "The restored cluster refuses writes with unknown permanent request IDs on the fenced keys, \
    until `epochkv request-id reopen`.";

/// The arguments of `restore`.
#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    /// The directory or s3:// URL of a backup, whose bases are read too, or of a series
    #[arg(value_parser = create_location_parser())]
    source: BackupLocation,
    /// Use the latest backup of the series or chain that had finished at this UTC time [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_unix_ms)]
    before: Option<u64>,
    /// Only check the backup's files, and list what it may lack; needs no cluster
    #[arg(long)]
    dry_run: bool,
    /// Required if the backup may lack request records: a UTC time between the source's last write and now, such as 2027-01-31T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_unix_ms)]
    expire_ids_before: Option<u64>,
    /// Restore a salvage that may lack acknowledged writes, including parts of transactions
    #[arg(long)]
    accept_data_loss: bool,
    /// Restore into a cluster below version 6, which looks healthy after an interrupted restore
    #[arg(long)]
    accept_earlier_version: bool,
}

pub(super) fn parse_unix_ms(text: &str) -> Result<u64> {
    Ok(humantime::parse_rfc3339(text)?.duration_since(UNIX_EPOCH)?.as_millis().try_into()?)
}

/// Restores or checks the backup.
pub async fn run_restore(
    arguments: RestoreArguments,
    connection: &ConnectionOptions,
) -> Result<()> {
    let RestoreArguments {
        source,
        before,
        dry_run,
        expire_ids_before,
        accept_data_loss,
        accept_earlier_version,
    } = arguments;
    let options = RestoreOptions {
        expire_ids_before_ms: expire_ids_before,
        accepts_data_loss: accept_data_loss,
        accepts_earlier_version: accept_earlier_version,
    };
    let selection = BackupSelection { before_ms: before, ..Default::default() };
    let outcome = Backup::open(&source, &selection, &Progress::start()).await;
    let backup = outcome.map_err(convert_error)?;
    if dry_run {
        let summary = check_backup(&backup, &Progress::start()).map_err(convert_error)?;
        let mut lines = vec![format!("the backup is intact: {}", describe_backup(&summary))];
        lines.extend(
            options.check_gaps(&backup.get_gaps()).err().map(|refusal| refusal.to_string()),
        );
        return Ok(print_report(to_value(summary)?, lines, &backup, connection.json)?);
    }
    let admin = connection.connect_admin().await?;
    let outcome = restore_backup(&admin, &backup, options, &Progress::start()).await;
    let summary = outcome.map_err(convert_error)?;
    let (content, floor) = (describe_backup(&summary.backup), summary.version_floor);
    let lines = vec![format!("restored {content}; versions continue above {floor}")];
    note_output_error(print_report(to_value(summary)?, lines, &backup, connection.json));
    Ok(())
}

/// Returns the line that says which backup was read.
pub(super) fn describe_origin(backup: &Backup) -> String {
    let origin = backup.get_origin();
    let source = origin
        .cluster_name
        .as_ref()
        .map(|name| format!(" of cluster_name {name:?}"))
        .unwrap_or_default();
    format!(
        "read {} and {}{source}, with the writes that were acknowledged before {}",
        origin.location,
        format_count(origin.link_count - 1, "base"),
        format_time(origin.started_at_ms)
    )
}

/// Prints `document` or `lines`, followed by the origin and the gaps of `backup`.
fn print_report(
    mut document: Value,
    mut lines: Vec<String>,
    backup: &Backup,
    is_json: bool,
) -> std::io::Result<()> {
    let gaps = backup.get_gaps();
    document["source"] = to_value(backup.get_origin())?;
    lines.push(describe_origin(backup));
    let fenced_keys = Vec::from_iter(gaps.fenced_keys.iter_intervals());
    document["needs_cutoff"] = gaps.needs_cutoff.into();
    for (label, intervals) in [("incomplete", &gaps.incomplete_keys), ("fenced", &fenced_keys)] {
        document[format!("{label}_keys")] = create_intervals_json(intervals);
        lines.extend(format_interval_lines(label, intervals));
    }
    lines.extend((!fenced_keys.is_empty()).then(|| FENCE_NOTICE.into()));
    print_lines(is_json, &document, &lines)
}
