//! Streams the pages of a scan in key order, and reads ahead of the caller.
//!
//! The first page is requested alone, because most scans need no other. Afterwards the rest is cut at the starts of
//! the next ranges, and each part has one page in flight. The last part extends to the scan's end, so the parts cover
//! it whether or not the directory is current.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use epochkv_api::KeyInterval;
use epochkv_kv::{Scan, ScanEntry, ScanPage};
use futures::{Stream, TryStreamExt, stream};
use tokio::task::JoinHandle;

use crate::proto::MAX_SCAN_LIMIT;
use crate::{Client, Error};

/// The largest count of pages in flight. A page has about 1 MiB at most, and a node holds 32 MiB per connection.
const MAX_PART_COUNT: usize = 16;

/// When the latest page of a scan arrived. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct ScanProgress(Arc<Mutex<Option<Instant>>>);

impl ScanProgress {
    pub(crate) fn record_page(&self, now: Instant) {
        *self.0.lock().expect("no holder of the lock panics") = Some(now);
    }

    pub(crate) fn get_page_time(&self) -> Option<Instant> {
        *self.0.lock().expect("no holder of the lock panics")
    }
}

/// The unread keys of an interval, with the request for their first page.
struct Part {
    end: Option<Bytes>,
    page: JoinHandle<Result<ScanPage, Error>>,
}

struct Scanner<'a> {
    client: &'a Client,
    /// The options of every page, and the end of the last part.
    scan: Scan,
    /// In key order.
    parts: VecDeque<Part>,
    /// The start of the keys after all of `parts`, if there are any.
    unrequested_start: Option<Bytes>,
    has_read_page: bool,
    progress: ScanProgress,
}

/// Streams the entries of `scan`.
pub(crate) fn stream_entries(
    client: &Client,
    scan: Scan,
) -> impl Stream<Item = Result<ScanEntry, Error>> + '_ {
    let unrequested_start = Some(scan.start.clone());
    let scanner = Scanner {
        client,
        scan,
        parts: VecDeque::new(),
        unrequested_start,
        has_read_page: false,
        progress: ScanProgress::default(),
    };
    let pages = stream::try_unfold(scanner, |mut scanner| async move {
        let entries = scanner.read_page().await?;
        Ok::<_, Error>(entries.map(|entries| (stream::iter(entries.into_iter().map(Ok)), scanner)))
    });
    pages.try_flatten()
}

impl Scanner<'_> {
    async fn read_page(&mut self) -> Result<Option<Vec<ScanEntry>>, Error> {
        self.request_remaining_keys().await;
        let Some(Part { end, page }) = self.parts.pop_front() else { return Ok(None) };
        let page =
            page.await.map_err(|error| Error::unknown(error.to_string()).into_refusal())??;
        if self.parts.is_empty() {
            self.unrequested_start = page.next_start;
        } else if let Some(start) = page.next_start {
            self.parts.push_front(self.request_part(start, end));
        }
        if self.has_read_page {
            self.request_remaining_keys().await;
        } else if self.scan.limit == 0 {
            self.scan.limit = MAX_SCAN_LIMIT;
        }
        self.has_read_page = true;
        Ok(Some(page.entries))
    }

    async fn request_remaining_keys(&mut self) {
        let Some(mut start) = self.unrequested_start.take() else { return };
        if self.has_read_page {
            let interval = KeyInterval { start: start.clone(), end: self.scan.end.clone() };
            for cut in self.client.list_range_starts(interval, MAX_PART_COUNT - 1).await {
                let start = std::mem::replace(&mut start, cut.clone());
                self.parts.push_back(self.request_part(start, Some(cut)));
            }
        }
        self.parts.push_back(self.request_part(start, self.scan.end.clone()));
    }

    fn request_part(&self, start: Bytes, end: Option<Bytes>) -> Part {
        let (client, scan) = (self.client.clone(), Scan { start, end: end.clone(), ..self.scan });
        let progress = self.progress.clone();
        Part { end, page: tokio::spawn(async move { client.read_page(scan, progress).await }) }
    }
}
