//! Writes keys and values in key order, from a snapshot, a backup or scans.
//!
//! Ranges are scanned at the same time, each into its own buffer, which moves to a temporary file when it is large.

use std::io::Write;

use bytes::Bytes;
use epochkv_api::{ClusterVersion, Directory, KeyInterval};
use epochkv_client::{AdminClient, Client, ReadResult, RefusalReason, Scan};
use epochkv_kv::BackupItem;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;

use crate::backup::{Backup, Snapshot, SnapshotScope, connect_all_nodes, find_cluster_version};
use crate::format::Format;
use crate::load::connect_bulk_client;
use crate::temporary_copy::PageBuffer;
use crate::{Error, MAX_DECODED_RANGE_COUNT, ProgressReporter, Result};

const MAX_CONCURRENT_SCAN_COUNT: usize = 128;
const MAX_BUFFER_BYTES: usize = 4 << 20;

/// What an export writes.
#[derive(Clone, Debug)]
pub struct ExportOptions {
    /// The keys.
    pub interval: KeyInterval,
    /// The format of the output.
    pub format: Format,
    /// Whether to scan instead of taking a snapshot. That needs only one reachable node, and can split transactions.
    pub omits_snapshot: bool,
}

/// Writes the present keys of `options` to `output`, and returns their count. They hold whole transactions, and every write
/// that was acknowledged before the call.
pub async fn export_records(
    admin: &AdminClient,
    options: &ExportOptions,
    output: &mut impl Write,
    progress: &dyn ProgressReporter,
) -> Result<u64> {
    let needs_snapshot =
        !options.omits_snapshot && options.interval.ends_after(&options.interval.start);
    if needs_snapshot && supports_transactions(admin).await? {
        return export_snapshot(admin, options, output, progress).await;
    }
    let record_count = export_scans(admin, options, output, progress).await?;
    if needs_snapshot && supports_transactions(admin).await? {
        return Err(Error::Precondition(
            "the cluster has reached version 5 during the export, which may therefore split transactions; repeat it".into(),
        ));
    }
    Ok(record_count)
}

async fn supports_transactions(admin: &AdminClient) -> Result<bool> {
    has_cluster_version(admin, ClusterVersion::V5).await
}

/// An endpoint that reports a version below `min_version` may be cut off, so then all nodes are asked.
pub(crate) async fn has_cluster_version(
    admin: &AdminClient,
    min_version: ClusterVersion,
) -> Result<bool> {
    Ok(admin.get_endpoint_status().await?.cluster_version >= min_version
        || find_cluster_version(&admin.survey_cluster().await?) >= Some(min_version))
}

async fn export_snapshot(
    admin: &AdminClient,
    options: &ExportOptions,
    output: &mut impl Write,
    progress: &dyn ProgressReporter,
) -> Result<u64> {
    let admin = connect_all_nodes(admin, admin.get_cluster_id().await?).await?;
    let scope = SnapshotScope::Keys(&options.interval);
    let snapshot = Snapshot::read_cluster(&admin, scope, progress).await.inspect_err(|error| {
        if matches!(error, Error::Client(error) if error.is_retryable()) {
            progress.report_notice("a snapshot calls the nodes at their advertised addresses; --no-snapshot needs only one endpoint");
        }
        if matches!(error, Error::Client(error) if error.get_refusal_reason() == Some(RefusalReason::PermissionDenied)) {
            progress.report_notice("a snapshot copies whole ranges; --no-snapshot reads only the selected keys");
        }
    })?;
    let read_part = |index| snapshot.read_part(index);
    write_parts(snapshot.get_part_count(), read_part, options, output, progress)
}

/// Writes the present keys of `options` in `backup` to `output`, and returns their count.
pub fn export_backup(
    backup: &Backup,
    options: &ExportOptions,
    output: &mut impl Write,
    progress: &dyn ProgressReporter,
) -> Result<u64> {
    if backup.get_gaps().incomplete_keys.iter().any(|keys| keys.overlaps(&options.interval)) {
        progress.report_notice("the backup may lack acknowledged writes of the selected keys; `restore --dry-run` lists them");
    }
    write_parts(
        backup.get_file_count(),
        |index| backup.read_items(index),
        options,
        output,
        progress,
    )
}

/// Writes the selected keys of the parts that `read_part` returns, which are in key order.
fn write_parts(
    part_count: usize,
    read_part: impl Fn(usize) -> Result<Vec<BackupItem>> + Sync,
    options: &ExportOptions,
    output: &mut impl Write,
    progress: &dyn ProgressReporter,
) -> Result<u64> {
    let read_present_keys = |index: usize| -> Result<Vec<_>> {
        let items = read_part(index)?.into_iter();
        let states = items.filter(|item| options.interval.contains(&item.key)).filter_map(|item| {
            let ReadResult { value, lifetime, .. } = item.record.find_key_state()?;
            Some((item.key, value?, lifetime))
        });
        Ok(states.collect())
    };
    let indexes = Vec::from_iter(0..part_count);
    let has_deadline = |&index: &usize| -> Result<bool> {
        Ok(read_present_keys(index)?.iter().any(|(.., lifetime)| !lifetime.is_unlimited()))
    };
    // Only CSV has a header that depends on them.
    let mut has_lifetimes = false;
    for indexes in indexes.chunks(MAX_DECODED_RANGE_COUNT).filter(|_| options.format == Format::Csv)
    {
        has_lifetimes = has_lifetimes
            || indexes.par_iter().map(has_deadline).collect::<Result<Vec<_>>>()?.contains(&true);
    }
    let format_part = |&index: &usize| {
        let (records, mut text) = (read_present_keys(index)?, Vec::new());
        let rows = records.iter().map(|(key, value, lifetime)| (&key[..], &value[..], *lifetime));
        options.format.write_rows(rows, has_lifetimes, &mut text).map_err(Error::Output)?;
        Ok((text, records.len() as u64))
    };
    output.write_all(&options.format.format_header(has_lifetimes)).map_err(Error::Output)?;
    let mut record_count = 0;
    for indexes in indexes.chunks(MAX_DECODED_RANGE_COUNT) {
        for (text, count) in indexes.par_iter().map(format_part).collect::<Result<Vec<_>>>()? {
            output.write_all(&text).map_err(Error::Output)?;
            record_count += count;
        }
        let finished_count = indexes[0] + indexes.len();
        progress.report_progress("exporting ranges", finished_count as u64, part_count as u64);
    }
    output.flush().map_err(Error::Output)?;
    Ok(record_count)
}

/// Each record is a linearizable read; the whole is not a snapshot.
async fn export_scans(
    admin: &AdminClient,
    &ExportOptions { ref interval, format, .. }: &ExportOptions,
    output: &mut impl Write,
    progress: &dyn ProgressReporter,
) -> Result<u64> {
    let client = connect_bulk_client(admin).await?;
    let parts = divide_interval(interval, &admin.get_directory().await?);
    let part_count = parts.len() as u64;
    let scans = stream::iter(parts).map(|part| scan_interval(&client, part, format));
    let mut buffers = scans.buffered(MAX_CONCURRENT_SCAN_COUNT);
    output.write_all(&format.get_header()).map_err(Error::Output)?;
    let (mut record_count, mut finished_count) = (0, 0);
    while let Some((buffer, count)) = buffers.try_next().await? {
        buffer.copy_pages(output).map_err(Error::Output)?;
        (record_count, finished_count) = (record_count + count, finished_count + 1);
        progress.report_progress("exporting ranges", finished_count, part_count);
    }
    output.flush().map_err(Error::Output)?;
    Ok(record_count)
}

/// Cuts `interval` at the starts of ranges. The parts cover it even if `directory` is stale.
fn divide_interval(interval: &KeyInterval, directory: &Directory) -> Vec<KeyInterval> {
    let routes = directory.iter_overlapping_routes(interval);
    cut_interval(interval, routes.map(|route| &route.interval.start))
}

/// Cuts `interval` at the ascending `starts`, which precede its end.
pub(crate) fn cut_interval<'a>(
    interval: &KeyInterval,
    starts: impl Iterator<Item = &'a Bytes>,
) -> Vec<KeyInterval> {
    let mut parts = Vec::new();
    let mut start = interval.start.clone();
    for cut in starts.filter(|&cut| *cut > interval.start) {
        let start = std::mem::replace(&mut start, cut.clone());
        parts.push(KeyInterval { start, end: Some(cut.clone()) });
    }
    parts.push(KeyInterval { start, end: interval.end.clone() });
    parts
}

async fn scan_interval(
    client: &Client,
    KeyInterval { start, end }: KeyInterval,
    format: Format,
) -> Result<(PageBuffer, u64)> {
    let (mut buffer, mut record_count) = (PageBuffer::new(MAX_BUFFER_BYTES), 0);
    let mut next_start = Some(start);
    while let Some(start) = next_start {
        let scan = Scan { start, end: end.clone(), limit: u32::MAX, omits_values: false };
        let page = client.scan(scan).await?;
        let records = page.entries.iter().map(|entry| (&entry.key[..], &entry.value[..]));
        let mut text = Vec::new();
        format
            .write_records(records, &mut text)
            .and_then(|()| buffer.append_page(&text))
            .map_err(Error::Output)?;
        record_count += page.entries.len() as u64;
        next_start = page.next_start;
    }
    Ok((buffer, record_count))
}
