//! Writes keys and values in key order. Ranges are scanned at the same time, each into its own
//! buffer, which moves to a temporary file when it is large.

use std::io::Write;

use bytes::Bytes;
use epochkv_api::{Directory, KeyInterval};
use epochkv_client::{AdminClient, Client, Scan};
use futures::{StreamExt, TryStreamExt, stream};

use crate::format::Format;
use crate::load::connect_bulk_client;
use crate::temporary_copy::PageBuffer;
use crate::{Error, ProgressReporter, Result};

const MAX_CONCURRENT_SCAN_COUNT: usize = 128;
const MAX_BUFFER_BYTES: usize = 4 << 20;

/// Writes the present keys of `interval` to `output`, and returns their count. Each record is a
/// linearizable read; the whole is not a snapshot.
pub async fn export_records(
    admin: &AdminClient,
    interval: &KeyInterval,
    format: Format,
    output: &mut impl Write,
    progress: &dyn ProgressReporter,
) -> Result<u64> {
    let client = connect_bulk_client(admin).await?;
    let parts = divide_interval(interval, &admin.get_directory().await?);
    let part_count = parts.len() as u64;
    let scans = stream::iter(parts).map(|part| scan_interval(&client, part, format));
    let mut buffers = scans.buffered(MAX_CONCURRENT_SCAN_COUNT);
    output.write_all(format.get_header()).map_err(Error::Output)?;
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
