//! Lets a scan cross many empty or sparse ranges in one round trip.
//!
//! The first keys of the following ranges are read concurrently. Each is an ordinary linearizable read that starts
//! after the client's request, and together they cover the interval whether or not the directory is current.

use bytes::Bytes;
use epochkv_consensus::KeyInterval;
use epochkv_kv::{Scan, ScanPage};
use epochkv_node::{Refusal, Request, Response};
use epochkv_runtime::{ClientMemory, NodeHandle};
use futures::StreamExt;
use futures::stream::FuturesOrdered;

/// The count of ranges that are read concurrently.
const MAX_RANGE_COUNT: usize = 128;
/// The keys that are read from each. No value is read, so all pages together stay below 3 MiB.
const MAX_KEYS_PER_RANGE: u32 = 4;

/// Returns at most `max_count`, and at most 128, starts of ranges inside the interval of `scan`, after its start.
pub async fn list_range_starts(
    node: &NodeHandle,
    scan: &Scan,
    max_count: usize,
) -> Result<Vec<Bytes>, Refusal> {
    let interval = KeyInterval { start: scan.start.clone(), end: scan.end.clone() };
    if interval.end.as_ref().is_some_and(|end| *end <= interval.start) {
        return Ok(Vec::new());
    }
    let max_count = max_count.min(MAX_RANGE_COUNT);
    let starts = node.call_with_timeout(move |node| {
        node.get_directory().list_range_starts(&interval, max_count)
    });
    starts.await.ok_or(Refusal::Unavailable)
}

/// Returns the start of a scan from `start` to `end` that omits no key, or `None` if the interval has no key.
pub async fn skip_empty_ranges(
    node: &NodeHandle,
    memory: &ClientMemory,
    start: Bytes,
    end: Option<Bytes>,
) -> Option<Bytes> {
    let page =
        read_first_keys(node, memory, Scan { start, end, limit: 1, omits_values: true }).await;
    page.entries.into_iter().next().map(|entry| entry.key).or(page.next_start)
}

/// Continues the `page` of a `scan` without values into the following ranges, if it has only a few keys.
pub async fn extend_sparse_page(
    node: &NodeHandle,
    memory: &ClientMemory,
    scan: Scan,
    page: &mut ScanPage,
) {
    let key_count = page.entries.len() as u32;
    if key_count < scan.limit.min(MAX_KEYS_PER_RANGE)
        && let Some(start) = page.next_start.clone()
    {
        let rest =
            read_first_keys(node, memory, Scan { start, limit: scan.limit - key_count, ..scan })
                .await;
        page.entries.extend(rest.entries);
        page.next_start = rest.next_start;
    }
}

/// Returns a page without values, which ends in the first range that has many keys or fails.
async fn read_first_keys(node: &NodeHandle, memory: &ClientMemory, scan: Scan) -> ScanPage {
    let range_starts = list_range_starts(node, &scan, MAX_RANGE_COUNT).await.unwrap_or_default();
    let mut ends: Vec<_> = range_starts.into_iter().map(Some).collect();
    if ends.len() < MAX_RANGE_COUNT {
        ends.push(scan.end.clone());
    }
    let starts = std::iter::once(scan.start.clone()).chain(ends.iter().flatten().cloned());
    let limit = scan.limit.min(MAX_KEYS_PER_RANGE);
    let mut reads = FuturesOrdered::new();
    for (start, end) in starts.zip(&ends) {
        let part = Scan { start, end: end.clone(), limit, omits_values: true };
        reads.push_back(node.execute_for(memory, Request::Scan(part), ()));
    }
    let mut page = ScanPage { entries: Vec::new(), next_start: Some(scan.start) };
    for end in ends {
        let Some(Response::Scan(part)) = reads.next().await else { break };
        page.entries.extend(part.entries);
        let is_complete = part.next_start.is_none();
        page.next_start = part.next_start.or(end.filter(|end| Some(end) != scan.end.as_ref()));
        if !is_complete || page.entries.len() >= scan.limit as usize {
            break;
        }
    }
    if let Some(first_excess) = page.entries.get(scan.limit as usize) {
        page.next_start = Some(first_excess.key.clone());
        page.entries.truncate(scan.limit as usize);
    }
    page
}
